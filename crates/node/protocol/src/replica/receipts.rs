//! The credit batches of a shard's inbox.
//!
//! Balances include them from the block of their debits on, so every replica needs them by then.
//! They usually arrive before that block (see [`super::batch_forwarder`]), and are kept unverified
//! until a proposal or a block has their chunk's `receipts_root`. [`super::batch_requests`] fetches
//! the others.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_runtime::VerifiedBatch;
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    BatchId, Block, ChunkHeader, CountedBatch, Credit, Feature, Hash, Height, PeerId,
    ReceiptDelivery, ShardId, Transaction, ValidatorId,
};

use super::batch_requests::BatchRequests;
use crate::chunk::MAX_PUSHED_BATCH_BYTES;
use crate::context::height_context::HeightContext;
use crate::{Event, context::Context};

/// Further unverified batches of a peer are dropped while its earlier ones have this size.
const MAX_UNVERIFIED_BYTES_PER_PEER: usize = 4 << 20;
/// Batches up to this size have twice that quota. A forwarder cannot verify what it passes on, so
/// 16 forgeries of [`MAX_PUSHED_BATCH_BYTES`] would otherwise exclude all of its later batches.
const MAX_SMALL_BATCH_BYTES: usize = 16 << 10;
/// A batch that has left the inbox stays this long, for the chunk that applies it.
const APPLIED_RETENTION_BLOCKS: u64 = 32;
/// A replica that lags keeps the batches that the others forward for this many blocks above its head.
const MAX_LEAD_BLOCKS: u64 = 32;

pub(crate) struct ReceiptPool {
    shard: ShardId,
    /// The inbox at the head, with the `receipts_root` of each batch's chunk.
    inbox: BTreeMap<BatchId, Hash>,
    verified: BTreeMap<BatchId, Arc<VerifiedBatch>>,
    /// The batches that the latest proposal adds to the inbox, each with its `receipts_root`.
    proposed: BTreeMap<BatchId, (Hash, Option<Arc<VerifiedBatch>>)>,
    /// Batches of chunks that are not finalized yet, with their sizes, by id, sender and whether
    /// it is that sender's second copy. A forwarder sends one of the producer and one of its backup.
    unverified: BTreeMap<(BatchId, PeerId, bool), (ReceiptDelivery, usize)>,
    unverified_bytes: BTreeMap<PeerId, usize>,
    requests: BatchRequests,
    /// The height of the shard's latest chunk.
    chunk_height: Height,
    /// The counted batches after that chunk, until all have arrived.
    counted: Option<Vec<CountedBatch>>,
}

/// Returns whether no later block can include the chunk that emits the batch with `id`.
fn is_decided(chain: &HeightContext, id: BatchId) -> bool {
    id.height <= chain.head.ledger().shards()[id.source.as_index()].last_chunk.height
        || !chain.head.is_includable_later(id.height)
}

impl ReceiptPool {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            inbox: BTreeMap::new(),
            verified: BTreeMap::new(),
            proposed: BTreeMap::new(),
            unverified: BTreeMap::new(),
            unverified_bytes: BTreeMap::new(),
            requests: BatchRequests::new(shard),
            chunk_height: Height(0),
            counted: None,
        }
    }

    /// Returns the available batches of the inbox, oldest first. With the pending `chunk`, it is the
    /// inbox after that chunk and the latest proposal.
    pub(super) fn list_batches(&self, chunk: Option<&ChunkHeader>) -> Vec<Arc<VerifiedBatch>> {
        let inbox =
            self.inbox.keys().filter(|&&id| chunk.is_none_or(|one| !one.covers_inbox_batch(id)));
        let proposed = self.proposed.values().filter_map(|(_, batch)| chunk.and(batch.as_ref()));
        inbox.filter_map(|id| self.verified.get(id)).chain(proposed).cloned().collect()
    }

    /// Returns whether a proposal adds to the inbox.
    pub(super) fn has_proposed_batches(&self) -> bool {
        !self.proposed.is_empty()
    }

    /// Returns the unverified batches that their producers have sent for the current height, without
    /// those above twice the median size. A forged one then costs about as much as a real one. A proposal
    /// replaces them.
    pub(super) fn list_announced_deliveries(&self, chain: &HeightContext) -> Vec<&ReceiptDelivery> {
        if self.has_proposed_batches() {
            return Vec::new();
        }
        let mut deliveries = Vec::from_iter(chain.spec.iter_shards().filter_map(|source| {
            let id = BatchId { height: chain.height(), source, destination: self.shard };
            let producer = chain.head.duties().get_chunk_producer(source);
            self.unverified.get(&(id, producer.into(), false)).map(|(delivery, _)| delivery)
        }));
        let mut counts = Vec::from_iter(deliveries.iter().map(|one| one.transfers.len()));
        counts.resize(chain.spec.shard_count().into(), 0);
        counts.sort_unstable();
        deliveries.retain(|one| one.transfers.len() <= 2 * counts[counts.len() / 2]);
        deliveries
    }

    /// Returns whether a counted batch is missing, and one of its first requests is outstanding.
    pub(super) fn is_awaiting_batch(&self) -> bool {
        self.counted.iter().flatten().any(|batch| self.requests.is_new(batch.id))
    }

    /// Returns the unapplied counted credits once for each chunk, when all have arrived.
    pub(super) fn take_counted_credits(&mut self) -> Option<impl Iterator<Item = Credit>> {
        let verified = &self.verified;
        let counted = self
            .counted
            .take_if(|counted| counted.iter().all(|batch| verified.contains_key(&batch.id)))?;
        Some(counted.into_iter().flat_map(|CountedBatch { id, credit_count, .. }| {
            verified[&id].batch().credits.iter().rev().take(credit_count.into()).copied()
        }))
    }

    pub(super) fn is_in_inbox(&self, id: BatchId) -> bool {
        self.inbox.contains_key(&id)
    }

    /// Returns the batch `id` if its debits are final.
    pub fn find_verified(&self, id: BatchId) -> Option<&VerifiedBatch> {
        self.verified.get(&id).map(Arc::as_ref)
    }

    /// Returns all peers' copies of the batch `id`, whose chunk is not final yet.
    pub fn iter_unverified(&self, id: BatchId) -> impl Iterator<Item = &ReceiptDelivery> {
        let copies = self.unverified.range((id, PeerId(0), false)..=(id, PeerId(u16::MAX), true));
        copies.map(|(_, (delivery, _))| delivery)
    }

    /// Returns the transfers of a batch that the chunk with `header` applied, and removes the batch
    /// unless later chunks apply the rest.
    pub(super) fn take_transfers(
        &mut self,
        header: &ChunkHeader,
        id: BatchId,
    ) -> Option<Vec<Transaction>> {
        let batch = match header.find_partial_batch(id) {
            Some(_) => self.verified.get(&id).cloned(),
            None => self.verified.remove(&id),
        };
        batch.map(|batch| batch.delivery().transfers.clone())
    }

    /// Returns `delivery` if it is the first copy of `from` and its chunk is not final yet.
    pub(super) fn handle_delivery(
        &mut self,
        context: &mut Context,
        from: PeerId,
        delivery: ReceiptDelivery,
    ) -> Option<&ReceiptDelivery> {
        let (chain, id) = (&context.chain, delivery.id);
        if id.source.0 >= chain.spec.shard_count() || is_decided(chain, id) {
            self.verify_finalized(context, delivery);
            return None;
        }
        self.verify_proposed(chain, &delivery);
        let replicas = chain.head.placement().get_replicas(self.shard);
        let is_trusted = chain.is_upcoming_producer(from, id.source, id.height)
            || (replicas.contains(&ValidatorId(from.0))
                && id.height <= chain.head.height().saturating_add(MAX_LEAD_BLOCKS));
        let encoded_bytes = count_encoded_bytes(&delivery);
        // A usual transfer takes four times its encoding in memory, and an invented one much more.
        let byte_count = encoded_bytes.max(size_of_val(&delivery.transfers[..]) / 4);
        let first_copy = self.unverified.get(&(id, from, false)).map(|(copy, _)| copy);
        let is_second_copy = first_copy.is_some();
        if !is_trusted
            || encoded_bytes > MAX_PUSHED_BATCH_BYTES
            || first_copy == Some(&delivery)
            || self.unverified.contains_key(&(id, from, true))
        {
            return None;
        }
        let total_bytes = self.unverified_bytes.entry(from).or_default();
        let quota_factor = if byte_count <= MAX_SMALL_BATCH_BYTES { 2 } else { 1 };
        if *total_bytes >= quota_factor * MAX_UNVERIFIED_BYTES_PER_PEER {
            return None;
        }
        *total_bytes += byte_count;
        let (copy, _) =
            self.unverified.entry((id, from, is_second_copy)).or_insert((delivery, byte_count));
        (!is_second_copy).then_some(copy)
    }

    /// Starts to collect the batches of `block`, a proposal.
    pub fn observe_proposal(
        &mut self,
        chain: &HeightContext,
        block: &Arc<Block>,
        received_at: Duration,
    ) {
        if !chain.head.rules().has(Feature::CreditOverlay) || !self.requests.is_replica(chain) {
            return;
        }
        let mut previous = std::mem::take(&mut self.proposed);
        for header in block.body.chunks.iter().map(|chunk| &chunk.header) {
            if header.credit_counts[self.shard.as_index()] == 0 {
                continue;
            }
            let (id, receipts_root) = (header.get_batch_id(self.shard), header.receipts_root);
            let known = previous.remove(&id).filter(|&(root, _)| root == receipts_root);
            let batch = known.and_then(|(_, batch)| batch).or_else(|| {
                self.iter_unverified(id).cloned().find_map(|delivery| {
                    VerifiedBatch::new(&chain.spec, delivery, &receipts_root).ok().map(Arc::new)
                })
            });
            self.proposed.insert(id, (receipts_root, batch));
        }
        self.requests.observe_proposal(block.clone(), received_at);
        self.update_requests(chain);
    }

    pub(super) fn observe_head(&mut self, context: &mut Context) {
        let chain = &context.chain;
        let head_height = chain.head.height();
        let previous_inbox = std::mem::take(&mut self.inbox);
        let ledger = chain.head.ledger();
        let chunk_height = ledger.shards()[self.shard.as_index()].last_chunk.height;
        if std::mem::replace(&mut self.chunk_height, chunk_height) != chunk_height {
            self.counted = Some(ledger.list_counted_batches(self.shard));
        }
        let entries = ledger.get_inbox(self.shard);
        self.inbox = entries.iter().map(|entry| (entry.id, entry.receipts_root)).collect();
        self.verified.retain(|id, _| {
            self.inbox.contains_key(id)
                || previous_inbox.contains_key(id)
                || head_height.count_blocks_since(id.height) < APPLIED_RETENTION_BLOCKS
        });
        let decided =
            Vec::from_iter(self.unverified.extract_if(.., |&(id, ..), _| is_decided(chain, id)));
        for (id, (receipts_root, batch)) in std::mem::take(&mut self.proposed) {
            if let Some(batch) = batch.filter(|_| self.inbox.get(&id) == Some(&receipts_root)) {
                self.insert_batch(context, batch);
            }
        }
        for ((_, from, _), (delivery, byte_count)) in decided {
            self.unverified_bytes.entry(from).and_modify(|total_bytes| *total_bytes -= byte_count);
            self.verify_finalized(context, delivery);
        }
        self.requests.observe_head(&context.chain);
        self.update_requests(&context.chain);
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        self.requests.poll(context);
    }

    fn update_requests(&mut self, chain: &HeightContext) {
        let finalized = self.inbox.keys().filter(|id| !self.verified.contains_key(id));
        let proposed = self.proposed.iter().filter(|(_, (_, batch))| batch.is_none());
        self.requests.set_missing(chain, finalized.chain(proposed.map(|(id, _)| id)).copied());
    }

    fn verify_proposed(&mut self, chain: &HeightContext, delivery: &ReceiptDelivery) {
        if let Some((receipts_root, entry @ None)) = self.proposed.get_mut(&delivery.id)
            && let Ok(batch) = VerifiedBatch::new(&chain.spec, delivery.clone(), receipts_root)
        {
            *entry = Some(Arc::new(batch));
            self.requests.remove(delivery.id);
        }
    }

    /// A batch that fails is not proof of a fault: its sender may hold a chunk that conflicts with the finalized one.
    fn verify_finalized(&mut self, context: &mut Context, delivery: ReceiptDelivery) {
        let id = delivery.id;
        if !self.verified.contains_key(&id)
            && let Some(receipts_root) = self.inbox.get(&id)
            && let Ok(batch) = VerifiedBatch::new(&context.chain.spec, delivery, receipts_root)
        {
            self.insert_batch(context, Arc::new(batch));
        }
    }

    fn insert_batch(&mut self, context: &mut Context, batch: Arc<VerifiedBatch>) {
        let id = batch.batch().id;
        context.outbox.report_event(Event::BatchVerified(batch.clone()));
        self.verified.insert(id, batch);
        self.requests.remove(id);
    }
}
