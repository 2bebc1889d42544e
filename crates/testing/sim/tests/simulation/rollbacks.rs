//! Outdated disks and memory, duplicate processes, and forks beyond the fault assumptions.

use std::time::Duration;

use basalt_protocol::{HaltCause, HeightMessage, Message, VotingState};
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, Round};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

const NODE: PeerId = PeerId(0);
const OBSERVER: PeerId = PeerId(13);
const KILL: FaultKind = FaultKind::Outage(Outage::Kill);

#[test]
fn old_disk_does_not_sign_twice_although_its_collectors_restarted() -> TestResult {
    list_seeds(4).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_simulation(Scenario::new(seed, 13, 2))?;
        let collectors = simulation.head().duties().get_collectors(Round(0));
        let proposer = PeerId::from(collectors[0]);
        simulation.inject_fault(FaultKind::Backup, [proposer], Duration::ZERO);
        // A late vote of the parent's height would leave evidence with other collectors.
        let height = simulation.head().height().next();
        simulation.set_interceptor(build_filter(move |from, _, message| match message {
            Message::AtHeight(_, HeightMessage::Vote(signed)) => {
                (from == proposer && signed.vote.height == height).then_some(Duration::ZERO)
            }
            _ => Some(Duration::ZERO),
        }));
        simulation.run_for(3 * SECOND)?;
        simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), [proposer], SECOND);
        simulation.inject_fault(KILL, collectors[1..].to_vec(), SECOND);
        simulation.run_for(20 * SECOND)?;
        assert_eq!(simulation.counters().get("node.rollback_detected"), 0, "no evidence remains");
        simulation.set_interceptor(None);
        simulation.run_until_recovered()
    })
}

#[test]
fn validator_with_outdated_memory_stops_voting_and_rejoins() -> TestResult {
    let mut simulation = start_simulation(Scenario {
        permits_undetected_rollback: true,
        ..Scenario::new(get_seed(), 7, 2)
    })?;
    simulation.inject_fault(FaultKind::Pause, [NODE], 15 * SECOND);
    simulation.inject_fault(FaultKind::Duplicate, [NODE], 15 * SECOND);
    simulation.run_for(15 * SECOND)?;
    simulation.run_until(2 * SECOND, |state| {
        state.get_status(NODE).is_some_and(|status| status.voting_state == VotingState::Rejoining)
    })?;
    simulation.run_until_recovered()?;
    assert_eq!(simulation.counters().get("node.rollback_detected"), 1);
    Ok(())
}

#[test]
fn read_that_waits_on_a_validator_with_outdated_memory_is_not_stale() -> TestResult {
    list_seeds(8).into_par_iter().try_for_each(|seed| {
        let scenario = Scenario { permits_undetected_rollback: true, ..Scenario::new(seed, 7, 2) };
        let mut simulation = start_simulation(scenario)?;
        for kind in [FaultKind::Pause, FaultKind::Duplicate] {
            simulation.inject_fault(kind, [NODE], 15 * SECOND);
        }
        simulation.run_for(15 * SECOND)?;
        simulation.request_read_barrier(NODE);
        simulation.run_until_recovered()
    })
}

#[test]
fn second_process_with_a_validator_key_halts_and_the_first_continues() -> TestResult {
    list_seeds(8).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_simulation(Scenario::new(seed, 7, 2))?;
        simulation.inject_fault(FaultKind::Duplicate, [NODE], 10 * SECOND);
        simulation.run_for(9 * SECOND)?;
        let duplicate = simulation.find_duplicate(NODE).unwrap();
        assert_eq!(
            [NODE, duplicate].map(|node| simulation.get_halt_cause(node)),
            [None, Some(HaltCause::DuplicateProcess)],
            "seed {seed}"
        );
        simulation.run_until_recovered()
    })
}

/// Stops all 13 validators. After 5 s, five restart on old disks and four that were behind. The
/// four with the newest blocks restart after 40 s, and the observer after `observer_outage`.
fn restart_outdated_quorum(observer_outage: Duration) -> Result<Simulation, Violation> {
    let mut scenario = Scenario {
        observers: vec![Vec::new()],
        permits_undetected_rollback: true,
        ..Scenario::new(get_seed(), 13, 2)
    };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    simulation.inject_fault(FaultKind::Backup, (0..5).map(PeerId), Duration::ZERO);
    simulation.inject_fault(KILL, (5..9).map(PeerId), 20 * SECOND);
    simulation.run_for(15 * SECOND)?;
    simulation.inject_fault(KILL, (0..5).map(PeerId), 5 * SECOND);
    simulation.inject_fault(KILL, (9..13).map(PeerId), 40 * SECOND);
    simulation.inject_fault(KILL, [OBSERVER], observer_outage);
    simulation.run_for(SECOND)?;
    (0..5).for_each(|index| simulation.restore_backup(PeerId(index)));
    Ok(simulation)
}

#[test]
fn reconnecting_observer_keeps_disks_from_before_block_1_from_starting_a_second_chain() -> TestResult
{
    let (validators, observer) = ((0..4).map(PeerId), PeerId(4));
    let mut scenario = Scenario {
        observers: vec![Vec::new()],
        permits_undetected_rollback: true,
        ..Scenario::new(get_seed(), 4, 2)
    };
    scenario.workload.requests_per_second = 0;
    let mut simulation = Simulation::new(scenario);
    simulation.inject_fault(FaultKind::Backup, validators.clone(), Duration::ZERO);
    finalize_blocks(&mut simulation, 10)?;
    simulation.inject_fault(KILL, validators.clone(), SECOND);
    simulation.inject_fault(ISOLATION, [observer], 7 * SECOND);
    simulation.run_for(SECOND / 2)?;
    validators.clone().for_each(|node| simulation.restore_backup(node));
    simulation.run_for(30 * SECOND)?;
    for node in validators {
        assert!(simulation.get_status(node).unwrap().voting_state < VotingState::Voting);
    }
    Ok(())
}

#[test]
fn observer_with_newer_blocks_keeps_an_outdated_quorum_from_resuming() -> TestResult {
    let mut simulation = restart_outdated_quorum(Duration::ZERO)?;
    simulation.run_for(35 * SECOND)?;
    for node in (0..9).map(PeerId) {
        assert!(
            simulation.get_status(node).unwrap().voting_state < VotingState::Voting,
            "node {node}"
        );
    }
    assert!(simulation.counters().get("node.blocks_missing") >= 9);

    // The newest blocks reveal that over a third of stake has lost its votes, so the halt lasts.
    simulation.run_for(15 * SECOND)?;
    assert_eq!(simulation.counters().get("node.rollback_detected"), 5);
    for node in (0..=OBSERVER.0).map(PeerId) {
        assert_eq!(simulation.get_status(node).unwrap().height, simulation.head().height());
    }
    Ok(())
}

#[test]
fn observer_of_long_blocks_reports_its_head_before_old_disks_resume() -> TestResult {
    // The delays cover each phase of the observer's timers.
    [1, 8, 15, 22].into_par_iter().try_for_each(|delay_seconds| {
        let mut scenario = Scenario {
            observers: vec![Vec::new()],
            permits_undetected_rollback: true,
            ..Scenario::new(get_seed(), 13, 2)
        };
        scenario.parameters.block_interval_ms = 60_000;
        scenario.parameters.endorsement_timeout_ms = 36_000;
        scenario.workload.requests_per_second = 0;
        let (mut simulation, validators) = (Simulation::new(scenario), (0..13).map(PeerId));
        simulation.run_until(400 * SECOND, |state| state.blocks().len() == 2)?;
        simulation.run_for(SECOND)?;
        simulation.inject_fault(FaultKind::Backup, validators.clone(), Duration::ZERO);
        simulation.run_until(400 * SECOND, |state| {
            state.get_status(OBSERVER).is_some_and(|status| status.height.0 == 4)
        })?;
        simulation.inject_fault(KILL, validators.clone(), delay_seconds * SECOND);
        simulation.run_for(SECOND / 2)?;
        validators.clone().for_each(|node| simulation.restore_backup(node));
        // The checker reports a second block of any height.
        simulation.run_for(400 * SECOND)?;
        for node in validators {
            let voting_state = simulation.get_status(node).unwrap().voting_state;
            assert!(
                voting_state < VotingState::Voting,
                "node {node}, delay_seconds {delay_seconds}"
            );
        }
        Ok(())
    })
}

#[test]
fn every_node_halts_once_two_branches_meet() -> TestResult {
    let mut simulation = restart_outdated_quorum(40 * SECOND)?;
    let (end, mut has_forked) = (simulation.now() + 42 * SECOND, false);
    while let Err(violation) = simulation.run_for(end - simulation.now()) {
        has_forked |= matches!(violation, Violation::ConflictingBlock { .. });
        assert!(has_forked, "{violation}");
    }
    for node in (0..=OBSERVER.0).map(PeerId) {
        let cause = simulation.get_halt_cause(node);
        assert!(
            matches!(cause, Some(HaltCause::ConflictingCommits { .. })),
            "node {node}: {cause:?}"
        );
    }
    Ok(())
}
