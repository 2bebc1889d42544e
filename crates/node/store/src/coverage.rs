//! Finds the chunks that a shard's log lacks.
//!
//! A height without a record is either an omission, which the `previous` link of the next chunk
//! proves, or a gap.

use std::ops::RangeInclusive;

use basalt_types::{Chunk, Height};

use crate::run_map::{Run, RunMap, iter_gaps};
use crate::{RecordLog, Result};

/// Maximum number of chunks that one call reads.
const MAX_CHUNK_READS: usize = 64;

/// The heights at which the log is known to have the shard's chunk, or the shard to have none.
pub(crate) struct ChunkCoverage(RunMap<Height, ()>);

impl ChunkCoverage {
    pub fn new() -> Self {
        Self(RunMap::new(None))
    }

    /// See [`crate::ShardStore::find_chunk_gaps`].
    pub fn find_gaps(
        &mut self,
        chunks: &RecordLog<Height, Chunk>,
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Vec<RangeInclusive<Height>>>> {
        chunks.take_pruned_keys().into_iter().for_each(|pruned| self.0.remove_range(pruned));
        chunks.list_corrupt_keys().into_iter().for_each(|height| self.0.remove(height));
        let stored_ranges = (self.0.list_gaps(heights.clone()).into_iter())
            .flat_map(|unknown| iter_gaps(unknown.clone(), chunks.iter_gaps(unknown)));
        for (read_count, stored) in stored_ranges.enumerate() {
            if read_count == MAX_CHUNK_READS {
                return Ok(None);
            }
            let Some(chunk) = chunks.get(stored.start())? else { return Ok(None) };
            for range in self.0.list_gaps(chunk.header.previous.height.next()..=*stored.end()) {
                self.0.insert_run(Run { first: *range.start(), last: *range.end(), value: () });
            }
        }
        Ok(Some(self.0.list_gaps(heights)))
    }
}
