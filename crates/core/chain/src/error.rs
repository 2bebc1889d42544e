//! The reasons for which a block is invalid.

use basalt_runtime::HeaderError;
use basalt_types::{
    CertificateError, ChangeError, CommitteeId, EpochError, Hash, Height, InboxSummary,
    ProtocolVersion, Seed, ShardId, SliceId, ValidatorId, encoding::DecodeError,
};

/// A violated block validity rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BlockError {
    #[error("block has version {version} and epoch {epoch}, which this release does not support")]
    Unsupported { version: ProtocolVersion, epoch: u32 },
    #[error("block has version {version}, below its parent_version {parent_version}")]
    Downgrade { version: ProtocolVersion, parent_version: ProtocolVersion },
    #[error("block has version {version}, below the min_version {min_version} of its epoch")]
    OutdatedVersion { version: ProtocolVersion, min_version: u16 },
    #[error("the first block of version {version} has chunk_count {chunk_count}, expected 0")]
    ChunksInSwitchBlock { version: ProtocolVersion, chunk_count: usize },
    #[error(
        "the first block after a restart has version {version} and chunk_count {chunk_count}, expected at least version 5 and no chunks"
    )]
    RestartBlock { version: ProtocolVersion, chunk_count: usize },
    #[error("block has height {actual}, expected {expected}")]
    Height { actual: Height, expected: Height },
    #[error("{field} is {actual}, expected {expected}")]
    HashMismatch { field: &'static str, actual: Hash, expected: Hash },
    #[error("timestamp_ms {timestamp_ms} is below the minimum {min_timestamp_ms}")]
    Timestamp { timestamp_ms: u64, min_timestamp_ms: u64 },
    #[error("proposer {proposer} is not a validator")]
    UnknownProposer { proposer: ValidatorId },
    #[error(
        "seed_reveal must be present exactly if proposer {proposer} is base_proposer {base_proposer}"
    )]
    SeedReveal { proposer: ValidatorId, base_proposer: ValidatorId },
    #[error("seed is {actual:?}, expected {expected:?}")]
    Seed { actual: Option<Seed>, expected: Option<Seed> },
    #[error(
        "chunk of shard {shard} has execution_height {execution_height}, whose chunks are not includable"
    )]
    ClosedHeight { shard: ShardId, execution_height: Height },
    #[error("shard {shard} has no committee with {id}")]
    UnknownCommittee { shard: ShardId, id: CommitteeId },
    #[error(
        "chunk of shard {shard} has endorsed_seats {endorsed_seats}, below the quorum {quorum}"
    )]
    InsufficientSeats { shard: ShardId, endorsed_seats: u16, quorum: u16 },
    #[error(
        "shard {shard} is suspended: too few replicas confirmed chunks above durable_height {durable_height}"
    )]
    UnderReplicated { shard: ShardId, durable_height: Height },
    #[error(
        "chunk of shard {shard} must have dropped_credits exactly if the chain lacks a credited source"
    )]
    ChunkForm { shard: ShardId },
    #[error(
        "timestamp_ms {timestamp_ms} exceeds the min_deadline_ms of the chunk of shard {shard}"
    )]
    ChunkDeadline { shard: ShardId, timestamp_ms: u64 },
    #[error("the inbox of shard {shard} is {actual:?}, expected {expected:?}")]
    InboxSummary {
        shard: ShardId,
        actual: Option<Box<InboxSummary>>,
        expected: Option<Box<InboxSummary>>,
    },
    #[error("history_peaks must be those of the history before height {height}")]
    HistoryPeaks { height: Height },
    #[error(
        "readiness for shard {shard} must be signed by a learner, and names validator {validator}"
    )]
    Readiness { shard: ShardId, validator: ValidatorId },
    #[error("readiness of validator {validator} for shard {shard} is repeated or out of order")]
    ReadinessOrder { shard: ShardId, validator: ValidatorId },
    #[error(
        "confirmation of shard {shard} must be signed by a replica or learner after a block of version 4, and names validator {validator}"
    )]
    Confirmation { shard: ShardId, validator: ValidatorId },
    #[error("confirmation has height {height}, expected {min_height} to {max_height}")]
    ConfirmationHeight { height: Height, min_height: Height, max_height: Height },
    #[error(
        "{confirmation_count} confirmations exceed {max_count}, or are repeated or out of order",
        max_count = basalt_types::MAX_CONFIRMATIONS_PER_BLOCK
    )]
    ConfirmationList { confirmation_count: usize },
    #[error("{slice:?} is not an uncertified slice of a running cycle")]
    UnknownSlice { slice: SliceId },
    #[error("the certificate of {slice:?} must follow those of lower shards only")]
    SliceOrder { slice: SliceId },
    #[error("the signers of {slice:?} have neither a quorum of seats nor a third of stake")]
    InsufficientHolders { slice: SliceId },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("change: {0}")]
    Change(#[from] ChangeError),
    #[error(transparent)]
    Epoch(#[from] EpochError),
    #[error(transparent)]
    ChunkHeader(#[from] HeaderError),
    #[error("checkpoint: {0}")]
    Checkpoint(#[from] DecodeError),
}

pub(crate) fn check_hash(
    field: &'static str,
    actual: Hash,
    expected: Hash,
) -> Result<(), BlockError> {
    if actual != expected {
        return Err(BlockError::HashMismatch { field, actual, expected });
    }
    Ok(())
}
