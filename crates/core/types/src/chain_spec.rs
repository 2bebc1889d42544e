//! A validated genesis with its chain id, the restarts and later epochs that a verifier has learned, and
//! verification of certificates against them.

mod restarts;

use std::sync::{Arc, OnceLock, PoisonError, RwLock, RwLockReadGuard};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use crate::bls::{BlsScheme, ValidatorScheme};
use crate::{
    AccountId, BlockHeader, CertificateError, Commit, Controllers, Currency, CurrencyId,
    EpochConfig, EpochError, EpochProof, FinalizedHeader, Genesis, GenesisError, Hash, Height,
    MAX_CURRENCY_COUNT, Parameters, Placement, RestartList, ShardId, SigningDomain, SigningPayload,
    ValidatorId, ValidatorSet, VoteCertificate,
};

/// An epoch after the first.
#[derive(Clone)]
struct ProvenEpoch {
    proof: Arc<EpochProof>,
    validators: Arc<ValidatorSet>,
}

/// The description of a chain, shared by all components of one verifier. Only the known epochs
/// and the trusted hashes change, and they only grow.
pub struct ChainSpec {
    genesis: Genesis,
    chain_id: Hash,
    validators: Arc<ValidatorSet>,
    placement: Arc<Placement>,
    restarts: RestartList,
    /// The domain of the first incarnation, and then that of each restart.
    signing_domains: Vec<SigningDomain>,
    /// Epoch `n` is at index `n - 1`.
    later_epochs: RwLock<Vec<ProvenEpoch>>,
    /// The currencies that `later_epochs` add, in order. Execution reads them without a lock.
    added_currencies: [OnceLock<Currency>; MAX_CURRENCY_COUNT],
    /// Hashes of final blocks, from which verifiers follow parent links.
    trusted_hashes: RwLock<Arc<BTreeMap<Height, Hash>>>,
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
        let config = EpochConfig {
            epoch: 0,
            first_height: Height(0),
            members,
            retired: BTreeSet::new(),
            min_version: 0,
            currencies: genesis.currencies.clone(),
        };
        let validators = Arc::new(ValidatorSet::new(config.into(), scheme));
        let placement =
            Arc::new(Placement::from_genesis(&genesis.validators, genesis.shards.len()));
        let chain_id = genesis.compute_chain_id();
        Ok(Self {
            chain_id,
            restarts: RestartList::default(),
            signing_domains: vec![SigningDomain::from_chain_id(chain_id)],
            genesis,
            validators,
            placement,
            later_epochs: RwLock::default(),
            added_currencies: Default::default(),
            trusted_hashes: RwLock::default(),
        })
    }

    /// Returns the description of the same chain for another verifier, which knows only epoch 0 and
    /// the restarts.
    pub fn clone_without_epochs(&self) -> Self {
        let copy = Self {
            restarts: self.restarts.clone(),
            signing_domains: self.signing_domains.clone(),
            genesis: self.genesis.clone(),
            validators: self.validators.clone(),
            placement: self.placement.clone(),
            later_epochs: RwLock::default(),
            added_currencies: Default::default(),
            trusted_hashes: RwLock::default(),
            ..*self
        };
        copy.trust_restart_blocks().expect("`with_restarts` has checked these hashes");
        copy
    }

    /// Returns a copy that knows the epochs through `epoch`, and learns later ones by itself.
    pub fn clone_through_epoch(&self, epoch: u32) -> Self {
        let epochs = self.read_epochs().iter().take(epoch as usize).cloned().collect();
        let copy = Self {
            later_epochs: RwLock::new(epochs),
            trusted_hashes: RwLock::new(self.get_trusted_hashes()),
            ..self.clone_without_epochs()
        };
        copy.record_currencies(copy.get_latest_validators().config());
        copy
    }

    fn record_currencies(&self, config: &EpochConfig) {
        let added = &config.currencies[self.genesis.currencies.len()..];
        for (slot, currency) in self.added_currencies.iter().zip(added) {
            slot.get_or_init(|| currency.clone());
        }
    }

    fn read_epochs(&self) -> RwLockReadGuard<'_, Vec<ProvenEpoch>> {
        self.later_epochs.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Verifies `proof` and learns its epoch, whose predecessor must be known. Returns whether the
    /// epoch is new.
    pub fn add_epoch(&self, proof: EpochProof) -> Result<bool, EpochError> {
        let (FinalizedHeader { header, commit }, epoch) = (&proof.last_header, proof.change.epoch);
        if EpochProof::compute_commitment(&proof.state_hash, &proof.change)
            != header.chain_state_hash
        {
            return Err(EpochError::Commitment { epoch });
        }
        let index = header.epoch as usize;
        let is_same = |known: &ProvenEpoch| known.proof.last_header.header == *header;
        if self.read_epochs().get(index).is_some_and(is_same) {
            return Ok(false);
        }
        self.verify_commit(header, commit)?;
        if self.iter_restarts_from(header.height).any(|restart| restart.epoch < epoch) {
            return Err(CertificateError::ReplacedBlock { height: header.height }.into());
        }
        let previous = self.get_validator_set(header.height);
        let config = previous.config().apply_change(&proof.change, header.height.next())?;
        let mut epochs = self.later_epochs.write().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = epochs.get(index) {
            return if is_same(known) { Ok(false) } else { Err(EpochError::Conflict { epoch }) };
        }
        self.record_currencies(&config);
        let validators = Arc::new(previous.with_config(config.into()));
        epochs.push(ProvenEpoch { proof: proof.into(), validators });
        Ok(true)
    }

    /// Returns the proofs of up to `max_count` known epochs after `known_epoch`, in order.
    pub fn list_epoch_proofs(&self, known_epoch: u32, max_count: usize) -> Vec<EpochProof> {
        let epochs = self.read_epochs();
        let later = epochs.iter().skip(known_epoch as usize).take(max_count);
        later.map(|epoch| EpochProof::clone(&epoch.proof)).collect()
    }

    /// Trusts, like the genesis, that the final block at `height` has `hash`. Returns false, and
    /// changes nothing, if another hash is trusted there.
    #[must_use]
    pub fn add_trusted_hash(&self, height: Height, hash: Hash) -> bool {
        let mut hashes = self.trusted_hashes.write().unwrap_or_else(PoisonError::into_inner);
        *Arc::make_mut(&mut hashes).entry(height).or_insert(hash) == hash
    }

    /// Returns the hashes of [`Self::add_trusted_hash`].
    pub fn get_trusted_hashes(&self) -> Arc<BTreeMap<Height, Hash>> {
        self.trusted_hashes.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns the validators of the latest known epoch.
    pub fn get_latest_validators(&self) -> Arc<ValidatorSet> {
        self.get_validator_set(Height(u64::MAX))
    }

    /// Returns the validators that sign at `height`, provided its epoch is known. That holds for
    /// every height up to that of a verified header.
    pub fn get_validator_set(&self, height: Height) -> Arc<ValidatorSet> {
        let epochs = self.read_epochs();
        let mut sets = epochs.iter().map(|epoch| &epoch.validators);
        sets.rfind(|set| set.first_height() <= height).unwrap_or(&self.validators).clone()
    }

    /// Returns the validators of each known epoch, from the genesis on.
    pub fn list_validator_sets(&self) -> Vec<Arc<ValidatorSet>> {
        let epochs = self.read_epochs();
        let later_sets = epochs.iter().map(|epoch| &epoch.validators);
        [&self.validators].into_iter().chain(later_sets).cloned().collect()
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

    /// Calls `read` with the controllers at `height`, provided its epoch is known, and with the first
    /// height of their term. Returns `None` if the chain has none there.
    pub fn read_controllers<T>(
        &self,
        height: Height,
        read: impl FnOnce(&Controllers, Height) -> T,
    ) -> Option<T> {
        let epochs = self.read_epochs();
        let started = epochs.iter().rev().filter(|epoch| epoch.validators.first_height() <= height);
        let mut terms = started
            .filter_map(|epoch| {
                Some((epoch.proof.change.find_controllers()?, epoch.validators.first_height()))
            })
            .chain(self.genesis.controllers.iter().map(|controllers| (controllers, Height(0))));
        terms.next().map(|(controllers, first_height)| read(controllers, first_height))
    }

    /// Returns the controller of `account` at `height`, provided its epoch is known.
    pub fn find_controller(&self, account: AccountId, height: Height) -> Option<AccountId> {
        let index = self.get_shard(account).as_index();
        self.read_controllers(height, |controllers, _| controllers.accounts.get(index).copied())?
    }

    /// Returns each known controller of `account` whose term includes a block at or after
    /// `min_timestamp_ms`, with the last height of that term unless it continues.
    pub fn list_controllers_since(
        &self,
        account: AccountId,
        min_timestamp_ms: u64,
    ) -> Vec<(AccountId, Option<Height>)> {
        let index = self.get_shard(account).as_index();
        let select_account = |controllers: &Controllers| controllers.accounts.get(index).copied();
        let mut controller = self.genesis.controllers.as_ref().and_then(select_account);
        let mut terms = Vec::new();
        for ProvenEpoch { proof, .. } in self.read_epochs().iter() {
            if let Some(successors) = proof.change.find_controllers() {
                let header = &proof.last_header.header;
                let is_recent = header.timestamp_ms >= min_timestamp_ms;
                terms.extend(controller.filter(|_| is_recent).zip(Some(Some(header.height))));
                controller = select_account(successors);
            }
        }
        terms.extend(controller.zip(Some(None)));
        terms
    }

    /// Returns whether `account` is a registrar, a controller or a treasury at `height`. Such an
    /// account cannot be frozen, closed or recovered, but keeps an earlier freeze or closure.
    pub fn is_system_account(&self, account: AccountId, height: Height) -> bool {
        let mut currencies = self.iter_currencies().take(self.count_currencies(height));
        account == self.get_registrar_account(self.get_shard(account))
            || self.find_controller(account, height) == Some(account)
            || currencies.any(|currency| currency.treasury == account)
    }

    /// Iterates over the currencies of the latest known epoch, in the order of their ids.
    pub fn iter_currencies(&self) -> impl Iterator<Item = &Currency> {
        self.genesis.currencies.iter().chain(self.added_currencies.iter().map_while(OnceLock::get))
    }

    /// Returns the number of currencies at `height`, provided its epoch is known.
    pub fn count_currencies(&self, height: Height) -> usize {
        self.get_validator_set(height).config().currencies.len()
    }

    /// Returns the currency with `id` in the latest known epoch.
    #[inline]
    pub fn get_currency(&self, id: CurrencyId) -> Option<&Currency> {
        self.genesis.currencies.get(id.as_index()).or_else(|| self.get_added_currency(id))
    }

    #[inline]
    fn get_added_currency(&self, id: CurrencyId) -> Option<&Currency> {
        self.added_currencies.get(id.as_index().checked_sub(self.genesis.currencies.len())?)?.get()
    }

    /// Returns the currency with `code` in the latest known epoch, ignoring ASCII case.
    pub fn find_currency(&self, code: &str) -> Option<CurrencyId> {
        let index = self.iter_currencies().position(|one| one.code.eq_ignore_ascii_case(code))?;
        Some(CurrencyId(index as u8))
    }

    /// Returns the value by which the leaf of `account` stores its balance in `currency` XORed: the
    /// supply for the treasury of an added currency, and otherwise 0. That treasury's unchanged
    /// leaf thus holds the whole supply, so no chunk ever creates money.
    #[inline]
    pub fn get_balance_mask(&self, account: AccountId, currency: CurrencyId) -> u64 {
        let added = self.get_added_currency(currency).filter(|added| added.treasury == account);
        added.map_or(0, |added| added.supply.0)
    }

    /// Checks that `commit` finalizes the block with `header`.
    pub fn verify_commit(
        &self,
        header: &BlockHeader,
        commit: &Commit,
    ) -> Result<(), CertificateError> {
        let (epoch, height) = (header.epoch, header.height);
        let latest_known_epoch = self.read_epochs().len() as u32;
        let validators = self.get_validator_set(height);
        // A later epoch cannot start below the first height of the latest known one.
        if epoch > latest_known_epoch && validators.epoch() >= latest_known_epoch {
            return Err(CertificateError::UnknownEpoch { epoch, latest_known_epoch });
        }
        if epoch != validators.epoch() {
            return Err(CertificateError::WrongEpoch {
                epoch,
                height,
                expected: validators.epoch(),
            });
        }
        let VoteCertificate { vote, aggregate } = commit.to_certificate(header);
        if let Some(restart) = self.iter_restarts_from(height).next()
            && (epoch > restart.epoch
                || (height == restart.height
                    && vote.kind.get_block_hash() != Some(restart.block_hash)))
        {
            return Err(CertificateError::ReplacedBlock { height });
        }
        let digest = SigningPayload::Vote(vote).compute_digest(self.get_signing_domain(height));
        validators.verify_quorum(digest, &aggregate)
    }
}
