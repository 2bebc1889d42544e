//! The end of a shard's stall, without reading each of its blocks.
//!
//! A block without the shard's chunk may be part of the stall or a later omission, so the probes only
//! guess. The result is a chunk whose `previous` pointer proves that none lies between.

use std::sync::Arc;

use basalt_api::Problem;
use basalt_types::{ChunkHeader, Height, ShardId};

use crate::Gateway;

/// A scan searches for the next chunk after this many consecutive blocks without one.
pub(super) const MIN_STALL_BLOCKS: u64 = 8;
/// A search gives up after this many blocks. One stall takes about twice the logarithm of its length.
const MAX_PROBE_COUNT: usize = 256;

/// Returns whether a scan should search after `empty_count` consecutive blocks without a chunk. A failed
/// search is repeated whenever that number has doubled.
pub(super) fn should_skip_stall(empty_count: u64) -> bool {
    empty_count >= MIN_STALL_BLOCKS && empty_count.is_power_of_two()
}

impl Gateway {
    async fn load_chunk_header(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<Option<ChunkHeader>, Problem> {
        let block = Box::pin(self.load_block(height)).await?.block;
        Ok(block.body.find_chunk(shard).map(|chunk| chunk.header.clone()))
    }

    /// Returns the height that a scan for the chunks of `shard` reads after `height`, which ends
    /// `empty_count` blocks without one. The shard has a chunk at `last_height`.
    pub(super) async fn find_next_height(
        self: &Arc<Self>,
        shard: ShardId,
        (height, empty_count): (Height, u64),
        last_height: Height,
    ) -> Height {
        let next = match should_skip_stall(empty_count) {
            true => Box::pin(self.find_next_chunk(shard, height, last_height)).await,
            false => None,
        };
        next.map_or(height.next(), |header| header.height)
    }

    /// Returns the first chunk of `shard` above `height`, given a later one at `chunk_height`. Returns
    /// `None` if missing blocks hide it.
    pub(super) async fn find_next_chunk(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
        mut chunk_height: Height,
    ) -> Option<ChunkHeader> {
        // The probes lie between `low` and `high`, which is `chunk_height` or an unreadable block.
        let (mut low, mut high, mut step, mut gap_end) =
            (height, chunk_height, MIN_STALL_BLOCKS, None);
        for _ in 0..MAX_PROBE_COUNT {
            if low.next() >= high && high < chunk_height {
                (low, high) = (gap_end.take()?, chunk_height);
            }
            let probe = match low.next() < high {
                true => low.saturating_add(step).min(Height(low.0.midpoint(high.0))),
                false => chunk_height,
            };
            step = step.saturating_mul(2);
            match self.load_chunk_header(shard, probe).await {
                Ok(Some(header)) if header.previous.height <= height => return Some(header),
                Ok(Some(header)) => {
                    (chunk_height, high) = (header.previous.height, header.previous.height);
                    if chunk_height <= low {
                        (low, step) = (height, MIN_STALL_BLOCKS);
                    }
                }
                _ if probe == chunk_height => return None,
                Ok(None) => low = probe,
                Err(problem) => {
                    (high, gap_end) = (probe, problem.missing_heights.map(|gap| gap.last))
                }
            }
        }
        None
    }
}
