//! What the approvers' data shows of the blocks that a restart undoes.
//!
//! It travels in the restart's file to the nodes that have lost their disks. Nobody signs it, because it grows with
//! each approval. A false entry can block a key or reserve account numbers, but authorizes nothing.

use std::collections::BTreeMap;

use basalt_types::{AccountId, Height, PublicKey};
use serde::{Deserialize, Serialize};

/// An account's last undone change of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UndoneKeyChange {
    /// The height of its block.
    pub height: Height,
    /// The id of the keys that it has installed.
    pub new_key: PublicKey,
}

/// The changes of the undone blocks that a restart must not forget.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UndoneChanges {
    /// For each shard, the number of accounts that it has issued. Empty if that is unknown.
    pub account_counts: Vec<u64>,
    /// The accounts whose keys have changed.
    pub key_changes: BTreeMap<AccountId, UndoneKeyChange>,
}

impl UndoneChanges {
    /// Returns whether nothing is known.
    pub fn is_empty(&self) -> bool {
        self.account_counts.is_empty() && self.key_changes.is_empty()
    }

    /// Adds what another node's data shows. The later change of each account counts.
    pub fn merge_changes(&mut self, other: Self) {
        self.account_counts.resize(self.account_counts.len().max(other.account_counts.len()), 0);
        for (count, other_count) in self.account_counts.iter_mut().zip(other.account_counts) {
            *count = other_count.max(*count);
        }
        for (account, change) in other.key_changes {
            let known = self.key_changes.entry(account).or_insert(change);
            if change.height >= known.height {
                *known = change;
            }
        }
    }
}
