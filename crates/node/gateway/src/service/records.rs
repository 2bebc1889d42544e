//! Records from any replica or archive, each verified against this node's own blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{
    ChunkEntry, HeightRange, LockHistoryProof, LockQuery, Problem, ProvedRecord, RecordEvidence,
    StatementOrder,
};
use basalt_types::{AccountId, Height, MAX_INCLUSION_DELAY_BLOCKS};
use basalt_verify::check_record_evidence;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use super::gaps::{describe_gap, is_history_missing};
use super::{account_history::TARGET_PAGE_DURATION, statement::MAX_CONCURRENT_BLOCKS};
use crate::replica::{RecordsQuery, Traversal, iter_credits};
use crate::routing::{Route, SLOW_PEER_DURATION};
use crate::{Gateway, sources::Source};

/// A page of locks ends with the record that reaches this number of items.
const MAX_LOCK_PAGE_ITEMS: usize = 4096;
const MAX_LOCK_PAGE_RECORDS: usize = 128;

/// The `listed_heights` of a reader that needs the transfers of no credit.
pub(super) const NO_HEIGHTS: RangeInclusive<Height> = RangeInclusive::new(Height(1), Height(0));

/// The verified answer to a [`RecordsQuery`].
pub(super) struct FetchedRecords {
    pub records: Vec<ProvedRecord>,
    pub last_height: Height,
    pub source: Source,
}

/// The failure of a [`RecordsQuery`].
pub(super) struct MissingRecords {
    pub problem: Problem,
    /// Whether the first record is proved to exist, and lacks the transfers of a listed credit.
    pub has_lost_event: bool,
}

/// The result of following one pointer.
pub(super) enum Link {
    Record(Box<ProvedRecord>),
    /// The record is below the listed heights, as the pointer or else this chunk shows.
    End(Option<ChunkEntry>),
    /// The record is unavailable. The chunk, if present, is the record's.
    Missing(Option<ChunkEntry>, Problem),
}

/// Follows the pointers of one account downward.
pub(super) struct RecordReader<'a> {
    pub gateway: &'a Arc<Gateway>,
    pub account: AccountId,
    pub traversal: Traversal,
    /// The credits of these heights get their transfers.
    pub listed_heights: RangeInclusive<Height>,
    /// The records that have arrived ahead of their pointers, by execution height.
    pub fetched: BTreeMap<Height, ProvedRecord>,
    /// The time that the pointers have waited for replies since the last penalty.
    wait_duration: Duration,
}

/// Returns the height of the last block that can include the chunk that `pointer` names.
pub(super) fn get_last_inclusion_height(pointer: Height) -> Height {
    pointer.saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into())
}

/// Extends the gap in `problem`, that of a [`Link::Missing`], through the record's `last_height`.
pub(super) fn extend_gap(problem: Problem, last_height: Height) -> Problem {
    let extend = |gap: Box<HeightRange>| {
        HeightRange { first: gap.first.min(last_height), last: gap.last.max(last_height) }.into()
    };
    Problem { missing_heights: problem.missing_heights.map(extend), ..problem }
}

impl<'a> RecordReader<'a> {
    pub fn new(
        gateway: &'a Arc<Gateway>,
        account: AccountId,
        traversal: Traversal,
        listed_heights: RangeInclusive<Height>,
    ) -> Self {
        let (fetched, wait_duration) = Default::default();
        Self { gateway, account, traversal, listed_heights, fetched, wait_duration }
    }

    /// Follows `pointer`, unless it leads below `from_height`. It reads up to `max_item_count` ahead.
    pub async fn follow_pointer(
        &mut self,
        pointer: Height,
        from_height: Height,
        max_item_count: usize,
    ) -> Link {
        if pointer == Height(0) || get_last_inclusion_height(pointer) < from_height {
            return Link::End(None);
        }
        let shard = self.gateway.spec.get_shard(self.account);
        let entry = match self.fetched.get(&pointer) {
            Some(record) => record.entry.clone(),
            None => match self.gateway.resolve_pointer(shard, pointer).await {
                Ok(entry) => entry,
                Err(problem) => return Link::Missing(None, problem),
            },
        };
        if entry.height < from_height {
            return Link::End(Some(entry));
        }
        if !self.fetched.contains_key(&pointer) {
            let (heights, started_at) = (from_height..=entry.height, Instant::now());
            let fetched = match self.fetch_records(self.traversal, heights, max_item_count).await {
                Ok(fetched) => fetched,
                Err(missing) => return Link::Missing(Some(entry), missing.problem),
            };
            // Many short replies delay a read as much as one late reply.
            self.wait_duration += started_at.elapsed();
            if self.wait_duration > SLOW_PEER_DURATION {
                Route::new_to_source(self.gateway, shard, fetched.source).penalize_source();
                self.wait_duration = Duration::ZERO;
            }
            self.add_records(fetched.records);
        }
        Link::Record(
            self.fetched.remove(&pointer).expect("a valid reply starts at the pointer").into(),
        )
    }

    pub fn add_records(&mut self, records: impl IntoIterator<Item = ProvedRecord>) {
        self.fetched.extend(
            records.into_iter().map(|record| (record.entry.chunk.execution_height, record)),
        );
    }

    /// Returns the first valid reply. A downward one starts with the record at the last of `heights`.
    pub async fn fetch_records(
        &self,
        traversal: Traversal,
        heights: RangeInclusive<Height>,
        max_item_count: usize,
    ) -> Result<FetchedRecords, MissingRecords> {
        let query = RecordsQuery {
            account: self.account,
            traversal,
            heights,
            listed_heights: self.listed_heights.clone(),
            max_item_count: max_item_count.try_into().unwrap_or(u32::MAX),
        };
        let result = match self.query_records(&query).await {
            Err(problem) if is_history_missing(&problem) && !self.listed_heights.is_empty() => {
                // A replica may lack only the transfers, which their source chunks also have.
                let query = RecordsQuery { listed_heights: NO_HEIGHTS, max_item_count: 1, ..query };
                match Box::pin(self.query_records(&query)).await {
                    Ok(fetched) => return Box::pin(self.complete_first_record(fetched)).await,
                    error => error,
                }
            }
            result => result,
        };
        result.map_err(|problem| MissingRecords { problem, has_lost_event: false })
    }

    /// Keeps the first of the `fetched` records, and adds the transfers of its listed credits.
    async fn complete_first_record(
        &self,
        mut fetched: FetchedRecords,
    ) -> Result<FetchedRecords, MissingRecords> {
        fetched.records.truncate(1);
        if let Some(ProvedRecord { entry, evidence }) = fetched.records.first_mut() {
            fetched.last_height = entry.height;
            let route = Route::new(self.gateway, self.gateway.spec.get_shard(self.account));
            let result = self.select_details(&route, entry.height, &self.listed_heights, evidence);
            result.await.map_err(|problem| MissingRecords { problem, has_lost_event: true })?;
        }
        Ok(fetched)
    }

    async fn query_records(&self, query: &RecordsQuery) -> Result<FetchedRecords, Problem> {
        let mut route = Route::new(self.gateway, self.gateway.spec.get_shard(self.account));
        while let Some(reply) = route.fetch_next_reply(query).await {
            let heights = Vec::from_iter(reply.records.iter().map(|&(height, _)| height));
            let is_ordered = heights.iter().all(|height| query.heights.contains(height))
                && match query.traversal {
                    Traversal::Index => {
                        heights.is_sorted_by(|lower, higher| lower < higher)
                            && query.heights.contains(&reply.last_height)
                            && heights.last() <= Some(&reply.last_height)
                    }
                    _ => {
                        heights.first() == Some(query.heights.end())
                            && heights.is_sorted_by(|higher, lower| higher > lower)
                    }
                };
            let result = match is_ordered {
                true => self.verify_records(&route, &query.listed_heights, reply.records).await,
                false => Ok(None),
            };
            let record_count =
                result.as_ref().ok().and_then(|records| Some(records.as_ref()?.len()));
            if let Some(records) = route.record_verification(result) {
                let last_height = match records.last() {
                    Some(last) if record_count < Some(heights.len()) => last.entry.height,
                    _ => reply.last_height,
                };
                return Ok(FetchedRecords { records, last_height, source: route.get_source() });
            }
        }
        Err(route.build_problem())
    }

    /// Returns `None` if one of `records` is false, and otherwise those before the first whose block
    /// or transfers are unavailable or slow.
    async fn verify_records(
        &self,
        route: &Route<'_>,
        listed_heights: &RangeInclusive<Height>,
        records: Vec<(Height, RecordEvidence)>,
    ) -> Result<Option<Vec<ProvedRecord>>, Problem> {
        let (mut verified, started_at) = (Vec::with_capacity(records.len()), Instant::now());
        let checks = records
            .into_iter()
            .map(|(height, evidence)| self.verify_record(route, height, listed_heights, evidence));
        let mut checks = stream::iter(Vec::from_iter(checks)).buffered(MAX_CONCURRENT_BLOCKS);
        while let Some(result) = checks.next().await {
            match result {
                Ok(Some(record)) => verified.push(record),
                Ok(None) => return Ok(None),
                Err(problem) if verified.is_empty() => return Err(problem),
                Err(_) => break,
            }
            if started_at.elapsed() > TARGET_PAGE_DURATION {
                break;
            }
        }
        Ok(Some(verified))
    }

    async fn verify_record(
        &self,
        route: &Route<'_>,
        height: Height,
        listed_heights: &RangeInclusive<Height>,
        mut evidence: RecordEvidence,
    ) -> Result<Option<ProvedRecord>, Problem> {
        let (gateway, spec, account) = (self.gateway, &self.gateway.spec, self.account);
        let Some(entry) = gateway.load_chunk_entry(route.shard, height).await? else {
            return Ok(None);
        };
        if !route.is_local()
            && check_record_evidence(spec, account, &evidence, entry.chunk.records_root).is_err()
        {
            return Ok(None);
        }
        self.select_details(&route.repeat_source(), height, listed_heights, &mut evidence).await?;
        Ok(Some(ProvedRecord { entry, evidence }))
    }

    /// Leaves the verified `evidence` with the details that its credits at `listed_heights` need, and
    /// fetches missing ones from `route`.
    async fn select_details(
        &self,
        route: &Route<'_>,
        height: Height,
        listed_heights: &RangeInclusive<Height>,
        evidence: &mut RecordEvidence,
    ) -> Result<(), Problem> {
        let (gateway, spec, account) = (self.gateway, &self.gateway.spec, self.account);
        let (mut unmatched_hashes, mut listed_hashes) = (BTreeSet::new(), BTreeSet::new());
        for (credit_height, hash) in iter_credits(height, &evidence.proof.record) {
            unmatched_hashes.insert(hash);
            if listed_heights.contains(&credit_height) {
                listed_hashes.insert(hash);
            }
        }
        // No proof covers surplus `details`, so they and their capacity must not stay in memory.
        // An honest replica sends each credit's batch once, or none if no credit is listed.
        evidence.details.retain(|details| {
            !listed_hashes.is_empty() && unmatched_hashes.remove(&details.compute_hash(spec))
        });
        evidence.details.shrink_to_fit();
        let lacks_details = !listed_hashes.is_disjoint(&unmatched_hashes);
        if lacks_details {
            let cached = Box::pin(gateway.fetch_event_chunk(route, height, Some(account))).await?;
            if let Some(complete) = cached.find_record(spec, account)? {
                *evidence = complete;
            }
        }
        Ok(())
    }
}

impl Gateway {
    /// Proves the records in which `account` has sent a lock, from the newest.
    pub(crate) async fn prove_locks(
        self: &Arc<Self>,
        account: AccountId,
        query: LockQuery,
    ) -> Result<LockHistoryProof, Problem> {
        let (mut view, mut leaf) =
            (self.select_head(query.min_height.max(query.start)).await?.view, None);
        let from_height =
            query.from_height.unwrap_or_default().max(self.get_first_record_height(view.height())?);
        let _permit = self.limits.listings.acquire().await?;
        if query.start.is_none() && self.check_account_exists(account, &view).is_ok() {
            let (state_view, proof) = self.fetch_account(account, view, true).await?;
            (view, leaf) = (state_view, Some(proof));
        }
        let latest = leaf.as_ref().map(|leaf| leaf.account.authority.last_lock_height);
        let mut pointer = query.start.or(latest).unwrap_or_default();
        let mut reader = RecordReader::new(self, account, Traversal::LockPointers, NO_HEIGHTS);
        // Without the pointer of a missing record, all lower heights are unknown.
        let shard = self.spec.get_shard(account);
        let describe_problem = |problem| {
            let (head_height, order) = (self.chain.get_head_height(), StatementOrder::Ascending);
            describe_gap(problem, shard, (from_height..=head_height, order), head_height)
        };
        let (mut records, mut predecessor, mut item_count) = (Vec::new(), None, 0);
        while item_count < MAX_LOCK_PAGE_ITEMS && records.len() < MAX_LOCK_PAGE_RECORDS {
            match reader
                .follow_pointer(pointer, from_height, MAX_LOCK_PAGE_ITEMS - item_count)
                .await
            {
                Link::Record(record) => {
                    pointer = record.evidence.proof.record.previous_lock_height;
                    item_count += record.evidence.proof.record.items.len();
                    records.push(*record);
                }
                Link::End(entry) => {
                    predecessor = entry;
                    break;
                }
                Link::Missing(entry, problem) if records.is_empty() => {
                    let last_height =
                        entry.map_or(get_last_inclusion_height(pointer), |entry| entry.height);
                    return Err(describe_problem(extend_gap(problem, last_height)));
                }
                Link::Missing(..) => break,
            }
        }
        loop {
            let entries = records.iter().map(|record| &record.entry).chain(&predecessor);
            let heights = BTreeSet::from_iter(entries.map(|entry| entry.height));
            let top_height = heights.last().copied().unwrap_or_default();
            // A `start` can name a chunk that a later block includes.
            view = self.advance_view(&view, top_height).await?;
            let mut history = self.list_history_blocks(view.height(), heights).await?;
            let Err(problem) = self.add_history_path(&mut history).await else {
                let anchor = view.prove_shard(shard);
                return Ok(LockHistoryProof { anchor, history, leaf, records, predecessor });
            };
            // No path crosses a gap in the blocks. The page ends above it, and the next has a lower anchor.
            let gap_start = problem.missing_heights.as_ref().map_or(Height(0), |gap| gap.first);
            let kept_count = records.partition_point(|record| record.entry.height >= gap_start);
            if kept_count < records.len() && (kept_count > 0 || leaf.is_some()) {
                records.truncate(kept_count);
                predecessor = None;
            } else if leaf.is_none()
                && top_height < gap_start.min(view.height())
                && query.min_height.is_some_and(|min_height| min_height <= top_height)
            {
                view = self.load_view(top_height).await?;
            } else {
                return Err(describe_problem(problem));
            }
        }
    }
}
