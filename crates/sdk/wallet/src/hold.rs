//! `basalt hold`.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use basalt_api::{HoldJson, PaymentIdText, PaymentKey, TransactionIdText, get_currency_code};
use basalt_client::get_open_holds;
use basalt_types::{
    AccountId, ChainSpec, Hold, MAX_HOLD_LIFETIME_MS, OpenHold, Operation, ProtocolVersion,
    Settlement,
};
use clap::{Args, Subcommand, value_parser};
use serde_json::json;

use crate::{
    output::{Output, format_time, print_progress},
    pay::LegArguments,
    status::{describe_leg, describe_legs, describe_status},
    transfer::ReferenceArguments,
    wallet::{NetworkArguments, PaymentArguments, Wallet, build_receipt_output},
};

#[derive(Debug, Args)]
pub struct HoldArguments {
    #[command(subcommand)]
    command: HoldCommand,
}

#[derive(Debug, Subcommand)]
enum HoldCommand {
    /// Reserve the amounts of up to 16 legs, and print the hold's id
    Create(CreateArguments),
    /// Pay a hold in full or in part with the settler's key, and release the rest
    Settle(SettleArguments),
    /// Release a hold without paying, with the settler's key
    Void(VoidArguments),
    /// List the open holds that an account has sent or co-signed
    List(ListArguments),
}

#[derive(Debug, Args)]
struct CreateArguments {
    #[command(flatten)]
    legs: LegArguments,
    /// The account that may settle or void the hold; it must be on the sender's shard
    #[arg(long, value_name = "ACCOUNT")]
    settler: String,
    /// Release the hold this long after the creation of the payment id; at most 31 days
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=MAX_HOLD_LIFETIME_MS / 1000))]
    expires_in: u64,
    #[command(flatten)]
    reference: ReferenceArguments,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Debug, Args)]
struct EndArguments {
    /// The hold's id
    hold: TransactionIdText,
    /// The signing key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Debug, Args)]
struct SettleArguments {
    /// What a leg pays, in major units; pass one for each leg, in order [default: the held amounts]
    #[arg(long = "amount", value_name = "AMOUNT")]
    amounts: Vec<String>,
    #[command(flatten)]
    end: EndArguments,
}

#[derive(Debug, Args)]
struct VoidArguments {
    /// Sign as the controller, which needs a due recovery of the hold's sender or of a debited account
    #[arg(long)]
    as_controller: bool,
    #[command(flatten)]
    end: EndArguments,
}

#[derive(Debug, Args)]
struct ListArguments {
    /// The account id
    account: String,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn run_hold_command(arguments: HoldArguments) -> anyhow::Result<Output> {
    match arguments.command {
        HoldCommand::Create(arguments) => create_hold(arguments).await,
        HoldCommand::Settle(SettleArguments { amounts, end }) => {
            end.send_settlement(false, |wallet, hold| parse_settlement(wallet, hold, &amounts))
                .await
        }
        HoldCommand::Void(VoidArguments { as_controller, end }) => {
            end.send_settlement(as_controller, |_, hold| Ok(Settlement::void(hold))).await
        }
        HoldCommand::List(arguments) => list_holds(arguments).await,
    }
}

async fn create_hold(mut arguments: CreateArguments) -> anyhow::Result<Output> {
    let reference = arguments.reference.read_reference()?;
    let wallet = Wallet::open(&arguments.network)?;
    let settler = wallet.parse_account_argument("--settler", &arguments.settler)?;
    let (lifetime_ms, payment) = (arguments.expires_in * 1000, &arguments.payment);
    let preparation = async {
        let legs = arguments.legs.load_legs(&wallet, payment).await?;
        match wallet.client.get_recent_authority(settler).await {
            Ok(Some(_)) => {}
            Err(error) if !error.is_forbidden() => return Err(error.into()),
            _ => wallet.check_account_number(settler).await.context("--settler")?,
        }
        // The expiry follows from the payment id, so that a repeat has the same terms.
        let from = legs[0].from;
        let key = match payment.verify_key(from)? {
            Some(key) => key,
            None => PaymentKey { from, payment_id: wallet.client.create_payment_id().await? },
        };
        let expires_at_ms = key.payment_id.get_created_ms() + lifetime_ms;
        let terms = Hold { legs, settler, expires_at_ms, valid_until_ms: None, reference };
        check_expiry(&wallet, payment, from, &terms).await?;
        anyhow::Ok((key, terms))
    };
    let result = wallet.apply_timeout(preparation).await;
    let (key, terms) = result.map_err(|error| payment.classify_error(error))?;
    let operation = Operation::from(terms.clone());
    if let Some(output) = wallet.write_proposal(payment, key.from, &operation, &[]).await? {
        return Ok(output);
    }
    let result = arguments.legs.load_signers(&wallet, &terms.legs).await;
    let sender = result.map_err(|error| payment.classify_error(error))?;
    arguments.payment.payment_id = Some(PaymentIdText::from_key(key));
    let receipt = wallet.execute_operation(&sender, &arguments.payment, operation).await?;
    let verb = if receipt.is_repeat { "Already held" } else { "Held" };
    let status = describe_status(receipt.id, &receipt.status);
    print_progress(format_args!("{verb}: {status}{}", describe_terms(wallet.spec(), &terms)));
    Ok(build_receipt_output(wallet.spec(), receipt.id.to_string(), &receipt))
}

/// Refuses a transaction of `from` that the expiry of `terms` would decline, which would use up its payment id.
async fn check_expiry(
    wallet: &Wallet,
    payment: &PaymentArguments,
    from: AccountId,
    terms: &Hold,
) -> anyhow::Result<()> {
    let delay_ms = wallet.spec().parameters().get_max_inclusion_delay_ms(ProtocolVersion::LATEST);
    ensure!(
        terms.expires_at_ms >= wallet.client.get_verified_timestamp_ms() + delay_ms
            || wallet.may_be_repeat(payment, from).await?,
        "the hold's expiry is {}, but must be at least {delay_ms} ms after the chain's time",
        format_time(Some(terms.expires_at_ms)),
    );
    Ok(())
}

fn parse_settlement(
    wallet: &Wallet,
    hold: OpenHold,
    texts: &[String],
) -> anyhow::Result<Settlement> {
    let (amount_count, leg_count) = (texts.len(), hold.terms.legs.len());
    if amount_count == 0 {
        return Ok(Settlement::full(hold));
    }
    ensure!(
        amount_count == leg_count,
        "--amount has {amount_count} values, expected one for each of {leg_count} legs"
    );
    let mut amounts = Vec::new();
    for ((index, leg), text) in hold.terms.legs.iter_indexed().zip(texts) {
        let amount = basalt_files::parse_amount(text, wallet.get_currency(leg.currency))
            .with_context(|| format!("--amount of leg {index}"))?;
        let [paid, held] = [amount, leg.amount].map(|one| wallet.format_money(one, leg.currency));
        ensure!(
            amount <= leg.amount,
            "--amount of leg {index} is {paid}, which exceeds the held {held}"
        );
        amounts.push(amount);
    }
    Ok(Settlement { hold, amounts })
}

impl EndArguments {
    /// Returns the hold, and whether it may be open. A repeat needs the terms of one that has ended.
    async fn load_hold(&self, wallet: &Wallet) -> anyhow::Result<(OpenHold, bool)> {
        let id = self.hold.id;
        let may_be_open = match wallet.client.find_hold(id).await {
            Ok(Some(hold)) => return Ok((hold, true)),
            Ok(None) => false,
            // A settler's token reaches the hold's transaction, but not the sender's account.
            Err(error) if error.is_forbidden() => true,
            Err(error) => return Err(error.into()),
        };
        if (may_be_open || self.payment.payment_id.is_some())
            && let Some(proof) = wallet.client.get_transaction(id).await?.proof
            && let Operation::Hold(terms) = proof.transaction.0.operation
        {
            return Ok((OpenHold { id, terms: *terms }, may_be_open));
        }
        bail!(describe_missing_hold(id.from))
    }

    async fn send_settlement(
        &self,
        is_by_controller: bool,
        build_settlement: impl FnOnce(&Wallet, OpenHold) -> anyhow::Result<Settlement>,
    ) -> anyhow::Result<Output> {
        let (wallet, payment) = (Wallet::open(&self.network)?, &self.payment);
        let preparation = async {
            let (hold, is_open) = self.load_hold(&wallet).await?;
            let (holder, height) = (hold.id.from, wallet.client.get_verified_height());
            let from = match is_by_controller {
                true => wallet
                    .spec()
                    .find_controller(holder, height.next())
                    .context("the chain has no controllers")?,
                false => hold.terms.settler,
            };
            ensure!(
                is_open || wallet.may_be_repeat(payment, from).await?,
                describe_missing_hold(holder)
            );
            let settlement = build_settlement(&wallet, hold)?;
            if !settlement.is_void() {
                check_expiry(&wallet, payment, from, &settlement.hold.terms).await?;
            }
            anyhow::Ok((from, settlement))
        };
        let result = wallet.apply_timeout(preparation).await;
        let (from, settlement) = result.map_err(|error| payment.classify_error(error))?;
        let (is_void, details) =
            (settlement.is_void(), describe_payments(wallet.spec(), &settlement));
        let operation = Operation::from(settlement);
        if let Some(output) = wallet.write_proposal(payment, from, &operation, &[]).await? {
            return Ok(output);
        }
        let result = wallet.load_sender(from, &self.keys).await;
        let sender = result.map_err(|error| payment.classify_error(error))?;
        let receipt = wallet.execute_operation(&sender, payment, operation).await?;
        let verb = match (is_void, receipt.is_repeat) {
            (false, false) => "Settled",
            (false, true) => "Already settled",
            (true, false) => "Voided",
            (true, true) => "Already voided",
        };
        let text = format!("{verb}: {}{details}", describe_status(receipt.id, &receipt.status));
        Ok(build_receipt_output(wallet.spec(), text, &receipt))
    }
}

fn describe_missing_hold(holder: AccountId) -> String {
    format!(
        "account {holder} has no open hold with this id; its statement shows any settlement, void or expiry"
    )
}

async fn list_holds(arguments: ListArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    let account = wallet.parse_account_argument("ACCOUNT", &arguments.account)?;
    let (spec, state) = (wallet.spec(), wallet.get_opened_account(account).await?);
    let cosigned_holds = wallet.client.list_cosigned_holds(&state).await?;
    let (holds, height) = (get_open_holds(&state), state.height);
    let mut text = format!(
        "Account {account} has sent {} open holds and co-signed {}, verified at height {height}",
        holds.len(),
        cosigned_holds.len(),
    );
    for OpenHold { id, terms } in holds.iter().chain(&cosigned_holds) {
        text += &format!("\n\nHold {id}{}\nSender {}", describe_terms(spec, terms), id.from);
    }
    let describe_hold = |hold| HoldJson::from_hold(hold, |one| get_currency_code(spec, one));
    let cosigned_holds = Vec::from_iter(cosigned_holds.iter().map(describe_hold));
    let fields = json!({"account": account, "height": height, "holds": state.holds, "cosigned_holds": cosigned_holds});
    Ok(Output::new(text, &fields))
}

/// Returns the lines that describe `terms` without the reference, each after a line break.
pub fn describe_terms(spec: &ChainSpec, terms: &Hold) -> String {
    let (legs, expiry) = (describe_legs(spec, &terms.legs), format_time(Some(terms.expires_at_ms)));
    let deadline =
        terms.valid_until_ms.map(|time_ms| format!("\nValid until {}", format_time(Some(time_ms))));
    format!("{legs}\nSettler {}\nExpires {expiry}{}", terms.settler, deadline.unwrap_or_default())
}

/// Returns a line break and a line for each leg that `settlement` pays.
pub fn describe_payments(spec: &ChainSpec, settlement: &Settlement) -> String {
    let legs = settlement.iter_paid_legs();
    legs.map(|(index, leg)| format!("\nLeg {index} pays {}", describe_leg(spec, leg))).collect()
}
