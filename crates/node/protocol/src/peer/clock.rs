//! Network time, and the conversion of the schedule in the blocks to local time.
//!
//! Network time is the stake-weighted median of the validators' wall clocks. It decides when heights
//! start and which timestamps are proposed and prevoted. No safety rule reads it.

use std::time::Duration;

use basalt_types::Block;

use crate::driver::context::Context;

/// A height that started more than this before its timestamp follows a block with wrong clocks.
const MAX_ESTIMATE_ERROR_MS: u32 = 100;
/// The block interval after such a height. It lets the clocks catch up with the timestamps.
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
        let get_stake = |id| self.chain.spec.get_validator(id).stake;
        let own_clock = self.chain.validator_id().map(|id| (id, self.timers.unix_ms()));
        let known_clocks = self.iter_peer_clocks().chain(own_clock);
        let mut clocks: Vec<_> =
            known_clocks.map(|(id, time_ms)| (time_ms, get_stake(id))).collect();
        // Faulty validators hold less than half of a quorum, so the median of one is within the
        // range of the honest clocks. The local clock stands in for the stake that is missing.
        let known_stake: u64 = clocks.iter().map(|&(_, stake)| stake).sum();
        clocks.push((
            self.timers.unix_ms(),
            self.chain.spec.quorum_stake().saturating_sub(known_stake),
        ));
        find_weighted_median(clocks)
    }

    /// Returns by how much the local wall clock is ahead of the network time.
    pub fn estimate_clock_offset_ms(&self) -> i64 {
        self.timers.unix_ms().wrapping_sub(self.estimate_network_time_ms()) as i64
    }

    /// Returns a lower bound on the time from the start of the height of `block` to its proposal.
    fn estimate_proposal_delay(&self, block: &Block) -> Duration {
        let (chunks, timeout_ms) =
            (&block.body.chunks, self.chain.spec.parameters().endorsement_timeout_ms);
        let is_complete = chunks.len() == usize::from(self.chain.spec.shard_count());
        let certified_ms = chunks.iter().map(|chunk| u32::from(chunk.certified_after_ms)).max();
        let delay_ms = certified_ms.filter(|_| is_complete).unwrap_or(timeout_ms).min(timeout_ms);
        Duration::from_millis(delay_ms.into())
    }

    /// Returns when the height after `head_block` starts: on schedule, but within about one block
    /// interval from now, whatever the clocks say. `height_start` must still be the head's.
    pub fn compute_height_start(
        &self,
        head_block: &Block,
        proposal_received_at: Option<Duration>,
    ) -> Duration {
        let network_time_ms = self.estimate_network_time_ms();
        let delay_ms = self.chain.head.get_next_timestamp_ms().saturating_sub(network_time_ms);
        let delay = Duration::from_millis(delay_ms);
        let interval = Duration::from_millis(self.chain.spec.parameters().block_interval_ms.into());
        // Both bounds refer to the proposer's start of the height. With `height_start` in its place,
        // a node that left its peers' schedule would stay off it.
        let voting_time = self.timers.now() - proposal_received_at.unwrap_or(self.timers.now());
        let min_elapsed = self.estimate_proposal_delay(head_block) + voting_time;
        let min_lead = min_elapsed.saturating_add(delay).saturating_sub(interval);
        if min_lead.is_zero() {
            return self.timers.now() + delay;
        }
        let max_error = self.timers.scale_ms(MAX_ESTIMATE_ERROR_MS);
        let slewed_interval = self.timers.scale_ms(SLEWED_INTERVAL_MS);
        let slewed_delay = if min_lead <= max_error {
            (self.chain.height_start + slewed_interval).saturating_sub(self.timers.now())
        } else {
            // The timestamps are unusable, so heights start at multiples of the slewed interval.
            let phase = Duration::from_millis(network_time_ms % slewed_interval.as_millis() as u64);
            // A faulty proposer can overstate `min_elapsed`, which must not raise the block rate.
            let own_elapsed = self.get_time_since_height_start();
            let is_overdue = min_elapsed.min(own_elapsed) > phase + max_error;
            if is_overdue { Duration::ZERO } else { slewed_interval - phase }
        };
        self.timers.now() + delay.min(slewed_delay)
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
