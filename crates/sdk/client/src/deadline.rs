//! The total deadline of a call, which every request of its nested calls inherits.

use std::time::Duration;

use tokio::time::Instant;

tokio::task_local! {
    static DEADLINE: Instant;
}

/// Returns the earlier of the enclosing call's deadline and the end of `timeout`.
pub(crate) fn compute_deadline(timeout: Duration) -> Instant {
    let deadline = Instant::now() + timeout;
    DEADLINE.try_with(|&enclosing| enclosing.min(deadline)).unwrap_or(deadline)
}

/// Runs `call`, whose requests are canceled once `timeout` has passed.
pub fn apply_deadline<F: Future>(timeout: Duration, call: F) -> impl Future<Output = F::Output> {
    DEADLINE.scope(compute_deadline(timeout), Box::pin(call))
}
