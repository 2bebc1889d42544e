//! The validators of one epoch: their keys and stakes.

use std::sync::Arc;

use crate::bls::{AggregateClaim, ValidatorScheme};
use crate::{AggregateSignature, GenesisValidator, Hash, PeerId, ValidatorId};

/// An aggregate signature that does not prove its payload.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CertificateError {
    #[error("the signer bitmap must have exactly {expected_bit_count} bits")]
    SignerBitmap { expected_bit_count: usize },
    #[error("signed_stake {signed_stake} must exceed 2/3 of total_stake {total_stake}")]
    InsufficientStake { signed_stake: u64, total_stake: u64 },
    #[error("the aggregate signature is invalid")]
    InvalidSignature,
}

/// The validators that sign a range of heights.
pub struct ValidatorSet {
    epoch: u32,
    members: Vec<GenesisValidator>,
    total_stake: u64,
    scheme: Arc<ValidatorScheme>,
}

impl ValidatorSet {
    /// Indexes `members`, which must satisfy the genesis rules.
    pub(crate) fn new(
        epoch: u32,
        members: Vec<GenesisValidator>,
        scheme: Arc<ValidatorScheme>,
    ) -> Self {
        let total_stake = members.iter().map(|validator| validator.stake).fold(0, u64::strict_add);
        Self { epoch, members, total_stake, scheme }
    }

    /// Number of the set. The genesis set is epoch 0.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// The validators' signature scheme.
    pub fn scheme(&self) -> &ValidatorScheme {
        self.scheme.as_ref()
    }

    /// The validators, indexed by id.
    pub fn members(&self) -> &[GenesisValidator] {
        &self.members
    }

    /// Number of validators.
    pub fn validator_count(&self) -> usize {
        self.members.len()
    }

    /// Sum of all stakes.
    pub fn total_stake(&self) -> u64 {
        self.total_stake
    }

    /// The smallest stake that exceeds two-thirds of the total.
    pub fn quorum_stake(&self) -> u64 {
        self.total_stake.strict_mul(2) / 3 + 1
    }

    /// Iterates over all validator ids.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        (0..self.validator_count() as u16).map(ValidatorId)
    }

    /// Returns the entry of `validator`, which must exist.
    pub fn get_validator(&self, validator: ValidatorId) -> &GenesisValidator {
        &self.members[validator.as_index()]
    }

    /// Returns the validator id of `peer`, or `None` for an observer.
    pub fn find_validator(&self, peer: PeerId) -> Option<ValidatorId> {
        (peer.as_index() < self.validator_count()).then_some(ValidatorId(peer.0))
    }

    /// Returns the total stake of `validators`, which must be distinct.
    pub fn sum_stake(&self, validators: impl IntoIterator<Item = ValidatorId>) -> u64 {
        validators
            .into_iter()
            .map(|validator| self.get_validator(validator).stake)
            .fold(0, u64::strict_add)
    }

    /// Returns the unverified claim that `aggregate`, indexed by validator id, signs `digest`.
    pub fn build_digest_claim(
        &self,
        digest: Hash,
        aggregate: &AggregateSignature,
    ) -> Result<AggregateClaim, CertificateError> {
        aggregate.signers.check_bit_count(self.validator_count())?;
        let signers = aggregate.signers.iter().map(|index| ValidatorId(index as u16)).collect();
        Ok(AggregateClaim { digest, signers, signature: aggregate.signature })
    }

    /// Checks that more than two-thirds of stake signed `digest`.
    pub fn verify_quorum(
        &self,
        digest: Hash,
        aggregate: &AggregateSignature,
    ) -> Result<(), CertificateError> {
        let claim = self.build_digest_claim(digest, aggregate)?;
        let signed_stake = self.sum_stake(claim.signers.iter().copied());
        if signed_stake < self.quorum_stake() {
            let total_stake = self.total_stake;
            return Err(CertificateError::InsufficientStake { signed_stake, total_stake });
        }
        if !self.scheme.verify_claims(&[claim]) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(())
    }
}
