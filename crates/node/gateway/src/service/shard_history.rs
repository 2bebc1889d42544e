//! Pages of a shard's history: whole chunks, through one whose watermark covers the page.

use std::sync::Arc;

use basalt_api::{ErrorCode, InboxEvidence, Problem, ShardHistoryProof, ShardHistoryQuery};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{CreditDetails, Height, ShardId};
use basalt_verify::{ShardHistory, read_shard_history};
use tokio::time::Instant;

use super::events::describe_gap;
use crate::routing::{Route, SLOW_PEER_DURATION};
use crate::{Gateway, chain_view::BlockView, concurrency::report_internal_error};

/// A page ends at either limit, as soon as it is complete through some height.
const TARGET_PAGE_BYTES: usize = 4 << 20;
const TARGET_PAGE_HEIGHTS: u64 = 128;

impl Gateway {
    /// Returns the page without its history path.
    async fn build_shard_page(
        self: &Arc<Self>,
        shard: ShardId,
        query: ShardHistoryQuery,
        mut view: Arc<BlockView>,
    ) -> Result<ShardHistoryProof, Problem> {
        let (from_height, last_height) = (query.from_height, view.get_chunk_height(shard));
        let (mut chunks, mut last_entry, mut byte_count) = (Vec::new(), None, 0);
        // The page is complete below this height.
        let (mut watermark, started_at) = (from_height, Instant::now());
        for height in (from_height.0..=last_height.0).map(Height) {
            let fetch_chunk = async {
                let Some(entry) = self.load_chunk_entry(shard, height).await? else {
                    return Ok(None);
                };
                let route = Route::new_for_scan(self, shard);
                let cached = self.fetch_event_chunk(&route, height, None).await?;
                Ok(Some((entry, cached)))
            };
            match fetch_chunk.await {
                Ok(Some((entry, cached))) => {
                    let details = cached.credit_details.get().cloned().unwrap_or_default();
                    byte_count +=
                        count_encoded_bytes(chunks.push_mut(((*cached.chunk).clone(), details)));
                    (watermark, last_entry) = (entry.chunk.inbox.watermark, Some(entry));
                }
                // Only a chunk counts credits.
                Ok(None) if watermark >= height => watermark = height.next(),
                Ok(None) => {}
                Err(_) if watermark > from_height => {
                    view = self.load_view(height.saturating_sub(1)).await?;
                    break;
                }
                Err(problem) => {
                    return Err(describe_gap(problem, shard, from_height..=last_height));
                }
            }
            let is_full = byte_count >= TARGET_PAGE_BYTES
                || height.count_blocks_since(from_height) >= TARGET_PAGE_HEIGHTS
                || started_at.elapsed() > SLOW_PEER_DURATION;
            let is_complete = query.to_height.is_some_and(|to_height| watermark > to_height);
            if height < last_height && (is_complete || is_full && watermark > from_height) {
                view = self.load_view(height).await?;
                break;
            }
        }
        let mut inbox = None;
        let to_height = query.to_height.unwrap_or(last_height).min(last_height);
        if query.inbox == Some(true)
            && view.get_chunk_height(shard) == last_height
            && !chunks.is_empty()
            && watermark <= to_height
        {
            match self.load_inbox(shard, &view).await {
                Ok(loaded) => {
                    let transfers =
                        loaded.batches.iter().map(|batch| batch.delivery().transfers.clone());
                    inbox = Some(InboxEvidence {
                        proof: loaded.proof.clone(),
                        transfers: transfers.collect(),
                    });
                }
                Err(_) if watermark > from_height => {}
                Err(problem) => return Err(problem),
            }
        }
        let heights = chunks.iter().map(|(chunk, _)| chunk.header.height).collect();
        let history = self.list_history_blocks(view.height(), heights).await?;
        Ok(ShardHistoryProof {
            anchor: view.prove_shard(shard),
            history,
            chunks,
            last_entry,
            inbox,
        })
    }

    /// Returns the events of `shard` from `from_height` on, through at least that height.
    pub(super) async fn read_shard_page(
        self: &Arc<Self>,
        shard: ShardId,
        from_height: Height,
        view: Arc<BlockView>,
    ) -> Result<Arc<ShardHistory>, Problem> {
        let cache = &self.block_cache.shard_pages;
        let find_cached = || cache.lock().get(&(shard, from_height)).cloned();
        if let Some(page) = find_cached() {
            return Ok(page);
        }
        let _permit = self.limits.shard_pages.acquire().await?;
        // Another stream may have read the page meanwhile.
        if let Some(page) = find_cached() {
            return Ok(page);
        }
        let query =
            ShardHistoryQuery { min_height: None, from_height, to_height: None, inbox: Some(true) };
        let (proof, spec) = (self.build_shard_page(shard, query, view).await?, self.spec.clone());
        let read_page = move || {
            read_shard_history(&spec, shard, from_height, &proof).map_err(report_internal_error)
        };
        let page = Arc::new(self.limits.chunk_encodings.run_blocking(read_page).await?);
        let _evicted = cache.lock().push((shard, from_height), page.clone());
        Ok(page)
    }

    pub(crate) async fn prove_shard_history(
        self: &Arc<Self>,
        shard: ShardId,
        query: ShardHistoryQuery,
    ) -> Result<ShardHistoryProof, Problem> {
        let view = self.select_head(query.min_height).await?.view;
        let first_height = self.get_first_record_height(view.height())?;
        if query.from_height < first_height {
            let detail = format!(
                "from_height {} precedes the records, which start at height {first_height}",
                query.from_height
            );
            return Err(Problem::new(ErrorCode::MalformedRequest, detail));
        }
        let _permit = self.limits.downloads.acquire().await?;
        let mut proof = Box::pin(self.build_shard_page(shard, query, view)).await?;
        self.add_history_path(&mut proof.history).await?;
        Ok(proof)
    }

    /// Returns the transfers behind the credits that the chunk of `shard` at `height` applies.
    pub(crate) async fn load_credit_details(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<CreditDetails, Problem> {
        let cached = self.fetch_event_chunk(&Route::new(self, shard), height, None).await?;
        Ok(cached.credit_details.get().cloned().unwrap_or_default())
    }
}
