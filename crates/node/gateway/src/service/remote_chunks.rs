//! Claims of other nodes that only whole chunks can prove: that a transaction is absent, and that
//! an event happened. The chunks are verified against this node's finalized headers.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, OnceLock};
use std::{num::NonZeroUsize, time::Duration};

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_history::derive_transfers;
use basalt_types::{
    AccountId, ChunkHeader, CreditDetails, Hash, Height, ReceiptBatch, ShardId, Transaction,
    TransactionId,
};
use basalt_verify::check_transfers;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::{task::coop::consume_budget, time::timeout};

use super::gaps::is_history_missing;
use crate::concurrency::{report_internal_error, run_in_memory_scope};
use crate::replica::{CachedChunk, CreditDetailsPageQuery, ProvedChunk};
use crate::{Gateway, routing::Route, sized_cache::SizedCache};

/// Number of chunks that one request downloads and examines at once.
pub(super) const MAX_CONCURRENT_CHUNKS_PER_REQUEST: usize = 8;
/// The streams of one shard read the same chunks at about the same time.
const CACHED_CHUNK_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
const MAX_CACHED_CHUNK_BYTES: usize = 16 << 20;
/// Holds about 75 default validity windows at 400 transactions per chunk.
const MAX_FINGERPRINT_BYTES: usize = 16 << 20;
/// The limit of one scan. It leaves its fingerprints in the cache, so a retry gets further.
const SCAN_TIMEOUT: Duration = Duration::from_secs(8);

/// The first bytes of a transaction hash. A match only causes a download of the chunk.
type Fingerprint = [u8; 4];

fn get_fingerprint(hash: &Hash) -> Fingerprint {
    *hash.0.first_chunk().expect("a hash is longer than a fingerprint")
}

/// What a scan has shown about some transactions. The others are undecided.
#[derive(Default)]
pub(super) struct WindowScan {
    pub executions: Vec<ProvedChunk>,
    /// The transactions whose whole validity windows were examined. Each is absent unless it is in `executions`.
    pub examined_ids: Vec<TransactionId>,
    pub unretained_ids: Vec<TransactionId>,
    /// Why the scan has ended early.
    pub problem: Option<Problem>,
}

type ChunkKey = (ShardId, Height);

pub(super) struct RemoteChunks {
    chunks: Mutex<SizedCache<ChunkKey, Arc<CachedChunk>>>,
    /// The fingerprints of all transactions of recently scanned chunks.
    fingerprints: Mutex<SizedCache<ChunkKey, Arc<[Fingerprint]>>>,
}

impl Default for RemoteChunks {
    fn default() -> Self {
        Self {
            chunks: Mutex::new(SizedCache::new(CACHED_CHUNK_COUNT, MAX_CACHED_CHUNK_BYTES)),
            fingerprints: Mutex::new(SizedCache::new(NonZeroUsize::MAX, MAX_FINGERPRINT_BYTES)),
        }
    }
}

impl RemoteChunks {
    fn insert_fingerprints(&self, key: ChunkKey, fingerprints: Arc<[Fingerprint]>) {
        const ENTRY_OVERHEAD_BYTES: usize = 96;
        let byte_count = size_of_val(&*fingerprints) + ENTRY_OVERHEAD_BYTES;
        self.fingerprints.lock().insert_value(key, fingerprints, byte_count);
    }

    /// Returns the cached chunk with `key`, which is `cached` unless there is another.
    fn insert_chunk(&self, key: ChunkKey, cached: Arc<CachedChunk>) -> Arc<CachedChunk> {
        let (byte_count, mut chunks) = (cached.count_bytes(), self.chunks.lock());
        if let Some(other) = chunks.find_value(&key).filter(|other| !Arc::ptr_eq(other, &cached)) {
            return other;
        }
        let _evicted = chunks.insert_value(key, cached.clone(), byte_count);
        drop(chunks);
        cached
    }
}

impl Gateway {
    /// Examines the chunks through `chunk_height` that could hold one of `ids`, from the newest, until
    /// one is unavailable or the time is up.
    pub(super) async fn scan_validity_windows(
        self: &Arc<Self>,
        shard: ShardId,
        ids: &[TransactionId],
        chunk_height: Height,
    ) -> WindowScan {
        let max_expiry_blocks = self.spec.parameters().max_expiry_blocks.into();
        let get_first_height =
            |expiry_height: Height| expiry_height.saturating_sub(max_expiry_blocks).max(Height(1));
        let (mut ranges, mut listed_from) = (Vec::new(), chunk_height.next());
        for expiry_height in
            BTreeSet::from_iter(ids.iter().map(|id| id.expiry_height)).into_iter().rev()
        {
            let first_height = get_first_height(expiry_height).min(listed_from);
            ranges.push((first_height.0..=expiry_height.0.min(listed_from.0 - 1)).rev());
            listed_from = first_height;
        }
        let fingerprints = &HashSet::from_iter(ids.iter().map(|id| get_fingerprint(&id.hash)));
        let hashes = &HashSet::from_iter(ids.iter().map(|id| id.hash));
        let mut scans = stream::iter(ranges.into_iter().flatten())
            .map(|height| async move {
                let scan = self.scan_chunk(shard, Height(height), hashes, fingerprints);
                (Height(height), run_in_memory_scope(scan).await)
            })
            .buffered(MAX_CONCURRENT_CHUNKS_PER_REQUEST);
        let (mut scan, mut unretained_heights) = (WindowScan::default(), BTreeSet::new());
        let mut scanned_from = chunk_height.next();
        let collect_scans = async {
            while let Some((height, result)) = scans.next().await {
                match result {
                    Err(problem) if !problem.retryable => _ = unretained_heights.insert(height),
                    result => scan.executions.extend(result?),
                }
                scanned_from = height;
                // A cached chunk needs no wait.
                consume_budget().await;
            }
            Ok(())
        };
        let result = timeout(SCAN_TIMEOUT, collect_scans).await.unwrap_or_else(|_| {
            let detail =
                format!("the chunks of shard {shard} did not arrive within {SCAN_TIMEOUT:?}");
            Err(Problem::new(ErrorCode::HistoryUnavailable, detail))
        });
        for &id in ids {
            let first_height = get_first_height(id.expiry_height);
            let mut later_gaps = unretained_heights.range(first_height..);
            if result.is_err() && first_height < scanned_from {
                continue;
            } else if later_gaps.next().is_some_and(|&height| height <= id.expiry_height) {
                scan.unretained_ids.push(id);
            } else {
                scan.examined_ids.push(id);
            }
        }
        WindowScan { problem: result.err(), ..scan }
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
        let known = cache.fingerprints.lock().find_value(&(shard, height));
        if known.is_some_and(|known| !known.iter().any(|entry| fingerprints.contains(entry))) {
            return Ok(None);
        }
        let cached = match self.load_chunk(shard, height).await {
            Err(problem) if problem.code == ErrorCode::ChunkOmitted => {
                cache.insert_fingerprints((shard, height), Arc::default());
                return Ok(None);
            }
            result => CachedChunk::new(result?, OnceLock::new()),
        };
        let executed = cached.get_transaction_hashes(chain_id);
        cache.insert_fingerprints((shard, height), executed.iter().map(get_fingerprint).collect());
        let matches = (0..).zip(executed).filter(|(_, hash)| hashes.contains(*hash));
        let indexes = Vec::from_iter(matches.map(|(index, _)| index));
        Ok((!indexes.is_empty()).then(|| cached.prove_outcomes(chain_id, &indexes)))
    }

    /// Downloads a chunk and its credit details from the sources of `route`. The current scope keeps
    /// their reservation.
    pub(super) async fn fetch_event_chunk(
        self: &Arc<Self>,
        route: &Route<'_>,
        height: Height,
        filter: Option<AccountId>,
    ) -> Result<Arc<CachedChunk>, Problem> {
        let expected_bytes = self.estimate_chunk_bytes(route.shard, height).await?;
        let load = || self.download_event_chunk(route, height, filter);
        self.limits
            .read_memory
            .load_value(expected_bytes, load, |cached| cached.count_bytes())
            .await
    }

    async fn download_event_chunk(
        self: &Arc<Self>,
        route: &Route<'_>,
        height: Height,
        filter: Option<AccountId>,
    ) -> Result<Arc<CachedChunk>, Problem> {
        let (cache, key) = (&self.block_cache.remote_chunks, (route.shard, height));
        let _permit = self.limits.acquire_remote_chunk(route.shard).await?;
        let known = cache.chunks.lock().find_value(&key);
        let cached = match known {
            Some(cached) => cached,
            None => {
                let chunk = self.fetch_chunk(route.clone(), height).await?;
                cache.insert_chunk(key, CachedChunk::new(chunk, OnceLock::new()))
            }
        };
        while cached.lacks_credit_details(filter) {
            self.fetch_details_page(route.clone(), &cached).await?;
            // The details have changed its size.
            cache.insert_chunk(key, cached.clone());
        }
        Ok(cached)
    }

    /// Downloads the next page of the credit details of `cached`, unless they are complete. If no source
    /// of `route` has them, it derives them all from their source chunks.
    async fn fetch_details_page(
        self: &Arc<Self>,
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
        match route.fetch_valid_reply(&query, is_valid).await {
            Ok(page) => details.batches.extend(page.batches),
            Err(problem) if is_history_missing(&problem) => {
                for batch in missing_batches {
                    match Box::pin(self.derive_transfers(batch, &cached.chunk.header)).await {
                        Ok(transfers) => details.batches.push(transfers),
                        Err(cause) => return Err(describe_lost_details(problem, cause, height)),
                    }
                }
            }
            Err(problem) => return Err(problem),
        }
        if details.batches.len() == cached.chunk.body.incoming.len() {
            cached.credit_details.get_or_init(|| std::mem::take(&mut details));
        }
        Ok(())
    }

    /// Returns the transfers of `batch`, which the chunk with `header` applies, from its source chunk.
    async fn derive_transfers(
        self: &Arc<Self>,
        batch: &ReceiptBatch,
        header: &ChunkHeader,
    ) -> Result<Vec<Transaction>, Problem> {
        let height = self.find_debit_height(batch.id, header).await?.ok_or_else(|| {
            let detail = format!("no node retains the block at height {}", batch.id.height);
            Problem::new(ErrorCode::NotRetained, detail)
        })?;
        let chunk = self.fetch_chunk(Route::new(self, batch.id.source), height).await?;
        let (spec, batch) = (self.spec.clone(), batch.clone());
        let derive = move || {
            derive_transfers(&spec, &chunk, &batch).ok_or_else(|| {
                report_internal_error(format!("the chunk at height {height} lacks {:?}", batch.id))
            })
        };
        self.limits.chunk_encodings.run_blocking(derive).await
    }
}

/// Joins the `problem` of the credit details at `height` with the `cause` for which a source chunk is
/// missing too. The result is final only if both are, and its gap ends where either does.
fn describe_lost_details(problem: Problem, cause: Problem, height: Height) -> Problem {
    let get_last_height = |one: &Problem| one.missing_heights.as_ref().map(|gap| gap.last);
    let last = get_last_height(&problem).min(get_last_height(&cause)).unwrap_or(height).max(height);
    let first = problem.missing_heights.as_ref().map_or(height, |gap| gap.first.min(height));
    let problem =
        if problem.retryable || cause.code == ErrorCode::NotRetained { problem } else { cause };
    Problem { missing_heights: Some(Box::new(HeightRange { first, last })), ..problem }
}
