use basalt_sim::{FaultKind, Outage, Scenario, Simulation};
use basalt_types::{AccountId, Hash, PaymentId, PeerId, ShardId, Transaction};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const WINDOW_SECONDS: u32 = 10;

fn build_scenario() -> Scenario {
    let mut scenario = Scenario::new(get_seed(), 7, 2);
    scenario.workload.requests_per_second = 0;
    scenario.parameters.max_expiry_blocks = 8;
    scenario
}

fn create_id(simulation: &Simulation, number: u8) -> PaymentId {
    PaymentId::new(simulation.head().get_next_timestamp_ms(), [number; 10])
}

/// Signs the payment anew, and submits it to every replica.
fn submit_payment(simulation: &mut Simulation, id: PaymentId) -> Hash {
    let transaction = Transaction {
        replay_key: id.into(),
        expiry_height: simulation.head().height().saturating_add(6),
        ..build_transfer(simulation, [AccountId(4), AccountId(5)], 0, 1)
    };
    for replica in list_replicas(simulation, SHARD) {
        simulation.submit_transaction(replica, transaction.clone());
    }
    transaction.compute_hash(simulation.head().spec().chain_id())
}

#[test]
fn ids_stay_provable_and_single_use_across_a_halt_longer_than_the_window() -> TestResult {
    let mut scenario = build_scenario();
    scenario.parameters.payment_id_window_ms = Some(u64::from(WINDOW_SECONDS) * 1000);
    let nodes = Vec::from_iter(scenario.iter_nodes());
    let mut simulation = start_simulation(scenario)?;
    let ids @ [paid_id, _] = [1, 2].map(|number| create_id(&simulation, number));
    let hash = submit_payment(&mut simulation, paid_id);
    finalize_blocks(&mut simulation, 4)?;
    assert!(simulation.find_outcome(&hash).is_some());
    simulation.inject_fault(
        FaultKind::Outage(Outage::PowerLoss),
        nodes,
        10 * WINDOW_SECONDS * SECOND,
    );
    simulation.run_for(10 * WINDOW_SECONDS * SECOND)?;

    for (block_count, is_pruned) in [(2, false), (22, false), (40, true)] {
        finalize_blocks(&mut simulation, block_count)?;
        let hashes = ids.map(|id| submit_payment(&mut simulation, id));
        finalize_blocks(&mut simulation, 4)?;
        assert_eq!(hashes.map(|hash| simulation.find_outcome(&hash)), [None, None]);
        let summary = simulation.head().ledger().shards()[SHARD.as_index()].payments;
        assert_eq!(
            (summary.is_pruned(paid_id), summary.record_count),
            (is_pruned, (!is_pruned).into())
        );
    }
    simulation.run_until_recovered()
}

/// Corrupts every page file of one replica, which it returns.
fn corrupt_pages(simulation: &Simulation) -> PeerId {
    let replica = list_replicas(simulation, SHARD)[0];
    let disk = simulation.get_disk(replica);
    for (path, _) in disk.list_files().iter().filter(|(path, _)| path.ends_with(".pages")) {
        disk.corrupt_file(path, |bytes| bytes[50] ^= 1).unwrap();
    }
    replica
}

#[test]
fn replica_repairs_a_corrupt_page_that_no_chunk_needs() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    let [first_id, second_id] = [1, 2].map(|number| create_id(&simulation, number));
    submit_payment(&mut simulation, first_id);
    finalize_blocks(&mut simulation, 32)?;
    let replica = corrupt_pages(&simulation);
    let count_quarantined_snapshots = |simulation: &Simulation| {
        let files = simulation.get_disk(replica).list_files();
        files.iter().filter(|(path, _)| path.ends_with(".snapshot.corrupt")).count()
    };
    finalize_blocks(&mut simulation, 40)?;
    let quarantined_count = count_quarantined_snapshots(&simulation);
    assert!(quarantined_count > 0);
    finalize_blocks(&mut simulation, 32)?;
    assert_eq!(count_quarantined_snapshots(&simulation), quarantined_count);
    // A chunk that needs the page now executes without a sync.
    let hashes = [first_id, second_id].map(|id| submit_payment(&mut simulation, id));
    finalize_blocks(&mut simulation, 20)?;
    assert_eq!(hashes.map(|hash| simulation.find_outcome(&hash).is_some()), [false, true]);
    assert_eq!(simulation.counters().get("node.snapshot_installed"), 0);
    simulation.run_until(10 * SECOND, |state| is_current(state, replica))
}

#[test]
fn replica_with_a_corrupt_page_syncs_from_a_peer() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    let [first_id, second_id] = [1, 2].map(|number| create_id(&simulation, number));
    submit_payment(&mut simulation, first_id);
    finalize_blocks(&mut simulation, 32)?;
    let replica = corrupt_pages(&simulation);
    let hashes = [first_id, second_id].map(|id| submit_payment(&mut simulation, id));
    finalize_blocks(&mut simulation, 20)?;
    assert_eq!(hashes.map(|hash| simulation.find_outcome(&hash).is_some()), [false, true]);
    assert_eq!(simulation.counters().get("node.snapshot_installed"), 1);
    simulation.run_until(10 * SECOND, |state| is_current(state, replica))
}

#[test]
fn replicas_apply_a_chunk_once_its_page_is_readable_again() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    let [first_id, second_id] = [1, 2].map(|number| create_id(&simulation, number));
    submit_payment(&mut simulation, first_id);
    finalize_blocks(&mut simulation, 32)?;
    let replicas = list_replicas(&simulation, SHARD);
    let disks = Vec::from_iter(replicas.iter().map(|&node| simulation.get_disk(node).clone()));
    let fail_reads = |disks: &[basalt_store::MemoryFileSystem], range: std::ops::Range<usize>| {
        for disk in disks {
            for (path, _) in disk.list_files().iter().filter(|(path, _)| path.ends_with(".pages")) {
                disk.fail_reads(path, range.clone()).unwrap();
            }
        }
    };
    // The errors begin once the producer has built the chunk, and before any replica executes it.
    let (failing_disks, mut has_failed) = (disks.clone(), false);
    simulation.set_interceptor(build_filter(move |_, _, message| {
        if let basalt_protocol::Message::AtHeight(_, message) = message
            && let basalt_protocol::HeightMessage::ChunkAnnouncement { header, .. } = message
            && header.shard == SHARD
            && header.payments.record_count == 2
            && !std::mem::replace(&mut has_failed, true)
        {
            fail_reads(&failing_disks, 0..usize::MAX);
        }
        Some(std::time::Duration::ZERO)
    }));
    let hash = submit_payment(&mut simulation, second_id);
    simulation.run_for(12 * SECOND)?;
    assert!(simulation.find_outcome(&hash).is_some());
    assert!(replicas.iter().all(|&node| !is_current(&simulation, node)));
    fail_reads(&disks, 0..0);
    simulation.run_until(10 * SECOND, |state| replicas.iter().all(|&node| is_current(state, node)))
}
