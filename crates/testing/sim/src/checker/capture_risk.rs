//! Checks that faulty validators were unlikely to hold as many seats as a certificate has.
//!
//! It follows the seed bias level itself and uses floating point, so it shares no code with the
//! quorum tables.

use std::{cmp::Reverse, collections::BTreeMap};

use basalt_types::{
    Block, Genesis, Height, MAX_INDEPENDENT_SEATS, ProtocolVersion, ValidatorId, ValidatorSet,
};

const MAX_YEARLY_RISK: f64 = 1e-6;
const MILLISECONDS_PER_YEAR: f64 = 365.0 * 86_400_000.0;

#[derive(Default)]
pub(super) struct CaptureRisk {
    /// The seed bias level after each block, which applies two heights later.
    bias_levels: Vec<i32>,
}

/// Returns the probability that at least `min_count` of `seat_count` seats are faulty.
fn compute_tail(seat_count: u16, min_count: u16, faulty_share: f64) -> f64 {
    let (mut mass, mut tail) = ((1.0 - faulty_share).powi(seat_count.into()), 0.0);
    for count in 1..=seat_count {
        mass *= f64::from(seat_count - count + 1) / f64::from(count) * faulty_share
            / (1.0 - faulty_share);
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

/// Returns the share of the stake in the region at `region_index`, which counts from the largest, if
/// none of `signers` is in that region.
pub(super) fn find_skipped_share(
    validators: &ValidatorSet,
    region_index: u8,
    mut signers: impl Iterator<Item = ValidatorId>,
) -> Option<f64> {
    let mut stakes = BTreeMap::<&str, u64>::new();
    for validator in validators.iter_validators().map(|id| validators.get_validator(id)) {
        *stakes.entry(&validator.region).or_default() += validator.stake;
    }
    let mut regions = Vec::from_iter(stakes);
    regions.sort_by_key(|&(name, stake)| (Reverse(stake), name));
    let &(name, stake) = regions.get(usize::from(region_index))?;
    (signers.all(|id| validators.get_validator(id).region != name))
        .then(|| stake as f64 / validators.total_stake() as f64)
}

/// Returns whether a certificate of `version` is within the risk of one draw at `bias_level`, if its
/// committee skips honest validators with `skipped_share` of the stake. A genesis with a single size
/// may be unsafe on purpose.
pub(super) fn is_within_risk(
    genesis: &Genesis,
    (version, bias_level): (ProtocolVersion, i32),
    [seat_count, endorsed_seats]: [u16; 2],
    skipped_share: f64,
) -> bool {
    let is_regional = version >= ProtocolVersion::V5;
    if skipped_share > 0.0 && !(is_regional && seat_count <= MAX_INDEPENDENT_SEATS) {
        return false;
    }
    let height_count = MILLISECONDS_PER_YEAR / f64::from(genesis.parameters.block_interval_ms);
    let seeds_per_height = match genesis.version {
        ProtocolVersion::V1 => 4.0,
        _ if is_regional => 11.0,
        _ => 18.0,
    };
    let risk_portion = if skipped_share > 0.0 { 0.25 } else { 1.0 };
    let max_risk = risk_portion * MAX_YEARLY_RISK
        / (seeds_per_height * height_count * genesis.shards.len() as f64);
    let faulty_share = 1.0 / 3.0 / (1.0 - skipped_share);
    genesis.committee_sizes.len() == 1
        || seat_count > MAX_INDEPENDENT_SEATS
        || compute_tail(seat_count, endorsed_seats, faulty_share)
            <= max_risk * 0.8125_f64.powi(bias_level)
}
