use basalt_sim::{
    BlockRecord, FaultKind, Outage, Recipients, Scenario, Simulation, Violation, Workload,
};
use basalt_types::{AccountId, IncludedChunk, PeerId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const BYTES_PER_SECOND: u32 = 120_000;

/// Sends about 300 transfers a second on each of two shards, between scattered accounts.
fn build_loaded_scenario(validator_count: usize) -> Scenario {
    let workload =
        Workload { requests_per_second: 20, max_batch_length: 80, recipients: Recipients::Uniform };
    Scenario { account_count: 20_000, workload, ..Scenario::new(get_seed(), validator_count, 2) }
}

fn find_max_witness_bytes(blocks: &[BlockRecord]) -> u32 {
    list_chunks(blocks, SHARD).iter().map(|chunk| chunk.witness_bytes).max().unwrap_or(0)
}

fn count_inbox_credits(record: &BlockRecord) -> u32 {
    record.head.ledger().get_inbox(SHARD).iter().map(|entry| u32::from(entry.credit_count)).sum()
}

fn throttle_shard(simulation: &mut Simulation) {
    simulation.set_interceptor(build_filter(|_, _, message| {
        let manifest = find_manifest(message).filter(|manifest| manifest.shard == SHARD);
        Some(
            SECOND * manifest.map_or(0, |manifest| manifest.layout.witness_bytes)
                / BYTES_PER_SECOND,
        )
    }));
}

/// Requires `min_chunk_count` chunks with `min_percent` of the bytes that the link permits, and no stall.
fn check_throttled_rate(blocks: &[BlockRecord], min_chunk_count: usize, min_percent: u32) {
    let chunks = list_chunks(blocks, SHARD);
    let sizes = Vec::from_iter(
        chunks
            .iter()
            .map(|chunk| (chunk.header.height.0, chunk.header.delay_blocks, chunk.witness_bytes)),
    );
    assert!(chunks.len() >= min_chunk_count, "{sizes:?}");
    let witness_bytes: u32 = chunks.iter().map(|chunk| chunk.witness_bytes).sum();
    assert!(
        witness_bytes >= blocks.len() as u32 * BYTES_PER_SECOND / 100 * min_percent,
        "{sizes:?}"
    );
    assert!(blocks.iter().all(|record| !record.head.ledger().is_stalled(SHARD)), "{sizes:?}");
}

#[test]
fn throttled_shard_that_is_offered_more_credits_than_it_can_carry_keeps_its_chunks() -> TestResult {
    let mut scenario = Scenario { region_count: 1, ..build_loaded_scenario(4) };
    scenario.workload = Workload {
        requests_per_second: 80,
        max_batch_length: 20,
        recipients: Recipients::Shard(SHARD),
    };
    let mut simulation = start_simulation(scenario)?;
    throttle_shard(&mut simulation);
    finalize_blocks(&mut simulation, 30)?;
    let blocks = finalize_blocks(&mut simulation, 30)?;
    check_throttled_rate(blocks, 24, 35);
    Ok(())
}

#[test]
fn throttled_shard_continues_with_smaller_chunks_and_regains_its_rate() -> TestResult {
    let window_bytes = BYTES_PER_SECOND * 6 / 10;
    let mut simulation =
        start_simulation(Scenario { region_count: 1, ..build_loaded_scenario(4) })?;
    assert!(find_max_witness_bytes(finalize_blocks(&mut simulation, 5)?) > window_bytes);

    throttle_shard(&mut simulation);
    finalize_blocks(&mut simulation, 8)?;
    let blocks = finalize_blocks(&mut simulation, 12)?;
    check_throttled_rate(blocks, 8, 32);
    let chunks = list_chunks(blocks, SHARD);
    assert!(chunks.iter().all(|chunk| chunk.header.transaction_count > 0));

    simulation.set_interceptor(None);
    assert!(find_max_witness_bytes(finalize_blocks(&mut simulation, 8)?) > window_bytes);
    simulation.run_until_recovered()
}

/// The links carry the source's chunk, but not one witness of the whole batch that it emits.
#[test]
fn payout_drains_into_a_throttled_shard() -> TestResult {
    const LEAF_COUNT: u64 = 50_000;
    const SENDER_COUNT: u64 = 64;
    let mut scenario = Scenario {
        account_count: 2 * LEAF_COUNT,
        region_count: 1,
        ..Scenario::new(get_seed(), 4, 2)
    };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    throttle_shard(&mut simulation);
    finalize_blocks(&mut simulation, 5)?;
    let replica = list_replicas(&simulation, ShardId(1))[0];
    for index in 0..4000 {
        let accounts = [1 + 2 * (index % SENDER_COUNT), 2 * (index * 104_729 % LEAF_COUNT)];
        let transfer =
            build_transfer(&simulation, accounts.map(AccountId), index / SENDER_COUNT, 1);
        simulation.submit_transaction(replica, transfer);
    }
    let blocks = finalize_blocks(&mut simulation, 60)?;
    let inbox_counts = Vec::from_iter(blocks.iter().map(count_inbox_credits));
    println!("{inbox_counts:?}");
    let chunks = list_chunks(blocks, SHARD);
    assert!(chunks.iter().any(|chunk| chunk.header.partial_batch.is_some()));
    assert_eq!(inbox_counts.last(), Some(&0), "{inbox_counts:?}");
    simulation.run_until_recovered()
}

#[test]
fn stalled_merchant_shard_refuses_senders_before_the_debit() -> TestResult {
    let workload = Workload {
        requests_per_second: 40,
        max_batch_length: 2,
        recipients: Recipients::Shard(SHARD),
    };
    let mut scenario = Scenario { workload, ..Scenario::new(get_seed(), 5, 64) };
    (scenario.parameters.min_applied_credits, scenario.parameters.max_batch_credits) = (128, 16);
    let mut simulation = start_simulation(scenario)?;
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == SHARD));
    finalize_blocks(&mut simulation, 10)?;

    let transfer = build_transfer(&simulation, [AccountId(1), AccountId(0)], 1000, 1);
    let hash = simulation.submit_transaction(list_replicas(&simulation, ShardId(1))[0], transfer);
    let stalled_blocks = finalize_blocks(&mut simulation, 50)?;
    let inbox_credits = count_inbox_credits(&stalled_blocks[0]);
    assert!((1..=2 * 128).contains(&inbox_credits), "inbox_credits {inbox_credits}");
    assert!(stalled_blocks.iter().all(|record| count_inbox_credits(record) == inbox_credits));
    assert_eq!((simulation.is_accepted(&hash), simulation.find_outcome(&hash)), (false, None));

    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

#[test]
fn witnesses_at_the_size_limit_meet_the_window_on_slow_links() -> TestResult {
    const MAX_WITNESS_BYTES: u32 = 100_000;
    let mut scenario = build_loaded_scenario(8);
    scenario.workload.recipients = Recipients::Shard(SHARD);
    (scenario.parameters.min_applied_credits, scenario.parameters.max_batch_credits) = (32, 16);
    scenario.parameters.max_witness_bytes = MAX_WITNESS_BYTES;
    let nodes = scenario.iter_nodes();
    let mut simulation = start_simulation(scenario)?;
    simulation.inject_fault(
        FaultKind::SlowLink { bytes_per_second: 12_500_000 },
        nodes,
        20 * SECOND,
    );
    let blocks = finalize_blocks(&mut simulation, 15)?;
    assert_eq!(count_chunks(blocks), 2 * 15);
    assert!(
        (MAX_WITNESS_BYTES * 9 / 10..=MAX_WITNESS_BYTES).contains(&find_max_witness_bytes(blocks))
    );
    Ok(())
}

#[test]
fn snapshot_downloads_do_not_delay_endorsements() -> TestResult {
    let observers = vec![vec![ShardId(0), ShardId(1)]; 4];
    let mut simulation = start_simulation(Scenario {
        account_count: 60_000,
        observers,
        ..Scenario::new(get_seed(), 8, 2)
    })?;
    simulation.inject_fault(
        FaultKind::SlowLink { bytes_per_second: 500_000 },
        (0..8).map(PeerId),
        20 * SECOND,
    );
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), (8..12).map(PeerId), SECOND);
    assert_eq!(count_chunks(finalize_blocks(&mut simulation, 20)?), 2 * 20);
    assert!(simulation.counters().get("node.snapshot_installed") >= 8);
    simulation.run_until_recovered()
}

#[test]
fn halt_with_empty_queues_causes_no_refusal() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 8, 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    simulation.inject_fault(ISOLATION, (0..4).map(PeerId), 120 * SECOND);
    simulation.run_for(119 * SECOND)?;
    let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 5);
    let hash = simulation.submit_transaction(list_replicas(&simulation, SHARD)[0], transfer);
    simulation.run_until_recovered()?;
    assert!(simulation.is_accepted(&hash));
    assert_eq!(simulation.get_balance(AccountId(1), USD).0, basalt_sim::OPENING_BALANCE.0 + 5);
    Ok(())
}

#[test]
fn saturated_ring_of_shards_drains() -> TestResult {
    for uses_payment_ids in [false, true] {
        check_saturated_ring(20, uses_payment_ids, 7, 30)?;
        check_saturated_ring(80, uses_payment_ids, 9, 200)?;
    }
    Ok(())
}

/// `min_refusal_percent` is relative to the accepted transactions.
fn check_saturated_ring(
    requests_per_second: u32,
    uses_payment_ids: bool,
    max_backlog_blocks: usize,
    min_refusal_percent: u64,
) -> TestResult {
    let workload =
        Workload { requests_per_second, max_batch_length: 10, recipients: Recipients::NextShard };
    let mut scenario = Scenario { account_count: 400, workload, ..Scenario::new(get_seed(), 6, 4) };
    scenario.uses_payment_ids = uses_payment_ids;
    (scenario.parameters.min_applied_credits, scenario.parameters.max_batch_credits) = (8, 8);
    let mut simulation = start_simulation(scenario)?;
    let blocks = finalize_blocks(&mut simulation, 20)?;
    for (source, next_index) in (0..4).map(ShardId).zip([1, 2, 3, 0]) {
        let is_saturated = |(parent, chunk): &(&BlockRecord, &IncludedChunk)| {
            let grants = parent.head.ledger().get_grants(parent.head.spec(), source);
            chunk.header.credit_demands[next_index] > grants[next_index]
        };
        let saturated_count =
            blocks.iter().zip(list_chunks(&blocks[1..], source)).filter(is_saturated).count();
        assert!(
            2 * saturated_count >= blocks.len(),
            "shard {source}: saturated_count {saturated_count}"
        );
    }
    // Admission keeps each backlog near its grant, so the excess load appears as refusals.
    for node in simulation.scenario().iter_nodes() {
        for status in &simulation.get_status(node).unwrap().shards {
            assert!(status.pending_count <= max_backlog_blocks * 8, "{status:?}");
        }
    }
    let [accepted, refused] =
        ["client.accepted", "client.refused"].map(|name| simulation.counters().get(name));
    assert!(
        100 * refused > min_refusal_percent * accepted,
        "{accepted} accepted, {refused} refused"
    );
    simulation.run_until_recovered()?;
    assert_eq!(simulation.head().ledger().iter_pending_chunks().count(), 0);
    Ok(())
}

#[test]
fn starved_validators_cause_bounded_retry_traffic() -> TestResult {
    let measure_bytes = |simulation: &mut Simulation| -> Result<u64, Violation> {
        let initial_bytes = simulation.counters().get("network.bytes");
        simulation.run_for(15 * SECOND)?;
        Ok(simulation.counters().get("network.bytes") - initial_bytes)
    };
    let mut simulation = start_simulation(build_loaded_scenario(10))?;
    let normal_bytes = measure_bytes(&mut simulation)?;
    simulation.inject_fault(FaultKind::SlowCpu { factor: 300 }, [0, 1].map(PeerId), 15 * SECOND);
    let initial_count = simulation.blocks().len();
    let starved_bytes = measure_bytes(&mut simulation)?;
    assert!(starved_bytes < normal_bytes * 3 / 2, "{starved_bytes} bytes, normally {normal_bytes}");
    assert!(simulation.blocks().len() - initial_count >= 10);
    simulation.run_until_recovered()
}

#[test]
fn randomly_omitted_chunks_conserve_the_supply() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 6, 4);
    scenario.workload.requests_per_second = 12;
    let mut simulation = start_simulation(scenario)?;
    simulation.set_interceptor(drop_witnesses(|manifest| {
        let key = (manifest.height, manifest.shard);
        basalt_types::Hash::from_value(basalt_types::HashDomain::Seed, &key).0[0] < 128
    }));
    let chunk_count = count_chunks(finalize_blocks(&mut simulation, 100)?);
    assert!((150..250).contains(&chunk_count), "chunk_count {chunk_count}");
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

#[test]
fn snapshot_download_finishes_although_every_part_exceeds_its_timeout() -> TestResult {
    let observers = vec![vec![ShardId(0)]];
    let mut scenario =
        Scenario { account_count: 160_000, observers, ..Scenario::new(get_seed(), 8, 2) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let slow_link = FaultKind::SlowLink { bytes_per_second: 100_000 };
    simulation.inject_fault(slow_link, (0..8).map(PeerId), 100 * SECOND);
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [PeerId(8)], SECOND);
    simulation.run_until(30 * SECOND, |state| state.counters().get("node.snapshot_installed") > 0)
}
