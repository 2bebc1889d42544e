//! Keeps the hedged copies of a large response from sharing a slow link.
//!
//! A copy that is behind another, and not much faster, shows that the link is the limit and not the
//! first node. It is canceled, and starts again once the other stops or the call's age has doubled.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A copy that is behind continues only at more than this multiple of the other's rate.
const MIN_RATE_RATIO: usize = 2;

tokio::task_local! {
    static RECEIVED_BYTES: Arc<AtomicUsize>;
}

/// Adds `byte_count` to the progress of the enclosing [`TransferRace::run_request`], if any.
pub(crate) fn record_received_bytes(byte_count: usize) {
    let _ = RECEIVED_BYTES.try_with(|total| total.fetch_add(byte_count, Ordering::Relaxed));
}

/// The requests of one call.
#[derive(Default)]
pub(crate) struct TransferRace {
    /// The received bytes of each attempt.
    totals: Mutex<Vec<Arc<AtomicUsize>>>,
}

impl TransferRace {
    fn list_totals(&self) -> Vec<usize> {
        self.totals.lock().iter().map(|total| total.load(Ordering::Relaxed)).collect()
    }

    /// Returns the total of each attempt, and its increase over `previous`.
    fn measure_progress(&self, previous: &[usize]) -> Vec<(usize, usize)> {
        let previous = previous.iter().chain(std::iter::repeat(&0));
        self.list_totals().into_iter().zip(previous).map(|(new, old)| (new, new - old)).collect()
    }

    /// Returns the result of `request`, or `None` once another attempt makes it redundant.
    async fn run_attempt<F: Future>(&self, request: F) -> Option<F::Output> {
        let (counter, index) = (Arc::<AtomicUsize>::default(), self.totals.lock().len());
        self.totals.lock().push(counter.clone());
        let mut request = pin!(RECEIVED_BYTES.scope(counter, Box::pin(request)));
        let mut has_started = false;
        loop {
            let previous = self.list_totals();
            if let Ok(output) = timeout(SAMPLE_INTERVAL, &mut request).await {
                return Some(output);
            }
            let progress = self.measure_progress(&previous);
            let (own_total, own_increase) = progress[index];
            let is_leading = |&(total, increase): &(usize, usize)| {
                total > own_total && increase * MIN_RATE_RATIO >= own_increase
            };
            // The first sample with any bytes includes the wait for the node.
            if has_started && own_increase > 0 && progress.iter().any(is_leading) {
                return None;
            }
            has_started = own_total > 0;
        }
    }

    /// Runs `request`, which may be canceled and repeated, for a call that began at `started_at`.
    pub async fn run_request<F: Future>(
        &self,
        started_at: Instant,
        request: impl Fn() -> F,
    ) -> F::Output {
        loop {
            if let Some(output) = self.run_attempt(request()).await {
                return output;
            }
            let (retry_time, mut previous) = (Instant::now() + started_at.elapsed(), Vec::new());
            while Instant::now() < retry_time && self.list_totals() != previous {
                previous = self.list_totals();
                sleep(2 * SAMPLE_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::select_all;

    use super::*;

    const FRAGMENT_COUNT: usize = 400;
    const FRAGMENT_DURATION: Duration = Duration::from_millis(20);

    /// Downloads over one link from three nodes, as a pool hedges. The first node waits
    /// `get_delay_ms(index)` before each fragment. Returns the fragments of all, and the duration.
    async fn run_downloads(get_delay_ms: fn(usize) -> u64) -> (usize, Duration) {
        let (race, link, started_at) =
            (TransferRace::default(), tokio::sync::Mutex::new(()), Instant::now());
        let download = async |is_first_node: bool| {
            for index in 0..FRAGMENT_COUNT {
                if is_first_node && get_delay_ms(index) > 0 {
                    sleep(Duration::from_millis(get_delay_ms(index))).await;
                }
                let _guard = link.lock().await;
                sleep(FRAGMENT_DURATION).await;
                record_received_bytes(1);
            }
        };
        let run_node = async |delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            race.run_request(started_at, || download(delay_ms == 0)).await
        };
        select_all([0, 500, 1500].map(|delay_ms| Box::pin(run_node(delay_ms)))).await;
        (race.list_totals().iter().sum(), started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_carries_little_more_than_one_copy() {
        let (fragment_count, _) = run_downloads(|_| 0).await;
        assert!(fragment_count < FRAGMENT_COUNT * 13 / 10, "fragment_count={fragment_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_slow_or_stops_is_overtaken() {
        let cases: [fn(usize) -> u64; 3] = [
            |_| 200,
            |index| if index < 100 { 0 } else { 200 },
            |index| if index < 100 { 0 } else { 1_000_000 },
        ];
        for get_delay_ms in cases {
            let (_, duration) = run_downloads(get_delay_ms).await;
            assert!(duration < FRAGMENT_DURATION * FRAGMENT_COUNT as u32 * 2, "{duration:?}");
        }
    }
}
