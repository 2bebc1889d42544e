//! Requests for ranges of history, and their answers.

use std::{collections::BTreeMap, ops::RangeInclusive};

use basalt_store::{RecordLog, Store, StoreError};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    Chunk, ChunkPointer, CreditDetails, FinalizedBlock, Hash, Height, MAX_ENCODED_CHUNK_BYTES,
    MAX_INCLUSION_DELAY_BLOCKS, ShardId, ShardSummary, iter_inclusion_heights,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// An answer ends with the item that reaches this size.
pub const MAX_ANSWER_BYTES: usize = 1 << 20;
/// Maximum number of ranges in a request, and of records in an answer.
pub const MAX_HISTORY_RECORDS: usize = 32;
/// Maximum number of endorsed chunks that one request inspects.
const MAX_ENDORSED_KEYS: usize = 4 * MAX_HISTORY_RECORDS;

/// A kind of record of the history.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum HistoryKind {
    Blocks,
    Checkpoints,
    Chunks,
    CreditDetails,
    Snapshots,
}

/// Asks for the newest records that a peer has in some ranges of heights.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRequest {
    /// The kind of the records.
    pub kind: HistoryKind,
    /// `None` for blocks and checkpoints.
    pub shard: Option<ShardId>,
    /// The first and the last height of each range, in order of priority.
    pub ranges: Vec<(Height, Height)>,
}

impl HistoryRequest {
    pub(super) fn contains_height(&self, height: Height) -> bool {
        self.ranges.iter().any(|&(first, last)| (first..=last).contains(&height))
    }

    /// Returns whether a read error may be hiding a requested record of `store`.
    pub fn has_unreadable_records(&self, store: &Store) -> bool {
        let stored = self.shard.and_then(|shard| store.get_shard(shard));
        self.ranges.iter().take(MAX_HISTORY_RECORDS).any(|&(first, last)| match self.kind {
            HistoryKind::Blocks => store.blocks().has_unreadable_records(first..=last),
            HistoryKind::Checkpoints => store.checkpoints().has_unreadable_records(first..=last),
            _ => stored.is_some_and(|stored| stored.has_unreadable_records(first..=last)),
        })
    }

    fn read_records<V: BorshSerialize + BorshDeserialize>(
        &self,
        log: &RecordLog<Height, V>,
    ) -> Result<BTreeMap<Height, V>, StoreError> {
        let heights =
            self.ranges.iter().flat_map(|&(first, last)| log.iter_keys_descending(first..=last));
        let read_record = |height| Some(log.get(&height).transpose()?.map(|value| (height, value)));
        // No message carries the credit details of several large batches, and the requester derives those.
        // They must not hide older records, but an empty answer would deny them.
        let mut oversized = None;
        let separate_oversized = |result| match result {
            Ok(record) if count_encoded_bytes(&record) > MAX_ENCODED_CHUNK_BYTES => {
                oversized.get_or_insert(record);
                None
            }
            result => Some(result),
        };
        let records = heights.take(MAX_HISTORY_RECORDS).filter_map(read_record);
        let records = collect_items(records.filter_map(separate_oversized))?;
        Ok(if records.is_empty() {
            oversized.into_iter().collect()
        } else {
            records.into_iter().collect()
        })
    }

    /// Reads the requested chunks that this node has endorsed, and that its blocks show to be final.
    pub fn read_endorsed_chunks(&self, store: &Store) -> Result<HistoryRecords, StoreError> {
        let Some(shard) = self.shard else { return Ok(HistoryRecords::Chunks(BTreeMap::new())) };
        let keys = self.ranges.iter().take(MAX_HISTORY_RECORDS).flat_map(|&(first, last)| {
            let first = first.saturating_sub(MAX_INCLUSION_DELAY_BLOCKS.into());
            store.endorsed_chunks().iter_keys_descending(build_endorsed_keys(shard, first..=last))
        });
        let read_record = |key: (ShardId, ChunkPointer)| {
            for height in iter_inclusion_heights(key.1.height) {
                if self.contains_height(height)
                    && let Some(finalized) = store.blocks().get(&height)?
                    && let Some(included) = finalized.block.body.find_chunk(shard)
                    && included.header.get_execution_height() == key.1.height
                {
                    let pointer = included.header.compute_pointer();
                    let chunk = store.endorsed_chunks().get(&key)?;
                    return Ok(chunk
                        .and_then(|one| one.into_form(pointer))
                        .map(|one| (height, one)));
                }
            }
            Ok(None)
        };
        // Chunks that no block has included must not hide the finalized ones below them.
        let records = keys.take(MAX_ENDORSED_KEYS).filter_map(|key| read_record(key).transpose());
        let records = collect_items(records.take(MAX_HISTORY_RECORDS))?;
        Ok(HistoryRecords::Chunks(records.into_iter().collect()))
    }
}

/// Returns the keys of the endorsed chunks of `shard` at `execution_heights`.
pub fn build_endorsed_keys(
    shard: ShardId,
    execution_heights: RangeInclusive<Height>,
) -> RangeInclusive<(ShardId, ChunkPointer)> {
    let build_key = |&height, byte| (shard, ChunkPointer { height, hash: Hash([byte; 32]) });
    build_key(execution_heights.start(), 0)..=build_key(execution_heights.end(), u8::MAX)
}

/// The unverified answer to a [`HistoryRequest`]. It is empty if the peer has none of the records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum HistoryRecords {
    Blocks(BTreeMap<Height, FinalizedBlock>),
    Checkpoints(BTreeMap<Height, Vec<u8>>),
    Chunks(BTreeMap<Height, Chunk>),
    CreditDetails(BTreeMap<Height, CreditDetails>),
    /// The parts are requested separately.
    Snapshot(Option<Box<ShardSummary>>),
}

impl HistoryRecords {
    /// Returns whether the answer has no record.
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Blocks(records) => records.is_empty(),
            Self::Checkpoints(records) => records.is_empty(),
            Self::Chunks(records) => records.is_empty(),
            Self::CreditDetails(records) => records.is_empty(),
            Self::Snapshot(summary) => summary.is_none(),
        }
    }

    /// Returns the number of records, if the answer had no space for more.
    pub(super) fn count_if_full(&self) -> Option<usize> {
        fn count_records<V: BorshSerialize>(records: &BTreeMap<Height, V>) -> Option<usize> {
            is_full_answer(records.iter(), MAX_HISTORY_RECORDS).then_some(records.len())
        }
        match self {
            Self::Blocks(records) => count_records(records),
            Self::Checkpoints(records) => count_records(records),
            Self::Chunks(records) => count_records(records),
            Self::CreditDetails(records) => count_records(records),
            Self::Snapshot(_) => None,
        }
    }
}

/// Returns whether an answer with `items` had no space for more. It has at most `max_count` items.
pub fn is_full_answer<T: BorshSerialize>(
    items: impl ExactSizeIterator<Item = T>,
    max_count: usize,
) -> bool {
    items.len() >= max_count
        || items.map(|item| count_encoded_bytes(&item)).sum::<usize>() >= MAX_ANSWER_BYTES
}

/// Reads as many of `results` as fit one answer.
pub fn collect_items<T: BorshSerialize>(
    mut results: impl Iterator<Item = Result<T, StoreError>>,
) -> Result<Vec<T>, StoreError> {
    let (mut items, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_ANSWER_BYTES
        && let Some(item) = results.next().transpose()?
    {
        byte_count += count_encoded_bytes(&item);
        items.push(item);
    }
    Ok(items)
}

/// Answers `request`.
pub fn read_history(
    store: &Store,
    mut request: HistoryRequest,
) -> Result<HistoryRecords, StoreError> {
    request.ranges.truncate(MAX_HISTORY_RECORDS);
    Ok(match (request.kind, request.shard.and_then(|shard| store.get_shard(shard))) {
        (HistoryKind::Blocks, _) => HistoryRecords::Blocks(request.read_records(store.blocks())?),
        (HistoryKind::Checkpoints, _) => {
            HistoryRecords::Checkpoints(request.read_records(store.checkpoints())?)
        }
        (HistoryKind::Chunks, None) => HistoryRecords::Chunks(BTreeMap::new()),
        (HistoryKind::CreditDetails, None) => HistoryRecords::CreditDetails(BTreeMap::new()),
        (HistoryKind::Snapshots, None) => HistoryRecords::Snapshot(None),
        (HistoryKind::Chunks, Some(stored)) => {
            HistoryRecords::Chunks(request.read_records(stored.chunks())?)
        }
        (HistoryKind::CreditDetails, Some(stored)) => {
            HistoryRecords::CreditDetails(request.read_records(stored.credit_details())?)
        }
        (HistoryKind::Snapshots, Some(stored)) => {
            let summary = request.ranges.iter().find_map(|&(first, last)| {
                stored
                    .snapshots()
                    .find_latest(last)
                    .filter(|summary| summary.last_chunk.height >= first)
            });
            HistoryRecords::Snapshot(summary.map(Box::new))
        }
    })
}
