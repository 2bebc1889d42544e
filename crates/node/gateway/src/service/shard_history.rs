//! Pages of a shard's history: whole chunks, through one whose watermark covers the page.

use std::sync::Arc;

use basalt_api::{ErrorCode, InboxEvidence, Problem, ShardHistoryProof, ShardHistoryQuery};
use basalt_types::encoding::{count_encoded_bytes, encode};
use basalt_types::{CreditDetails, Height, ShardId};
use basalt_verify::{TARGET_SHARD_PAGE_EVENTS, count_max_events};
use tokio::time::Instant;

use super::events::describe_gap;
use crate::routing::{Route, SLOW_PEER_DURATION};
use crate::{Gateway, chain_view::BlockView};

/// A page ends at either limit or at [`TARGET_SHARD_PAGE_EVENTS`], as soon as it is complete through some height.
const TARGET_PAGE_BYTES: usize = 4 << 20;
const TARGET_PAGE_HEIGHTS: u64 = 128;

impl Gateway {
    /// Returns the page without its history path.
    pub(super) async fn build_shard_page(
        self: &Arc<Self>,
        shard: ShardId,
        query: ShardHistoryQuery,
        mut view: Arc<BlockView>,
    ) -> Result<ShardHistoryProof, Problem> {
        let (from_height, last_height) = (query.from_height, view.get_chunk_height(shard));
        let (mut chunks, mut last_entry, mut byte_count) = (Vec::new(), None, 0);
        let mut event_count = 0;
        // The page is complete below this height.
        let (mut watermark, started_at) = (from_height, Instant::now());
        for height in (from_height.0..=last_height.0).map(Height) {
            let fetch_chunk = async {
                let Some(entry) = self.load_chunk_entry(shard, height).await? else {
                    return Ok(None);
                };
                let route = Route::new_for_scan(self, shard);
                let cached = self.fetch_event_chunk(&route, height, None).await?;
                // The page has a copy, which is then encoded.
                self.limits.read_memory.reserve_bytes(cached.count_bytes()).await?;
                Ok(Some((entry, cached)))
            };
            match fetch_chunk.await {
                Ok(Some((entry, cached))) => {
                    let details = cached.credit_details.get().cloned().unwrap_or_default();
                    event_count += count_max_events(&cached.chunk, &details);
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
                || event_count >= TARGET_SHARD_PAGE_EVENTS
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

    /// Encodes the transfers behind the credits that the chunk of `shard` at `height` applies.
    pub(crate) async fn encode_credit_details(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<Vec<u8>, Problem> {
        let cached = self.fetch_event_chunk(&Route::new(self, shard), height, None).await?;
        Ok(encode(cached.credit_details.get().unwrap_or(&CreditDetails::default())))
    }
}
