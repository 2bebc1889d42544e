//! The result of each row of a payout.

use std::path::Path;

use basalt_files::write_atomically;
use basalt_types::{AccountId, Amount, DeclineReason, Height, TransactionId};
use serde::Serialize;

use super::{
    input::PayoutRow,
    journal::{JournalEntry, PaymentState},
};
use crate::{
    output::{ExitStatus, Output, format_csv, format_variant},
    wallet::Wallet,
};

#[derive(Serialize)]
pub struct RowResult<'a> {
    line: u64,
    to: AccountId,
    amount: Amount,
    #[serde(skip)]
    decimal_amount: String,
    currency: &'a str,
    reference: &'a str,
    state: PaymentState,
    decline_reason: Option<DeclineReason>,
    credit_height: Option<Height>,
    id: Option<TransactionId>,
}

impl<'a> RowResult<'a> {
    pub fn new(
        wallet: &'a Wallet,
        from: AccountId,
        row: &'a PayoutRow,
        entry: &JournalEntry,
    ) -> Self {
        let (payment, chain_id) = (&row.payment, wallet.spec().chain_id());
        Self {
            line: row.line,
            to: payment.to,
            amount: payment.amount,
            decimal_amount: wallet.format_amount(payment.amount, payment.currency),
            currency: &wallet.get_currency(payment.currency).code,
            reference: payment.reference.as_str(),
            state: entry.get_state(),
            decline_reason: entry.status.and_then(|status| status.decline_reason),
            credit_height: entry.status.and_then(|status| status.credit_height),
            id: entry.get_attempt(from).map(|attempt| attempt.transaction.compute_id(chain_id)),
        }
    }
}

#[derive(Serialize)]
struct Report<'a> {
    credited: usize,
    declined: usize,
    not_sent: usize,
    unknown: usize,
    errors: Vec<String>,
    rows: &'a [RowResult<'a>],
}

/// Writes `rows` to `results_file` and summarizes them. `error` is why the run stopped early.
pub fn report_results(rows: &[RowResult], results_file: &Path, error: Option<String>) -> Output {
    let [credited, declined, not_sent, unknown] = [
        PaymentState::Credited,
        PaymentState::Declined,
        PaymentState::NotSent,
        PaymentState::Unknown,
    ]
    .map(|state| rows.iter().filter(|row| row.state == state).count());
    let mut text = format!(
        "{credited} credited, {declined} declined, {not_sent} not sent, {unknown} unknown\n"
    );
    let mut errors = Vec::from_iter(error);
    match write_results(rows, results_file) {
        Ok(()) => text += &format!("The result of each row is in {}\n", results_file.display()),
        Err(error) => errors.push(format!("cannot write the results: {error}")),
    }
    text.extend(errors.iter().map(|error| format!("error: {error}\n")));
    if credited < rows.len() {
        text += "Run the same command again to continue. No row is paid twice.";
    }
    let exit_status = match (unknown, declined + not_sent + errors.len()) {
        (0, 0) => ExitStatus::Success,
        (0, _) => ExitStatus::Failure,
        _ => ExitStatus::OutcomeUnknown,
    };
    Output::new(text, &Report { credited, declined, not_sent, unknown, errors, rows })
        .with_exit_status(exit_status)
}

fn write_results(rows: &[RowResult], path: &Path) -> anyhow::Result<()> {
    let header = [
        "line",
        "to",
        "amount",
        "currency",
        "reference",
        "state",
        "decline_reason",
        "credit_height",
        "id",
    ];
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
        ]
    });
    Ok(write_atomically(path, format_csv(header, records)?.as_bytes())?)
}
