//! CPU, memory and disk use, sampled at each scrape.

use std::{
    fmt, fs,
    path::PathBuf,
    time::{Duration, Instant, UNIX_EPOCH},
};

use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
};
use rustix::time::{ClockId, clock_gettime};
use walkdir::WalkDir;

/// Minimum time between two traversals of the data directory, whatever the scrape rate.
const DISK_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct ResourceCollector {
    data_directory: PathBuf,
    disk_sample: Mutex<Option<(Instant, u64)>>,
    start_time_seconds: Option<u64>,
}

impl ResourceCollector {
    pub fn new(data_directory: PathBuf) -> Self {
        let start_time_seconds = UNIX_EPOCH.elapsed().ok().map(|time| time.as_secs());
        Self { data_directory, disk_sample: Mutex::default(), start_time_seconds }
    }

    fn measure_data_bytes(&self) -> u64 {
        let mut sample = self.disk_sample.lock();
        sample.take_if(|(sampled_at, _)| sampled_at.elapsed() >= DISK_SAMPLE_INTERVAL);
        let (_, byte_count) = sample.get_or_insert_with(|| {
            let entries = WalkDir::new(&self.data_directory).into_iter();
            let files = entries
                .filter_map(|entry| entry.ok()?.metadata().ok())
                .filter(fs::Metadata::is_file);
            (Instant::now(), files.map(|metadata| metadata.len()).sum())
        });
        *byte_count
    }
}

/// Returns `None` on a system without procfs.
pub(crate) fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 =
        fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

impl Collector for ResourceCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let cpu_time =
            Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let (name, help) = ("process_cpu_seconds", "User and system CPU time.");
        ConstCounter::new(cpu_time.as_secs_f64()).encode(encoder.encode_descriptor(
            name,
            help,
            None,
            MetricType::Counter,
        )?)?;

        let file_system = rustix::fs::statvfs(&self.data_directory).ok();
        let available_bytes = file_system.as_ref().map(|usage| usage.f_bavail * usage.f_frsize);
        let capacity_bytes = file_system.as_ref().map(|usage| usage.f_blocks * usage.f_frsize);
        for (name, help, value) in [
            ("process_start_time_seconds", "Unix time of the start.", self.start_time_seconds),
            ("process_resident_memory_bytes", "Resident memory.", read_resident_bytes()),
            (
                "basalt_disk_used_bytes",
                "Size of the data directory.",
                Some(self.measure_data_bytes()),
            ),
            ("basalt_disk_available_bytes", "Free space of the data file system.", available_bytes),
            ("basalt_disk_capacity_bytes", "Size of the data file system.", capacity_bytes),
        ] {
            if let Some(value) = value {
                ConstGauge::new(value as i64).encode(encoder.encode_descriptor(
                    name,
                    help,
                    None,
                    MetricType::Gauge,
                )?)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::registry::Registry;

    use super::*;
    use crate::metrics::find_sample;

    #[test]
    fn reports_cpu_time_and_size_of_nested_files() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("blocks")).unwrap();
        fs::write(directory.path().join("blocks/segment"), [0; 300]).unwrap();
        fs::write(directory.path().join("votes"), [0; 20]).unwrap();
        let mut registry = Registry::default();
        registry.register_collector(Box::new(ResourceCollector::new(directory.path().into())));
        assert_eq!(find_sample(&registry, "basalt_disk_used_bytes"), Some(320.0));
        assert!(find_sample(&registry, "process_cpu_seconds_total") > Some(0.0));
    }
}
