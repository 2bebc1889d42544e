//! The finalized blocks: their links, their certificates and the stalls of shards.

use std::{collections::BTreeMap, ops::RangeInclusive};

use rayon::prelude::*;
use serde::Deserialize;

use crate::{
    CheckError, Report,
    history::History,
    network::{CommitteeSize, Genesis, Network},
    report::require,
    values::{Hash, Height},
};

const MAX_CREDIT_DELAY_BLOCKS: u64 = 10;
/// A shard is stalled while this number of consecutive blocks lack its chunk.
const STALL_BLOCKS: u64 = 4;
/// An endorser count is a violation if it can hold a quorum with at most this probability.
const MAX_FALSE_ALARM_PROBABILITY: f64 = 1e-12;
/// In a larger committee, a seat stands for `1 / TOTAL_STAKE_SEATS` of the stake.
const MAX_INDEPENDENT_SEATS: u32 = 4096;
const TOTAL_STAKE_SEATS: u128 = 20_000;

#[derive(Deserialize)]
pub struct ChunkHeader {
    pub shard: usize,
    pub hash: Hash,
    pub account_count: u64,
    pub transaction_count: usize,
    seat_count: u32,
    endorser_count: u32,
}

#[derive(Deserialize)]
struct Block {
    height: Height,
    hash: Hash,
    parent_hash: Hash,
    chunks: Vec<ChunkHeader>,
}

pub struct Chain {
    pub heights: RangeInclusive<Height>,
    blocks: Vec<Block>,
}

impl Chain {
    /// Consecutive blocks come from different nodes, so their links also compare the nodes.
    pub fn fetch(network: &Network, heights: RangeInclusive<Height>) -> Result<Self, CheckError> {
        let fetch_block =
            |height| network.fetch_with_failover(None, height, &format!("/v1/blocks/{height}"));
        let blocks = heights.clone().into_par_iter().map(fetch_block).collect::<Result<_, _>>()?;
        Ok(Self { heights, blocks })
    }

    fn get_block(&self, height: Height) -> Option<&Block> {
        self.blocks.get(height.checked_sub(*self.heights.start())? as usize)
    }

    pub fn get_chunk_header(&self, shard: usize, height: Height) -> Option<&ChunkHeader> {
        let chunks = &self.get_block(height)?.chunks;
        chunks.binary_search_by_key(&shard, |chunk| chunk.shard).ok().map(|index| &chunks[index])
    }

    /// Returns the number of accounts in `shard` after the last fetched chunk below `height`.
    pub fn get_account_count_before(&self, shard: usize, height: Height) -> Option<u64> {
        let mut heights = (*self.heights.start()..height).rev();
        heights.find_map(|height| Some(self.get_chunk_header(shard, height)?.account_count))
    }

    fn is_stalled(&self, shard: usize, height: Height) -> bool {
        (STALL_BLOCKS..=*self.heights.end()).contains(&height)
            && (0..STALL_BLOCKS).all(|age| self.get_chunk_header(shard, height - age).is_none())
    }

    /// Returns the last permitted height of a credit. A stall of `destination` restarts the count.
    pub fn get_credit_deadline(&self, destination: usize, debit_height: Height) -> Height {
        let mut deadline = debit_height + MAX_CREDIT_DELAY_BLOCKS;
        let mut height = debit_height;
        while height <= deadline {
            if self.is_stalled(destination, height) {
                deadline = height + MAX_CREDIT_DELAY_BLOCKS;
            }
            height += 1;
        }
        deadline
    }

    pub fn check_hashes(&self, chain_id: Hash, history: &History, report: &Report) {
        let mut parent_hash = (*self.heights.start() == 1).then_some(chain_id);
        for (block, height) in self.blocks.iter().zip(self.heights.clone()) {
            let is_linked =
                block.height == height && parent_hash.is_none_or(|hash| hash == block.parent_hash);
            require!(report, P1, is_linked, "block {height} does not follow {parent_hash:?}");
            let (hash, reported) = (block.hash, history.block_hashes.get(&height));
            require!(
                report,
                P1,
                reported.is_none_or(|reported| *reported == hash),
                "block {height} was reported as {reported:?}, but the chain has {hash:?}"
            );
            parent_hash = Some(hash);
        }
    }

    pub fn check_certificates(&self, genesis: &Genesis, report: &Report) {
        let mut stakes: Vec<_> =
            genesis.validators.iter().map(|validator| validator.stake).collect();
        stakes.sort_unstable();
        let mut permitted_counts = Vec::new();
        for &size @ CommitteeSize { seat_count, quorum } in &genesis.committee_sizes {
            require!(
                report,
                P2,
                u64::from(quorum) * 3 > u64::from(seat_count) * 2,
                "quorum {quorum} does not exceed 2/3 of seat_count {seat_count}"
            );
            let min_count = match seat_count {
                ..=MAX_INDEPENDENT_SEATS => compute_min_endorser_count(&stakes, size),
                _ => count_largest_holders(&stakes, quorum),
            };
            permitted_counts.push(min_count..=seat_count);
        }
        let mut chunk_counts = BTreeMap::new();
        for Block { height, chunks, .. } in &self.blocks {
            for ChunkHeader { shard, seat_count, endorser_count, .. } in chunks {
                *chunk_counts.entry(seat_count).or_insert(0) += 1;
                let expected = permitted_counts.iter().find(|counts| counts.end() == seat_count);
                require!(
                    report,
                    P2,
                    expected.is_some_and(|counts| counts.contains(endorser_count)),
                    "chunk {height} of shard {shard} has {endorser_count} endorsers for {seat_count} seats, expected {expected:?}"
                );
            }
        }
        let chunk_count: usize = chunk_counts.values().sum();
        report.add_coverage(format!("blocks: hashes of heights {:?}; seat and endorser counts of {chunk_count} chunks, without signatures", self.heights));
        report.add_coverage(format!("chunks by seat_count: {chunk_counts:?}"));
    }
}

/// Returns the fewest validators whose stake is worth `seat_count` seats.
fn count_largest_holders(ascending_stakes: &[u64], seat_count: u32) -> u32 {
    let stakes = ascending_stakes.iter().rev().map(|&stake| u128::from(stake));
    let required = stakes.clone().sum::<u128>() * u128::from(seat_count);
    let mut held = 0;
    let is_insufficient = |stake: &u128| {
        held += TOTAL_STAKE_SEATS * stake;
        held < required
    };
    stakes.take_while(is_insufficient).count() as u32 + 1
}

/// The API shows the number of endorsers but not their seats. This returns the fewest validators
/// that can plausibly hold a quorum: a Chernoff bound for the largest stakes, times the number of
/// sets of that size.
fn compute_min_endorser_count(ascending_stakes: &[u64], size: CommitteeSize) -> u32 {
    // The draw excludes the shard's replicas only if they hold at most an eighth of the stake.
    let eligible_stake =
        ascending_stakes.iter().map(|&stake| stake as f64).sum::<f64>() * 7.0 / 8.0;
    let quorum_share = f64::from(size.quorum) / f64::from(size.seat_count);
    let compute_term =
        |share: f64, mean: f64| if share > 0.0 { share * (share / mean).ln() } else { 0.0 };
    let (mut stake_share, mut log_set_count) = (0.0, 0.0);
    for (&stake, count) in ascending_stakes.iter().rev().zip(1..) {
        stake_share += stake as f64 / eligible_stake;
        log_set_count += ((ascending_stakes.len() + 1 - count) as f64 / count as f64).ln();
        let divergence = compute_term(quorum_share, stake_share)
            + compute_term(1.0 - quorum_share, 1.0 - stake_share);
        let log_probability = log_set_count - f64::from(size.seat_count) * divergence;
        if stake_share >= quorum_share || log_probability > MAX_FALSE_ALARM_PROBABILITY.ln() {
            return count as u32;
        }
    }
    size.quorum
}
