//! The finalized blocks: their links and the stalls of shards.

use std::ops::RangeInclusive;

use serde::Deserialize;

use crate::{
    CheckError, Report,
    history::History,
    network::Network,
    report::require,
    values::{BlockVersion, BlsSignature, Hash, Height},
};

const BLOCK_CONNECTION_COUNT: usize = 128;
const MAX_CREDIT_DELAY_BLOCKS: u64 = 10;
/// A shard is stalled while this number of consecutive blocks lack its chunk.
const STALL_BLOCKS: u64 = 4;

#[derive(Deserialize)]
pub struct ChunkHeader {
    pub shard: usize,
    pub hash: Hash,
    /// Number of blocks from the chunk's execution to its block.
    #[serde(default)]
    pub delay_blocks: u64,
    pub account_count: u64,
    pub transaction_count: usize,
    pub seat_count: u32,
    pub skipped_region: Option<String>,
    pub quorum: u32,
    pub seats: Vec<(u16, u16)>,
    pub signers: Vec<u16>,
}

#[derive(Deserialize)]
pub struct Block {
    pub height: Height,
    #[serde(default)]
    pub epoch: usize,
    #[serde(default, rename = "header")]
    pub version: BlockVersion,
    hash: Hash,
    parent_hash: Hash,
    timestamp_ms: u64,
    pub seed: Option<Hash>,
    pub seed_bias_level: i32,
    pub seed_reveal: Option<BlsSignature>,
    pub chunks: Vec<ChunkHeader>,
}

pub struct Chain {
    pub heights: RangeInclusive<Height>,
    pub blocks: Vec<Block>,
}

impl Chain {
    /// Consecutive blocks come from different nodes, so their links also compare the nodes.
    pub fn fetch(network: &Network, heights: RangeInclusive<Height>) -> Result<Self, CheckError> {
        let (mut blocks, list) = (Vec::new(), Vec::from_iter(heights.clone()));
        let add_block = |_, block| blocks.push(block);
        network.stream_heights(None, "/v1/blocks", &list, BLOCK_CONNECTION_COUNT, add_block)?;
        Ok(Self { heights, blocks })
    }

    pub fn get_block(&self, height: Height) -> Option<&Block> {
        self.blocks.get(height.checked_sub(*self.heights.start())? as usize)
    }

    pub fn get_timestamp_ms(&self, height: Height) -> Option<u64> {
        Some(self.get_block(height)?.timestamp_ms)
    }

    pub fn get_chunk_header(&self, shard: usize, height: Height) -> Option<&ChunkHeader> {
        let chunks = &self.get_block(height)?.chunks;
        chunks.binary_search_by_key(&shard, |chunk| chunk.shard).ok().map(|index| &chunks[index])
    }

    /// Returns the height at which the chunk of `shard` in the block at `height` executed.
    pub fn get_execution_height(&self, shard: usize, height: Height) -> Height {
        let header = self.get_chunk_header(shard, height);
        height.saturating_sub(header.map_or(0, |header| header.delay_blocks))
    }

    pub fn has_credit_overlay(&self, height: Height) -> bool {
        self.get_block(height).is_some_and(|block| block.version.has_credit_overlay())
    }

    /// Returns the first fetched version-5 block from `debit_height` on with a chunk of `destination`.
    pub fn find_counting_height(&self, destination: usize, debit_height: Height) -> Option<Height> {
        let first_index = self.blocks.partition_point(|block| {
            block.height < debit_height || !block.version.has_credit_overlay()
        });
        let mut heights = self.blocks[first_index..].iter().map(|block| block.height);
        heights.find(|&height| self.get_chunk_header(destination, height).is_some())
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

    /// Returns the last permitted height of a credit. A stall of `destination` restarts the count, and
    /// so does each later height that `has_progress`, by applying credits that are at least as old.
    pub fn get_credit_deadline(
        &self,
        destination: usize,
        debit_height: Height,
        has_progress: impl Fn(Height) -> bool,
    ) -> Height {
        let mut deadline = debit_height + MAX_CREDIT_DELAY_BLOCKS;
        let (mut height, mut has_stalled) = (debit_height, false);
        while height <= deadline {
            if self.is_stalled(destination, height) || (has_stalled && has_progress(height)) {
                (deadline, has_stalled) = (height + MAX_CREDIT_DELAY_BLOCKS, true);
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
}
