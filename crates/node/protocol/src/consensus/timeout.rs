//! When a round's proposal is due, and when a validator votes to end the round.
//!
//! Timeouts grow without a limit, so that they exceed any delay. Faulty proposers must not cause that
//! growth, because they can make each of their rounds last as long as its timeout.
//!
//! | A step of 250 ms is added | To | Limit |
//! |---|---|---|
//! | In round 1, after each round with a proposal, and after every 4th round | The wait for the proposal | 2 steps |
//! | Twice for each late round, once one of those presumably had an honest proposer | That wait, and the wait for votes | None |
//! | In every 12th round from round 25 on, because only a few validators may see that a round is late | The same | None |
//!
//! A round is late if its proposal or a certificate of its block arrives after the timeout. A validator
//! also allows time for the round's writes, at the measured speed of its own disk.
//!
//! The next height starts with the steps of the late rounds, up to twice as many as the deciding round
//! needed, but at least half of them. If that round needed any, the late proposers carry over too.

use std::{collections::BTreeSet, time::Duration};

use basalt_kernel::Timers;
use basalt_types::{Round, ValidatorId, VoteKind};

use super::{Consensus, get_collectors, sign_vote, write_ahead::WriteAhead};
use crate::HeightMessage;
use crate::context::{Context, height_context::HeightContext};

/// Time from the moment a proposal is due until a round without one times out.
const PROPOSAL_TIMEOUT_MS: u32 = 400;
/// Additional time for a round that has a proposal.
const VOTING_TIMEOUT_MS: u32 = 900;
/// The unit by which timeouts grow.
const TIMEOUT_STEP_MS: u32 = 250;
/// Number of rounds after which timeouts grow even without a proposal.
const ROUNDS_PER_TIMEOUT_STEP: u32 = 4;
/// Limits the growth that faulty proposers can cause. Without carried steps, their rounds take at most 3 s.
const MAX_INITIAL_STEPS: u32 = 2;
/// This many proposers presumably include an honest one, even if they have under a third of stake.
const MIN_LATE_PROPOSER_COUNT: usize = 8;
const FIRST_UNLIMITED_ROUND: u32 = 24;
const ROUNDS_PER_UNLIMITED_STEP: u32 = 12;
/// The proposer's precommit of the parent, the parent block, the acknowledgement and the proposal.
const WRITES_BEFORE_PROPOSAL: u32 = 4;
/// Those, the prevote, the precommit, and a write that either waits for.
const WRITES_PER_ROUND: u32 = 7;
/// Time from the votes that skip a proposer to the start of its height. Their certificate then
/// arrives before the next proposer could use it.
const SKIP_LEAD_MS: u32 = 150;
/// Interval between repetitions of a timeout vote, before backoff.
const TIMEOUT_REPEAT_MS: u32 = 700;
/// While a peer claims that the height is final, this many timeout votes go to the collectors only.
/// Each validator that got one would answer, and so further delay a validator that is merely behind.
const MAX_LAGGING_ATTEMPTS: u32 = 3;
/// While a quorum does not answer, only one in this many timeout votes goes to all validators. The
/// queued votes of a region that returns would otherwise delay the next blocks.
const ISOLATED_BROADCAST_PERIOD: u32 = 32;

/// The rounds of one height whose proposal, prevotes or commit arrived after their timeout.
#[derive(Default)]
pub(crate) struct LateRounds {
    rounds: BTreeSet<Round>,
    /// Includes those of earlier heights, back to the latest one whose deciding round needed no step.
    proposers: BTreeSet<ValidatorId>,
    /// The steps that remain from earlier heights.
    carried_step_count: u32,
    /// Number of rounds added since `proposers` presumably include an honest validator.
    counted_round_count: u32,
}

impl LateRounds {
    fn insert(&mut self, chain: &HeightContext, round: Round) {
        if !self.rounds.insert(round) {
            return;
        }
        self.proposers.insert(chain.head.duties().get_proposer(round));
        let validators = chain.head.validators();
        let stake = validators.sum_stake(self.proposers.iter().copied());
        let has_honest_proposer = stake > validators.total_stake() - validators.quorum_stake()
            || self.proposers.len() >= MIN_LATE_PROPOSER_COUNT;
        self.counted_round_count += u32::from(has_honest_proposer);
    }

    fn count_steps(&self) -> u32 {
        self.carried_step_count + (2 * self.counted_round_count).saturating_sub(1)
    }

    /// Returns the number of steps of `round` that have no limit.
    pub(super) fn count_unlimited_steps(&self, round: Round) -> u32 {
        self.count_steps()
            + round.0.saturating_sub(FIRST_UNLIMITED_ROUND).div_ceil(ROUNDS_PER_UNLIMITED_STEP)
    }
}

impl Consensus {
    /// Records that the proposal, the prevotes or the commit of `round` has just arrived.
    pub(super) fn record_arrival(&mut self, chain: &HeightContext, round: Round) {
        if round < self.round() || (round == self.round() && self.count_timeout_votes() > 0) {
            self.late_rounds.insert(chain, round);
        }
    }

    /// Returns what the next height starts with. Must be called when the current one is decided.
    pub fn carry_late_rounds(&mut self, context: &Context) -> LateRounds {
        let (step_count, needed_count) =
            (self.late_rounds.count_steps(), self.count_needed_steps(context));
        let proposers = std::mem::take(&mut self.late_rounds.proposers);
        LateRounds {
            carried_step_count: needed_count.saturating_mul(2).clamp(step_count / 2, step_count),
            proposers: if needed_count > 0 { proposers } else { BTreeSet::new() },
            ..LateRounds::default()
        }
    }

    /// Returns the fewest steps with which the current round would not have timed out by now, or 0
    /// if it has no proposal. A late deciding round needed more than it had.
    fn count_needed_steps(&self, context: &Context) -> u32 {
        let deciding_round = self.commit_certificate.as_ref().map(|commit| commit.vote.round);
        if deciding_round.is_some_and(|round| self.late_rounds.rounds.contains(&round)) {
            return u32::MAX;
        }
        let Some(received_at) = self.proposal_received_at.filter(|_| self.has_proposal()) else {
            return 0;
        };
        let (timers, due_at) = (&context.timers, self.get_proposal_deadline(context));
        let count_steps = |time: Duration, timeout_ms, step_ms| {
            let excess = time.saturating_sub(due_at + timers.scale_ms(timeout_ms));
            excess.div_duration_f64(timers.scale_ms(step_ms)).ceil() as u32
        };
        let round_timeout_ms = PROPOSAL_TIMEOUT_MS + VOTING_TIMEOUT_MS;
        count_steps(received_at, PROPOSAL_TIMEOUT_MS, TIMEOUT_STEP_MS).max(count_steps(
            timers.now(),
            round_timeout_ms,
            2 * TIMEOUT_STEP_MS,
        ))
    }

    fn count_initial_steps(&self) -> u32 {
        let proposal_count = self.proposed_rounds.range(..self.round()).count() as u32;
        let step_count = 1 + proposal_count + self.round().0 / ROUNDS_PER_TIMEOUT_STEP;
        step_count.min(self.round().0).min(MAX_INITIAL_STEPS)
    }

    /// Returns by how much the wait for a proposal in this round exceeds `PROPOSAL_TIMEOUT_MS`.
    pub(super) fn get_timeout_growth_ms(&self) -> u32 {
        (self.count_initial_steps() + self.round_state.unlimited_step_count) * TIMEOUT_STEP_MS
    }

    /// Returns until when the round's proposer waits for the locks of the slowest validators. The
    /// first rounds do not wait, because most locks arrive with the timeout votes.
    pub(super) fn get_lock_deadline(&self, timers: &Timers) -> Duration {
        let max_step_count = 1 + self.round_state.unlimited_step_count;
        let step_count = max_step_count.min(self.round().0 / ROUNDS_PER_TIMEOUT_STEP);
        self.round_state.entered_at + timers.scale_ms(step_count * TIMEOUT_STEP_MS)
    }

    /// Returns when the round's proposer stops waiting for locks and for certified chunks.
    pub(super) fn get_proposal_deadline(&self, context: &Context) -> Duration {
        self.get_lock_deadline(&context.timers).max(context.chain.get_endorsement_deadline())
    }

    /// Votes to end every round before `expected_round`, shortly before the height starts. These votes
    /// are not repeated, because other validators may find the same proposers available.
    pub fn skip_rounds(&mut self, context: &mut Context, expected_round: Round) {
        let first_round = self.first_unskipped_round.max(self.round());
        let vote_time =
            context.chain.height_start.saturating_sub(context.timers.scale_ms(SKIP_LEAD_MS));
        if first_round >= expected_round
            || self.round_state.proposal.is_some()
            || context.timers.poll_deadline(vote_time).is_pending()
        {
            return;
        }
        self.first_unskipped_round = expected_round;
        self.send_lock(context, expected_round);
        // A certificate of the last round makes those of the others unnecessary.
        for round in (first_round.0..expected_round.0).rev().map(Round) {
            let signed = sign_vote(&context.chain, round, VoteKind::Timeout);
            let collectors = get_collectors(&context.chain, signed.vote);
            context.send_at_height(collectors, HeightMessage::Vote(signed));
        }
    }

    pub(super) fn poll_timeout(
        &mut self,
        context: &mut Context,
        write_ahead: &mut WriteAhead,
        has_proposal: bool,
        is_behind: bool,
    ) {
        let voting_ms = VOTING_TIMEOUT_MS + self.round_state.unlimited_step_count * TIMEOUT_STEP_MS;
        let timeout_ms = PROPOSAL_TIMEOUT_MS
            + self.get_timeout_growth_ms()
            + if has_proposal { voting_ms } else { 0 };
        let deadline = self.get_proposal_deadline(context) + context.timers.scale_ms(timeout_ms);
        if context.timers.poll_deadline(deadline).is_pending() {
            return;
        }
        // The proposal and each vote wait for a write, and other disks may be as slow as this one.
        let write_count = if has_proposal { WRITES_PER_ROUND } else { WRITES_BEFORE_PROPOSAL };
        let write_time = write_ahead.get_write_time() + write_ahead.get_write_margin();
        let disk_deadline = deadline + write_count * write_time;
        if context.timers.poll_deadline(disk_deadline).is_pending() {
            // Only another write shows whether the disk has recovered.
            if write_ahead.poll_outdated_write_time(&mut context.timers) {
                self.store_record(&context.chain, write_ahead);
            }
            return;
        }
        if let Some(attempt_index) =
            self.round_state.timeout_retry.poll(&mut context.timers, 0, TIMEOUT_REPEAT_MS)
        {
            self.send_lock(context, self.round().next());
            let signed = sign_vote(&context.chain, self.round(), VoteKind::Timeout);
            let connected_count = &mut self.round_state.connected_timeout_count;
            *connected_count =
                if context.is_quorum_unanswered() { 0 } else { *connected_count + 1 };
            let is_broadcast = match *connected_count {
                0 => (attempt_index + 1).is_multiple_of(ISOLATED_BROADCAST_PERIOD),
                count => count > if is_behind { MAX_LAGGING_ATTEMPTS } else { 1 },
            };
            let recipients = if is_broadcast {
                context.chain.head.validators().iter_validators().collect()
            } else {
                get_collectors(&context.chain, signed.vote)
            };
            context.send_at_height(recipients, HeightMessage::Vote(signed));
        }
    }
}
