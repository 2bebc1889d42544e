//! Segments: the index of one contiguous range of a shard's heights.
//!
//! A sealed segment is a file with a header page, the transaction table and the activity table. It
//! is not synced, because a damaged segment fails its checksums and is rebuilt from the store.
//! A segment with payment ids has an even format version, which appends a payment summary and table.
//! Versions 1 and 2 lack the activity of an account that is no sender and keeps its balances.

use std::{io, ops::RangeInclusive, sync::Arc};

use basalt_store::File;
use basalt_types::encoding::build_invalid_data;
use basalt_types::{Chunk, Hash, Height, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

use super::directory::Directory;
use super::payments::{OpenPayments, PaymentKey, PaymentSummary};
use super::record::{
    Activity, ActivityRecord, Execution, Fingerprint, PackedExecution, Record, TransactionRecord,
    compute_fingerprint, compute_payment_fingerprint, derive_activity,
};
use super::table::{CHECKSUM_BYTES, Table, append_page, append_table, read_page};

const FORMAT_VERSION: u32 = 3;
const PAYMENTS_FORMAT_VERSION: u32 = 4;
const HEADER_BYTES: usize = 84;
/// A segment is sealed at any of these sizes. They bound its memory and the work after a restart.
const MAX_TRANSACTION_RECORDS: u32 = 100_000;
const MAX_ACTIVITY_RECORDS: u32 = 250_000;
pub(super) const MAX_SEGMENT_CHUNKS: usize = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentHeader {
    format_version: u32,
    chain_id: Hash,
    pub fingerprint_key: [u8; 16],
    first_height: u64,
    last_height: u64,
    pub max_expiry_height: u64,
    transaction_count: u32,
    activity_count: u32,
}

impl SegmentHeader {
    /// Returns the range in which the segment has every chunk of the shard.
    pub fn get_heights(&self) -> RangeInclusive<Height> {
        Height(self.first_height)..=Height(self.last_height)
    }

    /// Returns whether the activity table may be incomplete.
    pub fn is_outdated(&self) -> bool {
        self.format_version < FORMAT_VERSION
    }

    /// Converts a height offset and a position to a height and that position.
    fn unpack_position(&self, (height_offset, index): (u32, u32)) -> (Height, u32) {
        (Height(self.first_height).saturating_add(height_offset.into()), index)
    }

    fn get_transaction_table(&self) -> Table<TransactionRecord> {
        Table::new(HEADER_BYTES + CHECKSUM_BYTES, self.transaction_count)
    }

    fn get_activity_table(&self) -> Table<ActivityRecord> {
        Table::new(self.get_transaction_table().get_end_offset(), self.activity_count)
    }

    pub fn overlaps(&self, heights: &RangeInclusive<Height>) -> bool {
        self.first_height <= heights.end().0 && heights.start().0 <= self.last_height
    }
}

/// A segment that is still growing, in memory.
pub(super) struct OpenSegment {
    pub header: SegmentHeader,
    transactions: HashMap<Fingerprint, PackedExecution>,
    payments: OpenPayments,
    activity_by_chunk: Vec<(Height, Vec<ActivityRecord>)>,
}

impl OpenSegment {
    /// Creates an empty segment that continues after the chunk at `previous_height`.
    pub fn new(chain_id: Hash, previous_height: Height) -> Self {
        let header = SegmentHeader {
            format_version: FORMAT_VERSION,
            chain_id,
            fingerprint_key: rand::random(),
            first_height: previous_height.next().0,
            last_height: previous_height.0,
            max_expiry_height: 0,
            transaction_count: 0,
            activity_count: 0,
        };
        Self {
            header,
            transactions: HashMap::default(),
            payments: OpenPayments::default(),
            activity_by_chunk: Vec::new(),
        }
    }

    /// Returns whether `chunk` directly follows this segment, and the segment is not full.
    pub fn can_append(&self, chunk: &Chunk) -> bool {
        chunk.header.previous.height.0 == self.header.last_height && !self.is_full()
    }

    pub fn is_full(&self) -> bool {
        self.header.transaction_count >= MAX_TRANSACTION_RECORDS
            || self.header.activity_count >= MAX_ACTIVITY_RECORDS
            || self.activity_by_chunk.len() >= MAX_SEGMENT_CHUNKS
    }

    pub fn append_chunk(&mut self, chunk: &Chunk, transaction_hashes: &[Hash], shard_count: u16) {
        let (header, height) = (&mut self.header, chunk.header.height);
        for (index, signed) in chunk.body.transactions.iter().enumerate() {
            let (transaction, hash) = (&signed.transaction, transaction_hashes[index]);
            let id = TransactionId {
                expiry_height: transaction.expiry_height,
                from: transaction.from,
                hash,
            };
            let outcome = chunk.body.outcomes[index];
            let execution = Execution::new(height, index as u32, transaction, outcome, shard_count);
            let fingerprint = compute_fingerprint(&header.fingerprint_key, &id);
            self.transactions
                .insert(fingerprint, PackedExecution::pack(execution, &id, shard_count));
            header.max_expiry_height = header.max_expiry_height.max(id.expiry_height.0);
        }
        let height_offset = (height.0 - header.first_height) as u32;
        self.payments.append_chunk(&header.fingerprint_key, chunk, height_offset);
        let activity = derive_activity(chunk, height_offset, shard_count);
        header.last_height = height.0;
        header.transaction_count = self.transactions.len() as u32;
        header.activity_count += activity.len() as u32;
        self.activity_by_chunk.push((height, activity));
    }

    pub fn find_transaction(&self, id: &TransactionId) -> Option<PackedExecution> {
        self.transactions.get(&compute_fingerprint(&self.header.fingerprint_key, id)).copied()
    }

    pub fn find_payment(&self, key: PaymentKey) -> Option<(Height, u32)> {
        Some(
            self.header
                .unpack_position(self.payments.find_payment(&self.header.fingerprint_key, key)?),
        )
    }

    pub fn find_activity(
        &self,
        leaf_index: u64,
        heights: &RangeInclusive<Height>,
    ) -> Vec<Activity> {
        let chunks = self.activity_by_chunk.iter().filter(|(height, _)| heights.contains(height));
        let records = chunks.flat_map(|(_, records)| {
            let start = records.partition_point(|record| record.key() < leaf_index);
            records[start..].iter().take_while(|record| record.key() == leaf_index)
        });
        records.map(|record| record.unpack(Height(self.header.first_height))).collect()
    }

    /// Writes the segment to a file in `directory`, unless it is empty.
    pub fn write_file(&self, directory: &Directory) -> io::Result<Option<SealedSegment>> {
        if self.activity_by_chunk.is_empty() {
            return Ok(None);
        }
        let mut transactions: Vec<TransactionRecord> = self
            .transactions
            .iter()
            .map(|(fingerprint, execution)| (*fingerprint, *execution))
            .collect();
        transactions.sort_unstable_by_key(Record::key);
        let mut activity = Vec::with_capacity(self.header.activity_count as usize);
        self.activity_by_chunk.iter().for_each(|(_, records)| activity.extend_from_slice(records));
        activity.sort_unstable_by_key(ActivityRecord::key);

        let mut file_bytes = Vec::new();
        let payments = self.payments.summary;
        let format_version = payments.map_or(FORMAT_VERSION, |_| PAYMENTS_FORMAT_VERSION);
        let header = SegmentHeader { format_version, ..self.header };
        append_page(&mut file_bytes, &[header]);
        append_table(&mut file_bytes, &transactions);
        append_table(&mut file_bytes, &activity);
        self.payments.append_to_file(&mut file_bytes);
        let file = directory.write_file(Height(header.first_height), &file_bytes)?;
        Ok(Some(SealedSegment { header, payments, file, cached_transactions: Some(transactions) }))
    }
}

/// An immutable segment in an open file.
pub(super) struct SealedSegment {
    pub header: SegmentHeader,
    pub payments: Option<PaymentSummary>,
    file: Arc<dyn File>,
    /// A copy of the transaction table, in a segment that was just written.
    cached_transactions: Option<Vec<TransactionRecord>>,
}

impl SealedSegment {
    pub fn open(directory: &Directory, first_height: Height, chain_id: &Hash) -> io::Result<Self> {
        let file = directory.open_file(first_height)?;
        let header = SegmentHeader::try_from_slice(&read_page(&*file, 0, HEADER_BYTES)?)?;
        if !(1..=PAYMENTS_FORMAT_VERSION).contains(&header.format_version)
            || header.chain_id != *chain_id
        {
            let SegmentHeader { format_version, chain_id, .. } = header;
            return Err(build_invalid_data(format!(
                "unexpected format_version {format_version} or chain_id {chain_id}"
            )));
        }
        let heights = header.get_heights();
        if heights.is_empty() || *heights.start() != first_height {
            return Err(build_invalid_data(format!(
                "heights {heights:?} are empty or do not start at {first_height}"
            )));
        }
        let read_summary =
            || PaymentSummary::read(&*file, header.get_activity_table().get_end_offset());
        let payments = header.format_version.is_multiple_of(2).then(read_summary).transpose()?;
        Ok(Self { header, payments, file, cached_transactions: None })
    }

    /// Searches for each id and stores the executions that it finds in the paired slot.
    pub fn find_transactions<'a>(
        &self,
        searches: impl Iterator<Item = (&'a TransactionId, &'a mut Option<PackedExecution>)>,
    ) -> io::Result<()> {
        let mut table = self.header.get_transaction_table();
        for (id, slot) in
            searches.filter(|(id, _)| id.expiry_height.0 <= self.header.max_expiry_height)
        {
            let fingerprint = compute_fingerprint(&self.header.fingerprint_key, id);
            let record = if let Some(records) = &self.cached_transactions {
                records
                    .binary_search_by_key(&fingerprint, Record::key)
                    .ok()
                    .map(|index| records[index])
            } else {
                table.find_records(&*self.file, fingerprint)?.pop()
            };
            *slot = record.map(|(_, execution)| execution);
        }
        Ok(())
    }

    pub fn find_activity(&self, leaf_index: u64) -> io::Result<Vec<Activity>> {
        let mut table = self.header.get_activity_table();
        let records = table.find_records(&*self.file, leaf_index)?;
        Ok(records.iter().map(|record| record.unpack(Height(self.header.first_height))).collect())
    }

    /// Searches for each of `keys` whose slot in `positions` is empty, and fills that slot.
    pub fn find_payments(
        &self,
        keys: &[PaymentKey],
        positions: &mut [Option<(Height, u32)>],
    ) -> io::Result<()> {
        let Some(summary) = self.payments else { return Ok(()) };
        let mut table = summary.get_table(self.header.get_activity_table().get_end_offset());
        for (&(from, payment_id), slot) in keys.iter().zip(positions) {
            if slot.is_none() && summary.creation_times.may_contain(payment_id) {
                let fingerprint =
                    compute_payment_fingerprint(&self.header.fingerprint_key, from, payment_id);
                let record = table.find_records(&*self.file, fingerprint)?.pop();
                *slot = record.map(|(_, position)| self.header.unpack_position(position));
            }
        }
        Ok(())
    }
}
