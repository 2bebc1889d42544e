//! `basalt payout`: pays every row of a CSV file at most once, across crashes, reruns and machines.
//!
//! A payout is a sender and a name ([`identity`]). Its payment [`ids`] carry that name, so the
//! locks of its [`rounds`] prove what it has paid, and the [`journal`] saves proving that
//! again. A [`run`] locks one round of ids for its file, and the ledger executes each id once.

mod history;
mod identity;
mod ids;
mod input;
mod journal;
mod legacy;
mod matching;
mod report;
mod rounds;
mod run;

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::Args;

use self::{
    ids::PayoutIds,
    journal::{Journal, JournalError},
    matching::RowMatcher,
    run::{PayoutRun, RunOptions},
};
use crate::{
    output::{Output, print_progress},
    wallet::{NetworkArguments, Wallet},
};

/// The shortest id window, in block intervals, in which a lock and then its rows can execute. The
/// second half of such a window is reserved for late chunks.
pub const MIN_PAYOUT_WINDOW_BLOCKS: u64 = 6;
const JOURNAL_EXTENSION: &str = "payout-journal";

#[derive(Debug, Args)]
pub struct PayoutArguments {
    /// A CSV file with the columns to and amount, and optionally currency, reference and id
    file: PathBuf,
    /// The sender's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: String,
    /// The payout's name, such as salaries-2027-01. Runs with one name pay each row once, and
    /// another name pays again. Omit it only to finish a payout of a release before 0.3.0
    #[arg(long, value_name = "NAME", value_parser = ids::parse_payout_id)]
    payout_id: Option<String>,
    #[command(flatten)]
    options: RunOptions,
    #[command(flatten)]
    format: input::FormatArguments,
    /// The sender's key file [default: derived on a test network]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The record of what was paid [default: FILE with the extension payout-journal]
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// Where to write the result of each row [default: FILE with the extension results.csv]
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Show the rows as read, the skipped lines and the totals, without sending anything or writing a journal
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn run_payout(arguments: PayoutArguments) -> anyhow::Result<Output> {
    let PayoutArguments { file, journal, results, payout_id, .. } = &arguments;
    let journal_file = journal.clone().unwrap_or_else(|| file.with_extension(JOURNAL_EXTENSION));
    let results_file = results.clone().unwrap_or_else(|| file.with_extension("results.csv"));
    let describe_journal = || format!("cannot use the journal {}", journal_file.display());
    let journal_path = resolve_path(&journal_file)?;
    ensure!(
        ![&resolve_path(file)?, &journal_path].contains(&&resolve_path(&results_file)?),
        "--results must differ from the payout file and the journal"
    );
    basalt_files::check_output_file(&results_file, &report::IDENTIFYING_COLUMNS)?;

    let opened_journal = Journal::open(&journal_path);
    if !arguments.dry_run && !matches!(opened_journal, Err(JournalError::Locked)) {
        // This run may show that the previous results are untrue, and then end without new ones.
        basalt_files::remove_synced(&results_file).context("cannot remove the previous results")?;
    }
    let (journal, records) = opened_journal.with_context(describe_journal)?;
    let wallet = Wallet::open(&arguments.network)?;
    let from = wallet.parse_account_argument("--from", &arguments.from)?;
    let sender = wallet.load_sender(from, arguments.key.as_deref())?;
    let selection = identity::select_payout(&wallet, from, payout_id.as_deref(), records).await;
    let state = selection.with_context(describe_journal)?;
    // Earlier releases ignored the id column.
    let read_file = || input::read_file(&wallet, file, from, &arguments.format, !state.is_legacy());
    let content = wallet.parse_with_current_currencies(read_file).await?;
    input::check_recipients(&wallet, file, &content.rows).await?;
    // The balance precedes the reconciliation, so that a concurrent run's debits do not count twice.
    let account = wallet.client.get_sender_account(&sender).await?;
    wallet.client.track_branch();
    let window_ms = wallet.spec().parameters().get_payment_id_window_ms();
    let bounds = history::find_history_bounds(&wallet, &state).await?;
    let is_recorded = state.is_latest_record || state.saved_count > 0;
    let mut run = PayoutRun {
        options: arguments.options,
        bounds,
        wallet: &wallet,
        sender: &sender,
        journal,
        matcher: RowMatcher::new(PayoutIds::new(from, &state.payout_id, window_ms), &content.rows),
        state,
        outcomes: Vec::new(),
        batch_rows: Vec::new(),
        start_height: account.height,
        compared_height: Default::default(),
        locked_round: None,
        has_sent_rows: false,
        new_credits: Default::default(),
        has_concurrent_run: false,
    };
    run.match_rows()?;
    let step = run.reconcile_rows().await;
    // A refused run has checked the statement too, which may be pruned before the next one.
    if is_recorded
        && !arguments.dry_run
        && (step.is_ok() || wallet.client.check_branch().await.is_ok())
    {
        run.save_state().with_context(describe_journal)?;
    }
    let step = step?;
    let totals = input::check_funds(&wallet, &account, run.iter_unsent_rows())?;
    if arguments.dry_run {
        return Ok(report::report_plan(&run, &content.skipped_lines, &totals));
    }
    content.skipped_lines.iter().for_each(|line| print_progress(format_args!("{line}")));
    run.journal.create_file(&journal_path).with_context(describe_journal)?;
    let error = run.send_rows(step).await?;
    if error.is_some() {
        run.discard_replaced_outcomes().await;
    }
    Ok(report::report_results(&run, &results_file, error.map(|error| format!("{error:#}"))))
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
