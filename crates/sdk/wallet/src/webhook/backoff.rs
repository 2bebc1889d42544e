//! Exponential backoff with jitter.

use std::time::Duration;

use crate::output::print_progress;

const MIN_DELAY: Duration = Duration::from_millis(250);
const MAX_DELAY: Duration = Duration::from_secs(60);
/// Bounds the effect of a wrong `Retry-After`, for which all later blocks wait.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Backoff {
    delay: Duration,
}

impl Backoff {
    /// Logs `error`, and sleeps until the next attempt.
    pub async fn wait_after_error(&mut self, error: &anyhow::Error, retry_after: Duration) {
        let delay = self.compute_next_delay(retry_after);
        print_progress(format_args!("warning: {error:#}; retrying in {delay:.1?}"));
        tokio::time::sleep(delay).await;
    }

    fn compute_next_delay(&mut self, retry_after: Duration) -> Duration {
        self.delay = (self.delay * 2).clamp(MIN_DELAY, MAX_DELAY);
        self.delay.mul_f64(rand::random_range(0.5..=1.0)).max(retry_after.min(MAX_RETRY_AFTER))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubles_the_delay_and_honors_retry_after_up_to_the_maximum() {
        let mut backoff = Backoff::default();
        for exponent in 0..12 {
            let limit = (MIN_DELAY * (1 << exponent)).min(MAX_DELAY);
            assert!((limit / 2..=limit).contains(&backoff.compute_next_delay(Duration::ZERO)));
        }
        for (retry_after, expected) in [
            (MAX_DELAY / 2, MAX_DELAY / 2),
            (MAX_DELAY * 2, MAX_DELAY * 2),
            (Duration::MAX, MAX_RETRY_AFTER),
        ] {
            assert_eq!(Backoff::default().compute_next_delay(retry_after), expected);
        }
    }
}
