//! Second processes with a validator's keys. Each runs on an extra machine after the scenario's.

use std::time::Duration;

use basalt_protocol::HaltCause;
use basalt_types::PeerId;

use super::{Simulation, host::Host, machine::Machine};
use crate::{FaultKind, Outage, Violation};

/// Two processes with one key take over each peer's connection in turn, for this long.
const CONNECTION_LIFETIME_MS: u128 = 370;

impl Simulation {
    /// Returns the machine of the running duplicate of `node`.
    pub fn find_duplicate(&self, node: PeerId) -> Option<PeerId> {
        let node_count = self.scenario.stakes.len() + self.scenario.observers.len();
        let is_duplicate =
            |machine: &Machine| machine.identity == node && machine.process.is_some();
        let offset = self.machines[node_count..].iter().position(is_duplicate)?;
        Some(PeerId((node_count + offset) as u16))
    }

    /// Starts a duplicate if `node` is an honest validator that may count as faulty stake.
    pub(super) fn start_duplicate(&mut self, node: PeerId) -> Result<(), Violation> {
        if node.as_index() >= self.scenario.stakes.len()
            || !self.is_honest(node)
            || !self.tolerates_data_loss(node)
            || self.find_duplicate(node).is_some()
        {
            return Ok(());
        }
        let data_loss_height = Some(self.head().height());
        let original = &mut self.machines[node.as_index()];
        (original.data_loss_height, original.was_duplicated) = (data_loss_height, true);
        let (disk, spec) = (original.disk.deep_copy(), original.spec.clone());
        let machine = Machine::new(&self.scenario, &self.chain, node);
        let host_index = self.hosts.len();
        self.hosts.push(Host::new(&self.scenario, host_index));
        self.machines.push(Machine {
            disk,
            spec,
            host_index,
            data_loss_height,
            was_duplicated: true,
            ..machine
        });
        self.start_process(PeerId(self.machines.len() as u16 - 1))
            .map_err(|error| Violation::Store { node, reason: error.to_string() })
    }

    /// Destroys the duplicate of `node` with its disk.
    pub(super) fn stop_duplicate(&mut self, node: PeerId) {
        if let Some(duplicate) = self.find_duplicate(node) {
            self.machines[duplicate.as_index()].process = None;
            self.machines[node.as_index()].data_loss_height = Some(self.head().height());
        }
    }

    /// Acts as the operator of a validator whose only remaining process has halted as a duplicate.
    pub(super) fn restart_halted_original(&mut self, node: PeerId) {
        if self.find_duplicate(node).is_none()
            && self.get_halt_cause(node) == Some(HaltCause::DuplicateProcess)
        {
            self.inject_fault(FaultKind::Outage(Outage::Kill), [node], Duration::ZERO);
        }
    }

    /// Returns the machine that holds the connection of `to` with `from`.
    pub(super) fn resolve_recipient(&self, from: PeerId, to: PeerId) -> PeerId {
        let is_connected = |id: PeerId| {
            self.get_halt_cause(id).is_none()
                && self.machines[id.as_index()].conditions.paused_until <= self.now
        };
        let turn = self.now.as_millis() / CONNECTION_LIFETIME_MS + u128::from(from.0);
        let holds_connection = |&duplicate: &PeerId| {
            is_connected(duplicate) && (turn.is_multiple_of(2) || !is_connected(to))
        };
        self.find_duplicate(to).filter(holds_connection).unwrap_or(to)
    }
}
