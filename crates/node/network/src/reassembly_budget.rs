//! The bound on the memory of incomplete inbound messages.
//!
//! Backpressure cannot enforce it, because only further reads complete a message. Refusing new
//! messages would let a few peers occupy the budget indefinitely. So a peer is disconnected: the
//! one with the largest product of bytes and time. By bytes alone, many peers that each hold
//! slightly less than an honest message would have its sender evicted.

use std::time::{Duration, Instant};

use basalt_types::PeerId;

use crate::peer_map::PeerMap;

const MAX_REASSEMBLY_BYTES: usize = 128 << 20;
/// Added to each age. Peers that fill the budget all at once would otherwise have no cost yet.
const BASE_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Usage {
    byte_count: usize,
    /// When the peer last had no usage, or released half of it at once.
    released_at: Instant,
}

#[derive(Default)]
pub(crate) struct ReassemblyBudget {
    usage_by_peer: PeerMap<Usage>,
    total_bytes: usize,
}

impl ReassemblyBudget {
    pub fn add_peer(&mut self, peer: PeerId) {
        self.usage_by_peer.push(peer, Usage { byte_count: 0, released_at: Instant::now() });
    }

    pub fn set_usage(&mut self, peer: PeerId, byte_count: usize, now: Instant) {
        let usage = &mut self.usage_by_peer[peer];
        let old_bytes = std::mem::replace(&mut usage.byte_count, byte_count);
        if old_bytes == 0 || byte_count <= old_bytes / 2 {
            usage.released_at = now;
        }
        self.total_bytes = self.total_bytes - old_bytes + byte_count;
    }

    /// Returns the peer to disconnect if the total exceeds `MAX_REASSEMBLY_BYTES`.
    pub fn find_peer_to_evict(&self, now: Instant) -> Option<PeerId> {
        if self.total_bytes <= MAX_REASSEMBLY_BYTES {
            return None;
        }
        let compute_cost = |usage: &Usage| {
            usage.byte_count as u128 * (now - usage.released_at + BASE_AGE).as_micros()
        };
        self.usage_by_peer.iter().max_by_key(|(_, usage)| compute_cost(usage)).map(|entry| entry.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_largest_holder_above_the_limit() {
        let (mut budget, now) = (ReassemblyBudget::default(), Instant::now());
        (0..3).for_each(|id| budget.add_peer(PeerId(id)));
        budget.set_usage(PeerId(1), MAX_REASSEMBLY_BYTES, now);
        assert_eq!(budget.find_peer_to_evict(now), None);
        budget.set_usage(PeerId(2), 1, now);
        assert_eq!(budget.find_peer_to_evict(now), Some(PeerId(1)));
        budget.set_usage(PeerId(1), 0, now);
        assert_eq!(budget.find_peer_to_evict(now), None);
    }

    #[test]
    fn evicts_no_honest_peer_when_faulty_peers_fill_the_budget_at_once() {
        let (mut budget, start) = (ReassemblyBudget::default(), Instant::now());
        (0..=16).for_each(|id| budget.add_peer(PeerId(id)));
        budget.set_usage(PeerId(0), 1 << 20, start);
        let now = start + Duration::from_secs(2);
        (1..=16).for_each(|id| budget.set_usage(PeerId(id), MAX_REASSEMBLY_BYTES / 16, now));
        assert!(budget.find_peer_to_evict(now).is_some_and(|peer| peer != PeerId(0)));
    }

    #[test]
    fn evicts_no_honest_peer_while_faulty_peers_fill_the_budget() {
        const FAULTY_COUNT: u16 = 129;
        let peers = Vec::from_iter((0..=FAULTY_COUNT).map(PeerId));
        let (mut budget, honest_peer) = (ReassemblyBudget::default(), PeerId(FAULTY_COUNT));
        peers.iter().for_each(|&peer| budget.add_peer(peer));
        let faulty_bytes = MAX_REASSEMBLY_BYTES / usize::from(FAULTY_COUNT);
        let times = [0, 1000, 1500, 1900].map(|ms| Instant::now() + Duration::from_millis(ms));
        for peer in (0..FAULTY_COUNT).map(PeerId) {
            budget.set_usage(peer, faulty_bytes, times[0]);
            // Completing a short message must not renew the age of the others.
            budget.set_usage(peer, faulty_bytes - 100, times[2]);
        }
        budget.set_usage(honest_peer, 1 << 20, times[1]);
        assert!(budget.find_peer_to_evict(times[3]).is_some_and(|peer| peer != honest_peer));
    }
}
