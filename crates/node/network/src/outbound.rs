//! Bounded priority queues of unsent messages.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::Waker,
    time::Instant,
};

use bytes::Bytes;

use crate::{
    config::{MESSAGE_OVERHEAD_BYTES, PRIORITY_COUNT, Priority},
    frame::{FRAGMENT_BYTES, HEADER_BYTES, Header},
    metrics::NetworkMetrics,
};

/// Backlog of one peer at one priority. Above it, a new message displaces the oldest ones.
const MAX_PEER_BACKLOG_BYTES: usize = 8 << 20;
/// Memory of all queued messages of one priority. At the limit, the largest backlogs are discarded.
const MAX_TOTAL_BYTES: usize = 96 << 20;
/// Discarding continues down to this usage, so that it is rare.
const TARGET_TOTAL_BYTES: usize = MAX_TOTAL_BYTES / 8 * 7;
/// Size at which a write takes no further fragment, by priority. Nothing overtakes encrypted data,
/// so bulk traffic uses short writes.
const WRITE_THRESHOLD_BYTES: [usize; PRIORITY_COUNT] = [112 << 10, 112 << 10, 40 << 10, 40 << 10];

/// Accounts for the memory of queued messages. A multicast payload counts once.
#[derive(Default)]
pub(crate) struct OutboundBudget {
    used_bytes: [Arc<AtomicUsize>; PRIORITY_COUNT],
}

impl OutboundBudget {
    pub fn is_exhausted(&self, priority: Priority) -> bool {
        self.used_bytes[priority as usize].load(Ordering::Relaxed) >= MAX_TOTAL_BYTES
    }

    pub fn has_slack(&self, priority: Priority) -> bool {
        self.used_bytes[priority as usize].load(Ordering::Relaxed) <= TARGET_TOTAL_BYTES
    }

    /// Returns `None` if the messages of this priority already occupy `MAX_TOTAL_BYTES`.
    pub fn allocate_message(
        &self,
        header: Header,
        payload: Bytes,
        expires_at: Instant,
    ) -> Option<Arc<OutboundMessage>> {
        let used_bytes = &self.used_bytes[header.priority as usize];
        if self.is_exhausted(header.priority) {
            return None;
        }
        let message = OutboundMessage {
            priority: header.priority,
            header: header.encode(),
            payload,
            expires_at,
            budget_used_bytes: used_bytes.clone(),
        };
        used_bytes.fetch_add(message.count_charged_bytes(), Ordering::Relaxed);
        Some(Arc::new(message))
    }
}

/// A message shared by the queues of all its recipients.
pub(crate) struct OutboundMessage {
    priority: Priority,
    header: [u8; HEADER_BYTES],
    payload: Bytes,
    expires_at: Instant,
    budget_used_bytes: Arc<AtomicUsize>,
}

impl OutboundMessage {
    fn count_charged_bytes(&self) -> usize {
        self.payload.len() + MESSAGE_OVERHEAD_BYTES
    }
}

impl Drop for OutboundMessage {
    fn drop(&mut self) {
        self.budget_used_bytes.fetch_sub(self.count_charged_bytes(), Ordering::Relaxed);
    }
}

pub(crate) struct Fragment {
    message: Arc<OutboundMessage>,
    range: Range<usize>,
}

impl Fragment {
    fn new(message: Arc<OutboundMessage>, offset: usize) -> Self {
        Self { range: offset..message.payload.len().min(offset + FRAGMENT_BYTES), message }
    }

    pub fn as_slices(&self) -> [&[u8]; 2] {
        [&self.message.header, &self.message.payload[self.range.clone()]]
    }

    /// Returns the second of [`Self::as_slices`], without a copy.
    pub fn share_payload(&self) -> Bytes {
        self.message.payload.slice(self.range.clone())
    }
}

/// The unsent messages of one peer and priority.
#[derive(Default)]
struct Backlog {
    messages: VecDeque<Arc<OutboundMessage>>,
    byte_count: usize,
    /// The next fragment of a partly sent message, which is completed even if it expires.
    continuation: Option<Fragment>,
    writer: Option<Waker>,
}

impl Backlog {
    fn register_writer(&mut self, writer: &Waker) {
        self.writer.get_or_insert_with(|| writer.clone()).clone_from(writer);
    }

    /// Omits a first message that exceeds the limit by itself, or any later one would displace it.
    fn count_displaceable_bytes(&self) -> usize {
        let first_bytes = self.messages.front().map(|first| first.count_charged_bytes());
        self.byte_count - first_bytes.filter(|&bytes| bytes > MAX_PEER_BACKLOG_BYTES).unwrap_or(0)
    }

    fn pop_message(&mut self) -> Option<Arc<OutboundMessage>> {
        let message = self.messages.pop_front()?;
        self.byte_count -= message.count_charged_bytes();
        Some(message)
    }

    fn drop_expired_prefix(&mut self, now: Instant, metrics: &NetworkMetrics) {
        while let Some(message) = self.messages.front().filter(|first| first.expires_at <= now) {
            metrics.record_drop(message.priority, "expired");
            self.pop_message();
        }
    }

    fn pop_fragment(&mut self, now: Instant, metrics: &NetworkMetrics) -> Option<Fragment> {
        self.drop_expired_prefix(now, metrics);
        let fragment = match self.continuation.take() {
            Some(fragment) => fragment,
            None => Fragment::new(self.pop_message()?, 0),
        };
        let message = &fragment.message;
        if fragment.range.end < message.payload.len() {
            self.continuation = Some(Fragment::new(message.clone(), fragment.range.end));
        } else {
            metrics.sent.record_message(message.priority, message.payload.len());
        }
        Some(fragment)
    }
}

/// The unsent messages of one peer. They outlive a connection.
#[derive(Default)]
pub(crate) struct OutboundQueue {
    backlogs: [Backlog; PRIORITY_COUNT],
}

impl OutboundQueue {
    /// Appends `message`. The caller wakes the returned writer after it releases the queue's lock.
    #[must_use]
    pub fn push(
        &mut self,
        message: Arc<OutboundMessage>,
        now: Instant,
        metrics: &NetworkMetrics,
    ) -> Option<Waker> {
        let backlog = &mut self.backlogs[message.priority as usize];
        backlog.drop_expired_prefix(now, metrics);
        while backlog.count_displaceable_bytes() > MAX_PEER_BACKLOG_BYTES {
            backlog.pop_message();
            metrics.record_drop(message.priority, "peer_queue_full");
        }
        backlog.byte_count += message.count_charged_bytes();
        backlog.messages.push_back(message);
        backlog.writer.take()
    }

    /// Removes the fragments of the next write. It takes no further one from `threshold_bytes`. If
    /// `priorities` have none, the next push at one of them wakes `writer`.
    pub fn take_fragments(
        &mut self,
        priorities: &[Priority],
        threshold_bytes: usize,
        writer: &Waker,
        now: Instant,
        metrics: &NetworkMetrics,
    ) -> Vec<Fragment> {
        let (mut fragments, mut byte_count) = (Vec::new(), 0);
        for &priority in priorities {
            let backlog = &mut self.backlogs[priority as usize];
            while byte_count < threshold_bytes.min(WRITE_THRESHOLD_BYTES[priority as usize])
                && let Some(fragment) = backlog.pop_fragment(now, metrics)
            {
                byte_count += HEADER_BYTES + fragment.range.len();
                fragments.push(fragment);
            }
        }
        if fragments.is_empty() {
            for &priority in priorities {
                self.backlogs[priority as usize].register_writer(writer);
            }
        }
        fragments
    }

    /// Returns whether `priority` has a fragment. If not, the next push at it wakes `writer`.
    pub fn has_fragment(&mut self, priority: Priority, writer: &Waker) -> bool {
        let backlog = &mut self.backlogs[priority as usize];
        let is_empty = backlog.continuation.is_none() && backlog.messages.is_empty();
        if is_empty {
            backlog.register_writer(writer);
        }
        !is_empty
    }

    /// Returns the memory that the messages of `priority` hold, including a partly sent one.
    pub fn count_bytes(&self, priority: Priority) -> usize {
        let backlog = &self.backlogs[priority as usize];
        let partial = backlog.continuation.as_ref();
        backlog.byte_count + partial.map_or(0, |fragment| fragment.message.count_charged_bytes())
    }

    /// Drops the unsent messages of `priority`. Returns whether a partly sent message has expired,
    /// which only the end of the connection can release.
    pub fn discard_backlog(
        &mut self,
        priority: Priority,
        now: Instant,
        metrics: &NetworkMetrics,
    ) -> bool {
        let backlog = &mut self.backlogs[priority as usize];
        while backlog.pop_message().is_some() {
            metrics.record_drop(priority, "total_queue_full");
        }
        backlog.continuation.as_ref().is_some_and(|fragment| fragment.message.expires_at <= now)
    }

    /// Drops expired and partly sent messages. Call it only while the peer has no connection.
    pub fn drop_unsendable(&mut self, now: Instant, metrics: &NetworkMetrics) {
        self.backlogs.iter_mut().for_each(|backlog| backlog.continuation = None);
        self.drop_expired(now, metrics);
    }

    pub fn drop_expired(&mut self, now: Instant, metrics: &NetworkMetrics) {
        self.backlogs.iter_mut().for_each(|backlog| backlog.drop_expired_prefix(now, metrics));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::frame::FrameKind;

    const LIFETIME: Duration = Duration::from_secs(1);

    struct Fixture {
        budget: OutboundBudget,
        queue: OutboundQueue,
        metrics: NetworkMetrics,
        now: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            let (budget, queue, metrics) = Default::default();
            Self { budget, queue, metrics, now: Instant::now() }
        }

        fn allocate(&self, priority: Priority, payload: Vec<u8>) -> Option<Arc<OutboundMessage>> {
            let header = Header::new(priority, FrameKind::Message, 0, &payload);
            self.budget.allocate_message(header, payload.into(), self.now + LIFETIME)
        }

        fn push(&mut self, priority: Priority, tag: u8, byte_count: usize) {
            let message = self.allocate(priority, vec![tag; byte_count]).unwrap();
            let _ = self.queue.push(message, self.now, &self.metrics);
        }

        fn take_tags(&mut self) -> Vec<u8> {
            let fragments = self.queue.take_fragments(
                &Priority::ALL,
                usize::MAX,
                Waker::noop(),
                self.now,
                &self.metrics,
            );
            fragments.iter().map(|fragment| fragment.as_slices()[1][0]).collect()
        }
    }

    #[test]
    fn sends_vote_between_fragments_of_bulk_message() {
        let mut fixture = Fixture::new();
        fixture.push(Priority::Sync, 1, 5 * FRAGMENT_BYTES);
        assert_eq!(fixture.take_tags(), [1, 1, 1]);
        fixture.push(Priority::Witness, 2, 200);
        fixture.push(Priority::Consensus, 3, 200);
        assert_eq!(fixture.take_tags(), [3, 2, 1, 1]);
    }

    #[test]
    fn sends_witness_part_in_one_write() {
        let mut fixture = Fixture::new();
        fixture.push(Priority::Witness, 1, 100_000);
        assert_eq!(fixture.take_tags().len(), 100_000usize.div_ceil(FRAGMENT_BYTES));
    }

    #[test]
    fn drops_expired_message_unless_partly_sent() {
        let mut fixture = Fixture::new();
        fixture.push(Priority::Sync, 1, 4 * FRAGMENT_BYTES);
        fixture.push(Priority::Sync, 2, 1);
        fixture.take_tags();
        fixture.now += LIFETIME;
        assert_eq!(fixture.take_tags(), [1]);
    }

    #[test]
    fn displaces_oldest_message_above_peer_limit() {
        let mut fixture = Fixture::new();
        (1..=3).for_each(|tag| fixture.push(Priority::Sync, tag, MAX_PEER_BACKLOG_BYTES / 2));
        assert_eq!(fixture.take_tags(), [2, 2, 2]);
    }

    #[test]
    fn discards_backlog_and_reports_partly_sent_message_once_it_expires() {
        let mut fixture = Fixture::new();
        (1..=2).for_each(|tag| fixture.push(Priority::Sync, tag, 4 * FRAGMENT_BYTES));
        fixture.take_tags();
        let Fixture { queue, metrics, now, .. } = &mut fixture;
        let results =
            [*now, *now + LIFETIME].map(|now| queue.discard_backlog(Priority::Sync, now, metrics));
        assert_eq!(results, [false, true]);
        assert_eq!(fixture.take_tags(), [1]);
    }

    #[test]
    fn applies_total_limit_per_priority() {
        let fixture = Fixture::new();
        let message = fixture.allocate(Priority::Sync, vec![0; MAX_TOTAL_BYTES]);
        assert!(fixture.allocate(Priority::Sync, vec![0]).is_none());
        assert!(fixture.allocate(Priority::Consensus, vec![0]).is_some());
        drop(message);
        assert!(fixture.allocate(Priority::Sync, vec![0]).is_some());
    }
}
