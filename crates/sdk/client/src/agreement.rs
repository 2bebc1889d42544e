//! Statements from every replica of a shard, so that one honest replica reveals each entry.

use std::{fmt::Display, time::Duration};

use basalt_api::{ReadQuery, StatementQuery, StatementResponse};
use basalt_types::{AccountId, ShardId};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use crate::{Client, ClientError, ClientOptions, NodeClient, NodePool};
use crate::{client::build_call_options, node_pool::MAX_COMPARED_NODES};

/// A replica that has not shown the verified height after this time has failed.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
/// The slower replicas may take this multiple of the time in which half of all have finished.
const MAX_SLOWDOWN_FACTOR: u32 = 4;

/// The nodes from which statement pages are read.
#[derive(Clone, Copy)]
pub struct StatementSource<'a> {
    client: &'a Client,
    pub(crate) pool: &'a NodePool,
    /// Whether a second node confirms each page, or the caller reads every replica.
    pub(crate) is_compared: bool,
}

/// Any node of the client, with failover.
impl<'a> From<&'a Client> for StatementSource<'a> {
    fn from(client: &'a Client) -> Self {
        let pool = &client.pool;
        let is_compared = pool.exclude_node(pool.get_preferred_node(ShardId(0))).is_some();
        Self { client, pool, is_compared }
    }
}

impl StatementSource<'_> {
    /// Like [`Client::get_statement`].
    pub async fn get_statement(
        self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        self.client.fetch_statement(self, account, query).await
    }
}

/// A replica did not give its whole statement.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{answer_count} of {node_count} nodes have listed it, expected all: {cause}")]
pub struct AgreementError {
    answer_count: usize,
    node_count: usize,
    cause: String,
}

impl Client {
    /// Runs `read_statement` on each replica of `account`'s shard, and fails unless it succeeds on
    /// all. The caller must count every entry that any of them lists, because the others may lie.
    pub async fn confirm_statement<E: Display>(
        &self,
        account: AccountId,
        read_statement: impl AsyncFn(StatementSource) -> Result<(), E>,
    ) -> Result<(), AgreementError> {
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

    async fn compare_statements<E: Display>(
        &self,
        replicas: &NodePool,
        shard: ShardId,
        read_statement: &impl AsyncFn(StatementSource) -> Result<(), E>,
    ) -> Result<(), AgreementError> {
        let (pools, started_at) = (replicas.split_replicas(shard), Instant::now());
        let min_height = Some(self.verifier.get_min_height());
        let mut reads = FuturesUnordered::from_iter(pools.iter().map(|pool| async move {
            let options = build_call_options(None, REPLICA_TIMEOUT, REPLICA_TIMEOUT);
            let head = pool.call_any(options, |node| self.fetch_head(node, min_height)).await;
            head.map_err(|error| error.to_string())?;
            let source = StatementSource { client: self, pool, is_compared: true };
            let result = read_statement(source).await;
            result.map_err(|error| format!("{error:#}"))
        }));
        let (node_count, mut answer_count, mut deadline) = (pools.len(), 0, None);
        let mut cause = "a node is much slower than the others".to_owned();
        loop {
            let result = match deadline {
                None => reads.next().await,
                Some(deadline) => timeout_at(deadline, reads.next()).await.unwrap_or(None),
            };
            match result {
                Some(Ok(())) => answer_count += 1,
                Some(Err(error)) => cause = error,
                None if answer_count == node_count => return Ok(()),
                None => return Err(AgreementError { answer_count, node_count, cause }),
            }
            // A faulty node can return further pages without end.
            if deadline.is_none() && 2 * reads.len() <= node_count {
                let duration = started_at.elapsed() * MAX_SLOWDOWN_FACTOR;
                deadline = Some(started_at + duration + self.options.read_timeout);
            }
        }
    }
}
