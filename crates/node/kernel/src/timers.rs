//! The time of the current input, and the earliest time at which the node must be polled again.

use std::{task::Poll, time::Duration};

/// The time at which an input is handled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases, and every deadline refers to it.
    pub monotonic: Duration,
    /// The wall clock. It affects only when heights start and which timestamps blocks carry.
    pub unix_ms: u64,
}

/// The node has one timer. Each poll resets it, and components arm it for what they still await.
pub struct Timers {
    now: Now,
    block_interval_ms: u32,
    next_deadline: Duration,
}

impl Timers {
    /// Returns timers that are due at `now`.
    pub fn new(now: Now, block_interval_ms: u32) -> Self {
        Self { now, block_interval_ms, next_deadline: now.monotonic }
    }

    /// Sets the time of the current input.
    pub fn set_time(&mut self, now: Now) {
        self.now = now;
    }

    /// The monotonic time.
    pub fn now(&self) -> Duration {
        self.now.monotonic
    }

    /// The local wall clock.
    pub fn unix_ms(&self) -> u64 {
        self.now.unix_ms
    }

    /// When the node must be polled again.
    pub fn next_deadline(&self) -> Duration {
        self.next_deadline
    }

    /// Converts a protocol timing, stated for 1 s blocks, to this chain's block interval.
    pub fn scale_ms(&self, milliseconds: u32) -> Duration {
        Duration::from_micros(u64::from(milliseconds) * u64::from(self.block_interval_ms))
    }

    /// Returns the time `delay_ms` (scaled) from now.
    pub fn compute_deadline(&self, delay_ms: u32) -> Duration {
        self.now() + self.scale_ms(delay_ms)
    }

    /// Returns whether `deadline` has passed, without arming the timer.
    pub fn has_passed(&self, deadline: Duration) -> bool {
        deadline <= self.now()
    }

    /// Sets the timer to `delay_ms` (scaled) from now, and returns its previous deadline.
    pub fn reset_deadline(&mut self, delay_ms: u32) -> Duration {
        let deadline = self.compute_deadline(delay_ms);
        std::mem::replace(&mut self.next_deadline, deadline)
    }

    /// Has the node polled again at `deadline`, unless that has passed.
    pub fn arm_timer(&mut self, deadline: Duration) {
        if !self.has_passed(deadline) {
            self.next_deadline = self.next_deadline.min(deadline);
        }
    }

    /// Has the node polled again at once.
    pub fn request_poll(&mut self) {
        self.next_deadline = self.next_deadline.min(self.now());
    }

    /// Awaits `deadline`. As with a future, `Pending` means that the timer is armed.
    pub fn poll_deadline(&mut self, deadline: Duration) -> Poll<()> {
        self.arm_timer(deadline);
        if self.has_passed(deadline) { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Like [`Self::poll_deadline`], for the deadline `delay_ms` (scaled) after `start`.
    pub fn poll_delay(&mut self, start: Duration, delay_ms: u32) -> Poll<()> {
        self.poll_deadline(start + self.scale_ms(delay_ms))
    }
}
