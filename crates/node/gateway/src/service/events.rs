//! Event streams. A page from another node is [verified](super::listing_proof).

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{
    Cursor, EventKind, HeightRange, LedgerEvent, OperationJson, Problem, TransactionStatus,
};
use basalt_runtime::{Effect, TransactionRules};
use basalt_types::{AccountId, ChainSpec, Height, ShardId};
use tokio::time::{Instant, sleep};

use super::cross_check::{Comparison, confirm_reply};
use super::listing_proof::{Listing, get_next_cursor};
use crate::replica::{ChunkEvent, EventsQuery, EventsReply, get_resume_height};
use crate::{
    Gateway,
    routing::{Route, remove_unconfirmed_gap},
};

/// Time without progress after which a stream ends with its latest error.
const STREAM_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The same in block intervals, which applies if it is longer.
const STREAM_STALL_BLOCKS: u32 = 10;
const STREAM_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Limits the gap that `problem` names, if any, to the `required` heights, and states it in the detail.
pub(super) fn describe_gap(
    mut problem: Problem,
    shard: ShardId,
    required: RangeInclusive<Height>,
) -> Problem {
    let Some(gap) = problem.missing_heights.take() else { return problem };
    let (first, last) = (gap.first.max(*required.start()), gap.last.min(*required.end()));
    if first <= last {
        problem.detail = if problem.retryable {
            format!("heights {first} through {last} are unavailable: {}", problem.detail)
        } else {
            format!(
                "no node retains heights {first} through {last} of shard {shard}; from_height {} starts after them",
                last.next()
            )
        };
        problem.missing_heights = Some(Box::new(HeightRange { first, last }));
    }
    problem
}

impl ChunkEvent {
    pub(crate) fn to_ledger_event(
        &self,
        spec: &ChainSpec,
        timestamp_ms: Option<u64>,
    ) -> LedgerEvent {
        let Self { cursor, account, is_credit, ref transaction, outcome } = *self;
        let posting = transaction.list_postings(outcome).nth(usize::from(is_credit));
        let kind = match posting.map(|posting| posting.effect) {
            None => EventKind::Declined,
            Some(Effect::Debit(..)) => EventKind::Debit,
            Some(Effect::Credit(..)) => EventKind::Credit,
            Some(Effect::Opening(_)) => EventKind::AccountOpened,
            Some(Effect::KeyRotation(_)) => EventKind::KeyRotated,
        };
        let status = TransactionStatus::from_outcome(outcome, false, cursor.height, None);
        LedgerEvent {
            cursor,
            height: cursor.height,
            timestamp_ms,
            kind,
            account,
            id: transaction.compute_id(spec.chain_id()),
            payment_id: transaction.replay_key.get_payment_id(),
            from: transaction.from,
            operation: OperationJson::from_operation(spec, &transaction.operation),
            decline_reason: status.decline_reason,
            opened_account: status.opened_account,
            balance: None,
        }
    }
}

/// A reader's position in the finalized log. The reader pulls pages, so no queue can overflow: a
/// slow reader only falls behind, until it leaves the retained range and gets `not_retained`.
pub(crate) struct EventSource {
    pub gateway: Arc<Gateway>,
    pub shard: ShardId,
    pub account: Option<AccountId>,
    pub cursor: Cursor,
}

impl EventSource {
    /// Advances the cursor, and returns the events that it passed, with their blocks' timestamps.
    pub async fn fetch_next_page(&mut self) -> Result<Vec<(ChunkEvent, Option<u64>)>, Problem> {
        let deadline = Instant::now() + self.get_stall_timeout();
        loop {
            match self.try_fetch_page().await {
                Err(problem) if problem.retryable && Instant::now() < deadline => {
                    sleep(STREAM_RETRY_INTERVAL).await
                }
                result => return result.map_err(remove_unconfirmed_gap),
            }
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

    async fn try_fetch_page(&mut self) -> Result<Vec<(ChunkEvent, Option<u64>)>, Problem> {
        let next_height = self.get_completed_height().map_or(self.cursor.height, Height::next);
        let view =
            self.gateway.chain.wait_for_head(next_height, self.get_stall_timeout()).await?.view;
        let chunk_height = view.get_chunk_height(self.shard);
        let (after, chunk_end) = (self.cursor, Cursor::from_height_end(chunk_height));
        let (mut events, mut through) = (Vec::new(), chunk_end);
        if after < chunk_end && chunk_height > Height(0) {
            let query = EventsQuery { account: self.account, after, chunk_height };
            let reply = self.fetch_reply(&query).await?;
            (events, through) = (reply.events, reply.through);
        }
        let heights = Vec::from_iter(events.iter().map(|event| event.cursor.height));
        let timestamps_ms = Box::pin(self.gateway.find_page_timestamps_ms(heights)).await?;
        let mut page = Vec::with_capacity(events.len());
        for event in events {
            let Some(&timestamp_ms) = timestamps_ms.get(&event.cursor.height) else {
                through = Cursor::from_height_end(event.cursor.height.saturating_sub(1));
                break;
            };
            page.push((event, timestamp_ms));
        }
        self.cursor =
            if through == chunk_end { Cursor::from_height_end(view.height()) } else { through };
        Ok(page)
    }

    async fn fetch_reply(&self, query: &EventsQuery) -> Result<EventsReply, Problem> {
        let mut route = Route::new(&self.gateway, self.shard);
        while let Some(mut reply) = route.fetch_next_reply(query).await {
            if !is_ordered(query, &reply) {
                route.reject_reply();
                continue;
            }
            let Some(is_complete) = self.verify_reply(&mut route, query, &mut reply, false).await
            else {
                continue;
            };
            let compare = |other| compare_pages(query, &mut reply, other);
            if is_complete
                || Box::pin(confirm_reply(&self.gateway, &route, query, compare)).await
                || self.verify_reply(&mut route, query, &mut reply, true).await == Some(true)
            {
                return Ok(reply);
            }
        }
        Err(describe_gap(
            route.build_problem(),
            self.shard,
            get_resume_height(query.after)..=query.chunk_height,
        ))
    }

    /// Verifies `reply`, the latest one of `route`, and cuts it before an unavailable chunk. Returns
    /// whether proofs cover all of it, or `None` after recording a failure.
    async fn verify_reply(
        &self,
        route: &mut Route<'_>,
        query: &EventsQuery,
        reply: &mut EventsReply,
        is_unconfirmed: bool,
    ) -> Option<bool> {
        let listing = Listing {
            account: self.account,
            cursors: get_next_cursor(query.after)..=reply.through,
            statement_order: None,
            items: reply.events.iter().map(|event| (event, None)).collect(),
            current_height: query.chunk_height,
            is_unconfirmed,
        };
        let verified = self.gateway.verify_listing(route, listing).await?;
        reply.events.truncate(verified.item_count);
        reply.through = verified.early_end.unwrap_or(reply.through);
        Some(verified.is_complete)
    }
}

/// Returns whether `reply` advances, and stays within the heights of `query`.
fn is_ordered(query: &EventsQuery, reply: &EventsReply) -> bool {
    let cursors = reply.events.iter().map(|event| event.cursor);
    query.after < reply.through
        && [query.after].into_iter().chain(cursors.clone()).is_sorted_by(|left, right| left < right)
        && cursors.chain([reply.through, Cursor::from_height_end(query.chunk_height)]).is_sorted()
}

/// Compares `reply` with another node's answer to `query`, which is a page or a gap.
fn compare_pages(
    query: &EventsQuery,
    reply: &mut EventsReply,
    other: Result<EventsReply, Option<HeightRange>>,
) -> Comparison {
    let (end, comparison) = match other {
        Ok(other) => {
            let through = reply.through.min(other.through);
            let is_shared = |event: &&ChunkEvent| event.cursor <= through;
            if !is_ordered(query, &other)
                || !reply.events.iter().filter(is_shared).eq(other.events.iter().filter(is_shared))
            {
                return Comparison::Different;
            }
            (through, Comparison::Equal)
        }
        // The other node has the heights above its gap, so the next page can be compared.
        Err(gap) => {
            let end = gap.map(|gap| Cursor::from_height_end(gap.last));
            (end.filter(|end| query.after < *end).unwrap_or(reply.through), Comparison::Unknown)
        }
    };
    reply.through = reply.through.min(end);
    reply.events.retain(|event| event.cursor <= end);
    comparison
}
