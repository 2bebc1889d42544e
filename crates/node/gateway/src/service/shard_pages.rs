//! The events of a shard, in pages that its streams share.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::{num::NonZeroUsize, time::Duration};

use basalt_api::{Problem, ShardHistoryQuery};
use basalt_types::{Height, ShardId};
use basalt_verify::{
    MAX_LISTING_EVENT_BYTES, ShardHistory, count_max_credit_events, count_max_events,
    read_shard_history,
};
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use crate::concurrency::{report_internal_error, run_in_memory_scope};
use crate::decoded_size::{DecodedSize, count_event_bytes};
use crate::{Gateway, chain_view::BlockView, sized_cache::SizedCache};

const CACHED_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(16).unwrap();
const MAX_CACHED_BYTES: usize = 32 << 20;
/// A stream that reads a page for longer builds it again.
const PAGE_LIFETIME: Duration = Duration::from_secs(10);

/// A shard with the first and the last height of a page.
type PageKey = (ShardId, Height, Height);
/// Held while the page that starts at a height is built.
type BuildLock = AsyncMutex<()>;

pub(super) struct ShardPageCache {
    pages: Arc<Mutex<SizedCache<PageKey, Arc<ShardHistory>>>>,
    build_locks: Mutex<HashMap<(ShardId, Height), Weak<BuildLock>>>,
}

impl Default for ShardPageCache {
    fn default() -> Self {
        let pages = Mutex::new(SizedCache::new(CACHED_PAGE_COUNT, MAX_CACHED_BYTES)).into();
        Self { pages, build_locks: Mutex::default() }
    }
}

impl ShardPageCache {
    fn find_page(&self, shard: ShardId, height: Height) -> Option<Arc<ShardHistory>> {
        let mut pages = self.pages.lock();
        let key =
            *pages.iter_keys().find(|key| key.0 == shard && (key.1..=key.2).contains(&height))?;
        pages.find_value(&key)
    }

    fn insert_page(&self, key: PageKey, page: Arc<ShardHistory>, byte_count: usize) {
        let _evicted = self.pages.lock().insert_value(key, page, byte_count);
        let pages = Arc::downgrade(&self.pages);
        tokio::spawn(async move {
            tokio::time::sleep(PAGE_LIFETIME).await;
            let _expired = pages.upgrade().and_then(|pages| pages.lock().remove_value(&key));
        });
    }

    fn get_build_lock(&self, key: (ShardId, Height)) -> Arc<BuildLock> {
        let mut locks = self.build_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    }
}

impl Gateway {
    /// Returns a page of `shard` that has `height`. The caller must hold no reservation.
    pub(super) async fn read_shard_page(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
        view: Arc<BlockView>,
    ) -> Result<Arc<ShardHistory>, Problem> {
        let cache = &self.block_cache.shard_pages;
        if let Some(page) = cache.find_page(shard, height) {
            return Ok(page);
        }
        let _guard = cache.get_build_lock((shard, height)).lock_owned().await;
        // Another stream may have read the page meanwhile.
        if let Some(page) = cache.find_page(shard, height) {
            return Ok(page);
        }
        let _permit = self.limits.shard_pages.acquire().await?;
        run_in_memory_scope(async {
            let (page, byte_count) = self.build_event_page(shard, height, view).await?;
            cache.insert_page((shard, height, page.to_height), page.clone(), byte_count);
            Ok(page)
        })
        .await
    }

    /// Returns the page that starts at `from_height`, with its size.
    async fn build_event_page(
        self: &Arc<Self>,
        shard: ShardId,
        from_height: Height,
        view: Arc<BlockView>,
    ) -> Result<(Arc<ShardHistory>, usize), Problem> {
        let query =
            ShardHistoryQuery { min_height: None, from_height, to_height: None, inbox: Some(true) };
        let (proof, spec) = (self.build_shard_page(shard, query, view).await?, self.spec.clone());
        let chunks = proof.chunks.iter().map(|(chunk, details)| {
            count_max_events(chunk, details) * MAX_LISTING_EVENT_BYTES
                + chunk.count_heap_bytes()
                + details.count_heap_bytes()
        });
        let batches = proof.inbox.iter().flat_map(|inbox| &inbox.transfers).map(|transfers| {
            count_max_credit_events(transfers) * MAX_LISTING_EVENT_BYTES
                + transfers.count_heap_bytes()
        });
        let byte_count = chunks.chain(batches).sum();
        self.limits.read_memory.reserve_bytes(byte_count).await?;
        let read_page = move || {
            let page = read_shard_history(&spec, shard, from_height, &proof)
                .map_err(report_internal_error)?;
            let byte_count = count_event_bytes(&page.events);
            Ok((page.into(), byte_count))
        };
        self.limits.chunk_encodings.run_blocking(read_page).await
    }
}
