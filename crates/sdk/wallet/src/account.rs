//! `basalt account` and `basalt balance`.

use std::{ops::ControlFlow, path::PathBuf};

use anyhow::{Context, ensure};
use basalt_api::{AccountResponse, select_registrar};
use basalt_files::{KeySeed, format_public_key, parse_public_key};
use basalt_types::{Operation, ProvenKey, ShardId};
use clap::{Args, Subcommand};

use crate::{
    account_change::{ChangeCommand, describe_account_status, run_change_command},
    order::Order,
    output::Output,
    wallet::{NetworkArguments, PaymentArguments, Wallet, build_receipt_output},
};

#[derive(Debug, Args)]
pub struct AccountArguments {
    #[command(subcommand)]
    command: AccountCommand,
}

#[derive(Debug, Subcommand)]
enum AccountCommand {
    /// Open an account with the registrar's key and print its id
    Open(OpenArguments),
    /// Replace the key of an account
    RotateKey(RotateKeyArguments),
    #[command(flatten)]
    Change(ChangeCommand),
}

#[derive(Debug, Args)]
struct OpenArguments {
    /// The public key of the new account, as `basalt key` prints it
    #[arg(long, value_name = "KEY")]
    // Parsed later, because a usage error would quote a secret key.
    public_key: String,
    /// The shard of the new account [default: any, or the one that --payment-id selects]
    #[arg(long)]
    shard: Option<ShardId>,
    /// The registrar's key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Debug, Args)]
struct RotateKeyArguments {
    /// The account id
    account: String,
    /// The current key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    new_key: NewKeyArguments,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Debug, Args)]
#[group(required = true, multiple = false)]
struct NewKeyArguments {
    /// The new secret key file
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
    /// The new public key, as `basalt key` prints it
    #[arg(long, value_name = "KEY")]
    public_key: Option<String>,
}

impl NewKeyArguments {
    fn read_key(&self, payment: &PaymentArguments) -> anyhow::Result<ProvenKey> {
        let Some(path) = &self.new_key else {
            let text = self.public_key.as_deref().unwrap_or_default();
            return parse_public_key(text).context("--public-key");
        };
        // After a rotation, the new key's file often replaces the old one.
        let seed = KeySeed::read_unambiguous_file(path)
            .map_err(|error| payment.mark_undecided(error.into()))?;
        Ok(ProvenKey::from_secret_key(&seed.to_secret_key()))
    }
}

#[derive(Debug, Args)]
pub struct BalanceArguments {
    /// The account id
    account: String,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn run_account_command(arguments: AccountArguments) -> anyhow::Result<Output> {
    match arguments.command {
        AccountCommand::Open(arguments) => open_account(arguments).await,
        AccountCommand::RotateKey(arguments) => rotate_key(arguments).await,
        AccountCommand::Change(command) => run_change_command(command).await,
    }
}

async fn open_account(arguments: OpenArguments) -> anyhow::Result<Output> {
    let wallet = arguments.payment.open_wallet(&arguments.network)?;
    let key = parse_public_key(&arguments.public_key).context("--public-key")?;
    let (spec, payment) = (wallet.spec(), arguments.payment);
    let shard_count = spec.shard_count();
    if let Some(shard) = arguments.shard {
        ensure!(shard.0 < shard_count, "--shard is {shard}, expected less than {shard_count}");
    }
    let from = match &payment.payment_id {
        Some(text) => select_registrar(spec, text.get_unverified_id()),
        None => {
            let draw_shard = || ShardId(rand::random_range(0..shard_count));
            spec.get_registrar_account(arguments.shard.unwrap_or_else(draw_shard))
        }
    };
    let selected_shard = spec.get_shard(from);
    ensure!(
        arguments.shard.is_none_or(|shard| shard == selected_shard),
        "--payment-id selects shard {selected_shard}, so that it opens only one account; omit --shard"
    );
    let operation = Operation::OpenAccount { public_key: key.public_key() };
    let order = Order { new_keys: &[key], ..Order::new(&payment, from, operation) };
    let receipt = match wallet
        .send_order(order, async { Ok(()) }, wallet.load_sender(from, &arguments.keys))
        .await?
    {
        ControlFlow::Continue(receipt) => receipt,
        ControlFlow::Break(proposal) => return Ok(proposal),
    };
    let account = receipt.status.opened_account.context("the outcome names no account")?;
    Ok(build_receipt_output(wallet.spec(), account.to_string(), &receipt))
}

async fn rotate_key(arguments: RotateKeyArguments) -> anyhow::Result<Output> {
    let wallet = arguments.payment.open_wallet(&arguments.network)?;
    let account = wallet.parse_account_argument("ACCOUNT", &arguments.account)?;
    let key = arguments.new_key.read_key(&arguments.payment)?;
    let (operation, payment) =
        (Operation::RotateKey { public_key: key.public_key() }, &arguments.payment);
    let order = Order { new_keys: &[key], ..Order::new(payment, account, operation) };
    let receipt = match wallet
        .send_order(order, async { Ok(()) }, wallet.load_sender(account, &arguments.keys))
        .await?
    {
        ControlFlow::Continue(receipt) => receipt,
        ControlFlow::Break(proposal) => return Ok(proposal),
    };
    let key_text = format_public_key(key);
    let text = if receipt.is_repeat {
        format!(
            "Already rotated: account {account} got the key {key_text} at height {}. A later \
             rotation may have replaced it; `basalt balance --json` shows the current key",
            receipt.status.debit_height.unwrap_or_default()
        )
    } else {
        format!("Account {account} now has the key {key_text}")
    };
    Ok(build_receipt_output(wallet.spec(), text, &receipt))
}

pub async fn show_balance(arguments: BalanceArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    let account = wallet.parse_account_argument("ACCOUNT", &arguments.account)?;
    let state = wallet.get_opened_account(account).await?;
    let mut text = format!("Account {account}, verified at height {}\n", state.height);
    for (code, &amount) in &state.balances {
        let currency = wallet.parse_currency(code)?;
        text += &format!("{:>24}", wallet.format_money(amount, currency));
        if let Some(&held) = state.held.get(code).filter(|held| held.0 > 0) {
            text += &format!(" available, {} held", wallet.format_money(held, currency));
        }
        text += "\n";
    }
    if state.is_frozen || state.is_closed || state.keys.is_some() {
        text += &format!("Status: {}\n", describe_account_status(&state));
    }
    Ok(Output::new(text, &AccountResponse { proof: None, ..state }))
}
