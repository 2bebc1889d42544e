//! What a node knows about the branches that a disaster recovery leaves.

use std::collections::BTreeSet;

use basalt_types::{Hash, Height};
use borsh::{BorshDeserialize, BorshSerialize};

/// The content of the file `branch`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BranchRecord {
    /// The last height of each part of the chain that a restore or an import has written or joined,
    /// until the validators have confirmed it.
    pub restored_heights: BTreeSet<Height>,
    /// The highest block that a peer has proved final and that the node could not fetch.
    pub missing_height: Height,
    /// A reset validator does not wait for replaced blocks through this height.
    pub abandoned_height: Height,
    /// The latest reset of the votes, on this validator or on those with a third of stake.
    pub reset: Option<VoteReset>,
}

impl BranchRecord {
    /// Returns whether any restored block is unconfirmed.
    pub fn is_restored(&self) -> bool {
        !self.restored_heights.is_empty()
    }
}

/// An operator's decision that the chain continues from `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteReset {
    /// The validator's head at the reset.
    pub height: Height,
    /// The wall clock at the reset. Every replaced block is dated no later.
    pub unix_ms: u64,
    /// The hash of the block after `height`, once the chain has continued.
    pub next_hash: Option<Hash>,
}
