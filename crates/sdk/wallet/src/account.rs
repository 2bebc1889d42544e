//! `basalt account` and `basalt balance`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use basalt_api::AccountResponse;
use basalt_files::KeySeed;
use basalt_types::{Operation, PublicKey, ShardId};
use clap::{Args, Subcommand};

use crate::{
    output::Output,
    payment_id::PaymentIdText,
    wallet::{NetworkArguments, Wallet, build_receipt_output},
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
}

#[derive(Debug, Args)]
struct OpenArguments {
    /// The public key of the new account, as `basalt key` prints it
    #[arg(long, value_name = "HEX")]
    public_key: PublicKey,
    /// The shard of the new account [default: random by public key]
    #[arg(long)]
    shard: Option<ShardId>,
    /// The registrar's key file [default: derived on a test network]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// A UUIDv7 or ULID; a repeat with it does nothing and reports the first outcome [default: new]
    #[arg(long, value_name = "ID")]
    payment_id: Option<PaymentIdText>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Debug, Args)]
struct RotateKeyArguments {
    /// The account id
    account: String,
    /// The current key file [default: derived on a test network]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The new key file
    // A file rather than a public key: a mistyped public key would lock the account for ever.
    #[arg(long, value_name = "FILE")]
    new_key: PathBuf,
    /// A UUIDv7 or ULID; a repeat with it does nothing and reports the first outcome [default: new]
    #[arg(long, value_name = "ID")]
    payment_id: Option<PaymentIdText>,
    #[command(flatten)]
    network: NetworkArguments,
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
    }
}

async fn open_account(arguments: OpenArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    let (public_key, shard_count) = (arguments.public_key, wallet.spec().shard_count());
    let key_prefix = u16::from_le_bytes([public_key.0[0], public_key.0[1]]);
    let shard = arguments.shard.unwrap_or(ShardId(key_prefix % shard_count));
    ensure!(shard.0 < shard_count, "--shard is {shard}, expected less than {shard_count}");
    let registrar_account = wallet.spec().get_registrar_account(shard);
    let registrar = wallet.load_sender(registrar_account, arguments.key.as_deref())?;
    let receipt = wallet
        .execute_operation(&registrar, arguments.payment_id, Operation::OpenAccount { public_key })
        .await?;
    let account = receipt.status.opened_account.context("the outcome names no account")?;
    Ok(build_receipt_output(wallet.spec(), account.to_string(), &receipt))
}

async fn rotate_key(arguments: RotateKeyArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    let account = wallet.parse_account_argument("ACCOUNT", &arguments.account)?;
    let public_key = KeySeed::read_file(&arguments.new_key)?.to_secret_key().get_public_key();
    let sender = wallet.load_sender(account, arguments.key.as_deref())?;
    let receipt = wallet
        .execute_operation(&sender, arguments.payment_id, Operation::RotateKey { public_key })
        .await?;
    Ok(build_receipt_output(
        wallet.spec(),
        format!("Account {account} now has public key {public_key}"),
        &receipt,
    ))
}

pub async fn show_balance(arguments: BalanceArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    let account = wallet.parse_account_argument("ACCOUNT", &arguments.account)?;
    let state = wallet.get_opened_account(account).await?;
    let mut text = format!("Account {account}, verified at height {}\n", state.height);
    for (code, &amount) in &state.balances {
        text += &format!("{:>24}\n", wallet.format_money(amount, wallet.parse_currency(code)?));
    }
    Ok(Output::new(text, &AccountResponse { proof: None, ..state }))
}
