//! The source of the protocol's time.

use std::time::{Duration, Instant, UNIX_EPOCH};

use basalt_protocol::Now;
use rustix::time::{ClockId, clock_gettime};

/// Counts the time for which the machine was suspended, which would otherwise look like a step of
/// the wall clock.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

fn read_monotonic_clock() -> Duration {
    Duration::try_from(clock_gettime(MONOTONIC_CLOCK)).expect("the clock is not negative")
}

/// Measures monotonic time from the start of the node.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: read_monotonic_clock() }
    }

    pub fn read_time(&self) -> Now {
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Now { monotonic: read_monotonic_clock() - self.origin, unix_ms }
    }

    pub fn to_instant(self, monotonic: Duration) -> Instant {
        // `Instant` stops during a suspension, so the two clocks have no fixed offset.
        let (elapsed, now) = (read_monotonic_clock() - self.origin, Instant::now());
        match monotonic.checked_sub(elapsed) {
            Some(remaining) => now + remaining,
            None => now.checked_sub(elapsed - monotonic).unwrap_or(now),
        }
    }
}
