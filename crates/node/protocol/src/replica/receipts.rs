//! The credit batches of a shard's inbox, and those that its chunks apply within their height.

use std::{collections::BTreeMap, sync::Arc};

use basalt_runtime::VerifiedBatch;
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{BatchId, ChunkHeader, Hash, PeerId, ReceiptDelivery, ShardId, Transaction};

use crate::context::height_context::HeightContext;
use crate::sync::server::MAX_REQUEST_ITEMS;
use crate::{Message, Request, context::Context, peer::retry::Retry};

/// A larger batch is accepted only once its chunk is finalized and it can be verified.
const MAX_UNVERIFIED_BYTES: usize = 256 << 10;
/// A batch that has left the inbox stays this long, for the chunk that applies it.
const APPLIED_RETENTION_BLOCKS: u64 = 32;
const REQUEST_TIMEOUT_MS: u32 = 200;

pub(crate) struct ReceiptPool {
    shard: ShardId,
    /// The inbox at the head, with the `receipts_root` of each batch's chunk.
    inbox: BTreeMap<BatchId, Hash>,
    /// The same for the same-block credits of the head's chunk.
    same_block_roots: BTreeMap<BatchId, Hash>,
    verified: BTreeMap<BatchId, Arc<VerifiedBatch>>,
    /// Batches of chunks that are not finalized yet, by id and sender.
    unverified: BTreeMap<(BatchId, PeerId), ReceiptDelivery>,
    /// `None` unless this node produces one of the next two chunks and may lack a batch.
    retry: Option<Retry>,
}

/// Asks the holders of the source chunks for the batches with `ids`.
pub(super) fn request_batches(
    context: &mut Context,
    ids: impl Iterator<Item = BatchId>,
    attempt_index: u32,
) {
    let mut ids_by_source: BTreeMap<ShardId, Vec<BatchId>> = BTreeMap::new();
    ids.for_each(|id| ids_by_source.entry(id.source).or_default().push(id));
    for (source, mut ids) in ids_by_source {
        ids.truncate(MAX_REQUEST_ITEMS);
        let peers = context.choose_chunk_holders(source, ids[0].height, attempt_index);
        context.send(peers, Message::Request(Request::Receipts(ids)));
    }
}

/// Returns whether no later block can include the chunk that emits the batch with `id`.
fn is_decided(chain: &HeightContext, id: BatchId) -> bool {
    id.height <= chain.head.ledger().shards()[id.source.as_index()].last_chunk.height
        || !chain.head.is_includable_later(id.height)
}

/// Returns the same-block credits of the head's chunk of `destination`. Those from earlier blocks
/// are in `previous_inbox`.
fn list_same_block_roots(
    chain: &HeightContext,
    destination: ShardId,
    previous_inbox: &BTreeMap<BatchId, Hash>,
) -> Option<BTreeMap<BatchId, Hash>> {
    let body = &chain.recent_blocks.back()?.finalized.block.body;
    let header = &body.find_chunk(destination)?.header;
    let find_root = |source| {
        let id = BatchId { height: header.get_execution_height(), source, destination };
        let root = previous_inbox.get(&id).copied();
        Some((id, root.or_else(|| Some(body.find_chunk(source)?.header.receipts_root))?))
    };
    header.iter_credited_sources().map(find_root).collect()
}

impl ReceiptPool {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            inbox: BTreeMap::new(),
            same_block_roots: BTreeMap::new(),
            verified: BTreeMap::new(),
            unverified: BTreeMap::new(),
            retry: None,
        }
    }

    /// Returns the available batches of the inbox, oldest first.
    pub fn list_inbox_batches(&self) -> Vec<Arc<VerifiedBatch>> {
        self.inbox.keys().filter_map(|id| self.verified.get(id).cloned()).collect()
    }

    pub(super) fn same_block_roots(&self) -> &BTreeMap<BatchId, Hash> {
        &self.same_block_roots
    }

    pub(super) fn is_in_inbox(&self, id: BatchId) -> bool {
        self.inbox.contains_key(&id)
    }

    pub fn find_verified(&self, id: BatchId) -> Option<&VerifiedBatch> {
        self.verified.get(&id).map(Arc::as_ref)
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

    pub(super) fn handle_delivery(
        &mut self,
        chain: &HeightContext,
        from: PeerId,
        delivery: ReceiptDelivery,
    ) {
        let id = delivery.id;
        let is_producer = |shard| chain.is_upcoming_producer(from, shard, id.height);
        if id.source.0 >= chain.spec.shard_count()
            || is_decided(chain, id)
            || !(is_producer(id.source) || is_producer(self.shard))
        {
            self.verify_delivery(chain, delivery);
        } else if count_encoded_bytes(&delivery) <= MAX_UNVERIFIED_BYTES {
            self.unverified.insert((id, from), delivery);
        }
    }

    pub(super) fn observe_head(&mut self, chain: &HeightContext) {
        let head_height = chain.head.height();
        let previous_inbox = std::mem::take(&mut self.inbox);
        self.same_block_roots =
            list_same_block_roots(chain, self.shard, &previous_inbox).unwrap_or_default();
        self.inbox = chain
            .head
            .ledger()
            .get_inbox(self.shard)
            .iter()
            .map(|entry| (entry.id, entry.receipts_root))
            .collect();
        self.verified.retain(|id, _| {
            self.inbox.contains_key(id)
                || previous_inbox.contains_key(id)
                || head_height.count_blocks_since(id.height) < APPLIED_RETENTION_BLOCKS
        });
        let finalized: Vec<_> =
            self.unverified.extract_if(.., |&(id, _), _| is_decided(chain, id)).collect();
        finalized.into_iter().for_each(|(_, delivery)| self.verify_delivery(chain, delivery));
        let is_producer = |offset| {
            Some(chain.head.predict_chunk_producer(self.shard, head_height.saturating_add(offset)))
                == chain.validator_id()
        };
        self.retry = (is_producer(1) || is_producer(2)).then(Retry::default);
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        let Some(attempt_index) = self
            .retry
            .as_mut()
            .and_then(|retry| retry.poll(&mut context.timers, 0, REQUEST_TIMEOUT_MS))
        else {
            return;
        };
        let mut missing =
            self.inbox.keys().copied().filter(|id| !self.verified.contains_key(id)).peekable();
        if missing.peek().is_none() {
            self.retry = None;
        }
        request_batches(context, missing, attempt_index);
    }

    /// A batch that fails is not proof of a fault: its sender may hold a chunk that conflicts with the finalized one.
    fn verify_delivery(&mut self, chain: &HeightContext, delivery: ReceiptDelivery) {
        let id = delivery.id;
        if !self.verified.contains_key(&id)
            && let Some(receipts_root) = self.inbox.get(&id).or(self.same_block_roots.get(&id))
            && let Ok(batch) = VerifiedBatch::new(&chain.spec, delivery, receipts_root)
        {
            self.verified.insert(id, Arc::new(batch));
        }
    }
}
