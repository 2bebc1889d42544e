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
    /// The height of its block, or [`Self::OPERATOR_HEIGHT`].
    pub height: Height,
    /// The id of the keys that it has installed.
    pub new_key: PublicKey,
    /// The account's keys at the restart's height, once a home with its shard has shown them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_keys: Option<OldKeys>,
}

impl UndoneKeyChange {
    /// The height of a change that the operators have named, which outranks those in blocks.
    pub const OPERATOR_HEIGHT: Height = Height(MAX_EXACT_JSON_INTEGER);
}

/// Tools that read JSON numbers as doubles round greater ones.
const MAX_EXACT_JSON_INTEGER: u64 = (1 << 53) - 1;

/// The id and the generation of an account's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct OldKeys {
    pub public_key: PublicKey,
    pub key_generation: u64,
}

/// The changes of the undone blocks that a restart must not forget.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UndoneChanges {
    /// For each shard, the number of accounts that it has issued. Empty if that is unknown.
    pub account_counts: Vec<u64>,
    /// The accounts whose keys have changed.
    pub key_changes: BTreeMap<AccountId, UndoneKeyChange>,
    /// The controllers that a change has replaced, each with the first height of its term.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub replaced_controllers: BTreeMap<AccountId, Height>,
}

impl UndoneChanges {
    /// Returns whether nothing is known.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Adds what another node's data shows. The later change of each account counts, and the operators' latest.
    pub fn merge_changes(&mut self, other: Self) {
        self.account_counts.resize(self.account_counts.len().max(other.account_counts.len()), 0);
        for (count, other_count) in self.account_counts.iter_mut().zip(other.account_counts) {
            *count = other_count.max(*count);
        }
        for (account, change) in other.key_changes {
            let known = self.key_changes.entry(account).or_insert(change);
            let old_keys = change.old_keys.or(known.old_keys);
            if change.height > known.height || change.height == UndoneKeyChange::OPERATOR_HEIGHT {
                *known = change;
            }
            known.old_keys = old_keys;
        }
        self.replaced_controllers.extend(other.replaced_controllers);
    }
}
