//! `basalt payout`: pays every row of a CSV file at most once, across crashes and reruns.

mod input;
mod journal;
mod matching;
mod nonces;
mod repeats;
mod report;

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use basalt_api::AccountResponse;
use basalt_client::{
    Attempt, BatchEntry, BatchJournal, ClientError, Deduplication, Receipt, Sender,
};
use basalt_types::{AccountId, Amount, CurrencyId, Height, Nonce};
use clap::Args;
use serde_json::json;

use self::{
    input::PayoutRow,
    journal::{Header, JOURNAL_VERSION, Journal, JournalEntry, JournalState, PaymentState, Record},
    repeats::Registry,
    report::RowResult,
};
use crate::{
    output::{Output, print_progress},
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
    /// Pay rows even if they equal earlier payments that this journal lacks
    #[arg(long)]
    allow_repeat: bool,
    /// State that no row was paid below this height, so that only later history is checked
    #[arg(long, value_name = "HEIGHT", conflicts_with = "allow_repeat")]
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

    let journal = Journal::open(&journal_path).with_context(describe_journal)?;
    let empty_state = JournalState::default();
    let JournalState { header, entries, .. } =
        journal.as_ref().map_or(&empty_state, Journal::state);
    let is_new_journal = header.is_none();
    let header = match header {
        Some(header) => {
            check_header(&wallet, from, header).await.with_context(describe_journal)?;
            *header
        }
        None => build_header(&wallet, from).await?,
    };
    let indexes = match_rows(&wallet, entries, &rows).with_context(describe_journal)?;
    let select_rows = |is_selected: fn(Option<&JournalEntry>) -> bool| -> Vec<&PayoutRow> {
        let pairs = rows.iter().zip(&indexes);
        pairs.filter(|(_, index)| is_selected(entries.get(**index))).map(|(row, _)| row).collect()
    };
    let new_rows = select_rows(|entry| entry.is_none());
    let unpaid_rows = select_rows(|entry| entry.is_none_or(JournalEntry::is_unpaid));
    input::check_recipients(&wallet, file, &rows).await?;
    let account = wallet.client.get_sender_account(&sender).await?;
    ensure!(
        arguments.unpaid_below_height <= Some(account.height.next()),
        "--unpaid-below-height must be at most the next height, {}",
        account.height.next()
    );
    let totals = input::check_funds(&wallet, &account, unpaid_rows.iter().map(|row| &row.payment))?;

    // The locks order these checks and the following append among payouts of copies of one file.
    let directory_path = journal_path.parent().context("the journal has no parent directory")?;
    let directory = File::open(directory_path).with_context(describe_journal)?;
    directory.lock().with_context(describe_journal)?;
    let registry = Registry::open(&journal_path, header)?;
    if !arguments.allow_repeat && !new_rows.is_empty() {
        repeats::check_other_journals(&wallet, from, directory_path, &journal_path, &new_rows)?;
        registry.check_rows(&wallet, entries, &new_rows).await?;
    }
    let uncredited_rows =
        select_rows(|entry| entry.is_none_or(|entry| entry.get_state() != PaymentState::Credited));
    if !arguments.allow_repeat && !uncredited_rows.is_empty() && account.next_nonce > Nonce(0) {
        // The run that journaled a row has checked it through the height of the header.
        let unchecked_from = if new_rows.is_empty() { header.height.next() } else { Height(1) };
        let from_height = unchecked_from.max(arguments.unpaid_below_height.unwrap_or_default());
        repeats::check_statement(&wallet, from, from_height, entries, &uncredited_rows).await?;
    }
    if arguments.dry_run {
        return Ok(describe_plan(&wallet, rows.len(), unpaid_rows.len(), &totals));
    }
    let mut journal = journal
        .map_or_else(|| Journal::create(&journal_path), Ok)
        .with_context(describe_journal)?;
    let payments: Vec<_> = new_rows.iter().map(|row| row.payment.clone()).collect();
    let records = [
        is_new_journal.then_some(Record::Header(header)),
        (!payments.is_empty()).then_some(Record::Payments(payments)),
    ];
    for record in records.into_iter().flatten() {
        journal.append_record(record).with_context(describe_journal)?;
    }
    directory.sync_all().with_context(describe_journal)?;
    registry.write_record(&journal.state().entries)?;
    drop(directory);

    let checked_account = (!arguments.allow_repeat).then_some(account);
    let error =
        send_payments(&wallet, &sender, checked_account, &mut journal, &indexes).await.err();
    let entries = indexes.iter().map(|&index| &journal.state().entries[index]);
    let results: Vec<_> = rows
        .iter()
        .zip(entries)
        .map(|(row, entry)| RowResult::new(&wallet, from, row, entry))
        .collect();
    Ok(report::report_results(&results, &results_file, error.map(|error| error.to_string())))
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
             add any correction as a new row",
            payment.format_summary(wallet)
        )
    })
}

async fn build_header(wallet: &Wallet, sender: AccountId) -> anyhow::Result<Header> {
    let (chain_id, height) = (*wallet.spec().chain_id(), wallet.client.get_head_height().await?);
    let block_hash = wallet.client.get_block(height).await?.header.compute_hash();
    Ok(Header { version: JOURNAL_VERSION, chain_id, sender, height, block_hash })
}

async fn check_header(wallet: &Wallet, sender: AccountId, header: &Header) -> anyhow::Result<()> {
    let chain_id = wallet.spec().chain_id();
    ensure!(
        header.chain_id == *chain_id,
        "its chain id is {}, expected {chain_id}",
        header.chain_id
    );
    ensure!(header.sender == sender, "its sender is {}, expected {sender}", header.sender);
    ensure!(
        !is_recreated_network(wallet, header).await?,
        "it belongs to an earlier test network with the same genesis"
    );
    Ok(())
}

/// Returns whether `header` comes from another test network that was created from the same seed.
async fn is_recreated_network(wallet: &Wallet, header: &Header) -> anyhow::Result<bool> {
    Ok(wallet.is_test_network()
        && (wallet.client.get_head_height().await? < header.height
            || (wallet.client.get_block(header.height).await)
                .is_ok_and(|block| block.header.compute_hash() != header.block_hash)))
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

/// Executes the journal entries at `indexes` that are not credited. With `checked_account`, through
/// whose height no other run has paid them, concurrent runs pay each entry once.
async fn send_payments(
    wallet: &Wallet,
    sender: &Sender,
    checked_account: Option<AccountResponse>,
    journal: &mut Journal,
    indexes: &[usize],
) -> Result<(), ClientError> {
    let build_entry = |&index: &usize| {
        let entry = &journal.state().entries[index];
        match (entry.get_state(), entry.get_attempt(sender.account())) {
            (PaymentState::Credited, _) => None,
            (PaymentState::Unknown, Some(attempt)) => Some((index, BatchEntry::Attempted(attempt))),
            _ => Some((index, BatchEntry::New(entry.payment.to_operation()))),
        }
    };
    let (journal_indexes, entries): (Vec<_>, Vec<_>) =
        indexes.iter().filter_map(build_entry).unzip();
    let deduplication = checked_account.map(|account| Deduplication {
        account,
        residues: nonces::select_residues(wallet.spec(), journal.state(), &journal_indexes),
    });
    let mut recorder = BatchRecorder { journal, journal_indexes, executed_count: 0 };
    wallet.client.execute_batch(sender, &entries, deduplication, &mut recorder).await.map(drop)
}

struct BatchRecorder<'a> {
    journal: &'a mut Journal,
    /// The journal index of each batch entry.
    journal_indexes: Vec<usize>,
    executed_count: usize,
}

impl BatchJournal for BatchRecorder<'_> {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        let attempts =
            attempts.iter().map(|(index, attempt)| (self.journal_indexes[*index], attempt.into()));
        self.journal.append_record(Record::Attempts(attempts.collect()))
    }

    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
        let outcomes: Vec<_> = receipts
            .iter()
            .map(|(index, receipt)| (self.journal_indexes[*index], receipt.status))
            .collect();
        self.executed_count +=
            outcomes.iter().filter(|(_, status)| status.state.is_executed()).count();
        self.journal.append_record(Record::Outcomes(outcomes))?;
        let row_count = self.journal_indexes.len();
        print_progress(format_args!("{} of {row_count} rows are final", self.executed_count));
        Ok(())
    }
}
