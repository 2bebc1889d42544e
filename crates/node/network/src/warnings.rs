//! Limits the rate of warnings whose cause can recur for every peer or packet.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// The time of the latest warning of one kind.
#[derive(Default)]
pub(crate) struct WarningLimit(Mutex<Option<Instant>>);

impl WarningLimit {
    /// Returns true at most once per `WARNING_INTERVAL`.
    pub fn admit_warning(&self) -> bool {
        let mut warned_at = self.0.lock();
        let is_due = warned_at.is_none_or(|time| time.elapsed() > WARNING_INTERVAL);
        if is_due {
            *warned_at = Some(Instant::now());
        }
        is_due
    }
}
