//! The plan of a dry run, and the result of each row of a payout.

use std::{collections::BTreeMap, path::Path};

use basalt_files::write_atomically;
use basalt_payout::{Payout, PayoutName, RowState, SkippedLine};
use basalt_types::{
    AccountId, Amount, CurrencyId, DeclineReason, Height, PaymentId, TransactionId,
};
use serde::Serialize;
use serde_json::json;

use crate::{
    output::{ExitStatus, Output, escape_controls, format_csv, format_table, format_variant},
    wallet::Wallet,
};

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
    state: RowState,
    decline_reason: Option<DeclineReason>,
    credit_height: Option<Height>,
    id: Option<TransactionId>,
    payment_id: Option<PaymentId>,
    paid_now: bool,
    #[serde(skip)]
    is_new: bool,
}

/// The rows of a run, as the command shows them.
pub struct PayoutReport<'a> {
    wallet: &'a Wallet,
    name: &'a str,
    rows: Vec<RowResult<'a>>,
}

impl<'a> PayoutReport<'a> {
    pub fn new(wallet: &'a Wallet, name: &'a PayoutName, payout: &'a Payout) -> Self {
        Self { wallet, name: name.as_str(), rows: list_results(wallet, payout) }
    }
}

pub fn describe_skipped_line(SkippedLine { line, text }: &SkippedLine) -> String {
    format!("Skipped line {line}: {}", escape_controls(text))
}

fn list_results<'a>(wallet: &'a Wallet, payout: &'a Payout) -> Vec<RowResult<'a>> {
    let results = payout.iter_results().map(|result| {
        let basalt_payout::RowResult { row, state, outcome: entry, is_new } = result;
        let (payment, status) = (&row.payment, entry.map(|entry| entry.status));
        RowResult {
            line: row.line,
            row_id: Some(&row.id[..]).filter(|id| !id.is_empty()),
            to: payment.to,
            amount: payment.amount,
            decimal_amount: wallet.format_amount(payment.amount, payment.currency),
            currency: &wallet.get_currency(payment.currency).code,
            reference: payment.reference.as_str(),
            paid_reference: entry
                .filter(|entry| state == RowState::Credited && entry.payment != *payment)
                .map(|entry| entry.payment.reference.as_str()),
            state,
            decline_reason: status.and_then(|status| status.decline_reason),
            credit_height: status.and_then(|status| status.credit_height),
            id: entry.map(|entry| entry.id),
            payment_id: entry.and_then(|entry| entry.payment_id),
            paid_now: is_new && !payout.has_concurrent_run(),
            is_new,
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

impl PayoutReport<'_> {
    /// Describes the file as it was read, and the `totals` that a run would send.
    pub fn describe_plan(
        &self,
        skipped_lines: &[SkippedLine],
        totals: &BTreeMap<CurrencyId, Amount>,
    ) -> Output {
        let Self { wallet, name, rows } = self;
        let cells = rows.iter().map(|row| {
            [
                row.line.to_string(),
                row.row_id.unwrap_or("-").to_owned(),
                row.to.to_string(),
                format!("{} {}", row.decimal_amount, row.currency),
                if row.state == RowState::Credited { "already paid" } else { "to send" }.to_owned(),
                row.reference.to_owned(),
            ]
        });
        let mut text = format_table(["line", "id", "to", "amount", "state", "reference"], cells);
        text.extend(skipped_lines.iter().map(|line| describe_skipped_line(line) + "\n"));
        let unpaid_count = rows.iter().filter(|row| row.state != RowState::Credited).count();
        text += &describe_changed_references(rows);
        text += &format!("{} valid row(s), {unpaid_count} to send\n", rows.len());
        let mut totals_by_code = BTreeMap::new();
        for (&currency, &total) in totals {
            text += &format!("{:>24}\n", wallet.format_money(total, currency));
            totals_by_code.insert(&wallet.get_currency(currency).code, total);
        }
        let value = json!({
            "payout_id": name, "row_count": rows.len(), "unpaid_count": unpaid_count,
            "totals": totals_by_code, "skipped_lines": skipped_lines, "rows": rows,
        });
        Output::new(text, &value)
    }

    /// Writes the rows to `results_file` and summarizes them. `error` is why the run stopped early.
    pub fn write_results(&self, results_file: &Path, error: Option<String>) -> Output {
        let (payout_id, rows) = (self.name, &self.rows);
        let mut report =
            Report { payout_id, rows, errors: Vec::from_iter(error), ..Default::default() };
        for row in rows {
            match row.state {
                RowState::Credited if row.paid_now => report.paid_now += 1,
                RowState::Credited if row.is_new => report.paid_concurrently += 1,
                RowState::Credited => report.already_paid += 1,
                RowState::Declined => report.declined += 1,
                RowState::NotSent => report.not_sent += 1,
                RowState::Unknown => report.unknown += 1,
            }
        }
        let Report {
            paid_now, paid_concurrently, already_paid, declined, not_sent, unknown, ..
        } = report;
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
        match write_csv(rows, results_file) {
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
}

fn write_csv(rows: &[RowResult], path: &Path) -> anyhow::Result<()> {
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
