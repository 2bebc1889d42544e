//! Metrics of the job threads.

use std::time::Duration;

use prometheus_client::{
    metrics::{
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use super::{Labeled, register_default, register_metric};

/// Returns a histogram for durations from 0.25 ms to 1 s.
pub(super) fn create_duration_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 13))
}

pub(crate) struct JobMetrics {
    pub unfinished: Gauge,
    queue_seconds: Labeled<Histogram>,
    run_seconds: Labeled<Histogram>,
}

impl JobMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let unfinished = register_default(registry, "unfinished_jobs", "Queued and running jobs");
        let mut register_durations = |name, help| {
            let family = Labeled::new_with_constructor(create_duration_histogram);
            register_metric(registry, name, help, family)
        };
        Self {
            unfinished,
            queue_seconds: register_durations("job_queue_seconds", "Time until a job starts"),
            run_seconds: register_durations("job_run_seconds", "Wall time of a job"),
        }
    }

    pub fn record_job(&self, name: &'static str, queue_time: Duration, run_time: Duration) {
        self.queue_seconds.get_or_create(&[("name", name)]).observe(queue_time.as_secs_f64());
        self.run_seconds.get_or_create(&[("name", name)]).observe(run_time.as_secs_f64());
    }
}
