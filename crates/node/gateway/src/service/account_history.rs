//! Pages of an account's history, from its records.
//!
//! A page has a *top*: a record whose watermark shows that every credit of the page has been applied,
//! or else the current leaf with the counted batches. Pointers lead from there to each record of the
//! page. A replica's index only suggests the top, so a false suggestion costs time and hides nothing.
//! A page below a gap can need an [earlier anchor](super::anchors).

use std::collections::BTreeSet;
use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, ChunkEntry, ErrorCode, LeafEvidence, Problem,
    ProvedRecord, StatementOrder,
};
use basalt_history::INDEX_WINDOW_HEIGHTS;
use basalt_runtime::{AccountProof, Posting, TransactionRules};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{AccountId, Height};
use basalt_verify::{AccountHistory, build_batch_details, read_account_history};
use tokio::time::Instant;

use super::records::{Link, MissingRecords, RecordReader, extend_gap, get_last_inclusion_height};
use crate::decoded_size::estimate_listing_bytes;
use crate::replica::{Traversal, count_items, iter_credits};
use crate::routing::{Route, build_unavailable_problem};
use crate::{Gateway, chain_view::BlockView, concurrency::report_internal_error, sources::Source};

/// A page ends with the height that reaches this size or duration.
const TARGET_PAGE_BYTES: usize = 4 << 20;
pub(super) const TARGET_PAGE_DURATION: Duration = Duration::from_secs(2);
/// Number of records that an index may have omitted before the request fails. As many that only an
/// outdated index omits make the page shorter.
const MAX_OMITTED_RECORDS: usize = 128;
/// The same limit on their size.
const MAX_OMITTED_BYTES: usize = 4 * TARGET_PAGE_BYTES;
/// Number of index queries after the deadline that may yield no record and cover less than a window.
/// An honest replica causes one only in its first window, at a gap or at the end of its index.
const MAX_SHORT_INDEX_QUERIES: usize = 16;
/// A read of the current state starts again at a newer head this often, if a batch has expired.
pub(super) const MAX_READ_ATTEMPTS: usize = 3;
/// A larger listing takes over a millisecond, and runs on a blocking thread.
const MAX_INLINE_LISTING_BYTES: usize = 1 << 20;

/// The part of an account's history that a request asks for. An empty range proves only the balances
/// at `to_height`.
#[derive(Clone, Copy)]
pub(super) struct PageRequest {
    pub account: AccountId,
    pub query: AccountHistoryQuery,
}

/// The block against which a page is proved.
pub(super) enum Anchor {
    /// The head. A replica's later state can replace it.
    Head(Arc<BlockView>),
    /// An earlier block, whose inbox no node has. Unless that is empty, the entry is the shard's last
    /// chunk, whose watermark must be above the page.
    Past(Arc<BlockView>, Option<ChunkEntry>),
}

/// The source of the leaf, for a page without a top record.
enum LeafSource {
    Current(Result<AccountProof, Problem>),
    /// A replica replays it. See [`Anchor::Past`] and [`AccountHistoryQuery::past_leaf`].
    Past {
        last_entry: Option<ChunkEntry>,
        accepts_entry: bool,
    },
}

/// Records that the pointers have led to, and no index has listed.
#[derive(Default)]
struct Omissions {
    record_count: usize,
    byte_count: usize,
}

impl Omissions {
    /// Returns whether they exceed their limits with `record`.
    fn add_record(&mut self, record: &ProvedRecord) -> bool {
        self.record_count += 1;
        self.byte_count += count_encoded_bytes(record);
        self.record_count > MAX_OMITTED_RECORDS || self.byte_count > MAX_OMITTED_BYTES
    }
}

/// Returns whether even the index of release 0.5.0, which has only senders and changes of balances,
/// lists `record`. An honest replica can have such segments until it has rewritten them.
fn is_in_every_index(ProvedRecord { entry, evidence }: &ProvedRecord) -> bool {
    let record = &evidence.proof.record;
    let changes_balance = |posting: Posting| {
        posting.account == record.account && posting.effect.get_balance_change().is_some()
    };
    iter_credits(entry.height, record).next().is_some()
        || evidence.transactions.iter().any(|(transaction, outcome)| {
            transaction.from == record.account
                || transaction.list_postings(*outcome).any(changes_balance)
        })
}

/// The remaining size of a page.
struct Budget {
    item_count: usize,
    byte_count: usize,
    deadline: Instant,
}

impl Budget {
    /// Subtracts `record`, and returns whether the page is full.
    fn add_record(&mut self, record: &ProvedRecord) -> bool {
        self.item_count = self.item_count.saturating_sub(count_items(&record.evidence));
        self.byte_count = self.byte_count.saturating_sub(count_encoded_bytes(record));
        self.item_count == 0 || self.byte_count == 0
    }
}

struct PageBuilder<'a> {
    reader: RecordReader<'a>,
    view: Arc<BlockView>,
    is_ascending: bool,
    from_height: Height,
    to_height: Height,
    budget: Budget,
    /// The nodes whose indexes have listed records.
    index_sources: Vec<Source>,
    short_query_count: usize,
}

impl PageBuilder<'_> {
    /// Returns the execution height of the first record that can be the top, through `last_height`.
    /// It ends an ascending page once that is full.
    async fn find_top_record(&mut self, last_height: Height) -> Result<Option<Height>, Problem> {
        let mut next_height =
            if self.is_ascending { self.from_height } else { self.to_height.max(Height(1)) };
        let mut is_listing = self.is_ascending;
        while next_height <= last_height {
            let max_item_count = if is_listing { self.budget.item_count + 1 } else { 1 };
            let heights = next_height..=last_height;
            let fetched =
                match self.reader.fetch_records(Traversal::Index, heights, max_item_count).await {
                    Ok(fetched) => fetched,
                    Err(MissingRecords { problem, has_lost_event }) => {
                        if let Some(pointer) = self.end_at_fetched_record() {
                            return Ok(Some(pointer));
                        } else if has_lost_event {
                            return Err(problem);
                        }
                        // The pointers will show whether the account has a record in the gap.
                        let gap =
                            problem.missing_heights.as_ref().filter(|gap| gap.last >= next_height);
                        let gap_end = gap.map(|gap| gap.last).ok_or(problem)?.min(last_height);
                        if gap_end < last_height {
                            self.check_index_progress(next_height..=gap_end, None)?;
                        }
                        next_height = gap_end.next();
                        continue;
                    }
                };
            self.index_sources.push(fetched.source);
            let is_empty = fetched.records.is_empty();
            for record in fetched.records {
                let ChunkEntry { height, chunk, .. } = record.entry;
                is_listing &= height <= self.to_height;
                if is_listing && self.budget.add_record(&record) {
                    (self.to_height, is_listing) = (height, false);
                }
                self.reader.add_records([record]);
                if chunk.inbox.watermark > self.to_height {
                    return Ok(Some(chunk.execution_height));
                }
            }
            if Instant::now() >= self.budget.deadline
                && let Some(pointer) = self.end_at_fetched_record()
            {
                return Ok(Some(pointer));
            }
            if is_empty && fetched.last_height < last_height {
                self.check_index_progress(next_height..=fetched.last_height, Some(fetched.source))?;
            }
            next_height = fetched.last_height.next();
        }
        Ok(None)
    }

    /// Penalizes `source` if the deadline has passed and `heights`, in which it listed no record, are
    /// less than a window. Whole windows are exempt, because an honest search of years takes longer.
    fn check_index_progress(
        &mut self,
        heights: RangeInclusive<Height>,
        source: Option<Source>,
    ) -> Result<(), Problem> {
        let height_count = heights.end().next().count_blocks_since(*heights.start());
        if height_count >= INDEX_WINDOW_HEIGHTS.get() || Instant::now() < self.budget.deadline {
            return Ok(());
        }
        let gateway = self.reader.gateway;
        let shard = gateway.spec.get_shard(self.reader.account);
        if let Some(source) = source {
            Route::new_to_source(gateway, shard, source).penalize_source();
        }
        self.short_query_count += 1;
        if self.short_query_count > MAX_SHORT_INDEX_QUERIES {
            return Err(build_unavailable_problem(shard));
        }
        Ok(())
    }

    /// Makes the highest fetched record the top of a shorter ascending page, if that has any height.
    fn end_at_fetched_record(&mut self) -> Option<Height> {
        let (&pointer, record) =
            self.reader.fetched.last_key_value().filter(|_| self.is_ascending)?;
        self.end_below(record.entry.chunk.inbox.watermark).then_some(pointer)
    }

    /// Returns whether a record with `watermark` can be the top. An ascending page is shortened for it.
    fn end_below(&mut self, watermark: Height) -> bool {
        if self.is_ascending && watermark > self.from_height {
            self.to_height = self.to_height.min(watermark.saturating_sub(1));
        }
        watermark > self.to_height
    }

    async fn build_leaf_evidence(&self, source: &LeafSource) -> Result<LeafEvidence, Problem> {
        let (gateway, account) = (self.reader.gateway, self.reader.account);
        let proof = match source {
            LeafSource::Current(leaf) => leaf.clone()?,
            LeafSource::Past { last_entry: Some(_), accepts_entry: false } => {
                return Err(Problem::new(ErrorCode::NotRetained, "the page needs past_leaf"));
            }
            LeafSource::Past { .. } => {
                let result = gateway.fetch_account(account, self.view.clone(), false).await;
                // A gap of states is none of the account's events.
                let (_, proof) =
                    result.map_err(|problem| Problem { missing_heights: None, ..problem })?;
                return Ok(LeafEvidence { proof, inbox: Default::default(), details: Vec::new() });
            }
        };
        let inbox = gateway.load_inbox(gateway.spec.get_shard(account), &self.view).await?;
        let is_listed = |id| {
            inbox.proof.iter_credits(account).any(|(batch, _)| {
                batch.batch.id == id
                    && (self.from_height..=self.to_height).contains(&batch.credit_height)
            })
        };
        let batches = inbox.batches.iter().filter(|batch| is_listed(batch.batch().id));
        let details = batches
            .map(|batch| build_batch_details(&gateway.spec, &batch.delivery().transfers, account));
        Ok(LeafEvidence { proof, inbox: inbox.proof.clone(), details: details.collect() })
    }

    /// Follows the pointers from `pointer` to the end of the page, and returns the records with the
    /// chunk of the next one. It ends a descending page once that is full, or above a gap. It removes
    /// `leaf` if it chooses a lower top.
    async fn collect_records(
        &mut self,
        mut pointer: Height,
        mut records: Vec<ProvedRecord>,
        leaf: &mut Option<LeafEvidence>,
    ) -> Result<(Vec<ProvedRecord>, Option<ChunkEntry>), Problem> {
        // `follow_pointer` adds the records that it reads ahead, which no index has listed.
        let indexed_pointers = BTreeSet::from_iter(self.reader.fetched.keys().copied());
        let (mut false_omissions, mut excused_omissions) = <(Omissions, Omissions)>::default();
        loop {
            let was_fetched = self.reader.fetched.contains_key(&pointer);
            if let Some(height) = records.last().map(|record| record.entry.height)
                && !(self.is_ascending || was_fetched)
                && (self.from_height..=self.to_height).contains(&height)
                && Instant::now() >= self.budget.deadline
            {
                self.from_height = height;
            }
            let max_item_count = self.budget.item_count.max(1);
            match self.reader.follow_pointer(pointer, self.from_height, max_item_count).await {
                Link::Record(record) => {
                    let was_listed = indexed_pointers.contains(&pointer);
                    pointer = record.evidence.proof.record.previous_record_height;
                    let is_indexed = self.is_ascending || record.entry.height > self.to_height;
                    if is_indexed && !was_listed {
                        if is_in_every_index(&record) {
                            self.penalize_index_sources(false_omissions.add_record(&record))?;
                        } else if excused_omissions.add_record(&record)
                            && self.end_below(record.entry.chunk.inbox.watermark)
                        {
                            (records, *leaf, excused_omissions) = Default::default();
                        }
                    }
                    self.add_record(*record, &mut records);
                }
                Link::End(entry) => return Ok((records, entry)),
                Link::Missing(entry, problem) => {
                    let last_height = entry
                        .as_ref()
                        .map_or(get_last_inclusion_height(pointer), |entry| entry.height);
                    if self.is_ascending || last_height >= self.to_height {
                        return Err(extend_gap(problem, last_height));
                    }
                    self.from_height = last_height.next();
                    return Ok((records, entry));
                }
            }
        }
    }

    fn add_record(&mut self, record: ProvedRecord, records: &mut Vec<ProvedRecord>) {
        let height = record.entry.height;
        if !self.is_ascending
            && (self.from_height..=self.to_height).contains(&height)
            && self.budget.add_record(&record)
        {
            self.from_height = height;
        }
        records.push(record);
    }

    fn penalize_index_sources(&mut self, is_over_limit: bool) -> Result<(), Problem> {
        let gateway = self.reader.gateway;
        let shard = gateway.spec.get_shard(self.reader.account);
        for source in self.index_sources.drain(..) {
            Route::new_to_source(gateway, shard, source).penalize_source();
        }
        if is_over_limit { Err(build_unavailable_problem(shard)) } else { Ok(()) }
    }

    async fn build_proof(mut self, source: LeafSource) -> Result<AccountHistoryProof, Problem> {
        let (gateway, account) = (self.reader.gateway, self.reader.account);
        let shard = gateway.spec.get_shard(account);
        let mut last_height = self.view.get_chunk_height(shard);
        if let LeafSource::Current(Ok(leaf)) = &source {
            let pointer = leaf.account.last_record_height;
            last_height = if pointer == Height(0) {
                pointer
            } else {
                last_height.min(get_last_inclusion_height(pointer))
            };
        }
        let (mut top, mut evidence) = (self.find_top_record(last_height).await?, None);
        if top.is_none() {
            match Box::pin(self.build_leaf_evidence(&source)).await {
                Ok(leaf) => evidence = Some(leaf),
                Err(problem) => top = Some(self.end_at_fetched_record().ok_or(problem)?),
            }
        }
        let mut records = Vec::new();
        let mut pointer =
            evidence.as_ref().map_or(Height(0), |leaf| leaf.proof.account.last_record_height);
        if let Some(record) = top.and_then(|top| self.reader.fetched.remove(&top)) {
            pointer = record.evidence.proof.record.previous_record_height;
            self.add_record(record, &mut records);
        }
        let (records, predecessor) = self.collect_records(pointer, records, &mut evidence).await?;
        let last_entry = match source {
            LeafSource::Past { last_entry, .. } if evidence.is_some() => last_entry,
            _ => None,
        };

        let (from_height, to_height) = (self.from_height, self.to_height);
        let applied = records
            .iter()
            .flat_map(|record| iter_credits(record.entry.height, &record.evidence.proof.record));
        let counted = evidence.iter().flat_map(|leaf| leaf.inbox.iter_credits(account));
        let mut heights = BTreeSet::from_iter(applied.map(|(height, _)| height));
        heights.extend(counted.map(|(batch, _)| batch.credit_height));
        heights.retain(|height| (from_height..=to_height).contains(height));
        heights.extend(
            records
                .iter()
                .map(|record| &record.entry)
                .chain(&predecessor)
                .chain(&last_entry)
                .map(|entry| entry.height),
        );
        Ok(AccountHistoryProof {
            anchor: self.view.prove_shard(shard),
            history: gateway.list_history_blocks(self.view.height(), heights).await?,
            from_height,
            to_height,
            leaf: evidence,
            records,
            predecessor,
            last_entry,
        })
    }
}

impl Gateway {
    /// Returns the page without its history path. An error names the gap of the data that it needs.
    pub(super) async fn build_history_page(
        self: &Arc<Self>,
        PageRequest { account, query }: PageRequest,
        anchor: Anchor,
    ) -> Result<AccountHistoryProof, Problem> {
        let (Anchor::Head(view) | Anchor::Past(view, _)) = &anchor;
        let first_height = self.get_first_record_height(view.height())?;
        if self.check_account_exists(account, view).is_err() {
            let (from_height, to_height) = query.get_range(first_height, view.height());
            return Ok(AccountHistoryProof {
                anchor: view.prove_shard(self.spec.get_shard(account)),
                history: self.list_history_blocks(view.height(), BTreeSet::new()).await?,
                from_height,
                to_height,
                leaf: None,
                records: Vec::new(),
                predecessor: None,
                last_entry: None,
            });
        }
        let (view, source) = match anchor {
            // An archive can serve a page whose top is a record while every replica is down.
            Anchor::Head(view) => match self.fetch_account(account, view.clone(), true).await {
                Ok((view, leaf)) => (view, LeafSource::Current(Ok(leaf))),
                Err(problem) => (view, LeafSource::Current(Err(problem))),
            },
            Anchor::Past(view, last_entry) => {
                let accepts_entry = query.past_leaf == Some(true);
                (view, LeafSource::Past { last_entry, accepts_entry })
            }
        };
        let (from_height, to_height) = query.get_range(first_height, view.height());
        let builder = PageBuilder {
            reader: RecordReader::new(
                self,
                account,
                Traversal::RecordPointers,
                from_height..=to_height,
            ),
            view,
            is_ascending: query.order != Some(StatementOrder::Descending)
                && from_height <= to_height,
            from_height,
            to_height,
            budget: Budget {
                item_count: query.get_limit() as usize,
                byte_count: TARGET_PAGE_BYTES,
                deadline: Instant::now() + TARGET_PAGE_DURATION,
            },
            index_sources: Vec::new(),
            short_query_count: 0,
        };
        Box::pin(builder.build_proof(source)).await
    }

    /// Returns the head if the read at `view` that failed with `problem` may succeed there, because
    /// the batches of `view` have been applied meanwhile.
    pub(super) fn find_retry_view(
        &self,
        account: AccountId,
        view: &BlockView,
        problem: &Problem,
    ) -> Option<Arc<BlockView>> {
        let (head, shard) = (self.chain.get_head()?.view, self.spec.get_shard(account));
        (problem.code == ErrorCode::NodeBehind
            && head.get_chunk_height(shard) > view.get_chunk_height(shard))
        .then_some(head)
    }

    /// Like [`Self::build_history_page`], at the head `view` or a later one.
    pub(super) async fn build_current_page(
        self: &Arc<Self>,
        request: PageRequest,
        mut view: Arc<BlockView>,
    ) -> Result<AccountHistoryProof, Problem> {
        for _ in 1..MAX_READ_ATTEMPTS {
            match self.build_history_page(request, Anchor::Head(view.clone())).await {
                Err(problem) => {
                    view = self.find_retry_view(request.account, &view, &problem).ok_or(problem)?
                }
                result => return result,
            }
        }
        self.build_history_page(request, Anchor::Head(view)).await
    }

    /// Returns the events of `account` in the start or, if descending, the end of `heights`.
    pub(super) async fn read_history_page(
        self: &Arc<Self>,
        account: AccountId,
        heights: RangeInclusive<Height>,
        order: StatementOrder,
        limit: u32,
        view: Arc<BlockView>,
    ) -> Result<AccountHistory, Problem> {
        let (from_height, to_height) = (Some(*heights.start()), Some(*heights.end()));
        let query = AccountHistoryQuery {
            min_height: None,
            from_height,
            to_height,
            order: Some(order),
            limit: Some(limit),
            past_leaf: None,
        };
        let proof = Box::pin(self.fetch_history_page(PageRequest { account, query }, view)).await?;
        self.read_history_proof(account, proof.into()).await
    }

    /// The current scope keeps the reservation of the events.
    pub(super) async fn read_history_proof(
        &self,
        account: AccountId,
        proof: Arc<AccountHistoryProof>,
    ) -> Result<AccountHistory, Problem> {
        let (byte_count, spec) = (estimate_listing_bytes(&proof), self.spec.clone());
        // Each part is verified, so a failure is a defect of this node or its store.
        let read_history =
            move || read_account_history(&spec, account, &proof).map_err(report_internal_error);
        self.limits.read_memory.reserve_bytes(byte_count).await?;
        match byte_count <= MAX_INLINE_LISTING_BYTES {
            true => read_history(),
            false => self.limits.chunk_encodings.run_blocking(read_history).await,
        }
    }

    pub(crate) async fn prove_account_history(
        self: &Arc<Self>,
        account: AccountId,
        query: AccountHistoryQuery,
    ) -> Result<AccountHistoryProof, Problem> {
        let view = self.select_head(query.min_height).await?.view;
        let _permit = self.limits.listings.acquire().await?;
        // Without a `min_height`, the client relies on a current anchor.
        let min_height = query.min_height.or(Some(view.height()));
        let query = AccountHistoryQuery { min_height, ..query };
        Box::pin(self.prove_history_page(PageRequest { account, query }, view)).await
    }
}
