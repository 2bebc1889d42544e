//! Measures the round trip to every other validator, and its wall clock.
//!
//! Validators are pinged in rotation rather than sampled, because two nodes compute the same median
//! clock only from the same set of clocks. A reply holds the peer's uncorrected wall clock, so no
//! estimate feeds into another.

use std::time::Duration;

use basalt_types::{ValidatorId, ValidatorSet};

use crate::Timers;

/// The rate while replies confirm what the node knows, and that after one that did not.
const STEADY_PINGS_PER_INTERVAL: usize = 1;
const PINGS_PER_INTERVAL: usize = 8;
/// A reply that moves a clock or lowers a latency by this much suggests that others have changed too.
const CLOCK_CHANGE_MS: u64 = 20;
const LATENCY_CHANGE_MS: u32 = 150;
/// A responsive peer has replied this recently, and this quickly.
const MAX_RESPONSIVE_AGE_MS: u32 = 2000;
const MAX_RESPONSIVE_LATENCY_MS: u32 = 240;
/// The rate until one rotation after a quorum's clocks have become known, and while the node
/// awaits the time claims in the replies.
const INITIAL_PINGS_PER_INTERVAL: usize = 64;
/// The clock of a peer that has not replied for this long no longer counts.
const REPLY_TIMEOUT_MS: u32 = 3000;
/// Peers whose latencies fall into one class of this width count as equally fast, so that small
/// differences do not concentrate the load on a few.
const LATENCY_CLASS_MS: u32 = 50;
/// Two clocks are assumed to drift apart by at most one part in this many.
const DRIFT_DIVISOR: u32 = 5000;

/// The result of one exchange.
#[derive(Clone, Copy)]
struct Sample {
    sent_at: Duration,
    round_trip: Duration,
    /// The peer's wall clock at monotonic time 0, if both directions took equally long.
    origin_ms: u64,
}

impl Sample {
    /// Returns whether queueing explains why `newer` differs, and outweighs the drift since.
    fn is_more_accurate(&self, newer: &Self) -> bool {
        let change = Duration::from_millis(self.origin_ms.abs_diff(newer.origin_ms));
        let drift = (newer.sent_at - self.sent_at) / DRIFT_DIVISOR;
        newer.round_trip > self.round_trip + change + drift
    }

    /// Returns whether the clocks differ by more than the queueing in either sample explains.
    fn has_other_clock(&self, other: &Self) -> bool {
        let queueing_ms = self.round_trip.abs_diff(other.round_trip).as_millis() as u64;
        self.origin_ms.abs_diff(other.origin_ms) >= CLOCK_CHANGE_MS + queueing_ms
    }
}

/// What a peer said of itself in a `Pong`.
#[derive(Clone, Copy)]
pub struct Reply {
    /// When the reply arrived.
    pub received_at: Duration,
    /// Whether the peer votes and follows the chain.
    pub can_propose: bool,
}

#[derive(Clone, Default)]
struct PeerTiming {
    sample: Option<Sample>,
    latest_round_trip: Duration,
    latest_reply: Option<Reply>,
    /// The nonce and send time of the latest ping, until its reply arrives.
    pending_ping: Option<(u64, Duration)>,
    /// The send time of the first ping after the latest reply.
    unanswered_since: Option<Duration>,
    /// The nonce of that ping. A later ping replaces it in `pending_ping`.
    first_nonce: u64,
    /// If it was answered after its replacement: its round trip, and the pending ping's send time.
    replaced_reply: Option<(Duration, Duration)>,
}

/// The pings of one node, and what their replies have shown.
#[derive(Default)]
pub struct Pings {
    /// Indexed by validator id.
    peers: Vec<PeerTiming>,
    /// When the pings of the next interval are due.
    pub next_send_time: Duration,
    /// Number of pings that the rotation has sent, and the count at which its initial rate ends.
    sent_count: usize,
    initial_rate_end: usize,
    /// Whether a reply since the last interval differed from the peer's previous one.
    has_seen_change: bool,
}

impl Pings {
    /// Adds entries for the new ids of `validators`.
    pub fn add_validators(&mut self, validators: &ValidatorSet) {
        self.peers.resize(validators.validator_count(), PeerTiming::default());
    }

    /// Returns the latest reply of `peer` to a pending ping.
    pub fn get_latest_reply(&self, peer: ValidatorId) -> Option<Reply> {
        self.peers[peer.as_index()].latest_reply
    }

    /// Returns whether the latest ping to `peer` is unanswered.
    pub fn has_pending_ping(&self, peer: ValidatorId) -> bool {
        self.peers[peer.as_index()].pending_ping.is_some()
    }

    /// Returns whether that ping has `nonce`.
    pub fn is_pending_nonce(&self, peer: ValidatorId, nonce: u64) -> bool {
        self.peers[peer.as_index()].pending_ping.is_some_and(|ping| ping.0 == nonce)
    }

    /// Returns when the first ping after the latest reply of `peer` was sent.
    pub fn get_unanswered_since(&self, peer: ValidatorId) -> Option<Duration> {
        self.peers[peer.as_index()].unanswered_since
    }

    /// Returns the latest round trip to `peer`, or the age of an unanswered ping if that is longer.
    pub fn get_latency(&self, peer: ValidatorId, now: Duration) -> Duration {
        let timing = &self.peers[peer.as_index()];
        timing.latest_round_trip.max(now - timing.unanswered_since.unwrap_or(now))
    }

    /// Returns the latency that a reply to a replaced ping shows. [`Self::get_latency`] counts that
    /// ping as unanswered, and so can be almost twice the round trip.
    pub fn get_replaced_latency(&self, peer: ValidatorId, now: Duration) -> Option<Duration> {
        let (round_trip, unanswered_since) = self.peers[peer.as_index()].replaced_reply?;
        Some(round_trip.max(now - unanswered_since))
    }

    /// Returns the validators to ping in this interval. `is_urgent` selects the highest rate.
    pub fn select_targets(
        &mut self,
        timers: &Timers,
        validators: &ValidatorSet,
        own_id: ValidatorId,
        is_urgent: bool,
    ) -> Vec<ValidatorId> {
        let ids = validators.iter_validators();
        let rotation = Vec::from_iter(
            ids.clone().filter(|&id| id > own_id).chain(ids.clone().filter(|&id| id < own_id)),
        );
        let peer_count = rotation.len();
        let known = ids.filter(|&id| self.find_clock(timers, id).is_some()).chain([own_id]);
        if validators.sum_stake(known) < validators.quorum_stake() {
            self.initial_rate_end = self.sent_count + peer_count;
        }
        let is_initial = self.sent_count < self.initial_rate_end || is_urgent;
        let ping_count = match (is_initial, std::mem::take(&mut self.has_seen_change)) {
            (true, _) => INITIAL_PINGS_PER_INTERVAL,
            (false, true) => PINGS_PER_INTERVAL,
            (false, false) => STEADY_PINGS_PER_INTERVAL,
        };
        let first_index = self.sent_count;
        self.sent_count += ping_count.min(peer_count);
        (first_index..self.sent_count).map(|index| rotation[index % peer_count]).collect()
    }

    /// Records a ping to `peer`. A peer that could predict `nonce` could reply early and appear nearer
    /// than it is.
    pub fn record_ping(&mut self, timers: &Timers, peer: ValidatorId, nonce: u64) {
        let timing = &mut self.peers[peer.as_index()];
        timing.pending_ping = Some((nonce, timers.now()));
        if timing.unanswered_since.is_none() {
            (timing.unanswered_since, timing.first_nonce) = (Some(timers.now()), nonce);
        }
    }

    /// Records a reply of `from`, whose wall clock was `unix_ms`.
    pub fn record_reply(
        &mut self,
        timers: &Timers,
        from: ValidatorId,
        nonce: u64,
        unix_ms: u64,
        can_propose: bool,
    ) {
        let latency = self.get_latency(from, timers.now());
        let timing = &mut self.peers[from.as_index()];
        let Some((_, sent_at)) = timing.pending_ping.take_if(|ping| ping.0 == nonce) else {
            if nonce == timing.first_nonce
                && let Some(first_sent_at) = timing.unanswered_since
                && let Some((_, pending_sent_at)) = timing.pending_ping
            {
                let round_trip = timers.now() - first_sent_at;
                timing.replaced_reply.get_or_insert((round_trip, pending_sent_at));
            }
            return;
        };
        let round_trip = timers.now() - sent_at;
        let origin_ms = unix_ms.saturating_sub((sent_at + round_trip / 2).as_millis() as u64);
        let sample = Sample { sent_at, round_trip, origin_ms };
        let sample = timing.sample.filter(|old| old.is_more_accurate(&sample)).unwrap_or(sample);
        let previous = timing.sample.replace(sample);
        (timing.latest_round_trip, timing.unanswered_since) = (round_trip, None);
        timing.replaced_reply = None;
        timing.latest_reply = Some(Reply { received_at: timers.now(), can_propose });
        self.has_seen_change |= latency >= round_trip + timers.scale_ms(LATENCY_CHANGE_MS)
            || previous.is_none_or(|previous| previous.has_other_clock(&sample));
    }

    /// Returns whether `peer` has just answered a ping quickly, as a voter that follows the chain.
    pub fn is_responsive(&self, timers: &Timers, peer: ValidatorId) -> bool {
        self.get_latency(peer, timers.now()) < timers.scale_ms(MAX_RESPONSIVE_LATENCY_MS)
            && self.get_latest_reply(peer).is_some_and(|reply| {
                reply.can_propose
                    && !timers
                        .has_passed(reply.received_at + timers.scale_ms(MAX_RESPONSIVE_AGE_MS))
            })
    }

    /// Returns the round trip to `peer` without queueing, if it is known.
    pub fn get_round_trip(&self, peer: ValidatorId) -> Option<Duration> {
        self.peers[peer.as_index()].sample.map(|sample| sample.round_trip)
    }

    /// Returns a sort key that is lower for peers that reply sooner after `base_latency`.
    pub fn get_latency_class(
        &self,
        timers: &Timers,
        peer: ValidatorId,
        base_latency: Duration,
    ) -> u32 {
        let latency = self.get_latency(peer, timers.now()).saturating_sub(base_latency);
        latency.div_duration_f64(timers.scale_ms(LATENCY_CLASS_MS)) as u32
    }

    /// Returns the current value of the wall clock of `peer`, unless it has stopped replying.
    pub fn find_clock(&self, timers: &Timers, peer: ValidatorId) -> Option<u64> {
        let timing = &self.peers[peer.as_index()];
        let has_timed_out = (timing.unanswered_since)
            .is_some_and(|since| timers.has_passed(since + timers.scale_ms(REPLY_TIMEOUT_MS)));
        let sample = timing.sample.filter(|_| !has_timed_out)?;
        Some(sample.origin_ms.saturating_add(timers.now().as_millis() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sample(sent_at_seconds: u64, round_trip_ms: u64, origin_ms: u64) -> Sample {
        let sent_at = Duration::from_secs(sent_at_seconds);
        Sample { sent_at, round_trip: Duration::from_millis(round_trip_ms), origin_ms }
    }

    #[test]
    fn keeps_a_sample_only_while_queueing_explains_newer_ones() {
        let sample = build_sample(0, 70, 5000);
        assert!(sample.is_more_accurate(&build_sample(1, 110, 5020)));
        assert!(!sample.is_more_accurate(&build_sample(1, 69, 5000)), "shorter round trip");
        assert!(!sample.is_more_accurate(&build_sample(1, 110, 5041)), "the clock has jumped");
        assert!(!sample.is_more_accurate(&build_sample(100, 110, 5020)), "it may have drifted");
        assert!(!sample.is_more_accurate(&build_sample(1, 110, u64::MAX)));
    }

    #[test]
    fn queueing_is_no_change_of_a_clock() {
        let sample = build_sample(0, 170, 5050);
        assert!(!sample.has_other_clock(&build_sample(1, 70, 5000)));
        assert!(!sample.has_other_clock(&build_sample(1, 170, 5069)));
        assert!(sample.has_other_clock(&build_sample(1, 170, 5070)));
    }
}
