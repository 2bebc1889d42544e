//! The layout of a node's home directory.

use std::{
    fs,
    path::{Path, PathBuf},
};

use basalt_files::{FileError, KeySeed, WithPath, read_genesis, write_atomically};
use basalt_types::{BlsSecretKey, Genesis, PublicKey, ShardId, ValidatorId};

use crate::{ConfigError, ConfigOverride, NodeConfig};

/// Name of the genesis file in a home and in a network directory.
pub const GENESIS_FILE_NAME: &str = "genesis.json";

/// The directory that holds one node's configuration, genesis, keys and data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Home {
    path: PathBuf,
}

/// The checked content of a home.
pub struct LoadedHome {
    /// The directory.
    pub home: Home,
    /// The configuration, with overrides applied and one address for each validator.
    pub config: NodeConfig,
    /// A valid genesis.
    pub genesis: Genesis,
    /// Seed of the Ed25519 key that identifies the node.
    pub network_key: KeySeed,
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

    /// Returns the path of the genesis file.
    pub fn genesis_path(&self) -> PathBuf {
        self.path.join(GENESIS_FILE_NAME)
    }

    /// Returns the directory of the key files.
    pub fn keys_directory(&self) -> PathBuf {
        self.path.join("keys")
    }

    /// Returns the path of the Ed25519 key that every node has.
    pub fn network_key_path(&self) -> PathBuf {
        self.keys_directory().join("network.key")
    }

    /// Returns the path of the BLS key that only a validator has.
    pub fn consensus_key_path(&self) -> PathBuf {
        self.keys_directory().join("consensus.key")
    }

    /// Returns the root of the store, which holds everything that the node can sync again.
    pub fn data_directory(&self) -> PathBuf {
        self.path.join("data")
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

    /// Reads the configuration, the genesis and the keys, and checks that they are consistent.
    pub fn load(&self, overrides: &[ConfigOverride]) -> Result<LoadedHome, ConfigError> {
        let config = overrides.iter().try_fold(self.read_config()?, NodeConfig::apply_override)?;
        let genesis = read_genesis(&self.genesis_path())?;
        let address_count = config.network.validator_addresses.len();
        let validator_count = genesis.validators.len();
        if address_count != validator_count {
            return Err(ConfigError::AddressCount { address_count, validator_count });
        }
        let network_key = KeySeed::read_file(&self.network_key_path())?;
        let public_key = network_key.to_secret_key().get_public_key();
        let (role, shards) = self.resolve_role(&config, &genesis, public_key)?;
        Ok(LoadedHome { home: self.clone(), config, genesis, network_key, role, shards })
    }

    /// Returns the role and the shards of the node that has `network_key` and this home's keys.
    pub fn resolve_role(
        &self,
        config: &NodeConfig,
        genesis: &Genesis,
        network_key: PublicKey,
    ) -> Result<(NodeRole, Vec<ShardId>), ConfigError> {
        let index = genesis.validators.iter().position(|entry| entry.network_key == network_key);
        match (index.map(|index| ValidatorId(index as u16)), &config.observer) {
            (Some(id), None) => {
                let entry = &genesis.validators[id.as_index()];
                let consensus_key =
                    KeySeed::read_file(&self.consensus_key_path())?.to_bls_secret_key();
                if consensus_key.get_public_key() != entry.consensus_key {
                    return Err(ConfigError::ConsensusKey { validator: id });
                }
                Ok((NodeRole::Validator { id, consensus_key }, entry.shards.clone()))
            }
            (None, Some(observer)) => Ok((NodeRole::Observer, observer.resolve_shards(genesis)?)),
            (Some(validator), Some(_)) => Err(ConfigError::ObserverIsValidator { validator }),
            (None, None) => Err(ConfigError::UnknownValidator { network_key }),
        }
    }
}
