//! Reading and validation of a payout file.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
    path::Path,
};

use anyhow::{Context, anyhow, bail, ensure};
use basalt_api::AccountResponse;
use basalt_files::{
    AmountNotation, CsvError, CsvReader, CsvRow, Encoding, FileError, FileErrorKind,
    is_refused_control, refuse_unmarked_key,
};
use basalt_types::{AccountId, Amount, CurrencyId, Operation, Reference};
use clap::Args;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::ids::MAX_ROW_COUNT;
use crate::{output::escape_controls, wallet::Wallet};

const MAX_REPORTED_ERRORS: usize = 20;
const MAX_CONCURRENT_READS: usize = 16;
/// Columns that describe a row and cannot change whom, what, when or whether it pays.
const DESCRIPTIVE_COLUMNS: &str = "line,row,name,first_name,last_name,full_name,employee,employee_id,\
    employee_name,employee_number,payee_name,recipient_name,email,department,note,notes,comment,comments,\
    remark,remarks";
const TOTAL_LABELS: [&str; 4] = ["total", "totals", "grand total", "sum"];

#[derive(Debug, Args)]
pub struct FormatArguments {
    /// The currency of rows that name none
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// The file's text encoding, such as windows-1252 [default: UTF-8]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// A column that has no effect on the payments; repeat the option for several
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_columns: Vec<String>,
    /// The exact text of a title above the header that names no other unit or currency
    #[arg(long = "ignore-title", value_name = "TEXT")]
    ignored_titles: Vec<String>,
    /// Accept a reference or id of 64 hexadecimal digits, which is public and no secret key
    #[arg(long)]
    allow_hex_text: bool,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("expected an encoding such as windows-1252")
}

/// The terms of a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payment {
    pub to: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
    pub reference: Reference,
}

impl Payment {
    /// Panics unless `operation` is a transfer.
    pub fn from_operation(operation: &Operation) -> Self {
        let Operation::Transfer { to, currency, amount, reference } = operation.clone() else {
            panic!("the operation of a row is {operation:?}, expected a transfer")
        };
        Self { to, currency, amount, reference }
    }

    pub fn to_operation(&self) -> Operation {
        let Self { to, currency, amount, reference } = self.clone();
        Operation::Transfer { to, currency, amount, reference }
    }

    /// Returns the recipient, currency and amount.
    pub fn get_terms(&self) -> (AccountId, CurrencyId, Amount) {
        (self.to, self.currency, self.amount)
    }

    /// Returns the reference as a file has it. Earlier releases accepted surrounding spaces, and
    /// control characters, for which a file must now have spaces.
    pub fn normalize_reference(&self) -> String {
        let text = self.reference.as_str().replace("\r\n", "\n");
        text.replace(is_refused_control, " ").trim().to_owned()
    }

    /// Returns whether these are the terms and the reference of `paid`.
    pub fn is_row_of(&self, paid: &Self) -> bool {
        self.get_terms() == paid.get_terms()
            && self.normalize_reference() == paid.normalize_reference()
    }

    pub fn format_summary(&self, wallet: &Wallet) -> String {
        let money = wallet.format_money(self.amount, self.currency);
        format!("{money} to {} with reference {:?}", self.to, self.reference.as_str())
    }
}

pub struct PayoutRow {
    pub line: u64,
    /// The value of the `id` column, or empty without that column.
    pub id: String,
    pub payment: Payment,
}

/// A title or total, which is not paid.
#[derive(Serialize)]
pub struct SkippedLine {
    pub line: u64,
    pub text: String,
}

impl fmt::Display for SkippedLine {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Skipped line {}: {}", self.line, escape_controls(&self.text))
    }
}

pub struct PayoutFile {
    pub rows: Vec<PayoutRow>,
    pub skipped_lines: Vec<SkippedLine>,
}

/// Reads every row of `path`, or reports the invalid ones.
pub fn read_file(
    wallet: &Wallet,
    path: &Path,
    sender: AccountId,
    format: &FormatArguments,
    reads_ids: bool,
) -> anyhow::Result<PayoutFile> {
    let default_currency =
        format.currency.as_ref().map(|code| wallet.parse_currency(code)).transpose()?;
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
    let has_ids = reads_ids
        && reader.has_column("id")
        && !format.ignored_columns.iter().any(|name| is_column_name(name, "id"));
    let amount_column = reader.get_column_name("amount");
    let titles = Vec::from_iter(reader.iter_titles());
    let mut notation = AmountNotation::new(reader.get_separator());
    let (mut rows, mut errors, mut totals) = (Vec::new(), Vec::new(), Vec::new());
    let mut lines_by_id = HashMap::new();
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
                return check_total(wallet, row, &rows);
            }
            for column in ["reference", "id"].into_iter().filter(|_| !format.allow_hex_text) {
                row.parse_with(column, refuse_unmarked_key)?;
            }
            let payment = parse_payment(wallet, row, sender, default_currency)?;
            let currency = wallet.get_currency(payment.currency);
            row.check_split_amount("amount", currency, "to", |to| {
                wallet.parse_account(to).is_ok()
            })?;
            notation.add_amount(line, row.get("amount"), currency);
            let id = if has_ids { parse_row_id(row, &mut lines_by_id)? } else { String::new() };
            rows.push(PayoutRow { line, id, payment });
            Ok(())
        };
        errors.extend(add_row().err().map(|error| error.kind.to_string()));
    }
    errors.extend(notation.check_consistency().err().map(|error| error.to_string()));
    report_errors(path, &errors)?;
    check_column_symbol(wallet, &amount_column, &rows)?;
    ensure!(!rows.is_empty(), "{} has no rows below its header", path.display());
    ensure!(rows.len() <= MAX_ROW_COUNT, "{} has over {MAX_ROW_COUNT} rows", path.display());
    let skipped_lines =
        titles.into_iter().chain(totals).map(|(line, text)| SkippedLine { line, text });
    Ok(PayoutFile { rows, skipped_lines: skipped_lines.collect() })
}

/// Compares like the CSV reader, which ignores case, spaces and punctuation in a column's name.
fn is_column_name(name: &str, column: &str) -> bool {
    name.replace(|character: char| !character.is_alphanumeric(), "").eq_ignore_ascii_case(column)
}

fn parse_row_id(row: &CsvRow, lines_by_id: &mut HashMap<String, u64>) -> Result<String, FileError> {
    let id = row.get("id").to_owned();
    let cause = match lines_by_id.insert(id.clone(), row.line()) {
        _ if id.is_empty() => "it is empty".to_owned(),
        Some(line) => format!("line {line} has it too"),
        None => return Ok(id),
    };
    Err(row.build_error(
        "id",
        format!("{cause}; give each row its own id, or pass --ignore-column id"),
    ))
}

/// Checks that a currency symbol in the name of `amount_column` is that of every row.
fn check_column_symbol(
    wallet: &Wallet,
    amount_column: &str,
    rows: &[PayoutRow],
) -> anyhow::Result<()> {
    let is_symbol = |character: &char| {
        "$%".contains(*character) || !(character.is_ascii() || character.is_whitespace())
    };
    let symbol = String::from_iter(amount_column.chars().filter(is_symbol));
    for currency in BTreeSet::from_iter(rows.iter().map(|row| row.payment.currency)) {
        ensure!(
            wallet.parse_amount(&format!("{symbol}1"), currency).is_ok(),
            "the column {amount_column:?} does not hold amounts in {}; nothing was sent",
            wallet.get_currency(currency).code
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
fn check_total(wallet: &Wallet, total_row: &CsvRow, rows: &[PayoutRow]) -> Result<(), FileError> {
    let has_currency = !total_row.get("currency").is_empty();
    let currency = match rows.first() {
        Some(row) if !has_currency => row.payment.currency,
        _ => total_row.parse_with("currency", |code| wallet.parse_currency(code))?,
    };
    let rows = rows.iter().filter(|row| !has_currency || row.payment.currency == currency);
    let expected = Amount(rows.fold(0, |sum, row| row.payment.amount.0.saturating_add(sum)));
    total_row.parse_with("amount", |text| {
        let sum = wallet.format_amount(expected, currency);
        ensure!(
            wallet.parse_amount(text, currency)? == expected,
            "the rows above this total sum to {sum}"
        );
        Ok(())
    })
}

fn parse_payment(
    wallet: &Wallet,
    row: &CsvRow,
    sender: AccountId,
    default_currency: Option<CurrencyId>,
) -> Result<Payment, FileError> {
    let to = row.parse_with("to", |text| wallet.parse_account(text))?;
    if to == sender {
        return Err(row.build_error("to", "the recipient is the sender"));
    }
    let currency = match default_currency {
        Some(currency) if row.get("currency").is_empty() => currency,
        _ => row.parse_with("currency", |code| wallet.parse_currency(code))?,
    };
    let amount = row.parse_with("amount", |text| wallet.parse_amount(text, currency))?;
    Ok(Payment { to, currency, amount, reference: row.parse("reference")? })
}

fn report_errors(path: &Path, errors: &[String]) -> anyhow::Result<()> {
    if errors.is_empty() {
        return Ok(());
    }
    let details = errors[..errors.len().min(MAX_REPORTED_ERRORS)].join("\n  ");
    bail!("{} has {} invalid row(s); nothing was sent\n  {details}", path.display(), errors.len())
}

/// Checks that every recipient has been opened, with one proved read per shard.
pub async fn check_recipients(
    wallet: &Wallet,
    path: &Path,
    rows: &[PayoutRow],
) -> anyhow::Result<()> {
    let spec = wallet.spec();
    let shards: BTreeSet<_> = rows.iter().map(|row| spec.get_shard(row.payment.to)).collect();
    let account_counts: BTreeMap<_, _> = stream::iter(shards)
        .map(|shard| wallet.client.get_account_count(shard).map_ok(move |count| (shard, count)))
        .buffer_unordered(MAX_CONCURRENT_READS)
        .try_collect()
        .await?;
    let mut errors = Vec::new();
    for PayoutRow { line, payment: Payment { to, .. }, .. } in rows {
        if to.get_leaf_index(spec.shard_count()) >= account_counts[&spec.get_shard(*to)].into() {
            errors.push(format!("line {line}: account {to} has not been opened"));
        }
    }
    report_errors(path, &errors)
}

/// Checks that `account` can fund `payments`, and returns their total for each currency.
pub fn check_funds<'a>(
    wallet: &Wallet,
    account: &AccountResponse,
    payments: impl Iterator<Item = &'a Payment>,
) -> anyhow::Result<BTreeMap<CurrencyId, Amount>> {
    let mut totals = BTreeMap::<CurrencyId, Amount>::new();
    for payment in payments {
        let total = totals.entry(payment.currency).or_default();
        total.0 = total.0.checked_add(payment.amount.0).context("the total exceeds 64 bits")?;
    }
    for (&currency, &total) in &totals {
        let code = &wallet.get_currency(currency).code;
        let balance = account.balances.get(code).copied().unwrap_or_default();
        ensure!(
            total <= balance,
            "the unpaid rows total {}, but account {} has {}; nothing was sent",
            wallet.format_money(total, currency),
            account.id,
            wallet.format_money(balance, currency),
        );
    }
    Ok(totals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_space_stands_for_a_control_character_in_a_paid_reference() {
        let build_payment = |text: &str| Payment {
            to: AccountId(1),
            currency: CurrencyId(0),
            amount: Amount(1),
            reference: text.parse().unwrap(),
        };
        for paid in ["rent\nMay", "rent\r\nMay", "rent\u{2028}May", "rent\x0cMay\0\0"] {
            let is_match = |text| build_payment(text).is_row_of(&build_payment(paid));
            assert_eq!(["rent May", "rent June"].map(is_match), [true, false], "{paid:?}");
        }
    }
}
