//! When a producer sends its parts. Times are shares of the endorsement timeout.

use super::network_load::NetworkLoad;

/// Slow certificates after this time make producers send before the height starts.
pub(super) const LEAD_TARGET_TIME: f64 = 0.65;
/// Shares of the distance to that target by which one block raises and lowers the lead.
const LEAD_INCREASE_GAIN: f64 = 0.5;
const LEAD_DECREASE_GAIN: f64 = 0.25;
const LONG_LEAD_TIME: f64 = 0.25;
/// A wider gap between the median and the slow certificates suggests packet loss.
const MAX_LOSSLESS_SPREAD: f64 = 0.2;
const MAX_PACING_TIME: f64 = 0.4;
const PACING_DECAY: f64 = 0.95;

#[derive(Clone, Copy, Default)]
pub(super) struct Schedule {
    /// How long before the start of the height the first part is sent.
    pub lead_time: f64,
    /// Time over which the parts are spread.
    pub pacing_time: f64,
}

impl Schedule {
    /// Validators are idle from a block's finality until the next height starts. Chunks that would
    /// be late use that time before they have to shrink.
    pub fn update_lead(&mut self, slow_time: f64, max_lead_time: f64) {
        let delay = slow_time - LEAD_TARGET_TIME;
        let gain = if delay > 0.0 { LEAD_INCREASE_GAIN } else { LEAD_DECREASE_GAIN };
        self.lead_time = (self.lead_time + gain * delay).clamp(0.0, max_lead_time);
    }

    /// A fast median with a late tail means that bursts overflow the queues of slow links. Spreading
    /// the parts avoids that loss. A network that is short of CPU has a slow median and is not paced.
    pub fn update_pacing(&mut self, load: &NetworkLoad) {
        self.pacing_time *= PACING_DECAY;
        if load.is_congested() {
            let excess_spread = load.p90_time - load.median_time - MAX_LOSSLESS_SPREAD;
            self.pacing_time = (self.pacing_time + excess_spread.max(0.0)).min(MAX_PACING_TIME);
        }
    }

    /// Returns whether chunks would come close to the deadline without the lead.
    pub fn has_long_lead(self) -> bool {
        self.lead_time > LONG_LEAD_TIME
    }

    pub fn is_paced(self) -> bool {
        self.pacing_time > MAX_PACING_TIME / 4.0
    }
}
