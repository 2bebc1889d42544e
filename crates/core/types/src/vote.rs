//! The payloads that validators sign with their BLS keys.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AggregateSignature, Hash, HashDomain, Height, Round, SigningDomain, SliceId};

/// What a consensus vote says about its round.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum VoteKind {
    /// The block with this hash is the round's proposal and the voter's lock permits it.
    Prevote(Hash),
    /// The block with this hash is valid and has a prevote certificate in this round.
    Precommit(Hash),
    /// The round has timed out at the voter.
    Timeout,
}

impl VoteKind {
    /// Returns the hash of the block that the vote supports.
    pub fn get_block_hash(self) -> Option<Hash> {
        match self {
            Self::Prevote(block_hash) | Self::Precommit(block_hash) => Some(block_hash),
            Self::Timeout => None,
        }
    }
}

/// A consensus vote.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs)]
pub struct Vote {
    pub height: Height,
    pub round: Round,
    pub kind: VoteKind,
}

/// One vote signed by more than two-thirds of stake.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct VoteCertificate {
    pub vote: Vote,
    pub aggregate: AggregateSignature,
}

/// Everything that a BLS key signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
#[allow(missing_docs)]
pub enum SigningPayload {
    /// A consensus vote.
    Vote(Vote),
    /// The signer re-executed the chunk from its witness and has synced its body to disk.
    Endorsement { chunk_hash: Hash },
    /// The signer has synced this finalized block to disk, and its shard's chunks through the
    /// block's parent.
    Acknowledgement { block_hash: Hash },
    /// The base proposer's contribution to the seed.
    SeedReveal { height: Height },
    /// The signer has verified every part of this slice and synced it to disk.
    Slice(SliceId),
    /// The signer approves the change of the validator set with this hash.
    Change { change_hash: Hash },
}

impl SigningPayload {
    /// Returns the digest that validators sign in `domain`.
    pub fn compute_digest(&self, domain: &SigningDomain) -> Hash {
        Hash::from_value(HashDomain::SigningPayload, &(domain, self))
    }
}
