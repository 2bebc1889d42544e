//! Changes of an account's keys and status.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{KeySet, Operation};

/// What [`Operation::ChangeAccount`] does to its account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum AccountChange {
    /// The account replaces its own keys.
    SetKeys(KeySet),
    /// The controller stops the account from signing. Credits still land.
    Freeze,
    /// The controller ends a freeze, and cancels any requested recovery.
    Unfreeze,
    /// The controller names new keys for a frozen account. Each request starts the delay again.
    RequestRecovery(KeySet),
    /// After the delay, the controller gives the account the requested keys. That unfreezes it and
    /// ends the request, unless it has open holds or held amounts.
    CompleteRecovery(KeySet),
    /// The account or the controller sets the flag that tells payers not to pay it.
    Close,
    /// The account or the controller clears that flag.
    Reopen,
}

impl AccountChange {
    /// Returns the keys that the change names.
    pub fn find_keys(&self) -> Option<&KeySet> {
        match self {
            Self::SetKeys(keys) | Self::RequestRecovery(keys) | Self::CompleteRecovery(keys) => {
                Some(keys)
            }
            Self::Freeze | Self::Unfreeze | Self::Close | Self::Reopen => None,
        }
    }
}

impl Operation {
    /// Returns whether honest producers execute this before all other pending transactions. A freeze
    /// thus precedes those of its account, and keeps its order with an unfreeze.
    #[inline]
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::ChangeAccount { change: AccountChange::Freeze | AccountChange::Unfreeze, .. }
        )
    }
}
