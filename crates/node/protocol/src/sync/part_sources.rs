//! Chooses whom to ask for the next part of a snapshot.
//!
//! Requests go to the sources in turn until one serves a part, and then to the fastest. While that one
//! is slow, some requests try the others, so a source that answers just in time cannot keep a download.

use std::time::Duration;

use basalt_kernel::Timers;
use basalt_types::PeerId;

use crate::context::Context;

/// A source that needs longer for a part is slow.
const SLOW_RESPONSE_MS: u32 = 400;
/// One in this many requests then goes to another source.
const PROBE_INTERVAL_REQUESTS: usize = 8;

pub(crate) struct PartSources {
    peers: Vec<PeerId>,
    next_index: usize,
    request_count: usize,
    /// The fastest source, with its latest response time.
    fastest: Option<(PeerId, Duration)>,
}

impl PartSources {
    /// `peers` are in order of preference.
    pub fn new(peers: Vec<PeerId>) -> Self {
        Self { peers, next_index: 0, request_count: 0, fastest: None }
    }

    /// Returns `None` if all sources are banned.
    pub fn choose_source(&mut self, context: &Context) -> Option<PeerId> {
        self.request_count += 1;
        let is_probe = self.is_slow(&context.timers)
            && self.request_count.is_multiple_of(PROBE_INTERVAL_REQUESTS);
        let is_usable = |&peer: &PeerId| !context.peers.is_banned(&context.timers, peer);
        let fastest = self.fastest.map(|(peer, _)| peer).filter(is_usable);
        let in_turn = (0..self.peers.len()).map(|_| {
            let peer = self.peers[self.next_index];
            self.next_index = (self.next_index + 1) % self.peers.len();
            peer
        });
        let mut others = in_turn.filter(|&peer| Some(peer) != fastest);
        fastest.filter(|_| !is_probe).or_else(|| others.find(is_usable)).or(fastest)
    }

    /// Returns whether even the fastest source is slow.
    pub fn is_slow(&self, timers: &Timers) -> bool {
        self.fastest.is_some_and(|(_, time)| time > timers.scale_ms(SLOW_RESPONSE_MS))
    }

    pub fn record_response(&mut self, source: PeerId, response_time: Duration) {
        if self.fastest.is_none_or(|(peer, time)| peer == source || response_time < time) {
            self.fastest = Some((source, response_time));
        }
    }

    /// Records a timeout or an invalid part.
    pub fn record_failure(&mut self, source: PeerId) {
        self.fastest.take_if(|(peer, _)| *peer == source);
    }
}
