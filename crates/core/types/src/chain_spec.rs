//! A validated genesis with its chain id, and verification of certificates against it.

use std::{fmt, sync::Arc};

use crate::bls::{AggregateClaim, BlsScheme, ValidatorScheme};
use crate::{
    AccountId, AggregateSignature, BlockHeader, CertificateError, Commit, CurrencyId, Genesis,
    GenesisError, Hash, Height, Parameters, Placement, ShardId, SigningPayload, ValidatorId,
    ValidatorSet, VoteCertificate,
};

/// The immutable description of a chain, shared by all components.
pub struct ChainSpec {
    genesis: Genesis,
    chain_id: Hash,
    validators: Arc<ValidatorSet>,
    placement: Arc<Placement>,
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
        let scheme = BlsScheme::new(keys)
            .map_err(|index| GenesisError::ValidatorKey { validator: ValidatorId(index as u16) })?;
        Self::with_scheme(genesis, Arc::new(scheme))
    }

    /// Validates `genesis` and uses `scheme` in place of BLS.
    pub fn with_scheme(
        genesis: Genesis,
        scheme: Arc<ValidatorScheme>,
    ) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let members = genesis.validators.clone();
        let validators = Arc::new(ValidatorSet::new(0, members, scheme));
        let placement =
            Arc::new(Placement::from_genesis(&genesis.validators, genesis.shards.len()));
        Ok(Self { chain_id: genesis.compute_chain_id(), genesis, validators, placement })
    }

    /// Returns the validators that sign at `height`. The genesis set is the only epoch.
    pub fn get_validator_set(&self, _height: Height) -> &Arc<ValidatorSet> {
        &self.validators
    }

    /// The validators at height 0. Code that knows its height uses [`Self::get_validator_set`].
    pub fn genesis_validators(&self) -> &Arc<ValidatorSet> {
        &self.validators
    }

    /// The placement at height 0. The chain head has the current one.
    pub fn genesis_placement(&self) -> &Arc<Placement> {
        &self.placement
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

    /// Number of shards.
    pub fn shard_count(&self) -> u16 {
        self.genesis.shards.len() as u16
    }

    /// Iterates over all shard ids.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        (0..self.shard_count()).map(ShardId)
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

    /// Returns the unverified claim of `aggregate`, whose bitmap is indexed by validator id.
    pub fn build_claim(
        &self,
        payload: SigningPayload,
        aggregate: &AggregateSignature,
    ) -> Result<AggregateClaim, CertificateError> {
        self.validators.build_digest_claim(payload.compute_digest(&self.chain_id), aggregate)
    }

    /// Checks that more than two-thirds of stake signed the vote of `certificate`.
    pub fn verify_certificate(
        &self,
        certificate: &VoteCertificate,
    ) -> Result<(), CertificateError> {
        let VoteCertificate { vote, aggregate } = certificate;
        let digest = SigningPayload::Vote(*vote).compute_digest(&self.chain_id);
        self.get_validator_set(vote.height).verify_quorum(digest, aggregate)
    }

    /// Checks that `commit` finalizes the block with `header`.
    pub fn verify_commit(
        &self,
        header: &BlockHeader,
        commit: &Commit,
    ) -> Result<(), CertificateError> {
        self.verify_certificate(&commit.to_certificate(header))
    }
}
