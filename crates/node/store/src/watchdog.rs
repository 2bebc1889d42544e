//! Shows whether a read, a write or a sync of this process hangs. No caller can cancel one.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The start of each running operation, with a number that makes it unique.
static RUNNING_OPERATIONS: Mutex<BTreeSet<(Instant, u64)>> = Mutex::new(BTreeSet::new());
static OPERATION_COUNT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn watch_operation<T>(run_operation: impl FnOnce() -> T) -> T {
    let key = (Instant::now(), OPERATION_COUNT.fetch_add(1, Ordering::Relaxed));
    RUNNING_OPERATIONS.lock().insert(key);
    let result = run_operation();
    RUNNING_OPERATIONS.lock().remove(&key);
    result
}

/// Returns for how long the oldest running operation on a file of a [`crate::DiskFileSystem`] has run.
pub fn get_longest_operation_time() -> Duration {
    RUNNING_OPERATIONS.lock().first().map_or(Duration::ZERO, |(start, _)| start.elapsed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_the_time_of_a_running_operation() {
        let duration = Duration::from_millis(20);
        let elapsed = watch_operation(|| {
            std::thread::sleep(duration);
            watch_operation(get_longest_operation_time)
        });
        assert!(elapsed >= duration, "{elapsed:?}");
    }
}
