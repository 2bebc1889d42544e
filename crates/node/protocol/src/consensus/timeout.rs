//! When a round's proposal is due, and when a validator votes to end the round.

use std::time::Duration;

use basalt_types::{Round, VoteKind};

use super::{Consensus, get_collectors, sign_vote};
use crate::HeightMessage;
use crate::context::{Context, timers::Timers};

/// Time from the moment a proposal is due until a round without one times out.
const PROPOSAL_TIMEOUT_MS: u32 = 400;
/// Additional time for a round that has a proposal.
const VOTING_TIMEOUT_MS: u32 = 900;
/// The unit by which timeouts grow.
const TIMEOUT_STEP_MS: u32 = 250;
/// Number of rounds after which timeouts grow even without a proposal.
const ROUNDS_PER_TIMEOUT_STEP: u32 = 4;
const MAX_TIMEOUT_STEPS: u32 = 6;
const WRITES_BEFORE_PROPOSAL: u32 = 1;
const WRITES_PER_ROUND: u32 = 4;
const MAX_WRITE_ALLOWANCE_MS: u32 = 1500;
/// Interval between repetitions of a timeout vote, before backoff.
const TIMEOUT_REPEAT_MS: u32 = 700;
/// While a peer claims that the height is final, this many timeout votes go to the collectors only.
/// Each validator that got one would answer, and so further delay a validator that is merely behind.
const MAX_LAGGING_ATTEMPTS: u32 = 3;

impl Consensus {
    /// Returns by how much the timeouts of this round exceed those of round 0.
    pub(super) fn get_timeout_growth_ms(&self) -> u32 {
        let proposal_count = self.proposed_rounds.range(..self.round()).count() as u32;
        let step_count = 1 + proposal_count + self.round().0 / ROUNDS_PER_TIMEOUT_STEP;
        step_count.min(self.round().0).min(MAX_TIMEOUT_STEPS) * TIMEOUT_STEP_MS
    }

    /// Returns until when the round's proposer waits for the locks of the slowest validators. The
    /// first rounds do not wait, because most locks arrive with the timeout votes.
    pub(super) fn get_lock_deadline(&self, timers: &Timers) -> Duration {
        let step_count = MAX_TIMEOUT_STEPS.min(self.round().0 / ROUNDS_PER_TIMEOUT_STEP);
        self.round_state.entered_at + timers.scale_ms(step_count * TIMEOUT_STEP_MS)
    }

    /// Returns when the round's proposer stops waiting for locks and for certified chunks.
    pub(super) fn get_proposal_deadline(&self, context: &Context) -> Duration {
        self.get_lock_deadline(&context.timers).max(context.chain.get_endorsement_deadline())
    }

    /// Votes to end every round before `expected_round`, once the height has started. These votes
    /// are not repeated, because other validators may find the same proposers available.
    pub fn skip_rounds(&mut self, context: &mut Context, expected_round: Round) {
        let first_round = self.first_unskipped_round.max(self.round());
        if first_round >= expected_round
            || self.round_state.proposal.is_some()
            || context.timers.poll_deadline(context.chain.height_start).is_pending()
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
        has_proposal: bool,
        write_time: Duration,
        is_behind: bool,
    ) {
        let growth_ms = self.get_timeout_growth_ms();
        let voting_ms = if has_proposal { VOTING_TIMEOUT_MS + growth_ms } else { 0 };
        let timeout_ms = PROPOSAL_TIMEOUT_MS + growth_ms + voting_ms;
        // The proposal and each vote wait for a write, and other disks may be as slow as this one.
        let write_count = if has_proposal { WRITES_PER_ROUND } else { WRITES_BEFORE_PROPOSAL };
        let disk_time =
            write_count * write_time.min(context.timers.scale_ms(MAX_WRITE_ALLOWANCE_MS));
        let start = self.get_proposal_deadline(context) + disk_time;
        if context.timers.poll_delay(start, timeout_ms).is_ready()
            && let Some(attempt_index) =
                self.round_state.timeout_retry.poll(&mut context.timers, 0, TIMEOUT_REPEAT_MS)
        {
            self.send_lock(context, self.round().next());
            let signed = sign_vote(&context.chain, self.round(), VoteKind::Timeout);
            let recipients =
                if attempt_index == 0 || (is_behind && attempt_index < MAX_LAGGING_ATTEMPTS) {
                    get_collectors(&context.chain, signed.vote)
                } else {
                    context.chain.head.validators().iter_validators().collect()
                };
            context.send_at_height(recipients, HeightMessage::Vote(signed));
        }
    }
}
