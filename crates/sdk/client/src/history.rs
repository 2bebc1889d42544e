//! The events of one account: from its records where blocks have them, and otherwise by a
//! [scan](crate::scan). Either way, one node's answers prove them complete.

use basalt_api::{
    AccountHistoryQuery, ErrorCode, LockQuery, StatementOrder, limits::MAX_STATEMENT_ENTRIES,
};
use basalt_runtime::TransactionRules;
use basalt_types::{AccountId, Height, ReplayKey, ShardId};
use basalt_verify::{AccountEvent, AccountHistory};
use futures::{Stream, TryFutureExt, stream};
use tokio::time::Instant;

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::transfer_race::TransferRace;
use crate::{Client, ClientError, NodeClient, NodeError, scan::Scanner};

/// A node that ends a page of fewer heights without an event is asked last from then on.
const MIN_EMPTY_PAGE_HEIGHTS: u64 = 1024;

/// The heights to read, which must be final, and from which end.
#[derive(Clone, Copy)]
pub(crate) struct PageRequest {
    pub from_height: Height,
    pub to_height: Height,
    pub order: StatementOrder,
    /// The page can end once it has this many events.
    pub limit: u32,
}

/// All events of at least one height.
pub(crate) struct EventPage {
    pub from_height: Height,
    pub to_height: Height,
    /// In ascending order.
    pub events: Vec<AccountEvent>,
}

impl PageRequest {
    /// Requests full pages in ascending order.
    pub fn new(from_height: Height, to_height: Height) -> Self {
        let (from_height, order) = (from_height.max(Height(1)), StatementOrder::Ascending);
        Self { from_height, to_height, order, limit: MAX_STATEMENT_ENTRIES }
    }

    pub fn is_empty(&self) -> bool {
        self.from_height > self.to_height
    }

    /// Removes the heights of `page`, which starts where this request does.
    pub fn advance(&mut self, page: &EventPage) {
        match self.order {
            StatementOrder::Ascending => self.from_height = page.to_height.next(),
            StatementOrder::Descending => self.to_height = page.from_height.saturating_sub(1),
        }
    }
}

impl Client {
    /// Yields the transactions that `account` sent from `from_height` through the final `to_height`,
    /// with any outcome, oldest first. Pages can be empty. The stream ends after an error.
    pub fn stream_sent_transactions(
        &self,
        account: AccountId,
        from_height: Height,
        to_height: Height,
    ) -> impl Stream<Item = Result<Vec<AccountEvent>, ClientError>> + Send + '_ {
        let state = (PageRequest::new(from_height, to_height), Scanner::for_sender(self, account));
        stream::try_unfold(state, move |(mut request, mut scanner)| async move {
            if request.is_empty() {
                return Ok(None);
            }
            let mut page = self.fetch_event_page(&mut scanner, account, request).await?;
            request.advance(&page);
            // Others' transactions can debit or freeze the account, and one transaction can have several events.
            page.events.retain(|AccountEvent { is_credit, transaction, .. }| {
                !is_credit
                    && transaction.from == account
                    && transaction.replay_key != ReplayKey::Absent
            });
            page.events.dedup_by_key(|event| event.id);
            Ok(Some((page.events, (request, scanner))))
        })
    }

    /// Returns the payout locks that `account` sent from `from_height` through the final `to_height`,
    /// oldest first. With records, its time depends only on the number of locks.
    pub async fn list_locks(
        &self,
        account: AccountId,
        from_height: Height,
        to_height: Height,
    ) -> Result<Vec<AccountEvent>, ClientError> {
        let (mut request, mut locks) = (PageRequest::new(from_height, to_height), Vec::new());
        request.order = StatementOrder::Descending;
        if let Some(first_height) = self.find_first_record_height_at(to_height).await? {
            let (min_height, from_height) = (Some(to_height), Some(from_height));
            let mut query = LockQuery { min_height, from_height, start: None };
            let mut has_page = first_height <= to_height;
            while has_page {
                let request = |node| async move {
                    let proof = NodeClient::get_locks(node, account, query).await?;
                    let proofs = &self.verifier.proofs;
                    let verify = || proofs.verify_lock_history(account, &query, &proof);
                    self.verify_response(node, verify).await
                };
                let page = self.call_any(Some(self.spec.get_shard(account)), request).await?;
                locks.extend(page.locks);
                (has_page, query.start) = (page.next_start.is_some(), page.next_start);
                // The pointer is proved, so any anchor will do. One below a gap may be the only one.
                query.min_height = query.start;
            }
            locks.retain(|lock| lock.cursor.height <= to_height);
            request.to_height = to_height.min(first_height.saturating_sub(1));
        }
        let mut scanner = Scanner::for_sender(self, account);
        while !request.is_empty() {
            let page = self.fetch_event_page(&mut scanner, account, request).await?;
            request.advance(&page);
            let is_lock = |event: &AccountEvent| event.transaction.is_lock(self.spec.shard_count());
            locks.extend(page.events.into_iter().rev().filter(is_lock));
        }
        locks.reverse();
        Ok(locks)
    }

    /// Returns the first page of `request`, which must not be empty. `scanner` reads the heights
    /// without records, and decides whether their events include credits and balances.
    pub(crate) async fn fetch_event_page(
        &self,
        scanner: &mut Scanner<'_>,
        account: AccountId,
        mut request: PageRequest,
    ) -> Result<EventPage, ClientError> {
        let PageRequest { from_height, to_height, order, limit } = request;
        if let Some(first_height) = self.find_first_record_height_at(to_height).await? {
            let is_descending = order == StatementOrder::Descending;
            if first_height <= if is_descending { to_height } else { from_height } {
                let query = AccountHistoryQuery {
                    min_height: Some(to_height),
                    from_height: Some(from_height),
                    to_height: Some(to_height),
                    order: Some(order),
                    limit: Some(limit),
                    past_leaf: None,
                };
                let AccountHistory { from_height, to_height, events, .. } =
                    self.fetch_account_history(account, query).await?;
                return Ok(EventPage { from_height, to_height, events });
            }
            let last_height = first_height.saturating_sub(1);
            request.to_height = to_height.min(last_height);
            if matches!(self.is_account_open(account, last_height).await, Ok(false)) {
                let to_height = request.to_height;
                return Ok(EventPage { from_height, to_height, events: Vec::new() });
            }
        }
        let mut page = scanner.scan_page(request).await?;
        if scanner.includes_credits() {
            self.add_scanned_balances(account, &mut page).await?;
        }
        Ok(page)
    }

    /// Returns the first success of `request` with its node. It asks a further node only after the time
    /// that the last page took, because on a slow link the copies of a page delay each other.
    pub(crate) async fn fetch_page<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        shard: ShardId,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<(&'a NodeClient, T), ClientError> {
        let read_timeout = self.options.read_timeout;
        let hedge_delay = (*self.page_duration.lock()).min(read_timeout / 2).max(HEDGE_DELAY);
        let (race, call_start, request) = (&TransferRace::default(), Instant::now(), &request);
        let timed_request = |node| {
            let started_at = Instant::now();
            let response = race.run_request(call_start, move || request(node));
            response.map_ok(move |page| (node, page, started_at.elapsed()))
        };
        let options = build_call_options(Some(shard), read_timeout, hedge_delay);
        let (node, page, duration) = self.pool.call_any(options, timed_request).await?;
        *self.page_duration.lock() = duration;
        Ok((node, page))
    }

    /// Returns the first page of `query`. If a gap separates it from the head, its anchor is below the gap.
    pub(crate) async fn fetch_account_history(
        &self,
        account: AccountId,
        query: AccountHistoryQuery,
    ) -> Result<AccountHistory, ClientError> {
        let error = match self.fetch_history_page(account, query).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => error,
            result => return result,
        };
        // Any anchor that has the start of the page will do. Without `to_height`, the anchor is its end.
        let min_height = match (query.order, query.from_height, query.to_height) {
            (Some(StatementOrder::Descending), _, Some(to_height)) => Some(to_height),
            (_, Some(from_height), Some(to_height)) => Some(from_height.min(to_height)),
            _ => query.min_height,
        };
        let query = AccountHistoryQuery { min_height, past_leaf: Some(true), ..query };
        match self.fetch_history_page(account, query).await {
            // A node of release 0.5.0 does not know the parameter.
            Err(cause) if cause.get_code() == Some(ErrorCode::MalformedRequest) => Err(error),
            result => result,
        }
    }

    async fn fetch_history_page(
        &self,
        account: AccountId,
        query: AccountHistoryQuery,
    ) -> Result<AccountHistory, ClientError> {
        let request = |node| async move {
            let proof = NodeClient::get_account_history(node, account, query).await?;
            let verify = || self.verifier.proofs.verify_account_history(account, &query, &proof);
            self.verify_response(node, verify).await
        };
        let shard = self.spec.get_shard(account);
        // A past balance is short, and says nothing about the time of a page.
        let (node, history) = match query.from_height > query.to_height {
            true => {
                self.call_any(Some(shard), |node| request(node).map_ok(move |one| (node, one)))
                    .await?
            }
            false => self.fetch_page(shard, request).await?,
        };
        let heights = (history.from_height, history.to_height);
        if history.events.is_empty()
            && heights != query.get_range(history.first_height, history.anchor_height)
            && heights.1.count_blocks_since(heights.0) < MIN_EMPTY_PAGE_HEIGHTS
        {
            self.pool.demote_node(node);
        }
        Ok(history)
    }
}
