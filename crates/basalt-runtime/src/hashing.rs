//! A faster equivalent of [`Hash::from_value`] for many short values.

use basalt_trie::LeafHasher;
use basalt_types::{ChainSpec, Hash, HashDomain, Transaction};
use borsh::BorshSerialize;

use crate::append_encoded;

/// Returns [`Hash::from_value`] of each of `values`, with one value per SIMD lane.
pub(crate) fn hash_values<T: BorshSerialize>(
    domain: HashDomain,
    values: impl ExactSizeIterator<Item = T>,
) -> Vec<Hash> {
    let mut hasher = LeafHasher::with_capacity(values.len());
    for value in values {
        hasher.push_unpadded(|buffer| append_encoded(buffer, &(domain as u8, value)));
    }
    hasher.finalize()
}

/// Returns [`Transaction::compute_hash`] of each of `transactions`.
pub(crate) fn hash_transactions<'a>(
    spec: &ChainSpec,
    transactions: impl ExactSizeIterator<Item = &'a Transaction>,
) -> Vec<Hash> {
    let chain_id = spec.chain_id();
    hash_values(HashDomain::Transaction, transactions.map(|transaction| (chain_id, transaction)))
}
