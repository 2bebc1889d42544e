//! Finds and records the keys and controllers whose replacement a restart has undone, so that replicas refuse
//! their transactions.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use anyhow::{Context, Result};
use basalt_files::{
    OldKeys, ReplacedKeysFile, UndoneChanges, UndoneKeyChange, parse_account, parse_public_key,
};
use basalt_store::{DiskFileSystem, Store};
use basalt_types::{AccountId, ChainSpec, Height, PublicKey, Restart};

use super::undone_operations::KeyChanges;
use crate::output::print_line;

/// Parses `ACCOUNT=KEY`.
pub fn parse_new_key(text: &str) -> Result<(AccountId, PublicKey)> {
    let (account, key) = text.split_once('=').context("expected ACCOUNT=KEY")?;
    Ok((parse_account(account, false)?, parse_public_key(key)?.public_key()))
}

/// Sets the old keys of those `key_changes` whose shards the data `directory` has at `height`, which must be that of
/// the restart, on its branch. A restart must also be possible with an unreadable disk, so a failure is only a warning.
pub fn add_old_keys(
    directory: &Path,
    spec: &ChainSpec,
    height: Height,
    key_changes: &mut KeyChanges,
) {
    for shard in spec.iter_shards() {
        let changes = key_changes.iter_mut().filter(|(id, _)| spec.get_shard(**id) == shard);
        let changes = Vec::from_iter(changes);
        if changes.is_empty() || !directory.join(format!("shards/{shard}")).is_dir() {
            continue;
        }
        let load_state = || {
            let files = Arc::new(DiskFileSystem::new_read_only(directory));
            let store = Store::open(files, spec.chain_id(), &[shard], <_>::default())?;
            let stored = store.get_shard(shard).context("it is absent")?;
            stored.load_state(spec, height)?.context("it has no snapshot")
        };
        match load_state() {
            Ok(state) => changes.into_iter().for_each(|(&account, change)| {
                change.old_keys = state.find_authority(spec, account).map(|authority| OldKeys {
                    public_key: authority.public_key,
                    key_generation: authority.get_key_generation(),
                });
            }),
            Err(error) => eprintln!(
                "warning: cannot read the keys of shard {shard} at height {height} from {}: {error:#}",
                directory.display()
            ),
        }
    }
}

/// Returns the controllers after `restart`, which follows `kept`, that a later epoch of `known` has replaced.
pub fn list_replaced_controllers(
    known: &ChainSpec,
    kept: &ChainSpec,
    restart: &Restart,
) -> BTreeMap<AccountId, Height> {
    let height = restart.height.next();
    let latest = known.read_controllers(Height(u64::MAX), |controllers, first_height| {
        (first_height > height).then(|| controllers.accounts.clone())
    });
    let Some(latest) = latest.flatten() else { return BTreeMap::new() };
    let replaced = kept.read_controllers(height, |controllers, first_height| {
        let accounts = controllers.accounts.iter().filter(|account| !latest.contains(account));
        accounts.map(|&account| (account, first_height)).collect()
    });
    replaced.unwrap_or_default()
}

/// Adds what `restart` has `undone` to the list beside `genesis_path`.
pub fn save_replaced_keys(
    genesis_path: &Path,
    restart: &Restart,
    undone: UndoneChanges,
) -> Result<()> {
    let mut file = ReplacedKeysFile::read(genesis_path)?;
    file.add_restart(restart, undone);
    Ok(file.write(genesis_path)?)
}

/// Prints the restrictions that follow from `undone`.
pub fn print_restrictions(restart: &Restart, undone: &UndoneChanges) {
    if restart.count_pause_blocks() == 0 {
        return;
    }
    for (account, change) in &undone.key_changes {
        let is_named = change.height == UndoneKeyChange::OPERATOR_HEIGHT;
        if change.old_keys.map_or(is_named, |old| old.public_key != change.new_key) {
            print_line!("The keys of account {account} can only change to {}", change.new_key);
        }
    }
    for account in undone.replaced_controllers.keys() {
        print_line!("Controller {account} can only freeze, until --set-controllers is repeated");
    }
}
