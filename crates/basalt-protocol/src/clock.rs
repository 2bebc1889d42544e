//! Conversion of the schedule in the blocks to local time.

use std::{collections::VecDeque, time::Duration};

use crate::context::Context;

const SAMPLE_COUNT: usize = 9;
/// Differences to the proposers' clocks below this value are attributed to transit time.
const MAX_TRANSIT_MS: i64 = 400;
const TYPICAL_TRANSIT_MS: i64 = 50;

/// Estimates the error of the wall clock from the clocks of recent proposers.
#[derive(Default)]
pub(crate) struct Clock {
    /// Local arrival time minus the proposer's send time.
    transit_samples_ms: VecDeque<i64>,
}

impl Clock {
    pub fn record_proposal(&mut self, context: &Context, sent_at_ms: u64) {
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
        context.now
            + Duration::from_millis(
                delay_ms.min(context.spec.parameters().block_interval_ms.into()),
            )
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
