//! The `basalt` command line.

mod change;
mod epochs_repair;
mod home_setup;
mod node;
mod opening_copy;
mod options;
mod output;
mod production;
mod recovery;
mod signals;
mod test_network;
mod token;

use std::{ffi::OsString, io::Write, process::ExitCode};

use basalt_files::redact_error_message;
use basalt_types::has_secret_key_prefix;
use clap::{CommandFactory, Parser, Subcommand, error::ErrorKind};
use rustix::fs::Mode;

/// A sharded payments ledger with stateless validation.
#[derive(Parser)]
#[command(name = "basalt", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Verify the chain, every certificate, every shard's execution and the supply
    Audit(basalt_audit::AuditArguments),
    /// Export all balances and credits in flight at a height, and check that they equal the supply
    TrialBalance(basalt_audit::TrialBalanceArguments),
    /// Export, verify and restore backups
    #[command(subcommand)]
    Snapshot(basalt_audit::SnapshotCommand),
    #[command(flatten)]
    Wallet(Box<basalt_wallet::WalletCommand>),
    /// Send open-loop load to a test network, and measure and check the results
    Load(basalt_load::LoadArguments),
    /// Process the reports of `basalt load`
    #[command(subcommand)]
    Report(basalt_load::ReportCommand),
    /// Create or resume a test network on this machine, and run it in the foreground
    Localnet(test_network::LocalnetArguments),
    /// Create and run a test network on several machines
    #[command(subcommand)]
    Testnet(test_network::TestnetCommand),
    /// Run one node
    Node(node::NodeArguments),
    /// Assemble a production genesis
    #[command(subcommand)]
    Genesis(production::GenesisCommand),
    /// Set up a production validator
    #[command(subcommand)]
    Validator(production::ValidatorCommand),
    /// Change the validator set
    #[command(subcommand)]
    Change(change::ChangeCommand),
    /// Restart the chain from a backup, after lost disks or a fork
    #[command(subcommand)]
    Recovery(recovery::RecoveryCommand),
    /// Set up a gateway or an archive
    #[command(subcommand)]
    Observer(production::ObserverCommand),
    /// Issue and revoke the API's access tokens
    #[command(subcommand)]
    Token(token::TokenCommand),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    if !matches!(command, Command::Node(_) | Command::Localnet(_) | Command::Testnet(_)) {
        signals::exit_on_stop_signals()?;
    }
    match command {
        Command::Audit(arguments) => block_on(basalt_audit::run_audit(arguments))??,
        Command::TrialBalance(arguments) => {
            match block_on(basalt_audit::run_trial_balance(arguments))? {
                // Status 1 would mean that the file is unchanged.
                Err(error @ basalt_audit::AuditError::Output(_)) => {
                    _ = writeln!(std::io::stderr(), "error: {error}");
                    return Ok(ExitCode::from(3));
                }
                result => result?,
            }
        }
        Command::Snapshot(command) => block_on(basalt_audit::run_snapshot(command))??,
        Command::Wallet(command) => return Ok(block_on(command.run())?),
        Command::Load(arguments) => block_on(basalt_load::run_load(arguments))??,
        Command::Report(command) => basalt_load::run_report(command)?,
        Command::Localnet(command) => command.run()?,
        Command::Testnet(command) => command.run()?,
        Command::Node(command) => command.run()?,
        Command::Genesis(command) => command.run()?,
        Command::Validator(command) => command.run()?,
        Command::Change(command) => block_on(command.run())??,
        Command::Recovery(command) => block_on(command.run())??,
        Command::Observer(command) => command.run()?,
        Command::Token(command) => command.run()?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Runs `future` on a new runtime. `main` is synchronous because a node sizes its own runtime.
fn block_on<F: Future>(future: F) -> std::io::Result<F::Output> {
    Ok(tokio::runtime::Runtime::new()?.block_on(future))
}

/// Refuses a secret key in any argument, before a command can print or store it.
fn parse_arguments() -> Result<Arguments, clap::Error> {
    let has_key = |argument: OsString| has_secret_key_prefix(argument.as_encoded_bytes());
    let Some(index) = std::env::args_os().position(has_key) else { return Arguments::try_parse() };
    let message = format!(
        "argument {index} is a secret key, which no command accepts; pass the path of its file, or \
         the public key that `basalt key show FILE` prints"
    );
    Err(Arguments::command().error(ErrorKind::InvalidValue, message))
}

fn main() -> ExitCode {
    // Most files that a command creates contain balances, transfers or keys.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let arguments = parse_arguments().unwrap_or_else(|error| {
        if !error.use_stderr() {
            error.exit();
        }
        eprint!("{}", redact_error_message(error.to_string()));
        std::process::exit(error.exit_code())
    });
    let is_node = matches!(arguments.command, Command::Node(_));
    run_command(arguments.command).unwrap_or_else(|error| {
        // The error may be a full disk that also holds the log.
        let message = redact_error_message(format!("{error:#}"));
        let write_error = move || _ = writeln!(std::io::stderr(), "error: {message}");
        // A node must exit, so that its supervisor restarts it, even if nobody reads its log.
        if is_node {
            basalt_node::run_before_exit(write_error)
        } else {
            write_error()
        }
        ExitCode::FAILURE
    })
}
