//! Pages of an account's statement before version 5, for this node and for peers of release 0.4.0.
//!
//! The index has the net change of each balance in each chunk. Subtracting those from the current
//! state gives the balance before any chunk, so a page reads only the chunks that it lists. A
//! replica whose history does not reach back to the page returns the balances at its lowest height,
//! from which another replica continues. A page ends with its window of the index.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{Cursor, ErrorCode, Problem, StatementOrder, limits::MAX_STATEMENT_ENTRIES};
use basalt_history::Activity;
use basalt_runtime::Balances;
use basalt_types::{AccountId, Amount, CurrencyId, Height};
use borsh::{BorshDeserialize, BorshSerialize};

use super::events::{MAX_PAGE_CHUNKS, get_resume_height};
use super::{BULK_QUERY_TIMEOUT, ChunkEvent, Query, QueryKind, Replica};
use crate::Gateway;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StatementQuery {
    pub account: AccountId,
    /// The statement extends at least through this chunk.
    pub min_chunk_height: Height,
    pub from_height: Height,
    pub cursor: Option<Cursor>,
    pub order: StatementOrder,
    /// 0 asks only for the opening balances.
    pub limit: u32,
    /// Replaces the current state as the upper end of the history to read.
    pub anchor: Option<Anchor>,
}

/// The balances of an account after `height`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Anchor {
    pub height: Height,
    pub balances: Balances,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StatementReply {
    /// Height of the state, or of the query's anchor.
    pub last_height: Height,
    /// Debits and credits, each with the resulting balance.
    pub entries: Vec<(ChunkEvent, Amount)>,
    /// Absent if the statement has no further entry up to `last_height`.
    pub next_cursor: Option<Cursor>,
    /// Present in place of a page that starts below the replica's history.
    pub lower_anchor: Option<Anchor>,
    /// The balances before the query's first height, unless there is a `lower_anchor`, or a
    /// descending page has a `next_cursor`.
    pub opening_balances: Balances,
}

impl StatementQuery {
    /// Returns the lowest height that this page or a later one lists.
    pub fn get_first_height(&self) -> Height {
        let cursor = self.cursor.filter(|_| self.order == StatementOrder::Ascending);
        cursor.map_or(Height(1), get_resume_height).max(self.from_height)
    }

    /// Returns whether the page starts at a height below `height`.
    pub fn starts_below(&self, height: Height) -> bool {
        self.get_first_height() < height
            && (self.order == StatementOrder::Ascending
                || !self.is_after_cursor(Cursor::from_height_start(height)))
    }

    pub fn is_after_cursor(&self, position: Cursor) -> bool {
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

    fn get_expected_bytes(&self) -> Option<usize> {
        Some(self.limit as usize * super::events::CHUNK_EVENT_BYTES)
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        reply.entries.len() * super::events::CHUNK_EVENT_BYTES
    }

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let anchor = match &self.anchor {
            Some(anchor) => anchor.clone(),
            None => replica.read_anchor(&self).await?,
        };
        replica.wait_for_index(anchor.height).await?;
        let replica = replica.clone();
        gateway.limits.disk_reads.run_blocking(move || replica.read_statement(&self, anchor)).await
    }
}

impl Replica {
    fn change_balance(
        &self,
        balances: &mut Balances,
        account: AccountId,
        currency: CurrencyId,
        change: i64,
    ) -> Amount {
        // A partial sum can wrap, and so can the result for a false anchor from a peer.
        let add_change = |balance: u64| Some(balance.wrapping_add_signed(change));
        balances.update_balance(&self.spec, account, currency, add_change).unwrap_or_default()
    }

    async fn read_anchor(&self, query: &StatementQuery) -> Result<Anchor, Problem> {
        if !self.is_current() {
            let detail =
                format!("the node does not have the current state of shard {}", self.shard);
            return Err(Problem::new(ErrorCode::NotRetained, detail));
        }
        let anchor = self.read_state(query.min_chunk_height, |state| {
            let balances = state.get_account(&self.spec, query.account)?.balances.clone();
            Some(Anchor { height: state.summary().last_chunk.height, balances })
        });
        anchor.await?.ok_or_else(|| {
            let detail = format!("shard {} has no account {}", self.shard, query.account);
            Problem::new(ErrorCode::AccountNotFound, detail)
        })
    }

    /// Returns the part of the `indexed` heights that is in the window in which the page starts.
    fn select_page_heights(
        &self,
        query: &StatementQuery,
        indexed: RangeInclusive<Height>,
    ) -> RangeInclusive<Height> {
        let (low, high) = indexed.into_inner();
        let start_height = match (query.order, query.cursor) {
            (StatementOrder::Ascending, _) => low,
            (StatementOrder::Descending, None) => high,
            (StatementOrder::Descending, Some(Cursor { height, index })) => {
                high.min(height.saturating_sub((index == 0).into()))
            }
        };
        let window = self.index.get_window(start_height.max(low));
        low.max(*window.start())..=high.min(*window.end())
    }

    fn read_statement(
        &self,
        query: &StatementQuery,
        Anchor { height: last_height, mut balances }: Anchor,
    ) -> Result<StatementReply, Problem> {
        let mut reply = StatementReply {
            last_height,
            entries: Vec::new(),
            next_cursor: None,
            lower_anchor: None,
            opening_balances: balances.clone(),
        };
        let first_height = query.get_first_height();
        if first_height > last_height {
            return Ok(reply);
        }
        let range = self.find_account_range(query.account, first_height, last_height)?;
        let start = *range.heights.start();
        let heights = self.select_page_heights(query, range.indexed_from..=last_height);
        let window_end = match query.order {
            StatementOrder::Ascending => Some(*heights.end()).filter(|&end| end < last_height),
            StatementOrder::Descending => {
                Some(*heights.start()).filter(|&end| end > range.indexed_from)
            }
        };
        let leaf_index = query.account.get_leaf_index(self.spec.shard_count());
        let later_changes = self.index.sum_activity(leaf_index, heights.end().next()..=last_height);
        for (currency, change) in later_changes.ok_or_else(|| self.build_rebuilding_problem())? {
            self.change_balance(&mut balances, query.account, currency, change.wrapping_neg());
        }
        let revert_activity = |balances: &mut Balances, records: &[Activity]| {
            for record in records {
                self.change_balance(balances, query.account, record.currency, -record.change);
            }
        };
        // The chunks of this page and one more, and the balances after the highest of them.
        let (mut page_activity, mut page_balances) = (VecDeque::new(), balances.clone());
        self.visit_activity(query.account, heights, |records| {
            revert_activity(&mut balances, records);
            let is_full = page_activity.len() > MAX_PAGE_CHUNKS;
            let is_listed = query.is_after_cursor(query.get_end_cursor(records[0].height));
            let is_above_page = match query.order {
                StatementOrder::Ascending => is_full,
                StatementOrder::Descending => !is_listed,
            };
            if is_above_page {
                revert_activity(&mut page_balances, records);
            } else if is_listed {
                page_activity.drain(..usize::from(is_full));
                page_activity.push_back(records.to_vec());
            }
            true
        })?;
        let mut opening_balances = Vec::new();
        for records in page_activity.iter().rev() {
            let anchor = Anchor { height: records[0].height, balances: page_balances.clone() };
            revert_activity(&mut page_balances, records);
            opening_balances.push((anchor, page_balances.clone()));
        }
        let has_no_entries =
            opening_balances.is_empty() && window_end.is_none() && first_height < start;
        if has_no_entries || query.starts_below(start) {
            reply.lower_anchor = Some(Anchor { height: start.saturating_sub(1), balances });
            return Ok(reply);
        }
        reply.opening_balances = balances;
        if query.order == StatementOrder::Ascending {
            opening_balances.reverse();
        }

        let limit = query.limit.min(MAX_STATEMENT_ENTRIES) as usize;
        for (chunk_count, (anchor, balances)) in opening_balances.iter().enumerate() {
            let height = anchor.height;
            if chunk_count == MAX_PAGE_CHUNKS || reply.entries.len() == limit {
                return Ok(reply);
            }
            match self.list_entries(query, height, balances.clone()) {
                Ok(entries) => reply.entries.extend(entries),
                // A former replica has no current state, and can continue only from an anchor.
                Err(problem) if chunk_count == 0 && !problem.retryable && height < last_height => {
                    let anchors = opening_balances.iter().map(|(anchor, _)| anchor);
                    let gap_end = problem.missing_heights.as_ref().map_or(height, |gap| gap.last);
                    // An ascending page ends at its anchor, so that is the highest one in the gap.
                    // If the query has that anchor already, only another node can answer.
                    let highest = anchors
                        .take_while(|anchor| (height..=gap_end).contains(&anchor.height))
                        .filter(|anchor| anchor.height < last_height || query.anchor.is_some())
                        .last();
                    let anchor = highest.filter(|anchor| anchor.height < last_height);
                    let lower_anchor = Some(anchor.ok_or(problem)?.clone());
                    return Ok(StatementReply { lower_anchor, ..reply });
                }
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
        reply.next_cursor = window_end
            .filter(|_| limit > 0)
            .map(|height| query.get_end_cursor(height))
            .or((first_height < start).then(|| Cursor::from_height_start(start)));
        Ok(reply)
    }

    /// Returns the entries at `height` that follow the cursor, in the requested order. It omits
    /// those beyond one more than a page.
    fn list_entries(
        &self,
        query: &StatementQuery,
        height: Height,
        mut balances: Balances,
    ) -> Result<Vec<(ChunkEvent, Amount)>, Problem> {
        let (mut entries, max_count) = (VecDeque::new(), MAX_STATEMENT_ENTRIES as usize + 1);
        let cached = self.load_event_chunk(height, Some(query.account))?;
        for event in cached.list_events(&self.spec, Some(query.account)) {
            let Some((currency, change)) = event.get_balance_change() else { continue };
            let balance = self.change_balance(&mut balances, query.account, currency, change);
            entries.extend(query.is_after_cursor(event.cursor).then(|| (event.into(), balance)));
            if entries.len() > max_count {
                match query.order {
                    StatementOrder::Ascending => entries.pop_back(),
                    StatementOrder::Descending => entries.pop_front(),
                };
            }
        }
        let mut entries = Vec::from(entries);
        if query.order == StatementOrder::Descending {
            entries.reverse();
        }
        Ok(entries)
    }
}
