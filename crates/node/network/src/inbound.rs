//! The fair queue of received messages.
//!
//! Delivery rotates over priorities, and within each over peers. The sender chooses the priority,
//! so a strict order would let one peer starve all lower priorities. A connection whose peer is
//! over its limit is not read, which propagates backpressure to the sender.

use std::{
    collections::VecDeque,
    task::{Context, Poll, Waker},
};

use basalt_types::PeerId;
use bytes::Bytes;

use crate::config::{MESSAGE_OVERHEAD_BYTES, PRIORITY_COUNT, Priority};
use crate::peer_map::PeerMap;

/// Undelivered bytes of one peer at which reading from it pauses.
const MAX_PEER_BYTES: usize = 1 << 20;
/// Undelivered bytes at which reading pauses for every peer that has an undelivered message.
const MAX_TOTAL_BYTES: usize = 32 << 20;

/// A message from an authenticated peer.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct InboundMessage {
    pub from: PeerId,
    pub priority: Priority,
    pub payload: Bytes,
}

#[derive(Clone, Default)]
struct PeerMessages {
    payloads: [VecDeque<Bytes>; PRIORITY_COUNT],
    byte_count: usize,
    paused_readers: Vec<Waker>,
}

impl PeerMessages {
    fn has_capacity(&self, total_bytes: usize) -> bool {
        self.byte_count == 0 || (self.byte_count < MAX_PEER_BYTES && total_bytes < MAX_TOTAL_BYTES)
    }
}

#[derive(Default)]
pub(crate) struct InboundQueue {
    peers: PeerMap<PeerMessages>,
    /// For each priority, the peers that have a message, in delivery order.
    ready_peers: [VecDeque<PeerId>; PRIORITY_COUNT],
    next_priority_index: usize,
    total_bytes: usize,
}

impl InboundQueue {
    #[cfg(test)]
    pub fn new(peers: &[PeerId]) -> Self {
        let mut queue = Self::default();
        peers.iter().for_each(|&peer| queue.add_peer(peer));
        queue
    }

    pub fn add_peer(&mut self, peer: PeerId) {
        self.peers.push(peer, PeerMessages::default());
    }

    /// Is ready when the connection to `peer` may be read.
    pub fn poll_capacity(&mut self, peer: PeerId, context: &Context<'_>) -> Poll<()> {
        let messages = &mut self.peers[peer];
        if messages.has_capacity(self.total_bytes) {
            return Poll::Ready(());
        }
        if !messages.paused_readers.iter().any(|reader| reader.will_wake(context.waker())) {
            // Only the newest connection has live readers, at most one per priority.
            if messages.paused_readers.len() == PRIORITY_COUNT {
                messages.paused_readers.remove(0);
            }
            messages.paused_readers.push(context.waker().clone());
        }
        Poll::Pending
    }

    pub fn push(&mut self, InboundMessage { from, priority, payload }: InboundMessage) {
        let messages = &mut self.peers[from];
        messages.byte_count += payload.len() + MESSAGE_OVERHEAD_BYTES;
        self.total_bytes += payload.len() + MESSAGE_OVERHEAD_BYTES;
        let payloads = &mut messages.payloads[priority as usize];
        if payloads.is_empty() {
            self.ready_peers[priority as usize].push_back(from);
        }
        payloads.push_back(payload);
    }

    pub fn pop(&mut self) -> Option<InboundMessage> {
        let (index, from) = (0..PRIORITY_COUNT).find_map(|offset| {
            let index = (self.next_priority_index + offset) % PRIORITY_COUNT;
            Some((index, self.ready_peers[index].pop_front()?))
        })?;
        self.next_priority_index = index + 1;
        let messages = &mut self.peers[from];
        let payload = messages.payloads[index].pop_front().expect("a ready peer has a message");
        if !messages.payloads[index].is_empty() {
            self.ready_peers[index].push_back(from);
        }
        messages.byte_count -= payload.len() + MESSAGE_OVERHEAD_BYTES;
        self.total_bytes -= payload.len() + MESSAGE_OVERHEAD_BYTES;
        if messages.has_capacity(self.total_bytes) {
            messages.paused_readers.drain(..).for_each(Waker::wake);
        }
        Some(InboundMessage { from, priority: Priority::ALL[index], payload })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_message(peer: u16, priority: Priority, byte_count: usize) -> InboundMessage {
        InboundMessage { from: PeerId(peer), priority, payload: vec![0; byte_count].into() }
    }

    fn list_readable_peers(queue: &mut InboundQueue) -> Vec<u16> {
        let context = Context::from_waker(Waker::noop());
        (0..3).filter(|&peer| queue.poll_capacity(PeerId(peer), &context).is_ready()).collect()
    }

    #[test]
    fn rotates_over_priorities_and_peers() {
        let mut queue = InboundQueue::new(&[0, 1, 2].map(PeerId));
        (0..3).for_each(|_| queue.push(build_message(0, Priority::Consensus, 1)));
        queue.push(build_message(1, Priority::Consensus, 1));
        queue.push(build_message(2, Priority::Sync, 1));
        let senders: Vec<u16> = std::iter::from_fn(|| Some(queue.pop()?.from.0)).collect();
        assert_eq!(senders, [0, 2, 1, 0, 0]);
    }

    #[test]
    fn pauses_only_peers_with_undelivered_messages() {
        let mut queue = InboundQueue::new(&[0, 1, 2].map(PeerId));
        queue.push(build_message(0, Priority::Sync, MAX_PEER_BYTES));
        queue.push(build_message(1, Priority::Sync, 1));
        assert_eq!(list_readable_peers(&mut queue), [1, 2]);
        queue.push(build_message(0, Priority::Sync, MAX_TOTAL_BYTES));
        assert_eq!(list_readable_peers(&mut queue), [2]);
        while queue.pop().is_some() {}
        assert_eq!(list_readable_peers(&mut queue), [0, 1, 2]);
    }
}
