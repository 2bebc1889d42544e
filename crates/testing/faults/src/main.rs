//! The `basalt-faults` command.

use anyhow::{Result, bail};
use basalt_faults::{AbuseOptions, ProbeOptions, RunOptions, run_abuse, run_faults, run_probe};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

/// Fault tests of Basalt test networks.
#[derive(Parser)]
#[command(version)]
enum Command {
    Probe(ProbeOptions),
    Run(RunOptions),
    Abuse(AbuseOptions),
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let command = async {
        match Command::parse() {
            Command::Probe(options) => run_probe(&options).await,
            Command::Run(options) => run_faults(&options).await,
            Command::Abuse(options) => run_abuse(&options).await,
        }
    };
    let mut termination = signal(SignalKind::terminate())?;
    // Dropping `command` kills its child processes and flushes its history.
    tokio::select! {
        result = command => result,
        _ = tokio::signal::ctrl_c() => bail!("received SIGINT"),
        _ = termination.recv() => bail!("received SIGTERM"),
    }
}
