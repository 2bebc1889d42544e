//! Evaluation and sizing of multiproofs.

use basalt_types::Hash;

use crate::hashing::{GROUP_SIZE, write_node_hashes};
use crate::{TrieUpdate, hash_nodes};

/// The base-2 logarithm of the number of bits in a bitmap word.
const WORD_SHIFT: u32 = u64::BITS.ilog2();

/// A proof whose shape does not match its leaves.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ProofError {
    #[error("a proof must cover at least one leaf")]
    NoLeaves,
    #[error("leaf indexes must be strictly ascending")]
    UnsortedIndexes,
    #[error("leaf index {index} must be below leaf_count {leaf_count}")]
    IndexOutOfRange { index: u32, leaf_count: u32 },
    #[error("the proof has {hash_count} hashes, expected more")]
    MissingHashes { hash_count: usize },
    #[error("the proof has {hash_count} hashes, expected {expected_count}")]
    SurplusHashes { hash_count: usize, expected_count: usize },
}

pub(crate) fn validate_indexes(leaf_count: u32, indexes: &[u32]) -> Result<(), ProofError> {
    if !indexes.is_sorted_by(|left, right| left < right) {
        return Err(ProofError::UnsortedIndexes);
    }
    match indexes.last() {
        Some(&index) if index >= leaf_count => {
            Err(ProofError::IndexOutOfRange { index, leaf_count })
        }
        _ => Ok(()),
    }
}

/// Returns the root implied by `sorted_leaves` and `proof` in a trie of `leaf_count` leaves.
/// The caller compares it with a trusted root.
pub fn compute_root(
    leaf_count: u32,
    sorted_leaves: &[(u32, Hash)],
    proof: &[Hash],
) -> Result<Hash, ProofError> {
    evaluate_proof(leaf_count, sorted_leaves, proof, |hash| &hash.0, |_, _| {})
}

/// Like [`compute_root`], for a `proof` that is borrowed from an encoded message.
pub fn compute_root_from_bytes(
    leaf_count: u32,
    sorted_leaves: &[(u32, Hash)],
    proof: &[[u8; 32]],
) -> Result<Hash, ProofError> {
    evaluate_proof(leaf_count, sorted_leaves, proof, |bytes| bytes, |_, _| {})
}

/// Like [`compute_root`], but also returns every computed node, for [`crate::Trie::apply_update`].
///
/// A proof remains valid when its leaves change. If it covers the last leaf, it also remains valid
/// when new leaves are appended to `sorted_leaves` and counted in `leaf_count`.
pub fn compute_update(
    leaf_count: u32,
    sorted_leaves: &[(u32, Hash)],
    proof: &[Hash],
) -> Result<TrieUpdate, ProofError> {
    let mut levels = Vec::new();
    let root = evaluate_proof(
        leaf_count,
        sorted_leaves,
        proof,
        |hash| &hash.0,
        |indexes, hashes| {
            levels.push(indexes.iter().copied().zip(hashes.iter().copied().map(Hash)).collect());
        },
    )?;
    Ok(TrieUpdate { root, levels })
}

fn evaluate_proof<Sibling>(
    leaf_count: u32,
    sorted_leaves: &[(u32, Hash)],
    proof: &[Sibling],
    get_bytes: impl Fn(&Sibling) -> &[u8; 32],
    mut visit_level: impl FnMut(&[u32], &[[u8; 32]]),
) -> Result<Hash, ProofError> {
    if sorted_leaves.is_empty() {
        return Err(ProofError::NoLeaves);
    }
    let (mut indexes, mut hashes): (Vec<u32>, Vec<[u8; 32]>) =
        sorted_leaves.iter().map(|(index, hash)| (*index, hash.0)).unzip();
    validate_indexes(leaf_count, &indexes)?;
    visit_level(&indexes, &hashes);

    let (hash_count, mut expected_count) = (proof.len(), 0);
    let mut group = PairGroup([[[0; 32]; 2]; GROUP_SIZE]);
    let mut level_width = leaf_count;
    while level_width > 1 {
        let siblings = &proof[expected_count..];
        let get_sibling = |position| siblings.get(position).map_or(&[0; 32], &get_bytes);
        expected_count +=
            hash_level(&mut indexes, &mut hashes, level_width, get_sibling, &mut group);
        if expected_count > hash_count {
            return Err(ProofError::MissingHashes { hash_count });
        }
        visit_level(&indexes, &hashes);
        level_width = level_width.div_ceil(2);
    }
    if expected_count < hash_count {
        return Err(ProofError::SurplusHashes { hash_count, expected_count });
    }
    Ok(Hash(hashes[0]))
}

/// The children of as many nodes as are hashed together, one pair per cache line.
#[repr(align(64))]
struct PairGroup([[[u8; 32]; 2]; GROUP_SIZE]);

/// Replaces the nodes in `indexes` and `hashes` with their parents. Returns the number of siblings
/// that this requires.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn hash_level<'a, GetSibling: Fn(usize) -> &'a [u8; 32]>(
    indexes: &mut Vec<u32>,
    hashes: &mut Vec<[u8; 32]>,
    level_width: u32,
    get_sibling: GetSibling,
    group: &mut PairGroup,
) -> usize {
    let node_count = indexes.len();
    let (level_indexes, level_hashes) = (&mut indexes[..], &mut hashes[..node_count]);
    let lacks_last_sibling = level_indexes[node_count - 1] ^ 1 == level_width;
    let (mut position, mut parent_count, mut previous_parent) = (0, 0_usize, u32::MAX);
    while position < node_count {
        let group_start = parent_count;
        // This loop has no branch on the indexes, which are unpredictable. The first node of a pair
        // always copies a sibling, which a second node overwrites. No counter exceeds `node_count`.
        while let Some(&index) = level_indexes.get(position) {
            let (parent, side) = (index / 2, index as usize & 1);
            let is_first = usize::from(parent != previous_parent);
            let parent_position = parent_count.wrapping_add(is_first).wrapping_sub(1);
            let Some(pair) = group.0.get_mut(parent_position.wrapping_sub(group_start)) else {
                break;
            };
            pair[side ^ is_first] = *get_sibling((parent_count << 1).wrapping_sub(position));
            pair[side] = level_hashes[position];
            (level_indexes[parent_position], previous_parent) = (parent, parent);
            (position, parent_count) = (position + 1, parent_position + 1);
        }
        let pairs = &mut group.0[..parent_count - group_start];
        if lacks_last_sibling && position == node_count {
            pairs[pairs.len() - 1][1] = [0; 32];
        }
        let children = pairs.as_flattened().as_flattened().as_chunks().0;
        write_node_hashes(children, &mut level_hashes[group_start..parent_count]);
    }
    indexes.truncate(parent_count);
    hashes.truncate(parent_count);
    2 * parent_count - node_count - usize::from(lacks_last_sibling)
}

/// Returns the root that each of `leaves` implies at `index` in its own trie of `leaf_count` leaves.
/// This is [`compute_root`] for many single paths, with one path per SIMD lane.
///
/// # Panics
/// Unless `paths` has one proof of [`count_path_hashes`] hashes for each leaf.
pub fn compute_path_roots(
    leaf_count: u32,
    index: u32,
    leaves: &[Hash],
    paths: &[&[[u8; 32]]],
) -> Vec<Hash> {
    let hash_count = count_path_hashes(leaf_count, index);
    let is_valid = paths.len() == leaves.len() && paths.iter().all(|path| path.len() == hash_count);
    assert!(is_valid, "paths must have {hash_count} hashes for each leaf");
    let mut nodes = Vec::from_iter(leaves.iter().map(|leaf| leaf.0));
    let mut pairs = vec![[[0; 32]; 2]; leaves.len()];
    let mut position = 0;
    for level in 0..compute_depth(leaf_count) {
        let (side, has_sibling) =
            ((index >> level) as usize & 1, has_sibling(leaf_count, index, level));
        for ((pair, node), path) in pairs.iter_mut().zip(&nodes).zip(paths) {
            pair[side] = *node;
            pair[side ^ 1] = if has_sibling { path[position] } else { [0; 32] };
        }
        position += usize::from(has_sibling);
        hash_nodes(pairs.as_flattened().as_flattened().as_chunks().0, &mut nodes);
    }
    nodes.into_iter().map(Hash).collect()
}

/// Returns whether the ancestor at `level` of the leaf at `index` has a sibling.
fn has_sibling(leaf_count: u32, index: u32, level: u32) -> bool {
    ((index >> level) ^ 1) << level < leaf_count
}

fn compute_depth(leaf_count: u32) -> u32 {
    u64::from(leaf_count).next_power_of_two().ilog2()
}

/// Returns the length of the proof for the single leaf at `index`.
pub fn count_path_hashes(leaf_count: u32, index: u32) -> usize {
    (0..compute_depth(leaf_count)).filter(|&level| has_sibling(leaf_count, index, level)).count()
}

/// Returns the length of the proof for the leaves from `first_index` through `last_index`.
pub fn count_range_hashes(leaf_count: u32, first_index: u32, last_index: u32) -> usize {
    let count_siblings = |level| {
        let has_right =
            (last_index >> level) & 1 == 0 && has_sibling(leaf_count, last_index, level);
        ((first_index >> level) & 1) as usize + usize::from(has_right)
    };
    (0..compute_depth(leaf_count)).map(count_siblings).sum()
}

/// Returns an upper bound on the length of a proof for at most `proved_count` leaves.
pub fn count_max_proof_hashes(leaf_count: u32, proved_count: usize) -> usize {
    // Each computed inner node consumes at most one hash of the proof.
    (0..compute_depth(leaf_count)).map(|depth| proved_count.min(1 << depth)).sum()
}

/// Tracks an upper bound on the length of a proof while leaves are added in any order. The bound
/// exceeds the length only by the absent siblings at the right edge: at most one per level.
#[derive(Clone, Debug)]
pub struct ProofSizeCounter {
    depth: u32,
    /// The first bitmap has a bit for each leaf. Each later one has a bit for each word of its
    /// predecessor, which is set if that word is nonzero.
    bitmaps: Vec<Vec<u64>>,
    hash_count: usize,
}

impl ProofSizeCounter {
    /// Creates a counter for an empty set of leaves in a trie of `leaf_count` leaves.
    pub fn new(leaf_count: u32) -> Self {
        let depth = compute_depth(leaf_count);
        let word_counts = (1..=depth / WORD_SHIFT + 1)
            .map(|level| (u64::from(leaf_count) >> (level * WORD_SHIFT)) as usize + 1);
        Self { depth, bitmaps: word_counts.map(|count| vec![0; count]).collect(), hash_count: 0 }
    }

    /// The bound for the current set.
    pub fn hash_count(&self) -> usize {
        self.hash_count
    }

    /// Adds the leaf at `index`, which must be below `leaf_count`, and returns whether it was absent.
    pub fn insert(&mut self, index: u32) -> bool {
        let Some(added_count) = self.count_added_hashes(index) else { return false };
        self.hash_count = self.hash_count.strict_add_signed(added_count);
        let mut position = index as usize;
        for bitmap in &mut self.bitmaps {
            bitmap[position / 64] |= 1 << (position % 64);
            position /= 64;
        }
        true
    }

    /// Removes the leaf at `index`, if present.
    pub fn remove(&mut self, index: u32) {
        if self.count_added_hashes(index).is_some() {
            return;
        }
        let mut position = index as usize;
        for bitmap in &mut self.bitmaps {
            bitmap[position / 64] &= !(1 << (position % 64));
            position /= 64;
            if bitmap[position] != 0 {
                break;
            }
        }
        let added_count = self.count_added_hashes(index).expect("index was just removed");
        self.hash_count = self.hash_count.strict_add_signed(-added_count);
    }

    /// Returns `None` if `index` is in the set. A new path needs one sibling for each level below
    /// its junction with the nearest path, and replaces that path's sibling at the junction.
    fn count_added_hashes(&self, index: u32) -> Option<isize> {
        let mut position = index;
        for (level, bitmap) in (0..).zip(&self.bitmaps) {
            let word = bitmap[position as usize / 64];
            if word != 0 {
                // The junction is the root of the smallest nonempty subtree around `position`.
                let is_empty = |&height: &u32| {
                    let start = (position % 64) >> height << height;
                    (word >> start).trailing_zeros() >= 1 << height
                };
                let height = level * WORD_SHIFT + (0..WORD_SHIFT).filter(is_empty).count() as u32;
                return (height > 0).then_some(height as isize - 2);
            }
            position /= 64;
        }
        Some(self.depth as isize)
    }
}
