//! The chunk size that a shard's recent certificates have proven, whatever blocks record.
//!
//! Faulty proposers can omit chunks and falsify their times, and faulty producers can delay the
//! chunks of other shards. Each such block lowers the budget, faster than honest ones raise it. A
//! replica therefore also times its own shard's certificates. Times are shares of the endorsement
//! timeout.

use std::time::Duration;

use super::budget::compute_utilization;

/// Well below the budget's target, so that the floor does not bind in an honest network at capacity.
const TARGET_UTILIZATION: f64 = 0.6;
const MAX_GROWTH_FACTOR: f64 = 1.6;
/// Factors per block with and without a certificate. Two honest producers outweigh a silent one,
/// and two failures bring the floor well below the last certified size.
const CERTIFIED_DECAY: f64 = 0.85;
const UNCERTIFIED_DECAY: f64 = 0.6;

#[derive(Default)]
pub(super) struct BudgetFloor {
    byte_count: f64,
    /// The size that the certificate of the current height supports.
    proven_bytes: Option<f64>,
    endorsement_deadline: Duration,
}

impl BudgetFloor {
    pub fn byte_count(&self) -> f64 {
        self.byte_count
    }

    pub fn record_certificate(&mut self, witness_bytes: f64, lead_time: f64, time: f64) {
        let factor = TARGET_UTILIZATION / compute_utilization(lead_time, time);
        self.proven_bytes = Some(witness_bytes * factor.min(MAX_GROWTH_FACTOR));
    }

    /// A block that is final before the endorsement deadline does not show that a chunk has failed.
    pub fn finish_height(&mut self, now: Duration, next_deadline: Duration) {
        let deadline = std::mem::replace(&mut self.endorsement_deadline, next_deadline);
        match self.proven_bytes.take() {
            Some(proven_bytes) => {
                self.byte_count = proven_bytes.max(CERTIFIED_DECAY * self.byte_count)
            }
            None if now >= deadline => self.byte_count *= UNCERTIFIED_DECAY,
            None => {}
        }
    }
}
