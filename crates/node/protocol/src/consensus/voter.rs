//! The voting and locking rules of one height, delegated to Malachite's state machine.

use basalt_types::{Hash, Round, VoteKind};
use borsh::{BorshDeserialize, BorshSerialize};
use malachite_machine::state::{RoundValue, State, Step as MachineStep};
use malachite_machine::{input::Input, output::Output, state_machine::Info};
use malachite_types::{NilOrVal, Round as MachineRound, VoteType};

use super::malachite::{Proposal, Unit, Value};

/// The last thing that the voter did in its round.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
enum Step {
    #[default]
    Entered,
    Proposed,
    Prevoted,
    Precommitted,
}

/// Decides what one validator may sign at one height. It must be on disk before a proposal or
/// vote that it permitted is sent.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Voter {
    round: Round,
    step: Step,
    lock: Option<(Round, Hash)>,
}

impl Voter {
    /// The current round.
    pub fn round(&self) -> Round {
        self.round
    }

    /// The round and block of the latest precommit.
    pub fn lock(&self) -> Option<(Round, Hash)> {
        self.lock
    }

    /// Moves to `round` if it is later than the current one, and returns whether it was.
    pub fn enter_round(&mut self, round: Round) -> bool {
        let is_later = round > self.round;
        if is_later {
            (self.round, self.step) = (round, Step::Entered);
        }
        is_later
    }

    /// Returns whether nothing has been signed in this round.
    pub fn can_propose(&self) -> bool {
        self.step == Step::Entered
    }

    /// Forgoes the proposal, prevote and precommit of this round. The lock stays.
    pub fn abstain_from_round(&mut self) {
        self.step = Step::Precommitted;
    }

    /// Records a proposal in this round.
    pub fn record_proposal(&mut self) {
        self.step = self.step.max(Step::Proposed);
    }

    /// Returns the prevote for this round's proposal, if one is permitted. `prevoted_round` is an
    /// earlier round with a verified prevote certificate for the same block.
    pub fn cast_prevote(
        &mut self,
        block_hash: Hash,
        prevoted_round: Option<Round>,
    ) -> Option<VoteKind> {
        let proposal = self.build_proposal(block_hash, prevoted_round);
        self.apply_input(match prevoted_round {
            Some(_) => Input::ProposalAndPolkaPrevious(proposal),
            None => Input::Proposal(proposal),
        })
    }

    /// Returns the precommit for a valid block with a prevote certificate of this round, if one is
    /// permitted, and locks that block.
    pub fn cast_precommit(&mut self, block_hash: Hash) -> Option<VoteKind> {
        // A voter that missed the proposal forgoes its prevote.
        self.apply_input(Input::TimeoutPropose);
        self.apply_input(Input::ProposalAndPolkaCurrent(self.build_proposal(block_hash, None)))
    }

    /// Returns whether a vote of `kind` in `round` could have been cast by now.
    pub(crate) fn covers_vote(&self, round: Round, kind: VoteKind) -> bool {
        let step = match kind {
            VoteKind::Prevote(_) => Step::Prevoted,
            VoteKind::Precommit(_) => Step::Precommitted,
            VoteKind::Timeout => return true,
        };
        (round, step) <= (self.round, self.step)
    }

    fn build_proposal(&self, block_hash: Hash, prevoted_round: Option<Round>) -> Proposal {
        Proposal {
            round: MachineRound::new(self.round.0),
            value: Value(block_hash),
            prevoted_round: prevoted_round
                .map_or(MachineRound::Nil, |round| MachineRound::new(round.0)),
        }
    }

    fn apply_input(&mut self, input: Input<Unit>) -> Option<VoteKind> {
        let round = MachineRound::new(self.round.0);
        let mut state = State::<Unit>::new(Unit, round).with_step(match self.step {
            Step::Entered | Step::Proposed => MachineStep::Propose,
            Step::Prevoted => MachineStep::Prevote,
            Step::Precommitted => MachineStep::Precommit,
        });
        state.locked =
            self.lock.map(|(round, hash)| RoundValue::new(Value(hash), MachineRound::new(round.0)));
        let transition = state.apply(&Unit, &Info::new_proposer(round, &Unit), input);
        let Some(Output::Vote(vote)) = transition.output else { return None };

        let locked = transition.next_state.locked;
        self.lock = locked.and_then(|locked| Some((Round(locked.round.as_u32()?), locked.value.0)));
        let build_kind: fn(Hash) -> VoteKind;
        (self.step, build_kind) = match vote.vote_type {
            VoteType::Prevote => (Step::Prevoted, VoteKind::Prevote as _),
            VoteType::Precommit => (Step::Precommitted, VoteKind::Precommit as _),
        };
        match vote.value {
            NilOrVal::Val(block_hash) => Some(build_kind(block_hash)),
            NilOrVal::Nil => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Hash = Hash([1; 32]);
    const SECOND: Hash = Hash([2; 32]);

    fn build_locked_voter() -> Voter {
        let mut voter = Voter::default();
        voter.enter_round(Round(1));
        assert_eq!(voter.cast_precommit(FIRST), Some(VoteKind::Precommit(FIRST)));
        voter.enter_round(Round(3));
        voter
    }

    #[test]
    fn casts_each_vote_once_per_round() {
        let mut voter = Voter::default();
        assert_eq!(voter.cast_prevote(FIRST, None), Some(VoteKind::Prevote(FIRST)));
        assert_eq!(voter.cast_prevote(SECOND, None), None);
        assert_eq!(voter.cast_precommit(SECOND), Some(VoteKind::Precommit(SECOND)));
        assert_eq!(voter.cast_precommit(FIRST), None);
        assert!(!voter.enter_round(Round(0)));
        assert_eq!(voter.lock(), Some((Round(0), SECOND)));
    }

    #[test]
    fn prevotes_against_its_lock_only_with_later_prevotes() {
        assert_eq!(build_locked_voter().cast_prevote(SECOND, None), None);
        assert_eq!(build_locked_voter().cast_prevote(SECOND, Some(Round(0))), None);
        assert_eq!(build_locked_voter().cast_prevote(SECOND, Some(Round(3))), None);
        assert_eq!(
            build_locked_voter().cast_prevote(SECOND, Some(Round(2))),
            Some(VoteKind::Prevote(SECOND))
        );
        assert_eq!(build_locked_voter().cast_prevote(FIRST, None), Some(VoteKind::Prevote(FIRST)));
    }
}
