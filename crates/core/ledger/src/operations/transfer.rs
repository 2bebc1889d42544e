//! A plain transfer: one debit of the sender, and one credit on any shard.

use basalt_types::{AccountId, Amount, ChainSpec, CurrencyId, DeclineReason, Outcome};

use super::{AccountAccess, LedgerView, OperationRules};
use crate::{Effect, Posting, TransactionError};

pub(super) struct Transfer {
    pub from: AccountId,
    pub to: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
}

impl OperationRules for Transfer {
    fn validate(&self, spec: &ChainSpec) -> Result<(), TransactionError> {
        let currency = self.currency;
        if self.amount == Amount(0) {
            return Err(TransactionError::ZeroAmount);
        }
        spec.get_currency(currency).map(drop).ok_or(TransactionError::UnknownCurrency { currency })
    }

    #[inline]
    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        visit(AccountAccess::Recipient(self.to));
    }

    #[inline]
    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        if !view.has_account(self.to) {
            Outcome::Declined(DeclineReason::UnknownRecipient)
        } else if view.get_balance(self.from, self.currency) < self.amount {
            Outcome::Declined(DeclineReason::InsufficientFunds)
        } else {
            Outcome::Applied
        }
    }

    #[inline]
    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        let Self { from, to, currency, amount } = *self;
        if outcome == Outcome::Applied {
            visit(Posting::new(from, Effect::Debit(currency, amount)));
            visit(Posting::new(to, Effect::Credit(currency, amount)));
        }
    }
}
