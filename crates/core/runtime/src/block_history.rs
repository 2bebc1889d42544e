//! The append-only trie behind `history_root`. See [`BlockHistory`] for its leaves.

use basalt_trie::{NODE_KEY, Trie};
use basalt_types::{
    Block, BlockBody, BlockHistory, ChunkHistory, Hash, Height, compute_history_root,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Builds the trie whose root is the `chunks_root` of the block with `body`.
pub fn build_chunks_trie(shard_count: u16, body: &BlockBody) -> Trie {
    let mut leaves = vec![Hash::default(); shard_count.into()];
    for chunk in &body.chunks {
        if let (Some(leaf), Some(history)) =
            (leaves.get_mut(chunk.header.shard.as_index()), ChunkHistory::from_chunk(chunk))
        {
            *leaf = history.compute_hash();
        }
    }
    Trie::from_leaves(leaves)
}

/// Returns the history leaf of `block`.
pub fn build_block_history(shard_count: u16, Block { header, body }: &Block) -> BlockHistory {
    let chunks_root = build_chunks_trie(shard_count, body).root();
    BlockHistory { height: header.height, timestamp_ms: header.timestamp_ms, chunks_root }
}

/// Returns the parent of the nodes `left` and `right`.
pub fn hash_history_nodes(left: Hash, right: Hash) -> Hash {
    Hash(blake3::keyed_hash(&NODE_KEY, [left.0, right.0].as_flattened()).into())
}

/// The roots of the largest complete subtrees of the history, from which its root follows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryFrontier {
    first_height: Height,
    leaf_count: u64,
    /// One for each set bit of `leaf_count`, highest first.
    peaks: Vec<Hash>,
}

impl HistoryFrontier {
    /// Returns the history before the block at `first_height`, which has its first leaf.
    pub fn new(first_height: Height) -> Self {
        Self { first_height, leaf_count: 0, peaks: Vec::new() }
    }

    /// Returns the history before the block at `next_height`, whose `history_peaks` are `peaks`, unless
    /// their number is wrong.
    pub fn from_peaks(first_height: Height, next_height: Height, peaks: Vec<Hash>) -> Option<Self> {
        let leaf_count = next_height.0.checked_sub(first_height.0)?;
        let is_valid = peaks.len() == leaf_count.count_ones() as usize;
        is_valid.then_some(Self { first_height, leaf_count, peaks })
    }

    /// Height of the block with the first leaf.
    pub fn first_height(&self) -> Height {
        self.first_height
    }

    /// Number of blocks in the history.
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// The left siblings on the path of the next leaf, highest first.
    pub fn peaks(&self) -> &[Hash] {
        &self.peaks
    }

    /// Appends the leaf of the next block.
    pub fn push_leaf(&mut self, leaf: Hash) {
        let first_merged = self.peaks.len() - self.leaf_count.trailing_ones() as usize;
        let merged = self.peaks.drain(first_merged..);
        let peak = merged.rfold(leaf, |right, left| hash_history_nodes(left, right));
        self.peaks.push(peak);
        self.leaf_count += 1;
    }

    /// Returns the `history_root` of the block with the last leaf.
    pub fn compute_root(&self) -> Hash {
        let mut peaks = self.peaks.iter().rev().copied();
        let mut node = peaks.next().unwrap_or_default();
        let last_index = self.leaf_count.saturating_sub(1);
        for level in self.leaf_count.trailing_zeros()..u64::BITS - last_index.leading_zeros() {
            node = match (last_index >> level & 1 == 1).then(|| peaks.next()).flatten() {
                Some(left) => hash_history_nodes(left, node),
                None => hash_history_nodes(node, Hash::default()),
            };
        }
        compute_history_root(self.first_height, node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn yields_the_root_of_the_complete_trie_after_each_leaf() {
        let (mut frontier, mut leaves) = (HistoryFrontier::new(Height(9)), Vec::new());
        for index in 0..=130_u8 {
            frontier.push_leaf(*leaves.push_mut(Hash([index + 1; 32])));
            let trie_root = Trie::from_leaves(leaves.clone()).root();
            assert_eq!(frontier.compute_root(), compute_history_root(Height(9), trie_root));
            let (next_height, peaks) = (Height(10 + u64::from(index)), frontier.peaks().to_vec());
            let restored = HistoryFrontier::from_peaks(Height(9), next_height, peaks);
            assert_eq!(restored.as_ref(), Some(&frontier), "index={index}");
        }
        assert_eq!(HistoryFrontier::from_peaks(Height(9), Height(10), Vec::new()), None);
    }
}
