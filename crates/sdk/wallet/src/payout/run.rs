//! One run of a payout. For each id window, it establishes what is paid and sends the rest.

use std::{collections::HashSet, io};

use anyhow::{anyhow, bail};
use basalt_api::TransactionState;
use basalt_client::{Attempt, BatchEntry, BatchJournal, Receipt, Sender};
use basalt_types::{Height, PaymentId};

use super::{
    history::{self, Debit},
    identity::get_block_date,
    ids::assign_ids,
    input::PayoutRow,
    journal::{Header, JournalEntry, PaymentState, Record},
    journal_file::Journal,
};
use crate::{output::print_progress, wallet::Wallet};

pub struct PayoutRun<'a> {
    pub wallet: &'a Wallet,
    pub header: Header,
    pub journal: Journal,
    pub rows: &'a [PayoutRow],
    /// The journal index of each row.
    pub indexes: Vec<usize>,
    /// The user's statement that no row was paid below this height.
    pub unpaid_below_height: Height,
    /// The journal indexes of the entries that this run's own transactions paid.
    pub paid_now: HashSet<usize>,
}

impl PayoutRun<'_> {
    /// Returns the journal entry of each row.
    pub fn list_entries(&self) -> Vec<&JournalEntry> {
        self.indexes.iter().map(|&index| &self.journal.state().entries[index]).collect()
    }

    /// Stages every payment of the rows that precedes the current id window, and returns the
    /// window's start. Only the ids of that window can still pay a row.
    pub async fn reconcile_rows(&mut self) -> anyhow::Result<u64> {
        let client = &self.wallet.client;
        client.get_head_height().await?;
        // The reads below are at or above this block, after which no earlier id can execute.
        let window_start_ms = self.get_window_start();
        let height = client.get_verified_height();
        self.settle_attempts(window_start_ms).await?;
        self.adopt_debits(height).await?;
        let entries = self.list_entries();
        // The statement is not compared with rows whose attempt is still open.
        if entries.iter().all(|entry| entry.get_state() != PaymentState::Unknown)
            && entries.iter().any(|entry| entry.is_unpaid())
        {
            self.journal.stage_record(Record::Checked(height));
        }
        Ok(window_start_ms)
    }

    /// Sends the rows that are not credited, starting in the window that was reconciled last.
    pub async fn send_rows(
        &mut self,
        sender: &Sender,
        mut window_start_ms: u64,
    ) -> anyhow::Result<()> {
        let start_height = self.wallet.client.get_verified_height();
        let is_declined = |entry: &JournalEntry| entry.get_state() == PaymentState::Declined;
        let is_due = |entry: &JournalEntry| match entry.get_state() {
            PaymentState::Credited => false,
            PaymentState::Declined => {
                entry.status.and_then(|status| status.debit_height) <= Some(start_height)
            }
            PaymentState::NotSent | PaymentState::Unknown => true,
        };
        let mut declined_ids = HashSet::<PaymentId>::new();
        loop {
            let entries = self.list_entries();
            let declined_entries = entries.iter().filter(|entry| is_declined(entry));
            declined_ids.extend(declined_entries.filter_map(|entry| entry.get_payment_id()));
            let mut batch = Vec::new();
            for (entry, &index) in entries.iter().zip(&self.indexes) {
                let attempt = entry
                    .get_open_attempt(sender.account())
                    .filter(|_| is_in_window(entry, window_start_ms));
                batch.extend(attempt.map(|attempt| (index, BatchEntry::Attempted(attempt))));
            }
            for (row_index, id) in
                assign_ids(&entries, &declined_ids, self.header.repeat_salt, window_start_ms)
            {
                if is_due(entries[row_index]) {
                    let operation = entries[row_index].payment.to_operation();
                    batch.push((self.indexes[row_index], BatchEntry::Payment(id, operation)));
                }
            }
            if batch.is_empty() {
                return Ok(());
            }
            self.send_batch(sender, batch).await?;
            // A decline from before this run only shows that its id is used.
            let has_new_window = self.get_window_start() != window_start_ms;
            if !self
                .list_entries()
                .iter()
                .any(|entry| is_due(entry) && (has_new_window || is_declined(entry)))
            {
                return Ok(());
            }
            window_start_ms = self.reconcile_rows().await?;
        }
    }

    fn get_window_start(&self) -> u64 {
        let window_ms = self.wallet.spec().parameters().get_payment_id_window_ms();
        let chain_time_ms = self.wallet.client.get_verified_timestamp_ms();
        super::ids::compute_window_start_ms(self.header.sender, chain_time_ms, window_ms)
    }

    /// Stages the outcomes of the journal's open attempts with a nonce or an earlier window's id.
    async fn settle_attempts(&mut self, window_start_ms: u64) -> anyhow::Result<()> {
        let (indexes, attempts): (Vec<_>, Vec<_>) =
            (self.journal.state().entries.iter().enumerate())
                .filter(|(_, entry)| !is_in_window(entry, window_start_ms))
                .filter_map(|(index, entry)| {
                    Some((index, entry.get_open_attempt(self.header.sender)?))
                })
                .unzip();
        if !attempts.is_empty() {
            print_progress(format_args!(
                "Waiting for the outcomes of {} earlier attempts",
                attempts.len()
            ));
            let receipts = self.wallet.client.wait_for_outcomes(&attempts).await?;
            self.journal.stage_record(Record::from_receipts(indexes.into_iter().zip(&receipts)));
        }
        Ok(())
    }

    /// Stages the payments of unpaid rows that the sender's statement has through `height`.
    async fn adopt_debits(&mut self, height: Height) -> anyhow::Result<()> {
        let (wallet, header, entries) = (self.wallet, &self.header, self.list_entries());
        let row_indexes =
            Vec::from_iter((0..entries.len()).filter(|&index| entries[index].is_unpaid()));
        let Some(checked_height) =
            row_indexes.iter().map(|&index| entries[index].checked_height).min()
        else {
            return Ok(());
        };
        let start_height = checked_height.map(Height::next).or(header.start_height);
        let from_height = start_height.unwrap_or(Height(1)).max(self.unpaid_below_height);
        if from_height > height {
            return Ok(());
        }
        let today = get_block_date(wallet, height).await?;
        let payments = Vec::from_iter(row_indexes.iter().map(|&index| &entries[index].payment));
        let listing = history::list_foreign_debits(
            wallet,
            header,
            from_height,
            &self.journal.state().entries,
            &payments,
        );
        let debits = listing.await.map_err(|error| {
            let remedy = match checked_height {
                None if header.date == Some(today) => format!("If no row was paid before today, pass --date {today}"),
                _ => format!("If no other run has paid the remaining rows, pass --unpaid-below-height {height}"),
            };
            anyhow!(
                "the ledger cannot show that these rows are unpaid, so nothing was sent. {remedy}; \
                 otherwise name only archives or nodes that you trust with --node. The statement \
                 from height {from_height} is unavailable: {error:#}"
            )
        })?;
        let describe_pair = |relation, (index, debit_index): (usize, usize)| {
            let (line, Debit { payment, entry }) =
                (self.rows[row_indexes[index]].line, &debits[debit_index]);
            format!(
                "line {line} {relation} transfer {} of {}",
                entry.id,
                payment.format_summary(wallet)
            )
        };
        let pairs = history::match_debits(&payments, &Vec::from_iter(debits.iter().map(|debit| &debit.payment)))
            .map_err(|pair| anyhow!(
                "{}; nothing was sent. To continue that payout, use the original file. To pay these \
                 rows too, pass a later --date than that transfer's, or --allow-repeat",
                describe_pair("is a likely repeat of", pair)
            ))?;
        if start_height.is_none()
            && let Some(&oldest) = pairs.iter().min_by_key(|(_, index)| debits[*index].entry.height)
        {
            let date = get_block_date(wallet, debits[oldest.1].entry.height).await?;
            if header.date.is_none_or(|own_date| date < own_date) {
                bail!(
                    "{} on {date}; nothing was sent. To continue that payout, pass --date {date}. To \
                     start a new one, pass --date {today}",
                    describe_pair("equals", oldest)
                );
            }
        }
        if !pairs.is_empty() {
            let paid_debits = Vec::from_iter(pairs.iter().map(|&(_, index)| &debits[index]));
            let receipts = history::prove_debits(wallet, header.sender, &paid_debits).await?;
            let indexes = pairs.iter().map(|&(index, _)| self.indexes[row_indexes[index]]);
            self.journal.stage_record(Record::from_receipts(indexes.zip(&receipts)));
        }
        Ok(())
    }

    /// Executes `batch`, whose entries have their journal indexes.
    async fn send_batch(
        &mut self,
        sender: &Sender,
        batch: Vec<(usize, BatchEntry)>,
    ) -> anyhow::Result<()> {
        let (journal_indexes, entries): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let client = &self.wallet.client;
        let mut recorder =
            BatchRecorder { run: self, journal_indexes: &journal_indexes, executed_count: 0 };
        let receipts = client.execute_batch(sender, &entries, &mut recorder).await?;
        let is_conflict = |receipt: &Receipt| receipt.status.state == TransactionState::Refused;
        let Some(index) = receipts.iter().position(is_conflict) else { return Ok(()) };
        let payment = &self.journal.state().entries[journal_indexes[index]].payment;
        bail!(
            "the row of {} is a likely repeat of transfer {}, which a concurrent run sent with another reference",
            payment.format_summary(self.wallet),
            receipts[index].id
        )
    }
}

fn is_in_window(entry: &JournalEntry, window_start_ms: u64) -> bool {
    entry.get_payment_id().is_some_and(|id| id.get_created_ms() == window_start_ms)
}

struct BatchRecorder<'a, 'b> {
    run: &'a mut PayoutRun<'b>,
    /// The journal index of each batch entry.
    journal_indexes: &'a [usize],
    executed_count: usize,
}

impl BatchJournal for BatchRecorder<'_, '_> {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        let attempts =
            attempts.iter().map(|(index, attempt)| (self.journal_indexes[*index], attempt.into()));
        self.run.journal.stage_record(Record::Attempts(attempts.collect()));
        self.run.journal.write_staged_records()
    }

    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
        let receipts =
            receipts.iter().map(|(index, receipt)| (self.journal_indexes[*index], receipt));
        for (index, receipt) in receipts.clone() {
            self.executed_count += usize::from(receipt.status.state.is_executed());
            if receipt.status.state == TransactionState::Credited && !receipt.is_repeat {
                self.run.paid_now.insert(index);
            }
        }
        self.run.journal.stage_record(Record::from_receipts(receipts));
        self.run.journal.write_staged_records()?;
        let row_count = self.journal_indexes.len();
        print_progress(format_args!("{} of {row_count} rows are final", self.executed_count));
        Ok(())
    }
}
