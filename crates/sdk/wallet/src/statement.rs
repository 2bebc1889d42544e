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
    /// The lowest height to list [default: the whole history]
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
    let mut pages = StatementPages::new(wallet, account, arguments.from_height);
    let mut statement = pages.fetch_page(max_entry_count).await?.expect("there is a first page");
    while statement.entries.len() < max_entry_count
        && let Some(page) = pages.fetch_page(max_entry_count).await?
    {
        statement.entries.extend(page.entries);
        statement.from_height = page.from_height;
    }
    statement.entries.truncate(max_entry_count);
    statement.entries.reverse();
    Ok(StatementResponse { next_cursor: None, ..statement })
}

/// Reads a statement backward, which ends even if the account gains entries faster than they are read.
pub struct StatementPages<'a> {
    wallet: &'a Wallet,
    account: AccountId,
    next_query: Option<StatementQuery>,
}

impl<'a> StatementPages<'a> {
    pub fn new(wallet: &'a Wallet, account: AccountId, from_height: Option<Height>) -> Self {
        let order = Some(StatementOrder::Descending);
        let next_query = Some(StatementQuery { from_height, order, ..Default::default() });
        Self { wallet, account, next_query }
    }

    /// Returns the next page of at most `max_entry_count` entries, or `None` after the last.
    pub async fn fetch_page(
        &mut self,
        max_entry_count: usize,
    ) -> anyhow::Result<Option<StatementResponse>> {
        let Some(mut query) = self.next_query.take() else { return Ok(None) };
        query.limit = Some(max_entry_count.min(MAX_STATEMENT_ENTRIES as usize) as u32);
        let page = self.wallet.client.get_statement(self.account, query).await?;
        if let Some(cursor) = page.next_cursor {
            let previous =
                query.cursor.replace(cursor).unwrap_or(Cursor::from_height_end(page.height));
            ensure!(
                cursor < previous,
                "a node returned cursor {cursor}, expected below {previous}"
            );
            self.next_query = Some(query);
        }
        Ok(Some(page))
    }
}
