//! What every component shares: the head, the time, and the means to send and to start jobs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use basalt_chain::{ChainHead, Duties};
use basalt_store::{Store, StoreError};
use basalt_types::bls::ShareSigner;
use basalt_types::{
    ChainSpec, FinalizedBlock, Hash, Height, PeerId, SecretKey, SignatureShare, SigningPayload,
    ValidatorId,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::chunk::AcknowledgementHistory;
use crate::{
    Action, Completion, Event, HeightMessage, HeightStep, Job, Lane, Message, Node, NodeSetup, Now,
    Priority, ProtocolConfig, Role,
};
use crate::{peer::peers::PeerRecords, peer::pings::Pings, peer::quota::Quotas};

/// Number of finalized blocks kept in memory.
const RECENT_BLOCK_COUNT: usize = 16;
/// Allows for the proposer's height starting later than this node's.
const WINDOW_SLACK_MS: u32 = 60;
const MESSAGE_LIFETIME_MS: u32 = 3000;

/// A validator's id and keys.
pub(crate) struct Identity {
    pub id: ValidatorId,
    pub network_key: SecretKey,
    consensus_key: Arc<dyn ShareSigner>,
    chain_id: Hash,
}

impl Identity {
    pub fn sign_payload(&self, payload: SigningPayload) -> SignatureShare {
        self.consensus_key.sign_share(&payload.compute_digest(&self.chain_id))
    }
}

/// A finalized block with the duties of its height.
pub(crate) struct RecentBlock {
    pub finalized: FinalizedBlock,
    pub duties: Arc<Duties>,
}

/// Describes a computation that is useless after `deadline` or once the current height is final.
pub(crate) struct HeightJob {
    pub lane: Lane,
    pub name: &'static str,
    pub input_bytes: usize,
    pub deadline: Duration,
}

impl HeightJob {
    pub fn new_urgent(name: &'static str) -> Self {
        Self { lane: Lane::Urgent, name, input_bytes: 0, deadline: Duration::MAX }
    }
}

pub(crate) struct Context {
    pub spec: Arc<ChainSpec>,
    pub config: ProtocolConfig,
    pub now: Duration,
    pub unix_ms: u64,
    pub head: Arc<ChainHead>,
    /// When the height after `head` starts. It may be in the future.
    pub height_start: Duration,
    /// Consecutive blocks that end with the head.
    pub recent_blocks: VecDeque<RecentBlock>,
    pub rng: ChaCha8Rng,
    pub peers: PeerRecords,
    pub pings: Pings,
    pub acknowledgement_history: AcknowledgementHistory,
    pub quotas: Quotas,
    pub actions: Vec<Action>,
    /// Messages to dispatch before the current input is complete.
    pub local_messages: VecDeque<(PeerId, Message)>,
    pub next_deadline: Duration,
    identity: Option<Arc<Identity>>,
    /// The head's height, readable by queued jobs.
    shared_height: Arc<AtomicU64>,
}

impl Context {
    pub fn new(setup: NodeSetup, head: Arc<ChainHead>, now: Now) -> Self {
        let chain_id = *setup.spec.chain_id();
        let identity = match setup.role {
            Role::Validator { id, consensus_key, network_key } => {
                Some(Arc::new(Identity { id, network_key, consensus_key, chain_id }))
            }
            Role::Observer { .. } => None,
        };
        Self {
            pings: Pings::new(&setup.spec),
            acknowledgement_history: AcknowledgementHistory::new(&setup.spec),
            spec: setup.spec,
            config: setup.config,
            now: now.monotonic,
            unix_ms: now.unix_ms,
            shared_height: Arc::new(AtomicU64::new(head.height().0)),
            head,
            height_start: now.monotonic,
            recent_blocks: VecDeque::new(),
            rng: ChaCha8Rng::from_seed(setup.random_seed),
            peers: PeerRecords::default(),
            quotas: Quotas::default(),
            actions: Vec::new(),
            local_messages: VecDeque::new(),
            next_deadline: now.monotonic,
            identity,
        }
    }

    pub fn advance_head(&mut self, finalized: FinalizedBlock, head: Arc<ChainHead>) {
        if let Some(acknowledgements) = &finalized.block.body.acknowledgements {
            self.acknowledgement_history.record_acknowledgements(acknowledgements);
        }
        if head.height() == self.height() {
            if self.recent_blocks.len() == RECENT_BLOCK_COUNT {
                self.recent_blocks.pop_front();
            }
            self.recent_blocks
                .push_back(RecentBlock { finalized, duties: self.head.duties().clone() });
        } else {
            self.recent_blocks.clear();
        }
        self.shared_height.store(head.height().0, Ordering::Relaxed);
        self.head = head;
    }

    /// The height being decided.
    pub fn height(&self) -> Height {
        self.head.height().next()
    }

    /// This node's id, or `None` for an observer.
    pub fn validator_id(&self) -> Option<ValidatorId> {
        self.identity.as_ref().map(|identity| identity.id)
    }

    pub fn identity(&self) -> &Arc<Identity> {
        self.identity.as_ref().expect("only validators take part in a height")
    }

    /// Converts a protocol timing, stated for 1 s blocks, to this chain's block interval.
    pub fn scale_ms(&self, milliseconds: u32) -> Duration {
        Duration::from_micros(
            u64::from(milliseconds) * u64::from(self.spec.parameters().block_interval_ms),
        )
    }

    /// Returns zero before the height starts.
    pub fn get_time_since_height_start(&self) -> Duration {
        self.now.saturating_sub(self.height_start)
    }

    /// Returns when the first proposer stops waiting for certificates.
    pub fn get_endorsement_deadline(&self) -> Duration {
        self.height_start
            + Duration::from_millis(self.spec.parameters().endorsement_timeout_ms.into())
    }

    /// Returns when witness parts and validation jobs of the current height expire.
    pub fn get_witness_expiry(&self) -> Duration {
        self.get_endorsement_deadline() + self.scale_ms(WINDOW_SLACK_MS)
    }

    /// Returns whether `deadline` has passed. If not, the node is polled again at that time.
    pub fn is_due(&mut self, deadline: Duration) -> bool {
        if deadline > self.now {
            self.next_deadline = self.next_deadline.min(deadline);
        }
        deadline <= self.now
    }

    /// Like [`Self::is_due`], for the deadline `delay_ms` (scaled) after `start`.
    pub fn has_elapsed(&mut self, start: Duration, delay_ms: u32) -> bool {
        self.is_due(start + self.scale_ms(delay_ms))
    }

    /// Sends `message`. A copy for this node itself is dispatched locally.
    pub fn send(&mut self, recipients: impl IntoIterator<Item: Into<PeerId>>, message: Message) {
        let mut recipients: Vec<PeerId> = recipients.into_iter().map(Into::into).collect();
        recipients.dedup();
        if let Some(own_id) =
            self.validator_id().map(PeerId::from).filter(|id| recipients.contains(id))
        {
            recipients.retain(|&recipient| recipient != own_id);
            self.local_messages.push_back((own_id, message.clone()));
        }
        let expires_at = match message.get_priority() {
            Priority::Witness => self.get_witness_expiry(),
            _ => self.now + self.scale_ms(MESSAGE_LIFETIME_MS),
        };
        if !recipients.is_empty() {
            self.actions.push(Action::Send { recipients, message, expires_at });
        }
    }

    /// Sends a message about the current height.
    pub fn send_at_height(
        &mut self,
        recipients: impl IntoIterator<Item = ValidatorId>,
        message: HeightMessage,
    ) {
        self.send(recipients, Message::AtHeight(self.height(), message));
    }

    pub fn report_event(&mut self, event: Event) {
        self.actions.push(Action::Report(event));
    }

    pub fn report_step(&mut self, step: HeightStep) {
        self.report_event(Event::StepReached { step, elapsed: self.get_time_since_height_start() });
    }

    /// Runs `work` on `lane`, then `finish` on the event loop.
    pub fn spawn_job<T: Send + 'static>(
        &mut self,
        lane: Lane,
        name: &'static str,
        work: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
        finish: impl FnOnce(&mut Node, T) + Send + 'static,
    ) {
        let work = Box::new(move |store: &Store, _| {
            let output = work(store)?;
            Ok(Completion(Box::new(|node| finish(node, output))))
        });
        self.actions.push(Action::Run(Job { lane, name, input_bytes: 0, work }));
    }

    /// Like [`Self::spawn_job`], but skips `work` and `finish` once they are useless.
    pub fn spawn_height_job<T: Send + 'static>(
        &mut self,
        HeightJob { lane, name, input_bytes, deadline }: HeightJob,
        work: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Node, T) + Send + 'static,
    ) {
        let (head_height, shared_height) = (self.head.height(), self.shared_height.clone());
        let work = Box::new(move |_: &Store, now: Duration| {
            let is_useful =
                now < deadline && shared_height.load(Ordering::Relaxed) == head_height.0;
            let output = is_useful.then(work);
            Ok(Completion(Box::new(move |node| {
                if let Some(output) = output.filter(|_| node.context.head.height() == head_height) {
                    finish(node, output);
                }
            })))
        });
        self.actions.push(Action::Run(Job { lane, name, input_bytes, work }));
    }
}
