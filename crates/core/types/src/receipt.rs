//! Receipts: the credits that one chunk sends to another shard.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Amount, CurrencyId, Hash, HashDomain, Height, ShardId, Transaction};

/// Identifies a receipt batch.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// Execution height of the chunk that debited the senders.
    pub height: Height,
    /// Shard of the senders.
    pub source: ShardId,
    /// Shard of the recipients.
    pub destination: ShardId,
}

/// The sum of a batch's transfers to one account in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Credit {
    pub account: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
}

/// All credits from one chunk to one destination shard, which applies them together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptBatch {
    /// The batch's origin and destination.
    pub id: BatchId,
    /// Sorted by account and currency, without duplicates.
    pub credits: Vec<Credit>,
    /// Commits to the individual transfers, which stay out of the destination's witness.
    pub details_hash: Hash,
}

impl ReceiptBatch {
    /// Returns the batch's leaf in its source chunk's `receipts_root`.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ReceiptBatch, self)
    }
}

/// A batch as sent between shards. The recipient derives the [`ReceiptBatch`] from `transfers`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptDelivery {
    /// The batch's origin and destination.
    pub id: BatchId,
    /// The debited transfers, in execution order.
    pub transfers: Vec<Transaction>,
    /// Merkle path from the batch to the source chunk's `receipts_root`.
    pub proof: Vec<Hash>,
}

/// The individual transfers behind the batches that one chunk applied. Statements list them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditDetails {
    /// The transfers of each batch of `ChunkBody::incoming`, in the same order.
    pub batches: Vec<Vec<Transaction>>,
}
