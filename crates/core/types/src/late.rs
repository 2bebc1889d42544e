//! Chunks that become final after the height at which they executed.
//!
//! A chunk that misses its block stays includable in the next two. Its committee endorses a header
//! with its *execution height*. A later block holds the *late form* instead, whose `height` is that
//! of the block. Pointers, summaries, stored chunks and proofs therefore name the block in which a
//! chunk became final. Batch ids and payment records are hashed before that block is known, so they
//! hold the execution height, and name the shard's first chunk at or above it.
//!
//! Execution evaluates every deadline for the last block that may include the chunk. Whatever a
//! finalized block shows to be expired can therefore not be in a chunk that is still includable.

use crate::{BatchId, ChunkHeader, Feature, Height, Parameters, ProtocolVersion, ShardId};

/// A chunk may be included this many blocks after its execution height.
pub const MAX_INCLUSION_DELAY_BLOCKS: u8 = 2;
/// The bound of [`Parameters::get_max_inclusion_delay_ms`], in block intervals.
const MAX_INCLUSION_DELAY_INTERVALS: u64 = 5;

/// Iterates over the heights of the blocks that can hold a chunk of `execution_height`.
pub fn iter_inclusion_heights(execution_height: Height) -> impl Iterator<Item = Height> + Clone {
    (0..=MAX_INCLUSION_DELAY_BLOCKS).map(move |delay| execution_height.saturating_add(delay.into()))
}

impl ProtocolVersion {
    /// Returns the height of the last block that may include a chunk of `execution_height`.
    pub fn get_last_inclusion_height(self, execution_height: Height) -> Height {
        let delay_blocks = if self >= Self::V3 { MAX_INCLUSION_DELAY_BLOCKS } else { 0 };
        execution_height.saturating_add(delay_blocks.into())
    }
}

impl Parameters {
    /// Returns how far the chain's time may advance from a chunk's parent block to the parent of
    /// the block that includes it. A payment id needs this much of its window to execute.
    pub fn get_max_inclusion_delay_ms(&self, version: ProtocolVersion) -> u64 {
        if !version.has(Feature::LateInclusion) {
            return 0;
        }
        (MAX_INCLUSION_DELAY_INTERVALS * u64::from(self.block_interval_ms))
            .min(self.get_payment_id_window_ms() / 2)
    }
}

impl ChunkHeader {
    /// Returns the height at which the chunk executed, and whose committee endorsed it.
    pub fn get_execution_height(&self) -> Height {
        self.height.saturating_sub(self.delay_blocks.into())
    }

    /// Returns the height at which the chunk's expiries and nonce gaps are evaluated.
    pub fn get_last_inclusion_height(&self) -> Height {
        self.version.get_last_inclusion_height(self.get_execution_height())
    }

    /// Returns whether a block with `timestamp_ms` meets the deadlines of the chunk's transactions.
    pub fn meets_deadlines(&self, timestamp_ms: u64) -> bool {
        self.min_deadline_ms.is_none_or(|deadline_ms| timestamp_ms <= deadline_ms)
    }

    /// Returns the id of the batch that this chunk emits for `destination`.
    pub fn get_batch_id(&self, destination: ShardId) -> BatchId {
        BatchId { height: self.get_execution_height(), source: self.shard, destination }
    }

    /// Converts the header to its form in the block at `height`. Returns `None`, and changes
    /// nothing, if that block is too early or too late for it.
    pub fn set_inclusion_height(&mut self, height: Height) -> Option<()> {
        let execution_height = self.get_execution_height();
        (execution_height..=self.get_last_inclusion_height()).contains(&height).then(|| {
            self.delay_blocks = height.count_blocks_since(execution_height) as u8;
            self.height = height;
        })
    }

    /// Converts a late form to the form of its execution height.
    pub fn remove_delay(&mut self) {
        (self.height, self.delay_blocks) = (self.get_execution_height(), 0);
    }
}
