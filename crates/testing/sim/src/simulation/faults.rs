//! Starts and ends faults, and keeps data loss within the ledger's assumptions.

use std::time::Duration;

use basalt_store::MemoryFileSystem;
use basalt_types::{Height, PeerId, ShardId, ValidatorId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Simulation, Task};
use crate::fault::Conditions;
use crate::generator::LASTING_FAULT_DURATION;
use crate::{Fault, FaultKind, Outage, Violation};

/// A validator may have voted up to this many heights above the highest finalized block.
const MAX_VOTE_LEAD_BLOCKS: u64 = 1;
/// A chunk is endorsed at most this many heights before it becomes final.
const MAX_ENDORSEMENT_LEAD_BLOCKS: u64 = 3;
/// An interrupted job completes fewer than this many file operations.
const MAX_INTERRUPTED_OPERATIONS: u64 = 8;

impl Simulation {
    /// Starts a fault of `nodes` now.
    pub fn inject_fault(
        &mut self,
        kind: FaultKind,
        nodes: impl IntoIterator<Item: Into<PeerId>>,
        duration: Duration,
    ) {
        let nodes = nodes.into_iter().map(Into::into).collect();
        self.schedule_fault(Fault { start: self.now, duration, nodes, kind });
    }

    /// Starts the scenario's [`crate::Scenario::lasting_fault`] now.
    pub fn inject_lasting_fault(&mut self, kind: FaultKind, nodes: Vec<PeerId>) {
        let fault = Fault { start: self.now, duration: LASTING_FAULT_DURATION, nodes, kind };
        self.scenario.lasting_fault = Some(fault.clone());
        self.schedule_task(self.now, Task::StartFault(fault));
    }

    /// Reverts the disk of the stopped `node` to its backup, even beyond the ledger's assumptions.
    pub fn restore_backup(&mut self, node: PeerId) {
        let height = self.head().height();
        let machine = &mut self.machines[node.as_index()];
        assert!(machine.process.is_none(), "node {node} is running");
        (machine.data_loss_height, machine.last_endorsement) = (Some(height), None);
        let backup = machine.backup.as_ref().map(MemoryFileSystem::deep_copy);
        machine.disk = backup.unwrap_or_else(|| self.chain.create_disk(&machine.role));
        if self.scenario.permits_undetected_rollback {
            self.checker.signatures.forget_signer(node);
        }
    }

    /// Deletes all files of the stopped `node`, even beyond the ledger's assumptions.
    pub fn erase_disk(&mut self, node: PeerId) {
        self.restore_backup(node);
        self.machines[node.as_index()].disk = MemoryFileSystem::new();
    }

    pub(crate) fn schedule_fault(&mut self, fault: Fault) {
        self.faults_end = self.faults_end.max(fault.start + fault.duration);
        self.schedule_task(fault.start, Task::StartFault(fault));
    }

    pub(super) fn start_fault(&mut self, fault_id: u64, fault: Fault) -> Result<(), Violation> {
        tracing::info!("{:.3?} height {}: start {fault:?}", self.now, self.head().height());
        self.counters.add(fault.kind.into(), 1);
        self.schedule_task(self.now + fault.duration, Task::EndFault { fault_id });
        self.active_faults.insert(fault_id, fault.clone());
        for node in fault.nodes {
            let machine = &mut self.machines[node.as_index()];
            match fault.kind {
                FaultKind::Outage(outage) => self.start_outage(node, outage),
                FaultKind::Backup => machine.backup = Some(machine.disk.deep_copy()),
                FaultKind::Duplicate => self.start_duplicate(node)?,
                _ => {}
            }
            self.update_conditions(node)?;
        }
        Ok(())
    }

    pub(super) fn end_fault(&mut self, fault_id: u64) -> Result<(), Violation> {
        let fault = self.active_faults.remove(&fault_id).expect("a fault ends once");
        tracing::info!("{:.3?} height {}: end {fault:?}", self.now, self.head().height());
        if fault.kind == FaultKind::Duplicate {
            for &node in &fault.nodes {
                self.stop_duplicate(node);
                self.restart_halted_original(node);
            }
        }
        fault.nodes.into_iter().try_for_each(|node| self.update_conditions(node))
    }

    fn update_conditions(&mut self, node: PeerId) -> Result<(), Violation> {
        let machine = &mut self.machines[node.as_index()];
        let faults = self.active_faults.values().filter(|fault| fault.nodes.contains(&node));
        let conditions = Conditions::from_faults(faults);
        let [old_rate, new_rate] = [machine.conditions, conditions]
            .map(|conditions| conditions.limit_link_rate(&self.scenario.hardware) as f64);
        self.hosts[machine.host_index].uplink.scale_backlog(self.now, old_rate / new_rate);
        machine.conditions = conditions;
        machine.disk.set_capacity(conditions.is_disk_full.then(|| machine.disk.count_used_bytes()));
        if machine.process.is_some() || conditions.is_stopped || conditions.is_disk_full {
            return Ok(());
        }
        self.start_process(node)
            .map_err(|error| Violation::Store { node, reason: error.to_string() })?;
        self.check_endorsed_chunk(node)
    }

    /// Checks that a restarted node holds the chunk that it endorsed last.
    fn check_endorsed_chunk(&self, node: PeerId) -> Result<(), Violation> {
        let machine = &self.machines[node.as_index()];
        if let (Some(process), Some(key @ (shard, pointer))) =
            (&machine.process, machine.last_endorsement)
            && !process.store.endorsed_chunks().contains(&key)
        {
            return Err(Violation::LostEndorsedChunk { node, shard, height: pointer.height });
        }
        Ok(())
    }

    fn start_outage(&mut self, node: PeerId, mut outage: Outage) {
        if outage.loses_synced_data() && !self.tolerates_data_loss(node) {
            outage = Outage::PowerLoss;
        }
        self.counters.add(outage.into(), 1);
        self.interrupt_process(node);
        let height = self.head().height();
        let machine = &mut self.machines[node.as_index()];
        if outage.loses_synced_data() {
            (machine.data_loss_height, machine.last_endorsement) = (Some(height), None);
        }
        match outage {
            Outage::Kill => {}
            Outage::PowerLoss => machine.disk.lose_power(self.rng.random()),
            Outage::CorruptFiles => self.corrupt_files(node),
            Outage::EmptyDisk => machine.disk = MemoryFileSystem::new(),
            Outage::OldDisk => self.restore_backup(node),
        }
    }

    /// Stops the process after its running jobs have made a random part of their writes.
    fn interrupt_process(&mut self, node: PeerId) {
        let machine = &mut self.machines[node.as_index()];
        let Some(process) = machine.process.take() else { return };
        for job in process.lanes.started_jobs.into_values() {
            machine.disk.fail_after(Some(self.rng.random_range(0..MAX_INTERRUPTED_OPERATIONS)));
            if job.run(&process.store, self.now).is_err() {
                self.counters.add("fault.interrupted_write", 1);
            }
        }
        machine.disk.fail_after(None);
    }

    fn corrupt_files(&mut self, node: PeerId) {
        let disk = &self.machines[node.as_index()].disk;
        for _ in 0..self.rng.random_range(1..12) {
            disk.flip_random_bit(self.rng.random());
        }
        if let Some((path, size)) = disk.list_files().choose(&mut self.rng) {
            let new_size = self.rng.random_range(0..=2 * size) as usize;
            disk.corrupt_file(path, |bytes| bytes.truncate(new_size)).expect("the file exists");
        }
    }

    /// Returns whether less than a third of stake is faulty, and each shard has an intact honest
    /// replica or is recoverable without one, even if `node` loses its data.
    pub(super) fn tolerates_data_loss(&self, node: PeerId) -> bool {
        let spec = &self.chain.spec;
        let is_faulty = |validator: ValidatorId| {
            let peer = validator.into();
            let mut lasting_faults = self.scenario.lasting_fault.iter();
            peer == node
                || lasting_faults.any(|fault| fault.nodes.contains(&peer))
                || !self.is_honest(peer)
                || self.lacks_data(peer)
                || self.find_duplicate(peer).is_some()
        };
        let is_minority = |is_member: &dyn Fn(ValidatorId) -> bool| {
            let epochs = self.head().state().epochs();
            [epochs.get_config(spec), epochs.get_upcoming_config(spec)].iter().all(|config| {
                let members = config.iter_validators().filter(|&id| is_member(id));
                3 * members.map(|id| config.get_stake(id)).sum::<u64>() < config.sum_total_stake()
            })
        };
        // A lost disk counts until the recovery no longer needs what it held.
        let is_recoverable = |shard| {
            self.find_first_recovery_height(shard).is_some_and(|height| {
                is_minority(&|id| {
                    is_faulty(id) || self.machines[id.as_index()].data_loss_height >= Some(height)
                })
            })
        };
        let has_intact_replica =
            |shard| !self.head().placement().get_replicas(shard).iter().all(|&id| is_faulty(id));
        is_minority(&is_faulty)
            && spec.iter_shards().all(|shard| has_intact_replica(shard) || is_recoverable(shard))
    }

    /// Returns the lowest head at which a validator may have stored something that the recovery of
    /// `shard` needs, or `None` if the shard is unprotected.
    fn find_first_recovery_height(&self, shard: ShardId) -> Option<Height> {
        let cycle = self.head().state().snapshot_cycles().find_certified(shard)?;
        // A restart has discarded the slices, which its first block records.
        if cycle.start_height <= self.chain.spec.get_restart_height() {
            return None;
        }
        let pending = self.head().ledger().iter_pending_chunks().filter(|chunk| chunk.1 == shard);
        let height = pending.map(|(height, _)| height).fold(cycle.start_height, Ord::min);
        Some(height.saturating_sub(MAX_ENDORSEMENT_LEAD_BLOCKS))
    }

    /// A validator has replaced its lost data once it has acknowledged a block above its earlier
    /// votes, because it syncs its shards and its vote log first.
    fn lacks_data(&self, node: PeerId) -> bool {
        self.machines[node.as_index()].data_loss_height.is_some_and(|height| {
            let acknowledged = self.head().state().get_acknowledged_height(ValidatorId(node.0));
            acknowledged <= height.saturating_add(MAX_VOTE_LEAD_BLOCKS)
        })
    }
}
