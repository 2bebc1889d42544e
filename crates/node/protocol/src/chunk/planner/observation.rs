//! The inputs of a plan.

use std::time::Duration;

use super::{Plan, Work};
use crate::ChunkReport;

// These times are shares of the endorsement timeout.
const MAX_FIXED_TIME: f64 = 0.4;
/// Full chunks should be certified by this time.
pub(super) const TARGET_TIME: f64 = 0.78;
/// If a block's last certificate is later, chunks are sent before their height starts.
pub(super) const LEAD_TARGET_TIME: f64 = 0.68;
/// A chunk that trails the others by this much has a limit of its own.
pub(super) const OUTLIER_TIME: f64 = 0.1;
pub(super) const MIN_REPAIR_TIME: f64 = 0.05;

/// The largest chunk divided by these is the budget without measurements, and the lowest budget.
pub(super) const INITIAL_DIVISOR: usize = 8;
pub(super) const MIN_DIVISOR: usize = 128;

/// Certified work, with its time from the start of the height.
#[derive(Clone, Copy, Debug)]
pub(super) struct Certified {
    pub work: Work,
    pub time: Duration,
}

/// What one height showed to the replicas of one shard.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::chunk) struct Observation {
    /// What this replica had planned for the height.
    pub(super) plan: Plan,
    pub(super) included_count: usize,
    /// The shards that have no chunk and are not stalled.
    pub(super) omitted_count: usize,
    /// All included chunks, with the time by which three quarters were certified.
    pub(super) block: Option<Certified>,
    /// The shard's own chunk.
    pub(super) chunk: Option<Certified>,
    /// Whether that chunk has left transactions behind for lack of space.
    pub(super) is_full: bool,
    /// Whether that chunk has applied batches of its own height.
    pub(super) has_credits: bool,
    /// The time of the last certificate.
    pub(super) last_time: Duration,
    pub(super) report: Option<ChunkReport>,
}

/// The limits of the next chunk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    pub endorsement_timeout: Duration,
    /// The time that messages travel until distant members have endorsed a chunk.
    pub round_trip: Duration,
    pub max_lead_time: Duration,
    /// The part of `max_lead_time` that was still possible when the parent became final.
    pub available_lead_time: Duration,
    pub max_chunk_bytes: usize,
    pub shard_count: usize,
    pub copy_count: usize,
}

impl Limits {
    pub fn convert_time(&self, share: f64) -> Duration {
        self.endorsement_timeout.mul_f64(share)
    }

    /// Returns the part of a latency that smaller chunks would not save. Too high a value would make
    /// budgets overshoot, while too low a value only slows their growth.
    pub fn get_fixed_time(&self) -> Duration {
        self.round_trip.min(self.convert_time(MAX_FIXED_TIME))
    }

    pub fn compute_window(&self, lead_time: Duration) -> Duration {
        lead_time + self.convert_time(TARGET_TIME) - self.get_fixed_time()
    }

    pub fn get_min_work(&self) -> Work {
        Work::new(self.max_chunk_bytes / MIN_DIVISOR, self.copy_count)
    }
}
