//! When a validator sends its address record.
//!
//! A peer drops the record if it does not know the key's epoch yet, and a connection that closes
//! loses it. The validator therefore repeats it for as long as it runs.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use basalt_types::PeerId;

const MIN_REPEAT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(30);

/// The schedule of one record.
pub(super) struct Announcer {
    /// The connected peers that have been sent the record in this interval.
    informed_peers: BTreeSet<PeerId>,
    interval: Duration,
    next_repeat_at: Instant,
}

impl Announcer {
    pub fn new(now: Instant) -> Self {
        Self { informed_peers: BTreeSet::new(), interval: MIN_REPEAT_INTERVAL, next_repeat_at: now }
    }

    /// Returns those of `connected_peers` to which the record must be sent at `now`.
    pub fn select_recipients(
        &mut self,
        connected_peers: BTreeSet<PeerId>,
        now: Instant,
    ) -> Vec<PeerId> {
        if now >= self.next_repeat_at {
            self.informed_peers.clear();
            self.next_repeat_at = now + self.interval;
            self.interval = MAX_REPEAT_INTERVAL.min(2 * self.interval);
        }
        let recipients = connected_peers.difference(&self.informed_peers).copied().collect();
        self.informed_peers = connected_peers;
        recipients
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_the_record_with_backoff_and_sends_it_to_a_new_peer_at_once() {
        let start = Instant::now();
        let (mut announcer, mut send_seconds) = (Announcer::new(start), [vec![], vec![]]);
        for second in 0..100 {
            let peers = (0..if second < 40 { 1 } else { 2 }).map(PeerId).collect();
            for peer in announcer.select_recipients(peers, start + Duration::from_secs(second)) {
                send_seconds[peer.as_index()].push(second);
            }
        }
        assert_eq!(send_seconds, [vec![0, 1, 3, 7, 15, 31, 61, 91], vec![40, 61, 91]]);
    }
}
