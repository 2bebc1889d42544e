//! Prometheus metrics. `docs/metrics.md` explains the main ones.

mod jobs;
mod protocol;
mod resources;
mod traffic;

pub(crate) use jobs::JobMetrics;
use prometheus_client::{
    metrics::family::Family,
    registry::{Metric, Registry},
};
pub(crate) use protocol::ProtocolMetrics;
pub(crate) use resources::{ResourceCollector, read_resident_bytes};
pub(crate) use traffic::TrafficMetrics;

/// A family of metrics `M` with one label, whose values have type `V`.
type Labeled<M, V = &'static str> = Family<[(&'static str, V); 1], M>;

fn register_metric<M: Metric + Clone>(
    registry: &mut Registry,
    name: &str,
    help: &str,
    metric: M,
) -> M {
    registry.register(name, help, metric.clone());
    metric
}

fn register_default<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    register_metric(registry, name, help, M::default())
}

/// Returns the value of `series` in the encoded `registry`.
#[cfg(test)]
fn find_sample(registry: &Registry, series: &str) -> Option<f64> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).unwrap();
    text.lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok())
}
