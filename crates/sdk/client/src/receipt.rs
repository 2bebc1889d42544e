//! Proved outcomes with their terms.

use std::sync::Arc;

use basalt_api::{
    ProofError, ProofVerifier, TransactionResponse, TransactionState, TransactionStatus,
};
use basalt_types::{ChainSpec, Operation, PaymentId, Transaction, TransactionId};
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

/// A saved receipt that proves nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReceiptError {
    #[error("the receipt is malformed: {0}")]
    Malformed(serde_json::Error),
    #[error("the receipt is altered or belongs to another chain: {0}")]
    Unproved(ProofError),
    #[error("the receipt has no proof; save a response to a request with proof=true")]
    MissingProof,
}

/// Verifies a saved receipt without a network, and returns its proved terms and outcome. `text` is
/// the JSON of a transaction's status with its proof, as from [`crate::Client::get_transaction`].
pub fn verify_receipt(spec: Arc<ChainSpec>, text: &str) -> Result<Receipt, ReceiptError> {
    let saved: TransactionResponse = serde_json::from_str(text).map_err(ReceiptError::Malformed)?;
    let proof = saved.proof.as_ref().ok_or(ReceiptError::MissingProof)?;
    ProofVerifier::new(spec)
        .verify_transaction(&saved.id, &saved)
        .map_err(ReceiptError::Unproved)?;
    Ok(Receipt::new(saved.id, &proof.transaction.0, saved.status))
}
