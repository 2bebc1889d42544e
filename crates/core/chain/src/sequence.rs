//! The sequences of seats that a shard has at one height, and the risk that each may carry.
//!
//! All sequences of a shard filter the same draws. The *plain* one leaves out the shard's replicas,
//! and a *regional* one also a region. Without that region, a prefix of the plain sequence must be
//! long, because its quorum assumes that an adversary chose the missing seats after the draw. A region
//! is fixed before the seed, so skipping it only raises the faulty share of the other seats.
//!
//! The risks of all sequences add up to that of one draw, so whoever picks one may know the seed.
//! `journal/committees-without-a-region.md` has the derivation.

use std::sync::Arc;

use basalt_types::{Bitmap, MAX_SKIPPABLE_REGIONS, ValidatorId, ValidatorSet};

use crate::topology::list_regions;
use crate::{FaultThreshold, QuorumTable, RiskModel, SEED_TREE_WEIGHT, TIGHT_SEED_TREE_WEIGHT};

/// The regional sequences together get one part in this many of a draw's risk.
const REGIONAL_RISK_DIVISOR: u128 = 4;
/// Eligible stake is rounded down to a multiple of one part in this many, so that shards share tables.
const STAKE_STEP_COUNT: u64 = 256;

/// The validators that one sequence leaves out, and its permitted prefixes.
pub(crate) struct Sequence<'a> {
    pub excluded_replicas: &'a [ValidatorId],
    pub skipped_region: Option<u8>,
    pub skipped_members: Option<&'a Bitmap>,
    pub table: Arc<QuorumTable>,
}

impl Sequence<'_> {
    pub fn excludes(&self, validator: ValidatorId) -> bool {
        self.skipped_members.is_some_and(|members| members.contains(validator.as_index()))
            || self.excluded_replicas.contains(&validator)
    }
}

/// A region that a committee may skip.
pub(crate) struct SkippableRegion {
    /// As in [`crate::Topology`].
    pub index: u8,
    pub members: Bitmap,
    stake: u64,
}

/// Returns the regions with at least an eighth and less than a third of the stake. Skipping a
/// smaller one would save no seats, and the chain halts without a larger one.
pub(crate) fn list_skippable_regions(validators: &ValidatorSet) -> Vec<SkippableRegion> {
    let total_stake = validators.total_stake();
    let stakes = total_stake.div_ceil(MAX_SKIPPABLE_REGIONS.into())..total_stake.div_ceil(3);
    let regions = (0..MAX_SKIPPABLE_REGIONS).zip(list_regions(validators));
    let regions = regions.filter(|(_, region)| stakes.contains(&region.total_stake()));
    Vec::from_iter(regions.map(|(index, region)| {
        let indexes = region.validators().iter().map(|id| id.as_index());
        let members = Bitmap::from_indexes(validators.validator_count(), indexes);
        SkippableRegion { index, members, stake: region.total_stake() }
    }))
}

/// Returns the model of the sequence without `replicas` and `region`, one of `region_count` skippable
/// ones. It assumes that both are honest. `shared_model` is that of version 4.
pub(crate) fn build_sequence_model(
    (fault_threshold, shared_model): (FaultThreshold, RiskModel),
    validators: &ValidatorSet,
    replicas: &[ValidatorId],
    region: Option<&SkippableRegion>,
    region_count: usize,
) -> RiskModel {
    let is_outside =
        |id: &ValidatorId| region.is_none_or(|one| !one.members.contains(id.as_index()));
    let excluded_stake = validators.sum_stake(replicas.iter().copied().filter(is_outside))
        + region.map_or(0, |region| region.stake);
    let total_stake = validators.total_stake();
    let eligible_steps = u128::from(total_stake - excluded_stake) * u128::from(STAKE_STEP_COUNT)
        / u128::from(total_stake);
    let (risk_numerator, risk_denominator) = match (region, region_count) {
        (None, 0) => (1, 1),
        (None, _) => (REGIONAL_RISK_DIVISOR - 1, REGIONAL_RISK_DIVISOR),
        (Some(_), _) => (1, REGIONAL_RISK_DIVISOR * region_count as u128),
    };
    let weighted_draws = shared_model.draws_per_capture * u128::from(TIGHT_SEED_TREE_WEIGHT);
    RiskModel {
        faulty_seat_share: fault_threshold
            .compute_faulty_seat_share(eligible_steps as u64, STAKE_STEP_COUNT),
        draws_per_capture: (weighted_draws * risk_denominator)
            .div_ceil(u128::from(SEED_TREE_WEIGHT) * risk_numerator),
    }
}
