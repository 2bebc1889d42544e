//! Answers peers' requests for stored data, on a lane that cannot delay the current height.

use std::ops::RangeInclusive;
use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_history::{
    HistoryKind, MAX_HISTORY_RECORDS, build_endorsed_keys, collect_items, read_history,
};
use basalt_runtime::{VerifiedBatch, derive_deliveries};
use basalt_store::{Store, StoreError};
use basalt_types::encoding::encode;
use basalt_types::{
    BatchId, Bitmap, ChainSpec, Chunk, ChunkHeader, ChunkPointer, FinalizedBlock, Hash, Height,
    MAX_INCLUSION_DELAY_BLOCKS, PeerId, ReceiptDelivery, ShardId, iter_inclusion_heights,
};
use borsh::BorshSerialize;

use super::large_part::{read_part_answer, read_range_answer};
use super::request_queue::RequestQueue;
use crate::context::{height_context::HeightContext, job::JobResult};
use crate::{Lane, Message, Request, context::Context};

/// Further items of a request are ignored.
pub(crate) const MAX_REQUEST_ITEMS: usize = 64;
/// Number of heights that an inventory covers.
pub(crate) const INVENTORY_HEIGHT_COUNT: u64 = 8192;

type Answer = Result<Option<Message>, StoreError>;

#[derive(Default)]
pub(crate) struct Server {
    queue: RequestQueue,
    /// Observers that wait for the next block.
    subscribers: Vec<PeerId>,
}

impl Server {
    pub fn publish_block(&mut self, context: &mut Context, finalized: &FinalizedBlock) {
        let height = finalized.block.header.height;
        let is_next = height == context.chain.height();
        let message =
            if is_next { Message::Blocks(vec![finalized.clone()]) } else { Message::Head(height) };
        context.send(std::mem::take(&mut self.subscribers), message);
    }

    pub fn handle_request(&mut self, context: &mut Context, from: PeerId, request: Request) {
        let item_count = match &request {
            Request::Chunks { pointers, .. } => pointers.len(),
            Request::Receipts(ids) => ids.len(),
            Request::AppliedReceipts { heights, .. } => heights.len(),
            Request::ChunkHeaders { newest, floor, .. } => {
                newest.height.count_blocks_since(*floor).min(MAX_REQUEST_ITEMS as u64) as usize
            }
            Request::History(_) | Request::HistoryCopy(_) => MAX_HISTORY_RECORDS,
            Request::EpochProofs { .. } => crate::context::epochs::MAX_EPOCH_PROOFS,
            // The first range costs a read of the whole part.
            Request::SnapshotRange { .. } => MAX_REQUEST_ITEMS,
            _ => 1,
        };
        if item_count > MAX_REQUEST_ITEMS
            || !context.peers.quotas.admit_request(&context.timers, from, item_count)
        {
            return;
        }
        if let Request::Blocks { first_height, .. } = request
            && self.serve_blocks_from_memory(context, from, first_height)
        {
            return;
        }
        let cost = item_count.max(1) as u128 * u128::from(context.get_share_divisor(from));
        self.queue.push_request(from, request, cost);
        self.start_request(context);
    }

    /// Answers at once with the batches that `find_batch` has, and reads the others from their chunks.
    pub fn handle_batch_request<'a>(
        &mut self,
        context: &mut Context,
        from: PeerId,
        ids: Vec<BatchId>,
        find_batch: impl Fn(BatchId) -> Option<&'a VerifiedBatch>,
    ) {
        let (pooled, stored): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|&id| find_batch(id).is_some());
        if !pooled.is_empty() && context.peers.quotas.admit_request(&context.timers, from, 1) {
            let batches = pooled.into_iter().take(MAX_REQUEST_ITEMS).filter_map(find_batch);
            let deliveries = batches.map(|batch| Ok(batch.delivery().clone()));
            if let Ok(Some(answer)) = collect_answer(deliveries, Message::Receipts) {
                split_answer(answer).into_iter().for_each(|part| context.send_answer(from, part));
            }
        }
        if !stored.is_empty() {
            self.handle_request(context, from, Request::Receipts(stored));
        }
    }

    pub fn finish_request(&mut self, context: &mut Context, peer: PeerId, answer: Option<Message>) {
        self.queue.finish_request(peer);
        for message in answer.into_iter().flat_map(split_answer) {
            context.send_answer(peer, message);
        }
        self.start_request(context);
    }

    fn start_request(&mut self, context: &mut Context) {
        let Some((peer, request)) = self.queue.start_request() else { return };
        let spec = context.chain.spec.clone();
        let checkpoint = find_head_checkpoint(&context.chain, &request);
        context.outbox.spawn_job(Lane::Serving, "serve_request", move |store| {
            if let Some((block, head)) = checkpoint {
                let answer = Some(Message::Checkpoint { block, state: encode(head.state()) });
                return Ok(JobResult::RequestServed { peer, answer });
            }
            let answer = match read_answer(&spec, store, request) {
                // The scrubber reports and repairs unreadable data.
                Err(error) if error.is_read_error() => None,
                result => result?,
            };
            Ok(JobResult::RequestServed { peer, answer })
        });
    }

    /// Returns whether the request needs no disk access.
    fn serve_blocks_from_memory(
        &mut self,
        context: &mut Context,
        from: PeerId,
        first_height: Height,
    ) -> bool {
        let is_observer = context.chain.head.validators().find_validator(from).is_none();
        if first_height == context.chain.height()
            && is_observer
            && !self.subscribers.contains(&from)
        {
            self.subscribers.push(from);
        }
        let block_count = context.chain.height().count_blocks_since(first_height) as usize;
        let Some(start_index) = context.chain.recent_blocks.len().checked_sub(block_count) else {
            context.send([from], Message::Head(context.chain.head.height()));
            return false;
        };
        if block_count > 0 {
            let blocks = context
                .chain
                .recent_blocks
                .range(start_index..)
                .map(|recent| recent.finalized.clone())
                .collect();
            for message in split_answer(Message::Blocks(blocks)) {
                context.send_answer(from, message);
            }
        }
        true
    }
}

/// Returns the head if `request` comes from an empty node that would skip enough blocks. That node is
/// then current after one answer, on a chain of any age, and backfills the blocks afterwards.
fn find_head_checkpoint(
    chain: &HeightContext,
    request: &Request,
) -> Option<(FinalizedBlock, Arc<ChainHead>)> {
    let &Request::Blocks { first_height: Height(1), min_skipped_blocks } = request else {
        return None;
    };
    let recent =
        chain.recent_blocks.back().filter(|_| chain.head.height().0 > min_skipped_blocks)?;
    Some((recent.finalized.clone(), chain.head.clone()))
}

fn read_answer(spec: &ChainSpec, store: &Store, request: Request) -> Answer {
    match request {
        Request::Blocks { first_height, min_skipped_blocks } => {
            read_blocks(store, first_height, min_skipped_blocks)
        }
        Request::ChunkHeaders { shard, newest: mut pointer, floor } => {
            let headers = std::iter::from_fn(|| {
                let header = (pointer.height > floor)
                    .then(|| read_header(store, shard, pointer))?
                    .transpose()?;
                Some(header.inspect(|header| pointer = header.previous))
            });
            collect_answer(headers.take(MAX_REQUEST_ITEMS), Message::ChunkHeaders)
        }
        Request::Chunks { shard, pointers } => {
            let chunks = pointers
                .into_iter()
                .filter_map(|pointer| read_chunk(store, shard, pointer).transpose());
            collect_answer(chunks.map(|chunk| chunk.map(Arc::new)), Message::Chunks)
        }
        Request::Receipts(ids) => {
            let lists = ids.into_iter().map(|id| read_outgoing_receipts(spec, store, id));
            collect_answer(lists, |lists| Message::Receipts(lists.concat()))
        }
        Request::AppliedReceipts { shard, heights } => {
            let lists =
                heights.into_iter().map(|height| read_applied_receipts(store, shard, height));
            collect_answer(lists, |lists| Message::Receipts(lists.concat()))
        }
        Request::EpochProofs { known_epoch } => {
            let proofs =
                spec.list_epoch_proofs(known_epoch, crate::context::epochs::MAX_EPOCH_PROOFS);
            Ok((!proofs.is_empty()).then_some(Message::EpochProofs(proofs)))
        }
        Request::HistoryReports => unreachable!("the node answers from memory"),
        Request::HistoryCopy(copy) => {
            Ok(copy.is_stored_in(store)?.then_some(Message::HistoryKept(copy)))
        }
        Request::Inventory { shard, first_height } => {
            Ok(read_inventory(store, shard, first_height))
        }
        Request::History(request) => {
            let (shard, mut records) = (request.shard, read_history(store, request.clone())?);
            if records.is_empty() && request.kind == HistoryKind::Chunks {
                records = request.read_endorsed_chunks(store)?;
            }
            // An empty answer states that this node has none of the records.
            let is_in_doubt = records.is_empty() && request.has_unreadable_records(store);
            Ok((!is_in_doubt).then_some(Message::History { shard, records }))
        }
        Request::SnapshotOffer { shard } => {
            let summary = store
                .get_shard(shard)
                .and_then(|stored| stored.snapshots().iter_descending().next());
            Ok(summary.map(|summary| Message::SnapshotOffer { shard, summary }))
        }
        Request::SnapshotPart { shard, height, index } => {
            read_part_answer(store, (shard, height, index))
        }
        Request::SnapshotRange { key, offset } => read_range_answer(store, key, offset),
    }
}

/// Splits an answer so that each message has at most one large credit batch, and blocks of one
/// protocol version. An earlier release drops a message with any block of a later version, and must
/// reach the activation to report that it is outdated.
fn split_answer(answer: Message) -> Vec<Message> {
    match answer {
        Message::Receipts(deliveries) => {
            let mut deliveries = deliveries.into_iter().map(Ok);
            let collect_next = || collect_answer(deliveries.by_ref(), Message::Receipts).ok()?;
            std::iter::from_fn(collect_next).collect()
        }
        Message::Blocks(blocks) => blocks
            .chunk_by(|first, second| first.block.header.version == second.block.header.version)
            .map(|blocks| Message::Blocks(blocks.to_vec()))
            .collect(),
        answer => vec![answer],
    }
}

fn collect_answer<T: BorshSerialize>(
    results: impl Iterator<Item = Result<T, StoreError>>,
    build_message: impl FnOnce(Vec<T>) -> Message,
) -> Answer {
    collect_items(results).map(|items| (!items.is_empty()).then(|| build_message(items)))
}

fn read_blocks(store: &Store, first_height: Height, min_skipped_blocks: u64) -> Answer {
    // The second-newest checkpoint precedes the newest snapshot of every running shard, so the
    // requester gets the blocks of all chunks that it will replay.
    let checkpoint_height =
        store.checkpoints().iter_keys_descending(first_height..=Height(u64::MAX)).take(2).last();
    if let Some(height) = checkpoint_height
        && (height.count_blocks_since(first_height) >= min_skipped_blocks
            || !store.blocks().contains(&first_height))
        && let (Some(block), Some(state)) =
            (store.blocks().get(&height)?, store.checkpoints().get(&height)?)
    {
        return Ok(Some(Message::Checkpoint { block, state }));
    }
    let heights = (0..MAX_REQUEST_ITEMS as u64).map(|offset| first_height.saturating_add(offset));
    collect_answer(
        heights.map_while(|height| store.blocks().get(&height).transpose()),
        Message::Blocks,
    )
}

/// Returns the shard's finalized chunk at the first of `heights` that has one, if this node stores it.
fn read_finalized_chunk(
    store: &Store,
    shard: ShardId,
    heights: impl IntoIterator<Item = Height>,
) -> Result<Option<Chunk>, StoreError> {
    let Some(stored) = store.get_shard(shard) else { return Ok(None) };
    heights.into_iter().find_map(|height| stored.chunks().get(&height).transpose()).transpose()
}

/// Iterates over the chunks that this node endorsed at `execution_heights`, newest first.
fn iter_endorsed_chunks(
    store: &Store,
    shard: ShardId,
    execution_heights: RangeInclusive<Height>,
) -> impl Iterator<Item = Result<Chunk, StoreError>> {
    let (endorsed, keys) = (store.endorsed_chunks(), build_endorsed_keys(shard, execution_heights));
    endorsed.list_keys(keys).into_iter().rev().filter_map(|key| endorsed.get(&key).transpose())
}

fn read_chunk(
    store: &Store,
    shard: ShardId,
    pointer: ChunkPointer,
) -> Result<Option<Chunk>, StoreError> {
    if let Some(chunk) = read_finalized_chunk(store, shard, [pointer.height])? {
        return Ok(chunk.into_form(pointer));
    }
    let min_execution_height = pointer.height.saturating_sub(MAX_INCLUSION_DELAY_BLOCKS.into());
    iter_endorsed_chunks(store, shard, min_execution_height..=pointer.height)
        .find_map(|result| result.map(|chunk| chunk.into_form(pointer)).transpose())
        .transpose()
}

/// Returns the header of a finalized chunk, from the chunk or else from its block.
fn read_header(
    store: &Store,
    shard: ShardId,
    pointer: ChunkPointer,
) -> Result<Option<ChunkHeader>, StoreError> {
    if let Some(chunk) = read_chunk(store, shard, pointer)? {
        return Ok(Some(chunk.header));
    }
    let finalized = store.blocks().get(&pointer.height)?;
    Ok(finalized.and_then(|finalized| Some(finalized.block.body.find_chunk(shard)?.header.clone())))
}

fn read_inventory(store: &Store, shard: ShardId, first_height: Height) -> Option<Message> {
    let [start, end] = [first_height, first_height.saturating_add(INVENTORY_HEIGHT_COUNT)]
        .map(|height| (shard, ChunkPointer { height, hash: Hash::default() }));
    let keys = store.endorsed_chunks().list_keys(start..end);
    let indexes = keys.iter().map(|key| key.1.height.count_blocks_since(first_height) as usize);
    let heights = Bitmap::from_indexes(INVENTORY_HEIGHT_COUNT as usize, indexes);
    (!keys.is_empty()).then_some(Message::Inventory { shard, first_height, heights })
}

fn read_outgoing_receipts(
    spec: &ChainSpec,
    store: &Store,
    id: BatchId,
) -> Result<Vec<ReceiptDelivery>, StoreError> {
    let finalized = read_finalized_chunk(store, id.source, iter_inclusion_heights(id.height))?;
    let chunks = match finalized.filter(|chunk| chunk.header.get_execution_height() == id.height) {
        Some(chunk) => vec![chunk],
        None => iter_endorsed_chunks(store, id.source, id.height..=id.height)
            .collect::<Result<_, _>>()?,
    };
    let deliveries = chunks.iter().flat_map(|chunk| derive_deliveries(spec, chunk));
    let mut deliveries = Vec::from_iter(deliveries.filter(|delivery| delivery.id == id));
    if let Some(stored) = store.get_shard(id.source).filter(|_| deliveries.is_empty()) {
        deliveries.extend(stored.read_restored_batch(id)?);
    }
    Ok(deliveries)
}

fn read_applied_receipts(
    store: &Store,
    shard: ShardId,
    height: Height,
) -> Result<Vec<ReceiptDelivery>, StoreError> {
    let Some(stored) = store.get_shard(shard) else { return Ok(Vec::new()) };
    let details = stored.credit_details().get(&height)?.unwrap_or_default();
    let batches =
        stored.chunks().get(&height)?.map(|chunk| chunk.body.incoming).unwrap_or_default();
    let pairs = batches.iter().zip(details.batches);
    Ok(pairs
        .map(|(batch, transfers)| ReceiptDelivery { id: batch.id, transfers, proof: Vec::new() })
        .collect())
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestLedger, build_transfer};
    use basalt_types::AccountId;
    use basalt_types::encoding::count_encoded_bytes;

    use super::*;

    #[test]
    fn serves_a_restored_batch_without_its_chunk() {
        let (ledger, files) = (TestLedger::default(), basalt_store::MemoryFileSystem::new());
        let id = BatchId { height: Height(1), source: ShardId(0), destination: ShardId(1) };
        let (spec, options) = (ledger.spec(), Default::default());
        let store = Store::open(Arc::new(files), spec.chain_id(), &[id.source], options).unwrap();
        let transfer = ledger.build_transaction(AccountId(0), 0, build_transfer(AccountId(1), 1));
        let delivery = ReceiptDelivery { id, transfers: vec![transfer], proof: Vec::new() };
        assert!(read_outgoing_receipts(spec, &store, id).unwrap().is_empty());
        store.get_shard(id.source).unwrap().write_restored_batch(&delivery).unwrap();
        assert!(read_outgoing_receipts(spec, &store, id).unwrap() == [delivery]);
    }

    #[test]
    fn splits_the_batches_of_two_full_chunks_into_two_messages() {
        let transfer = TestLedger::default().build_transaction(
            AccountId(0),
            0,
            build_transfer(AccountId(1), 1),
        );
        let transfers = vec![transfer.clone(); (8 << 20) / count_encoded_bytes(&transfer)];
        let id = BatchId { height: Height(1), source: ShardId(0), destination: ShardId(1) };
        let delivery = ReceiptDelivery { id, transfers, proof: Vec::new() };
        let answer = Message::Receipts(vec![delivery.clone(); 2]);
        assert!(count_encoded_bytes(&answer) > crate::MAX_MESSAGE_BYTES);
        assert!(split_answer(answer) == vec![Message::Receipts(vec![delivery]); 2]);
    }
}
