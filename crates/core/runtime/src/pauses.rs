//! The pause of each shard after a [restart](basalt_types::Restart), in which operators repeat undone freezes.
//!
//! Blocks start with two-thirds of stake, so `resume_height` can pass before a shard's replicas run, or while
//! the validators refuse all transactions because the chain time is behind. Each shard therefore counts its
//! own chunks, and counts again after the step that corrects the time. See `journal/restart-pause.md`.

use std::collections::BTreeMap;

use basalt_types::{ChainSpec, ChunkHeader, Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

/// Validators refuse transactions while the chain time is a minute behind, and make up at least this much at once.
const MIN_TIME_STEP_MS: u64 = 30_000;
/// A step also spans this many block intervals, so that failed rounds cannot prolong a pause forever.
const MIN_TIME_STEP_BLOCKS: u64 = 30;

/// For each shard that has executed no transaction after its pause, the number of chunks that remain of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardPauses(BTreeMap<ShardId, u64>);

impl ShardPauses {
    /// Returns the number of the next chunks of `shard` that are paused.
    pub fn count_remaining_chunks(&self, shard: ShardId) -> u64 {
        self.0.get(&shard).copied().unwrap_or(0)
    }

    /// Counts the included chunk with `header`.
    pub fn record_chunk(&mut self, header: &ChunkHeader) {
        match self.0.get_mut(&header.shard) {
            Some(0) if header.transaction_count > 0 => _ = self.0.remove(&header.shard),
            Some(count) => *count = count.saturating_sub(1),
            None => {}
        }
    }

    /// Starts the pauses that the block at `height` starts. It is dated `step_ms` after its parent.
    pub fn record_block(&mut self, spec: &ChainSpec, height: Height, step_ms: u64) {
        let Some(restart) = spec.find_restart(height) else { return };
        let (chunk_count, interval_ms) =
            (restart.count_pause_blocks(), u64::from(spec.parameters().block_interval_ms));
        if spec.starts_incarnation(height) {
            let shards = spec.iter_shards().filter(|_| chunk_count > 0);
            self.0 = shards.map(|shard| (shard, chunk_count)).collect();
        } else if step_ms >= MIN_TIME_STEP_MS.max(MIN_TIME_STEP_BLOCKS * interval_ms) {
            self.0.values_mut().for_each(|count| *count = chunk_count);
        }
    }
}
