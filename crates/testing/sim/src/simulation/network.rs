//! Message transit: uplink queues, delays between regions, loss, duplication and partitions.

use std::hash::Hash;
use std::rc::Rc;
use std::time::Duration;

use basalt_protocol::{MAX_MESSAGE_BYTES, Message, Priority};
use basalt_types::PeerId;
use basalt_types::encoding::encode;
use rand::RngExt;

use super::Simulation;
use super::machine::ProcessEvent;
use crate::MAX_REGION_COUNT;
use crate::adversary::Envelope;

const ROUND_TRIPS_MS: [[u64; MAX_REGION_COUNT]; MAX_REGION_COUNT] =
    [[1, 70, 110, 60], [70, 1, 160, 130], [110, 160, 1, 160], [60, 130, 160, 1]];
const FRAME_OVERHEAD_BYTES: u64 = 80;

/// A machine's outgoing link, on which a message delays those of equal and lower priority.
pub(super) struct Uplink {
    region_index: usize,
    busy_until: [Duration; Priority::Sync as usize + 1],
}

impl Uplink {
    pub fn new(region_index: usize) -> Self {
        Self { region_index, busy_until: Default::default() }
    }

    /// Rescales the queued transmission time after the bandwidth was divided by `ratio`.
    pub fn scale_backlog(&mut self, now: Duration, ratio: f64) {
        self.busy_until = self.busy_until.map(|time| now + time.saturating_sub(now).mul_f64(ratio));
    }

    /// Returns when a transmission of `duration` ends.
    fn reserve_time(&mut self, now: Duration, priority: Priority, duration: Duration) -> Duration {
        for busy_until in &mut self.busy_until[priority as usize..] {
            *busy_until = now.max(*busy_until) + duration;
        }
        self.busy_until[priority as usize]
    }
}

impl Simulation {
    pub(super) fn send_message(&mut self, envelope: Envelope, expires_at: Duration) {
        let Envelope { from, recipients, message } = envelope;
        let (bytes, priority) = (encode(&message), message.get_priority());
        assert!(bytes.len() <= MAX_MESSAGE_BYTES, "node {from} sent {} bytes", bytes.len());
        (self.now, from, &recipients, &bytes).hash(&mut self.trace_hasher);
        tracing::trace!(
            "{:.3?} {from} -> {recipients:?}: {:.200}",
            self.now,
            format!("{message:?}")
        );

        let byte_count = bytes.len() as u64 + FRAME_OVERHEAD_BYTES;
        let bytes_per_second = self.machines[from.as_index()].conditions.bytes_per_second;
        let duration = Duration::from_nanos(byte_count * 1_000_000_000 / bytes_per_second);
        self.counters.add("network.bytes", byte_count * recipients.len() as u64);
        let message = Rc::new(message);
        for to in recipients {
            let uplink = &mut self.machines[from.as_index()].uplink;
            if uplink.busy_until[priority as usize].max(self.now) > expires_at {
                return;
            }
            let sent_at = uplink.reserve_time(self.now, priority, duration);
            let Some(interceptor) = &mut self.interceptor else {
                self.propagate_message(from, to, sent_at, &message);
                continue;
            };
            for (delay, replacement) in interceptor(from, to, &message) {
                self.propagate_message(from, to, sent_at + delay, &Rc::new(replacement));
            }
        }
    }

    fn propagate_message(
        &mut self,
        from: PeerId,
        to: PeerId,
        sent_at: Duration,
        message: &Rc<Message>,
    ) {
        let [sender, recipient] = [from, to].map(|node| &self.machines[node.as_index()]);
        let probability =
            sender.conditions.loss_probability.max(recipient.conditions.loss_probability);
        if self.active_faults.values().any(|fault| fault.blocks_link(from, to))
            || self.rng.random_bool(probability)
        {
            return;
        }
        let max_delay = sender.conditions.max_delay.max(recipient.conditions.max_delay);
        let round_trip_ms =
            ROUND_TRIPS_MS[sender.uplink.region_index][recipient.uplink.region_index];
        if self.is_honest(from) && !self.is_honest(to) {
            self.adversary.observe_message(self.checker.head(), from, message);
        }
        for _ in 0..1 + u8::from(self.rng.random_bool(probability)) {
            let delay =
                Duration::from_millis(round_trip_ms) / 2 + max_delay.mul_f64(self.rng.random());
            let event = ProcessEvent::Message { from, message: message.clone() };
            self.schedule_event(sent_at + delay, self.resolve_recipient(from, to), event);
        }
    }
}
