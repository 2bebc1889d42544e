//! A rate limit with the generic cell rate algorithm.

use std::{num::NonZeroU32, time::Duration};

use tokio::time::Instant;

/// The time for which an unused rate accumulates.
const BURST_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RateLimit {
    /// The time at which the rate covers all admitted units.
    covered_at: Option<Instant>,
}

impl RateLimit {
    /// Returns whether the state equals that of a new limit.
    pub fn is_idle(&self) -> bool {
        self.covered_at.is_none_or(|time| time <= Instant::now())
    }

    /// Admits `unit_count` units, or returns the time until a retry can succeed. A request above the
    /// burst is admitted too, and delays the following ones, so the long-term rate holds.
    pub fn admit_units(
        &mut self,
        unit_count: usize,
        units_per_second: NonZeroU32,
    ) -> Result<(), Duration> {
        let now = Instant::now();
        let covered_at = self.covered_at.map_or(now, |time| time.max(now));
        if let Some(delay) = (covered_at - now).checked_sub(BURST_DURATION) {
            return Err(delay + Duration::from_millis(1));
        }
        let duration = Duration::from_secs(unit_count as u64) / units_per_second.get();
        self.covered_at = Some(covered_at + duration);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn admits_one_second_of_the_rate_at_once_and_charges_a_larger_request() {
        let (mut limit, rate) = (RateLimit::default(), NonZeroU32::new(10).unwrap());
        assert_eq!((0..20).filter(|_| limit.admit_units(1, rate).is_ok()).count(), 10);
        tokio::time::advance(Duration::from_secs(60)).await;
        assert_eq!(limit.admit_units(50, rate), Ok(()));
        let delay = limit.admit_units(1, rate).unwrap_err();
        assert_eq!(delay, Duration::from_millis(4001));
        tokio::time::advance(delay).await;
        assert_eq!(limit.admit_units(1, rate), Ok(()));
    }
}
