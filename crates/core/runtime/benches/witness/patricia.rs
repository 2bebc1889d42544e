//! The same accounts in a hexary Patricia trie keyed by hashed index, as in Ethereum.

use std::{collections::BTreeSet, sync::Arc};

use basalt_runtime::ShardState;
use basalt_types::encoding::encode;
use eth_trie::{DB, EthTrie, MemoryDB, Trie};
use keccak_hash::keccak;

pub struct PatriciaState {
    trie: EthTrie<MemoryDB>,
    root: [u8; 32],
}

fn compute_key(index: u32) -> [u8; 32] {
    keccak(index.to_be_bytes()).0
}

impl PatriciaState {
    pub fn new(state: &ShardState) -> Self {
        let mut trie = EthTrie::new(Arc::new(MemoryDB::new(true)));
        for (index, account) in (0..).zip(state.iter_accounts()) {
            trie.insert(&compute_key(index), &encode(account)).unwrap();
        }
        Self { root: trie.root_hash().unwrap().0, trie }
    }

    /// Returns the deduplicated nodes on the paths to `indexes`.
    pub fn prove_accounts(&mut self, indexes: &[u32]) -> BTreeSet<Vec<u8>> {
        indexes
            .iter()
            .flat_map(|&index| self.trie.get_proof(&compute_key(index)).unwrap())
            .collect()
    }

    /// Hashes each of `nodes` once, then reads every account through the root.
    pub fn verify_accounts(&self, indexes: &[u32], nodes: BTreeSet<Vec<u8>>) -> bool {
        let database = Arc::new(MemoryDB::new(true));
        nodes.into_iter().for_each(|node| database.insert(&keccak(&node).0, node).unwrap());
        let trie = EthTrie::from(database, self.root.into()).unwrap();
        indexes.iter().all(|&index| trie.get(&compute_key(index)).unwrap().is_some())
    }
}
