//! A value for each configured peer.

use std::ops::{Index, IndexMut};

use basalt_types::PeerId;

/// Holds validators and observers in separate vectors, because their id ranges are far apart.
pub(crate) struct PeerMap<T>([Vec<(PeerId, T)>; 2]);

impl<T> Default for PeerMap<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

/// Returns the vector of `peer` and its index there.
fn locate_peer(peer: PeerId) -> (usize, usize) {
    peer.get_observer_index().map_or((0, peer.as_index()), |index| (1, index))
}

impl<T> PeerMap<T> {
    /// `peer` must be the lowest id of its range without a value.
    pub fn push(&mut self, peer: PeerId, value: T) {
        let (range, index) = locate_peer(peer);
        assert_eq!(index, self.0[range].len(), "peer {peer} follows a gap in its id range");
        self.0[range].push((peer, value));
    }

    pub fn get(&self, peer: PeerId) -> Option<&T> {
        let (range, index) = locate_peer(peer);
        self.0[range].get(index).map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(PeerId, T)> {
        self.0.iter().flatten()
    }
}

impl<T> Index<PeerId> for PeerMap<T> {
    type Output = T;

    fn index(&self, peer: PeerId) -> &T {
        self.get(peer).expect("an authenticated peer is configured")
    }
}

impl<T> IndexMut<PeerId> for PeerMap<T> {
    fn index_mut(&mut self, peer: PeerId) -> &mut T {
        let (range, index) = locate_peer(peer);
        &mut self.0[range][index].1
    }
}
