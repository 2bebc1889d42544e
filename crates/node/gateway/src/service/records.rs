//! Records from any replica or archive, each verified against this node's own blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use basalt_api::{
    ChunkEntry, HeightRange, LockHistoryProof, LockQuery, Problem, ProvedRecord, RecordEvidence,
};
use basalt_types::{AccountId, Height, MAX_INCLUSION_DELAY_BLOCKS};
use basalt_verify::check_record_evidence;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use super::{
    account_history::TARGET_PAGE_DURATION, events::describe_gap, statement::MAX_CONCURRENT_BLOCKS,
};
use crate::replica::{RecordsQuery, Traversal, iter_credits};
use crate::{Gateway, routing::Route, sources::Source};

/// A page of locks ends with the record that reaches this number of items.
const MAX_LOCK_PAGE_ITEMS: usize = 4096;
const MAX_LOCK_PAGE_RECORDS: usize = 128;

/// The verified answer to a [`RecordsQuery`].
pub(super) struct FetchedRecords {
    pub records: Vec<ProvedRecord>,
    pub last_height: Height,
    pub source: Source,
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
}

/// Returns the height of the last block that can include the chunk that `pointer` names.
pub(super) fn get_last_inclusion_height(pointer: Height) -> Height {
    pointer.saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into())
}

impl RecordReader<'_> {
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
            match self
                .fetch_records(self.traversal, from_height..=entry.height, max_item_count)
                .await
            {
                Ok(fetched) => self.add_records(fetched.records),
                Err(problem) => return Link::Missing(Some(entry), problem),
            }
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

    /// Returns `problem`, that of a [`Link::Missing`], with a gap from `from_height` through at least
    /// `last_height`. Without the missing record's pointer, the lower heights are unknown too.
    pub fn describe_missing(
        &self,
        problem: Problem,
        from_height: Height,
        last_height: Height,
    ) -> Problem {
        let extend_gap = |gap: Box<HeightRange>| {
            HeightRange { first: from_height, last: gap.last.max(last_height) }.into()
        };
        let problem =
            Problem { missing_heights: problem.missing_heights.map(extend_gap), ..problem };
        let heights = from_height..=self.gateway.chain.get_head_height();
        describe_gap(problem, self.gateway.spec.get_shard(self.account), heights)
    }

    /// Returns the first valid reply. A downward one starts with the record at the last of `heights`.
    pub async fn fetch_records(
        &self,
        traversal: Traversal,
        heights: RangeInclusive<Height>,
        max_item_count: usize,
    ) -> Result<FetchedRecords, Problem> {
        let query = RecordsQuery {
            account: self.account,
            traversal,
            heights,
            listed_heights: self.listed_heights.clone(),
            max_item_count: max_item_count.try_into().unwrap_or(u32::MAX),
        };
        let mut route = Route::new(self.gateway, self.gateway.spec.get_shard(self.account));
        while let Some(reply) = route.fetch_next_reply(&query).await {
            let heights = Vec::from_iter(reply.records.iter().map(|&(height, _)| height));
            let is_ordered = heights.iter().all(|height| query.heights.contains(height))
                && match traversal {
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
                true => self.verify_records(&route, reply.records).await,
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
        records: Vec<(Height, RecordEvidence)>,
    ) -> Result<Option<Vec<ProvedRecord>>, Problem> {
        let (mut verified, started_at) = (Vec::with_capacity(records.len()), Instant::now());
        let checks = records
            .into_iter()
            .map(|(height, evidence)| self.verify_record(route, height, evidence));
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
        let (mut unmatched_hashes, mut listed_hashes) = (BTreeSet::new(), BTreeSet::new());
        for (credit_height, hash) in iter_credits(height, &evidence.proof.record) {
            unmatched_hashes.insert(hash);
            if self.listed_heights.contains(&credit_height) {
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
            let cached =
                Box::pin(gateway.fetch_event_chunk(&route.repeat_source(), height, Some(account)))
                    .await?;
            evidence = cached.find_record(spec, account)?.unwrap_or(evidence);
        }
        Ok(Some(ProvedRecord { entry, evidence }))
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
        let mut reader = RecordReader {
            gateway: self,
            account,
            traversal: Traversal::LockPointers,
            listed_heights: Height(1)..=Height(0),
            fetched: BTreeMap::new(),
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
                    return Err(reader.describe_missing(problem, from_height, last_height));
                }
                Link::Missing(..) => break,
            }
        }
        let entries = records.iter().map(|record| &record.entry).chain(&predecessor);
        let heights = BTreeSet::from_iter(entries.map(|entry| entry.height));
        // A `start` can name a chunk that a later block includes.
        let view = self.advance_view(&view, heights.last().copied().unwrap_or_default()).await?;
        let mut history = self.list_history_blocks(view.height(), heights).await?;
        self.add_history_path(&mut history).await?;
        let anchor = view.prove_shard(self.spec.get_shard(account));
        Ok(LockHistoryProof { anchor, history, leaf, records, predecessor })
    }
}
