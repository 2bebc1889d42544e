//! Answers without a proof that several replicas must confirm.

use std::fmt::Display;

use basalt_api::{StatementQuery, StatementResponse};
use basalt_types::AccountId;
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{Client, ClientError, NodePool};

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
        let pools = self.pool.split_replicas(self.spec.get_shard(account));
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
