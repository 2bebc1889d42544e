//! Validation of submitted transactions against the shard's state.

use std::{collections::BTreeMap, sync::Arc};

use basalt_ledger::{
    Debit, ExecutionTime, TransactionRules, resolve_signing_keys, validate_hold_lifetime,
    validate_sender_at_time, validate_sender_status, validate_sequence_time,
};
use basalt_runtime::{
    CostEstimator, MAX_NONCE_RANGES, NonceSet, ParentState, PaymentRecord, PaymentSetError,
    Permanence, ProofEstimate, ShardState, TransactionCost, TransactionError, VerifiedTransaction,
    validate_expiry, validate_payment_time, validate_transaction,
};
use basalt_types::{
    AccountId, Amount, ChainSpec, Height, PaymentId, ProtocolVersion, ShardId, SignedTransaction,
    Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::CheckedBatch;

/// The reason why a replica did not accept a transaction.
///
/// An error describes this submission only. An earlier submission of the same transaction may be
/// pending or executed, which the caller looks up by id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum AdmissionError {
    #[error(transparent)]
    Transaction(#[from] TransactionError),
    #[error("the backlog of shard {shard} is full")]
    ShardBacklog { shard: ShardId },
    /// Replaces [`Self::ShardBacklog`] while the refused transactions of `block_count` blocks still wait.
    #[error("the backlog of shard {shard} is full, and {block_count} blocks behind")]
    #[strum(serialize = "shard_backlog")]
    LongBacklog { shard: ShardId, block_count: u8 },
    #[error("sender {from} already has {pending_count} pending transactions")]
    SenderBacklog { from: AccountId, pending_count: u32 },
    #[error("the backlog of credits for shard {destination} is full")]
    DestinationBacklog { destination: ShardId },
    #[error("shard {shard} is stalled")]
    Stalled { shard: ShardId },
    #[error("the node's submission queue is full")]
    Overloaded,
    #[error("the replica does not have the current state of the shard")]
    Unavailable,
}

impl AdmissionError {
    /// Returns whether the client should submit the same bytes again after a delay.
    pub fn is_retryable(&self) -> bool {
        match self {
            // The gateway reports this one under its own code, after it has looked for an outcome.
            Self::Transaction(TransactionError::ExpiryTooFar { .. }) => false,
            Self::Transaction(error) => error.get_permanence() == Permanence::Temporary,
            _ => true,
        }
    }
}

/// A transaction with what the pool needs to know about its accounts.
#[derive(Clone, Debug)]
pub struct CheckedTransaction {
    /// Its signatures are valid once it has left its [`CheckedBatch`].
    pub transaction: Arc<VerifiedTransaction>,
    /// Its cost on the state that it was checked against.
    pub cost: TransactionCost,
    /// The size of its payment id's proof, which shrinks if other ids have the same creation time.
    pub proof: ProofEstimate,
    /// For each debit, the balance in the leaf of its account.
    pub balances: SmallVec<[Amount; 1]>,
}

/// Checks that each of `transactions` could execute on `state` at the height after `head`.
/// Balances and recipients are not checked: execution declines such transfers with a final outcome.
pub fn check_transactions(
    spec: &ChainSpec,
    state: &ShardState,
    head: Height,
    transactions: Vec<SignedTransaction>,
) -> CheckedBatch {
    let (height, max_expiry_blocks) = (head.next(), spec.parameters().max_expiry_blocks);
    let mut full_nonce_sets: BTreeMap<AccountId, NonceSet> = BTreeMap::new();
    let parent_state = ParentState::new(state, None);
    let mut estimator = CostEstimator::new(spec, &parent_state);
    let payments = transactions.iter().filter_map(|SignedTransaction { transaction, .. }| {
        Some((transaction.from, transaction.replay_key.get_payment_id()?))
    });
    let mut records = state.payments().find_records(&Vec::from_iter(payments)).into_iter();
    let check_transaction = |signed: SignedTransaction| {
        let Transaction { from, replay_key, expiry_height, .. } = signed.transaction;
        let payment_id = replay_key.get_payment_id();
        let payment = payment_id.map(|id| (id, records.next().expect("each id has a result")));
        validate_transaction(spec, &signed.transaction)?;
        validate_expiry(spec, expiry_height, height)?;
        // `state` may predate an outage, so only the builder can tell whether a hold is about to expire.
        let time = ExecutionTime { height, timestamp_ms: u64::MAX };
        validate_sender_at_time(spec, &signed.transaction, ProtocolVersion::LATEST, time)?;
        let account =
            state.get_account(spec, from).ok_or(TransactionError::UnknownSender { from })?;
        validate_sender_status(spec, from, &account.authority, height)?;
        if let Some(sequence) = replay_key.get_sequence() {
            account
                .authority
                .validate_replay_key(replay_key, height, max_expiry_blocks)
                .map_err(TransactionError::from)?;
            // The shard learns the time from its first chunks. Until then, the producer decides.
            if let timestamp_ms @ 1.. = state.payments().summary().timestamp_ms {
                validate_sequence_time(sequence, timestamp_ms)?;
            }
        }
        if let timestamp_ms @ 1.. = state.payments().summary().timestamp_ms {
            let delay_ms = spec.parameters().get_max_inclusion_delay_ms(ProtocolVersion::LATEST);
            validate_hold_lifetime(&signed.transaction.operation, timestamp_ms + delay_ms)?;
        }
        if let Some(nonce) = replay_key.get_nonce() {
            let nonces = &account.authority.nonces;
            let result = nonces.validate(nonce, height, max_expiry_blocks);
            // A full set admits only adjacent nonces, including those adjacent to an earlier item.
            let extends_earlier_item = nonces.range_count() == MAX_NONCE_RANGES && {
                let nonces = full_nonce_sets.entry(from).or_insert_with(|| nonces.clone());
                nonces.insert(nonce, height, max_expiry_blocks).is_ok()
            };
            if !extends_earlier_item {
                result.map_err(TransactionError::from)?;
            }
        }
        let proof = payment.map(|(id, record)| check_payment_id(spec, state, from, id, record));
        let proof = proof.transpose()?.unwrap_or_default();
        let balances =
            signed.transaction.list_debits().map(|Debit { account: id, currency, .. }| {
                let debited = if id == from { Some(account) } else { state.get_account(spec, id) };
                debited
                    .map_or(Amount(0), |debited| debited.balances.get_unmasked(spec, id, currency))
            });
        let hash = signed.transaction.compute_hash(spec.chain_id());
        let keys = resolve_signing_keys(&signed, |id| state.find_authority(spec, id))?;
        Ok(CheckedTransaction {
            cost: estimator.estimate_cost(&signed),
            proof,
            balances: balances.collect(),
            transaction: Arc::new(VerifiedTransaction { signed, hash, keys }),
        })
    };
    let results = transactions.into_iter().map(check_transaction).collect();
    CheckedBatch::new(results, state.summary().last_chunk.height, *spec.signing_domain())
}

/// Checks that `payment_id` is in its window and has no `record`, and returns its estimated proof.
fn check_payment_id(
    spec: &ChainSpec,
    state: &ShardState,
    from: AccountId,
    payment_id: PaymentId,
    record: Result<Option<PaymentRecord>, PaymentSetError>,
) -> Result<ProofEstimate, AdmissionError> {
    let payments = state.payments();
    if record.map_err(|_| AdmissionError::Unavailable)?.is_some() {
        return Err(TransactionError::PaymentUsed { payment_id }.into());
    }
    // The shard learns the time from its first chunks. Until then, the producer decides.
    if let timestamp_ms @ 1.. = payments.summary().timestamp_ms {
        validate_payment_time(spec, payment_id, timestamp_ms)?;
    }
    Ok(payments.estimate_proof(from, payment_id))
}
