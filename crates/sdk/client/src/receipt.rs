//! Proved outcomes with their terms.

use basalt_api::{TransactionState, TransactionStatus};
use basalt_types::{Operation, PaymentId, Transaction, TransactionId};
use serde::Serialize;

use crate::Attempt;

/// The verified status and terms of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Receipt {
    /// The transaction. For a repeated payment id, this is the one that used the id first.
    pub id: TransactionId,
    /// Absent if the transaction has a nonce.
    pub payment_id: Option<PaymentId>,
    /// Its status. `Expired` also describes a transaction whose nonce another one has used.
    #[serde(flatten)]
    pub status: TransactionStatus,
    /// The terms of the transaction `id`.
    #[serde(skip)]
    pub operation: Operation,
    /// Whether the outcome is that of another attempt with the same payment id. Concurrent attempts
    /// can be equal in every byte, and then neither is marked.
    pub is_repeat: bool,
}

impl Receipt {
    pub(crate) fn new(
        id: TransactionId,
        transaction: &Transaction,
        status: TransactionStatus,
    ) -> Self {
        let (payment_id, operation) =
            (transaction.replay_key.get_payment_id(), transaction.operation.clone());
        Self { id, payment_id, status, operation, is_repeat: false }
    }

    /// Converts the receipt of a payment id into that of `attempt`, whose transaction is `id`.
    /// The state is `Refused` if the payment has other terms.
    pub(crate) fn relate_to_attempt(mut self, attempt: &Attempt, id: TransactionId) -> Self {
        self.is_repeat = self.id != id || self.status.debit_height <= Some(attempt.created_after);
        if self.operation != attempt.transaction.operation {
            self.status = TransactionState::Refused.into();
        }
        self
    }
}
