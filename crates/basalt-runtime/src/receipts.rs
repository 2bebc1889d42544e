//! Derivation and verification of receipt batches.

use basalt_trie::{ProofError, Trie, compute_root};
use basalt_types::{
    BatchId, ChainSpec, Chunk, Credit, Hash, HashDomain, Height, Operation, Outcome, ReceiptBatch,
    ReceiptDelivery, ShardId, SignedTransaction, Transaction,
};

/// A batch that its source chunk did not emit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BatchError {
    #[error("batch {id:?} has a malformed proof: {error}")]
    Proof { id: BatchId, error: ProofError },
    #[error("batch {id:?} yields receipts_root {actual}, expected {expected}")]
    ReceiptsRoot { id: BatchId, actual: Hash, expected: Hash },
}

/// Returns the `details_hash` of the batch that consists of `transfers`.
pub fn compute_details_hash(spec: &ChainSpec, transfers: &[Transaction]) -> Hash {
    hash_details(transfers.iter().map(|transfer| transfer.compute_hash(spec.chain_id())))
}

fn hash_details(transaction_hashes: impl Iterator<Item = Hash>) -> Hash {
    Hash::from_value(HashDomain::ReceiptDetails, &transaction_hashes.collect::<Vec<_>>())
}

/// Sums `transfers` by recipient and currency.
fn sum_credits<'a>(transfers: impl ExactSizeIterator<Item = &'a Transaction>) -> Vec<Credit> {
    let mut credits = Vec::with_capacity(transfers.len());
    for transfer in transfers {
        if let Operation::Transfer { to, currency, amount, .. } = transfer.operation {
            credits.push(Credit { account: to, currency, amount });
        }
    }
    credits.sort_unstable_by_key(|credit| (credit.account, credit.currency));
    credits.dedup_by(|credit, sum| {
        let is_duplicate = (credit.account, credit.currency) == (sum.account, sum.currency);
        if is_duplicate {
            // Debited amounts sum to less than 2^63. Only a forged delivery saturates, and its
            // details_hash then fails verification.
            sum.amount.0 = sum.amount.0.saturating_add(credit.amount.0);
        }
        is_duplicate
    });
    credits
}

/// Checks that `proof` leads from `batch` to `receipts_root`.
pub(crate) fn verify_batch_proof(
    spec: &ChainSpec,
    batch: &ReceiptBatch,
    proof: &[Hash],
    receipts_root: &Hash,
) -> Result<(), BatchError> {
    let id = batch.id;
    let leaf = (id.destination.0.into(), batch.compute_hash());
    let actual = compute_root(spec.shard_count().into(), &[leaf], proof)
        .map_err(|error| BatchError::Proof { id, error })?;
    if actual != *receipts_root {
        return Err(BatchError::ReceiptsRoot { id, actual, expected: *receipts_root });
    }
    Ok(())
}

/// A delivery that is proved against its source chunk's `receipts_root`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBatch {
    batch: ReceiptBatch,
    delivery: ReceiptDelivery,
    receipts_root: Hash,
}

impl VerifiedBatch {
    /// Derives the batch of `delivery` and checks its proof against `receipts_root`.
    pub fn new(
        spec: &ChainSpec,
        delivery: ReceiptDelivery,
        receipts_root: &Hash,
    ) -> Result<Self, BatchError> {
        let batch = ReceiptBatch {
            id: delivery.id,
            credits: sum_credits(delivery.transfers.iter()),
            details_hash: compute_details_hash(spec, &delivery.transfers),
        };
        verify_batch_proof(spec, &batch, &delivery.proof, receipts_root)?;
        Ok(Self { batch, delivery, receipts_root: *receipts_root })
    }

    /// The summed credits.
    pub fn batch(&self) -> &ReceiptBatch {
        &self.batch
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
    /// Each batch with the indexes of its transactions in the chunk, in destination order.
    batches: Vec<(ReceiptBatch, Vec<usize>)>,
    trie: Trie,
}

impl OutgoingReceipts {
    /// Groups the applied transfers to other shards by destination.
    pub fn new(
        spec: &ChainSpec,
        height: Height,
        source: ShardId,
        transactions: &[SignedTransaction],
        outcomes: &[Outcome],
        get_transaction_hash: impl Fn(usize) -> Hash,
    ) -> Self {
        let mut transfers = Vec::with_capacity(transactions.len());
        for (index, (signed, outcome)) in transactions.iter().zip(outcomes).enumerate() {
            if let Operation::Transfer { to, .. } = signed.transaction.operation
                && *outcome == Outcome::Applied
                && spec.get_shard(to) != source
            {
                transfers.push((spec.get_shard(to), index));
            }
        }
        transfers.sort_by_key(|&(destination, _)| destination);
        let mut leaves = vec![Hash::default(); spec.shard_count().into()];
        let mut batches = Vec::with_capacity(leaves.len().min(transfers.len()));
        for group in transfers.chunk_by(|left, right| left.0 == right.0) {
            let destination = group[0].0;
            let indexes: Vec<usize> = group.iter().map(|&(_, index)| index).collect();
            let batch = ReceiptBatch {
                id: BatchId { height, source, destination },
                credits: sum_credits(indexes.iter().map(|&index| &transactions[index].transaction)),
                details_hash: hash_details(indexes.iter().copied().map(&get_transaction_hash)),
            };
            leaves[destination.as_index()] = batch.compute_hash();
            batches.push((batch, indexes));
        }
        Self { batches, trie: Trie::from_leaves(leaves) }
    }

    fn from_chunk(spec: &ChainSpec, Chunk { header, body }: &Chunk) -> Self {
        Self::new(spec, header.height, header.shard, &body.transactions, &body.outcomes, |index| {
            body.transactions[index].transaction.compute_hash(spec.chain_id())
        })
    }

    /// The header's `receipts_root`.
    pub fn root(&self) -> Hash {
        self.trie.root()
    }

    /// Returns the header's `credit_counts`. A count saturates at a value above every grant.
    pub fn count_credits(&self) -> Vec<u16> {
        let mut credit_counts = vec![0; self.trie.leaf_count() as usize];
        for (batch, _) in &self.batches {
            let credit_count = u16::try_from(batch.credits.len()).unwrap_or(u16::MAX);
            credit_counts[batch.id.destination.as_index()] = credit_count;
        }
        credit_counts
    }

    /// Returns the delivery of each batch. `transactions` are those of the chunk.
    pub fn build_deliveries(&self, transactions: &[SignedTransaction]) -> Vec<ReceiptDelivery> {
        let copy_transfer = |&index: &usize| transactions[index].transaction.clone();
        let deliveries = self.batches.iter().map(|(batch, indexes)| ReceiptDelivery {
            id: batch.id,
            transfers: indexes.iter().map(copy_transfer).collect(),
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
    OutgoingReceipts::from_chunk(spec, chunk).batches.into_iter().map(|(batch, _)| batch).collect()
}
