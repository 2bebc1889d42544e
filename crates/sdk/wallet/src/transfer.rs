//! `basalt transfer`.

use std::path::PathBuf;

use anyhow::{Context, bail};
use basalt_client::{Sender, allows_random_nonce};
use basalt_types::{AccountId, CurrencyId, Operation, Reference};
use clap::Args;

use crate::{
    output::Output,
    status::describe_status,
    wallet::{NetworkArguments, Wallet},
};

#[derive(Debug, Args)]
pub struct TransferArguments {
    /// The sender's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: String,
    /// The recipient's account id
    #[arg(long, value_name = "ACCOUNT")]
    to: String,
    /// The amount in major units, such as 12.50
    #[arg(long)]
    amount: String,
    /// The currency code [default: USD on a test network]
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// Text of at most 64 bytes for both statements
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// The sender's key file [default: derived on a test network]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn send_transfer(arguments: TransferArguments) -> anyhow::Result<Output> {
    let mut wallet = Wallet::open(&arguments.network)?;
    let from = wallet.parse_account_argument("--from", &arguments.from)?;
    let to = wallet.parse_account_argument("--to", &arguments.to)?;
    let currency = match &arguments.currency {
        Some(code) => wallet.parse_currency(code)?,
        None if wallet.is_test_network() => CurrencyId(0),
        None => bail!("--currency is required"),
    };
    let amount = wallet
        .parse_amount(&arguments.amount, currency)
        .with_context(|| format!("--amount is {:?}", arguments.amount))?;
    let sender = wallet.load_sender(from, arguments.key.as_deref())?;
    if !can_skip_read_barrier(&wallet, &sender, to).await {
        // The first read of a new client uses the barrier, so no refusal rests on a stale state.
        wallet = Wallet::open(&arguments.network)?;
        wallet.get_opened_account(to).await?;
    }
    let reference = arguments.reference.unwrap_or_default();
    let operation = Operation::Transfer { to, currency, amount, reference };
    let receipt = wallet.execute_operation(&sender, operation).await?;
    let (money, status) = (wallet.format_money(amount, currency), describe_status(&receipt));
    Ok(Output::new(format!("Sent {money} from {from} to {to}: {status}"), &receipt))
}

/// Returns whether a possibly stale state suffices to sign. Accounts are never closed, and the
/// ledger checks the key and the funds again.
async fn can_skip_read_barrier(wallet: &Wallet, sender: &Sender, to: AccountId) -> bool {
    wallet.client.skip_read_barrier().await.is_ok()
        && wallet.get_opened_account(to).await.is_ok()
        && wallet.client.get_sender_account(sender).await.as_ref().is_ok_and(allows_random_nonce)
}
