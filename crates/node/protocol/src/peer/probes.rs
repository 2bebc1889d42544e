//! Sends the probes and handles the replies that [`basalt_kernel::Reachability`] records.

use basalt_kernel::Probe;
use basalt_types::{Height, ValidatorId};

use crate::{HeightMessage, Message, context::Context};

/// A peer whose head is further behind is not ready for its duties.
const MAX_READY_LAG_BLOCKS: u64 = 2;

impl Context {
    fn send_probes(&mut self, probes: impl IntoIterator<Item = Probe>) {
        for Probe { peer, nonce } in probes {
            self.send([peer], Message::Ping { nonce });
        }
    }

    /// Updates the verdicts, and probes the regions if that is due.
    pub fn poll_reachability(&mut self) {
        let Some(own_id) = self.chain.validator_id() else { return };
        let (head, reachability) = (&self.chain.head, &mut self.peers.reachability);
        let get_region_index = |id| head.topology().get_region_index(id);
        reachability.set_validators(head.validators(), own_id, get_region_index);
        let probes = reachability.poll(&mut self.timers, &mut self.rng);
        self.send_probes(probes);
    }

    /// Requests a verdict about `peer`. Repeated calls send at most two pings a second.
    pub fn probe_peer(&mut self, peer: ValidatorId) {
        if self.chain.validator_id().is_some_and(|own_id| own_id != peer) {
            let probe = self.peers.reachability.probe_peer(&mut self.timers, &mut self.rng, peer);
            self.send_probes(probe);
        }
    }

    /// Records that `message` has arrived from `from`.
    pub fn observe_message(&mut self, from: ValidatorId, message: &Message) {
        if let Message::Pong { nonce, ready_height, .. } = *message {
            let (probe, is_ready) = (Probe { peer: from, nonce }, self.is_ready(ready_height));
            self.peers.reachability.record_reply(&self.timers, probe, is_ready);
        } else {
            let is_progress = !matches!(
                message,
                Message::Ping { .. } | Message::AtHeight(_, HeightMessage::Vote(_))
            );
            let reachability = &mut self.peers.reachability;
            let probe =
                reachability.observe_message(&self.timers, &mut self.rng, from, is_progress);
            self.send_probes(probe);
        }
    }

    /// Returns whether the regions that do not answer hold a quorum.
    pub fn is_quorum_unanswered(&self) -> bool {
        self.peers.reachability.sum_unanswered_stake()
            >= self.chain.head.validators().quorum_stake()
    }

    /// Returns whether a peer whose `Pong` has `ready_height` can perform its duties.
    pub fn is_ready(&self, ready_height: Option<Height>) -> bool {
        ready_height.is_some_and(|height| {
            height.saturating_add(MAX_READY_LAG_BLOCKS) >= self.chain.head.height()
        })
    }
}
