//! Which regions and validators answer this node right now.
//!
//! Only the reply to a probe counts, so a cut in either direction shows. The answers are this node's
//! own observations and may differ from its peers', so they may guide only local policy.
//!
//! | Subject | Probed | Verdict |
//! |---|---|---|
//! | Each other region | Every 400 ms, at the member that answered first last time. If that reply is 40 ms overdue, at five more, drawn by stake | *Unanswered* from when those are 150 ms overdue until any member replies. *Silent* once it has also sent nothing else for 100 ms |
//! | One validator | When a caller asks, at most every 500 ms | *Silent* while its reply is 200 ms overdue. *Slow* if it then arrives, or says that the validator is not ready. A verdict expires 3 s after the last request |
//!
//! A reply is due after the smoothed round trip of its region, so a slow network makes nobody slow.
//! Each margin grows by the recent [queueing delay](Reachability::get_queueing_delay), so that overload
//! does not look like a cut. These times grow with the block interval, but do not shrink with it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use basalt_types::{Bitmap, ValidatorId, ValidatorSet};
use rand::{Rng, RngExt, seq::IndexedRandom};

use crate::Timers;

/// Further regions are never silent.
const MAX_WATCHED_REGIONS: usize = 8;
const REGION_INTERVAL_MS: u32 = 400;
const ESCALATION_MARGIN_MS: u32 = 40;
const ESCALATION_PROBE_COUNT: usize = 5;
const REGION_MARGIN_MS: u32 = 150;
const QUIET_MS: u32 = 100;
const PEER_INTERVAL_MS: u32 = 500;
const PEER_MARGIN_MS: u32 = 200;
const VERDICT_LIFETIME_MS: u32 = 3000;
/// A later reply is ignored.
const PROBE_LIFETIME_MS: u32 = 20_000;
/// Assumed for a region until its first reply.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(200);
const MAX_ROUND_TRIP_STEP: Duration = Duration::from_millis(50);
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(1);
/// The time for which the longest queueing delay is kept. It spans the bursts of three heights.
const QUEUEING_WINDOW_MS: u32 = 3500;
/// A node that is polled this long after a deadline may have unread replies.
const MAX_POLL_DELAY: Duration = Duration::from_millis(20);

fn scale_ms(timers: &Timers, milliseconds: u32) -> Duration {
    timers.scale_ms(milliseconds).max(Duration::from_millis(milliseconds.into()))
}

/// Returns whether `deadline` has passed, and clears it then. It is postponed if this node was stalled.
fn poll_expiry(timers: &mut Timers, deadline: &mut Option<Duration>) -> bool {
    let Some(time) = deadline else { return false };
    if timers.has_passed(*time + MAX_POLL_DELAY) {
        *time = timers.now() + MAX_POLL_DELAY / 2;
    }
    deadline.take_if(|time| timers.poll_deadline(*time).is_ready()).is_some()
}

#[derive(Default)]
struct Region {
    /// The other validators, each with its stake.
    members: Vec<(ValidatorId, u64)>,
    is_watched: bool,
    round_trip: Option<Duration>,
    /// The first member to answer after the others had failed to.
    responder: Option<ValidatorId>,
    /// When the first probe after the latest reply was sent.
    unanswered_since: Option<Duration>,
    /// When that probe is overdue, and further members are probed.
    escalation_time: Option<Duration>,
    /// When those are overdue too.
    deadline: Option<Duration>,
    is_unanswered: bool,
    is_silent: bool,
    /// When a member last sent something that a stopped or cut-off one would not.
    heard_at: Duration,
    /// Whether a member has been probed in this interval because it sent something to end the silence.
    has_probed_sender: bool,
}

impl Region {
    fn get_round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(INITIAL_ROUND_TRIP)
    }

    /// The estimate rises slowly, because a probe may have waited for the end of an outage.
    fn record_round_trip(&mut self, sample: Duration) {
        self.round_trip = Some(match self.round_trip {
            None => sample,
            Some(previous) if sample < previous => (previous + sample) / 2,
            Some(previous) => previous + ((sample - previous) / 4).min(MAX_ROUND_TRIP_STEP),
        });
    }

    fn draw_members(&self, rng: &mut impl Rng, count: usize) -> Vec<ValidatorId> {
        let sample = self.members.sample_weighted(rng, count, |member| member.1.max(1) as f64);
        sample.expect("each weight is positive").map(|member| member.0).collect()
    }

    /// Returns the members to probe now. `is_due` marks the start of an interval.
    fn poll(
        &mut self,
        timers: &mut Timers,
        rng: &mut impl Rng,
        is_due: bool,
        queueing_delay: Duration,
    ) -> Vec<ValidatorId> {
        let due_at = timers.now() + self.get_round_trip() + queueing_delay;
        self.is_unanswered |= poll_expiry(timers, &mut self.deadline);
        let quiet_at = self.heard_at + scale_ms(timers, QUIET_MS);
        self.is_silent |= self.is_unanswered && timers.poll_deadline(quiet_at).is_ready();
        if poll_expiry(timers, &mut self.escalation_time) {
            let deadline = due_at + scale_ms(timers, REGION_MARGIN_MS);
            timers.arm_timer(*self.deadline.insert(deadline));
            self.responder = None;
            return self.draw_members(rng, ESCALATION_PROBE_COUNT);
        }
        if !is_due || !self.is_watched {
            return Vec::new();
        }
        self.has_probed_sender = false;
        if self.unanswered_since.is_none() {
            self.unanswered_since = Some(timers.now());
            let escalation_time = due_at + scale_ms(timers, ESCALATION_MARGIN_MS);
            timers.arm_timer(*self.escalation_time.insert(escalation_time));
        } else if !self.is_unanswered {
            return Vec::new();
        }
        self.responder.map_or_else(|| self.draw_members(rng, 1), |responder| vec![responder])
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Verdict {
    #[default]
    Timely,
    Slow,
    Silent,
}

/// A validator that a caller has asked about.
#[derive(Default)]
struct Subject {
    verdict: Verdict,
    probed_at: Option<Duration>,
    expires_at: Duration,
    /// When the oldest unanswered probe is overdue.
    deadline: Option<Duration>,
}

/// A ping that the caller must send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Probe {
    pub peer: ValidatorId,
    pub nonce: u64,
}

/// The probes of one node, and what their replies have shown.
#[derive(Default)]
pub struct Reachability {
    /// Indexed by validator id.
    region_indexes: Vec<usize>,
    regions: Vec<Region>,
    subjects: BTreeMap<ValidatorId, Subject>,
    /// The unanswered probes with their send times, oldest first.
    pending: VecDeque<(Probe, Duration)>,
    next_interval_start: Duration,
    /// Recent queueing delays with their expiry times. Each is longer than the later ones.
    queueing_delays: VecDeque<(Duration, Duration)>,
    epoch: Option<u32>,
    change_count: u64,
}

impl Reachability {
    /// Adopts `validators` if their epoch is new. A lower region index must mean a larger region.
    pub fn set_validators(
        &mut self,
        validators: &ValidatorSet,
        own_id: ValidatorId,
        get_region_index: impl Fn(ValidatorId) -> usize,
    ) {
        if self.epoch.replace(validators.epoch()) == Some(validators.epoch()) {
            return;
        }
        let ids = (0..validators.validator_count() as u16).map(ValidatorId);
        self.region_indexes = ids.map(&get_region_index).collect();
        let region_count = self.region_indexes.iter().max().map_or(0, |index| index + 1);
        self.regions = Vec::from_iter((0..region_count).map(|_| Region::default()));
        for id in validators.iter_validators().filter(|&id| id != own_id) {
            let (index, stake) = (get_region_index(id), validators.get_validator(id).stake);
            self.regions[index].members.push((id, stake));
            self.regions[index].is_watched =
                index < MAX_WATCHED_REGIONS && index != get_region_index(own_id);
        }
        self.change_count += 1;
    }

    fn find_region_index(&self, peer: ValidatorId) -> Option<usize> {
        self.region_indexes.get(peer.as_index()).copied()
    }

    fn get_verdict(&self, peer: ValidatorId) -> Verdict {
        if self.find_region_index(peer).is_some_and(|index| self.is_region_silent(index)) {
            return Verdict::Silent;
        }
        self.subjects.get(&peer).map_or(Verdict::Timely, |subject| subject.verdict)
    }

    /// Returns whether `peer` is neither silent nor slow. One that was not probed is timely.
    pub fn is_timely(&self, peer: ValidatorId) -> bool {
        self.get_verdict(peer) == Verdict::Timely
    }

    /// Returns whether `peer` or its region does not answer.
    pub fn is_silent(&self, peer: ValidatorId) -> bool {
        self.get_verdict(peer) == Verdict::Silent
    }

    /// Returns whether no member of the region answers. This node's own region is never silent.
    pub fn is_region_silent(&self, region_index: usize) -> bool {
        self.regions.get(region_index).is_some_and(|region| region.is_silent)
    }

    /// Returns the stake of the regions that do not answer, even if their other messages arrive.
    pub fn sum_unanswered_stake(&self) -> u64 {
        let unanswered = self.regions.iter().filter(|region| region.is_unanswered);
        unanswered.flat_map(|region| &region.members).map(|member| member.1).sum()
    }

    /// Returns the most by which a region's first reply has recently exceeded its round trip.
    pub fn get_queueing_delay(&self) -> Duration {
        self.queueing_delays.front().map_or(Duration::ZERO, |entry| entry.0)
    }

    /// Returns the longest round trip to a region that has replied, or zero if none has.
    pub fn find_longest_round_trip(&self) -> Duration {
        self.regions.iter().filter_map(|region| region.round_trip).max().unwrap_or_default()
    }

    /// Returns the ids for which [`Self::is_silent`] holds.
    pub fn build_silent_set(&self) -> Bitmap {
        let count = self.region_indexes.len();
        let silent = (0..count).filter(|&index| self.is_silent(ValidatorId(index as u16)));
        Bitmap::from_indexes(count, silent)
    }

    /// Returns a number that grows whenever an answer changes.
    pub fn count_changes(&self) -> u64 {
        self.change_count
    }

    fn start_probe(&mut self, timers: &Timers, rng: &mut impl Rng, peer: ValidatorId) -> Probe {
        let probe = Probe { peer, nonce: rng.random() };
        self.pending.push_back((probe, timers.now()));
        probe
    }

    /// Requests a verdict about `peer`, and returns a probe unless one is recent.
    pub fn probe_peer(
        &mut self,
        timers: &mut Timers,
        rng: &mut impl Rng,
        peer: ValidatorId,
    ) -> Option<Probe> {
        let round_trip = self.regions[self.find_region_index(peer)?].get_round_trip()
            + self.get_queueing_delay();
        let (now, subject) = (timers.now(), self.subjects.entry(peer).or_default());
        subject.expires_at = now + scale_ms(timers, VERDICT_LIFETIME_MS);
        if subject.probed_at.is_some_and(|time| now < time + scale_ms(timers, PEER_INTERVAL_MS)) {
            return None;
        }
        subject.probed_at = Some(now);
        let deadline = now + round_trip + scale_ms(timers, PEER_MARGIN_MS);
        timers.arm_timer(*subject.deadline.get_or_insert(deadline));
        Some(self.start_probe(timers, rng, peer))
    }

    /// Returns a probe if a message from `peer` suggests that a silence has ended. `is_progress` is
    /// false for a message that a validator keeps sending while it receives nothing.
    pub fn observe_message(
        &mut self,
        timers: &Timers,
        rng: &mut impl Rng,
        peer: ValidatorId,
        is_progress: bool,
    ) -> Option<Probe> {
        let index = self.find_region_index(peer)?;
        let region = &mut self.regions[index];
        if is_progress {
            region.heard_at = timers.now();
        }
        if region.is_silent {
            let has_probed = std::mem::replace(&mut region.has_probed_sender, true);
            return (!has_probed).then(|| self.start_probe(timers, rng, peer));
        }
        let subject = self.subjects.get_mut(&peer).filter(|one| one.verdict == Verdict::Silent)?;
        subject.verdict = Verdict::Slow;
        self.change_count += 1;
        Some(self.start_probe(timers, rng, peer))
    }

    /// Returns whether `probe` awaits its reply.
    pub fn is_pending(&self, probe: Probe) -> bool {
        self.pending.iter().rev().any(|pending| pending.0 == probe)
    }

    /// Records the reply to `probe`. `is_ready` is the peer's word that it can perform its duties.
    pub fn record_reply(&mut self, timers: &Timers, probe: Probe, is_ready: bool) {
        let index = self.pending.iter().rposition(|pending| pending.0 == probe);
        let Some((_, sent_at)) = index.and_then(|index| self.pending.remove(index)) else {
            return;
        };
        let Some(region_index) = self.find_region_index(probe.peer) else { return };
        let queueing_delay = self.get_queueing_delay();
        let (region, round_trip) = (&mut self.regions[region_index], timers.now() - sent_at);
        let delay = round_trip.saturating_sub(region.get_round_trip());
        if let Some(subject) = self.subjects.get_mut(&probe.peer) {
            let is_late = delay > queueing_delay + scale_ms(timers, PEER_MARGIN_MS);
            let verdict = if is_late || !is_ready { Verdict::Slow } else { Verdict::Timely };
            self.change_count += u64::from(subject.verdict != verdict);
            (subject.verdict, subject.deadline) = (verdict, None);
        }
        // The reply to an older probe says nothing about the time since then.
        if region.unanswered_since.take_if(|since| sent_at >= *since).is_some() {
            (region.escalation_time, region.deadline) = (None, None);
            let delay = delay.min(MAX_QUEUEING_DELAY);
            while self.queueing_delays.pop_back_if(|entry| entry.0 <= delay).is_some() {}
            let expires_at = timers.now() + scale_ms(timers, QUEUEING_WINDOW_MS);
            self.queueing_delays.push_back((delay, expires_at));
            region.responder.get_or_insert(probe.peer);
            self.change_count += u64::from(std::mem::take(&mut region.is_unanswered));
            if std::mem::take(&mut region.is_silent) {
                // The silence of its members had the same cause, but they may have to catch up.
                for (id, _) in &region.members {
                    if let Some(subject) = self.subjects.get_mut(id).filter(|_| *id != probe.peer) {
                        (subject.verdict, subject.deadline) = (Verdict::Slow, None);
                    }
                }
            }
        }
        if region.responder == Some(probe.peer) || region.round_trip.is_none() {
            region.record_round_trip(round_trip);
        }
    }

    /// Updates the verdicts, and returns the probes that are due.
    pub fn poll(&mut self, timers: &mut Timers, rng: &mut impl Rng) -> Vec<Probe> {
        let (now, expiry) = (timers.now(), scale_ms(timers, PROBE_LIFETIME_MS));
        while self.pending.pop_front_if(|(_, sent_at)| now > *sent_at + expiry).is_some() {}
        while self.queueing_delays.pop_front_if(|entry| now >= entry.1).is_some() {}
        self.subjects.retain(|_, subject| {
            let (previous, is_expired) = (subject.verdict, now >= subject.expires_at);
            if is_expired {
                subject.verdict = Verdict::Timely;
            } else if poll_expiry(timers, &mut subject.deadline) {
                subject.verdict = Verdict::Silent;
            }
            self.change_count += u64::from(subject.verdict != previous);
            !is_expired
        });
        if !self.regions.iter().any(|region| region.is_watched) {
            return Vec::new();
        }
        let is_due = timers.has_passed(self.next_interval_start);
        if is_due {
            self.next_interval_start = now + scale_ms(timers, REGION_INTERVAL_MS);
        }
        timers.arm_timer(self.next_interval_start);
        let (mut peers, queueing_delay) = (Vec::new(), self.get_queueing_delay());
        for region in &mut self.regions {
            let was_silent = region.is_silent;
            peers.extend(region.poll(timers, rng, is_due, queueing_delay));
            self.change_count += u64::from(region.is_silent != was_silent);
        }
        peers.into_iter().map(|peer| self.start_probe(timers, rng, peer)).collect()
    }
}
