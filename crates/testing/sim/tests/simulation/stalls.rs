use std::time::Duration;

use basalt_sim::{BlockRecord, Fault, FaultKind, Outage, Scenario, Simulation};
use basalt_types::{PeerId, ValidatorId};

use crate::support::*;

const STALLS_START: Duration = Duration::from_secs(6);
const STALLS_END: Duration = Duration::from_secs(60);
const STALL_PERIOD: Duration = Duration::from_millis(370);

/// Pauses the first `stalling_count` validators for `pause_ms` of every period, at different phases,
/// and runs until 6 s after the first pause.
fn start_stalls(mut scenario: Scenario, stalling_count: u16, pause_ms: u64) -> Simulation {
    let duration = Duration::from_millis(pause_ms);
    for index in 0..stalling_count {
        let first_start = STALLS_START + STALL_PERIOD * index.into() / stalling_count.into();
        let starts = (0..).map(|period_index| first_start + STALL_PERIOD * period_index);
        for start in starts.take_while(|&start| start < STALLS_END) {
            let nodes = vec![PeerId(index)];
            scenario.faults.push(Fault { start, duration, nodes, kind: FaultKind::Pause });
        }
    }
    let mut simulation = Simulation::new(scenario);
    assert_eq!(simulation.run_for(STALLS_START + 6 * SECOND), Ok(()));
    simulation
}

fn list_absent_ids(record: &BlockRecord) -> Vec<u16> {
    let validators = record.head.validators().iter_validators();
    validators.filter(|&id| !record.head.duties().is_present(id)).map(|id| id.0).collect()
}

#[test]
fn stalling_validators_decline_their_duties_until_the_stalls_end() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 18, 4);
    scenario.stakes[..2].fill(2000);
    scenario.config.max_direct_bytes = 0;
    let mut simulation = start_stalls(scenario, 2, 330);
    let blocks = finalize_blocks(&mut simulation, 45)?;
    assert_eq!(count_chunks(blocks), 4 * 45);
    for record in blocks {
        assert_eq!(list_absent_ids(record), [0, 1], "height {}", record.head.height());
    }
    // Their acknowledgements still confirm that chunks are durable.
    let head = simulation.head();
    let acknowledged_height = head.state().get_acknowledged_height(ValidatorId(0));
    assert!(head.height().count_blocks_since(acknowledged_height) <= 8);

    simulation.run_for(STALLS_END + 14 * SECOND - simulation.now())?;
    assert!(list_absent_ids(&finalize_blocks(&mut simulation, 1)?[0]).is_empty());
    simulation.run_until_recovered()
}

#[test]
fn stalls_of_all_validators_keep_their_duties_and_reveal_a_stopped_one() -> TestResult {
    let mut simulation =
        start_stalls(Scenario { region_count: 1, ..Scenario::new(get_seed(), 10, 2) }, 9, 200);
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [PeerId(9)], STALLS_END);
    simulation.run_for(15 * SECOND)?;
    assert!((0..9).all(|index| simulation.get_status(PeerId(index)).unwrap().is_stalling));
    for record in finalize_blocks(&mut simulation, 20)? {
        assert_eq!(list_absent_ids(record), [9], "height {}", record.head.height());
    }
    simulation.run_until_recovered()
}

#[test]
fn validator_reports_a_write_that_hangs_until_it_ends() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 4, 2))?;
    simulation.inject_fault(FaultKind::SlowDisk { latency: 40 * SECOND }, [PeerId(0)], 2 * SECOND);
    for (duration, expected) in [(9 * SECOND, false), (4 * SECOND, true), (50 * SECOND, false)] {
        simulation.run_for(duration)?;
        assert_eq!(simulation.get_status(PeerId(0)).unwrap().has_hung_write, expected);
    }
    Ok(())
}

#[test]
fn two_long_pauses_are_not_stalling() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 4, 2))?;
    for expected in [false, false, true] {
        simulation.inject_fault(FaultKind::Pause, [PeerId(0)], SECOND);
        simulation.run_for(3 * SECOND)?;
        assert_eq!(simulation.get_status(PeerId(0)).unwrap().is_stalling, expected);
    }
    Ok(())
}

/// The quorum of acknowledgements needs the most distant region, which takes almost as long.
#[test]
fn validators_whose_messages_leave_300_ms_late_stay_absent_wherever_the_proposer_is() -> TestResult
{
    let mut simulation = start_simulation(Scenario::new(get_seed(), 40, 2))?;
    simulation.set_interceptor(build_filter(|from, _, _| {
        Some(Duration::from_millis(if from.0 < 8 { 300 } else { 0 }))
    }));
    finalize_blocks(&mut simulation, 8)?;
    for record in finalize_blocks(&mut simulation, 30)? {
        assert_eq!(
            list_absent_ids(record),
            Vec::from_iter(0..8),
            "height {}",
            record.head.height()
        );
    }
    simulation.set_interceptor(None);
    assert!(list_absent_ids(&finalize_blocks(&mut simulation, 5)?[4]).is_empty());
    Ok(())
}

#[test]
fn validator_with_slow_jobs_declines_its_duties_although_it_acknowledges_in_time() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 16, 2))?;
    simulation.inject_fault(FaultKind::SlowCpu { factor: 100 }, [PeerId(0)], 20 * SECOND);
    let end = simulation.now() + 20 * SECOND;
    finalize_blocks(&mut simulation, 9)?;
    for record in finalize_blocks(&mut simulation, 10)? {
        assert_eq!(list_absent_ids(record), [0], "height {}", record.head.height());
    }
    simulation.run_for(end + 5 * SECOND - simulation.now())?;
    assert!(!simulation.get_status(PeerId(0)).unwrap().is_stalling);
    Ok(())
}

#[test]
fn validators_with_slower_endorsements_than_most_lose_their_duties_until_all_are_slow() -> TestResult
{
    let mut scenario = Scenario::new(get_seed(), 40, 4);
    scenario.hardware.block_verification_time = Duration::from_micros(100);
    let mut simulation = start_simulation(scenario)?;
    // A witness then takes about 40 ms, which is too short for a stall or a late acknowledgement.
    for (slow_ids, expected) in [(0..2, vec![0, 1]), (2..40, vec![])] {
        let fault = FaultKind::SlowCpu { factor: 70 };
        simulation.inject_fault(fault, slow_ids.map(PeerId), 100 * SECOND);
        finalize_blocks(&mut simulation, 15)?;
        for record in finalize_blocks(&mut simulation, 10)? {
            assert_eq!(list_absent_ids(record), expected, "height {}", record.head.height());
        }
        assert!(!simulation.get_status(PeerId(0)).unwrap().is_stalling);
    }
    Ok(())
}
