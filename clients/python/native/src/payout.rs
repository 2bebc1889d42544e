//! Payout files and runs.

use std::path::PathBuf;

use basalt_api::get_currency_code;
use basalt_client::{Client, Sender};
use basalt_payout::{FileFormat, Payment, Payout, PayoutName, PayoutOptions, PayoutRow, read_file};
use basalt_types::{Amount, Height};
use pyo3::prelude::*;
use serde::Serialize;

use crate::{
    arguments::{find_currency, parse_account, parse_text, parse_with_currencies},
    failure::{Failure, Result},
    genesis::Genesis,
    results::ReceiptJson,
};

#[derive(FromPyObject)]
struct TransferArgument {
    to: String,
    currency: String,
    amount: u64,
    reference: String,
}

/// Python's `Row`.
#[derive(FromPyObject)]
pub struct RowArgument {
    transfer: TransferArgument,
    id: String,
    #[pyo3(default)]
    line: Option<u64>,
}

impl RowArgument {
    fn parse_row(&self, position: u64, currency_codes: &[String]) -> Result<PayoutRow> {
        let TransferArgument { to, currency, amount, reference } = &self.transfer;
        let payment = Payment {
            to: parse_account(to)?,
            currency: find_currency(currency_codes, currency)?,
            amount: Amount(*amount),
            reference: parse_text("reference", reference)?,
        };
        Ok(PayoutRow { line: self.line.unwrap_or(position), id: self.id.clone(), payment })
    }
}

#[derive(Serialize)]
pub struct PayoutResult {
    start_height: Height,
    receipts: Vec<Option<ReceiptJson>>,
}

pub async fn pay_rows(
    client: &Client,
    sender: &Sender,
    name: &PayoutName,
    rows: &[RowArgument],
    options: PayoutOptions,
) -> Result<PayoutResult> {
    let parse_rows = |codes: &[String]| {
        rows.iter().zip(1..).map(|(row, position)| row.parse_row(position, codes)).collect()
    };
    let rows: Vec<PayoutRow> = parse_with_currencies(client, parse_rows).await?;
    let convert_error = |error| Failure::from_payout(client.spec(), error);
    let mut payout =
        Payout::new(client, sender.account(), name, &rows, options).map_err(convert_error)?;
    payout.pay_rows(sender).await.map_err(convert_error)?;
    let receipts = payout.iter_results().map(|result| {
        result.outcome.map(|outcome| match outcome.payment == result.row.payment {
            true => ReceiptJson::without_operation(outcome.to_receipt()),
            false => ReceiptJson::new(client.spec(), &outcome.to_receipt()),
        })
    });
    Ok(PayoutResult { receipts: receipts.collect(), start_height: payout.get_start_height() })
}

#[pyfunction]
pub fn read_payout_file(
    genesis: &Genesis,
    path: PathBuf,
    currency: Option<String>,
    ignored_columns: Vec<String>,
    ignored_titles: Vec<String>,
    allow_hex_text: bool,
) -> Result<String> {
    let (spec, format) = (
        &genesis.current,
        FileFormat {
            currency,
            ignored_columns,
            ignored_titles,
            allow_hex_text,
            ..FileFormat::default()
        },
    );
    let file =
        read_file(spec, &path, &format).map_err(|error| Failure::from_payout(spec, error))?;
    let rows = file.rows.iter().map(|PayoutRow { id, payment, line }| {
        (
            (
                payment.to,
                get_currency_code(spec, payment.currency),
                payment.amount.0,
                &payment.reference,
            ),
            id,
            line,
        )
    });
    Ok(serde_json::to_string(&Vec::from_iter(rows))?)
}
