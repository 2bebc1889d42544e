//! Passes the batches of one height on to all replicas of their destination.
//!
//! As soon as a producer has built its chunk, it sends each batch to one replica: the destination's
//! next producer, which needs it first. That replica multicasts the batches of many sources together.
//! This takes up to three hops, while the chunk needs at least eight to become final. A message
//! from each source to each replica would be an order of magnitude more messages.

use std::time::Duration;

use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{Feature, PeerId, ReceiptDelivery, ShardId};

use crate::MulticastContent;
use crate::context::Context;

/// A batch waits for those of other sources for the one-way delay to the farthest region, within these
/// bounds. They arrive that far apart, and its chunk needs several such delays to become final.
const DELAY_BOUNDS_MS: [u32; 2] = [20, 50];
/// Batches wait no longer once they have this size.
const MAX_WAITING_BYTES: usize = 256 << 10;

pub(super) struct BatchForwarder {
    shard: ShardId,
    deliveries: Vec<ReceiptDelivery>,
    byte_count: usize,
    deadline: Duration,
}

impl BatchForwarder {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, deliveries: Vec::new(), byte_count: 0, deadline: Duration::ZERO }
    }

    /// Queues the unverified `delivery` if `from` is its producer and this node its forwarder.
    pub fn handle_delivery(&mut self, context: &Context, from: PeerId, delivery: &ReceiptDelivery) {
        let (chain, id) = (&context.chain, delivery.id);
        if chain.head.rules().has(Feature::CreditOverlay)
            && chain.is_upcoming_producer(from, id.source, id.height)
            && chain.validator_id()
                == Some(chain.head.predict_chunk_producer(self.shard, id.height.next()))
        {
            self.push_delivery(context, delivery);
        }
    }

    fn push_delivery(&mut self, context: &Context, delivery: &ReceiptDelivery) {
        if self.deliveries.is_empty() {
            let [min_delay, max_delay] =
                DELAY_BOUNDS_MS.map(|bound_ms| context.timers.scale_ms(bound_ms));
            let delay = context.peers.reachability.find_longest_round_trip() / 2;
            self.deadline = context.timers.now() + delay.clamp(min_delay, max_delay);
        }
        self.byte_count += count_encoded_bytes(delivery);
        self.deliveries.push(delivery.clone());
    }

    pub fn poll(&mut self, context: &mut Context) {
        let is_full = self.byte_count >= MAX_WAITING_BYTES
            || self.deliveries.len() + 1 >= context.chain.spec.shard_count().into();
        if self.deliveries.is_empty()
            || (!is_full && context.timers.poll_deadline(self.deadline).is_pending())
        {
            return;
        }
        let Self { deliveries, .. } = std::mem::replace(self, Self::new(self.shard));
        if context.chain.validator_id().is_some() {
            context.send_multicast(self.shard, MulticastContent::Receipts(deliveries));
        }
    }
}
