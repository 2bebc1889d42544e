//! Requests for ranges of history, and their answers.

use std::collections::BTreeMap;

use basalt_store::{RecordLog, Store, StoreError};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{Chunk, CreditDetails, FinalizedBlock, Height, ShardId, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};

/// An answer ends with the item that reaches this size.
const MAX_ANSWER_BYTES: usize = 1 << 20;
/// Maximum number of ranges in a request, and of records in an answer.
pub const MAX_HISTORY_RECORDS: usize = 32;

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
        Ok(collect_items(heights.take(MAX_HISTORY_RECORDS).filter_map(read_record))?
            .into_iter()
            .collect())
    }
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
