//! The validators of one epoch: their keys and stakes.

use std::sync::{Arc, OnceLock};

use crate::bls::{AggregateClaim, ValidatorScheme};
use crate::{
    AggregateSignature, Change, EpochConfig, GenesisValidator, Hash, Height, PeerId, ValidatorId,
};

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
    #[error("signer {validator} has been removed from the validator set")]
    RetiredSigner { validator: ValidatorId },
    /// The certificate may be valid: the verifier needs further epoch proofs.
    #[error("the header has epoch {epoch}, above the latest_known_epoch {latest_known_epoch}")]
    UnknownEpoch { epoch: u32, latest_known_epoch: u32 },
    #[error("the header has epoch {epoch}, but its height {height} belongs to epoch {expected}")]
    WrongEpoch { epoch: u32, height: Height, expected: u32 },
    #[error("a restart has replaced this block at height {height}")]
    ReplacedBlock { height: Height },
}

/// The validators that sign a range of heights.
pub struct ValidatorSet {
    config: Arc<EpochConfig>,
    /// The ids that are not retired.
    ids: Arc<[ValidatorId]>,
    total_stake: u64,
    genesis_scheme: Arc<ValidatorScheme>,
    /// Built on first use, because it decompresses every key.
    scheme: OnceLock<Arc<ValidatorScheme>>,
}

pub(crate) fn compute_quorum_stake(total_stake: u64) -> u64 {
    total_stake.strict_mul(2) / 3 + 1
}

impl ValidatorSet {
    pub(crate) fn new(config: Arc<EpochConfig>, genesis_scheme: Arc<ValidatorScheme>) -> Self {
        Self {
            ids: config.iter_validators().collect(),
            total_stake: config.sum_total_stake(),
            scheme: if config.epoch == 0 { genesis_scheme.clone().into() } else { OnceLock::new() },
            config,
            genesis_scheme,
        }
    }

    /// Returns the set of `config`, with the signature scheme of this one.
    pub fn with_config(&self, config: Arc<EpochConfig>) -> Self {
        Self::new(config, self.genesis_scheme.clone())
    }

    /// The data that defines the set.
    pub fn config(&self) -> &Arc<EpochConfig> {
        &self.config
    }

    /// The first height that the set signs, or 0 for the genesis set.
    pub fn first_height(&self) -> Height {
        self.config.first_height
    }

    /// Number of the set. The genesis set is epoch 0.
    pub fn epoch(&self) -> u32 {
        self.config.epoch
    }

    /// The validators' signature scheme.
    pub fn scheme(&self) -> &ValidatorScheme {
        let build_scheme = || {
            let keys = Vec::from_iter(self.members().iter().map(|member| member.consensus_key));
            self.genesis_scheme.replace_keys(&keys)
        };
        self.scheme.get_or_init(build_scheme).as_ref()
    }

    /// The validators, indexed by id. Retired ones have no stake.
    pub fn members(&self) -> &[GenesisValidator] {
        &self.config.members
    }

    /// Number of ids, including the retired ones. It is the length of a signer bitmap.
    pub fn validator_count(&self) -> usize {
        self.members().len()
    }

    /// Sum of all stakes.
    pub fn total_stake(&self) -> u64 {
        self.total_stake
    }

    /// The smallest stake that exceeds two-thirds of the total.
    pub fn quorum_stake(&self) -> u64 {
        compute_quorum_stake(self.total_stake)
    }

    /// Iterates over the ids that are not retired, in ascending order.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        let ids = self.ids.clone();
        (0..ids.len()).map(move |index| ids[index])
    }

    /// Returns the entry of `validator`, which must exist.
    pub fn get_validator(&self, validator: ValidatorId) -> &GenesisValidator {
        &self.members()[validator.as_index()]
    }

    /// Returns the validator id of `peer`, or `None` for an observer or a retired validator.
    pub fn find_validator(&self, peer: PeerId) -> Option<ValidatorId> {
        Some(ValidatorId(peer.0)).filter(|&validator| self.config.is_member(validator))
    }

    /// Returns the total stake of `validators`, which must be distinct.
    pub fn sum_stake(&self, validators: impl IntoIterator<Item = ValidatorId>) -> u64 {
        validators
            .into_iter()
            .map(|validator| self.get_validator(validator).stake)
            .fold(0, u64::strict_add)
    }

    /// Returns the stake in this set of the keys that signed `aggregate` as members of `signers`.
    pub fn sum_stake_of_keys(&self, signers: &Self, aggregate: &AggregateSignature) -> u64 {
        let members = signers.members().iter().zip(self.members()).enumerate();
        let shared = members.filter(|(index, (signer, own))| {
            aggregate.signers.contains(*index) && signer.consensus_key == own.consensus_key
        });
        shared.map(|(_, (_, own))| own.stake).sum()
    }

    /// Returns the index of the first edit of `change` whose new key lacks a proof of possession. Such a
    /// key could cancel others in an aggregate. Each proof takes about 1 ms.
    pub fn find_unproved_key(&self, change: &Change) -> Option<usize> {
        change.edits.iter().position(|edit| {
            edit.find_new_keys().is_some_and(|keys| {
                !self.scheme().verify_possession(&keys.consensus_key, &keys.possession_proof)
            })
        })
    }

    /// Returns the unverified claim that `aggregate`, indexed by validator id, signs `digest`.
    pub fn build_digest_claim(
        &self,
        digest: Hash,
        aggregate: &AggregateSignature,
    ) -> Result<AggregateClaim, CertificateError> {
        aggregate.signers.check_bit_count(self.validator_count())?;
        let has_signed =
            |validator: &&ValidatorId| aggregate.signers.contains(validator.as_index());
        if let Some(&validator) = self.config.retired.iter().find(has_signed) {
            return Err(CertificateError::RetiredSigner { validator });
        }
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
        if !self.scheme().verify_claims(&[claim]) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(())
    }
}
