//! The file beside a genesis that lists the keys and controllers whose replacement restarts have undone.
//!
//! One replica without that list would include their transactions. It therefore covers all shards, because a
//! validator may get any, and is outside of `data/`, which operators may delete. Bundles pass it on to new homes.

use std::path::{Path, PathBuf};

use basalt_types::{Hash, Height, ReplacedKey, ReplacedSigners, Restart};
use serde::{Deserialize, Serialize};

use crate::{
    FileError, OldKeys, UndoneChanges, UndoneKeyChange, WithPath, read_json, remove_synced,
    write_json,
};

/// The content of `genesis.replaced-keys.json`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplacedKeysFile {
    /// The id of the last restart that has added to it.
    pub restart_id: Option<Hash>,
    /// The changes of earlier restarts have the height 0. It has no account counts.
    pub undone: UndoneChanges,
}

impl ReplacedKeysFile {
    fn get_path(genesis_path: &Path) -> PathBuf {
        genesis_path.with_extension("replaced-keys.json")
    }

    /// Reads the file beside `genesis_path`. A missing one is empty.
    pub fn read(genesis_path: &Path) -> Result<Self, FileError> {
        let path = Self::get_path(genesis_path);
        if path.try_exists().with_path(&path)? { read_json(&path) } else { Ok(Self::default()) }
    }

    /// Writes the file beside `genesis_path`, or deletes it if it lists nothing.
    pub fn write(&self, genesis_path: &Path) -> Result<(), FileError> {
        let path = Self::get_path(genesis_path);
        if !self.undone.is_empty() {
            write_json(&path, self)
        } else if path.exists() {
            remove_synced(&path)
        } else {
            Ok(())
        }
    }

    /// Adds what `restart` has `undone`. The changes of earlier restarts stay, because they may never have been
    /// repeated. A restart without a pause ends all restrictions.
    pub fn add_restart(&mut self, restart: &Restart, mut undone: UndoneChanges) {
        let restart_id = Some(restart.compute_id());
        if self.restart_id != restart_id {
            for (account, earlier) in &mut self.undone.key_changes {
                earlier.height = Height(0);
                // An earlier restart at a greater height may have undone the change that followed.
                if let Some(change) = undone.key_changes.get_mut(account)
                    && change.height != UndoneKeyChange::OPERATOR_HEIGHT
                    && earlier.old_keys.is_some_and(|old| old.public_key == change.new_key)
                {
                    change.new_key = earlier.new_key;
                }
            }
        }
        self.restart_id = restart_id;
        self.undone.merge_changes(UndoneChanges { account_counts: Vec::new(), ..undone });
        if restart.count_pause_blocks() == 0 {
            self.undone = UndoneChanges::default();
        }
    }

    /// Returns the signers that replicas restrict.
    pub fn list_signers(&self) -> ReplacedSigners {
        let keys = self.undone.key_changes.iter().filter_map(|(&account, change)| {
            let (OldKeys { public_key, key_generation }, new_key) =
                (change.old_keys?, change.new_key);
            (public_key != new_key)
                .then_some((account, ReplacedKey { public_key, key_generation, new_key }))
        });
        let controllers = self.undone.replaced_controllers.clone();
        ReplacedSigners { keys: keys.collect(), controllers }
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::{AccountId, PublicKey};

    use super::*;

    const ACCOUNT: AccountId = AccountId(4);
    const OPERATOR_HEIGHT: u64 = UndoneKeyChange::OPERATOR_HEIGHT.0;

    /// Adds each `(restart's created_ms, height, old key, new key)`, and returns the resulting old and new key.
    fn add_changes(changes: &[(u64, u64, u8, u8)]) -> Option<(u8, u8)> {
        let mut file = ReplacedKeysFile::default();
        for &(created_ms, height, old_key, new_key) in changes {
            let restart = Restart {
                parent: Hash([0; 32]),
                height: Height(1),
                block_hash: Hash([0; 32]),
                epoch: 0,
                resume_height: Height(9),
                follows_fork: false,
                created_ms,
                nonce: Hash([0; 32]),
            };
            let change = UndoneKeyChange {
                height: Height(height),
                new_key: PublicKey([new_key; 32]),
                old_keys: Some(OldKeys { public_key: PublicKey([old_key; 32]), key_generation: 0 }),
            };
            let key_changes = [(ACCOUNT, change)].into();
            file.add_restart(&restart, UndoneChanges { key_changes, ..UndoneChanges::default() });
        }
        file.list_signers().keys.get(&ACCOUNT).map(|key| (key.public_key.0[0], key.new_key.0[0]))
    }

    #[test]
    fn last_change_of_the_last_restart_counts() {
        assert_eq!(add_changes(&[(1, 8, 0, 2), (1, 5, 0, 1)]), Some((0, 2)));
        assert_eq!(add_changes(&[(1, 8, 0, 1), (2, 5, 0, 2)]), Some((0, 2)));
        assert_eq!(add_changes(&[(1, OPERATOR_HEIGHT, 0, 1), (2, 5, 0, 2)]), Some((0, 2)));
    }

    #[test]
    fn lower_restart_and_its_repeat_lead_to_the_key_of_the_earlier_one() {
        assert_eq!(add_changes(&[(1, 8, 1, 2), (2, 5, 0, 1), (2, 5, 0, 1)]), Some((0, 2)));
    }

    #[test]
    fn latest_key_of_the_operators_outranks_the_blocks() {
        let named = (1, OPERATOR_HEIGHT, 0, 2);
        assert_eq!(add_changes(&[named, (1, 8, 0, 1)]), Some((0, 2)));
        assert_eq!(add_changes(&[named, (1, OPERATOR_HEIGHT, 0, 3)]), Some((0, 3)));
        assert_eq!(add_changes(&[(1, 8, 0, 1), (1, OPERATOR_HEIGHT, 0, 0)]), None);
    }
}
