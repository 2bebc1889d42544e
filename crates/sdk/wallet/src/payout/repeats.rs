//! Detection of rows that were sent without a record in the payout's own journal.
//!
//! The sender's statement covers all machines. The local sources also cover payouts that are not
//! finalized yet, and the heights that `--unpaid-below-height` skips: the registry has one user's
//! payouts from any directory, and the journals beside the file have those of all users.

use std::{
    collections::{HashMap, HashSet},
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail};
use basalt_api::Direction;
use basalt_types::{AccountId, Height};
use serde::{Deserialize, Serialize};

use super::{
    JOURNAL_EXTENSION,
    input::{Payment, PayoutRow},
    is_recreated_network,
    journal::{Header, JournalEntry, JournalState},
};
use crate::{statement::StatementPages, wallet::Wallet};

/// Older registry records are deleted, which bounds the time of a check.
const REGISTRY_RETENTION: Duration = Duration::from_hours(90 * 24);

/// The payments of one journal.
#[derive(Serialize, Deserialize)]
struct RegistryRecord {
    journal_path: String,
    header: Header,
    payments: Vec<Payment>,
}

/// The user's records of one sender's payouts, locked against other processes.
pub struct Registry {
    directory: PathBuf,
    record_path: PathBuf,
    journal_path: String,
    header: Header,
    _lock: File,
}

impl Registry {
    /// Locks the registry for the journal at `journal_path`, which has `header`.
    pub fn open(journal_path: &Path, header: Header) -> anyhow::Result<Self> {
        let state_directory = (env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .filter(|path| path.is_absolute())
            .or_else(|| Some(env::home_dir()?.join(".local/state")))
            .context("the payout registry needs XDG_STATE_HOME or HOME")?;
        let directory =
            state_directory.join(format!("basalt/payouts/{}/{}", header.chain_id, header.sender));
        basalt_files::create_directory(&directory).context(
            "cannot create the payout registry; set XDG_STATE_HOME to a writable directory",
        )?;
        let lock = File::open(&directory)
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| format!("cannot lock {}", directory.display()))?;
        let journal_path = journal_path.display().to_string();
        // The header distinguishes a journal from a deleted one at the same path.
        let name = blake3::hash(&serde_json::to_vec(&(&journal_path, header))?);
        let record_path = directory.join(format!("{name}.json"));
        Ok(Self { directory, record_path, journal_path, header, _lock: lock })
    }

    /// Fails if a record has one of `new_rows`. A journal without `entries` owns no record yet.
    pub async fn check_rows(
        &self,
        wallet: &Wallet,
        entries: &[JournalEntry],
        new_rows: &[&PayoutRow],
    ) -> anyhow::Result<()> {
        let lines = index_lines(new_rows);
        for path in list_files(&self.directory, "json")? {
            if path == self.record_path && !entries.is_empty() {
                continue;
            }
            if path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > REGISTRY_RETENTION) {
                fs::remove_file(&path)?;
                continue;
            }
            let record: RegistryRecord =
                basalt_files::read_json(&path).with_context(|| describe_failure(&path))?;
            if let Some(&line) = record.payments.iter().find_map(|payment| lines.get(payment))
                && !is_recreated_network(wallet, &record.header).await?
            {
                bail!(describe_repeat(line, record.journal_path.as_ref()));
            }
        }
        Ok(())
    }

    /// Durably records the payments of the journal's `entries`, and releases the lock.
    pub fn write_record(self, entries: &[JournalEntry]) -> anyhow::Result<()> {
        let payments = entries.iter().map(|entry| entry.payment.clone()).collect();
        let record =
            RegistryRecord { journal_path: self.journal_path, header: self.header, payments };
        Ok(basalt_files::write_atomically(&self.record_path, &serde_json::to_vec(&record)?)?)
    }
}

/// Fails if another journal in `directory` has one of `new_rows`, as after "Save as" or a rename.
pub fn check_other_journals(
    wallet: &Wallet,
    sender: AccountId,
    directory: &Path,
    own_path: &Path,
    new_rows: &[&PayoutRow],
) -> anyhow::Result<()> {
    let lines = index_lines(new_rows);
    for path in list_files(directory, JOURNAL_EXTENSION)? {
        if path == own_path {
            continue;
        }
        let bytes = fs::read(&path).with_context(|| describe_failure(&path))?;
        let other = JournalState::parse(&bytes).with_context(|| describe_failure(&path))?;
        let owner = other.header.map(|header| (header.chain_id, header.sender));
        if owner == Some((*wallet.spec().chain_id(), sender))
            && let Some(&line) = other.entries.iter().find_map(|entry| lines.get(&entry.payment))
        {
            bail!(describe_repeat(line, &path));
        }
    }
    Ok(())
}

/// Fails if the statement of `sender` from `from_height` is unavailable, or has a debit that equals
/// one of `rows` and is not an attempt of the journal's `entries`.
pub async fn check_statement(
    wallet: &Wallet,
    sender: AccountId,
    from_height: Height,
    entries: &[JournalEntry],
    rows: &[&PayoutRow],
) -> anyhow::Result<()> {
    let lines = index_lines(rows);
    let attempts = entries.iter().filter_map(|entry| entry.get_attempt(sender));
    let own_ids: HashSet<_> =
        attempts.map(|attempt| attempt.transaction.compute_id(wallet.spec().chain_id())).collect();
    let describe_failure = || {
        format!(
            "the ledger cannot show that these rows are unpaid, so nothing was sent. Name an \
             archive with --node, or pass --unpaid-below-height with a retained height below \
             which they were certainly not paid; `basalt statement {sender} --last 1` prints the \
             retained heights. The statement from height {from_height} is unavailable"
        )
    };
    let mut pages = StatementPages::new(wallet, sender, Some(from_height));
    while let Some(page) = pages.fetch_page(usize::MAX).await.with_context(describe_failure)? {
        let debits = page.entries.iter().filter(|entry| entry.direction == Direction::Debit);
        for debit in debits.filter(|debit| !own_ids.contains(&debit.id)) {
            let payment = Payment {
                to: debit.counterparty,
                currency: wallet.parse_currency(&debit.currency)?,
                amount: debit.amount,
                reference: debit.reference.parse()?,
            };
            if let Some(line) = lines.get(&payment) {
                bail!(
                    "line {line} equals transfer {} at height {}, which the journal lacks; nothing \
                     was sent. To continue an earlier payout, pass its journal as --journal. To \
                     pay the same rows again, pass --allow-repeat",
                    debit.id,
                    debit.height
                );
            }
        }
    }
    Ok(())
}

fn index_lines<'a>(rows: &[&'a PayoutRow]) -> HashMap<&'a Payment, u64> {
    rows.iter().map(|row| (&row.payment, row.line)).collect()
}

fn list_files(directory: &Path, extension: &str) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths: Vec<PathBuf> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .with_context(|| describe_failure(directory))?;
    paths.retain(|path| path.extension().is_some_and(|name| name == extension));
    Ok(paths)
}

fn describe_failure(path: &Path) -> String {
    format!("cannot check {} for equal rows; --allow-repeat skips this", path.display())
}

fn describe_repeat(line: u64, journal_path: &Path) -> String {
    format!(
        "line {line} equals a payment in {}; nothing was sent. To continue that payout, pass it as \
         --journal. To pay the same rows again, pass --allow-repeat",
        journal_path.display()
    )
}
