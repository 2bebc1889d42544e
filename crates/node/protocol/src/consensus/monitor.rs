//! Detects stopped and slow proposers before their rounds, from this validator's own pings.
//!
//! A validator pings the first proposers of a height one height in advance. It skips one that says
//! that it cannot propose, or whose latency far exceeds that of the fastest other. Latencies exclude
//! the distance to the peer's region. The comparison is relative, so a slow network or a partitioned
//! voter skips nobody. Recorded absences only make it ping further proposers.
//!
//! | A voter skips a proposer that | Unless |
//! |---|---|
//! | Is in a [silent region](basalt_kernel::Reachability) | No other proposer answers |
//! | Has not answered for 1 s longer than the fastest other takes to answer | No other proposer answers |
//! | Answers that it does not vote yet, or that its head is over two blocks behind | The voter is slow itself |
//! | Answers 240 ms later than the fastest other, or that it is slow: it stalls, its writes take over 300 ms, or it fetched three blocks at once in the last 4 s and may still be reconnecting | The voter is slow itself, or the seed bias level has reached 40, because each skip costs a reveal |
//!
//! Skipping takes a quorum, so a minority cannot cause it.
//!
//! A proposer may fail after those pings. Three of its collectors therefore ping it until its proposal
//! arrives. One that suspects it alerts all voters, which ping it and its successors again. An alert
//! causes only pings, so a false one skips nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use basalt_chain::Duties;
use basalt_types::{Height, Round, ValidatorId};

use crate::HeightMessage;
use crate::context::{Context, height_context::HeightContext};

/// Number of consecutive rounds whose proposers may be monitored.
pub(super) const MONITORED_ROUND_COUNT: u32 = 8;
/// The pings of a height end with a proposer whose latency is below this, or else with this many
/// that appear to be available.
const FAST_LATENCY_MS: u32 = 80;
const AVAILABLE_PROPOSER_COUNT: usize = 3;
/// Time from the start of a height to the first pings for the following one. A proposer that stops
/// after them costs a round, and later ones would leave no time to find the next available one.
const PING_DELAY_MS: u32 = 200;
/// The voters spread their pings over this time, or a proposer would be slow to answer them.
const PING_SPREAD_MS: u32 = 250;
/// A proposer that is this much slower would miss most of its height's certificates. It exceeds
/// the round trips between regions, which a false region label can add to a latency.
const SLOW_MARGIN_MS: u32 = 240;
/// A longer round trip counts as latency, so that a slow validator gains little from its own label.
const MAX_DISTANCE: Duration = Duration::from_millis(160);
/// Replaces [`SLOW_MARGIN_MS`] while seed reveals are scarce.
const UNREACHABLE_MARGIN_MS: u32 = 1000;
/// The level after eight missing reveals in a row. A fifth of stake rarely causes it.
const MAX_SPARE_BIAS_LEVEL: u16 = 40;

/// Number of collectors that watch their proposer, and the time between their pings.
const WATCHER_COUNT: usize = 3;
const WATCH_INTERVAL_MS: u32 = 100;
/// A watcher suspects a proposer that answers this much later than the fastest other.
const SUSPICION_MARGIN_MS: u32 = 100;
/// Number of consecutive proposers that a voter pings after an alert.
const ALERT_PING_COUNT: usize = 4;

/// Returns whether a running proposer may be skipped. Each missing seed reveal enlarges the
/// committees, which in an overloaded network would make further proposers slow.
pub(crate) fn can_spare_reveal(chain: &HeightContext) -> bool {
    chain.head.following_duties().get_seed().bias_level < MAX_SPARE_BIAS_LEVEL
}

fn list_proposers(duties: &Duties, first_round: Round) -> Vec<ValidatorId> {
    (0..MONITORED_ROUND_COUNT)
        .map(|offset| duties.get_proposer(Round(first_round.0 + offset)))
        .collect()
}

/// Under overload, the fastest proposer may have been measured between two bursts.
fn compute_max_latency(
    context: &Context,
    min_latency: Option<Duration>,
    margin_ms: u32,
) -> Duration {
    let queueing_delay = context.peers.reachability.get_queueing_delay();
    min_latency.unwrap_or_default().max(queueing_delay) + context.timers.scale_ms(margin_ms)
}

fn is_watcher(duties: &Duties, round: Round, validator: ValidatorId) -> bool {
    duties.get_collectors(round).iter().skip(1).take(WATCHER_COUNT).any(|&id| id == validator)
}

#[derive(Default)]
pub(crate) struct ProposerMonitor {
    /// The height, round and number of timeout votes at the last poll.
    position: (Height, Round, u32),
    /// The proposers from the current round on.
    proposers: Vec<ValidatorId>,
    /// The proposers of the following height.
    following_proposers: Vec<ValidatorId>,
    /// When their pings start.
    following_ping_time: Duration,
    monitored: MonitoredPeers,
    /// The rounds among those of `proposers` that this node watches, until it suspects their proposers.
    watched_rounds: BTreeSet<Round>,
    next_watch_time: Duration,
    /// The rounds of this height about which this node has sent or handled an alert.
    alerted_rounds: BTreeSet<Round>,
}

impl ProposerMonitor {
    /// Sends the pings that are due, and returns the first round from `round` on whose proposer
    /// appears to be available. A validator that `is_slow` itself skips only silent proposers, so
    /// no running one is skipped while over a third of stake is slow.
    pub fn poll(
        &mut self,
        context: &mut Context,
        round: Round,
        timeout_count: u32,
        has_proposal: bool,
        is_slow: bool,
    ) -> Round {
        self.monitored.ignores_declines = is_slow;
        self.update_position(context, round, timeout_count);
        let min_latency = self.monitored.find_min_latency(context, None);
        let margin_ms = if !is_slow && can_spare_reveal(&context.chain) {
            SLOW_MARGIN_MS
        } else {
            UNREACHABLE_MARGIN_MS
        };
        let max_latency = compute_max_latency(context, min_latency, margin_ms);
        self.monitored.ping_proposers(context, &self.proposers, max_latency, false);
        if context.timers.poll_deadline(self.following_ping_time).is_ready() {
            self.monitored.ping_proposers(context, &self.following_proposers, max_latency, true);
        }
        let is_available =
            |&id: &ValidatorId| self.monitored.is_available(context, id, max_latency);
        let offset = self.proposers.iter().position(is_available).filter(|_| min_latency.is_some());
        let expected_round = Round(round.0 + offset.unwrap_or(0) as u32);
        if !has_proposal && timeout_count == 0 {
            self.watch_proposers(context, expected_round);
        }
        expected_round
    }

    /// Returns whether all voters may ping `validator` before the next block or the one after it.
    pub fn is_likely_proposer(&self, validator: ValidatorId) -> bool {
        [&self.proposers, &self.following_proposers]
            .iter()
            .any(|proposers| proposers.iter().take(ALERT_PING_COUNT).any(|&id| id == validator))
    }

    /// Returns the last round whose proposer should get acknowledgements and certificates now, so that it
    /// need not wait for them if the proposers from `expected_round` on fail.
    pub fn find_last_likely_round(&self, duties: &Duties, expected_round: Round) -> Round {
        let successors = &self.proposers[(expected_round.0 - self.position.1.0) as usize..];
        let absent_count = successors.iter().take_while(|&&id| !duties.is_present(id)).count();
        let alerted = self.alerted_rounds.last().map(|round| round.0 + ALERT_PING_COUNT as u32 - 1);
        Round((expected_round.0 + absent_count as u32).max(alerted.unwrap_or(0)))
    }

    /// Pings the watched proposers through `expected_round`, and alerts the voters about a suspect.
    fn watch_proposers(&mut self, context: &mut Context, expected_round: Round) {
        for round in Vec::from_iter(self.watched_rounds.range(..=expected_round).copied()) {
            let proposer = self.proposers[(round.0 - self.position.1.0) as usize];
            let min_latency = self.monitored.find_min_latency(context, Some(proposer));
            let max_latency = compute_max_latency(context, min_latency, SUSPICION_MARGIN_MS);
            if !self.monitored.is_available(context, proposer, max_latency) {
                self.watched_rounds.remove(&round);
                // The voters know of a lasting fault from their own pings.
                if context.chain.head.duties().is_present(proposer) {
                    let voters = context.chain.head.validators().iter_validators();
                    context.send_at_height(voters, HeightMessage::ProposalRequest { round });
                }
                continue;
            }
            if !context.peers.pings.has_pending_ping(proposer)
                && context.timers.poll_deadline(self.next_watch_time).is_ready()
            {
                self.next_watch_time = context.timers.compute_deadline(WATCH_INTERVAL_MS);
                self.monitored.ping_peer(context, proposer);
            }
            if let Some(sent_at) = context.peers.pings.get_unanswered_since(proposer) {
                let distance = self.monitored.get_distance(context, proposer);
                context.timers.arm_timer(sent_at + distance + max_latency);
            }
        }
    }

    /// Handles the word of `from` that the proposer of `round` seems to have failed.
    pub fn handle_alert(&mut self, context: &mut Context, from: ValidatorId, round: Round) {
        let (height, first_round, _) = self.position;
        if height == context.chain.height()
            && let Some(offset) = round.0.checked_sub(first_round.0)
            && let Some(proposers @ [_, ..]) = self.proposers.get(offset as usize..)
            && is_watcher(context.chain.head.duties(), round, from)
            && self.alerted_rounds.insert(round)
        {
            for &proposer in proposers.iter().take(ALERT_PING_COUNT) {
                if !context.peers.pings.has_pending_ping(proposer) {
                    self.monitored.ping_peer(context, proposer);
                }
            }
        }
    }

    fn update_position(&mut self, context: &mut Context, round: Round, timeout_count: u32) {
        let (head, height) = (&context.chain.head, context.chain.height());
        let previous = std::mem::replace(&mut self.position, (height, round, timeout_count));
        if previous == self.position {
            return;
        }
        self.proposers = list_proposers(head.duties(), round);
        let rounds = (round.0..round.0 + MONITORED_ROUND_COUNT).map(Round);
        self.alerted_rounds.retain(|_| previous.0 == height);
        self.watched_rounds = BTreeSet::from_iter(rounds.filter(|round| {
            !self.alerted_rounds.contains(round)
                && is_watcher(head.duties(), *round, context.chain.identity().id)
        }));
        if previous.0 != height {
            self.following_proposers = list_proposers(head.following_duties(), Round(0));
            let delay_ms = PING_SPREAD_MS * u32::from(context.chain.identity().id.0)
                / head.validators().validator_count() as u32;
            // The longer margin for silent proposers needs all the time until their height.
            let first_ping_time = if can_spare_reveal(&context.chain) {
                context.chain.height_start + context.timers.scale_ms(PING_DELAY_MS)
            } else {
                context.timers.now()
            };
            self.following_ping_time = first_ping_time + context.timers.scale_ms(delay_ms);
            self.monitored.measure_regions(context);
            let pinged = std::mem::take(&mut self.monitored.pinged);
            self.monitored.start_times.retain(|id, _| pinged.contains(id));
        }
        // Many validators may have stopped at once, after their last replies.
        if timeout_count > 0 {
            self.monitored.pinged.clear();
            self.proposers.iter().for_each(|&id| self.monitored.ping_once(context, id));
        }
    }
}

#[derive(Default)]
struct MonitoredPeers {
    /// Since when each peer has been pinged at every height. Earlier measurements do not count.
    start_times: BTreeMap<ValidatorId, Duration>,
    /// The peers pinged since the last block or timeout vote.
    pinged: BTreeSet<ValidatorId>,
    /// The shortest round trip to each region, by its index.
    region_round_trips: BTreeMap<usize, Duration>,
    ignores_declines: bool,
}

impl MonitoredPeers {
    fn measure_regions(&mut self, context: &Context) {
        let head = &context.chain.head;
        self.region_round_trips.clear();
        for peer in head.validators().iter_validators() {
            if let Some(round_trip) = context.get_round_trip(peer) {
                let region_index = head.topology().get_region_index(peer);
                let shortest = self.region_round_trips.entry(region_index).or_insert(MAX_DISTANCE);
                *shortest = round_trip.min(*shortest);
            }
        }
    }

    fn ping_once(&mut self, context: &mut Context, peer: ValidatorId) {
        if !self.pinged.contains(&peer) {
            self.ping_peer(context, peer);
        }
    }

    fn ping_peer(&mut self, context: &mut Context, peer: ValidatorId) {
        if peer != context.chain.identity().id {
            self.pinged.insert(peer);
            self.start_times.entry(peer).or_insert(context.timers.now());
            context.send_ping(peer);
        }
    }

    /// Pings the first of `proposers`. Unless `should_refresh`, a timely earlier reply suffices.
    fn ping_proposers(
        &mut self,
        context: &mut Context,
        proposers: &[ValidatorId],
        max_latency: Duration,
        should_refresh: bool,
    ) {
        let mut available_count = 0;
        for &proposer in proposers {
            let is_available = self.is_available(context, proposer, max_latency);
            if should_refresh || !is_available || !self.start_times.contains_key(&proposer) {
                self.ping_once(context, proposer);
            }
            let fast_latency = context.timers.scale_ms(FAST_LATENCY_MS);
            let is_fast = self.measure_peer(context, proposer).0 < fast_latency;
            if let Some(sent_at) = context.peers.pings.get_unanswered_since(proposer)
                && let Some(&start_time) = self.start_times.get(&proposer)
            {
                let due_at = sent_at.max(start_time) + self.get_distance(context, proposer);
                context.timers.arm_timer(due_at + if is_fast { fast_latency } else { max_latency });
            }
            // A voter skips nobody without another validator's reply, even in favor of itself.
            if is_available
                && proposer != context.chain.identity().id
                && context.chain.head.following_duties().is_present(proposer)
            {
                available_count += 1;
                if is_fast || available_count == AVAILABLE_PROPOSER_COUNT {
                    return;
                }
            }
        }
    }

    fn get_distance(&self, context: &Context, peer: ValidatorId) -> Duration {
        let region_index = context.chain.head.topology().get_region_index(peer);
        self.region_round_trips.get(&region_index).copied().unwrap_or_default()
    }

    /// Returns the latency of `peer`, and whether it can propose if it has replied.
    fn measure_peer(&self, context: &Context, peer: ValidatorId) -> (Duration, Option<bool>) {
        let Some(&start_time) = self.start_times.get(&peer) else { return (Duration::ZERO, None) };
        let (pings, now) = (&context.peers.pings, context.timers.now());
        let reply = pings.get_latest_reply(peer).filter(|reply| reply.received_at >= start_time);
        let can_propose = reply.map(|reply| reply.can_propose || self.ignores_declines);
        let distance = self.get_distance(context, peer);
        (pings.get_latency(peer, now).min(now - start_time).saturating_sub(distance), can_propose)
    }

    /// Returns the latency of the fastest peer that has replied that it can propose, except `excluded`.
    fn find_min_latency(
        &self,
        context: &Context,
        excluded: Option<ValidatorId>,
    ) -> Option<Duration> {
        let peers = self.start_times.keys().filter(|&&peer| Some(peer) != excluded);
        let measurements = peers.map(|&peer| self.measure_peer(context, peer));
        measurements.filter_map(|(latency, can_propose)| can_propose?.then_some(latency)).min()
    }

    fn is_available(&self, context: &Context, peer: ValidatorId, max_latency: Duration) -> bool {
        let (latency, can_propose) = self.measure_peer(context, peer);
        let replaced_latency = context.peers.pings.get_replaced_latency(peer, context.timers.now());
        let latency = replaced_latency.map_or(latency, |replaced| {
            latency.min(replaced.saturating_sub(self.get_distance(context, peer)))
        });
        let region_index = context.chain.head.topology().get_region_index(peer);
        latency < max_latency
            && can_propose != Some(false)
            && !context.peers.reachability.is_region_silent(region_index)
    }
}
