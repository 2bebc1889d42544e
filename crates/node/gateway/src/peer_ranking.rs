//! The order in which a node asks its peers.

use std::{collections::HashMap, time::Duration};

use basalt_types::PeerId;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::{Gateway, replica::Audience};

/// Time for which a penalized peer is asked after the others.
const PENALTY_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Penalty {
    /// The peer gave no valid reply.
    Failed,
    /// The peer refused a transaction as congested. This affects only submissions.
    Congested,
}

/// The time of each peer's latest penalties.
#[derive(Default)]
pub(crate) struct PeerPenalties(Mutex<HashMap<(PeerId, Penalty), Instant>>);

fn is_active(started_at: Option<&Instant>) -> bool {
    started_at.is_some_and(|started_at| started_at.elapsed() < PENALTY_DURATION)
}

impl PeerPenalties {
    /// Starts or renews `penalty`, and returns whether `peer` already had it.
    pub fn penalize_peer(&self, peer: PeerId, penalty: Penalty) -> bool {
        is_active(self.0.lock().insert((peer, penalty), Instant::now()).as_ref())
    }
}

impl Gateway {
    /// Returns the connected ones of `peers`, in the order in which to ask them.
    pub(crate) fn rank_peers(
        &self,
        peers: impl Iterator<Item = PeerId>,
        audience: Audience,
    ) -> Vec<PeerId> {
        let latest = self.spec.get_latest_validators();
        let get_distance = |peer: PeerId| {
            let member = latest.members().get(peer.as_index());
            u8::from(member.is_none_or(|member| member.region != self.region))
        };
        let mut peers = Vec::from_iter(peers.map(|peer| (peer, get_distance(peer))));
        peers.retain(|&(peer, _)| self.backend.is_peer_connected(peer));
        peers.shuffle(&mut rand::rng());
        let penalties = self.peer_penalties.0.lock();
        let silent_validators = self.silent_validators.lock();
        peers.sort_by_cached_key(|&(peer, distance)| {
            let has_penalty = |penalty| is_active(penalties.get(&(peer, penalty)));
            let is_congested = audience == Audience::Mempools && has_penalty(Penalty::Congested);
            // Congested peers stay in random order, so that no region's replicas get every retry.
            let has_failed = has_penalty(Penalty::Failed)
                || self.silent_peers.contains_peer(peer)
                || silent_validators.contains(peer.as_index());
            (has_failed, if is_congested { u8::MAX } else { distance })
        });
        peers.into_iter().map(|(peer, _)| peer).collect()
    }
}
