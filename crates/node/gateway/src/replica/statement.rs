//! Pages of an account's statement.
//!
//! The index has the net change of each balance in each chunk. Subtracting those from the current
//! state gives the balance before any chunk, so a page reads only the chunks that it lists.

use std::{sync::Arc, time::Duration};

use basalt_api::{Cursor, ErrorCode, Problem, StatementOrder, limits::MAX_STATEMENT_ENTRIES};
use basalt_runtime::Balances;
use basalt_types::{AccountId, Amount, CurrencyId, Height, Operation, Outcome};
use borsh::{BorshDeserialize, BorshSerialize};

use super::events::{MAX_PAGE_CHUNKS, get_resume_height};
use super::{BULK_QUERY_TIMEOUT, ChunkEvent, Query, QueryKind, Replica};
use crate::Gateway;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StatementQuery {
    pub account: AccountId,
    /// The statement extends at least through this chunk.
    pub min_chunk_height: Height,
    pub from_height: Option<Height>,
    pub cursor: Option<Cursor>,
    pub order: StatementOrder,
    pub limit: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StatementReply {
    pub from_height: Height,
    pub chunk_height: Height,
    /// Debits and credits, each with the resulting balance.
    pub entries: Vec<(ChunkEvent, Amount)>,
    pub next_cursor: Option<Cursor>,
}

impl StatementQuery {
    fn is_after_cursor(&self, position: Cursor) -> bool {
        self.cursor.is_none_or(|cursor| match self.order {
            StatementOrder::Ascending => position > cursor,
            StatementOrder::Descending => position < cursor,
        })
    }

    /// Returns the position that follows every entry at `height`, in the requested order.
    fn get_end_cursor(&self, height: Height) -> Cursor {
        match self.order {
            StatementOrder::Ascending => Cursor::from_height_end(height),
            StatementOrder::Descending => Cursor::from_height_start(height),
        }
    }
}

impl Query for StatementQuery {
    const KIND: QueryKind = QueryKind::Statement;
    type Reply = StatementReply;

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let state = replica.read_state(self.min_chunk_height, |state| {
            let balances = state
                .get_account(&replica.spec, self.account)
                .map(|account| account.balances.clone());
            (state.summary().last_chunk.height, balances)
        });
        let (chunk_height, balances) = state.await?;
        let balances = balances.ok_or_else(|| {
            Problem::new(
                ErrorCode::AccountNotFound,
                format!("shard {} has no account {}", replica.shard, self.account),
            )
        })?;
        replica.wait_for_index(chunk_height).await?;
        let replica = replica.clone();
        gateway
            .limits
            .disk_reads
            .run_blocking(move || replica.read_statement(&self, chunk_height, balances))
            .await
    }
}

fn change_balance(balances: &mut Balances, currency: CurrencyId, change: i64) -> Amount {
    let balance = balances.get(currency).0.checked_add_signed(change);
    let balance = Amount(balance.expect("finalized chunks never make a balance negative"));
    balances.set(currency, balance);
    balance
}

impl Replica {
    /// `balances` are those after the chunk at `chunk_height`.
    fn read_statement(
        &self,
        query: &StatementQuery,
        chunk_height: Height,
        mut balances: Balances,
    ) -> Result<StatementReply, Problem> {
        let from_height = match query.from_height {
            Some(from_height) => from_height.max(Height(1)),
            None => self.find_history_start()?,
        };
        // An ascending cursor below the retained history is an error, never a jump forward.
        let first_height = match query.cursor.filter(|_| query.order == StatementOrder::Ascending) {
            Some(cursor) => get_resume_height(cursor).max(query.from_height.unwrap_or_default()),
            None => from_height,
        };
        let activity = self.find_activity(query.account, first_height..=chunk_height)?;
        let mut opening_balances = Vec::new();
        for records in activity.chunk_by(|left, right| left.height == right.height).rev() {
            for record in records {
                change_balance(&mut balances, record.currency, -record.change);
            }
            if query.is_after_cursor(query.get_end_cursor(records[0].height)) {
                opening_balances.push((records[0].height, balances.clone()));
            }
        }
        if query.order == StatementOrder::Ascending {
            opening_balances.reverse();
        }

        let limit = query.limit.clamp(1, MAX_STATEMENT_ENTRIES) as usize;
        let mut reply =
            StatementReply { from_height, chunk_height, entries: Vec::new(), next_cursor: None };
        for (chunk_count, (height, balances)) in opening_balances.into_iter().enumerate() {
            if chunk_count == MAX_PAGE_CHUNKS || reply.entries.len() == limit {
                return Ok(reply);
            }
            match self.list_entries(query, height, balances) {
                Ok(entries) => reply.entries.extend(entries),
                Err(problem) if chunk_count == 0 => return Err(problem),
                // The page ends before the gap, and the next page reports it if it persists.
                Err(_) => return Ok(reply),
            }
            if reply.entries.len() > limit {
                reply.entries.truncate(limit);
                reply.next_cursor = reply.entries.last().map(|(event, _)| event.cursor);
                return Ok(reply);
            }
            reply.next_cursor = Some(query.get_end_cursor(height));
        }
        Ok(StatementReply { next_cursor: None, ..reply })
    }

    /// Returns the entries at `height` that follow the cursor, in the requested order.
    fn list_entries(
        &self,
        query: &StatementQuery,
        height: Height,
        mut balances: Balances,
    ) -> Result<Vec<(ChunkEvent, Amount)>, Problem> {
        let mut entries = Vec::new();
        self.visit_events(
            &*self.load_chunk(height)?,
            Some(query.account),
            &mut |cursor, build_event| {
                let event = build_event();
                if let (&Operation::Transfer { currency, amount, .. }, Outcome::Applied) =
                    (&event.transaction.operation, event.outcome)
                {
                    let sign = if event.is_credit { 1 } else { -1 };
                    let balance =
                        change_balance(&mut balances, currency, sign * amount.0.cast_signed());
                    entries.extend(query.is_after_cursor(cursor).then_some((event, balance)));
                }
            },
        )?;
        if query.order == StatementOrder::Descending {
            entries.reverse();
        }
        Ok(entries)
    }

    /// Returns the first height of the contiguous history that is both stored and indexed.
    fn find_history_start(&self) -> Result<Height, Problem> {
        let (chunks, indexed_from) =
            (self.get_store().chunks(), *self.index.get_latest_range().start());
        // While the index is being rebuilt, another replica can give a longer statement.
        if chunks.contains(&indexed_from.saturating_sub(1)) {
            return Err(self.build_history_problem(indexed_from.saturating_sub(1)));
        }
        match chunks.get_first_key().filter(|first_height| *first_height > indexed_from) {
            Some(first_height) => {
                Ok(self.load_chunk(first_height)?.chunk.header.previous.height.next())
            }
            None => Ok(indexed_from),
        }
    }
}
