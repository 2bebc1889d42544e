//! Statements that replace missing acknowledgements for one shard.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, HashDomain, Height, ShardId, Signature, SigningDomain, ValidatorId};

/// Limits the signatures that validating a block verifies one by one.
pub const MAX_CONFIRMATIONS_PER_BLOCK: usize = 64;
/// An older confirmation neither promotes a learner nor lets a replica depart.
pub const MAX_CONFIRMATION_AGE_BLOCKS: u64 = 32;

/// The statement of a replica or learner that it has the block at `height` on disk, and `shard`
/// through the height before. Unlike an acknowledgement, it covers one shard and may arrive late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct ShardConfirmation {
    pub shard: ShardId,
    pub validator: ValidatorId,
    pub height: Height,
    /// The signature of [`Self::compute_digest`] by the validator's network key.
    pub signature: Signature,
}

impl ShardConfirmation {
    /// Returns the digest that a confirmation of `shard` and `height` signs.
    pub fn compute_digest(domain: &SigningDomain, height: Height, shard: ShardId) -> Hash {
        Hash::from_value(HashDomain::ShardConfirmation, &(domain, height, shard))
    }
}
