//! Detects that this process is repeatedly suspended, from its own timers firing late.
//!
//! Such a validator acknowledges about half of the blocks on time, which keeps its duties, yet
//! delays every chunk that depends on it. It therefore asks proposers to record it as late. Unlike
//! a longer memory in the chain's participation, this gives nobody power over another validator.

use std::time::Duration;

use crate::driver::context::Context;

/// A timer that fires this late is a stall. Contention for CPU time causes shorter delays.
const MIN_STALL_MS: u32 = 150;
/// A node is stalling once the stalls within the window reach this count and this total time.
const MIN_STALL_COUNT: usize = 3;
const MIN_STALLED_MS: u32 = 800;
const WINDOW_MS: u32 = 8000;
/// The timer interval during the window after a stall, so that no further stall is missed.
const PROBE_INTERVAL_MS: u32 = 50;
/// Time for which the validator declines its duties after stalling.
const DECLINE_MS: u32 = 10_000;

#[derive(Default)]
pub(crate) struct StallDetector {
    /// The end and the duration of each stall in the window.
    stalls: Vec<(Duration, Duration)>,
    stalling_until: Duration,
}

impl StallDetector {
    /// Records a stall if the node is polled long after `deadline`, for which its timer was set.
    pub fn poll(&mut self, context: &mut Context, deadline: Duration) {
        self.stalls.retain(|&(end, _)| context.now < end + context.scale_ms(WINDOW_MS));
        if context.now >= deadline + context.scale_ms(MIN_STALL_MS) {
            self.stalls.push((context.now, context.now - deadline));
            let stalled_time: Duration = self.stalls.iter().map(|&(_, duration)| duration).sum();
            if self.stalls.len() >= MIN_STALL_COUNT
                && stalled_time >= context.scale_ms(MIN_STALLED_MS)
            {
                self.stalling_until = context.now + context.scale_ms(DECLINE_MS);
            }
        }
        if !self.stalls.is_empty() {
            context.has_elapsed(context.now, PROBE_INTERVAL_MS);
        }
    }

    pub fn is_stalling(&self, context: &Context) -> bool {
        context.now < self.stalling_until
    }
}
