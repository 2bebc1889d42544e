//! The event loop that drives every node in virtual time.

mod attackers;
mod changes;
mod clients;
mod connections;
mod duplicates;
mod faults;
mod history;
mod host;
mod indexes;
mod machine;
mod network;
mod progress;
mod readability;
mod restarts;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_protocol::{HaltCause, Message, NodeStatus};
use basalt_types::{AccountId, Amount, CurrencyId, Hash, Height, Outcome, PeerId, Round};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::clients::Clients;
use self::host::Host;
pub use self::machine::START_UNIX_MS;
use self::machine::{Machine, ProcessEvent};
pub use self::network::Traffic;
use self::network::{Direction, Link, Transit};
pub(crate) use self::network::{PACKET_BYTES, ROUND_TRIPS_MS, count_weighted_bytes};
use crate::adversary::{Adversary, Envelope};
use crate::checker::{BlockRecord, Checker};
use crate::genesis::TestChain;
use crate::{Counters, Fault, MAX_REGION_COUNT, PlannedRestart, Scenario, Timeline, Violation};

/// Replaces a message from the first peer to the second by any messages, each with an extra delay.
pub type Interceptor = Box<dyn FnMut(PeerId, PeerId, &Message) -> Vec<(Duration, Message)>>;

enum Task {
    /// Ignored if the node has restarted since its `start_count` had this value.
    Process {
        node: PeerId,
        start_count: u32,
        event: ProcessEvent,
    },
    SendMessage {
        envelope: Box<Envelope>,
        expires_at: Duration,
    },
    EnterTunnel(Direction, Transit),
    EnterRegionLink(Transit),
    EnterDownlink(Transit),
    StealCpuTime,
    FinishCpuWork {
        host_index: usize,
    },
    StartFault(Fault),
    EndFault {
        fault_id: u64,
    },
    SendClientRequest,
    SubmitChange,
    RestartChain(PlannedRestart),
    JoinRestart(PeerId),
    ReplayBranch(Arc<[BlockRecord]>),
}

/// A network of production nodes with its clients, faults, adversary and checks.
pub struct Simulation {
    scenario: Scenario,
    chain: TestChain,
    now: Duration,
    /// Ordered by time, then by the order of scheduling.
    tasks: BTreeMap<(Duration, u64), Task>,
    task_count: u64,
    rng: ChaCha8Rng,
    machines: Vec<Machine>,
    hosts: Vec<Host>,
    /// Indexed by the source region, then by the destination.
    region_links: [[Link; MAX_REGION_COUNT]; MAX_REGION_COUNT],
    traffic: BTreeMap<(&'static str, bool), Traffic>,
    connection_times: connections::ConnectionTimes,
    active_faults: BTreeMap<u64, Fault>,
    faults_end: Duration,
    /// The latest round that an honest node has entered.
    latest_round: (Height, Round),
    adversary: Adversary,
    interceptor: Option<Interceptor>,
    clients: Clients,
    checker: Checker,
    /// The ended waits for counted batches.
    read_waits: Vec<Duration>,
    /// `None` unless a caller has asked for it.
    timeline: Option<Timeline>,
    trace_hasher: DefaultHasher,
    counters: Counters,
}

impl Simulation {
    /// Starts every node of `scenario` from the genesis.
    pub fn new(scenario: Scenario) -> Self {
        let chain = TestChain::new(&scenario);
        let host_indexes =
            0..=scenario.iter_nodes().map(|id| scenario.get_host_index(id)).max().unwrap_or(0);
        let mut simulation = Self {
            now: Duration::ZERO,
            tasks: BTreeMap::new(),
            task_count: 0,
            rng: ChaCha8Rng::seed_from_u64(!scenario.seed),
            machines: scenario.iter_nodes().map(|id| Machine::new(&scenario, &chain, id)).collect(),
            hosts: host_indexes.map(|index| Host::new(&scenario, index)).collect(),
            region_links: Default::default(),
            traffic: BTreeMap::new(),
            connection_times: Default::default(),
            active_faults: BTreeMap::new(),
            faults_end: Duration::ZERO,
            latest_round: (Height(0), Round(0)),
            adversary: Adversary::new(&scenario, &chain),
            interceptor: None,
            clients: Clients::new(&scenario, &chain),
            checker: Checker::new(&chain),
            read_waits: Vec::new(),
            timeline: None,
            trace_hasher: DefaultHasher::new(),
            counters: Counters::default(),
            scenario: scenario.clone(),
            chain,
        };
        for node in scenario.iter_nodes() {
            simulation.start_process(node).expect("a new disk opens");
        }
        scenario.faults.into_iter().for_each(|fault| simulation.schedule_fault(fault));
        scenario.restarts.into_iter().for_each(|plan| simulation.schedule_restart(plan));
        if let Some(fault) = scenario.lasting_fault {
            simulation.schedule_task(fault.start, Task::StartFault(fault));
        }
        simulation.schedule_task(Duration::ZERO, Task::SendClientRequest);
        if scenario.hardware.has_noisy_hosts {
            simulation.steal_cpu_time();
        }
        if !scenario.changes.is_empty() {
            simulation.schedule_task(Duration::ZERO, Task::SubmitChange);
        }
        simulation
    }

    /// Advances virtual time by `duration`, and stops at the first violation.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.now + duration;
        while self.run_next_task(end)? {}
        self.now = end;
        Ok(())
    }

    /// Advances virtual time until `is_met` holds. Reaching `timeout` first is a violation.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut is_met: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let end = self.now + timeout;
        while !is_met(self) {
            if !self.run_next_task(end)? {
                let reason = format!("the condition is unmet at height {}", self.head().height());
                return Err(Violation::NoProgress { timeout, reason });
            }
        }
        Ok(())
    }

    /// Passes every later message through `interceptor`.
    pub fn set_interceptor(&mut self, interceptor: Option<Interceptor>) {
        self.interceptor = interceptor;
    }

    /// The scenario.
    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// Returns the traffic since the last call, by message kind and by whether it crosses regions.
    pub fn take_traffic(&mut self) -> BTreeMap<(&'static str, bool), Traffic> {
        std::mem::take(&mut self.traffic)
    }

    /// Returns the steps since the last call, and records further ones.
    pub fn take_timeline(&mut self) -> Timeline {
        self.timeline.replace(Timeline::default()).unwrap_or_default()
    }

    /// The virtual time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The highest block that any node has finalized.
    pub fn head(&self) -> &Arc<ChainHead> {
        self.checker.head()
    }

    /// Every finalized block, from height 1.
    pub fn blocks(&self) -> &[BlockRecord] {
        self.checker.blocks()
    }

    /// How often each kind of fault, forgery and event has occurred.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Returns a hash of the time, sender, recipients and bytes of every message so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.finish()
    }

    /// Returns the latest status of `node`, or `None` while it is stopped.
    pub fn get_status(&self, node: PeerId) -> Option<&NodeStatus> {
        self.machines[node.as_index()].process.as_ref()?.status.as_ref()
    }

    /// Returns whether `node` is neither stopped nor paused.
    pub fn is_responsive(&self, node: PeerId) -> bool {
        let machine = &self.machines[node.as_index()];
        machine.process.is_some() && machine.conditions.paused_until <= self.now
    }

    /// Returns why the running process of `node` has halted.
    pub fn get_halt_cause(&self, node: PeerId) -> Option<HaltCause> {
        self.machines[node.as_index()].process.as_ref()?.halt_cause
    }

    /// Returns when `node` starts the height after its head, or `None` while it is stopped.
    pub fn get_height_start(&self, node: PeerId) -> Option<Duration> {
        Some(self.machines[node.as_index()].process.as_ref()?.node.get_height_start())
    }

    /// Returns whether `node` runs and has a [central duty](basalt_protocol::Node::has_central_duty).
    pub fn has_central_duty(&self, node: PeerId) -> bool {
        let process = self.machines[node.as_index()].process.as_ref();
        process.is_some_and(|process| process.node.has_central_duty())
    }

    /// Returns the total size of the files of `node`.
    pub fn count_disk_bytes(&self, node: PeerId) -> u64 {
        self.machines[node.as_index()].disk.count_used_bytes()
    }

    /// Returns the model's balance at the head. Every honest replica is checked against the model.
    pub fn get_balance(&self, account: AccountId, currency: CurrencyId) -> Amount {
        Amount(self.checker.model.get_balance(account, currency))
    }

    /// Returns the height and outcome of a finalized transaction.
    pub fn find_outcome(&self, transaction_hash: &Hash) -> Option<(Height, Outcome)> {
        self.checker.model.find_outcome(transaction_hash)
    }

    fn is_honest(&self, node: PeerId) -> bool {
        !self.adversary.controls_node(node)
    }

    fn schedule_task(&mut self, time: Duration, task: Task) {
        self.task_count += 1;
        self.tasks.insert((time.max(self.now), self.task_count), task);
    }

    /// Returns whether a task was due at or before `end`.
    fn run_next_task(&mut self, end: Duration) -> Result<bool, Violation> {
        let Some(entry) = self.tasks.first_entry().filter(|entry| entry.key().0 <= end) else {
            return Ok(false);
        };
        let ((time, task_id), task) = entry.remove_entry();
        self.now = time;
        match task {
            Task::Process { node, start_count, event } => {
                if self.machines[node.as_index()].start_count == start_count {
                    self.handle_process_event(node, event)?;
                }
            }
            Task::SendMessage { envelope, expires_at } => self.send_message(*envelope, expires_at),
            Task::EnterTunnel(direction, transit) => self.enter_tunnel(direction, transit),
            Task::EnterRegionLink(transit) => self.enter_region_link(transit),
            Task::EnterDownlink(transit) => self.enter_downlink(transit),
            Task::StealCpuTime => self.steal_cpu_time(),
            Task::FinishCpuWork { host_index } => self.finish_cpu_work(host_index),
            Task::StartFault(fault) => self.start_fault(task_id, fault)?,
            Task::EndFault { fault_id } => self.end_fault(fault_id)?,
            Task::SendClientRequest => self.send_client_request(),
            Task::SubmitChange => self.submit_planned_change(),
            Task::RestartChain(plan) => _ = self.restart_chain(plan)?,
            Task::JoinRestart(node) => self.join_restart(node, Duration::ZERO),
            Task::ReplayBranch(replaced) => self.replay_branch(&replaced),
        }
        Ok(true)
    }
}
