//! The genesis bundle: the directory that `genesis create` writes and from which nodes join.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{
    NETWORK_FILE_VERSION, NetworkFile, NetworkNode, WithPath, build_spec, check_version,
    create_directory, read_genesis, read_json, revoke_public_access, write_atomically, write_json,
    write_trust_confirmation,
};
use basalt_runtime::{FrozenState, ShardState, count_snapshot_parts, verify_snapshot_part};
use basalt_types::{
    ChainSpec, ShardId, ShardSummary,
    encoding::{decode, encode},
};
use serde::{Deserialize, Serialize};

use crate::home_setup::{NETWORK_FILE_NAME, get_unix_ms};

const BUNDLE_VERSION: u16 = 1;
const PEERS_FILE_NAME: &str = "peers.json";

#[derive(Serialize, Deserialize)]
struct PeersFile {
    version: u16,
    validator_addresses: Vec<String>,
}

/// A directory with `genesis.json`, `peers.json`, `network.json` and `snapshots/`.
pub struct Bundle<'a> {
    pub directory: &'a Path,
}

impl Bundle<'_> {
    pub fn genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE_NAME)
    }

    /// Writes every file except the snapshots. The genesis comes last and marks a complete bundle.
    pub fn write_metadata(
        &self,
        spec: &ChainSpec,
        nodes: Vec<NetworkNode>,
        validator_addresses: Vec<String>,
    ) -> Result<()> {
        self.write_validator_addresses(validator_addresses)?;
        let network = NetworkFile {
            version: NETWORK_FILE_VERSION,
            chain_id: *spec.chain_id(),
            genesis: self.genesis_path(),
            test_accounts: None,
            nodes,
        };
        network.write(&self.directory.join(NETWORK_FILE_NAME))?;
        write_trust_confirmation(&self.genesis_path(), spec, get_unix_ms())?;
        Ok(write_json(&self.genesis_path(), spec.genesis())?)
    }

    /// Reads the genesis with its trust file, and verifies every proof of possession in the genesis.
    pub fn read_spec(&self) -> Result<ChainSpec> {
        let path = self.genesis_path();
        let genesis = read_genesis(&path)?;
        revoke_public_access(&self.directory.join("snapshots"));
        genesis.verify_possession_proofs().with_path(&path)?;
        Ok(build_spec(genesis, &path)?)
    }

    pub fn write_validator_addresses(&self, validator_addresses: Vec<String>) -> Result<()> {
        let peers = PeersFile { version: BUNDLE_VERSION, validator_addresses };
        Ok(write_json(&self.directory.join(PEERS_FILE_NAME), &peers)?)
    }

    pub fn read_validator_addresses(&self) -> Result<Vec<String>> {
        let path = self.directory.join(PEERS_FILE_NAME);
        let peers: PeersFile = read_json(&path)?;
        check_version(&path, peers.version, BUNDLE_VERSION)?;
        Ok(peers.validator_addresses)
    }

    pub fn write_snapshot(&self, shard: ShardId, state: &FrozenState) -> Result<()> {
        let part_count = count_snapshot_parts(&state.summary());
        let parts: Vec<Vec<u8>> =
            (0..part_count).map(|index| state.encode_part(index)).collect::<Result<_, _>>()?;
        let path = self.get_snapshot_path(shard);
        create_directory(path.parent().expect("a snapshot is in a subdirectory"))?;
        Ok(write_atomically(&path, &encode(&(BUNDLE_VERSION, parts)))?)
    }

    /// Reads the snapshot of `shard` and verifies it against `summary`.
    pub fn read_snapshot(&self, shard: ShardId, summary: ShardSummary) -> Result<FrozenState> {
        let path = self.get_snapshot_path(shard);
        let describe_error = || format!("{} does not match the genesis", path.display());
        let (version, parts): (u16, Vec<Vec<u8>>) =
            decode(&fs::read(&path).with_path(&path)?).with_context(describe_error)?;
        check_version(&path, version, BUNDLE_VERSION)?;
        let verify_part =
            |(index, bytes): (u32, Vec<u8>)| verify_snapshot_part(&summary, index, &bytes);
        let parts: Result<Vec<_>, _> = (0..).zip(parts).map(verify_part).collect();
        let state = ShardState::from_parts(shard, summary, parts.with_context(describe_error)?);
        Ok(state.with_context(describe_error)?.freeze())
    }

    pub fn get_snapshot_path(&self, shard: ShardId) -> PathBuf {
        self.directory.join(format!("snapshots/shard-{shard}.bin"))
    }
}
