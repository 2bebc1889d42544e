//! Roots, proofs and updates, compared with a plain BLAKE3 implementation.

use basalt_trie::{
    NODE_KEY, ProofError, ProofSizeCounter, Trie, compute_path_roots, compute_root, compute_update,
    count_max_proof_hashes, count_path_hashes,
};
use basalt_types::Hash;
use proptest::{collection::btree_set, prelude::*};

fn build_leaf(seed: u32) -> Hash {
    Hash(blake3::hash(&seed.to_le_bytes()).into())
}

fn build_trie(leaf_count: u32) -> Trie {
    Trie::from_leaves((0..leaf_count).map(build_leaf).collect())
}

fn select_leaves(indexes: &[u32]) -> Vec<(u32, Hash)> {
    indexes.iter().map(|&index| (index, build_leaf(index))).collect()
}

fn compute_reference_root(level: &[Hash]) -> Hash {
    if level.len() <= 1 {
        return level.first().copied().unwrap_or_default();
    }
    let hash_pair = |pair: &[Hash]| {
        let input = [pair[0].0, pair.get(1).copied().unwrap_or_default().0].concat();
        Hash(blake3::keyed_hash(&NODE_KEY, &input).into())
    };
    compute_reference_root(&level.chunks(2).map(hash_pair).collect::<Vec<_>>())
}

fn generate_selection() -> impl Strategy<Value = (u32, Vec<u32>)> {
    prop_oneof![1..10_u32, 1..700_u32, 4000..9000_u32].prop_flat_map(|leaf_count| {
        let indexes = btree_set(0..leaf_count, 1..=(leaf_count as usize).min(20));
        (Just(leaf_count), indexes.prop_map(Vec::from_iter))
    })
}

#[test]
fn matches_the_reference_root() {
    for leaf_count in (0..70).chain([511, 512, 513, 1025]) {
        let trie = build_trie(leaf_count);
        assert_eq!(trie.root(), compute_reference_root(trie.get_level(0)), "{leaf_count}");
    }
}

#[test]
fn rejects_malformed_leaf_lists() {
    let evaluate = |indexes: &[u32]| compute_root(4, &select_leaves(indexes), &[]);
    assert_eq!(evaluate(&[]), Err(ProofError::NoLeaves));
    assert_eq!(evaluate(&[1, 1]), Err(ProofError::UnsortedIndexes));
    assert_eq!(evaluate(&[4]), Err(ProofError::IndexOutOfRange { index: 4, leaf_count: 4 }));
    assert_eq!(evaluate(&[0, 1, 2, 3]), Ok(build_trie(4).root()));
}

#[test]
fn evaluates_levels_that_span_several_hashing_groups() {
    for leaf_count in (125..132).chain(255..260).chain([1001]) {
        let trie = build_trie(leaf_count);
        for min_byte in [0, 10, 128, 200] {
            let is_selected = |&index: &u32| build_leaf(index + leaf_count).0[0] >= min_byte;
            let indexes = Vec::from_iter((0..leaf_count).filter(is_selected));
            let root = compute_root(leaf_count, &select_leaves(&indexes), &trie.prove(&indexes));
            assert_eq!(root, Ok(trie.root()), "leaf_count={leaf_count}, min_byte={min_byte}");
        }
    }
}

proptest! {
    #[test]
    fn accepts_only_the_exact_proof((leaf_count, indexes) in generate_selection()) {
        let (trie, leaves) = (build_trie(leaf_count), select_leaves(&indexes));
        let proof = trie.prove(&indexes);
        prop_assert_eq!(compute_root(leaf_count, &leaves, &proof), Ok(trie.root()));

        let extended = [proof.as_slice(), &[Hash::default()]].concat();
        let expected =
            ProofError::SurplusHashes { hash_count: extended.len(), expected_count: proof.len() };
        prop_assert_eq!(compute_root(leaf_count, &leaves, &extended), Err(expected));
        for position in 0..proof.len() {
            let mut altered = proof.clone();
            altered[position].0[0] ^= 1;
            prop_assert_ne!(compute_root(leaf_count, &leaves, &altered), Ok(trie.root()));
            altered.remove(position);
            let expected = ProofError::MissingHashes { hash_count: altered.len() };
            prop_assert_eq!(compute_root(leaf_count, &leaves, &altered), Err(expected));
        }
    }

    #[test]
    fn updates_and_appends_like_a_rebuild(
        (leaf_count, mut indexes) in generate_selection(),
        appended_count in 0..20_u32,
    ) {
        if appended_count > 0 && indexes.last() != Some(&(leaf_count - 1)) {
            indexes.push(leaf_count - 1);
        }
        let mut trie = build_trie(leaf_count);
        let proof = trie.prove(&indexes);
        let new_count = leaf_count + appended_count;
        indexes.extend(leaf_count..new_count);
        let changes: Vec<_> = indexes.iter().map(|&index| (index, build_leaf(!index))).collect();
        trie.apply_update(&compute_update(new_count, &changes, &proof)?);

        let mut expected: Vec<Hash> = (0..new_count).map(build_leaf).collect();
        changes.iter().for_each(|&(index, hash)| expected[index as usize] = hash);
        prop_assert_eq!(trie, Trie::from_leaves(expected));
    }

    #[test]
    fn counts_the_hashes_of_a_range((leaf_count, indexes) in generate_selection()) {
        let (first_index, last_index) = (indexes[0], indexes[indexes.len() - 1]);
        let proof = build_trie(leaf_count).prove(&Vec::from_iter(first_index..=last_index));
        prop_assert_eq!(basalt_trie::count_range_hashes(leaf_count, first_index, last_index), proof.len());
    }

    #[test]
    fn computes_the_roots_of_many_paths((leaf_count, indexes) in generate_selection()) {
        let tries = [0, 1, 2].map(|start| {
            Trie::from_leaves((start..start + leaf_count).map(build_leaf).collect())
        });
        for index in indexes.into_iter().chain([leaf_count - 1]) {
            let leaves = [0, 1, 2].map(|start| build_leaf(start + index));
            let prove = |trie: &Trie| Vec::from_iter(trie.prove(&[index]).iter().map(|hash| hash.0));
            let paths = tries.each_ref().map(prove);
            let paths = paths.each_ref().map(Vec::as_slice);
            let expected = tries.each_ref().map(Trie::root);
            prop_assert_eq!(compute_path_roots(leaf_count, index, &leaves, &paths), expected);
        }
    }

    #[test]
    fn bounds_the_proof_length((leaf_count, indexes) in generate_selection()) {
        let trie = build_trie(leaf_count);
        let hash_count = trie.prove(&indexes).len();
        prop_assert!(hash_count <= count_max_proof_hashes(leaf_count, indexes.len()));

        let mut counter = ProofSizeCounter::new(leaf_count);
        let mut shuffled = indexes.clone();
        shuffled.sort_by_key(|&index| build_leaf(index));
        for index in shuffled {
            prop_assert_eq!(count_path_hashes(leaf_count, index), trie.prove(&[index]).len());
            prop_assert_eq!((counter.insert(index), counter.insert(index)), (true, false));
        }
        let complete_trie = build_trie(leaf_count.next_power_of_two());
        prop_assert_eq!(counter.hash_count(), complete_trie.prove(&indexes).len());
        prop_assert!(counter.hash_count() >= hash_count);
        indexes.iter().for_each(|&index| counter.remove(index));
        prop_assert_eq!(counter.hash_count(), 0);
    }
}
