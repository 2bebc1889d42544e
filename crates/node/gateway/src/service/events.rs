//! Event streams. Their pages have the same sources as those of [statements](super::statement).

use std::{sync::Arc, time::Duration};

use basalt_api::limits::MAX_STATEMENT_ENTRIES;
use basalt_api::{Cursor, ErrorCode, Problem, StatementOrder};
use basalt_types::{AccountId, Height, ShardId};
use basalt_verify::AccountEvent;
use tokio::time::{Instant, sleep, timeout};

use super::idle_streams::{IdleResult, StreamBatch};
use super::statement::EventPage;
use crate::concurrency::{Lease, get_size_class, run_in_memory_scope};
use crate::decoded_size::count_event_bytes;
use crate::replica::{EventsQuery, MAX_PAGE_EVENTS, get_resume_height};
use crate::{Gateway, chain_view::BlockView, routing::remove_unconfirmed_gap};

/// Time without progress after which a stream ends with its latest error.
const STREAM_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The same in block intervals, which applies if it is longer.
const STREAM_STALL_BLOCKS: u32 = 10;
/// An account stream that is further behind the head reads by itself.
const MAX_SHARING_LAG_BLOCKS: u64 = 4;
/// A larger page counts as a response until it is sent.
const MAX_UNLEASED_PAGE_BYTES: usize = 4 << 10;
/// The page of a shard stream while the response memory is busy. All 512 streams then fit it.
const BUSY_PAGE_EVENTS: usize = 256;
const STREAM_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// A reader's position in the finalized log. The reader pulls pages, so no queue can overflow: a
/// slow reader only falls behind, until it leaves the retained range and gets `not_retained`.
pub(crate) struct EventSource {
    pub gateway: Arc<Gateway>,
    pub shard: ShardId,
    pub account: Option<AccountId>,
    pub cursor: Cursor,
    /// The share of the response memory that was reserved for the page being read.
    pub page_lease: Option<Lease>,
}

impl EventSource {
    /// Advances the cursor, and returns the events that it passed, with the lease of their memory.
    pub async fn fetch_next_page(&mut self) -> Result<(Vec<AccountEvent>, Option<Lease>), Problem> {
        let deadline = Instant::now() + self.get_stall_timeout();
        loop {
            match self.try_fetch_page().await {
                Err(problem) if problem.retryable && Instant::now() < deadline => {
                    sleep(STREAM_RETRY_INTERVAL).await
                }
                Err(problem) => return Err(remove_unconfirmed_gap(problem)),
                Ok(events) => return Ok((events, self.page_lease.take())),
            }
        }
    }

    async fn reserve_page(&mut self, events: &[AccountEvent]) {
        let byte_count = count_event_bytes(events);
        if self.page_lease.is_none() && byte_count > MAX_UNLEASED_PAGE_BYTES {
            let (pool, class) = (&self.gateway.limits.response_bytes, get_size_class(byte_count));
            self.page_lease = Some(pool.acquire(("events", class), byte_count).await);
        }
    }

    /// Returns the cursor's height, if the cursor is after every event of that height.
    pub fn get_completed_height(&self) -> Option<Height> {
        (self.cursor == Cursor::from_height_end(self.cursor.height)).then_some(self.cursor.height)
    }

    fn get_stall_timeout(&self) -> Duration {
        let interval_ms = self.gateway.spec.parameters().block_interval_ms;
        STREAM_STALL_TIMEOUT.max(Duration::from_millis(interval_ms.into()) * STREAM_STALL_BLOCKS)
    }

    /// Waits with the shard's other streams. Returns a height through which the account has no event,
    /// or else `None` with the cursor at the position from which to read.
    async fn skip_idle_heights(&mut self) -> Result<Option<Height>, Problem> {
        let (gateway, from_height) = (&self.gateway, get_resume_height(self.cursor));
        let is_current = self.get_completed_height().is_some()
            && from_height.saturating_add(MAX_SHARING_LAG_BLOCKS)
                >= gateway.chain.get_head_height();
        let Some(account) =
            self.account.filter(|_| is_current && gateway.has_many_account_streams())
        else {
            return Ok(None);
        };
        let interval = Duration::from_millis(gateway.spec.parameters().block_interval_ms.into());
        let duration =
            self.get_stall_timeout() + interval * gateway.get_max_unreported_blocks() as u32;
        let result = gateway.join_batch(StreamBatch { shard: self.shard, from_height }, account);
        match timeout(duration, result).await.ok().flatten() {
            Some(IdleResult::Complete(height)) => Ok(Some(height)),
            Some(IdleResult::ReadFrom(height)) => {
                self.cursor = Cursor::from_height_end(height.saturating_sub(1));
                Ok(None)
            }
            None => {
                let detail = format!("the stream has made no progress for {duration:?}");
                Err(Problem::new(ErrorCode::NodeBehind, detail))
            }
        }
    }

    async fn try_fetch_page(&mut self) -> Result<Vec<AccountEvent>, Problem> {
        if let Some(height) = self.skip_idle_heights().await? {
            self.cursor = Cursor::from_height_end(height);
            return Ok(Vec::new());
        }
        let next_height = self.get_completed_height().map_or(self.cursor.height, Height::next);
        let view =
            self.gateway.chain.wait_for_head(next_height, self.get_stall_timeout()).await?.view;
        let gateway = self.gateway.clone();
        let _permit = match self.account {
            Some(_) => Some(gateway.limits.stream_pages.acquire().await?),
            None => None,
        };
        run_in_memory_scope(async {
            let mut page = Box::pin(self.read_page(&view)).await?;
            page.events.retain(|event| event.cursor > self.cursor);
            page.truncate(MAX_PAGE_EVENTS);
            page.events.shrink_to_fit();
            self.reserve_page(&page.events).await;
            self.cursor = page.end;
            Ok(page.events)
        })
        .await
    }

    /// Returns a page that starts at the cursor's height or, if that is complete, at the next one.
    async fn read_page(&mut self, view: &Arc<BlockView>) -> Result<EventPage, Problem> {
        let Self { ref gateway, shard, account, cursor, .. } = *self;
        let (from_height, order) = (get_resume_height(cursor), StatementOrder::Ascending);
        let chunk_height = view.get_chunk_height(shard);
        if from_height > chunk_height {
            return Ok(EventPage::new(from_height..=view.height(), Vec::new(), order));
        }
        let first_record_height = gateway.find_first_record_height().unwrap_or(Height(u64::MAX));
        if from_height < first_record_height {
            let heights = from_height..=chunk_height.min(first_record_height.saturating_sub(1));
            let query = EventsQuery { account, after: cursor, chunk_height: *heights.end() };
            let Some(reply) = gateway.query_local_replica(shard, query).await else {
                let range =
                    gateway.scan_chunks((shard, account), heights, order, MAX_PAGE_EVENTS).await?;
                return Ok(EventPage::new(range.heights, range.events, order));
            };
            let events =
                reply.events.into_iter().map(|event| event.into_account_event(&gateway.spec));
            return gateway
                .add_timestamps(
                    EventPage {
                        events: events.collect(),
                        end: reply.through,
                        balances: Vec::new(),
                    },
                    order,
                )
                .await;
        }
        if let Some(account) = account {
            let heights = from_height..=view.height();
            return gateway
                .read_record_events(account, heights, order, MAX_STATEMENT_ENTRIES, view)
                .await;
        }
        let history = gateway.read_shard_page(shard, from_height, view.clone()).await?;
        let events = &history.events[history.events.partition_point(|one| one.cursor <= cursor)..];
        let is_busy = gateway.limits.response_bytes.is_busy();
        let max_count = if is_busy { BUSY_PAGE_EVENTS } else { MAX_PAGE_EVENTS };
        let events = &events[..events.len().min(max_count + 1)];
        // The streams of a shard share `history`, so those that wait for memory hold no copy.
        self.reserve_page(events).await;
        let mut page = EventPage::new(from_height..=history.to_height, events.to_vec(), order);
        page.truncate(max_count);
        Ok(page)
    }
}
