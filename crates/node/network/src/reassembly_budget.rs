//! The bound on the memory of incomplete inbound messages.
//!
//! Backpressure cannot enforce it, because only further reads complete a message. Refusing new
//! messages would let a few peers occupy the budget indefinitely. So the peer that holds the most
//! is disconnected.

use basalt_types::PeerId;

use crate::peer_map::PeerMap;

const MAX_REASSEMBLY_BYTES: usize = 128 << 20;

pub(crate) struct ReassemblyBudget {
    bytes_by_peer: PeerMap<usize>,
    total_bytes: usize,
}

impl ReassemblyBudget {
    pub fn new(peers: &[PeerId]) -> Self {
        Self { bytes_by_peer: PeerMap::new(peers, |_| 0), total_bytes: 0 }
    }

    pub fn set_usage(&mut self, peer: PeerId, byte_count: usize) {
        self.total_bytes -= std::mem::replace(&mut self.bytes_by_peer[peer], byte_count);
        self.total_bytes += byte_count;
    }

    /// Returns the peer to disconnect if the total exceeds `MAX_REASSEMBLY_BYTES`.
    pub fn find_peer_to_evict(&self) -> Option<PeerId> {
        if self.total_bytes <= MAX_REASSEMBLY_BYTES {
            return None;
        }
        self.bytes_by_peer.iter().max_by_key(|(_, byte_count)| byte_count).map(|&(peer, _)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_largest_holder_above_the_limit() {
        let mut budget = ReassemblyBudget::new(&[0, 1, 2].map(PeerId));
        budget.set_usage(PeerId(1), MAX_REASSEMBLY_BYTES);
        assert_eq!(budget.find_peer_to_evict(), None);
        budget.set_usage(PeerId(2), 1);
        assert_eq!(budget.find_peer_to_evict(), Some(PeerId(1)));
        budget.set_usage(PeerId(1), 0);
        assert_eq!(budget.find_peer_to_evict(), None);
    }
}
