//! The result of each row of a payout.

use std::path::Path;

use basalt_files::write_atomically;
use basalt_types::{AccountId, Amount, DeclineReason, Height, PaymentId, TransactionId};
use serde::Serialize;

use super::{journal::PaymentState, run::PayoutRun};
use crate::output::{ExitStatus, Output, format_csv, format_variant};

#[derive(Serialize)]
struct RowResult<'a> {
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
    payment_id: Option<PaymentId>,
    paid_now: bool,
}

impl<'a> RowResult<'a> {
    fn new(run: &'a PayoutRun, row_index: usize) -> Self {
        let (wallet, row, index) = (run.wallet, &run.rows[row_index], run.indexes[row_index]);
        let (payment, entry) = (&row.payment, &run.journal.state().entries[index]);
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
            id: entry.get_id(&run.header),
            payment_id: entry.get_payment_id(),
            paid_now: run.paid_now.contains(&index) && !run.has_concurrent_run,
        }
    }
}

#[derive(Serialize)]
struct Report<'a> {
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
    let rows = &Vec::from_iter((0..run.rows.len()).map(|index| RowResult::new(run, index)));
    let [credited, declined, not_sent, unknown] = [
        PaymentState::Credited,
        PaymentState::Declined,
        PaymentState::NotSent,
        PaymentState::Unknown,
    ]
    .map(|state| rows.iter().filter(|row| row.state == state).count());
    let paid_now = rows.iter().filter(|row| row.paid_now).count();
    let (paid_concurrently, already_paid) =
        (run.paid_now.len() - paid_now, credited - run.paid_now.len());
    let paid_text = match paid_concurrently {
        0 => format!("{paid_now} paid now"),
        _ => format!("{paid_concurrently} paid by this or a concurrent run"),
    };
    let mut text = format!(
        "{paid_text}, {already_paid} already paid, {declined} declined, \
         {not_sent} not sent, {unknown} unknown\n"
    );
    let mut errors = Vec::from_iter(error);
    match write_results(rows, results_file) {
        Ok(()) => text += &format!("The result of each row is in {}\n", results_file.display()),
        Err(error) => errors.push(format!("cannot write the results: {error}")),
    }
    text.extend(errors.iter().map(|error| format!("error: {error}\n")));
    if credited < rows.len() {
        text += "Run the same command again to continue. No row is paid twice.";
    } else if run.paid_now.is_empty() {
        text += "Already paid, 0 sent. To pay these rows again, pass a later --date, or --allow-repeat.";
    }
    let exit_status = match (unknown, declined + not_sent + errors.len()) {
        (0, 0) => ExitStatus::Success,
        (0, _) => ExitStatus::Failure,
        _ => ExitStatus::OutcomeUnknown,
    };
    Output::new(
        text,
        &Report {
            credited,
            paid_now,
            paid_concurrently,
            already_paid,
            declined,
            not_sent,
            unknown,
            errors,
            rows,
        },
    )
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
        "payment_id",
        "paid_now",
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
            row.payment_id.map(|id| id.to_string()).unwrap_or_default(),
            row.paid_now.to_string(),
        ]
    });
    Ok(write_atomically(path, format_csv(header, records)?.as_bytes())?)
}
