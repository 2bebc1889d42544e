//! `basalt hold`.

use std::{ops::ControlFlow, path::PathBuf};

use anyhow::{Context, anyhow, ensure};
use basalt_api::{
    HoldEffect, HoldJson, StatementOrder, StatementQuery, TransactionIdText, TransactionState,
    get_currency_code,
};
use basalt_client::{ClientError, Receipt, Rejection, get_open_holds};
use basalt_runtime::MAX_PAYMENT_ID_LEAD_MS;
use basalt_types::{
    ChainSpec, Hold, MAX_HOLD_LIFETIME_MS, OpenHold, Operation, ProtocolVersion, Settlement,
    TransactionId,
};
use clap::{Args, Subcommand, value_parser};
use serde_json::json;

use crate::{
    order::{CheckError, Order},
    output::{Output, format_time, print_progress},
    pay::{LegArguments, check_recipients},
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

async fn create_hold(arguments: CreateArguments) -> anyhow::Result<Output> {
    let (reference, payment) = (arguments.reference.read_reference()?, &arguments.payment);
    let wallet = payment.open_wallet(&arguments.network)?;
    let settler = wallet.parse_account_argument("--settler", &arguments.settler)?;
    let legs =
        arguments.legs.load_legs(&wallet).await.map_err(|error| payment.classify_error(error))?;
    let from = legs[0].from;
    // The expiry follows from the order's first id, so that a repeat has the same terms.
    let payment_id = match payment.verify_key(from)? {
        Some(key) => key.payment_id,
        None => wallet.apply_timeout(wallet.client.create_payment_id()).await?,
    };
    let expires_at_ms = payment_id.get_created_ms() + arguments.expires_in * 1000;
    let terms = Hold { legs, settler, expires_at_ms, valid_until_ms: None, reference };
    let check = async {
        check_recipients(&wallet, terms.legs.iter_indexed()).await?;
        wallet.check_account(settler).await.context("--settler")?;
        check_expiry(&wallet, &terms)
    };
    let generated_id = payment.payment_id.is_none().then_some(payment_id);
    let order = Order { generated_id, ..Order::new(payment, from, terms.clone().into()) };
    let sender = arguments.legs.load_signers(&wallet, &terms.legs);
    let receipt = match wallet.send_order(order, check, sender).await {
        Ok(ControlFlow::Continue(receipt)) => receipt,
        Ok(ControlFlow::Break(proposal)) => return Ok(proposal),
        Err(error) => match find_hold_of_predecessor(&wallet, &terms, &error) {
            Some((id, operation)) if payment.use_successor => {
                let receipt = wallet.apply_timeout(wallet.client.wait_for_receipt(id)).await;
                let receipt = receipt.map_err(|error| payment.classify_error(error.into()))?;
                receipt.into_repeat(operation).map_err(ClientError::from)?
            }
            _ => return Err(error),
        },
    };
    let verb = if receipt.is_repeat { "Already held" } else { "Held" };
    let (status, hold) = (describe_status(receipt.id, &receipt.status), receipt.to_open_hold());
    let terms = hold.map_or(terms, |hold| hold.terms);
    print_progress(format_args!("{verb}: {status}{}", describe_terms(wallet.spec(), &terms)));
    Ok(build_receipt_output(wallet.spec(), receipt.id.to_string(), &receipt))
}

/// Returns the hold that `error` reports as a conflict, if it is that of `terms` with the expiry of an
/// earlier id of the order. A receipt has only the successor, so users repeat the command with that.
fn find_hold_of_predecessor<'a>(
    wallet: &Wallet,
    terms: &Hold,
    error: &'a anyhow::Error,
) -> Option<(TransactionId, &'a Operation)> {
    let ClientError::Rejected(Rejection::PaymentConflict { id, operation, .. }) =
        error.downcast_ref()?
    else {
        return None;
    };
    let Operation::Hold(executed) = &**operation else { return None };
    let shift_ms = terms.expires_at_ms.checked_sub(executed.expires_at_ms)?;
    (shift_ms.is_multiple_of(wallet.spec().parameters().get_payment_id_window_ms())
        && **executed == Hold { expires_at_ms: executed.expires_at_ms, ..terms.clone() })
    .then_some((*id, operation))
}

/// Refuses a transaction that the expiry of `terms` would decline, which would use up its payment id.
fn check_expiry(wallet: &Wallet, terms: &Hold) -> anyhow::Result<()> {
    let delay_ms = wallet.spec().parameters().get_max_inclusion_delay_ms(ProtocolVersion::LATEST);
    ensure!(
        terms.expires_at_ms >= wallet.client.get_verified_timestamp_ms() + delay_ms,
        CheckError::from_refusal(format!(
            "the hold's expiry is {}, but must be at least {delay_ms} ms after the chain's time",
            format_time(Some(terms.expires_at_ms)),
        ))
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

/// Returns the terms of the hold `id` from the transaction that has ended it at or after `min_time_ms`.
async fn find_ended_hold(
    wallet: &Wallet,
    id: TransactionId,
    min_time_ms: u64,
) -> anyhow::Result<Option<OpenHold>> {
    let mut next_query =
        Some(StatementQuery { order: Some(StatementOrder::Descending), ..Default::default() });
    while let Some(query) = next_query {
        let page = wallet.client.get_statement(id.from, query).await?;
        let mut entries = page.entries.iter();
        if let Some(entry) = entries
            .find(|one| one.hold_id == Some(id) && one.hold_effect != Some(HoldEffect::Reserve))
        {
            let Receipt { operation, .. } = wallet.client.wait_for_receipt(entry.id).await?;
            return Ok(match operation {
                Operation::Settle(settlement) => Some(settlement.hold),
                Operation::Release(hold) => Some(*hold),
                _ => None,
            });
        }
        let last_time_ms = page.entries.last().and_then(|entry| entry.timestamp_ms);
        let cursor =
            page.next_cursor.filter(|_| last_time_ms.is_none_or(|time_ms| time_ms >= min_time_ms));
        next_query = cursor.map(|cursor| StatementQuery { cursor: Some(cursor), ..query });
    }
    Ok(None)
}

impl EndArguments {
    /// Returns the hold, and whether it may be open. A repeat needs the terms of one that has ended.
    async fn load_hold(&self, wallet: &Wallet) -> anyhow::Result<(OpenHold, bool)> {
        let (id, payment) = (self.hold.id, &self.payment);
        // A settler's token reaches the hold's transaction, but not the sender's account.
        let may_be_open = wallet.client.is_outside_scope(id.from);
        if !may_be_open && let Some(hold) = wallet.client.find_hold(id).await? {
            return Ok((hold, true));
        }
        ensure!(may_be_open || payment.payment_id.is_some(), build_missing_hold_error(id));
        let creation = wallet.client.get_transaction(id).await;
        let is_decided =
            matches!(&creation, Ok(one) if one.status.state != TransactionState::Unknown);
        if let Some(proof) = creation.as_ref().ok().and_then(|one| one.proof.as_ref())
            && let Operation::Hold(terms) = &proof.transaction.0.operation
        {
            return Ok((OpenHold { id, terms: (**terms).clone() }, may_be_open));
        }
        // A node's claim that the hold's transaction has not executed is no proof before its expiry.
        let is_pending =
            matches!(&creation, Ok(one) if one.status.state == TransactionState::Pending);
        ensure!(!is_decided || is_pending, build_missing_hold_error(id));
        if !may_be_open && let Some(text) = &payment.payment_id {
            let min_time_ms =
                text.get_unverified_id().get_created_ms().saturating_sub(MAX_PAYMENT_ID_LEAD_MS);
            if let Some(hold) = find_ended_hold(wallet, id, min_time_ms).await? {
                return Ok((hold, false));
            }
        }
        creation?;
        Err(payment.mark_undecided(anyhow!(
            "no node has the transaction of this hold; add an archive, or use a token for account {}",
            id.from
        )))
    }

    async fn send_settlement(
        &self,
        is_by_controller: bool,
        build_settlement: impl FnOnce(&Wallet, OpenHold) -> anyhow::Result<Settlement>,
    ) -> anyhow::Result<Output> {
        let (wallet, payment) = (self.payment.open_wallet(&self.network)?, &self.payment);
        let result = wallet.apply_timeout(self.load_hold(&wallet)).await;
        let (hold, is_open) = result.map_err(|error| payment.classify_error(error))?;
        let (id, height) = (hold.id, wallet.client.get_verified_height());
        let from = match is_by_controller {
            true => wallet
                .spec()
                .find_controller(id.from, height.next())
                .context("the chain has no controllers")?,
            false => hold.terms.settler,
        };
        let settlement = build_settlement(&wallet, hold)?;
        let (is_void, details) =
            (settlement.is_void(), describe_payments(wallet.spec(), &settlement));
        let check = async {
            ensure!(is_open, build_missing_hold_error(id));
            if !is_void {
                check_expiry(&wallet, &settlement.hold.terms)?;
            }
            check_recipients(&wallet, settlement.iter_paid_legs()).await
        };
        let order = Order::new(payment, from, settlement.clone().into());
        let receipt =
            match wallet.send_order(order, check, wallet.load_sender(from, &self.keys)).await? {
                ControlFlow::Continue(receipt) => receipt,
                ControlFlow::Break(proposal) => return Ok(proposal),
            };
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

fn build_missing_hold_error(id: TransactionId) -> CheckError {
    CheckError::from_invalidity(format!(
        "account {} has no open hold with this id; its statement shows any settlement, void or expiry",
        id.from
    ))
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
