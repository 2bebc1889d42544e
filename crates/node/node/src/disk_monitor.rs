//! Warns in the log before the data file system fills, because history grows without a bound by
//! default and a node stops on a full disk.

use std::{collections::VecDeque, path::PathBuf, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(3600);
/// The growth is measured over this many samples, which cover a daily cycle of traffic.
const MAX_SAMPLE_COUNT: usize = 25;
const WARNING_HOURS: u64 = 7 * 24;
const MIN_AVAILABLE_PERCENT: u64 = 10;

/// The available bytes at each of the last hours, oldest first.
#[derive(Default)]
struct DiskForecast(VecDeque<u64>);

impl DiskForecast {
    /// Adds a sample, and returns the hours until the disk is full if the available space shrinks.
    fn add_sample(&mut self, available_bytes: u64) -> Option<u64> {
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(available_bytes);
        let growth_bytes = self.0[0].saturating_sub(available_bytes);
        available_bytes.saturating_mul(self.0.len() as u64 - 1).checked_div(growth_bytes)
    }
}

/// Samples the file system of `data_directory` at once and then hourly. Never returns.
pub(crate) async fn monitor_disk(data_directory: PathBuf) {
    let mut forecast = DiskForecast::default();
    loop {
        if let Ok(usage) = rustix::fs::statvfs(&data_directory) {
            let available_bytes = usage.f_bavail * usage.f_frsize;
            let remaining_hours = forecast.add_sample(available_bytes);
            if remaining_hours.is_some_and(|hours| hours < WARNING_HOURS)
                || usage.f_bavail * 100 < usage.f_blocks * MIN_AVAILABLE_PERCENT
            {
                tracing::warn!(
                    available_bytes,
                    remaining_hours,
                    "the disk is filling up: add space, or keep a backup or an archive and set protocol.retention_blocks"
                );
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forecasts_from_the_growth_of_the_last_day() {
        let mut forecast = DiskForecast::default();
        assert_eq!(forecast.add_sample(10_000), None);
        assert_eq!(forecast.add_sample(9_000), Some(9));
        let later = (1..=24).map(|hour| forecast.add_sample(9_000 - 10 * hour));
        assert_eq!(Vec::from_iter(later)[23], Some(876));
        assert_eq!(forecast.add_sample(50_000), None);
    }
}
