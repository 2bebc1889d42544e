//! Payout files and rows.

use std::path::PathBuf;

use basalt_api::get_currency_code;
use basalt_binding::Failure;
use basalt_payout::{FileFormat, PayoutRow, read_file};
use pyo3::prelude::*;

use crate::{error::Result, genesis::Genesis};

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

impl From<RowArgument> for basalt_binding::RowArgument {
    fn from(RowArgument { transfer, id, line }: RowArgument) -> Self {
        let TransferArgument { to, currency, amount, reference } = transfer;
        Self { to, currency, amount, reference, id, line }
    }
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
        &genesis.0.current,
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
