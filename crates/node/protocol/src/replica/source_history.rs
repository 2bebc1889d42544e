//! Which producers' batches this replica does not apply in the block of their debit.
//!
//! A producer that sends batches and then has no such chunk in the block delays every credit of
//! their destinations by one block. The evidence is its own signature of a `receipts_root`, which
//! the replica compares with its own finalized block. Skipping delays only that producer's batches.
//!
//! That proves no fault, because the proposer may have omitted the chunk, or included an earlier one
//! or the backup producer's instead. So the omissions of one block share one unit of omission weight, each proposer counts once, and
//! a skip ends after a number of the producer's chunks have been included. One faulty proposer then
//! gets nobody skipped, and each block of a coalition at most [`MAX_SKIPPED_CHUNKS`] chunks in all.

use std::collections::BTreeMap;

use basalt_chain::ChainHead;
use basalt_types::{Height, ValidatorId};

use crate::{SignedReceiptsRoot, context::height_context::RecentBlock};

/// A record expires this long after the producer's latest fallback: three hours of 1 s blocks.
const RETENTION_BLOCKS: u64 = 10_800;
/// Each unit of omission weight after the first multiplies the length of a skip by this factor.
const SKIP_GROWTH_FACTOR: u32 = 4;
const MAX_SKIPPED_CHUNKS: u32 = 64;
/// The fixed-point value of one unit of omission weight.
const OMISSION_WEIGHT_UNIT: u32 = 1 << 16;

#[derive(Default)]
struct ProducerRecord {
    latest_fallback_height: Height,

    omission_weight_by_proposer: BTreeMap<ValidatorId, u32>,
    /// Number of the producer's chunks that blocks must include before its skip ends.
    skipped_chunk_count: u32,
}

#[derive(Default)]
pub(crate) struct SourceHistory {
    records: BTreeMap<ValidatorId, ProducerRecord>,
    /// Only one report is verified for each block.
    checked_height: Height,
}

impl SourceHistory {
    pub fn is_skipped(&self, producer: ValidatorId) -> bool {
        let record = self.records.get(&producer);
        record.is_some_and(|record| record.skipped_chunk_count > 0)
    }

    pub(super) fn observe_block(&mut self, RecentBlock { finalized, duties }: &RecentBlock) {
        let shards = finalized.block.body.chunks.iter().map(|chunk| chunk.header.shard);
        self.record_block(duties.height(), shards.map(|shard| duties.get_chunk_producer(shard)));
    }

    /// Compares `roots`, which anybody may have chosen, with `recent`, the block of `head`.
    pub(super) fn check_offers(
        &mut self,
        head: &ChainHead,
        recent: &RecentBlock,
        roots: &[SignedReceiptsRoot],
    ) {
        let (spec, height, block) = (head.spec(), head.height(), &recent.finalized.block);
        if std::mem::replace(&mut self.checked_height, height) == height {
            return;
        }
        let running =
            Vec::from_iter(spec.iter_shards().filter(|&shard| !head.ledger().is_stalled(shard)));
        let omitted_count = (running.len() - block.body.chunks.len()).max(1) as u32;
        for root in roots
            .iter()
            .take(spec.shard_count().into())
            .filter(|root| running.contains(&root.source))
        {
            let producer = recent.duties.get_chunk_producer(root.source);
            match block.body.find_chunk(root.source) {
                _ if !root.verify(spec, height, producer) => {}
                Some(chunk) if chunk.header.receipts_root == root.receipts_root => {}
                _ => self.record_omission(producer, height, block.header.proposer, omitted_count),
            }
        }
    }

    /// Records that `producer` signed a root for `height`, and that its chunk is one of the
    /// `omitted_count` that the block of `proposer` lacks.
    fn record_omission(
        &mut self,
        producer: ValidatorId,
        height: Height,
        proposer: ValidatorId,
        omitted_count: u32,
    ) {
        let record = self.records.entry(producer).or_default();
        if std::mem::replace(&mut record.latest_fallback_height, height) == height {
            return;
        }
        let weight = record.omission_weight_by_proposer.entry(proposer).or_default();
        *weight = (OMISSION_WEIGHT_UNIT / omitted_count).max(*weight);
        let unit_count =
            record.omission_weight_by_proposer.values().sum::<u32>() / OMISSION_WEIGHT_UNIT;
        if unit_count > 1 {
            let length = SKIP_GROWTH_FACTOR.saturating_pow(unit_count - 1).min(MAX_SKIPPED_CHUNKS);
            record.skipped_chunk_count =
                MAX_SKIPPED_CHUNKS.min(record.skipped_chunk_count + length / omitted_count);
        }
    }

    /// Records that the block at `height` includes one chunk of each of `producers`.
    fn record_block(&mut self, height: Height, producers: impl Iterator<Item = ValidatorId>) {
        for producer in producers {
            if let Some(record) = self.records.get_mut(&producer) {
                record.skipped_chunk_count = record.skipped_chunk_count.saturating_sub(1);
            }
        }
        self.records.retain(|_, record| {
            height.count_blocks_since(record.latest_fallback_height) < RETENTION_BLOCKS
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRODUCER: ValidatorId = ValidatorId(0);

    /// Includes chunks of `producer` until it is no longer skipped, and returns their number.
    fn count_skipped_chunks(history: &mut SourceHistory, producer: ValidatorId) -> u32 {
        let mut chunk_count = 0;
        while history.is_skipped(producer) {
            history.record_block(Height(0), [producer].into_iter());
            chunk_count += 1;
        }
        chunk_count
    }

    #[test]
    fn skips_grow_with_the_number_of_proposers_that_lacked_the_chunk() {
        let mut history = SourceHistory::default();
        let lengths = [1, 2, 3, 4, 5].map(|number| {
            for _repeated_report in 0..2 {
                history.record_omission(PRODUCER, Height(number), ValidatorId(number as u16), 1);
            }
            count_skipped_chunks(&mut history, PRODUCER)
        });
        assert_eq!(lengths, [0, 4, 16, 64, 64]);
    }

    #[test]
    fn one_proposer_gets_nobody_skipped() {
        let mut history = SourceHistory::default();
        for height in (1..100).map(Height) {
            history.record_omission(PRODUCER, height, ValidatorId(7), 1);
        }
        assert!(!history.is_skipped(PRODUCER));
    }

    #[test]
    fn a_block_of_a_coalition_gets_at_most_64_chunks_skipped() {
        for omitted_count in [1, 2, 7, 64] {
            let mut history = SourceHistory::default();
            for number in 1..300 {
                let (height, proposer) = (Height(number.into()), ValidatorId(number));
                let lengths = (0..omitted_count).map(ValidatorId).map(|producer| {
                    history.record_omission(producer, height, proposer, omitted_count.into());
                    count_skipped_chunks(&mut history, producer)
                });
                assert!(lengths.sum::<u32>() <= 64, "omitted_count={omitted_count}");
            }
        }
    }

    #[test]
    fn a_producer_that_withholds_whenever_it_is_trusted_causes_four_fallbacks_in_600_blocks() {
        let (mut history, mut fallback_count) = (SourceHistory::default(), 0);
        for number in (1..=600).step_by(12) {
            if history.is_skipped(PRODUCER) {
                history.record_block(Height(number), [PRODUCER].into_iter());
            } else {
                history.record_omission(PRODUCER, Height(number), ValidatorId(number as u16), 1);
                fallback_count += 1;
            }
        }
        assert_eq!(fallback_count, 4);
    }

    #[test]
    fn forgets_a_producer_after_its_record_expires() {
        let mut history = SourceHistory::default();
        for number in 1..=2 {
            history.record_omission(PRODUCER, Height(number), ValidatorId(number as u16), 1);
        }
        for (height, expected) in [(RETENTION_BLOCKS + 1, true), (RETENTION_BLOCKS + 2, false)] {
            history.record_block(Height(height), [].into_iter());
            assert_eq!(history.is_skipped(PRODUCER), expected);
        }
    }
}
