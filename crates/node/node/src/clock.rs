//! The source of the protocol's time.

use std::time::{Duration, Instant, UNIX_EPOCH};

use basalt_protocol::Now;

/// Measures monotonic time from the start of the node.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn read_time(&self) -> Now {
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Now { monotonic: self.origin.elapsed(), unix_ms }
    }

    pub fn to_instant(self, monotonic: Duration) -> Instant {
        self.origin + monotonic
    }
}
