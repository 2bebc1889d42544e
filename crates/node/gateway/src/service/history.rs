//! Statements and event streams. A replica on another node is trusted for their content, and
//! checked only for order and range: each entry can be proved separately through its id.

use std::{sync::Arc, time::Duration};

use basalt_api::limits::DEFAULT_STATEMENT_ENTRIES;
use basalt_api::{
    Cursor, Direction, EventKind, LedgerEvent, OperationJson, Problem, StatementEntry,
    StatementResponse, TransactionStatus, get_currency_code,
};
use basalt_types::{AccountId, Amount, ChainSpec, Height, Operation, Outcome, ShardId};
use tokio::time::{Instant, sleep};

use crate::replica::{ChunkEvent, EventsQuery, StatementQuery};
use crate::{Gateway, routing::Route};

/// Time without progress after which a stream ends with its latest error.
const STREAM_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const STREAM_RETRY_INTERVAL: Duration = Duration::from_millis(200);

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
        let query = StatementQuery {
            account,
            min_chunk_height: view.get_chunk_height(shard),
            from_height: parameters.from_height,
            cursor: parameters.cursor,
            order: parameters.order.unwrap_or_default(),
            limit: parameters.limit.unwrap_or(DEFAULT_STATEMENT_ENTRIES),
        };
        let mut route = Route::new(self, shard);
        while let Some(reply) = route.fetch_next_reply(&query).await {
            let height = view.height().max(reply.chunk_height);
            // A false height would make the client's later requests fail.
            if self.select_head(Some(height)).await.is_err() {
                continue;
            }
            let entries = reply.entries.iter().map(|(event, balance)| {
                build_statement_entry(&self.spec, event, *balance)
                    .filter(|entry| event.account == account && entry.height <= height)
            });
            if let Some(entries) = entries.collect() {
                let (from_height, next_cursor) = (reply.from_height, reply.next_cursor);
                return Ok(StatementResponse {
                    account,
                    height,
                    from_height,
                    entries,
                    next_cursor,
                });
            }
            route.reject_reply();
        }
        Err(route.into_problem())
    }
}

fn build_statement_entry(
    spec: &ChainSpec,
    event: &ChunkEvent,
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
        id: event.transaction.compute_id(spec.chain_id()),
        direction,
        counterparty,
        currency: get_currency_code(spec, currency),
        amount,
        reference: reference.to_string(),
        balance,
    })
}

impl ChunkEvent {
    pub(crate) fn to_ledger_event(&self, spec: &ChainSpec) -> LedgerEvent {
        let Self { cursor, account, is_credit, ref transaction, outcome } = *self;
        let kind = match (outcome, &transaction.operation) {
            _ if is_credit => EventKind::Credit,
            (Outcome::Declined(_), _) => EventKind::Declined,
            (Outcome::Opened(_), _) => EventKind::AccountOpened,
            (Outcome::Applied, Operation::Transfer { .. }) => EventKind::Debit,
            (Outcome::Applied, _) => EventKind::KeyRotated,
        };
        let status = TransactionStatus::from_outcome(outcome, false, cursor.height, None);
        LedgerEvent {
            cursor,
            height: cursor.height,
            kind,
            account,
            id: transaction.compute_id(spec.chain_id()),
            from: transaction.from,
            operation: OperationJson::from_operation(spec, &transaction.operation),
            decline_reason: status.decline_reason,
            opened_account: status.opened_account,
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
    /// Advances the cursor, and returns the events that it passed.
    pub async fn fetch_next_page(&mut self) -> Result<Vec<ChunkEvent>, Problem> {
        let deadline = Instant::now() + STREAM_STALL_TIMEOUT;
        loop {
            match self.try_fetch_page().await {
                Err(problem) if problem.retryable && Instant::now() < deadline => {
                    sleep(STREAM_RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Returns the cursor's height, if the cursor is after every event of that height.
    pub fn get_completed_height(&self) -> Option<Height> {
        (self.cursor == Cursor::from_height_end(self.cursor.height)).then_some(self.cursor.height)
    }

    async fn try_fetch_page(&mut self) -> Result<Vec<ChunkEvent>, Problem> {
        let next_height = self.get_completed_height().map_or(self.cursor.height, Height::next);
        let view = self.gateway.chain.wait_for_head(next_height, STREAM_STALL_TIMEOUT).await?.view;
        let chunk_height = view.get_chunk_height(self.shard);
        let (after, chunk_end) = (self.cursor, Cursor::from_height_end(chunk_height));
        let (mut events, mut through) = (Vec::new(), chunk_end);
        if after < chunk_end && chunk_height > Height(0) {
            let query = EventsQuery { account: self.account, after, chunk_height };
            let reply = Route::new(&self.gateway, self.shard).fetch_valid_reply(&query, |reply| {
                let cursors = reply.events.iter().map(|event| event.cursor);
                after < reply.through
                    && [after]
                        .into_iter()
                        .chain(cursors.clone())
                        .is_sorted_by(|left, right| left < right)
                    && cursors.chain([reply.through, chunk_end]).is_sorted()
            });
            let reply = reply.await?;
            (events, through) = (reply.events, reply.through);
        }
        self.cursor =
            if through == chunk_end { Cursor::from_height_end(view.height()) } else { through };
        Ok(events)
    }
}
