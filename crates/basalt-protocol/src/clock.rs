//! Network time, and the conversion of the schedule in the blocks to local time.
//!
//! Network time is the stake-weighted median of the validators' wall clocks. It decides when heights
//! start and which timestamps are proposed and prevoted. No safety rule reads it.

use std::time::Duration;

use crate::context::Context;

/// A head whose timestamp is further in the future than this was finalized with wrong clocks.
const MAX_ESTIMATE_ERROR_MS: u32 = 100;
/// The block interval after such a head. It lets the clocks catch up with the timestamps.
const SLEWED_INTERVAL_MS: u32 = 1020;

/// Returns the lowest value that, with all lower ones, has more than half of the weight.
fn find_weighted_median(mut weighted_values: Vec<(u64, u64)>) -> u64 {
    weighted_values.sort_unstable();
    let total_weight: u64 = weighted_values.iter().map(|&(_, weight)| weight).sum();
    let mut cumulative_weight = 0;
    let median = weighted_values.into_iter().find(|&(_, weight)| {
        cumulative_weight += weight;
        cumulative_weight > total_weight / 2
    });
    median.expect("total_weight is positive").0
}

impl Context {
    /// Returns the network time, in milliseconds since the Unix epoch.
    pub fn estimate_network_time_ms(&self) -> u64 {
        let get_stake = |id| self.spec.get_validator(id).stake;
        let own_clock = self.validator_id().map(|id| (id, self.unix_ms));
        let known_clocks = self.iter_peer_clocks().chain(own_clock);
        let mut clocks: Vec<_> =
            known_clocks.map(|(id, time_ms)| (time_ms, get_stake(id))).collect();
        // Faulty validators hold less than half of a quorum, so the median of one is within the
        // range of the honest clocks. The local clock stands in for the stake that is missing.
        let known_stake: u64 = clocks.iter().map(|&(_, stake)| stake).sum();
        clocks.push((self.unix_ms, self.spec.quorum_stake().saturating_sub(known_stake)));
        find_weighted_median(clocks)
    }

    /// Returns by how much the local wall clock is ahead of the network time.
    pub fn estimate_clock_offset_ms(&self) -> i64 {
        self.unix_ms.wrapping_sub(self.estimate_network_time_ms()) as i64
    }

    /// Sets when the height after a new head starts: on schedule, but within about one block
    /// interval from now, whatever the clocks say.
    pub fn update_height_start(&mut self) {
        let network_time_ms = self.estimate_network_time_ms();
        let delay_ms = self.head.get_next_timestamp_ms().saturating_sub(network_time_ms);
        let delay = Duration::from_millis(delay_ms);
        let interval = Duration::from_millis(self.spec.parameters().block_interval_ms.into());
        let slewed_interval = self.scale_ms(SLEWED_INTERVAL_MS);
        let phase = Duration::from_millis(network_time_ms % slewed_interval.as_millis() as u64);
        let (scheduled_start, slewed_start) =
            (self.now + delay, self.now + slewed_interval - phase);
        let max_error = self.scale_ms(MAX_ESTIMATE_ERROR_MS);
        // A slow block can hide that its height started before its timestamp. Unless the network
        // time has jumped, slewing continues until the schedules meet, so that no height is delayed.
        let continues_slewing = self.skipped_start.take().is_some_and(|skipped_start| {
            slewed_start < scheduled_start
                && scheduled_start.abs_diff(skipped_start + interval) <= max_error
        });
        if delay <= interval + max_error && !continues_slewing {
            self.height_start = scheduled_start;
            return;
        }
        // The timestamps are unusable, so heights start at multiples of the slewed interval.
        let is_overdue = self.now > self.height_start + phase + max_error;
        self.height_start = if is_overdue { self.now } else { slewed_start };
        self.skipped_start = Some(scheduled_start);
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
