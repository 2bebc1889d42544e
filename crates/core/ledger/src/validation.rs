//! Validity rules of a single transaction.

use basalt_types::{
    AccountChange, AccountId, Amount, ChainSpec, CurrencyId, Feature, Height,
    MAX_APPROVAL_LIFETIME_MS, MAX_HOLD_LIFETIME_MS, OpenHold, Operation, Outcome, PaymentId,
    ProtocolVersion, PublicKey, ReplayKey, Sequence, Settlement, ShardId, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountStatus, Authority, ExecutionTime, NonceError, RangeList, operations::ChangeAccount,
    operations::Settle, operations::validate_operation,
};

/// A transaction that a chunk must not include.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum TransactionError {
    #[error("amount must be greater than 0")]
    ZeroAmount,
    #[error("currency {currency} does not exist")]
    UnknownCurrency { currency: CurrencyId },
    #[error("public_key {public_key} is not a curve point or has small order")]
    UnusableKey { public_key: PublicKey },
    #[error("the sender of an opening is {from}, expected the registrar of its shard, {registrar}")]
    NotRegistrar { from: AccountId, registrar: AccountId },
    #[error("expiry_height {expiry_height} is below the inclusion height {height}")]
    Expired { expiry_height: Height, height: Height },
    #[error("expiry_height {expiry_height} exceeds max_expiry_height {max_expiry_height}")]
    ExpiryTooFar { expiry_height: Height, max_expiry_height: Height },
    #[error("sender {from} does not exist in the shard")]
    UnknownSender { from: AccountId },
    #[error("the signature is not valid for the sender's key and this chain id")]
    InvalidSignature,
    #[error(transparent)]
    Nonce(#[from] NonceError),
    #[error("payment ids require protocol version 2")]
    PaymentIdUnsupported,
    #[error("the sender has already used payment_id {payment_id}")]
    PaymentUsed { payment_id: PaymentId },
    #[error("the payment id has created_ms {created_ms}, below min_created_ms {min_created_ms}")]
    PaymentExpired { created_ms: u64, min_created_ms: u64 },
    #[error("the payment id has created_ms {created_ms}, above max_created_ms {max_created_ms}")]
    PaymentTooEarly { created_ms: u64, max_created_ms: u64 },
    #[error(
        "the chain has restarted, and the transaction must wait at least until resume_height {resume_height}, and for the repeat of any undone change of its keys"
    )]
    Restricted { resume_height: Height },
    #[error("co-signer {account} does not exist in the sender's shard")]
    UnknownCoSigner { account: AccountId },
    #[error("a signature is not valid for the keys of co-signer {account}")]
    InvalidCoSignature { account: AccountId },
    #[error("account {account} has {signature_count} signatures, expected exactly {threshold}")]
    SignatureCount { account: AccountId, signature_count: u8, threshold: u8 },
    #[error("the transaction requires protocol version {required_version}, which is not active")]
    InactiveFeature { required_version: u16 },
    #[error("the amount of leg {leg} must be greater than 0")]
    ZeroLegAmount { leg: u8 },
    #[error("leg {leg} debits account {account}, which is not on the sender's shard {shard}")]
    ForeignDebit { leg: u8, account: AccountId, shard: ShardId },
    #[error(
        "the legs have more credits for shard {destination} than this chain's limit of {max_credit_count}"
    )]
    TooManyCredits { destination: ShardId, max_credit_count: u16 },
    #[error("account {account} co-signs, so the transaction requires valid_until_ms")]
    MissingDeadline { account: AccountId },
    #[error(
        "account {account} co-signs, so the transaction requires a payment id instead of a nonce"
    )]
    CoSignedNonce { account: AccountId },
    #[error("account {from} is frozen")]
    FrozenSender { from: AccountId },
    #[error("the chain has no controllers")]
    NoController,
    #[error("the sender is {from}, expected the controller of the account's shard, {controller}")]
    NotController { from: AccountId, controller: AccountId },
    #[error("the sender is {from}, but only account {account} can set its keys")]
    NotOwner { from: AccountId, account: AccountId },
    #[error("account {account} is not on the shard of the sender {from}")]
    ForeignAccount { from: AccountId, account: AccountId },
    #[error(
        "account {account} is a treasury, a registrar or a controller, which cannot be frozen, closed or recovered"
    )]
    SystemAccount { account: AccountId },
    #[error("valid_until_ms {valid_until_ms} is below the chain's time {timestamp_ms}")]
    ApprovalExpired { valid_until_ms: u64, timestamp_ms: u64 },
    #[error("valid_until_ms {valid_until_ms} exceeds {max_valid_until_ms}, which is 7 days ahead")]
    ApprovalTooLong { valid_until_ms: u64, max_valid_until_ms: u64 },
    #[error("the settler {settler} is not on the shard of the hold's sender {from}")]
    ForeignSettler { from: AccountId, settler: AccountId },
    #[error("expires_at_ms {expires_at_ms} exceeds {max_expires_at_ms}, which is 31 days ahead")]
    HoldTooLong { expires_at_ms: u64, max_expires_at_ms: u64 },
    #[error(
        "the sender is {from}, expected the hold's settler, {settler}; a controller can only void"
    )]
    NotSettler { from: AccountId, settler: AccountId },
    #[error("the settlement has {amount_count} amounts, expected one for each of {leg_count} legs")]
    AmountCount { amount_count: usize, leg_count: usize },
    #[error("leg {leg} pays {amount}, which exceeds its held amount {held_amount}")]
    ExcessAmount { leg: u8, amount: Amount, held_amount: Amount },
    #[error("only producers release a hold, after its expiry; its settler can void it earlier")]
    SubmittedRelease,
    #[error(
        "a release must have the hold's sender, no replay key, and expiry_height {expiry_height}"
    )]
    MalformedRelease { expiry_height: Height },
    #[error(
        "the hold has expires_at_ms {expires_at_ms}, and the chain's time is only {timestamp_ms}"
    )]
    EarlyRelease { expires_at_ms: u64, timestamp_ms: u64 },
    #[error("no open hold has the id and the terms of the release")]
    UnknownHold,
    #[error("only a release can lack a replay key")]
    MissingReplayKey,
}

/// Checks the rules that depend only on `transaction`, the genesis and the known currencies.
/// It refuses every release, so that no admission path accepts one. See [`validate_release`].
pub fn validate_transaction(
    spec: &ChainSpec,
    transaction: &Transaction,
) -> Result<(), TransactionError> {
    validate_operation(spec, transaction)?;
    match transaction.replay_key {
        ReplayKey::Absent => Err(TransactionError::MissingReplayKey),
        _ => Ok(()),
    }
}

/// Checks `transaction`, the release of `hold`, for a chunk that executes at `time`, except that the hold
/// must also be open. A restart may have undone its settlement, so it waits until settlers can send again.
pub fn validate_release(
    transaction: &Transaction,
    hold: &OpenHold,
    time: ExecutionTime,
    last_inclusion_height: Height,
    resume_height: Height,
) -> Result<(), TransactionError> {
    let Transaction { from, replay_key, expiry_height, .. } = *transaction;
    if (from, replay_key, expiry_height) != (hold.id.from, ReplayKey::Absent, last_inclusion_height)
    {
        return Err(TransactionError::MalformedRelease { expiry_height: last_inclusion_height });
    }
    let (expires_at_ms, timestamp_ms) = (hold.terms.expires_at_ms, time.timestamp_ms);
    if timestamp_ms <= expires_at_ms {
        return Err(TransactionError::EarlyRelease { expires_at_ms, timestamp_ms });
    }
    if time.height < resume_height {
        return Err(TransactionError::Restricted { resume_height });
    }
    Ok(())
}

/// Checks that any hold that `operation` creates expires within 31 days of `last_inclusion_ms`.
#[inline]
pub fn validate_hold_lifetime(
    operation: &Operation,
    last_inclusion_ms: u64,
) -> Result<(), TransactionError> {
    let max_expires_at_ms = last_inclusion_ms.saturating_add(MAX_HOLD_LIFETIME_MS);
    match operation {
        Operation::Hold(terms) if terms.expires_at_ms > max_expires_at_ms => {
            Err(TransactionError::HoldTooLong {
                expires_at_ms: terms.expires_at_ms,
                max_expires_at_ms,
            })
        }
        _ => Ok(()),
    }
}

/// Checks that `version` has the `feature` that a transaction needs, if it needs one.
#[inline]
pub fn validate_feature(
    feature: Option<Feature>,
    version: ProtocolVersion,
) -> Result<(), TransactionError> {
    match feature {
        Some(feature) if !version.has(feature) => Err(TransactionError::InactiveFeature {
            required_version: feature.get_first_version().into(),
        }),
        _ => Ok(()),
    }
}

pub(crate) fn validate_key(public_key: PublicKey) -> Result<(), TransactionError> {
    if public_key.is_usable() { Ok(()) } else { Err(TransactionError::UnusableKey { public_key }) }
}

/// Checks that a transaction with `expiry_height` may execute at `height`.
pub fn validate_expiry(
    spec: &ChainSpec,
    expiry_height: Height,
    height: Height,
) -> Result<(), TransactionError> {
    let max_expiry_height = height.saturating_add(spec.parameters().max_expiry_blocks.into());
    if expiry_height < height {
        return Err(TransactionError::Expired { expiry_height, height });
    }
    if expiry_height > max_expiry_height {
        return Err(TransactionError::ExpiryTooFar { expiry_height, max_expiry_height });
    }
    Ok(())
}

/// Checks that a transaction with `sequence` may execute after a block with `timestamp_ms`.
pub fn validate_sequence_time(
    sequence: Sequence,
    timestamp_ms: u64,
) -> Result<(), TransactionError> {
    let valid_until_ms = sequence.valid_until_ms;
    let max_valid_until_ms = timestamp_ms.saturating_add(MAX_APPROVAL_LIFETIME_MS);
    if valid_until_ms < timestamp_ms {
        return Err(TransactionError::ApprovalExpired { valid_until_ms, timestamp_ms });
    }
    if valid_until_ms > max_valid_until_ms {
        return Err(TransactionError::ApprovalTooLong { valid_until_ms, max_valid_until_ms });
    }
    Ok(())
}

/// Checks that the sender of `transaction` has the role for it at `height`.
#[inline]
pub fn validate_sender(
    spec: &ChainSpec,
    transaction: &Transaction,
    height: Height,
) -> Result<(), TransactionError> {
    let from = transaction.from;
    if let Operation::ChangeAccount { account, ref change } = transaction.operation {
        ChangeAccount { from, account, change }.validate_roles(spec, height)?;
    }
    if let Operation::Settle(settlement) = &transaction.operation {
        Settle { from, settlement }.validate_role(spec, height)?;
    }
    Ok(())
}

/// Number of block intervals before a hold's expiry from which a restart's pause admits its settlement.
const EXPIRING_HOLD_BLOCKS: u64 = 60;

/// Checks that a chunk of `version` that executes at `time` may have `transaction`, if its shard is paused below
/// `resume_height`.
///
/// After a restart, the registrars first open the issued account numbers again, so that no payment reaches
/// another owner or misses its recipient. Meanwhile the controllers repeat the freezes that it has undone.
/// It may also have undone a settlement, whose hold would expire while the repeat waits for the end of the
/// pause. Other settlements still wait, because a freeze that is not yet repeated would stop them.
#[inline]
pub fn validate_pause(
    spec: &ChainSpec,
    transaction: &Transaction,
    version: ProtocolVersion,
    time: ExecutionTime,
    resume_height: Height,
) -> Result<(), TransactionError> {
    let is_expiring = |settlement: &Settlement| {
        let margin_ms = EXPIRING_HOLD_BLOCKS * u64::from(spec.parameters().block_interval_ms);
        version.has(Feature::ExpiringSettlements)
            && !settlement.is_void()
            && settlement.hold.terms.expires_at_ms <= time.timestamp_ms.saturating_add(margin_ms)
    };
    match &transaction.operation {
        _ if time.height >= resume_height || is_from_registrar(spec, transaction) => Ok(()),
        Operation::ChangeAccount { change: AccountChange::Freeze, .. } => Ok(()),
        Operation::Settle(settlement) if is_expiring(settlement) => Ok(()),
        _ => Err(TransactionError::Restricted { resume_height }),
    }
}

fn is_from_registrar(spec: &ChainSpec, transaction: &Transaction) -> bool {
    transaction.from == spec.get_registrar_account(spec.get_shard(transaction.from))
}

/// Applies [`validate_sender`], and [`validate_pause`] for the heights at which every shard is paused.
#[inline]
pub fn validate_sender_at_time(
    spec: &ChainSpec,
    transaction: &Transaction,
    version: ProtocolVersion,
    time: ExecutionTime,
) -> Result<(), TransactionError> {
    validate_sender(spec, transaction, time.height)?;
    validate_pause(spec, transaction, version, time, spec.get_resume_height(time.height))
}

/// Checks that a settlement which [`validate_pause`] admits for its expiry has no decline as its `outcome`. A key
/// whose replacement the restart has undone could otherwise use payment ids by naming invented holds.
#[inline]
pub fn validate_outcome(
    spec: &ChainSpec,
    transaction: &Transaction,
    outcome: Outcome,
    height: Height,
    resume_height: Height,
) -> Result<(), TransactionError> {
    match (outcome, &transaction.operation) {
        (Outcome::Declined(_), Operation::Settle(_))
            if height < resume_height && !is_from_registrar(spec, transaction) =>
        {
            Err(TransactionError::Restricted { resume_height })
        }
        _ => Ok(()),
    }
}

/// Checks that `from`, which has `authority`, is not frozen at `height`. A decline would let its
/// keys use payment ids and set payout locks.
#[inline]
pub fn validate_sender_status<Ranges: RangeList>(
    spec: &ChainSpec,
    from: AccountId,
    authority: &Authority<Ranges>,
    height: Height,
) -> Result<(), TransactionError> {
    let is_frozen = AccountStatus::new(spec, from, authority, height).is_frozen;
    if is_frozen { Err(TransactionError::FrozenSender { from }) } else { Ok(()) }
}
