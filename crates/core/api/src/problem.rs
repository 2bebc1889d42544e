//! Errors as RFC 9457 problem details with stable codes.

use std::fmt;

use basalt_types::{Height, RestartNotice};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Encoded, ShardProof, TransactionResponse};

/// Suggested delay before a retry: one default block interval.
const RETRY_AFTER_MS: u32 = 1000;

/// What an error implies for the transaction that the request was about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Disposition {
    /// The transaction has not executed on this chain and never can. Replacing it is safe.
    Rejected,
    /// This request had no effect. An earlier submission of the transaction may still execute.
    NotAccepted,
    /// The transaction may have been accepted or executed. Resend the same bytes or ask again.
    Unknown,
}

macro_rules! define_error_codes {
    ($(#[doc = $title:literal] $name:ident = $text:literal, $status:literal, $disposition:ident, $retryable:literal;)*) => {
        /// The stable, machine-readable cause of an error.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(ToSchema, BorshSerialize, BorshDeserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum ErrorCode {
            $(#[doc = $title] $name,)*
        }

        impl ErrorCode {
            /// Every code.
            pub const ALL: &[Self] = &[$(Self::$name),*];

            /// Returns the code as it appears in JSON.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$name => $text,)* }
            }

            /// Returns the summary that all errors with this code share.
            pub fn get_title(self) -> &'static str {
                match self { $(Self::$name => $title.trim_ascii(),)* }
            }

            /// Returns the HTTP status code.
            pub fn get_http_status(self) -> u16 {
                match self { $(Self::$name => $status,)* }
            }

            /// Returns what the code implies for the transaction.
            pub fn get_disposition(self) -> Disposition {
                match self { $(Self::$name => Disposition::$disposition,)* }
            }

            /// Returns whether the same request may succeed later or on another node.
            pub fn is_retryable(self) -> bool {
                match self { $(Self::$name => $retryable,)* }
            }
        }
    };
}

// The binary encoding of a code is its position, so new codes go at the end.
define_error_codes! {
    /// The path, query or body is malformed.
    MalformedRequest = "malformed_request", 400, NotAccepted, false;
    /// The request exceeds a size limit.
    RequestTooLarge = "request_too_large", 413, NotAccepted, false;
    /// The route does not accept this Content-Type.
    UnsupportedMediaType = "unsupported_media_type", 415, NotAccepted, false;
    /// No route has this path.
    RouteNotFound = "route_not_found", 404, NotAccepted, false;
    /// The route does not accept this method.
    MethodNotAllowed = "method_not_allowed", 405, NotAccepted, false;
    /// The request body did not arrive in time.
    RequestTimeout = "request_timeout", 408, NotAccepted, true;
    /// The request names another chain.
    WrongChain = "wrong_chain", 422, NotAccepted, false;
    /// The transaction violates a rule that does not depend on the state.
    InvalidTransaction = "invalid_transaction", 422, Rejected, false;
    /// The transaction expired without executing.
    Expired = "expired", 422, Rejected, false;
    /// The nonce is no longer available, and this transaction did not use it.
    NonceUsed = "nonce_used", 409, Rejected, false;
    /// The signature does not match the sender's current key.
    InvalidSignature = "invalid_signature", 422, NotAccepted, false;
    /// The sender account has not been opened.
    UnknownSender = "unknown_sender", 422, NotAccepted, false;
    /// The expiry height is too far above the head.
    ExpiryTooFar = "expiry_too_far", 422, NotAccepted, true;
    /// The sender, the source shard or the destination shard has no capacity at present.
    Congested = "congested", 429, NotAccepted, true;
    /// The node has reached a concurrency limit.
    Overloaded = "overloaded", 429, NotAccepted, true;
    /// The node has not reached the required height, or cannot confirm the head.
    NodeBehind = "node_behind", 503, NotAccepted, true;
    /// No replica of the shard gave a valid answer in time.
    ShardUnavailable = "shard_unavailable", 503, Unknown, true;
    /// The node lacks the history that the answer requires.
    HistoryUnavailable = "history_unavailable", 503, Unknown, true;
    /// The requested data is outside the retained range.
    NotRetained = "not_retained", 410, Unknown, false;
    /// The account does not exist at this height.
    AccountNotFound = "account_not_found", 404, NotAccepted, false;
    /// The chain has no such shard.
    ShardNotFound = "shard_not_found", 404, NotAccepted, false;
    /// The block has no chunk of this shard.
    ChunkOmitted = "chunk_omitted", 404, NotAccepted, false;
    /// The node failed to process the request.
    Internal = "internal", 500, Unknown, true;
    /// The nonce is too far above the used nonces.
    NonceTooHigh = "nonce_too_high", 422, NotAccepted, false;
    /// No executed transaction has this id, which lacks check digits. Check the id.
    TransactionNotFound = "transaction_not_found", 404, Unknown, false;
    /// The sender has used the payment id with other terms.
    PaymentConflict = "payment_conflict", 409, Rejected, false;
    /// The payment id was never used, and its window has ended.
    PaymentExpired = "payment_expired", 422, Rejected, false;
    /// The creation time of the payment id is too far ahead of the chain's time.
    PaymentTooEarly = "payment_too_early", 422, NotAccepted, true;
    /// The next block cannot include the change of the validator set.
    InvalidChange = "invalid_change", 422, NotAccepted, false;
    /// The request belongs to another incarnation of the chain, because of a restart.
    WrongIncarnation = "wrong_incarnation", 409, NotAccepted, false;
    /// A restart has suspended the openings of the shard until the issued numbers are reserved.
    OpeningsSuspended = "openings_suspended", 409, NotAccepted, false;
    /// The controller has frozen the sender.
    AccountFrozen = "account_frozen", 409, NotAccepted, false;
    /// The sender lacks the role for this change, or its target is a treasury, a registrar or a controller.
    NotPermitted = "not_permitted", 422, NotAccepted, false;
    /// The sequence number is used, possibly by the same approvals under another expiry height.
    SequenceUsed = "sequence_used", 409, Unknown, false;
    /// The sequence number or the deadline is too far ahead.
    SequenceAhead = "sequence_ahead", 409, NotAccepted, true;
    /// The request has no valid access token.
    Unauthenticated = "unauthenticated", 401, NotAccepted, false;
    /// The request is outside the scope of its access token.
    Forbidden = "forbidden", 403, NotAccepted, false;
    /// The holder of the access token has exceeded its rate of transfers.
    RateLimited = "rate_limited", 429, NotAccepted, true;
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// The heights from `first` through `last`.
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
#[allow(missing_docs)]
pub struct HeightRange {
    #[schema(value_type = u64)]
    pub first: Height,
    #[schema(value_type = u64)]
    pub last: Height,
}

/// The body of every error response, and the error of one item of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{code}: {detail}")]
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(init = derive_type)]
pub struct Problem {
    /// The URI of the problem type: `urn:basalt:problem:` and `code`.
    #[serde(default)]
    #[borsh(skip)]
    #[schema(value_type = String, required = true)]
    pub r#type: Box<str>,
    /// The cause. Programs should match on this field.
    pub code: ErrorCode,
    /// Summary of `code`.
    #[schema(value_type = String)]
    pub title: Box<str>,
    /// The HTTP status code.
    pub status: u16,
    /// Description of this occurrence. The wording may change.
    pub detail: String,
    /// What the error implies for the transaction.
    pub disposition: Disposition,
    /// Whether the same request may succeed later or on another node.
    pub retryable: bool,
    /// Suggested delay before a retry on this node. `Retry-After` has it in seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    /// The finalized height that the error describes, if it is an answer about the ledger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub height: Option<Height>,
    /// For `not_retained`: the heights that no node retains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_heights: Option<Box<HeightRange>>,
    /// For `account_not_found` on request: proves the number of accounts in the shard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub proof: Option<Box<ShardProof>>,
    /// For `payment_conflict` outside a batch: the transaction that used the payment id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub first_transaction: Option<Box<TransactionResponse>>,
    /// For `wrong_incarnation`: the node's restarts, with a header that their last incarnation has
    /// finalized.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    #[schema(value_type = Option<crate::schema::Encoded>)]
    pub restart_notice: Option<Box<Encoded<RestartNotice>>>,
}

impl Problem {
    /// Builds `wrong_chain`. It omits the request's chain id, which could be a pasted secret key.
    pub fn from_expected_chain(expected: impl fmt::Display) -> Self {
        let detail = format!("chain_id differs, expected {expected}");
        Self { detail, ..Self::new(ErrorCode::WrongChain, "") }
    }

    /// Builds a problem whose other fields follow from `code`. Whatever in `detail` may be a secret
    /// key is redacted, which includes hashes.
    pub fn new(code: ErrorCode, detail: impl fmt::Display) -> Self {
        let mut problem = Self {
            r#type: Box::default(),
            code,
            title: code.get_title().into(),
            status: code.get_http_status(),
            detail: basalt_types::redact_secret_keys(&detail.to_string(), |_| true),
            disposition: code.get_disposition(),
            retryable: code.is_retryable(),
            retry_after_ms: code.is_retryable().then_some(RETRY_AFTER_MS),
            height: None,
            missing_heights: None,
            proof: None,
            first_transaction: None,
            restart_notice: None,
        };
        problem.derive_type();
        problem
    }

    fn derive_type(&mut self) {
        self.r#type = ["urn:basalt:problem:", self.code.as_str()].concat().into();
    }

    /// Sets the height that the problem describes.
    pub fn with_height(self, height: Height) -> Self {
        Self { height: Some(height), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serializes_each_code_as_its_text() {
        for code in ErrorCode::ALL {
            assert_eq!(serde_json::to_value(code).unwrap(), code.as_str());
        }
    }

    #[test]
    fn has_a_type_in_json_and_after_binary_decoding() {
        let bytes = borsh::to_vec(&Problem::new(ErrorCode::NonceUsed, "")).unwrap();
        let json = serde_json::to_value(borsh::from_slice::<Problem>(&bytes).unwrap()).unwrap();
        assert_eq!(json["type"], "urn:basalt:problem:nonce_used");
    }

    #[test]
    fn never_marks_a_rejection_as_retryable() {
        for code in ErrorCode::ALL.iter().filter(|code| code.is_retryable()) {
            assert_ne!(code.get_disposition(), Disposition::Rejected, "code={code}");
        }
    }
}
