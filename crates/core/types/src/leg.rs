//! Legs: the movements of money that a transaction requests.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Amount, CurrencyId, Operation, Reference, Transaction};

/// Moves `amount` of `currency` from one account to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Leg {
    pub from: AccountId,
    pub to: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
}

impl Operation {
    /// Returns the text that statements show, if the operation has one.
    pub fn find_reference(&self) -> Option<&Reference> {
        match self {
            Self::Transfer { reference, .. } => Some(reference),
            _ => None,
        }
    }
}

impl Transaction {
    /// Returns the leg that a posting or a decline names. The only leg of a transfer has no `index`.
    pub fn find_leg(&self, index: Option<u8>) -> Option<Leg> {
        match (&self.operation, index) {
            (&Operation::Transfer { to, currency, amount, .. }, None) => {
                Some(Leg { from: self.from, to, currency, amount })
            }
            _ => None,
        }
    }
}
