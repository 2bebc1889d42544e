//! The effects that a transaction can have on an account.

use basalt_types::{AccountId, Amount, Credit, CurrencyId, PublicKey};

/// One effect of an executed transaction on one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Posting {
    pub account: AccountId,
    pub effect: Effect,
    /// The index of the leg that causes it, if the operation has a list of legs.
    pub leg: Option<u8>,
}

impl Posting {
    /// Creates a posting that belongs to no leg.
    #[inline]
    pub fn new(account: AccountId, effect: Effect) -> Self {
        Self { account, effect, leg: None }
    }
}

/// How a [`Posting`] changes its account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The balance decreases. The account is on the sender's shard.
    Debit(CurrencyId, Amount),
    /// The balance increases. This is the only effect that can reach another shard, in a batch.
    Credit(CurrencyId, Amount),
    /// The account is created with this key.
    Opening(PublicKey),
    /// The account's key is replaced with this one.
    KeyRotation(PublicKey),
    /// The account's keys or status change, as the operation's [`basalt_types::AccountChange`] says.
    AccountChange,
    /// The amount moves from the balance to the held total. The account is on the sender's shard.
    Reserve(CurrencyId, Amount),
    /// The amount moves back. A settlement then debits what it pays.
    Release(CurrencyId, Amount),
    /// The account gains the open hold that the transaction creates.
    HoldCreation,
    /// The account loses the open hold that the operation names.
    HoldRemoval,
}

/// An amount that leaves an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Debit {
    pub account: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
}

impl Effect {
    /// Returns the signed change of an available balance. An applied amount is below 2^63, like the supply.
    pub fn get_balance_change(self) -> Option<(CurrencyId, i64)> {
        match self {
            Self::Debit(currency, amount) | Self::Reserve(currency, amount) => {
                Some((currency, amount.0.cast_signed().wrapping_neg()))
            }
            Self::Credit(currency, amount) | Self::Release(currency, amount) => {
                Some((currency, amount.0.cast_signed()))
            }
            Self::Opening(_)
            | Self::KeyRotation(_)
            | Self::AccountChange
            | Self::HoldCreation
            | Self::HoldRemoval => None,
        }
    }

    /// Returns the change of the shard's number of open holds.
    #[inline]
    pub fn get_hold_count_change(self) -> i32 {
        i32::from(matches!(self, Self::HoldCreation)) - i32::from(matches!(self, Self::HoldRemoval))
    }
}

impl From<Credit> for Posting {
    #[inline]
    fn from(Credit { account, currency, amount }: Credit) -> Self {
        Self::new(account, Effect::Credit(currency, amount))
    }
}
