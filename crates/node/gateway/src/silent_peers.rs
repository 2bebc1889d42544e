//! The peers that keep their connection but answer nothing, as a suspended process does.
//!
//! One request can take many queries, and must not wait for such a peer in each. A late reply
//! therefore causes a ping. A peer that misses it is silent until it answers another one in time.
//! A silent peer is asked last. For history it is not asked at all, unless it answers its pings late.

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use basalt_types::PeerId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{Gateway, replica::encode_ping, sources::Source};

const PING_TIMEOUT: Duration = Duration::from_millis(1500);
/// Time after `PING_TIMEOUT` in which a reply still shows that the peer is running.
const LATE_PING_TIMEOUT: Duration = Duration::from_millis(6500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum PingState {
    /// The first ping is not overdue.
    Pending,
    /// The peer has answered its previous ping after this time, which exceeds `PING_TIMEOUT`.
    Late(Duration),
    Unanswered,
}

/// The peers with a ping in progress.
#[derive(Default)]
pub(crate) struct SilentPeers(Mutex<HashMap<PeerId, PingState>>);

impl SilentPeers {
    pub fn contains_peer(&self, peer: PeerId) -> bool {
        self.0.lock().get(&peer).is_some_and(|state| *state != PingState::Pending)
    }

    pub fn contains_source(&self, source: Source) -> bool {
        source.get_peer().is_some_and(|peer| self.contains_peer(peer))
    }

    /// Returns the round trip to `source` if it answers its pings late, and otherwise zero.
    pub fn get_late_round_trip(&self, source: Source) -> Duration {
        match source.get_peer().and_then(|peer| self.0.lock().get(&peer).copied()) {
            Some(PingState::Late(round_trip)) => round_trip,
            _ => Duration::ZERO,
        }
    }

    /// Returns whether `source` is silent, and does not even answer late.
    pub fn is_unresponsive(&self, source: Source) -> bool {
        let state = source.get_peer().and_then(|peer| self.0.lock().get(&peer).copied());
        state == Some(PingState::Unanswered)
    }
}

impl Gateway {
    /// Pings `peer` in the background until it answers or disconnects, unless that is in progress.
    pub(crate) fn start_pings(self: &Arc<Self>, peer: PeerId) {
        let mut peers = self.silent_peers.0.lock();
        if peers.contains_key(&peer) {
            return;
        }
        peers.insert(peer, PingState::Pending);
        let gateway = self.clone();
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(async move {
            let Self { backend, silent_peers, .. } = &*gateway;
            let mut state = PingState::Unanswered;
            loop {
                let sent_at = Instant::now();
                let mut reply = pin!(backend.query_peer(peer, encode_ping()));
                if timeout(PING_TIMEOUT, &mut reply).await.is_ok()
                    || !backend.is_peer_connected(peer)
                {
                    break;
                }
                silent_peers.0.lock().insert(peer, state);
                state = match timeout(LATE_PING_TIMEOUT, reply).await {
                    Ok(Some(_)) => PingState::Late(sent_at.elapsed()),
                    _ => PingState::Unanswered,
                };
                silent_peers.0.lock().insert(peer, state);
            }
            silent_peers.0.lock().remove(&peer);
        }));
    }
}
