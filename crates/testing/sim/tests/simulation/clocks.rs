use std::time::Duration;

use basalt_protocol::Message;
use basalt_sim::{Behavior, Fault, FaultKind, Scenario, Simulation, Violation};
use basalt_types::{PeerId, ValidatorId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

const DAY_MS: i64 = 86_400_000;
const MAX_START_SPREAD: Duration = Duration::from_millis(10);
const WHOLE_RUN: Duration = Duration::from_secs(3600);

/// Gives each validator a clock error of up to `max_offset_ms` in either direction.
fn build_skewed_scenario(validator_count: usize, max_offset_ms: i64) -> Scenario {
    let mut scenario = Scenario::new(1, validator_count, 2);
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

#[test]
fn clock_jump_of_one_validator_is_reported_and_costs_no_round() -> TestResult {
    for offset_ms in [-DAY_MS, -250, 250, DAY_MS] {
        let mut simulation = start_simulation(Scenario::new(1, 4, 2))?;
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
    let mut simulation = start_simulation(Scenario::new(1, 7, 2))?;
    let kind = FaultKind::ClockSkew { offset_ms: DAY_MS };
    simulation.inject_fault(kind, (0..7).map(PeerId), 10 * SECOND);
    simulation.run_for(15 * SECOND)?;
    let elapsed = check_schedule(&mut simulation, 51)?;
    assert!(elapsed.abs_diff(51 * SECOND) <= MAX_START_SPREAD, "50 heights took {elapsed:?}");
    Ok(())
}

#[test]
fn blocks_stay_on_schedule_when_the_clocks_catch_up_with_the_timestamps() -> TestResult {
    for offset_ms in [1500, 1800, 2100] {
        let mut simulation = start_simulation(Scenario::new(1, 7, 2))?;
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
        let mut simulation = start_simulation(Scenario::new(1, 7, 2))?;
        let kind = FaultKind::ClockSkew { offset_ms: DAY_MS };
        simulation.inject_fault(kind, (0..7).map(PeerId), 10 * SECOND);
        simulation.run_for(15 * SECOND + SECOND * phase_index / 5)?;
        simulation.inject_fault(FaultKind::Pause, [PeerId(0)], SECOND);
        simulation.run_for(10 * SECOND)?;
        check_schedule(&mut simulation, 20).map(drop)
    })
}

#[test]
fn false_certificate_times_do_not_raise_the_block_rate() -> TestResult {
    [1, 4].into_par_iter().try_for_each(|region_count| {
        let mut scenario = Scenario::new(1, 13, 2);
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
