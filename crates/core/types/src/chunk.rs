//! Chunks: the work of one shard at one height.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{read_varint, read_varints, write_varint, write_varints};
use crate::{BatchId, Hash, HashDomain, Height, Outcome, ReceiptBatch, ShardId, SignedTransaction};

/// Refers to a chunk of a known shard. Height 0 with the zero hash stands for the genesis state.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs)]
pub struct ChunkPointer {
    pub height: Height,
    pub hash: Hash,
}

/// The part of a chunk that endorsers sign and blocks include.
///
/// The three lists are indexed by shard and have one element per shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkHeader {
    /// The only height at which a block may include the chunk.
    pub height: Height,
    /// The shard that the chunk advances.
    pub shard: ShardId,
    /// Hash of the block at `height - 1`.
    pub parent_hash: Hash,
    /// The shard's preceding included chunk. These links authenticate a shard's history without
    /// the blocks.
    pub previous: ChunkPointer,
    /// Root of the shard's trie after the chunk.
    pub state_root: Hash,
    /// Number of accounts in the shard after the chunk.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub account_count: u32,
    /// Hash of the [`ChunkBody`].
    pub body_hash: Hash,
    /// Number of transactions in the body.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub transaction_count: u32,
    /// Merkle root of [`Outcome::compute_leaf_hash`] for each transaction.
    pub outcomes_root: Hash,
    /// Merkle root of the outgoing receipt batches, indexed by destination.
    pub receipts_root: Hash,
    /// Number of credits sent to each destination.
    #[borsh(serialize_with = "write_varints", deserialize_with = "read_varints")]
    pub credit_counts: Vec<u16>,
    /// Number of credits that the shard asks to send to each destination in its next chunk.
    #[borsh(serialize_with = "write_varints", deserialize_with = "read_varints")]
    pub credit_demands: Vec<u16>,
    /// For each source, the age in blocks of the newest batch that this chunk applied, or 0.
    #[borsh(serialize_with = "write_varints", deserialize_with = "read_varints")]
    pub applied_ages: Vec<u64>,
}

impl ChunkHeader {
    /// Returns the chunk hash.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ChunkHeader, self)
    }

    /// Returns the pointer to this chunk.
    pub fn compute_pointer(&self) -> ChunkPointer {
        ChunkPointer { height: self.height, hash: self.compute_hash() }
    }

    /// Returns the shard's summary once this chunk is included.
    pub fn compute_summary(&self) -> ShardSummary {
        ShardSummary {
            state_root: self.state_root,
            account_count: self.account_count,
            last_chunk: self.compute_pointer(),
        }
    }

    /// Returns whether the header shows that this chunk or an earlier one applied `batch`.
    /// Batches of one source apply in order, so the first such chunk is the one that applied it.
    pub fn covers_batch(&self, batch: BatchId) -> bool {
        let age = self.applied_ages.get(batch.source.as_index()).copied().unwrap_or(0);
        self.shard == batch.destination
            && age > 0
            && self.height.saturating_sub(age) >= batch.height
    }
}

/// Everything that a replica needs to re-execute a chunk on the full state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkBody {
    /// Receipt batches applied before the transactions, in [`BatchId`] order.
    pub incoming: Vec<ReceiptBatch>,
    /// Transactions in execution order.
    pub transactions: Vec<SignedTransaction>,
    /// The outcome of each transaction, so that outgoing receipts follow from the body alone.
    pub outcomes: Vec<Outcome>,
}

impl ChunkBody {
    /// Returns the hash that the header commits to.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ChunkBody, self)
    }
}

/// A chunk without its state proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Chunk {
    pub header: ChunkHeader,
    pub body: ChunkBody,
}

/// The state of one shard as of a block: a leaf of that block's `shards_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardSummary {
    /// Root of the shard's trie.
    pub state_root: Hash,
    /// Number of leaves in that trie.
    pub account_count: u32,
    /// The shard's latest included chunk.
    pub last_chunk: ChunkPointer,
}

impl ShardSummary {
    /// Returns the summary's leaf in `shards_root`.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ShardSummary, self)
    }
}
