//! Paths in the trie behind `history_root`, from stored blocks alone.
//!
//! A block has its own leaf and that leaf's left siblings. It therefore yields every node whose last
//! leaf is its own, so a path needs only later blocks, which pruning never removes first.

use basalt_runtime::{build_block_history, hash_history_nodes};
use basalt_trie::Trie;
use basalt_types::{Block, BlockHistory, ChunkHistory, Hash, Height, ShardId};

/// The part of a block that proofs of history need.
pub struct BlockDigest {
    /// The block's leaf.
    pub history: BlockHistory,
    /// Indexed by shard.
    chunks: Vec<Option<ChunkHistory>>,
    /// The left siblings of the leaf, highest first.
    peaks: Vec<Hash>,
}

/// A hash of a multiproof, and the block that yields it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PathNode {
    /// Height of that block.
    pub height: Height,
    level: u32,
    /// Whether it is the left sibling of the block's ancestor at `level`, and not that ancestor.
    is_left_sibling: bool,
}

impl BlockDigest {
    /// Extracts the digest of `block`.
    pub fn new(shard_count: u16, block: &Block) -> Self {
        let find_chunk = |shard| ChunkHistory::from_chunk(block.body.find_chunk(ShardId(shard))?);
        Self {
            history: build_block_history(shard_count, block),
            chunks: (0..shard_count).map(find_chunk).collect(),
            peaks: block.body.history_peaks.clone(),
        }
    }

    /// Returns the chunk of `shard`, unless the block has none.
    pub fn find_chunk(&self, shard: ShardId) -> Option<ChunkHistory> {
        self.chunks[shard.as_index()]
    }

    /// Returns the path from the chunk of `shard` to `chunks_root`.
    pub fn prove_chunk(&self, shard: ShardId) -> Vec<Hash> {
        let hash_chunk = |chunk: &Option<_>| chunk.as_ref().map(ChunkHistory::compute_hash);
        let leaves = self.chunks.iter().map(|chunk| hash_chunk(chunk).unwrap_or_default());
        Trie::from_leaves(leaves.collect()).prove(&[shard.0.into()])
    }

    /// Returns the hash of `node`, whose height must be this block's, in the history from `first_height`.
    pub fn compute_node(&self, first_height: Height, node: PathNode) -> Hash {
        let leaf_index = self.history.height.count_blocks_since(first_height);
        let mut peaks = self.peaks.iter().rev().copied();
        let mut take_peak = || peaks.next().expect("a block has one peak for each set bit");
        let ancestor = (0..node.level).fold(self.history.compute_hash(), |hash, level| {
            match leaf_index >> level & 1 {
                1 => hash_history_nodes(take_peak(), hash),
                _ => hash_history_nodes(hash, Hash::default()),
            }
        });
        if node.is_left_sibling { take_peak() } else { ancestor }
    }
}

/// Lists the multiproof of the blocks at `sorted_heights` in the history from `first_height` through
/// `anchor_height`. No node needs a block below the first of `sorted_heights`.
pub fn list_path_nodes(
    first_height: Height,
    anchor_height: Height,
    sorted_heights: impl IntoIterator<Item = Height>,
) -> Vec<PathNode> {
    let last_index = anchor_height.count_blocks_since(first_height);
    let get_index = |height: Height| height.count_blocks_since(first_height);
    // One leaf for each known node of the level.
    let mut leaves = Vec::from_iter(sorted_heights.into_iter().map(get_index));
    let mut nodes = Vec::new();
    for level in 0..u64::BITS - last_index.leading_zeros() {
        for siblings in leaves.chunk_by(|left, right| left >> level >> 1 == right >> level >> 1) {
            let &[leaf] = siblings else { continue };
            let (index, is_left_sibling) = (leaf >> level, leaf >> level & 1 == 1);
            if is_left_sibling || index < last_index >> level {
                let source =
                    if is_left_sibling { leaf } else { last_index.min(((index + 2) << level) - 1) };
                nodes.push(PathNode {
                    height: first_height.saturating_add(source),
                    level,
                    is_left_sibling,
                });
            }
        }
        leaves.dedup_by_key(|leaf| *leaf >> level >> 1);
    }
    nodes
}

#[cfg(test)]
mod tests {
    use basalt_runtime::HistoryFrontier;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn builds_the_multiproof_of_the_complete_trie_without_earlier_blocks() {
        let (first_height, mut rng) = (Height(7), StdRng::seed_from_u64(1));
        let (mut frontier, mut digests) = (HistoryFrontier::new(first_height), Vec::new());
        for leaf_count in 1..=140_u32 {
            let height = first_height.saturating_add(frontier.leaf_count());
            let history = BlockHistory { height, timestamp_ms: 0, chunks_root: Hash::default() };
            let peaks = frontier.peaks().to_vec();
            digests.push(BlockDigest { history, chunks: Vec::new(), peaks });
            frontier.push_leaf(history.compute_hash());
            let trie =
                Trie::from_leaves(digests.iter().map(|one| one.history.compute_hash()).collect());
            for selected_count in [1, 1, 2, 3, 8, 60] {
                let draw_index = |_| rng.random_range(0..leaf_count);
                let mut indexes = Vec::from_iter((0..selected_count).map(draw_index));
                indexes.sort_unstable();
                indexes.dedup();
                let heights = indexes.iter().map(|&index| digests[index as usize].history.height);
                let nodes = list_path_nodes(first_height, height, heights).into_iter();
                let path = Vec::from_iter(nodes.map(|node| {
                    let index = node.height.count_blocks_since(first_height) as usize;
                    assert!(index >= indexes[0] as usize, "node={node:?} indexes={indexes:?}");
                    digests[index].compute_node(first_height, node)
                }));
                assert_eq!(path, trie.prove(&indexes), "leaf_count={leaf_count} {indexes:?}");
            }
        }
    }
}
