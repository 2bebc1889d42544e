//! Open defects. Each test ends with an assertion of the right behavior, which is expected to fail.

use std::time::Duration;

use basalt_protocol::Message;
use basalt_sim::{Fault, FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, Round};

use crate::last_copy::{count_releases, remove_replica};
use crate::support::*;

#[test]
#[should_panic(expected = "known issue")]
fn history_that_no_node_has_does_not_prevent_the_release_of_a_stopped_validator() {
    let (mut simulation, validator) = remove_replica(<[_]>::to_vec).unwrap();
    simulation.inject_lasting_fault(FaultKind::Outage(Outage::PowerLoss), vec![validator.into()]);
    simulation.run_for(SECOND).unwrap();
    simulation.set_interceptor(None);
    // A running validator is released within 160 s.
    simulation.run_for(320 * SECOND).unwrap();
    assert_eq!(count_releases(&simulation, validator), 7, "known issue");
}

/// Returns how many of 40 heights need a second round, while the honest clocks are spread over 10 s.
/// If `is_lying`, validator 3 reports the highest time to validator 2, and the lowest to the others.
fn count_retried_heights(is_lying: bool) -> Result<usize, Violation> {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    for (node, offset_ms) in [(PeerId(0), -5000), (PeerId(2), 5000)] {
        let (kind, nodes) = (FaultKind::ClockSkew { offset_ms }, vec![node]);
        scenario.faults.push(Fault { start: Duration::ZERO, duration: 3600 * SECOND, nodes, kind });
    }
    let mut simulation = Simulation::new(scenario);
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let mut message = message.clone();
        if let (true, 3, Message::Pong { unix_ms, .. }) = (is_lying, from.0, &mut message) {
            *unix_ms = if to == PeerId(2) { u64::MAX } else { 0 };
        }
        vec![(Duration::ZERO, message)]
    })));
    finalize_blocks(&mut simulation, 10)?;
    let blocks = finalize_blocks(&mut simulation, 40)?;
    Ok(blocks.iter().filter(|record| record.finalized.commit.round > Round(0)).count())
}

#[test]
#[should_panic(expected = "known issue")]
fn false_clock_costs_no_round_while_honest_clocks_are_spread_over_ten_seconds() {
    assert_eq!(count_retried_heights(false), Ok(0));
    assert_eq!(count_retried_heights(true).unwrap(), 0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn release_by_an_earlier_version_outlasts_the_upgrade() {
    let (mut simulation, validator) = remove_replica(|_| Vec::new()).unwrap();
    simulation.run_until(160 * SECOND, |state| count_releases(state, validator) == 8).unwrap();
    simulation.run_for(SECOND).unwrap();
    // Release 0.3.0 stores no release, and its nodes send no report.
    let node = PeerId((validator.0 + 1) % 8);
    simulation.get_disk(node).corrupt_file("released-validators", Vec::clear).unwrap();
    simulation.set_interceptor(build_filter(|_, _, message| {
        (!matches!(message, Message::HistoryReports(_))).then_some(Duration::ZERO)
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [node], SECOND);
    simulation.run_for(20 * SECOND).unwrap();
    assert!(simulation.get_retirements(node).unwrap().is_released(validator), "known issue");
}
