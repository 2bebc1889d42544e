//! `basalt statement`.

use anyhow::ensure;
use basalt_api::{
    Cursor, Direction, StatementOrder, StatementQuery, StatementResponse,
    limits::MAX_STATEMENT_ENTRIES,
};
use basalt_types::{AccountId, Height};
use clap::Args;

use crate::{
    output::{Output, format_csv, format_table, format_variant},
    wallet::{NetworkArguments, Wallet},
};

#[derive(Debug, Args)]
pub struct StatementArguments {
    /// The account id
    account: String,
    /// The lowest height to list [default: the start of the retained history]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// List only the newest entries
    #[arg(long, value_name = "COUNT")]
    last: Option<usize>,
    /// Print CSV instead of a table
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn show_statement(arguments: StatementArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    let account = wallet.parse_account_argument("ACCOUNT", &arguments.account)?;
    wallet.get_opened_account(account).await?;
    let statement = fetch_pages(&wallet, account, &arguments).await?;
    let mut rows = Vec::with_capacity(statement.entries.len());
    for entry in &statement.entries {
        let currency = wallet.parse_currency(&entry.currency)?;
        let cells = [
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
        let header = [
            "height",
            "direction",
            "counterparty",
            "amount",
            "currency",
            "balance",
            "reference",
            "id",
        ];
        let rows = rows.into_iter().map(|(entry, cells)| {
            let [height, counterparty, amount, currency, balance, reference] = cells;
            let (direction, id) = (format_variant(entry.direction), entry.id.to_string());
            [height, direction, counterparty, amount, currency, balance, reference, id]
        });
        format_csv(header, rows)?
    } else {
        let header = ["height", "counterparty", "amount", "currency", "balance", "reference"];
        let rows = rows.into_iter().map(|(entry, mut cells)| {
            let [_, _, amount, ..] = &mut cells;
            amount.insert(0, if entry.direction == Direction::Debit { '-' } else { '+' });
            cells
        });
        let StatementResponse { from_height, height, .. } = statement;
        format!(
            "Account {account}, heights {from_height} to {height}\n{}",
            format_table(header, rows)
        )
    };
    Ok(Output::new(text, &statement))
}

/// Returns the requested entries as one page, oldest first.
async fn fetch_pages(
    wallet: &Wallet,
    account: AccountId,
    arguments: &StatementArguments,
) -> anyhow::Result<StatementResponse> {
    let max_entry_count = arguments.last.unwrap_or(usize::MAX);
    // Reading backward ends even if the account gains entries faster than they are read.
    let mut query = StatementQuery {
        from_height: arguments.from_height,
        order: Some(StatementOrder::Descending),
        limit: Some(max_entry_count.min(MAX_STATEMENT_ENTRIES as usize) as u32),
        ..Default::default()
    };
    let mut statement = wallet.client.get_statement(account, query).await?;
    while statement.entries.len() < max_entry_count
        && let Some(cursor) = statement.next_cursor
    {
        let previous =
            query.cursor.replace(cursor).unwrap_or(Cursor::from_height_end(statement.height));
        ensure!(cursor < previous, "a node returned cursor {cursor}, expected below {previous}");
        let page = wallet.client.get_statement(account, query).await?;
        statement.entries.extend(page.entries);
        (statement.from_height, statement.next_cursor) = (page.from_height, page.next_cursor);
    }
    statement.entries.truncate(max_entry_count);
    statement.entries.reverse();
    Ok(StatementResponse { next_cursor: None, ..statement })
}
