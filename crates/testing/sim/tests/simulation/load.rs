//! The scaled reference network, whose hosts are short of CPU time.

use basalt_runtime::STALL_BLOCKS;
use basalt_sim::{LoadCase, LoadGenerator, LoadReport, Scenario, Violation};

use crate::support::*;

const HOST_COUNT: usize = 12;
const MEASURED_SECONDS: u32 = 12;

fn measure_case(
    case: LoadCase,
    rate: f64,
    fixed_seat_count: Option<u16>,
) -> Result<LoadReport, Violation> {
    let mut scenario = Scenario::from_reference_hosts(get_seed(), HOST_COUNT);
    scenario.config.fixed_seat_count = fixed_seat_count;
    case.limit_links(&mut scenario);
    let mut generator = LoadGenerator::start(scenario, rate)?;
    generator.run_for(4)?;
    case.start_fault(&mut generator, MEASURED_SECONDS * SECOND);
    let report = generator.run_for(MEASURED_SECONDS)?;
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

#[test]
fn overload_gives_steady_blocks() -> TestResult {
    for (case, offered_rate, min_rate) in
        [(LoadCase::Healthy, 90_000.0, 50_000.0), (LoadCase::SlowHostLinks, 50_000.0, 16_000.0)]
    {
        let report = measure_case(case, offered_rate, None)?;
        assert!(
            report.transfers_per_second > min_rate
                && find_longest_gap(&report.blocks) < STALL_BLOCKS as usize
        );
        // Late chunks alternate between full and empty blocks.
        let sizes = Vec::from_iter(report.blocks.chunks_exact(4).map(|records| {
            let chunks = records.iter().flat_map(|record| &record.finalized.block.body.chunks);
            chunks.map(|chunk| chunk.witness_bytes).sum::<u32>()
        }));
        assert!(*sizes.iter().max().unwrap() < 2 * sizes.iter().min().unwrap(), "{sizes:?}");
    }
    Ok(())
}
