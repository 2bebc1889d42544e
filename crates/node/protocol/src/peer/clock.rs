//! The clock that all validators share.
//!
//! Network time is the stake-weighted median of the validators' wall clocks. It decides when heights
//! start and which timestamps are proposed and prevoted. No safety rule reads it.
//!
//! While the known clocks hold less than a quorum of stake, the local clock takes the missing
//! weight. Under a third of stake therefore cannot move the result outside the range of the honest
//! clocks. A route with unequal one-way delays biases its sample by half the difference.
//!
//! Faulty validators can give each node another median within that range. A proposer therefore dates
//! a block no later than the time that all but a third of stake has reached, and a voter accepts any
//! time that over a third has reached. The median of the honest clocks lies between any two of those.

use crate::context::Context;

/// A bound of the network time that is further from the median is ignored. Otherwise one wrong honest
/// clock would let faulty stake choose the timestamps.
const MAX_BOUND_DISTANCE_MS: u64 = 10_000;

/// Returns the first of `weighted_values` that, with all earlier ones, has over `skipped_weight`.
fn find_quantile<'a>(
    mut weighted_values: impl Iterator<Item = &'a (u64, u64)>,
    skipped_weight: u64,
) -> u64 {
    let mut cumulative_weight = 0;
    let quantile = weighted_values.find(|&&(_, weight)| {
        cumulative_weight = weight.strict_add(cumulative_weight);
        cumulative_weight > skipped_weight
    });
    quantile.expect("the total weight exceeds skipped_weight").0
}

/// Returns the lowest value that, with all lower ones, has more than half of the weight.
fn find_weighted_median(mut weighted_values: Vec<(u64, u64)>) -> u64 {
    weighted_values.sort_unstable();
    let total_weight: u64 =
        weighted_values.iter().map(|&(_, weight)| weight).fold(0, u64::strict_add);
    find_quantile(weighted_values.iter(), total_weight / 2)
}

impl Context {
    /// Returns the known clocks with their stakes, which add up to at least a quorum.
    fn list_clocks(&self) -> Vec<(u64, u64)> {
        let get_stake = |id| self.chain.head.validators().get_validator(id).stake;
        let own_clock = self.chain.validator_id().map(|id| (id, self.timers.unix_ms()));
        let known_clocks = self.iter_peer_clocks().chain(own_clock);
        let mut clocks: Vec<_> =
            known_clocks.map(|(id, time_ms)| (time_ms, get_stake(id))).collect();
        // Faulty validators hold less than half of a quorum, so the median of one is within the
        // range of the honest clocks. The local clock stands in for the stake that is missing.
        let known_stake: u64 = clocks.iter().map(|&(_, stake)| stake).fold(0, u64::strict_add);
        clocks.push((
            self.timers.unix_ms(),
            self.chain.head.validators().quorum_stake().saturating_sub(known_stake),
        ));
        clocks
    }

    /// Returns the network time, in milliseconds since the Unix epoch.
    pub fn estimate_network_time_ms(&self) -> u64 {
        find_weighted_median(self.list_clocks())
    }

    /// Returns the lower and the upper bound of the network time. While the honest clocks are within
    /// [`MAX_BOUND_DISTANCE_MS`], no honest lower bound exceeds an honest upper bound.
    pub fn estimate_time_bounds_ms(&self) -> [u64; 2] {
        let mut clocks = self.list_clocks();
        clocks.sort_unstable();
        let validators = self.chain.head.validators();
        let faulty_stake = validators.total_stake() - validators.quorum_stake();
        let bounds_ms = [
            find_quantile(clocks.iter(), faulty_stake),
            find_quantile(clocks.iter().rev(), faulty_stake),
        ];
        let median_ms = find_weighted_median(clocks);
        bounds_ms.map(|bound_ms| {
            if bound_ms.abs_diff(median_ms) <= MAX_BOUND_DISTANCE_MS { bound_ms } else { median_ms }
        })
    }

    /// Returns by how much the local wall clock is ahead of the network time. An observer knows no
    /// validator's clock, and uses the scheduled start of the height while it `is_caught_up`.
    pub fn estimate_clock_offset_ms(&self, is_caught_up: bool) -> i64 {
        let network_time_ms = match self.chain.validator_id() {
            None if is_caught_up && self.chain.head.timestamp_ms() > 0 => {
                let elapsed_ms = self.get_time_since_height_start().as_millis() as u64;
                self.chain.head.get_next_timestamp_ms().saturating_add(elapsed_ms)
            }
            _ => self.estimate_network_time_ms(),
        };
        self.timers.unix_ms().wrapping_sub(network_time_ms) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn median_follows_the_majority_of_the_weight() {
        assert_eq!(find_weighted_median(vec![(u64::MAX, 33), (7, 1), (5, 33)]), 7);
        assert_eq!(find_weighted_median(vec![(0, 33), (7, 33), (5, 1)]), 5);
        assert_eq!(find_weighted_median(vec![(1, 0), (2, 1), (3, 1), (9, 3)]), 9);
    }
}
