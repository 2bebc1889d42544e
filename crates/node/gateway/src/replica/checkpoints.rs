//! The shards' summaries in stored checkpoints.

use std::sync::Arc;

use basalt_api::Problem;
use basalt_runtime::LedgerState;
use basalt_types::{Height, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Returns the summaries of each checkpoint of `heights` that this node has.
pub(crate) async fn read_checkpoint_summaries(
    gateway: &Gateway,
    heights: Vec<Height>,
) -> Result<Vec<Vec<ShardSummary>>, Problem> {
    let store = gateway.store.clone();
    let read_summaries = move || {
        let mut lists = Vec::new();
        for height in heights {
            if let Some(bytes) = store.checkpoints().get(&height).map_err(report_internal_error)? {
                // A chain state starts with its ledger state.
                let ledger = LedgerState::deserialize(&mut &bytes[..]);
                lists.push(ledger.map_err(report_internal_error)?.shards().to_vec());
            }
        }
        Ok(lists)
    };
    gateway.limits.disk_reads.run_blocking(read_summaries).await
}

/// Asks for the summaries of the first checkpoint above this height, and then of the last other one.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointSummariesQuery(pub Height);

impl CheckpointSummariesQuery {
    pub async fn build_reply(self, gateway: &Gateway) -> Result<Vec<Vec<ShardSummary>>, Problem> {
        let checkpoints = gateway.store.checkpoints();
        let higher = checkpoints.find_adjacent_keys(&self.0).1;
        let lower = checkpoints.iter_keys_descending(Height(0)..=self.0).next();
        read_checkpoint_summaries(gateway, higher.into_iter().chain(lower).collect()).await
    }
}

impl Query for CheckpointSummariesQuery {
    const KIND: QueryKind = QueryKind::CheckpointSummaries;
    type Reply = Vec<Vec<ShardSummary>>;

    async fn answer(self, gateway: &Gateway, _: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        self.build_reply(gateway).await
    }
}
