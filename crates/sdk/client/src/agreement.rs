//! Answers without a proof that several replicas must confirm.

use std::fmt::Display;

use basalt_api::{ReadQuery, StatementQuery, StatementResponse};
use basalt_types::{AccountId, ShardId};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{Client, ClientError, ClientOptions, NodeClient, NodePool};
use crate::{client::build_call_options, node_pool::MAX_COMPARED_NODES};

/// The nodes from which statement pages are read.
#[derive(Clone, Copy)]
pub struct StatementSource<'a> {
    client: &'a Client,
    pool: &'a NodePool,
}

/// Any node of the client, with failover.
impl<'a> From<&'a Client> for StatementSource<'a> {
    fn from(client: &'a Client) -> Self {
        Self { client, pool: &client.pool }
    }
}

impl StatementSource<'_> {
    /// Like [`Client::get_statement`].
    pub async fn get_statement(
        self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        self.client.fetch_statement(self.pool, account, query).await
    }
}

/// Too few nodes gave the same statement.
#[derive(Debug, thiserror::Error)]
#[error("{agreeing_count} of {node_count} nodes agree on it, expected a majority: {cause}")]
pub struct AgreementError {
    agreeing_count: usize,
    node_count: usize,
    cause: String,
}

impl Client {
    /// Runs `read_statement` on each replica of `account`'s shard, so that one of them cannot omit
    /// an entry. It must read a fixed range of heights.
    ///
    /// Returns the result of more than half of the replicas, or of half if all others fail.
    pub async fn confirm_statement<T: PartialEq, E: Display>(
        &self,
        account: AccountId,
        read_statement: impl AsyncFn(StatementSource) -> Result<T, E>,
    ) -> Result<T, AgreementError> {
        let shard = self.spec.get_shard(account);
        let result = self.compare_statements(&self.pool, shard, &read_statement).await;
        if result.is_err()
            && let Some(pool) = self.locate_moved_replicas(shard).await
        {
            return self.compare_statements(&pool, shard, &read_statement).await;
        }
        result
    }

    /// Returns the replicas of `shard` that a majority of nodes lists, if those have changed since
    /// the genesis and the URL of each is known.
    async fn locate_moved_replicas(&self, shard: ShardId) -> Option<NodePool> {
        if self.validator_urls.is_empty() {
            return None;
        }
        // A shorter hedge delay would let the fastest nodes form the majority.
        let ClientOptions { read_timeout, request_timeout, .. } = self.options;
        let options = build_call_options(None, read_timeout, request_timeout);
        let request = async |node: &NodeClient| {
            let listing = node.list_shards(ReadQuery::default()).await?;
            Ok(listing.shards.into_iter().nth(shard.as_index()).map(|entry| entry.replicas))
        };
        let lists = self.pool.call_several(MAX_COMPARED_NODES, options, request).await.ok()?;
        let count_equal = |list| lists.iter().filter(|&other| other == list).count();
        let replicas = lists.iter().find(|&list| 2 * count_equal(list) > lists.len())?.as_ref()?;
        if replicas == self.spec.genesis_placement().get_replicas(shard) {
            return None;
        }
        let find_endpoint = |id| Some(self.validator_urls.get(id)?.as_str().into());
        NodePool::new(replicas.iter().map(find_endpoint).collect::<Option<_>>()?, request_timeout)
            .ok()
    }

    async fn compare_statements<T: PartialEq, E: Display>(
        &self,
        replicas: &NodePool,
        shard: ShardId,
        read_statement: &impl AsyncFn(StatementSource) -> Result<T, E>,
    ) -> Result<T, AgreementError> {
        let pools = replicas.split_replicas(shard);
        let sources = pools.iter().map(|pool| StatementSource { client: self, pool });
        let mut reads = FuturesUnordered::from_iter(sources.map(|source| read_statement(source)));
        let (node_count, mut answers, mut agreeing_count) = (pools.len(), Vec::new(), 0);
        let mut cause = String::new();
        while let Some(result) = reads.next().await {
            match result {
                Ok(answer) => {
                    let equal_count = 1 + answers.iter().filter(|other| **other == answer).count();
                    if 2 * equal_count > node_count {
                        return Ok(answer);
                    }
                    agreeing_count = equal_count.max(agreeing_count);
                    answers.push(answer);
                }
                Err(error) => cause = format!("{error:#}"),
            }
        }
        if agreeing_count < answers.len() {
            cause = "the nodes list different entries".to_owned();
        } else if 2 * agreeing_count == node_count {
            return Ok(answers.remove(0));
        }
        Err(AgreementError { agreeing_count, node_count, cause })
    }
}
