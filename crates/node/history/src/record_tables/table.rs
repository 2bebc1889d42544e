//! The encoding of one chunk's records, from which one record is proved without the others.
//!
//! A table is its directory, its pages and the transfers of each incoming batch, each with a checksum.
//! A *page* has the records of one subtree of `records_root`, with that subtree's path. A reader
//! hashes the page, which costs less than 64 more bytes for each record.

use std::{io, ops::Range};

use basalt_api::RecordEvidence;
use basalt_ledger::hashing::{hash_outcomes, hash_transactions, hash_values};
use basalt_ledger::{ChunkRecords, ItemOrigin, Record, RecordItem, RecordProof};
use basalt_trie::{Trie, count_path_hashes};
use basalt_types::encoding::{build_invalid_data, count_encoded_bytes, decode, encode};
use basalt_types::{
    AccountId, Amount, BatchId, ChainSpec, Chunk, CreditDetails, CurrencyId, Hash, HashDomain,
    Height, Outcome, StoredRecord, Transaction,
};
use basalt_verify::build_batch_details;
use borsh::{BorshDeserialize, BorshSerialize};

/// A power of two. Each page also stores about 250 bytes of path.
const MAX_PAGE_RECORDS: usize = 32;
/// A larger page is halved, so that a busy account does not slow the reads of its neighbors.
const MAX_PAGE_BYTES: usize = 8 << 10;
pub(super) const CHECKSUM_BYTES: usize = 4;

/// Ties stored values to their chain and height.
#[derive(Clone, Copy)]
pub(super) struct Checksum(u32);

impl Checksum {
    pub fn new(spec: &ChainSpec, height: Height) -> Self {
        Self(crc32fast::hash(&encode(&(spec.chain_id(), height))))
    }

    pub fn compute_bytes(self, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(bytes);
        hasher.finalize().to_le_bytes()
    }

    /// Appends `value` and its checksum to `buffer`, and returns their position.
    pub fn append_value(self, buffer: &mut Vec<u8>, value: &impl BorshSerialize) -> Range<u32> {
        let (start, bytes) = (buffer.len(), encode(value));
        buffer.extend_from_slice(&bytes);
        buffer.extend(self.compute_bytes(&bytes));
        start as u32..buffer.len() as u32
    }

    pub fn decode_value<T: BorshDeserialize>(self, bytes: &[u8]) -> io::Result<T> {
        match bytes.split_last_chunk() {
            Some((value, checksum)) if *checksum == self.compute_bytes(value) => {
                decode(value).map_err(io::Error::other)
            }
            _ => Err(build_invalid_data("a value does not match its checksum")),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Directory {
    execution_height: Height,
    record_count: u32,
    /// The first account of each page, and its position after the directory.
    pages: Vec<(AccountId, Range<u32>)>,
    batches: Vec<BatchEntry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BatchEntry {
    id: BatchId,
    credit_height: Height,
    details_hash: Hash,
    transfers: Range<u32>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    first_index: u32,
    /// From the root of the page's subtree to `records_root`.
    path: Vec<Hash>,
    records: Vec<(AccountId, StoredRecord, Vec<Item>)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Item {
    Transaction(Transaction, Outcome),
    Credit { batch_index: u32, currency: CurrencyId, amount: Amount },
}

/// Returns the table of `chunk`, and the size of its directory.
pub(super) fn encode_table(
    checksum: Checksum,
    Chunk { header, body }: &Chunk,
    records: &ChunkRecords,
    details: &CreditDetails,
) -> (Vec<u8>, u32) {
    let build_item = |origin: &ItemOrigin| match *origin {
        ItemOrigin::Transaction { index } => Item::Transaction(
            body.transactions[index as usize].transaction.clone(),
            body.outcomes[index as usize],
        ),
        ItemOrigin::Credit { batch_index, credit_index } => {
            let credit = body.incoming[batch_index as usize].credits[credit_index as usize];
            Item::Credit { batch_index, currency: credit.currency, amount: credit.amount }
        }
    };
    let entries = records.records().iter().zip(&body.records).enumerate();
    let entries = Vec::from_iter(entries.map(|(index, (record, stored))| {
        (record.account, stored, Vec::from_iter(records.get_origins(index).iter().map(build_item)))
    }));
    let (mut bytes, mut pages, mut start) = (Vec::new(), Vec::new(), 0);
    while start < entries.len() {
        // A subtree starts at a multiple of its size.
        let mut size = 1 << (start | MAX_PAGE_RECORDS).trailing_zeros();
        let get_page = |size: usize| &entries[start..entries.len().min(start + size)];
        while size > 1 && count_encoded_bytes(&get_page(size)) > MAX_PAGE_BYTES {
            size /= 2;
        }
        let (page, path) = (get_page(size), records.prove(start).path);
        let path = &path[count_path_hashes(page.len() as u32, 0)..];
        pages.push((page[0].0, checksum.append_value(&mut bytes, &(start as u32, path, page))));
        start += page.len();
    }
    let batches = body.incoming.iter().zip(&body.credit_heights).zip(&details.batches);
    let batches = batches.map(|((batch, &credit_height), transfers)| BatchEntry {
        id: batch.id,
        credit_height,
        details_hash: batch.details_hash,
        transfers: checksum.append_value(&mut bytes, transfers),
    });
    let directory = Directory {
        execution_height: header.get_execution_height(),
        record_count: entries.len() as u32,
        pages,
        batches: batches.collect(),
    };
    let mut table = Vec::new();
    let directory_bytes = checksum.append_value(&mut table, &directory).end;
    table.extend(bytes);
    (table, directory_bytes)
}

/// A table whose directory is loaded.
pub(super) struct TableReader<R> {
    checksum: Checksum,
    directory: Directory,
    /// Reads a range of the bytes after the directory.
    read_bytes: R,
}

impl<R: Fn(Range<u32>) -> io::Result<Vec<u8>>> TableReader<R> {
    pub fn new(checksum: Checksum, directory: &[u8], read_bytes: R) -> io::Result<Self> {
        Ok(Self { checksum, directory: checksum.decode_value(directory)?, read_bytes })
    }

    pub fn get_execution_height(&self) -> Height {
        self.directory.execution_height
    }

    fn read_value<T: BorshDeserialize>(&self, range: &Range<u32>) -> io::Result<T> {
        self.checksum.decode_value(&(self.read_bytes)(range.clone())?)
    }

    fn get_batch(&self, index: u32) -> io::Result<&BatchEntry> {
        let batch = self.directory.batches.get(index as usize);
        batch.ok_or_else(|| build_invalid_data(format!("batch_index {index} is out of range")))
    }

    fn build_records(&self, spec: &ChainSpec, page: &Page) -> io::Result<Vec<Record>> {
        let items = page.records.iter().flat_map(|(_, _, items)| items);
        let (transactions, outcomes): (Vec<_>, Vec<_>) = items.filter_map(Item::get_result).unzip();
        let hashes = hash_transactions(spec, transactions.into_iter());
        let mut outcome_hashes = hash_outcomes(&hashes, &outcomes).into_iter();
        let mut build_item = |item: &Item| match *item {
            Item::Transaction(..) => Ok(RecordItem::Transaction {
                outcome_hash: outcome_hashes.next().expect("each transaction has a hash"),
            }),
            Item::Credit { batch_index, currency, amount } => {
                let &BatchEntry { id, credit_height, details_hash, .. } =
                    self.get_batch(batch_index)?;
                let (source, batch_height) = (id.source, id.height);
                Ok(RecordItem::Credit {
                    source,
                    batch_height,
                    credit_height,
                    currency,
                    amount,
                    details_hash,
                })
            }
        };
        let records = page.records.iter().map(|(account, stored, items)| {
            Ok(Record {
                account: *account,
                previous_record_height: stored.previous_record_height,
                previous_lock_height: stored.previous_lock_height,
                balances: stored.balances.clone(),
                items: items.iter().map(&mut build_item).collect::<io::Result<_>>()?,
            })
        });
        records.collect()
    }

    /// Returns the record of `account`, with the transfers of its credits if it `needs_details`.
    pub fn find_record(
        &self,
        spec: &ChainSpec,
        account: AccountId,
        needs_details: impl FnOnce(&Record) -> bool,
    ) -> io::Result<Option<RecordEvidence>> {
        let pages = &self.directory.pages;
        let Some((_, range)) = pages[..pages.partition_point(|page| page.0 <= account)].last()
        else {
            return Ok(None);
        };
        let page: Page = self.read_value(range)?;
        let Some(index) = page.records.iter().position(|record| record.0 == account) else {
            return Ok(None);
        };
        let mut records = self.build_records(spec, &page)?;
        let subtree = Trie::from_leaves(hash_values(HashDomain::AccountRecord, records.iter()));
        let proof = RecordProof {
            record: records.swap_remove(index),
            index: page.first_index.saturating_add(index as u32),
            record_count: self.directory.record_count,
            path: [subtree.prove(&[index as u32]), page.path].concat(),
        };
        let (mut transactions, mut batch_indexes) = (Vec::new(), Vec::new());
        for item in &page.records[index].2 {
            match item {
                Item::Transaction(one, outcome) => transactions.push((one.clone(), *outcome)),
                Item::Credit { batch_index, .. } => batch_indexes.push(*batch_index),
            }
        }
        batch_indexes.dedup();
        if !needs_details(&proof.record) {
            batch_indexes.clear();
        }
        let details = batch_indexes.into_iter().map(|index| {
            let transfers: Vec<Transaction> = self.read_value(&self.get_batch(index)?.transfers)?;
            Ok(build_batch_details(spec, &transfers, account))
        });
        let details = details.collect::<io::Result<_>>()?;
        Ok(Some(RecordEvidence { proof, transactions, details }))
    }
}

impl Item {
    fn get_result(&self) -> Option<(&Transaction, Outcome)> {
        match self {
            Self::Transaction(transaction, outcome) => Some((transaction, *outcome)),
            Self::Credit { .. } => None,
        }
    }
}
