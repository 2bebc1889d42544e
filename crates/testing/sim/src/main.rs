//! Runs a range of simulator seeds.
//!
//! `--load` instead runs a scaled reference network: 20 hosts of 8 validators, each with the work of
//! a reference machine. One simulated transfer has the cost of 32, and rates are stated for 64 shards.

use std::panic::catch_unwind;
use std::process::ExitCode;

use basalt_sim::{Counters, Scenario, Simulation};
use clap::{Parser, ValueEnum};
use rayon::iter::{ParallelBridge, ParallelIterator};
use tracing::level_filters::LevelFilter;

use self::measurement::LoadArguments;

mod measurement;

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
    /// Runs only the seeds of the range that have this kind of faulty minority.
    #[arg(long)]
    only: Option<Minority>,
    /// Runs only the seeds of the range that change the validator set.
    #[arg(long)]
    only_changes: bool,
    /// Runs only the seeds of the range that restart the chain.
    #[arg(long)]
    only_restarts: bool,
    /// Runs only the seeds of the range whose clients change the keys and statuses of accounts.
    #[arg(long)]
    only_controllers: bool,
    /// Sends forged chunks to the committee with the fewest members instead of the most.
    #[arg(long)]
    smallest_committee: bool,
    /// Replaces each seed's number of validators.
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=1000))]
    validators: Option<u16>,
    #[command(flatten)]
    load: LoadArguments,
}

/// The validators that are still faulty during the progress check.
#[derive(Clone, Copy, ValueEnum)]
enum Minority {
    Stopped,
    Byzantine,
}

impl Minority {
    fn occurs_in(self, scenario: &Scenario) -> bool {
        match self {
            Self::Stopped => scenario.lasting_fault.is_some(),
            Self::Byzantine => !scenario.adversary.validators.is_empty(),
        }
    }
}

impl Arguments {
    fn build_scenario(&self, seed: u64) -> Scenario {
        let mut scenario = Scenario::from_seed_and_size(seed, self.validators);
        scenario.adversary.targets_smallest_committee = self.smallest_committee;
        scenario
    }
}

fn run_seed(arguments: &Arguments, seed: u64) -> Counters {
    let result = catch_unwind(|| {
        let scenario = arguments.build_scenario(seed);
        tracing::info!("{scenario:?}");
        let mut simulation = Simulation::new(scenario);
        match simulation.run_until_recovered() {
            Ok(()) => Ok(simulation.counters().clone()),
            Err(violation) => Err(format!("at {:.3?}: {violation}", simulation.now())),
        }
    });
    let result = result.unwrap_or_else(|_| Err("with a panic".into()));
    let result = result.inspect_err(|reason| println!("seed {seed} failed {reason}"));
    let name = if result.is_ok() { "seeds.passed" } else { "seeds.failed" };
    let mut counters = result.unwrap_or_default();
    counters.add(name, 1);
    counters
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let arguments @ Arguments { seed, count, threads, log, only, .. } = Arguments::parse();
    let subscriber = tracing_subscriber::fmt().with_max_level(log).with_ansi(false);
    subscriber.without_time().with_target(false).init();
    if let Some(case) = arguments.load.case {
        return arguments.load.measure_case(case, seed).map(|()| ExitCode::SUCCESS);
    }
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    let is_selected = |&seed: &u64| {
        let scenario = arguments.build_scenario(seed);
        only.is_none_or(|only| only.occurs_in(&scenario))
            && !(arguments.only_changes && scenario.changes.is_empty())
            && !(arguments.only_restarts && scenario.restarts.is_empty())
            && !(arguments.only_controllers && scenario.recovery_delay_ms.is_none())
    };
    let seeds = (seed..seed.saturating_add(count)).par_bridge().filter(is_selected);
    let results = seeds.map(|seed| run_seed(&arguments, seed));
    let totals = results.reduce(Counters::default, |mut totals, counters| {
        totals.merge(&counters);
        totals
    });
    totals.iter().for_each(|(name, total)| println!("{name:36} {total:>14}"));
    let [pass_count, failure_count] = ["seeds.passed", "seeds.failed"].map(|name| totals.get(name));
    println!("{pass_count} of {} seeds passed", pass_count + failure_count);
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
