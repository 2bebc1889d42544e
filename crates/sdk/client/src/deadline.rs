//! The total deadline of a call, which every request of its nested calls inherits.
//!
//! The time in which response bodies arrive does not count, so a slow link delays a call but does
//! not fail it. Each byte adds at most `1 / MIN_BYTES_PER_SECOND`, and bodies have size limits, so
//! a faulty node cannot prolong a request without bound.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// A response that arrives more slowly than this counts as silent for the remaining time.
const MIN_BYTES_PER_SECOND: u32 = 2048;

/// The time in which any request of a call has received its response body.
#[derive(Default)]
struct TransferClock {
    total: Duration,
    last_arrival: Option<Instant>,
}

#[derive(Clone)]
struct Scope {
    deadline: Option<Instant>,
    /// Shared with the enclosing calls.
    clock: Arc<Mutex<TransferClock>>,
    /// The clock's total when `deadline` was set.
    initial_total: Duration,
}

tokio::task_local! {
    static SCOPE: Scope;
}

impl Scope {
    fn new(deadline: Option<Instant>) -> Self {
        let clock = SCOPE.try_with(|scope| scope.clock.clone()).unwrap_or_default();
        let initial_total = clock.lock().total;
        Self { deadline, clock, initial_total }
    }

    fn get_extension(&self) -> Duration {
        self.clock.lock().total - self.initial_total
    }
}

fn get_enclosing_deadline() -> Option<Instant> {
    SCOPE.try_with(|scope| Some(scope.deadline? + scope.get_extension())).ok()?
}

/// Returns the earlier of the enclosing call's deadline and the end of `timeout`.
pub(crate) fn compute_deadline(timeout: Duration) -> Instant {
    let deadline = Instant::now() + timeout;
    get_enclosing_deadline().map_or(deadline, |enclosing| enclosing.min(deadline))
}

/// Runs `call`, whose requests are canceled once `timeout` has passed. The time in which responses
/// arrive does not count.
pub fn apply_deadline<F: Future>(timeout: Duration, call: F) -> impl Future<Output = F::Output> {
    SCOPE.scope(Scope::new(Some(compute_deadline(timeout))), Box::pin(call))
}

/// Runs `call`, or drops it at `deadline` plus the time in which responses have arrived.
pub(crate) async fn run_until_deadline<F: Future>(deadline: Instant, call: F) -> Option<F::Output> {
    let scope = Scope::new(get_enclosing_deadline());
    let mut call = Box::pin(SCOPE.scope(scope.clone(), call));
    loop {
        let extension = scope.get_extension();
        match timeout_at(deadline + extension, &mut call).await {
            Ok(output) => return Some(output),
            Err(_) if scope.get_extension() == extension => return None,
            Err(_) => {}
        }
    }
}

/// Returns the time that `byte_count` bytes may take to arrive.
pub(crate) fn compute_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / f64::from(MIN_BYTES_PER_SECOND))
}

/// Extends the deadlines of the enclosing calls for `byte_count` bytes that were awaited from
/// `start_time` until now.
pub(crate) fn record_transfer(start_time: Instant, byte_count: usize) {
    let _ = SCOPE.try_with(|scope| {
        let (mut clock, now) = (scope.clock.lock(), Instant::now());
        let start_time = start_time.max(clock.last_arrival.replace(now).unwrap_or(start_time));
        clock.total += (now - start_time).min(compute_transfer_time(byte_count));
    });
}
