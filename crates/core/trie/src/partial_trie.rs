//! The part of a trie that one proof reveals, from which a second proof can omit hashes.

use basalt_types::Hash;

use crate::ProofError;
use crate::proof::evaluate_proof;

/// The index of an inner node and the hashes of its children.
type ChildPair = (u32, [[u8; 32]; 2]);

/// The children of every ancestor of some leaves. The default value has no leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartialTrie {
    /// Indexed by the level of the children. Each list is in index order.
    levels: Vec<Vec<ChildPair>>,
}

impl PartialTrie {
    /// Like [`crate::compute_root_from_bytes`], but also returns the nodes that it has seen.
    pub fn from_proof(
        leaf_count: u32,
        sorted_leaves: &[(u32, Hash)],
        proof: &[[u8; 32]],
    ) -> Result<(Hash, Self), ProofError> {
        let (mut levels, mut siblings, mut level_width) = (Vec::new(), proof.iter(), leaf_count);
        let record_level = |indexes: &[u32], hashes: &[[u8; 32]]| {
            let (mut pairs, mut position) = (Vec::with_capacity(indexes.len()), 0);
            while let Some(&index) = indexes.get(position) {
                let mut children = [hashes[position]; 2];
                position += 1;
                if indexes.get(position) == Some(&(index ^ 1)) {
                    children[1] = hashes[position];
                    position += 1;
                } else if index ^ 1 < level_width {
                    // The evaluation fails if the proof is too short.
                    children[!index as usize & 1] = siblings.next().copied().unwrap_or_default();
                }
                pairs.push((index / 2, children));
            }
            levels.push(pairs);
            level_width = level_width.div_ceil(2);
        };
        let root = evaluate_proof(leaf_count, sorted_leaves, proof, |bytes| bytes, record_level)?;
        Ok((root, Self { levels }))
    }

    /// Returns the proof of the leaves at `sorted_indexes`, in the same trie of `leaf_count` leaves.
    /// `read_node` supplies, in proof order, each hash that is not held, given its level and index.
    pub fn complete_proof<Error>(
        &self,
        leaf_count: u32,
        mut sorted_indexes: Vec<u32>,
        mut read_node: impl FnMut(usize, u32) -> Result<[u8; 32], Error>,
    ) -> Result<Vec<[u8; 32]>, Error> {
        let (mut proof, mut level, mut level_width) = (Vec::new(), 0, leaf_count);
        while level_width > 1 {
            let mut pairs = self.levels.get(level).into_iter().flatten().peekable();
            for nodes in sorted_indexes.chunk_by(|left, right| left / 2 == right / 2) {
                let sibling = nodes[0] ^ 1;
                if nodes.len() == 2 || sibling >= level_width {
                    continue;
                }
                while pairs.next_if(|(parent, _)| *parent < sibling / 2).is_some() {}
                proof.push(match pairs.next_if(|(parent, _)| *parent == sibling / 2) {
                    Some((_, children)) => children[sibling as usize & 1],
                    None => read_node(level, sibling)?,
                });
            }
            sorted_indexes.iter_mut().for_each(|index| *index /= 2);
            sorted_indexes.dedup();
            (level, level_width) = (level + 1, level_width.div_ceil(2));
        }
        Ok(proof)
    }
}
