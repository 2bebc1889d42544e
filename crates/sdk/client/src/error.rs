//! Errors of [`crate::Client`], classified by what they imply for a payment.

use basalt_api::{Disposition, ErrorCode, HeightRange};
use basalt_types::{
    AccountId, DeclineReason, Height, Operation, PaymentId, PublicKey, ShardId, TransactionId,
};

use crate::{Attempt, NodeError, SignerError};

/// The failure of a [`crate::Client`] call. No variant rests on a node's unverified claim.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ClientError {
    /// The operation had no effect, and repeating it unchanged is expected to fail again.
    #[error("rejected: {0}")]
    Rejected(Rejection),
    /// Every signed attempt is proved never to execute. Repeating the operation is safe, under
    /// the same payment id if the caller supplied one.
    #[error("not accepted: transaction {id} can never execute; last node response: {last_error}")]
    NotAccepted { id: TransactionId, last_error: Box<NodeError> },
    /// The transaction may have executed. Do not repeat the operation: pass `attempt` to
    /// [`crate::Client::submit_attempt`] until it returns a receipt.
    #[error(
        "the outcome of transaction {id} is unknown; last node response: {}{last_error}",
        api_url.as_ref().map_or(String::new(), |url| format!("{url}: "))
    )]
    Unknown {
        id: TransactionId,
        attempt: Box<Attempt>,
        api_url: Option<Box<str>>,
        last_error: Box<NodeError>,
    },
    /// No node gave a valid answer to a read. The call submitted nothing that may still execute.
    #[error("no node gave a valid answer; {api_url}: {last_error}")]
    Unavailable { api_url: String, last_error: Box<NodeError> },
    /// The sender's [`crate::Signer`] failed. The call submitted nothing that may still execute.
    #[error("the signer failed: {0}")]
    Signer(SignerError),
    /// A batch stopped early. Its journal has every attempt that may have executed.
    #[error("the batch was interrupted: {0}")]
    BatchInterrupted(Box<dyn std::error::Error + Send + Sync>),
    /// The proposal has not executed and cannot now, but whoever has its approvals can execute it
    /// once `cause` has ended.
    #[error(
        "{cause}; the approvals can still execute until valid_until_ms {valid_until_ms}, so do not pay \
         the order in another way before a transaction has used sequence {sequence}"
    )]
    ProposalBlocked { cause: Box<Rejection>, sequence: u64, valid_until_ms: u64 },
    /// The ids before `next_id` have expired, and the later ones were not looked up.
    #[error("payment id {payment_id} has too many expired successors; continue with {next_id}")]
    TooManySuccessors { payment_id: PaymentId, next_id: PaymentId },
    /// The operators have replaced the blocks above `height`, so every answer about those may be undone.
    /// Every later call fails too. Reconcile, accept the restart, and repeat each payment under its id
    /// with a new client.
    #[error(
        "the chain has restarted after block {height}, and has undone the later blocks; reconcile \
         your records, then run `basalt recovery accept` with the operator's restart file"
    )]
    ChainRestarted { height: Height },
    /// The arguments of [`crate::Client::new`] are unusable.
    #[error("invalid client configuration: {0}")]
    Configuration(String),
}

/// The cause of [`ClientError::Rejected`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Rejection {
    #[error("transaction {id} was declined at height {height}: {reason:?}{}", leg.map_or(String::new(), |leg| format!(" in leg {leg}")))]
    Declined { id: TransactionId, height: Height, reason: DeclineReason, leg: Option<u8> },
    #[error("account {account} has not been opened")]
    UnknownSender { account: AccountId },
    #[error("the signing key has public key {public_key}, but account {account} has {expected}")]
    WrongKey { account: AccountId, public_key: PublicKey, expected: PublicKey },
    #[error("public key {public_key} is not among the keys of account {account}")]
    UnlistedKey { account: AccountId, public_key: PublicKey },
    #[error("sequence {sequence} was used by transaction {id}, which is another proposal")]
    SequenceConflict { sequence: u64, id: TransactionId },
    #[error("the proposal has sequence {sequence}, but the one with {expected} must execute first")]
    SequenceAhead { sequence: u64, expected: u64 },
    #[error(
        "the proposal has not executed, and never will: valid_until_ms {valid_until_ms} has passed"
    )]
    ProposalExpired { valid_until_ms: u64 },
    #[error(
        "the proposal has not executed, and never will: account {account} has changed its keys"
    )]
    ApprovalsRevoked { account: AccountId },
    #[error("account {account} is closed")]
    ClosedRecipient { account: AccountId },
    #[error("account {account} is frozen")]
    FrozenSender { account: AccountId },
    #[error(
        "account {account} requires {threshold} of its keys, but has the signatures of {key_count}"
    )]
    TooFewKeys { account: AccountId, key_count: usize, threshold: u8 },
    #[error("the transaction debits account {account}, which has not signed it")]
    MissingCoSignature { account: AccountId },
    #[error("account {account} has another key, {expected}, than the one that signed")]
    KeyMismatch { account: AccountId, expected: PublicKey },
    #[error(
        "invalid signature: the signer's result does not verify under its public key {public_key}; \
         expected pure Ed25519 of the whole message"
    )]
    InvalidSignature { public_key: PublicKey },
    #[error("payment id {payment_id} conflicts with transaction {id}, which has other terms")]
    PaymentConflict { payment_id: PaymentId, id: TransactionId, operation: Box<Operation> },
    #[error(
        "payment id {payment_id} is too old, and was never used; check the id, and send the order \
         only under its successor, which may have paid it already"
    )]
    PaymentIdExpired { payment_id: PaymentId },
    #[error(
        "payment id {payment_id} has a creation time over 5 minutes after the latest block; \
         expected a UUIDv7 or ULID from a correct clock"
    )]
    PaymentIdTooEarly { payment_id: PaymentId },
    #[error(
        "the chain has restarted, and shard {shard} may have issued its next account numbers before; \
         the operator must run `basalt recovery reopen` first"
    )]
    OpeningsSuspended { shard: ShardId },
    #[error(
        "the opening with id {payment_id} precedes a restart of the chain, and is not retried; if it \
         got a number, `basalt recovery reopen` restores that, and otherwise use a new id"
    )]
    OpeningPrecedesRestart { payment_id: PaymentId },
    #[error("invalid operation: {0}")]
    InvalidOperation(String),
}

impl From<Rejection> for ClientError {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl ClientError {
    pub(crate) fn from_several_nodes(error: NodeError) -> Self {
        match error {
            NodeError::ChainRestarted { height } => Self::ChainRestarted { height },
            _ => {
                Self::Unavailable { api_url: "several nodes".to_owned(), last_error: error.into() }
            }
        }
    }

    /// Returns the most specific error code that a node gave for a failed read.
    pub fn get_code(&self) -> Option<ErrorCode> {
        let Self::Unavailable { last_error, .. } = self else { return None };
        last_error.get_code()
    }

    /// Returns whether the request is outside the scope of the access token.
    pub fn is_forbidden(&self) -> bool {
        self.get_code() == Some(ErrorCode::Forbidden)
    }

    /// Returns the heights whose history a failed read needed, and no node had.
    pub fn get_missing_heights(&self) -> Option<HeightRange> {
        let Self::Unavailable { last_error, .. } = self else { return None };
        let NodeError::Problem(problem) = &**last_error else { return None };
        problem.missing_heights.as_deref().copied()
    }

    /// Classifies the error. Repeating the operation is safe unless this is `Unknown`.
    pub fn get_disposition(&self) -> Disposition {
        match self {
            Self::Rejected(_) | Self::Configuration(_) => Disposition::Rejected,
            Self::NotAccepted { .. } | Self::Unavailable { .. } | Self::Signer(_) => {
                Disposition::NotAccepted
            }
            Self::Unknown { .. }
            | Self::BatchInterrupted(_)
            | Self::ProposalBlocked { .. }
            | Self::TooManySuccessors { .. }
            | Self::ChainRestarted { .. } => Disposition::Unknown,
        }
    }
}
