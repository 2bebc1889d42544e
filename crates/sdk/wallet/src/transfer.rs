//! `basalt transfer`.

use std::{ops::ControlFlow, path::PathBuf};

use anyhow::{Context, bail};
use basalt_types::{CurrencyId, Operation, Reference};
use clap::Args;

use crate::{
    order::Order,
    output::Output,
    status::describe_status,
    wallet::{NetworkArguments, PaymentArguments, build_receipt_output},
};

#[derive(Debug, Args)]
pub struct ReferenceArguments {
    /// Text of at most 64 bytes for the statements of all parties
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// Accept a reference of 64 hexadecimal digits, which is public and no secret key
    #[arg(long)]
    allow_hex_text: bool,
}

impl ReferenceArguments {
    pub fn read_reference(&self) -> anyhow::Result<Reference> {
        let reference = self.reference.clone().unwrap_or_default();
        if !self.allow_hex_text {
            basalt_files::refuse_unmarked_key(reference.as_str()).context("--reference")?;
        }
        Ok(reference)
    }
}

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
    #[command(flatten)]
    reference: ReferenceArguments,
    /// The sender's key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn send_transfer(arguments: TransferArguments) -> anyhow::Result<Output> {
    let reference = arguments.reference.read_reference()?;
    let wallet = arguments.payment.open_wallet(&arguments.network)?;
    let from = wallet.parse_account_argument("--from", &arguments.from)?;
    let to = wallet.parse_account_argument("--to", &arguments.to)?;
    let currency = match &arguments.currency {
        Some(code) => wallet
            .apply_timeout(wallet.parse_with_current_currencies(|| wallet.parse_currency(code)))
            .await
            .map_err(|error| arguments.payment.classify_error(error))?,
        None if wallet.is_test_network() => CurrencyId(0),
        None => bail!("--currency is required"),
    };
    let amount = wallet
        .parse_amount(&arguments.amount, currency)
        .with_context(|| format!("--amount is {:?}", arguments.amount))?;
    let order = Order::new(
        &arguments.payment,
        from,
        Operation::Transfer { to, currency, amount, reference },
    );
    let (check, sender) = (wallet.check_recipient(to), wallet.load_sender(from, &arguments.keys));
    let receipt = match wallet.send_order(order, check, sender).await? {
        ControlFlow::Continue(receipt) => receipt,
        ControlFlow::Break(proposal) => return Ok(proposal),
    };
    let (money, status) =
        (wallet.format_money(amount, currency), describe_status(receipt.id, &receipt.status));
    let verb = if receipt.is_repeat { "Already sent" } else { "Sent" };
    Ok(build_receipt_output(
        wallet.spec(),
        format!("{verb} {money} from {from} to {to}: {status}"),
        &receipt,
    ))
}
