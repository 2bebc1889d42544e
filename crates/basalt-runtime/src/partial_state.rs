//! The leaves that a chunk touches. Execution reads no other account.

use basalt_types::{AccountId, ChainSpec, Hash, Operation, ShardId};

use crate::account::{hash_authorities, hash_leaves};
use crate::execution::ChunkInput;
use crate::{Authority, Balances};

/// Returns the leaf index of `account` if it is among the first `account_count` of `shard`.
#[inline]
pub(crate) fn find_leaf_index(
    spec: &ChainSpec,
    shard: ShardId,
    account_count: u32,
    account: AccountId,
) -> Option<u32> {
    let index = account.get_leaf_index(spec.shard_count());
    (spec.get_shard(account) == shard && index < account_count.into()).then_some(index as u32)
}

/// A leaf that a chunk touches.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LeafAccess {
    pub index: u32,
    pub is_sender: bool,
}

/// Returns the existing leaves that `input` names, in index order. The list does not depend on
/// outcomes, so a validator derives it before it decodes any leaf.
pub(crate) fn list_leaf_accesses(input: &ChunkInput) -> Vec<LeafAccess> {
    // The low bit is 0 for a sender, so that deduplication keeps the access as a sender.
    let mut keys = Vec::with_capacity(2 * input.transactions.len());
    let build_key = |account, low_bit: u32| Some(input.find_leaf_index(account)? << 1 | low_bit);
    for batch in input.incoming {
        keys.extend(batch.credits.iter().filter_map(|credit| build_key(credit.account, 1)));
    }
    for signed in input.transactions {
        keys.extend(build_key(signed.transaction.from, 0));
        match signed.transaction.operation {
            Operation::Transfer { to, .. } => keys.extend(build_key(to, 1)),
            // The path of the last leaf has every sibling that appended leaves need.
            Operation::OpenAccount { .. } => keys.push((input.before.account_count - 1) << 1 | 1),
            Operation::RotateKey { .. } => {}
        }
    }
    keys.sort_unstable();
    keys.dedup_by_key(|key| *key >> 1);
    keys.iter().map(|key| LeafAccess { index: key >> 1, is_sender: key & 1 == 0 }).collect()
}

/// The key and nonces of a sender, or their hash for any other touched account.
#[derive(Clone, Debug)]
pub(crate) enum LeafAuthority {
    Full(Authority),
    Hashed(Hash),
}

/// A touched account.
#[derive(Clone, Debug)]
pub(crate) struct Leaf {
    pub index: u32,
    pub authority: LeafAuthority,
    pub balances: Balances,
}

/// The touched leaves in index order.
#[derive(Clone, Debug)]
pub(crate) struct PartialState {
    pub leaves: Vec<Leaf>,
}

impl PartialState {
    /// Returns the index of each leaf.
    pub fn list_indexes(&self) -> Vec<u32> {
        self.leaves.iter().map(|leaf| leaf.index).collect()
    }

    /// Returns the index and the current hash of each leaf.
    pub fn compute_leaf_hashes(&self) -> Vec<(u32, Hash)> {
        let senders = self.leaves.iter().filter_map(|leaf| match &leaf.authority {
            LeafAuthority::Full(authority) => Some(authority),
            LeafAuthority::Hashed(_) => None,
        });
        let mut sender_hashes = hash_authorities(senders).into_iter();
        let hashes = hash_leaves(self.leaves.iter().map(|leaf| {
            let authority_hash = match leaf.authority {
                LeafAuthority::Full(_) => sender_hashes.next().expect("each sender has a hash"),
                LeafAuthority::Hashed(hash) => hash,
            };
            (authority_hash, &leaf.balances)
        }));
        self.leaves.iter().map(|leaf| leaf.index).zip(hashes).collect()
    }
}
