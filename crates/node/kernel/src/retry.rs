//! Timing of repeated requests.

use std::time::Duration;

use crate::Timers;

/// The timeout grows by half of its first value per attempt, for this many attempts.
const MAX_BACKOFF_STEPS: u32 = 4;

/// Decides when to send a request again. Replace it with a default value after progress.
#[derive(Default)]
pub struct Retry {
    /// Number of attempts so far.
    pub attempt_count: u32,
    due_at: Option<Duration>,
}

impl Retry {
    /// Makes the first attempt due at `due_at`, unless it already has a time.
    pub fn schedule_first_attempt(&mut self, due_at: Duration) {
        self.due_at.get_or_insert(due_at);
    }

    /// Returns the index of the attempt to make now, if one is due. The first attempt is due
    /// `first_delay_ms` after the first call.
    pub fn poll(
        &mut self,
        timers: &mut Timers,
        first_delay_ms: u32,
        timeout_ms: u32,
    ) -> Option<u32> {
        let due_at = *self.due_at.get_or_insert(timers.compute_deadline(first_delay_ms));
        if timers.poll_deadline(due_at).is_pending() {
            return None;
        }
        let attempt_index = self.attempt_count;
        let backoff_ms = timeout_ms / 2 * attempt_index.min(MAX_BACKOFF_STEPS);
        let due_at = timers.compute_deadline(timeout_ms + backoff_ms);
        *self = Self { attempt_count: attempt_index.wrapping_add(1), due_at: Some(due_at) };
        timers.arm_timer(due_at);
        Some(attempt_index)
    }
}
