//! A dense binary Merkle trie keyed by index, used for shard state and for every Merkle list.
//!
//! Level 0 holds the leaves. Node `i` of the next level is the keyed BLAKE3 hash of nodes `2i` and
//! `2i + 1`, with 32 zero bytes in place of an absent right child. The first level with one node
//! holds the root, and the root of an empty trie is the zero hash. Leaves must be unkeyed hashes,
//! which separates them from inner nodes.
//!
//! A proof for a set of leaves lists the existing siblings that the verifier cannot compute, from
//! level 0 upward and by ascending index within a level. Each set has exactly one valid proof.

mod hashing;
mod lanes;
mod proof;
mod trie;

pub use hashing::{LeafHasher, NODE_KEY, hash_nodes};
pub use proof::{
    ProofError, ProofSizeCounter, compute_path_roots, compute_root, compute_root_from_bytes,
    compute_update, count_max_proof_hashes, count_path_hashes, count_range_hashes,
};
pub use trie::{Trie, TrieUpdate};
