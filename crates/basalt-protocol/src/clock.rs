//! Conversion of the schedule in the blocks to local time.

use std::{collections::VecDeque, time::Duration};

use basalt_types::Height;

use crate::context::Context;

const SAMPLE_COUNT: usize = 9;
/// Differences to the proposers' clocks below this value are attributed to transit time.
const MAX_TRANSIT_MS: i64 = 400;
const TYPICAL_TRANSIT_MS: i64 = 50;
/// Added to each height while the schedule is in the future, so that the clocks catch up with it.
const SLEW_MS: u32 = 20;

/// Estimates the error of the wall clock from the clocks of recent proposers.
#[derive(Default)]
pub(crate) struct Clock {
    /// Local arrival time minus the proposer's send time.
    transit_samples_ms: VecDeque<i64>,
    /// The height and arrival time of the latest proposal.
    last_arrival: Option<(Height, Duration)>,
}

impl Clock {
    pub fn record_proposal(&mut self, context: &Context, sent_at_ms: u64) {
        self.last_arrival = Some((context.height(), context.now));
        if self.transit_samples_ms.len() == SAMPLE_COUNT {
            self.transit_samples_ms.pop_front();
        }
        self.transit_samples_ms.push_back(context.unix_ms.wrapping_sub(sent_at_ms) as i64);
    }

    /// Returns when the height after the head starts: on schedule, but within one block interval
    /// from now, whatever the clocks say.
    pub fn compute_height_start(&self, context: &Context) -> Duration {
        let network_time_ms = context.unix_ms.saturating_sub_signed(self.estimate_error_ms());
        let delay_ms = context.head.get_next_timestamp_ms().saturating_sub(network_time_ms);
        let interval = Duration::from_millis(context.spec.parameters().block_interval_ms.into());
        let delay = Duration::from_millis(delay_ms);
        if delay <= interval {
            return context.now + delay;
        }
        // The head's own timestamp is in the future: this clock is slow, or a quorum's were fast.
        // Waiting a whole interval after each block would add the voting time to every height.
        let start = self.estimate_head_start(context).unwrap_or(context.now);
        (start + interval + context.scale_ms(SLEW_MS)).clamp(context.now, context.now + interval)
    }

    /// Returns when the head's proposer started that height, without reading a wall clock.
    fn estimate_head_start(&self, context: &Context) -> Option<Duration> {
        let block = &context.recent_blocks.back()?.finalized.block;
        let (_, arrival) =
            self.last_arrival.filter(|&(height, _)| height == block.header.height)?;
        let mut wait_ms = context.spec.parameters().endorsement_timeout_ms;
        if block.body.chunks.len() == usize::from(context.spec.shard_count()) {
            let certified_ms =
                block.body.chunks.iter().map(|chunk| chunk.certified_after_ms).max()?;
            wait_ms = wait_ms.min(certified_ms.into());
        }
        let get_region = |id| context.head.topology().get_region_index(id);
        let is_remote = get_region(block.header.proposer) != get_region(context.validator_id()?);
        let transit = context.scale_ms(if is_remote { TYPICAL_TRANSIT_MS as u32 } else { 0 });
        arrival.checked_sub(Duration::from_millis(wait_ms.into()) + transit)
    }

    fn estimate_error_ms(&self) -> i64 {
        let mut samples = Vec::from(self.transit_samples_ms.clone());
        samples.sort_unstable();
        let is_plausible = |sample: &i64| (-TYPICAL_TRANSIT_MS..MAX_TRANSIT_MS).contains(sample);
        // A third of the proposers agreeing with the local clock outweighs slow or lying ones.
        if samples.len() < 3
            || 3 * samples.iter().filter(|sample| is_plausible(sample)).count() >= samples.len()
        {
            return 0;
        }
        samples[samples.len() / 2].saturating_sub(TYPICAL_TRANSIT_MS)
    }
}
