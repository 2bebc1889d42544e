//! Lists the undone operations whose repetition is urgent, as far as a node's old data shows them.
//!
//! After a restart, an old key pays again unless its account is frozen during the pause, and a hold
//! expires unless its settlement is repeated.

use std::io::Write;
use std::{collections::BTreeMap, path::Path, sync::Arc};

use anyhow::Result;
use basalt_config::Home;
use basalt_files::{AtomicFile, UndoneKeyChange, WithPath};
use basalt_store::{DiskFileSystem, Store};
use basalt_types::{
    AccountChange, AccountId, ChainSpec, Height, Operation, Outcome, PublicKey, Restart,
    Transaction,
};

use super::join::format_directory_suffix;
use crate::{home_setup::open_read_only_store, output::print_line};

pub type KeyChanges = BTreeMap<AccountId, UndoneKeyChange>;

const HEADER: &str = "height,operation,account,payment_id,hold_expires_at_ms";

/// Returns the highest height through `max_height` at which the data directories `old` and `new` have the same
/// block, or 0 if they show none.
pub fn find_fork_height(old: &Path, new: &Path, spec: &ChainSpec, max_height: Height) -> Height {
    let find_height = || {
        let [old, new] = [old, new].map(|directory| open_read_only_store(directory, spec).ok());
        let (old, new) = (old?, new?);
        let read_hash = |store: &Store, height| {
            Some(store.blocks().get(&height).ok()??.block.header.compute_hash())
        };
        let mut heights = old.blocks().iter_keys_descending(Height(0)..=max_height);
        heights.find(|&height| {
            read_hash(&new, height).is_some_and(|one| read_hash(&old, height) == Some(one))
        })
    };
    find_height().unwrap_or_else(|| {
        eprintln!(
            "warning: {} shares no block with the backup, so the list of undone operations may \
             include kept ones, and lack earlier ones",
            old.display()
        );
        Height(0)
    })
}

/// Writes the operations above `shared_height` in the data of `home` to a CSV file beside it. A restart
/// must also be possible with an unreadable disk, so a failure is only a warning.
///
/// Returns the changes of keys among them, unless the data has left the kept chain below the restart's height:
/// that chain may have changed those keys again.
pub fn report_undone_operations(
    home: &Home,
    spec: &ChainSpec,
    restart: &Restart,
    shared_height: Height,
) -> KeyChanges {
    let mut key_changes = KeyChanges::new();
    let name = format_directory_suffix("undone", &restart.compute_id());
    let path = home.path().join(format!("{name}.csv"));
    match write_operations(&path, &home.data_directory(), spec, shared_height, &mut key_changes) {
        Ok(0) => {}
        Ok(row_count) => print_line!(
            "{} lists {row_count} undone freezes, key changes and settlements of this node's shards. \
             Repeat the freezes during the pause of {} blocks, and the others after it",
            path.display(),
            restart.count_pause_blocks()
        ),
        Err(error) => eprintln!("warning: cannot list the undone operations: {error:#}"),
    }
    if shared_height == restart.height { key_changes } else { KeyChanges::new() }
}

/// Returns the number of rows. It writes no file without any.
fn write_operations(
    path: &Path,
    data: &Path,
    spec: &ChainSpec,
    height: Height,
    key_changes: &mut KeyChanges,
) -> Result<u64> {
    let shards = spec.iter_shards().filter(|shard| data.join(format!("shards/{shard}")).is_dir());
    let files = Arc::new(DiskFileSystem::new_read_only(data));
    let store = Store::open(files, spec.chain_id(), &Vec::from_iter(shards), <_>::default())?;
    let (mut file, mut row_count) = (AtomicFile::create(path)?, 0);
    writeln!(file, "{HEADER}").with_path(path)?;
    for stored in store.iter_shards() {
        for height in stored.chunks().list_keys(height.next()..) {
            let Some(chunk) = stored.chunks().get(&height)? else {
                eprintln!("warning: chunk {height} of shard {} is corrupt", stored.shard());
                continue;
            };
            let transactions = chunk.body.transactions.iter().zip(&chunk.body.outcomes);
            let applied = transactions.filter(|(_, outcome)| **outcome == Outcome::Applied);
            for transaction in applied.map(|(signed, _)| &signed.transaction) {
                if let Some((account, new_key)) = find_key_change(transaction) {
                    key_changes
                        .insert(account, UndoneKeyChange { height, new_key, old_keys: None });
                }
                let Some(row) = format_row(transaction) else { continue };
                writeln!(file, "{height},{row}").with_path(path)?;
                row_count += 1;
            }
        }
    }
    if row_count > 0 {
        file.commit()?;
    }
    Ok(row_count)
}

/// Returns the account whose keys `transaction` replaces, and the id of its new keys.
fn find_key_change(transaction: &Transaction) -> Option<(AccountId, PublicKey)> {
    match &transaction.operation {
        Operation::RotateKey { public_key } => Some((transaction.from, *public_key)),
        Operation::ChangeAccount {
            account,
            change: AccountChange::SetKeys(keys) | AccountChange::CompleteRecovery(keys),
        } => Some((*account, keys.compute_id())),
        _ => None,
    }
}

fn format_row(transaction: &Transaction) -> Option<String> {
    let (name, account, expires_at_ms): (_, AccountId, _) = match &transaction.operation {
        _ if let Some((account, _)) = find_key_change(transaction) => ("key_change", account, None),
        Operation::ChangeAccount { account, change } => match change {
            AccountChange::Freeze => ("freeze", *account, None),
            AccountChange::Unfreeze => ("unfreeze", *account, None),
            _ => return None,
        },
        Operation::Settle(settlement) => {
            let name = if settlement.is_void() { "void" } else { "settlement" };
            (name, transaction.from, Some(settlement.hold.terms.expires_at_ms.to_string()))
        }
        _ => return None,
    };
    let payment_id = transaction.replay_key.get_payment_id().map(|id| id.to_string());
    let [payment_id, expires_at_ms] = [payment_id, expires_at_ms].map(Option::unwrap_or_default);
    Some(format!("{name},{account},{payment_id},{expires_at_ms}"))
}
