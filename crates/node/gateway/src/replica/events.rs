//! The events of a shard's chunks, in the order that statements and streams share.
//!
//! That is the order of execution. Within a chunk, the credits from the inbox have the cursor indexes
//! from 1, in the order of their batches. Transaction `i` has `2^31 + 2i`, and its credit within the
//! shard the next index. Credits from other chunks of the same block follow, from `3 * 2^30`.

use std::{ops::RangeInclusive, sync::Arc};

use basalt_api::{Cursor, Problem};
use basalt_history::Activity;
use basalt_runtime::{Effect, Posting, TransactionRules};
use basalt_types::{
    AccountId, ChainSpec, CreditDetails, CurrencyId, Height, Outcome, ReceiptBatch, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{CachedChunk, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

const FIRST_TRANSACTION_INDEX: u32 = 1 << 31;
const FIRST_SAME_BLOCK_INDEX: u32 = 3 << 30;
/// Limits on the work of one reply.
pub(super) const MAX_PAGE_CHUNKS: usize = 128;
const MAX_PAGE_EVENTS: usize = 4096;

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkEvent {
    pub cursor: Cursor,
    /// The recipient if `is_credit`, otherwise the sender.
    pub account: AccountId,
    pub is_credit: bool,
    pub transaction: Transaction,
    pub outcome: Outcome,
}

impl ChunkEvent {
    /// Returns the signed change of a balance of `account`, if this is a debit or a credit.
    pub fn get_balance_change(&self) -> Option<(CurrencyId, i64)> {
        let postings = self.transaction.list_postings(self.outcome);
        let mut changes = postings.filter_map(|posting| posting.effect.get_balance_change());
        changes.find(|&(_, change)| (change > 0) == self.is_credit)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct EventsQuery {
    pub account: Option<AccountId>,
    pub after: Cursor,
    /// The last chunk to list.
    pub chunk_height: Height,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EventsReply {
    pub events: Vec<ChunkEvent>,
    /// `events` has every matching event through this position.
    pub through: Cursor,
}

impl Query for EventsQuery {
    const KIND: QueryKind = QueryKind::Events;
    type Reply = EventsReply;

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        // A lagging archive can still list the part that it has.
        replica.wait_for_index(get_resume_height(self.after).min(self.chunk_height)).await?;
        let replica = replica.clone();
        gateway.limits.disk_reads.run_blocking(move || replica.read_event_page(&self)).await
    }
}

/// Returns the lowest height that can have an event after `cursor`.
pub(crate) fn get_resume_height(cursor: Cursor) -> Height {
    cursor.height.saturating_add((cursor.index == u32::MAX).into()).max(Height(1))
}

impl Replica {
    fn read_event_page(&self, query: &EventsQuery) -> Result<EventsReply, Problem> {
        let mut reply = EventsReply { events: Vec::new(), through: query.after };
        match self.fill_event_page(query, &mut reply) {
            // A partial page is returned, and the next query reports the error.
            Err(problem) if reply.through == query.after => Err(problem),
            _ => Ok(reply),
        }
    }

    fn fill_event_page(&self, query: &EventsQuery, reply: &mut EventsReply) -> Result<(), Problem> {
        let first_height = get_resume_height(query.after);
        let (mut last_height, revision) = (query.chunk_height, self.index.get_revision());
        // One further height shows whether the page is the last.
        let mut heights = Vec::new();
        match query.account {
            Some(account) => {
                let range = self.find_account_range(account, first_height, first_height)?;
                let window = self.index.get_window(range.indexed_from);
                last_height = last_height.min(*range.heights.end()).min(*window.end());
                self.visit_activity(account, range.indexed_from..=last_height, |records| {
                    heights.push(records[0].height);
                    heights.len() <= MAX_PAGE_CHUNKS
                })?;
            }
            None => {
                let stored = self.get_store().chunks().iter_keys(first_height..=last_height);
                heights.extend(stored.take(MAX_PAGE_CHUNKS + 1));
            }
        }
        for (chunk_count, height) in heights.into_iter().enumerate() {
            if chunk_count == MAX_PAGE_CHUNKS {
                return Ok(());
            }
            let cached = self.load_event_chunk(height, query.account)?;
            let resume_height = get_resume_height(reply.through);
            if query.account.is_none() && cached.chunk.header.previous.height >= resume_height {
                return Err(self.build_history_problem(resume_height, revision));
            }
            cached.visit_events(&self.spec, query.account, &mut |cursor, build_event| {
                if cursor > query.after && reply.events.len() < MAX_PAGE_EVENTS {
                    reply.events.push(build_event());
                    reply.through = cursor;
                }
            });
            if reply.events.len() == MAX_PAGE_EVENTS {
                return Ok(());
            }
            reply.through = Cursor::from_height_end(height);
        }
        // The shard has a chunk at `chunk_height`, so a complete listing ends with it.
        let end = Cursor::from_height_end(last_height);
        if query.account.is_none() && reply.through < end {
            return Err(self.build_history_problem(get_resume_height(reply.through), revision));
        }
        reply.through = end;
        Ok(())
    }

    /// Calls `visit` with the activity of `account` in each of its chunks at `heights`, in ascending
    /// order, until it returns false. The index must have had those heights. May read files.
    pub(super) fn visit_activity(
        &self,
        account: AccountId,
        heights: RangeInclusive<Height>,
        visit: impl FnMut(&[Activity]) -> bool,
    ) -> Result<(), Problem> {
        let leaf_index = account.get_leaf_index(self.spec.shard_count());
        let is_complete = self.index.visit_activity(leaf_index, heights, visit);
        is_complete.then_some(()).ok_or_else(|| self.build_rebuilding_problem())
    }

    /// Returns the chunk at `height`, with the credit details that the events of `filter` need.
    pub(super) fn load_event_chunk(
        &self,
        height: Height,
        filter: Option<AccountId>,
    ) -> Result<Arc<CachedChunk>, Problem> {
        let cached = self.load_chunk(height)?;
        if cached.lacks_credit_details(filter) {
            let details = self.read_credit_details(height)?;
            cached.credit_details.get_or_init(|| details);
        }
        Ok(cached)
    }

    fn read_credit_details(&self, height: Height) -> Result<CreditDetails, Problem> {
        let details =
            self.get_store().credit_details().get(&height).map_err(report_internal_error)?;
        details.ok_or_else(|| self.build_details_problem(height))
    }
}

impl CachedChunk {
    /// Returns whether the events of `filter` need credit details that are not loaded.
    pub fn lacks_credit_details(&self, filter: Option<AccountId>) -> bool {
        let mut credits = self.chunk.body.incoming.iter().flat_map(|batch| &batch.credits);
        self.credit_details.get().is_none()
            && credits.any(|credit| filter.is_none_or(|filter| filter == credit.account))
    }

    /// Calls `visit` for each event, or only for those of `filter`, with the event's cursor and a
    /// function that builds it. [`Self::lacks_credit_details`] must be false.
    pub fn visit_events(
        &self,
        spec: &ChainSpec,
        filter: Option<AccountId>,
        visit: &mut impl FnMut(Cursor, &dyn Fn() -> ChunkEvent),
    ) {
        let (height, body) = (self.chunk.header.height, &self.chunk.body);
        let is_selected = |account| filter.is_none_or(|filter| filter == account);
        let mut emit_event = |index, account, is_credit, transaction: &Transaction, outcome| {
            if is_selected(account) {
                let cursor = Cursor { height, index };
                visit(cursor, &|| ChunkEvent {
                    cursor,
                    account,
                    is_credit,
                    transaction: transaction.clone(),
                    outcome,
                });
            }
        };
        let details = self.credit_details.get().map_or(&[][..], |details| &details.batches);
        let batches = body.incoming.iter().zip(details);
        let inbox_count = self.chunk.split_incoming().0.len();
        let (inbox_batches, same_block_batches) =
            (batches.clone().take(inbox_count), batches.skip(inbox_count));
        for (index, (account, transfer)) in (1..).zip(iter_recipients(inbox_batches)) {
            emit_event(index, account, true, transfer, Outcome::Applied);
        }
        let indexes = (FIRST_TRANSACTION_INDEX..).step_by(2);
        for (index, (signed, &outcome)) in indexes.zip(body.transactions.iter().zip(&body.outcomes))
        {
            let transaction = &signed.transaction;
            emit_event(index, transaction.from, false, transaction, outcome);
            for Posting { account, effect } in transaction.list_postings(outcome) {
                if matches!(effect, Effect::Credit(..))
                    && spec.get_shard(account) == self.chunk.header.shard
                {
                    emit_event(index + 1, account, true, transaction, outcome);
                }
            }
        }
        let indexes = FIRST_SAME_BLOCK_INDEX..;
        for (index, (account, transfer)) in indexes.zip(iter_recipients(same_block_batches)) {
            emit_event(index, account, true, transfer, Outcome::Applied);
        }
    }
}

/// Iterates over the transfers that `batches` apply, each with its recipient. Each batch comes with
/// all its transfers, including those that other chunks apply.
fn iter_recipients<'a>(
    batches: impl Iterator<Item = (&'a ReceiptBatch, &'a Vec<Transaction>)>,
) -> impl Iterator<Item = (AccountId, &'a Transaction)> {
    batches.flat_map(|(batch, transfers)| {
        transfers.iter().flat_map(move |transfer| {
            let credits =
                transfer.list_credits().filter(|credit| batch.contains_key(credit.get_key()));
            credits.map(move |credit| (credit.account, transfer))
        })
    })
}
