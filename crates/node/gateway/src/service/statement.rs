//! Statements. A page comes from whichever replica or archive has its heights.
//!
//! A page from another node is [verified](super::listing_proof).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_api::limits::MAX_STATEMENT_ENTRIES;
use basalt_api::{
    Cursor, Direction, ErrorCode, Problem, StatementEntry, StatementOrder, StatementResponse,
    describe_balances, get_currency_code,
};
use basalt_types::{AccountId, Amount, ChainSpec, Height, Operation, Outcome};
use futures::future::try_join_all;
use tokio::time::Instant;

use super::cross_check::{Comparison, build_unconfirmed_problem, confirm_reply};
use super::listing_proof::{Listing, get_next_cursor, get_previous_cursor};
use super::{events::describe_gap, period::is_period_unfinished};
use crate::replica::{Anchor, BlockReply, ChunkEvent, StatementQuery, StatementReply, read_block};
use crate::{Gateway, routing::Route};

/// Maximum number of replicas' ranges and gaps between the head and a page.
const MAX_HISTORY_RANGES: usize = 32;
const MAX_CONCURRENT_BLOCKS: usize = 8;
/// Time after which a page ends before a block that only a peer can supply.
const TIMESTAMP_FETCH_DURATION: Duration = Duration::from_secs(2);

impl Gateway {
    pub(crate) async fn read_statement(
        self: &Arc<Self>,
        account: AccountId,
        parameters: basalt_api::StatementQuery,
    ) -> Result<StatementResponse, Problem> {
        let (view, shard) =
            (self.select_head(parameters.min_height).await?.view, self.spec.get_shard(account));
        self.check_account_exists(account, &view)?;
        // A replica below the cursor would omit entries from a descending page.
        let view = match parameters.cursor.filter(|cursor| cursor.height > view.height()) {
            Some(cursor) => self.select_head(Some(cursor.height)).await?.view,
            None => view,
        };
        let _permit = self.limits.listings.acquire().await?;
        let (from_height, to_height) =
            Box::pin(self.resolve_period(account, &parameters, &view)).await?;
        let end = Cursor::from_height_end(to_height.unwrap_or(Height(u64::MAX)));
        let mut query = StatementQuery {
            account,
            min_chunk_height: view.get_chunk_height(shard),
            from_height,
            cursor: parameters.cursor,
            order: parameters.order.unwrap_or_default(),
            limit: parameters.get_limit(),
            anchor: None,
        };
        if let (StatementOrder::Descending, Some(to_height)) = (query.order, to_height) {
            let start = Cursor::from_height_start(to_height.next());
            query.cursor = query.cursor.filter(|cursor| *cursor < start).or(Some(start));
        }
        let reply = self.fetch_statement_page(query.clone(), view.height()).await?;
        // A period is resolved at `view`, even if the replica is ahead of it.
        let height = to_height.map_or(reply.last_height, |_| view.height());
        let mut response = StatementResponse {
            account,
            height,
            from_height,
            to_height: to_height.unwrap_or(reply.last_height),
            is_unfinished: is_period_unfinished(&parameters, &view, height),
            opening_balances: None,
            closing_balances: None,
            entries: Vec::with_capacity(reply.entries.len()),
            next_cursor: reply.next_cursor.filter(|cursor| *cursor < end),
        };
        let entries =
            Vec::from_iter(reply.entries.into_iter().filter(|(event, _)| event.cursor < end));
        let heights = Vec::from_iter(entries.iter().map(|(event, _)| event.cursor.height));
        let timestamps_ms = Box::pin(self.find_page_timestamps_ms(heights)).await?;
        for (event, balance) in entries {
            let Some(&timestamp_ms) = timestamps_ms.get(&event.cursor.height) else {
                response.next_cursor = Some(match query.order {
                    StatementOrder::Ascending => {
                        Cursor::from_height_end(event.cursor.height.saturating_sub(1))
                    }
                    StatementOrder::Descending => {
                        Cursor::from_height_start(event.cursor.height.next())
                    }
                });
                break;
            };
            response.entries.extend(build_statement_entry(
                &self.spec,
                &event,
                timestamp_ms,
                balance,
            ));
        }
        if parameters.balances == Some(true) {
            let next_height = response.to_height.next();
            for (balances, from_height) in [
                (&mut response.opening_balances, from_height.min(next_height)),
                (&mut response.closing_balances, next_height),
            ] {
                let (cursor, order) = (None, StatementOrder::Ascending);
                let query =
                    StatementQuery { from_height, cursor, order, limit: 0, ..query.clone() };
                let reply = Box::pin(self.fetch_statement_page(query, view.height())).await?;
                *balances = Some(describe_balances(
                    &self.spec,
                    account,
                    response.to_height,
                    &reply.opening_balances,
                ));
            }
        }
        Ok(response)
    }

    /// Returns the timestamps of `heights`, or of a prefix if peers supply the blocks slowly.
    pub(super) async fn find_page_timestamps_ms(
        self: &Arc<Self>,
        mut heights: Vec<Height>,
    ) -> Result<BTreeMap<Height, Option<u64>>, Problem> {
        heights.dedup();
        let (mut timestamps_ms, started_at) = (BTreeMap::new(), Instant::now());
        for group in heights.chunks(MAX_CONCURRENT_BLOCKS) {
            if !timestamps_ms.is_empty()
                && started_at.elapsed() > TIMESTAMP_FETCH_DURATION
                && matches!(read_block(self, group[0]).await?, BlockReply::Missing(_))
            {
                break;
            }
            let reads = Vec::from_iter(group.iter().map(|&height| self.find_timestamp_ms(height)));
            let results = try_join_all(reads).await?;
            timestamps_ms.extend(group.iter().copied().zip(results));
        }
        Ok(timestamps_ms)
    }

    /// Follows the anchors from the head down to the node that has the page. The result's
    /// `last_height` is at least `height`.
    async fn fetch_statement_page(
        self: &Arc<Self>,
        mut query: StatementQuery,
        mut height: Height,
    ) -> Result<StatementReply, Problem> {
        let shard = self.spec.get_shard(query.account);
        for _ in 0..MAX_HISTORY_RANGES {
            let reply = match self.fetch_statement_reply(&query).await {
                Ok(reply) => reply,
                Err(problem) => {
                    let last_height = query.anchor.as_ref().map_or(height, |anchor| anchor.height);
                    let problem =
                        describe_gap(problem, shard, query.get_first_height()..=last_height);
                    query.anchor =
                        Some(Box::pin(self.find_anchor_below_gap(&query, problem)).await?);
                    continue;
                }
            };
            height = height.max(reply.last_height);
            if reply.lower_anchor.is_some() {
                query.anchor = reply.lower_anchor;
                continue;
            }
            // The entries above an anchor are on another node.
            let anchor = query.anchor.filter(|_| query.order == StatementOrder::Ascending);
            let next_cursor =
                reply.next_cursor.or(anchor.map(|anchor| Cursor::from_height_end(anchor.height)));
            return Ok(StatementReply { last_height: height, next_cursor, ..reply });
        }
        let detail = format!("the history of shard {shard} has over {MAX_HISTORY_RANGES} ranges");
        Err(Problem::new(ErrorCode::HistoryUnavailable, detail))
    }

    async fn fetch_statement_reply(
        self: &Arc<Self>,
        query: &StatementQuery,
    ) -> Result<StatementReply, Problem> {
        let mut route = Route::new(self, self.spec.get_shard(query.account));
        while let Some(mut reply) = route.fetch_next_reply(query).await {
            // A false height would make the client's later requests fail.
            if self.select_head(Some(reply.last_height)).await.is_err() {
                continue;
            }
            if !is_well_formed(query, &reply) {
                route.reject_reply();
                continue;
            }
            if Box::pin(self.accept_statement_reply(&mut route, query, &mut reply)).await.is_some()
            {
                return Ok(reply);
            }
        }
        Err(route.build_problem())
    }

    /// Cuts `reply`, the latest one of `route`, to what is proved or confirmed. Returns `None` after
    /// recording a failure.
    async fn accept_statement_reply(
        self: &Arc<Self>,
        route: &mut Route<'_>,
        query: &StatementQuery,
        reply: &mut StatementReply,
    ) -> Option<()> {
        if route.is_local() || self.verify_statement_reply(route, query, reply, false).await? {
            return Some(());
        }
        let other_query = build_comparable_query(query, reply);
        let compare = |other| match other {
            Ok(other) => compare_pages(&self.spec, &other_query, reply, &other),
            Err(_) => Comparison::Unknown,
        };
        if confirm_reply(self, route, &other_query, compare).await
            || self.verify_statement_reply(route, query, reply, true).await?
        {
            return Some(());
        }
        route.record_problem(build_unconfirmed_problem(route.shard));
        None
    }

    /// Verifies `reply`, the latest one of `route`, and cuts it before an unavailable chunk. Returns
    /// whether proofs cover all of it, or `None` after recording a failure.
    async fn verify_statement_reply(
        self: &Arc<Self>,
        route: &mut Route<'_>,
        query: &StatementQuery,
        reply: &mut StatementReply,
        is_unconfirmed: bool,
    ) -> Option<bool> {
        let (account, first_height) = (query.account, query.get_first_height());
        let mut first = Cursor::from_height_start(first_height);
        let mut last = Cursor::from_height_end(reply.last_height);
        let mut has_proved_anchor = true;
        if let Some(anchor) = &reply.lower_anchor {
            has_proved_anchor =
                self.verify_balances(route, query, anchor.height, &anchor.balances).await?;
            if query.order == StatementOrder::Ascending {
                return Some(has_proved_anchor);
            }
            first = Cursor::from_height_start(anchor.height.next());
        } else if query.limit == 0 {
            let height = first_height.saturating_sub(1).min(reply.last_height);
            return self.verify_balances(route, query, height, &reply.opening_balances).await;
        }
        let end = reply.next_cursor.filter(|_| reply.lower_anchor.is_none());
        match query.order {
            StatementOrder::Ascending => {
                first = query.cursor.map_or(first, get_next_cursor).max(first);
                last = end.unwrap_or(last);
            }
            StatementOrder::Descending => {
                last = query.cursor.map_or(last, get_previous_cursor).min(last);
                first = end.unwrap_or(first);
            }
        }
        let listing = Listing {
            account: Some(account),
            cursors: first..=last,
            statement_order: Some(query.order),
            items: reply.entries.iter().map(|(event, balance)| (event, Some(*balance))).collect(),
            current_height: query.min_chunk_height,
            is_unconfirmed,
        };
        let verified = self.verify_listing(route, listing).await?;
        reply.entries.truncate(verified.item_count);
        reply.next_cursor = verified.early_end.or(reply.next_cursor);
        // The page now ends above its anchor.
        reply.lower_anchor.take_if(|_| verified.early_end.is_some());
        Some(verified.is_complete && (has_proved_anchor || reply.lower_anchor.is_none()))
    }

    /// Returns the proved balances just below the gap that `problem` names, if the page starts
    /// there or lower. Otherwise it returns `problem`.
    async fn find_anchor_below_gap(
        self: &Arc<Self>,
        query: &StatementQuery,
        problem: Problem,
    ) -> Result<Anchor, Problem> {
        let Some(gap) =
            problem.missing_heights.as_ref().filter(|gap| query.starts_below(gap.first))
        else {
            return Err(problem);
        };
        let read_anchor = async {
            let view = self.load_view(gap.first.saturating_sub(1)).await?;
            self.check_account_exists(query.account, &view)?;
            let (view, proof) = self.fetch_account(query.account, view, false).await?;
            Ok(Anchor { height: view.height(), balances: proof.account.balances })
        };
        read_anchor.await.map_err(|cause: Problem| if cause.retryable { cause } else { problem })
    }
}

/// Returns whether `reply` advances in the order of `query`, and stays within its heights.
fn is_well_formed(query: &StatementQuery, reply: &StatementReply) -> bool {
    let has_expected_height = match &query.anchor {
        Some(anchor) => reply.last_height == anchor.height,
        None => reply.last_height >= query.min_chunk_height,
    };
    let mut cursors = Vec::from_iter(reply.entries.iter().map(|(event, _)| event.cursor));
    let last_cursor = cursors.last().copied();
    cursors.extend(reply.next_cursor.filter(|cursor| Some(*cursor) != last_cursor));
    if query.order == StatementOrder::Descending {
        cursors.reverse();
    }
    let heights = query.get_first_height()..=reply.last_height;
    has_expected_height
        && reply.entries.len() <= MAX_STATEMENT_ENTRIES as usize
        && reply.entries.iter().all(|(event, _)| event.outcome == Outcome::Applied)
        && reply.lower_anchor.as_ref().is_none_or(|anchor| {
            reply.entries.is_empty() && (*heights.start()..*heights.end()).contains(&anchor.height)
        })
        && (query.limit > 0 || reply.entries.is_empty())
        && cursors.is_sorted_by(|left, right| left < right)
        && cursors
            .iter()
            .all(|&cursor| query.is_after_cursor(cursor) && heights.contains(&cursor.height))
}

/// Returns the query that makes another node state what `reply` claims in answer to `query`.
fn build_comparable_query(query: &StatementQuery, reply: &StatementReply) -> StatementQuery {
    let mut query = StatementQuery { min_chunk_height: reply.last_height, ..query.clone() };
    if query.order == StatementOrder::Descending {
        // The other node may be ahead.
        let end = Cursor::from_height_start(reply.last_height.next());
        query.cursor = query.cursor.filter(|cursor| *cursor < end).or(Some(end));
    }
    // An anchor claims its balances and, in descending order, that the page has no entry above it.
    if let Some(anchor) = &reply.lower_anchor {
        query.from_height = anchor.height.next();
        if query.order == StatementOrder::Ascending {
            (query.cursor, query.limit) = (None, 0);
        }
    }
    query
}

/// Compares `reply` with `other`, the answer to its comparable `query`.
fn compare_pages(
    spec: &ChainSpec,
    query: &StatementQuery,
    reply: &mut StatementReply,
    other: &StatementReply,
) -> Comparison {
    let compare_balances = |balances| {
        let describe =
            |balances| describe_balances(spec, query.account, reply.last_height, balances);
        if describe(balances) == describe(&other.opening_balances) {
            Comparison::Equal
        } else {
            Comparison::Different
        }
    };
    if let Some(anchor) = &other.lower_anchor {
        // The other node has the heights above its anchor, so the next page can be compared.
        let end = Cursor::from_height_end(anchor.height);
        if query.order == StatementOrder::Ascending
            && reply.next_cursor.is_none_or(|cursor| cursor > end)
            && (query.get_first_height()..reply.last_height).contains(&anchor.height)
        {
            reply.entries.retain(|(event, _)| event.cursor <= end);
            reply.next_cursor = Some(end);
        }
        return Comparison::Unknown;
    }
    match &reply.lower_anchor {
        Some(_) if !other.entries.is_empty() => return Comparison::Different,
        // The other node's page ends with a window of its index, and confirms `reply` to there.
        Some(_) if other.next_cursor.is_some() => {
            if query.order == StatementOrder::Ascending || !is_well_formed(query, other) {
                return Comparison::Different;
            }
            (reply.lower_anchor, reply.next_cursor) = (None, other.next_cursor);
            return Comparison::Equal;
        }
        Some(anchor) => return compare_balances(&anchor.balances),
        None if query.limit == 0 => return compare_balances(&reply.opening_balances),
        None => {}
    }
    // The end of the shorter page, unless both reach through the last height of `reply`.
    let last_cursor = Cursor::from_height_end(reply.last_height);
    let other_end = other.next_cursor.filter(|cursor| *cursor <= last_cursor);
    let ends = reply.next_cursor.into_iter().chain(other_end);
    let (end, range) = match query.order {
        StatementOrder::Ascending => {
            let end = ends.min();
            (end, Cursor::from_height_start(Height(0))..=end.unwrap_or(last_cursor))
        }
        StatementOrder::Descending => {
            let end = ends.max();
            (end, end.unwrap_or(Cursor::from_height_start(Height(0)))..=last_cursor)
        }
    };
    let is_shared = |entry: &&(ChunkEvent, Amount)| range.contains(&entry.0.cursor);
    if !is_well_formed(query, other)
        || !reply.entries.iter().filter(is_shared).eq(other.entries.iter().filter(is_shared))
    {
        return Comparison::Different;
    }
    reply.entries.retain(|entry| is_shared(&entry));
    reply.next_cursor = end;
    Comparison::Equal
}

fn build_statement_entry(
    spec: &ChainSpec,
    event: &ChunkEvent,
    timestamp_ms: Option<u64>,
    balance: Amount,
) -> Option<StatementEntry> {
    let Operation::Transfer { to, currency, amount, ref reference } = event.transaction.operation
    else {
        return None;
    };
    let (direction, counterparty) = if event.is_credit {
        (Direction::Credit, event.transaction.from)
    } else {
        (Direction::Debit, to)
    };
    Some(StatementEntry {
        cursor: event.cursor,
        height: event.cursor.height,
        timestamp_ms,
        id: event.transaction.compute_id(spec.chain_id()),
        payment_id: event.transaction.replay_key.get_payment_id(),
        direction,
        counterparty,
        currency: get_currency_code(spec, currency),
        amount,
        reference: reference.to_string(),
        balance,
    })
}
