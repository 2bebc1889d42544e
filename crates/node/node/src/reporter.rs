//! Passes the protocol's events to the gateway, the metrics and the log.

use std::sync::Arc;
use std::time::{Duration, Instant};

use basalt_api::StoredHistory;
use basalt_gateway::Gateway;
use basalt_protocol::{Event, HaltCause, HistoryStatus, NodeStatus};
use basalt_types::ValidatorId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tracing::{debug, error, info, warn};

use crate::membership::{Retirement, find_retirement};
use crate::{backend::Phase, metrics::ProtocolMetrics};

/// Number of heights between two progress lines at the info level.
const PROGRESS_INTERVAL_BLOCKS: u64 = 60;

pub(crate) struct Reporter {
    pub gateway: Arc<Gateway>,
    pub metrics: ProtocolMetrics,
    pub phase: Arc<Mutex<Phase>>,
    pub status: Option<NodeStatus>,
    pub validator: Option<ValidatorId>,
    pub retirement: Option<Retirement>,
    pub block_interval: Duration,
    pub head_advanced_at: Instant,
    /// Notified once the node has halted.
    pub halt_signal: Arc<Notify>,
}

impl Reporter {
    pub fn report_event(&mut self, event: Event) {
        self.metrics.record_event(&event);
        log_event(&event);
        match event {
            Event::BlockFinalized { block, head } => {
                self.head_advanced_at = Instant::now();
                self.gateway.report_chain_head(head.clone());
                self.gateway.report_placement(head.placement().clone());
                self.gateway.report_block(block, head.ledger().clone())
            }
            Event::BatchVerified(batch) => self.gateway.report_batch(batch),
            Event::ChunkApplied { chunk, transaction_hashes } => {
                self.gateway.report_chunk(chunk, transaction_hashes)
            }
            Event::HistoryScanned(HistoryStatus { kind, shard, heights, gaps, .. }) => {
                self.gateway.report_history(StoredHistory::new(kind.into(), shard, heights, gaps))
            }
            Event::ShardClosed { shard } => self.gateway.report_closed_shard(shard),
            Event::RetirementsChanged(retirements) => {
                self.retirement = self.validator.and_then(|id| find_retirement(&retirements, id));
                self.gateway.report_retirements(retirements)
            }
            Event::Halted(_) => {
                *self.phase.lock() = Phase::Halted;
                self.metrics.record_readiness(false);
                self.halt_signal.notify_one();
            }
            Event::Status(status) => {
                self.gateway
                    .report_reachability(status.is_isolated, status.silent_validators.clone());
                self.status = Some(status);
                self.update_phase();
            }
            _ => {}
        }
    }

    /// Must also be called periodically, because a stalled node has no events.
    pub fn update_phase(&self) {
        let Some(status) = &self.status else { return };
        if *self.phase.lock() == Phase::Halted {
            return;
        }
        let phase =
            Phase::from_status(status, self.head_advanced_at.elapsed(), self.block_interval)
                .apply_disk_time(basalt_store::get_longest_operation_time())
                .apply_retirement(self.retirement);
        self.metrics.record_readiness(phase.is_ready());
        if std::mem::replace(&mut *self.phase.lock(), phase) != phase {
            info!(phase = <&str>::from(phase), height = status.height.0, "phase changed");
            match phase {
                Phase::Retired => warn!(
                    "this validator was removed and lacks current blocks; peers refuse its \
                     connections once they have released it"
                ),
                Phase::DiskStalled => warn!("a read or a write of the data directory hangs"),
                Phase::Released => {
                    info!("this validator was removed, and no shard depends on it; stop the node")
                }
                _ => {}
            }
        }
    }
}

fn log_event(event: &Event) {
    match event {
        Event::BlockFinalized { block, head } => {
            let (height, chunk_count) = (head.height().0, block.block.body.chunks.len());
            if height % PROGRESS_INTERVAL_BLOCKS == 0 {
                info!(height, chunk_count, hash = %head.hash(), "block finalized");
            } else {
                debug!(height, chunk_count, hash = %head.hash(), "block finalized");
            }
        }
        Event::ChunkApplied { chunk, .. } => {
            let (height, shard) = (chunk.header.height.0, chunk.header.shard.0);
            debug!(height, shard, step = "chunk_applied", "step reached")
        }
        Event::StepReached { height, shard, step, elapsed } => {
            debug!(
                height = height.0,
                shard = shard.map(|shard| shard.0),
                step = <&str>::from(step),
                elapsed_ms = elapsed.as_millis() as u64,
                "step reached"
            );
        }
        Event::ChunkOmitted { shard, height, cause, is_producer } => {
            let cause = <&str>::from(cause);
            info!(shard = shard.0, height = height.0, cause, is_producer, "chunk omitted");
        }
        Event::ChunkBuildFailed { shard, height, error } => {
            warn!(shard = shard.0, height = height.0, %error, "chunk not built")
        }
        Event::RoundEntered { height, round } => {
            info!(height = height.0, round = round.0, "round entered")
        }
        Event::PeerBanned { peer, reason } => warn!(peer = peer.0, reason, "peer banned"),
        Event::FinalizedBlocksMissing { peer, height } => {
            warn!(
                peer = peer.0,
                height = height.0,
                "cannot fetch the blocks that a peer has proved final"
            )
        }
        Event::Halted(HaltCause::ReplacedHead { height }) => {
            error!(
                height = height.0,
                "halted: the validators have another block at this height, so this node or its \
                 backup holds a replaced branch; delete this node's data/"
            )
        }
        Event::Halted(HaltCause::ChainRestarted { height }) => {
            error!(
                height = height.0,
                "halted: the validators have restarted the chain and replaced the blocks above this \
                 height; copy data/ for the reconciliation, then run `basalt recovery join`"
            )
        }
        Event::Halted(HaltCause::TrustExpired) => {
            error!("halted: {}", crate::NodeError::TrustExpired)
        }
        Event::Halted(HaltCause::DuplicateProcess) => {
            error!("halted: another process uses this validator's keys")
        }
        Event::Halted(HaltCause::ConflictingCommits { height, peer }) => {
            error!(
                height = height.0,
                peer = peer.0,
                "halted: two different blocks are finalized at one height"
            )
        }
        Event::Halted(HaltCause::ConflictingEpoch { height }) => {
            error!(height = height.0, "halted: an epoch proof contradicts a finalized block")
        }
        Event::EpochLearned { epoch, first_height } => {
            info!(epoch, first_height = first_height.0, "validator set changed")
        }
        Event::Halted(HaltCause::OutdatedRelease { min_version }) => {
            error!(
                min_version,
                "halted: the chain needs a later protocol version; install a newer release"
            )
        }
        Event::Halted(HaltCause::StoredConflict) => {
            error!("halted: data/conflicting-commits records a fork that an operator must resolve")
        }
        Event::ChainTimeDiverged { lead_ms } => {
            warn!(
                lead_ms,
                "the chain time differs from the validators' clocks; correct wrong clocks now, \
                 because restarted validators follow them after 10 minutes; to follow right clocks \
                 at once, restart with --set protocol.confirmed_unix_seconds=$(date +%s)"
            )
        }
        Event::RollbackDetected => warn!("the vote log lacks a signature that this validator made"),
        Event::HistoryUnavailable { kind, shard, heights } => {
            let (kind, shard) = (<&str>::from(kind), shard.map(|shard| shard.0));
            let (first_height, last_height) = (heights.start().0, heights.end().0);
            warn!(kind, shard, first_height, last_height, "no peer has supplied missing history");
        }
        Event::ShardOpened { shard } => info!(shard = shard.0, "shard assigned, syncing it"),
        Event::ShardClosed { shard } => info!(shard = shard.0, "shard no longer assigned"),
        Event::RecoveryStarted { shard, height } => {
            let (shard, height) = (shard.0, height.0);
            warn!(shard, height, "no replica serves the shard; downloading its certified snapshot")
        }
        Event::SnapshotInstalled { shard, height } => {
            info!(shard = shard.0, height = height.0, "snapshot installed")
        }
        Event::InvalidChunkFinalized { shard, height, reason } => {
            error!(shard = shard.0, height = height.0, reason, "a finalized chunk is invalid");
        }
        _ => {}
    }
}
