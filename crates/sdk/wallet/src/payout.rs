//! `basalt payout`: the command line of [`basalt_payout`].

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use basalt_client::ClientError;
use basalt_files::Encoding;
use basalt_payout::{
    FileFormat, Journal, JournalError, Payout, PayoutError, PayoutName, PayoutOptions, RowState,
};
use clap::Args;

use crate::{
    output::{Output, print_progress},
    payout_report::{IDENTIFYING_COLUMNS, PayoutReport, describe_skipped_line},
    wallet::{NetworkArguments, Wallet},
};

const JOURNAL_EXTENSION: &str = "payout-journal";

#[derive(Debug, Args)]
pub struct PayoutArguments {
    /// A CSV file with the columns to and amount, and optionally currency, reference and id
    file: PathBuf,
    /// The sender's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: String,
    /// The payout's name, such as salaries-2027-01. Runs with one name pay each row once, and
    /// another name pays again [required]
    // A missing name is no usage error, because its advice depends on the journal.
    #[arg(long, value_name = "NAME")]
    payout_id: Option<PayoutName>,
    /// State that no release before 0.3.0 has paid an unpaid row, although it paid an equal amount
    /// to that recipient or its history is pruned. An equal reference is still refused
    #[arg(long)]
    new_payments: bool,
    /// State that this is the file that the payout has paid, although references have changed
    #[arg(long)]
    accept_changed_references: bool,
    #[command(flatten)]
    format: FormatArguments,
    /// The sender's key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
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

#[derive(Debug, Args)]
struct FormatArguments {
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

impl FormatArguments {
    fn to_format(&self, wallet: &Wallet) -> FileFormat {
        FileFormat {
            currency: self.currency.clone(),
            encoding: self.encoding,
            ignored_columns: self.ignored_columns.clone(),
            ignored_titles: self.ignored_titles.clone(),
            allow_hex_text: self.allow_hex_text,
            allow_account_numbers: wallet.is_test_network(),
        }
    }
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("expected an encoding such as windows-1252")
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
    basalt_files::check_output_file(&results_file, &IDENTIFYING_COLUMNS)?;

    let opened_journal = Journal::open(&journal_path);
    if !arguments.dry_run && !matches!(opened_journal, Err(JournalError::Locked)) {
        // This run may show that the previous results are untrue, and then end without new ones.
        basalt_files::remove_synced(&results_file).context("cannot remove the previous results")?;
    }
    let journal = opened_journal.with_context(describe_journal)?;
    let name = require_name(payout_id.as_ref(), &journal)?;
    let convert_error = |error| match error {
        PayoutError::Client(error) => error.into(),
        PayoutError::Journal(error) => anyhow::Error::from(error).context(describe_journal()),
        error => error.into(),
    };
    let wallet = Wallet::open(&arguments.network)?;
    let from = wallet.parse_account_argument("--from", &arguments.from)?;
    let format = arguments.format.to_format(&wallet);
    let read_file = || Ok(basalt_payout::read_file(wallet.spec(), file, &format)?);
    let content = wallet.parse_with_current_currencies(read_file).await?;
    let options = PayoutOptions {
        new_payments: arguments.new_payments,
        accept_changed_references: arguments.accept_changed_references,
        progress: Some(Box::new(|text| print_progress(format_args!("{text}")))),
    };
    let mut payout = Payout::new(&wallet.client, from, name, &content.rows, options)?;
    payout.load_journal(journal).await.map_err(|error| match error {
        PayoutError::Client(_) => {
            convert_error(error).context("keep the journal and run the command again")
        }
        error => anyhow::Error::from(error).context(describe_journal()),
    })?;
    payout.check_recipients().await.map_err(convert_error)?;
    let totals = payout.check_funds().await;
    if !arguments.dry_run {
        payout.save_progress().map_err(convert_error)?;
    }
    let totals = totals.map_err(convert_error)?;
    // A paid payout needs no key, and reports its rows also after a freeze or a key change.
    let sender = match payout.is_paid() {
        true => None,
        false => Some(wallet.load_sender(from, &arguments.keys).await?),
    };
    if arguments.dry_run {
        if let Some(sender) = &sender {
            payout.check_sending(sender).await.map_err(convert_error)?;
        }
        return Ok(PayoutReport::new(&wallet, name, &payout)
            .describe_plan(&content.skipped_lines, &totals));
    }
    for line in &content.skipped_lines {
        print_progress(format_args!("{}", describe_skipped_line(line)));
    }
    let result = match &sender {
        Some(sender) => payout.pay_rows(sender).await,
        None => Ok(()),
    };
    // After a freeze, the results are the list of the rows that were paid before it.
    let has_results = matches!(&result, Err(PayoutError::Client(ClientError::Rejected(_))))
        && payout.iter_results().any(|row| row.state == RowState::Credited);
    let error = match result.map_err(convert_error) {
        Err(error) if !payout.is_interrupted() && !has_results => return Err(error),
        result => result.err().map(|error| format!("{error:#}")),
    };
    Ok(PayoutReport::new(&wallet, name, &payout).write_results(&results_file, error))
}

fn require_name<'a>(
    name: Option<&'a PayoutName>,
    journal: &Journal,
) -> anyhow::Result<&'a PayoutName> {
    match (name, journal.get_latest_name()) {
        (Some(name), _) => Ok(name),
        (None, Some(name)) => bail!(
            "--payout-id is required; nothing was sent. The journal's latest payout is {name:?}. \
             Pass that name to continue it, or a new name for a new payout"
        ),
        (None, None) => bail!(
            "--payout-id is required; nothing was sent. Choose a name, such as salaries-2027-01, \
             and use it in every rerun. If a release before 0.3.0 has run this file, first remove \
             the rows that it paid"
        ),
    }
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
