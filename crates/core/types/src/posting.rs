//! The accounts that a transaction accesses, and its effects on them.
//!
//! Every match here is exhaustive, and consumers use these functions instead of their own matches,
//! so a new operation does not compile until its effects are defined.

use crate::{AccountId, Amount, Credit, CurrencyId, Operation, Outcome, PublicKey, Transaction};

/// An account that execution may read or write, whatever the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountAccess {
    /// The key, nonces and balances of the sender.
    Sender(AccountId),
    /// The balances of an account, which may be unopened or belong to another shard.
    Recipient(AccountId),
    /// The last account of the sender's shard, after which a new one is appended.
    LastAccount,
}

/// One effect of an executed transaction on one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Posting {
    pub account: AccountId,
    pub effect: Effect,
}

/// How a [`Posting`] changes its account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The balance decreases.
    Debit(CurrencyId, Amount),
    /// The balance increases. On another shard, that happens when the receipt is applied.
    Credit(CurrencyId, Amount),
    /// The account is created with this key.
    Opening(PublicKey),
    /// The account's key is replaced with this one.
    KeyRotation(PublicKey),
}

impl Effect {
    /// Returns the signed change of a balance. An applied amount is below 2^63, like the supply.
    pub fn get_balance_change(self) -> Option<(CurrencyId, i64)> {
        match self {
            Self::Debit(currency, amount) => {
                Some((currency, amount.0.cast_signed().wrapping_neg()))
            }
            Self::Credit(currency, amount) => Some((currency, amount.0.cast_signed())),
            Self::Opening(_) | Self::KeyRotation(_) => None,
        }
    }
}

impl Operation {
    /// Returns the credit that the operation causes if it is applied.
    #[inline]
    pub fn get_credit(&self) -> Option<Credit> {
        match *self {
            Self::Transfer { to, currency, amount, .. } => {
                Some(Credit { account: to, currency, amount })
            }
            Self::OpenAccount { .. } | Self::RotateKey { .. } => None,
        }
    }

    /// Returns the key that replaces the sender's.
    #[inline]
    pub fn get_replacement_key(&self) -> Option<PublicKey> {
        match *self {
            Self::RotateKey { public_key } => Some(public_key),
            Self::Transfer { .. } | Self::OpenAccount { .. } => None,
        }
    }
}

impl Transaction {
    /// Lists the accounts that execution accesses, starting with the sender.
    #[inline]
    pub fn list_accessed_accounts(&self) -> impl Iterator<Item = AccountAccess> + use<> {
        let other = match self.operation {
            Operation::Transfer { to, .. } => Some(AccountAccess::Recipient(to)),
            Operation::OpenAccount { .. } => Some(AccountAccess::LastAccount),
            Operation::RotateKey { .. } => None,
        };
        std::iter::once(AccountAccess::Sender(self.from)).chain(other)
    }

    /// Lists the effects of executing with `outcome`, a debit before its credit. A decline has
    /// none, and neither has an outcome that the operation cannot produce.
    pub fn list_postings(&self, outcome: Outcome) -> impl Iterator<Item = Posting> + use<> {
        let (is_applied, opened_account) = match outcome {
            Outcome::Applied => (true, None),
            Outcome::Opened(account) => (false, Some(account)),
            Outcome::Declined(_) => (false, None),
        };
        let post_if_applied = |account, effect| is_applied.then_some(Posting { account, effect });
        let postings = match self.operation {
            Operation::Transfer { to, currency, amount, .. } => [
                post_if_applied(self.from, Effect::Debit(currency, amount)),
                post_if_applied(to, Effect::Credit(currency, amount)),
            ],
            Operation::OpenAccount { public_key } => {
                let effect = Effect::Opening(public_key);
                [opened_account.map(|account| Posting { account, effect }), None]
            }
            Operation::RotateKey { public_key } => {
                [post_if_applied(self.from, Effect::KeyRotation(public_key)), None]
            }
        };
        postings.into_iter().flatten()
    }
}
