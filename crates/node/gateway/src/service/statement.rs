//! Statements. A page has heights from one side of the start of the records: it follows either from
//! an [account's history](super::account_history), or from the index or a [scan](super::chunk_scan).

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{
    AccountQuery, Cursor, ErrorCode, Problem, StatementOrder, StatementResponse, describe_balances,
    describe_held_amounts,
};
use basalt_runtime::Balances;
use basalt_types::{AccountId, Amount, Height};
use basalt_verify::AccountEvent;
use futures::future::try_join_all;
use tokio::time::Instant;

use super::{gaps::is_history_missing, period::is_period_unfinished};
use crate::replica::{BlockReply, StatementQuery, get_resume_height, read_block};
use crate::{Gateway, chain_view::BlockView, concurrency::run_in_memory_scope};

pub(super) const MAX_CONCURRENT_BLOCKS: usize = 8;
/// Time after which a page ends before a block that only a peer can supply.
const TIMESTAMP_FETCH_DURATION: Duration = Duration::from_secs(2);

/// The events of a listing from its start through `end`, in the order of the listing.
pub(super) struct EventPage {
    pub events: Vec<AccountEvent>,
    pub end: Cursor,
    /// The account's balances after some heights, as far as the source of the page has shown them.
    pub balances: Vec<(Height, Balances)>,
}

/// Returns the position that follows every event of `heights` in `order`.
fn get_end_cursor(heights: &RangeInclusive<Height>, order: StatementOrder) -> Cursor {
    match order {
        StatementOrder::Ascending => Cursor::from_height_end(*heights.end()),
        StatementOrder::Descending => Cursor::from_height_start(*heights.start()),
    }
}

impl EventPage {
    /// Returns the page of `heights`, whose `events` ascend.
    pub fn new(
        heights: RangeInclusive<Height>,
        mut events: Vec<AccountEvent>,
        order: StatementOrder,
    ) -> Self {
        if order == StatementOrder::Descending {
            events.reverse();
        }
        Self { events, end: get_end_cursor(&heights, order), balances: Vec::new() }
    }

    /// Ends the page after `max_count` events.
    pub fn truncate(&mut self, max_count: usize) {
        if self.events.len() > max_count {
            self.events.truncate(max_count);
            self.end = self.events.last().map_or(self.end, |event| event.cursor);
        }
    }
}

impl Gateway {
    pub(crate) async fn read_statement(
        self: &Arc<Self>,
        account: AccountId,
        query: basalt_api::StatementQuery,
    ) -> Result<StatementResponse, Problem> {
        let view = self.select_head(query.min_height).await?.view;
        self.check_account_exists(account, &view)?;
        let view = match query.find_required_height().filter(|&height| height > view.height()) {
            Some(height) => self.select_head(Some(height)).await?.view,
            None => view,
        };
        let mut response =
            run_in_memory_scope(self.list_statement_entries(account, query, view)).await?;
        // A past read takes its own permit, for which it must hold no reservation.
        if query.balances == Some(true) {
            let StatementResponse { from_height, to_height, .. } = response;
            let opening_height = from_height.saturating_sub(1);
            let last_height = to_height.max(opening_height);
            let read_held = |height| Box::pin(self.read_held_amounts(account, height, last_height));
            (response.opening_held, response.closing_held) =
                futures::try_join!(read_held(opening_height), read_held(to_height))?;
        }
        Ok(response)
    }

    /// Returns a statement without its held amounts.
    async fn list_statement_entries(
        self: &Arc<Self>,
        account: AccountId,
        query: basalt_api::StatementQuery,
        view: Arc<BlockView>,
    ) -> Result<StatementResponse, Problem> {
        let _permit = self.limits.listings.acquire().await?;
        let (from_height, to_height) =
            Box::pin(self.resolve_period(account, &query, &view)).await?;
        let mut response = StatementResponse {
            account,
            height: view.height(),
            from_height,
            to_height,
            is_unfinished: is_period_unfinished(&query, &view),
            opening_balances: None,
            closing_balances: None,
            opening_held: None,
            closing_held: None,
            entries: Vec::new(),
            next_cursor: None,
        };
        let order = query.order.unwrap_or_default();
        let heights = match (order, query.cursor) {
            (_, None) => from_height..=to_height,
            (StatementOrder::Ascending, Some(cursor)) => {
                from_height.max(get_resume_height(cursor))..=to_height
            }
            (StatementOrder::Descending, Some(Cursor { height, index })) => {
                from_height..=to_height.min(height.saturating_sub((index == 0).into()))
            }
        };
        let mut known_balances = Vec::new();
        if !heights.is_empty() {
            let end = get_end_cursor(&heights, order);
            let mut page =
                Box::pin(self.read_statement_page(account, heights, &query, &view)).await?;
            page.events.retain(|event| {
                event.balance.is_some()
                    && query.cursor.is_none_or(|cursor| query.precedes(cursor, event.cursor))
            });
            page.truncate(query.get_limit() as usize);
            known_balances = page.balances;
            response.next_cursor = Some(page.end).filter(|&cursor| query.precedes(cursor, end));
            response.entries.extend(
                page.events.iter().filter_map(|event| event.to_statement_entry(&self.spec)),
            );
        }
        if query.balances == Some(true) {
            let opening_height = from_height.saturating_sub(1);
            let last_height = to_height.max(opening_height);
            for (balances, height) in [
                (&mut response.opening_balances, opening_height),
                (&mut response.closing_balances, to_height),
            ] {
                let amounts = match known_balances.iter().find(|known| known.0 == height) {
                    Some((_, amounts)) => amounts.clone(),
                    None => Box::pin(self.read_past_balances(account, height, &view)).await?,
                };
                *balances = Some(describe_balances(&self.spec, account, last_height, &amounts));
            }
        }
        Ok(response)
    }

    /// Returns the held amounts of `account` after `height`, for every currency at `currency_height`.
    /// Returns `None` if no node retains their evidence.
    async fn read_held_amounts(
        self: &Arc<Self>,
        account: AccountId,
        height: Height,
        currency_height: Height,
    ) -> Result<Option<BTreeMap<String, Amount>>, Problem> {
        let mut held = describe_held_amounts(&self.spec, currency_height, &Balances::default());
        // Holds start with the records.
        if self.find_first_record_height().is_some_and(|first_height| first_height <= height) {
            let query =
                AccountQuery { height: Some(height), balances: Some(false), ..Default::default() };
            match run_in_memory_scope(self.read_past_account(account, height, query)).await {
                Ok(state) => held.extend(state.held),
                Err(problem) if problem.code == ErrorCode::AccountNotFound => {}
                Err(problem)
                    if is_history_missing(&problem)
                        && self.precedes_opening(account, height).await => {}
                Err(problem) if problem.code == ErrorCode::NotRetained => return Ok(None),
                Err(problem) => return Err(problem),
            }
        }
        Ok(Some(held))
    }

    /// Returns whether the records prove that `account` was opened after `height`.
    async fn precedes_opening(self: &Arc<Self>, account: AccountId, height: Height) -> bool {
        let Some(head) = self.chain.get_head() else { return false };
        let (heights, order) = (height.next()..=height, StatementOrder::Ascending);
        let read = self.read_history_page(account, heights, order, 1, head.view);
        run_in_memory_scope(Box::pin(read)).await.is_ok_and(|history| !history.is_open)
    }

    /// Returns at least the entries of one of `heights`, which are those after the cursor of `query`.
    async fn read_statement_page(
        self: &Arc<Self>,
        account: AccountId,
        heights: RangeInclusive<Height>,
        query: &basalt_api::StatementQuery,
        view: &Arc<BlockView>,
    ) -> Result<EventPage, Problem> {
        let (order, limit, shard) =
            (query.order.unwrap_or_default(), query.get_limit(), self.spec.get_shard(account));
        let (from_height, to_height) = heights.into_inner();
        let first_record_height = self.find_first_record_height().unwrap_or(Height(u64::MAX));
        let start_height = if order == StatementOrder::Ascending { from_height } else { to_height };
        if start_height >= first_record_height {
            let cursor = query.cursor.filter(|cursor| cursor.height == start_height);
            let mut page = self
                .read_record_events(account, from_height..=to_height, order, limit, view)
                .await?;
            // The height of the cursor may have used up the page.
            let rest = match order {
                StatementOrder::Ascending => page.end.height.next()..=to_height,
                StatementOrder::Descending => {
                    from_height.max(first_record_height)..=page.end.height.saturating_sub(1)
                }
            };
            let is_listed = |event: &&AccountEvent| {
                cursor.is_none_or(|cursor| query.precedes(cursor, event.cursor))
            };
            let missing_count =
                limit.saturating_sub(page.events.iter().filter(is_listed).count() as u32);
            if cursor.is_some()
                && missing_count > 0
                && !rest.is_empty()
                && let Ok(next) =
                    self.read_record_events(account, rest, order, missing_count, view).await
            {
                page.events.extend(next.events);
                page.end = next.end;
            }
            return Ok(page);
        }
        let heights = from_height..=to_height.min(first_record_height.saturating_sub(1));
        if let Some(page) = self.read_indexed_page(account, heights.clone(), query, view).await? {
            return Ok(page);
        }
        let mut range =
            self.scan_chunks((shard, Some(account)), heights, order, limit as usize + 1).await?;
        self.add_scanned_balances(account, &mut range, view).await?;
        Ok(EventPage::new(range.heights, range.events, order))
    }

    /// Lists the start or, if descending, the end of those of `heights` that have records.
    pub(super) async fn read_record_events(
        self: &Arc<Self>,
        account: AccountId,
        heights: RangeInclusive<Height>,
        order: StatementOrder,
        limit: u32,
        view: &Arc<BlockView>,
    ) -> Result<EventPage, Problem> {
        let history = self.read_history_page(account, heights, order, limit, view.clone()).await?;
        let balances = vec![
            (history.from_height.saturating_sub(1), history.opening_balances),
            (history.to_height, history.closing_balances),
        ];
        let page = EventPage::new(history.from_height..=history.to_height, history.events, order);
        Ok(EventPage { balances, ..page })
    }

    /// Returns the page of `heights`, which have no records, if this node's own replica has it.
    async fn read_indexed_page(
        self: &Arc<Self>,
        account: AccountId,
        heights: RangeInclusive<Height>,
        query: &basalt_api::StatementQuery,
        view: &BlockView,
    ) -> Result<Option<EventPage>, Problem> {
        let (shard, order) = (self.spec.get_shard(account), query.order.unwrap_or_default());
        let start = Cursor::from_height_start(heights.end().next());
        let local_query = StatementQuery {
            account,
            min_chunk_height: view.get_chunk_height(shard),
            from_height: *heights.start(),
            cursor: match order {
                StatementOrder::Ascending => query.cursor,
                StatementOrder::Descending => {
                    query.cursor.filter(|cursor| *cursor < start).or(Some(start))
                }
            },
            order,
            limit: query.get_limit(),
            anchor: None,
        };
        let reply = self.query_local_replica(shard, local_query).await;
        let Some(reply) = reply.filter(|reply| reply.lower_anchor.is_none()) else {
            return Ok(None);
        };
        let end = get_end_cursor(&heights, order);
        let entries = reply.entries.into_iter().filter(|(event, _)| event.cursor < start);
        let events = entries.map(|(event, balance)| AccountEvent {
            balance: Some(balance),
            ..event.into_account_event(&self.spec)
        });
        let end = reply.next_cursor.filter(|&cursor| query.precedes(cursor, end)).unwrap_or(end);
        self.add_timestamps(
            EventPage { events: events.collect(), end, balances: Vec::new() },
            order,
        )
        .await
        .map(Some)
    }

    /// Returns the balances of `account` after `height`, which is not above `view`.
    async fn read_past_balances(
        self: &Arc<Self>,
        account: AccountId,
        height: Height,
        view: &Arc<BlockView>,
    ) -> Result<Balances, Problem> {
        let shard = self.spec.get_shard(account);
        if self
            .find_first_record_height()
            .is_some_and(|first| first <= height.next().min(view.height()))
        {
            let (heights, order) = (height.next()..=height, StatementOrder::Ascending);
            return Ok(self
                .read_history_page(account, heights, order, 1, view.clone())
                .await?
                .closing_balances);
        }
        let query = StatementQuery {
            account,
            min_chunk_height: view.get_chunk_height(shard),
            from_height: height.next(),
            cursor: None,
            order: StatementOrder::Ascending,
            limit: 0,
            anchor: None,
        };
        match self
            .query_local_replica(shard, query)
            .await
            .filter(|reply| reply.lower_anchor.is_none())
        {
            Some(reply) => Ok(reply.opening_balances),
            None => self.fetch_leaf_balances(account, height, view).await,
        }
    }

    /// Sets the times of the events of `page`, and ends it early if peers supply the blocks slowly.
    pub(super) async fn add_timestamps(
        self: &Arc<Self>,
        mut page: EventPage,
        order: StatementOrder,
    ) -> Result<EventPage, Problem> {
        let mut groups = Vec::from_iter(
            page.events.chunk_by_mut(|left, right| left.cursor.height == right.cursor.height),
        );
        let (mut event_count, mut last_height, started_at) = (0, None, Instant::now());
        for groups in groups.chunks_mut(MAX_CONCURRENT_BLOCKS) {
            if let Some(height) = last_height
                && started_at.elapsed() > TIMESTAMP_FETCH_DURATION
                && matches!(
                    read_block(self, groups[0][0].cursor.height).await?,
                    BlockReply::Missing(_)
                )
            {
                page.end = get_end_cursor(&(height..=height), order);
                break;
            }
            let reads = groups.iter().map(|group| self.find_timestamp_ms(group[0].cursor.height));
            let timestamps_ms = try_join_all(Vec::from_iter(reads)).await?;
            for (group, timestamp_ms) in groups.iter_mut().zip(timestamps_ms) {
                group.iter_mut().for_each(|event| event.timestamp_ms = timestamp_ms);
                (event_count, last_height) =
                    (event_count + group.len(), Some(group[0].cursor.height));
            }
        }
        page.events.truncate(event_count);
        Ok(page)
    }
}
