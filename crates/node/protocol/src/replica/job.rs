//! The results of a replica's jobs, and the component that handles each.

use std::sync::Arc;

use basalt_kernel::HeightJob;
use basalt_runtime::ShardState;
use basalt_store::{ShardStore, Store, StoreError};
use basalt_types::{CreditDetails, Height, PeerId, ShardId};

use super::follower::{AppliedChunks, Position, get_shard_store};
use super::{Replica, verification::Verification};
use crate::context::{Context, Outbox, job::JobResult};
use crate::{Event, Lane};

/// The result of a job for one stored shard.
pub(crate) enum ReplicaJobResult {
    TransactionsVerified(Verification),
    UpdatePrepared,
    ChunksApplied {
        view_height: Height,
        applied: Box<AppliedChunks>,
    },
    ChunksSynced {
        view_height: Height,
    },
    DetailsStaged {
        height: Height,
        details: Arc<CreditDetails>,
    },
    DetailsWritten,
    SnapshotWritten,
    CycleSnapshotWritten,
    /// The state with this summary has a corrupt payment page, and was not written.
    SnapshotCorrupt(basalt_types::ShardSummary),
    DownloadBegun {
        download_id: u64,
        missing_indexes: Vec<u32>,
    },
    SnapshotPartStored {
        download_id: u64,
        from: PeerId,
        index: u32,
        result: Result<(), String>,
    },
    /// `None` if the downloaded snapshot is corrupt on disk.
    SnapshotLoaded(Option<ShardState>),
    /// `None` if the state was already newer.
    SnapshotInstalled(Option<Position>),
}

/// Runs `work` on `lane` and passes its result to the replica of `shard`.
pub(super) fn spawn_replica_job(
    outbox: &mut Outbox,
    shard: ShardId,
    lane: Lane,
    name: &'static str,
    work: impl FnOnce(&Store) -> Result<ReplicaJobResult, StoreError> + Send + 'static,
) {
    *outbox.replica_job_counts.entry(shard).or_default() += 1;
    outbox.spawn_job(lane, name, move |store| Ok(JobResult::Replica(shard, work(store)?)));
}

/// Like [`spawn_replica_job`], for `work` that needs no store. `job` must have no deadline.
pub(super) fn spawn_replica_computation(
    outbox: &mut Outbox,
    shard: ShardId,
    job: HeightJob,
    work: impl FnOnce() -> ReplicaJobResult + Send + 'static,
) {
    *outbox.replica_job_counts.entry(shard).or_default() += 1;
    outbox.spawn_expiring_job(job, || false, move || Some(JobResult::Replica(shard, work())));
}

/// Like [`spawn_replica_job`], for `work` that writes records or the state of `height`. It waits until
/// that block is on disk. A disaster recovery replaces the blocks that no disk has, and their stored
/// chunks, credit details or snapshots would stay in the history.
pub(super) fn spawn_write_job(
    outbox: &mut Outbox,
    (shard, height): (ShardId, Height),
    lane: Lane,
    name: &'static str,
    work: impl FnOnce(&ShardStore) -> Result<ReplicaJobResult, StoreError> + Send + 'static,
) {
    *outbox.replica_job_counts.entry(shard).or_default() += 1;
    outbox.spawn_job_after_sync(height, lane, name, move |store| {
        Ok(JobResult::Replica(shard, work(get_shard_store(store, shard))?))
    });
}

impl Replica {
    pub fn handle_job_result(&mut self, context: &mut Context, result: ReplicaJobResult) {
        context.outbox.replica_job_counts.entry(self.shard).and_modify(|count| *count -= 1);
        match result {
            ReplicaJobResult::TransactionsVerified(output) => {
                self.ingress.finish_verification(context, output)
            }
            ReplicaJobResult::ChunksApplied { view_height, mut applied } => {
                applied.snapshot.take_if(|frozen| {
                    !self.snapshots.may_write_snapshot(context, frozen.summary().last_chunk.height)
                });
                self.finish_applying(&mut context.outbox, view_height, *applied)
            }
            ReplicaJobResult::ChunksSynced { view_height } => {
                self.follower.finish_writing(&mut context.outbox, view_height)
            }
            ReplicaJobResult::DetailsStaged { height, details } => {
                self.details.finish_staging(&mut context.outbox, height, details)
            }
            ReplicaJobResult::SnapshotWritten => self.snapshots.is_busy = false,
            ReplicaJobResult::UpdatePrepared
            | ReplicaJobResult::DetailsWritten
            | ReplicaJobResult::CycleSnapshotWritten => {}
            ReplicaJobResult::SnapshotCorrupt(summary) => {
                self.snapshots.is_busy = false;
                self.snapshots.repair = Some((summary, Default::default()));
            }
            ReplicaJobResult::DownloadBegun { download_id, missing_indexes } => {
                self.snapshots.set_missing_indexes(download_id, missing_indexes)
            }
            ReplicaJobResult::SnapshotPartStored { download_id, from, index, result } => {
                self.snapshots.finish_part(context, download_id, from, index, result)
            }
            ReplicaJobResult::SnapshotLoaded(state) => {
                self.snapshots.is_busy = state.is_some();
                if let Some(state) = state {
                    self.follower.install_state(context, state);
                }
            }
            ReplicaJobResult::SnapshotInstalled(position) => {
                self.snapshots.is_busy = false;
                if let Some(position) = position {
                    self.follower.finish_install(&mut context.outbox, position);
                }
            }
        }
    }

    fn finish_applying(
        &mut self,
        outbox: &mut Outbox,
        view_height: Height,
        mut applied: AppliedChunks,
    ) {
        for (chunk, transaction_hashes) in applied.chunks.iter().cloned() {
            let timely_ratio = self.planner.plan().timely_ratio;
            self.ingress.mempool.observe_chunk_latency(chunk.body.transactions.len(), timely_ratio);
            self.ingress.remove_executed(&self.follower, &chunk, transaction_hashes.clone());
            outbox.report_event(Event::ChunkApplied { chunk: chunk.clone(), transaction_hashes });
            self.collect_credits(outbox, &chunk);
        }
        if let Some(frozen) = applied.snapshot.take().filter(|_| applied.failure.is_none()) {
            self.snapshots.write_snapshot(outbox, frozen);
        }
        self.follower.finish_applying(outbox, view_height, &applied);
    }
}
