//! Forged batches that an honest forwarder passes on, because it cannot verify them yet.

use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{BatchId, Hash, Height, ProtocolVersion, ReceiptDelivery, ShardId, ValidatorId};

use super::fixture::{HEIGHT, TestNode};
use crate::chunk::MAX_PUSHED_BATCH_BYTES;
use crate::{Action, Message};

const DESTINATION: ShardId = ShardId(0);
const SHARD_COUNT: u16 = 32;

/// The two replicas of [`DESTINATION`].
struct Destination {
    head: ChainHead,
    forwarder: TestNode,
    replica: TestNode,
}

impl Destination {
    fn open() -> Self {
        let config =
            TestConfig { shard_count: SHARD_COUNT, accounts_per_shard: 1, ..TestConfig::default() };
        let ledger = TestLedger::from_version(&config, ProtocolVersion::V5);
        let head = ChainHead::from_genesis(ledger.spec().clone());
        let forwarder_id = head.predict_chunk_producer(DESTINATION, HEIGHT.next());
        let replicas = head.placement().get_replicas(DESTINATION);
        let replica_id = *replicas.iter().find(|&&id| id != forwarder_id).unwrap();
        let [forwarder, replica] = [forwarder_id, replica_id]
            .map(|id| TestNode::open_with_ledger(id, ledger.spec().clone(), &ledger));
        Self { head, forwarder, replica }
    }

    /// Sends `delivery` from its source's backup producer if `is_backup`, or else from its producer.
    fn forward_delivery(&mut self, is_backup: bool, delivery: &ReceiptDelivery) {
        let producer = self.head.duties().select_producer(delivery.id.source, is_backup);
        self.forwarder.receive_message(producer, Message::Receipts(vec![delivery.clone()]));
        self.forwarder.advance_time(Duration::from_millis(20));
        for action in self.forwarder.actions.drain(..) {
            if let Action::Send { message: message @ Message::Multicast { .. }, .. } = action {
                self.replica.receive_message(self.forwarder.id, message);
            }
        }
    }

    fn send_to_replica(&mut self, from: ValidatorId, delivery: ReceiptDelivery) {
        self.replica.receive_message(from, Message::Receipts(vec![delivery]));
    }

    fn list_copies(&self, id: BatchId) -> Vec<&ReceiptDelivery> {
        self.replica.node.replicas[&DESTINATION].receipts.iter_unverified(id).collect()
    }
}

fn build_id(source: u16, height: Height) -> BatchId {
    BatchId { height, source: ShardId(source), destination: DESTINATION }
}

/// Returns a delivery whose encoding is at most 31 bytes shorter than `byte_count`.
fn build_delivery(id: BatchId, byte_count: usize) -> ReceiptDelivery {
    let mut delivery = ReceiptDelivery { id, transfers: Vec::new(), proof: Vec::new() };
    let hash_count = (byte_count - count_encoded_bytes(&delivery)) / size_of::<Hash>();
    delivery.proof = vec![Hash::default(); hash_count];
    delivery
}

#[test]
fn forgeries_of_a_backup_producer_do_not_displace_the_batch() {
    let mut destination = Destination::open();
    let id = build_id(1, HEIGHT);
    let [first_forgery, second_forgery, batch] =
        [100, 200, 300].map(|byte_count| build_delivery(id, byte_count));
    destination.forward_delivery(true, &first_forgery);
    destination.forward_delivery(true, &second_forgery);
    destination.forward_delivery(false, &batch);
    assert_eq!(destination.list_copies(id), [&first_forgery, &batch]);
}

#[test]
fn large_forgeries_of_many_producers_do_not_displace_a_small_batch() {
    let mut destination = Destination::open();
    for source in 2..SHARD_COUNT {
        let forgery = build_delivery(build_id(source, HEIGHT), MAX_PUSHED_BATCH_BYTES);
        destination.forward_delivery(true, &forgery);
    }
    assert!(destination.list_copies(build_id(SHARD_COUNT - 1, HEIGHT)).is_empty());
    let batch = build_delivery(build_id(1, HEIGHT), 16 << 10);
    destination.forward_delivery(false, &batch);
    assert_eq!(destination.list_copies(batch.id), [&batch]);
}

#[test]
fn a_peer_stores_two_different_copies_of_a_batch_at_most() {
    let mut destination = Destination::open();
    let id = build_id(1, HEIGHT);
    for byte_count in [100, 100, 200, 200, 300] {
        destination.send_to_replica(destination.forwarder.id, build_delivery(id, byte_count));
    }
    assert_eq!(destination.list_copies(id), [&build_delivery(id, 100), &build_delivery(id, 200)]);
}

#[test]
fn the_unverified_bytes_of_a_peer_are_bounded() {
    for (byte_count, quota) in [(MAX_PUSHED_BATCH_BYTES, 4 << 20), (16 << 10, 8 << 20)] {
        let mut destination = Destination::open();
        let mut total_bytes = 0;
        for height in (1..=20).map(Height) {
            for id in (1..SHARD_COUNT).map(|source| build_id(source, height)) {
                destination
                    .send_to_replica(destination.forwarder.id, build_delivery(id, byte_count));
                let copies = destination.list_copies(id).into_iter();
                total_bytes += copies.map(count_encoded_bytes).sum::<usize>();
            }
        }
        assert!((quota..quota + byte_count).contains(&total_bytes), "total_bytes={total_bytes}");
    }
}
