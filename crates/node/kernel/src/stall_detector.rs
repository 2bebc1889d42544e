//! Detects that this process is repeatedly suspended or short of CPU time, from its own timers firing
//! late and from its jobs ending after a quorum's.
//!
//! Such a validator acknowledges at least half of the blocks on time, which keeps its duties, yet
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
/// A job is overdue if it has run this long when the block that it serves becomes final.
const MIN_OVERDUE_JOB_MS: u32 = 100;
/// A node is slow from when this many of the last four heights had an overdue job until none has.
const MIN_OVERDUE_HEIGHT_COUNT: u32 = 3;

/// The recent stalls of this process.
#[derive(Default)]
pub struct StallDetector {
    /// The end and the duration of each stall in the window.
    stalls: Vec<(Duration, Duration)>,
    stalling_until: Duration,
    /// One bit for each of the last four heights that had an overdue job, the latest one lowest.
    overdue_heights: u8,
    is_slow: bool,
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

    /// Records a final block. `job_start` is the earliest start of a verification of that block or of
    /// its chunks that is still running, although a quorum has finished it.
    pub fn record_block(&mut self, timers: &Timers, job_start: Option<Duration>) {
        let is_overdue = job_start
            .is_some_and(|start| timers.has_passed(start + timers.scale_ms(MIN_OVERDUE_JOB_MS)));
        self.overdue_heights = (self.overdue_heights << 1 | u8::from(is_overdue)) & 0b1111;
        let min_count = if self.is_slow { 1 } else { MIN_OVERDUE_HEIGHT_COUNT };
        self.is_slow = self.overdue_heights.count_ones() >= min_count;
    }

    /// Returns whether the validator declines to produce, relay and aggregate chunks.
    pub fn declines_chunk_duties(&self, timers: &Timers) -> bool {
        self.is_slow || self.is_stalling(timers)
    }

    /// Returns whether the validator declines those duties, and also to propose.
    pub fn is_stalling(&self, timers: &Timers) -> bool {
        timers.now() < self.stalling_until
    }
}
