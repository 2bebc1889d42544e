//! The size limit of a shard's next chunk. Times are shares of the endorsement timeout.

use basalt_types::IncludedChunk;

use super::network_load::NetworkLoad;

const MIN_BYTES: f64 = 32_000.0;
const MIN_BYTES_PER_TRANSACTION: f64 = 200.0;
/// The part of a certificate's time that smaller chunks would not save.
const FIXED_TIME: f64 = 0.25;
/// Share of the remaining time, from sending to the deadline, that slow chunks should take.
const TARGET_UTILIZATION: f64 = 0.81;
/// One block's times, which its proposer could falsify, change the budget by at most these factors.
const MIN_FACTOR: f64 = 0.8;
const MAX_FACTOR: f64 = 1.6;
/// Factors after a single omission, and after repeated omissions or overloads.
const OMISSION_FACTOR: f64 = 0.85;
const REPEATED_FAILURE_FACTOR: f64 = 0.5;
/// Limit after an omission in an uncongested network, relative to the shard's last chunk. It holds
/// the backlog of two heights even if the redundancy doubles.
const BACKLOG_FACTOR: f64 = 5.0;
/// Replaces `BACKLOG_FACTOR` near capacity, where a whole backlog would overload a height.
const CATCH_UP_FACTOR: f64 = 1.25;
/// Smaller chunks that are slow do not show that larger ones would be much slower.
const MIN_PROVEN_BYTES: f64 = 500_000.0;
/// A chunk that uses this share of its budget has probably left transactions behind.
const FULL_SHARE: f64 = 0.95;
/// Number of blocks after which the size of an omitted chunk is tried again.
const RETRY_BLOCKS: f64 = 8.0;

/// What one block shows about one shard.
pub(super) struct Feedback {
    pub load: NetworkLoad,
    /// Number of blocks since the shard's last chunk.
    pub omission_count: u64,
    /// Time of the network's slow certificates, or of the shard's own if its size made it slower.
    pub slow_time: f64,
    /// The lead of the block's chunk.
    pub lead_time: f64,
    pub is_near_capacity: bool,
    /// Whether enough stake is missing to explain an omission of any size.
    pub has_missing_stake: bool,
}

impl Feedback {
    fn is_overloaded(&self) -> bool {
        // A block without chunks has no times that would tell overload from an outage.
        self.load.is_overloaded() && !(self.has_missing_stake && self.load.omitted_share == 1.0)
    }
}

/// The omission of a full chunk that followed an included one.
struct Failure {
    byte_count: f64,
    age_blocks: f64,
}

pub(super) struct Budget {
    byte_count: f64,
    max_bytes: f64,
    last_witness_bytes: f64,
    was_overloaded: bool,
    last_failure: Option<Failure>,
}

/// Returns the time from sending to the deadline that is available for a chunk's size.
fn compute_window(lead_time: f64) -> f64 {
    lead_time + 1.0 - FIXED_TIME
}

/// Returns the share of that window which a certificate at `certificate_time` has used.
pub(super) fn compute_utilization(lead_time: f64, certificate_time: f64) -> f64 {
    (lead_time + certificate_time - FIXED_TIME).max(f64::EPSILON) / compute_window(lead_time)
}

impl Budget {
    pub fn new(max_bytes: usize) -> Self {
        let max_bytes = max_bytes as f64;
        Self {
            byte_count: max_bytes,
            max_bytes,
            last_witness_bytes: max_bytes,
            was_overloaded: false,
            last_failure: None,
        }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count as usize
    }

    /// Returns the likely size of the next chunk.
    pub fn get_used_bytes(&self) -> f64 {
        self.byte_count.min(self.last_witness_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.last_witness_bytes > FULL_SHARE * self.byte_count
    }

    pub fn is_minimal(&self) -> bool {
        self.byte_count <= MIN_BYTES
    }

    /// Returns whether the last chunk was much larger than those of other shards.
    pub fn is_outlier(&self, load: &NetworkLoad) -> bool {
        self.last_witness_bytes >= 1.5 * load.median_bytes
    }

    /// Records the size of a chunk that may yet be omitted. A false size cannot lower the budget.
    pub fn record_announcement(&mut self, witness_bytes: u32) {
        self.last_witness_bytes =
            self.last_witness_bytes.max(self.byte_count.min(witness_bytes.into()));
    }

    pub fn record_chunk(&mut self, chunk: &IncludedChunk) {
        // Nobody endorses `witness_bytes`, so the header limits how far it can be understated.
        let min_bytes = MIN_BYTES_PER_TRANSACTION * f64::from(chunk.header.transaction_count);
        self.last_witness_bytes = f64::from(chunk.witness_bytes).max(min_bytes).max(MIN_BYTES);
    }

    /// Adapts to one block and to the lead of the next chunk.
    pub fn update(&mut self, feedback: &Feedback, next_lead_time: f64) {
        let is_overloaded = feedback.is_overloaded();
        // A late block leaves less lead. Without this factor the next one would be later still.
        let window_factor = compute_window(next_lead_time) / compute_window(feedback.lead_time);
        let byte_count = if is_overloaded || feedback.omission_count > 0 {
            self.compute_after_omission(feedback) * window_factor.min(1.0)
        } else {
            // An early block has already raised the budget through its times.
            self.compute_from_times(feedback) * window_factor.min(window_factor.sqrt())
        };
        self.was_overloaded = is_overloaded;
        self.update_failure(feedback);
        self.set_byte_count(byte_count.min(self.compute_retry_limit()));
    }

    pub fn raise_to(&mut self, min_bytes: f64) {
        self.set_byte_count(self.byte_count.max(min_bytes));
    }

    pub fn scale(&mut self, factor: f64) {
        self.set_byte_count(factor * self.byte_count);
    }

    fn set_byte_count(&mut self, byte_count: f64) {
        self.byte_count = byte_count.max(MIN_BYTES).min(self.max_bytes);
    }

    fn compute_after_omission(&self, feedback: &Feedback) -> f64 {
        if feedback.is_overloaded() {
            // A slow proposer looks like one block of overload.
            let factor =
                if self.was_overloaded { REPEATED_FAILURE_FACTOR } else { OMISSION_FACTOR };
            factor * self.get_used_bytes()
        } else {
            let is_repeated = feedback.omission_count > 1;
            let backlog_factor = if is_repeated && !feedback.has_missing_stake {
                // Overdue credits soon make a small chunk invalid, so the backlog has to wait.
                1.0
            } else if feedback.is_near_capacity && !feedback.has_missing_stake {
                CATCH_UP_FACTOR
            } else {
                BACKLOG_FACTOR
            };
            let factor = if is_repeated { REPEATED_FAILURE_FACTOR } else { OMISSION_FACTOR };
            (factor * self.byte_count).min(backlog_factor * self.last_witness_bytes)
        }
    }

    fn compute_from_times(&self, feedback: &Feedback) -> f64 {
        let headroom =
            TARGET_UTILIZATION / compute_utilization(feedback.lead_time, feedback.slow_time);
        let proven_bytes =
            self.last_witness_bytes.max(feedback.load.median_bytes).max(MIN_PROVEN_BYTES);
        let max_bytes =
            if headroom < MAX_FACTOR { CATCH_UP_FACTOR * proven_bytes } else { f64::MAX };
        // One sample is noisy, so the budget moves only half of the way.
        headroom.sqrt().clamp(MIN_FACTOR, MAX_FACTOR) * self.byte_count.min(max_bytes)
    }

    fn update_failure(&mut self, feedback: &Feedback) {
        let min_time = (FIXED_TIME - feedback.lead_time).max(0.0);
        if feedback.omission_count == 1 && self.is_full() && !feedback.has_missing_stake {
            self.last_failure = Some(Failure { byte_count: self.byte_count, age_blocks: 0.0 });
        } else if feedback.load.omitted_share == 0.0 && feedback.slow_time <= min_time {
            // Size adds no measurable time, so the cause of the failure has ended.
            self.last_failure = None;
        } else if let Some(failure) = &mut self.last_failure {
            failure.age_blocks += 1.0;
        }
        self.last_failure.take_if(|failure| failure.age_blocks > RETRY_BLOCKS);
    }

    /// Times give no warning of limits such as the queue of a link. So the budget levels off at a
    /// size that has failed before it rises again.
    fn compute_retry_limit(&self) -> f64 {
        self.last_failure.as_ref().map_or(f64::MAX, |failure| {
            let progress = failure.age_blocks / RETRY_BLOCKS - 1.0;
            failure.byte_count * (1.0 + (1.0 - OMISSION_FACTOR) * progress.powi(3))
        })
    }
}
