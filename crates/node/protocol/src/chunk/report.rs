//! What a producer tells its shard's replicas about the endorsements of its chunk.
//!
//! A block shows only that a chunk is missing. The producer sees why: load delays most members,
//! while failed or withholding members stay silent long after the others have endorsed.

use std::collections::BTreeMap;
use std::time::Duration;

use basalt_types::{Height, ShardId, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};

use super::planner::Share;
use super::recipients::Recipients;
use crate::{Message, context::Context};

/// Load alone makes no member take this many times as long as the majority.
pub(super) const MAX_LOAD_SPREAD: u32 = 2;
/// Nor does it explain a silence of less than this, where latencies are very short.
const MIN_SILENCE_MS: u32 = 150;
/// Members that load delays endorse in close succession. After this gap, the others are silent.
const MAX_LOAD_GAP_MS: u32 = 100;

/// A producer's measurement of one chunk. It is advisory, and affects only the producer's shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkReport {
    /// Size of the witness.
    pub witness_bytes: u32,
    /// Time from sending until half of the recipients' seats had endorsed, if that was in time.
    pub majority_latency_ms: Option<u32>,
    /// Percentage of the recipients' seats that stayed silent for another reason than load.
    pub silent_percent: u8,
    /// Percentage of the longest committee's seats that the producer found unreachable.
    pub unreachable_percent: u8,
}

/// Times the endorsements of this node's chunk.
pub(super) struct EndorsementMonitor {
    height: Height,
    sent_at: Duration,
    last_endorsed_at: Duration,
    /// The seats of each recipient that has not endorsed.
    pending_seats: BTreeMap<ValidatorId, u16>,
    seat_count: u16,
    /// Until the measurement ends, `silent_percent` is the one that the plan assumed.
    report: ChunkReport,
}

impl EndorsementMonitor {
    /// Times count from the planned send time, as those of a block do, even if the chunk left later.
    pub fn new(
        context: &Context,
        recipients: &Recipients,
        witness_bytes: u32,
        lead_time: Duration,
    ) -> Self {
        let count_seats = |&id| (id, recipients.committee.count_seats(id));
        let pending_seats = BTreeMap::from_iter(recipients.members.iter().map(count_seats));
        Self {
            height: context.chain.height(),
            sent_at: context.chain.height_start.saturating_sub(lead_time).min(context.timers.now()),
            last_endorsed_at: context.timers.now(),
            seat_count: pending_seats.values().sum(),
            pending_seats,
            report: ChunkReport {
                witness_bytes,
                majority_latency_ms: None,
                silent_percent: recipients.silent_share.to_percent(),
                unreachable_percent: recipients.unreachable_share.to_percent(),
            },
        }
    }

    pub fn record_endorsement(&mut self, now: Duration, from: ValidatorId) {
        if self.pending_seats.remove(&from).is_some() {
            self.last_endorsed_at = now;
        }
        if self.report.majority_latency_ms.is_none() && self.compute_pending_share().0 <= 0.5 {
            self.report.majority_latency_ms = Some((now - self.sent_at).as_millis() as u32);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.pending_seats.is_empty()
    }

    /// Ends the measurement and sends it, unless a block has cut it short before it showed anything.
    pub fn send_report(self, context: &mut Context, shard: ShardId) {
        let (mut report, elapsed) = (self.report, context.timers.now() - self.sent_at);
        let latency =
            report.majority_latency_ms.map(|latency_ms| Duration::from_millis(latency_ms.into()));
        if latency.is_none() && !context.timers.has_passed(context.chain.get_endorsement_deadline())
        {
            return;
        }
        let gap_end = self.last_endorsed_at + context.timers.scale_ms(MAX_LOAD_GAP_MS);
        let is_conclusive = latency.is_some_and(|latency| {
            context.timers.has_passed(gap_end.max(context.chain.get_endorsement_deadline()))
                || elapsed
                    >= (MAX_LOAD_SPREAD * latency)
                        .max(latency + context.timers.scale_ms(MIN_SILENCE_MS))
        });
        // Members that may be late because of load can lower the estimate, but never add copies.
        let max_percent = if is_conclusive { u8::MAX } else { report.silent_percent };
        report.silent_percent = self.compute_pending_share().to_percent().min(max_percent);
        let replicas = context.chain.head.placement().get_replicas(shard).to_vec();
        context.send(replicas, Message::ChunkReport { height: self.height, shard, report });
    }

    fn compute_pending_share(&self) -> Share {
        Share(f64::from(self.pending_seats.values().sum::<u16>()) / f64::from(self.seat_count))
    }
}
