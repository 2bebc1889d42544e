//! `basalt events`.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::{pin::pin, process::ExitCode};

use anyhow::{Context, ensure};
use basalt_api::LedgerEvent;
use basalt_client::{BlockEvents, FeedQuery};
use basalt_types::{Height, ShardId};
use clap::Args;
use futures::TryStreamExt;

use crate::output::print_result;
use crate::wallet::{NetworkArguments, Wallet};

#[derive(Debug, Args)]
pub struct SelectionArguments {
    /// Only these shards, separated by commas [default: all]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    shards: Option<Vec<u16>>,
    /// Only this account, which is all that a token for some accounts may read
    #[arg(long, value_name = "ACCOUNT", conflicts_with = "shards")]
    account: Option<String>,
}

impl SelectionArguments {
    /// Returns a query for the selected events of all heights.
    pub fn build_query(&self, wallet: &Wallet) -> anyhow::Result<FeedQuery> {
        let shards = self.shards.as_ref().map(|ids| ids.iter().copied().map(ShardId).collect());
        let account = self.account.as_ref().map(|text| wallet.parse_account(text)).transpose()?;
        Ok(FeedQuery { shards, account, ..FeedQuery::default() })
    }
}

#[derive(Debug, Args)]
pub struct EventsArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// The first height; to resume, the last completely processed one plus 1
    #[arg(long, value_name = "HEIGHT")]
    from_height: Height,
    /// The last height [default: follow the chain]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    #[command(flatten)]
    network: NetworkArguments,
}

/// Standard output has only events, so an error goes to standard error.
pub async fn run_events(arguments: EventsArguments) -> ExitCode {
    print_events(arguments)
        .await
        .map_or_else(|error| print_result(Err(error), false), |()| ExitCode::SUCCESS)
}

async fn print_events(arguments: EventsArguments) -> anyhow::Result<()> {
    let EventsArguments { selection, from_height, to_height, network } = arguments;
    if let Some(to_height) = to_height {
        ensure!(
            from_height <= to_height,
            "--from-height {from_height} is above --to-height {to_height}"
        );
    }
    let wallet = Wallet::open(&network)?;
    let query = FeedQuery { from_height, to_height, ..selection.build_query(&wallet)? };
    let (mut blocks, mut next_height) = (pin!(wallet.client.stream_events(query)), from_height);
    while let Some(BlockEvents { height, events }) = (blocks.try_next().await)
        .with_context(|| format!("cannot list the events from height {next_height} on"))?
    {
        match write_events(&events) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => {
                result.with_context(|| format!("cannot print the events of height {height}"))?
            }
        }
        next_height = height.next();
    }
    Ok(())
}

/// Returns the JSON of `value` with U+FFFD in place of U+0000, which a payer can put into a reference and
/// which databases such as PostgreSQL refuse.
pub(crate) fn format_storable_json(value: &impl serde::Serialize) -> String {
    let text = serde_json::to_string(value).expect("events have string keys");
    if !text.contains(r"\u0000") {
        return text;
    }
    // An escaped backslash starts no further escape.
    Vec::from_iter(text.split(r"\\").map(|part| part.replace(r"\u0000", "\u{fffd}"))).join(r"\\")
}

fn write_events(events: &[LedgerEvent]) -> io::Result<()> {
    let mut writer = BufWriter::new(io::stdout().lock());
    for event in events {
        writeln!(writer, "{}", format_storable_json(event))?;
    }
    writer.flush()
}
