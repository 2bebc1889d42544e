//! Records the keys whose replacement a restart has undone, so that the node refuses their transactions.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use anyhow::Result;
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{ChainSpec, ReplacedKey};

use super::undone_operations::KeyChanges;
use crate::output::print_line;

/// Writes those of `key_changes` that concern the shards in the new data `directory`. It keeps `earlier_keys`, which
/// an earlier restart has recorded: their changes may never have been repeated.
pub fn write_replaced_keys(
    directory: &Path,
    spec: &ChainSpec,
    key_changes: &KeyChanges,
    earlier_keys: Vec<ReplacedKey>,
) -> Result<()> {
    let mut keys = BTreeMap::from_iter(earlier_keys.into_iter().map(|key| (key.account, key)));
    let list_changes =
        |shard| key_changes.iter().filter(move |(account, _)| spec.get_shard(**account) == shard);
    let shards = Vec::from_iter(spec.iter_shards().filter(|&shard| {
        list_changes(shard).next().is_some() && directory.join(format!("shards/{shard}")).is_dir()
    }));
    if keys.is_empty() && shards.is_empty() {
        return Ok(());
    }
    let files = Arc::new(DiskFileSystem::new(directory));
    let store = Store::open(files, spec.chain_id(), &shards, StoreOptions::default())?;
    // The repeat of an interrupted `join` may no longer have the old data.
    let written_keys = store.replaced_keys().read_value()?.unwrap_or_default();
    keys.extend(written_keys.into_iter().map(|key| (key.account, key)));
    for stored in store.iter_shards() {
        let (shard, state) = (stored.shard(), stored.load_state(spec, spec.get_restart_height())?);
        let Some(state) = state else {
            eprintln!("warning: shard {shard} has no state, so this node admits its replaced keys");
            continue;
        };
        for (&account, change) in list_changes(shard) {
            let authority = state.find_authority(spec, account);
            let Some(authority) = authority.filter(|one| one.public_key != change.new_key) else {
                continue;
            };
            let (public_key, key_generation) =
                (authority.public_key, authority.get_key_generation());
            // An earlier restart at a greater height may have undone the change that followed.
            let later = keys.get(&account).filter(|key| key.public_key == change.new_key);
            let new_key = later.map_or(change.new_key, |key| key.new_key);
            keys.insert(account, ReplacedKey { account, public_key, key_generation, new_key });
            print_line!("The keys of account {account} can only repeat their undone change");
        }
    }
    Ok(store.replaced_keys().write_value(&keys.into_values().collect())?)
}
