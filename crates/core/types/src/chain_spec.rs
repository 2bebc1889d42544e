//! A validated genesis with the tables derived from it, and verification of stake quorums.

use std::{fmt, sync::Arc};

use crate::bls::{AggregateClaim, AggregateScheme, BlsScheme};
use crate::{
    AccountId, AggregateSignature, BlockHeader, Commit, CurrencyId, Genesis, GenesisError,
    GenesisValidator, Hash, Parameters, PeerId, ShardId, SigningPayload, ValidatorId, Vote,
    VoteCertificate, VoteKind,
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
}

/// The immutable description of a chain, shared by all components.
pub struct ChainSpec {
    genesis: Genesis,
    chain_id: Hash,
    total_stake: u64,
    replicas: Vec<Vec<ValidatorId>>,
    scheme: Arc<dyn AggregateScheme>,
}

impl fmt::Debug for ChainSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ChainSpec(chain_id={})", self.chain_id)
    }
}

impl ChainSpec {
    /// Validates `genesis` and prepares its BLS keys.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        let keys = genesis.validators.iter().map(|validator| validator.consensus_key);
        let scheme =
            BlsScheme::new(keys).map_err(|validator| GenesisError::ValidatorKey { validator })?;
        Self::with_scheme(genesis, Arc::new(scheme))
    }

    /// Validates `genesis` and uses `scheme` in place of BLS.
    pub fn with_scheme(
        genesis: Genesis,
        scheme: Arc<dyn AggregateScheme>,
    ) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let mut replicas = vec![Vec::new(); genesis.shards.len()];
        for (index, validator) in genesis.validators.iter().enumerate() {
            for shard in &validator.shards {
                replicas[shard.as_index()].push(ValidatorId(index as u16));
            }
        }
        let total_stake = genesis.validators.iter().map(|validator| validator.stake).sum();
        Ok(Self { chain_id: genesis.compute_chain_id(), genesis, total_stake, replicas, scheme })
    }

    /// The genesis.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The hash of the genesis.
    pub fn chain_id(&self) -> &Hash {
        &self.chain_id
    }

    /// Limits and timings.
    pub fn parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    /// The validators' signature scheme.
    pub fn scheme(&self) -> &dyn AggregateScheme {
        self.scheme.as_ref()
    }

    /// Number of shards.
    pub fn shard_count(&self) -> u16 {
        self.genesis.shards.len() as u16
    }

    /// Number of validators.
    pub fn validator_count(&self) -> usize {
        self.genesis.validators.len()
    }

    /// Sum of all stakes.
    pub fn total_stake(&self) -> u64 {
        self.total_stake
    }

    /// The smallest stake that exceeds two-thirds of the total.
    pub fn quorum_stake(&self) -> u64 {
        self.total_stake * 2 / 3 + 1
    }

    /// Iterates over all shard ids.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        (0..self.shard_count()).map(ShardId)
    }

    /// Iterates over all validator ids.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        (0..self.validator_count() as u16).map(ValidatorId)
    }

    /// Returns the genesis entry of `validator`, which must exist.
    pub fn get_validator(&self, validator: ValidatorId) -> &GenesisValidator {
        &self.genesis.validators[validator.as_index()]
    }

    /// Returns the validator id of `peer`, or `None` for an observer.
    pub fn find_validator(&self, peer: PeerId) -> Option<ValidatorId> {
        (peer.as_index() < self.validator_count()).then_some(ValidatorId(peer.0))
    }

    /// Returns the validators that store `shard`, which must exist, in ascending order.
    pub fn get_replicas(&self, shard: ShardId) -> &[ValidatorId] {
        &self.replicas[shard.as_index()]
    }

    /// Returns the shard that stores `account`.
    pub fn get_shard(&self, account: AccountId) -> ShardId {
        account.get_shard(self.shard_count())
    }

    /// Returns the account that opens accounts on `shard`.
    pub fn get_registrar_account(&self, shard: ShardId) -> AccountId {
        let (first, shard_count) = (self.genesis.first_registrar_account, self.shard_count());
        let offset = (shard.0 + shard_count - self.get_shard(first).0) % shard_count;
        AccountId(first.0 + u64::from(offset))
    }

    /// Returns the currency with `code`, ignoring ASCII case.
    pub fn find_currency(&self, code: &str) -> Option<CurrencyId> {
        let mut currencies = self.genesis.currencies.iter();
        let index = currencies.position(|currency| currency.code.eq_ignore_ascii_case(code))?;
        Some(CurrencyId(index as u8))
    }

    /// Returns the total stake of `validators`, which must be distinct.
    pub fn sum_stake(&self, validators: impl IntoIterator<Item = ValidatorId>) -> u64 {
        validators.into_iter().map(|validator| self.get_validator(validator).stake).sum()
    }

    /// Returns the unverified claim of `aggregate`, whose bitmap is indexed by validator id.
    pub fn build_claim(
        &self,
        payload: SigningPayload,
        aggregate: &AggregateSignature,
    ) -> Result<AggregateClaim, CertificateError> {
        aggregate.signers.check_bit_count(self.validator_count())?;
        Ok(AggregateClaim {
            digest: payload.compute_digest(&self.chain_id),
            signers: aggregate.signers.iter().map(|index| ValidatorId(index as u16)).collect(),
            signature: aggregate.signature,
        })
    }

    /// Checks that more than two-thirds of stake signed the vote of `certificate`.
    pub fn verify_certificate(
        &self,
        certificate: &VoteCertificate,
    ) -> Result<(), CertificateError> {
        let claim =
            self.build_claim(SigningPayload::Vote(certificate.vote), &certificate.aggregate)?;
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

    /// Checks that `commit` finalizes the block with `header`.
    pub fn verify_commit(
        &self,
        header: &BlockHeader,
        commit: &Commit,
    ) -> Result<(), CertificateError> {
        let kind = VoteKind::Precommit(header.compute_hash());
        let vote = Vote { height: header.height, round: commit.round, kind };
        self.verify_certificate(&VoteCertificate { vote, aggregate: commit.precommits.clone() })
    }
}
