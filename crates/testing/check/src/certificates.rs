//! P2: the seeds, committees, quorums and signers that blocks show. Signatures are not verified.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use crate::Report;
use crate::chain::{Block, Chain, ChunkHeader};
use crate::committee::{MAX_INDEPENDENT_SEATS, MAX_YEARLY_RISK, hash_seed_input};
use crate::epochs::Epochs;
use crate::network::{CommitteeSize, Genesis};
use crate::report::require;
use crate::values::{Hash, Height};

const MAX_INCLUSION_DELAY_BLOCKS: u64 = 2;
const MAX_SEED_BIAS_LEVEL: i32 = 268;
/// Each bias level multiplies the accepted risk by this factor.
const LEVEL_WEIGHT: f64 = 13.0 / 16.0;

/// Returns the seed and bias level that follow from the two preceding blocks.
fn derive_seed(grandparent: &Block, parent: &Block) -> Option<(Hash, i32)> {
    let (reveal, level_change) = match &grandparent.seed_reveal {
        Some(signature) => ([&[1], &signature.0[..]].concat(), -3),
        None => (vec![0], 5),
    };
    let hash = hash_seed_input(&[&parent.seed?.0, &grandparent.height.to_le_bytes(), &reveal]);
    let bias_level =
        parent.seed_bias_level.saturating_add(level_change).clamp(0, MAX_SEED_BIAS_LEVEL);
    // A version-1 block leaves the level at 0.
    Some((hash, grandparent.seed.map_or(0, |_| bias_level)))
}

/// Checks the committee and the signers of `chunk`, which executed at the height of `block`, and returns its size.
fn check_chunk(
    genesis: &Genesis,
    block: &Block,
    chunk: &ChunkHeader,
    report: &Report,
) -> CommitteeSize {
    let (&ChunkHeader { shard, seat_count, quorum, .. }, height) = (chunk, block.height);
    let size = CommitteeSize { seat_count, quorum };
    let is_permitted = u64::from(quorum) * 3 > u64::from(seat_count) * 2
        && (block.seed.is_some() || genesis.committee_sizes.contains(&size))
        && (chunk.skipped_region.is_none()
            || block.version.has_regional_committees() && seat_count <= MAX_INDEPENDENT_SEATS);
    require!(report, P2, is_permitted, "chunk {height} of shard {shard} has {size:?}");
    if let Some(seed) = block.seed {
        let expected =
            genesis.draw_seats(seed, (shard, chunk.skipped_region.as_deref()), seat_count);
        require!(
            report,
            P2,
            chunk.seats == expected,
            "chunk {height} of shard {shard} has seats {:?}, expected {expected:?}",
            chunk.seats
        );
        let signers = expected.iter().filter(|(validator, _)| chunk.signers.contains(validator));
        let endorsed_seats: u32 = signers.map(|&(_, seats)| u32::from(seats)).sum();
        require!(
            report,
            P2,
            endorsed_seats >= quorum,
            "chunk {height} of shard {shard} has endorsed_seats {endorsed_seats} for {size:?}"
        );
    }
    size
}

impl Chain {
    pub fn check_seeds(&self, chain_id: Hash, genesis: &Genesis, report: &Report) {
        let mut requires_seed = genesis.version > 1;
        for (index, block) in self.blocks.iter().enumerate() {
            let (height, actual) =
                (block.height, block.seed.map(|seed| (seed, block.seed_bias_level)));
            let expected = match &self.blocks[..index] {
                [.., grandparent, parent] => derive_seed(grandparent, parent),
                _ => (height <= 2)
                    .then(|| (hash_seed_input(&[&chain_id.0, &height.to_le_bytes()]), 0)),
            };
            let is_valid =
                actual.map_or(!requires_seed, |actual| expected.is_none_or(|seed| seed == actual));
            require!(
                report,
                P2,
                is_valid,
                "block {height} has seed and bias level {actual:?}, expected {expected:?}"
            );
            requires_seed |= actual.is_some();
        }
    }

    /// Returns the execution height of `chunk`, which must be recent and above the shard's previous
    /// chunk.
    fn check_execution_height(
        &self,
        height: Height,
        chunk: &ChunkHeader,
        report: &Report,
    ) -> Height {
        let ChunkHeader { shard, delay_blocks, .. } = *chunk;
        let execution_height = height.saturating_sub(delay_blocks);
        let is_valid = delay_blocks <= MAX_INCLUSION_DELAY_BLOCKS
            && (execution_height..height)
                .all(|height| self.get_chunk_header(shard, height).is_none());
        require!(
            report,
            P2,
            is_valid,
            "chunk {height} of shard {shard} has delay_blocks {delay_blocks}"
        );
        execution_height
    }

    pub fn check_certificates(&self, epochs: &Epochs, report: &Report) {
        for &Block { height, epoch, .. } in &self.blocks {
            let expected = epochs.get_epoch(height);
            require!(
                report,
                P2,
                epoch == expected,
                "block {height} has epoch {epoch}, expected {expected}"
            );
        }
        let (mut sizes_by_level, mut seat_counts) =
            (BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new(), Vec::new());
        let chunks = self
            .blocks
            .par_iter()
            .flat_map_iter(|block| block.chunks.iter().map(move |chunk| (block.height, chunk)));
        let sizes = chunks.filter_map(|(height, chunk)| {
            let block = self.get_block(self.check_execution_height(height, chunk, report))?;
            let epoch = epochs.get_epoch(height);
            require!(
                report,
                P2,
                epoch == block.epoch,
                "chunk {height} of shard {} executed before epoch {epoch}",
                chunk.shard
            );
            let size = check_chunk(epochs.get_genesis(epoch), block, chunk, report);
            // Before version 5, all shards have the same sizes.
            let shard = block.version.has_regional_committees().then_some(chunk.shard);
            let key = (epoch, block.seed_bias_level, shard);
            block.seed.map(|_| (key, chunk.skipped_region.as_deref(), size))
        });
        for (key, region, size) in sizes.collect::<Vec<_>>() {
            sizes_by_level.entry(key).or_default().entry(region).or_default().insert(size);
            seat_counts.push(size.seat_count);
        }
        // Every size that a level has permitted once is open to an adversary at each such height.
        let fault_threshold = epochs.get_genesis(0).compute_fault_threshold();
        for ((epoch, bias_level, shard), sizes) in sizes_by_level {
            let genesis = epochs.get_genesis(epoch);
            let risks = sizes.iter().map(|(&region, sizes)| {
                let sizes = Vec::from_iter(sizes.iter().copied());
                match shard {
                    Some(shard) => {
                        genesis.compute_sequence_risk((shard, region), &sizes, fault_threshold)
                    }
                    None => genesis.compute_yearly_risk(&sizes, fault_threshold, 2),
                }
            });
            let risk = risks.sum::<f64>() / LEVEL_WEIGHT.powi(bias_level);
            require!(
                report,
                P2,
                risk <= MAX_YEARLY_RISK,
                "the yearly capture risk at bias level {bias_level} is {risk:e}, with {sizes:?}"
            );
        }
        report.add_coverage(format!("blocks: hashes and seeds of heights {:?}; committees, quorums and signers of {} chunks, without signatures", self.heights, seat_counts.len()));
        if let (Some(min), Some(max)) = (seat_counts.iter().min(), seat_counts.iter().max()) {
            report.add_coverage(format!("committees: seat_count {min} to {max}"));
        }
    }
}
