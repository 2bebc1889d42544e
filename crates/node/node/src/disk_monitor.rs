//! Warns in the log before the data file system fills, because history grows without a bound by
//! default, and tells the protocol while the free space is below the reserve.

use std::{collections::VecDeque, path::PathBuf, time::Duration};

use tokio::sync::watch;

/// The default reserve is this part of the file system, up to a size that holds a large snapshot.
const RESERVE_DIVISOR: u64 = 16;
const MAX_DEFAULT_RESERVE_BYTES: u64 = 1 << 30;
const SAMPLE_INTERVAL_SECONDS: u64 = 10;
const HOUR_SECONDS: u64 = 3600;
/// The growth is measured over at most this period, which covers a daily cycle of traffic.
const MAX_PERIOD_SECONDS: u64 = 24 * HOUR_SECONDS;
const WARNING_SECONDS: u64 = 7 * 24 * HOUR_SECONDS;
const MIN_AVAILABLE_PERCENT: u64 = 10;

/// How much the available space has shrunk in the last `period_seconds`.
#[derive(Debug, PartialEq, Eq)]
struct DiskWarning {
    growth_bytes: u64,
    period_seconds: u64,
}

#[derive(Default)]
struct DiskForecast {
    /// The available bytes, oldest first.
    samples: VecDeque<u64>,
    seconds_until_repeat: u64,
    available_bytes_at_warning: u64,
}

impl DiskForecast {
    /// Adds a sample. A warning repeats hourly, and whenever the available space has halved.
    fn add_sample(&mut self, available_bytes: u64, capacity_bytes: u64) -> Option<DiskWarning> {
        if self.samples.len() as u64 * SAMPLE_INTERVAL_SECONDS > MAX_PERIOD_SECONDS {
            self.samples.pop_front();
        }
        let period_seconds = self.samples.len() as u64 * SAMPLE_INTERVAL_SECONDS;
        self.samples.push_back(available_bytes);
        self.seconds_until_repeat =
            self.seconds_until_repeat.saturating_sub(SAMPLE_INTERVAL_SECONDS);
        let growth_bytes = self.samples[0].saturating_sub(available_bytes);
        // A shorter period counts as an hour, so that a burst at start-up is not extrapolated.
        let is_filling = u128::from(available_bytes) * u128::from(period_seconds.max(HOUR_SECONDS))
            < u128::from(growth_bytes) * u128::from(WARNING_SECONDS);
        let is_low = available_bytes < capacity_bytes / 100 * MIN_AVAILABLE_PERCENT;
        let is_due =
            self.seconds_until_repeat == 0 || available_bytes < self.available_bytes_at_warning / 2;
        (is_due && (is_filling || is_low)).then(|| {
            self.seconds_until_repeat = HOUR_SECONDS;
            self.available_bytes_at_warning = available_bytes;
            DiskWarning { growth_bytes, period_seconds }
        })
    }
}

/// Returns whether the disk is full. It stays so until a quarter more than the reserve is available.
fn is_below_reserve(was_full: bool, available_bytes: u64, reserve_bytes: u64) -> bool {
    available_bytes < reserve_bytes + u64::from(was_full) * (reserve_bytes / 4)
}

/// Samples the file system of `data_directory` periodically. Never returns.
pub(crate) async fn monitor_disk(
    data_directory: PathBuf,
    reserve_mib: Option<u32>,
    disk_state: watch::Sender<bool>,
) {
    let mut forecast = DiskForecast::default();
    for seconds in 0_u64.. {
        if let Ok(usage) = rustix::fs::statvfs(&data_directory) {
            let available_bytes = usage.f_bavail * usage.f_frsize;
            let capacity_bytes = usage.f_blocks * usage.f_frsize;
            let default_bytes = MAX_DEFAULT_RESERVE_BYTES.min(capacity_bytes / RESERVE_DIVISOR);
            let reserve_bytes = reserve_mib.map_or(default_bytes, |mib| u64::from(mib) << 20);
            let was_full = *disk_state.borrow();
            if is_below_reserve(was_full, available_bytes, reserve_bytes) != was_full {
                disk_state.send_replace(!was_full);
                if !was_full {
                    tracing::error!(
                        available_bytes,
                        reserve_bytes,
                        "the disk is full: the node keeps voting, but takes no transactions until it has space"
                    );
                }
            }
            if seconds.is_multiple_of(SAMPLE_INTERVAL_SECONDS)
                && let Some(DiskWarning { growth_bytes, period_seconds }) =
                    forecast.add_sample(available_bytes, capacity_bytes)
            {
                tracing::warn!(
                    available_bytes,
                    growth_bytes,
                    period_seconds,
                    "the disk is filling up: add space, or keep a backup or an archive and set protocol.retention_blocks"
                );
            }
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY_BYTES: u64 = 1 << 30;

    /// Returns the times of the warnings while the empty disk fills evenly in `fill_seconds`.
    fn list_warning_seconds(mut forecast: DiskForecast, fill_seconds: u64) -> Vec<u64> {
        let times = (0..fill_seconds).step_by(SAMPLE_INTERVAL_SECONDS as usize);
        Vec::from_iter(times.filter(|seconds| {
            let available_bytes = CAPACITY_BYTES - CAPACITY_BYTES * seconds / fill_seconds;
            forecast.add_sample(available_bytes, CAPACITY_BYTES).is_some()
        }))
    }

    /// Returns the forecast after a start-up that used `burst_bytes`, and two days without growth.
    fn run_idle_days(burst_bytes: u64) -> DiskForecast {
        let mut forecast = DiskForecast::default();
        assert_eq!(forecast.add_sample(CAPACITY_BYTES + burst_bytes, CAPACITY_BYTES), None);
        for _ in 0..2 * MAX_PERIOD_SECONDS / SAMPLE_INTERVAL_SECONDS {
            assert_eq!(forecast.add_sample(CAPACITY_BYTES, CAPACITY_BYTES), None);
        }
        forecast
    }

    #[test]
    fn warns_hourly_from_a_week_before_a_slow_fill() {
        let times = list_warning_seconds(DiskForecast::default(), 3 * WARNING_SECONDS);
        assert!(times[0].abs_diff(2 * WARNING_SECONDS) <= 2 * SAMPLE_INTERVAL_SECONDS, "{times:?}");
        assert_eq!(times[1] - times[0], HOUR_SECONDS);
    }

    #[test]
    fn warns_early_in_a_fast_fill_and_at_each_halving() {
        assert_eq!(list_warning_seconds(DiskForecast::default(), 400), [10, 210, 310, 360, 390]);
        assert_eq!(list_warning_seconds(run_idle_days(CAPACITY_BYTES / 200), 400)[0], 60);
    }

    #[test]
    fn disk_is_full_from_below_the_reserve_until_a_quarter_above_it() {
        let samples = [(false, 400), (false, 399), (true, 499), (true, 500)];
        let results = samples.map(|(was_full, bytes)| is_below_reserve(was_full, bytes, 400));
        assert_eq!(results, [false, true, true, false]);
    }

    #[test]
    fn warns_about_low_space_without_growth() {
        let warning = DiskForecast::default().add_sample(CAPACITY_BYTES / 11, CAPACITY_BYTES);
        assert_eq!(warning, Some(DiskWarning { growth_bytes: 0, period_seconds: 0 }));
    }
}
