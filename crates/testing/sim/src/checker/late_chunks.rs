//! Counts the late chunks of a run, by what coincided with each.

use basalt_types::{Chunk, ChunkHeader, Height};

use super::{BlockRecord, Checker};
use crate::{Counters, adversary::Adversary};

/// A restart counts for the late chunks that become final within this many blocks.
const RESTART_BLOCKS: u64 = 3;

impl Checker {
    pub fn count_late_chunks(&self, adversary: &Adversary, counters: &mut Counters) {
        for BlockRecord { chunks, .. } in &self.blocks {
            for chunk in chunks {
                if chunk.header.delay_blocks > 0 {
                    for (name, holds) in self.classify_late_chunk(adversary, chunk) {
                        counters.add(name, holds.into());
                    }
                }
            }
        }
    }

    fn classify_late_chunk(
        &self,
        adversary: &Adversary,
        Chunk { header, body }: &Chunk,
    ) -> [(&'static str, bool); 12] {
        let (spec, execution_height) = (self.head().spec(), header.get_execution_height());
        let parent = self.find_head(header.height.saturating_sub(1)).expect("a block has a parent");
        let grants = parent.ledger().get_grants(spec, header.shard);
        let is_conflicting =
            |other: &&ChunkHeader| (other.shard, other.previous) == (header.shard, header.previous);
        // The included chunk has left `pending_chunks`.
        let others = self.pending_chunks.values().map(|chunk| &chunk.header);
        let conflicting_heights =
            Vec::from_iter(others.filter(is_conflicting).map(|other| other.height));
        let has_tight_expiry = body
            .transactions
            .iter()
            .any(|signed| signed.transaction.expiry_height == header.get_last_inclusion_height());
        let is_recent = |restart_height: &Height| {
            (1..=RESTART_BLOCKS).contains(&header.height.count_blocks_since(*restart_height))
        };
        [
            ("late.by_one_block", header.delay_blocks == 1),
            ("late.by_two_blocks", header.delay_blocks == 2),
            ("late.with_counted_batches", body.credit_heights.iter().any(|height| height.0 > 0)),
            ("late.with_uncounted_batches", body.credit_heights.contains(&Height(0))),
            ("late.with_conflicting_chunk", !conflicting_heights.is_empty()),
            (
                "late.with_newer_conflicting_chunk",
                conflicting_heights.iter().any(|&other| other > execution_height),
            ),
            ("late.with_tight_expiry", has_tight_expiry),
            (
                "late.with_exhausted_grant",
                grants.iter().zip(&header.credit_counts).any(|(a, b)| *a > 0 && a == b),
            ),
            (
                "late.with_mandatory_credits",
                parent.ledger().count_mandatory_credits(spec, header.shard) > 0,
            ),
            ("late.after_restart", self.restart_heights.iter().any(is_recent)),
            ("late.after_version_switch", spec.genesis().version < basalt_types::GENESIS_VERSION),
            ("late.after_withholding", adversary.has_delayed(execution_height, header.shard)),
        ]
    }
}
