//! Keeps expensive requests from delaying cheap ones.
//!
//! The runtime polls its tasks in FIFO order, so each step of a cheap request would wait for one
//! step of every expensive request. Expensive requesters wait in a [`Limit`] instead, and the
//! runtime's queue holds at most one of them for each thread.

use std::time::{Duration, Instant};
use std::{collections::HashMap, pin::pin, task::Poll};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::{ClientId, Limit, Requester};

/// The CPU time of one poll that makes a requester expensive.
const MAX_CHEAP_POLL_TIME: Duration = Duration::from_millis(1);
/// A longer poll also makes the client's route expensive, because a new connection for each request
/// would otherwise get one such poll without a permit.
const MAX_UNSHARED_POLL_TIME: Duration = Duration::from_millis(4);
/// The route then stays expensive for this multiple of the poll's time.
const ROUTE_THROTTLE_FACTOR: u32 = 16;

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

pub(crate) struct PollThrottle {
    threads: Limit,
    /// The time until which each route of a client is expensive.
    route_deadlines: Mutex<HashMap<(ClientId, u64), Instant>>,
}

impl PollThrottle {
    pub fn new(thread_count: usize) -> Self {
        let threads = Limit::new("threads", thread_count, Duration::MAX);
        Self { threads, route_deadlines: Mutex::default() }
    }

    /// Runs `future`, and takes a permit for each poll while its recent polls are expensive, or those
    /// of another requester with the same client and route.
    pub async fn throttle_polls<F: Future>(&self, future: F) -> F::Output {
        let (mut future, mut peak_poll_time) = (pin!(future), Duration::ZERO);
        loop {
            let (mut permit, mut is_expensive) = (None, peak_poll_time > MAX_CHEAP_POLL_TIME);
            Requester::update_current(|requester| {
                is_expensive = is_expensive || self.is_route_expensive(requester);
                requester.is_expensive = is_expensive;
            });
            if is_expensive {
                permit = Some(self.threads.wait_for_permit().await);
                // The runtime first polls the sockets and the tasks that are ready.
                tokio::task::yield_now().await;
            }
            let (cpu_time, started_at) = (read_thread_cpu_time(), Instant::now());
            let poll = futures::poll!(&mut future);
            drop(permit);
            // The thread's clock needs a system call, and cannot exceed the elapsed time.
            let poll_time = match started_at.elapsed() {
                elapsed if elapsed <= MAX_CHEAP_POLL_TIME => elapsed,
                _ => read_thread_cpu_time().saturating_sub(cpu_time),
            };
            if poll_time > MAX_UNSHARED_POLL_TIME {
                self.mark_current_route(poll_time);
            }
            if let Poll::Ready(output) = poll {
                return output;
            }
            peak_poll_time = poll_time.max(peak_poll_time * 7 / 8);
            futures::pending!();
        }
    }

    fn is_route_expensive(&self, requester: &Requester) -> bool {
        let deadlines = self.route_deadlines.lock();
        let deadline = deadlines.get(&(requester.client, requester.route_id));
        deadline.is_some_and(|&deadline| Instant::now() < deadline)
    }

    fn mark_current_route(&self, poll_time: Duration) {
        let (Requester { client, route_id, .. }, now) = (Requester::get_current(), Instant::now());
        let mut deadlines = self.route_deadlines.lock();
        deadlines.retain(|_, deadline| now < *deadline);
        let deadline = deadlines.entry((client, route_id)).or_insert(now);
        *deadline = (now + poll_time * ROUTE_THROTTLE_FACTOR).max(*deadline);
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
        let limit = Arc::new(PollThrottle::new(1));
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

    #[tokio::test]
    async fn cheap_task_does_not_wait_for_the_first_poll_of_every_connection_of_one_client() {
        let (throttle, poll_count) =
            (Arc::new(PollThrottle::new(1)), Arc::new(AtomicUsize::new(0)));
        for _ in 0..20 {
            let (throttle, poll_count) = (throttle.clone(), poll_count.clone());
            let expensive = async move {
                poll_count.fetch_add(1, Relaxed);
                let deadline = read_thread_cpu_time() + 25 * MAX_UNSHARED_POLL_TIME;
                while read_thread_cpu_time() < deadline {}
            };
            let requester = Requester::new(ClientId::Internal);
            tokio::spawn(
                requester.run_future(async move { throttle.throttle_polls(expensive).await }),
            );
        }
        tokio::spawn(async {}).await.unwrap();
        assert!(poll_count.load(Relaxed) <= 3, "poll_count {poll_count:?}");
    }
}
