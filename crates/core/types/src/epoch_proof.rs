//! The proofs by which a verifier that knows one validator set learns the next.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CertificateError, Change, ChangeError, FinalizedHeader, Hash, HashDomain};

/// The last header of an epoch, with the change to which its `chain_state_hash` commits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochProof {
    /// Signed by the validators of the epoch that ends.
    pub last_header: FinalizedHeader,
    /// Hash of the encoded chain state after that block.
    pub state_hash: Hash,
    /// Yields the validators of the following heights.
    pub change: Change,
}

impl EpochProof {
    /// Returns the `chain_state_hash` of a block that ends an epoch. In every other block, that
    /// field is `state_hash` itself, which has another hash domain.
    pub fn compute_commitment(state_hash: &Hash, change: &Change) -> Hash {
        Hash::from_value(HashDomain::EpochEnd, &(state_hash, change.compute_hash()))
    }
}

/// An epoch proof that does not extend the known epochs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum EpochError {
    #[error("the header of the proof of epoch {epoch} does not commit to its change")]
    Commitment { epoch: u32 },
    #[error("the proof of epoch {epoch} has a valid commit but differs from the known proof")]
    Conflict { epoch: u32 },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Change(#[from] ChangeError),
}
