//! Sends the pings and handles the replies that [`basalt_kernel::Pings`] records.

use std::time::Duration;

use basalt_types::{Height, ValidatorId};
use rand::RngExt;

use crate::{Message, context::Context};

const INTERVAL_MS: u32 = 1000;
/// Time from the start of a height to its pings, which then do not queue behind witness parts.
const PHASE_MS: u32 = 700;

impl Context {
    /// Sends the pings of this interval, if they are due. They continue while the chain is halted.
    pub fn poll_pings(&mut self) {
        if self.timers.poll_deadline(self.peers.pings.next_send_time).is_pending() {
            return;
        }
        let (interval, phase) = (self.timers.scale_ms(INTERVAL_MS), self.timers.scale_ms(PHASE_MS));
        let elapsed =
            (self.timers.now() + interval / 2).saturating_sub(self.chain.height_start + phase);
        self.peers.pings.next_send_time = self.chain.height_start
            + phase
            + interval.mul_f64(elapsed.div_duration_f64(interval).ceil());
        self.timers.arm_timer(self.peers.pings.next_send_time);

        let (own_id, validators) = (self.chain.identity().id, self.chain.head.validators());
        let is_urgent = self.is_awaiting_time_step();
        for peer in self.peers.pings.select_targets(&self.timers, validators, own_id, is_urgent) {
            self.send_ping(peer);
        }
    }

    pub fn send_ping(&mut self, peer: ValidatorId) {
        let nonce = self.rng.random();
        self.peers.pings.record_ping(&self.timers, peer, nonce);
        self.send([peer], Message::Ping { nonce });
    }

    pub fn handle_pong(
        &mut self,
        from: ValidatorId,
        nonce: u64,
        unix_ms: u64,
        ready_height: Option<Height>,
    ) {
        let can_propose = self.is_ready(ready_height);
        self.peers.pings.record_reply(&self.timers, from, nonce, unix_ms, can_propose);
    }

    /// See [`basalt_kernel::Pings::is_responsive`].
    pub fn is_responsive(&self, peer: ValidatorId) -> bool {
        self.peers.pings.is_responsive(&self.timers, peer)
    }

    /// Returns the round trip to `peer` without queueing, if it is known and routing may use it.
    pub fn get_round_trip(&self, peer: ValidatorId) -> Option<Duration> {
        self.peers.pings.get_round_trip(peer).filter(|_| self.chain.config.route_by_round_trip)
    }

    /// Returns a sort key that is lower for peers that reply sooner after `base_latency`.
    pub fn get_latency_class(&self, peer: ValidatorId, base_latency: Duration) -> u32 {
        if !self.chain.config.route_by_round_trip {
            return 0;
        }
        self.peers.pings.get_latency_class(&self.timers, peer, base_latency)
    }

    /// Iterates over the peers that reply, each with the current value of its wall clock.
    pub fn iter_peer_clocks(&self) -> impl Iterator<Item = (ValidatorId, u64)> {
        let peers = self.chain.head.validators().iter_validators();
        peers.filter_map(move |peer| Some((peer, self.peers.pings.find_clock(&self.timers, peer)?)))
    }
}
