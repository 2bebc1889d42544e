//! The results of executed transactions.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Hash, HashDomain};

/// Why an executed transaction had no effect other than using its replay key.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum DeclineReason {
    /// A debited account's balance is below the amount.
    InsufficientFunds,
    /// The recipient account has not been opened.
    UnknownRecipient,
    /// The shard already has the maximum number of accounts.
    ShardFull,
    /// The transaction could have become final after its `valid_until_ms`.
    DeadlinePassed,
    /// The account to change, or the settler of a hold, has not been opened.
    UnknownAccount,
    /// A debited account is frozen.
    AccountFrozen,
    /// A recovery needs a frozen account.
    AccountNotFrozen,
    /// No recovery to these keys is requested, or the request has been canceled.
    RecoveryNotRequested,
    /// The delay of the requested recovery has not passed.
    RecoveryNotDue,
    /// The transaction could have become final after the hold's `expires_at_ms`.
    HoldExpired,
    /// No open hold has this id and these terms.
    HoldNotFound,
    /// The sender or its shard has the maximum number of open holds.
    TooManyHolds,
}

/// The final result of an executed transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// All postings of the operation apply.
    Applied,
    /// The given account was opened.
    Opened(AccountId),
    /// Only the replay key was used. Test for a decline with [`Self::get_decline_reason`].
    Declined(DeclineReason),
    /// Like `Declined`, because of the leg with index `leg`.
    #[allow(missing_docs)]
    LegDeclined { reason: DeclineReason, leg: u8 },
}

impl Outcome {
    /// Returns the decline for `reason`, which names `leg` if there is one.
    pub fn from_decline(reason: DeclineReason, leg: Option<u8>) -> Self {
        leg.map_or(Self::Declined(reason), |leg| Self::LegDeclined { reason, leg })
    }

    /// Returns the reason of a decline, with or without a leg.
    #[inline]
    pub fn get_decline_reason(self) -> Option<DeclineReason> {
        match self {
            Self::Declined(reason) | Self::LegDeclined { reason, .. } => Some(reason),
            Self::Applied | Self::Opened(_) => None,
        }
    }

    /// Returns the index of the leg that caused a decline.
    #[inline]
    pub fn get_declined_leg(self) -> Option<u8> {
        match self {
            Self::LegDeclined { leg, .. } => Some(leg),
            Self::Applied | Self::Opened(_) | Self::Declined(_) => None,
        }
    }

    /// Returns the leaf of a chunk's `outcomes_root` for the transaction with `transaction_hash`.
    pub fn compute_leaf_hash(&self, transaction_hash: &Hash) -> Hash {
        Hash::from_value(HashDomain::TransactionOutcome, &(transaction_hash, self))
    }
}
