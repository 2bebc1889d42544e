//! Checks that faulty validators were unlikely to hold as many seats as a certificate has.
//!
//! It follows the seed bias level itself and uses floating point, so it shares no code with the
//! quorum tables.

use basalt_types::{Block, Genesis, MAX_INDEPENDENT_SEATS, ProtocolVersion};

const MAX_YEARLY_RISK: f64 = 1e-6;
const MILLISECONDS_PER_YEAR: f64 = 365.0 * 86_400_000.0;

#[derive(Default)]
pub(super) struct CaptureRisk {
    /// The seed bias levels of the next two heights.
    bias_levels: [i32; 2],
}

/// Returns the probability that at least `min_count` of `seat_count` seats go to a third of stake.
fn compute_tail(seat_count: u16, min_count: u16) -> f64 {
    let (mut mass, mut tail) = ((2.0_f64 / 3.0).powi(seat_count.into()), 0.0);
    for count in 1..=seat_count {
        mass *= f64::from(seat_count - count + 1) / f64::from(count) / 2.0;
        tail += if count >= min_count { mass } else { 0.0 };
    }
    tail
}

impl CaptureRisk {
    pub fn bias_level(&self) -> i32 {
        self.bias_levels[0]
    }

    pub fn record_block(&mut self, block: &Block) {
        let [_, level] = self.bias_levels;
        let change = if block.body.seed_reveal.is_some() { -3 } else { 5 };
        if block.header.version >= ProtocolVersion::V2 {
            self.bias_levels = [level, (level + change).clamp(0, 268)];
        }
    }

    /// Returns whether a certificate of the next height is within the risk of one draw. A genesis
    /// with a single size may be unsafe on purpose.
    pub fn accepts_certificate(
        &self,
        genesis: &Genesis,
        seat_count: u16,
        endorsed_seats: u16,
    ) -> bool {
        let height_count = MILLISECONDS_PER_YEAR / f64::from(genesis.parameters.block_interval_ms);
        let seeds_per_height = if genesis.version == ProtocolVersion::V1 { 4.0 } else { 18.0 };
        let max_risk =
            MAX_YEARLY_RISK / (seeds_per_height * height_count * genesis.shards.len() as f64);
        genesis.committee_sizes.len() == 1
            || seat_count > MAX_INDEPENDENT_SEATS
            || compute_tail(seat_count, endorsed_seats)
                <= max_risk * 0.8125_f64.powi(self.bias_level())
    }
}
