//! Pages of a shard's history: whole chunks, through one whose watermark covers the page.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use basalt_api::{
    ChunkEntry, ErrorCode, InboxEvidence, Problem, ShardHistoryProof, ShardHistoryQuery,
    StatementOrder,
};
use basalt_types::encoding::{count_encoded_bytes, encode};
use basalt_types::{Chunk, CreditDetails, Height, ShardId};
use basalt_verify::{TARGET_SHARD_PAGE_EVENTS, count_max_events};
use futures::{StreamExt, stream::FuturesOrdered};
use tokio::time::Instant;

use super::remote_chunks::MAX_CONCURRENT_CHUNKS_PER_REQUEST;
use super::{gaps::describe_gap, stalls::should_skip_stall};
use crate::routing::{Route, SLOW_PEER_DURATION};
use crate::{Gateway, chain_view::BlockView, replica::CachedChunk};

/// A page ends at either limit or at [`TARGET_SHARD_PAGE_EVENTS`], as soon as it is complete through some height.
const TARGET_PAGE_BYTES: usize = 4 << 20;
const TARGET_PAGE_HEIGHTS: u64 = 128;
/// The size of the chunks that a page requests at once, if they resemble its latest one.
const TARGET_READ_AHEAD_BYTES: usize = 1 << 20;
/// Twice the chunks that a shard may download at once, so that the next ones have their blocks.
const MAX_READ_AHEAD_HEIGHTS: usize = 2 * MAX_CONCURRENT_CHUNKS_PER_REQUEST;

/// The chunks of a page so far.
struct PageChunks {
    chunks: Vec<(Chunk, CreditDetails)>,
    last_entry: Option<ChunkEntry>,
    /// The page is complete below this height.
    watermark: Height,
    /// The height of the anchor, if the page ends before the shard's last chunk.
    end_height: Option<Height>,
}

impl PageChunks {
    /// Advances the watermark over `heights` without a chunk, because only a chunk counts credits.
    fn pass_empty_heights(&mut self, heights: Range<Height>) {
        if self.watermark >= heights.start {
            self.watermark = self.watermark.max(heights.end);
        }
    }
}

fn describe_page_gap(problem: Problem, shard: ShardId, heights: RangeInclusive<Height>) -> Problem {
    let max_height = *heights.end();
    describe_gap(problem, shard, (heights, StatementOrder::Ascending), max_height)
}

impl Gateway {
    async fn load_page_chunk(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<Option<(ChunkEntry, Arc<CachedChunk>)>, Problem> {
        let Some(entry) = self.load_chunk_entry(shard, height).await? else { return Ok(None) };
        let cached =
            self.fetch_event_chunk(&Route::new_for_scan(self, shard), height, None).await?;
        // The page has a copy, which is then encoded.
        self.limits.read_memory.reserve_bytes(cached.count_bytes()).await?;
        Ok(Some((entry, cached)))
    }

    /// Reads the chunks of a page, of which the one at `last_height` is the last possible.
    async fn collect_page_chunks(
        self: &Arc<Self>,
        shard: ShardId,
        ShardHistoryQuery { from_height, to_height, .. }: ShardHistoryQuery,
        last_height: Height,
    ) -> Result<PageChunks, Problem> {
        let (chunks, last_entry, end_height) = Default::default();
        let mut page = PageChunks { chunks, last_entry, watermark: from_height, end_height };
        let (mut byte_count, mut event_count, mut empty_count) = (0, 0, 0);
        let (mut height, mut next_read_height, mut read_count) = (from_height, from_height, 1);
        let (mut reads, started_at) = (FuturesOrdered::new(), Instant::now());
        while height <= last_height {
            // Each height takes several round trips, so small chunks are read ahead.
            let end = last_height.min(to_height.map_or(last_height, Height::next).max(height));
            while reads.len() < read_count && next_read_height <= end {
                reads.push_back(self.load_page_chunk(shard, next_read_height));
                next_read_height = next_read_height.next();
            }
            match reads.next().await.expect("the read of height has started") {
                Ok(Some((entry, cached))) => {
                    let details = cached.credit_details.get().cloned().unwrap_or_default();
                    event_count += count_max_events(&cached.chunk, &details);
                    let chunk = page.chunks.push_mut(((*cached.chunk).clone(), details));
                    let chunk_bytes = count_encoded_bytes(chunk);
                    (byte_count, empty_count) = (byte_count + chunk_bytes, 0);
                    read_count =
                        (TARGET_READ_AHEAD_BYTES / chunk_bytes).clamp(1, MAX_READ_AHEAD_HEIGHTS);
                    (page.watermark, page.last_entry) = (entry.chunk.inbox.watermark, Some(entry));
                }
                Ok(None) => {
                    empty_count += 1;
                    page.pass_empty_heights(height..height.next());
                }
                Err(_) if page.watermark > from_height => {
                    return Ok(PageChunks { end_height: Some(height.saturating_sub(1)), ..page });
                }
                Err(problem) => return Err(problem),
            }
            let is_full = byte_count >= TARGET_PAGE_BYTES
                || event_count >= TARGET_SHARD_PAGE_EVENTS
                || height.count_blocks_since(from_height) >= TARGET_PAGE_HEIGHTS
                || started_at.elapsed() > SLOW_PEER_DURATION;
            let is_complete = to_height.is_some_and(|to_height| page.watermark > to_height);
            if height < last_height && (is_complete || is_full && page.watermark > from_height) {
                return Ok(PageChunks { end_height: Some(height), ..page });
            }
            let empty_height = height;
            height = height.next();
            if should_skip_stall(empty_count) {
                // Reads that are not polled would keep their permits.
                reads = FuturesOrdered::new();
                let next_height =
                    self.find_next_height(shard, (empty_height, empty_count), last_height).await;
                page.pass_empty_heights(height..next_height);
                (height, next_read_height) = (next_height, next_height);
            }
        }
        Ok(page)
    }

    /// Returns the page without its history path.
    pub(super) async fn build_shard_page(
        self: &Arc<Self>,
        shard: ShardId,
        query: ShardHistoryQuery,
        mut view: Arc<BlockView>,
    ) -> Result<ShardHistoryProof, Problem> {
        let (from_height, last_height) = (query.from_height, view.get_chunk_height(shard));
        let result = Box::pin(self.collect_page_chunks(shard, query, last_height)).await;
        let PageChunks { chunks, last_entry, watermark, end_height } = result
            .map_err(|problem| describe_page_gap(problem, shard, from_height..=last_height))?;
        if let Some(height) = end_height {
            view = self.load_view(height).await?;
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
        let _permit = self.limits.listings.acquire().await?;
        let mut proof = Box::pin(self.build_shard_page(shard, query, view)).await?;
        let heights = query.from_height..=proof.anchor.header.0.height;
        let result = self.add_history_path(&mut proof.history).await;
        result.map_err(|problem| describe_page_gap(problem, shard, heights))?;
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
