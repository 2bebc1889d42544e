//! Restart with an empty disk, over several heights.
//!
//! Three honest validators and a faulty one have equal stake. The faulty one votes at every height
//! and reports head 0. Two honest validators may lose their disks at any time, and each reply to a
//! head query is sampled at a separate moment.

use basalt_protocol::NON_VOTING_BLOCK_COUNT;
use stateright::{Checker, Model, Property};

const HONEST_COUNT: usize = 3;
const MAX_HEIGHT: u64 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    head: u64,
    /// Highest height voted by the running process.
    logged_height: u64,
    /// Bit `h` is set if any process of this validator voted at height `h`.
    voted_heights: u8,
    /// The replies so far, while the validator is rejoining.
    replies: Option<[Option<u64>; HONEST_COUNT]>,
    has_lost_disk: bool,
    has_voted_twice: bool,
}

type State = [Validator; HONEST_COUNT];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Vote,
    LearnBlock,
    LoseDisk,
    ReceiveReply(usize),
    Rejoin,
}

struct Rejoining {
    non_voting_block_count: u64,
}

impl Model for Rejoining {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        for index in 0..HONEST_COUNT {
            let steps = [Step::Vote, Step::LearnBlock, Step::LoseDisk, Step::Rejoin].into_iter();
            actions.extend(
                steps.chain((0..HONEST_COUNT).map(Step::ReceiveReply)).map(|step| (index, step)),
            );
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = *state;
        let validator = &mut next[index];
        let height = validator.head + 1;
        let has_voted = |validator: &Validator| validator.voted_heights >> height & 1 == 1;
        match step {
            Step::Vote
                if validator.replies.is_none()
                    && validator.logged_height < height
                    && height <= MAX_HEIGHT =>
            {
                validator.has_voted_twice |= has_voted(validator);
                validator.voted_heights |= 1 << height;
                validator.logged_height = height;
            }
            Step::LearnBlock if state.iter().filter(|other| has_voted(other)).count() >= 2 => {
                validator.head = height
            }
            Step::LoseDisk if index < 2 && !validator.has_lost_disk => {
                let replies = Some(Default::default());
                *validator = Validator {
                    head: 0,
                    logged_height: 0,
                    replies,
                    has_lost_disk: true,
                    ..*validator
                };
            }
            Step::ReceiveReply(peer) if state[peer].replies.is_none() => {
                validator.replies.as_mut()?[peer].get_or_insert(state[peer].head);
            }
            Step::Rejoin => {
                let heads: Vec<_> = validator.replies.take()?.into_iter().flatten().collect();
                if heads.len() < 2
                    || validator.head < heads.iter().max()? + self.non_voting_block_count
                {
                    return None;
                }
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("single vote", |_, state: &State| {
                state.iter().all(|validator| !validator.has_voted_twice)
            }),
            Property::sometimes("votes again", |_, state: &State| {
                state[0].has_lost_disk && state[0].logged_height > 0
            }),
        ]
    }
}

#[test]
fn never_votes_twice_at_a_height_after_losing_its_disk() {
    let checker = Rejoining { non_voting_block_count: NON_VOTING_BLOCK_COUNT }
        .checker()
        .threads(4)
        .spawn_dfs()
        .join();
    println!("unique_state_count {}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn votes_twice_if_it_abstains_for_one_block_less() {
    let checker = Rejoining { non_voting_block_count: NON_VOTING_BLOCK_COUNT - 1 }.checker();
    let checker = checker.finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    assert!(checker.discovery("single vote").is_some());
}
