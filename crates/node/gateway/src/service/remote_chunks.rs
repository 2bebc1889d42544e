//! Claims of other nodes that only whole chunks can prove: that a transaction is absent, and that
//! an event happened. The chunks are verified against this node's finalized headers.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, OnceLock};
use std::{num::NonZeroUsize, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_runtime::compute_details_hash;
use basalt_types::{AccountId, CreditDetails, Hash, Height, PeerId, ShardId, TransactionId};
use futures::{StreamExt, TryStreamExt, future::ready, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::replica::{CachedChunk, ChunkEvent, CreditDetailsQuery, ProvedChunk};
use crate::{Gateway, routing::Route};

/// Number of chunks that one request downloads and examines at once.
const MAX_CONCURRENT_CHUNKS_PER_REQUEST: usize = 8;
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
    /// executions. All other ids are absent.
    pub(super) async fn scan_validity_windows(
        self: &Arc<Self>,
        shard: ShardId,
        ids: &[TransactionId],
        chunk_height: Height,
    ) -> Result<Vec<ProvedChunk>, Problem> {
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
        let scans = stream::iter(heights)
            .map(|height| self.scan_chunk(shard, height, hashes, fingerprints))
            .buffer_unordered(MAX_CONCURRENT_CHUNKS_PER_REQUEST)
            .try_filter_map(|proved| ready(Ok(proved)));
        timeout(SCAN_TIMEOUT, scans.try_collect()).await.unwrap_or_else(|_| {
            let detail =
                format!("the chunks of shard {shard} did not arrive within {SCAN_TIMEOUT:?}");
            Err(Problem::new(ErrorCode::HistoryUnavailable, detail))
        })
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
        let _permit = self.limits.remote_chunks.acquire().await?;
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

    /// Returns whether each of `events`, the latest reply of `route`, is an event of `filter` in a
    /// finalized chunk. The replica that listed the events must supply those chunks.
    pub(super) async fn verify_events(
        self: &Arc<Self>,
        route: &Route<'_>,
        filter: Option<AccountId>,
        mut events: Vec<&ChunkEvent>,
    ) -> bool {
        let Some(peer) = route.get_current_peer() else { return true };
        events.sort_by_key(|event| event.cursor);
        let groups = events.chunk_by(|left, right| left.cursor.height == right.cursor.height);
        let checks = Vec::from_iter(groups.map(|group| async move {
            let height = group[0].cursor.height;
            let Ok(cached) = self.fetch_event_chunk(peer, route.shard, height, filter).await else {
                return false;
            };
            let mut unmatched = group.iter().peekable();
            cached.visit_events(&self.spec, filter, &mut |cursor, build_event| {
                unmatched.next_if(|event| event.cursor == cursor && ***event == build_event());
            });
            unmatched.peek().is_none()
        }));
        stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CHUNKS_PER_REQUEST).all(ready).await
    }

    async fn fetch_event_chunk(
        self: &Arc<Self>,
        peer: PeerId,
        shard: ShardId,
        height: Height,
        filter: Option<AccountId>,
    ) -> Result<Arc<CachedChunk>, Problem> {
        let (cache, key) = (&self.block_cache.remote_chunks, (shard, height));
        let _permit = self.limits.remote_chunks.acquire().await?;
        let create_route = || Route::new_to_peer(self, shard, peer);
        let known = cache.chunks.lock().get(&key).cloned();
        let cached = match known {
            Some(cached) => cached,
            None => {
                let chunk = self.fetch_chunk(create_route(), height).await?;
                cache
                    .chunks
                    .lock()
                    .get_or_insert(key, || CachedChunk::new(chunk, OnceLock::new()))
                    .clone()
            }
        };
        if cached.lacks_credit_details(filter) {
            let is_valid = |details: &CreditDetails| {
                let hashes =
                    details.batches.iter().map(|batch| compute_details_hash(&self.spec, batch));
                hashes.eq(cached.chunk.body.incoming.iter().map(|batch| batch.details_hash))
            };
            let details =
                create_route().fetch_valid_reply(&CreditDetailsQuery(height), is_valid).await?;
            cached.credit_details.get_or_init(|| details);
        }
        Ok(cached)
    }
}
