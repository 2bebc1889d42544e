//! Round timeouts exceed any delay of honest validators, and faulty proposers cannot extend them.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use basalt_protocol::{HeightMessage, Message, VotingState};
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, Round, VoteKind};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 13;
const WHOLE_RUN: Duration = Duration::from_secs(3600);

fn start_slow_disks(latency: Duration, duration: Duration) -> Result<Simulation, Violation> {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 8, 2))?;
    simulation.inject_fault(FaultKind::SlowDisk { latency }, (0..8).map(PeerId), duration);
    Ok(simulation)
}

#[test]
fn chain_advances_while_every_write_takes_many_seconds() -> TestResult {
    for latency in [5 * SECOND, 30 * SECOND] {
        let mut simulation = start_slow_disks(latency, WHOLE_RUN)?;
        let height = simulation.head().height().saturating_add(6);
        simulation.run_until(60 * latency, |state| state.head().height() >= height)?;
    }
    Ok(())
}

#[test]
fn blocks_have_seed_reveals_and_chunks_while_every_write_is_slow() -> TestResult {
    for latency in [SECOND, 3 * SECOND] {
        let mut simulation = start_slow_disks(latency, WHOLE_RUN)?;
        simulation.run_until(200 * latency, |state| state.blocks().len() >= 30)?;
        let blocks = get_latest_blocks(&simulation, 20);
        let reveals = blocks.iter().filter_map(|record| record.finalized.block.body.seed_reveal);
        let (reveal_count, chunk_count) = (reveals.count(), count_chunks(blocks));
        println!("latency {latency:?}: {reveal_count} reveals, {chunk_count} chunks");
        assert!(reveal_count >= 18 && chunk_count >= 10);
    }
    Ok(())
}

#[test]
fn timeouts_shrink_once_the_disks_recover_although_no_proposal_arrives() -> TestResult {
    let mut simulation = start_slow_disks(10 * SECOND, 200 * SECOND)?;
    simulation.run_for(100 * SECOND)?;
    simulation.set_interceptor(build_filter(|_, _, message| {
        let is_proposal = matches!(message, Message::AtHeight(_, HeightMessage::Proposal { .. }));
        (!is_proposal).then_some(Duration::ZERO)
    }));
    simulation.run_for(120 * SECOND)?;
    simulation.set_interceptor(None);
    let height = simulation.head().height();
    simulation.run_until(4 * SECOND, |state| state.head().height() > height)
}

#[test]
fn chain_advances_while_every_proposal_takes_ten_seconds() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 8, 2))?;
    simulation.set_interceptor(build_filter(|_, _, message| {
        let is_proposal = matches!(message, Message::AtHeight(_, HeightMessage::Proposal { .. }));
        Some(10 * SECOND * is_proposal.into())
    }));
    simulation.run_until(600 * SECOND, |state| state.blocks().len() >= 6)
}

/// Drops all prevotes of one height until `round_count` rounds have ended, which is what the rounds
/// of Byzantine proposers look like to the voters. The first timeout vote of each validator and
/// round is lost too, as with Byzantine collectors.
#[test]
fn rounds_with_timely_proposals_and_no_votes_take_at_most_three_seconds() -> TestResult {
    let round_count = 20;
    let mut simulation = start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 2))?;
    let latest_round = Rc::new(RefCell::new(Round(0)));
    let (shared_round, mut first_votes) = (latest_round.clone(), BTreeMap::new());
    simulation.set_interceptor(build_filter(move |from, to, message| match message {
        Message::AtHeight(_, HeightMessage::Proposal { proposal, .. }) => {
            shared_round.replace_with(|&mut round| round.max(proposal.round));
            Some(Duration::ZERO)
        }
        Message::AtHeight(_, HeightMessage::Vote(signed)) if signed.vote.round.0 < round_count => {
            let is_timeout = signed.vote.kind == VoteKind::Timeout;
            let is_repeat = first_votes.insert((from, to, signed.vote), ()).is_some();
            (is_timeout && is_repeat).then_some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    simulation.run_until(5 * SECOND, |_| *latest_round.borrow() >= Round(1))?;
    for round in (2..=round_count).map(Round) {
        println!("round {round} is due at {:?}", simulation.now() + 3 * SECOND);
        simulation.run_until(3 * SECOND, |_| *latest_round.borrow() >= round)?;
    }
    Ok(())
}

/// Three validators restart while four others cast only timeout votes, so rounds advance and no
/// block is final until the three resume.
#[test]
fn resumed_validators_vote_in_a_round_that_started_after_their_restart() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 2))?;
    let restarted = [4, 5, 6].map(PeerId);
    let latest_round = Rc::new(RefCell::new(Round(0)));
    let shared_round = latest_round.clone();
    simulation.set_interceptor(build_filter(move |from, _, message| match message {
        Message::AtHeight(_, HeightMessage::Vote(signed))
            if from.0 < 4 && signed.vote.kind != VoteKind::Timeout =>
        {
            None
        }
        Message::AtHeight(_, HeightMessage::Proposal { proposal, .. }) => {
            shared_round.replace_with(|&mut round| round.max(proposal.round));
            Some(Duration::ZERO)
        }
        Message::HeadReply(_) if from.0 < 4 => None,
        _ => Some(Duration::ZERO),
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), restarted, SECOND / 2);
    simulation.run_for(SECOND)?;
    simulation.run_until(10 * SECOND, |state| {
        let is_voting = |&node| state.get_status(node).unwrap().voting_state == VotingState::Voting;
        restarted.iter().all(is_voting)
    })?;
    let resumed_round = *latest_round.borrow();
    assert!(resumed_round > Round(1), "resumed_round {resumed_round}");
    assert_eq!(finalize_blocks(&mut simulation, 1)?[0].finalized.commit.round, resumed_round);
    Ok(())
}
