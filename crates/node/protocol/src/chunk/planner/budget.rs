//! How many operations a shard's next chunk may have.
//!
//! A late chunk is still included, so the budget does not aim at a chunk's own block but at the
//! start of the next one. A chunk's *ratio* is the time that this target allows, divided by its
//! *load latency*: the time from sending to the certificate, without any wait for missing members.
//!
//! - The next budget is the chunk's size times its ratio. A chunk that left its budget unused counts
//!   as 1/32 of the maximum at least, so that an idle shard has room for a step. If it needed over half
//!   of the allowed time, that keeps the budget but does not raise it.
//! - One chunk lowers the budget to no less than 0.7 of the largest of the last 4 chunks, because a
//!   faulty producer can report any size and latency.
//! - While many other shards miss blocks, one chunk raises it by at most a quarter, or to that largest
//!   size or the mean of all shards. Its latency may then be that of a height in which few shards sent anything.
//! - The shard is hot, and its certificate met the target: At least a quarter above the chunk's size. The
//!   load latency includes time for segments, and would hold such a shard below its demand.
//! - Blocks record the chunk's producer as late: The budget stays.
//! - Every block that could include a chunk lacks it: The budget halves.
//! - The chain has halted: At most 1.5 times that largest size. All shards then fill their budgets at once,
//!   without segments, and the unused part of a budget is only an estimate.

use std::collections::VecDeque;

/// The bounds on the change of a budget after one chunk.
const MIN_FACTOR: f64 = 0.7;
const MAX_LOADED_FACTOR: f64 = 1.25;
const MAX_HALT_FACTOR: f64 = 1.5;
/// A decrease starts from the largest of this many chunks.
const SIZE_MEMORY_CHUNKS: usize = 4;
/// The lowest budget is the maximum divided by this.
const MIN_BUDGET_DIVISOR: f64 = 256.0;
/// The latency of chunks below the maximum divided by this hardly depends on their size.
const SMALL_CHUNK_DIVISOR: f64 = 32.0;
/// Below this ratio, the latency of a small chunk may be due to its size after all.
const MIN_SIZE_INDEPENDENT_RATIO: f64 = 2.0;

/// All sizes are in operations. The maximum varies with the bytes of an operation.
#[derive(Default)]
pub(super) struct Budget {
    /// `None` before the first chunk.
    limit: Option<f64>,
    /// Newest first.
    recent_sizes: VecDeque<usize>,
}

impl Budget {
    pub fn get_limit(&self, max_size: f64) -> f64 {
        self.limit.map_or(max_size, |limit| limit.clamp(max_size / MIN_BUDGET_DIVISOR, max_size))
    }

    pub fn get_latest_size(&self) -> usize {
        self.recent_sizes.front().copied().unwrap_or(0)
    }

    fn find_peak_size(&self) -> f64 {
        self.recent_sizes.iter().max().map_or(0.0, |&size| size as f64)
    }

    /// Returns `size`, or the part of the current limit that a chunk of `size` has tested.
    fn round_up_size(&self, size: f64, max_size: f64) -> f64 {
        size.max(max_size / SMALL_CHUNK_DIVISOR).min(self.get_limit(max_size))
    }

    /// Records a finalized chunk without changing the limit.
    pub fn record_size(&mut self, size: usize) {
        self.recent_sizes.truncate(SIZE_MEMORY_CHUNKS - 1);
        self.recent_sizes.push_front(size);
    }

    /// Records a finalized chunk. `mean_size` is that of all shards, if many have just missed a block.
    pub fn record_chunk(
        &mut self,
        size: usize,
        ratio: f64,
        mean_size: Option<usize>,
        max_size: f64,
    ) {
        self.record_size(size);
        let (limit, peak_size) = (self.get_limit(max_size), self.find_peak_size());
        let lowest = self.round_up_size(peak_size, max_size) * MIN_FACTOR;
        let highest = mean_size
            .map_or(max_size, |mean| peak_size.max(mean as f64).max(limit * MAX_LOADED_FACTOR));
        let rounded_size = self.round_up_size(size as f64, max_size);
        let estimate = match (1.0..MIN_SIZE_INDEPENDENT_RATIO).contains(&ratio) {
            true => rounded_size.max(rounded_size.min(size as f64) * ratio),
            false => rounded_size * ratio,
        };
        self.limit = Some(estimate.min(highest).max(lowest));
    }

    /// Raises the limit after a chunk of a hot shard whose certificate met the target.
    pub fn record_hot_chunk(&mut self, size: usize, max_size: f64) {
        self.limit = Some(self.get_limit(max_size).max(size as f64 * MAX_LOADED_FACTOR));
    }

    /// Records the first block after a halt.
    pub fn record_halt(&mut self, max_size: f64) {
        self.limit = Some(self.round_up_size(self.find_peak_size() * MAX_HALT_FACTOR, max_size));
    }

    /// Records a block after which a chunk of the shard can no longer be included.
    pub fn record_loss(&mut self, max_size: f64) {
        let peak_limit = self.round_up_size(self.find_peak_size(), max_size);
        self.limit = Some(peak_limit.min(self.get_limit(max_size) / 2.0));
    }
}
