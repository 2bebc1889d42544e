//! Round timeouts exceed any delay of honest validators, and faulty proposers cannot extend them.

use std::{cell::RefCell, collections::BTreeMap, ops::RangeInclusive, rc::Rc, time::Duration};

use basalt_protocol::{HeightMessage, Message, VotingState};
use basalt_sim::{BlockRecord, FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, Round, VoteKind};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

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

/// Delays every consensus message by a time that is drawn from `delays_ms`.
fn delay_consensus(simulation: &mut Simulation, delays_ms: RangeInclusive<u64>) {
    let mut rng = ChaCha8Rng::seed_from_u64(get_seed());
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let is_delayed = matches!(
            message,
            Message::AtHeight(
                _,
                HeightMessage::Proposal { .. }
                    | HeightMessage::Vote(_)
                    | HeightMessage::Certificate(_)
            )
        );
        Some(Duration::from_millis(rng.random_range(delays_ms.clone())) * is_delayed.into())
    }));
}

fn start_idle_network() -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), 8, 2);
    scenario.workload.requests_per_second = 0;
    start_simulation(scenario)
}

#[test]
fn lasting_delays_do_not_repeat_the_growth_at_each_height() -> TestResult {
    let mut failed_counts = Vec::new();
    for delays_ms in [700..=700, 3000..=3000, 0..=4000] {
        let mut simulation = start_idle_network()?;
        delay_consensus(&mut simulation, delays_ms.clone());
        simulation.run_until(3000 * SECOND, |state| state.blocks().len() >= 10)?;
        let start = simulation.now();
        simulation.run_until(6000 * SECOND, |state| state.blocks().len() >= 30)?;
        let blocks = get_latest_blocks(&simulation, 20);
        let failed_count: u32 = blocks.iter().map(|record| record.finalized.commit.round.0).sum();
        let interval = (simulation.now() - start) / 20;
        println!("delays_ms {delays_ms:?}: {failed_count} failed rounds, interval {interval:.1?}");
        failed_counts.push(failed_count);
    }
    assert!(failed_counts.iter().all(|&count| count <= 10), "failed_counts {failed_counts:?}");
    Ok(())
}

/// Drops the proposals of the next height's round 0, and returns the time that the height takes.
fn measure_height_without_first_proposal(
    simulation: &mut Simulation,
) -> Result<Duration, Violation> {
    let (height, start) = (simulation.head().height().next(), simulation.now());
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let is_dropped = matches!(message, Message::AtHeight(_, HeightMessage::Proposal { proposal, .. })
            if (proposal.block.header.height, proposal.round) == (height, Round(0)));
        (!is_dropped).then_some(Duration::ZERO)
    }));
    assert!(finalize_blocks(simulation, 1)?[0].finalized.commit.round > Round(0));
    Ok(simulation.now() - start)
}

#[test]
fn timeouts_return_within_five_blocks_and_silent_proposers_do_not_extend_them() -> TestResult {
    let mut simulation = start_idle_network()?;
    delay_consensus(&mut simulation, 3000..=3000);
    simulation.run_until(3000 * SECOND, |state| state.blocks().len() >= 10)?;
    simulation.set_interceptor(None);
    finalize_blocks(&mut simulation, 5)?;
    for index in 0..20 {
        let duration = measure_height_without_first_proposal(&mut simulation)?;
        assert!(duration < 3 * SECOND, "height {index} took {duration:?}");
    }
    Ok(())
}

/// Two of eight validators send their proposals 2.5 s late, which the carried timeouts first permit.
#[test]
fn late_proposers_of_a_minority_do_not_keep_the_timeouts_long() -> TestResult {
    let mut simulation = start_idle_network()?;
    delay_consensus(&mut simulation, 3000..=3000);
    simulation.run_until(3000 * SECOND, |state| state.blocks().len() >= 10)?;
    simulation.set_interceptor(build_filter(|_, _, message| {
        let is_late = matches!(message, Message::AtHeight(_, HeightMessage::Proposal { proposal, .. })
            if proposal.block.header.proposer.0 < 2);
        Some(5 * SECOND / 2 * is_late.into())
    }));
    let blocks = finalize_blocks(&mut simulation, 60)?;
    let is_late = |record: &&BlockRecord| record.finalized.block.header.proposer.0 < 2;
    assert_eq!(blocks[15..].iter().filter(is_late).count(), 0);
    Ok(())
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
/// block is final until the three resume. The timeout votes of `resumed_round` are dropped, so only
/// their votes in that round can finalize the block, however late in the round they resume.
#[test]
fn resumed_validators_vote_in_a_round_that_started_after_their_restart() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 2))?;
    let resumed_round = Round(3);
    // With a proposal in each round, the start time of `resumed_round` does not depend on the seed.
    let get_proposer = |round| PeerId::from(simulation.head().duties().get_proposer(Round(round)));
    let proposers: Vec<_> = (0..=resumed_round.0).map(get_proposer).collect();
    let restarted: Vec<_> =
        (4..VALIDATOR_COUNT).map(PeerId).filter(|node| !proposers.contains(node)).take(3).collect();
    let latest_round = Rc::new(RefCell::new(Round(0)));
    let shared_round = latest_round.clone();
    simulation.set_interceptor(build_filter(move |from, _, message| match message {
        Message::AtHeight(_, HeightMessage::Vote(signed)) => {
            let is_dropped = match signed.vote.kind {
                VoteKind::Timeout => signed.vote.round >= resumed_round,
                _ => from.0 < 4,
            };
            (!is_dropped).then_some(Duration::ZERO)
        }
        Message::AtHeight(_, HeightMessage::Proposal { proposal, .. }) => {
            shared_round.replace_with(|&mut round| round.max(proposal.round));
            Some(Duration::ZERO)
        }
        Message::HeadReply(_) if from.0 < 4 => None,
        _ => Some(Duration::ZERO),
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), restarted.clone(), SECOND / 2);
    simulation.run_for(SECOND)?;
    let count_voting_validators = |state: &Simulation| {
        let is_voting =
            |&&node: &&PeerId| state.get_status(node).unwrap().voting_state == VotingState::Voting;
        restarted.iter().filter(is_voting).count()
    };
    let deadline = simulation.now() + 10 * SECOND;
    simulation.run_until(10 * SECOND, |_| *latest_round.borrow() == resumed_round)?;
    assert_eq!(count_voting_validators(&simulation), 0);
    simulation
        .run_until(deadline - simulation.now(), |state| count_voting_validators(state) == 3)?;
    assert_eq!(finalize_blocks(&mut simulation, 1)?[0].finalized.commit.round, resumed_round);
    Ok(())
}
