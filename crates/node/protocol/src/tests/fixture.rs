//! One validator of a small chain at height 1, with a virtual clock and an in-memory disk.

use std::fmt::Debug;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_runtime::testing::{TestConfig, TestLedger, derive_consensus_key, derive_network_key};
use basalt_store::{MemoryFileSystem, Store, StoreOptions};
use basalt_types::{ChainSpec, Height, PeerId, ProtocolVersion, ShardId, ValidatorId};

use crate::{
    Action, HeightMessage, Input, Job, Lane, Message, Node, NodeSetup, Now, ProtocolConfig, Role,
    VotingState,
};

pub const HEIGHT: Height = Height(1);

/// Eight validators with equal stakes, and two shards.
/// Some tests rely on the duties that this genesis draws, such as a watcher that proposes in round 1.
/// `accounts_per_shard` serves only to select such a draw.
pub static LEDGER: LazyLock<TestLedger> = LazyLock::new(|| {
    TestLedger::new(&TestConfig {
        shard_count: 2,
        accounts_per_shard: 15,
        replicas_per_shard: 4,
        ..TestConfig::default()
    })
});
pub static GENESIS: LazyLock<ChainHead> =
    LazyLock::new(|| ChainHead::from_genesis(LEDGER.spec().clone()));
/// The sender, recipient and content of each message that certifies the chunks of [`HEIGHT`].
pub static RECORDING: LazyLock<Vec<(ValidatorId, ValidatorId, HeightMessage)>> =
    LazyLock::new(record_height);

/// One input of a table.
#[allow(clippy::large_enum_variant)]
pub enum Step {
    Receive(ValidatorId, HeightMessage),
    /// Receives this validator's messages of [`RECORDING`] that the function selects.
    Replay(fn(&HeightMessage) -> bool),
    AdvanceMs(u64),
    /// Holds back the jobs of a lane until the next such step.
    Suspend(Option<Lane>),
}

/// A node whose jobs take no time.
pub struct TestNode {
    pub id: ValidatorId,
    pub node: Node,
    pub store: Store,
    /// The actions other than jobs that no step has checked yet.
    pub actions: Vec<Action>,
    now: Duration,
    suspended_lane: Option<Lane>,
    jobs: Vec<Job>,
}

/// The wall clock when a node starts.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;

fn read_clocks(monotonic: Duration) -> Now {
    Now { monotonic, unix_ms: START_UNIX_MS + monotonic.as_millis() as u64 }
}

/// Returns the head at height 0 of a chain like that of [`LEDGER`], whose genesis has `version`.
pub fn build_genesis_head(version: ProtocolVersion) -> ChainHead {
    let mut genesis = LEDGER.spec().genesis().clone();
    (genesis.version, genesis.parameters) =
        (version, genesis.parameters.convert_to_version(version));
    ChainHead::from_genesis(Arc::new(ChainSpec::new(genesis).unwrap()))
}

pub fn open_store(spec: &ChainSpec, shards: &[ShardId]) -> Store {
    let disk = Arc::new(MemoryFileSystem::new());
    Store::open(disk, spec.chain_id(), shards, StoreOptions::default()).unwrap()
}

fn build_role(id: ValidatorId) -> Role {
    let consensus_key = Arc::new(derive_consensus_key(id));
    Role::Validator { id, consensus_key, network_key: derive_network_key(id) }
}

impl TestNode {
    /// Starts validator `id` on a new disk. It does not vote yet.
    pub fn open(id: ValidatorId) -> Self {
        Self::open_with_spec(id, LEDGER.spec().clone())
    }

    /// Like [`Self::open`], for another chain with the validators and shards of [`LEDGER`].
    pub fn open_with_spec(id: ValidatorId, spec: Arc<ChainSpec>) -> Self {
        Self::open_with_ledger(id, spec, &LEDGER)
    }

    /// Like [`Self::open`], for a chain with the validators and shards of `ledger`.
    pub fn open_with_ledger(id: ValidatorId, spec: Arc<ChainSpec>, ledger: &TestLedger) -> Self {
        let role = build_role(id);
        let store = open_store(&spec, role.get_shards(&spec));
        for stored in store.iter_shards() {
            stored.snapshots().write(&ledger.states[stored.shard().as_index()].freeze()).unwrap();
        }
        store.votes().write_synced(&[]).unwrap();
        Self::open_with_store(id, spec, store)
    }

    /// Starts validator `id` on an existing `store`.
    pub fn open_with_store(id: ValidatorId, spec: Arc<ChainSpec>, store: Store) -> Self {
        Self::open_with_role(id, build_role(id), spec, store)
    }

    /// Like [`Self::open_with_store`], for any `role`.
    pub fn open_with_role(id: ValidatorId, role: Role, spec: Arc<ChainSpec>, store: Store) -> Self {
        let setup = NodeSetup {
            other_keys: Vec::new(),
            spec,
            config: ProtocolConfig::default(),
            role,
            observers: Vec::new(),
            replaced_signers: Default::default(),
            trust_confirmed_ms: START_UNIX_MS,
            random_seed: [id.0 as u8; 32],
        };
        let now = Duration::ZERO;
        let node = Node::open(setup, &store, read_clocks(now)).unwrap();
        let mut started = Self {
            id,
            node,
            store,
            actions: Vec::new(),
            now,
            suspended_lane: None,
            jobs: Vec::new(),
        };
        started.handle_input(Input::Timeout);
        started
    }

    /// Returns validator `id` at the start of [`HEIGHT`], with the actions of that instant.
    pub fn start_voting(id: ValidatorId) -> Self {
        start_network().swap_remove(id.as_index())
    }

    pub fn receive_message(&mut self, from: ValidatorId, message: Message) {
        self.handle_input(Input::Message { from: from.into(), message });
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.node.get_next_deadline() <= end {
            self.now = self.node.get_next_deadline();
            self.handle_input(Input::Timeout);
        }
        self.now = end;
    }

    /// Runs each step, and compares the actions that `describe` recognizes with the expected ones.
    #[track_caller]
    pub fn check_steps<Output: Debug + PartialEq>(
        &mut self,
        describe: impl Fn(&Action) -> Option<Output>,
        steps: impl IntoIterator<Item = (Step, Vec<Output>)>,
    ) {
        for (step_index, (step, expected)) in steps.into_iter().enumerate() {
            self.run_step(step);
            let actual =
                Vec::from_iter(self.actions.drain(..).filter_map(|action| describe(&action)));
            assert_eq!(actual, expected, "step_index {step_index}");
        }
    }

    pub fn run_step(&mut self, step: Step) {
        match step {
            Step::Receive(from, message) => {
                self.receive_message(from, Message::AtHeight(HEIGHT, message))
            }
            Step::Replay(is_selected) => {
                for (from, to, message) in RECORDING.iter() {
                    if *to == self.id && is_selected(message) {
                        self.run_step(Step::Receive(*from, message.clone()));
                    }
                }
            }
            Step::AdvanceMs(milliseconds) => self.advance_time(Duration::from_millis(milliseconds)),
            Step::Suspend(lane) => {
                self.suspended_lane = lane;
                self.handle_input(Input::Timeout);
            }
        }
    }

    pub fn handle_input(&mut self, input: Input) {
        self.node.handle(read_clocks(self.now), input);
        for action in self.node.take_actions() {
            match action {
                Action::Run(job) => self.jobs.push(job),
                action => self.actions.push(action),
            }
        }
        if self.node.get_next_deadline() <= self.now {
            return self.handle_input(Input::Timeout);
        }
        if let Some(index) = self.jobs.iter().position(|job| Some(job.lane) != self.suspended_lane)
        {
            let completion = self.jobs.remove(index).run(&self.store, self.now).unwrap();
            self.handle_input(Input::JobFinished(completion));
        }
    }
}

/// Returns the message of `action`, if it sends one about [`HEIGHT`].
pub fn find_message(action: &Action) -> Option<&HeightMessage> {
    match action {
        Action::Send { message: Message::AtHeight(HEIGHT, message), .. } => Some(message),
        _ => None,
    }
}

/// Delivers messages until there are no more, and returns them.
fn exchange_messages(nodes: &mut [TestNode]) -> Vec<(ValidatorId, PeerId, Message)> {
    let mut delivered = Vec::new();
    while let Some(sender) = nodes.iter_mut().find(|node| !node.actions.is_empty()) {
        let from = sender.id;
        if let Action::Send { recipients, message, .. } = sender.actions.remove(0) {
            for to in recipients {
                nodes[to.as_index()].receive_message(from, message.clone());
                delivered.push((from, to, message.clone()));
            }
        }
    }
    delivered
}

/// Returns all validators at the instant at which they begin to vote.
fn start_network() -> Vec<TestNode> {
    let mut nodes = Vec::from_iter(GENESIS.validators().iter_validators().map(TestNode::open));
    while nodes[0].node.recovery.voting_state != VotingState::Voting {
        assert!(nodes[0].now < Duration::from_secs(10), "the validators have not begun to vote");
        exchange_messages(&mut nodes);
        nodes.iter_mut().for_each(|node| node.advance_time(Duration::from_millis(100)));
    }
    nodes
}

fn record_height() -> Vec<(ValidatorId, ValidatorId, HeightMessage)> {
    let mut nodes = start_network();
    // The height then stays open until every member has endorsed its chunks.
    nodes.iter_mut().for_each(|node| node.suspended_lane = Some(Lane::ConsensusDisk));
    let messages = exchange_messages(&mut nodes).into_iter();
    Vec::from_iter(messages.filter_map(|(from, to, message)| match message {
        Message::AtHeight(HEIGHT, message) => Some((from, ValidatorId(to.0), message)),
        _ => None,
    }))
}
