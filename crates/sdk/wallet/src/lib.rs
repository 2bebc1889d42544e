//! The wallet subcommands of the `basalt` command line. `docs/wallet.md` describes them.

mod account;
mod account_change;
mod events;
mod group;
mod hold;
mod hold_outcome;
mod key;
mod order;
mod output;
mod pay;
mod payout;
mod payout_report;
mod proposal;
mod receipt;
mod signers;
mod statement;
mod status;
mod transfer;
mod wallet;
mod webhook;

pub use basalt_payout::MIN_PAYOUT_WINDOW_BLOCKS;

use std::process::ExitCode;

use clap::{Args, Subcommand};

/// A wallet subcommand.
#[derive(Debug, Subcommand)]
pub enum WalletCommand {
    /// Generate a key file or show its public key
    Key(WithFormat<key::KeyArguments>),
    /// Open, freeze, recover or close an account, or replace its keys
    Account(WithFormat<account::AccountArguments>),
    /// Send money and wait until the credit is final
    Transfer(WithFormat<transfer::TransferArguments>),
    /// Apply up to 16 legs together or not at all, such as an exchange with a fee
    Pay(WithFormat<pay::PayArguments>),
    /// Reserve money for a later payment, and settle or void that hold
    Hold(WithFormat<hold::HoldArguments>),
    /// Open, show or rebalance a group, which has one account on each shard
    Group(WithFormat<group::GroupArguments>),
    /// Approve and submit a transaction that a command wrote with --propose
    Proposal(WithFormat<proposal::ProposalArguments>),
    /// Show the verified balances of an account
    Balance(WithFormat<account::BalanceArguments>),
    /// List the debits and credits of an account
    Statement(WithFormat<statement::StatementArguments>),
    /// Print the verified events of all shards as JSON Lines, in the order of heights
    Events(events::EventsArguments),
    /// Deliver the verified events to a URL as signed webhooks, at least once
    Webhook(webhook::WebhookArguments),
    /// Show the status of a payment, a transaction or the network
    Status(WithFormat<status::StatusArguments>),
    /// Save the proof of a transaction, or verify a saved one offline
    Receipt(WithFormat<receipt::ReceiptArguments>),
    /// Pay every row of a CSV file once, however often the command is run
    Payout(WithFormat<payout::PayoutArguments>),
}

/// The arguments of a subcommand with the output format.
#[derive(Debug, Args)]
pub struct WithFormat<T: Args> {
    #[command(flatten)]
    arguments: T,
    /// Print the result or the error as JSON
    #[arg(long, global = true)]
    json: bool,
}

impl<T: Args> WithFormat<T> {
    async fn run_command(
        self,
        command: impl AsyncFnOnce(T) -> anyhow::Result<output::Output>,
    ) -> ExitCode {
        output::print_result(command(self.arguments).await, self.json)
    }
}

impl WalletCommand {
    /// Runs the subcommand, prints its result or error, and returns the exit status.
    pub async fn run(self) -> ExitCode {
        match self {
            Self::Key(command) => command.run_command(key::run_key_command).await,
            Self::Account(command) => command.run_command(account::run_account_command).await,
            Self::Transfer(command) => command.run_command(transfer::send_transfer).await,
            Self::Pay(command) => command.run_command(pay::send_payment).await,
            Self::Hold(command) => command.run_command(hold::run_hold_command).await,
            Self::Group(command) => command.run_command(group::run_group_command).await,
            Self::Proposal(command) => command.run_command(proposal::run_proposal_command).await,
            Self::Balance(command) => command.run_command(account::show_balance).await,
            Self::Statement(command) => command.run_command(statement::show_statement).await,
            Self::Events(arguments) => events::run_events(arguments).await,
            Self::Webhook(arguments) => webhook::run_webhook(arguments).await,
            Self::Status(command) => command.run_command(status::show_status).await,
            Self::Receipt(command) => command.run_command(receipt::run_receipt_command).await,
            Self::Payout(command) => command.run_command(payout::run_payout).await,
        }
    }
}
