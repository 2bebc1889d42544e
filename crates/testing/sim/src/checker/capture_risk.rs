//! Checks that faulty validators were unlikely to hold as many seats as a certificate has.
//!
//! It follows the seed bias level itself and uses floating point, so it shares no code with the
//! quorum tables.

use basalt_types::{Block, Genesis, Height, MAX_INDEPENDENT_SEATS, ProtocolVersion};

const MAX_YEARLY_RISK: f64 = 1e-6;
const MILLISECONDS_PER_YEAR: f64 = 365.0 * 86_400_000.0;

#[derive(Default)]
pub(super) struct CaptureRisk {
    /// The seed bias level after each block, which applies two heights later.
    bias_levels: Vec<i32>,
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
    pub fn get_bias_level(&self, height: Height) -> i32 {
        height.0.checked_sub(3).map_or(0, |index| self.bias_levels[index as usize])
    }

    pub fn record_block(&mut self, block: &Block, starts_incarnation: bool) {
        let level = self.bias_levels.last().copied().unwrap_or(0);
        let change = match block.body.seed_reveal {
            _ if block.header.version == ProtocolVersion::V1 => 0,
            _ if starts_incarnation => 268,
            Some(_) => -3,
            None => 5,
        };
        self.bias_levels.push((level + change).clamp(0, 268));
    }
}

/// Returns whether a certificate is within the risk of one draw at `bias_level`. A genesis with a
/// single size may be unsafe on purpose.
pub(super) fn is_within_risk(
    genesis: &Genesis,
    bias_level: i32,
    seat_count: u16,
    endorsed_seats: u16,
) -> bool {
    let height_count = MILLISECONDS_PER_YEAR / f64::from(genesis.parameters.block_interval_ms);
    let seeds_per_height = if genesis.version == ProtocolVersion::V1 { 4.0 } else { 18.0 };
    let max_risk =
        MAX_YEARLY_RISK / (seeds_per_height * height_count * genesis.shards.len() as f64);
    genesis.committee_sizes.len() == 1
        || seat_count > MAX_INDEPENDENT_SEATS
        || compute_tail(seat_count, endorsed_seats) <= max_risk * 0.8125_f64.powi(bias_level)
}
