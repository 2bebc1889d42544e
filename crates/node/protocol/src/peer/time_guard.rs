//! Keeps a wrong network time out of the blocks' timestamps, which can never decrease again.
//!
//! The monotonic clock shows how much time has really passed. While the network time is over
//! [`MAX_STEP_MS`] ahead of that, the chain time is *held*: it follows the monotonic clock.
//! A halt of any length is no step, because both clocks advance during it. A step is measured from the
//! time that the process first accepted, so smaller steps do not add up. A step backward looks like the
//! correction of a chain that is ahead, so the chain follows it slowly, and still makes up for halts.
//!
//! A new process cannot tell downtime from a wrong clock. It *claims* a bounded downtime after the
//! head's time, or after a confirmed time. Its operator can confirm a time at once, and its wall clock
//! does so after [`STEADY_CLOCK_DURATION`]. A step needs the claims of over a third of stake, one of
//! which is honest. Until then no chunk has transactions, which would be dated at the halt.
//! Its clocks may also have resumed at the halt, and agree with the chain until they are corrected. A step
//! within [`STEADY_CLOCK_DURATION`] of resuming a halted chain therefore makes a process new again.
//! See `journal/chain-time.md`.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::{Height, ValidatorId};

use crate::{Event, TimeClaim, context::Context};

/// The largest step that a proposer makes.
const MAX_STEP_MS: u64 = 60_000;
/// Voters accept this much more, so that a step near the limit costs no rounds.
const VOTER_MARGIN_MS: u64 = 10_000;
/// Only a confirmation or a restart moves the chain time this far beyond the time of a running process.
const MIN_CONFIRMED_STEP_MS: u64 = MAX_STEP_MS + 2 * VOTER_MARGIN_MS;
/// The chain time may lag the held time by this much before a proposer makes up for lost time.
const HELD_MARGIN_MS: u64 = MAX_STEP_MS / 2;
/// The held time approaches an earlier network time as fast as the schedule removes a lead.
pub(crate) const SLEW_MS_PER_SECOND: u32 = 20;
/// A validator gives up its held time once this many consecutive blocks were dated below what it would
/// have proposed: the quorum lacks that time. A faulty proposer or a block from before a halt dates fewer.
const MAX_LAGGING_BLOCK_COUNT: u32 = 8;
/// Held times differ by less than this, because validators see a block at nearly the same time.
const HELD_TOLERANCE_MS: u64 = 2000;
/// The downtime that a new process claims, unless half of the payment id window is shorter. After a
/// wrong step of that size, ids with the true time are still in their window.
const MAX_DOWNTIME_MS: u64 = 1_800_000;
/// A new process confirms its wall clock once that has agreed with the monotonic clock and the network
/// time for this long. Operators have this much time to correct wrong clocks.
const STEADY_CLOCK_DURATION: Duration = Duration::from_secs(600);
/// After a halt, the first new block is at most this far above the stored head of a validator that was current.
const MAX_UNSAVED_BLOCK_COUNT: u64 = 8;
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// Each origin is the Unix time at which the monotonic clock was zero.
#[derive(Default)]
pub(crate) struct TimeGuard {
    /// The time from which steps are measured. It never decreases, so that the correction of slow
    /// clocks is no step.
    origin_ms: i128,
    /// The time that the chain would have without its halts. Only the chain raises it, so that all
    /// validators have nearly the same one.
    held_origin_ms: i128,
    /// The lowest timestamp that this validator would have proposed when it reached the latest head.
    min_proposed_ms: u64,
    /// Number of consecutive new blocks that were dated below their `min_proposed_ms`.
    lagging_block_count: u32,
    /// The monotonic time of the latest head, in whole seconds.
    observed_seconds: u64,
    confirmed_origin_ms: i128,
    /// The wall clock's origin, and the start of the period in which it has been steady.
    steady_clock: Option<(i128, Duration)>,
    /// Whether this process has seen the chain time agree with the network time.
    is_measured: bool,
    /// The origin that the stored head gave this process.
    start_origin_ms: i128,
    start_height: Height,
    /// When its first measurement becomes final. `None` before that measurement.
    provisional_until: Option<Duration>,
    /// Number of blocks whose proposals this process has seen.
    live_block_count: u32,
    /// The origin and `is_measured` of each peer's latest claim since that last happened.
    claims: BTreeMap<ValidatorId, (i128, bool)>,
    next_report_at: Duration,
}

impl Context {
    fn compute_origin_ms(&self, time_ms: u64) -> i128 {
        i128::from(time_ms) - self.timers.now().as_millis() as i128
    }

    /// Returns the present time according to `origin_ms`.
    fn compute_time_ms(&self, origin_ms: i128) -> u64 {
        (origin_ms - self.compute_origin_ms(0)).clamp(0, u64::MAX.into()) as u64
    }

    /// Returns whether `time_ms` exceeds the time of `origin_ms` by at most [`MAX_STEP_MS`].
    fn is_within_step(&self, origin_ms: i128, time_ms: u64) -> bool {
        // The genesis has no time.
        self.chain.head.height().0 == 0
            || self.compute_origin_ms(time_ms) <= origin_ms + i128::from(MAX_STEP_MS)
    }

    fn accept_time(&mut self, time_ms: u64) {
        self.time_guard.origin_ms = self.time_guard.origin_ms.max(self.compute_origin_ms(time_ms));
    }

    fn compute_claimed_origin_ms(&self) -> i128 {
        let TimeGuard { origin_ms, confirmed_origin_ms, is_measured, .. } = self.time_guard;
        if is_measured {
            return origin_ms;
        }
        let window_ms = self.chain.spec.parameters().get_payment_id_window_ms();
        // A process that is new again claims no second downtime.
        let halt_origin_ms = match self.time_guard.provisional_until {
            Some(_) => self.time_guard.start_origin_ms,
            None => origin_ms,
        };
        let downtime_ms = i128::from(MAX_DOWNTIME_MS.min(window_ms / 2));
        origin_ms.max(halt_origin_ms.max(confirmed_origin_ms) + downtime_ms)
    }

    /// Returns the claim that this validator sends to its peers.
    pub fn build_time_claim(&self) -> TimeClaim {
        let max_unix_ms = self.compute_time_ms(self.compute_claimed_origin_ms());
        TimeClaim { max_unix_ms, is_measured: self.time_guard.is_measured }
    }

    pub fn record_time_claim(&mut self, from: ValidatorId, claim: TimeClaim) {
        let origin_ms = self.compute_origin_ms(claim.max_unix_ms);
        self.time_guard.claims.insert(from, (origin_ms, claim.is_measured));
    }

    /// Returns the stake whose claims satisfy `predicate`.
    fn sum_claimed_stake(&self, predicate: impl Fn((i128, bool)) -> bool) -> u64 {
        let (guard, own_id) = (&self.time_guard, self.chain.validator_id());
        let own_claim =
            own_id.map(|id| (id, (self.compute_claimed_origin_ms(), guard.is_measured)));
        let claims = guard.claims.iter().map(|(&id, &claim)| (id, claim));
        let claims = claims.filter(|&(id, _)| Some(id) != own_id).chain(own_claim);
        let claimants = claims.filter(|&(_, claim)| predicate(claim)).map(|(id, _)| id);
        self.chain.head.validators().sum_stake(claimants)
    }

    /// Returns whether the claims of over a third of stake satisfy `predicate`.
    fn has_honest_claim(&self, predicate: impl Fn((i128, bool)) -> bool) -> bool {
        self.sum_claimed_stake(predicate) > self.chain.head.validators().total_stake() / 3
    }

    fn is_time_trusted(&self, time_ms: u64) -> bool {
        self.is_within_step(self.time_guard.origin_ms, time_ms)
            || self.has_honest_claim(|(origin_ms, _)| self.is_within_step(origin_ms, time_ms))
    }

    /// Returns the network time, or `None` while the chain time is held.
    pub fn estimate_trusted_time_ms(&self) -> Option<u64> {
        Some(self.estimate_network_time_ms()).filter(|&time_ms| self.is_time_trusted(time_ms))
    }

    /// Returns the lowest timestamp that this validator proposes. New processes have started at
    /// different times, so they would refuse each other's.
    pub fn compute_held_time_ms(&self) -> u64 {
        let TimeGuard { held_origin_ms, is_measured, .. } = self.time_guard;
        let held_ms = if is_measured { self.compute_time_ms(held_origin_ms) } else { 0 };
        // The first block keeps the same margin to the time by which its voters judge it.
        let first_ms =
            if self.chain.head.height().0 == 0 { self.estimate_network_time_ms() } else { 0 };
        held_ms.max(first_ms).saturating_sub(HELD_MARGIN_MS)
    }

    /// Returns the highest timestamp of a new block that this validator prevotes. The lowest valid
    /// timestamp is accepted at any time, so no clock can halt the chain.
    pub fn compute_max_timestamp_ms(&self) -> u64 {
        let is_trusted = |time_ms: &u64| {
            let reduced_ms = time_ms.saturating_sub(VOTER_MARGIN_MS);
            self.is_within_step(self.compute_claimed_origin_ms(), reduced_ms)
                || self.is_time_trusted(reduced_ms)
        };
        let [_, upper_bound_ms] = self.estimate_time_bounds_ms();
        let trusted_ms =
            [upper_bound_ms, self.estimate_network_time_ms()].into_iter().find(is_trusted);
        // The held time also follows the chain, so a bound at or above it would let leads add up.
        let held_ms =
            self.compute_time_ms(self.time_guard.held_origin_ms).saturating_sub(HELD_MARGIN_MS / 2);
        self.chain.head.get_next_timestamp_ms().max(held_ms).max(trusted_ms.unwrap_or(0))
    }

    /// Returns whether this validator is new, and running validators have measured that `time_ms` has
    /// passed. While the chain time is held, its own held time lacks its downtime.
    pub fn is_time_measured_by_peers(&self, time_ms: u64) -> bool {
        // A held time is at most `MAX_STEP_MS` after a claim, and a proposal `HELD_MARGIN_MS` before it.
        let min_origin_ms =
            self.compute_origin_ms(time_ms) - i128::from(MAX_STEP_MS - HELD_MARGIN_MS);
        !self.time_guard.is_measured
            && self.has_honest_claim(|(origin_ms, is_measured)| {
                is_measured && origin_ms >= min_origin_ms
            })
    }

    /// Returns whether this validator is new, and running validators have measured that the chain time is
    /// over [`MAX_STEP_MS`] behind. Its own slow clock may agree with the chain. Their claims outlast the time that
    /// they hold, so they count only until the peers would have given that up.
    fn is_halt_measured_by_peers(&self) -> bool {
        let margin_ms = 2 * MAX_STEP_MS - HELD_MARGIN_MS;
        self.chain.validator_id().is_some()
            && self.time_guard.live_block_count < MAX_LAGGING_BLOCK_COUNT
            && self.is_time_measured_by_peers(
                self.chain.head.get_next_timestamp_ms().saturating_add(margin_ms),
            )
    }

    /// Returns whether this validator is new, and the chain time is behind the network time. It does
    /// not wait if running validators have measured that the network time is wrong.
    pub fn is_awaiting_time_step(&self) -> bool {
        if self.time_guard.is_measured || self.chain.validator_id().is_none() {
            return false;
        }
        let time_ms = self.estimate_network_time_ms();
        !self.is_within_step(self.time_guard.origin_ms, time_ms)
            && !self.has_honest_claim(|(origin_ms, is_measured)| {
                is_measured && !self.is_within_step(origin_ms, time_ms)
            })
    }

    /// Returns whether a chunk's transactions would be dated over [`MAX_STEP_MS`] too early.
    pub fn is_chain_time_behind(&self) -> bool {
        if !self.time_guard.is_measured {
            return self.is_awaiting_time_step() || self.is_halt_measured_by_peers();
        }
        let TimeGuard { origin_ms, held_origin_ms, .. } = self.time_guard;
        let min_time_ms = self.compute_time_ms(origin_ms.min(held_origin_ms));
        self.chain.head.get_next_timestamp_ms().saturating_add(MAX_STEP_MS) < min_time_ms
    }

    /// Returns the lowest timestamp of a new block that this validator prevotes. Every block but the
    /// first has a lower bound in its parent.
    pub fn compute_min_timestamp_ms(&self) -> u64 {
        match self.chain.head.height().0 {
            0 => self.estimate_network_time_ms().saturating_sub(MAX_STEP_MS),
            _ => 0,
        }
    }

    /// Accepts the time of the stored head, and records the time that the operator has confirmed.
    pub fn start_time_guard(&mut self) {
        self.accept_time(self.chain.head.get_next_timestamp_ms());
        self.time_guard.start_origin_ms = self.time_guard.origin_ms;
        self.time_guard.start_height = self.chain.head.height();
        // The next timestamp can still be in the future, which proposers would take for lost time.
        self.time_guard.held_origin_ms = self.compute_origin_ms(self.chain.head.timestamp_ms());
        let confirmed_seconds = self.chain.config.confirmed_unix_seconds.unwrap_or(0);
        self.time_guard.confirmed_origin_ms =
            self.compute_origin_ms(confirmed_seconds.saturating_mul(1000));
    }

    /// Confirms the wall clock at the end of [`STEADY_CLOCK_DURATION`]. That period starts again when
    /// the clock steps or differs from `network_time_ms`, while the node awaits no step, and while a
    /// third of stake has not consented.
    fn confirm_steady_clock(&mut self, network_time_ms: u64) {
        let own_origin_ms = self.compute_origin_ms(self.timers.unix_ms());
        let origins_ms = [own_origin_ms, self.compute_origin_ms(network_time_ms)];
        // A stopped validator may have measured that the clocks are wrong, like one that says so.
        let consenting_stake = self.sum_claimed_stake(|(origin_ms, is_measured)| {
            !is_measured || self.is_within_step(origin_ms, network_time_ms)
        });
        let is_awaiting = self.is_awaiting_time_step()
            && consenting_stake >= self.chain.head.validators().quorum_stake();
        let guard = &mut self.time_guard;
        let (origin_ms, started_at) =
            *guard.steady_clock.get_or_insert((own_origin_ms, self.timers.now()));
        let is_steady = origins_ms.iter().all(|ms| ms.abs_diff(origin_ms) <= MAX_STEP_MS.into());
        if !is_awaiting || !is_steady {
            guard.steady_clock = None;
        } else if self.timers.has_passed(started_at + STEADY_CLOCK_DURATION) {
            guard.confirmed_origin_ms = guard.confirmed_origin_ms.max(origin_ms);
        }
    }

    /// A validator that catches up gets old blocks, whose proposals may have been buffered. Those
    /// arrive in quick succession, and show nothing about the quorum's present time.
    fn count_lagging_blocks(&mut self, is_live: bool) {
        let TimeGuard { min_proposed_ms, lagging_block_count, .. } = self.time_guard;
        let elapsed_ms = self.compute_held_time_ms().saturating_sub(min_proposed_ms);
        let interval_ms = u64::from(self.chain.spec.parameters().block_interval_ms);
        let is_new = is_live && elapsed_ms >= interval_ms / 2;
        let is_lagging =
            self.chain.head.timestamp_ms().saturating_add(HELD_TOLERANCE_MS) < min_proposed_ms;
        self.time_guard.lagging_block_count =
            if is_lagging { lagging_block_count.saturating_add(is_new.into()) } else { 0 };
    }

    /// Must follow each new head. `is_live` tells whether the node has seen that block's proposal.
    pub fn observe_chain_time(&mut self, is_live: bool) {
        // The next timestamp is up to a block interval in the future, which can exceed every margin.
        let chain_time_ms = self.chain.head.timestamp_ms();
        let TimeGuard { origin_ms, observed_seconds, is_measured, .. } = self.time_guard;
        let step_ms = self.compute_origin_ms(chain_time_ms) - origin_ms;
        if !is_measured || step_ms > MIN_CONFIRMED_STEP_MS.into() {
            // A loaded chain may lag by over `MAX_STEP_MS` if its blocks are long.
            self.accept_time(self.chain.head.get_next_timestamp_ms());
        }
        let time_ms = self.estimate_network_time_ms();
        let is_held = !self.is_within_step(self.time_guard.origin_ms, time_ms);
        self.time_guard.observed_seconds = self.timers.now().as_secs();
        let [chain_origin_ms, network_origin_ms] =
            [chain_time_ms, time_ms].map(|time_ms| self.compute_origin_ms(time_ms));
        self.count_lagging_blocks(is_live);
        // A fetched block may precede a halt that slow clocks hide. An observer sees no proposals.
        let is_current =
            (is_live || self.chain.validator_id().is_none()) && !self.is_halt_measured_by_peers();
        // No downtime precedes the first block, and none that blocks or running validators have covered.
        let height = self.chain.head.height();
        let may_follow_halt = !is_measured
            && height.0 > 1
            && height.count_blocks_since(self.time_guard.start_height) <= MAX_UNSAVED_BLOCK_COUNT
            && !self.has_honest_claim(|(_, is_measured)| is_measured);
        let guard = &mut self.time_guard;
        guard.live_block_count = guard.live_block_count.saturating_add(is_live.into());
        if !is_held {
            let elapsed_seconds = i128::from(guard.observed_seconds - observed_seconds);
            // The two clocks may drift apart by a millisecond each second.
            let max_origin_ms =
                if is_measured { guard.origin_ms + elapsed_seconds } else { i128::MAX };
            guard.origin_ms = network_origin_ms.clamp(guard.origin_ms, max_origin_ms);
            let slewed_ms = guard.held_origin_ms - elapsed_seconds * i128::from(SLEW_MS_PER_SECOND);
            let is_given_up = guard.lagging_block_count >= MAX_LAGGING_BLOCK_COUNT;
            let min_held_ms = if is_given_up { i128::MIN } else { slewed_ms };
            guard.held_origin_ms = network_origin_ms.clamp(min_held_ms, guard.held_origin_ms);
            // Clocks that are far behind the chain say nothing about a halt or a downtime.
            guard.is_measured |= is_current && chain_time_ms <= time_ms.saturating_add(MAX_STEP_MS);
            if guard.is_measured {
                guard.claims.clear();
                let delay = STEADY_CLOCK_DURATION * may_follow_halt.into();
                guard.provisional_until.get_or_insert(self.timers.now() + delay);
            }
        } else if guard.provisional_until > Some(self.timers.now()) {
            guard.is_measured = false;
        }
        guard.held_origin_ms = guard.held_origin_ms.max(chain_origin_ms);
        self.time_guard.min_proposed_ms = self.compute_held_time_ms();
        if !is_live {
            return;
        }
        self.confirm_steady_clock(time_ms);
        let lead_ms = chain_time_ms.wrapping_sub(time_ms) as i64;
        // The chain time stays held after a confirmed step below `MIN_CONFIRMED_STEP_MS`, but is right.
        if (is_held && lead_ms.unsigned_abs() > HELD_MARGIN_MS / 2 || lead_ms > MAX_STEP_MS as i64)
            && self.timers.has_passed(self.time_guard.next_report_at)
        {
            self.time_guard.next_report_at = self.timers.now() + REPORT_INTERVAL;
            self.outbox.report_event(Event::ChainTimeDiverged { lead_ms });
        }
    }
}
