//! A query of all validators for their heads.
//!
//! Suppose that voting validators with more than two-thirds of stake each report a height of at
//! most `h`. Any commit shares an honest validator with them, which had finalized the parent of
//! that commit's block. So no block above `h + 1` was final when the query started, and no honest
//! validator had voted above `h + 2`. Faulty replies can raise `h`, but never lower it.
//!
//! That honest validator had also precommitted the block. If each report adds one for such a precommit,
//! the quorum's bound therefore covers every final block, and is usually the head.
//!
//! The quorum must be one of the set that signs `h + 2`. A query therefore belongs to the latest known
//! set, raises `h` to two below that set's first height, and starts again when a later set becomes
//! known. Its result holds once the head has reached `h`, which shows that no other set signs `h + 2`.
//! It also raises `h` to the height of the latest restart, up to which nothing new is signed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_kernel::Retry;
use basalt_types::{Height, ValidatorId, ValidatorSet};
use rand::RngExt;

use super::broadcast::{sample_recipients, send_first_copy};
use crate::context::height_context::HeightContext;
use crate::{HeadReply, Message, VotingState, context::Context};

const RESEND_TIMEOUT_MS: u32 = 500;

/// Total stake by reported height.
#[derive(Default)]
struct HeightStakes(BTreeMap<Height, u64>);

impl HeightStakes {
    fn add_stake(&mut self, height: Height, stake: u64) {
        let height_stake = self.0.entry(height).or_default();
        *height_stake = height_stake.strict_add(stake);
    }

    /// Returns the lowest height that bounds the reports of a quorum.
    fn find_quorum_height(
        &self,
        chain: &HeightContext,
        validators: &ValidatorSet,
    ) -> Option<Height> {
        if chain.get_latest_validators().epoch() != validators.epoch() {
            return None;
        }
        let min_height =
            validators.first_height().saturating_sub(2).max(chain.spec.get_restart_height());
        let mut stake = 0_u64;
        self.0.iter().find_map(|(&height, &height_stake)| {
            stake = stake.strict_add(height_stake);
            (stake >= validators.quorum_stake()).then_some(height.max(min_height))
        })
    }
}

pub(super) struct Probe {
    validators: Arc<ValidatorSet>,
    nonce: u64,
    pub started_at: Duration,
    retry: Retry,
    /// The best voting state that each validator has reported.
    voting_states: BTreeMap<ValidatorId, VotingState>,
    voting: HeightStakes,
    voting_or_resumable: HeightStakes,
    /// The highest height that each voting validator has finalized or precommitted.
    precommitted: HeightStakes,
    /// Stake that was not voting when it first replied.
    recovering_stake: u64,
    /// Number of validators whose first reply showed no block and no allowed observer.
    new_validator_count: usize,
}

impl Probe {
    pub fn new(context: &mut Context) -> Self {
        Self {
            validators: context.chain.get_latest_validators(),
            nonce: context.rng.random(),
            started_at: context.timers.now(),
            retry: Retry::default(),
            voting_states: BTreeMap::new(),
            voting: HeightStakes::default(),
            voting_or_resumable: HeightStakes::default(),
            precommitted: HeightStakes::default(),
            recovering_stake: 0,
            new_validator_count: 0,
        }
    }

    /// Returns whether the reply is fresh and the first with its voting state from `from`.
    pub fn handle_reply(&mut self, from: ValidatorId, reply: &HeadReply) -> bool {
        let previous = self.voting_states.get(&from).copied();
        if reply.nonce != self.nonce
            || previous >= Some(reply.voting_state)
            || !self.validators.config().is_member(from)
        {
            return false;
        }
        self.voting_states.insert(from, reply.voting_state);
        let stake = self.validators.get_validator(from).stake;
        for (minimum, stakes) in [
            (VotingState::Voting, &mut self.voting),
            (VotingState::Resumable, &mut self.voting_or_resumable),
        ] {
            if previous < Some(minimum) && reply.voting_state >= minimum {
                stakes.add_stake(reply.height, stake);
            }
        }
        if reply.voting_state == VotingState::Voting {
            let height = reply.height.saturating_add(reply.has_precommit.into());
            self.precommitted.add_stake(height, stake);
        }
        if previous.is_none() && reply.voting_state != VotingState::Voting {
            self.recovering_stake = self.recovering_stake.strict_add(stake);
        }
        if previous.is_none() && reply.height == Height(0) && !reply.allows_observers {
            self.new_validator_count += 1;
        }
        true
    }

    /// Returns whether no node, whether validator or observer, can hold a block from before the query.
    pub fn excludes_earlier_blocks(&self) -> bool {
        self.new_validator_count == self.validators.validator_count()
    }

    /// Returns whether the first replies show that no quorum can have been voting.
    pub fn is_halt_proven(&self) -> bool {
        self.validators.total_stake().strict_sub(self.recovering_stake)
            < self.validators.quorum_stake()
    }

    /// Returns the bound `h` of the module documentation. It can only fall with further replies.
    pub fn find_voting_height(&self, chain: &HeightContext) -> Option<Height> {
        self.voting.find_quorum_height(chain, &self.validators)
    }

    /// Returns a height at or above every block that was final when the query started. It holds once
    /// the head has reached it.
    pub fn find_final_height(&self, chain: &HeightContext) -> Option<Height> {
        let height = self.precommitted.find_quorum_height(chain, &self.validators)?;
        // The quorum says nothing about the blocks of earlier sets.
        Some(height.max(self.validators.first_height().saturating_sub(1)))
    }

    /// Like [`Self::find_voting_height`], but also trusts the logs of recovering validators.
    pub fn find_resumable_height(&self, chain: &HeightContext) -> Option<Height> {
        self.voting_or_resumable.find_quorum_height(chain, &self.validators)
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.poll_with_timeout(context, RESEND_TIMEOUT_MS);
    }

    /// Like [`Self::poll`], but repeats a query no later than with blocks of 1 s.
    pub fn poll_for_client(&mut self, context: &mut Context) {
        let interval_ms = context.timers.scale_ms(1000).as_millis().max(1000) as u32;
        self.poll_with_timeout(context, RESEND_TIMEOUT_MS * 1000 / interval_ms);
    }

    fn poll_with_timeout(&mut self, context: &mut Context, timeout_ms: u32) {
        if context.chain.get_latest_validators().epoch() != self.validators.epoch() {
            *self = Self::new(context);
        }
        let Some(attempt_index) = self.retry.poll(&mut context.timers, 0, timeout_ms) else {
            return;
        };
        let query = Message::HeadQuery { nonce: self.nonce };
        let validators = self.validators.iter_validators();
        if attempt_index == 0 {
            let recipients = validators.collect();
            return send_first_copy(context, recipients, query);
        }
        let (mut replied, mut silent): (Vec<_>, Vec<_>) = validators
            .filter(|id| self.voting_states.get(id) != Some(&VotingState::Voting))
            .partition(|id| self.voting_states.contains_key(id));
        // Voting validators send no queries, so the samples grow with their number.
        let states = self.voting_states.values();
        let extra_count = 3 * states.filter(|&&state| state == VotingState::Voting).count();
        if sample_recipients(context, &mut silent, extra_count)
            | sample_recipients(context, &mut replied, extra_count)
        {
            // Some validators have not been asked again, so the timeout does not grow.
            self.retry.attempt_count = 1;
        }
        context.send(silent.into_iter().chain(replied), query);
    }
}
