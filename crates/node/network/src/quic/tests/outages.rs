//! The suspension of connections during an outage, and their resumption.

use rstest::rstest;

use super::simulation::{PART_BYTES, Simulation};
use crate::Priority;

/// Returns two nodes that have each sent `byte_count` at the start of an outage of 40 s.
fn run_outage(muted_indexes: &[usize], byte_count: usize) -> Simulation {
    let mut simulation = Simulation::new(1, 1, 160).connect_nodes();
    muted_indexes.iter().for_each(|&index| simulation.nodes[index].is_muted = true);
    simulation.send_message(0, 1, Priority::Witness, byte_count);
    simulation.send_message(1, 0, Priority::Witness, byte_count);
    simulation.advance_time(6000);
    simulation.clear_measurements();
    simulation.advance_time(34_000);
    simulation
}

#[rstest]
fn resumes_both_ends_within_two_round_trips_and_with_normal_timers(
    #[values(&[0, 1][..], &[0], &[1])] muted_indexes: &[usize],
    #[values(0, 1)] probing_index: usize,
) {
    let mut simulation = run_outage(muted_indexes, 20_000);
    for node in &mut simulation.nodes {
        assert_eq!(node.suspended_count, 1);
        assert!(node.packet_sizes.len() <= 20, "{:?}", node.packet_sizes);
        node.is_muted = false;
    }
    simulation.attempt_resumptions(probing_index);
    simulation.advance_time(320);
    assert!(simulation.nodes.iter().all(|node| node.suspended_count == 0));
    simulation.advance_time(1000);
    for (from, to) in [(0, 1), (1, 0)] {
        simulation.clear_measurements();
        let repair_count = simulation.get_metrics(from).quic_repair_packets.get();
        simulation.send_message(from, to, Priority::Witness, PART_BYTES);
        simulation.advance_time(500);
        assert_eq!(simulation.get_metrics(from).quic_repair_packets.get(), repair_count + 3);
        // Only the retransmission timer can recover this message.
        simulation.nodes[from].is_muted = true;
        simulation.send_message(from, to, Priority::Sync, 200);
        simulation.advance_time(1);
        simulation.nodes[from].is_muted = false;
        simulation.advance_time(700);
        let latencies_ms = &simulation.nodes[to].latencies_ms;
        assert!(latencies_ms.len() == 2 && latencies_ms[0] == 80, "{latencies_ms:?}");
    }
}

#[test]
#[should_panic(expected = "node 0 failed: timed out")]
fn closes_connection_that_would_resume_with_much_stale_data() {
    run_outage(&[0, 1], PART_BYTES);
}

#[test]
#[should_panic(expected = "node 0 failed: timed out")]
fn closes_connection_after_a_suspension_of_five_minutes() {
    let mut simulation = run_outage(&[0, 1], 200);
    simulation.advance_time(270_000);
}
