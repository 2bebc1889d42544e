//! The ways in which a simulation can fail.

use std::time::Duration;

use basalt_protocol::HaltCause;
use basalt_types::{
    AccountId, BatchId, CurrencyId, Hash, Height, Nonce, Outcome, PaymentId, PeerId, Round, ShardId,
};

/// A broken guarantee.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Violation {
    #[error("block {height} has a chunk of shard {shard} with execution_height {execution_height}")]
    StaleChunk { shard: ShardId, height: Height, execution_height: Height },
    #[error("P1: node {node} finalized block {hash} at height {height}, which is off the chain")]
    ConflictingBlock { node: PeerId, height: Height, hash: Hash },
    #[error("P1: block {height} has signed_stake {signed_stake} of total_stake {total_stake}")]
    MissingPrecommits { height: Height, signed_stake: u64, total_stake: u64 },
    #[error("P1: no honest endorser has stored the chunk of shard {shard} at height {height}")]
    UnavailableChunk { shard: ShardId, height: Height },
    #[error("P1: node {node} lost the chunk of shard {shard} that it endorsed at height {height}")]
    LostEndorsedChunk { node: PeerId, shard: ShardId, height: Height },
    #[error("P2: shard {shard} at height {height} has {endorsed_seats} of {seat_count} seats")]
    MissingEndorsements { shard: ShardId, height: Height, endorsed_seats: u16, seat_count: u16 },
    #[error(
        "P2: {endorsed_seats} of {seat_count} seats are too few at bias_level {bias_level}, in shard {shard} at height {height}"
    )]
    CaptureRisk {
        shard: ShardId,
        height: Height,
        endorsed_seats: u16,
        seat_count: u16,
        bias_level: i32,
    },
    #[error(
        "P2: the endorsers of shard {shard} at height {height} hold {endorsed_stake} of {total_stake} stake"
    )]
    InsufficientEndorserStake {
        shard: ShardId,
        height: Height,
        endorsed_stake: u64,
        total_stake: u64,
    },
    #[error("P3: currency {currency} totals {actual} at height {height}, expected {expected}")]
    Supply { currency: CurrencyId, height: Height, actual: u128, expected: u128 },
    #[error("P3: transaction {hash} has outcome {actual:?}, expected {expected:?}")]
    WrongOutcome { hash: Hash, actual: Option<Outcome>, expected: Outcome },
    #[error("P3: transaction {hash} at height {height} is unauthorized or outside its validity")]
    InvalidTransaction { hash: Hash, height: Height },
    #[error("P4: account {account} used nonce {nonce} again at height {height}")]
    ReusedNonce { account: AccountId, nonce: Nonce, height: Height },
    #[error("P4: account {account} used payment id {payment_id} again at height {height}")]
    ReusedPaymentId { account: AccountId, payment_id: PaymentId, height: Height },
    #[error("P4: the transactions {hashes:?} of one order have both executed by height {height}")]
    RepeatedOrder { hashes: [Hash; 2], height: Height },
    #[error("P4: the payment set of shard {shard} differs from the model at height {height}")]
    WrongPaymentSet { shard: ShardId, height: Height },
    #[error("P4: {batch:?} at height {height} is not pending or differs from its debits")]
    UnmatchedCredit { batch: BatchId, height: Height },
    #[error("P4: the counted credits of shard {shard} differ from the model at height {height}")]
    WrongCountedCredits { shard: ShardId, height: Height },
    #[error("P4: transaction {hash} was declined at height {height}, although credits covered it")]
    PrematureDecline { hash: Hash, height: Height },
    #[error("block {height} applies transaction {hash} after its valid_until_ms")]
    MissedDeadline { hash: Hash, height: Height },
    #[error("P5: the shards_root or history_root of block {height} differs from the model")]
    WrongBlockRoots { height: Height },
    #[error("P4: {batch:?} is pending at height {height}, and its destination has not stalled")]
    LateCredit { batch: BatchId, height: Height },
    #[error(
        "P4: shard {shard} has credit_count {credit_count} in its inbox at height {height}, above {max_count}"
    )]
    InboxOverflow { shard: ShardId, height: Height, credit_count: usize, max_count: usize },
    #[error("P4: node {node} stored wrong credit details for shard {shard} at height {height}")]
    WrongCreditDetails { node: PeerId, shard: ShardId, height: Height },
    #[error("P5: node {node} served height {height} after height {min_height} was visible")]
    StaleRead { node: PeerId, height: Height, min_height: Height },
    #[error("P5: the state of shard {shard} on node {node} does not match block {height}")]
    WrongStateRoot { node: PeerId, shard: ShardId, height: Height },
    #[error("P6: account {account} on node {node} differs from the model at height {height}")]
    WrongAccount { node: PeerId, account: AccountId, height: Height },
    #[error("P6: the records of shard {shard} at height {height} differ from the model")]
    WrongRecords { shard: ShardId, height: Height },
    #[error("P6: shard {shard} has hold_count {actual} at height {height}, expected {expected}")]
    WrongHoldCount { shard: ShardId, height: Height, actual: u32, expected: u32 },
    #[error("P6: transaction {hash} was ruled out at height {claim_height}, and final at {height}")]
    FalseClaim { hash: Hash, claim_height: Height, height: Height },
    #[error("the snapshot cycles of shard {shard} differ from the model at height {height}")]
    WrongSnapshotCycle { shard: ShardId, height: Height },
    #[error("node {node} signed two different values of {step} at height {height}, round {round}")]
    Equivocation { node: PeerId, height: Height, round: Round, step: &'static str },
    #[error("node {node} banned the honest peer {peer}: {reason}")]
    HonestPeerBanned { node: PeerId, peer: PeerId, reason: String },
    #[error("node {node} reported a rollback of a disk that lost no synced data")]
    FalseRollback { node: PeerId },
    #[error("node {node} halted: {cause:?}")]
    Halted { node: PeerId, cause: HaltCause },
    #[error("node {node} reported an invalid chunk of shard {shard} at height {height}: {reason}")]
    InvalidChunkReported { node: PeerId, shard: ShardId, height: Height, reason: String },
    #[error("the store of node {node} failed on a working disk: {reason}")]
    Store { node: PeerId, reason: String },
    #[error("no progress within {timeout:?}: {reason}")]
    NoProgress { timeout: Duration, reason: String },
}
