//! A chain's fault threshold: the share of faulty stake that its committees must tolerate.
//!
//! A genesis states it through `committee_sizes`, as the largest share up to one third against
//! which those sizes together are captured at most once in a million years.

use basalt_types::{
    CommitteeSize, Feature, Genesis, GenesisValidator, MAX_INDEPENDENT_SEATS, ProtocolVersion,
    SeatDraw, TOTAL_STAKE_SEATS,
};

use crate::committee::excludes_replicas;
use crate::{RiskModel, SEED_TREE_WEIGHT, SHARE_DENOMINATOR};

const YEARS_PER_CAPTURE: u128 = 1_000_000;
const MILLISECONDS_PER_YEAR: u128 = 31_557_600_000;
/// The sizes of a version-1 genesis assumed 4 seeds per height in a year of 365 days.
const VERSION_1_WEIGHTED_YEAR_MS: u128 = 4 * 31_536_000_000;

/// A share of faulty stake from 0 to one third.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultThreshold(u32);

impl FaultThreshold {
    /// The threshold of consensus, and the default of committees.
    pub const ONE_THIRD: Self = Self(SHARE_DENOMINATOR / 3);

    /// Rounds `share` up. Returns `None` unless it is above 0 and at most one third.
    pub fn from_share(share: f64) -> Option<Self> {
        let threshold = Self((share * f64::from(SHARE_DENOMINATOR)).ceil() as u32);
        (Self(1)..=Self::ONE_THIRD).contains(&threshold).then_some(threshold)
    }

    /// Returns the threshold that `genesis` states.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (mut tolerated, mut excessive) = (0, Self::ONE_THIRD.0 + 1);
        let mut candidate = Self::ONE_THIRD.0;
        while tolerated < candidate {
            if Self(candidate).is_tolerated_by(genesis, &genesis.committee_sizes) {
                tolerated = candidate;
            } else {
                excessive = candidate;
            }
            candidate = u32::midpoint(tolerated, excessive);
        }
        Self(tolerated)
    }

    /// Returns the share as a number from 0 to 1/3.
    pub fn to_share(self) -> f64 {
        f64::from(self.0) / f64::from(SHARE_DENOMINATOR)
    }

    /// Returns `committee_sizes` that state at least this threshold for `genesis`: the smallest
    /// unanimous committee, and the smallest longer one with a two-thirds quorum.
    pub fn derive_genesis_sizes(self, genesis: &Genesis) -> Vec<CommitteeSize> {
        let find_pair = |first_seat_count, build_pair: &dyn Fn(u16) -> [CommitteeSize; 2]| {
            (first_seat_count..=MAX_INDEPENDENT_SEATS)
                .map(build_pair)
                .find(|pair| self.is_tolerated_by(genesis, pair))
                .expect("a few hundred seats tolerate a third of stake")
        };
        let [unanimous, _] =
            find_pair(1, &|seat_count| [CommitteeSize { seat_count, quorum: seat_count }; 2]);
        let build_pair = |seat_count| [unanimous, CommitteeSize::new(seat_count)];
        find_pair(unanimous.seat_count + 1, &build_pair).to_vec()
    }

    /// Returns the lowest quorum that faulty validators cannot hold in a draw without replacement.
    pub(crate) fn compute_uncapturable_quorum(self) -> u16 {
        (self.0 / (SHARE_DENOMINATOR / u32::from(TOTAL_STAKE_SEATS))) as u16 + 1
    }

    /// Returns the probability that a seat is faulty if only `eligible` of `total` stake is drawn,
    /// and all the rest is honest.
    pub(crate) fn compute_faulty_seat_share(self, eligible: u64, total: u64) -> u32 {
        (u128::from(self.0) * u128::from(total)).div_ceil(eligible.max(1).into()) as u32
    }

    /// Returns the model of the rules of `version` for `validators`. It assumes the worst case for
    /// every shard: the largest excluded replica set is honest.
    pub(crate) fn build_risk_model(
        self,
        genesis: &Genesis,
        validators: &[GenesisValidator],
        version: ProtocolVersion,
    ) -> RiskModel {
        let mut replica_stakes = vec![0_u64; genesis.shards.len()];
        let mut total_stake = 0_u64;
        for validator in validators {
            total_stake = total_stake.saturating_add(validator.stake);
            for shard in &validator.shards {
                if let Some(stake) = replica_stakes.get_mut(shard.as_index()) {
                    *stake = stake.saturating_add(validator.stake);
                }
            }
        }
        replica_stakes.retain(|&stake| excludes_replicas(stake, total_stake));
        let eligible_stake = total_stake.strict_sub(replica_stakes.into_iter().max().unwrap_or(0));
        let faulty_seat_share = self.compute_faulty_seat_share(eligible_stake, total_stake);
        let weighted_year_ms = match version.has(Feature::SeedBias) {
            false => VERSION_1_WEIGHTED_YEAR_MS,
            true => u128::from(SEED_TREE_WEIGHT) * MILLISECONDS_PER_YEAR,
        };
        let draws_per_capture =
            (YEARS_PER_CAPTURE * weighted_year_ms * genesis.shards.len() as u128)
                .div_ceil(genesis.parameters.block_interval_ms.max(1).into());
        RiskModel { faulty_seat_share, draws_per_capture }
    }

    fn is_tolerated_by(self, genesis: &Genesis, sizes: &[CommitteeSize]) -> bool {
        let (independent, others): (Vec<CommitteeSize>, Vec<_>) =
            sizes.iter().partition(|size| size.get_draw() == SeatDraw::WithReplacement);
        let model = self.build_risk_model(genesis, &genesis.validators, genesis.version);
        others.iter().all(|size| size.quorum >= self.compute_uncapturable_quorum())
            && model.accepts_sizes(&independent, 0)
    }
}
