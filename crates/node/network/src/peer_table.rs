//! The peers of a mesh. Entries are only ever added, so a reference to one needs no lock.

use std::{ops::Index, sync::OnceLock};

use basalt_types::PeerId;

use crate::peer::Peer;

const PAGE_LENGTH: usize = 256;

type Page = [OnceLock<Box<Peer>>; PAGE_LENGTH];

/// A two-level table over all ids, whose pages are allocated on first use.
pub(crate) struct PeerTable([OnceLock<Box<Page>>; (1 << u16::BITS) / PAGE_LENGTH]);

impl PeerTable {
    pub fn new() -> Self {
        Self([const { OnceLock::new() }; _])
    }

    /// Adds `peer`, unless its id has an entry. Each id range must be filled without gaps.
    pub fn insert(&self, peer: Peer) {
        let index = peer.id.as_index();
        let page =
            self.0[index / PAGE_LENGTH].get_or_init(|| Box::new([const { OnceLock::new() }; _]));
        page[index % PAGE_LENGTH].get_or_init(|| peer.into());
    }

    pub fn get(&self, peer: PeerId) -> Option<&Peer> {
        let index = peer.as_index();
        Some(self.0[index / PAGE_LENGTH].get()?[index % PAGE_LENGTH].get()?)
    }

    /// Iterates over the validators, and then the observers.
    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        let ranges = [0..=PeerId::FIRST_OBSERVER.0 - 1, PeerId::FIRST_OBSERVER.0..=u16::MAX];
        ranges.into_iter().flat_map(|ids| ids.map_while(|id| self.get(PeerId(id))))
    }
}

impl Index<PeerId> for PeerTable {
    type Output = Peer;

    fn index(&self, peer: PeerId) -> &Peer {
        self.get(peer).expect("an authenticated peer is configured")
    }
}
