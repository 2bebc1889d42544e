//! How producers choose committees and send times.

use std::time::Duration;

use basalt_sim::{FaultKind, Outage, Recipients, Scenario, Simulation, Workload};
use basalt_types::{MAX_INDEPENDENT_SEATS, PeerId};

use crate::support::*;

/// Requires every chunk of 5 blocks, and that all their witnesses go to draws without replacement.
fn check_draws_without_replacement(simulation: &mut Simulation) -> TestResult {
    let manifests = collect_manifests(simulation, 5, |_| false)?;
    assert_eq!(count_chunks(get_latest_blocks(simulation, 5)), 4 * 5);
    assert!(manifests.iter().all(|manifest| manifest.seat_count > MAX_INDEPENDENT_SEATS));
    Ok(())
}

#[test]
fn small_network_draws_without_replacement_only_while_participation_is_high() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 48, 4))?;
    check_draws_without_replacement(&mut simulation)?;

    simulation.inject_fault(FaultKind::Outage(Outage::Kill), (0..9).map(PeerId), 25 * SECOND);
    finalize_blocks(&mut simulation, 6)?;
    let manifests = collect_manifests(&mut simulation, 10, |_| false)?;
    assert_eq!(count_chunks(get_latest_blocks(&simulation, 10)), 4 * 10);
    // A draw without replacement has 24 full members, of which a quorum needs 17 and its spares 4 more.
    for manifest in manifests {
        let parent = &simulation.blocks()[manifest.height.0 as usize - 2].head;
        let longest = parent.duties().draw_committee(manifest.shard, u16::MAX);
        let running_count = longest.iter_validators().take(24).filter(|id| id.0 >= 9).count();
        assert_eq!(manifest.seat_count > MAX_INDEPENDENT_SEATS, running_count >= 21);
    }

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
