//! Detects that this process is repeatedly suspended, from its own timers firing late.
//!
//! Such a validator acknowledges about half of the blocks on time, which keeps its duties, yet
//! delays every chunk that depends on it. It therefore asks proposers to record it as late. Unlike
//! a longer memory in the chain's participation, this gives nobody power over another validator.

use std::time::Duration;

use crate::Timers;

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

/// The recent stalls of this process.
#[derive(Default)]
pub struct StallDetector {
    /// The end and the duration of each stall in the window.
    stalls: Vec<(Duration, Duration)>,
    stalling_until: Duration,
}

impl StallDetector {
    /// Records a stall if the node is polled long after `deadline`, for which its timer was set.
    pub fn poll(&mut self, timers: &mut Timers, deadline: Duration) {
        self.stalls.retain(|&(end, _)| timers.now() < end + timers.scale_ms(WINDOW_MS));
        if timers.now() >= deadline + timers.scale_ms(MIN_STALL_MS) {
            self.stalls.push((timers.now(), timers.now() - deadline));
            let stalled_time: Duration = self.stalls.iter().map(|&(_, duration)| duration).sum();
            if self.stalls.len() >= MIN_STALL_COUNT
                && stalled_time >= timers.scale_ms(MIN_STALLED_MS)
            {
                self.stalling_until = timers.compute_deadline(DECLINE_MS);
            }
        }
        if !self.stalls.is_empty() {
            timers.arm_timer(timers.compute_deadline(PROBE_INTERVAL_MS));
        }
    }

    /// Returns whether the validator declines its duties.
    pub fn is_stalling(&self, timers: &Timers) -> bool {
        timers.now() < self.stalling_until
    }
}
