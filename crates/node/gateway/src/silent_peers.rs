//! The peers that keep their connection but answer nothing, as a suspended process does.
//!
//! One request can take many queries, and must not wait for such a peer in each. A late reply
//! therefore causes a ping. A peer that misses it is silent until it answers another one.

use std::{collections::HashMap, sync::Arc, time::Duration};

use basalt_types::PeerId;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{Gateway, replica::encode_ping, sources::Source};

const PING_TIMEOUT: Duration = Duration::from_millis(1500);

/// The peers with a ping in progress, and whether each has missed one.
#[derive(Default)]
pub(crate) struct SilentPeers(Mutex<HashMap<PeerId, bool>>);

impl SilentPeers {
    pub fn contains_peer(&self, peer: PeerId) -> bool {
        self.0.lock().get(&peer) == Some(&true)
    }

    pub fn contains_source(&self, source: Source) -> bool {
        source.get_peer().is_some_and(|peer| self.contains_peer(peer))
    }
}

impl Gateway {
    /// Pings `peer` in the background until it answers or disconnects, unless that is in progress.
    pub(crate) fn start_pings(self: &Arc<Self>, peer: PeerId) {
        let mut peers = self.silent_peers.0.lock();
        if peers.contains_key(&peer) {
            return;
        }
        peers.insert(peer, false);
        let gateway = self.clone();
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(async move {
            let Self { backend, silent_peers, .. } = &*gateway;
            while timeout(PING_TIMEOUT, backend.query_peer(peer, encode_ping())).await.is_err()
                && backend.is_peer_connected(peer)
            {
                silent_peers.0.lock().insert(peer, true);
            }
            silent_peers.0.lock().remove(&peer);
        }));
    }
}
