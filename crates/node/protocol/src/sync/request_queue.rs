//! The order in which a node serves its peers' requests: start-time fair queuing, weighted by stake.
//!
//! A peer without a recent request is served next, however many requests the others have queued.

use std::{cmp::Reverse, collections::BTreeMap};

use basalt_types::PeerId;

use crate::Request;

/// Further requests of a peer are dropped while this many are waiting or running.
const MAX_REQUESTS_PER_PEER: usize = 8;
/// With a second job queued, the serving thread does not wait for the event loop.
const MAX_RUNNING_REQUESTS: usize = 2;

#[derive(Default)]
struct PeerUsage {
    request_count: usize,
    /// The virtual time at which the peer's latest request ends.
    end_time: u128,
}

#[derive(Default)]
pub(super) struct RequestQueue {
    /// By virtual start time, and then newest first.
    waiting: BTreeMap<(u128, Reverse<u64>), (PeerId, Request)>,
    usages: BTreeMap<PeerId, PeerUsage>,
    /// The start time of the latest request that has left the queue.
    virtual_time: u128,
    next_sequence_number: u64,
    running_count: usize,
}

impl RequestQueue {
    /// Adds `request`, which delays the next one of `peer` by `cost` in virtual time.
    pub fn push_request(&mut self, peer: PeerId, request: Request, cost: u128) {
        let usage = self.usages.entry(peer).or_default();
        if usage.request_count < MAX_REQUESTS_PER_PEER {
            let start_time = usage.end_time.max(self.virtual_time);
            (usage.request_count, usage.end_time) = (usage.request_count + 1, start_time + cost);
            self.waiting.insert((start_time, Reverse(self.next_sequence_number)), (peer, request));
            self.next_sequence_number += 1;
        }
    }

    /// Returns a request that may run now. [`Self::finish_request`] must follow its job.
    pub fn start_request(&mut self) -> Option<(PeerId, Request)> {
        if self.running_count == MAX_RUNNING_REQUESTS {
            return None;
        }
        let ((start_time, _), request) = self.waiting.pop_first()?;
        (self.virtual_time, self.running_count) = (start_time, self.running_count + 1);
        Some(request)
    }

    pub fn finish_request(&mut self, peer: PeerId) {
        self.running_count -= 1;
        self.usages.entry(peer).and_modify(|usage| usage.request_count -= 1);
        if self.running_count == 0 && self.waiting.is_empty() {
            self.usages.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: Request = Request::EpochProofs { known_epoch: 0 };

    /// Serves one request, after which its peer sends another that has the cost of its id.
    fn serve_request(queue: &mut RequestQueue) -> PeerId {
        let (peer, request) = queue.start_request().unwrap();
        queue.finish_request(peer);
        queue.push_request(peer, request, peer.0.into());
        peer
    }

    fn fill_queue(peers: impl Iterator<Item = u16>) -> RequestQueue {
        let mut queue = RequestQueue::default();
        for peer in peers {
            (0..100).for_each(|_| queue.push_request(PeerId(peer), REQUEST, peer.into()));
        }
        queue
    }

    #[test]
    fn idle_peer_is_served_before_the_backlog_of_a_flood() {
        let mut queue = fill_queue(1..=266);
        assert_eq!(queue.waiting.len(), 266 * MAX_REQUESTS_PER_PEER);
        for (honest_id, served_count) in [(1000, 0), (1001, 100), (1002, 3000)] {
            (0..served_count).for_each(|_| _ = serve_request(&mut queue));
            queue.push_request(PeerId(honest_id), REQUEST, u64::MAX.into());
            assert_eq!(serve_request(&mut queue), PeerId(honest_id));
        }
    }

    #[test]
    fn busy_peers_are_served_in_inverse_proportion_to_their_costs() {
        let mut queue = fill_queue([1, 9].into_iter());
        let cheap_count = (0..1000).filter(|_| serve_request(&mut queue) == PeerId(1)).count();
        assert_eq!(cheap_count, 900);
    }
}
