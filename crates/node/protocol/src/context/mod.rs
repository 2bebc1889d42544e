//! What the components share. A function that needs only one part takes that part.

pub(crate) mod config;
pub(crate) mod epochs;
pub(crate) mod event;
pub(crate) mod height_context;
pub(crate) mod interface;
pub(crate) mod job;

use std::{sync::Arc, time::Duration};

use basalt_chain::ChainHead;
use basalt_kernel::{PeerTable, Timers};
use basalt_types::{FinalizedBlock, Height, PeerId, ShardId, ValidatorId};
use basalt_witness::RelayHistory;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::height_context::HeightContext;
use crate::peer::time_guard::TimeGuard;
use crate::{Event, HeightMessage, HeightStep, Message, NodeSetup, Now, Priority};

/// A witness part that has not left after this time is dropped, and a member that needs it pulls.
const PART_LIFETIME_MS: u32 = 1500;
const MESSAGE_LIFETIME_MS: u32 = 3000;

pub(crate) type Outbox = basalt_kernel::Outbox<crate::Action>;

pub(crate) struct Context {
    pub chain: HeightContext,
    pub timers: Timers,
    pub outbox: Outbox,
    pub peers: PeerTable,
    pub relay_history: RelayHistory,
    pub time_guard: TimeGuard,
    epochs: epochs::Epochs,
    pub rng: ChaCha8Rng,
    /// Messages with their send times and recipients. They outlive their height.
    delayed_messages: Vec<(Duration, Vec<ValidatorId>, Message)>,
    /// Whether the node must hand its messages to the driver before it continues with this input.
    pub should_flush: bool,
    /// The observers that may connect.
    pub observers: Vec<PeerId>,
    pub retirements: Arc<basalt_chain::Retirements>,
    pub replaced_signers: Arc<basalt_types::ReplacedSigners>,
    /// See [`crate::Input::SetDiskFull`].
    pub is_disk_full: bool,
    /// See [`crate::Input::SetDisconnectedValidators`].
    pub disconnected_validators: Vec<ValidatorId>,
}

impl Context {
    pub fn new(setup: NodeSetup, head: Arc<ChainHead>, now: Now) -> Self {
        let rng = ChaCha8Rng::from_seed(setup.random_seed);
        let observers = setup.observers.clone();
        let replaced_signers = setup.replaced_signers.clone();
        let chain = HeightContext::new(setup, head, now.monotonic);
        Self {
            timers: Timers::new(now, chain.spec.parameters().block_interval_ms),
            outbox: Outbox::new(chain.find_own_id().map(PeerId::from), chain.height()),
            peers: PeerTable::new(chain.head.following_duties().validators()),
            relay_history: RelayHistory::default(),
            epochs: Default::default(),
            chain,
            time_guard: TimeGuard::default(),
            rng,
            delayed_messages: Vec::new(),
            should_flush: false,
            observers,
            retirements: Arc::default(),
            replaced_signers,
            is_disk_full: false,
            disconnected_validators: Vec::new(),
        }
    }

    /// Returns whether the node builds and endorses only chunks without transactions.
    pub fn refuses_transactions(&self) -> bool {
        self.is_disk_full || self.is_chain_time_behind()
    }

    pub fn advance_head(&mut self, finalized: FinalizedBlock, head: Arc<ChainHead>) {
        if head.height() == self.chain.height() {
            let is_reachable = |id| self.peers.reachability.is_timely(id);
            self.chain.endorsement_history.record_block(
                &self.chain.head,
                &finalized.block,
                is_reachable,
            );
        }
        self.chain.advance_head(finalized, head);
        self.outbox.set_height(self.chain.height());
        self.peers.pings.add_validators(self.chain.head.following_duties().validators());
        self.report_latest_epoch();
        self.prepare_next_epoch();
        self.forward_change();
    }

    /// Returns zero before the height starts.
    pub fn get_time_since_height_start(&self) -> Duration {
        self.timers.now().saturating_sub(self.chain.height_start)
    }

    /// Sends `message` with the lifetime of its kind.
    pub fn send(&mut self, recipients: impl IntoIterator<Item: Into<PeerId>>, message: Message) {
        let expires_at = match message.get_priority() {
            Priority::Witness => self.timers.compute_deadline(PART_LIFETIME_MS),
            _ => self.timers.compute_deadline(MESSAGE_LIFETIME_MS),
        };
        let mut recipients: Vec<PeerId> = recipients.into_iter().map(Into::into).collect();
        if !matches!(message, Message::Request(_)) {
            recipients.retain(|&peer| self.has_full_access(peer));
        }
        self.outbox.send(recipients, message, expires_at);
    }

    /// Sends a message about the current height.
    pub fn send_at_height(
        &mut self,
        recipients: impl IntoIterator<Item = ValidatorId>,
        message: HeightMessage,
    ) {
        self.send(recipients, Message::AtHeight(self.chain.height(), message));
    }

    /// Like [`Self::send_at_height`], for a message that the whole network waits for. It leaves before
    /// this node applies a block, which takes milliseconds.
    pub fn send_urgently(
        &mut self,
        recipients: impl IntoIterator<Item = ValidatorId>,
        message: HeightMessage,
    ) {
        self.should_flush = true;
        self.send_at_height(recipients, message);
    }

    /// Like [`Self::send_at_height`], after `delay`.
    pub fn send_after_delay(
        &mut self,
        delay: Duration,
        recipients: Vec<ValidatorId>,
        message: HeightMessage,
    ) {
        let message = Message::AtHeight(self.chain.height(), message);
        self.delayed_messages.push((self.timers.now() + delay, recipients, message));
    }

    pub fn poll_delayed_messages(&mut self) {
        let due = self
            .delayed_messages
            .extract_if(.., |(send_time, ..)| self.timers.poll_deadline(*send_time).is_ready());
        for (_, recipients, message) in Vec::from_iter(due) {
            self.send(recipients, message);
        }
    }

    /// Reports a step of the current height.
    pub fn report_step(&mut self, step: HeightStep) {
        let (height, elapsed) = (self.chain.height(), self.get_time_since_height_start());
        self.outbox.report_event(Event::StepReached { height, shard: None, step, elapsed });
    }

    /// Reports a step of a chunk, whose `height` may be an earlier one.
    pub fn report_chunk_step(&mut self, height: Height, shard: ShardId, step: HeightStep) {
        let elapsed = self.get_time_since_height_start();
        self.outbox.report_event(Event::StepReached { height, shard: Some(shard), step, elapsed });
    }
}
