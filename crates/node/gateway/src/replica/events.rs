//! The events of the chunks before version 5, from the index. Their replies prove nothing, so only
//! this node and peers of release 0.4.0 use them.

use std::{ops::RangeInclusive, sync::Arc};

use basalt_api::{Cursor, Problem};
use basalt_history::Activity;
use basalt_types::{AccountId, ChainSpec, Chunk, CreditDetails, Height, Outcome, Transaction};
use basalt_verify::{AccountEvent, list_chunk_events};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{CachedChunk, EXPECTED_PAGE_BYTES, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Limits on the work of one reply.
pub(super) const MAX_PAGE_CHUNKS: usize = 128;
pub(crate) const MAX_PAGE_EVENTS: usize = 4096;
/// The memory of a [`ChunkEvent`] with the longest reference, and of its [`AccountEvent`].
pub(super) const CHUNK_EVENT_BYTES: usize = 512;

/// An [`AccountEvent`] in a reply.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkEvent {
    pub cursor: Cursor,
    /// The recipient if `is_credit`, otherwise the sender.
    pub account: AccountId,
    pub is_credit: bool,
    pub transaction: Transaction,
    pub outcome: Outcome,
}

impl From<AccountEvent> for ChunkEvent {
    fn from(
        AccountEvent { cursor, account, is_credit, transaction, outcome, .. }: AccountEvent,
    ) -> Self {
        Self { cursor, account, is_credit, transaction: Arc::unwrap_or_clone(transaction), outcome }
    }
}

impl ChunkEvent {
    pub fn into_account_event(self, spec: &ChainSpec) -> AccountEvent {
        let Self { cursor, account, is_credit, transaction, outcome } = self;
        let (id, timestamp_ms, balance) = (transaction.compute_id(spec.chain_id()), None, None);
        // Before version 5, an applied transaction has the sender's posting and at most one credit.
        let posting_index = (outcome == Outcome::Applied).then_some(is_credit.into());
        AccountEvent {
            cursor,
            timestamp_ms,
            account,
            is_credit,
            posting_index,
            id,
            transaction: transaction.into(),
            outcome,
            balance,
        }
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

    fn get_expected_bytes(&self) -> Option<usize> {
        Some(EXPECTED_PAGE_BYTES)
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        reply.events.len() * CHUNK_EVENT_BYTES
    }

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
                (heights, last_height) = self.list_active_heights(
                    account,
                    first_height..=last_height,
                    MAX_PAGE_CHUNKS + 1,
                )?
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
            let events = cached.list_events(&self.spec, query.account).into_iter();
            for event in events
                .filter(|event| event.cursor > query.after)
                .take(MAX_PAGE_EVENTS - reply.events.len())
            {
                reply.through = event.cursor;
                reply.events.push(event.into());
            }
            if reply.events.len() == MAX_PAGE_EVENTS {
                return Ok(());
            }
            reply.through = Cursor::from_height_end(height);
        }
        // The next chunk shows that the shard has none between the listed ones and `last_height`.
        let end = Cursor::from_height_end(last_height);
        let has_no_further_chunk = || {
            let next = self.get_store().chunks().find_adjacent_keys(&last_height).1;
            let next = next.and_then(|height| self.load_chunk(height).ok());
            next.is_some_and(|next| {
                next.chunk.header.previous.height < get_resume_height(reply.through)
            })
        };
        if query.account.is_none() && reply.through < end && !has_no_further_chunk() {
            return Err(self.build_history_problem(get_resume_height(reply.through), revision));
        }
        reply.through = end;
        Ok(())
    }

    /// Returns up to `max_count` of the first `heights` at which `account` has activity, and the last
    /// height that the search has covered. It stays within one window of the index. May read files.
    pub(super) fn list_active_heights(
        &self,
        account: AccountId,
        heights: RangeInclusive<Height>,
        max_count: usize,
    ) -> Result<(Vec<Height>, Height), Problem> {
        let range = self.find_account_range(account, *heights.start(), *heights.start())?;
        let window = self.index.get_window(range.indexed_from);
        let last_height = *heights.end().min(range.heights.end()).min(window.end());
        let mut active_heights = Vec::new();
        self.visit_activity(account, range.indexed_from..=last_height, |records| {
            active_heights.push(records[0].height);
            active_heights.len() < max_count
        })?;
        let last_listed = active_heights.get(max_count - 1).copied();
        Ok((active_heights, last_listed.unwrap_or(last_height)))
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
            let details = self.read_credit_details(&cached.chunk)?;
            cached.credit_details.get_or_init(|| details);
            self.cache_chunk(cached.clone());
        }
        Ok(cached)
    }

    fn read_credit_details(&self, chunk: &Chunk) -> Result<CreditDetails, Problem> {
        let height = chunk.header.height;
        let details =
            self.get_store().credit_details().get(&height).map_err(report_internal_error)?;
        // The details of the latest chunk are stored shortly after it.
        let copy_cached_batches = || {
            let batches =
                chunk.body.incoming.iter().map(|batch| {
                    Some(self.batches.find_batch(batch.id)?.delivery().transfers.clone())
                });
            Some(CreditDetails { batches: batches.collect::<Option<_>>()? })
        };
        details.or_else(copy_cached_batches).ok_or_else(|| self.build_details_problem(height))
    }
}

impl CachedChunk {
    /// Returns whether the events of `filter` need credit details that are not loaded.
    pub fn lacks_credit_details(&self, filter: Option<AccountId>) -> bool {
        let mut credits = self.chunk.body.incoming.iter().flat_map(|batch| &batch.credits);
        self.credit_details.get().is_none()
            && credits.any(|credit| filter.is_none_or(|filter| filter == credit.account))
    }

    /// Returns every event, or only those of `filter`. [`Self::lacks_credit_details`] must be false.
    pub fn list_events(&self, spec: &ChainSpec, filter: Option<AccountId>) -> Vec<AccountEvent> {
        let empty_details = CreditDetails::default();
        list_chunk_events(
            spec,
            &self.chunk,
            self.credit_details.get().unwrap_or(&empty_details),
            filter,
        )
    }
}
