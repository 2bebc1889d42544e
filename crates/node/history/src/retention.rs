//! The heights that a node keeps.

use std::num::NonZeroU64;

use basalt_types::{Height, MAX_INCLUSION_DELAY_BLOCKS};

/// Of older snapshots, one in this many stays, as a starting point for historical reads.
const SPARSE_SNAPSHOT_RATIO: u64 = 16;

/// Decides what a node retains. [`Self::prune_store`] deletes the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionPolicy {
    /// Minimum number of recent heights that stay. `None` keeps all.
    pub retention_blocks: Option<u64>,
    /// Heights below this one are neither kept nor backfilled, unless it is above the head.
    pub start_height: Height,
    /// Number of heights between two checkpoints, and between two snapshots of a shard.
    pub snapshot_interval_blocks: NonZeroU64,
    /// Deletes no history, whatever the other fields.
    pub is_archive: bool,
}

/// Returns whether a node with `retention_blocks` can take over the history of one with
/// `copy_retention_blocks`. Otherwise it would delete heights that the other keeps.
pub fn keeps_copy(retention_blocks: u64, copy_retention_blocks: u64) -> bool {
    retention_blocks >= copy_retention_blocks
}

impl RetentionPolicy {
    /// Returns the first height that a node with the head `head_height` must have.
    pub fn get_first_height(&self, head_height: Height) -> Height {
        let window_start = head_height.saturating_sub(self.get_retention_blocks());
        let start_height = Some(self.start_height).filter(|&height| height <= head_height);
        start_height.unwrap_or_default().max(window_start)
    }

    /// Returns the length of the retention window, which is `u64::MAX` without a limit.
    pub fn get_retention_blocks(&self) -> u64 {
        self.retention_blocks.filter(|_| !self.is_archive).unwrap_or(u64::MAX)
    }

    /// Returns the length of the aligned windows of which pruning keeps the first snapshot each.
    pub fn get_snapshot_window_blocks(&self) -> u64 {
        let sparse_blocks =
            self.snapshot_interval_blocks.get().saturating_mul(SPARSE_SNAPSHOT_RATIO);
        sparse_blocks.min(self.retention_blocks.unwrap_or(u64::MAX) / 2).max(1)
    }

    /// Returns the height of the checkpoint from which the chain state at `height` is replayed.
    pub(crate) fn get_checkpoint_height(&self, height: Height) -> Height {
        height.saturating_sub(height.0 % self.snapshot_interval_blocks)
    }

    /// Returns the first block that a window from `first_height` needs: that of its checkpoint, or
    /// the lowest that can include a chunk to which a record of the window points.
    pub(crate) fn get_first_block_height(&self, first_height: Height) -> Height {
        let pointer_height = first_height.saturating_sub(MAX_INCLUSION_DELAY_BLOCKS.into());
        self.get_checkpoint_height(first_height).min(pointer_height)
    }

    /// Returns the largest number of heights between two kept snapshots of a running shard.
    pub(crate) fn get_max_snapshot_distance(&self) -> u64 {
        self.get_snapshot_window_blocks().saturating_add(self.snapshot_interval_blocks.get())
    }
}
