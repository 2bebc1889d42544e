//! One run of a payout. For each id window, it establishes what is paid and sends the rest.

use std::{
    collections::{HashMap, HashSet},
    io,
};

use anyhow::{anyhow, bail};
use basalt_api::TransactionState;
use basalt_client::{Attempt, BatchEntry, BatchJournal, PaymentStatus, Receipt, Sender};
use basalt_types::{Height, Operation, PaymentId};

use super::{
    history::{self, Debit},
    identity::get_block_date,
    ids::{IdUse, assign_ids},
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
    /// The journal indexes of the entries that this run sent, and that were debited since its start.
    pub paid_now: HashSet<usize>,
    /// Whether another run paid one of those. Two runs can sign a row with equal bytes, so none of
    /// the others is then certain to be this run's.
    pub has_concurrent_run: bool,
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
        let is_due = |entry: &JournalEntry| match entry.get_state() {
            PaymentState::Credited => false,
            PaymentState::Declined => {
                entry.status.and_then(|status| status.debit_height) <= Some(start_height)
            }
            PaymentState::NotSent | PaymentState::Unknown => true,
        };
        let mut uses = HashMap::new();
        loop {
            let mut batch = self.build_batch(&mut uses, window_start_ms)?;
            batch.retain(|(index, _)| is_due(&self.journal.state().entries[*index]));
            if batch.is_empty() {
                return Ok(());
            }
            let receipts = self.send_batch(sender, batch, start_height).await?;
            let has_new_window = self.get_window_start() != window_start_ms;
            let is_expired = |receipt: &Receipt| receipt.status.state == TransactionState::Expired;
            if !self.list_entries().into_iter().any(is_due)
                || (!has_new_window && receipts.iter().all(is_expired))
            {
                return Ok(());
            }
            let conflicts = self.look_up_conflicts(&receipts).await?;
            if has_new_window || !conflicts.is_empty() {
                window_start_ms = self.reconcile_rows().await?;
            }
            uses.extend(conflicts);
        }
    }

    /// Returns the window's open attempts, or else the rows that may be sent next, each with its
    /// journal index. Adds the ids of the rows' outcomes to `uses`.
    fn build_batch(
        &self,
        uses: &mut HashMap<PaymentId, IdUse>,
        window_start_ms: u64,
    ) -> anyhow::Result<Vec<(usize, BatchEntry)>> {
        let (entries, mut batch) = (self.list_entries(), Vec::new());
        for (entry, &index) in entries.iter().zip(&self.indexes) {
            let id = entry.get_payment_id().filter(|_| is_in_window(entry, window_start_ms));
            let Some(id) = id else { continue };
            let id_use = match entry.get_state() {
                PaymentState::Credited => Some(IdUse::from_reference(&entry.payment.reference)),
                PaymentState::Declined => Some(IdUse::Declined),
                PaymentState::NotSent | PaymentState::Unknown => None,
            };
            uses.extend(id_use.map(|id_use| (id, id_use)));
            let attempt = entry.get_open_attempt(self.header.sender);
            batch.extend(attempt.map(|attempt| (index, BatchEntry::Attempted(attempt))));
        }
        if !batch.is_empty() {
            return Ok(batch);
        }
        let unpaid = entries.iter().enumerate().filter(|(_, entry)| entry.is_unpaid());
        let unpaid = unpaid.map(|(row_index, entry)| (row_index, &entry.payment));
        let ids = assign_ids(unpaid, uses, self.header.repeat_salt, window_start_ms).map_err(|row_index| {
            let end_ms = window_start_ms + self.wallet.spec().parameters().get_payment_id_window_ms();
            anyhow!(
                "line {} has no reference, and may repeat a row with a reference that another run \
                 is paying. Give it a reference, or run again in {} s",
                self.rows[row_index].line,
                end_ms.saturating_sub(self.wallet.client.get_verified_timestamp_ms()) / 1000 + 1
            )
        })?;
        let build_entry = |(row_index, id): (usize, _)| {
            let operation = entries[row_index].payment.to_operation();
            (self.indexes[row_index], BatchEntry::Payment(id, operation))
        };
        Ok(ids.into_iter().map(build_entry).collect())
    }

    /// Returns the proved use of each id in `receipts` that a transfer with other terms has taken.
    async fn look_up_conflicts(
        &self,
        receipts: &[Receipt],
    ) -> anyhow::Result<Vec<(PaymentId, IdUse)>> {
        let conflicts =
            receipts.iter().filter(|receipt| receipt.status.state == TransactionState::Refused);
        let ids = Vec::from_iter(conflicts.filter_map(|receipt| receipt.payment_id));
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let statuses = self.wallet.client.fetch_payments(self.header.sender, &ids).await?;
        let uses = ids.into_iter().zip(statuses).map(|(id, status)| match status {
            PaymentStatus::Executed(receipt) if receipt.status.decline_reason.is_some() => {
                Ok((id, IdUse::Declined))
            }
            PaymentStatus::Executed(Receipt {
                operation: Operation::Transfer { reference, .. },
                ..
            }) => Ok((id, IdUse::from_reference(&reference))),
            _ => bail!("no node proves which transfer has used payment id {id}"),
        });
        uses.collect()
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
        start_height: Height,
    ) -> anyhow::Result<Vec<Receipt>> {
        let (journal_indexes, entries): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let (client, journal_indexes) = (&self.wallet.client, &journal_indexes[..]);
        let is_credited = |entry: &&JournalEntry| entry.get_state() == PaymentState::Credited;
        let executed_count = self.list_entries().into_iter().filter(is_credited).count();
        let mut recorder =
            BatchRecorder { run: self, journal_indexes, start_height, executed_count };
        Ok(client.execute_batch(sender, &entries, &mut recorder).await?)
    }
}

fn is_in_window(entry: &JournalEntry, window_start_ms: u64) -> bool {
    entry.get_payment_id().is_some_and(|id| id.get_created_ms() == window_start_ms)
}

struct BatchRecorder<'a, 'b> {
    run: &'a mut PayoutRun<'b>,
    /// The journal index of each batch entry.
    journal_indexes: &'a [usize],
    /// The verified height before the run sent anything.
    start_height: Height,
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
            if receipt.status.state == TransactionState::Credited
                && receipt.status.debit_height > Some(self.start_height)
            {
                self.run.paid_now.insert(index);
                self.run.has_concurrent_run |= receipt.is_repeat;
            }
        }
        self.run.journal.stage_record(Record::from_receipts(receipts));
        self.run.journal.write_staged_records()?;
        let row_count = self.run.rows.len();
        print_progress(format_args!("{} of {row_count} rows are final", self.executed_count));
        Ok(())
    }
}
