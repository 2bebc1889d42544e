//! The genesis, keys and initial disks of a scenario.

use std::sync::{Arc, LazyLock};

use basalt_genesis::{
    CommitteePolicy, CurrencyPlan, GenesisPlan, Host, OpeningState, UserAccounts, ValidatorPlan,
};
use basalt_protocol::Role;
use basalt_runtime::{Account, ShardState, TransactionRules};
use basalt_store::{MemoryFileSystem, Store, StoreError, StoreOptions};
use basalt_types::{
    AccountId, Amount, BlsPublicKey, BlsSignature, ChainSpec, Currency, CurrencyId, Feature,
    GENESIS_VERSION, Hash, HashDomain, Height, KeySignature, Nonce, PeerId, PublicKey, SecretKey,
    Signatures, SignedTransaction, SigningDomain, Transaction, ValidatorId, ValidatorKeys,
};

use crate::Scenario;
use crate::signatures::{LinearKey, LinearScheme};

/// The balance of each funded account in each currency.
pub const OPENING_BALANCE: Amount = Amount(1000);
pub(crate) const CURRENCY_CODES: [&str; 3] = ["USD", "EUR", "MXN"];
/// Small segments let pruning take effect within a short run.
pub(crate) const MAX_SEGMENT_RECORDS: usize = 4;

/// All accounts share these keys, so a client can sign whichever rotation was finalized.
pub(crate) static ACCOUNT_KEYS: LazyLock<[(PublicKey, SecretKey); 3]> = LazyLock::new(|| {
    let keys = [1, 2, 3].map(|byte| SecretKey::from_seed(&[byte; 32]));
    keys.map(|key| (key.get_public_key(), key))
});

pub(crate) fn get_account_key(public_key: PublicKey) -> &'static SecretKey {
    &ACCOUNT_KEYS.iter().find(|(key, _)| *key == public_key).expect("accounts use ACCOUNT_KEYS").1
}

/// Signs `transaction` for each signer, whose threshold, keys and key generation `get_keys` returns. The expiry height
/// selects among the keys.
pub(crate) fn sign_with_keys<'a>(
    transaction: Transaction,
    domain: &SigningDomain,
    get_keys: impl Fn(AccountId) -> ((u8, &'a [PublicKey]), u64),
) -> SignedTransaction {
    let (hash, mut signatures) =
        (transaction.compute_hash(domain.chain_id()), Signatures::default());
    for (signer_index, account) in (0..).zip(transaction.list_signers()) {
        let (digest, ((threshold, keys), key_generation)) =
            (transaction.compute_digest(domain, &hash, account), get_keys(account));
        let key_set = basalt_types::KeySet::new(threshold, keys.iter().copied());
        let key_set_id = key_set.ok().and_then(|set| set.find_covered_id());
        let covered_id = transaction.replay_key.bind_key_generation(key_set_id, key_generation);
        let digest = basalt_types::bind_digest(digest, covered_id);
        let indexed_keys =
            (0..).zip(keys).cycle().skip(transaction.expiry_height.0 as usize % keys.len());
        for (key_index, &key) in indexed_keys.take(threshold.into()) {
            signatures.insert(KeySignature {
                signer_index,
                key_index,
                signature: get_account_key(key).sign(&digest),
            });
        }
    }
    SignedTransaction { transaction, signatures }
}

/// Returns the key with which `validator` signs proposals and witness manifests.
pub fn derive_network_key(validator: ValidatorId) -> SecretKey {
    SecretKey::from_seed(&Hash::from_value(HashDomain::DerivedKey, &("network", validator)).0)
}

pub(crate) fn derive_public_keys(key_id: ValidatorId) -> ValidatorKeys {
    let network_key = derive_network_key(key_id).get_public_key();
    ValidatorKeys {
        // The stand-in scheme only compares this key, and accepts only this proof.
        consensus_key: BlsPublicKey(std::array::from_fn(|offset| network_key.0[offset % 32])),
        possession_proof: BlsSignature([0; 48]),
        network_key,
    }
}

struct FundedAccounts {
    account_count: u64,
    nonce_range_count: u64,
    has_distinct_accounts: bool,
}

impl UserAccounts for FundedAccounts {
    fn count_accounts(&self) -> u64 {
        self.account_count
    }

    fn sum_balances(&self, _: CurrencyId) -> u128 {
        (self.account_count * OPENING_BALANCE.0).into()
    }

    fn create_accounts(&self, ids: &[AccountId]) -> Vec<Account> {
        let balances = (0..CURRENCY_CODES.len() as u8).map(|id| (CurrencyId(id), OPENING_BALANCE));
        let mut account = Account::new(ACCOUNT_KEYS[0].0, balances);
        for number in 1..=self.nonce_range_count {
            let result = account.authority.nonces.insert(Nonce(number << 52), Height(1 << 40), 0);
            result.expect("nonce_range_count is at most MAX_NONCE_RANGES");
        }
        let mut accounts = vec![account; ids.len()];
        for (account, id) in accounts.iter_mut().zip(ids).filter(|_| self.has_distinct_accounts) {
            let result = account.authority.nonces.insert(Nonce(1 << 40 | id.0), Height(1 << 40), 0);
            result.expect("nonce_range_count is below MAX_NONCE_RANGES");
        }
        accounts
    }
}

fn build_plan(scenario: &Scenario) -> GenesisPlan {
    let plan_validator = |(index, &stake): (u16, &u64)| {
        let ValidatorKeys { consensus_key, possession_proof, network_key } =
            derive_public_keys(ValidatorId(index));
        let region = scenario.get_region_label(PeerId(index));
        ValidatorPlan {
            consensus_key,
            possession_proof,
            network_key,
            stake,
            host: Host { region, name: index.to_string() },
        }
    };
    let (account_count, key) = (scenario.account_count, ACCOUNT_KEYS[0].0);
    let currencies = CURRENCY_CODES.map(|code| {
        let supply = Amount((account_count + 1) * OPENING_BALANCE.0);
        let currency = Currency { code: code.into(), decimals: 2, supply, treasury: AccountId(0) };
        CurrencyPlan { currency, treasury_key: key }
    });
    let Scenario { nonce_range_count, has_distinct_accounts, .. } = *scenario;
    let users =
        Box::new(FundedAccounts { account_count, nonce_range_count, has_distinct_accounts });
    let opening_state = OpeningState::new(users, currencies.into(), key, scenario.shard_count);
    let mut committee = CommitteePolicy { allows_unsafe_sizes: true, ..Default::default() };
    if let Some(seat_count) = scenario.seat_count {
        committee.set_seat_count(seat_count);
    }
    GenesisPlan {
        controllers: None,
        version: GENESIS_VERSION,
        name: format!("simulation-{}", scenario.seed),
        parameters: scenario.parameters.clone(),
        committee,
        validators: (0..)
            .zip(&scenario.stakes[..scenario.stakes.len() - scenario.joiner_count])
            .map(plan_validator)
            .collect(),
        opening_state: opening_state.expect("the scenario's accounts are valid"),
    }
}

pub(crate) struct TestChain {
    pub spec: Arc<ChainSpec>,
    pub opening_states: Vec<ShardState>,
}

impl TestChain {
    pub fn new(scenario: &Scenario) -> Self {
        let (mut genesis, opening_states) =
            build_plan(scenario).build().expect("the plan is valid");
        genesis.version = scenario.genesis_version;
        genesis.parameters = genesis.parameters.convert_to_version(genesis.version);
        genesis.controllers =
            scenario.build_controllers(0).filter(|_| genesis.version.has(Feature::Controllers));
        let scheme = Arc::new(LinearScheme::new(scenario.stakes.len()));
        let spec = ChainSpec::with_scheme(genesis, scheme).expect("the genesis is valid");
        Self { spec: Arc::new(spec), opening_states }
    }

    pub fn build_role(scenario: &Scenario, node: PeerId) -> Role {
        if node.as_index() >= scenario.stakes.len() {
            let shards = scenario.observers[node.as_index() - scenario.stakes.len()].clone();
            return Role::Observer { shards };
        }
        let id = ValidatorId(node.0);
        let consensus_key = Arc::new(LinearKey::new(id));
        Role::Validator { id, consensus_key, network_key: derive_network_key(id) }
    }

    pub fn open_store(&self, disk: &MemoryFileSystem, role: &Role) -> Result<Store, StoreError> {
        let options =
            StoreOptions { max_segment_records: MAX_SEGMENT_RECORDS, ..Default::default() };
        let shards = role.get_shards(&self.spec);
        let store = Store::open(Arc::new(disk.clone()), self.spec.chain_id(), shards, options)?;
        store.open_existing_shards(self.spec.iter_shards()).map(|()| store)
    }

    /// Returns the disk of a node that has never run: an empty vote record and the opening states.
    pub fn create_disk(&self, role: &Role) -> MemoryFileSystem {
        let disk = MemoryFileSystem::new();
        let initialize_store = |store: Store| {
            for stored in store.iter_shards() {
                stored
                    .snapshots()
                    .write(&self.opening_states[stored.shard().as_index()].freeze())?;
            }
            store.votes().write_synced(&[])
        };
        self.open_store(&disk, role).and_then(initialize_store).expect("a new disk has no faults");
        disk
    }
}
