use std::{sync::Arc, time::Duration};

use basalt_protocol::{HeightMessage, Message, Proposal};
use basalt_sim::{
    Behavior, Fault, FaultKind, Outage, START_UNIX_MS, Scenario, Simulation, Violation,
    derive_network_key,
};
use basalt_types::{AccountId, PeerId, Round, ShardId, ValidatorId, VoteKind};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

const DAY_MS: i64 = 86_400_000;
const MAX_START_SPREAD: Duration = Duration::from_millis(10);
const WHOLE_RUN: Duration = Duration::from_secs(3600);

/// Gives each validator a clock error of up to `max_offset_ms` in either direction.
fn build_skewed_scenario(validator_count: usize, max_offset_ms: i64) -> Scenario {
    let mut scenario = Scenario::new(get_seed(), validator_count, 2);
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    for node in scenario.iter_nodes() {
        let kind =
            FaultKind::ClockSkew { offset_ms: rng.random_range(-max_offset_ms..=max_offset_ms) };
        let (start, nodes) = (Duration::ZERO, vec![node]);
        scenario.faults.push(Fault { start, duration: WHOLE_RUN, nodes, kind });
    }
    scenario
}

fn iter_validators(simulation: &Simulation) -> impl Iterator<Item = PeerId> {
    simulation.head().validators().iter_validators().map(PeerId::from)
}

/// Checks that `block_count` blocks are complete and final in round 0, and that all validators start
/// the height after each together. Returns the time from the first of those starts to the last.
fn check_schedule(simulation: &mut Simulation, block_count: usize) -> Result<Duration, Violation> {
    let (mut first_starts, mut max_spread) = (Vec::new(), Duration::ZERO);
    for _ in 0..block_count {
        let record = &finalize_blocks(simulation, 1)?[0];
        let height = record.head.height();
        assert_eq!((record.finalized.commit.round.0, record.chunks.len()), (0, 2), "{height}");
        simulation.run_until(SECOND, |state| {
            iter_validators(state).all(|node| state.get_status(node).unwrap().height == height)
        })?;
        let get_start = |node| simulation.get_height_start(node).unwrap();
        let mut starts: Vec<_> = iter_validators(simulation).map(get_start).collect();
        starts.sort();
        max_spread = max_spread.max(starts[starts.len() - 1] - starts[0]);
        first_starts.push(starts[0]);
    }
    println!("max_spread {max_spread:?}");
    assert!(max_spread <= MAX_START_SPREAD);
    Ok(first_starts[block_count - 1] - first_starts[0])
}

/// Returns by how much the head's timestamp is ahead of the true time of its finality.
fn get_chain_lead_ms(simulation: &Simulation) -> i64 {
    let record = simulation.blocks().last().unwrap();
    let true_time_ms = START_UNIX_MS + record.finalized_at.as_millis() as u64;
    record.finalized.block.header.timestamp_ms as i64 - true_time_ms as i64
}

/// Returns a network whose clocks were a day ahead at the genesis, 5 s after their correction.
fn start_a_day_ahead() -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), 7, 2);
    let (kind, nodes) =
        (FaultKind::ClockSkew { offset_ms: DAY_MS }, scenario.iter_nodes().collect());
    scenario.faults.push(Fault { start: Duration::ZERO, duration: 20 * SECOND, nodes, kind });
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(25 * SECOND)?;
    assert!(get_chain_lead_ms(&simulation) > DAY_MS - 5000);
    assert!(simulation.counters().get("node.chain_time_diverged") > 0);
    Ok(simulation)
}

fn inject_everywhere(simulation: &mut Simulation, kind: FaultKind, duration: Duration) {
    simulation.inject_fault(kind, Vec::from_iter(iter_validators(simulation)), duration);
}

#[track_caller]
fn assert_chain_time_is_true(simulation: &Simulation) {
    let lead_ms = get_chain_lead_ms(simulation);
    assert!((-4000..=1000).contains(&lead_ms), "lead_ms {lead_ms}");
}

#[test]
fn step_of_all_clocks_is_reported_and_moves_neither_the_chain_time_nor_the_block_rate() -> TestResult
{
    let cases = [(7_200_000, 5), (7_200_350, 120), (71_000, 30), (3650 * DAY_MS, 30)];
    cases.into_par_iter().try_for_each(|(offset_ms, seconds)| {
        let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
        let first_height = simulation.head().height();
        inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms }, seconds * SECOND);
        simulation.run_for(seconds * SECOND)?;
        assert_chain_time_is_true(&simulation);
        let block_count = simulation.head().height().count_blocks_since(first_height);
        assert!(block_count.abs_diff(seconds.into()) <= 2, "{block_count} blocks in {seconds} s");
        assert!(simulation.counters().get("node.chain_time_diverged") > 0);
        simulation.run_for(10 * SECOND)?;
        assert_chain_time_is_true(&simulation);
        check_schedule(&mut simulation, 5).map(drop)
    })
}

#[test]
fn small_steps_of_all_clocks_do_not_add_up() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    for step_count in 1..=10 {
        let kind = FaultKind::ClockSkew { offset_ms: 40_000 * step_count };
        inject_everywhere(&mut simulation, kind, 6 * SECOND);
        simulation.run_for(6 * SECOND)?;
        let lead_ms = get_chain_lead_ms(&simulation);
        assert!(lead_ms <= 60_000, "lead_ms {lead_ms} after {step_count} steps");
    }
    assert!(get_chain_lead_ms(&simulation) > 30_000, "the first step is permitted");
    Ok(())
}

#[test]
fn held_chain_time_makes_up_for_halts_and_transfers_keep_executing() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: 90_000 }, WHOLE_RUN);
    for halt_seconds in [15, 15, 15, 15, 15, 200] {
        finalize_blocks(&mut simulation, 5)?;
        simulation.inject_fault(FaultKind::Pause, (0..3).map(PeerId), halt_seconds * SECOND);
        simulation.run_for(halt_seconds * SECOND)?;
    }
    finalize_blocks(&mut simulation, 5)?;
    let lead_ms = get_chain_lead_ms(&simulation);
    assert!((-35_000..=0).contains(&lead_ms), "lead_ms {lead_ms}");
    let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 1);
    simulation.submit_transaction(list_replicas(&simulation, ShardId(0))[0], transfer);
    let mut chunks = finalize_blocks(&mut simulation, 5)?.iter().flat_map(|block| &block.chunks);
    assert!(chunks.any(|chunk| !chunk.body.transactions.is_empty()));
    Ok(())
}

#[test]
fn restarted_validators_follow_a_held_chain_time_across_their_downtime() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: DAY_MS }, WHOLE_RUN);
    finalize_blocks(&mut simulation, 5)?;
    restart_validators(&mut simulation, 3, 100 * SECOND)?;
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert!(blocks.iter().all(|record| record.finalized.commit.round.0 == 0));
    let lead_ms = get_chain_lead_ms(&simulation);
    assert!((-35_000..=0).contains(&lead_ms), "lead_ms {lead_ms}");
    Ok(())
}

#[test]
fn restarted_validators_follow_a_proposer_whose_reference_is_later() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: 50_000 }, 20 * SECOND);
    finalize_blocks(&mut simulation, 3)?;
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [PeerId(6)], SECOND);
    simulation.run_for(16 * SECOND)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: DAY_MS }, WHOLE_RUN);
    finalize_blocks(&mut simulation, 10)?;
    restart_validators(&mut simulation, 3, 100 * SECOND)?;
    let blocks = finalize_blocks(&mut simulation, 40)?;
    assert!(blocks.iter().all(|record| record.finalized.commit.round.0 == 0));
    assert!(blocks.iter().any(|record| record.finalized.block.header.proposer == ValidatorId(6)));
    Ok(())
}

#[test]
fn correction_of_clocks_that_a_restart_had_reset_makes_up_for_the_downtime() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    let (halt, skew) = (1200 * SECOND, FaultKind::ClockSkew { offset_ms: -365 * DAY_MS });
    inject_everywhere(&mut simulation, skew, halt + 30 * SECOND);
    restart_validators(&mut simulation, 7, halt)?;
    simulation.run_for(40 * SECOND)?;
    assert_chain_time_is_true(&simulation);
    Ok(())
}

#[test]
fn chain_time_makes_up_for_a_halt_while_the_clocks_are_slow() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: -7_200_000 }, WHOLE_RUN);
    finalize_blocks(&mut simulation, 5)?;
    simulation.inject_fault(FaultKind::Pause, (0..3).map(PeerId), 100 * SECOND);
    simulation.run_for(100 * SECOND)?;
    let blocks = finalize_blocks(&mut simulation, 10)?;
    assert!(blocks[2..].iter().all(|record| record.finalized.commit.round.0 == 0));
    let lead_ms = get_chain_lead_ms(&simulation);
    assert!((-40_000..=0).contains(&lead_ms), "lead_ms {lead_ms}");
    Ok(())
}

#[test]
fn held_chain_time_does_not_return_to_a_lead_that_was_removed() -> TestResult {
    let mut scenario =
        Scenario { time_confirmation_start: Duration::MAX, ..Scenario::new(get_seed(), 4, 2) };
    scenario.workload.requests_per_second = 0;
    let (kind, nodes) =
        (FaultKind::ClockSkew { offset_ms: 45_000 }, scenario.iter_nodes().collect());
    scenario.faults.push(Fault { start: Duration::ZERO, duration: 20 * SECOND, nodes, kind });
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(2400 * SECOND)?;
    assert_chain_time_is_true(&simulation);
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: DAY_MS }, WHOLE_RUN);
    finalize_blocks(&mut simulation, 10)?;
    assert_chain_time_is_true(&simulation);
    Ok(())
}

#[test]
fn running_validators_give_up_a_lead_that_a_halt_has_removed_for_restarted_ones() -> TestResult {
    // Only some seeds let a restarted validator propose the first block.
    (get_seed()..get_seed() + 8).into_par_iter().try_for_each(check_halt_with_a_lead)
}

fn check_halt_with_a_lead(seed: u64) -> TestResult {
    let mut scenario =
        Scenario { time_confirmation_start: Duration::MAX, ..Scenario::new(seed, 4, 2) };
    scenario.workload.requests_per_second = 0;
    let (kind, nodes) =
        (FaultKind::ClockSkew { offset_ms: 150_000 }, scenario.iter_nodes().collect());
    scenario.faults.push(Fault { start: Duration::ZERO, duration: 20 * SECOND, nodes, kind });
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(30 * SECOND)?;
    // Validator 0 must fetch blocks that are less than a minute ahead by then.
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [PeerId(0)], 115 * SECOND);
    simulation.run_for(5 * SECOND)?;
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [PeerId(1)], 111 * SECOND);
    simulation.run_for(111 * SECOND)?;
    finalize_blocks(&mut simulation, 10)?;
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert!(blocks.iter().all(|record| record.finalized.commit.round.0 == 0));
    Ok(())
}

#[test]
fn first_proposer_cannot_date_its_block_in_1970() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 7, 2);
    let head = Simulation::new(scenario.clone()).head().clone();
    let proposer = head.duties().get_base_proposer();
    scenario.adversary.validators = vec![proposer];
    let mut simulation = Simulation::new(scenario);
    simulation.set_interceptor(Some(Box::new(move |_, _, message| {
        let mut message = message.clone();
        if let Message::AtHeight(_, HeightMessage::Proposal { proposal, signature, .. }) =
            &mut message
            && (proposal.block.header.height.0, proposal.block.header.proposer) == (1, proposer)
        {
            let body = proposal.block.body.clone();
            let block = head.build_block(proposer, head.get_next_timestamp_ms(), body).unwrap();
            *proposal = Arc::new(Proposal { block: Arc::new(block), ..Proposal::clone(proposal) });
            *signature = derive_network_key(proposer)
                .sign(&proposal.compute_digest(head.spec().signing_domain()));
        }
        vec![(Duration::ZERO, message)]
    })));
    let header = finalize_blocks(&mut simulation, 1)?[0].finalized.block.header.clone();
    assert!(header.timestamp_ms.abs_diff(START_UNIX_MS) < 10_000, "{header:?}");
    Ok(())
}

#[test]
fn correction_of_slow_clocks_is_no_step() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: -DAY_MS }, 20 * SECOND);
    simulation.run_for(30 * SECOND)?;
    simulation.set_interceptor(build_filter(|_, _, _| None));
    simulation.run_for(30 * SECOND)?;
    simulation.set_interceptor(None);
    finalize_blocks(&mut simulation, 3)?;
    assert_chain_time_is_true(&simulation);
    Ok(())
}

#[test]
fn restart_with_briefly_wrong_clocks_does_not_move_the_chain_time() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    let first_height = simulation.head().height();
    inject_everywhere(&mut simulation, FaultKind::Outage(Outage::PowerLoss), SECOND);
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: 7_200_000 }, 14 * SECOND);
    simulation.run_for(14 * SECOND)?;
    assert!(simulation.head().height().count_blocks_since(first_height) >= 4);
    simulation.run_for(20 * SECOND)?;
    assert_chain_time_is_true(&simulation);
    Ok(())
}

#[test]
fn restarted_validators_accept_the_step_of_those_that_measured_the_halt() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    let kind = FaultKind::Outage(Outage::PowerLoss);
    simulation.inject_fault(kind, (0..3).map(PeerId), 120 * SECOND);
    simulation.run_for(120 * SECOND)?;
    let records = finalize_blocks(&mut simulation, 10)?;
    assert!(records[2..].iter().all(|record| record.finalized.commit.round.0 == 0));
    assert_chain_time_is_true(&simulation);
    Ok(())
}

/// Returns an idle network whose operators confirm the time only from `time_confirmation_start` on.
fn start_idle_network(time_confirmation_start: Duration) -> Result<Simulation, Violation> {
    let mut scenario = Scenario { time_confirmation_start, ..Scenario::new(get_seed(), 7, 2) };
    scenario.parameters.payment_id_window_ms = Some(3_600_000);
    scenario.workload.requests_per_second = 0;
    start_simulation(scenario)
}

fn count_awaiting_validators(simulation: &Simulation) -> usize {
    let is_awaiting = |&node: &PeerId| simulation.get_status(node).unwrap().is_awaiting_time_step;
    iter_validators(simulation).filter(is_awaiting).count()
}

/// Validators 0 and 1 claim that any time is possible.
#[test]
fn restarts_with_wrong_clocks_do_not_move_the_chain_time() -> TestResult {
    let cases = [(7_200_000, 7, 7), (3650 * DAY_MS, 7, 7), (7_200_000, 4, 0)];
    cases.into_par_iter().try_for_each(|(offset_ms, restart_count, awaiting_count)| {
        let mut simulation = start_idle_network(Duration::MAX)?;
        simulation.set_interceptor(Some(Box::new(|from, _, message| {
            let mut message = message.clone();
            if let (0..2, Message::Pong { time_claim, .. }) = (from.0, &mut message) {
                time_claim.max_unix_ms = u64::MAX;
            }
            vec![(Duration::ZERO, message)]
        })));
        inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms }, 130 * SECOND);
        for _ in 0..2 {
            let kind = FaultKind::Outage(Outage::PowerLoss);
            simulation.inject_fault(kind, (0..restart_count).map(PeerId), SECOND);
            simulation.run_for(20 * SECOND)?;
            let records = finalize_blocks(&mut simulation, 40)?;
            assert!(records.iter().all(|record| record.finalized.commit.round.0 == 0));
            assert!(get_chain_lead_ms(&simulation) < 1000);
            assert_eq!(count_awaiting_validators(&simulation), awaiting_count);
        }
        assert!(simulation.counters().get("node.chain_time_diverged") > 0);
        simulation.run_for(20 * SECOND)?;
        assert_chain_time_is_true(&simulation);
        assert_eq!(count_awaiting_validators(&simulation), 0);
        Ok(())
    })
}

#[test]
fn chain_time_follows_a_halt_that_is_measured_short_or_confirmed() -> TestResult {
    let (weeks, power_loss) = (21 * 86_400 * SECOND, FaultKind::Outage(Outage::PowerLoss));
    let cases = [
        // A longer pause outlasts the validators' trust in each other.
        (FaultKind::Pause, 7, 13 * 86_400 * SECOND, Duration::MAX),
        (power_loss, 3, 2400 * SECOND, Duration::MAX),
        (power_loss, 7, 1800 * SECOND, Duration::MAX),
        (power_loss, 7, weeks, Duration::ZERO),
    ];
    cases.into_par_iter().try_for_each(|(kind, stopped_count, halt, time_confirmation_start)| {
        let mut simulation = start_idle_network(time_confirmation_start)?;
        simulation.inject_fault(kind, (0..stopped_count).map(PeerId), halt);
        simulation.run_for(halt)?;
        let restarted_at = simulation.now();
        let records = finalize_blocks(&mut simulation, 5)?;
        assert!(records[2..].iter().all(|record| record.finalized.commit.round.0 == 0));
        assert_chain_time_is_true(&simulation);
        assert_eq!(count_awaiting_validators(&simulation), 0);
        println!("{kind:?}: 5 blocks in {:?}", simulation.now() - restarted_at);
        Ok(())
    })
}

/// The keys of the paused nodes' peers may have retired meanwhile.
#[test]
fn pause_of_three_weeks_halts_all_nodes_until_their_trust_is_confirmed() -> TestResult {
    let (mut simulation, pause) = (start_idle_network(Duration::ZERO)?, 21 * 86_400 * SECOND);
    inject_everywhere(&mut simulation, FaultKind::Pause, pause);
    let expected = basalt_protocol::HaltCause::TrustExpired;
    let end = simulation.now() + pause + 10 * SECOND;
    while let Err(violation) = simulation.run_for(end - simulation.now()) {
        assert!(
            matches!(violation, Violation::Halted { cause, .. } if cause == expected),
            "{violation:?}"
        );
    }
    assert!(
        iter_validators(&simulation).all(|node| simulation.get_halt_cause(node) == Some(expected))
    );

    // The operators confirm the validators and the time, and start the nodes again.
    inject_everywhere(&mut simulation, FaultKind::Outage(Outage::Kill), SECOND);
    simulation.run_for(SECOND)?;
    let records = finalize_blocks(&mut simulation, 5)?;
    assert!(records[2..].iter().all(|record| record.finalized.commit.round.0 == 0));
    assert_chain_time_is_true(&simulation);
    assert_eq!(count_awaiting_validators(&simulation), 0);
    Ok(())
}

#[test]
fn confirmation_of_a_third_of_stake_ends_an_unmeasured_halt_of_weeks_at_once() -> TestResult {
    let halt = 21 * 86_400 * SECOND;
    let mut simulation = start_idle_network(halt + 40 * SECOND)?;
    inject_everywhere(&mut simulation, FaultKind::Outage(Outage::PowerLoss), halt);
    simulation.run_for(halt + 40 * SECOND)?;
    for node in (0..3).map(PeerId) {
        finalize_blocks(&mut simulation, 10)?;
        assert!(get_chain_lead_ms(&simulation) < -20 * DAY_MS);
        assert_eq!(count_awaiting_validators(&simulation), 7);
        simulation.inject_fault(FaultKind::Outage(Outage::Kill), [node], SECOND);
    }
    finalize_blocks(&mut simulation, 15)?;
    assert_chain_time_is_true(&simulation);
    assert_eq!(count_awaiting_validators(&simulation), 0);
    Ok(())
}

/// Checks for `minute_count` minutes that `awaiting_count` validators await a step, that all report
/// it, and that the chain time makes none.
fn check_hold(simulation: &mut Simulation, minute_count: u64, awaiting_count: usize) -> TestResult {
    let lead_ms = get_chain_lead_ms(simulation);
    for _ in 0..minute_count {
        let report_count = simulation.counters().get("node.chain_time_diverged");
        simulation.run_for(62 * SECOND)?;
        assert!(get_chain_lead_ms(simulation).abs_diff(lead_ms) < 5000);
        assert_eq!(count_awaiting_validators(simulation), awaiting_count);
        assert!(simulation.counters().get("node.chain_time_diverged") >= report_count + 7);
    }
    Ok(())
}

/// Restarts the first `restart_count` validators after `halt`, and waits for blocks.
fn restart_validators(
    simulation: &mut Simulation,
    restart_count: u16,
    halt: Duration,
) -> TestResult {
    let kind = FaultKind::Outage(Outage::PowerLoss);
    simulation.inject_fault(kind, (0..restart_count).map(PeerId), halt);
    simulation.run_for(halt)?;
    finalize_blocks(simulation, 5).map(drop)
}

#[test]
fn steady_clocks_end_an_unmeasured_halt_of_weeks_after_ten_minutes() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    restart_validators(&mut simulation, 7, 21 * 86_400 * SECOND)?;
    check_hold(&mut simulation, 9, 7)?;
    simulation.run_for(30 * SECOND)?;
    assert_eq!(count_awaiting_validators(&simulation), 7);
    simulation.run_for(20 * SECOND)?;
    assert_chain_time_is_true(&simulation);
    assert_eq!(count_awaiting_validators(&simulation), 0);
    Ok(())
}

#[test]
fn correction_of_clocks_that_resumed_at_the_halt_pauses_transactions_until_the_step() -> TestResult
{
    for (halt_seconds, awaiting_count) in [(7200, 7), (600, 0)] {
        let mut simulation = start_idle_network(Duration::MAX)?;
        let (halt, offset_ms) = (halt_seconds * SECOND, -1000 * i64::from(halt_seconds));
        simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), (0..7).map(PeerId), halt);
        simulation.run_for(SECOND)?;
        inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms }, halt + 20 * SECOND);
        simulation.run_for(halt + 40 * SECOND)?;
        assert_eq!(count_awaiting_validators(&simulation), awaiting_count);
        simulation.run_for(600 * SECOND * (awaiting_count > 0).into())?;
        assert_chain_time_is_true(&simulation);
    }
    Ok(())
}

#[test]
fn confirmation_of_a_step_of_70_seconds_ends_the_reports() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 7, 2);
    let (kind, nodes) =
        (FaultKind::ClockSkew { offset_ms: -70_000 }, scenario.iter_nodes().collect());
    scenario.faults.push(Fault { start: Duration::ZERO, duration: 20 * SECOND, nodes, kind });
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    simulation.run_for(30 * SECOND)?;
    restart_validators(&mut simulation, 4, SECOND)?;
    simulation.run_for(20 * SECOND)?;
    assert_chain_time_is_true(&simulation);
    let report_count = simulation.counters().get("node.chain_time_diverged");
    simulation.run_for(70 * SECOND)?;
    assert_eq!(simulation.counters().get("node.chain_time_diverged"), report_count);
    Ok(())
}

#[test]
fn step_of_all_clocks_just_after_a_rolling_restart_does_not_move_the_chain_time() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    for node in (0..7).map(PeerId) {
        simulation.inject_fault(FaultKind::Outage(Outage::Kill), [node], SECOND / 2);
        simulation.run_for(10 * SECOND)?;
    }
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: 1_500_000 }, WHOLE_RUN);
    check_hold(&mut simulation, 1, 0)
}

#[test]
fn step_of_all_clocks_ten_minutes_after_a_restart_pauses_nothing() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    restart_validators(&mut simulation, 7, SECOND)?;
    simulation.run_for(600 * SECOND)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: DAY_MS }, WHOLE_RUN);
    check_hold(&mut simulation, 1, 0)
}

#[test]
fn transfer_that_a_surviving_replica_accepts_is_not_dated_at_the_halt() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    let survivor = list_replicas(&simulation, ShardId(0))[0];
    let restarted = Vec::from_iter(iter_validators(&simulation).filter(|&node| node != survivor));
    let halt = 3600 * SECOND;
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), restarted, halt);
    simulation.run_for(halt)?;
    finalize_blocks(&mut simulation, 5)?;
    assert_eq!(count_awaiting_validators(&simulation), 6);
    let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 1);
    let hash = simulation.submit_transaction(survivor, transfer);
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert_eq!(count_chunks(blocks), 40);
    assert!(
        blocks
            .iter()
            .flat_map(|block| &block.chunks)
            .all(|chunk| chunk.body.transactions.is_empty())
    );
    assert!(simulation.is_accepted(&hash));
    Ok(())
}

#[test]
fn correction_of_wrong_clocks_restarts_the_ten_minutes() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    let (halt, skew) = (21 * 86_400 * SECOND, FaultKind::ClockSkew { offset_ms: 3650 * DAY_MS });
    inject_everywhere(&mut simulation, skew, halt + 590 * SECOND);
    restart_validators(&mut simulation, 7, halt)?;
    check_hold(&mut simulation, 18, 7)?;
    simulation.run_for(90 * SECOND)?;
    assert_chain_time_is_true(&simulation);
    Ok(())
}

#[test]
fn steady_clocks_confirm_nothing_that_a_third_of_stake_has_measured_to_be_wrong() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: DAY_MS }, WHOLE_RUN);
    restart_validators(&mut simulation, 4, SECOND)?;
    check_hold(&mut simulation, 11, 0)
}

#[test]
fn steady_clocks_confirm_nothing_while_a_third_of_stake_is_stopped_or_has_measured() -> TestResult {
    let mut simulation = start_idle_network(Duration::MAX)?;
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: DAY_MS }, WHOLE_RUN);
    simulation.inject_fault(FaultKind::Pause, [PeerId(5), PeerId(6)], WHOLE_RUN);
    restart_validators(&mut simulation, 3, SECOND)?;
    simulation.run_for(700 * SECOND)?;
    assert!(get_chain_lead_ms(&simulation) < 1000);
    Ok(())
}

/// The runbook's way back from the largest step that briefly wrong clocks can cause.
#[test]
fn stop_removes_the_lead_of_a_restart_with_slightly_wrong_clocks() -> TestResult {
    const OFFSET_MS: i64 = 1_800_000;
    let mut simulation = start_idle_network(Duration::MAX)?;
    let power_loss = FaultKind::Outage(Outage::PowerLoss);
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: OFFSET_MS }, 20 * SECOND);
    inject_everywhere(&mut simulation, power_loss, SECOND);
    simulation.run_for(30 * SECOND)?;
    assert!(get_chain_lead_ms(&simulation).abs_diff(OFFSET_MS) < 5000);
    let lead = Duration::from_millis(OFFSET_MS as u64);
    inject_everywhere(&mut simulation, power_loss, lead);
    simulation.run_for(lead)?;
    finalize_blocks(&mut simulation, 5)?;
    assert_chain_time_is_true(&simulation);
    Ok(())
}

#[test]
fn heights_start_together_with_clock_errors_of_any_size() -> TestResult {
    let cases = [(4, 200), (13, 200), (13, 5000), (13, DAY_MS), (150, 200), (150, DAY_MS)];
    cases.into_par_iter().try_for_each(|(validator_count, max_offset_ms)| {
        let mut simulation =
            start_simulation(build_skewed_scenario(validator_count, max_offset_ms))?;
        finalize_blocks(&mut simulation, 5)?;
        check_schedule(&mut simulation, 15).map(drop)
    })
}

#[test]
fn schedule_does_not_drift_when_replies_are_slower_than_pings() -> TestResult {
    let mut simulation = Simulation::new(build_skewed_scenario(7, 200));
    simulation.set_interceptor(build_filter(|_, _, message| {
        Some(Duration::from_millis(if matches!(message, Message::Pong { .. }) { 10 } else { 0 }))
    }));
    finalize_blocks(&mut simulation, 8)?;
    let elapsed = check_schedule(&mut simulation, 301)?;
    assert!(elapsed.abs_diff(300 * SECOND) <= MAX_START_SPREAD, "elapsed {elapsed:?}");
    Ok(())
}

#[test]
fn false_clocks_of_a_third_of_stake_leave_network_time_in_the_honest_range() -> TestResult {
    const MAX_HONEST_OFFSET_MS: i64 = 3;
    let mut scenario = build_skewed_scenario(12, MAX_HONEST_OFFSET_MS);
    scenario.stakes[0] -= 1;
    let mut simulation = Simulation::new(scenario);
    // Validators 0 to 3 report the highest time to half of their peers, and the lowest to the rest.
    simulation.set_interceptor(Some(Box::new(|from, to, message| {
        let mut message = message.clone();
        if let (0..4, Message::Pong { unix_ms, .. }) = (from.0, &mut message) {
            *unix_ms = if to.0 % 2 == 0 { u64::MAX } else { 0 };
        }
        // Validator 4 receives no other replies.
        let is_dropped = matches!((from.0, to.0, &message), (4.., 4, Message::Pong { .. }));
        Vec::from_iter((!is_dropped).then_some((Duration::ZERO, message)))
    })));
    finalize_blocks(&mut simulation, 8)?;
    check_schedule(&mut simulation, 20)?;
    for node in iter_validators(&simulation) {
        let offset_ms = simulation.get_status(node).unwrap().clock_offset_ms;
        assert!(offset_ms.abs() <= 2 * MAX_HONEST_OFFSET_MS + 2, "node {node}: {offset_ms} ms");
    }
    Ok(())
}

/// Returns how many of 40 heights need a second round, while the honest clocks have `offsets_ms`.
/// The further `liar_count` validators report the highest time to the peers that `is_ahead` selects,
/// and the lowest to the others.
fn count_retried_heights(
    offsets_ms: &[i64],
    liar_count: usize,
    is_ahead: fn(PeerId) -> bool,
) -> Result<usize, Violation> {
    let honest_count = offsets_ms.len();
    let mut scenario = Scenario::new(get_seed(), honest_count + liar_count, 2);
    for (node, &offset_ms) in (0..).map(PeerId).zip(offsets_ms) {
        let (kind, nodes) = (FaultKind::ClockSkew { offset_ms }, vec![node]);
        scenario.faults.push(Fault { start: Duration::ZERO, duration: WHOLE_RUN, nodes, kind });
    }
    let mut simulation = Simulation::new(scenario);
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let mut message = message.clone();
        if let Message::Pong { unix_ms, .. } = &mut message
            && from.as_index() >= honest_count
        {
            *unix_ms = if is_ahead(to) { u64::MAX } else { 0 };
        }
        vec![(Duration::ZERO, message)]
    })));
    finalize_blocks(&mut simulation, 10)?;
    let blocks = finalize_blocks(&mut simulation, 40)?;
    Ok(blocks.iter().filter(|record| record.finalized.commit.round.0 > 0).count())
}

#[test]
fn false_clock_costs_no_round_while_honest_clocks_are_spread_over_ten_seconds() {
    assert_eq!(count_retried_heights(&[-5000, 0, 5000], 1, |to| to.0 == 2), Ok(0));
    let offsets_ms = [-5000, -4000, 0, 4000, 5000];
    assert_eq!(count_retried_heights(&offsets_ms, 2, |to| to.0 == 2), Ok(0));
    assert_eq!(count_retried_heights(&offsets_ms, 2, |to| to.0 % 2 == 0), Ok(0));
}

#[test]
fn clock_jump_of_one_validator_is_reported_and_costs_no_round() -> TestResult {
    for offset_ms in [-DAY_MS, -250, 250, DAY_MS] {
        let mut simulation = start_simulation(Scenario::new(get_seed(), 4, 2))?;
        finalize_blocks(&mut simulation, 5)?;
        simulation.inject_fault(FaultKind::ClockSkew { offset_ms }, [PeerId(0)], WHOLE_RUN);
        check_schedule(&mut simulation, 20)?;
        let reported_ms = simulation.get_status(PeerId(0)).unwrap().clock_offset_ms;
        assert!(reported_ms.abs_diff(offset_ms) <= 3, "{reported_ms} ms, expected {offset_ms}");
    }
    Ok(())
}

#[test]
fn heights_start_together_while_timestamps_are_a_day_ahead() -> TestResult {
    let mut simulation = start_a_day_ahead()?;
    let elapsed = check_schedule(&mut simulation, 51)?;
    assert!(elapsed.abs_diff(51 * SECOND) <= MAX_START_SPREAD, "50 heights took {elapsed:?}");
    Ok(())
}

#[test]
fn blocks_stay_on_schedule_when_the_clocks_catch_up_with_the_timestamps() -> TestResult {
    for offset_ms in [1500, 1800, 2100] {
        let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
        simulation.inject_fault(
            FaultKind::ClockSkew { offset_ms },
            (0..7).map(PeerId),
            10 * SECOND,
        );
        // A block that waits for a missing chunk can be final after its timestamp despite an early start.
        simulation.set_interceptor(drop_witnesses(|_| true));
        simulation.run_for(15 * SECOND)?;
        for records in finalize_blocks(&mut simulation, 120)?.windows(2) {
            let interval = records[1].finalized_at - records[0].finalized_at;
            assert!(interval < SECOND * 11 / 10, "offset_ms={offset_ms}, interval {interval:?}");
        }
    }
    Ok(())
}

#[test]
fn paused_validator_rejoins_the_schedule_while_timestamps_are_ahead() -> TestResult {
    (0..5).into_par_iter().try_for_each(|phase_index| {
        let mut simulation = start_a_day_ahead()?;
        simulation.run_for(SECOND * phase_index / 5)?;
        simulation.inject_fault(FaultKind::Pause, [PeerId(0)], SECOND);
        simulation.run_for(10 * SECOND)?;
        check_schedule(&mut simulation, 20).map(drop)
    })
}

#[test]
fn false_certificate_times_do_not_raise_the_block_rate() -> TestResult {
    [1, 4].into_par_iter().try_for_each(|region_count| {
        let mut scenario = Scenario::new(get_seed(), 13, 2);
        scenario.region_count = region_count;
        scenario.adversary.validators = (0..4).map(ValidatorId).collect();
        scenario.adversary.behaviors = vec![Behavior::FalseAbsence];
        scenario.adversary.probability = 1.0;
        scenario.adversary.overstates_certificate_times = true;
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 5)?;
        let records = finalize_blocks(&mut simulation, 101)?;
        let elapsed = records[100].finalized_at - records[0].finalized_at;
        assert!(elapsed > 99 * SECOND, "region_count={region_count}: 100 blocks in {elapsed:?}");
        Ok(())
    })
}

#[test]
fn chain_time_of_long_blocks_stays_true_through_a_halt_and_a_restart() -> TestResult {
    [30, 45, 60].into_par_iter().try_for_each(|interval_seconds| {
        let mut scenario = Scenario::new(get_seed(), 8, 2);
        scenario.parameters.block_interval_ms = 1000 * interval_seconds;
        scenario.parameters.endorsement_timeout_ms = 600 * interval_seconds;
        scenario.workload.requests_per_second = 0;
        scenario.time_confirmation_start = Duration::MAX;
        let (mut simulation, interval) = (Simulation::new(scenario), interval_seconds * SECOND);
        let faults = [None, Some(FaultKind::Pause), Some(FaultKind::Outage(Outage::Kill))];
        for (nonce, fault) in (0..).zip(faults) {
            if let Some(kind) = fault {
                inject_everywhere(&mut simulation, kind, 5 * interval);
            }
            simulation.run_for(20 * interval)?;
            assert_chain_time_is_true(&simulation);
            let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], nonce, 1);
            let replica = list_replicas(&simulation, ShardId(0))[0];
            let hash = simulation.submit_transaction(replica, transfer);
            simulation.run_until(4 * interval, |state| state.find_outcome(&hash).is_some())?;
        }
        Ok(())
    })
}

#[test]
fn quick_restart_after_a_long_block_does_not_move_the_chain_time_ahead() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 8, 2);
    scenario.parameters.block_interval_ms = 60_000;
    scenario.parameters.endorsement_timeout_ms = 36_000;
    scenario.workload.requests_per_second = 0;
    scenario.time_confirmation_start = Duration::MAX;
    let (mut simulation, interval) = (Simulation::new(scenario), 60 * SECOND);
    simulation.run_until(10 * interval, |state| state.blocks().len() >= 5)?;
    simulation.run_for(SECOND)?;
    inject_everywhere(&mut simulation, FaultKind::Outage(Outage::Kill), SECOND);
    for block_count in 6..=15 {
        simulation.run_until(20 * interval, |state| state.blocks().len() >= block_count)?;
        let lead_ms = get_chain_lead_ms(&simulation);
        assert!(lead_ms <= 1000, "block_count {block_count}, lead_ms {lead_ms}");
    }
    Ok(())
}

#[test]
fn chain_with_long_blocks_starts_and_executes_transfers() -> TestResult {
    for interval_seconds in [30, 60] {
        let mut scenario = Scenario::new(get_seed(), 8, 2);
        scenario.parameters.block_interval_ms = 1000 * interval_seconds;
        scenario.parameters.endorsement_timeout_ms = 600 * interval_seconds;
        scenario.workload.requests_per_second = 0;
        let (mut simulation, interval) = (Simulation::new(scenario), interval_seconds * SECOND);
        simulation.run_until(6 * interval, |state| state.blocks().len() >= 3)?;
        let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 1);
        let hash =
            simulation.submit_transaction(list_replicas(&simulation, ShardId(0))[0], transfer);
        simulation.run_until(4 * interval, |state| state.find_outcome(&hash).is_some())?;
    }
    Ok(())
}

#[test]
fn chain_with_long_blocks_resumes_within_three_intervals_of_a_restart_at_height_1() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 8, 2);
    scenario.parameters.block_interval_ms = 60_000;
    scenario.parameters.endorsement_timeout_ms = 36_000;
    scenario.workload.requests_per_second = 0;
    let mut simulation = Simulation::new(scenario);
    simulation.run_until(180 * SECOND, |state| state.blocks().len() == 1)?;
    simulation.run_for(SECOND)?;
    inject_everywhere(&mut simulation, FaultKind::Outage(Outage::PowerLoss), SECOND);
    simulation.run_until(180 * SECOND, |state| state.blocks().len() == 2).map(drop)
}

/// Number of blocks after which a validator gives up its held time. It counts neither the first block after
/// a halt nor one that follows its parent within half a block interval.
const LAGGING_BLOCK_COUNT: u32 = 8;
/// Half a block interval, and a margin for the delivery of commits.
const MIN_COUNTED_BLOCK_GAP: Duration = Duration::from_millis(550);

#[test]
fn running_minority_gives_up_a_lead_that_the_restarted_validators_refuse() -> TestResult {
    let mut simulation = halt_majority_with_lead()?;
    // The delay makes every block count, whichever rounds fail.
    simulation.set_interceptor(build_filter(|_, _, message| match message {
        Message::AtHeight(_, HeightMessage::Vote(signed))
            if matches!(signed.vote.kind, VoteKind::Precommit(_)) =>
        {
            Some(MIN_COUNTED_BLOCK_GAP)
        }
        _ => Some(Duration::ZERO),
    }));
    finalize_blocks(&mut simulation, 1 + LAGGING_BLOCK_COUNT)?;
    simulation.set_interceptor(None);
    check_minority_proposals(&mut simulation)
}

#[test]
fn running_minority_gives_up_a_lead_while_blocks_catch_up_with_the_schedule() -> TestResult {
    let mut simulation = halt_majority_with_lead()?;
    let mut parent_time = finalize_blocks(&mut simulation, 1)?[0].finalized_at;
    let mut counted_block_count = 0;
    while counted_block_count < LAGGING_BLOCK_COUNT {
        let time = finalize_blocks(&mut simulation, 1)?[0].finalized_at;
        counted_block_count += u32::from(time - parent_time >= MIN_COUNTED_BLOCK_GAP);
        parent_time = time;
    }
    check_minority_proposals(&mut simulation)
}

/// Returns a network whose chain time was 600 s ahead, at the end of a 110 s outage of validators 0 to 4.
fn halt_majority_with_lead() -> Result<Simulation, Violation> {
    let mut scenario =
        Scenario { time_confirmation_start: Duration::MAX, ..Scenario::new(get_seed(), 7, 2) };
    scenario.workload.requests_per_second = 0;
    let (kind, nodes) =
        (FaultKind::ClockSkew { offset_ms: 600_000 }, scenario.iter_nodes().collect());
    scenario.faults.push(Fault { start: Duration::ZERO, duration: 20 * SECOND, nodes, kind });
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(30 * SECOND)?;
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), (0..5).map(PeerId), 110 * SECOND);
    simulation.run_for(110 * SECOND)?;
    Ok(simulation)
}

/// Checks that the next 40 blocks are final in round 0, and that validator 5 or 6 proposes one.
fn check_minority_proposals(simulation: &mut Simulation) -> TestResult {
    let blocks = finalize_blocks(simulation, 40)?;
    assert!(blocks.iter().all(|record| record.finalized.commit.round.0 == 0));
    assert!(blocks.iter().any(|record| record.finalized.block.header.proposer.0 >= 5));
    Ok(())
}

#[test]
fn block_from_before_a_halt_does_not_hide_it_while_the_clocks_are_slow() -> TestResult {
    let (mut simulation, halt) = (start_idle_network(Duration::MAX)?, 130 * SECOND);
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: -130_000 }, WHOLE_RUN);
    finalize_blocks(&mut simulation, 5)?;
    // All validators lock the next proposal, and finalize it only after the halt.
    simulation.set_interceptor(build_filter(|_, _, message| {
        let Message::AtHeight(_, HeightMessage::Vote(signed)) = message else {
            return Some(Duration::ZERO);
        };
        (!matches!(signed.vote.kind, VoteKind::Precommit(_))).then_some(Duration::ZERO)
    }));
    simulation.run_for(halt)?;
    simulation.set_interceptor(None);
    finalize_blocks(&mut simulation, 1)?;
    assert!(get_chain_lead_ms(&simulation) < -120_000, "the first block is not the locked one");
    finalize_blocks(&mut simulation, 5)?;
    let lead_ms = get_chain_lead_ms(&simulation);
    assert!((-40_000..=0).contains(&lead_ms), "lead_ms {lead_ms}");
    Ok(())
}

/// `outage` keeps one validator away from 30 s before a halt until its end.
fn check_halt_after_catching_up(outage: FaultKind) -> TestResult {
    let (mut simulation, halt) = (start_idle_network(Duration::MAX)?, 150 * SECOND);
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: -150_000 }, WHOLE_RUN);
    finalize_blocks(&mut simulation, 5)?;
    simulation.inject_fault(outage, [PeerId(0)], 30 * SECOND + halt);
    simulation.run_for(30 * SECOND)?;
    simulation.inject_fault(FaultKind::Pause, [PeerId(1), PeerId(2)], WHOLE_RUN);
    simulation.run_for(halt)?;
    finalize_blocks(&mut simulation, 15)?;
    let lead_ms = get_chain_lead_ms(&simulation);
    assert!((-40_000..=0).contains(&lead_ms), "lead_ms {lead_ms}");
    Ok(())
}

#[test]
fn validator_that_catches_up_during_a_halt_does_not_hide_it_while_the_clocks_are_slow() -> TestResult
{
    check_halt_after_catching_up(FaultKind::Pause)
}

#[test]
fn validator_that_restarts_during_a_halt_does_not_hide_it_while_the_clocks_are_slow() -> TestResult
{
    check_halt_after_catching_up(FaultKind::Outage(Outage::Kill))
}

#[test]
fn restarted_proposer_does_not_hide_a_halt_while_the_clocks_are_slow() -> TestResult {
    let (mut simulation, halt) = (start_idle_network(Duration::MAX)?, 150 * SECOND);
    inject_everywhere(&mut simulation, FaultKind::ClockSkew { offset_ms: -150_000 }, WHOLE_RUN);
    finalize_blocks(&mut simulation, 5)?;
    // The proposers of the first rounds are among those that restart.
    let mut restarted = Vec::new();
    for round in (0..).map(Round) {
        let proposer = PeerId::from(simulation.head().duties().get_proposer(round));
        if !restarted.contains(&proposer) {
            restarted.push(proposer);
        }
        if restarted.len() == 3 {
            break;
        }
    }
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), restarted, halt);
    simulation.run_for(halt)?;
    finalize_blocks(&mut simulation, 15)?;
    let lead_ms = get_chain_lead_ms(&simulation);
    assert!((-40_000..=0).contains(&lead_ms), "lead_ms {lead_ms}");
    Ok(())
}
