//! The operators that restart the chain, and what remains of the replaced branch: missed nodes, old
//! disks, delayed transactions, and blocks that the adversary replays.

use std::sync::Arc;
use std::time::Duration;

use basalt_protocol::{
    Event, HaltCause, HeightMessage, Input, Message, Role, SafetyMessage, reset_vote_record,
};
use basalt_store::{MemoryFileSystem, StoreError};
use basalt_types::encoding::encode;
use basalt_types::{ChainSpec, Hash, Height, PeerId, Restart, SignedRestart};
use rand::RngExt;

use super::machine::ProcessEvent;
use super::{START_UNIX_MS, Simulation, Task};
use crate::adversary::Envelope;
use crate::{BlockRecord, FaultKind, Outage, PlannedRestart, Violation};

/// Time from the start of the nodes until they resume voting, with some slack.
const RESUME_DELAY: Duration = Duration::from_secs(9);
/// The delayed transactions and the replayed blocks arrive once in each of this many seconds.
const REPLAY_COUNT: u32 = 12;

impl Simulation {
    pub(super) fn schedule_restart(&mut self, plan: PlannedRestart) {
        let resume_time = plan.start + plan.downtime + RESUME_DELAY;
        self.faults_end = self.faults_end.max(resume_time + plan.join_delay);
        self.schedule_task(plan.start, Task::RestartChain(plan));
    }

    /// Restarts the chain now, whatever the `start` of `plan`. Returns the replaced blocks.
    pub fn restart_chain(&mut self, plan: PlannedRestart) -> Result<Vec<BlockRecord>, Violation> {
        let height = self.head().height().saturating_sub(plan.lost_block_count);
        tracing::info!("{:.3?} height {}: restart at {height}", self.now, self.head().height());
        let spec = self.approve_restart(height, &plan);
        let is_sibling = spec.restarts().len() <= self.chain.spec.restarts().len();
        self.counters
            .add(if is_sibling { "restart.from_older_backup" } else { "restart.chain" }, 1);
        self.chain.spec = spec.clone_without_epochs().into();
        let replaced = self.checker.rewind(&self.chain, height);
        self.adversary.restart(self.chain.spec.clone(), self.checker.head().validators());
        self.clients.restart(&self.chain, &mut self.checker);
        self.latest_round = Default::default();

        let start_time = self.now + plan.downtime;
        for node in self.scenario.iter_nodes() {
            self.stop_duplicate(node);
            if plan.missed_nodes.contains(&node) {
                self.machines[node.as_index()].data_loss_height = Some(height);
                self.schedule_task(start_time + plan.join_delay, Task::JoinRestart(node));
            } else {
                self.join_restart(node, plan.downtime);
            }
        }
        if !self.scenario.changes.is_empty() {
            self.schedule_task(start_time, Task::SubmitChange);
        }
        let replaced_blocks = Arc::<[_]>::from(replaced.clone());
        for index in 0..REPLAY_COUNT {
            let time = start_time + RESUME_DELAY / 2 + Duration::from_secs(index.into());
            self.schedule_task(time, Task::ReplayBranch(replaced_blocks.clone()));
        }
        self.faults_end = self.faults_end.max(start_time + RESUME_DELAY + plan.join_delay);
        Ok(replaced)
    }

    /// Returns the spec that accepts a restart at `height`, which all its validators approve.
    fn approve_restart(&mut self, height: Height, plan: &PlannedRestart) -> ChainSpec {
        let head = self.checker.find_head(height).expect("the height is final").clone();
        let spec = self.head().spec().clone();
        let earlier_ms = spec.restarts().last().map_or(0, |last| last.restart.created_ms + 1);
        let restart = Restart {
            parent: *spec.get_signing_domain(height).incarnation_id(),
            height,
            block_hash: head.hash(),
            epoch: head.validators().epoch(),
            resume_height: height.saturating_add(2 + plan.restricted_block_count),
            follows_fork: plan.follows_fork,
            created_ms: earlier_ms.max(START_UNIX_MS + self.now.as_millis() as u64),
            nonce: Hash(self.rng.random()),
        };
        let approvals = self.sign_digest(head.validators(), restart.compute_approval_digest());
        let proof = spec.build_restart_proof(SignedRestart { restart, approvals });
        spec.accept_restarts(&proof).expect("all validators have approved the restart")
    }

    /// Returns whether the trust file of `node` lacks the latest restart.
    pub fn has_missed_restart(&self, node: PeerId) -> bool {
        self.machines[node.as_index()].spec.incarnation_id() != self.chain.spec.incarnation_id()
    }

    /// Stops `node` for `downtime`, and gives it the latest restart with a disk from the backup.
    pub(super) fn join_restart(&mut self, node: PeerId, downtime: Duration) {
        if !self.has_missed_restart(node) {
            return;
        }
        self.stop_duplicate(node);
        let disk = self.build_joined_disk(node).expect("a new disk has no faults");
        let machine = &mut self.machines[node.as_index()];
        (machine.spec, machine.disk, machine.process) = (self.chain.spec.clone(), disk, None);
        machine.last_endorsement = None;
        // A late node counts as faulty until it has caught up.
        let is_late = self.checker.head().height() > self.chain.spec.get_restart_height();
        machine.data_loss_height = is_late.then(|| self.checker.head().height());
        self.inject_fault(FaultKind::Outage(Outage::Kill), [node], downtime);
    }

    fn build_joined_disk(&self, node: PeerId) -> Result<MemoryFileSystem, StoreError> {
        let (spec, role) = (&self.chain.spec, &self.machines[node.as_index()].role);
        let (height, disk) = (spec.get_restart_height(), MemoryFileSystem::new());
        let head = self.checker.find_head(height).expect("the height is final");
        let store = self.chain.open_store(&disk, role)?;
        store.write_restarts(spec.restarts())?;
        for proof in head.spec().list_epoch_proofs(0, head.validators().epoch() as usize) {
            store.epoch_proofs().put(proof.last_header.header.height, &proof)?;
        }
        store.epoch_proofs().sync()?;
        let records = &self.blocks()[..height.0 as usize];
        for record in records {
            store.blocks().put(record.head.height(), &record.finalized)?;
        }
        let is_stored = |shard: &_| match role {
            Role::Validator { id, .. } => head.placement().get_replicas(*shard).contains(id),
            Role::Observer { shards } => shards.contains(shard),
        };
        for shard in spec.iter_shards().filter(is_stored) {
            let stored = store.open_shard(shard)?;
            stored.snapshots().write(&self.chain.opening_states[shard.as_index()].freeze())?;
            let chunks = records.iter().flat_map(|record| &record.chunks);
            for chunk in chunks.filter(|chunk| chunk.header.shard == shard) {
                stored.chunks().put(chunk.header.height, chunk)?;
            }
            stored.chunks().sync()?;
        }
        if !records.is_empty() {
            store.checkpoints().put(height, &encode(head.state()))?;
            store.checkpoints().sync()?;
        }
        reset_vote_record(&store, height.next()).map(|()| disk)
    }

    /// Acts as the operator of a node that refuses its disk with `error`. Returns whether that was right.
    pub(super) fn remove_replaced_data(&mut self, node: PeerId, error: &StoreError) -> bool {
        let machine = &mut self.machines[node.as_index()];
        let is_refused = matches!(
            error,
            StoreError::ReplacedData { .. }
                | StoreError::ReplacedBlock { .. }
                | StoreError::CorruptRestarts { .. }
        );
        if !is_refused || machine.data_loss_height.is_none() {
            return false;
        }
        machine.disk = MemoryFileSystem::new();
        self.counters.add("restart.disk_refused", 1);
        true
    }

    /// Gives `to` the notice of `from`, whose connection it has refused.
    pub(super) fn send_restart_notice(&mut self, from: PeerId, to: PeerId) {
        let sender = self.machines[from.as_index()].process.as_ref();
        if let Some(notice) = sender.and_then(|process| process.node.build_restart_notice()) {
            let input = Input::RestartNotice { from, notice: notice.into() };
            self.schedule_event(self.now, to, ProcessEvent::ClientRequest(input.into()));
        }
    }

    /// Checks an `event` of a node that has missed a restart. Its blocks may be replaced ones.
    pub(super) fn handle_missed_report(
        &mut self,
        node: PeerId,
        event: Event,
    ) -> Result<(), Violation> {
        let machine = &mut self.machines[node.as_index()];
        let process = machine.process.as_mut().expect("the node handled an input");
        match event {
            Event::Status(status) => process.status = Some(status),
            Event::Halted(cause) => {
                process.halt_cause = Some(cause);
                let common =
                    machine.spec.restarts().find_divergence_height(self.chain.spec.restarts());
                match cause {
                    // A further restart may have followed the one that the notice names.
                    HaltCause::ChainRestarted { height } if Some(height) >= common => {
                        self.counters.add("restart.missed_node_halted", 1)
                    }
                    HaltCause::DuplicateProcess if machine.was_duplicated => {}
                    _ => return Err(Violation::Halted { node, cause }),
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Submits delayed transactions, and lets the adversary send one of the `replaced` blocks to all nodes.
    pub(super) fn replay_branch(&mut self, replaced: &[BlockRecord]) {
        self.submit_delayed_transactions();
        let (Some(&sender), Some(last_index)) =
            (self.scenario.adversary.validators.first(), replaced.len().checked_sub(1))
        else {
            return;
        };
        let record = &replaced[self.rng.random_range(0..=last_index)];
        let (block, from) = (record.finalized.clone(), PeerId::from(sender));
        let (height, certificate) =
            (record.head.height(), block.commit.to_certificate(&block.block.header));
        let messages = [
            Message::Head(height),
            Message::Blocks(Vec::from_iter(
                replaced.iter().map(|one| one.finalized.clone()).take(16),
            )),
            Message::Checkpoint { block: block.clone(), state: encode(record.head.state()) },
            Message::AtHeight(height, HeightMessage::Certificate(certificate)),
            Message::AtHeight(height, HeightMessage::Candidate(block.block.clone())),
            Message::EpochProofs(record.head.spec().list_epoch_proofs(0, usize::MAX)),
            Message::Safety(SafetyMessage::Head(block.to_finalized_header().into())),
        ];
        for message in messages {
            let recipients = self.scenario.iter_nodes().filter(|&node| node != from).collect();
            self.send_message(Envelope { from, recipients, message }, Duration::MAX);
        }
        self.counters.add("restart.block_replayed", 1);
    }

    /// Makes `unix_ms` the time at which the validators of `node` were last confirmed. Otherwise an
    /// operator confirms them at each start.
    pub fn set_trust_confirmation(&mut self, node: PeerId, unix_ms: u64) {
        self.machines[node.as_index()].trust_confirmed_ms = Some(unix_ms);
    }
}
