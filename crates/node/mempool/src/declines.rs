//! How many expected declines a chunk takes.
//!
//! A decline costs its sender nothing. A chunk that they fill to its budget is late, and so delays every
//! transfer in it by a block or more. They therefore get only the size at which a chunk stays timely.

use basalt_runtime::{Quantity, TransactionCount};

/// The cost order serves this many of light senders like other transactions, such as the locks of payouts.
pub(crate) const PROMPT_CHUNK_COUNT: usize = MIN_CHUNK_COUNT / 2;
/// A chunk takes this many in any case, and at least its predecessor's size divided by `SIZE_DIVISOR`.
const MIN_CHUNK_COUNT: usize = 32;
const SIZE_DIVISOR: usize = 8;
/// The bound on the growth from one chunk to the next.
const MAX_RATIO: f64 = 4.0;
/// The pool holds the declines of this many chunks, and at least `MIN_POOL_COUNT`.
const POOL_CHUNK_COUNT: usize = 8;
const MIN_POOL_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug)]
pub(crate) struct DeclineLimit {
    min_count: usize,
    /// The transactions of a chunk that would just be timely.
    timely_count: usize,
}

impl DeclineLimit {
    /// The limit of a pool that has seen no chunk.
    pub const NONE: Self = Self { min_count: crate::MAX_POOL_TRANSACTIONS, timely_count: 0 };

    /// See [`crate::Mempool::observe_chunk_latency`].
    pub fn from_chunk(transaction_count: usize, timely_ratio: f64) -> Self {
        Self {
            min_count: (transaction_count / SIZE_DIVISOR).max(MIN_CHUNK_COUNT),
            timely_count: (transaction_count as f64 * timely_ratio.min(MAX_RATIO)) as usize,
        }
    }

    /// Returns the limit of a chunk that has `other_count` other transactions.
    pub fn get_chunk_count(self, other_count: TransactionCount) -> TransactionCount {
        TransactionCount(self.timely_count).saturating_sub(other_count).max(self.min_count.into())
    }

    pub fn get_pool_count(self) -> TransactionCount {
        (self.get_chunk_count(TransactionCount(0)) * POOL_CHUNK_COUNT).max(MIN_POOL_COUNT.into())
    }
}
