//! Records: what one chunk did to one account, with a pointer to the account's previous record.
//!
//! ```text
//! record = v(account) || v(previous record height) || v(previous lock height) || balances || list(item)
//! item   = 00 || H(3, transaction hash || outcome)
//!        | 01 || v(source) || v(batch height) || v(credit height) || v(currency) || v(amount) || details_hash
//! ```
//!
//! A chunk's `records_root` is the trie of `H(100, record)`, by ascending account. Its body stores
//! each record's pointers and balances. The accounts and items follow from the rest of the body.

use std::borrow::Cow;

use basalt_trie::{LeafHasher, ProofError, Trie, compute_root};
use basalt_types::{
    AccountId, Amount, Balances, ChainSpec, Chunk, Credit, CurrencyId, Feature, Hash, HashDomain,
    Height, Outcome, ReceiptBatch, ShardId, SignedTransaction, StoredRecord, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::hashing::{hash_outcomes, hash_transactions, hash_values};
use crate::{TransactionRules, append_encoded};

/// The changes of one account in one chunk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The account.
    pub account: AccountId,
    /// See [`StoredRecord::previous_record_height`].
    pub previous_record_height: Height,
    /// See [`StoredRecord::previous_lock_height`].
    pub previous_lock_height: Height,
    /// See [`StoredRecord::balances`].
    pub balances: Balances,
    /// In execution order: the credits of incoming batches, then the transactions.
    pub items: Vec<RecordItem>,
}

/// One cause of a [`Record`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecordItem {
    /// A transaction of the chunk that the account sent, or that has a posting for it.
    Transaction {
        /// [`Outcome::compute_leaf_hash`] of the transaction.
        outcome_hash: Hash,
    },
    /// The sum of one batch's transfers to the account in one currency.
    Credit {
        /// The shard of the senders.
        source: ShardId,
        /// The execution height of the source chunk.
        batch_height: Height,
        /// The block from which the credit counts, or 0 if that includes this record's chunk.
        credit_height: Height,
        /// The currency of the transfers.
        currency: CurrencyId,
        /// Their sum.
        amount: Amount,
        /// Commits to all transfers of the batch.
        details_hash: Hash,
    },
}

/// The element of a chunk's body that yields a [`RecordItem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ItemOrigin {
    /// `incoming[batch_index].credits[credit_index]`.
    Credit { batch_index: u32, credit_index: u32 },
    /// `transactions[index]`.
    Transaction { index: u32 },
}

impl Record {
    /// Returns the record's leaf in `records_root`.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::AccountRecord, self)
    }
}

fn build_trie(records: &[Record]) -> Trie {
    Trie::from_leaves(hash_values(HashDomain::AccountRecord, records.iter()))
}

/// Returns the `records_root` of a chunk that has exactly `records`.
pub fn compute_records_root(records: &[Record]) -> Hash {
    build_trie(records).root()
}

/// A record with its Merkle path. No header commits to `index` and `record_count`, and none needs
/// to: a record's hash cannot equal an inner node, and a chunk has one record for each account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct RecordProof {
    pub record: Record,
    pub index: u32,
    pub record_count: u32,
    pub path: Vec<Hash>,
}

impl RecordProof {
    /// Returns the root that the path yields, which the caller compares with a `records_root`.
    pub fn compute_root(&self) -> Result<Hash, ProofError> {
        compute_root(self.record_count, &[(self.index, self.record.compute_hash())], &self.path)
    }
}

/// A body whose stored fields do not yield the records of its header.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RecordError {
    #[error("the body has {actual} elements in {list}, expected {expected}")]
    ListLength { list: &'static str, actual: usize, expected: usize },
    #[error("the body yields records_root {actual}, expected {expected}")]
    RecordsRoot { actual: Hash, expected: Hash },
}

fn validate_length(list: &'static str, actual: usize, expected: usize) -> Result<(), RecordError> {
    if actual == expected {
        Ok(())
    } else {
        Err(RecordError::ListLength { list, actual, expected })
    }
}

/// Visits the accounts whose records list `transaction`, which a chunk of `shard` has executed. An
/// account can repeat.
#[inline]
pub fn visit_record_accounts(
    transaction: &Transaction,
    outcome: Outcome,
    (shard, shard_count): (ShardId, u16),
    mut visit: impl FnMut(AccountId),
) {
    let from = transaction.from;
    visit(from);
    transaction.visit_postings(outcome, |posting| {
        if posting.account != from && posting.account.get_shard(shard_count) == shard {
            visit(posting.account);
        }
    });
}

/// The items of one chunk, grouped by account.
#[derive(Debug)]
pub struct ChunkItems<'a> {
    incoming: &'a [ReceiptBatch],
    credit_heights: &'a [Height],
    transactions: &'a [SignedTransaction],
    outcome_hashes: Cow<'a, [Hash]>,
    shard_count: u16,
    /// By account, then in execution order.
    entries: Vec<(AccountId, ItemOrigin)>,
}

impl<'a> ChunkItems<'a> {
    /// Groups the items of a chunk of `shard`. `outcome_hashes` are the leaves of its `outcomes_root`.
    pub fn new(
        spec: &ChainSpec,
        shard: ShardId,
        (incoming, credit_heights): (&'a [ReceiptBatch], &'a [Height]),
        (transactions, outcomes): (&'a [SignedTransaction], &[Outcome]),
        outcome_hashes: Cow<'a, [Hash]>,
    ) -> Result<Self, RecordError> {
        validate_length("credit_heights", credit_heights.len(), incoming.len())?;
        validate_length("outcomes", outcomes.len(), transactions.len())?;
        let shard_count = spec.shard_count();
        let credit_count: usize = incoming.iter().map(|batch| batch.credits.len()).sum();
        let mut entries = Vec::with_capacity(credit_count + 2 * transactions.len());
        for (batch_index, batch) in (0..).zip(incoming) {
            entries.extend((0..).zip(&batch.credits).map(|(credit_index, credit)| {
                (credit.account, ItemOrigin::Credit { batch_index, credit_index })
            }));
        }
        for ((index, signed), &outcome) in (0..).zip(transactions).zip(outcomes) {
            let add_entry = |account| entries.push((account, ItemOrigin::Transaction { index }));
            visit_record_accounts(&signed.transaction, outcome, (shard, shard_count), add_entry);
        }
        entries.sort_by_key(|&(account, _)| account);
        entries.dedup();
        Ok(Self { incoming, credit_heights, transactions, outcome_hashes, shard_count, entries })
    }

    /// Groups the items of `chunk`, which must have [`Feature::AccountRecords`].
    pub fn from_chunk(
        spec: &ChainSpec,
        Chunk { header, body }: &'a Chunk,
    ) -> Result<Self, RecordError> {
        let transactions = body.transactions.iter().map(|signed| &signed.transaction);
        let outcome_hashes = hash_outcomes(&hash_transactions(spec, transactions), &body.outcomes);
        let batches = (&body.incoming[..], &body.credit_heights[..]);
        let results = (&body.transactions[..], &body.outcomes[..]);
        Self::new(spec, header.shard, batches, results, outcome_hashes.into())
    }

    fn iter_groups(&self) -> impl Iterator<Item = &[(AccountId, ItemOrigin)]> {
        self.entries.chunk_by(|first, second| first.0 == second.0)
    }

    /// Iterates in ascending order over the accounts with items, each with whether it sent a lock.
    pub fn iter_accounts(&self) -> impl Iterator<Item = (AccountId, bool)> {
        let is_own_lock = |&(account, origin): &(AccountId, ItemOrigin)| {
            let ItemOrigin::Transaction { index } = origin else { return false };
            let transaction = &self.transactions[index as usize].transaction;
            transaction.from == account && transaction.is_lock(self.shard_count)
        };
        self.iter_groups().map(move |group| (group[0].0, group.iter().any(is_own_lock)))
    }

    #[inline]
    fn build_item(&self, origin: ItemOrigin) -> RecordItem {
        match origin {
            ItemOrigin::Transaction { index } => {
                RecordItem::Transaction { outcome_hash: self.outcome_hashes[index as usize] }
            }
            ItemOrigin::Credit { batch_index, credit_index } => {
                let batch = &self.incoming[batch_index as usize];
                let Credit { currency, amount, .. } = batch.credits[credit_index as usize];
                RecordItem::Credit {
                    source: batch.id.source,
                    batch_height: batch.id.height,
                    credit_height: self.credit_heights[batch_index as usize],
                    currency,
                    amount,
                    details_hash: batch.details_hash,
                }
            }
        }
    }

    /// Returns the trie of `records_root`. `stored` has one element for each account with items.
    pub fn build_trie(&self, stored: &[StoredRecord]) -> Trie {
        let mut hasher = LeafHasher::with_capacity(stored.len());
        for (group, stored) in self.iter_groups().zip(stored) {
            // This is the input of `Record::compute_hash`, without a list for each account.
            hasher.push_unpadded(|buffer| {
                let domain = HashDomain::AccountRecord as u8;
                append_encoded(buffer, &(domain, group[0].0, stored, group.len() as u32));
                for &(_, origin) in group {
                    append_encoded(buffer, &self.build_item(origin));
                }
            });
        }
        Trie::from_leaves(hasher.finalize())
    }
}

/// The records of one chunk, which match its `records_root`.
#[derive(Clone)]
pub struct ChunkRecords {
    records: Vec<Record>,
    origins: Vec<Vec<ItemOrigin>>,
    trie: Trie,
}

impl std::fmt::Debug for ChunkRecords {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("ChunkRecords").field(&self.records).finish()
    }
}

impl ChunkRecords {
    /// The records, by ascending account.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// Returns the index of the record of `account`, if it has one.
    pub fn find_index(&self, account: AccountId) -> Option<usize> {
        self.records.binary_search_by_key(&account, |record| record.account).ok()
    }

    /// Returns the origin of each item of the record at `index`.
    pub fn get_origins(&self, index: usize) -> &[ItemOrigin] {
        &self.origins[index]
    }

    /// Returns the record at `index` with its path to `records_root`.
    pub fn prove(&self, index: usize) -> RecordProof {
        RecordProof {
            record: self.records[index].clone(),
            index: index as u32,
            record_count: self.trie.leaf_count(),
            path: self.trie.prove(&[index as u32]),
        }
    }
}

/// Derives the records of `chunk` without state, and checks them against its `records_root`.
/// A chunk without [`Feature::AccountRecords`] has none.
pub fn derive_records(spec: &ChainSpec, chunk: &Chunk) -> Result<ChunkRecords, RecordError> {
    let Chunk { header, body } = chunk;
    let (mut records, mut origins) = (Vec::with_capacity(body.records.len()), Vec::new());
    if header.version.has(Feature::AccountRecords) {
        let items = ChunkItems::from_chunk(spec, chunk)?;
        validate_length("records", body.records.len(), items.iter_groups().count())?;
        for (group, stored) in items.iter_groups().zip(&body.records) {
            records.push(Record {
                account: group[0].0,
                previous_record_height: stored.previous_record_height,
                previous_lock_height: stored.previous_lock_height,
                balances: stored.balances.clone(),
                items: group.iter().map(|&(_, origin)| items.build_item(origin)).collect(),
            });
            origins.push(group.iter().map(|&(_, origin)| origin).collect());
        }
    }
    let trie = build_trie(&records);
    if trie.root() != header.records_root {
        return Err(RecordError::RecordsRoot {
            actual: trie.root(),
            expected: header.records_root,
        });
    }
    Ok(ChunkRecords { records, origins, trie })
}
