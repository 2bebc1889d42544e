//! Figures that come from the blocks of a run.

use std::collections::BTreeMap;

use basalt_types::{Block, Height, ShardId};
use serde::{Deserialize, Serialize};

use super::{
    Merge,
    histogram::{Histogram, Percentiles},
};

/// What the report keeps of one block. Partitions that fetch the same block keep equal records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockRecord {
    pub timestamp_ms: u64,
    pub omitted: Vec<ShardId>,
    /// Number of chunks that missed their own block. Absent in reports before version 0.3.0.
    #[serde(default)]
    pub late_chunk_count: u64,
    pub transactions: u64,
    /// In the shards with a chunk. Absent in reports before version 0.5.0.
    #[serde(default)]
    pub open_holds: u64,
    pub witness_bytes: u64,
    pub max_witness_bytes: u64,
    pub certified_after_ms: Histogram<5>,
    pub seat_counts: Histogram<1>,
}

impl BlockRecord {
    pub fn from_block(block: &Block, shard_count: u16) -> Self {
        let chunks = || block.body.chunks.iter();
        let witness_sizes = || chunks().map(|chunk| u64::from(chunk.witness_bytes));
        let shards = (0..shard_count).map(ShardId);
        Self {
            timestamp_ms: block.header.timestamp_ms,
            omitted: shards.filter(|&shard| block.body.find_chunk(shard).is_none()).collect(),
            late_chunk_count: chunks().filter(|chunk| chunk.header.delay_blocks > 0).count() as u64,
            transactions: chunks().map(|chunk| u64::from(chunk.header.transaction_count)).sum(),
            open_holds: chunks().map(|chunk| u64::from(chunk.header.hold_count)).sum(),
            witness_bytes: witness_sizes().sum(),
            max_witness_bytes: witness_sizes().max().unwrap_or(0),
            certified_after_ms: chunks().map(|chunk| u64::from(chunk.certified_after_ms)).collect(),
            seat_counts: chunks().map(|chunk| u64::from(chunk.committee.seat_count())).collect(),
        }
    }
}

/// A histogram as `[upper bound, count]` pairs, with its percentiles.
#[derive(Debug, Serialize)]
pub struct Distribution {
    #[serde(flatten)]
    pub percentiles: Percentiles,
    pub histogram: Vec<(u64, u64)>,
}

impl<const WIDTH: u64> From<Histogram<WIDTH>> for Distribution {
    fn from(histogram: Histogram<WIDTH>) -> Self {
        Self { percentiles: histogram.compute_percentiles(0), histogram: histogram.list_buckets() }
    }
}

/// The chain figures of a report. A ratio is `None` if its denominator is 0.
#[derive(Debug, Serialize)]
pub struct ChainSummary {
    pub block_count: usize,
    pub chain_transactions: u64,
    pub max_open_holds: u64,
    pub chunk_inclusion_rate: Option<f64>,
    pub late_chunk_rate: Option<f64>,
    pub incomplete_block_rate: Option<f64>,
    pub max_consecutive_omitted_chunks: u64,
    pub mean_block_interval_ms: Option<f64>,
    pub witness_bytes_per_transfer: Option<f64>,
    pub max_witness_bytes: u64,
    pub certified_after_ms: Distribution,
    pub last_certificate_ms: Distribution,
    pub seat_counts: Distribution,
}

impl ChainSummary {
    pub fn from_blocks(blocks: &BTreeMap<Height, BlockRecord>) -> Self {
        let records = || blocks.values();
        let certificates = || records().map(|block| &block.certified_after_ms);
        let seat_counts = Histogram::merge_all(records().map(|block| &block.seat_counts));
        let included_count = seat_counts.count_values();
        let omitted_count: u64 = records().map(|block| block.omitted.len() as u64).sum();
        let late_count = records().map(|block| block.late_chunk_count).sum();
        let incomplete_count = records().filter(|block| !block.omitted.is_empty()).count();
        let chain_transactions = records().map(|block| block.transactions).sum();
        let witness_bytes = records().map(|block| block.witness_bytes).sum();
        let last_certificates: Histogram<1> =
            certificates().filter_map(|times| times.compute_percentiles(0).max).collect();
        Self {
            block_count: blocks.len(),
            chain_transactions,
            max_open_holds: records().map(|block| block.open_holds).max().unwrap_or(0),
            chunk_inclusion_rate: compute_ratio(included_count, included_count + omitted_count),
            late_chunk_rate: compute_ratio(late_count, included_count),
            incomplete_block_rate: compute_ratio(incomplete_count as u64, blocks.len() as u64),
            max_consecutive_omitted_chunks: count_consecutive_omissions(blocks),
            mean_block_interval_ms: compute_mean_interval_ms(blocks),
            witness_bytes_per_transfer: compute_ratio(witness_bytes, chain_transactions),
            max_witness_bytes: records().map(|block| block.max_witness_bytes).max().unwrap_or(0),
            certified_after_ms: Histogram::merge_all(certificates()).into(),
            last_certificate_ms: last_certificates.into(),
            seat_counts: seat_counts.into(),
        }
    }
}

pub fn compute_ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

fn compute_mean_interval_ms(blocks: &BTreeMap<Height, BlockRecord>) -> Option<f64> {
    let (first_height, first) = blocks.first_key_value()?;
    let (last_height, last) = blocks.last_key_value()?;
    let elapsed_ms = last.timestamp_ms.saturating_sub(first.timestamp_ms);
    compute_ratio(elapsed_ms, last_height.count_blocks_since(*first_height))
}

fn count_consecutive_omissions(blocks: &BTreeMap<Height, BlockRecord>) -> u64 {
    let mut lengths: BTreeMap<ShardId, u64> = BTreeMap::new();
    let mut max_length = 0;
    for block in blocks.values() {
        let extend_run = |shard: &ShardId| (*shard, lengths.get(shard).unwrap_or(&0) + 1);
        lengths = block.omitted.iter().map(extend_run).collect();
        max_length = lengths.values().copied().fold(max_length, u64::max);
    }
    max_length
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summarizes_omissions_over_all_shards_and_heights() {
        let omissions: [&[u16]; 5] = [&[0], &[0, 1], &[1], &[1], &[0]];
        let blocks = (1..).zip(omissions).map(|(height, omitted)| {
            let included = omitted.len() as u64..4;
            let record = BlockRecord {
                open_holds: 0,
                timestamp_ms: 1_010 * height,
                omitted: omitted.iter().copied().map(ShardId).collect(),
                late_chunk_count: if height > 3 { 2 } else { 1 },
                transactions: 10,
                witness_bytes: 8_000,
                max_witness_bytes: 3_000 + height,
                certified_after_ms: included.clone().map(|index| 100 * index + height).collect(),
                seat_counts: included.map(|_| 150).collect(),
            };
            (Height(height), record)
        });
        let summary = ChainSummary::from_blocks(&blocks.collect());
        assert_eq!(summary.chunk_inclusion_rate, Some(0.7));
        assert_eq!(summary.late_chunk_rate, Some(0.5));
        assert_eq!(summary.max_consecutive_omitted_chunks, 3);
        assert_eq!(summary.mean_block_interval_ms, Some(1_010.0));
        assert_eq!(summary.witness_bytes_per_transfer, Some(800.0));
        assert_eq!(summary.max_witness_bytes, 3_005);
        assert_eq!(summary.last_certificate_ms.percentiles.p50, Some(303));
        assert_eq!(summary.seat_counts.histogram, [(150, 14)]);
    }

    #[test]
    fn counts_a_block_with_several_omissions_once() {
        let blocks = (1..).map(Height).zip([0, 3, 0, 0]).map(|(height, omitted_count)| {
            let omitted = (0..omitted_count).map(ShardId).collect();
            (height, BlockRecord { omitted, ..BlockRecord::default() })
        });
        assert_eq!(ChainSummary::from_blocks(&blocks.collect()).incomplete_block_rate, Some(0.25));
    }
}
