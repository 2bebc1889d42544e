//! Look-ups by sender and payment id.

use basalt_types::{AccountId, Height, PaymentId, Transaction, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    OperationJson, PaymentIdError, PaymentIdText, PaymentsProof, TransactionState,
    TransactionStatus, schema,
};

/// Names one payment.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(deny_unknown_fields, try_from = "PaymentKeyText")]
pub struct PaymentKey {
    /// The sender.
    #[schema(value_type = schema::AccountId)]
    pub from: AccountId,
    /// The sender's id of the payment.
    #[schema(value_type = schema::PaymentIdText)]
    pub payment_id: PaymentId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PaymentKeyText {
    from: AccountId,
    payment_id: PaymentIdText,
}

impl TryFrom<PaymentKeyText> for PaymentKey {
    type Error = PaymentIdError;

    fn try_from(text: PaymentKeyText) -> Result<Self, PaymentIdError> {
        text.payment_id.verify_key(text.from)
    }
}

impl PaymentKey {
    /// Returns the payment of `transaction`, unless it has a nonce.
    pub fn from_transaction(transaction: &Transaction) -> Option<Self> {
        Some(Self { from: transaction.from, payment_id: transaction.replay_key.get_payment_id()? })
    }
}

/// What became of one payment id.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct PaymentStatus {
    /// The transaction that used the payment id, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::TransactionId>)]
    pub id: Option<TransactionId>,
    /// The status of that transaction. Without one, the state is `pending` while the payment id
    /// can still be used, `expired` once it cannot, or `unknown`.
    #[serde(flatten)]
    pub status: TransactionStatus,
    /// The terms of that transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation: Option<OperationJson>,
}

impl From<TransactionState> for PaymentStatus {
    fn from(state: TransactionState) -> Self {
        Self { id: None, status: state.into(), operation: None }
    }
}

/// The result of looking up one payment.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct PaymentResponse {
    /// The sender.
    #[schema(value_type = schema::AccountId)]
    pub from: AccountId,
    /// The sender's id of the payment.
    #[schema(value_type = schema::PaymentId)]
    pub payment_id: PaymentId,
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The payment as of `height`.
    #[serde(flatten)]
    pub payment: PaymentStatus,
    /// Present on request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<PaymentsProof>,
}

/// Asks for the status of many payments.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct PaymentStatusRequest {
    /// At most 4,096 payments, of any shards.
    pub payments: Vec<PaymentKey>,
}

/// The status of many payments at one height.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct PaymentStatusResponse {
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// One status per payment, in request order.
    pub payments: Vec<PaymentStatus>,
    /// Present on request. It proves every status other than `unknown`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<PaymentsProof>,
}
