//! Receipts: the credits that one chunk sends to another shard.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Amount, CurrencyId, Hash, Height, ShardId, Transaction};

/// Identifies a credit batch.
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

/// The recipient and the currency of a credit. A batch is sorted by it.
pub type CreditKey = (AccountId, CurrencyId);

/// No credit has a higher key.
pub const MAX_CREDIT_KEY: CreditKey = (AccountId(u64::MAX), CurrencyId(u8::MAX));

impl Credit {
    /// Returns the credit's position in a batch.
    pub fn get_key(&self) -> CreditKey {
        (self.account, self.currency)
    }
}

/// All credits from one chunk to one destination shard. In the body of a destination's chunk, it
/// has only the consecutive credits that this chunk applies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptBatch {
    /// The batch's origin and destination.
    pub id: BatchId,
    /// Sorted by account and currency, without duplicates.
    pub credits: Vec<Credit>,
    /// Commits to the individual transfers of the whole batch, which stay out of the destination's
    /// witness.
    pub details_hash: Hash,
}

impl ReceiptBatch {
    /// Returns whether `credits` include the transfer of the whole batch that has `key`.
    pub fn contains_key(&self, key: CreditKey) -> bool {
        let bounds = self.credits.first().zip(self.credits.last());
        bounds.is_some_and(|(first, last)| (first.get_key()..=last.get_key()).contains(&key))
    }
}

/// The batch that a chunk applies in part and leaves in its inbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialBatch {
    /// The batch's origin and destination.
    pub id: BatchId,
    /// Number of its credits that the chunk applies.
    pub credit_count: u16,
    /// The last of those. Later chunks apply the credits with higher keys.
    pub last_key: CreditKey,
}

/// A batch as sent between shards. The recipient derives the [`ReceiptBatch`] from `transfers`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptDelivery {
    /// The batch's origin and destination.
    pub id: BatchId,
    /// The debited transfers, in execution order.
    #[borsh(deserialize_with = "crate::chunk::read_chunk_list")]
    pub transfers: Vec<Transaction>,
    /// Merkle path from the batch to the source chunk's `receipts_root`.
    pub proof: Vec<Hash>,
}

/// The individual transfers behind the batches that one chunk applied. Statements list them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditDetails {
    /// The transfers of each batch of `ChunkBody::incoming`, in the same order. A batch has all its
    /// transfers even if the chunk applied only a part, so that they yield its `details_hash`.
    pub batches: Vec<Vec<Transaction>>,
}
