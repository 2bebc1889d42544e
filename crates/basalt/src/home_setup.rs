//! Steps of creating a home that test networks and production networks share.

use std::{net::Ipv6Addr, path::Path, sync::Arc};

use anyhow::{Result, ensure};
use basalt_config::Home;
use basalt_files::{
    KeySeed, ReplacedKeysFile, create_directory, read_genesis, read_spec, write_json,
    write_trust_confirmation,
};
use basalt_genesis::Host;
use basalt_node::AddressBook;
use basalt_runtime::FrozenState;
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{AddressRecord, ChainSpec, ShardId};
use unicode_normalization::UnicodeNormalization;

/// Name of the file that describes a network to its clients.
pub const NETWORK_FILE_NAME: &str = "network.json";

/// Creates the key files. Only a validator has a `consensus_key`.
pub fn create_key_files(
    home: &Home,
    network_key: &KeySeed,
    consensus_key: Option<&KeySeed>,
) -> Result<()> {
    create_directory(&home.keys_directory())?;
    network_key.create_file(&home.network_key_path())?;
    if let Some(consensus_key) = consensus_key {
        consensus_key.create_file(&home.consensus_key_path())?;
    }
    Ok(())
}

/// Writes a genesis file. Fails if `path` already holds the genesis of another chain.
pub fn install_genesis(path: &Path, spec: &ChainSpec) -> Result<()> {
    if !path.exists() {
        return Ok(write_json(path, spec.genesis())?);
    }
    let (chain_id, expected) = (read_genesis(path)?.compute_chain_id(), *spec.chain_id());
    ensure!(
        chain_id == expected,
        "{} has chain id {chain_id}, expected {expected}",
        path.display()
    );
    Ok(())
}

/// Returns the local time in milliseconds since the Unix epoch.
pub fn get_unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Records that the latest epoch beside `genesis_path` is current, and returns that chain.
pub fn confirm_trust(genesis_path: &Path) -> Result<ChainSpec> {
    let spec = read_spec(genesis_path)?;
    write_trust_confirmation(genesis_path, &spec, get_unix_ms())?;
    Ok(spec)
}

/// Anyone can derive the keys of a test network, so its trust gains nothing by expiring. The node repairs
/// or reports a damaged file.
pub fn confirm_test_trust(genesis_path: &Path) {
    if let Err(error) = confirm_trust(genesis_path) {
        eprintln!("warning: {error}");
    }
}

/// Adds the valid ones of `records` to the addresses that are saved beside `genesis_path`.
pub fn save_address_records(
    genesis_path: &Path,
    spec: &ChainSpec,
    records: Vec<AddressRecord>,
) -> Result<()> {
    let validators = spec.get_latest_validators();
    let mut book = AddressBook::load(*spec.chain_id(), genesis_path, &validators);
    records.into_iter().for_each(|record| book.insert_record(record, &validators));
    book.save_changes()?;
    Ok(())
}

/// Opens or creates the store in the home's data directory.
pub fn open_store(home: &Home, spec: &ChainSpec, shards: &[ShardId]) -> Result<Store> {
    create_directory(&home.data_directory())?;
    let file_system = Arc::new(DiskFileSystem::new(home.data_directory()));
    Ok(Store::open(file_system, spec.chain_id(), shards, StoreOptions::default())?)
}

/// Opens the store in `directory` without its shards, and without changing or locking it.
pub fn open_read_only_store(directory: &Path, spec: &ChainSpec) -> Result<Store> {
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    let file_system = Arc::new(DiskFileSystem::new_read_only(directory));
    Ok(Store::open(file_system, spec.chain_id(), &[], StoreOptions::default())?)
}

/// Writes `state` as a snapshot of `shard`, which must be one of the store's shards.
pub fn install_snapshot(store: &Store, shard: ShardId, state: &FrozenState) -> Result<()> {
    let shard_store = store.get_shard(shard).expect("the store was opened with this shard");
    shard_store.snapshots().write(state)?;
    Ok(())
}

/// Records that the validator has never voted, which lets it vote without first learning the head
/// from a quorum. Changes nothing if an intact vote record exists.
pub fn write_empty_vote_record(store: &Store) -> Result<()> {
    if store.votes().load()?.is_none() {
        store.votes().write_synced(&[])?;
    }
    Ok(())
}

/// Checks a DNS name or IP address, and returns it as it appears in `host:port`.
pub fn parse_host(text: &str) -> Result<String> {
    if let Ok(address) = text.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
        return Ok(format!("[{address}]"));
    }
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    ensure!(
        !text.is_empty() && text.bytes().all(is_allowed),
        "expected a host name or an IP address, without a port"
    );
    Ok(text.to_ascii_lowercase())
}

/// Returns a region name in Unicode NFC. Fails if it differs from one of `earlier_hosts` only in
/// letter case, width or punctuation, because replica placement would see two failure domains.
pub fn parse_region<'a>(
    text: &str,
    earlier_hosts: impl IntoIterator<Item = &'a Host>,
) -> Result<String> {
    ensure!(!text.is_empty(), "expected a region name");
    let name: String = text.nfc().collect();
    ensure!(!name.contains(char::is_control), "expected no control character");
    let fold_spelling = |name: &str| -> String {
        name.nfkc()
            .filter(|character| character.is_alphanumeric())
            .flat_map(char::to_lowercase)
            .collect()
    };
    let folded_name = fold_spelling(&name);
    for Host { region, .. } in earlier_hosts {
        ensure!(
            *region == name || fold_spelling(region) != folded_name,
            "an earlier row spells this region {region:?}"
        );
    }
    Ok(name)
}

/// Gives the home of `genesis_path` the replaced keys beside `source_path`, unless it has its own list.
pub fn copy_replaced_keys(source_path: &Path, genesis_path: &Path) -> Result<()> {
    if ReplacedKeysFile::read(genesis_path)?.undone.is_empty() {
        ReplacedKeysFile::read(source_path)?.write(genesis_path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalizes_region_and_rejects_other_spellings() {
        let hosts = [Host { name: "node0".into(), region: "S\u{e3}o Paulo".into() }];
        for text in ["S\u{e3}o Paulo.", "\u{ff33}\u{e3}o Paulo", "east\0"] {
            assert!(parse_region(text, &hosts).is_err(), "{text:?}");
        }
        assert_eq!(parse_region("Sa\u{303}o Paulo", &hosts).unwrap(), hosts[0].region);
        let message = parse_region("são paulo", &hosts).unwrap_err().to_string();
        assert_eq!(message, "an earlier row spells this region \"São Paulo\"");
    }
}
