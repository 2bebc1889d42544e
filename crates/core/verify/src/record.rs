//! One record with the contents of its items, and the pointers between records.

use basalt_api::{
    BatchDetails, BatchTransfer, ChunkEntry, HistoryProof, ProvedRecord, RecordEvidence,
};
use basalt_ledger::{
    ChunkRecords, ItemOrigin, Record, RecordItem, TransactionRules, hashing::hash_transactions,
};
use basalt_types::{
    AccountId, ChainSpec, Chunk, Credit, CreditDetails, Hash, Height, MAX_INCLUSION_DELAY_BLOCKS,
    Transaction,
};

use crate::error::{ProofError, check_field};
use crate::history::check_entry;
use crate::listing::HashedTransfers;

/// Lists those of a batch's `transfers` that credit `account`, and the hashes of the others.
pub fn build_batch_details(
    spec: &ChainSpec,
    transfers: &[Transaction],
    account: AccountId,
) -> BatchDetails {
    let hashed = transfers.iter().zip(hash_transactions(spec, transfers.iter()));
    let transfers = hashed.map(|(transfer, hash)| {
        match transfer.list_credits().any(|credit| credit.account == account) {
            true => BatchTransfer::Listed(transfer.clone()),
            false => BatchTransfer::Omitted(hash),
        }
    });
    BatchDetails { transfers: transfers.collect() }
}

/// Returns the record of `account` among the `records` of `chunk`, if it has one. Without `details`,
/// it lacks the transfers of its credits.
pub fn build_record_evidence(
    spec: &ChainSpec,
    chunk: &Chunk,
    records: &ChunkRecords,
    details: Option<&CreditDetails>,
    account: AccountId,
) -> Option<RecordEvidence> {
    let (record_index, body) = (records.find_index(account)?, &chunk.body);
    let (mut transactions, mut batch_indexes) = (Vec::new(), Vec::new());
    for &origin in records.get_origins(record_index) {
        match origin {
            ItemOrigin::Credit { batch_index, .. } => batch_indexes.push(batch_index as usize),
            ItemOrigin::Transaction { index } => {
                let index = index as usize;
                transactions
                    .push((body.transactions[index].transaction.clone(), body.outcomes[index]));
            }
        }
    }
    batch_indexes.dedup();
    let batches = batch_indexes.into_iter().filter_map(|index| details?.batches.get(index));
    let details = batches.map(|transfers| build_batch_details(spec, transfers, account)).collect();
    Some(RecordEvidence { proof: records.prove(record_index), transactions, details })
}

/// Checks that `evidence` is the record of `account` under the trusted `records_root`, with all
/// its transactions. A credit's details may be absent, but each copy must list all its transfers.
pub fn check_record_evidence(
    spec: &ChainSpec,
    account: AccountId,
    evidence: &RecordEvidence,
    records_root: Hash,
) -> Result<(), ProofError> {
    check_record(spec, account, evidence, records_root)?;
    let batches = hash_details(spec, &evidence.details);
    evidence.proof.record.items.iter().try_for_each(|item| match *item {
        RecordItem::Transaction { .. } => Ok(()),
        RecordItem::Credit { currency, amount, details_hash, .. } => {
            // Copies with one hash can omit different transfers, and the caller may keep any.
            let start = batches.partition_point(|batch| batch.details_hash < details_hash);
            let credits = [Credit { account, currency, amount }];
            (batches[start..].iter().take_while(|batch| batch.details_hash == details_hash))
                .try_for_each(|transfers| transfers.split_credits(&credits).map(drop))
        }
    })
}

/// Returns `details` in the order that [`find_transfers`] needs.
pub(crate) fn hash_details<'a>(
    spec: &ChainSpec,
    details: &'a [BatchDetails],
) -> Vec<HashedTransfers<'a>> {
    let mut batches =
        Vec::from_iter(details.iter().map(|batch| HashedTransfers::from_details(spec, batch)));
    batches.sort_by_key(|batch| batch.details_hash);
    batches
}

pub(crate) fn find_transfers<'a, 'b>(
    batches: &'a [HashedTransfers<'b>],
    details_hash: Hash,
) -> Option<&'a HashedTransfers<'b>> {
    let index = batches.binary_search_by_key(&details_hash, |batch| batch.details_hash).ok()?;
    Some(&batches[index])
}

/// Checks the record and the transactions of `evidence`, and returns their hashes.
fn check_record(
    spec: &ChainSpec,
    account: AccountId,
    RecordEvidence { proof, transactions, .. }: &RecordEvidence,
    records_root: Hash,
) -> Result<Vec<Hash>, ProofError> {
    if proof.compute_root() != Ok(records_root) {
        return Err(ProofError::Path { root_name: "records_root" });
    }
    check_field("the account of a record", proof.record.account == account)?;
    let hashes = hash_transactions(spec, transactions.iter().map(|(transaction, _)| transaction));
    let actual =
        hashes.iter().zip(transactions).map(|(hash, (_, outcome))| outcome.compute_leaf_hash(hash));
    let expected = proof.record.items.iter().filter_map(|item| match *item {
        RecordItem::Transaction { outcome_hash } => Some(outcome_hash),
        RecordItem::Credit { .. } => None,
    });
    check_field("the transactions of a record", actual.eq(expected)).map(|()| hashes)
}

/// A walk down one kind of an account's pointers, which are execution heights.
pub(crate) struct RecordChain<'a> {
    pub spec: &'a ChainSpec,
    /// Already verified.
    pub history: &'a HistoryProof,
    pub account: AccountId,
    /// Names the next record, or is 0.
    pub pointer: Height,
    pub get_pointer: fn(&Record) -> Height,
}

impl RecordChain<'_> {
    fn check_next_entry(&self, entry: &ChunkEntry) -> Result<(), ProofError> {
        check_field("a record pointer", entry.chunk.execution_height == self.pointer)?;
        check_entry(self.spec, self.history, self.spec.get_shard(self.account), entry)
    }

    /// Checks that `record` is the next one, and returns the hashes of its transactions.
    pub fn follow_record(&mut self, record: &ProvedRecord) -> Result<Vec<Hash>, ProofError> {
        let ProvedRecord { entry, evidence } = record;
        self.check_next_entry(entry)?;
        self.pointer = (self.get_pointer)(&evidence.proof.record);
        check_record(self.spec, self.account, evidence, entry.chunk.records_root)
    }

    /// Returns whether no further record can have become final at `height` or later.
    pub fn is_below(
        &self,
        height: Height,
        predecessor: Option<&ChunkEntry>,
    ) -> Result<bool, ProofError> {
        let last_height = match predecessor {
            Some(entry) => self.check_next_entry(entry).map(|()| entry.height)?,
            None => self.pointer.saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into()),
        };
        Ok(self.pointer == Height(0) || last_height < height)
    }
}
