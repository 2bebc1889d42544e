//! Prometheus metrics of the mesh.

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

use crate::config::{PRIORITY_COUNT, Priority};

type CounterFamily<const N: usize> = Family<[(&'static str, &'static str); N], Counter>;

/// One counter per priority, resolved once so that counting a message takes no lock.
struct PriorityCounters {
    family: CounterFamily<1>,
    counters: [Counter; PRIORITY_COUNT],
}

impl Default for PriorityCounters {
    fn default() -> Self {
        let family = CounterFamily::default();
        let counters = Priority::ALL
            .map(|priority| family.get_or_create_owned(&[("priority", priority.as_label())]));
        Self { family, counters }
    }
}

/// The traffic in one direction.
#[derive(Default)]
pub(crate) struct TrafficMetrics {
    messages: PriorityCounters,
    bytes: PriorityCounters,
}

impl TrafficMetrics {
    pub fn record_message(&self, priority: Priority, byte_count: usize) {
        self.messages.counters[priority as usize].inc();
        self.bytes.counters[priority as usize].inc_by(byte_count as u64);
    }
}

#[derive(Default)]
pub(crate) struct NetworkMetrics {
    pub sent: TrafficMetrics,
    pub received: TrafficMetrics,
    pub connected_peers: Gauge,
    pub dials: Counter,
    pub quic_sent_packets: Counter,
    pub quic_lost_packets: Counter,
    pub quic_repair_packets: Counter,
    pub quic_restored_packets: Counter,
    pub quic_slowdowns: Counter,
    pub quic_host_overflows: Counter,
    pub quic_resumptions: Counter,
    pub cross_region_bytes: Counter,
    pub handshake_failures: Counter,
    pub disconnections: CounterFamily<1>,
    pub limited_handshakes: Counter,
    pub limited_inputs: Counter,
    dropped_messages: CounterFamily<2>,
}

impl NetworkMetrics {
    pub fn record_drop(&self, priority: Priority, cause: &'static str) {
        let labels = [("priority", priority.as_label()), ("cause", cause)];
        self.dropped_messages.get_or_create(&labels).inc();
    }

    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("network");
        for (name, help, family) in [
            ("sent_messages", "Messages sent", &self.sent.messages.family),
            ("sent_bytes", "Payload bytes sent", &self.sent.bytes.family),
            ("received_messages", "Messages received", &self.received.messages.family),
            ("received_bytes", "Payload bytes received", &self.received.bytes.family),
            (
                "disconnections",
                "Established connections that ended: closed, timeout (4 to 6 s without an \
                 acknowledgement), replaced, malformed, lossy (almost all data was lost) or evicted \
                 (too much buffered data)",
                &self.disconnections,
            ),
        ] {
            registry.register(name, help, family.clone());
        }
        let help = "Unsent messages. The cause is usually expired while a peer is down";
        registry.register("dropped_messages", help, self.dropped_messages.clone());
        let help = "Connected validators and observers";
        registry.register("connected_peers", help, self.connected_peers.clone());
        for (name, help, counter) in [
            ("dials", "Outbound connection attempts", &self.dials),
            ("handshake_failures", "Failed TLS handshakes", &self.handshake_failures),
            (
                "limited_handshakes",
                "Inbound handshakes refused by the rate limit of a peer or an address",
                &self.limited_handshakes,
            ),
            (
                "limited_inputs",
                "Datagrams dropped and TCP reads delayed by the rate limit of a peer",
                &self.limited_inputs,
            ),
            (
                "cross_region_bytes",
                "IP bytes sent to other regions, without failed dials. Over TCP, headers are \
                 estimated and retransmissions are excluded",
                &self.cross_region_bytes,
            ),
            ("quic_sent_packets", "QUIC packets sent", &self.quic_sent_packets),
            ("quic_lost_packets", "QUIC packets lost", &self.quic_lost_packets),
            ("quic_repair_packets", "Repair packets sent", &self.quic_repair_packets),
            ("quic_restored_packets", "Lost packets restored", &self.quic_restored_packets),
            ("quic_slowdowns", "Reductions of a pacing rate", &self.quic_slowdowns),
            ("quic_host_overflows", "Transmit queue overflows found", &self.quic_host_overflows),
            ("quic_resumptions", "Reconnections without a handshake", &self.quic_resumptions),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
