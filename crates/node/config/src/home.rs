//! The layout of a node's home directory.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use basalt_files::{FileError, KeySeed, WithPath, read_json, read_spec, write_atomically};
use basalt_types::{
    AddressRecord, BlsSecretKey, ChainSpec, Genesis, PublicKey, ShardId, ValidatorId, ValidatorSet,
};

use crate::{ConfigError, ConfigOverride, NodeConfig, config::NetworkConfig};

/// Name of the genesis file in a home and in a network directory.
pub const GENESIS_FILE_NAME: &str = "genesis.json";
const NETWORK_KEY_NAME: &str = "network.key";
const CONSENSUS_KEY_NAME: &str = "consensus.key";
const ROTATION_PREFIX: &str = "rotation-";
/// Name of the file in the directory of a rotation that holds the validator's id as a JSON number.
pub const VALIDATOR_ID_FILE_NAME: &str = "validator-id.json";

/// The directory that holds one node's configuration, genesis, keys and data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Home {
    path: PathBuf,
}

/// The secret keys that a validator uses together.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct ValidatorSeeds {
    pub network: KeySeed,
    pub consensus: KeySeed,
}

/// The checked content of a home.
#[derive(Clone)]
pub struct LoadedHome {
    /// The directory.
    pub home: Home,
    /// The configuration, with overrides applied and an address for each genesis validator.
    pub config: NodeConfig,
    overrides: Vec<ConfigOverride>,
    /// A valid genesis.
    pub genesis: Genesis,
    /// The chain, with the epochs that the home has saved.
    pub spec: Arc<ChainSpec>,
    /// Seed of the Ed25519 key that identifies the node in the latest of those epochs.
    pub network_key: KeySeed,
    /// All keys of a validator, oldest first. Empty for an observer.
    pub validator_keys: Vec<ValidatorSeeds>,
    /// Whether the node validates or observes.
    pub role: NodeRole,
    /// The shards that the node stores, in ascending order.
    pub shards: Vec<ShardId>,
}

/// The role that a home's keys and configuration give its node.
#[derive(Clone)]
#[allow(missing_docs)]
pub enum NodeRole {
    Validator { id: ValidatorId, consensus_key: BlsSecretKey },
    Observer,
}

impl NodeRole {
    /// Returns `None` for an observer.
    pub fn find_validator_id(&self) -> Option<ValidatorId> {
        match self {
            Self::Validator { id, .. } => Some(*id),
            Self::Observer => None,
        }
    }
}

impl Home {
    /// Refers to the home at `path` without accessing it.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    /// Returns the directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the path of the configuration file.
    pub fn config_path(&self) -> PathBuf {
        self.path.join("config.toml")
    }

    /// Returns the path of the genesis file. The node saves the epoch proofs beside it. They tell a
    /// validator that is not in the genesis its id, and a node with an empty disk its peers.
    pub fn genesis_path(&self) -> PathBuf {
        self.path.join(GENESIS_FILE_NAME)
    }

    /// Returns the directory that has the opening state of the node's shards until each has a
    /// certified snapshot.
    pub fn opening_directory(&self) -> PathBuf {
        self.path.join("opening")
    }

    /// Returns the directory of the key files.
    pub fn keys_directory(&self) -> PathBuf {
        self.path.join("keys")
    }

    /// Returns the path of the Ed25519 key that every node has.
    pub fn network_key_path(&self) -> PathBuf {
        self.keys_directory().join(NETWORK_KEY_NAME)
    }

    /// Returns the path of the BLS key that only a validator has.
    pub fn consensus_key_path(&self) -> PathBuf {
        self.keys_directory().join(CONSENSUS_KEY_NAME)
    }

    /// Returns the root of the store, which holds everything that the node can sync again.
    pub fn data_directory(&self) -> PathBuf {
        self.path.join("data")
    }

    /// Returns the directory of the history index, which the node derives from its store.
    pub fn index_directory(&self) -> PathBuf {
        self.data_directory().join("index")
    }

    /// Returns the path of the log of a node that `localnet` or `testnet start` runs.
    pub fn log_path(&self) -> PathBuf {
        self.path.join("node.log")
    }

    /// Returns the path of the running node's [`ProcessLock`](crate::ProcessLock).
    pub fn lock_path(&self) -> PathBuf {
        self.path.join("node.pid")
    }

    /// Reads the configuration file.
    pub fn read_config(&self) -> Result<NodeConfig, ConfigError> {
        let path = self.config_path();
        toml::from_str(&fs::read_to_string(&path).with_path(&path)?).map_err(|cause| {
            ConfigError::Toml { origin: path.display().to_string(), cause: Box::new(cause) }
        })
    }

    /// Atomically replaces the configuration file.
    pub fn write_config(&self, config: &NodeConfig) -> Result<(), FileError> {
        let text = toml::to_string_pretty(config).expect("the configuration is a TOML table");
        write_atomically(&self.config_path(), text.as_bytes())
    }

    /// Returns the directories of the keys that rotations have added, by their numbers.
    pub fn list_rotation_directories(&self) -> Result<BTreeMap<u32, PathBuf>, FileError> {
        let (path, mut directories) = (self.keys_directory(), BTreeMap::new());
        for entry in fs::read_dir(&path).with_path(&path)? {
            let entry = entry.with_path(&path)?;
            let name = entry.file_name();
            let number =
                name.to_str().and_then(|name| name.strip_prefix(ROTATION_PREFIX)?.parse().ok());
            directories.extend(number.map(|number: u32| (number, entry.path())));
        }
        Ok(directories)
    }

    /// Returns the directory for the keys of the next rotation, which does not exist.
    pub fn get_next_rotation_directory(&self) -> Result<PathBuf, FileError> {
        let last_number = self.list_rotation_directories()?.into_keys().next_back().unwrap_or(0);
        Ok(self
            .keys_directory()
            .join(format!("{ROTATION_PREFIX}{}", last_number.saturating_add(1))))
    }

    /// Reads all key pairs of a validator, oldest first. The first pair may have been deleted.
    pub fn read_validator_keys(&self) -> Result<Vec<ValidatorSeeds>, FileError> {
        let rotations = self.list_rotation_directories()?;
        let has_first_pair = rotations.is_empty() || self.network_key_path().exists();
        let directories = has_first_pair
            .then(|| self.keys_directory())
            .into_iter()
            .chain(rotations.into_values());
        directories.map(|directory| ValidatorSeeds::read_files(&directory)).collect()
    }

    fn read_checked_config(
        &self,
        overrides: &[ConfigOverride],
        genesis: &Genesis,
    ) -> Result<NodeConfig, ConfigError> {
        let mut config =
            overrides.iter().try_fold(self.read_config()?, NodeConfig::apply_override)?;
        let mut observer_keys = HashSet::new();
        config.network.allowed_observers.retain(|&key| observer_keys.insert(key));
        let address_count = config.network.validator_addresses.len();
        let validator_count = genesis.validators.len();
        if address_count < validator_count {
            return Err(ConfigError::AddressCount { address_count, validator_count });
        }
        match &config.network.public_address {
            Some(address) if !AddressRecord::is_valid_address(address) => {
                Err(ConfigError::PublicAddress { address: address.clone() })
            }
            _ => Ok(config),
        }
    }

    /// Reads the configuration, the genesis, the epochs and the keys, and checks that they are
    /// consistent.
    pub fn load(&self, overrides: &[ConfigOverride]) -> Result<LoadedHome, ConfigError> {
        self.load_files(overrides, false)
    }

    /// Like [`Self::load`], but accepts revoked keys, because a recovery may undo that change.
    pub fn load_for_recovery(&self) -> Result<LoadedHome, ConfigError> {
        self.load_files(&[], true)
    }

    /// Like [`Self::load`], but leaves the refusal of revoked keys to [`Self::resolve_role`].
    pub fn load_for_node(&self, overrides: &[ConfigOverride]) -> Result<LoadedHome, ConfigError> {
        self.load_files(overrides, true)
    }

    fn load_files(
        &self,
        overrides: &[ConfigOverride],
        accepts_revoked_keys: bool,
    ) -> Result<LoadedHome, ConfigError> {
        // A directory that is no home is reported by its missing configuration.
        self.read_config()?;
        let spec = Arc::new(read_spec(&self.genesis_path())?);
        let genesis = spec.genesis().clone();
        let config = self.read_checked_config(overrides, &genesis)?;

        let (role, network_key, shards) = self.find_role(&config, &spec, accepts_revoked_keys)?;
        let validator_keys =
            if config.observer.is_none() { self.read_validator_keys()? } else { Vec::new() };
        let (home, overrides) = (self.clone(), overrides.to_vec());
        Ok(LoadedHome {
            home,
            config,
            overrides,
            genesis,
            spec,
            network_key,
            validator_keys,
            role,
            shards,
        })
    }

    /// Returns the role, the network key and the genesis shards of the node in the latest epoch of
    /// `spec`.
    pub fn resolve_role(
        &self,
        config: &NodeConfig,
        spec: &ChainSpec,
    ) -> Result<(NodeRole, KeySeed, Vec<ShardId>), ConfigError> {
        self.find_role(config, spec, false)
    }

    fn find_role(
        &self,
        config: &NodeConfig,
        spec: &ChainSpec,
        accepts_revoked_keys: bool,
    ) -> Result<(NodeRole, KeySeed, Vec<ShardId>), ConfigError> {
        let has_validator_keys =
            self.consensus_key_path().exists() || !self.list_rotation_directories()?.is_empty();
        if !has_validator_keys || config.observer.is_some() {
            let seed = KeySeed::read_file(&self.network_key_path())?;
            let network_key = derive_public_key(&seed);
            match (find_owner(&spec.get_latest_validators(), network_key), &config.observer) {
                (Some(validator), Some(_)) if has_validator_keys => {
                    return Err(ConfigError::ObserverIsValidator { validator });
                }
                // A change can name an observer's key without its consent.
                (_, Some(observer)) => {
                    let shards = observer.resolve_shards(spec.genesis())?;
                    return Ok((NodeRole::Observer, seed, shards));
                }
                (None, None) => return Err(ConfigError::UnknownValidator { network_key }),
                // The missing consensus key is reported below.
                (Some(_), None) => {}
            }
        }
        let (all_keys, validators) = (self.read_validator_keys()?, spec.get_latest_validators());
        let newest_keys = &all_keys[all_keys.len() - 1];
        let network_key = derive_public_key(&newest_keys.network);
        // A change may have given a further key of this home to another id.
        let find_id =
            |keys: &ValidatorSeeds| find_first_owner(spec, derive_public_key(&keys.network));
        let id = match all_keys.iter().find_map(find_id) {
            Some(id) => Some(id),
            None => self.read_recorded_id()?,
        };
        let (id, entry) = id
            .and_then(|id| Some((id, validators.members().get(id.as_index())?)))
            .ok_or(ConfigError::UnknownValidator { network_key })?;
        let is_current =
            |keys: &&ValidatorSeeds| derive_public_key(&keys.network) == entry.network_key;
        let keys = match all_keys.iter().find(is_current) {
            Some(keys)
                if keys.consensus.to_bls_secret_key().get_public_key() == entry.consensus_key =>
            {
                keys
            }
            Some(_) => return Err(ConfigError::ConsensusKey { validator: id }),
            // The node has missed the activation of these keys, and learns of it from its peers.
            None if accepts_revoked_keys || find_id(newest_keys).is_none() => newest_keys,
            None => return Err(ConfigError::RevokedKey { validator: id, network_key }),
        };
        let consensus_key = keys.consensus.to_bls_secret_key();
        Ok((NodeRole::Validator { id, consensus_key }, keys.network.clone(), entry.shards.clone()))
    }

    /// Returns the id for which the newest keys were generated. Release 0.3.0 recorded none.
    fn read_recorded_id(&self) -> Result<Option<ValidatorId>, FileError> {
        let directory = self.list_rotation_directories()?.into_values().next_back();
        let path = directory.map(|directory| directory.join(VALIDATOR_ID_FILE_NAME));
        path.filter(|path| path.exists()).map(|path| read_json(&path)).transpose()
    }
}

fn derive_public_key(seed: &KeySeed) -> PublicKey {
    seed.to_secret_key().get_public_key()
}

/// Returns the validator that has `network_key` in the earliest epoch in which any has it.
fn find_first_owner(spec: &ChainSpec, network_key: PublicKey) -> Option<ValidatorId> {
    spec.list_validator_sets().iter().find_map(|validators| find_owner(validators, network_key))
}

fn find_owner(validators: &ValidatorSet, network_key: PublicKey) -> Option<ValidatorId> {
    let index = validators.members().iter().position(|one| one.network_key == network_key)?;
    Some(ValidatorId(index as u16))
}

impl LoadedHome {
    /// Reads the addresses and the allowed observers from the configuration file again. Returns
    /// whether they have changed.
    pub fn reload_peer_settings(&mut self) -> Result<bool, ConfigError> {
        let NetworkConfig { public_address, allowed_observers, validator_addresses, .. } =
            self.home.read_checked_config(&self.overrides, &self.genesis)?.network;
        let network = NetworkConfig {
            public_address,
            allowed_observers,
            validator_addresses,
            ..self.config.network.clone()
        };
        Ok(std::mem::replace(&mut self.config.network, network) != self.config.network)
    }
}

impl ValidatorSeeds {
    /// Reads the two key files in `directory`.
    pub fn read_files(directory: &Path) -> Result<Self, FileError> {
        let read_file = |name| KeySeed::read_file(&directory.join(name));
        Ok(Self {
            network: read_file(NETWORK_KEY_NAME)?,
            consensus: read_file(CONSENSUS_KEY_NAME)?,
        })
    }

    /// Creates the two key files in `directory`.
    pub fn create_files(&self, directory: &Path) -> Result<(), FileError> {
        self.network.create_file(&directory.join(NETWORK_KEY_NAME))?;
        self.consensus.create_file(&directory.join(CONSENSUS_KEY_NAME))
    }
}
