//! Claims of other nodes that only whole chunks can prove: that a transaction is absent, and that
//! an event happened. The chunks are verified against this node's finalized headers.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, OnceLock};
use std::{num::NonZeroUsize, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_types::{AccountId, CreditDetails, Hash, Height, ShardId, TransactionId};
use basalt_verify::check_transfers;
use futures::{StreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::replica::{CachedChunk, CreditDetailsPageQuery, ProvedChunk};
use crate::{Gateway, routing::Route};

/// Number of chunks that one request downloads and examines at once.
pub(super) const MAX_CONCURRENT_CHUNKS_PER_REQUEST: usize = 8;
/// The streams of one shard read the same chunks at about the same time.
const CACHED_CHUNK_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// Holds about 75 default validity windows at 400 transactions per chunk.
const MAX_FINGERPRINT_BYTES: usize = 16 << 20;
/// Limits of one scan. It leaves its fingerprints in the cache, so a retry gets further.
const SCAN_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_SCANNED_HEIGHTS: usize = 8192;

/// The first bytes of a transaction hash. A match only causes a download of the chunk.
type Fingerprint = [u8; 4];

fn get_fingerprint(hash: &Hash) -> Fingerprint {
    *hash.0.first_chunk().expect("a hash is longer than a fingerprint")
}

/// The fingerprints of all transactions of recently scanned chunks.
struct FingerprintCache {
    chunks: LruCache<(ShardId, Height), Arc<[Fingerprint]>>,
    byte_count: usize,
}

impl FingerprintCache {
    fn insert_chunk(&mut self, key: (ShardId, Height), fingerprints: Arc<[Fingerprint]>) {
        const ENTRY_OVERHEAD_BYTES: usize = 96;
        let count_bytes = |list: &[Fingerprint]| size_of_val(list) + ENTRY_OVERHEAD_BYTES;
        self.byte_count += count_bytes(&fingerprints);
        self.byte_count -= self.chunks.put(key, fingerprints).map_or(0, |old| count_bytes(&old));
        while self.byte_count > MAX_FINGERPRINT_BYTES
            && let Some((_, evicted)) = self.chunks.pop_lru()
        {
            self.byte_count -= count_bytes(&evicted);
        }
    }
}

pub(super) struct RemoteChunks {
    chunks: Mutex<LruCache<(ShardId, Height), Arc<CachedChunk>>>,
    fingerprints: Mutex<FingerprintCache>,
}

impl Default for RemoteChunks {
    fn default() -> Self {
        Self {
            chunks: Mutex::new(LruCache::new(CACHED_CHUNK_COUNT)),
            fingerprints: Mutex::new(FingerprintCache {
                chunks: LruCache::unbounded(),
                byte_count: 0,
            }),
        }
    }
}

impl Gateway {
    /// Examines every chunk through `chunk_height` that could hold one of `ids`, and returns the
    /// executions. Each other id is absent, unless it is among the returned unretained ones.
    pub(super) async fn scan_validity_windows(
        self: &Arc<Self>,
        shard: ShardId,
        ids: &[TransactionId],
        chunk_height: Height,
    ) -> Result<(Vec<ProvedChunk>, HashSet<TransactionId>), Problem> {
        let max_expiry_blocks = self.spec.parameters().max_expiry_blocks.into();
        let mut heights = Vec::<Height>::new();
        for expiry_height in BTreeSet::from_iter(ids.iter().map(|id| id.expiry_height)) {
            let unlisted_from = heights.last().copied().unwrap_or_default().next();
            let first_height = expiry_height.saturating_sub(max_expiry_blocks).max(unlisted_from);
            heights.extend((first_height.0..=expiry_height.min(chunk_height).0).map(Height));
            if heights.len() > MAX_SCANNED_HEIGHTS {
                let detail =
                    format!("the validity windows span over {MAX_SCANNED_HEIGHTS} heights");
                return Err(Problem::new(ErrorCode::HistoryUnavailable, detail));
            }
        }
        let fingerprints = &HashSet::from_iter(ids.iter().map(|id| get_fingerprint(&id.hash)));
        let hashes = &HashSet::from_iter(ids.iter().map(|id| id.hash));
        let mut scans = stream::iter(heights)
            .map(|height| async move {
                (height, self.scan_chunk(shard, height, hashes, fingerprints).await)
            })
            .buffer_unordered(MAX_CONCURRENT_CHUNKS_PER_REQUEST);
        let (mut chunks, mut unretained_heights) = (Vec::new(), BTreeSet::new());
        let collect_scans = async {
            while let Some((height, result)) = scans.next().await {
                match result {
                    Err(problem) if !problem.retryable => _ = unretained_heights.insert(height),
                    result => chunks.extend(result?),
                }
            }
            Ok(())
        };
        timeout(SCAN_TIMEOUT, collect_scans).await.unwrap_or_else(|_| {
            let detail =
                format!("the chunks of shard {shard} did not arrive within {SCAN_TIMEOUT:?}");
            Err(Problem::new(ErrorCode::HistoryUnavailable, detail))
        })?;
        let unretained_ids = ids.iter().copied().filter(|id| {
            let window = id.expiry_height.saturating_sub(max_expiry_blocks)..=id.expiry_height;
            unretained_heights.range(window).next().is_some()
        });
        Ok((chunks, unretained_ids.collect()))
    }

    /// Returns the transactions at `height` that have one of `hashes`, if there are any.
    async fn scan_chunk(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
        hashes: &HashSet<Hash>,
        fingerprints: &HashSet<Fingerprint>,
    ) -> Result<Option<ProvedChunk>, Problem> {
        let (cache, chain_id) = (&self.block_cache.remote_chunks, self.spec.chain_id());
        let known = cache.fingerprints.lock().chunks.get(&(shard, height)).cloned();
        if known.is_some_and(|known| !known.iter().any(|entry| fingerprints.contains(entry))) {
            return Ok(None);
        }
        let _permit = self.limits.acquire_remote_chunk(shard).await?;
        let cached = match self.load_chunk(shard, height).await {
            Err(problem) if problem.code == ErrorCode::ChunkOmitted => {
                cache.fingerprints.lock().insert_chunk((shard, height), Arc::default());
                return Ok(None);
            }
            result => CachedChunk::new(result?, OnceLock::new()),
        };
        let executed = cached.get_transaction_hashes(chain_id);
        cache
            .fingerprints
            .lock()
            .insert_chunk((shard, height), executed.iter().map(get_fingerprint).collect());
        let matches = (0..).zip(executed).filter(|(_, hash)| hashes.contains(*hash));
        let indexes = Vec::from_iter(matches.map(|(index, _)| index));
        Ok((!indexes.is_empty()).then(|| cached.prove_outcomes(chain_id, &indexes)))
    }

    /// Downloads a chunk and its credit details from the sources of `route`.
    pub(super) async fn fetch_event_chunk(
        self: &Arc<Self>,
        route: &Route<'_>,
        height: Height,
        filter: Option<AccountId>,
    ) -> Result<Arc<CachedChunk>, Problem> {
        let (cache, key) = (&self.block_cache.remote_chunks, (route.shard, height));
        let _permit = self.limits.acquire_remote_chunk(route.shard).await?;
        let known = cache.chunks.lock().get(&key).cloned();
        let cached = match known {
            Some(cached) => cached,
            None => {
                let chunk = self.fetch_chunk(route.clone(), height).await?;
                cache
                    .chunks
                    .lock()
                    .get_or_insert(key, || CachedChunk::new(chunk, OnceLock::new()))
                    .clone()
            }
        };
        while cached.lacks_credit_details(filter) {
            self.fetch_details_page(route.clone(), &cached).await?;
        }
        Ok(cached)
    }

    /// Downloads the next page of the credit details of `cached`, unless they are complete.
    async fn fetch_details_page(
        &self,
        route: Route<'_>,
        cached: &CachedChunk,
    ) -> Result<(), Problem> {
        let mut details = cached.downloaded_details.lock().await;
        if cached.credit_details.get().is_some() {
            return Ok(());
        }
        let (height, first_batch) = (cached.chunk.header.height, details.batches.len());
        let missing_batches = &cached.chunk.body.incoming[first_batch..];
        let is_valid = |page: &CreditDetails| {
            (1..=missing_batches.len()).contains(&page.batches.len())
                && (page.batches.iter().zip(missing_batches))
                    .all(|(transfers, batch)| check_transfers(&self.spec, batch, transfers).is_ok())
        };
        let query = CreditDetailsPageQuery { height, first_batch: first_batch as u32 };
        let page = route.fetch_valid_reply(&query, is_valid).await?;
        details.batches.extend(page.batches);
        if details.batches.len() == cached.chunk.body.incoming.len() {
            cached.credit_details.get_or_init(|| std::mem::take(&mut details));
        }
        Ok(())
    }
}
