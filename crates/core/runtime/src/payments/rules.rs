//! When a payment id may execute, and how a chunk changes the payment set.
//!
//! Pruning runs in two steps, so that the absence of an expired id stays provable for a while. Once
//! `unpruned_chunk_count` has reached `4 * max_expiry_blocks` (512), a chunk may prune. It removes
//! the records before `next_pruned_before_ms`, which becomes `pruned_before_ms`. The oldest
//! creation time that can still execute becomes the next bound, and the count restarts at 0. An
//! expired id thus stays for at least 512 chunks, and normally for at most 1,026. A halt or a stall
//! adds no chunks, and so does not shorten that time. A producer prunes as soon as it may, unless
//! that proof would exceed `max_witness_bytes`.

use basalt_types::{
    ChainSpec, Feature, Hash, Outcome, PaymentId, PaymentSetSummary, ProtocolVersion,
};

use super::{EditableTree, PaymentRecord, PaymentView, ProvedTree, RecordKey};
use crate::execution::ChunkInput;
use crate::{ExecutionError, PaymentSetError, TransactionError};

/// An id may execute this long before its creation time, which tolerates a fast client clock.
pub const MAX_PAYMENT_ID_LEAD_MS: u64 = 300_000;

/// Returns how many pages the paths of a chunk's keys may reach, which bounds the disk reads of each
/// replica. A page is a largest subtree of at most 256 records, whether or not a replica has packed it.
pub fn get_max_chunk_pages(version: ProtocolVersion) -> usize {
    if version.has(Feature::LargePaymentProofs) { 2560 } else { 1024 }
}

/// Returns the minimum number of chunks between the end of an id's window and its pruning. A halt
/// or a stall adds no chunk, and so does not shorten the time in which absence is provable.
pub fn count_retention_chunks(spec: &ChainSpec) -> u32 {
    4 * spec.parameters().max_expiry_blocks
}

/// Returns whether the chunk after `summary` may prune.
pub(crate) fn is_pruning_due(spec: &ChainSpec, summary: &PaymentSetSummary) -> bool {
    summary.unpruned_chunk_count >= count_retention_chunks(spec)
}

/// Checks that `payment_id` may execute in a chunk whose parent block has `timestamp_ms`.
pub fn validate_payment_time(
    spec: &ChainSpec,
    payment_id: PaymentId,
    timestamp_ms: u64,
) -> Result<(), TransactionError> {
    let (created_ms, min_created_ms) =
        (payment_id.get_created_ms(), get_min_created_ms(spec, timestamp_ms));
    let max_created_ms = timestamp_ms.saturating_add(MAX_PAYMENT_ID_LEAD_MS);
    if created_ms < min_created_ms {
        return Err(TransactionError::PaymentExpired { created_ms, min_created_ms });
    }
    if created_ms > max_created_ms {
        return Err(TransactionError::PaymentTooEarly { created_ms, max_created_ms });
    }
    Ok(())
}

fn get_min_created_ms(spec: &ChainSpec, timestamp_ms: u64) -> u64 {
    timestamp_ms.saturating_sub(spec.parameters().get_payment_id_window_ms())
}

/// The keys that a chunk inserts, and a tree that has their paths.
pub(crate) struct ChunkPayments<T = PaymentView> {
    /// The key and the index of each transaction with a payment id, in ascending order.
    insertions: Vec<(RecordKey, usize)>,
    /// Those keys and the bound of the chunk's pruning, in ascending order.
    proved_keys: Vec<RecordKey>,
    pub tree: T,
}

impl ChunkPayments {
    /// Derives the keys of `input`. `tree` is the whole set before the chunk.
    pub fn new(input: &ChunkInput, tree: PaymentView) -> Self {
        let transactions = input.transactions.iter().map(|signed| &signed.transaction);
        let payments = transactions.enumerate().filter_map(|(index, transaction)| {
            Some(((transaction.from, transaction.replay_key.get_payment_id()?), index))
        });
        let (payments, indexes): (Vec<_>, Vec<_>) = payments.unzip();
        let mut insertions =
            Vec::from_iter(RecordKey::derive_keys(&payments).into_iter().zip(indexes));
        insertions.sort_unstable();
        let mut proved_keys = Vec::from_iter(insertions.iter().map(|&(key, _)| key));
        if input.is_pruning {
            let bound = RecordKey::from_time(input.before.payments.next_pruned_before_ms);
            proved_keys.insert(proved_keys.partition_point(|key| *key < bound), bound);
        }
        Self { insertions, proved_keys, tree }
    }

    /// Returns the payment proof of the chunk's witness.
    pub fn build_proof(&mut self) -> Result<Vec<u8>, PaymentSetError> {
        self.tree.prove_keys(&self.proved_keys)
    }

    /// Replaces the tree by the verified result of [`Self::build_proof`], which is faster to edit.
    pub fn read_proof(
        self,
        input: &ChunkInput,
        reader: &mut &[u8],
    ) -> Result<ChunkPayments<ProvedTree>, PaymentSetError> {
        let Self { insertions, proved_keys, .. } = self;
        let tree = ProvedTree::read_proof(reader, &input.before.payments, &proved_keys)?;
        Ok(ChunkPayments { insertions, proved_keys, tree })
    }
}

impl ChunkPayments<ProvedTree> {
    /// Derives the keys of `input`, and reads and verifies their proof.
    pub fn from_proof(input: &ChunkInput, reader: &mut &[u8]) -> Result<Self, PaymentSetError> {
        ChunkPayments::new(input, PaymentView::new(None)).read_proof(input, reader)
    }
}

impl<T: EditableTree> ChunkPayments<T> {
    /// Records the chunk's payments, prunes, and returns the header's `payments`.
    pub fn apply_chunk(
        &mut self,
        input: &ChunkInput,
        transaction_hashes: &[Hash],
        outcomes: &[Outcome],
    ) -> Result<PaymentSetSummary, ExecutionError> {
        let mut summary = input.before.payments;
        if !input.version.has(Feature::PaymentIds) {
            return Ok(summary);
        }
        let page_count = self.tree.count_pages(&self.proved_keys);
        let max_page_count = get_max_chunk_pages(input.version);
        if page_count > max_page_count {
            return Err(ExecutionError::TooManyPaymentPages { page_count, max_page_count });
        }
        let entries = self.insertions.iter().map(|&(key, index)| {
            let record = PaymentRecord {
                height: input.height,
                expiry_height: input.transactions[index].transaction.expiry_height,
                transaction_hash: transaction_hashes[index],
                outcome: outcomes[index],
            };
            (key, record)
        });
        let repeats = self.tree.insert_entries(entries.collect())?;
        if let Some(repeat) = repeats.first() {
            let (_, index) =
                self.insertions[self.insertions.partition_point(|(key, _)| key <= repeat) - 1];
            let payment_id = input.transactions[index].transaction.replay_key.get_payment_id();
            let payment_id = payment_id.expect("only payment ids have keys");
            return Err(ExecutionError::Transaction {
                index,
                error: TransactionError::PaymentUsed { payment_id },
            });
        }
        summary.timestamp_ms = input.parent_timestamp_ms;
        summary.unpruned_chunk_count = summary.unpruned_chunk_count.saturating_add(1);
        if input.is_pruning {
            self.tree.prune_records(&RecordKey::from_time(summary.next_pruned_before_ms))?;
            summary.pruned_before_ms = summary.next_pruned_before_ms;
            summary.next_pruned_before_ms = get_min_created_ms(input.spec, summary.timestamp_ms);
            summary.unpruned_chunk_count = 0;
        }
        (summary.root, summary.record_count) = self.tree.compute_root();
        Ok(summary)
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::{AccountId, Height, ShardId};

    use super::super::{PathCounter, packing::MAX_PAGE_RECORDS};
    use super::*;
    use crate::testing::{TestLedger, build_transfer};

    #[test]
    fn committee_accepts_exactly_the_pages_that_a_producer_selects() {
        check_page_limit(ProtocolVersion::V2, 1024);
        check_page_limit(ProtocolVersion::V3, 2560);
    }

    fn check_page_limit(version: ProtocolVersion, max_page_count: usize) {
        let (ledger, sender) = (TestLedger::default(), AccountId(4));
        // The ids of each millisecond fill one page.
        let list_ids = |number: u64| {
            (0..=max_page_count as u128)
                .map(move |time_ms| PaymentId((time_ms << 80 | u128::from(number)).to_be_bytes()))
        };
        let (height, transaction_hash, outcome) = (Height(0), Hash::default(), Outcome::Applied);
        let record = PaymentRecord { height, expiry_height: height, transaction_hash, outcome };
        let (mut view, used_ids) =
            (PaymentView::new(None), (1..=MAX_PAGE_RECORDS).flat_map(list_ids));
        view.insert_entries(used_ids.map(|id| (RecordKey::new(sender, id), record)).collect())
            .unwrap();
        let root = view.root.clone().unwrap();
        let mut counter = PathCounter::new(get_max_chunk_pages(version));
        let selected_ids = list_ids(0).filter(|&id| {
            let key = RecordKey::new(sender, id);
            let byte_count = counter.measure_path(&mut view, &key).unwrap();
            byte_count.inspect(|_| counter.include_path()).is_some()
        });
        assert_eq!(selected_ids.count(), max_page_count);

        let sign_payment =
            |id| ledger.sign_payment(sender, id, build_transfer(sender, 1)).signed.clone();
        let transactions = Vec::from_iter(list_ids(0).map(sign_payment));
        let page_count = max_page_count + 1;
        let errors = [max_page_count, page_count].map(|count| {
            let mut input =
                ChunkInput::new(&ledger.context, ShardId(0), &[], &[], &transactions[..count]);
            input.version = version;
            (input.before.payments.root, input.before.payments.record_count) =
                (root.hash, root.record_count);
            let view = PaymentView::new(Some(root.clone()));
            let proof = ChunkPayments::new(&input, view).build_proof().unwrap();
            let mut payments = ChunkPayments::from_proof(&input, &mut &proof[..]).unwrap();
            payments
                .apply_chunk(&input, &vec![transaction_hash; count], &vec![outcome; count])
                .err()
        });
        assert_eq!(
            errors,
            [None, Some(ExecutionError::TooManyPaymentPages { page_count, max_page_count })]
        );
    }
}
