//! The draw of seeds and committees, and the probability that faulty validators capture one.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::network::{CommitteeSize, Genesis, Validator};
use crate::values::Hash;

/// In a larger committee, a seat stands for `1 / TOTAL_STAKE_SEATS` of the stake.
pub const MAX_INDEPENDENT_SEATS: u32 = 4096;
const TOTAL_STAKE_SEATS: u32 = 20_000;
const SEED_DOMAIN: u8 = 13;
const COMMITTEE_PURPOSE: u8 = 3;
/// A fault threshold is a multiple of one part in this many.
const SHARE_DENOMINATOR: u32 = 3_000_000;
/// Ends the draw of a size that the validators cannot fill.
const MAX_DRAW_COUNT: usize = 1_000_000;
/// The bound, with a margin for rounding errors.
pub const MAX_YEARLY_RISK: f64 = 1.000_000_001e-6;

/// The days of a year, times the seeds that one height lets an adversary choose from.
const VERSION_1_WEIGHTED_DAYS: f64 = 4.0 * 365.0;
const VERSION_2_WEIGHTED_DAYS: f64 = 18.0 * 365.25;
const VERSION_5_WEIGHTED_DAYS: f64 = 11.0 * 365.25;

/// A shard, and the region that its committee skips.
pub type Sequence<'a> = (usize, Option<&'a str>);

/// Returns the probability that `faulty_share` of all stake captures any of the ascending `sizes`, if
/// only `eligible_share` of the stake is drawn.
fn compute_capture_risk(sizes: &[CommitteeSize], faulty_share: u32, eligible_share: f64) -> f64 {
    let probability = (f64::from(faulty_share) / eligible_share) / f64::from(SHARE_DENOMINATOR);
    // Element `k` is the probability of `k` faulty seats without an earlier capture.
    let (mut distribution, mut drawn_count, mut risk) = (vec![1.0], 0, 0.0);
    for &CommitteeSize { seat_count, quorum } in sizes {
        if seat_count > MAX_INDEPENDENT_SEATS {
            risk += f64::from(faulty_share / (SHARE_DENOMINATOR / TOTAL_STAKE_SEATS) >= quorum);
            continue;
        }
        for _ in std::mem::replace(&mut drawn_count, seat_count)..seat_count {
            let pairs = distribution.iter().chain(&[0.0]).zip([0.0].iter().chain(&distribution));
            distribution = pairs
                .map(|(same, fewer)| same * (1.0 - probability) + fewer * probability)
                .collect();
        }
        risk += distribution.iter().skip(quorum as usize).sum::<f64>();
        distribution.truncate(quorum as usize);
    }
    risk
}

pub fn hash_seed_input(fields: &[&[u8]]) -> Hash {
    Hash(blake3::hash(&[&[SEED_DOMAIN], &fields.concat()[..]].concat()).into())
}

impl Genesis {
    fn sum_stake(&self) -> u128 {
        self.validators.iter().map(|validator| u128::from(validator.stake)).sum()
    }

    /// Returns the stake of the replicas of `shard`, or 0 if it is so high that they are drawn too.
    fn sum_excluded_stake(&self, shard: usize) -> u128 {
        let replicas = self.validators.iter().filter(|validator| validator.shards.contains(&shard));
        let stake = replicas.map(|validator| u128::from(validator.stake)).sum();
        if 8 * stake <= self.sum_stake() { stake } else { 0 }
    }

    /// Returns a test for the validators that have no seats in `sequence`.
    fn build_exclusion(&self, (shard, region): Sequence) -> impl Fn(&Validator) -> bool {
        let excludes_replicas = self.sum_excluded_stake(shard) > 0;
        move |validator| {
            (excludes_replicas && validator.shards.contains(&shard))
                || region == Some(&validator.region)
        }
    }

    /// Returns each member with its number of seats, in the order of the draw.
    pub fn draw_seats(&self, seed: Hash, sequence: Sequence, seat_count: u32) -> Vec<(u16, u16)> {
        let (total_stake, shard) = (self.sum_stake(), sequence.0);
        let is_excluded = self.build_exclusion(sequence);
        let stake_ends = Vec::from_iter(self.validators.iter().scan(0, |sum, validator| {
            *sum += u128::from(validator.stake);
            Some(*sum)
        }));
        if seat_count == TOTAL_STAKE_SEATS {
            // The full committee is not drawn. It rounds the cumulative stakes down to seats.
            let seat_ends = stake_ends.iter().map(|end| end * u128::from(seat_count) / total_stake);
            let seat_counts =
                seat_ends.scan(0, |start, end| Some((end - std::mem::replace(start, end)) as u16));
            return (0..).zip(seat_counts).filter(|&(_, held_seats)| held_seats > 0).collect();
        }
        // A varint; shard ids are below 1,024.
        let shard_bytes = if shard < 128 {
            vec![shard as u8]
        } else {
            vec![shard as u8 | 0x80, (shard >> 7) as u8]
        };
        let mut stream = ChaCha8Rng::from_seed(
            hash_seed_input(&[&seed.0, &[COMMITTEE_PURPOSE], &shard_bytes]).0,
        );
        let (mut seats, mut free_seats) = (Vec::<(u16, u16)>::new(), seat_count as u16);
        for _ in 0..MAX_DRAW_COUNT {
            let position = (u128::from(stream.next_u64()) * total_stake) >> 64;
            let index = stake_ends.partition_point(|&end| end <= position);
            let Some(validator) = self.validators.get(index).filter(|_| free_seats > 0) else {
                break;
            };
            let member = seats.iter_mut().find(|(id, _)| usize::from(*id) == index);
            let stake_seats =
                u128::from(validator.stake) * u128::from(TOTAL_STAKE_SEATS) / total_stake;
            let added_seats = match member {
                _ if is_excluded(validator) => 0,
                _ if seat_count <= MAX_INDEPENDENT_SEATS => 1,
                Some(_) => 0,
                None => free_seats.min(stake_seats as u16),
            };
            match member {
                Some((_, held_seats)) => *held_seats += added_seats,
                None => seats.extend((added_seats > 0).then_some((index as u16, added_seats))),
            }
            free_seats -= added_seats;
        }
        seats
    }

    /// Returns the probability that `faulty_share` captures any of the ascending `sizes` within a
    /// year, at bias level 0 and under the assumptions of protocol `version`.
    pub fn compute_yearly_risk(
        &self,
        sizes: &[CommitteeSize],
        faulty_share: u32,
        version: u16,
    ) -> f64 {
        let excluded_stake =
            (0..self.shards.len()).map(|shard| self.sum_excluded_stake(shard)).max();
        let eligible_share = 1.0 - excluded_stake.unwrap_or(0) as f64 / self.sum_stake() as f64;
        let weighted_days =
            if version == 1 { VERSION_1_WEIGHTED_DAYS } else { VERSION_2_WEIGHTED_DAYS };
        compute_capture_risk(sizes, faulty_share, eligible_share) * self.count_draws(weighted_days)
    }

    /// Like [`Self::compute_yearly_risk`] in version 5, if every shard had the risk of `sequence`.
    pub fn compute_sequence_risk(
        &self,
        sequence: Sequence,
        sizes: &[CommitteeSize],
        faulty_share: u32,
    ) -> f64 {
        let is_excluded = self.build_exclusion(sequence);
        let eligible = self.validators.iter().filter(|validator| !is_excluded(validator));
        let eligible_stake: f64 = eligible.map(|validator| validator.stake as f64).sum();
        compute_capture_risk(sizes, faulty_share, eligible_stake / self.sum_stake() as f64)
            * self.count_draws(VERSION_5_WEIGHTED_DAYS)
    }

    fn count_draws(&self, weighted_days: f64) -> f64 {
        weighted_days * 86_400_000.0 / f64::from(self.parameters.block_interval_ms)
            * self.shards.len() as f64
    }

    /// Returns the largest faulty share, up to a third, at which the risks of `committee_sizes`
    /// add up to at most the bound.
    pub fn compute_fault_threshold(&self) -> u32 {
        let (mut tolerated, mut excessive) = (0, SHARE_DENOMINATOR / 3 + 1);
        while tolerated + 1 < excessive {
            let share = u32::midpoint(tolerated, excessive);
            let risks = self
                .committee_sizes
                .iter()
                .map(|&size| self.compute_yearly_risk(&[size], share, self.version));
            if risks.sum::<f64>() <= MAX_YEARLY_RISK {
                tolerated = share;
            } else {
                excessive = share;
            }
        }
        tolerated
    }
}
