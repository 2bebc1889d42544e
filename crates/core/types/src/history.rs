//! The leaves of `history_root`, with which one header proves the records of every earlier block.
//!
//! ```text
//! history_root = H(114, v(first height) || root of the trie of each block's leaf, through this block)
//! block leaf   = H(113, v(height) || u64 timestamp_ms || root of the trie of each shard's leaf)
//! shard leaf   = H(112, v(execution height) || records_root || inbox_root || v(watermark))
//! ```
//!
//! A shard without a chunk in the block has 32 zero bytes, because nothing of it has changed. A
//! block's leaf is therefore a function of that block alone.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, HashDomain, Height, InboxSummary, IncludedChunk};

/// What the history has of one included chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkHistory {
    /// The height by which the accounts' pointers name the chunk.
    pub execution_height: Height,
    /// The `records_root` of the chunk.
    pub records_root: Hash,
    /// The shard's counted batches after the block.
    pub inbox: InboxSummary,
}

impl ChunkHistory {
    /// Returns `None` for a chunk from before the history.
    pub fn from_chunk(IncludedChunk { header, inbox, .. }: &IncludedChunk) -> Option<Self> {
        let execution_height = header.get_execution_height();
        inbox.map(|inbox| Self { execution_height, records_root: header.records_root, inbox })
    }

    /// Returns the shard's leaf in [`BlockHistory::chunks_root`].
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ChunkHistory, self)
    }
}

/// What the history has of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockHistory {
    /// The block's height.
    pub height: Height,
    /// The block's timestamp.
    pub timestamp_ms: u64,
    /// Merkle root of the [`ChunkHistory`] of each shard.
    pub chunks_root: Hash,
}

impl BlockHistory {
    /// Returns the leaf in the history trie, whose index is `height` minus the first height.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::BlockHistory, self)
    }
}

/// Returns the `history_root` of the trie with `trie_root`, whose first leaf is that of the block at
/// `first_height`. Every header thus proves where the history starts.
pub fn compute_history_root(first_height: Height, trie_root: Hash) -> Hash {
    Hash::from_value(HashDomain::HistoryRoot, &(first_height, trie_root))
}
