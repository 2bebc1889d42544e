//! The messages between nodes. The transport authenticates the sender of each.

use std::sync::Arc;

use basalt_types::encoding::read_bounded_list;
use basalt_types::{
    BatchId, Bitmap, Block, Chunk, ChunkHeader, ChunkPointer, EpochProof, FinalizedBlock, Hash,
    HashDomain, Height, IncludedChunk, MAX_VALIDATOR_COUNT, ReceiptDelivery, Round, ShardId,
    ShardSummary, Signature, SignatureShare, SignedChange, SignedTransaction, SigningDomain,
    SliceCertificate, SliceId, Vote, VoteCertificate,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    HistoryCopy, HistoryRecords, HistoryRequest, Multicast, PartKey, PartRange, PartRoles,
    PayloadId, Route, SafetyMessage, VotingState, WitnessPart,
};

/// Maximum size of an encoded message without chunks: the largest witness or batch, plus framing.
pub const MAX_MESSAGE_BYTES: usize = 10 << 20;
/// The same with chunks. The largest can follow those of an almost full answer.
pub const MAX_CHUNK_MESSAGE_BYTES: usize =
    basalt_types::MAX_ENCODED_CHUNK_BYTES + basalt_history::MAX_ANSWER_BYTES + (64 << 10);

/// The order in which a connection sends queued messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs)]
pub enum Priority {
    Consensus,
    Witness,
    Transactions,
    Sync,
}

/// A vote with its voter's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct SignedVote {
    pub vote: Vote,
    pub share: SignatureShare,
}

/// A block offered for one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The round.
    pub round: Round,
    /// The block.
    pub block: Arc<Block>,
    /// The certificate with which the proposer entered the round.
    pub entry_certificate: Option<VoteCertificate>,
    /// The prevotes of an earlier round for the same block, if it is proposed again.
    pub earlier_prevotes: Option<VoteCertificate>,
}

impl Proposal {
    /// Returns the digest that the proposer signs with its network key.
    pub fn compute_digest(&self, domain: &SigningDomain) -> Hash {
        Hash::from_value(HashDomain::Proposal, &(domain, self))
    }
}

/// What a proposer asks of the recipient of its proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayRole {
    /// Forwards it to its group.
    Primary,
    /// Forwards it unless the primary's copy arrives soon.
    Backup,
}

/// A message that matters only while its height is being decided, or its chunks are includable.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(missing_docs)]
pub enum HeightMessage {
    /// Relay or chunk producer to committee member, with the roles of its region's relays.
    WitnessPart { part: Arc<WitnessPart>, roles: PartRoles },
    /// Chunk producer to relay, and a relay of the producer's region to that of another.
    RelayPart {
        part: Arc<WitnessPart>,
        #[borsh(deserialize_with = "read_bounded_list::<MAX_VALIDATOR_COUNT, _, _>")]
        routes: Vec<Route>,
    },
    /// Relay to chunk producer, which then copies the part itself.
    RelayRefusal { payload_id: PayloadId, index: u16 },
    /// Committee member to standby or chunk producer.
    PartRequest { payload_id: PayloadId, indexes: Bitmap },
    /// Chunk producer to aggregators. Release 0.4.0 uses tags 4 and 5 for same-block credits.
    ChunkAnnouncement { header: Box<ChunkHeader>, witness_bytes: u32 } = 6,
    /// Chunk producer to replicas: its certificate. Before that, a producer whose chunk is late sends
    /// no evidence, and then endorsements that fall short of a quorum.
    ChunkProgress { shard: ShardId, evidence: Option<Box<IncludedChunk>> },
    /// Committee member to aggregators.
    Endorsement { shard: ShardId, chunk_hash: Hash, share: SignatureShare },
    /// Aggregator to block proposers.
    CertifiedChunk(Box<IncludedChunk>),
    /// Validator to block proposers: its acknowledgement of the parent block.
    Acknowledgement { share: SignatureShare, speed: crate::SpeedReport },
    /// Learner to block proposers: the signature of its [`basalt_types::Readiness`].
    Readiness { shard: ShardId, signature: Signature },
    /// Block proposer to relays, and relay to its group.
    Proposal { proposal: Arc<Proposal>, signature: Signature, relay_role: Option<RelayRole> },
    /// Voter to collectors.
    Vote(SignedVote),
    /// Collector to all validators.
    Certificate(VoteCertificate),
    /// Asks a voter for the block that it voted for.
    CandidateRequest { block_hash: Hash },
    /// Answers a `CandidateRequest`.
    Candidate(Arc<Block>),
    /// Voter to block proposer, if no relay has delivered its proposal. Also collector to all
    /// voters, as an alert that the proposer seems to have failed.
    ProposalRequest { round: Round },
    /// Block proposer to relays, and relay to its group.
    Preview { preview: Arc<crate::Preview>, signature: Signature },
}

impl HeightMessage {
    /// Returns whether the message may be sent before the parent of its height is final.
    pub fn may_precede_parent(&self) -> bool {
        match self {
            Self::WitnessPart { part, .. } | Self::RelayPart { part, .. } => {
                part.manifest.get_payload_id().may_precede_parent()
            }
            Self::RelayRefusal { payload_id, .. } | Self::PartRequest { payload_id, .. } => {
                payload_id.may_precede_parent()
            }
            _ => false,
        }
    }

    /// Returns whether the message's height is the execution height of a chunk, and not that of a block.
    pub fn is_about_chunk(&self) -> bool {
        matches!(
            self,
            Self::WitnessPart { .. }
                | Self::RelayPart { .. }
                | Self::RelayRefusal { .. }
                | Self::PartRequest { .. }
                | Self::ChunkAnnouncement { .. }
                | Self::ChunkProgress { .. }
                | Self::Endorsement { .. }
        )
    }
}

/// A request for stored data. A node that lacks the data does not answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// Blocks from `first_height`, or a checkpoint that skips at least `min_skipped_blocks`.
    Blocks { first_height: Height, min_skipped_blocks: u64 },
    /// The header of `newest` and of its predecessors above `floor`.
    ChunkHeaders { shard: ShardId, newest: ChunkPointer, floor: Height },
    /// Whole chunks.
    Chunks { shard: ShardId, pointers: Vec<ChunkPointer> },
    /// Batches with proofs, from a holder of their source chunks.
    Receipts(Vec<BatchId>),
    /// The batches that a shard applied at `heights`, without proofs, from one of its replicas.
    AppliedReceipts { shard: ShardId, heights: Vec<Height> },
    /// The summary of a shard's newest snapshot.
    SnapshotOffer { shard: ShardId },
    /// One part of the snapshot at `height`.
    SnapshotPart { shard: ShardId, height: Height, index: u32 },
    /// The execution heights, from `first_height`, at which a validator has endorsed a chunk. It keeps
    /// those of the first 64 heights for a few blocks, if a replica asks.
    Inventory { shard: ShardId, first_height: Height },
    /// Past records, for a backfill. An empty answer lets the requester move on to another peer.
    History(HistoryRequest),
    /// The proofs of the epochs after `known_epoch`.
    EpochProofs { known_epoch: u32 },
    /// Former replica to replicas: whether they keep all that it would delete.
    HistoryCopy(HistoryCopy),
    /// The range at `offset` of a part that a [`Message::SnapshotRange`] has announced.
    SnapshotRange { key: PartKey, offset: u32 },
    /// How complete the recipient's history is, for the release of retired validators.
    HistoryReports,
}

/// A validator's answer to [`Message::HeadQuery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadReply {
    /// The query's nonce.
    pub nonce: u64,
    /// The highest height that the validator knows to be finalized.
    pub height: Height,
    /// Whether it has precommitted a block of the next height.
    pub has_precommit: bool,
    /// Whether it votes.
    pub voting_state: VotingState,
    /// Whether an observer may yet connect to it and reveal a higher head.
    pub allows_observers: bool,
    /// The latest vote that it has received from the querying validator.
    pub latest_vote: Option<SignedVote>,
}

/// How late it can be, according to a validator's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeClaim {
    /// The latest time that the validator believes.
    pub max_unix_ms: u64,
    /// False while that time includes a downtime that a new process only assumes.
    pub is_measured: bool,
}

/// Any message between nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum Message {
    /// A step toward the block at the given height.
    AtHeight(Height, HeightMessage),
    /// Transactions that another replica accepted, each with the key under which it verified them.
    Transactions {
        shard: ShardId,
        transactions: Vec<(SignedTransaction, basalt_types::PublicKey)>,
    },
    /// Credit batches for a shard that the recipient stores.
    Receipts(Vec<ReceiptDelivery>),
    /// Chunks of a shard that the recipient stores.
    Chunks(Vec<Arc<Chunk>>),
    /// Replica to replicas. Its origin signs it if some of them get it through a relay.
    Multicast {
        multicast: Multicast,
        signature: Option<Signature>,
    },
    /// Asks a validator for its head.
    HeadQuery {
        nonce: u64,
    },
    HeadReply(HeadReply),
    /// Tells a node that it is behind, or that its requested blocks are pruned.
    Head(Height),
    Request(Request),
    /// Consecutive finalized blocks.
    Blocks(Vec<FinalizedBlock>),
    /// A finalized block with the encoded chain state after it.
    Checkpoint {
        block: FinalizedBlock,
        state: Vec<u8>,
    },
    /// Consecutive chunk headers of one shard, newest first.
    ChunkHeaders(Vec<ChunkHeader>),
    SnapshotOffer {
        shard: ShardId,
        summary: ShardSummary,
    },
    SnapshotPart {
        shard: ShardId,
        height: Height,
        index: u32,
        bytes: Vec<u8>,
    },
    /// Answers a [`Request::Inventory`]. Bit 0 of `heights` stands for `first_height`.
    Inventory {
        shard: ShardId,
        first_height: Height,
        heights: Bitmap,
    },
    /// Holder to the shard's replicas: it stores the slice.
    SliceShare {
        slice: SliceId,
        share: SignatureShare,
    },
    /// Replica to base proposer.
    SliceCertificate(SliceCertificate),
    /// Answers a [`Request::History`].
    History {
        shard: Option<ShardId>,
        records: HistoryRecords,
    },
    /// Asks a validator for an immediate reply, to measure its round trip and its clock.
    Ping {
        nonce: u64,
    },
    /// Answers a `Ping` with the sender's wall clock, and with its head if it could propose now.
    Pong {
        nonce: u64,
        unix_ms: u64,
        ready_height: Option<Height>,
        time_claim: TimeClaim,
    },
    /// A step of the checks for rollbacks, duplicate processes and forks.
    Safety(SafetyMessage),
    /// Any node to a proposer: a change of the validator set.
    Change(Arc<SignedChange>),
    /// Answers a [`Request::EpochProofs`].
    EpochProofs(Vec<EpochProof>),
    /// Asks for the address records of these validators. The driver handles it.
    AddressRequest(Vec<basalt_types::ValidatorId>),
    /// The sender's own record, or an answer to an `AddressRequest`. The driver handles it.
    Addresses(Vec<basalt_types::AddressRecord>),
    /// Confirms a [`Request::HistoryCopy`].
    HistoryKept(HistoryCopy),
    /// Answers a request for a snapshot part that is too large for one message.
    SnapshotRange(PartRange),
    /// Replica or learner to all validators: its [`basalt_types::ShardConfirmation`].
    ShardConfirmation {
        shard: ShardId,
        height: Height,
        signature: Signature,
    },
    /// Answers a [`Request::HistoryReports`].
    HistoryReports(crate::HistoryReports),
    /// Also answers a [`Request::HistoryReports`]: the number of recent heights that the sender keeps.
    RetentionBlocks(u64),
}

impl Message {
    /// Returns the witness part that the message carries, to a relay or to a member.
    pub fn find_part(&self) -> Option<&Arc<WitnessPart>> {
        match self {
            Self::AtHeight(
                _,
                HeightMessage::WitnessPart { part, .. } | HeightMessage::RelayPart { part, .. },
            ) => Some(part),
            _ => None,
        }
    }

    /// Returns whether a validator of any epoch may send the message, and not only a current one.
    pub(crate) fn is_valid_across_epochs(&self) -> bool {
        matches!(
            self,
            Self::HeadReply(_)
                | Self::Head(_)
                | Self::Blocks(_)
                | Self::Checkpoint { .. }
                | Self::Inventory { .. }
                | Self::RetentionBlocks(_)
                | Self::Transactions { .. }
        )
    }

    /// Returns the maximum size of the encoding of this kind of message.
    pub fn get_max_bytes(&self) -> usize {
        match self {
            Self::Chunks(_) | Self::Multicast { .. } | Self::History { .. } => {
                MAX_CHUNK_MESSAGE_BYTES
            }
            _ => MAX_MESSAGE_BYTES,
        }
    }

    /// Returns the name of the variant, for metrics.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::AtHeight(_, message) => message.into(),
            message => message.into(),
        }
    }

    /// Returns the queue in which the message waits for its connection.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::AtHeight(
                _,
                HeightMessage::WitnessPart { .. } | HeightMessage::RelayPart { .. },
            ) => Priority::Witness,
            Self::AtHeight(..)
            | Self::HeadQuery { .. }
            | Self::HeadReply(_)
            | Self::Head(_)
            | Self::Safety(_)
            | Self::Ping { .. }
            | Self::Pong { .. }
            | Self::Request(_) => Priority::Consensus,
            Self::Transactions { .. }
            | Self::Receipts(_)
            | Self::Chunks(_)
            | Self::SliceShare { .. }
            | Self::ShardConfirmation { .. }
            | Self::SliceCertificate(_)
            | Self::Change(_)
            | Self::Multicast { .. } => Priority::Transactions,
            Self::Blocks(_)
            | Self::Checkpoint { .. }
            | Self::ChunkHeaders(_)
            | Self::EpochProofs(_)
            | Self::AddressRequest(_)
            | Self::Addresses(_)
            | Self::History { .. }
            | Self::HistoryKept(_)
            | Self::HistoryReports(_)
            | Self::RetentionBlocks(_)
            | Self::Inventory { .. }
            | Self::SnapshotOffer { .. }
            | Self::SnapshotPart { .. }
            | Self::SnapshotRange(_) => Priority::Sync,
        }
    }
}
