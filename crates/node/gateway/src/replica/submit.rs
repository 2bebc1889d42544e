//! Admission of transactions to a replica's mempool.

use std::{sync::Arc, time::Duration};

use basalt_api::{Problem, limits::MAX_BATCH_TRANSACTIONS};
use basalt_mempool::AdmissionError;
use basalt_types::{Feature, Height, ProtocolVersion, SignedTransaction};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, sleep};

use super::{Audience, CATCH_UP_TIMEOUT, Query, QueryKind, Replica, STATE_POLL_INTERVAL};
use crate::Gateway;
use crate::concurrency::check_item_count;
use crate::routing::build_unavailable_problem;

/// A replica admits transactions while it is at most this far behind the routing node's head, because
/// waiting for that exact height could make them miss the next chunk. It does wait for a client's
/// `min_height`, if that is at most this far ahead.
pub(crate) const MAX_ADMISSION_LAG_BLOCKS: u64 = 2;
/// A client retries after the length of a backlog divided by this, because that drains faster than it grew.
const BACKLOG_DELAY_DIVISOR: u8 = 4;
/// A mempool holds the work of five blocks, so a longer delay could leave it empty.
const MAX_RETRY_DELAY_BLOCKS: u8 = 4;

/// A replica's verdict on one transaction. None is final, because the replica's state may be old.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Admission {
    Accepted,
    /// The transaction is invalid in the replica's state, possibly because it has executed.
    Invalid,
    Congested(String),
    /// The replica is not current. Another one may accept the transaction.
    Unavailable,
    /// Like `Congested`, with the delay of a retry in ms. Release 0.4.0 cannot decode it.
    LongBacklog(String, u32),
}

impl Admission {
    /// `version` is that of the head.
    fn new(
        result: Result<(), AdmissionError>,
        version: ProtocolVersion,
        block_interval_ms: u32,
    ) -> Self {
        match result {
            Ok(()) => Self::Accepted,
            Err(AdmissionError::Unavailable) => Self::Unavailable,
            Err(error @ AdmissionError::LongBacklog { block_count, .. })
                if version.has(Feature::BacklogLengths) =>
            {
                let delay_blocks =
                    (block_count / BACKLOG_DELAY_DIVISOR).min(MAX_RETRY_DELAY_BLOCKS);
                Self::LongBacklog(
                    error.to_string(),
                    block_interval_ms.saturating_mul(delay_blocks.into()),
                )
            }
            Err(error) if error.is_retryable() => Self::Congested(error.to_string()),
            Err(_) => Self::Invalid,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SubmitQuery {
    /// A replica whose state is below this height refuses the query.
    pub min_height: Height,
    /// Shared with the request, so that only the replica that checks them makes a copy.
    pub transactions: Vec<Arc<SignedTransaction>>,
}

impl Query for SubmitQuery {
    const KIND: QueryKind = QueryKind::Submit;
    type Reply = Vec<Admission>;

    fn count_urgent_items(&self) -> Option<usize> {
        Some(self.transactions.len())
    }

    fn get_audience(&self) -> Audience {
        Audience::Mempools
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        check_item_count("transactions", self.transactions.len(), MAX_BATCH_TRANSACTIONS)?;
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let min_waiting_height = self.min_height.saturating_sub(MAX_ADMISSION_LAG_BLOCKS);
        while let state_height = replica.get_state_height()
            && state_height < Some(self.min_height)
        {
            if state_height < Some(min_waiting_height) || Instant::now() >= deadline {
                return Err(replica.build_behind_problem(self.min_height));
            }
            sleep(STATE_POLL_INTERVAL).await;
        }
        let transactions = self.transactions.into_iter().map(Arc::unwrap_or_clone).collect();
        let results = gateway.backend.submit_transactions(replica.shard, transactions).await;
        let results = results.ok_or_else(|| build_unavailable_problem(replica.shard))?;
        let head = gateway.chain.wait_for_head(Height(0), Duration::ZERO).await;
        let version = head.map_or(gateway.spec.genesis().version, |head| {
            head.view.finalized.block.header.version
        });
        let interval_ms = gateway.spec.parameters().block_interval_ms;
        Ok(results.into_iter().map(|result| Admission::new(result, version, interval_ms)).collect())
    }
}
