//! Reconstructs the chain state, shard states and batches in flight at any retained height.

use std::cmp::Reverse;
use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_client::NodeClient;
use basalt_runtime::{
    InboxEntry, ShardState, VerifiedBatch, count_snapshot_parts, derive_deliveries,
    verify_snapshot_part,
};
use basalt_store::{MemoryFileSystem, Store, StoreOptions};
use basalt_types::{ChainSpec, Chunk, ChunkPointer, FinalizedBlock, Height, ShardId, ShardSummary};
use futures::future::{join_all, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::backup::{Base, decode_checkpoint};
use crate::credits::list_inbox_entries;
use crate::history::{Source, get_shard_store, verify_chunk};
use crate::node_pool::reject_response;
use crate::tasks::{run_blocking, spawn_task};
use crate::{AuditError, NodePool, Record, Result};

/// Number of snapshot parts or chunks of one shard that are requested ahead.
const MAX_PREFETCHED_RECORDS: usize = 32;
/// Number of snapshots or checkpoints that are tried from one node's listing.
const MAX_OFFERS_PER_NODE: usize = 2;
/// Number of payment records by which an offered snapshot may exceed the later state, unless the
/// header of its chunk confirms it. This bounds the download that a faulty node can cause.
const MAX_UNCONFIRMED_RECORDS: u64 = 1 << 20;

/// Returns each node's newest offers at or below `max_height`, in descending order of height.
fn select_offers<T: PartialEq>(
    listings: Vec<Vec<T>>,
    max_height: Height,
    get_height: impl Fn(&T) -> Height,
) -> Vec<T> {
    let select_newest = |listing: Vec<T>| {
        let offers = listing.into_iter().rev().filter(|offer| get_height(offer) <= max_height);
        offers.take(MAX_OFFERS_PER_NODE)
    };
    let mut offers: Vec<T> = listings.into_iter().flat_map(select_newest).collect();
    offers.sort_by_key(|offer| Reverse(get_height(offer)));
    offers.dedup();
    offers
}

/// Downloads the snapshot of `shard` that matches `summary`.
pub(crate) async fn download_snapshot(
    pool: Arc<NodePool>,
    shard: ShardId,
    summary: ShardSummary,
) -> Result<ShardState> {
    let height = summary.last_chunk.height;
    let record = Record::Snapshot(shard, height);
    let downloads = stream::iter(0..count_snapshot_parts(&summary)).map(|index| {
        let request = move |node: NodeClient| async move {
            let bytes = node.get_snapshot_part(shard, height, index).await?;
            verify_snapshot_part(&summary, index, &bytes).map_err(reject_response)
        };
        let pool = pool.clone();
        spawn_task(async move { pool.fetch_record(record, request).await })
    });
    let parts: Vec<_> = downloads.buffer_unordered(MAX_PREFETCHED_RECORDS).try_collect().await?;
    let state = run_blocking(move || ShardState::from_parts(shard, summary, parts)).await;
    state.map_err(|error| build_unavailable(record, error))
}

fn build_unavailable(record: Record, cause: impl ToString) -> AuditError {
    AuditError::Unavailable { record, causes: cause.to_string(), is_retryable: false }
}

/// Returns the state of `shard` with the authentic summary `target`: an earlier snapshot, advanced
/// by the chunks after it. Puts those chunks into `store`.
pub(crate) async fn download_state(
    pool: &Arc<NodePool>,
    store: &Arc<Store>,
    shard: ShardId,
    target: ShardSummary,
) -> Result<ShardState> {
    let record = Record::Snapshot(shard, target.last_chunk.height);
    let request = |node: NodeClient| async move {
        let snapshots = node.list_snapshots(shard).await?.snapshots.into_iter();
        Ok(snapshots.map(|snapshot| snapshot.to_summary()).collect::<Vec<_>>())
    };
    let listings = pool.query_several_nodes(record, request).await?;
    let mut last_error = build_unavailable(record, "no valid snapshot precedes that height");
    let (mut pointer, mut chunk_heights) = (target.last_chunk, Vec::new());
    for offer in select_offers(listings, pointer.height, |offer| offer.last_chunk.height) {
        let floor = offer.last_chunk.height;
        pointer = download_chunks(pool, store, shard, pointer, floor, &mut chunk_heights).await?;
        if offer.last_chunk != pointer || !is_bounded_offer(pool, shard, offer, target).await {
            continue;
        }
        match download_snapshot(pool.clone(), shard, offer).await {
            Ok(mut state) => {
                let (store, spec) = (store.clone(), pool.spec.clone());
                let heights = chunk_heights.clone();
                // A failed run may have left a forged chunk at a height that the shard has omitted.
                let replay = move || -> Result<_> {
                    let stored = get_shard_store(&store, shard);
                    for height in heights.iter().rev() {
                        let Some(chunk) = stored.chunks().get(height)? else { break };
                        let Ok(update) = state.execute_certified(&spec, &chunk) else { break };
                        state.commit(update);
                    }
                    Ok(state)
                };
                let state = run_blocking(replay).await?;
                // Only this comparison authenticates the offered state root.
                if state.summary() == target {
                    return Ok(state);
                }
            }
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Returns whether the size of `offer`, whose `last_chunk` is authentic, is confirmed or is near
/// that of the later `target`. Pruning can shrink a payment set by any number of records.
async fn is_bounded_offer(
    pool: &Arc<NodePool>,
    shard: ShardId,
    offer: ShardSummary,
    target: ShardSummary,
) -> bool {
    let max_record_count = target.payments.record_count.saturating_add(MAX_UNCONFIRMED_RECORDS);
    if offer.payments.record_count <= max_record_count {
        return offer.account_count <= target.account_count;
    }
    let source = Source::Network(pool.clone());
    // A replica that has synced from the snapshot may lack its chunk.
    let header = match source.fetch_block(&pool.spec, offer.last_chunk.height).await {
        Ok(finalized) => finalized.block.body.find_chunk(shard).map(|chunk| chunk.header.clone()),
        Err(_) => source.fetch_chunk(shard, offer.last_chunk).await.ok().map(|chunk| chunk.header),
    };
    header.is_some_and(|header| header.compute_summary() == offer)
}

/// Like [`download_state`], without keeping the chunks.
pub(crate) async fn download_state_to_memory(
    pool: &Arc<NodePool>,
    shard: ShardId,
    target: ShardSummary,
) -> Result<ShardState> {
    let files = Arc::new(MemoryFileSystem::new());
    let store = Store::open(files, pool.spec.chain_id(), &[shard], StoreOptions::default())?;
    download_state(pool, &Arc::new(store), shard, target).await
}

/// Stores the chunks from `pointer` down to `floor`, exclusive, and returns the next pointer. The
/// `previous` links authenticate them, because the blocks of a stalled shard's chunks may be pruned.
/// Appends their heights to `chunk_heights`.
async fn download_chunks(
    pool: &Arc<NodePool>,
    store: &Store,
    shard: ShardId,
    mut pointer: ChunkPointer,
    floor: Height,
    chunk_heights: &mut Vec<Height>,
) -> Result<ChunkPointer> {
    let source = Source::Network(pool.clone());
    while pointer.height > floor {
        // Each chunk reveals the height of its predecessor, so these requests are speculative.
        let node = &pool.get_preferred_node(shard);
        let heights =
            (floor.next().0..=pointer.height.0).rev().take(MAX_PREFETCHED_RECORDS).map(Height);
        let requests =
            heights.map(|height| async move { (height, node.get_chunk(shard, height).await) });
        for (height, response) in join_all(requests).await {
            if height == pointer.height {
                let chunk = match response.map(|chunk| verify_chunk(pointer, chunk)) {
                    Ok(Ok(chunk)) => chunk,
                    _ => source.fetch_chunk(shard, pointer).await?,
                };
                get_shard_store(store, shard).chunks().put(height, &chunk)?;
                chunk_heights.push(height);
                pointer = chunk.header.previous;
            }
        }
    }
    Ok(pointer)
}

/// Returns the block at `height` for a caller that does not link it to a later one itself.
pub(crate) async fn download_final_block(
    pool: &Arc<NodePool>,
    height: Height,
) -> Result<FinalizedBlock> {
    Source::Network(pool.clone()).fetch_final_block(&pool.spec, height).await
}

async fn download_checkpoint(pool: &Arc<NodePool>, height: Height) -> Result<ChainHead> {
    let finalized = &Source::Network(pool.clone()).fetch_block(&pool.spec, height).await?;
    let request = |node: NodeClient| async move {
        let checkpoint = node.get_checkpoint(height).await?;
        decode_checkpoint(pool.spec.clone(), finalized, &checkpoint).map_err(reject_response)
    };
    pool.fetch_record(Record::Checkpoint(height), request).await
}

/// Returns the chain at `height`: an earlier checkpoint or the genesis, advanced by the blocks.
pub(crate) async fn download_head(pool: &Arc<NodePool>, height: Height) -> Result<Arc<ChainHead>> {
    let request = |node: NodeClient| async move { Ok(node.list_checkpoints().await?.heights) };
    let listings = pool.query_several_nodes(Record::Checkpoint(height), request).await?;
    let mut head = Arc::new(ChainHead::from_genesis(pool.spec.clone()));
    for offer in select_offers(listings, height, |&offer| offer) {
        if let Ok(checkpoint) = download_checkpoint(pool, offer).await {
            head = Arc::new(checkpoint);
            break;
        }
    }
    let head = Source::Network(pool.clone()).advance_head(head, height).await?;
    pool.verify_final_head(&head).await.map(|()| head)
}

/// Returns the chain at `height`, with the batches in flight between `shards`.
pub(crate) async fn download_base(
    pool: &Arc<NodePool>,
    height: Height,
    shards: &[ShardId],
) -> Result<Base> {
    complete_base(&Source::Network(pool.clone()), download_head(pool, height).await?, shards).await
}

/// Fetches the block of `head` and the batches in flight between `shards`.
pub(crate) async fn complete_base(
    source: &Source,
    head: Arc<ChainHead>,
    shards: &[ShardId],
) -> Result<Base> {
    let finalized = match head.height() {
        Height(0) => None,
        height => Some(source.fetch_final_block(head.spec(), height).await?),
    };
    Ok(Base { in_flight: download_in_flight(source, &head, shards).await?, head, finalized })
}

/// Returns the batches in flight between `shards` at `head`, in ascending order of ids.
pub(crate) async fn download_in_flight(
    source: &Source,
    head: &ChainHead,
    shards: &[ShardId],
) -> Result<Vec<VerifiedBatch>> {
    let downloads: Vec<_> = list_inbox_entries(head.ledger(), shards)
        .chunk_by(|left, right| {
            (left.id.height, left.id.source) == (right.id.height, right.id.source)
        })
        .map(|entries| {
            spawn_task(download_deliveries(source.clone(), head.spec().clone(), entries.to_vec()))
        })
        .collect();
    Ok(try_join_all(downloads).await?.into_iter().flatten().collect())
}

/// Downloads the batches of `entries`, which all belong to one source chunk.
async fn download_deliveries(
    source: Source,
    spec: Arc<ChainSpec>,
    entries: Vec<InboxEntry>,
) -> Result<Vec<VerifiedBatch>> {
    let extract_deliveries = |chunk: Chunk| {
        let mut deliveries = derive_deliveries(&spec, &chunk).into_iter();
        let verify_entry = |entry: &InboxEntry| {
            let delivery = deliveries.find(|delivery| delivery.id == entry.id);
            let delivery = delivery.ok_or_else(|| format!("the chunk lacks {:?}", entry.id))?;
            let verified = VerifiedBatch::new(&spec, delivery, &entry.receipts_root);
            verified.map_err(|error| error.to_string())
        };
        entries.iter().map(verify_entry).collect()
    };
    let InboxEntry { id, debit_height, .. } = entries[0];
    source.fetch_chunk_with(id.source, debit_height, extract_deliveries).await
}
