//! Validators that attack the throughput. Unlike the adversary, each uses only its own key and node.

use std::time::Duration;

use basalt_attacks::{Attack, Attacker, Outgoing};
use basalt_types::ValidatorId;

use super::{Simulation, Task};
use crate::{adversary::Envelope, derive_network_key};

impl Simulation {
    /// Makes each of `validators` perform all of `attacks` from now on.
    pub fn start_attacks(&mut self, validators: &[ValidatorId], attacks: &[Attack]) {
        let weight = self.scenario.hardware.transaction_weight as usize;
        for &id in validators {
            let attacker = Attacker::new(id, derive_network_key(id), attacks.to_vec(), weight);
            self.machines[id.as_index()].attacker = Some(attacker);
            self.adversary.add_validator(id);
        }
    }

    pub(super) fn send_as_attacker(&mut self, envelope: Envelope, expires_at: Duration) {
        let Envelope { from, recipients, message } = envelope;
        let machine = &mut self.machines[from.as_index()];
        let (Some(attacker), Some(process)) = (&mut machine.attacker, &machine.process) else {
            return;
        };
        let rewritten = attacker.rewrite_message(&process.node, self.now, recipients, message);
        for Outgoing { delay, recipients, message } in rewritten {
            let envelope = Box::new(Envelope { from, recipients, message });
            let expires_at = expires_at.saturating_add(delay);
            self.schedule_task(self.now + delay, Task::SendMessage { envelope, expires_at });
        }
    }
}
