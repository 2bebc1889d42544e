//! Open defects. Each test ends with an assertion of the right behavior, which is expected to fail.

use std::time::Duration;

use basalt_protocol::Message;
use basalt_sim::{FaultKind, Outage};
use basalt_types::PeerId;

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
