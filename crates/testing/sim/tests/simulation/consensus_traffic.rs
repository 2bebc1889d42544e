//! Consensus sends spare messages only while they are needed.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use basalt_protocol::{HeightMessage, Message, RelayRole};
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, Round, VoteKind};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 64;
const BLOCK_COUNT: u32 = 10;

fn start_network() -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 5)?;
    Ok(simulation)
}

/// Returns the mean number of messages of each of `kinds` per validator and block.
fn measure_messages<const N: usize>(
    simulation: &mut Simulation,
    kinds: [&str; N],
) -> Result<[f64; N], Violation> {
    simulation.take_traffic();
    finalize_blocks(simulation, BLOCK_COUNT)?;
    let traffic = simulation.take_traffic();
    Ok(kinds.map(|kind| {
        let entries = traffic.iter().filter(|((name, _), _)| *name == kind);
        let count: u64 = entries.map(|(_, traffic)| traffic.message_count).sum();
        count as f64 / f64::from(BLOCK_COUNT) / f64::from(VALIDATOR_COUNT)
    }))
}

/// Checks that the next blocks are final in round 0, at most `max_latency` after their starts.
fn check_latency(simulation: &mut Simulation, max_latency: Duration) -> TestResult {
    for _ in 0..BLOCK_COUNT {
        let height = simulation.head().height();
        simulation
            .run_until(SECOND, |state| state.get_status(PeerId(0)).unwrap().height == height)?;
        let start = simulation.get_height_start(PeerId(0)).unwrap();
        let record = &finalize_blocks(simulation, 1)?[0];
        assert_eq!(record.finalized.commit.round, Round(0));
        assert!(record.finalized_at - start < max_latency, "{:?}", record.finalized_at - start);
    }
    Ok(())
}

#[test]
fn healthy_validator_gets_one_proposal_and_sends_few_pings() -> TestResult {
    let kinds = ["proposal", "certificate", "acknowledgement", "ping"];
    let counts = measure_messages(&mut start_network()?, kinds)?;
    // Of the two certificates, only the commit has a spare copy, unless voting is slow.
    // Each of the three other regions gets 2.5 probes a second, and the watchers send up to 32 pings.
    let limits = [1.2, 3.8, 1.1, 3.0 + 7.5 + 0.5];
    assert!(counts.iter().zip(limits).all(|(&count, limit)| count < limit), "{counts:?}");
    Ok(())
}

#[test]
fn only_proposers_collectors_and_relays_have_central_duties() -> TestResult {
    let mut simulation = start_network()?;
    for _ in 0..BLOCK_COUNT {
        finalize_blocks(&mut simulation, 1)?;
        // All validators then have the block, and the next height has no proposal yet.
        simulation.run_for(SECOND / 4)?;
        let head = simulation.head();
        let mut expected = BTreeSet::from_iter(head.duties().get_collectors(Round(0)));
        for duties in [head.duties(), head.following_duties()] {
            expected.extend((0..4).map(|round| duties.get_proposer(Round(round))));
        }
        let validators = head.validators().iter_validators();
        let actual = validators.filter(|&id| simulation.has_central_duty(id.into()));
        assert_eq!(BTreeSet::from_iter(actual), expected);
    }
    Ok(())
}

#[test]
fn backup_relays_replace_silent_primaries_before_the_proposer_repeats() -> TestResult {
    let mut simulation = start_network()?;
    simulation.set_interceptor(build_filter(|_, _, message| match message {
        Message::AtHeight(
            _,
            HeightMessage::Proposal { relay_role: Some(RelayRole::Primary), .. },
        ) => None,
        _ => Some(Duration::ZERO),
    }));
    // The proposer's repetition names only primaries, and voters ask for a proposal after 780 ms.
    check_latency(&mut simulation, SECOND * 3 / 4)
}

#[test]
fn proposer_covers_collectors_that_answer_pings_and_withhold_prevotes() -> TestResult {
    let mut simulation = start_network()?;
    let mut proposers = BTreeMap::new();
    simulation.set_interceptor(build_filter(move |from, _, message| match message {
        Message::AtHeight(height, HeightMessage::Proposal { .. }) => {
            proposers.entry(*height).or_insert(from);
            Some(Duration::ZERO)
        }
        Message::AtHeight(height, HeightMessage::Certificate(certificate))
            if matches!(certificate.vote.kind, VoteKind::Prevote(_)) =>
        {
            (proposers.get(height) == Some(&from)).then_some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    check_latency(&mut simulation, SECOND)
}

#[test]
fn last_collector_covers_all_others_that_withhold_certificates() -> TestResult {
    let mut simulation = start_network()?;
    for _ in 0..BLOCK_COUNT {
        let duties = simulation.head().following_duties().clone();
        let honest_collector = PeerId::from(*duties.get_collectors(Round(0)).last().unwrap());
        let height = duties.height();
        simulation.set_interceptor(build_filter(move |from, _, message| match message {
            Message::AtHeight(_, HeightMessage::Certificate(certificate))
                if certificate.vote.height == height && from != honest_collector =>
            {
                None
            }
            _ => Some(Duration::ZERO),
        }));
        let record = &finalize_blocks(&mut simulation, 3)?[1];
        assert_eq!((record.head.height(), record.finalized.commit.round), (height, Round(0)));
    }
    Ok(())
}

#[test]
fn skipped_round_repeats_no_acknowledgement() -> TestResult {
    let mut simulation = start_network()?;
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), (0..16).map(PeerId), 3600 * SECOND);
    finalize_blocks(&mut simulation, 5)?;
    let counts = Rc::new(RefCell::new(BTreeMap::<_, u32>::new()));
    let shared_counts = counts.clone();
    simulation.set_interceptor(build_filter(move |from, to, message| {
        if let Message::AtHeight(height, HeightMessage::Acknowledgement { .. }) = message {
            *shared_counts.borrow_mut().entry((*height, from, to)).or_default() += 1;
        }
        Some(Duration::ZERO)
    }));
    let first_index = simulation.blocks().len() + 1;
    simulation.run_until(100 * SECOND, |state| {
        state
            .blocks()
            .iter()
            .skip(first_index)
            .any(|record| record.finalized.commit.round > Round(0))
    })?;
    assert_eq!(counts.borrow().values().max(), Some(&1));
    Ok(())
}

#[test]
fn returning_validator_declines_to_propose_until_it_has_had_time_to_reconnect() -> TestResult {
    let mut simulation = start_network()?;
    simulation.inject_fault(ISOLATION, [PeerId(0)], 10 * SECOND);
    simulation.run_for(10 * SECOND)?;
    let height = simulation.head().height();
    simulation
        .run_until(10 * SECOND, |state| state.get_status(PeerId(0)).unwrap().height >= height)?;
    for expected in [false, true] {
        let replies = Rc::new(RefCell::new(Vec::new()));
        let shared_replies = replies.clone();
        simulation.set_interceptor(build_filter(move |from, _, message| {
            if let (PeerId(0), Message::Pong { ready_height, .. }) = (from, message) {
                shared_replies.borrow_mut().push(ready_height.is_some());
            }
            Some(Duration::ZERO)
        }));
        simulation.run_for(3 * SECOND)?;
        let mut replies = replies.take();
        replies.dedup();
        assert_eq!(replies, [expected]);
        simulation.run_for(2 * SECOND)?;
    }
    Ok(())
}

/// Returns a network whose first 10 validators hold 5% of stake.
fn start_uneven_network() -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), 29, 2);
    scenario.workload.requests_per_second = 0;
    scenario.stakes[..10].iter_mut().for_each(|stake| *stake /= 10);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 5)?;
    Ok(simulation)
}

/// Counts the votes of the first 10 validators, and drops those that `is_withheld` selects.
fn filter_votes(
    simulation: &mut Simulation,
    is_withheld: impl Fn(PeerId, VoteKind) -> bool + 'static,
) -> Rc<Cell<u32>> {
    let vote_count = Rc::new(Cell::new(0));
    let shared_count = vote_count.clone();
    simulation.set_interceptor(build_filter(move |from, _, message| match message {
        Message::AtHeight(_, HeightMessage::Vote(signed)) => {
            shared_count.update(|count| count + u32::from(from.0 < 10));
            (!is_withheld(from, signed.vote.kind)).then_some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    vote_count
}

#[test]
fn smallest_validators_vote_only_while_stake_is_missing() -> TestResult {
    let mut simulation = start_uneven_network()?;
    let vote_count = filter_votes(&mut simulation, |_, _| false);
    finalize_blocks(&mut simulation, BLOCK_COUNT)?;
    assert_eq!(vote_count.get(), 0);
    // The other large validators hold 80% of stake.
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), (26..29).map(PeerId), 3600 * SECOND);
    finalize_blocks(&mut simulation, 3)?;
    vote_count.set(0);
    finalize_blocks(&mut simulation, BLOCK_COUNT)?;
    // Each sends its prevote to at least three other collectors.
    assert!(vote_count.get() >= 10 * 3 * BLOCK_COUNT, "vote_count {}", vote_count.get());
    Ok(())
}

#[test]
fn late_validators_vote_only_if_the_timely_ones_lack_over_a_sixth_of_stake() -> TestResult {
    // Ten of the 64 validators hold under a sixth of stake, and eleven more.
    for (late_count, expects_votes) in [(10, false), (11, true)] {
        let mut simulation = start_network()?;
        let voters = Rc::new(RefCell::new(BTreeSet::new()));
        let shared_voters = voters.clone();
        simulation.set_interceptor(build_filter(move |from, _, message| match message {
            Message::AtHeight(_, HeightMessage::Acknowledgement { .. }) if from.0 < late_count => {
                None
            }
            Message::AtHeight(height, HeightMessage::Vote(_)) if from.0 < late_count => {
                shared_voters.borrow_mut().insert((*height, from));
                Some(Duration::ZERO)
            }
            _ => Some(Duration::ZERO),
        }));
        finalize_blocks(&mut simulation, 3)?;
        voters.take();
        check_latency(&mut simulation, SECOND)?;
        // A late proposer's own acknowledgement is in its block, so it votes at the next height.
        let count = voters.take().len() as u32;
        assert_eq!(
            count > 3 * BLOCK_COUNT,
            expects_votes,
            "late_count {late_count}, count {count}"
        );
    }
    Ok(())
}

/// The 30% of stake acknowledge each block, so no quorum exists without the smallest validators.
#[test]
fn smallest_validators_complete_a_quorum_from_which_others_withhold_their_votes() -> TestResult {
    for withholds_prevotes in [false, true] {
        let mut simulation = start_uneven_network()?;
        filter_votes(&mut simulation, move |from, kind| {
            from.0 >= 23 && (withholds_prevotes || matches!(kind, VoteKind::Precommit(_)))
        });
        check_latency(&mut simulation, SECOND)?;
    }
    Ok(())
}

#[test]
fn cut_region_sends_its_timeout_votes_only_to_collectors() -> TestResult {
    let mut simulation = start_network()?;
    simulation.inject_fault(ISOLATION, (0..VALIDATOR_COUNT).step_by(4).map(PeerId), 20 * SECOND);
    let recipients = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_recipients = recipients.clone();
    simulation.set_interceptor(build_filter(move |from, to, message| {
        if let (PeerId(0), Message::AtHeight(_, HeightMessage::Vote(signed))) = (from, message) {
            shared_recipients.borrow_mut().insert((signed.vote, to));
        }
        Some(Duration::ZERO)
    }));
    simulation.run_for(20 * SECOND)?;
    let count = recipients.borrow().len();
    assert!((1..usize::from(VALIDATOR_COUNT) - 1).contains(&count), "count {count}");
    Ok(())
}
