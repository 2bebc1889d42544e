//! The plan of a dry run, and the result of each row of a payout.

use std::{collections::BTreeMap, path::Path};

use basalt_api::TransactionState;
use basalt_files::write_atomically;
use basalt_types::{
    AccountId, Amount, CurrencyId, DeclineReason, Height, PaymentId, TransactionId,
};
use serde::Serialize;
use serde_json::json;

use super::{input::SkippedLine, run::PayoutRun};
use crate::output::{ExitStatus, Output, format_csv, format_table, format_variant};

const RESULT_COLUMNS: [&str; 11] = [
    "line",
    "to",
    "amount",
    "currency",
    "reference",
    "state",
    "decline_reason",
    "credit_height",
    "id",
    "payment_id",
    "paid_now",
];
/// The columns by which the results of every release are recognized.
pub const IDENTIFYING_COLUMNS: [&str; 3] = ["line", "state", "decline_reason"];

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum PaymentState {
    Credited,
    Declined,
    NotSent,
    /// The latest attempt has no final outcome, or the run ended without knowing the state.
    Unknown,
}

#[derive(Serialize)]
struct RowResult<'a> {
    line: u64,
    row_id: Option<&'a str>,
    to: AccountId,
    amount: Amount,
    #[serde(skip)]
    decimal_amount: String,
    currency: &'a str,
    reference: &'a str,
    /// The reference of the row's payment, if the file has another one.
    paid_reference: Option<&'a str>,
    state: PaymentState,
    decline_reason: Option<DeclineReason>,
    credit_height: Option<Height>,
    id: Option<TransactionId>,
    payment_id: Option<PaymentId>,
    paid_now: bool,
}

/// After an interruption, another run may have paid the rows that have no outcome.
fn list_results<'a>(run: &'a PayoutRun, is_interrupted: bool) -> Vec<RowResult<'a>> {
    let (wallet, rows) = (run.wallet, run.matcher.rows);
    let results = rows.iter().zip(run.outcomes.iter().map(Option::as_ref)).map(|(row, entry)| {
        let (payment, status) = (&row.payment, entry.map(|entry| entry.status));
        let state = match status.map(|status| status.state) {
            None if !is_interrupted => PaymentState::NotSent,
            Some(TransactionState::Credited) => PaymentState::Credited,
            Some(TransactionState::Declined) => PaymentState::Declined,
            _ => PaymentState::Unknown,
        };
        RowResult {
            line: row.line,
            row_id: Some(&row.id[..]).filter(|id| !id.is_empty()),
            to: payment.to,
            amount: payment.amount,
            decimal_amount: wallet.format_amount(payment.amount, payment.currency),
            currency: &wallet.get_currency(payment.currency).code,
            reference: payment.reference.as_str(),
            paid_reference: entry
                .filter(|entry| state == PaymentState::Credited && entry.payment != *payment)
                .map(|entry| entry.payment.reference.as_str()),
            state,
            decline_reason: status.and_then(|status| status.decline_reason),
            credit_height: status.and_then(|status| status.credit_height),
            id: entry.map(|entry| entry.id),
            payment_id: entry.and_then(|entry| entry.payment_id),
            paid_now: !run.has_concurrent_run
                && entry.is_some_and(|entry| run.new_credits.contains(&entry.id)),
        }
    });
    results.collect()
}

fn describe_changed_references(rows: &[RowResult]) -> String {
    let mut changes = rows.iter().filter_map(|row| Some((row.line, row.paid_reference?)));
    let Some((line, reference)) = changes.next() else { return String::new() };
    format!(
        "warning: {} row(s) were paid with another reference, such as line {line} with \
         {reference:?}. If this file is a new payout, give it a new --payout-id\n",
        changes.count() + 1
    )
}

/// Describes the file as it was read, and the `totals` that a run would send.
pub fn report_plan(
    run: &PayoutRun,
    skipped_lines: &[SkippedLine],
    totals: &BTreeMap<CurrencyId, Amount>,
) -> Output {
    let (wallet, rows) = (run.wallet, list_results(run, false));
    let cells = rows.iter().map(|row| {
        [
            row.line.to_string(),
            row.row_id.unwrap_or("-").to_owned(),
            row.to.to_string(),
            format!("{} {}", row.decimal_amount, row.currency),
            if row.state == PaymentState::Credited { "already paid" } else { "to send" }.to_owned(),
            row.reference.to_owned(),
        ]
    });
    let mut text = format_table(["line", "id", "to", "amount", "state", "reference"], cells);
    text.extend(skipped_lines.iter().map(|line| format!("{line}\n")));
    let unpaid_count = rows.iter().filter(|row| row.state != PaymentState::Credited).count();
    text += &describe_changed_references(&rows);
    text += &format!("{} valid row(s), {unpaid_count} to send\n", rows.len());
    let mut totals_by_code = BTreeMap::new();
    for (&currency, &total) in totals {
        text += &format!("{:>24}\n", wallet.format_money(total, currency));
        totals_by_code.insert(&wallet.get_currency(currency).code, total);
    }
    let value = json!({
        "payout_id": run.state.payout_id, "row_count": rows.len(), "unpaid_count": unpaid_count,
        "totals": totals_by_code, "skipped_lines": skipped_lines, "rows": rows,
    });
    Output::new(text, &value)
}

#[derive(Default, Serialize)]
struct Report<'a> {
    payout_id: &'a str,
    credited: usize,
    paid_now: usize,
    paid_concurrently: usize,
    already_paid: usize,
    declined: usize,
    not_sent: usize,
    unknown: usize,
    errors: Vec<String>,
    rows: &'a [RowResult<'a>],
}

/// Writes the rows to `results_file` and summarizes them. `error` is why the run stopped early.
pub fn report_results(run: &PayoutRun, results_file: &Path, error: Option<String>) -> Output {
    let (payout_id, rows) = (&run.state.payout_id, &list_results(run, error.is_some()));
    let mut report =
        Report { payout_id, rows, errors: Vec::from_iter(error), ..Default::default() };
    for row in rows {
        let is_new = row.id.is_some_and(|id| run.new_credits.contains(&id));
        match row.state {
            PaymentState::Credited if row.paid_now => report.paid_now += 1,
            PaymentState::Credited if is_new => report.paid_concurrently += 1,
            PaymentState::Credited => report.already_paid += 1,
            PaymentState::Declined => report.declined += 1,
            PaymentState::NotSent => report.not_sent += 1,
            PaymentState::Unknown => report.unknown += 1,
        }
    }
    let Report { paid_now, paid_concurrently, already_paid, declined, not_sent, unknown, .. } =
        report;
    report.credited = paid_now + paid_concurrently + already_paid;
    let paid_text = match paid_concurrently {
        0 => format!("{paid_now} paid now"),
        _ => format!("{paid_concurrently} paid by this or a concurrent run"),
    };
    let mut text = format!(
        "{paid_text}, {already_paid} already paid, {declined} declined, \
         {not_sent} not sent, {unknown} unknown\n"
    );
    text += &describe_changed_references(rows);
    match write_results(rows, results_file) {
        Ok(()) => text += &format!("The result of each row is in {}\n", results_file.display()),
        Err(error) => report.errors.push(format!("cannot write the results: {error}")),
    }
    text.extend(report.errors.iter().map(|error| format!("error: {error}\n")));
    if report.credited < rows.len() {
        text += "Run the same command again to continue. No row is paid twice.";
    } else if already_paid == rows.len() {
        text += &format!(
            "Payout {payout_id:?} is already paid, 0 sent. Only another --payout-id pays these rows again."
        );
    }
    let exit_status = match (unknown, declined + not_sent + report.errors.len()) {
        (0, 0) => ExitStatus::Success,
        (0, _) => ExitStatus::Failure,
        _ => ExitStatus::OutcomeUnknown,
    };
    Output::new(text, &report).with_exit_status(exit_status)
}

fn write_results(rows: &[RowResult], path: &Path) -> anyhow::Result<()> {
    let records = rows.iter().map(|row| {
        [
            row.line.to_string(),
            row.to.to_string(),
            row.decimal_amount.clone(),
            row.currency.to_owned(),
            row.reference.to_owned(),
            format_variant(row.state),
            format_variant(row.decline_reason),
            row.credit_height.map(|height| height.to_string()).unwrap_or_default(),
            row.id.map(|id| id.to_string()).unwrap_or_default(),
            row.payment_id.map(|id| id.to_string()).unwrap_or_default(),
            row.paid_now.to_string(),
        ]
    });
    Ok(write_atomically(path, format_csv(RESULT_COLUMNS, records)?.as_bytes())?)
}
