//! Runs a range of simulator seeds.

use std::panic::catch_unwind;
use std::process::ExitCode;

use basalt_sim::{Counters, Scenario, Simulation};
use clap::Parser;
use rayon::iter::{ParallelBridge, ParallelIterator};
use tracing::level_filters::LevelFilter;

/// Simulates one network per seed, and checks the ledger's guarantees under faults.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Number of seeds that run in parallel; 0 means one per core.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// `info` prints the scenario, faults and blocks, `debug` adds events, `trace` adds messages.
    #[arg(long, default_value_t = LevelFilter::OFF)]
    log: LevelFilter,
}

fn run_seed(seed: u64) -> Counters {
    let result = catch_unwind(|| {
        let scenario = Scenario::from_seed(seed);
        tracing::info!("{scenario:?}");
        let mut simulation = Simulation::new(scenario);
        match simulation.run_until_recovered() {
            Ok(()) => Ok(simulation.counters().clone()),
            Err(violation) => Err(format!("at {:.3?}: {violation}", simulation.now())),
        }
    });
    result.unwrap_or_else(|_| Err("with a panic".into())).unwrap_or_else(|reason| {
        println!("seed {seed} failed {reason}");
        let mut counters = Counters::default();
        counters.add("seeds.failed", 1);
        counters
    })
}

fn main() -> Result<ExitCode, rayon::ThreadPoolBuildError> {
    let Arguments { seed, count, threads, log } = Arguments::parse();
    let subscriber = tracing_subscriber::fmt().with_max_level(log).with_ansi(false);
    subscriber.without_time().with_target(false).init();
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    let seeds = (seed..seed.saturating_add(count)).par_bridge();
    let totals = seeds.map(run_seed).reduce(Counters::default, |mut totals, counters| {
        totals.merge(&counters);
        totals
    });
    totals.iter().for_each(|(name, total)| println!("{name:36} {total:>14}"));
    let failure_count = totals.get("seeds.failed");
    println!("{} of {count} seeds passed", count - failure_count);
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
