//! The shards' summaries in stored checkpoints.

use std::sync::Arc;

use basalt_api::Problem;
use basalt_runtime::LedgerState;
use basalt_types::{Height, ShardLeaf, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Returns the leaves of each checkpoint of `heights` that this node has.
pub(crate) async fn read_checkpoint_leaves(
    gateway: &Gateway,
    heights: Vec<Height>,
) -> Result<Vec<Vec<ShardLeaf>>, Problem> {
    let store = gateway.store.clone();
    let read_leaves = move || {
        let mut lists = Vec::new();
        for height in heights {
            if let Some(bytes) = store.checkpoints().get(&height).map_err(report_internal_error)? {
                // A chain state starts with its ledger state.
                let ledger = LedgerState::deserialize(&mut &bytes[..]);
                lists.push(ledger.map_err(report_internal_error)?.list_shard_leaves());
            }
        }
        Ok(lists)
    };
    gateway.limits.disk_reads.run_blocking(read_leaves).await
}

/// Asks for the leaves of the first checkpoint above this height, and then of the last other one.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointLeavesQuery(pub Height);

impl CheckpointLeavesQuery {
    pub async fn build_reply(self, gateway: &Gateway) -> Result<Vec<Vec<ShardLeaf>>, Problem> {
        let checkpoints = gateway.store.checkpoints();
        let higher = checkpoints.find_adjacent_keys(&self.0).1;
        let lower = checkpoints.iter_keys_descending(Height(0)..=self.0).next();
        read_checkpoint_leaves(gateway, higher.into_iter().chain(lower).collect()).await
    }
}

impl Query for CheckpointLeavesQuery {
    const KIND: QueryKind = QueryKind::CheckpointLeaves;
    type Reply = Vec<Vec<ShardLeaf>>;

    async fn answer(self, gateway: &Gateway, _: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        self.build_reply(gateway).await
    }
}

/// A [`CheckpointLeavesQuery`] for only the summaries.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointSummariesQuery(pub Height);

impl Query for CheckpointSummariesQuery {
    const KIND: QueryKind = QueryKind::CheckpointSummaries;
    type Reply = Vec<Vec<ShardSummary>>;

    async fn answer(self, gateway: &Gateway, _: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        let lists = CheckpointLeavesQuery(self.0).build_reply(gateway).await?;
        Ok(lists.iter().map(|leaves| leaves.iter().map(|leaf| leaf.summary).collect()).collect())
    }
}
