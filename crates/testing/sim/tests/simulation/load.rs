//! The scaled reference network, whose hosts are short of CPU time.

use basalt_runtime::STALL_BLOCKS;
use basalt_sim::{BlockRecord, LoadCase, LoadGenerator, LoadReport, Scenario, Violation};
use basalt_types::Height;

use crate::support::*;

const HOST_COUNT: usize = 12;
const MEASURED_SECONDS: u32 = 12;
/// A seed on which chunk budgets overshoot under overload. A change of the protocol can require another.
const BUDGET_OVERSHOOT_SEED: u64 = 8;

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
    assert!(share > 0.9 && fixed?.compute_included_share() < share - 0.15);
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

/// Returns how many pairs of a shard and a height have a share, and how many pairs there are.
fn count_covered_heights(generator: &LoadGenerator, shares: &[Vec<u32>]) -> (usize, usize) {
    let shard_count = usize::from(generator.simulation.scenario().shard_count);
    (shares.iter().map(Vec::len).sum(), shares.len() * shard_count)
}

#[test]
#[should_panic(expected = "known issue")]
fn chunk_budgets_do_not_overshoot_together() {
    let mut generator =
        start_case(BUDGET_OVERSHOOT_SEED, LoadCase::Healthy, 90_000.0, None).unwrap();
    let report = generator.run_for(MEASURED_SECONDS).unwrap();
    let shares = collect_byte_shares(&mut generator, &report).unwrap();
    let (useful_count, total_count) = count_covered_heights(&generator, &shares);
    assert!(100 * useful_count > 97 * total_count, "known issue: {useful_count} of {total_count}");
}

#[test]
fn overload_gives_steady_blocks() -> TestResult {
    for (case, offered_rate, min_rate, max_latency) in [
        (LoadCase::Healthy, 90_000.0, 50_000.0, 14 * SECOND),
        (LoadCase::SlowHostLinks, 50_000.0, 40_000.0, 10 * SECOND),
    ] {
        let mut generator = start_case(get_seed(), case, offered_rate, None)?;
        let report = generator.run_for(MEASURED_SECONDS)?;
        println!("{case:?}: {report}");
        assert!(report.transfers_per_second > min_rate);
        assert!(report.get_debit_latency(100) < max_latency);
        assert!(find_longest_gap(&report.blocks) < STALL_BLOCKS as usize);

        let shares = collect_byte_shares(&mut generator, &report)?;
        let (useful_count, total_count) = count_covered_heights(&generator, &shares);
        assert!(100 * useful_count > 97 * total_count, "{useful_count} of {total_count}");
        // An overloaded shard has a cycle of two blocks. One of three would cover all heights too.
        assert!(report.compute_included_share() > 0.4);
        let sizes = Vec::from_iter(shares.windows(2).map(|pair| pair.concat().iter().sum::<u32>()));
        assert!(*sizes.iter().max().unwrap() < 2 * sizes.iter().min().unwrap(), "{sizes:?}");
    }
    Ok(())
}
