//! `basalt status`.

use anyhow::{Context, bail, ensure};
use basalt_api::{
    PaymentIdText, PaymentKey, TransactionIdText, TransactionResponse, TransactionState,
    TransactionStatus,
};
use basalt_client::PaymentStatus;
use basalt_types::{AccountId, ChainSpec, Leg, Legs, Operation, TransactionId};
use clap::Args;
use serde_json::json;

use crate::{
    account_change::describe_change,
    hold::{describe_payments, describe_terms},
    hold_outcome::HoldOutcome,
    output::{
        Output, UnknownOutcome, escape_controls, format_money, format_table, format_time,
        format_variant,
    },
    pay::DEFAULT_DEADLINE_MS,
    wallet::{NetworkArguments, Wallet, build_receipt_json},
};

const PAUSE_NOTICE: &str = "Payments paused: the chain time is behind the nodes' clocks\n";
const NOT_RETAINED: &str = "no node retains that history; name an archive with --node";
/// A mistyped id has never executed either, so it must not be reported as expired.
const UNCHECKED_ID: &str =
    "nothing has executed under this id, which has no check digits; check the id";
const UNCHECKED_PAYMENT_ID: &str = "nothing is recorded for this sender under this id, which has no \
    check digits that cover the sender; the payment may have executed under another id or sender, \
    so check the id and the sender";

#[derive(Debug, Args)]
pub struct StatusArguments {
    /// The transaction id; without any id, the status of the network
    #[arg(conflicts_with = "payment_id")]
    id: Option<TransactionIdText>,
    /// The payment id
    #[arg(long, value_name = "ID", requires = "from")]
    payment_id: Option<PaymentIdText>,
    /// The sender of the payment
    #[arg(long, value_name = "ACCOUNT", requires = "payment_id")]
    from: Option<String>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn show_status(arguments: StatusArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    match (arguments.id, arguments.from.zip(arguments.payment_id)) {
        (Some(id), _) => show_transaction(&wallet, id).await.context(UnknownOutcome),
        (None, Some((from, text))) => {
            let from = wallet.parse_account_argument("--from", &from)?;
            let key = text.verify_key(from)?;
            show_payment(&wallet, key, text.covers_sender()).await.context(UnknownOutcome)
        }
        (None, None) => show_network(&wallet).await,
    }
}

pub fn describe_status(id: TransactionId, status: &TransactionStatus) -> String {
    let height = status.debit_height.unwrap_or_default();
    match status.state {
        TransactionState::Credited => {
            let credit_height = status.credit_height.unwrap_or_default();
            format!("debited at height {height}, credited at height {credit_height}")
        }
        TransactionState::Debited => format!("debited at height {height}; the credit will follow"),
        TransactionState::Applied => format!("applied at height {height}"),
        TransactionState::Declined => {
            let leg = status.declined_leg.map_or(String::new(), |leg| format!(" in leg {leg}"));
            format!("declined at height {height}: {}{leg}", format_variant(status.decline_reason))
        }
        TransactionState::Expired => {
            "expired; it has not executed and never will. Another transaction \
            may have made the payment, or still may, so do not pay again: look up its payment id, or \
            submit its proposal again"
                .to_owned()
        }
        _ => format!("pending; it may execute through height {}", id.expiry_height),
    }
}

/// Returns the status of a transaction, or an error if it is uncertain.
pub async fn find_transaction(
    wallet: &Wallet,
    text: TransactionIdText,
) -> anyhow::Result<TransactionResponse> {
    let response = wallet.client.get_transaction(text.id).await?;
    ensure!(response.status.state != TransactionState::Unknown, NOT_RETAINED);
    ensure!(response.status.state.is_executed() || text.has_check_digits, UNCHECKED_ID);
    Ok(response)
}

async fn show_transaction(wallet: &Wallet, text: TransactionIdText) -> anyhow::Result<Output> {
    let response = find_transaction(wallet, text).await?;
    let operation = response.proof.as_ref().map(|proof| &proof.transaction.0.operation);
    let value = json!(TransactionResponse { proof: None, ..response.clone() });
    Ok(build_output(wallet, response.id, &response.status, operation, value).await)
}

/// Describes a transaction whose JSON is `value`, with the outcome of any hold that it created.
async fn build_output(
    wallet: &Wallet,
    id: TransactionId,
    status: &TransactionStatus,
    operation: Option<&Operation>,
    mut value: serde_json::Value,
) -> Output {
    let mut text = describe_transaction(wallet.spec(), id, status, operation);
    if let (Some(Operation::Hold(terms)), TransactionState::Applied, Some(height)) =
        (operation, status.state, status.debit_height)
    {
        let outcome = HoldOutcome::find(wallet, id, terms, height).await;
        text += &outcome.format_text(wallet.spec());
        value["hold"] = outcome.to_json();
    }
    Output::new(text, &value)
}

async fn show_payment(
    wallet: &Wallet,
    PaymentKey { from, payment_id }: PaymentKey,
    is_checked: bool,
) -> anyhow::Result<Output> {
    let mut status = wallet.client.get_payment(from, payment_id).await?;
    if status == PaymentStatus::Expired {
        match wallet.client.find_order(from, payment_id, None).await {
            Ok((_, executed @ PaymentStatus::Executed(_))) => status = executed,
            Ok(_) | Err(basalt_client::ClientError::TooManySuccessors { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let description = match &status {
        PaymentStatus::Executed(receipt) => {
            let operation = Some(&receipt.operation);
            let value = build_receipt_json(wallet.spec(), receipt);
            return Ok(build_output(wallet, receipt.id, &receipt.status, operation, value).await);
        }
        PaymentStatus::Unknown => bail!(NOT_RETAINED),
        _ if !is_checked => bail!(UNCHECKED_PAYMENT_ID),
        PaymentStatus::Pending { .. } => {
            "pending; it has not executed so far and may be in flight, so repeat it only with this id"
        }
        PaymentStatus::Expired => {
            "expired; this id has not executed and never will. Its successor may execute, so repeat \
             the order only with --use-successor"
        }
    };
    let value = json!({"from": from, "payment_id": payment_id, "state": status.get_state()});
    Ok(Output::new(format!("Payment of {from}: {description}"), &value))
}

pub fn describe_leg(spec: &ChainSpec, Leg { from, to, currency, amount }: Leg) -> String {
    let currency = spec.get_currency(currency).expect("a parsed or proved currency is known");
    format!("{} from {from} to {to}", format_money(amount, currency))
}

/// Returns a line break and a line for each leg.
pub fn describe_legs(spec: &ChainSpec, legs: &Legs) -> String {
    legs.iter_indexed()
        .map(|(index, leg)| format!("\nLeg {index}: {}", describe_leg(spec, leg)))
        .collect()
}

/// Returns the first line of a description of `operation`, and the further lines with their line breaks.
pub fn describe_operation(
    spec: &ChainSpec,
    from: AccountId,
    operation: &Operation,
) -> (String, String) {
    let mut details = String::new();
    let subject = match operation {
        &Operation::Transfer { to, currency, amount, .. } => {
            format!("Transfer of {}", describe_leg(spec, Leg { from, to, currency, amount }))
        }
        Operation::Payment(payment) => {
            details += &describe_legs(spec, &payment.legs);
            if payment.valid_until_ms.is_some_and(|deadline_ms| deadline_ms != DEFAULT_DEADLINE_MS)
            {
                details += &format!("\nValid until {}", format_time(payment.valid_until_ms));
            }
            format!("Payment of {from}")
        }
        Operation::Hold(terms) => {
            details += &describe_terms(spec, terms);
            format!("Hold of {from}")
        }
        Operation::Settle(settlement) => {
            details += &format!(
                "\nHold {}{}",
                settlement.hold.id,
                describe_terms(spec, &settlement.hold.terms)
            );
            details += &describe_payments(spec, settlement);
            format!("{} by {from}", if settlement.is_void() { "Void" } else { "Settlement" })
        }
        Operation::Release(hold) => {
            details += &format!("\nHold {}{}", hold.id, describe_terms(spec, &hold.terms));
            format!("Release of an expired hold of {from}")
        }
        Operation::OpenAccount { public_key } | Operation::RotateKey { public_key } => {
            details += &format!("\nNew key {public_key}");
            let is_opening = matches!(operation, Operation::OpenAccount { .. });
            format!("{} {from}", if is_opening { "Opening by" } else { "Key rotation of" })
        }
        Operation::ChangeAccount { account, change } => {
            details += &format!("\nSent by {from}");
            describe_change(*account, change)
        }
    };
    if let Some(reference) = operation.find_reference().filter(|one| !one.as_str().is_empty()) {
        details += &format!("\nReference {}", escape_controls(reference.as_str()));
    }
    (subject, details)
}

pub fn describe_transaction(
    spec: &ChainSpec,
    id: TransactionId,
    status: &TransactionStatus,
    operation: Option<&Operation>,
) -> String {
    let (subject, details) = match (operation, status.opened_account) {
        (_, Some(account)) => (format!("Opening of {account}"), String::new()),
        (Some(operation), None) => describe_operation(spec, id.from, operation),
        (None, None) => (format!("Transaction of {}", id.from), String::new()),
    };
    let time = status
        .timestamp_ms
        .map_or(String::new(), |_| format!("\nTime {}", format_time(status.timestamp_ms)));
    format!("{subject}: {}{time}{details}", describe_status(id, status))
}

async fn show_network(wallet: &Wallet) -> anyhow::Result<Output> {
    let (spec, response) = (wallet.spec(), wallet.client.list_shards().await?);
    let is_paused = wallet.client.is_chain_time_behind().await;
    let rows = response.shards.iter().map(|shard| {
        [
            shard.shard.to_string(),
            shard.account_count.to_string(),
            shard.last_chunk_height.to_string(),
            shard.inbox_credit_count.to_string(),
            match (shard.is_stalled, is_paused) {
                (true, _) => "stalled",
                (false, true) => "paused",
                (false, false) => "active",
            }
            .to_owned(),
            shard
                .certified_snapshot_height
                .map_or("unprotected".into(), |height| height.to_string()),
        ]
    });
    let table = format_table(
        ["shard", "accounts", "last_chunk", "pending_credits", "state", "certified_snapshot"],
        rows,
    );
    let validators = spec.get_latest_validators();
    let validator_count = validators.iter_validators().count();
    let pause = if is_paused { PAUSE_NOTICE } else { "" };
    let text = format!(
        "Network {} with {validator_count} validators, finalized height {}\nChain id {}\n{pause}{table}",
        escape_controls(&spec.genesis().name),
        response.height,
        spec.chain_id(),
    );
    let value = json!({
        "name": spec.genesis().name,
        "chain_id": spec.chain_id(),
        "validator_count": validator_count,
        "epoch": validators.epoch(),
        "height": response.height,
        "is_paused": is_paused,
        "shards": response.shards,
    });
    Ok(Output::new(text, &value))
}
