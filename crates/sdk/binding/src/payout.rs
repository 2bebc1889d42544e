//! Payout runs.

use basalt_client::{Client, Sender};
use basalt_payout::{Payment, Payout, PayoutName, PayoutOptions, PayoutRow};
use basalt_types::{Amount, Height};
use serde::Serialize;

use crate::{
    arguments::{find_currency, parse_account, parse_text, parse_with_currencies},
    failure::{Failure, Result},
    results::ReceiptJson,
};

/// A row of a payout.
pub struct RowArgument {
    /// The recipient.
    pub to: String,
    /// The currency code.
    pub currency: String,
    /// Minor units.
    pub amount: u64,
    /// The sender's text.
    pub reference: String,
    /// Identifies the row in its payout.
    pub id: String,
    /// The line in the file, for error messages. The default is the row's position.
    pub line: Option<u64>,
}

impl RowArgument {
    fn parse_row(&self, position: u64, currency_codes: &[String]) -> Result<PayoutRow> {
        let Self { to, currency, amount, reference, .. } = self;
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
