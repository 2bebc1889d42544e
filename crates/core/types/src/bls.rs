//! Aggregate signatures whose signers are validators.

pub use basalt_crypto::bls::{AggregateScheme, BlsScheme, ShareSigner};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Bitmap, BlsSignature, ValidatorId};

/// The claim that a signature aggregates those of the listed validators.
pub type AggregateClaim = basalt_crypto::bls::AggregateClaim<ValidatorId>;
/// The signature scheme of a validator set.
pub type ValidatorScheme = dyn AggregateScheme<Signer = ValidatorId>;

/// The sum of several validators' signatures of one statement.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AggregateSignature {
    /// Indexes into the committee's member list for a chunk, and validator ids otherwise.
    pub signers: Bitmap,
    /// The aggregate.
    pub signature: BlsSignature,
}
