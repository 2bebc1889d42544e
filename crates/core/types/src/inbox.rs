//! The commitments to the credits that a shard's balances include before its chunks apply them.
//!
//! A batch is *counted* from the first block, at or after that of its debits, that includes a chunk
//! of its destination under the credit overlay. That block is its `credit_height`. A shard's counted
//! batches therefore change only in the blocks that include its chunks.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchId, ChunkHeader, Feature, Hash, HashDomain, Height, ProtocolVersion, ShardId, ShardSummary,
};

/// A counted batch with unapplied credits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CountedBatch {
    /// The batch's origin and destination.
    pub id: BatchId,
    /// Height of the block from which the balances include the batch.
    pub credit_height: Height,
    /// Number of unapplied credits, which are the last of the batch.
    pub credit_count: u16,
    /// The `receipts_root` of the source chunk.
    pub receipts_root: Hash,
}

/// Returns the `inbox_root` of a shard whose counted batches are `batches`, in ascending order of id.
pub fn compute_inbox_root(batches: &[CountedBatch]) -> Hash {
    Hash::from_value(HashDomain::InboxRoot, batches)
}

/// The counted batches of one shard after a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InboxSummary {
    /// See [`compute_inbox_root`].
    pub root: Hash,
    /// The chunks through this block have applied every credit that was counted below this height.
    pub watermark: Height,
}

impl InboxSummary {
    /// Summarizes `batches`, which are those after the block at `height`, in ascending order of id.
    pub fn new(batches: &[CountedBatch], height: Height) -> Self {
        let watermark = batches.iter().map(|batch| batch.credit_height).min();
        Self { root: compute_inbox_root(batches), watermark: watermark.unwrap_or(height.next()) }
    }
}

/// One shard as of a block: a leaf of that block's `shards_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardLeaf {
    /// The state after the shard's latest chunk.
    pub summary: ShardSummary,
    /// Present exactly if the block has the credit overlay.
    pub inbox_root: Option<Hash>,
}

impl ShardLeaf {
    /// Returns the leaf in a block of `version`. `inbox_root` is the one that a block stores beside
    /// the shard's latest chunk, which a chunk from before the credit overlay lacks.
    pub fn new(summary: ShardSummary, version: ProtocolVersion, inbox_root: Option<Hash>) -> Self {
        let get_root = || inbox_root.unwrap_or_else(|| compute_inbox_root(&[]));
        Self { summary, inbox_root: version.has(Feature::CreditOverlay).then(get_root) }
    }

    /// Returns the hash in `shards_root`. With an `inbox_root` it has its own domain, so that an
    /// older verifier fails instead of understating a balance.
    pub fn compute_hash(&self) -> Hash {
        match self.inbox_root {
            Some(root) => Hash::from_value(HashDomain::ShardLeaf, &(self.summary, root)),
            None => self.summary.compute_hash(),
        }
    }
}

impl From<ShardSummary> for ShardLeaf {
    /// Returns the leaf in a block from before the credit overlay.
    fn from(summary: ShardSummary) -> Self {
        Self { summary, inbox_root: None }
    }
}

impl ChunkHeader {
    /// Returns whether the balances of `destination` after this finalized chunk include every batch
    /// whose debits became final at `debit_height`.
    pub fn counts_batch(&self, destination: ShardId, debit_height: Height) -> bool {
        self.version.has(Feature::CreditOverlay)
            && self.shard == destination
            && self.height >= debit_height
    }
}
