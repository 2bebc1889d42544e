//! The part of a segment that locates transactions by sender and payment id.

use std::io;

use basalt_store::File;
use basalt_types::{AccountId, Chunk, PaymentId};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

use super::record::{Fingerprint, PaymentRecord, compute_payment_fingerprint};
use super::table::{CHECKSUM_BYTES, Table, append_page, append_table, read_page};

const SUMMARY_BYTES: usize = 20;

/// A sender and its payment id.
pub(super) type PaymentKey = (AccountId, PaymentId);

/// The range of the creation times of some payment ids. An id implies no height, so its creation
/// time selects the segments to search.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct CreationTimes {
    min_ms: u64,
    max_ms: u64,
}

impl CreationTimes {
    pub fn merge(self, other: Self) -> Self {
        Self { min_ms: self.min_ms.min(other.min_ms), max_ms: self.max_ms.max(other.max_ms) }
    }

    pub fn may_contain(self, payment_id: PaymentId) -> bool {
        (self.min_ms..=self.max_ms).contains(&payment_id.get_created_ms())
    }

    pub fn may_contain_any(self, sorted_ids: &[PaymentId]) -> bool {
        let index = sorted_ids.partition_point(|id| id.get_created_ms() < self.min_ms);
        sorted_ids.get(index).is_some_and(|&id| self.may_contain(id))
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct PaymentSummary {
    pub creation_times: CreationTimes,
    payment_count: u32,
}

impl PaymentSummary {
    pub fn read(file: &dyn File, offset: usize) -> io::Result<Self> {
        Self::try_from_slice(&read_page(file, offset, SUMMARY_BYTES)?)
    }

    /// Returns the table that follows this summary, which is at `offset`.
    pub fn get_table(self, offset: usize) -> Table<PaymentRecord> {
        Table::new(offset + SUMMARY_BYTES + CHECKSUM_BYTES, self.payment_count)
    }
}

/// The payments of a segment that is still growing.
#[derive(Default)]
pub(super) struct OpenPayments {
    /// `None` without payments.
    pub summary: Option<PaymentSummary>,
    positions: HashMap<Fingerprint, (u32, u32)>,
}

impl OpenPayments {
    pub fn append_chunk(&mut self, fingerprint_key: &[u8; 16], chunk: &Chunk, height_offset: u32) {
        for (index, signed) in (0..).zip(&chunk.body.transactions) {
            let Some(payment_id) = signed.transaction.replay_key.get_payment_id() else { continue };
            let fingerprint =
                compute_payment_fingerprint(fingerprint_key, signed.transaction.from, payment_id);
            self.positions.insert(fingerprint, (height_offset, index));
            let created_ms = payment_id.get_created_ms();
            let times = CreationTimes { min_ms: created_ms, max_ms: created_ms };
            self.summary = Some(PaymentSummary {
                creation_times: self.summary.map_or(times, |old| old.creation_times.merge(times)),
                payment_count: self.positions.len() as u32,
            });
        }
    }

    pub fn find_payment(
        &self,
        fingerprint_key: &[u8; 16],
        (from, payment_id): PaymentKey,
    ) -> Option<(u32, u32)> {
        self.positions.get(&compute_payment_fingerprint(fingerprint_key, from, payment_id)).copied()
    }

    /// Appends the summary and the table, unless there are no payments.
    pub fn append_to_file(&self, file_bytes: &mut Vec<u8>) {
        let Some(summary) = self.summary else { return };
        let mut records: Vec<PaymentRecord> =
            self.positions.iter().map(|(&key, &position)| (key, position)).collect();
        records.sort_unstable();
        append_page(file_bytes, &[summary]);
        append_table(file_bytes, &records);
    }
}
