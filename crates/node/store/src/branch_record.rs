//! What a node knows about the branches that a disaster recovery leaves.

use basalt_types::Height;
use borsh::{BorshDeserialize, BorshSerialize};

/// The content of the file `branch`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BranchRecord {
    /// The head that a restore or an import has written, until the validators have confirmed it.
    pub restored_height: Option<Height>,
    /// The highest block that a peer has proved final and that the node could not fetch.
    pub missing_height: Height,
    /// The latest reset of this validator's votes.
    pub reset: Option<VoteReset>,
}

/// An operator's decision that the chain continues from `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteReset {
    /// The validator's head at the reset.
    pub height: Height,
    /// The wall clock at the reset. Every replaced block is dated no later.
    pub unix_ms: u64,
    /// The validator does not wait for replaced blocks through this height.
    pub abandoned_height: Height,
}
