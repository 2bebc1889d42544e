//! `basalt payout`: pays every row of a CSV file at most once, across crashes, reruns and machines.
//!
//! [`identity`] decides which payout a file is. Within one id window, the ledger refuses a second
//! payment of a row ([`ids`]). The [`journal`] and the [`history`] show what earlier windows paid.

mod history;
mod identity;
mod ids;
mod input;
mod journal;
mod journal_file;
mod matching;
mod reference;
mod report;
mod run;
mod title;

use std::{
    collections::{BTreeMap, HashSet},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use basalt_types::{Amount, CurrencyId, Height};
use clap::Args;
use serde_json::json;

use self::{
    input::PayoutRow,
    journal::{JournalEntry, Record},
    journal_file::Journal,
    run::PayoutRun,
};
use crate::{
    output::{ExitStatus, Output, print_progress},
    wallet::{NetworkArguments, Wallet},
};

const JOURNAL_EXTENSION: &str = "payout-journal";

#[derive(Debug, Args)]
pub struct PayoutArguments {
    /// A CSV file with the columns to and amount, and optionally currency and reference
    file: PathBuf,
    /// The sender's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: String,
    #[command(flatten)]
    format: input::FormatArguments,
    /// The sender's key file [default: derived on a test network]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The record of what was sent [default: FILE with the extension payout-journal]
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// Where to write the result of each row [default: FILE with the extension results.csv]
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Validate the file and print the totals, without sending anything or writing a journal
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    identity: identity::IdentityArguments,
    /// State that no row was paid below this height, so that only later history is checked
    #[arg(long, value_name = "HEIGHT")]
    unpaid_below_height: Option<Height>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn run_payout(arguments: PayoutArguments) -> anyhow::Result<Output> {
    let PayoutArguments { file, journal, results, .. } = &arguments;
    let journal_file = journal.clone().unwrap_or_else(|| file.with_extension(JOURNAL_EXTENSION));
    let results_file = results.clone().unwrap_or_else(|| file.with_extension("results.csv"));
    let describe_journal = || format!("cannot use the journal {}", journal_file.display());
    let wallet = Wallet::open(&arguments.network)?;
    let from = wallet.parse_account_argument("--from", &arguments.from)?;
    let sender = wallet.load_sender(from, arguments.key.as_deref())?;
    let rows = input::read_rows(&wallet, file, from, &arguments.format)?;
    let journal_path = resolve_path(&journal_file)?;
    ensure!(
        ![&resolve_path(file)?, &journal_path].contains(&&resolve_path(&results_file)?),
        "--results must differ from the payout file and the journal"
    );

    let mut journal = Journal::open(&journal_path).with_context(describe_journal)?;
    let header =
        identity::select_payout(&wallet, from, &arguments.identity, &rows, &mut journal).await?;
    let indexes =
        match_rows(&wallet, &journal.state().entries, &rows).with_context(describe_journal)?;
    let new_rows =
        rows.iter().zip(&indexes).filter(|(_, index)| **index >= journal.state().entries.len());
    let new_payments: Vec<_> = new_rows.map(|(row, _)| row.payment.clone()).collect();
    if !new_payments.is_empty() {
        journal.stage_record(Record::Payments(new_payments));
    }
    input::check_recipients(&wallet, file, &rows).await?;
    // The balance precedes the reconciliation, so that a concurrent run's debits do not count twice.
    let account = wallet.client.get_sender_account(&sender).await?;
    let unpaid_below_height = arguments.unpaid_below_height.unwrap_or_default();
    ensure!(
        unpaid_below_height <= account.height.next(),
        "--unpaid-below-height must be at most the next height, {}",
        account.height.next()
    );
    let (wallet, rows, paid_now) = (&wallet, &rows[..], HashSet::new());
    let mut run = PayoutRun {
        wallet,
        header,
        journal,
        rows,
        indexes,
        unpaid_below_height,
        paid_now,
        has_concurrent_run: false,
    };
    let window_start_ms = run.reconcile_rows().await?;
    let unpaid_entries =
        Vec::from_iter(run.list_entries().into_iter().filter(|entry| entry.is_unpaid()));
    let totals =
        input::check_funds(wallet, &account, unpaid_entries.iter().map(|entry| &entry.payment))?;
    if arguments.dry_run {
        return Ok(describe_plan(wallet, rows.len(), unpaid_entries.len(), &totals));
    }
    run.journal.create_file(&journal_path).with_context(describe_journal)?;
    let error = run.send_rows(&sender, window_start_ms).await.err();
    let output =
        report::report_results(&run, &results_file, error.map(|error| format!("{error:#}")));
    if output.exit_status == ExitStatus::Success && !run.journal.state().is_finished {
        run.journal.stage_record(Record::Finished);
        // Without the record, the next run continues this payout, which pays nothing.
        if let Err(error) = run.journal.write_staged_records() {
            print_progress(format_args!("warning: {}: {error}", describe_journal()));
        }
    }
    Ok(output)
}

/// Returns the canonical form of `path`, whose directory must exist.
fn resolve_path(path: &Path) -> anyhow::Result<PathBuf> {
    let resolve_directory = |error| {
        let path = std::path::absolute(path)?;
        let (directory, name) = path.parent().zip(path.file_name()).ok_or(error)?;
        io::Result::Ok(directory.canonicalize()?.join(name))
    };
    path.canonicalize().or_else(resolve_directory).with_context(|| path.display().to_string())
}

fn match_rows(
    wallet: &Wallet,
    entries: &[JournalEntry],
    rows: &[PayoutRow],
) -> anyhow::Result<Vec<usize>> {
    matching::match_payments(entries, rows.iter().map(|row| &row.payment)).map_err(|payment| {
        anyhow!(
            "an earlier run sent {}, but the payout file no longer has that row; restore it, and \
             add any correction as a new row. A new payout needs a later --date or its own --journal",
            payment.format_summary(wallet)
        )
    })
}

fn describe_plan(
    wallet: &Wallet,
    row_count: usize,
    unpaid_count: usize,
    totals: &BTreeMap<CurrencyId, Amount>,
) -> Output {
    let mut text = format!("{row_count} valid row(s), {unpaid_count} to send\n");
    let mut totals_by_code = BTreeMap::new();
    for (&currency, &total) in totals {
        text += &format!("{:>24}\n", wallet.format_money(total, currency));
        totals_by_code.insert(&wallet.get_currency(currency).code, total);
    }
    let value =
        json!({"row_count": row_count, "unpaid_count": unpaid_count, "totals": totals_by_code});
    Output::new(text, &value)
}
