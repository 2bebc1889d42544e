//! The number and sizes of packets, and their metrics.

use rstest::rstest;

use super::simulation::{PART_BYTES, Simulation};
use crate::{Priority, rate_limit::PEER_INPUT};

#[rstest]
#[case::same_region(2, false)]
#[case::other_region(160, true)]
fn counts_all_wire_bytes_between_regions(#[case] round_trip_ms: u64, #[case] is_remote: bool) {
    let mut simulation = Simulation::new(1, 1, round_trip_ms).connect_nodes();
    simulation.nodes[1].loss_rate = 0.02;
    for priority in Priority::ALL.repeat(5) {
        simulation.send_message(0, 1, priority, PART_BYTES);
        simulation.advance_time(1000);
    }
    for (index, node) in simulation.nodes.iter().enumerate() {
        let metrics = simulation.get_metrics(index);
        let expected = if is_remote { node.packet_sizes.iter().sum() } else { 0 };
        assert_eq!(metrics.cross_region_bytes.get() as usize, expected);
        assert_eq!(metrics.quic_sent_packets.get() as usize, node.packet_sizes.len());
    }
    assert!(simulation.get_metrics(0).quic_lost_packets.get() > 0);
    assert_eq!(simulation.get_metrics(0).quic_repair_packets.get() > 0, is_remote);
    assert_eq!(simulation.get_metrics(1).quic_restored_packets.get() > 0, is_remote);
}

#[rstest]
#[case::vote(200, 1)]
#[case::witness_part(PART_BYTES, 41)]
fn acknowledges_message_with_one_packet(#[case] byte_count: usize, #[case] packet_count: usize) {
    let mut simulation = Simulation::new(1, 1, 2).connect_nodes();
    simulation.clear_measurements();
    for _ in 0..4 {
        simulation.send_message(0, 1, Priority::Witness, byte_count);
        simulation.advance_time(2003);
    }
    let counts = [0, 1].map(|index| simulation.nodes[index].packet_sizes.len());
    assert_eq!(counts, [4 * packet_count, 4]);
}

#[test]
fn sends_one_packet_per_keepalive_interval_when_idle() {
    let mut simulation = Simulation::new(1, 1, 160).connect_nodes();
    simulation.advance_time(30_000);
    simulation.clear_measurements();
    simulation.advance_time(100_000);
    assert_eq!([0, 1].map(|index| simulation.nodes[index].packet_sizes.len()), [4, 4]);
}

#[test]
fn sends_keepalives_of_many_connections_together() {
    let mut simulation = Simulation::new(1, 20, 2).connect_nodes();
    for receiver in 1..=20 {
        simulation.send_message(0, receiver, Priority::Consensus, 200);
        simulation.advance_time(50);
    }
    let count_packets = |_| {
        simulation.clear_measurements();
        simulation.advance_time(10);
        simulation.nodes[0].packet_sizes.len()
    };
    let batch_sizes = Vec::from_iter((0..3000).map(count_packets).filter(|&count| count > 0));
    assert!(batch_sizes.len() <= 2 && batch_sizes.iter().sum::<usize>() == 20, "{batch_sizes:?}");
}

#[rstest]
fn acknowledges_complete_message_without_timer(#[values(false, true)] has_reply: bool) {
    let mut simulation = Simulation::new(1, 1, 2).connect_nodes();
    simulation.clear_measurements();
    simulation.send_message(0, 1, Priority::Consensus, 200);
    simulation.advance_time(2);
    assert_eq!(simulation.nodes[1].latencies_ms.len(), 1);
    if has_reply {
        simulation.send_message(1, 0, Priority::Consensus, 200);
    }
    for duration_ms in [1, 100] {
        simulation.advance_time(duration_ms);
        assert_eq!(simulation.nodes[1].packet_sizes.len(), 1);
    }
}

#[test]
fn acknowledges_on_time_while_retransmission_waits_for_pacer() {
    let mut simulation = Simulation::new(1, 1, 2).connect_nodes();
    for index in 0..100 {
        // Two thirds of the attempts overflow, which lowers the rate to its minimum.
        simulation.path_mtu = if index % 3 == 2 { 1500 } else { 200 };
        if index % 6 == 0 {
            simulation.send_message(0, 1, Priority::Witness, PART_BYTES);
            simulation.send_message(0, 1, Priority::Transactions, 20);
        }
        simulation.advance_time(25);
        simulation.clear_measurements();
        simulation.send_message(1, 0, Priority::Consensus, 20);
        simulation.advance_time(25);
        assert!(!simulation.nodes[0].packet_sizes.is_empty(), "index {index}");
    }
    assert!(simulation.get_metrics(0).quic_slowdowns.get() > 0);
}

#[test]
fn stops_sending_messages_to_silent_peer_until_it_answers() {
    let mut simulation = Simulation::new(1, 1, 2).connect_nodes();
    simulation.nodes[1].loss_rate = 1.0;
    simulation.send_message(0, 1, Priority::Consensus, 200);
    simulation.advance_time(1100);
    simulation.clear_measurements();
    simulation.send_message(0, 1, Priority::Witness, PART_BYTES);
    simulation.advance_time(2000);
    let sent_bytes: usize = simulation.nodes[0].packet_sizes.iter().sum();
    assert!(sent_bytes < 1000, "sent_bytes {sent_bytes}");
    simulation.nodes[1].loss_rate = 0.0;
    simulation.advance_time(1000);
    assert_eq!(simulation.nodes[1].latencies_ms.len(), 2);
}

#[rstest]
fn delivers_promptly_after_path_drops_full_packets(#[values(2, 160)] round_trip_ms: u64) {
    let mut simulation = Simulation::new(1, 1, round_trip_ms).connect_nodes();
    simulation.path_mtu = 1380;
    for _ in 0..20 {
        simulation.send_message(0, 1, Priority::Witness, PART_BYTES);
        simulation.advance_time(500);
    }
    let latencies_ms = &simulation.nodes[1].latencies_ms;
    assert!(latencies_ms[0] < 5 * round_trip_ms + 100, "{latencies_ms:?}");
    assert_eq!(latencies_ms[2..], [round_trip_ms / 2; 18]);
}

/// Sends a witness part and then a vote to each receiver, with a vote in reply. Returns the time in
/// which each message arrived, and requires all of them within a block interval of 1 s.
fn measure_height_latencies(simulation: &mut Simulation) -> Vec<u64> {
    simulation.clear_measurements();
    let receivers = 1..simulation.nodes.len();
    for receiver in receivers.clone() {
        simulation.send_message(0, receiver, Priority::Witness, PART_BYTES);
    }
    simulation.advance_time(600);
    for receiver in receivers.clone() {
        simulation.send_message(0, receiver, Priority::Consensus, 2000);
        simulation.send_message(receiver, 0, Priority::Consensus, 2000);
    }
    simulation.advance_time(400);
    let latencies_ms = simulation.nodes.iter().flat_map(|node| node.latencies_ms.iter().copied());
    let latencies_ms = Vec::from_iter(latencies_ms);
    assert_eq!(latencies_ms.len(), 3 * receivers.len(), "{latencies_ms:?}");
    latencies_ms
}

/// The process test of a falling MTU has 2 s blocks. This one needs no margin for a busy machine.
#[rstest]
fn heights_are_normal_one_second_after_the_interface_mtu_falls(
    #[values(2, 70)] round_trip_ms: u64,
) {
    /// Smaller packets have more headers to pace.
    const TOLERANCE_MS: u64 = 3;
    let mut simulation = Simulation::new(1, 7, round_trip_ms).connect_nodes();
    let measure_max_latency =
        |simulation: &mut _| measure_height_latencies(simulation).into_iter().max().unwrap();
    let normal_ms = (0..5).map(|_| measure_max_latency(&mut simulation)).max().unwrap();
    simulation.interface_mtu = 1380;
    let latencies_ms = Vec::from_iter((0..15).map(|_| measure_max_latency(&mut simulation)));
    assert!(
        latencies_ms[1..].iter().all(|&latency_ms| latency_ms <= normal_ms + TOLERANCE_MS),
        "normal_ms {normal_ms}, latencies_ms {latencies_ms:?}"
    );
    assert!(latencies_ms[0] <= normal_ms + 2 * round_trip_ms + 15, "{latencies_ms:?}");
}

#[test]
fn finds_smaller_mtu_after_failed_probes_and_recovers_the_full_one() {
    let mut simulation = Simulation::new(1, 1, 2);
    simulation.path_mtu = 1420;
    simulation = simulation.connect_nodes();
    let packet_sizes = [(); 2].map(|()| {
        simulation.clear_measurements();
        simulation.send_message(0, 1, Priority::Witness, PART_BYTES);
        simulation.path_mtu = 1500;
        simulation.advance_time(50_000);
        simulation.nodes[0].packet_sizes[0]
    });
    assert_eq!(packet_sizes, [1364, 1500]);
}

#[test]
#[should_panic(expected = "node 0 failed: the peer acknowledges pings, but almost no data")]
fn disconnects_peer_that_reports_most_data_as_lost() {
    // With under a third of its region's stake, the peer causes only one slowdown.
    let mut simulation = Simulation::new(1, 4, 2).connect_nodes();
    simulation.clear_measurements();
    for part_count in 1..100 {
        simulation.send_message(0, 1, Priority::Witness, PART_BYTES);
        // The acknowledgement of each short message reveals one more loss of the part.
        for path_mtu in [200, 200, 200, 200, 1500, 1500] {
            simulation.path_mtu = path_mtu;
            simulation.send_message(0, 1, Priority::Consensus, 20);
            simulation.advance_time(50);
        }
        let sent_bytes: usize = simulation.nodes[0].packet_sizes.iter().sum();
        assert!(sent_bytes < (5 << 20) + 2 * part_count * PART_BYTES, "sent_bytes {sent_bytes}");
    }
}

#[test]
#[should_panic(expected = "node 0 failed: the peer acknowledges pings, but almost no data")]
fn disconnects_peer_that_reports_all_data_as_lost() {
    let mut simulation = Simulation::new(1, 1, 2).connect_nodes();
    simulation.clear_measurements();
    simulation.path_mtu = 200;
    simulation.send_message(0, 1, Priority::Witness, PART_BYTES);
    for _ in 0..1000 {
        simulation.advance_time(10);
        let sent_bytes: usize = simulation.nodes[0].packet_sizes.iter().sum();
        assert!(sent_bytes < 20 * PART_BYTES, "sent_bytes {sent_bytes}");
    }
}

/// Sends `message_count` messages in each of 3,000 ms, and returns the delivered ones and the dropped datagrams.
fn send_steady_load(message_count: usize, byte_count: usize) -> (usize, u64) {
    let mut simulation = Simulation::new(1, 1, 2).connect_nodes();
    for _ in 0..3000 {
        (0..message_count).for_each(|_| simulation.send_message(0, 1, Priority::Sync, byte_count));
        simulation.advance_time(1);
    }
    (simulation.nodes[1].latencies_ms.len(), simulation.get_metrics(1).limited_inputs.get())
}

#[test]
fn drops_the_datagrams_of_a_flooding_peer() {
    let (delivered_count, dropped_count) = send_steady_load(200, 8);
    let max_count = (PEER_INPUT.burst_count + 3 * PEER_INPUT.per_second) as usize;
    assert!(delivered_count <= max_count && dropped_count > 0, "{delivered_count} messages");
}

/// A peer gets at most 32 MiB of sync data in a block interval.
#[test]
fn drops_no_datagram_at_twice_the_rate_of_sync_data() {
    let (delivered_count, dropped_count) = send_steady_load(1, (64 << 20) / 1000);
    assert!(delivered_count > 2900 && dropped_count == 0, "{delivered_count}, {dropped_count}");
}

#[test]
fn forged_datagrams_cost_their_claimed_sender_nothing() {
    let mut simulation = Simulation::new(1, 1, 4).connect_nodes();
    simulation.send_message(0, 1, Priority::Sync, 8);
    simulation.advance_time(1);
    simulation.forge_datagrams(2 * PEER_INPUT.burst_count as usize);
    simulation.advance_time(3);
    assert_eq!(simulation.nodes[1].latencies_ms, [2]);
    assert_eq!(simulation.get_metrics(1).limited_inputs.get(), 0);
}
