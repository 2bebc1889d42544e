//! The messages that the protocol sends, by kind and by whether they leave the region.

use std::sync::Arc;

use basalt_protocol::Message;
use basalt_types::{ChainSpec, PeerId, ValidatorId};
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;

use super::register_default;

type TrafficCounters = Family<[(&'static str, &'static str); 2], Counter>;

pub(crate) struct TrafficMetrics {
    spec: Arc<ChainSpec>,
    /// `None` for an observer.
    own_id: Option<ValidatorId>,
    messages: TrafficCounters,
    bytes: TrafficCounters,
}

impl TrafficMetrics {
    pub fn register(
        registry: &mut Registry,
        spec: Arc<ChainSpec>,
        own_id: Option<ValidatorId>,
    ) -> Self {
        Self {
            spec,
            own_id,
            messages: register_default(
                registry,
                "sent_messages",
                "Messages, counted per recipient",
            ),
            bytes: register_default(registry, "sent_message_bytes", "Their encoded size"),
        }
    }

    pub fn record_message(&self, message: &Message, byte_count: usize, recipients: &[PeerId]) {
        let validators = self.spec.get_latest_validators();
        let find_region = |id: Option<ValidatorId>| Some(&validators.get_validator(id?).region);
        let is_remote = |&&peer: &&PeerId| {
            let regions =
                find_region(self.own_id).zip(find_region(validators.find_validator(peer)));
            regions.is_some_and(|(own_region, region)| own_region != region)
        };
        let remote_count = recipients.iter().filter(is_remote).count();
        for (region, count) in [("other", remote_count), ("same", recipients.len() - remote_count)]
        {
            if count > 0 {
                let labels = [("kind", message.get_kind()), ("destination_region", region)];
                self.messages.get_or_create(&labels).inc_by(count as u64);
                self.bytes.get_or_create(&labels).inc_by((count * byte_count) as u64);
            }
        }
    }
}
