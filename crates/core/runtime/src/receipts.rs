//! Derivation and verification of credit batches.
//!
//! `receipts_root` has one leaf for each destination: `H(6, batch)`, or 32 zero bytes without a
//! batch. A batch has one credit per account and currency, sorted by both:
//!
//! ```text
//! batch = v(height) || v(source) || v(destination) || list(v(account) || v(currency) || v(amount))
//!         || H(7, list(transaction hash of each transfer, in execution order))
//! ```

use basalt_trie::{LeafHasher, ProofError, Trie, compute_root};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    BatchId, ChainSpec, Chunk, Credit, Hash, HashDomain, Height, Outcome, ProtocolVersion,
    ReceiptBatch, ReceiptDelivery, ShardId, SignedTransaction, Transaction,
};
use smallvec::SmallVec;

use crate::hashing::hash_transactions;
use crate::segments::{find_divisible_hash, hash_batch, hash_batches, is_divisible};
use crate::{ExecutionError, InboxEntry, TransactionRules, append_encoded};

/// A batch with up to this many transfers lists them without an allocation.
const INLINE_TRANSFER_COUNT: usize = 14;

/// A batch that its source chunk did not emit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BatchError {
    #[error("batch {id:?} has a malformed proof: {error}")]
    Proof { id: BatchId, error: ProofError },
    #[error("credit_count {credit_count} must be from 1 to the size of batch {id:?}")]
    CreditCount { id: BatchId, credit_count: u16 },
    #[error("batch {id:?} yields receipts_root {actual}, expected {expected}")]
    ReceiptsRoot { id: BatchId, actual: Hash, expected: Hash },
}

/// Returns the `details_hash` of the batch that consists of `transfers`.
pub fn compute_details_hash(spec: &ChainSpec, transfers: &[Transaction]) -> Hash {
    Hash::from_value(HashDomain::ReceiptDetails, &hash_transactions(spec, transfers.iter()))
}

/// Sums the credits of `transfers` for `destination` by recipient and currency.
fn sum_credits<'a>(
    spec: &ChainSpec,
    destination: ShardId,
    transfers: impl ExactSizeIterator<Item = &'a Transaction>,
) -> Vec<Credit> {
    let mut credits = Vec::with_capacity(transfers.len());
    let is_included = |credit: &Credit| spec.get_shard(credit.account) == destination;
    transfers.for_each(|transfer| credits.extend(transfer.list_credits().filter(is_included)));
    credits.sort_unstable_by_key(Credit::get_key);
    credits.dedup_by(|credit, sum| {
        let is_duplicate = credit.get_key() == sum.get_key();
        if is_duplicate {
            // Debited amounts sum to less than 2^63. Only a forged delivery saturates, and its
            // details_hash then fails verification.
            sum.amount.0 = sum.amount.0.saturating_add(credit.amount.0);
        }
        is_duplicate
    });
    credits
}

/// Returns the batch that consists of the transfers of `delivery`.
pub(crate) fn sum_delivery(spec: &ChainSpec, delivery: &ReceiptDelivery) -> ReceiptBatch {
    ReceiptBatch {
        id: delivery.id,
        credits: sum_credits(spec, delivery.id.destination, delivery.transfers.iter()),
        details_hash: compute_details_hash(spec, &delivery.transfers),
    }
}

/// Checks that the proof of batch `id`, which yields `actual`, leads to the `expected` root.
pub(crate) fn validate_receipts_root(
    id: BatchId,
    actual: Hash,
    expected: Hash,
) -> Result<(), BatchError> {
    if actual == expected { Ok(()) } else { Err(BatchError::ReceiptsRoot { id, actual, expected }) }
}

/// A delivery that is proved against its source chunk's `receipts_root`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBatch {
    batch: ReceiptBatch,
    delivery: ReceiptDelivery,
    receipts_root: Hash,
    is_divisible: bool,
}

impl VerifiedBatch {
    /// Derives the batch of `delivery` and checks its proof against `receipts_root`, which also
    /// determines whether a large batch is divisible.
    pub fn new(
        spec: &ChainSpec,
        delivery: ReceiptDelivery,
        receipts_root: &Hash,
    ) -> Result<Self, BatchError> {
        let batch = sum_delivery(spec, &delivery);
        let id = batch.id;
        let validate_proof = |is_divisible| {
            let leaf = (id.destination.0.into(), hash_batch(&batch, is_divisible));
            let actual = compute_root(spec.shard_count().into(), &[leaf], &delivery.proof)
                .map_err(|error| BatchError::Proof { id, error })?;
            validate_receipts_root(id, actual, *receipts_root)
        };
        let mut is_divisible = is_divisible(ProtocolVersion::LATEST, batch.credits.len());
        if let Err(error) = validate_proof(is_divisible) {
            if !is_divisible || validate_proof(false).is_err() {
                return Err(error);
            }
            is_divisible = false;
        }
        Ok(Self { batch, delivery, receipts_root: *receipts_root, is_divisible })
    }

    /// Returns whether the source chunk hashed the batch by segments.
    pub(crate) fn is_divisible(&self) -> bool {
        self.is_divisible
    }

    /// The summed credits.
    pub fn batch(&self) -> &ReceiptBatch {
        &self.batch
    }

    /// Returns the credits that `entry`, the batch's inbox entry, lists as unapplied.
    pub fn get_unapplied_credits(&self, entry: &InboxEntry) -> &[Credit] {
        let credits = &self.batch.credits;
        &credits[credits.len().saturating_sub(entry.credit_count.into())..]
    }

    /// The individual transfers and the proof.
    pub fn delivery(&self) -> &ReceiptDelivery {
        &self.delivery
    }

    /// The root that the delivery was verified against.
    pub fn receipts_root(&self) -> &Hash {
        &self.receipts_root
    }
}

/// The batches that one chunk emits, and the trie over them.
pub(crate) struct OutgoingReceipts {
    /// In destination order.
    batches: Vec<ReceiptBatch>,
    /// For each destination, the indexes of its transfers in the chunk.
    transfer_indexes: Vec<SmallVec<[u32; INLINE_TRANSFER_COUNT]>>,
    trie: Trie,
}

impl OutgoingReceipts {
    /// Groups the applied transfers to other shards by destination.
    pub fn new(
        spec: &ChainSpec,
        version: ProtocolVersion,
        height: Height,
        source: ShardId,
        transactions: &[SignedTransaction],
        outcomes: &[Outcome],
        transaction_hashes: &[Hash],
    ) -> Self {
        let shard_count = usize::from(spec.shard_count());
        let create_list = |_| SmallVec::<_>::with_capacity(2 * transactions.len() / shard_count);
        let mut transfer_indexes = Vec::from_iter((0..shard_count).map(create_list));
        for ((index, signed), &outcome) in (0..).zip(transactions).zip(outcomes) {
            // Only credits reach other shards. A batch lists each of its transactions once.
            signed.transaction.visit_postings(outcome, |posting| {
                let destination = spec.get_shard(posting.account);
                let indexes = &mut transfer_indexes[destination.as_index()];
                if destination != source && indexes.last() != Some(&index) {
                    indexes.push(index);
                }
            });
        }
        let groups = spec.iter_shards().zip(&transfer_indexes);
        let groups = Vec::from_iter(groups.filter(|(_, indexes)| !indexes.is_empty()));
        let mut details_hasher = LeafHasher::with_capacity(groups.len());
        for (_, indexes) in &groups {
            // This is the input of `compute_details_hash`, without a temporary list.
            details_hasher.push_unpadded(|buffer| {
                append_encoded(buffer, &(HashDomain::ReceiptDetails as u8, indexes.len() as u32));
                for &index in indexes.iter() {
                    append_encoded(buffer, &transaction_hashes[index as usize]);
                }
            });
        }
        let details_hashes = details_hasher.finalize();
        let mut batches = Vec::with_capacity(groups.len());
        for ((destination, indexes), details_hash) in groups.into_iter().zip(details_hashes) {
            let credits = sum_credits(
                spec,
                destination,
                indexes.iter().map(|&index| &transactions[index as usize].transaction),
            );
            batches.push(ReceiptBatch {
                id: BatchId { height, source, destination },
                credits,
                details_hash,
            });
        }
        let mut leaves = vec![Hash::default(); shard_count];
        let divisible_hashes = batches.iter().map(|batch| find_divisible_hash(version, batch));
        for (batch, hash) in batches.iter().zip(hash_batches(&batches, divisible_hashes.collect()))
        {
            leaves[batch.id.destination.as_index()] = hash;
        }
        Self { batches, transfer_indexes, trie: Trie::from_leaves(leaves) }
    }

    fn from_chunk(spec: &ChainSpec, Chunk { header, body }: &Chunk) -> Self {
        let hashes =
            hash_transactions(spec, body.transactions.iter().map(|signed| &signed.transaction));
        let height = header.get_execution_height();
        Self::new(
            spec,
            header.version,
            height,
            header.shard,
            &body.transactions,
            &body.outcomes,
            &hashes,
        )
    }

    /// Checks that the deliveries together are no larger than a witness can be. Each has a copy of its
    /// `transactions`, so a payment to many shards could otherwise multiply the chunk's bytes.
    pub fn validate_delivery_bytes(
        &self,
        spec: &ChainSpec,
        transactions: &[SignedTransaction],
    ) -> Result<(), ExecutionError> {
        // The witness has the only copy of each plain transfer.
        if transactions.iter().all(|signed| signed.transaction.find_feature().is_none()) {
            return Ok(());
        }
        let copies = self.transfer_indexes.iter().flatten();
        let delivery_bytes = copies
            .map(|&index| count_encoded_bytes(&transactions[index as usize].transaction))
            .sum();
        let max_witness_bytes = spec.parameters().max_witness_bytes;
        if delivery_bytes > max_witness_bytes as usize {
            return Err(ExecutionError::DeliveriesTooLarge { delivery_bytes, max_witness_bytes });
        }
        Ok(())
    }

    /// The header's `receipts_root`.
    pub fn root(&self) -> Hash {
        self.trie.root()
    }

    /// Returns the header's `credit_counts`. A count saturates at a value above every grant.
    pub fn count_credits(&self) -> Vec<u16> {
        let mut credit_counts = vec![0; self.trie.leaf_count() as usize];
        for batch in &self.batches {
            let credit_count = u16::try_from(batch.credits.len()).unwrap_or(u16::MAX);
            credit_counts[batch.id.destination.as_index()] = credit_count;
        }
        credit_counts
    }

    /// Returns the delivery of each batch. `transactions` are those of the chunk.
    pub fn build_deliveries(&self, transactions: &[SignedTransaction]) -> Vec<ReceiptDelivery> {
        let copy_transfer = |&index: &u32| transactions[index as usize].transaction.clone();
        let deliveries = self.batches.iter().map(|batch| ReceiptDelivery {
            id: batch.id,
            transfers: self.transfer_indexes[batch.id.destination.as_index()]
                .iter()
                .map(copy_transfer)
                .collect(),
            proof: self.trie.prove(&[batch.id.destination.0.into()]),
        });
        deliveries.collect()
    }
}

/// Returns the deliveries that `chunk` emits, in destination order.
pub fn derive_deliveries(spec: &ChainSpec, chunk: &Chunk) -> Vec<ReceiptDelivery> {
    OutgoingReceipts::from_chunk(spec, chunk).build_deliveries(&chunk.body.transactions)
}

/// Returns the batches that `chunk` emits, in destination order.
pub fn derive_batches(spec: &ChainSpec, chunk: &Chunk) -> Vec<ReceiptBatch> {
    OutgoingReceipts::from_chunk(spec, chunk).batches
}
