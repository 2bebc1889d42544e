//! One run of a payout. It establishes what is paid, locks a round for its file, and sends the rest.
//!
//! No row is paid twice, because:
//! - Round 0 of a window starts after the ids of earlier windows have expired, and each further
//!   round after every id of the previous one is used.
//! - A run sends rows only after it has read the statement through the height of the round's lock,
//!   so it knows every payment of earlier rounds.
//! - All runs of a round have the same row keys, and therefore the same ids.

use std::{collections::HashSet, io};

use anyhow::{Context, bail, ensure};
use basalt_api::TransactionState;
use basalt_client::{Attempt, BatchEntry, BatchJournal, PaymentStatus, Receipt, Sender};
use basalt_types::{Height, PaymentId};

use super::{
    history,
    ids::{Lock, Round},
    journal::{Header, JournalEntry, PaymentState, Record},
    journal_file::Journal,
    matching::{RowMatcher, SentPayment},
};
use crate::{output::print_progress, wallet::Wallet};

/// A run stops after this many consecutive locks and batches that pay no row.
const MAX_IDLE_STEPS: usize = 12;

pub struct PayoutRun<'a> {
    pub wallet: &'a Wallet,
    pub header: Header,
    pub journal: Journal,
    pub matcher: RowMatcher<'a>,
    /// The user's statement that the journal lacks no payment below this height.
    pub unpaid_below_height: Height,
    /// Without a stated name, a file with other references may be meant as a new payout.
    pub requires_equal_references: bool,
    /// A verified height before the run sent anything.
    pub start_height: Height,
    /// The ids that this run sent, and that were debited since its start.
    pub paid_now: HashSet<PaymentId>,
    /// Whether another run paid one of those. Two runs can sign a row with equal bytes, so none of
    /// the others is then certain to be this run's.
    pub has_concurrent_run: bool,
}

pub struct PayoutStatus {
    pub unpaid_indexes: Vec<usize>,
    /// The round in which they can be sent.
    round: Round,
    /// Whether that round is locked for this file already.
    is_locked: bool,
}

impl PayoutRun<'_> {
    pub fn get_payout_id(&self) -> &str {
        self.header.payout_id.as_deref().unwrap_or_default()
    }

    /// Returns the credited entry of each row, or else its latest declined or open one.
    pub fn match_entries(&self) -> Vec<Option<&JournalEntry>> {
        use PaymentState::{Credited, Declined, Unknown};
        let [paid, tried] = [&[Credited][..], &[Credited, Declined, Unknown]].map(|states| {
            let entries = self.journal.state().list_entries(states);
            let matches = self.matcher.match_payments(&list_payments(&entries));
            Vec::from_iter(matches.into_iter().map(|index| Some(entries[index?])))
        });
        let select_entry = |(paid, tried): (Option<_>, Option<_>)| {
            paid.or(tried.filter(|entry: &&JournalEntry| entry.get_state() != Credited))
        };
        paid.into_iter().zip(tried).map(select_entry).collect()
    }

    /// Returns the indexes of the rows without a credited entry. Fails if such an entry has no row:
    /// that row may have been edited, and paying the new version would pay it twice.
    fn list_unpaid_rows(&self) -> anyhow::Result<Vec<usize>> {
        let (rows, paid) = (self.matcher.rows, self.list_entries(PaymentState::Credited));
        let matches = self.matcher.match_payments(&list_payments(&paid));
        let mut has_row = vec![false; paid.len()];
        for (row, index) in
            rows.iter().zip(&matches).filter_map(|(row, index)| Some((row, (*index)?)))
        {
            has_row[index] = !self.requires_equal_references || paid[index].payment == row.payment;
        }
        if let Some(index) = has_row.iter().position(|has_row| !has_row) {
            bail!(
                "payout {:?} has paid {}, but the file has no such row, or its id{} differs. Restore \
                 the row, and add any correction as a new row. A new payout needs a new --payout-id",
                self.get_payout_id(),
                paid[index].payment.format_summary(self.wallet),
                if self.requires_equal_references { " or reference" } else { "" }
            );
        }
        Ok((0..rows.len()).filter(|&index| matches[index].is_none()).collect())
    }

    fn list_entries(&self, state: PaymentState) -> Vec<&JournalEntry> {
        self.journal.state().list_entries(&[state])
    }

    /// Stages the payments that the journal lacks, and returns what remains to be sent.
    pub async fn reconcile_rows(&mut self) -> anyhow::Result<PayoutStatus> {
        let client = &self.wallet.client;
        client.get_head_height().await?;
        let mut round = Round { window_start_ms: self.get_window_start_ms(), index: 0 };
        let unpaid_indexes = self.list_unpaid_rows()?;
        if unpaid_indexes.is_empty() && self.list_entries(PaymentState::Unknown).is_empty() {
            return Ok(PayoutStatus { unpaid_indexes, round, is_locked: false });
        }
        let last_lock = self.fetch_last_lock(round.window_start_ms).await?;
        self.adopt_debits(round.window_start_ms).await?;
        let (unpaid_indexes, mut is_locked) = (self.list_unpaid_rows()?, false);
        if let Some((index, lock)) = last_lock.filter(|_| !unpaid_indexes.is_empty()) {
            is_locked = self.matcher.rows.len() - unpaid_indexes.len() < lock.row_count;
            let end_ms =
                round.window_start_ms + self.wallet.spec().parameters().get_payment_id_window_ms();
            let seconds = end_ms.saturating_sub(client.get_verified_timestamp_ms()) / 1000 + 1;
            let name = self.get_payout_id();
            ensure!(
                !is_locked || lock == self.matcher.compute_lock(),
                "a run of payout {name:?} with other rows ({} in all) is running or was \
                 interrupted. Finish it with its own file, or run this one again in {seconds} s",
                lock.row_count
            );
            round.index = index.checked_add((!is_locked).into()).with_context(|| {
                format!("payout {name:?} has used all 256 rounds; run it again in {seconds} s")
            })?;
        }
        Ok(PayoutStatus { unpaid_indexes, round, is_locked })
    }

    /// Sends the unpaid rows of `status`, until all are paid or the ledger declines one.
    pub async fn send_rows(
        &mut self,
        sender: &Sender,
        mut status: PayoutStatus,
    ) -> anyhow::Result<()> {
        let mut idle_step_count = 0;
        while !status.unpaid_indexes.is_empty() {
            let PayoutStatus { round, is_locked, .. } = status;
            ensure!(
                idle_step_count < MAX_IDLE_STEPS,
                "{MAX_IDLE_STEPS} consecutive steps paid no row"
            );
            let receipts = if is_locked {
                self.send_round(sender, round).await?
            } else {
                self.send_lock(sender, round, self.matcher.compute_lock()).await?
            };
            let has_state = |state| receipts.iter().any(|receipt| receipt.status.state == state);
            let has_unused_ids =
                has_state(TransactionState::Expired) || has_state(TransactionState::Unknown);
            ensure!(
                !has_unused_ids || self.get_window_start_ms() != round.window_start_ms,
                "the network did not execute a transaction before its expiry"
            );
            if is_locked && !has_unused_ids {
                if receipts.iter().all(|receipt| receipt.status.state == TransactionState::Credited)
                {
                    break;
                }
                // Declines are in no statement, so other runs cannot see that the round has ended.
                let next_round = Round { index: round.index.saturating_add(1), ..round };
                self.send_lock(sender, next_round, Lock::default()).await?;
            }
            let is_new_decline = |receipt: &Receipt| {
                receipt.status.state == TransactionState::Declined
                    && receipt.status.debit_height > Some(self.start_height)
            };
            if is_locked && receipts.iter().any(is_new_decline) {
                break;
            }
            let unpaid_count = status.unpaid_indexes.len();
            status = self.reconcile_rows().await?;
            let is_idle = status.unpaid_indexes.len() == unpaid_count;
            idle_step_count = if is_idle { idle_step_count + 1 } else { 0 };
        }
        Ok(self.journal.write_staged_records()?)
    }

    fn get_window_start_ms(&self) -> u64 {
        self.matcher.ids.compute_window_start_ms(self.wallet.client.get_verified_timestamp_ms())
    }

    /// Returns the window's last lock with its round index, and verifies a height at or above it.
    async fn fetch_last_lock(&self, window_start_ms: u64) -> anyhow::Result<Option<(u8, Lock)>> {
        let get_id = |index| self.matcher.ids.get_lock_id(Round { window_start_ms, index });
        let (client, ids) = (&self.wallet.client, Vec::from_iter((0..=u8::MAX).map(get_id)));
        let statuses = client.fetch_payments(self.header.sender, &ids).await?;
        for (index, status) in (0..=u8::MAX).zip(statuses).rev() {
            if let PaymentStatus::Executed(Receipt { id, status, operation, .. }) = status {
                client.wait_for_height(status.debit_height.unwrap_or_default()).await?;
                let lock = Lock::from_operation(&operation)
                    .with_context(|| format!("transaction {id} has used the payout's lock id"))?;
                return Ok(Some((index, lock)));
            }
        }
        Ok(None)
    }

    /// Stages the outcomes of the open attempts, and the payout's debits in the statement.
    async fn adopt_debits(&mut self, window_start_ms: u64) -> anyhow::Result<()> {
        let (wallet, sender) = (self.wallet, self.header.sender);
        let unchecked_height = self.journal.state().checked_height.next();
        let from_height = unchecked_height.max(self.unpaid_below_height);
        let unresolved =
            self.settle_attempts(window_start_ms, from_height > unchecked_height).await?;
        let (ids, paid) = (&self.matcher.ids, self.list_entries(PaymentState::Credited));
        let known_ids: HashSet<_> =
            paid.iter().filter_map(|entry| entry.get_id(&self.header)).collect();
        // The payments of earlier releases carry no name, so an equal debit may be one of them.
        let legacy_indexes =
            if self.header.is_legacy() { self.list_unpaid_rows()? } else { Vec::new() };
        let legacy_rows = legacy_indexes.iter().map(|&index| &self.matcher.rows[index].payment);
        let legacy_terms: HashSet<_> =
            legacy_rows.map(|payment| (payment.to, payment.amount)).collect();
        let is_own = |id: Option<PaymentId>| id.is_some_and(|id| ids.contains(id));
        let height = wallet.client.get_verified_height();
        let listing = history::list_debits(wallet, sender, [from_height, height], |entry| {
            !known_ids.contains(&entry.id)
                && (is_own(entry.payment_id)
                    || legacy_terms.contains(&(entry.counterparty, entry.amount)))
        });
        let debits = listing.await.map_err(|error| {
            // A later height would also skip the retained payments of a run whose journal is lost.
            let advice = error.first_retained_height.map(|height| {
                format!(
                    " Only if it has no payment below height {height} that the present journal \
                     lacks, pass --unpaid-below-height {height}; such a row would be paid again."
                )
            });
            error.cause.context(format!(
                "the ledger cannot show what payout {:?} has paid. Pass its latest journal as \
                 --journal, or name only archives with --node.{} The statement from height \
                 {from_height} is unavailable",
                self.get_payout_id(),
                advice.unwrap_or_default()
            ))
        })?;
        if let Some(debit) = debits.iter().find(|debit| !is_own(debit.payment_id)) {
            bail!(
                "transfer {} of {} equals an unpaid row, and the journal of an earlier release \
                 cannot show whether it paid that row. Remove each row that is paid from the file, \
                 and pass --unpaid-below-height {height} if equal transfers remain",
                debit.id,
                debit.payment.format_summary(wallet)
            );
        }
        let receipts = history::prove_debits(wallet, sender, &debits).await?;
        let first_index =
            self.journal.stage_payments(debits.into_iter().map(|debit| debit.payment).collect());
        if !receipts.is_empty() {
            self.journal.stage_record(Record::from_receipts((first_index..).zip(&receipts)));
        }
        if !unresolved.is_empty() {
            // Those that have paid a row were in the statement, and now have other entries.
            let outcomes =
                unresolved.into_iter().map(|index| (index, TransactionState::Expired.into()));
            self.journal.stage_record(Record::Outcomes(outcomes.collect()));
        }
        self.journal.stage_record(Record::Checked(height));
        Ok(())
    }

    /// Stages the outcomes of the open attempts, and returns the indexes of those that only the
    /// statement can resolve. An attempt of the current window needs no outcome, because its round
    /// reuses its id, unless the run `skips_history` in which that round may have ended.
    async fn settle_attempts(
        &mut self,
        window_start_ms: u64,
        skips_history: bool,
    ) -> anyhow::Result<Vec<usize>> {
        let (indexes, attempts): (Vec<_>, Vec<_>) = (self
            .journal
            .state()
            .entries
            .iter()
            .enumerate())
        .filter(|(_, entry)| {
            skips_history
                || entry.get_payment_id().is_none_or(|id| id.get_created_ms() != window_start_ms)
        })
        .filter_map(|(index, entry)| Some((index, entry.get_open_attempt(self.header.sender)?)))
        .unzip();
        if attempts.is_empty() {
            return Ok(Vec::new());
        }
        print_progress(format_args!(
            "Waiting for the outcomes of {} earlier attempts",
            attempts.len()
        ));
        let receipts = self.wallet.client.wait_for_outcomes(&attempts).await?;
        self.journal.stage_record(Record::from_receipts(indexes.iter().copied().zip(&receipts)));
        let entries = &self.journal.state().entries;
        let is_unknown = |&index: &usize| entries[index].get_state() == PaymentState::Unknown;
        let unresolved = Vec::from_iter(indexes.into_iter().filter(is_unknown));
        if let Some(&index) = unresolved.first().filter(|_| skips_history) {
            bail!(
                "no node retains the outcome of {} sent payment(s), such as {}. Name an archive with --node",
                unresolved.len(),
                entries[index].payment.format_summary(self.wallet)
            );
        }
        Ok(unresolved)
    }

    async fn send_lock(
        &self,
        sender: &Sender,
        round: Round,
        lock: Lock,
    ) -> anyhow::Result<Vec<Receipt>> {
        let id = self.matcher.ids.get_lock_id(round);
        let entry = BatchEntry::Payment(id, lock.to_operation(sender.account()));
        Ok(self.wallet.client.execute_batch(sender, &[entry], &mut LockRecorder).await?)
    }

    async fn send_round(&mut self, sender: &Sender, round: Round) -> anyhow::Result<Vec<Receipt>> {
        let (client, rows) = (&self.wallet.client, self.matcher.rows);
        let paid = list_payments(&self.list_entries(PaymentState::Credited));
        let (final_count, assignments) = (paid.len(), self.matcher.assign_ids(round, &paid));
        let build_entry = |(index, id): (usize, _)| {
            (
                rows[index].payment.clone(),
                BatchEntry::Payment(id, rows[index].payment.to_operation()),
            )
        };
        let (payments, entries): (Vec<_>, Vec<_>) =
            assignments.into_iter().map(build_entry).unzip();
        let first_index = self.journal.stage_payments(payments);
        let mut recorder = RowRecorder { run: self, first_index, final_count };
        Ok(client.execute_batch(sender, &entries, &mut recorder).await?)
    }
}

fn list_payments<'a>(entries: &[&'a JournalEntry]) -> Vec<SentPayment<'a>> {
    entries.iter().map(|entry| (&entry.payment, entry.get_payment_id())).collect()
}

/// A lock moves no money, and every run reads it from the ledger, so it needs no record.
struct LockRecorder;

impl BatchJournal for LockRecorder {
    fn record_attempts(&mut self, _: &[(usize, Attempt)]) -> io::Result<()> {
        Ok(())
    }

    fn record_receipts(&mut self, _: &[(usize, Receipt)]) -> io::Result<()> {
        Ok(())
    }
}

struct RowRecorder<'a, 'b> {
    run: &'a mut PayoutRun<'b>,
    /// The journal index of the batch's first entry.
    first_index: usize,
    final_count: usize,
}

impl BatchJournal for RowRecorder<'_, '_> {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        let attempts =
            attempts.iter().map(|(index, attempt)| (self.first_index + index, attempt.into()));
        self.run.journal.stage_record(Record::Attempts(attempts.collect()));
        self.run.journal.write_staged_records()
    }

    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
        for (_, Receipt { status, payment_id, is_repeat, .. }) in receipts {
            self.final_count += usize::from(status.state.is_executed());
            if status.state == TransactionState::Credited
                && status.debit_height > Some(self.run.start_height)
            {
                self.run.paid_now.extend(payment_id);
                self.run.has_concurrent_run |= is_repeat;
            }
        }
        let receipts = receipts.iter().map(|(index, receipt)| (self.first_index + index, receipt));
        self.run.journal.stage_record(Record::from_receipts(receipts));
        self.run.journal.write_staged_records()?;
        let row_count = self.run.matcher.rows.len();
        print_progress(format_args!("{} of {row_count} rows are final", self.final_count));
        Ok(())
    }
}
