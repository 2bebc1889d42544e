//! Keeps a wrong network time out of the blocks' timestamps, which can never decrease again.
//!
//! The monotonic clock shows how much time has really passed. While the network time is over
//! [`MAX_STEP_MS`] ahead of that, the chain time is *held*: each block has its lowest valid timestamp.
//! A halt of any length is no step, because both clocks advance during it.
//!
//! A new process cannot tell downtime from a wrong clock. It proposes no step before [`START_HOLD`]
//! has passed, but prevotes one, because a validator that has measured the halt may propose it.
//! Restarting the validators therefore confirms a step. Meanwhile it accepts no transactions, which
//! would be dated at the halt. See `journal/chain-time.md`.

use std::time::Duration;

use crate::{Event, context::Context};

/// The largest step that a proposer makes.
const MAX_STEP_MS: u64 = 60_000;
/// Voters accept this much more, so that a step near the limit costs no rounds.
const VOTER_MARGIN_MS: u64 = 10_000;
/// Counted from when a new process has caught up with a quorum.
const START_HOLD: Duration = Duration::from_secs(15);
/// Time after [`START_HOLD`] in which some proposer makes the step. If none does, the others have
/// measured that the clocks are wrong, and the held chain time is right.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many blocks without the step that it accepts, a validator concludes that over a third
/// of stake refuses the step. Each attempt then costs a round, so it makes few.
const MAX_UNSTEPPED_BLOCKS: u32 = 16;
const STEP_RETRY_INTERVAL_BLOCKS: u64 = 32;
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
enum Phase {
    #[default]
    CatchingUp,
    /// The network time is accepted at this time, whatever it is.
    Starting(Duration),
    Running,
}

#[derive(Default)]
pub(crate) struct TimeGuard {
    phase: Phase,
    /// The highest accepted time, as the Unix time at which the monotonic clock was zero. It never
    /// decreases, so that the correction of slow clocks is no step.
    origin_ms: i128,
    next_report_at: Duration,
    /// When a new process stops waiting for a step.
    step_deadline: Duration,
    /// Number of consecutive new blocks that lacked a step that this validator accepts.
    unstepped_count: u32,
}

impl Context {
    /// Returns by how much `time_ms` exceeds what the monotonic clock explains.
    fn compute_time_step_ms(&self, time_ms: u64) -> u64 {
        // The genesis has no time.
        if self.chain.head.height().0 == 0 {
            return 0;
        }
        let expected_ms = self.time_guard.origin_ms + self.timers.now().as_millis() as i128;
        u64::try_from(i128::from(time_ms) - expected_ms).unwrap_or(0)
    }

    fn accept_time(&mut self, time_ms: u64) {
        let origin_ms = i128::from(time_ms) - self.timers.now().as_millis() as i128;
        self.time_guard.origin_ms = self.time_guard.origin_ms.max(origin_ms);
    }

    /// Returns the network time, or `None` while the chain time is held.
    pub fn estimate_trusted_time_ms(&self) -> Option<u64> {
        let time_ms = self.estimate_network_time_ms();
        let is_refused = self.time_guard.unstepped_count >= MAX_UNSTEPPED_BLOCKS
            && !self.chain.height().0.is_multiple_of(STEP_RETRY_INTERVAL_BLOCKS);
        (!is_refused && self.compute_time_step_ms(time_ms) <= MAX_STEP_MS).then_some(time_ms)
    }

    /// Returns the highest timestamp of a new block that this validator prevotes. The lowest valid
    /// timestamp is accepted at any time, so no clock can halt the chain.
    pub fn compute_max_timestamp_ms(&self) -> u64 {
        let time_ms = self.estimate_network_time_ms();
        let is_trusted = !matches!(self.time_guard.phase, Phase::Running)
            || self.compute_time_step_ms(time_ms) <= MAX_STEP_MS + VOTER_MARGIN_MS;
        self.chain.head.get_next_timestamp_ms().max(if is_trusted { time_ms } else { 0 })
    }

    /// Returns whether this process is new, and expects the chain time to step to the network time.
    pub fn is_awaiting_time_step(&self) -> bool {
        let TimeGuard { phase, step_deadline, .. } = &self.time_guard;
        let head = &self.chain.head;
        (matches!(phase, Phase::CatchingUp) || self.timers.now() < *step_deadline)
            && head.height().0 > 0
            && self.estimate_network_time_ms() > head.get_next_timestamp_ms() + MAX_STEP_MS
    }

    /// Accepts the time of the head, which a quorum has approved.
    pub fn accept_head_time(&mut self) {
        self.accept_time(self.chain.head.get_next_timestamp_ms());
    }

    /// Must follow each new head. `is_live` tells whether the node has seen that block's proposal.
    pub fn observe_chain_time(&mut self, is_live: bool) {
        self.accept_head_time();
        let time_ms = self.estimate_network_time_ms();
        let is_held = self.compute_time_step_ms(time_ms) > MAX_STEP_MS;
        if !is_held {
            self.accept_time(time_ms);
            self.time_guard.phase = Phase::Running;
        }
        let lead_ms = self.chain.head.get_next_timestamp_ms().wrapping_sub(time_ms) as i64;
        let count = &mut self.time_guard.unstepped_count;
        let lacks_step = !is_held && lead_ms < -(MAX_STEP_MS as i64);
        *count = if lacks_step { count.saturating_add(is_live.into()) } else { 0 };
        if is_live
            && (is_held || lead_ms > MAX_STEP_MS as i64)
            && self.timers.has_passed(self.time_guard.next_report_at)
        {
            self.time_guard.next_report_at = self.timers.now() + REPORT_INTERVAL;
            self.outbox.report_event(Event::ChainTimeDiverged { lead_ms });
        }
    }

    /// Ends the hold of a new process.
    pub fn poll_time_guard(&mut self, is_caught_up: bool) {
        match self.time_guard.phase {
            Phase::CatchingUp if is_caught_up => {
                self.time_guard.phase = Phase::Starting(self.timers.now() + START_HOLD);
                self.time_guard.step_deadline = self.timers.now() + START_HOLD + STEP_TIMEOUT;
            }
            Phase::Starting(deadline) if self.timers.has_passed(deadline) => {
                self.accept_time(self.estimate_network_time_ms());
                self.time_guard.phase = Phase::Running;
            }
            _ => {}
        }
    }
}
