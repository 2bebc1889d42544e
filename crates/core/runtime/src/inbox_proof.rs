//! The proof of the counted credits that a shard's leaves do not include yet.

use basalt_trie::compute_root;
use basalt_types::{
    AccountId, CountedBatch, Credit, Hash, Height, ReceiptBatch, compute_inbox_root,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::segments::hash_batch;
use crate::{BatchError, VerifiedBatch};

/// A counted batch with its credits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchProof {
    /// See [`CountedBatch::credit_height`].
    pub credit_height: Height,
    /// Number of unapplied credits, which are the last of `batch`.
    pub credit_count: u16,
    /// Whether the source chunk hashed the batch by segments.
    pub is_divisible: bool,
    /// The whole batch.
    pub batch: ReceiptBatch,
    /// Merkle path from `batch` to the source chunk's `receipts_root`.
    pub path: Vec<Hash>,
}

impl BatchProof {
    /// Returns the proof of `counted`, whose batch is `verified`.
    pub fn new(counted: &CountedBatch, verified: &VerifiedBatch) -> Self {
        Self {
            credit_height: counted.credit_height,
            credit_count: counted.credit_count,
            is_divisible: verified.is_divisible(),
            batch: verified.batch().clone(),
            path: verified.delivery().proof.clone(),
        }
    }

    /// Returns the credits that the shard's leaves lack.
    pub fn get_unapplied_credits(&self) -> &[Credit] {
        let credits = &self.batch.credits;
        &credits[credits.len().saturating_sub(self.credit_count.into())..]
    }

    /// Returns the entry of `inbox_root` that the proof implies.
    pub fn compute_entry(&self, shard_count: u16) -> Result<CountedBatch, BatchError> {
        let (id, credit_height, credit_count) =
            (self.batch.id, self.credit_height, self.credit_count);
        if !(1..=self.batch.credits.len()).contains(&credit_count.into()) {
            return Err(BatchError::CreditCount { id, credit_count });
        }
        let leaf = (id.destination.0.into(), hash_batch(&self.batch, self.is_divisible));
        let receipts_root = compute_root(shard_count.into(), &[leaf], &self.path)
            .map_err(|error| BatchError::Proof { id, error })?;
        Ok(CountedBatch { id, credit_height, credit_count, receipts_root })
    }
}

/// Every counted batch of one shard after one of its chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InboxProof {
    /// In ascending order of id.
    pub batches: Vec<BatchProof>,
}

impl InboxProof {
    /// Returns the `inbox_root` that the proof implies. The caller compares it with a trusted one.
    pub fn compute_root(&self, shard_count: u16) -> Result<Hash, BatchError> {
        let entries = self.batches.iter().map(|proof| proof.compute_entry(shard_count));
        Ok(compute_inbox_root(&entries.collect::<Result<Vec<_>, _>>()?))
    }

    /// Iterates over the unapplied credits of `account`, each with its batch.
    pub fn iter_credits(&self, account: AccountId) -> impl Iterator<Item = (&BatchProof, Credit)> {
        self.batches.iter().flat_map(move |proof| {
            let credits = proof.get_unapplied_credits();
            let start = credits.partition_point(|credit| credit.account < account);
            let own = credits[start..].iter().take_while(move |credit| credit.account == account);
            own.map(move |&credit| (proof, credit))
        })
    }
}
