//! Locking, round change and restart at one height, with the production [`Voter`].
//!
//! Three honest validators and a faulty one have equal stake. The faulty one casts every vote, so
//! two honest votes make a certificate. It also proposes anything in any round and delivers any
//! certificate to any validator at any time, or never.

use std::collections::BTreeSet;

use basalt_protocol::Voter;
use basalt_types::{Hash, Round, VoteKind};
use stateright::{Checker, Model, Property};

const HONEST_COUNT: usize = 3;
const ROUND_COUNT: u32 = 3;
const BLOCKS: [Hash; 2] = [Hash([1; 32]), Hash([2; 32])];

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
struct Validator {
    voter: Voter,
    logged_voter: Voter,
    votes: BTreeSet<(Round, VoteKind)>,
}

/// Sorted, because the validators are interchangeable.
type State = [Validator; HONEST_COUNT];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Prevote(Hash, Option<Round>),
    Precommit(Hash),
    /// Any validator may time out at any time, so a timeout certificate is always obtainable.
    EnterRound(Round),
    Restart,
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Production,
    PrecommitsNotLogged,
    LocksNotReported,
}

fn count_votes(state: &State, round: Round, kind: VoteKind) -> usize {
    state.iter().filter(|validator| validator.votes.contains(&(round, kind))).count()
}

fn has_certificate(state: &State, round: Round, kind: VoteKind) -> bool {
    count_votes(state, round, kind) >= 2
}

fn is_finalized(state: &State, block: Hash) -> bool {
    (0..ROUND_COUNT).any(|round| has_certificate(state, Round(round), VoteKind::Precommit(block)))
}

/// Runs one further round with an honest proposer, timely messages and a silent faulty validator.
fn finalizes_in_a_synchronous_round(variant: &Variant, state: &State) -> bool {
    let locks = state.iter().filter_map(|validator| validator.voter.lock());
    let highest_lock = locks.max().filter(|_| *variant != Variant::LocksNotReported);
    let (prevoted_round, block) = highest_lock.unzip();
    let block = block.unwrap_or(BLOCKS[0]);
    state.iter().map(|validator| validator.voter).all(|mut voter| {
        voter.enter_round(Round(ROUND_COUNT));
        voter.cast_prevote(block, prevoted_round).is_some() && voter.cast_precommit(block).is_some()
    })
}

impl Model for Variant {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, validator) in state.iter().enumerate() {
            let round = validator.voter.round();
            let mut steps = vec![Step::Restart];
            steps.extend((round.0 + 1..ROUND_COUNT).map(|later| Step::EnterRound(Round(later))));
            for block in BLOCKS {
                steps.push(Step::Prevote(block, None));
                for earlier in (0..=round.0).map(Round) {
                    if has_certificate(state, earlier, VoteKind::Prevote(block)) {
                        steps.push(if earlier == round {
                            Step::Precommit(block)
                        } else {
                            Step::Prevote(block, Some(earlier))
                        });
                    }
                }
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut state = state.clone();
        let validator = &mut state[index];
        let mut vote = None;
        match step {
            Step::Prevote(block, prevoted_round) => {
                vote = validator.voter.cast_prevote(block, prevoted_round)
            }
            Step::Precommit(block) => vote = validator.voter.cast_precommit(block),
            Step::EnterRound(round) => _ = validator.voter.enter_round(round),
            Step::Restart => validator.voter = validator.logged_voter,
        }
        if let Some(kind) = vote {
            if *self != Variant::PrecommitsNotLogged || matches!(kind, VoteKind::Prevote(_)) {
                validator.logged_voter = validator.voter;
            }
            validator.votes.insert((validator.voter.round(), kind));
        }
        state.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("agreement", |_, state| {
                !BLOCKS.iter().all(|&block| is_finalized(state, block))
            }),
            Property::always("no equivocation", |_, state: &State| {
                state.iter().all(|Validator { votes, .. }| {
                    let slots = votes
                        .iter()
                        .map(|(round, kind)| (round, matches!(kind, VoteKind::Prevote(_))));
                    slots.collect::<BTreeSet<_>>().len() == votes.len()
                })
            }),
            Property::always("progress", finalizes_in_a_synchronous_round),
            Property::sometimes("a block overrides a lock", |_, state| {
                count_votes(state, Round(0), VoteKind::Precommit(BLOCKS[0])) == 1
                    && is_finalized(state, BLOCKS[1])
            }),
        ]
    }
}

fn find_violation(variant: Variant, property: &'static str) -> bool {
    let condition = stateright::HasDiscoveries::AnyOf([property].into());
    variant.checker().finish_when(condition).spawn_bfs().join().discovery(property).is_some()
}

#[test]
fn keeps_agreement_and_progress_in_every_reachable_state() {
    let checker = Variant::Production.checker().threads(4).spawn_dfs().join();
    println!("unique_state_count {}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn loses_agreement_if_precommits_are_not_logged() {
    assert!(find_violation(Variant::PrecommitsNotLogged, "agreement"));
}

#[test]
fn loses_progress_if_locks_are_not_reported() {
    assert!(find_violation(Variant::LocksNotReported, "progress"));
}
