//! Keeps expensive requests from delaying cheap ones.
//!
//! The runtime polls its tasks in FIFO order, so each step of a cheap request would wait for one
//! step of every expensive request. Expensive requesters wait in a [`Limit`] instead, and the
//! runtime's queue holds at most one of them for each thread.

use std::time::{Duration, Instant};
use std::{pin::pin, task::Poll};

use rustix::time::{ClockId, clock_gettime};

use super::{Limit, Requester};

/// The CPU time of one poll that makes a requester expensive.
const MAX_CHEAP_POLL_TIME: Duration = Duration::from_millis(1);

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

impl Limit {
    /// Runs `future`, and takes a permit for each poll while its recent polls are expensive.
    pub async fn throttle_polls<F: Future>(&self, future: F) -> F::Output {
        let (mut future, mut peak_poll_time) = (pin!(future), Duration::ZERO);
        loop {
            let mut permit = None;
            if peak_poll_time > MAX_CHEAP_POLL_TIME {
                permit = Some(self.wait_for_permit().await);
                // The runtime first polls the sockets and the tasks that are ready.
                tokio::task::yield_now().await;
            }
            let (cpu_time, started_at) = (read_thread_cpu_time(), Instant::now());
            if let Poll::Ready(output) = futures::poll!(&mut future) {
                return output;
            }
            drop(permit);
            // The thread's clock needs a system call, and cannot exceed the elapsed time.
            let poll_time = match started_at.elapsed() {
                elapsed if elapsed <= MAX_CHEAP_POLL_TIME => elapsed,
                _ => read_thread_cpu_time().saturating_sub(cpu_time),
            };
            peak_poll_time = poll_time.max(peak_poll_time * 7 / 8);
            Requester::update_current(|requester| {
                requester.is_expensive = peak_poll_time > MAX_CHEAP_POLL_TIME;
            });
            futures::pending!();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn cheap_task_does_not_wait_for_every_expensive_task() {
        const TASK_COUNT: usize = 20;
        let limit = Arc::new(Limit::new("threads", 1, Duration::MAX));
        let poll_count = Arc::new(AtomicUsize::new(0));
        for _ in 0..TASK_COUNT {
            let (limit, poll_count) = (limit.clone(), poll_count.clone());
            let expensive = async move {
                while poll_count.fetch_add(1, Relaxed) < 1000 {
                    let deadline = read_thread_cpu_time() + 2 * MAX_CHEAP_POLL_TIME;
                    while read_thread_cpu_time() < deadline {}
                    yield_now().await;
                }
            };
            tokio::spawn(async move { limit.throttle_polls(expensive).await });
        }
        for _ in 0..20 {
            yield_now().await;
        }
        // Without the limit, each of these 20 steps would follow TASK_COUNT expensive polls.
        assert!((TASK_COUNT + 1..=TASK_COUNT + 20).contains(&poll_count.load(Relaxed)));
    }
}
