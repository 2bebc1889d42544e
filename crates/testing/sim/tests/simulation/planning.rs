//! How producers choose committees and send times.

use std::time::Duration;

use basalt_protocol::{HeightMessage, Message, ShardStatus};
use basalt_sim::{FaultKind, Outage, Recipients, Scenario, Simulation, Violation, Workload};
use basalt_types::{MAX_INDEPENDENT_SEATS, PeerId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);

/// Requires every chunk of 5 blocks, and that all their witnesses go to draws without replacement.
fn check_draws_without_replacement(simulation: &mut Simulation) -> TestResult {
    let manifests = collect_manifests(simulation, 5, |_| false)?;
    assert_eq!(count_chunks(get_latest_blocks(simulation, 5)), 4 * 5);
    assert!(
        manifests.iter().all(|manifest| manifest.committee.seat_count() > MAX_INDEPENDENT_SEATS)
    );
    Ok(())
}

#[test]
fn small_network_draws_without_replacement_while_a_spare_member_is_running() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 48, 4))?;
    check_draws_without_replacement(&mut simulation)?;

    simulation.inject_fault(FaultKind::Outage(Outage::Kill), (0..9).map(PeerId), 25 * SECOND);
    finalize_blocks(&mut simulation, 6)?;
    let manifests = collect_manifests(&mut simulation, 10, |_| false)?;
    assert_eq!(count_chunks(get_latest_blocks(&simulation, 10)), 4 * 10);
    // A member of a draw without replacement has 416 seats, and the usual spares are those of 4.
    let mut short_count = 0;
    for manifest in
        manifests.iter().filter(|manifest| manifest.committee.seat_count() > MAX_INDEPENDENT_SEATS)
    {
        let parent = &simulation.blocks()[manifest.height.0 as usize - 2].head;
        let committee = parent.duties().find_committee(manifest.shard, manifest.committee).unwrap();
        let running = committee.members.iter().filter(|member| member.validator.0 >= 9);
        let spare_seats =
            running.map(|member| member.seat_count).sum::<u16>() - committee.size.quorum;
        assert!(spare_seats >= 416, "spare_seats {spare_seats}");
        short_count += usize::from(spare_seats < 3 * 416);
    }
    assert!(short_count > 0);

    finalize_blocks(&mut simulation, 60)?;
    check_draws_without_replacement(&mut simulation)?;
    simulation.run_until_recovered()
}

#[test]
fn producers_send_before_the_height_only_while_witnesses_are_slow() -> TestResult {
    let get_lead_time =
        |simulation: &Simulation| simulation.get_status(PeerId(0)).unwrap().shards[0].lead_time;
    // Without a lead, each chunk is a block late.
    for (max_lead_ms, expected_count) in [(400, 2 * 20), (0, 20)] {
        let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 8, 2) };
        scenario.config.max_lead_ms = max_lead_ms;
        let mut simulation = start_simulation(scenario)?;
        simulation.set_interceptor(build_filter(|_, _, message| {
            Some(Duration::from_millis(find_manifest(message).map_or(0, |_| 700)))
        }));
        finalize_blocks(&mut simulation, 5)?;
        let blocks = finalize_blocks(&mut simulation, 20)?;
        assert_eq!(count_chunks(blocks), expected_count);
        let elapsed = blocks[18].finalized_at - blocks[0].finalized_at;
        assert!(elapsed.abs_diff(18 * SECOND) < SECOND / 5, "elapsed {elapsed:?}");

        simulation.set_interceptor(None);
        finalize_blocks(&mut simulation, 6)?;
        assert_eq!(get_lead_time(&simulation), Duration::ZERO);
        simulation.run_until_recovered()?;
    }
    Ok(())
}

#[test]
fn loss_of_a_region_leaves_budgets_that_hold_the_load() -> TestResult {
    let workload =
        Workload { requests_per_second: 40, max_batch_length: 80, recipients: Recipients::Uniform };
    let mut simulation = start_simulation(Scenario {
        account_count: 40_000,
        workload,
        ..Scenario::new(get_seed(), 48, 4)
    })?;
    let blocks = finalize_blocks(&mut simulation, 5)?;
    let chunks = &blocks[4].finalized.block.body.chunks;
    let witness_bytes = chunks.iter().map(|chunk| chunk.witness_bytes).min().unwrap() as usize;
    simulation.inject_fault(ISOLATION, (0..48).step_by(4).map(PeerId), 15 * SECOND);
    for _ in 0..10 {
        finalize_blocks(&mut simulation, 1)?;
        for node in (1..48).step_by(4).map(PeerId) {
            let byte_budget = simulation.get_status(node).unwrap().shards[0].byte_budget;
            assert!(
                2 * byte_budget > witness_bytes,
                "byte_budget {byte_budget} for {witness_bytes}"
            );
        }
    }
    simulation.run_until_recovered()
}

/// Returns a network of two shards that each have about 250 transfers in a block.
fn start_busy_network(seed: u64, max_chunk_bytes: usize) -> Result<Simulation, Violation> {
    let workload =
        Workload { requests_per_second: 50, max_batch_length: 20, recipients: Recipients::Uniform };
    let mut scenario = Scenario { workload, ..Scenario::new(seed, 8, 2) };
    scenario.config.max_chunk_bytes = max_chunk_bytes;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 8)?;
    Ok(simulation)
}

/// Returns the status of [`SHARD`] on its first replica, once that has the head.
fn wait_for_status(simulation: &mut Simulation) -> Result<ShardStatus, Violation> {
    let (node, height) = (list_replicas(simulation, SHARD)[0], simulation.head().height());
    simulation.run_until(SECOND, |state| state.get_status(node).unwrap().height >= height)?;
    let shards = &simulation.get_status(node).unwrap().shards;
    Ok(shards.iter().find(|status| status.shard == SHARD).unwrap().clone())
}

/// Delays the witnesses of [`SHARD`] at the next unbuilt heights by `delays_ms`, where `None` drops
/// one. Returns the witness bytes of the last one's chunk, once a block includes it, or `None` if
/// its successor has replaced it.
fn delay_next_chunks(
    simulation: &mut Simulation,
    delays_ms: &'static [Option<u64>],
) -> Result<Option<usize>, Violation> {
    let first_height = simulation.head().following_duties().height();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let manifest = find_manifest(message).filter(|manifest| manifest.shard == SHARD);
        let index = manifest.and_then(|manifest| manifest.height.0.checked_sub(first_height.0));
        let delay_ms = index.and_then(|index| delays_ms.get(index as usize));
        delay_ms.unwrap_or(&Some(0)).map(Duration::from_millis)
    }));
    let last_height = first_height.saturating_add(delays_ms.len() as u64 - 1);
    loop {
        if let Some(chunk) = list_chunks(finalize_blocks(simulation, 1)?, SHARD).pop()
            && chunk.header.get_execution_height() >= last_height
        {
            let is_included = chunk.header.get_execution_height() == last_height;
            return Ok(is_included.then_some(chunk.witness_bytes as usize));
        }
    }
}

#[test]
fn budget_after_a_late_chunk_follows_the_bytes_of_its_operations() -> TestResult {
    // The certificate is ready at about the time at which a successor replaces the chunk.
    let mut late_chunk_count = 0;
    for seed in (get_seed()..).take(12) {
        let mut simulation = start_busy_network(seed, 400_000)?;
        if delay_next_chunks(&mut simulation, &[Some(1150)])?.is_none() {
            continue;
        }
        late_chunk_count += 1;
        let byte_budget = wait_for_status(&mut simulation)?.byte_budget as f64;
        let (mut peak_bytes, mut peak_count, mut operation_bytes) = (0.0, 0.0, 0.0);
        for record in get_latest_blocks(&simulation, 6) {
            let Some(included) = record.finalized.block.body.find_chunk(SHARD) else { continue };
            let body = &record.chunks.iter().find(|one| one.header.shard == SHARD).unwrap().body;
            let credit_count: usize = body.incoming.iter().map(|batch| batch.credits.len()).sum();
            let (byte_count, count) = (
                f64::from(included.witness_bytes),
                (body.transactions.len() + credit_count) as f64,
            );
            (peak_bytes, peak_count) = (byte_count.max(peak_bytes), count.max(peak_count));
            operation_bytes = (byte_count / count).max(operation_bytes);
        }
        println!(
            "byte_budget {byte_budget}, {peak_bytes} B, {peak_count} x {operation_bytes:.0} B"
        );
        // The next chunk has 1,750 ms with its lead, and this one took over 1,200 ms. The bytes of an
        // operation are those of any recent chunk.
        let max_peak_bytes = (peak_count * operation_bytes).min(1.25 * peak_bytes);
        assert!((peak_bytes / 2.0..1.45 * max_peak_bytes).contains(&byte_budget));
    }
    assert!(late_chunk_count >= 2, "late_chunk_count {late_chunk_count}");
    Ok(())
}

#[test]
fn slow_replacement_of_an_announced_chunk_has_half_of_the_budget_and_lowers_it() -> TestResult {
    const MAX_BYTES: usize = 16_000;
    let mut simulation = start_busy_network(get_seed(), MAX_BYTES)?;
    let witness_bytes = delay_next_chunks(&mut simulation, &[None, Some(700)])?.unwrap();
    let byte_budget = wait_for_status(&mut simulation)?.byte_budget;
    println!("byte_budget {byte_budget}, witness_bytes {witness_bytes}");
    assert!((MAX_BYTES / 4..=MAX_BYTES / 2).contains(&witness_bytes));
    assert!(byte_budget < MAX_BYTES * 19 / 20);
    Ok(())
}

#[test]
fn proposers_that_omit_timely_chunks_do_not_lower_the_budget() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 32, 2))?;
    simulation.set_interceptor(build_filter(|_, _, message| match message {
        Message::AtHeight(_, HeightMessage::CertifiedChunk(chunk)) => {
            (chunk.header.shard != SHARD).then_some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    // A proposer still includes the chunks that it aggregates itself.
    let mut expected = wait_for_status(&mut simulation)?.byte_budget;
    while !simulation.head().ledger().is_stalled(SHARD) {
        let is_included = !list_chunks(finalize_blocks(&mut simulation, 1)?, SHARD).is_empty();
        let byte_budget = wait_for_status(&mut simulation)?.byte_budget;
        assert!(simulation.head().height().0 < 60 && (is_included || byte_budget == expected));
        expected = byte_budget;
    }
    assert!(expected > simulation.scenario().config.max_chunk_bytes / 8, "byte_budget {expected}");
    Ok(())
}

#[test]
fn hot_shard_gets_the_lead_that_its_witnesses_need() -> TestResult {
    let recipients = Recipients::Shard(SHARD);
    let workload = Workload { requests_per_second: 50, max_batch_length: 4, recipients };
    let mut simulation = start_simulation(Scenario {
        workload,
        region_count: 1,
        ..Scenario::new(get_seed(), 4, 16)
    })?;
    simulation.set_interceptor(build_filter(|_, _, message| {
        Some(
            SECOND * 55 / 100
                * find_manifest(message).is_some_and(|sent| sent.shard == SHARD).into(),
        )
    }));
    finalize_blocks(&mut simulation, 10)?;
    let mut lead_times = Vec::new();
    for _ in 0..11 {
        finalize_blocks(&mut simulation, 1)?;
        lead_times.push(wait_for_status(&mut simulation)?.lead_time);
    }
    println!("lead_times {lead_times:?}");
    lead_times.sort();
    // The other shards are certified at once, so the common lead is zero.
    assert!(lead_times[5] > SECOND / 4);
    Ok(())
}

#[test]
fn only_late_shard_of_several_regions_keeps_its_large_chunks() -> TestResult {
    const MAX_BYTES: usize = 16_000;
    // A witness that is delayed on two hops can miss the next block's wait for it.
    let mut late_chunk_count = 0;
    for seed in (get_seed()..).take(8) {
        let mut simulation = start_busy_network(seed, MAX_BYTES)?;
        if delay_next_chunks(&mut simulation, &[Some(700)])?.is_some() {
            late_chunk_count += 1;
            assert_eq!(wait_for_status(&mut simulation)?.byte_budget, MAX_BYTES);
        }
    }
    assert!(late_chunk_count >= 7, "late_chunk_count {late_chunk_count}");
    Ok(())
}

/// As on busy machines of one region, every certificate takes over 420 ms, whatever the size of its chunk.
#[test]
fn one_late_chunk_does_not_starve_its_shard_while_all_witnesses_are_slow() -> TestResult {
    let mut simulation =
        start_simulation(Scenario { region_count: 1, ..Scenario::new(get_seed(), 16, 4) })?;
    let late_height = simulation.head().height().saturating_add(8);
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let delay_ms = find_manifest(message).map_or(0, |manifest| match manifest.shard {
            SHARD if manifest.height == late_height => 1200,
            shard => 460 + 20 * ((u64::from(shard.0) + manifest.height.0) % 4),
        });
        Some(Duration::from_millis(delay_ms))
    }));
    finalize_blocks(&mut simulation, 30)?;
    assert_eq!(count_chunks(get_latest_blocks(&simulation, 25)), 4 * 25 - 1);
    let get_budget = |shard| {
        let status = simulation.get_status(list_replicas(&simulation, shard)[0]).unwrap();
        status.shards.iter().find(|status| status.shard == shard).unwrap().byte_budget
    };
    let [budget, other_budget] = [SHARD, ShardId(1)].map(get_budget);
    assert!(2 * budget > other_budget, "budget {budget}, other_budget {other_budget}");
    Ok(())
}
