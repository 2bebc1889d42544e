//! The records of one account, each with its path to its chunk's `records_root`.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{BatchTransfer, ErrorCode, Problem, RecordEvidence};
use basalt_history::RecordLookup;
use basalt_ledger::{Record, RecordItem, derive_records};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{AccountId, ChainSpec, Hash, Height};
use basalt_verify::build_record_evidence;
use borsh::{BorshDeserialize, BorshSerialize};

use super::events::MAX_PAGE_CHUNKS;
use super::{
    BULK_QUERY_TIMEOUT, CachedChunk, EXPECTED_PAGE_BYTES, MAX_PAGE_BYTES, Query, QueryKind, Replica,
};
use crate::{Gateway, concurrency::report_internal_error, decoded_size::DecodedSize};

/// A reply ends with the record that reaches this size.
const TARGET_REPLY_BYTES: usize = 1 << 20;
const RECORD_OVERHEAD_BYTES: usize = 2 << 10;

/// The way from one record to the next.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Traversal {
    /// Upward, by the index. Nothing proves that the reply omits no record.
    Index,
    /// Downward, by `previous_record_height`.
    RecordPointers,
    /// Downward, by `previous_lock_height`.
    LockPointers,
}

impl Traversal {
    /// Returns the execution height of the record before `record`, or 0.
    pub fn get_pointer(self, record: &Record) -> Height {
        match self {
            Self::LockPointers => record.previous_lock_height,
            Self::Index | Self::RecordPointers => record.previous_record_height,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordsQuery {
    pub account: AccountId,
    pub traversal: Traversal,
    /// The inclusion heights to list. A downward traversal starts with a record at the last one.
    pub heights: RangeInclusive<Height>,
    /// The credits that are counted at these heights need their transfers.
    pub listed_heights: RangeInclusive<Height>,
    /// The reply ends with the record that reaches this result of [`count_items`].
    pub max_item_count: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordsReply {
    /// With their inclusion heights. A record lacks its `details` if they exceed a message.
    pub records: Vec<(Height, RecordEvidence)>,
    /// The last height that [`Traversal::Index`] has searched.
    pub last_height: Height,
}

/// Iterates over the credits of `record`, which the block at `height` includes, as their credit
/// heights with their `details_hash`.
pub(crate) fn iter_credits(
    height: Height,
    record: &Record,
) -> impl Iterator<Item = (Height, Hash)> {
    record.items.iter().filter_map(move |item| match *item {
        RecordItem::Credit { credit_height: Height(0), details_hash, .. } => {
            Some((height, details_hash))
        }
        RecordItem::Credit { credit_height, details_hash, .. } => {
            Some((credit_height, details_hash))
        }
        RecordItem::Transaction { .. } => None,
    })
}

/// Returns the number of items of a record, in which a credit counts as all its listed transfers.
pub(crate) fn count_items(
    RecordEvidence { proof, transactions, details }: &RecordEvidence,
) -> usize {
    let transfers = details.iter().flat_map(|batch| &batch.transfers);
    let listed = transfers.filter(|transfer| matches!(transfer, BatchTransfer::Listed(_)));
    proof.record.items.len().max(transactions.len() + listed.count())
}

impl Query for RecordsQuery {
    const KIND: QueryKind = QueryKind::Records;
    type Reply = RecordsReply;

    fn find_first_height(&self) -> Option<Height> {
        Some(*if self.traversal == Traversal::Index {
            self.heights.start()
        } else {
            self.heights.end()
        })
    }

    fn get_expected_bytes(&self) -> Option<usize> {
        Some(EXPECTED_PAGE_BYTES)
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        let records = reply.records.iter().map(|(_, evidence)| evidence.count_heap_bytes());
        // Each record gets its chunk's entry, and both have a path.
        records.sum::<usize>() + reply.records.len() * RECORD_OVERHEAD_BYTES
    }

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        // A lagging archive can still list the part that it has.
        replica.wait_for_index(self.find_first_height().unwrap_or_default()).await?;
        let replica = replica.clone();
        let read_reply = move || {
            let mut reply = RecordsReply { records: Vec::new(), last_height: Height(0) };
            match replica.fill_records(&self, &mut reply) {
                // A partial reply is returned, and the next query reports the error.
                Err(problem) if reply.records.is_empty() => Err(problem),
                _ => Ok(reply),
            }
        };
        gateway.limits.disk_reads.run_blocking(read_reply).await
    }
}

impl CachedChunk {
    /// Returns the record of `account`, with the transfers of its credits if those are loaded.
    pub fn find_record(
        &self,
        spec: &ChainSpec,
        account: AccountId,
    ) -> Result<Option<RecordEvidence>, Problem> {
        let records = self.records.get_or_init(|| derive_records(spec, &self.chunk));
        let records = records.as_ref().map_err(report_internal_error)?;
        Ok(build_record_evidence(spec, &self.chunk, records, self.credit_details.get(), account))
    }
}

impl Replica {
    fn fill_records(&self, query: &RecordsQuery, reply: &mut RecordsReply) -> Result<(), Problem> {
        let (mut item_count, mut byte_count) = (0, 0);
        // Returns false once the reply is full.
        let mut add_record = |reply: &mut RecordsReply, height, mut evidence: RecordEvidence| {
            if count_encoded_bytes(&evidence) > MAX_PAGE_BYTES - TARGET_REPLY_BYTES {
                if !reply.records.is_empty() {
                    return false;
                }
                evidence.details.clear();
            }
            item_count += count_items(&evidence);
            byte_count += count_encoded_bytes(&evidence);
            reply.records.push((height, evidence));
            reply.last_height = height;
            item_count < query.max_item_count as usize
                && byte_count < TARGET_REPLY_BYTES
                && reply.records.len() < MAX_PAGE_CHUNKS
        };
        if query.traversal == Traversal::Index {
            let max_count = MAX_PAGE_CHUNKS.min((query.max_item_count as usize).max(1));
            let (heights, last_height) =
                self.list_active_heights(query.account, query.heights.clone(), max_count)?;
            for height in heights {
                let evidence = self.read_record(query, height)?.evidence;
                if evidence.is_some_and(|evidence| !add_record(reply, height, evidence)) {
                    return Ok(());
                }
            }
            reply.last_height = last_height;
            return Ok(());
        }
        let (mut next_height, mut pointer) = (Some(*query.heights.end()), None);
        while let Some(height) = next_height.filter(|height| query.heights.contains(height)) {
            let RecordLookup { execution_height, evidence } = self.read_record(query, height)?;
            // The first chunk from an execution height on is the one that executed there, unless it is lost.
            if pointer.is_some_and(|pointer| pointer != execution_height) {
                break;
            }
            let evidence = evidence.ok_or_else(|| {
                let detail = format!("account {} has no record at height {height}", query.account);
                Problem::new(ErrorCode::NotRetained, detail)
            })?;
            let pointer = *pointer.insert(query.traversal.get_pointer(&evidence.proof.record));
            if !add_record(reply, height, evidence) || pointer == Height(0) {
                break;
            }
            next_height =
                self.get_store().chunks().iter_keys(pointer..=height.saturating_sub(1)).next();
        }
        Ok(())
    }

    fn read_record(&self, query: &RecordsQuery, height: Height) -> Result<RecordLookup, Problem> {
        let (account, store) = (query.account, self.get_store());
        let needs_details = |record: &Record| {
            iter_credits(height, record).any(|(height, _)| query.listed_heights.contains(&height))
        };
        // A table can outlast its sources, which alone decide what is retained.
        if store.chunks().contains(&height)
            && store.credit_details().contains(&height)
            && let Some(lookup) = self.record_tables.find_record(height, account, needs_details)
        {
            return Ok(lookup);
        }
        let cached = self.load_chunk(height)?;
        let mut evidence = cached.find_record(&self.spec, account)?;
        if let Some(RecordEvidence { proof, details, .. }) = &mut evidence {
            if !needs_details(&proof.record) {
                details.clear();
            } else if details.is_empty() {
                let cached = self.load_event_chunk(height, Some(account))?;
                evidence = cached.find_record(&self.spec, account)?;
            }
        }
        Ok(RecordLookup { execution_height: cached.chunk.header.get_execution_height(), evidence })
    }
}
