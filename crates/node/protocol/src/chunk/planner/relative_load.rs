//! Whether a shard is *hot*: it has far more operations than the mean of all shards.
//!
//! A block may lack the shard's chunk, or compare chunks that span different numbers of heights. So
//! the state persists between chunks, and follows the average operations for each block.

use super::{MIN_SAMPLE_OPERATIONS, Observation};

/// A chunk with this multiple of the mean size in its block makes its shard hot at once.
const HOT_CHUNK_FACTOR: usize = 3;
/// A shard becomes hot above this multiple of the mean load.
const HOT_FACTOR: f64 = 2.0;
/// It stays hot above this one, because its budget may hold it below its demand.
const MIN_HOT_FACTOR: f64 = 1.4;
/// The weight of the latest block in the averages.
const BLOCK_WEIGHT: f64 = 0.125;

#[derive(Clone, Default)]
pub(super) struct RelativeLoad {
    /// The exponential average of the shard's operations in a block.
    own_average: f64,
    /// The same for the mean of all shards.
    mean_average: f64,
    is_hot: bool,
}

impl RelativeLoad {
    pub fn is_hot(&self) -> bool {
        self.is_hot
    }

    pub fn record_block(&mut self, observation: &Observation) {
        let own_count = observation.operation_count.unwrap_or(0);
        let mean_count =
            observation.mean_operation_count as f64 * (1.0 - observation.missing_share);
        self.own_average += BLOCK_WEIGHT * (own_count as f64 - self.own_average);
        self.mean_average += BLOCK_WEIGHT * (mean_count - self.mean_average);
        let factor = if self.is_hot { MIN_HOT_FACTOR } else { HOT_FACTOR };
        self.is_hot = self.own_average
            > (factor * self.mean_average).max(MIN_SAMPLE_OPERATIONS as f64)
            || own_count
                > (HOT_CHUNK_FACTOR * observation.mean_operation_count).max(MIN_SAMPLE_OPERATIONS);
    }
}
