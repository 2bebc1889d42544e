//! Writes the snapshot of a shard's running cycle, which the holders of its slices download.

use basalt_runtime::FrozenState;
use basalt_store::{ShardStore, StoreError};
use basalt_types::{ChainSpec, Height, ShardId, ShardSummary};

use super::follower::Follower;
use super::job::{ReplicaJobResult, spawn_write_job};
use crate::{Lane, context::Context};

#[derive(Default)]
pub(super) struct CycleSnapshotWriter {
    /// Start of the latest cycle for which a job has run.
    start_height: Height,
}

impl CycleSnapshotWriter {
    /// Must run before [`Follower::poll`], which may move the state past that of the cycle.
    pub fn poll(&mut self, context: &mut Context, shard: ShardId, follower: &Follower) {
        let cycles = context.chain.head.state().snapshot_cycles();
        let Some(cycle) = cycles.find_running(shard).filter(|cycle| {
            cycle.start_height > self.start_height
                && follower.get_applied_height() >= Some(cycle.snapshot_height())
                && context.chain.validator_id().is_some()
                && (!context.is_disk_full || is_pruning_blocked(context, shard))
        }) else {
            return;
        };
        self.start_height = cycle.start_height;
        let (spec, summary, view) =
            (context.chain.spec.clone(), cycle.summary, follower.view.read());
        let state = view.as_ref().map(|view| &view.state);
        let frozen = state.filter(|state| state.summary() == summary).map(|state| state.freeze());
        spawn_write_job(
            &mut context.outbox,
            (shard, summary.last_chunk.height),
            Lane::Maintenance,
            "write_snapshot",
            move |stored| {
                write_snapshot(&spec, stored, summary, frozen)?;
                Ok(ReplicaJobResult::CycleSnapshotWritten)
            },
        );
    }
}

/// Returns whether nodes keep blocks below their retention window, because the certified snapshot of
/// `shard` is older.
fn is_pruning_blocked(context: &Context, shard: ShardId) -> bool {
    let head = &context.chain.head;
    let certified = head.state().snapshot_cycles().find_certified(shard);
    certified.map_or(Height(0), |cycle| cycle.start_height)
        < context.chain.config.get_retention().get_first_height(head.height())
}

/// Stores the snapshot with `summary`. Without `frozen`, it replays the stored chunks. If that is
/// impossible, the holders use the other replicas.
fn write_snapshot(
    spec: &ChainSpec,
    stored: &ShardStore,
    summary: ShardSummary,
    mut frozen: Option<FrozenState>,
) -> Result<(), StoreError> {
    if stored.snapshots().contains(&summary) {
        return Ok(());
    }
    if frozen.is_none() {
        frozen = stored.load_state(spec, summary.last_chunk.height)?.map(|state| state.freeze());
    }
    let Some(frozen) = frozen.filter(|frozen| frozen.summary() == summary) else { return Ok(()) };
    match stored.write_snapshot(&frozen) {
        // The next regular snapshot finds the corrupt page too, and starts its repair.
        Err(StoreError::PaymentSet(_)) => Ok(()),
        result => result,
    }
}
