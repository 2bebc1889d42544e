//! What a node reports to indexes, metrics and logs.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_chain::ChainHead;
use basalt_runtime::{BuildError, VerifiedBatch};
use basalt_types::{
    Chunk, CreditDetails, FinalizedBlock, Hash, Height, PeerId, Round, ShardId, SliceId,
};

use crate::{HaltCause, HistoryKind, HistoryStatus, VotingState};

/// A report from the node.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Event {
    /// The head advanced, or the node opened its store. Heights are consecutive, except after a
    /// checkpoint. The event may precede the write to the store.
    BlockFinalized { block: FinalizedBlock, head: Arc<ChainHead> },
    /// A stored shard applied a finalized chunk and staged it in the store.
    ChunkApplied { chunk: Arc<Chunk>, transaction_hashes: Arc<[Hash]> },
    /// The node has a batch of a stored shard's inbox. The event may precede that of the block which
    /// added the batch.
    BatchVerified(Arc<VerifiedBatch>),
    /// The store holds the transfers behind a chunk's incoming batches. Heights may be unordered.
    CreditDetailsStored { shard: ShardId, height: Height, details: Arc<CreditDetails> },
    /// The status changed.
    Status(NodeStatus),
    /// `height` reached `step`, `elapsed` after the start of the current height. A chunk's step has its `shard`.
    StepReached { height: Height, shard: Option<ShardId>, step: HeightStep, elapsed: Duration },
    /// This node built a chunk.
    ChunkProduced { shard: ShardId, witness_bytes: usize, transaction_count: usize },
    /// This node sent its witness to `member_count` further members, for lack of a timely quorum.
    CommitteeGrown { shard: ShardId, member_count: usize },
    /// This node sent a payload of its chunk. `byte_count` is the sum over all members.
    PayloadSent { format: crate::PayloadFormat, byte_count: usize },
    /// This node sent a requested witness part, as a standby or as the chunk producer.
    PartResent { is_producer: bool },
    /// The block at `height` lacks a chunk. Both aggregators of the chunk report it.
    ChunkOmitted { shard: ShardId, height: Height, cause: OmissionCause, is_producer: bool },
    /// This node's last attempt to build the chunk of `shard` at `height` failed.
    ChunkBuildFailed { shard: ShardId, height: Height, error: BuildError },
    /// The latest epoch of the node's [`basalt_types::ChainSpec`] has changed. It may be above the head.
    EpochLearned { epoch: u32, first_height: Height },
    /// The network depends on other retired validators, or for other reasons, than before.
    RetirementsChanged(Arc<basalt_chain::Retirements>),
    /// Consensus left round 0.
    RoundEntered { height: Height, round: Round },
    /// `peer` sent something that no honest node sends, and is ignored for a while.
    PeerBanned { peer: PeerId, reason: String },
    /// This validator signed something that its vote log lacks.
    RollbackDetected,
    /// The chain time is over a minute ahead of the network time or, if `lead_ms` is negative, is held
    /// behind it. The report repeats each minute.
    ChainTimeDiverged { lead_ms: i64 },
    /// `peer` has proved that `height` is final, and the head stays below it. The report repeats.
    FinalizedBlocksMissing { peer: PeerId, height: Height },
    /// The latest known validators are current. The driver should store the time for the next start.
    TrustConfirmed { unix_ms: u64 },
    /// The node ignores its peers from now on. The driver should disconnect them.
    Halted(HaltCause),
    /// This validator has started to follow `shard`, usually as a learner.
    ShardOpened { shard: ShardId },
    /// This validator no longer follows `shard`. Its files stay until they are redundant.
    ShardClosed { shard: ShardId },
    /// A shard's state was replaced by a snapshot from peers.
    SnapshotInstalled { shard: ShardId, height: Height },
    /// No replica serves the shard's state, so the node downloads the certified snapshot at `height`.
    RecoveryStarted { shard: ShardId, height: Height },
    /// This validator has synced a slice of a snapshot and signed for it.
    SliceStored(SliceId),
    /// The node compared its store with the history that it should have.
    HistoryScanned(HistoryStatus),
    /// No peer has supplied the missing records at `heights`. The node keeps asking.
    HistoryUnavailable {
        kind: HistoryKind,
        shard: Option<ShardId>,
        heights: RangeInclusive<Height>,
    },
    /// A committee certified an invalid chunk. If it does not execute, the node stops following the
    /// shard.
    InvalidChunkFinalized { shard: ShardId, height: Height, reason: String },
}

/// The steps of a height, in their usual order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum HeightStep {
    ChunkClosed,
    ChunkBuilt,
    PartRelayed,
    FirstPartReceived,
    WitnessReceived,
    WitnessValidated,
    EndorsementSent,
    ChunkCertified,
    BlockProposed,
    ProposalReceived,
    BlockVerified,
    PrevotesCertified,
    Finalized,
}

/// Why a block lacks a shard's chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum OmissionCause {
    /// The aggregator received no header from the producer.
    ProducerSilent,
    /// The producer had restarted and was not voting yet.
    ProducerRecovering,
    /// The producer had not applied the shard's previous chunk.
    ProducerBehind,
    /// The producer lacked a credit batch that the chunk had to apply.
    MissingReceipts,
    /// The producer's state or a certified batch did not permit a valid chunk.
    BuildFailed,
    /// The producer built no chunk, because it expected an earlier one to be included late.
    EarlierChunkPending,
    /// Too few replicas have confirmed the shard's recent chunks.
    UnderReplicated,
    /// Too few seats endorsed the chunk.
    NoQuorum,
    /// The certificate did not reach the proposer in time, or the proposer left it out.
    CertificateLate,
}

/// A summary of the node's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeStatus {
    /// Height of the head.
    pub height: Height,
    /// Whether the node votes.
    pub voting_state: VotingState,
    /// Whether the node has reached the head that a quorum reported after its start.
    pub is_caught_up: bool,
    /// Whether the node refuses transactions until the chain time has caught up after a halt.
    pub is_awaiting_time_step: bool,
    /// Whether the node's timers or jobs have repeatedly been late. A validator then declines its duties.
    pub is_stalling: bool,
    /// Whether the node refuses transactions because the validators that finalize blocks do not answer it.
    pub is_isolated: bool,
    /// The validators that, or whose regions, do not answer this node. It is empty on an observer.
    pub silent_validators: basalt_types::Bitmap,
    /// Whether a write of blocks or votes has not ended for 10 block intervals, and at least 5 s.
    pub has_hung_write: bool,
    /// See [`crate::Input::SetDiskFull`].
    pub is_disk_full: bool,
    /// The local wall clock minus the stake-weighted median of all. It is 0 on an observer.
    pub clock_offset_ms: i64,
    /// The stored shards, without those of which the node is only a learner.
    pub shards: Vec<ShardStatus>,
}

/// A summary of one stored shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardStatus {
    /// The shard.
    pub shard: ShardId,
    /// Height of its view, or `None` without state.
    pub height: Option<Height>,
    /// Number of transactions in its mempool.
    pub pending_count: usize,
    /// Witness size that this node would allow the shard's next chunk.
    pub byte_budget: usize,
    /// How long before the start of its height the next chunk is sent.
    pub lead_time: Duration,
}
