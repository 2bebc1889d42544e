//! The types that a driver exchanges with a [`crate::Node`].

use std::{sync::Arc, time::Duration};

use basalt_mempool::AdmissionError;
use basalt_runtime::ShardState;
use basalt_types::bls::ShareSigner;
use basalt_types::{
    ChainSpec, Height, PeerId, RestartNotice, SecretKey, ShardId, SignedChange, SignedTransaction,
    ValidatorId,
};
use parking_lot::RwLock;

use super::job::JobResult;
use crate::{Completion, Event, Job, Message, ProtocolConfig};

/// What a node is to the network.
#[derive(Clone)]
#[allow(missing_docs, clippy::large_enum_variant)]
pub enum Role {
    /// A validator. It stores the shards that the placement assigns to it. At heights whose set lacks
    /// `id` or all of the node's keys, it follows the chain like an observer.
    Validator { id: ValidatorId, consensus_key: Arc<dyn ShareSigner>, network_key: SecretKey },
    /// A node without stake that follows finalized blocks and stores `shards`.
    Observer { shards: Vec<ShardId> },
}

impl Role {
    /// Returns the shards that the node stores at height 0.
    pub fn get_shards<'a>(&'a self, spec: &'a ChainSpec) -> &'a [ShardId] {
        match self {
            Self::Validator { id, .. } => {
                spec.genesis().validators.get(id.as_index()).map_or(&[], |entry| &entry.shards)
            }
            Self::Observer { shards } => shards,
        }
    }
}

/// The arguments of [`crate::Node::open`].
#[derive(Clone)]
pub struct NodeSetup {
    /// The chain. The node adds the epochs that it learns, so no two nodes may share it.
    pub spec: Arc<ChainSpec>,
    /// Local settings.
    pub config: ProtocolConfig,
    /// Keys and shards.
    pub role: Role,
    /// The validator's consensus and network keys of other epochs, before or after a rotation.
    pub other_keys: Vec<(Arc<dyn ShareSigner>, SecretKey)>,
    /// The observers that may connect to this node.
    pub observers: Vec<PeerId>,
    /// When the validators of `spec` were last known to be current, or 0. See [`crate::MAX_TRUST_AGE_MS`].
    pub trust_confirmed_ms: u64,
    /// The signers of all shards whose transactions a replica restricts after a restart of the chain.
    pub replaced_signers: Arc<basalt_types::ReplacedSigners>,
    /// Must differ at every start: it makes replies to an earlier process recognizable.
    pub random_seed: [u8; 32],
}

/// Matches a client request to its answer. The driver chooses the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Something that happened to the node.
#[allow(missing_docs, clippy::large_enum_variant)]
pub enum Input {
    /// An authenticated peer sent `message`.
    Message { from: PeerId, message: Message },
    /// An authenticated peer of another incarnation sent `notice`. The driver passes on nothing else of it.
    RestartNotice { from: PeerId, notice: Box<RestartNotice> },
    /// The time reached [`crate::Node::get_next_deadline`].
    Timeout,
    /// A job returned.
    JobFinished(Completion),
    /// A client submitted `transactions`, whose senders are on the stored `shard`.
    Submit { request: RequestId, shard: ShardId, transactions: Vec<SignedTransaction> },
    /// A client needs a height that is at least every height finalized before now.
    ReadBarrier { request: RequestId },
    /// A client submitted a change. If it is valid, the node passes it to proposers until a block has
    /// it or it expires. A node holds one change, so the client repeats the submission.
    SubmitChange(Arc<SignedChange>),
    /// The observers that may connect have changed.
    SetObservers(Vec<PeerId>),
    /// The free space has fallen below the reserve, or returned. The node spends the reserve on blocks,
    /// votes and its shards' chunks. It accepts, produces and endorses no transaction, and writes no
    /// snapshot, slice or backfill. If many disks fill, payments stop instead of the chain.
    SetDiskFull(bool),
    /// The other validators to which the transport has no connection have changed.
    SetDisconnectedValidators(Vec<ValidatorId>),
}

/// Something that the driver must do.
#[allow(missing_docs, clippy::large_enum_variant)]
pub enum Action {
    /// Send `message` to each recipient, in this order. Copies still queued at `expires_at` are
    /// useless. The node itself is never a recipient.
    Send { recipients: Vec<PeerId>, message: Message, expires_at: Duration },
    /// Run the job on its lane and pass the result to [`Input::JobFinished`].
    Run(Job),
    /// Answer an [`Input::Submit`], with one result per transaction.
    Submitted { request: RequestId, results: Vec<Result<(), AdmissionError>> },
    /// Answer an [`Input::ReadBarrier`]. `height` may be above this node's head, and is `None` if
    /// the node could not establish it in time.
    ReadBarrier { request: RequestId, height: Option<Height> },
    /// Pass the event to indexes, metrics and logs.
    Report(Event),
}

impl basalt_kernel::Effect for Action {
    type Message = Message;
    type Event = Event;
    type JobResult = JobResult;

    fn from_message(recipients: Vec<PeerId>, message: Message, expires_at: Duration) -> Self {
        Self::Send { recipients, message, expires_at }
    }

    fn from_job(job: Job) -> Self {
        Self::Run(job)
    }

    fn from_event(event: Event) -> Self {
        Self::Report(event)
    }
}

/// A shard's state as of a finalized block.
pub struct ShardView {
    /// Height of that block.
    pub height: Height,
    /// The state.
    pub state: ShardState,
}

/// A [`ShardView`] that the node updates, or `None` while the node has no state for the shard.
pub type SharedShardView = Arc<RwLock<Option<ShardView>>>;
