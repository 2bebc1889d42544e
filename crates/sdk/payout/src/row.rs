//! The rows of a payout, and the transfers that pay them.

use basalt_api::{TransactionState, TransactionStatus};
use basalt_client::{Attempt, Receipt};
use basalt_files::{format_amount, is_refused_control};
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Hash, Operation, PaymentId, Reference, TransactionId,
};
use serde::{Deserialize, Serialize};

/// The terms of a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Payment {
    pub to: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
    pub reference: Reference,
}

impl Payment {
    /// Returns the terms of `operation`, if that is a plain transfer.
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        let Operation::Transfer { to, currency, amount, reference } = operation.clone() else {
            return None;
        };
        Some(Self { to, currency, amount, reference })
    }

    /// Returns the transfer with these terms.
    pub fn to_operation(&self) -> Operation {
        let Self { to, currency, amount, reference } = self.clone();
        Operation::Transfer { to, currency, amount, reference }
    }

    /// Returns the recipient, currency and amount.
    pub(crate) fn get_terms(&self) -> (AccountId, CurrencyId, Amount) {
        (self.to, self.currency, self.amount)
    }

    /// Returns the reference as a file has it. Earlier releases accepted surrounding spaces, and
    /// control characters, for which a file must now have spaces.
    pub(crate) fn normalize_reference(&self) -> String {
        let text = self.reference.as_str().replace("\r\n", "\n");
        text.replace(is_refused_control, " ").trim().to_owned()
    }

    /// Returns whether these are the terms and the reference of `paid`.
    pub(crate) fn is_row_of(&self, paid: &Self) -> bool {
        self.get_terms() == paid.get_terms()
            && self.normalize_reference() == paid.normalize_reference()
    }

    pub(crate) fn format_summary(&self, spec: &ChainSpec) -> String {
        let money = format_money(spec, self.amount, self.currency);
        format!("{money} to {} with reference {:?}", self.to, self.reference.as_str())
    }
}

pub(crate) fn format_money(spec: &ChainSpec, amount: Amount, currency: CurrencyId) -> String {
    match spec.get_currency(currency) {
        Some(currency) => format!("{} {}", format_amount(amount, currency), currency.code),
        None => format!("{} minor units of currency {}", amount.0, currency.0),
    }
}

/// One payment of a payout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayoutRow {
    /// Identifies the row in messages.
    pub line: u64,
    /// Unique in its payout, or else empty in all of its rows.
    pub id: String,
    /// What the row pays.
    pub payment: Payment,
}

/// Describes each of `rows` whose id is empty or belongs to an earlier row.
pub(crate) fn list_id_errors(rows: &[PayoutRow]) -> Vec<String> {
    let mut lines_by_id = std::collections::HashMap::with_capacity(rows.len());
    let errors = rows.iter().filter_map(|PayoutRow { line, id, .. }| {
        let cause = match lines_by_id.insert(id.trim(), line) {
            _ if id.trim().is_empty() => "it is empty".to_owned(),
            earlier_line => format!("line {} has it too", earlier_line?),
        };
        Some(format!(
            "line {line}: column id has the value {id:?}: {cause}; give each row its own id"
        ))
    });
    errors.collect()
}

/// A transfer that was sent for a row, and what is known about it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Outcome {
    pub payment: Payment,
    pub id: TransactionId,
    /// Absent only in the journals of unnamed payouts.
    pub payment_id: Option<PaymentId>,
    pub status: TransactionStatus,
}

impl Outcome {
    pub(crate) fn from_attempt(
        Attempt { transaction, .. }: &Attempt,
        chain_id: &Hash,
    ) -> Option<Self> {
        Some(Self {
            payment: Payment::from_operation(&transaction.operation)?,
            id: transaction.compute_id(chain_id),
            payment_id: transaction.replay_key.get_payment_id(),
            status: TransactionState::Unknown.into(),
        })
    }

    pub(crate) fn from_receipt(receipt: &Receipt) -> Option<Self> {
        let &Receipt { id, payment_id, status, ref operation, .. } = receipt;
        Some(Self { payment: Payment::from_operation(operation)?, id, payment_id, status })
    }

    /// Returns the outcome as the SDK reports it.
    pub fn to_receipt(&self) -> Receipt {
        let &Self { ref payment, id, payment_id, status } = self;
        Receipt {
            id,
            payment_id,
            status,
            operation: payment.to_operation(),
            is_repeat: false,
            is_account_frozen: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_space_stands_for_a_control_character_in_a_paid_reference() {
        let build_payment = |text: &str| Payment {
            to: AccountId(1),
            currency: CurrencyId(0),
            amount: Amount(1),
            reference: text.parse().unwrap(),
        };
        for paid in ["rent\nMay", "rent\r\nMay", "rent\u{2028}May", "rent\x0cMay\0\0"] {
            let is_match = |text| build_payment(text).is_row_of(&build_payment(paid));
            assert_eq!(["rent May", "rent June"].map(is_match), [true, false], "{paid:?}");
        }
    }
}
