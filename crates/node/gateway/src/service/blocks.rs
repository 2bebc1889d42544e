//! Finalized blocks at any retained height, and what follows from their chunk headers.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};

use basalt_api::{ChunkProof, Encoded, ErrorCode, Problem};
use basalt_history::BlockDigest;
use basalt_types::{
    BatchId, Block, ChainSpec, Chunk, ChunkHeader, CreditKey, FinalizedBlock, Height,
    IncludedChunk, MAX_CREDIT_KEY, ShardId,
};
use basalt_verify::{ProofVerifier, check_chunk};
use lru::LruCache;
use parking_lot::Mutex;

use super::shard_pages::ShardPageCache;
use super::{block_search::MissingRanges, inbox::Inbox, remote_chunks::RemoteChunks};
use crate::decoded_size::DecodedSize;
use crate::replica::{BlockReply, ChunkQuery, read_block};
use crate::{Gateway, chain_view::BlockView, routing::Route};

const CACHED_BLOCK_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// A listing needs the timestamps of all blocks that its proof has read, up to 1,024 for a page.
const CACHED_TIMESTAMP_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// Holds the blocks of a page with its path. Each has about 100 bytes for each shard.
const CACHED_DIGEST_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
const CACHED_VIEW_COUNT: NonZeroUsize = NonZeroUsize::new(16).unwrap();
/// A chunk's header has neither the size of its transactions nor the number of its applied credits.
const EXPECTED_TRANSACTION_BYTES: usize = 1 << 10;
const EXPECTED_CREDITS_BYTES: usize = 128 << 10;

/// Recently requested blocks that are older than those of the chain view.
pub(crate) struct BlockCache {
    blocks: Mutex<LruCache<Height, FinalizedBlock>>,
    timestamps_ms: Mutex<LruCache<Height, u64>>,
    pub(super) views: Mutex<LruCache<Height, Arc<BlockView>>>,
    /// Verifies the blocks of peers.
    pub(super) proofs: ProofVerifier,
    pub(super) missing_ranges: MissingRanges,
    pub(super) remote_chunks: RemoteChunks,
    pub(super) digests: Mutex<LruCache<Height, Arc<BlockDigest>>>,
    /// The latest requested inbox of each shard, with the height of its chunk.
    pub(super) inboxes: Mutex<BTreeMap<ShardId, (Height, Arc<Inbox>)>>,
    pub(super) shard_pages: ShardPageCache,
}

impl BlockCache {
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        Self {
            proofs: ProofVerifier::new(spec),
            blocks: Mutex::new(LruCache::new(CACHED_BLOCK_COUNT)),
            timestamps_ms: Mutex::new(LruCache::new(CACHED_TIMESTAMP_COUNT)),
            views: Mutex::new(LruCache::new(CACHED_VIEW_COUNT)),
            missing_ranges: MissingRanges::default(),
            remote_chunks: RemoteChunks::default(),
            digests: Mutex::new(LruCache::new(CACHED_DIGEST_COUNT)),
            inboxes: Mutex::default(),
            shard_pages: ShardPageCache::default(),
        }
    }
}

pub(super) fn find_chunk_header(block: &Block, shard: ShardId) -> Result<&ChunkHeader, Problem> {
    block.body.find_chunk(shard).map(|chunk| &chunk.header).ok_or_else(|| {
        let height = block.header.height;
        let detail = format!("the block at height {height} has no chunk of shard {shard}");
        Problem::new(ErrorCode::ChunkOmitted, detail).with_height(height)
    })
}

impl Gateway {
    /// Returns the block at `height`, from a peer if this node has not retained it.
    pub(crate) async fn load_block(
        self: &Arc<Self>,
        height: Height,
    ) -> Result<FinalizedBlock, Problem> {
        if let Some(view) = self.chain.find_recent_view(height) {
            return Ok(view.finalized.clone());
        }
        if let Some(block) = self.block_cache.blocks.lock().get(&height) {
            return Ok(block.clone());
        }
        if height == Height(0) {
            return Err(Problem::new(
                ErrorCode::NotRetained,
                "height 0 is the genesis; blocks start at height 1",
            ));
        }
        self.select_head(Some(height)).await?;
        let block = match read_block(self, height).await? {
            BlockReply::Found(block) => block,
            BlockReply::Missing(_) => Box::pin(self.search_block(height)).await?,
        };
        self.block_cache.blocks.lock().put(height, block.clone());
        self.block_cache.timestamps_ms.lock().put(height, block.block.header.timestamp_ms);
        Ok(block)
    }

    /// Returns the timestamp of the block at `height`, unless no node retains that block.
    pub(super) async fn find_timestamp_ms(
        self: &Arc<Self>,
        height: Height,
    ) -> Result<Option<u64>, Problem> {
        if let Some(&timestamp_ms) = self.block_cache.timestamps_ms.lock().get(&height) {
            return Ok(Some(timestamp_ms));
        }
        match self.load_block(height).await {
            Ok(finalized) => Ok(Some(finalized.block.header.timestamp_ms)),
            Err(Problem { code: ErrorCode::NotRetained, .. }) => Ok(None),
            Err(problem) => Err(problem),
        }
    }

    /// Returns the block at `height` with the summary of every shard.
    pub(crate) async fn load_view(
        self: &Arc<Self>,
        height: Height,
    ) -> Result<Arc<BlockView>, Problem> {
        let head = self.select_head(Some(height)).await?;
        let cached_view = self
            .chain
            .find_recent_view(height)
            .or_else(|| self.block_cache.views.lock().get(&height).cloned());
        if let Some(view) = cached_view {
            return Ok(view);
        }
        let finalized = self.load_block(height).await?;
        let leaves = Box::pin(self.find_leaves(&finalized.block.header, &head.view)).await?;
        let view = Arc::new(BlockView::new(finalized, leaves));
        self.block_cache.views.lock().put(height, view.clone());
        Ok(view)
    }

    /// Returns `view`, or the block at `state_height` if a replica's state is above `view`. This
    /// fails if this node is far behind, or if the replica named a false height.
    pub(super) async fn advance_view(
        self: &Arc<Self>,
        view: &Arc<BlockView>,
        state_height: Height,
    ) -> Result<Arc<BlockView>, Problem> {
        if state_height <= view.height() {
            return Ok(view.clone());
        }
        Box::pin(self.load_view(state_height)).await
    }

    /// Returns the chunk of `shard` that the block at `height` includes. The current scope keeps its
    /// reservation.
    pub(crate) async fn load_chunk(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<Arc<Chunk>, Problem> {
        let load = || async {
            let _permit = self.limits.acquire_remote_chunk(shard).await?;
            self.fetch_chunk(Route::new(self, shard), height).await
        };
        let expected_bytes = self.estimate_chunk_bytes(shard, height).await?;
        self.limits
            .read_memory
            .load_value(expected_bytes, load, |chunk| chunk.count_heap_bytes())
            .await
    }

    /// Returns the memory to reserve for a chunk until its size is known.
    pub(super) async fn estimate_chunk_bytes(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<usize, Problem> {
        let block = self.load_block(height).await?.block;
        let transaction_count = find_chunk_header(&block, shard)?.transaction_count as usize;
        Ok(EXPECTED_CREDITS_BYTES + transaction_count * EXPECTED_TRANSACTION_BYTES)
    }

    pub(super) async fn fetch_chunk(
        self: &Arc<Self>,
        route: Route<'_>,
        height: Height,
    ) -> Result<Arc<Chunk>, Problem> {
        let block = self.load_block(height).await?.block;
        let header = find_chunk_header(&block, route.shard)?;
        let is_valid = |chunk: &Arc<Chunk>| check_chunk(header.compute_pointer(), chunk).is_ok();
        route.fetch_valid_reply(&ChunkQuery(height), is_valid).await
    }

    pub(super) async fn prove_chunk(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<ChunkProof, Problem> {
        let view = self.load_view(height).await?;
        let chunk_header = Encoded(find_chunk_header(&view.finalized.block, shard)?.clone());
        Ok(ChunkProof { shard: view.prove_shard(shard), chunk_header })
    }

    /// Returns the height of the block that includes the source chunk of `batch`, which the chunk
    /// with `credit_header` has applied, unless no node retains the blocks that show it.
    pub(crate) async fn find_debit_height(
        self: &Arc<Self>,
        batch: BatchId,
        credit_header: &ChunkHeader,
    ) -> Result<Option<Height>, Problem> {
        let last_height =
            credit_header.version.get_last_inclusion_height(batch.height).min(credit_header.height);
        for height in (batch.height.0..last_height.0).map(Height) {
            match self.load_block(height).await {
                Err(problem) if problem.code == ErrorCode::NotRetained => return Ok(None),
                result => {
                    if result?.block.body.find_chunk(batch.source).is_some() {
                        return Ok(Some(height));
                    }
                }
            }
        }
        Ok(Some(last_height))
    }

    /// Returns the heights through `view` at which `destination` counted or applied credits from the chunk of
    /// `source` at `debit_height`, each with the highest key that its balances included by then.
    pub(super) async fn list_credit_steps(
        self: &Arc<Self>,
        (source, debit_height): (ShardId, Height),
        destination: ShardId,
        view: &BlockView,
    ) -> Result<Vec<(Height, CreditKey)>, Problem> {
        if source == destination {
            return Ok(vec![(debit_height, MAX_CREDIT_KEY)]);
        }
        let debit_block = self.load_block(debit_height).await?.block;
        let batch = find_chunk_header(&debit_block, source)?.get_batch_id(destination);
        let (mut steps, mut height, mut empty_count) = (Vec::new(), debit_height, 0);
        let last_height = view.get_chunk_height(destination);
        while height <= last_height {
            let block = self.load_block(height).await?.block;
            let chunk = block.body.find_chunk(destination);
            let last_key = chunk.and_then(|IncludedChunk { header, .. }| {
                let is_counted = header.counts_batch(destination, debit_height);
                is_counted.then_some(MAX_CREDIT_KEY).or(header.find_last_covered_key(batch))
            });
            steps.extend(last_key.map(|key| (height, key)));
            if last_key == Some(MAX_CREDIT_KEY) {
                break;
            }
            empty_count = if chunk.is_some() { 0 } else { empty_count + 1 };
            height = self.find_next_height(destination, (height, empty_count), last_height).await;
        }
        Ok(steps)
    }
}
