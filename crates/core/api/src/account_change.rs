//! Changes of an account's keys and status in JSON.

use basalt_types::{AccountChange, KeySet};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ErrorCode, Problem};

/// What a `change_account` operation does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// The account replaces its own keys with `keys`.
    SetKeys,
    /// The controller stops the account from signing. Credits still land.
    Freeze,
    /// The controller ends a freeze, and cancels any requested recovery.
    Unfreeze,
    /// The controller names `keys` for a frozen account, which starts the recovery delay.
    RequestRecovery,
    /// After that delay, the controller gives the account the same `keys`. That unfreezes it, unless it
    /// has open holds or held amounts.
    CompleteRecovery,
    /// The account or the controller sets the flag that tells payers not to pay it.
    Close,
    /// The account or the controller clears that flag.
    Reopen,
}

impl ChangeKind {
    /// Returns the kind of `change`.
    pub fn from_change(change: &AccountChange) -> Self {
        match change {
            AccountChange::SetKeys(_) => Self::SetKeys,
            AccountChange::Freeze => Self::Freeze,
            AccountChange::Unfreeze => Self::Unfreeze,
            AccountChange::RequestRecovery(_) => Self::RequestRecovery,
            AccountChange::CompleteRecovery(_) => Self::CompleteRecovery,
            AccountChange::Close => Self::Close,
            AccountChange::Reopen => Self::Reopen,
        }
    }

    /// Returns the change of this kind. Fails unless `keys` is present exactly if the kind names keys.
    pub fn to_change(self, keys: Option<KeySet>) -> Result<AccountChange, Problem> {
        Ok(match (self, keys) {
            (Self::SetKeys, Some(keys)) => AccountChange::SetKeys(keys),
            (Self::Freeze, None) => AccountChange::Freeze,
            (Self::Unfreeze, None) => AccountChange::Unfreeze,
            (Self::RequestRecovery, Some(keys)) => AccountChange::RequestRecovery(keys),
            (Self::CompleteRecovery, Some(keys)) => AccountChange::CompleteRecovery(keys),
            (Self::Close, None) => AccountChange::Close,
            (Self::Reopen, None) => AccountChange::Reopen,
            _ => {
                let detail = "keys must be present exactly for set_keys, request_recovery and complete_recovery";
                return Err(Problem::new(ErrorCode::MalformedRequest, detail));
            }
        })
    }
}
