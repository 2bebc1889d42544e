//! One account of a snapshot, from one of its parts.

use std::sync::Arc;

use basalt_api::Problem;
use basalt_runtime::{AccountProof, get_account_part_index, prove_snapshot_account};
use basalt_types::{AccountId, Height, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Asks for the account `id` in the latest snapshot at or below `height`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotAccountQuery {
    pub id: AccountId,
    pub height: Height,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotAccountReply {
    pub summary: ShardSummary,
    /// Absent if the account was opened after the snapshot.
    pub proof: Option<AccountProof>,
}

impl Query for SnapshotAccountQuery {
    const KIND: QueryKind = QueryKind::SnapshotAccount;
    type Reply = SnapshotAccountReply;

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let replica = replica.clone();
        gateway.limits.disk_reads.run_blocking(move || replica.read_snapshot_account(&self)).await
    }
}

impl Replica {
    fn read_snapshot_account(
        &self,
        &SnapshotAccountQuery { id, height }: &SnapshotAccountQuery,
    ) -> Result<SnapshotAccountReply, Problem> {
        let build_problem = || {
            let shard = self.shard;
            let detail =
                format!("no snapshot of shard {shard} through height {height} is retained");
            self.build_missing_problem(detail)
        };
        let snapshots = self.get_store().snapshots();
        let summary = snapshots.find_latest(height).ok_or_else(build_problem)?;
        let leaf_index = u32::try_from(id.get_leaf_index(self.spec.shard_count())).ok();
        let Some(leaf_index) = leaf_index.filter(|&index| index < summary.account_count) else {
            return Ok(SnapshotAccountReply { summary, proof: None });
        };
        let part = snapshots
            .read_part(summary.last_chunk.height, get_account_part_index(leaf_index))
            .map_err(report_internal_error)?;
        let proof = part.and_then(|bytes| prove_snapshot_account(&summary, leaf_index, &bytes));
        Ok(SnapshotAccountReply { summary, proof: Some(proof.ok_or_else(build_problem)?) })
    }
}
