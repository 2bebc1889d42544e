//! One run of a payout. It establishes what is paid, locks a round for its file, and sends the rest.
//!
//! No row is paid twice, because:
//! - Round 0 of a window starts after the ids of earlier windows have expired, and each further
//!   round after every id of the previous one is used.
//! - A run sends rows only after it has read the statement through the height of the round's lock,
//!   so it knows every payment of earlier rounds.
//! - All runs of a round have the same row keys, and therefore the same ids.

use std::{
    collections::{HashMap, HashSet},
    io,
};

use anyhow::{Context, bail, ensure};
use basalt_api::{StatementEntry, TransactionState};
use basalt_client::{Attempt, BatchEntry, BatchJournal, PaymentStatus, Receipt, Sender};
use basalt_types::{AccountId, Height, PaymentId, ReplayKey};

use super::{
    history,
    ids::{DERIVED_NAME_PREFIX, Lock, Round},
    input::Payment,
    journal::{Journal, Outcome, Record},
    legacy::LegacyFilter,
    matching::{RowMatcher, SentPayment},
};
use crate::{output::print_progress, wallet::Wallet};

/// A run stops after this many consecutive locks and batches that pay no row.
const MAX_IDLE_STEPS: usize = 12;
const OTHER_SPELLING_CAUSE: &str = "that run's name differed in case, spaces or accents, or the \
    row had another id. Restore that name or id";
const MISSING_ROW_CAUSE: &str =
    "the file has no such row. Restore the row, and add any correction as a new row";

pub struct PayoutRun<'a> {
    pub wallet: &'a Wallet,
    pub sender: AccountId,
    pub name: &'a str,
    pub journal: Journal,
    pub matcher: RowMatcher<'a>,
    /// The open and declined transfers of the latest round that this run sent.
    pub attempts: HashMap<PaymentId, Outcome>,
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
    /// Returns the credited transfer of each row, or else its open or declined one.
    pub fn match_outcomes(&self) -> Vec<Option<&Outcome>> {
        let paid = &self.journal.paid;
        let outcomes = Vec::from_iter(paid.iter().chain(self.attempts.values()));
        let credits = self.matcher.match_payments(&list_payments(paid));
        let attempts = self.matcher.match_payments(&list_payments(outcomes.iter().copied()));
        let select_outcome = |(credit, attempt): (Option<usize>, Option<usize>)| {
            Some(outcomes[credit.or(attempt.filter(|&index| index >= paid.len()))?])
        };
        credits.into_iter().zip(attempts).map(select_outcome).collect()
    }

    /// Returns the indexes of the rows without a credit. Fails if a credit has no row:
    /// that row may have been edited, and paying the new version would pay it twice.
    fn list_unpaid_rows(&self) -> anyhow::Result<Vec<usize>> {
        let (rows, paid) = (self.matcher.rows, &self.journal.paid);
        let matches = self.matcher.match_payments(&list_payments(paid));
        let mut has_row = vec![false; paid.len()];
        for (row, index) in
            rows.iter().zip(&matches).filter_map(|(row, index)| Some((row, (*index)?)))
        {
            has_row[index] = !self.requires_equal_references || paid[index].payment == row.payment;
        }
        if let Some(index) = has_row.iter().position(|has_row| !has_row) {
            let get_terms = |payment: &Payment| (payment.to, payment.currency, payment.amount);
            let has_equal_row = rows.iter().zip(&matches).any(|(row, matched)| {
                matched.is_none() && get_terms(&row.payment) == get_terms(&paid[index].payment)
            });
            let cause = match has_equal_row {
                true => OTHER_SPELLING_CAUSE,
                false => MISSING_ROW_CAUSE,
            };
            bail!(
                "payout {:?} has paid {}, but {cause}. A new payout needs a new --payout-id",
                self.name,
                paid[index].payment.format_summary(self.wallet),
            );
        }
        Ok((0..rows.len()).filter(|&index| matches[index].is_none()).collect())
    }

    /// Stages the payments that the journal lacks, and returns what remains to be sent.
    pub async fn reconcile_rows(&mut self) -> anyhow::Result<PayoutStatus> {
        let client = &self.wallet.client;
        client.get_head_height().await?;
        let mut round = Round { window_start_ms: self.get_window_start_ms(), index: 0 };
        let unpaid_indexes = self.list_unpaid_rows()?;
        if unpaid_indexes.is_empty() {
            return Ok(PayoutStatus { unpaid_indexes, round, is_locked: false });
        }
        let last_lock = self.fetch_last_lock(round.window_start_ms).await?;
        self.adopt_debits(&unpaid_indexes).await?;
        let (unpaid_indexes, mut is_locked) = (self.list_unpaid_rows()?, false);
        if let Some((index, lock)) = last_lock.filter(|_| !unpaid_indexes.is_empty()) {
            is_locked = self.matcher.rows.len() - unpaid_indexes.len() < lock.row_count;
            let end_ms =
                round.window_start_ms + self.wallet.spec().parameters().get_payment_id_window_ms();
            let seconds = end_ms.saturating_sub(client.get_verified_timestamp_ms()) / 1000 + 1;
            let name = self.name;
            ensure!(
                !is_locked || lock == self.matcher.compute_lock(),
                "a run of payout {name:?} with other rows ({} in all) or another spelling of the \
                 name is unfinished. Finish it with its own command, or run this one again in \
                 {seconds} s",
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
        let statuses = client.fetch_payments(self.sender, &ids).await?;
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

    /// Stages the payout's debits in the part of the statement that the journal has not checked.
    async fn adopt_debits(&mut self, unpaid_indexes: &[usize]) -> anyhow::Result<()> {
        let Self { wallet, sender, name, ref matcher, .. } = *self;
        let unchecked_height = self.journal.checked_height.next();
        let from_height = if unchecked_height > Height(1) || name.starts_with(DERIVED_NAME_PREFIX) {
            unchecked_height
        } else {
            history::find_upgrade_height(wallet).await?
        };
        let height = wallet.client.get_verified_height();
        let known_ids: HashSet<_> = self.journal.paid.iter().map(|outcome| outcome.id).collect();
        let unpaid = unpaid_indexes.iter().map(|&index| &matcher.rows[index].payment);
        let legacy_filter = LegacyFilter::new(wallet, sender, name, unpaid);
        let is_own = |id: Option<PaymentId>| id.is_some_and(|id| matcher.ids.contains(id));
        let is_new = |entry: &StatementEntry| {
            !known_ids.contains(&entry.id)
                && (is_own(entry.payment_id) || legacy_filter.is_match(entry))
        };
        let listing = history::list_debits(wallet, sender, [from_height, height], false, is_new);
        let mut debits = listing.await.with_context(|| {
            format!(
                "the ledger cannot show what payout {name:?} has paid; nothing was sent. It needs \
                 nodes or archives that retain the sender's history from height {from_height}. \
                 Name only those with --node, or pass the payout's latest journal as --journal"
            )
        })?;
        // Earlier releases paid before the upgrade, as far back as history is retained.
        if !legacy_filter.is_empty() {
            let heights = [unchecked_height, from_height.saturating_sub(1)];
            let listing = history::list_debits(wallet, sender, heights, true, is_new).await;
            debits.extend(listing.context("the payments of earlier releases are unavailable")?);
        }
        if let Some(debit) = debits.iter().find(|debit| !is_own(debit.payment_id)) {
            bail!(
                "transfer {} of {} equals an unpaid row, and an earlier release may have paid that \
                 row with it; nothing was sent. Finish such a payout with its journal, without \
                 --payout-id and without the rows that others have paid. A new payment needs a \
                 new payout and a reference of its own, such as the month",
                debit.id,
                debit.payment.format_summary(wallet)
            );
        }
        let receipts = history::prove_debits(wallet, sender, &debits).await?;
        self.record_credits(receipts.iter());
        self.journal.stage_record(Record::Checked(height));
        Ok(())
    }

    fn record_credits<'r>(&mut self, receipts: impl Iterator<Item = &'r Receipt>) {
        let credits = Vec::from_iter(receipts.map(Outcome::from));
        for id in credits.iter().filter_map(|credit| credit.payment_id) {
            self.attempts.remove(&id);
        }
        if !credits.is_empty() {
            self.journal.stage_record(Record::Paid(credits));
        }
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
        let assignments = self.matcher.assign_ids(round, &list_payments(&self.journal.paid));
        let build_entry =
            |(index, id): (usize, _)| BatchEntry::Payment(id, rows[index].payment.to_operation());
        let entries = Vec::from_iter(assignments.into_iter().map(build_entry));
        self.attempts.clear();
        Ok(client.execute_batch(sender, &entries, self).await?)
    }
}

fn list_payments<'a>(outcomes: impl IntoIterator<Item = &'a Outcome>) -> Vec<SentPayment<'a>> {
    outcomes.into_iter().map(|outcome| (&outcome.payment, outcome.payment_id)).collect()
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

/// Attempts need no durable record: a later run reuses their ids, or finds them in the statement.
impl BatchJournal for PayoutRun<'_> {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        for (_, Attempt { transaction, .. }) in attempts {
            let ReplayKey::Payment(key) = transaction.replay_key else { continue };
            let payment = Payment::from_operation(&transaction.operation);
            let id = transaction.compute_id(self.wallet.spec().chain_id());
            let status = TransactionState::Unknown.into();
            self.attempts.insert(key, Outcome { payment, id, payment_id: Some(key), status });
        }
        Ok(())
    }

    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
        let mut credits = Vec::new();
        for (_, receipt) in receipts {
            let Some(id) = receipt.payment_id else { continue };
            match receipt.status.state {
                TransactionState::Credited => {
                    if receipt.status.debit_height > Some(self.start_height) {
                        self.paid_now.insert(id);
                        self.has_concurrent_run |= receipt.is_repeat;
                    }
                    credits.push(receipt);
                }
                TransactionState::Declined => _ = self.attempts.insert(id, receipt.into()),
                TransactionState::Expired | TransactionState::Refused => {
                    _ = self.attempts.remove(&id)
                }
                _ => {}
            }
        }
        self.record_credits(credits.into_iter());
        self.journal.write_staged_records()?;
        let (paid_count, row_count) = (self.journal.paid.len(), self.matcher.rows.len());
        print_progress(format_args!("{paid_count} of {row_count} rows are final"));
        Ok(())
    }
}
