//! The status of transactions.

use std::io::{self, Read, Write};

use basalt_types::{AccountId, DeclineReason, Height, Outcome, PaymentId, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{OperationJson, Problem, TransactionProof, WaitStage, schema};

/// How far a transaction has progressed.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum TransactionState {
    /// Submissions only: a replica queued the transaction. It is not saved yet.
    Accepted,
    /// Items of a batch only: the item's `error` gives the cause.
    Refused,
    /// Not executed through the response's height, and not expired. A node may or may not have it.
    Pending,
    /// The debits are final, and every credit will follow.
    Debited,
    /// Final: the debits and the credits are all in finalized blocks.
    Credited,
    /// Final: the transaction took effect and credits nobody, like an opening or a hold.
    Applied,
    /// Final: executed without any effect other than using the payment id or nonce.
    Declined,
    /// Final: never executed, and the expiry height is finalized.
    Expired,
    /// Items of a status response only: the history is unavailable at present. Ask again.
    Unknown,
}

impl TransactionState {
    /// Returns whether the state can never change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Credited | Self::Applied | Self::Declined | Self::Expired)
    }

    /// Returns whether the transaction is in a finalized chunk.
    pub fn is_executed(self) -> bool {
        matches!(self, Self::Debited | Self::Credited | Self::Applied | Self::Declined)
    }

    /// Returns whether this state ends a wait for `stage`.
    pub fn has_reached(self, stage: WaitStage) -> bool {
        self.is_final() || (self == Self::Debited && stage == WaitStage::Debit)
    }
}

/// The state of a transaction with its recorded outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionStatus {
    /// How far the transaction has progressed.
    pub state: TransactionState,
    /// Height of the chunk that executed the transaction, whatever its outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub debit_height: Option<Height>,
    /// Height of the chunk that credited the recipient, or the last of several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub credit_height: Option<Height>,
    /// Present if `state` is `declined`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::DeclineReason>)]
    pub decline_reason: Option<DeclineReason>,
    /// The index, from 0, of the leg that caused the decline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub declined_leg: Option<u8>,
    /// The account that the transaction opened.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::AccountId>)]
    pub opened_account: Option<AccountId>,
    /// Unix time of the block at `debit_height`, unless that block is unavailable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timestamp_ms: Option<u64>,
}

/// The binary form of `decline_reason` and `declined_leg`. Without a leg it is that of an `Option`.
#[derive(BorshSerialize, BorshDeserialize)]
enum EncodedDecline {
    Absent,
    Reason(DeclineReason),
    Leg(DeclineReason, u8),
}

impl BorshSerialize for TransactionStatus {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let decline = match (self.decline_reason, self.declined_leg) {
            (None, _) => EncodedDecline::Absent,
            (Some(reason), None) => EncodedDecline::Reason(reason),
            (Some(reason), Some(leg)) => EncodedDecline::Leg(reason, leg),
        };
        let Self { state, debit_height, credit_height, opened_account, timestamp_ms, .. } = *self;
        let fields = (state, debit_height, credit_height, decline, opened_account, timestamp_ms);
        BorshSerialize::serialize(&fields, writer)
    }
}

impl BorshDeserialize for TransactionStatus {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (state, debit_height, credit_height, decline, opened_account, timestamp_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (decline_reason, declined_leg) = match decline {
            EncodedDecline::Absent => (None, None),
            EncodedDecline::Reason(reason) => (Some(reason), None),
            EncodedDecline::Leg(reason, leg) => (Some(reason), Some(leg)),
        };
        Ok(Self {
            state,
            debit_height,
            credit_height,
            decline_reason,
            declined_leg,
            opened_account,
            timestamp_ms,
        })
    }
}

impl From<TransactionState> for TransactionStatus {
    fn from(state: TransactionState) -> Self {
        Self {
            state,
            debit_height: None,
            credit_height: None,
            decline_reason: None,
            declined_leg: None,
            opened_account: None,
            timestamp_ms: None,
        }
    }
}

impl TransactionStatus {
    /// Builds the status of a transaction that executed at `debit_height`. `credit_height` applies
    /// only to one that `has_credits` and was not declined.
    pub fn from_outcome(
        outcome: Outcome,
        has_credits: bool,
        debit_height: Height,
        credit_height: Option<Height>,
    ) -> Self {
        let build_status = |state| Self { debit_height: Some(debit_height), ..Self::from(state) };
        match outcome {
            Outcome::Declined(reason) | Outcome::LegDeclined { reason, .. } => Self {
                decline_reason: Some(reason),
                declined_leg: outcome.get_declined_leg(),
                ..build_status(TransactionState::Declined)
            },
            Outcome::Opened(account) => {
                Self { opened_account: Some(account), ..build_status(TransactionState::Applied) }
            }
            Outcome::Applied if !has_credits => build_status(TransactionState::Applied),
            Outcome::Applied if credit_height.is_none() => build_status(TransactionState::Debited),
            Outcome::Applied => Self { credit_height, ..build_status(TransactionState::Credited) },
        }
    }
}

/// The result of submitting or reading one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionResponse {
    /// The transaction. For a repeat of an executed payment, the one that executed.
    #[schema(value_type = schema::TransactionId)]
    pub id: TransactionId,
    /// The transaction's payment id, if it has one and has executed or was just submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::PaymentId>)]
    pub payment_id: Option<PaymentId>,
    /// The finalized height of the answer. Absent only if `state` is `accepted`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub height: Option<Height>,
    /// The status as of `height`.
    #[serde(flatten)]
    pub status: TransactionStatus,
    /// What the transaction did, once it has executed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation: Option<OperationJson>,
    /// Present on request, once the transaction has executed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<TransactionProof>,
}

/// The result of one transaction of a batch.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct BatchItem {
    /// The transaction.
    #[schema(value_type = schema::TransactionId)]
    pub id: TransactionId,
    /// `accepted`, `refused`, or the recorded outcome of the transaction or of its payment.
    #[serde(flatten)]
    pub status: TransactionStatus,
    /// Present if `state` is `refused`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

/// The results of a batch.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct BatchResponse {
    /// The finalized height of the answer, if a result depends on the ledger's history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub height: Option<Height>,
    /// One result per transaction, in request order.
    pub results: Vec<BatchItem>,
}

/// Asks for the status of many transactions.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct StatusRequest {
    /// At most 16,384 ids, of any shards.
    #[schema(value_type = Vec<schema::TransactionId>)]
    pub ids: Vec<TransactionId>,
}

/// The status of many transactions at one height.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct StatusResponse {
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// One status per id, in request order.
    pub statuses: Vec<TransactionStatus>,
}

#[cfg(test)]
mod tests {
    use basalt_types::encoding::{decode, encode};

    use super::*;

    #[test]
    fn extends_the_binary_status_only_for_a_declined_leg() {
        for (leg, expected) in
            [(None, &[6, 1, 9, 0, 1, 1, 0, 0][..]), (Some(4), &[6, 1, 9, 0, 2, 1, 4, 0, 0])]
        {
            let outcome = Outcome::from_decline(DeclineReason::UnknownRecipient, leg);
            let status = TransactionStatus::from_outcome(outcome, true, Height(9), None);
            assert_eq!(encode(&status), expected);
            assert_eq!(decode(expected), Ok(status));
        }
    }
}
