//! `basalt pay`.

use std::{ops::ControlFlow, path::PathBuf};

use anyhow::{Context, bail, ensure};
use basalt_client::Sender;
use basalt_types::{AccountId, Leg, Legs, Operation, Payment};
use clap::Args;
use futures::future::try_join_all;
use jiff::Timestamp;

use crate::{
    order::Order,
    output::Output,
    status::{describe_legs, describe_status},
    transfer::ReferenceArguments,
    wallet::{NetworkArguments, PaymentArguments, Wallet, build_receipt_output},
};

/// The last second of the year 9999. A co-signed payment needs a deadline, and a repeat needs the same
/// one. All keys are at hand here, so the expiry height already bounds the signatures.
pub const DEFAULT_DEADLINE_MS: u64 = 253_402_300_799_000;

#[derive(Debug, Args)]
pub struct LegArguments {
    /// Up to 16 legs, with amounts in major units. The first FROM is the sender, and every FROM must be on its shard
    #[arg(long = "leg", value_name = "FROM,TO,CURRENCY,AMOUNT", required = true, num_args = 1..)]
    legs: Vec<String>,
    /// The sender's key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
    /// The key of another debited account; repeat it for each key [default: derived on a test network]
    #[arg(long = "cosigner-key", value_name = "ACCOUNT=KEY")]
    cosigner_keys: Vec<String>,
}

fn parse_leg(wallet: &Wallet, text: &str) -> anyhow::Result<Leg> {
    let [from, to, code, amount] = Vec::from_iter(text.split(',').map(str::trim))[..] else {
        bail!("expected FROM,TO,CURRENCY,AMOUNT, with a period as the decimal separator");
    };
    let (from, to) =
        (wallet.parse_account_argument("FROM", from)?, wallet.parse_account_argument("TO", to)?);
    let currency = wallet.parse_currency(code)?;
    Ok(Leg { from, to, currency, amount: wallet.parse_amount(amount, currency)? })
}

/// Refuses a closed recipient, and one whose decline would use up the payment id.
pub async fn check_recipients(
    wallet: &Wallet,
    legs: impl Iterator<Item = (u8, Leg)>,
) -> anyhow::Result<()> {
    let checks = legs.map(|(index, leg)| async move {
        wallet.check_recipient(leg.to).await.with_context(|| format!("leg {index}"))
    });
    try_join_all(checks).await.map(drop)
}

impl LegArguments {
    pub async fn load_legs(&self, wallet: &Wallet) -> anyhow::Result<Legs> {
        let parse_legs = || {
            let legs = self.legs.iter().enumerate();
            let legs = legs.map(|(index, text)| {
                parse_leg(wallet, text).with_context(|| format!("leg {index} is {text:?}"))
            });
            Ok(Legs::new(legs.collect::<anyhow::Result<Vec<_>>>()?)?)
        };
        wallet.apply_timeout(wallet.parse_with_current_currencies(parse_legs)).await
    }

    /// Returns the sender of `legs` with the keys of all debited accounts.
    pub async fn load_signers(&self, wallet: &Wallet, legs: &Legs) -> anyhow::Result<Sender> {
        let (from, mut keys) = (legs[0].from, Vec::<(AccountId, PathBuf)>::new());
        for text in &self.cosigner_keys {
            // The value is not quoted, because it may contain a secret key or a PIN.
            let (account, key) =
                text.split_once('=').context("--cosigner-key must be ACCOUNT=KEY")?;
            let account = wallet.parse_account(account).context("the ACCOUNT of --cosigner-key")?;
            ensure!(
                account != from && legs.iter().any(|leg| leg.from == account),
                "--cosigner-key names account {account}, which is not a co-signer"
            );
            keys.push((account, key.into()));
        }
        let mut cosigners = Vec::<Sender>::new();
        for &Leg { from: account, .. } in legs.iter().filter(|leg| leg.from != from) {
            let own_keys = Vec::from_iter(
                keys.iter().filter(|entry| entry.0 == account).map(|entry| entry.1.clone()),
            );
            ensure!(
                !own_keys.is_empty() || wallet.is_test_network(),
                "--cosigner-key {account}=KEY is required"
            );
            if cosigners.iter().all(|known| known.account() != account) {
                cosigners.push(wallet.load_sender(account, &own_keys).await?);
            }
        }
        Ok(wallet.load_sender(from, &self.keys).await?.with_cosigners(cosigners))
    }
}

#[derive(Debug, Args)]
pub struct PayArguments {
    #[command(flatten)]
    legs: LegArguments,
    /// Decline the payment unless it is final by this time, such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME")]
    valid_until: Option<Timestamp>,
    #[command(flatten)]
    reference: ReferenceArguments,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn send_payment(arguments: PayArguments) -> anyhow::Result<Output> {
    let reference = arguments.reference.read_reference()?;
    let wallet = arguments.payment.open_wallet(&arguments.network)?;
    let loaded = arguments.legs.load_legs(&wallet).await;
    let legs = loaded.map_err(|error| arguments.payment.classify_error(error))?;
    let has_cosigner = legs.iter().any(|leg| leg.from != legs[0].from);
    let valid_until_ms = match arguments.valid_until {
        Some(time) => {
            Some(time.as_millisecond().try_into().context("--valid-until is before 1970")?)
        }
        None => has_cosigner.then_some(DEFAULT_DEADLINE_MS),
    };
    let description = describe_legs(wallet.spec(), &legs);
    let operation = Operation::from(Payment { legs: legs.clone(), valid_until_ms, reference });
    let order = Order::new(&arguments.payment, legs[0].from, operation);
    let check = check_recipients(&wallet, legs.iter_indexed());
    let receipt =
        match wallet.send_order(order, check, arguments.legs.load_signers(&wallet, &legs)).await? {
            ControlFlow::Continue(receipt) => receipt,
            ControlFlow::Break(proposal) => return Ok(proposal),
        };
    let verb = if receipt.is_repeat { "Already paid" } else { "Paid" };
    let text = format!("{verb}: {}{description}", describe_status(receipt.id, &receipt.status));
    Ok(build_receipt_output(wallet.spec(), text, &receipt))
}
