//! Metrics of the HTTP API.

use prometheus_client::metrics::{
    counter::Counter, family::Family, gauge::Gauge, histogram::Histogram,
};
use prometheus_client::registry::Registry;

type Label = [(&'static str, &'static str); 1];
type RouteLabel = [(&'static str, String); 1];

pub(crate) struct Metrics {
    pub request_seconds: Family<RouteLabel, Histogram>,
    pub problems: Family<Label, Counter>,
    pub peer_queries: Family<Label, Counter>,
    /// Set at each scrape.
    pub unreachable_validators: Gauge,
    evictions: Family<Label, Counter>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            request_seconds: Family::new_with_constructor(|| {
                Histogram::new([0.001, 0.005, 0.025, 0.1, 0.25, 1.0, 2.0, 3.0, 10.0])
            }),
            evictions: Family::default(),
            problems: Family::default(),
            peer_queries: Family::default(),
            unreachable_validators: Gauge::default(),
        }
    }
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let help = "Time from an HTTP request to its response, requested waits included";
        registry.register("api_request_seconds", help, self.request_seconds.clone());
        registry.register("api_problems", "HTTP error responses", self.problems.clone());
        let help = "Queries routed to replicas on other nodes";
        registry.register("api_peer_queries", help, self.peer_queries.clone());
        let help = "Connections closed to free a resource for another request";
        registry.register("api_evictions", help, self.evictions.clone());
        let help = "Other validators without a connection or, during a halt, an answer";
        registry.register("unreachable_validators", help, self.unreachable_validators.clone());
    }

    pub fn get_eviction_counter(&self, resource: &'static str) -> Counter {
        self.evictions.get_or_create(&[("resource", resource)]).clone()
    }
}
