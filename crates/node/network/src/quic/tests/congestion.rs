//! Pacing, congestion windows and repair under loss.

use std::time::Duration;

use rstest::rstest;

use super::simulation::{Bottleneck, PART_BYTES, Simulation};
use crate::Priority;

/// Sends `count` messages from node 0 to node 1, one every 200 ms.
fn send_periodically(simulation: &mut Simulation, priority: Priority, bytes: usize, count: usize) {
    for _ in 0..count {
        simulation.send_message(0, 1, priority, bytes);
        simulation.advance_time(200);
    }
    simulation.advance_time(2000);
}

#[rstest]
#[case::witness_parts(Priority::Witness, PART_BYTES, 300)]
#[case::certificates(Priority::Consensus, 300, 2000)]
#[case::transactions(Priority::Transactions, 8000, 600)]
fn delivers_without_retransmission_between_regions_at_one_percent_loss(
    #[case] priority: Priority,
    #[case] byte_count: usize,
    #[case] count: usize,
) {
    // Sync traffic has no repair packets.
    let [repaired, unrepaired] = [priority, Priority::Sync].map(|priority| {
        let mut simulation = Simulation::new(1, 1, 160).connect_nodes();
        simulation.nodes[1].loss_rate = 0.01;
        send_periodically(&mut simulation, priority, PART_BYTES, 50);
        simulation.clear_measurements();
        send_periodically(&mut simulation, priority, byte_count, count);
        let latencies_ms = &simulation.nodes[1].latencies_ms;
        assert_eq!(latencies_ms.len(), count);
        let sent_bytes: usize = simulation.nodes[0].packet_sizes.iter().sum();
        let late_count = latencies_ms.iter().filter(|&&latency_ms| latency_ms > 80).count();
        println!("{priority:?}: {late_count} of {count} late, {} bytes each", sent_bytes / count);
        late_count
    });
    assert!(repaired <= 3 && unrepaired > 8, "late messages: {repaired} and {unrepaired}");
}

#[test]
fn delivers_votes_to_rarely_used_peers_on_time_from_the_start_of_random_loss() {
    let mut simulation = Simulation::new(1, 100, 160).connect_nodes();
    simulation.nodes[0].loss_rate = 0.005;
    for index in 0..1000 {
        simulation.send_message(0, 1 + index % 100, Priority::Consensus, 200);
        simulation.advance_time(20);
    }
    simulation.advance_time(1000);
    let latencies_ms = simulation.nodes.iter().flat_map(|node| &node.latencies_ms);
    assert_eq!(latencies_ms.filter(|&&latency_ms| latency_ms == 80).count(), 1000);
}

#[test]
fn repeats_votes_only_from_the_first_loss_until_the_paths_are_clean() {
    let mut simulation = Simulation::new(1, 100, 160).connect_nodes();
    // Each phase lasts 20 s, and yields the number of repeated votes and of late ones.
    let phases = [0.0, 0.0, 0.005, 0.005, 0.0, 0.0, 0.0].map(|loss_rate| {
        simulation.nodes[0].loss_rate = loss_rate;
        simulation.clear_measurements();
        let initial_count = simulation.get_metrics(0).quic_repair_packets.get();
        for index in 0..1000 {
            simulation.send_message(0, 1 + index % 100, Priority::Consensus, 200);
            simulation.advance_time(20);
        }
        let latencies_ms = simulation.nodes.iter().flat_map(|node| &node.latencies_ms);
        let late_count = latencies_ms.filter(|&&latency_ms| latency_ms > 80).count();
        (simulation.get_metrics(0).quic_repair_packets.get() - initial_count, late_count)
    });
    assert_eq!([phases[1], phases[3], phases[6]], [(0, 0), (1000, 0), (0, 0)], "{phases:?}");
    assert!(phases[2].1 <= 2, "{phases:?}");
}

#[rstest]
#[case::machine(8, 200e6, 2, 50, 0.014, 0.75)]
// A queue must hold the bursts of about the square root of the number of senders.
#[case::tenth_of_a_region(20, 50e6, 110, 150, 0.08, 0.66)]
fn slows_down_to_the_capacity_of_a_saturated_link(
    #[case] sender_count: usize,
    #[case] bits_per_second: f64,
    #[case] round_trip_ms: u64,
    #[case] queue_ms: u64,
    #[case] max_loss_rate: f64,
    #[case] min_payload_share: f64,
    #[values(false, true)] is_on_host: bool,
) {
    const RECEIVER_COUNT: usize = 15;
    let mut simulation =
        Simulation::new(sender_count, RECEIVER_COUNT, round_trip_ms).connect_nodes();
    let bytes_per_second = bits_per_second / 8.0;
    let queue_time = Duration::from_millis(queue_ms);
    simulation.bottleneck = Some(Bottleneck { bytes_per_second, queue_time, is_on_host });
    // Each second, all senders together offer 1.2 times the link's capacity in one burst.
    let capacity = bytes_per_second as usize / PART_BYTES;
    let mut part_indexes = 0..;
    for second in 0..20 {
        if second == 8 {
            simulation.clear_measurements();
        }
        for index in part_indexes.by_ref().take(capacity * 6 / 5) {
            let receiver = sender_count + index / sender_count % RECEIVER_COUNT;
            simulation.send_message(index % sender_count, receiver, Priority::Witness, PART_BYTES);
        }
        simulation.advance_time(1000);
    }
    let (senders, receivers) = simulation.nodes.split_at(sender_count);
    let packet_count: usize = senders.iter().map(|node| node.packet_sizes.len()).sum();
    let part_count: usize = receivers.iter().map(|node| node.latencies_ms.len()).sum();
    let loss_rate = simulation.overflow_count as f64 / packet_count as f64;
    // Headers and repair packets limit this to between 0.8 and 0.95.
    let payload_share = part_count as f64 / (12 * capacity) as f64;
    println!("loss_rate {loss_rate:.3}, payload_share {payload_share:.2}");
    assert!(loss_rate < max_loss_rate && payload_share > min_payload_share);
}

/// Four nodes share an interface with 60 MB/s and a queue of 500 packets. Each sends 15 parts at
/// the start of each second, to 45 receivers in turn. Returns the simulation after 12 s.
fn send_bursts_through_short_queue(is_on_host: bool) -> Simulation {
    let mut simulation = Simulation::new(4, 45, 2).connect_nodes();
    let queue_time = Duration::from_micros(12_500);
    simulation.bottleneck = Some(Bottleneck { bytes_per_second: 60e6, queue_time, is_on_host });
    for second in 0..12 {
        for index in 0..60 {
            let receiver = 4 + second % 3 * 15 + index / 4;
            simulation.send_message(index % 4, receiver, Priority::Witness, PART_BYTES);
        }
        simulation.advance_time(1000);
    }
    simulation
}

#[test]
fn shortens_bursts_while_host_drops_packets() {
    let [remote, local] = [false, true].map(send_bursts_through_short_queue);
    let drop_counts = [remote.overflow_count, local.overflow_count];
    println!("drop_counts {drop_counts:?}");
    assert!(4 * drop_counts[1] < drop_counts[0], "{drop_counts:?}");
}

/// Eight nodes share an interface with 100 MB/s and a queue of 2,000 packets.
/// Each second they relay 25 lumps of 16 parts, and the busiest one has 8.
#[rstest]
fn fills_shared_interface_during_uneven_bursts(#[values(2, 8)] round_trip_ms: u64) {
    const LUMP_COUNTS: [usize; 8] = [8, 5, 4, 3, 2, 2, 1, 0];
    let mut simulation = Simulation::new(8, 32, round_trip_ms).connect_nodes();
    let queue_time = Duration::from_millis(30);
    simulation.bottleneck =
        Some(Bottleneck { bytes_per_second: 100e6, queue_time, is_on_host: true });
    for second in 0..10 {
        if second == 6 {
            simulation.clear_measurements();
        }
        for sender in 0..8 {
            for index in 0..16 * LUMP_COUNTS[(sender + second) % 8] {
                simulation.send_message(sender, 8 + index % 32, Priority::Witness, PART_BYTES);
            }
        }
        simulation.advance_time(1000);
    }
    let mut latencies_ms =
        Vec::from_iter(simulation.nodes.iter().flat_map(|node| &node.latencies_ms));
    latencies_ms.sort();
    let (median_ms, max_ms) = (latencies_ms[800], latencies_ms[1599]);
    println!("median_ms {median_ms}, max_ms {max_ms}, drops {}", simulation.overflow_count);
    // The interface needs 245 ms, and the busiest node 510 ms at its lowest pacing rate.
    assert!(*max_ms <= 240 + 12 * round_trip_ms, "max_ms {max_ms}");
}

/// Eight nodes send 40 MB/s through an interface of 100 MB/s, which stalls for 100 ms in every 700 ms.
#[test]
fn keeps_its_rate_on_a_host_whose_interface_stalls() {
    let mut simulation = Simulation::new(8, 15, 4).connect_nodes();
    let queue_time = Duration::from_millis(30);
    simulation.bottleneck =
        Some(Bottleneck { bytes_per_second: 100e6, queue_time, is_on_host: true });
    for step in 0..1000 {
        if step % 35 == 0 {
            simulation.stall_bottleneck(Duration::from_millis(100));
        }
        let sender = [0, 1, 2, 3, 0, 4, 5, 1, 0, 6, 7][step % 11];
        (8..22).for_each(|to| simulation.send_message(sender, to, Priority::Witness, PART_BYTES));
        simulation.advance_time(20);
    }
    simulation.advance_time(500);
    let latencies_ms = Vec::from_iter(simulation.nodes.iter().flat_map(|node| &node.latencies_ms));
    let late_count = 14_000 - latencies_ms.iter().filter(|&&&latency_ms| latency_ms <= 300).count();
    println!("late_count {late_count}, drops {}", simulation.overflow_count);
    assert!(late_count < 140, "late_count {late_count}");
}

/// Node 0 relays 5.8 MB at 20 MB/s. Each millisecond, it also sends `byte_count` at `priority` to the
/// next of 20 other peers. Returns the longest latencies of those messages and of the parts.
fn send_beside_witnesses(priority: Priority, byte_count: usize) -> [u64; 2] {
    let mut simulation = Simulation::new(1, 40, 40).connect_nodes();
    (0..100).for_each(|index| {
        simulation.send_message(0, 21 + index % 20, Priority::Witness, PART_BYTES)
    });
    for index in 0..200 {
        simulation.advance_time(1);
        simulation.send_message(0, 1 + index % 20, priority, byte_count);
    }
    simulation.advance_time(1000);
    [&simulation.nodes[1..21], &simulation.nodes[21..]]
        .map(|nodes| *nodes.iter().flat_map(|node| &node.latencies_ms).max().unwrap())
}

#[rstest]
fn short_messages_overtake_witnesses_with_at_most_an_eighth_of_the_bytes(
    #[values(Priority::Transactions, Priority::Sync)] priority: Priority,
) {
    let [light, flood] =
        [500, 15_000].map(|byte_count| send_beside_witnesses(priority, byte_count));
    println!("light {light:?}, flood {flood:?}");
    assert!(light[0] <= 35 && light[1] > 200, "{light:?}");
    assert!(flood[1] <= light[1] * 8 / 7, "{light:?}, {flood:?}");
}

#[test]
fn keeps_full_rate_despite_random_loss_and_a_few_lossy_peers() {
    let mut simulation = Simulation::new(1, 15, 2).connect_nodes();
    simulation.nodes[1..4].iter_mut().for_each(|node| node.loss_rate = 0.1);
    simulation.nodes[4..15].iter_mut().for_each(|node| node.loss_rate = 0.01);
    for _ in 0..40 {
        (1..=15).for_each(|to| simulation.send_message(0, to, Priority::Witness, PART_BYTES));
        simulation.advance_time(1000);
    }
    // The last copy leaves after 14 others, which take 40 ms at the full rate.
    let latencies_ms = &mut simulation.nodes[15].latencies_ms;
    latencies_ms.sort();
    assert!(latencies_ms[20] <= 45, "{latencies_ms:?}");
}

#[test]
fn sends_witness_at_once_on_clean_path() {
    let mut simulation = Simulation::new(1, 4, 160).connect_nodes();
    (1..=4).for_each(|to| simulation.send_message(0, to, Priority::Witness, PART_BYTES));
    simulation.advance_time(100);
    assert!(simulation.nodes[1..].iter().all(|node| node.latencies_ms == [80]));
}

#[rstest]
#[case::one_part(1, 1500)]
#[case::snapshot(40, 15_000)]
fn transfers_bulk_data_quickly_after_lossy_bursts(#[case] mebibytes: usize, #[case] max_ms: u64) {
    let mut simulation = Simulation::new(1, 1, 160).connect_nodes();
    simulation.nodes[1].loss_rate = 0.01;
    send_periodically(&mut simulation, Priority::Witness, PART_BYTES, 60);
    simulation.clear_measurements();
    let (mut sent_count, mut elapsed_ms) = (0, 0);
    while simulation.nodes[1].latencies_ms.len() < mebibytes {
        if sent_count < mebibytes.min(simulation.nodes[1].latencies_ms.len() + 4) {
            simulation.send_message(0, 1, Priority::Sync, 1 << 20);
            sent_count += 1;
        }
        simulation.advance_time(10);
        elapsed_ms += 10;
        assert!(elapsed_ms <= max_ms, "{sent_count} MiB were sent after {max_ms} ms");
    }
    println!("{mebibytes} MiB took {elapsed_ms} ms");
}

#[rstest]
fn keeps_full_rate_to_honest_peer_however_many_others_report_overflows(
    #[values(6, 14)] faulty_count: usize,
) {
    let mut simulation = Simulation::new(1, 15, 70).connect_nodes();
    simulation.nodes[1..=faulty_count].iter_mut().for_each(|node| node.loss_rate = 0.3);
    for _ in 0..24 {
        (1..=15).for_each(|to| simulation.send_message(0, to, Priority::Witness, PART_BYTES));
        simulation.advance_time(1000);
    }
    assert!(simulation.get_metrics(0).quic_slowdowns.get() > 0);
    // The path takes 35 ms, and the 14 earlier copies take up to 45 ms at the full rate.
    let latencies_ms = &simulation.nodes[15].latencies_ms;
    assert!(
        latencies_ms.len() == 24 && latencies_ms.iter().all(|&ms| ms <= 80),
        "{latencies_ms:?}"
    );
}

/// Sends witness parts to 14 honest receivers with 1% loss. Node 1 downloads sync data and discards
/// `faulty_loss_rate` of its packets. Returns the number of parts that needed a retransmission.
fn count_retransmitted_parts(faulty_loss_rate: f64) -> usize {
    let mut simulation = Simulation::new(1, 15, 70).connect_nodes();
    simulation.nodes[2..].iter_mut().for_each(|node| node.loss_rate = 0.01);
    simulation.nodes[1].loss_rate = faulty_loss_rate;
    for index in 0..250 {
        if index == 50 {
            simulation.clear_measurements();
        }
        simulation.send_message(0, 1, Priority::Sync, 100_000);
        simulation.advance_time(100);
        simulation.send_message(0, 2 + index % 14, Priority::Witness, PART_BYTES);
        simulation.advance_time(100);
    }
    let latencies_ms = simulation.nodes[2..].iter().flat_map(|node| &node.latencies_ms);
    latencies_ms.filter(|&&latency_ms| latency_ms > 70).count()
}

#[test]
fn keeps_repair_packets_of_region_whatever_one_busy_peer_reports() {
    let late_counts = [0.0, 0.01, 0.12].map(count_retransmitted_parts);
    assert!(late_counts.iter().all(|&count| count <= 4), "late parts: {late_counts:?}");
}
