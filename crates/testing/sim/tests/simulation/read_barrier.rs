//! Reads at the instant at which a barrier one block too low would be stale.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{Scenario, Simulation};
use basalt_types::{PeerId, VoteKind};

use crate::support::*;

/// Only collectors have the newest block. The other validators have acknowledged its parent, and
/// form a quorum that reports the parent to the observer.
#[test]
fn barrier_covers_a_block_that_only_its_collectors_have_finalized() -> TestResult {
    let mut scenario = Scenario {
        region_count: 1,
        observers: vec![Vec::new()],
        ..Scenario::new(get_seed(), 16, 2)
    };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    simulation.set_interceptor(build_filter(|_, _, message| match message {
        Message::AtHeight(_, HeightMessage::Certificate(certificate))
            if matches!(certificate.vote.kind, VoteKind::Precommit(_)) =>
        {
            Some(SECOND / 4)
        }
        _ => Some(Duration::ZERO),
    }));
    for _ in 0..5 {
        finalize_blocks(&mut simulation, 1)?;
        (0..17).for_each(|index| simulation.request_read_barrier(PeerId(index)));
        finalize_blocks(&mut simulation, 5)?;
    }
    assert_eq!(simulation.counters().get("client.read_answered"), 5 * 17);
    Ok(())
}

#[test]
fn barrier_takes_one_round_trip_at_any_time_of_a_height() -> TestResult {
    let mut scenario = Scenario { observers: vec![Vec::new()], ..Scenario::new(get_seed(), 16, 2) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 5)?;
    for round in 1..=20 {
        (0..17).for_each(|index| simulation.request_read_barrier(PeerId(index)));
        simulation.run_for(Duration::from_millis(450))?;
        assert_eq!(simulation.counters().get("client.read_answered"), round * 17);
    }
    Ok(())
}

/// Gateways and clients wait for a fixed time.
#[test]
fn barrier_is_not_slower_with_a_longer_block_interval() -> TestResult {
    for (validator_count, max_duration) in [(16, SECOND), (104, 4 * SECOND)] {
        let mut scenario = Scenario::new(get_seed(), validator_count, 2);
        scenario.parameters.block_interval_ms = 60_000;
        scenario.parameters.endorsement_timeout_ms = 36_000;
        scenario.workload.requests_per_second = 0;
        let mut simulation = Simulation::new(scenario);
        simulation.run_until(3600 * SECOND, |state| state.blocks().len() >= 3)?;
        for read_count in 1..=20 {
            simulation.request_read_barrier(PeerId(0));
            simulation.run_for(max_duration)?;
            let answered_count = simulation.counters().get("client.read_answered");
            assert_eq!(answered_count, read_count, "validator_count={validator_count}");
        }
    }
    Ok(())
}

#[test]
fn barrier_repeats_a_lost_query_as_soon_with_a_longer_block_interval() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 2);
    scenario.parameters.block_interval_ms = 60_000;
    scenario.parameters.endorsement_timeout_ms = 36_000;
    scenario.workload.requests_per_second = 0;
    let mut simulation = Simulation::new(scenario);
    simulation.run_until(3600 * SECOND, |state| state.blocks().len() >= 3)?;
    simulation.set_interceptor(build_filter(|_, _, message| {
        (!matches!(message, Message::HeadQuery { .. })).then_some(Duration::ZERO)
    }));
    simulation.request_read_barrier(PeerId(0));
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.counters().get("client.read_answered"), 0);
    simulation.set_interceptor(build_filter(|_, _, _| Some(Duration::ZERO)));
    simulation.run_for(2 * SECOND)?;
    assert_eq!(simulation.counters().get("client.read_answered"), 1);
    Ok(())
}

/// The budget allows 96 probes a second. With reads at every validator, they would start 520.
#[test]
fn barrier_takes_one_round_trip_in_a_large_network_unless_reads_are_steady() -> TestResult {
    const VALIDATOR_COUNT: u16 = 104;
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 12)?;
    for round in 1..=4 {
        (0..8).for_each(|index| simulation.request_read_barrier(PeerId(index)));
        simulation.run_for(Duration::from_millis(450))?;
        assert_eq!(simulation.counters().get("client.read_answered"), round * 8);
    }

    let query_count = Arc::new(AtomicU64::new(0));
    let counter = query_count.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        counter.fetch_add(matches!(message, Message::HeadQuery { .. }).into(), Relaxed);
        Some(Duration::ZERO)
    }));
    let mut onset_count = 0;
    for round in 0..25 {
        if round == 15 {
            onset_count = query_count.load(Relaxed);
        }
        (0..VALIDATOR_COUNT).for_each(|index| simulation.request_read_barrier(PeerId(index)));
        simulation.run_for(SECOND / 5)?;
    }
    finalize_blocks(&mut simulation, 3)?;
    let expected = 4 * 8 + 25 * u64::from(VALIDATOR_COUNT);
    assert_eq!(simulation.counters().get("client.read_answered"), expected);
    // The onset lasts 3 s, and the budget has a burst of 1 s.
    assert!(onset_count <= 4 * 10_000, "onset_count={onset_count}");
    assert_eq!(query_count.load(Relaxed), onset_count);
    Ok(())
}
