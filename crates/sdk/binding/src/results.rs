//! The JSON of results that the SDK does not serialize whole.

use basalt_api::{OperationJson, TransactionState};
use basalt_client::{PaymentStatus, Receipt, SignedAttempt};
use basalt_types::{AccountId, ChainSpec, Hash, Height, encoding::encode};
use serde::Serialize;
use serde_json::{Value, json};

/// A receipt with its sender and operation.
#[derive(Clone, Serialize)]
pub struct ReceiptJson {
    #[serde(flatten)]
    receipt: Receipt,
    sender: AccountId,
    #[serde(skip_serializing_if = "Option::is_none")]
    operation: Option<OperationJson>,
}

impl ReceiptJson {
    /// Describes the operation with the currencies of `spec`.
    pub fn new(spec: &ChainSpec, receipt: &Receipt) -> Self {
        let operation = Some(OperationJson::from_operation(spec, &receipt.operation));
        Self { receipt: receipt.clone(), sender: receipt.id.from, operation }
    }

    /// For a caller that has the operation already. Creating it again takes a third of Python's time.
    pub fn without_operation(receipt: Receipt) -> Self {
        Self { sender: receipt.id.from, receipt, operation: None }
    }
}

#[derive(Serialize)]
pub(crate) struct PaymentStatusJson {
    state: TransactionState,
    height: Height,
    receipt: Option<ReceiptJson>,
}

impl PaymentStatusJson {
    pub fn new(spec: &ChainSpec, verified_height: Height, status: &PaymentStatus) -> Self {
        let (height, receipt) = match status {
            PaymentStatus::Executed(receipt) => (
                receipt.status.credit_height.or(receipt.status.debit_height).unwrap_or_default(),
                Some(ReceiptJson::new(spec, receipt)),
            ),
            PaymentStatus::Pending { height } => (*height, None),
            PaymentStatus::Expired => (verified_height, None),
            PaymentStatus::Unknown => (Height(0), None),
        };
        Self { state: status.get_state(), height, receipt }
    }
}

/// Returns the fields of a stored attempt.
pub fn format_attempt(chain_id: &Hash, signed: &SignedAttempt) -> Value {
    let transaction = &signed.attempt.transaction;
    let mut fields = json!({
        "id": transaction.compute_id(chain_id),
        "sender": transaction.from,
        "nonce": transaction.replay_key.get_nonce().unwrap_or_default().0,
        "expiry_height": transaction.expiry_height,
        "created_after": signed.attempt.created_after,
        "transaction_hex": hex::encode(encode(transaction)),
        "signature_hex": signed.signatures.find_single().map_or_else(|| hex::encode(encode(&signed.signatures)), |single| single.to_string()),
    });
    if !signed.key_proofs.is_empty() {
        fields["key_proof_hex"] =
            json!(String::from_iter(signed.key_proofs.iter().map(ToString::to_string)));
    }
    fields
}
