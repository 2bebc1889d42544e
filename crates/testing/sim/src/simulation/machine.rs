//! One machine: its disk, its clocks, and the driver of its node.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use basalt_attacks::Attacker;
use basalt_protocol::{
    Action, Completion, Event, HaltCause, HeightMessage, Input, Lane, Message, Node, NodeSetup,
    NodeStatus, Now, PayloadFormat, Role, SharedShardView,
};
use basalt_store::{MemoryFileSystem, Store, StoreError};
use basalt_types::{ChainSpec, ChunkPointer, Height, PeerId, ShardId};
use rand::RngExt;

use super::host::CpuWork;
use super::indexes::Indexes;
use super::network::NetworkThread;
use super::{Simulation, Task};
use crate::adversary::Envelope;
use crate::fault::Conditions;
use crate::genesis::TestChain;
use crate::lanes::Lanes;
use crate::{Scenario, Violation};

/// The true time at the start of every simulation.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;
/// Other inputs and jobs can overtake a completion within this time.
const MAX_COMPLETION_DELAY: Duration = Duration::from_micros(500);

pub(super) enum ProcessEvent {
    Message {
        from: PeerId,
        message: Rc<Message>,
    },
    ClientRequest(Box<Input>),
    Timer {
        deadline: Duration,
    },
    ExecuteJob {
        job_id: u64,
        started_at: Duration,
    },
    FinishJob {
        lane: Lane,
        completion: Completion,
    },
    /// A timer or a finished job that has had its turn on the event loop.
    Dequeued(Box<Self>),
}

pub(super) struct Process {
    pub node: Node,
    pub store: Store,
    pub lanes: Lanes,
    pub status: Option<NodeStatus>,
    pub halt_cause: Option<HaltCause>,
    pub retirements: Arc<basalt_chain::Retirements>,
    /// The last report of each kind of record and shard.
    pub history_gaps: BTreeMap<(&'static str, Option<ShardId>), basalt_protocol::HistoryStatus>,
    pub readability: super::readability::Readability,
    views: BTreeMap<ShardId, SharedShardView>,
    timer_deadline: Duration,
}

pub(super) struct Machine {
    /// The node whose keys the machine has. It differs from the machine's id only for a duplicate.
    pub identity: PeerId,
    pub was_duplicated: bool,
    pub role: Role,
    /// The trust file, without epochs.
    pub spec: Arc<ChainSpec>,
    /// `None` if an operator confirms the trust file at each start.
    pub trust_confirmed_ms: Option<u64>,
    pub disk: MemoryFileSystem,
    pub backup: Option<MemoryFileSystem>,
    pub conditions: Conditions,
    pub host_index: usize,
    /// Indexed by direction.
    pub network_threads: [NetworkThread; 2],
    pub process: Option<Process>,
    pub start_count: u32,
    /// The chain's height when the disk last lost synced data.
    pub data_loss_height: Option<Height>,
    /// The latest endorsed chunk above the node's head, which the node must not prune yet.
    pub last_endorsement: Option<(ShardId, ChunkPointer)>,
    pub attacker: Option<Attacker>,
    pub indexes: Indexes,
}

impl Machine {
    pub fn new(scenario: &Scenario, chain: &TestChain, node: PeerId) -> Self {
        let role = TestChain::build_role(scenario, node);
        Self {
            disk: chain.create_disk(&role),
            role,
            spec: chain.spec.clone(),
            trust_confirmed_ms: None,
            identity: node,
            was_duplicated: false,
            backup: None,
            conditions: Conditions::from_faults([]),
            host_index: scenario.get_host_index(node),
            network_threads: Default::default(),
            process: None,
            start_count: 0,
            data_loss_height: None,
            last_endorsement: None,
            attacker: None,
            indexes: Indexes::default(),
        }
    }

    fn read_clocks(&self, now: Duration) -> Now {
        let unix_ms = START_UNIX_MS + now.as_millis() as u64;
        let unix_ms = unix_ms.saturating_add_signed(self.conditions.clock_offset_ms);
        Now { monotonic: now, unix_ms }
    }
}

impl Simulation {
    pub(super) fn schedule_event(&mut self, time: Duration, node: PeerId, event: ProcessEvent) {
        let start_count = self.machines[node.as_index()].start_count;
        self.schedule_task(time, Task::Process { node, start_count, event });
    }

    pub(super) fn start_process(&mut self, id: PeerId) -> Result<(), StoreError> {
        let machine = &mut self.machines[id.as_index()];
        let mut config = self.scenario.config.clone();
        config.confirmed_unix_seconds = (self.now >= self.scenario.time_confirmation_start)
            .then_some(START_UNIX_MS / 1000 + self.now.as_secs());
        let setup = NodeSetup {
            spec: machine.spec.clone_without_epochs().into(),
            other_keys: self.scenario.list_rotated_keys(machine.identity),
            config,
            role: machine.role.clone(),
            observers: self.scenario.list_observers(id),
            replaced_signers: Default::default(),
            trust_confirmed_ms: (machine.trust_confirmed_ms)
                .unwrap_or(machine.read_clocks(self.now).unix_ms),
            random_seed: self.rng.random(),
        };
        let store = self.chain.open_store(&machine.disk, &machine.role)?;
        let node = match Node::open(setup, &store, machine.read_clocks(self.now)) {
            Err(error) if self.remove_replaced_data(id, &error) => return self.start_process(id),
            result => result?,
        };
        let machine = &mut self.machines[id.as_index()];
        let (views, lanes, deadline) = (node.get_shard_views(), Lanes::default(), self.now);
        machine.process = Some(Process {
            node,
            store,
            lanes,
            status: None,
            halt_cause: None,
            history_gaps: BTreeMap::new(),
            retirements: Default::default(),
            readability: Default::default(),
            views,
            timer_deadline: deadline,
        });
        if machine.start_count > 0 {
            let copy = self.chain.open_store(&machine.disk.deep_copy(), &machine.role)?;
            machine.indexes.restart(&self.chain.spec, &copy, machine.start_count.into());
        }
        machine.start_count += 1;
        if machine.start_count > 1 {
            self.start_reconnection(id);
        }
        self.checker.record_restart(id);
        self.schedule_event(deadline, id, ProcessEvent::Timer { deadline });
        Ok(())
    }

    pub(super) fn handle_process_event(
        &mut self,
        node: PeerId,
        event: ProcessEvent,
    ) -> Result<(), Violation> {
        let machine = &mut self.machines[node.as_index()];
        let (clocks, paused_until) =
            (machine.read_clocks(self.now), machine.conditions.paused_until);
        let Some(process) = &mut machine.process else { return Ok(()) };
        if paused_until > self.now {
            self.schedule_event(paused_until, node, event);
            return Ok(());
        }
        let needs_turn = match event {
            ProcessEvent::Timer { deadline } => deadline == process.timer_deadline,
            _ => matches!(event, ProcessEvent::FinishJob { .. }),
        };
        if needs_turn && !self.scenario.hardware.event_time.is_zero() {
            self.queue_event(node, event);
            return Ok(());
        }
        let input = match if let ProcessEvent::Dequeued(event) = event { *event } else { event } {
            ProcessEvent::Dequeued(_) => unreachable!("an event is queued once"),
            ProcessEvent::Message { from, message } => {
                let is_admitted = self.scenario.is_known_peer(process.node.head().spec(), from)
                    && (machine.attacker.as_mut())
                        .is_none_or(|attacker| attacker.admit_message(&process.node, &message));
                is_admitted.then(|| Input::Message { from, message: Rc::unwrap_or_clone(message) })
            }
            ProcessEvent::ClientRequest(input) => Some(*input),
            ProcessEvent::Timer { deadline } if deadline != process.timer_deadline => return Ok(()),
            ProcessEvent::Timer { .. } => {
                process.timer_deadline = Duration::MAX;
                (process.node.get_next_deadline() <= self.now).then_some(Input::Timeout)
            }
            ProcessEvent::ExecuteJob { job_id, started_at } => {
                let job = process.lanes.started_jobs.remove(&job_id).expect("a job runs once");
                let (lane, result) = (job.lane, job.run(&process.store, started_at));
                return self.handle_job_result(node, lane, result);
            }
            ProcessEvent::FinishJob { lane, completion } => {
                process.lanes.release_thread(lane);
                Some(Input::JobFinished(completion))
            }
        };
        if let Some(input) = input {
            process.node.handle(clocks, input);
        }
        let actions = process.node.take_actions();
        // All actions are performed, so that a test can continue after an expected violation.
        let results = actions.into_iter().map(|action| self.perform_action(node, action));
        let result = results.fold(Ok(()), Result::and);
        self.schedule_jobs_and_timer(node);
        result
    }

    fn get_process(&mut self, node: PeerId) -> &mut Process {
        self.machines[node.as_index()].process.as_mut().expect("the node handled an input")
    }

    fn handle_job_result(
        &mut self,
        node: PeerId,
        lane: Lane,
        result: Result<Completion, StoreError>,
    ) -> Result<(), Violation> {
        if lane == Lane::EndorsementDisk
            && result.is_ok()
            && self.is_honest(node)
            && !self.has_missed_restart(node)
        {
            self.record_endorsed_chunks(node);
        }
        let machine = &mut self.machines[node.as_index()];
        match result {
            Ok(completion) => {
                let time = self.now + MAX_COMPLETION_DELAY.mul_f64(self.rng.random());
                self.schedule_event(time, node, ProcessEvent::FinishJob { lane, completion });
            }
            Err(_) if machine.conditions.is_disk_full => {
                self.counters.add("node.stopped_on_full_disk", 1);
                machine.process = None;
            }
            Err(error) => return Err(Violation::Store { node, reason: error.to_string() }),
        }
        Ok(())
    }

    fn schedule_jobs_and_timer(&mut self, node: PeerId) {
        let (now, conditions) = (self.now, self.machines[node.as_index()].conditions);
        let (hardware, shard_count) = (self.scenario.hardware, self.scenario.shard_count);
        while let Process { lanes, .. } = self.get_process(node)
            && let Some(cost) = lanes.start_job(now, &hardware, shard_count)
        {
            let factor = self.rng.random_range(0.5..1.5);
            let disk_latency = match (cost.lane, conditions.consensus_disk_latency) {
                (Lane::ConsensusDisk, Some(latency)) => latency,
                // Its jobs wait for no sync, so a slow disk does not delay them.
                (Lane::ShardExecution, _) => crate::fault::HEALTHY_DISK_LATENCY,
                (lane, _) => conditions.disk_latency * (lane > Lane::Background).into(),
            };
            let disk_time = disk_latency.mul_f64(factor);
            let work = CpuWork::Job { job_id: cost.job_id, started_at: now, disk_time };
            self.start_cpu_work(node, cost.class, cost.cpu_time.mul_f64(factor), work);
        }
        let process = self.get_process(node);
        let deadline = process.node.get_next_deadline();
        if deadline < process.timer_deadline {
            process.timer_deadline = deadline;
            self.schedule_event(deadline, node, ProcessEvent::Timer { deadline });
        }
    }

    fn perform_action(&mut self, node: PeerId, action: Action) -> Result<(), Violation> {
        match action {
            Action::Send { recipients, message, expires_at } => {
                if let Message::AtHeight(
                    height,
                    HeightMessage::Endorsement { shard, chunk_hash: hash, .. },
                ) = message
                {
                    self.machines[node.as_index()].last_endorsement =
                        Some((shard, ChunkPointer { height, hash }));
                }
                let from = self.machines[node.as_index()].identity;
                let envelope = Envelope { from, recipients, message };
                if self.has_missed_restart(node) {
                    self.send_message(envelope, expires_at);
                } else if self.is_honest(node) {
                    if from == node || !self.scenario.permits_undetected_rollback {
                        self.checker.signatures.check_message(from, &envelope.message)?;
                    }
                    self.send_message(envelope, expires_at);
                } else if self.machines[node.as_index()].attacker.is_some() {
                    self.send_as_attacker(envelope, expires_at);
                } else {
                    let process = self.machines[node.as_index()].process.as_ref();
                    let views = &process.expect("the node handled an input").views;
                    self.adversary.rewrite_message(&self.checker, views, envelope);
                }
                for forged in self.adversary.take_messages(&mut self.counters) {
                    self.checker.record_chunks(&forged.message);
                    self.send_message(forged, Duration::MAX);
                }
            }
            Action::Run(job) => {
                if matches!(job.name, "admit_transactions" | "verify_transactions") {
                    let transaction_count =
                        job.input_bytes / basalt_protocol::TYPICAL_TRANSACTION_BYTES;
                    self.counters.add("node.transaction_verified", transaction_count as u64);
                }
                let process = self.get_process(node);
                process.lanes.push_job(job);
            }
            Action::Submitted { request, results } => {
                self.finish_submission(node, request, results)
            }
            Action::ReadBarrier { request, height } => self.finish_read(node, request, height)?,
            Action::Report(event) if self.has_missed_restart(node) => {
                self.handle_missed_report(node, event)?
            }
            Action::Report(event) => self.handle_report(node, event)?,
        }
        Ok(())
    }

    /// Shows the checker the chunks above the head that `node` has stored as an endorser.
    fn record_endorsed_chunks(&mut self, node: PeerId) {
        let process = self.machines[node.as_index()].process.as_ref();
        let endorsed = process.expect("the node ran a job").store.endorsed_chunks();
        let head = self.checker.head().clone();
        for key @ (shard, pointer) in endorsed.list_keys(..) {
            if head.is_includable_later(pointer.height)
                && pointer.height > head.ledger().shards()[shard.as_index()].last_chunk.height
                && !self.checker.has_chunk(&pointer.hash)
                && let Ok(Some(chunk)) = endorsed.get(&key)
            {
                self.checker.record_chunk(chunk.into());
            }
        }
    }

    fn handle_report(&mut self, node: PeerId, event: Event) -> Result<(), Violation> {
        if let Event::BlockFinalized { block, head } = event {
            let last_endorsement = &mut self.machines[node.as_index()].last_endorsement;
            last_endorsement.take_if(|(_, pointer)| !head.is_includable_later(pointer.height));
            if self.is_honest(node)
                && let Some(Process { readability, views, .. }) =
                    &mut self.machines[node.as_index()].process
            {
                readability.observe_head(
                    self.now,
                    &head,
                    views.keys().copied(),
                    &mut self.read_waits,
                );
            }
            self.checker.check_block(node, self.now, block, head)?;
            self.adversary.set_validators(self.checker.head().validators());
            return Ok(());
        }
        if let Event::StepReached { height, step, elapsed, .. } = event {
            if let Some(timeline) = &mut self.timeline {
                timeline.record_step(height, step, self.now);
            }
            tracing::debug!(
                "{:.3?} node {node}: {step:?} of {height} after {elapsed:.0?}",
                self.now
            );
        } else {
            tracing::debug!("{:.3?} node {node}: {:.240}", self.now, format!("{event:?}"));
        }
        match event {
            Event::ShardOpened { shard } | Event::ShardClosed { shard } => {
                // For this shard it is a restart: the state is reloaded.
                self.checker.forget_view(node, shard);
                let process = self.get_process(node);
                process.views = process.node.get_shard_views();
            }
            Event::Status(status) => {
                let is_honest = self.is_honest(node);
                let process = self.machines[node.as_index()].process.as_mut();
                let process = process.expect("the node handled an input");
                process.status = Some(status);
                for (&shard, view) in process.views.iter().filter(|_| is_honest) {
                    self.checker.check_view(node, shard, view)?;
                }
            }
            Event::TrustConfirmed { unix_ms } => {
                let confirmed_ms = &mut self.machines[node.as_index()].trust_confirmed_ms;
                *confirmed_ms = confirmed_ms.and(Some(unix_ms));
            }
            Event::RetirementsChanged(retirements) => {
                self.get_process(node).retirements = retirements
            }
            Event::HistoryScanned(status) => {
                let key = (status.kind.into(), status.shard);
                self.get_process(node).history_gaps.insert(key, status);
            }
            _ if !self.is_honest(node) => {}
            Event::ChunkApplied { chunk, transaction_hashes } => {
                let Machine { indexes, process, .. } = &mut self.machines[node.as_index()];
                let store = &process.as_ref().expect("the node handled an input").store;
                indexes.append_chunk(&self.chain.spec, store, &chunk, &transaction_hashes);
            }
            Event::BatchVerified(verified) => {
                let process = self.machines[node.as_index()].process.as_mut();
                let readability = &mut process.expect("the node handled an input").readability;
                readability.observe_batch(self.now, verified.batch().id, &mut self.read_waits);
            }
            Event::CreditDetailsStored { shard, height, details } => {
                self.checker.check_credit_details(node, shard, height, &details)?;
            }
            Event::PeerBanned { peer, reason } if self.is_honest(peer) => {
                return Err(Violation::HonestPeerBanned { node, peer, reason });
            }
            Event::RollbackDetected
                if self.machines[node.as_index()].data_loss_height.is_none() =>
            {
                return Err(Violation::FalseRollback { node });
            }
            Event::InvalidChunkFinalized { shard, height, reason } => {
                return Err(Violation::InvalidChunkReported { node, shard, height, reason });
            }
            Event::Halted(cause) => {
                self.get_process(node).halt_cause = Some(cause);
                let Machine { identity, was_duplicated, .. } = self.machines[node.as_index()];
                if cause != HaltCause::DuplicateProcess || !was_duplicated {
                    return Err(Violation::Halted { node, cause });
                }
                self.counters.add("node.duplicate_halted", 1);
                self.restart_halted_original(identity);
            }
            Event::FinalizedBlocksMissing { .. } => self.counters.add("node.blocks_missing", 1),
            Event::PayloadSent { format, byte_count } => {
                let name = match format {
                    PayloadFormat::Witness => "payload_bytes.witness",
                    PayloadFormat::Segment(_) => "payload_bytes.segment",
                    PayloadFormat::Delta(_) => "payload_bytes.delta",
                };
                self.counters.add(name, byte_count as u64)
            }
            Event::CommitteeGrown { .. } => self.counters.add("node.committee_grown", 1),
            Event::PeerBanned { .. } => self.counters.add("node.peer_banned", 1),
            Event::RollbackDetected => self.counters.add("node.rollback_detected", 1),
            Event::SnapshotInstalled { .. } => self.counters.add("node.snapshot_installed", 1),
            Event::RecoveryStarted { .. } => self.counters.add("node.recovery_started", 1),
            Event::SliceStored(_) => self.counters.add("node.slice_stored", 1),
            Event::HistoryUnavailable { .. } => self.counters.add("node.history_unavailable", 1),
            Event::ChainTimeDiverged { .. } => self.counters.add("node.chain_time_diverged", 1),
            Event::EpochLearned { .. } => self.counters.add("node.epoch_learned", 1),
            Event::RoundEntered { height, round } => {
                self.latest_round = self.latest_round.max((height, round));
                self.counters.add("node.round_entered", 1);
            }
            _ => {}
        }
        Ok(())
    }
}
