//! The `basalt` command line.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A sharded payments ledger with stateless validation.
#[derive(Parser)]
#[command(name = "basalt", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Send open-loop load to a test network, and measure and check the results
    Load(basalt_load::LoadArguments),
    /// Process the reports of `basalt load`
    #[command(subcommand)]
    Report(basalt_load::ReportCommand),
    /// Print the version
    Version,
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Load(arguments) => block_on(basalt_load::run_load(arguments))??,
        Command::Report(command) => basalt_load::run_report(command)?,
        Command::Version => block_on(async { println!(env!("CARGO_PKG_VERSION")) })?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Runs `future` on a new runtime. `main` is synchronous because a node sizes its own runtime.
fn block_on<F: Future>(future: F) -> std::io::Result<F::Output> {
    Ok(tokio::runtime::Runtime::new()?.block_on(future))
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
