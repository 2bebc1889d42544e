//! Committee sizes derived from the probability that faulty validators hold a quorum of seats.

use basalt_types::{CommitteeSize, Genesis, MAX_INDEPENDENT_SEATS, SeatDraw, TOTAL_STAKE_SEATS};

use crate::CommitteeProfile;
use crate::committee::excludes_replicas;

/// Highest accepted probability that any committee of any shard is captured within a year.
pub const MAX_YEARLY_RISK: f64 = 1e-6;
/// Upper bound on how much faulty proposers raise that probability by withholding seed reveals.
pub const SEED_BIAS_FACTOR: f64 = 4.0;
/// Seats of the smaller committees, relative to the largest.
const SMALLER_SIZE_PERCENTS: [u32; 3] = [68, 47, 36];
/// Seats of the committees drawn without replacement, relative to their quorum.
const WITHOUT_REPLACEMENT_PERCENTS: [u32; 3] = [126, 135, 149];
const MILLISECONDS_PER_YEAR: f64 = 31_536_000_000.0;

/// No committee size is safe against the requested share of faulty stake.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "no committee of at most {MAX_INDEPENDENT_SEATS} seats is safe against faulty_stake {faulty_stake}"
)]
pub struct SizingError {
    /// The requested share, from 0 to 1.
    pub faulty_stake: f64,
}

/// Returns the smallest committee with a two-thirds quorum, preceded by smaller ones with higher
/// quorums. Together their yearly risk is at most [`MAX_YEARLY_RISK`], of which the largest takes
/// at most half. Committees drawn without replacement follow if they have fewer members than the
/// largest, as in networks of up to a few hundred validators. `genesis.committee_sizes` is ignored.
pub fn derive_committee_sizes(
    genesis: &Genesis,
    faulty_stake: f64,
) -> Result<Vec<CommitteeSize>, SizingError> {
    let model = RiskModel::new(genesis, faulty_stake);
    let largest = (1..=MAX_INDEPENDENT_SEATS)
        .map(CommitteeSize::new)
        .find(|&size| model.compute_risk(&[size]) <= MAX_YEARLY_RISK / 2.0)
        .ok_or(SizingError { faulty_stake })?;
    let mut sizes = vec![largest];
    for (index, percent) in SMALLER_SIZE_PERCENTS.into_iter().enumerate() {
        let remaining_size_count = (SMALLER_SIZE_PERCENTS.len() - index) as f64;
        let max_risk = (MAX_YEARLY_RISK - model.compute_risk(&sizes)) / remaining_size_count;
        let size = CommitteeSize::new(scale_seats(largest.seat_count, percent));
        let mut candidates =
            (size.quorum..size.seat_count).map(|quorum| CommitteeSize { quorum, ..size });
        sizes.extend(candidates.find(|&size| model.compute_risk(&[size]) <= max_risk));
    }
    sizes.reverse();
    // A quorum above all faulty stake includes an honest validator, so these sizes add no risk.
    let quorum = (faulty_stake * f64::from(TOTAL_STAKE_SEATS)) as u16 + 1;
    let count_members = |size| CommitteeProfile::new(genesis, size).member_count;
    let permitted_seat_counts = MAX_INDEPENDENT_SEATS + 1..=genesis.compute_max_seat_count();
    for percent in WITHOUT_REPLACEMENT_PERCENTS {
        let seat_count = scale_seats(quorum, percent);
        let size = CommitteeSize { seat_count, quorum };
        if permitted_seat_counts.contains(&seat_count)
            && count_members(size) < count_members(largest)
        {
            sizes.push(size);
        }
    }
    Ok(sizes)
}

fn scale_seats(seat_count: u16, percent: u32) -> u16 {
    (u32::from(seat_count) * percent / 100) as u16
}

/// Returns an upper bound on the probability that `faulty_stake` captures a committee in a year.
pub fn compute_yearly_risk(genesis: &Genesis, faulty_stake: f64) -> f64 {
    RiskModel::new(genesis, faulty_stake).compute_risk(&genesis.committee_sizes)
}

/// Returns the largest share of faulty stake, up to the 1/3 of consensus, that keeps the yearly
/// risk at or below [`MAX_YEARLY_RISK`].
pub fn compute_tolerated_stake(genesis: &Genesis) -> f64 {
    let (mut tolerated, mut excessive) = (0.0_f64, 0.5);
    for _ in 0..40 {
        let midpoint = tolerated.midpoint(excessive);
        if compute_yearly_risk(genesis, midpoint) <= MAX_YEARLY_RISK {
            tolerated = midpoint;
        } else {
            excessive = midpoint;
        }
    }
    tolerated.min(1.0 / 3.0)
}

/// Returns P(X >= `minimum`) for X ~ Binomial(`trial_count`, `probability`) and `minimum` >= 1.
pub fn compute_binomial_tail(trial_count: u16, minimum: u16, probability: f64) -> f64 {
    if probability >= 1.0 {
        return 1.0;
    }
    let log_odds = probability.ln() - (-probability).ln_1p();
    let mut log_mass = f64::from(trial_count) * (-probability).ln_1p();
    let mut tail = 0.0;
    for success_count in 1..=trial_count {
        log_mass +=
            (f64::from(trial_count - success_count + 1) / f64::from(success_count)).ln() + log_odds;
        if success_count >= minimum {
            tail += log_mass.exp();
        }
    }
    tail
}

struct RiskModel {
    faulty_stake: f64,
    faulty_seat_probability: f64,
    yearly_draw_count: f64,
}

impl RiskModel {
    /// Assumes the worst case for every shard: the largest excluded replica set is honest.
    fn new(genesis: &Genesis, faulty_stake: f64) -> Self {
        let mut replica_stakes = vec![0_u64; genesis.shards.len()];
        let mut total_stake = 0_u64;
        for validator in &genesis.validators {
            total_stake = total_stake.saturating_add(validator.stake);
            for shard in &validator.shards {
                if let Some(stake) = replica_stakes.get_mut(shard.as_index()) {
                    *stake = stake.saturating_add(validator.stake);
                }
            }
        }
        replica_stakes.retain(|&stake| excludes_replicas(stake, total_stake));
        let excluded_share =
            replica_stakes.into_iter().max().unwrap_or(0) as f64 / total_stake as f64;
        let yearly_height_count =
            MILLISECONDS_PER_YEAR / f64::from(genesis.parameters.block_interval_ms);
        Self {
            faulty_stake,
            faulty_seat_probability: faulty_stake / (1.0 - excluded_share),
            yearly_draw_count: SEED_BIAS_FACTOR * yearly_height_count * genesis.shards.len() as f64,
        }
    }

    /// A faulty producer picks whichever size it has captured, so the risks of all sizes add up.
    fn compute_risk(&self, sizes: &[CommitteeSize]) -> f64 {
        let compute_capture = |size: &CommitteeSize| match size.get_draw() {
            SeatDraw::WithReplacement => {
                compute_binomial_tail(size.seat_count, size.quorum, self.faulty_seat_probability)
            }
            SeatDraw::WithoutReplacement => {
                f64::from(self.faulty_stake * f64::from(TOTAL_STAKE_SEATS) >= size.quorum.into())
            }
        };
        (self.yearly_draw_count * sizes.iter().map(compute_capture).sum::<f64>()).min(1.0)
    }
}
