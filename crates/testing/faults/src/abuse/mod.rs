//! Measures what one abusive client costs an honest one, on a network that it starts on loopback.

mod cases;
mod honest;
mod largest;
mod reads;
mod target;

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use cases::Case;
use honest::measure_honest_client;
use target::Target;

const MAX_ADDED_LATENCY: Duration = Duration::from_secs(1);
/// A starved machine can make a few requests of a light run time out.
const MIN_REQUESTS_PER_RETRY: usize = 10;

/// Start a local network for each case, abuse one validator's API, and measure its memory and an
/// honest client from the same address
#[derive(Parser)]
pub struct AbuseOptions {
    /// The basalt executable
    #[arg(long, value_name = "FILE")]
    binary: PathBuf,
    /// A directory for the networks. That of a failed case is kept
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The cases to run [default: all]
    #[arg(long, value_delimiter = ',')]
    cases: Vec<Case>,
    /// The cases to omit
    #[arg(long = "skip", value_name = "CASES", value_delimiter = ',')]
    skipped_cases: Vec<Case>,
    /// Duration of the abuse. The baseline before it takes half as long
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(2..=60))]
    seconds: u64,
    /// Check only what holds on any machine: the validator survives within its memory limit, and the
    /// honest client succeeds with one retry per 10 requests. It uses fewer accounts and transfers, and nearly all connections
    #[arg(long)]
    light: bool,
}

/// Prints a row for each case. Fails if an honest request failed or a limit was exceeded.
pub async fn run_abuse(options: &AbuseOptions) -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    fs::create_dir_all(&options.directory)?;
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    let mut failed_cases = Vec::new();
    println!("| Case | Peak MB | Usual credit p99 | p99 under abuse | Failed honest requests |");
    for &case in cases.iter().filter(|case| !options.skipped_cases.contains(case)) {
        let directory = options.directory.join(format!("{case:?}"));
        let (localnet, target) =
            Target::start(&options.binary, &directory, case.get_file_limit(), options.light)
                .await?;
        let target = Arc::new(target);
        let baseline = measure_honest_client(&target, options.seconds / 2, 0).await?;
        target.limit_memory()?;
        let mut abusers = case.start_abusers(&target).await?;
        let result = measure_honest_client(&target, options.seconds, 1).await?;
        abusers.shutdown().await;
        let peak_mb = target.read_peak_resident_mb();
        drop(localnet);
        println!(
            "| {case:?} | {} | {:.2?} | {:.2?} | {} of {} |",
            peak_mb.map_or("exited".into(), |peak_mb| peak_mb.to_string()),
            baseline.credit_p99,
            result.credit_p99,
            result.errors.len() + result.retried_errors.len(),
            result.request_count
        );
        result
            .errors
            .iter()
            .chain(&result.retried_errors)
            .take(3)
            .for_each(|error| eprintln!("  {error:#}"));
        if result.errors.is_empty()
            && result.retried_errors.len() <= result.request_count / MIN_REQUESTS_PER_RETRY
            && peak_mb.is_some()
            && (options.light || result.credit_p99 <= baseline.credit_p99 + MAX_ADDED_LATENCY)
        {
            fs::remove_dir_all(&directory)?;
        } else {
            failed_cases.push(case);
        }
    }
    ensure!(failed_cases.is_empty(), "failed cases: {failed_cases:?}");
    Ok(())
}
