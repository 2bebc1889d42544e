//! `basalt statement`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::ensure;
use basalt_api::{
    Direction, ErrorCode, HoldEffect, StatementOrder, StatementQuery, StatementResponse,
    limits::MAX_STATEMENT_ENTRIES,
};
use basalt_client::{Client, ClientError, ScanProgress};
use basalt_files::{Date, compute_day_start_ms, parse_date};
use basalt_types::{AccountId, Amount, Height};
use clap::Args;

use crate::{
    output::{
        Output, format_csv, format_money, format_table, format_time, format_variant, print_progress,
    },
    wallet::{NetworkArguments, Wallet},
};

/// The time between two lines about a scan.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Args)]
pub struct StatementArguments {
    /// The account id
    account: String,
    /// The lowest height to list [default: the whole history]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// The highest height to list [default: the latest]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    /// The first day to list, in UTC, such as 2027-01-01
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    from_date: Option<Date>,
    /// The last day to list, in UTC
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    to_date: Option<Date>,
    /// List only the newest entries, without opening and closing balances
    #[arg(long, value_name = "COUNT")]
    last: Option<usize>,
    /// List only the entries with exactly this reference
    #[arg(long, value_name = "TEXT", conflicts_with = "last")]
    reference: Option<String>,
    /// Print CSV instead of a table
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

impl StatementArguments {
    fn build_query(&self) -> anyhow::Result<StatementQuery> {
        if let Some((from_date, to_date)) = self.from_date.zip(self.to_date) {
            ensure!(from_date <= to_date, "--from-date {from_date} is after --to-date {to_date}");
        }
        Ok(StatementQuery {
            from_height: self.from_height,
            to_height: self.to_height,
            from_time_ms: self.from_date.map(|date| compute_day_start_ms(date, 0)),
            until_time_ms: self.to_date.map(|date| compute_day_start_ms(date, 1)),
            balances: Some(self.last.is_none()),
            ..StatementQuery::default()
        })
    }
}

/// The API reports a period without blocks as a `to_height` below `from_height`.
fn format_heights(from_height: Height, to_height: Height) -> String {
    if from_height <= to_height {
        format!("heights {from_height} to {to_height}")
    } else if to_height == Height(0) {
        "no blocks: the period ends before the account's first block".into()
    } else {
        format!("no blocks: the period starts after height {to_height}")
    }
}

/// Returns a line with the available amounts and any `held` ones.
fn format_balances(
    wallet: &Wallet,
    name: &str,
    [balances, held]: [&Option<BTreeMap<String, Amount>>; 2],
) -> String {
    let Some(balances) = balances else { return String::new() };
    let amounts = wallet.spec().iter_currencies().filter_map(|currency| {
        let available = format_money(*balances.get(&currency.code)?, currency);
        Some(match held.as_ref().and_then(|held| held.get(&currency.code)) {
            Some(&held) if held.0 > 0 => {
                format!("{available} available and {} held", format_money(held, currency))
            }
            _ => available,
        })
    });
    let notice = if held.is_none() { "; no node retains the held amounts" } else { "" };
    format!("{name} balance {}{notice}\n", Vec::from_iter(amounts).join(", "))
}

fn add_history_advice(error: ClientError) -> anyhow::Error {
    let (code, error) = (error.get_code(), anyhow::Error::from(error));
    match code {
        Some(ErrorCode::NotRetained | ErrorCode::HistoryUnavailable) => error.context(
            "the statement needs a node that retains its period. Name an archive with --node, or \
             select a later period",
        ),
        _ => error,
    }
}

pub async fn show_statement(arguments: StatementArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    let account = wallet.parse_account_argument("ACCOUNT", &arguments.account)?;
    let query = arguments.build_query()?;
    wallet.get_opened_account(account).await?;
    let max_entry_count = arguments.last.unwrap_or(usize::MAX);
    let statement = fetch_pages(&wallet.client, account, query, max_entry_count).await;
    let mut statement = statement.map_err(add_history_advice)?;
    if let Some(reference) = &arguments.reference {
        statement.entries.retain(|entry| entry.reference == *reference);
    }
    let notice = format!(
        "UNFINISHED: the period has not ended, and the latest height is {}\n",
        statement.height
    );
    let mut rows = Vec::with_capacity(statement.entries.len());
    for entry in &statement.entries {
        let currency = wallet.parse_currency(&entry.currency)?;
        let cells = [
            format_time(entry.timestamp_ms),
            entry.height.to_string(),
            entry.counterparty.to_string(),
            wallet.format_amount(entry.amount, currency),
            entry.currency.clone(),
            wallet.format_amount(entry.balance, currency),
            entry.reference.clone(),
        ];
        rows.push((entry, cells));
    }
    let text = if arguments.csv {
        if statement.is_unfinished {
            print_progress(format_args!("{}", notice.trim_end()));
        }
        let header = [
            "height",
            "direction",
            "counterparty",
            "amount",
            "currency",
            "balance",
            "reference",
            "id",
            "time",
            "payment_id",
            "hold_effect",
            "hold_id",
        ];
        let rows = rows.into_iter().map(|(entry, cells)| {
            let [time, height, counterparty, amount, currency, balance, reference] = cells;
            let (direction, id) = (format_variant(entry.direction), entry.id.to_string());
            let payment_id = entry.payment_id.map(|id| id.to_string()).unwrap_or_default();
            [
                height,
                direction,
                counterparty,
                amount,
                currency,
                balance,
                reference,
                id,
                time,
                payment_id,
                format_variant(entry.hold_effect),
                entry.hold_id.map(|id| id.to_string()).unwrap_or_default(),
            ]
        });
        format_csv(header, rows)?
    } else {
        let header =
            ["time", "height", "counterparty", "amount", "currency", "balance", "reference"];
        let rows = rows.into_iter().map(|(entry, mut cells)| {
            let [_, _, counterparty, amount, ..] = &mut cells;
            match entry.hold_effect {
                Some(HoldEffect::Reserve) => counterparty.insert_str(0, "held for "),
                Some(HoldEffect::Release) => counterparty.insert_str(0, "end of hold for "),
                Some(HoldEffect::Capture) | None => {}
            }
            amount.insert(0, if entry.direction == Direction::Debit { '-' } else { '+' });
            cells
        });
        let (notice, last_name) =
            if statement.is_unfinished { (&notice[..], "Current") } else { ("", "Closing") };
        format!(
            "Account {account}, {}\n{notice}{}{}{}",
            format_heights(statement.from_height, statement.to_height),
            format_balances(
                &wallet,
                "Opening",
                [&statement.opening_balances, &statement.opening_held]
            ),
            format_table(header, rows),
            format_balances(
                &wallet,
                last_name,
                [&statement.closing_balances, &statement.closing_held]
            ),
        )
    };
    Ok(Output::new(text, &statement))
}

/// Returns the newest `max_entry_count` entries of `period` as one page, oldest first. It reads
/// backward, which ends even if the account gains entries faster than they are read.
async fn fetch_pages(
    client: &Client,
    account: AccountId,
    period: StatementQuery,
    max_entry_count: usize,
) -> Result<StatementResponse, ClientError> {
    let order = Some(StatementOrder::Descending);
    let get_limit = |count: usize| Some(count.min(MAX_STATEMENT_ENTRIES as usize) as u32);
    let first_query = StatementQuery { order, limit: get_limit(max_entry_count), ..period };
    let mut statement = client.get_statement(account, first_query).await?;
    while statement.entries.len() < max_entry_count && statement.next_cursor.is_some() {
        let query = StatementQuery {
            from_height: Some(statement.from_height),
            cursor: statement.next_cursor,
            order,
            limit: get_limit(max_entry_count - statement.entries.len()),
            ..StatementQuery::default()
        };
        let page = client.get_statement(account, query).await?;
        statement.entries.extend(page.entries);
        statement.next_cursor = page.next_cursor;
    }
    statement.entries.truncate(max_entry_count);
    statement.entries.reverse();
    Ok(StatementResponse { next_cursor: None, ..statement })
}

/// Prints where a long scan of the chunks before protocol version 5 is.
pub fn create_scan_progress() -> ScanProgress {
    let printed_at = Mutex::new(None);
    ScanProgress(Arc::new(move |height| {
        let printed_at = &mut *printed_at.lock().expect("no holder panics");
        if printed_at.get_or_insert_with(Instant::now).elapsed() >= PROGRESS_INTERVAL {
            *printed_at = Some(Instant::now());
            print_progress(format_args!(
                "Scanning history before protocol version 5: height {height}"
            ));
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_prints_an_inverted_range_of_heights() {
        for (from_height, to_height, expected) in [
            (7, 7, "heights 7 to 7"),
            (1, 0, "no blocks: the period ends before the account's first block"),
            (8, 7, "no blocks: the period starts after height 7"),
        ] {
            assert_eq!(format_heights(Height(from_height), Height(to_height)), expected);
        }
    }

    #[test]
    fn a_date_covers_one_whole_day_in_utc() {
        let get_bounds =
            |text| [0, 1].map(|offset| compute_day_start_ms(parse_date(text).unwrap(), offset));
        assert_eq!(get_bounds("2027-01-08"), [1_799_366_400_000, 1_799_452_800_000]);
        for text in ["2027-01-08T12:00", "2027-02-30", "01/08/2027", "31-01-27", "0027-01-31"] {
            assert!(parse_date(text).is_err(), "{text}");
        }
    }
}
