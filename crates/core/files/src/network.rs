//! `network.json`: the file from which clients learn a network's genesis and nodes.

use std::path::{Path, PathBuf};

use basalt_types::{Amount, ChainSpec, Genesis, Hash, ShardId, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::{
    DerivedKeys, FileError, FileErrorKind, WithPath, build_spec, check_version, disk::get_parent,
    read_genesis, read_json, write_json,
};

/// Version of the `network.json` format.
pub const NETWORK_FILE_VERSION: u16 = 1;

/// The content of `network.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkFile {
    /// Equals [`NETWORK_FILE_VERSION`].
    pub version: u16,
    /// Hash of the genesis.
    pub chain_id: Hash,
    /// Path of `genesis.json`. On disk it is relative to the directory of `network.json`;
    /// [`NetworkFile::read`] resolves it.
    pub genesis: PathBuf,
    /// Present only for test networks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub test_accounts: Option<TestAccounts>,
    /// The validators in id order, then the observers.
    pub nodes: Vec<NetworkNode>,
}

/// The funded accounts of a test network: numbers `0..account_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestAccounts {
    /// The seed of every key.
    pub seed: u64,
    /// Number of user accounts, without the treasury and registrar accounts that follow them.
    pub account_count: u64,
}

/// One node of a network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkNode {
    /// Absent for an observer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validator: Option<ValidatorId>,
    /// Name or address of the node's machine.
    #[serde(default)]
    pub host: String,
    /// Region of the node's machine.
    #[serde(default)]
    pub region: String,
    /// Base URL of the HTTP API, without a trailing slash.
    pub api_url: String,
    /// The node's home on its own machine. Absent in a production network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home: Option<PathBuf>,
    /// The shards that the node stored at first. It is a hint, because replicas move.
    #[serde(default)]
    pub shards: Vec<ShardId>,
    /// Voting weight, 0 for an observer.
    #[serde(default)]
    pub stake: u64,
    /// Process id at the last start of `basalt localnet`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
}

impl TestAccounts {
    /// Opening balance of every user account, in minor units of USD (currency 0).
    pub const OPENING_BALANCE: Amount = Amount(1_000_000_000);

    /// Returns the network's keys.
    pub fn get_keys(self) -> DerivedKeys {
        DerivedKeys::new(self.seed)
    }
}

impl NetworkFile {
    /// Reads the file at `path` and resolves its `genesis` path.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut network: Self = read_json(path)?;
        check_version(path, network.version, NETWORK_FILE_VERSION)?;
        network.genesis = get_parent(path).join(&network.genesis);
        Ok(network)
    }

    /// Atomically writes the file. A `genesis` under the directory of `path` is made relative.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let genesis = self.genesis.strip_prefix(get_parent(path)).unwrap_or(&self.genesis);
        write_json(path, &Self { genesis: genesis.to_owned(), ..self.clone() })
    }

    /// Reads the network's genesis and checks it against `chain_id`.
    pub fn read_genesis(&self) -> Result<Genesis, FileError> {
        let genesis = read_genesis(&self.genesis)?;
        let (chain_id, expected) = (genesis.compute_chain_id(), self.chain_id);
        if chain_id != expected {
            return Err(FileErrorKind::ChainId { chain_id, expected }).with_path(&self.genesis);
        }
        Ok(genesis)
    }

    /// Like [`Self::read_genesis`], with the epochs and restarts that are saved beside the genesis.
    pub fn read_spec(&self) -> Result<ChainSpec, FileError> {
        build_spec(self.read_genesis()?, &self.genesis)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn resolves_genesis_path_on_read_and_restores_it_on_write() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("network.json");
        let nodes = json!([{ "api_url": "http://127.0.0.1:7001" }]);
        let content = json!({ "version": 1, "chain_id": Hash::default(), "genesis": "g.json", "nodes": nodes });
        write_json(&path, &content).unwrap();

        let network = NetworkFile::read(&path).unwrap();
        assert_eq!(network.genesis, directory.path().join("g.json"));
        network.write(&path).unwrap();
        assert_eq!(read_json::<Value>(&path).unwrap()["genesis"], "g.json");
    }
}
