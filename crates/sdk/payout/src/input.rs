//! Reading and validation of a payout file.

use std::{collections::BTreeSet, path::Path};

use anyhow::{anyhow, bail, ensure};
use basalt_files::{
    AmountNotation, CsvError, CsvReader, CsvRow, Encoding, FileError, FileErrorKind, format_amount,
    parse_currency, parse_positive_amount, refuse_unmarked_key,
};
use basalt_types::{AccountId, Amount, ChainSpec, Currency, CurrencyId};
use serde::Serialize;

use crate::{Payment, PayoutError, PayoutRow, error::report_rows, row::list_id_errors};

/// Columns that describe a row and cannot change whom, what, when or whether it pays.
const DESCRIPTIVE_COLUMNS: &str = "line,row,name,first_name,last_name,full_name,employee,employee_id,\
    employee_name,employee_number,payee_name,recipient_name,email,department,note,notes,comment,comments,\
    remark,remarks";
const TOTAL_LABELS: [&str; 4] = ["total", "totals", "grand total", "sum"];
/// The labels that also count outside the column `to`. `Sum` is a surname.
const NAME_COLUMN_LABELS: [&str; 3] = ["total", "totals", "grand total"];

/// How to read a payout file. Each field is an option of `basalt payout`.
#[derive(Clone, Debug, Default)]
pub struct FileFormat {
    /// The currency of rows that name none.
    pub currency: Option<String>,
    /// The text encoding, by default UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Columns that have no effect on the payments.
    pub ignored_columns: Vec<String>,
    /// The exact texts of titles above the header that name no other unit or currency.
    pub ignored_titles: Vec<String>,
    /// Accepts a reference or id of 64 hexadecimal digits, which could be a secret key.
    pub allow_hex_text: bool,
    /// Accepts account numbers without check digits, as on a test network.
    pub allow_account_numbers: bool,
}

impl FileFormat {
    fn parse_account(&self, text: &str) -> anyhow::Result<AccountId> {
        basalt_files::parse_account(text, self.allow_account_numbers).map_err(Into::into)
    }
}

/// A title or total, which is not paid.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct SkippedLine {
    pub line: u64,
    pub text: String,
}

/// The content of a payout file.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct PayoutFile {
    pub rows: Vec<PayoutRow>,
    pub skipped_lines: Vec<SkippedLine>,
}

/// Reads every row of `path`, or reports the invalid ones. `spec` must have the file's currencies.
pub fn read_file(
    spec: &ChainSpec,
    path: &Path,
    format: &FileFormat,
) -> Result<PayoutFile, PayoutError> {
    parse_file(spec, path, format).map_err(|error| match error.downcast::<FileError>() {
        Ok(error) => error.into(),
        Err(error) => PayoutError::Refused(format!("{error:#}")),
    })
}

fn parse_file(spec: &ChainSpec, path: &Path, format: &FileFormat) -> anyhow::Result<PayoutFile> {
    let default_currency =
        format.currency.as_ref().map(|code| parse_currency(spec, code)).transpose()?;
    let (required, optional) = (["to", "amount"], ["currency", "reference", "id"]);
    let mut reader = CsvReader::open_with_encoding(path, &required, &optional, format.encoding)?;
    let ignored_columns = format.ignored_columns.iter().map(String::as_str);
    for column in ["to", "amount", "currency", "reference"] {
        ensure!(
            !ignored_columns.clone().any(|name| is_column_name(name, column)),
            "--ignore-column cannot skip the column {column}; remove it from the file instead"
        );
    }
    let ignored_columns = Vec::from_iter(ignored_columns.chain(DESCRIPTIVE_COLUMNS.split(',')));
    if let Some(column) = reader.find_unknown_column(&ignored_columns) {
        bail!(
            "{} has the unknown column {column:?}; nothing was sent. Rename it if it is the \
             currency, the reference or the id, or pass --ignore-column {column:?}",
            path.display()
        );
    }
    ensure!(
        reader.has_column("currency") || default_currency.is_some(),
        "{} has no currency column; add one or pass --currency",
        path.display()
    );
    let has_ids = reader.has_column("id")
        && !format.ignored_columns.iter().any(|name| is_column_name(name, "id"));
    let amount_column = reader.get_column_name("amount");
    let titles = Vec::from_iter(reader.iter_titles());
    let mut notation = AmountNotation::new(reader.get_separator());
    let (mut rows, mut errors, mut totals) = (Vec::new(), Vec::new(), Vec::new());
    // A title can state a unit or a currency in any language, so only a person can rule that out.
    for (line, title) in titles.iter().filter(|(_, title)| !format.ignored_titles.contains(title)) {
        errors.push(format!(
            "line {line}: the title {title:?} could name a unit or a currency. Amounts are read in \
             major units, so 500 pays 500.00, not 5.00. If that is right, delete the title or pass \
             --ignore-title {title:?}"
        ));
    }
    while let Some(row) = reader.read_row().map_err(suggest_encoding)? {
        let line = row.line();
        let is_total = row.has_only_label(&TOTAL_LABELS, &["amount", "currency"]);
        let mut add_row = || {
            if is_total {
                totals.push((line, format!("total {}", row.get("amount"))));
                return check_total(spec, row, &rows);
            }
            for column in ["reference", "id"].into_iter().filter(|_| !format.allow_hex_text) {
                row.parse_with(column, refuse_unmarked_key)?;
            }
            let payment = parse_payment(spec, row, format, default_currency)?;
            let currency = get_currency(spec, payment.currency);
            row.check_split_amount("amount", currency, "to", |to| {
                format.parse_account(to).is_ok()
            })?;
            notation.add_amount(line, row.get("amount"), currency);
            let id = if has_ids { row.get("id").to_owned() } else { String::new() };
            rows.push(PayoutRow { line, id, payment });
            Ok(())
        };
        errors.extend(add_row().err().map(|error| error.kind.to_string()));
    }
    let id_errors = if has_ids { list_id_errors(&rows) } else { Vec::new() };
    errors.extend(id_errors.iter().map(|error| format!("{error}, or pass --ignore-column id")));
    errors.extend(notation.check_consistency().err().map(|error| error.to_string()));
    report_rows(path.display(), &errors)?;
    check_column_symbol(spec, &amount_column, &rows)?;
    ensure!(!rows.is_empty(), "{} has no rows below its header", path.display());
    let skipped_lines =
        titles.into_iter().chain(totals).map(|(line, text)| SkippedLine { line, text });
    Ok(PayoutFile { rows, skipped_lines: skipped_lines.collect() })
}

/// Compares like the CSV reader, which ignores case, spaces and punctuation in a column's name.
fn is_column_name(name: &str, column: &str) -> bool {
    name.replace(|character: char| !character.is_alphanumeric(), "").eq_ignore_ascii_case(column)
}

/// Checks that a currency symbol in the name of `amount_column` is that of every row.
fn check_column_symbol(
    spec: &ChainSpec,
    amount_column: &str,
    rows: &[PayoutRow],
) -> anyhow::Result<()> {
    let is_symbol = |character: &char| {
        "$%".contains(*character) || !(character.is_ascii() || character.is_whitespace())
    };
    let symbol = String::from_iter(amount_column.chars().filter(is_symbol));
    for currency in BTreeSet::from_iter(rows.iter().map(|row| row.payment.currency)) {
        ensure!(
            parse_positive_amount(&format!("{symbol}1"), get_currency(spec, currency)).is_ok(),
            "the column {amount_column:?} does not hold amounts in {}; nothing was sent",
            get_currency(spec, currency).code
        );
    }
    Ok(())
}

fn suggest_encoding(error: FileError) -> anyhow::Error {
    match error.kind {
        FileErrorKind::Csv(CsvError::Encoding { .. }) => {
            anyhow!("{error}, or pass its encoding, such as --encoding windows-1252")
        }
        _ => error.into(),
    }
}

/// Checks that `total_row` has the sum of the `rows` above it, or of those in the currency it names.
fn check_total(spec: &ChainSpec, total_row: &CsvRow, rows: &[PayoutRow]) -> Result<(), FileError> {
    let has_currency = !total_row.get("currency").is_empty();
    let currency = match rows.first() {
        Some(row) if !has_currency => row.payment.currency,
        _ => total_row.parse_with("currency", |code| parse_currency(spec, code))?,
    };
    let rows = rows.iter().filter(|row| !has_currency || row.payment.currency == currency);
    if total_row.get("to").is_empty()
        && !total_row.has_only_label(&NAME_COLUMN_LABELS, &["amount", "currency"])
    {
        let cause = "the row may be a payee without an account id; add that, or move the label of a total to this column";
        return Err(total_row.build_error("to", cause));
    }
    let expected = Amount(rows.fold(0, |sum, row| row.payment.amount.0.saturating_add(sum)));
    total_row.parse_with("amount", |text| {
        let sum = format_amount(expected, get_currency(spec, currency));
        ensure!(
            parse_positive_amount(text, get_currency(spec, currency))? == expected,
            "the rows above this total sum to {sum}"
        );
        Ok(())
    })
}

fn parse_payment(
    spec: &ChainSpec,
    row: &CsvRow,
    format: &FileFormat,
    default_currency: Option<CurrencyId>,
) -> Result<Payment, FileError> {
    let to = row.parse_with("to", |text| format.parse_account(text))?;
    let currency = match default_currency {
        Some(currency) if row.get("currency").is_empty() => currency,
        _ => row.parse_with("currency", |code| parse_currency(spec, code))?,
    };
    let amount =
        row.parse_with("amount", |text| parse_positive_amount(text, get_currency(spec, currency)))?;
    Ok(Payment { to, currency, amount, reference: row.parse("reference")? })
}

fn get_currency(spec: &ChainSpec, currency: CurrencyId) -> &Currency {
    spec.get_currency(currency).expect("a parsed currency is known")
}
