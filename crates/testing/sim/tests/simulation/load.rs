//! The scaled reference network, whose hosts are short of CPU time.

use std::time::Duration;

use basalt_sim::{BlockRecord, LoadCase, LoadGenerator, LoadReport, Scenario, Violation};
use basalt_types::{AccountId, Height, ShardId};
use rayon::prelude::*;

use crate::support::*;

const HOST_COUNT: usize = 12;
const MEASURED_SECONDS: u32 = 12;
const OVERLOAD_RUN_COUNT: u64 = 4;
/// A case with its offered rate, lowest mean rate and highest latency.
type Overload = (LoadCase, f64, f64, Duration);
const CPU_OVERLOAD: Overload = (LoadCase::Healthy, 90_000.0, 60_000.0, Duration::from_secs(14));
const LINK_OVERLOAD: Overload =
    (LoadCase::SlowHostLinks, 50_000.0, 40_000.0, Duration::from_secs(10));

fn start_case(
    seed: u64,
    case: LoadCase,
    rate: f64,
    fixed_seat_count: Option<u16>,
) -> Result<LoadGenerator, Violation> {
    let mut scenario = Scenario::from_reference_hosts(seed, HOST_COUNT);
    scenario.config.fixed_seat_count = fixed_seat_count;
    case.limit_links(&mut scenario);
    let mut generator = LoadGenerator::start(scenario, rate)?;
    generator.run_for(4)?;
    case.start_fault(&mut generator, MEASURED_SECONDS * SECOND);
    Ok(generator)
}

fn measure_case(
    case: LoadCase,
    rate: f64,
    fixed_seat_count: Option<u16>,
) -> Result<LoadReport, Violation> {
    let report = start_case(get_seed(), case, rate, fixed_seat_count)?.run_for(MEASURED_SECONDS)?;
    println!("{case:?} at {rate}/s: {report}");
    Ok(report)
}

#[test]
fn power_loss_keeps_the_chunks_timely_that_long_committees_delay() -> TestResult {
    let [adaptive, fixed] =
        [None, Some(153)].map(|seat_count| measure_case(LoadCase::PowerLoss, 22_000.0, seat_count));
    let adaptive = adaptive?;
    assert!(
        adaptive.transfers_per_second > 21_000.0 && adaptive.get_debit_latency(100) < 5 * SECOND
    );
    let share = adaptive.compute_included_share();
    let (median_latency, fixed) = (adaptive.get_debit_latency(50), fixed?);
    assert!(share > 0.9 && median_latency < Duration::from_millis(1600));
    assert!(fixed.compute_included_share() < share - 0.05);
    assert!(fixed.get_debit_latency(50) > median_latency + Duration::from_millis(200));
    Ok(())
}

#[test]
fn peak_fits_links_of_500_megabits_between_regions() -> TestResult {
    let report = measure_case(LoadCase::SlowRegionLinks, 25_000.0, None)?;
    assert!(report.transfers_per_second > 24_500.0 && report.compute_crossing_bytes() < 5000.0);
    assert_eq!(report.compute_included_share(), 1.0);
    Ok(())
}

/// Returns a share of the witness bytes of each chunk in `blocks` that was in progress at `height`.
/// A chunk's bytes are divided among the heights from its execution to its inclusion.
fn list_byte_shares(blocks: &[BlockRecord], height: Height) -> Vec<u32> {
    let chunks = blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    chunks
        .filter(|chunk| {
            (chunk.header.get_execution_height()..=chunk.header.height).contains(&height)
        })
        .map(|chunk| chunk.witness_bytes / (1 + u32::from(chunk.header.delay_blocks)))
        .collect()
}

/// Returns [`list_byte_shares`] for each height of `report`.
fn collect_byte_shares(
    generator: &mut LoadGenerator,
    report: &LoadReport,
) -> Result<Vec<Vec<u32>>, Violation> {
    // Later blocks include the chunks of the last heights.
    generator.run_for(3)?;
    let heights = report.blocks.iter().map(|record| record.head.height());
    Ok(heights.map(|height| list_byte_shares(generator.simulation.blocks(), height)).collect())
}

/// Returns the witness bytes of each block of `report`.
fn list_block_sizes(report: &LoadReport) -> Vec<u32> {
    let bodies = report.blocks.iter().map(|record| &record.finalized.block.body);
    bodies.map(|body| body.chunks.iter().map(|chunk| chunk.witness_bytes).sum()).collect()
}

/// Returns the largest of `sizes` divided by the smallest.
fn compute_size_ratio(sizes: &[u32]) -> f64 {
    f64::from(*sizes.iter().max().unwrap()) / f64::from(*sizes.iter().min().unwrap())
}

/// The figures of an overloaded run that single slow chunks change.
#[derive(Debug)]
struct OverloadResult {
    transfers_per_second: f64,
    /// The share of the shards' heights that lie between the execution and the inclusion of a chunk.
    useful_share: f64,
    /// How often a shard had no chunk in three or more consecutive blocks.
    long_gap_count: usize,
    /// The [`compute_size_ratio`] of the bytes in progress during two consecutive heights.
    size_ratio: f64,
}

/// Checks the limits that every run must meet.
fn measure_overload(
    seed: u64,
    (case, offered_rate, _, max_latency): Overload,
) -> Result<OverloadResult, Violation> {
    let mut generator = start_case(seed, case, offered_rate, None)?;
    let report = generator.run_for(MEASURED_SECONDS)?;
    println!("seed {seed}, {case:?}: {report}");
    assert!(report.get_debit_latency(100) < max_latency);
    // An overloaded shard has a cycle of two blocks. One of three would cover all heights too.
    assert!(report.compute_included_share() > 0.4);
    // That share also depends on where the interval cuts the cycles, and their mean length does not.
    let chunks = || report.blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    let cycle_blocks: usize =
        chunks().map(|chunk| 1 + usize::from(chunk.header.delay_blocks)).sum();
    assert!(100 * chunks().count() > 45 * cycle_blocks, "cycle_blocks {cycle_blocks}");

    let shares = collect_byte_shares(&mut generator, &report)?;
    let shard_count = generator.simulation.scenario().shard_count;
    let useful_count: usize = shares.iter().map(Vec::len).sum();
    let gaps = (0..shard_count).map(ShardId).flat_map(|shard| {
        report.blocks.split(move |record| record.finalized.block.body.find_chunk(shard).is_some())
    });
    let sizes = Vec::from_iter(shares.windows(2).map(|pair| pair.concat().iter().sum::<u32>()));
    Ok(OverloadResult {
        transfers_per_second: report.transfers_per_second,
        useful_share: useful_count as f64 / (shares.len() * usize::from(shard_count)) as f64,
        long_gap_count: gaps.filter(|gap| gap.len() > 2).count(),
        size_ratio: compute_size_ratio(&sizes),
    })
}

/// Checks several runs, of which none may have a long gap. The end of a single run's interval alone
/// moves its rate by a tenth.
fn check_overload(overload @ (_, _, min_rate, _): Overload) -> TestResult {
    let results =
        list_seeds(OVERLOAD_RUN_COUNT).into_par_iter().map(|seed| measure_overload(seed, overload));
    let results: Vec<_> = results.collect::<Result<_, _>>()?;
    println!("{results:?}");
    let compute_mean = |get_value: fn(&OverloadResult) -> f64| {
        results.iter().map(get_value).sum::<f64>() / results.len() as f64
    };
    assert!(compute_mean(|result| result.transfers_per_second) > min_rate);
    assert!(compute_mean(|result| result.useful_share) > 0.98);
    assert!(compute_mean(|result| result.size_ratio) < 1.9);
    assert!(results.iter().all(|result| result.long_gap_count == 0));
    Ok(())
}

/// Budgets that overshoot together lose the chunks of many shards.
#[test]
fn overloaded_hosts_give_steady_blocks_and_lose_few_chunks() -> TestResult {
    check_overload(CPU_OVERLOAD)
}

#[test]
fn overloaded_links_give_steady_blocks_and_lose_no_chunk() -> TestResult {
    check_overload(LINK_OVERLOAD)
}

/// Only a load that one block's cycle cannot carry may make full and empty blocks alternate.
#[test]
fn load_below_the_capacity_of_one_block_gives_steady_full_blocks() -> TestResult {
    for (case, rate) in [(LoadCase::Healthy, 36_000.0), (LoadCase::SlowHostLinks, 16_000.0)] {
        let report = measure_case(case, rate, None)?;
        assert!(report.transfers_per_second > 0.95 * rate);
        assert!(report.compute_included_share() > 0.97);
        let sizes = list_block_sizes(&report);
        assert!(compute_size_ratio(&sizes) < 2.0, "{sizes:?}");
    }
    Ok(())
}

/// The overload checks of release 0.2.0. Its limits on the rate hold, so they are no known issue.
#[test]
#[should_panic(expected = "known issue")]
fn overload_gives_steady_full_blocks() {
    let cases =
        [(LoadCase::Healthy, 90_000.0, 36_000.0), (LoadCase::SlowHostLinks, 50_000.0, 16_000.0)];
    for (case, offered_rate, min_rate) in cases {
        let report = measure_case(case, offered_rate, None).unwrap();
        assert!(report.transfers_per_second > min_rate);
        let (share, sizes) = (report.compute_included_share(), list_block_sizes(&report));
        let is_steady = compute_size_ratio(&sizes) < 2.0;
        assert!(share > 0.97 && is_steady, "known issue: included share {share}, sizes {sizes:?}");
    }
}

/// The spare capacity drains a halt of 30 s at 80% of the capacity in 120 s. A quarter more leaves
/// 6 s of the capacity unused, and the first seconds after the halt must not exceed that by themselves.
#[test]
#[should_panic(expected = "known issue")]
fn halt_drains_within_a_quarter_more_than_the_spare_capacity_allows() {
    const CAPACITY: f64 = 60_000.0;
    const RESUMED_SECONDS: u32 = 8;
    // One seed in four meets that limit.
    for seed in 1..=5 {
        let scenario = Scenario::from_reference_hosts(seed, HOST_COUNT);
        let mut generator = LoadGenerator::start(scenario, 0.8 * CAPACITY).unwrap();
        generator.reroutes_refusals = true;
        generator.run_for(3).unwrap();
        LoadCase::Halt.start_fault(&mut generator, 30 * SECOND);
        generator.run_for(30).unwrap();
        let report = generator.run_for(RESUMED_SECONDS).unwrap();
        let unused_seconds =
            f64::from(RESUMED_SECONDS) * (1.0 - report.transfers_per_second / CAPACITY);
        assert!(unused_seconds <= 6.0, "known issue: seed {seed}, unused_seconds {unused_seconds}");
    }
}

/// The strict limit of `basalt-faults abuse` on latency, for validators without spare CPU time.
#[test]
fn flood_of_declines_delays_honest_credits_by_at_most_one_second() {
    const FLOOD_SENDER_COUNT: u64 = 400;
    let mut scenario = Scenario { account_count: 4000, ..Scenario::new(get_seed(), 8, 2) };
    scenario.workload.requests_per_second = 0;
    scenario.hardware.validation_byte_time = Duration::from_micros(20);
    // This gives the two shards 5 honest transfers a second.
    let mut generator = LoadGenerator::start(scenario, 160.0).unwrap();
    let usual_latency = generator.run_for(8).unwrap().get_credit_latency(99);
    assert!(usual_latency < 3 * SECOND, "usual_latency {usual_latency:?}");
    let replica = list_replicas(&generator.simulation, ShardId(0))[0];
    let mut max_latency = Duration::ZERO;
    for nonce in 0..12 {
        for index in 0..FLOOD_SENDER_COUNT {
            // The generator does not use these senders.
            let accounts = [AccountId(3000 + 2 * index), AccountId(1)];
            let decline = build_transfer(&generator.simulation, accounts, nonce, 1 << 50);
            generator.simulation.submit_transaction(replica, decline);
        }
        max_latency = max_latency.max(generator.run_for(1).unwrap().get_credit_latency(99));
    }
    let chunks = list_chunks(get_latest_blocks(&generator.simulation, 10), ShardId(0));
    assert!(chunks.iter().map(|chunk| chunk.header.transaction_count).sum::<u32>() > 300);
    assert!(max_latency <= usual_latency + SECOND, "{usual_latency:?}, {max_latency:?}");
}
