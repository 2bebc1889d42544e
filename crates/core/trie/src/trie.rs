//! The complete trie, with one flat array per level.

use basalt_types::Hash;

use crate::hash_nodes;

/// Number of children hashed per step of construction, so that the buffers stay in the L1 cache.
const CONSTRUCTION_STEP: usize = 512;

/// Every node of a trie.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trie {
    levels: Vec<Vec<Hash>>,
}

/// The nodes that change when leaves are replaced or appended. See [`crate::compute_update`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrieUpdate {
    pub(crate) root: Hash,
    pub(crate) levels: Vec<Vec<(u32, Hash)>>,
}

impl TrieUpdate {
    /// The root after the update.
    pub fn root(&self) -> Hash {
        self.root
    }

    fn find_node(&self, level: usize, index: u32) -> Option<&Hash> {
        let nodes = self.levels.get(level)?;
        Some(&nodes[nodes.binary_search_by_key(&index, |&(index, _)| index).ok()?].1)
    }
}

fn build_parent_level(level: &[Hash]) -> Vec<Hash> {
    let mut parents = Vec::with_capacity(level.len().div_ceil(2));
    let (mut children, mut hashes) = (Vec::new(), Vec::new());
    for nodes in level.chunks(CONSTRUCTION_STEP) {
        children.clear();
        children.extend(nodes.iter().map(|node| node.0));
        children.resize(nodes.len().next_multiple_of(2), [0; 32]);
        hash_nodes(children.as_flattened().as_chunks().0, &mut hashes);
        parents.extend(hashes.iter().copied().map(Hash));
    }
    parents
}

impl Trie {
    /// Builds the trie over `leaves`.
    pub fn from_leaves(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(build_parent_level(level));
        }
        Self { levels }
    }

    /// The root, or the zero hash if the trie is empty.
    pub fn root(&self) -> Hash {
        self.get_level(usize::MAX).first().copied().unwrap_or_default()
    }

    /// Number of leaves.
    pub fn leaf_count(&self) -> u32 {
        self.levels[0].len() as u32
    }

    /// Returns the nodes at `level`, where 0 is the leaves. Levels above the root return the root.
    pub fn get_level(&self, level: usize) -> &[Hash] {
        &self.levels[level.min(self.levels.len() - 1)]
    }

    /// Returns the proof for the leaves at `sorted_indexes`.
    ///
    /// # Panics
    /// If `sorted_indexes` is not strictly ascending or has an index outside the trie.
    pub fn prove(&self, sorted_indexes: &[u32]) -> Vec<Hash> {
        let mut proof = Vec::with_capacity(sorted_indexes.len() * self.levels.len() / 2);
        self.visit_proof(sorted_indexes, |hash| proof.push(*hash));
        proof
    }

    /// Like [`Self::prove`], but passes each hash of the proof to `visit_hash`.
    pub fn visit_proof(&self, sorted_indexes: &[u32], mut visit_hash: impl FnMut(&Hash)) {
        crate::proof::validate_indexes(self.leaf_count(), sorted_indexes)
            .expect("sorted_indexes must be ascending leaf indexes");
        // Listing the siblings before reading them lets the CPU overlap their cache misses.
        let mut siblings = Vec::with_capacity(sorted_indexes.len());
        let mut indexes = sorted_indexes.to_vec();
        for level in &self.levels {
            let (mut position, mut parent_count) = (0, 0);
            while let Some(&index) = indexes.get(position) {
                position += 1;
                if indexes.get(position) == Some(&(index ^ 1)) {
                    position += 1;
                } else if let Some(sibling) = level.get(index as usize ^ 1) {
                    siblings.push(sibling);
                }
                indexes[parent_count] = index / 2;
                parent_count += 1;
            }
            indexes.truncate(parent_count);
            siblings.drain(..).for_each(&mut visit_hash);
        }
    }

    /// Visits the hashes that the proof of all `sorted_leaves` has, and the proof of the unmarked ones
    /// lacks, in proof order. Each leaf is an index and a mark. Nodes of `update` replace this trie's.
    /// It visits only the lowest `level_count` levels.
    pub fn visit_added_proof(
        &self,
        update: Option<&TrieUpdate>,
        sorted_leaves: Vec<(u32, bool)>,
        level_count: usize,
        mut visit_hash: impl FnMut(&Hash),
    ) {
        let mut nodes = sorted_leaves;
        // Appended leaves can add levels.
        for level in
            0..update.map_or(self.levels.len(), |update| update.levels.len()).min(level_count)
        {
            let hashes = self.levels.get(level).map_or(&[][..], Vec::as_slice);
            let pairs = || nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2);
            let siblings = Vec::from_iter(pairs().filter_map(|pair| {
                let &[(index, true)] = pair else { return None };
                let updated = update.and_then(|update| update.find_node(level, index ^ 1));
                updated.or(hashes.get(index as usize ^ 1))
            }));
            siblings.into_iter().for_each(&mut visit_hash);
            let find_parent =
                |pair: &[(u32, bool)]| (pair[0].0 / 2, pair.iter().all(|node| node.1));
            nodes = pairs().map(find_parent).collect();
        }
    }

    /// Writes `update`, which must have been computed from a proof of this trie's current root.
    pub fn apply_update(&mut self, update: &TrieUpdate) {
        self.levels.resize(update.levels.len(), Vec::new());
        for (level, nodes) in self.levels.iter_mut().zip(&update.levels) {
            for &(index, hash) in nodes {
                if index as usize == level.len() {
                    level.push(hash);
                } else {
                    level[index as usize] = hash;
                }
            }
        }
    }
}
