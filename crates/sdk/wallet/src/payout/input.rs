//! Reading and validation of a payout file.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use basalt_api::AccountResponse;
use basalt_files::{CsvReader, CsvRow, FileError};
use basalt_types::{AccountId, Amount, CurrencyId, Operation, Reference};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::wallet::Wallet;

const MAX_REPORTED_ERRORS: usize = 20;
const MAX_CONCURRENT_READS: usize = 16;

/// The content of a row. It identifies the row between runs, whatever its position or spelling.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payment {
    pub to: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
    pub reference: Reference,
}

impl Payment {
    pub fn to_operation(&self) -> Operation {
        let Self { to, currency, amount, reference } = self.clone();
        Operation::Transfer { to, currency, amount, reference }
    }

    pub fn format_summary(&self, wallet: &Wallet) -> String {
        let money = wallet.format_money(self.amount, self.currency);
        format!("{money} to {} with reference {:?}", self.to, self.reference.as_str())
    }
}

pub struct PayoutRow {
    pub line: u64,
    pub payment: Payment,
}

/// Reads every row of `path`, or reports the invalid ones.
pub fn read_rows(
    wallet: &Wallet,
    path: &Path,
    sender: AccountId,
    default_currency: Option<CurrencyId>,
) -> anyhow::Result<Vec<PayoutRow>> {
    let mut reader = CsvReader::open(path, &["to", "amount"], &["currency", "reference"])?;
    ensure!(
        reader.has_column("currency") || default_currency.is_some(),
        "{} has no currency column; add one or pass --currency",
        path.display()
    );
    let (mut rows, mut errors) = (Vec::new(), Vec::new());
    while let Some(row) = reader.read_row()? {
        match parse_payment(wallet, row, sender, default_currency) {
            Ok(payment) => rows.push(PayoutRow { line: row.line(), payment }),
            Err(error) => errors.push(error.kind.to_string()),
        }
    }
    report_errors(path, &errors)?;
    ensure!(!rows.is_empty(), "{} has no rows below its header", path.display());
    Ok(rows)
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
    for PayoutRow { line, payment: Payment { to, .. } } in rows {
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
