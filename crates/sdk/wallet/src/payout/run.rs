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
use basalt_api::TransactionState::{Credited, Declined, Expired, Unknown};
use basalt_client::{Attempt, BatchEntry, BatchJournal, PaymentStatus, Receipt, Sender};
use basalt_types::{Height, TransactionId};

use super::{
    history::fetch_new_payments,
    ids::{Lock, Round},
    input::Payment,
    journal::{Journal, Outcome, PayoutState},
    legacy::build_legacy_filter,
    matching::RowMatcher,
};
use crate::{output::print_progress, wallet::Wallet};

/// A run stops after this many consecutive locks and batches that pay no row.
const MAX_IDLE_STEPS: usize = 12;

pub struct PayoutRun<'a> {
    pub wallet: &'a Wallet,
    pub sender: &'a Sender,
    pub journal: Journal,
    pub state: PayoutState,
    pub matcher: RowMatcher<'a>,
    /// The credited transfer of each row, or else its open or declined one of the current round.
    pub outcomes: Vec<Option<Outcome>>,
    /// The row index of each entry of the current batch. It is empty for a lock.
    pub batch_rows: Vec<usize>,
    /// A verified height before the run sent anything.
    pub start_height: Height,
    /// The payments since then.
    pub new_credits: HashSet<TransactionId>,
    /// Whether another run has made one of those. Two runs can sign a row with equal bytes, so
    /// no payment is then certain to be this run's.
    pub has_concurrent_run: bool,
}

/// What a run must send next.
pub enum Step {
    Lock(Round),
    Rows(Round),
    Done,
}

impl PayoutRun<'_> {
    /// Returns the rows that have no outcome.
    pub fn iter_unsent_rows(&self) -> impl Iterator<Item = &Payment> {
        let rows = self.matcher.rows.iter().zip(&self.outcomes);
        rows.filter(|(_, outcome)| outcome.is_none()).map(|(row, _)| &row.payment)
    }

    fn add_credit(&mut self, credit: Outcome, is_from_other_run: bool) {
        if credit.status.debit_height > Some(self.start_height) {
            self.new_credits.insert(credit.id);
            self.has_concurrent_run |= is_from_other_run;
        }
        self.state.paid.push(credit);
    }

    fn save_state(&mut self) -> io::Result<()> {
        let block = self.wallet.client.get_verified_block();
        (self.state.height, self.state.block_hash) = block.expect("the sender's account is proved");
        self.journal.save_state(&mut self.state)
    }

    fn is_paid(&self) -> bool {
        self.state.paid.len() == self.matcher.rows.len()
    }

    /// Sets `outcomes` to the payout's credits. Fails if a credit has no row: that row may have
    /// been edited, and paying the new version would pay it twice.
    pub fn match_rows(&mut self) -> anyhow::Result<()> {
        // Without a name, a file with other references may be meant as a new payout.
        let is_named = !self.state.is_legacy();
        let mut credits = Vec::from_iter(self.state.paid.iter().map(Some));
        let matches = self.matcher.match_payments(&self.state.paid);
        self.outcomes =
            Vec::from_iter(self.matcher.rows.iter().zip(matches).map(|(row, index)| {
                credits[index?]
                    .take_if(|credit| is_named || row.payment.is_row_of(&credit.payment))
                    .cloned()
            }));
        let Some(Outcome { payment, .. }) = credits.iter().flatten().next() else { return Ok(()) };
        let get_terms = |payment: &Payment| (payment.to, payment.currency, payment.amount);
        let cause = if self.iter_unsent_rows().all(|row| get_terms(row) != get_terms(payment)) {
            "the file has no such row. Restore the row, and add any correction as a new row"
        } else if !is_named {
            "the row had another reference or id. Restore it"
        } else {
            "that run's name was spelled differently, or the row had another id. \
             Restore that name or id"
        };
        let (name, summary) = (&self.state.payout_id, payment.format_summary(self.wallet));
        bail!(
            "payout {name:?} has paid {summary}, but {cause}. A new payout needs a new --payout-id"
        )
    }

    /// Adopts the payments that the journal lacks, and returns the next step.
    pub async fn reconcile_rows(&mut self) -> anyhow::Result<Step> {
        if self.is_paid() {
            return Ok(Step::Done);
        }
        let client = &self.wallet.client;
        client.get_head_height().await?;
        let round = Round { window_start_ms: self.get_window_start_ms(), index: 0 };
        let last_lock = self.fetch_last_lock(round.window_start_ms).await?;
        self.adopt_payments().await?;
        let (index, lock) = match last_lock {
            _ if self.is_paid() => return Ok(Step::Done),
            None => return Ok(Step::Lock(round)),
            Some(last_lock) => last_lock,
        };
        let window_ms = self.wallet.spec().parameters().get_payment_id_window_ms();
        let (name, end_ms) = (&self.state.payout_id, round.window_start_ms + window_ms);
        let seconds = end_ms.saturating_sub(client.get_verified_timestamp_ms()) / 1000 + 1;
        if self.state.paid.len() >= lock.row_count {
            let index = index.checked_add(1).with_context(|| {
                format!("payout {name:?} has used all 256 rounds; run it again in {seconds} s")
            })?;
            return Ok(Step::Lock(Round { index, ..round }));
        }
        ensure!(
            lock == self.matcher.compute_lock(),
            "a run of payout {name:?} with other rows ({} in all) or another spelling of the name \
             is unfinished. Finish it with its own command, or run this one again in {seconds} s",
            lock.row_count
        );
        Ok(Step::Rows(Round { index, ..round }))
    }

    /// Continues from `step` until all rows are paid or the ledger declines one.
    pub async fn send_rows(&mut self, mut step: Step) -> anyhow::Result<()> {
        let mut idle_step_count = 0;
        while idle_step_count < MAX_IDLE_STEPS {
            self.save_state()?;
            let paid_count = self.state.paid.len();
            match step {
                Step::Done => return Ok(()),
                Step::Lock(round) => self.send_lock(round, self.matcher.compute_lock()).await?,
                Step::Rows(round) => self.send_round(round).await?,
            }
            let is_new_decline = |Outcome { status, .. }: &Outcome| {
                status.state == Declined && status.debit_height > Some(self.start_height)
            };
            if self.outcomes.iter().flatten().any(is_new_decline) {
                return Ok(());
            }
            step = self.reconcile_rows().await?;
            let is_idle = self.state.paid.len() == paid_count;
            idle_step_count = if is_idle { idle_step_count + 1 } else { 0 };
        }
        bail!("{MAX_IDLE_STEPS} consecutive steps paid no row")
    }

    fn get_window_start_ms(&self) -> u64 {
        self.matcher.ids.compute_window_start_ms(self.wallet.client.get_verified_timestamp_ms())
    }

    /// Returns the window's last lock with its round index, and verifies a height at or above it.
    async fn fetch_last_lock(&self, window_start_ms: u64) -> anyhow::Result<Option<(u8, Lock)>> {
        let get_id = |index| self.matcher.ids.get_lock_id(Round { window_start_ms, index });
        let (client, ids) = (&self.wallet.client, Vec::from_iter((0..=u8::MAX).map(get_id)));
        let statuses = client.fetch_payments(self.state.sender, &ids).await?;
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

    /// Adds the payments in the part of the statement that the journal has not checked.
    async fn adopt_payments(&mut self) -> anyhow::Result<()> {
        let (wallet, state, ids) = (self.wallet, &self.state, &self.matcher.ids);
        let height = wallet.client.get_verified_height();
        let is_legacy = build_legacy_filter(wallet, state, self.iter_unsent_rows());
        let credits = fetch_new_payments(wallet, state, ids, height, is_legacy).await?;
        credits.into_iter().for_each(|credit| self.add_credit(credit, true));
        (self.state.checked_height, self.state.is_latest_record) = (height, false);
        self.match_rows()
    }

    async fn send_lock(&mut self, round: Round, lock: Lock) -> anyhow::Result<()> {
        let id = self.matcher.ids.get_lock_id(round);
        let entry = BatchEntry::Payment(id, lock.to_operation(self.state.sender));
        self.batch_rows.clear();
        self.execute_batch(round, &[entry]).await.map(drop)
    }

    async fn send_round(&mut self, round: Round) -> anyhow::Result<()> {
        let (rows, mut entries) = (self.matcher.rows, Vec::new());
        self.batch_rows.clear();
        for (index, id) in self.matcher.assign_ids(round, &self.state.paid) {
            self.batch_rows.push(index);
            entries.push(BatchEntry::Payment(id, rows[index].payment.to_operation()));
        }
        let are_ids_used = self.execute_batch(round, &entries).await?;
        if are_ids_used && !self.is_paid() {
            // Declines are in no statement, so other runs cannot see that the round has ended.
            let next_round = Round { index: round.index.saturating_add(1), ..round };
            self.send_lock(next_round, Lock::default()).await?;
        }
        Ok(())
    }

    /// Returns whether the ids of all `entries` were used before the window of `round` ended.
    async fn execute_batch(
        &mut self,
        round: Round,
        entries: &[BatchEntry],
    ) -> anyhow::Result<bool> {
        let receipts = self.wallet.client.execute_batch(self.sender, entries, self).await?;
        let is_used = |receipt: &Receipt| !matches!(receipt.status.state, Expired | Unknown);
        let are_ids_used = receipts.iter().all(is_used);
        ensure!(
            are_ids_used || self.get_window_start_ms() != round.window_start_ms,
            "the network did not execute a transaction before its expiry"
        );
        Ok(are_ids_used)
    }
}

/// Attempts need no durable record: a later run reuses their ids, or finds them in the statement.
impl BatchJournal for PayoutRun<'_> {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        for (index, attempt) in attempts {
            let Some(&row_index) = self.batch_rows.get(*index) else { return Ok(()) };
            self.outcomes[row_index] = Some(Outcome::from_attempt(attempt, &self.state.chain_id));
        }
        Ok(())
    }

    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
        for (index, receipt) in receipts {
            let Some(&row_index) = self.batch_rows.get(*index) else { return Ok(()) };
            let state = receipt.status.state;
            self.outcomes[row_index] = matches!(state, Credited | Declined).then(|| receipt.into());
            if state == Credited {
                self.add_credit(receipt.into(), receipt.is_repeat);
            }
        }
        self.save_state()?;
        let (paid_count, row_count) = (self.state.paid.len(), self.matcher.rows.len());
        print_progress(format_args!("{paid_count} of {row_count} rows are final"));
        Ok(())
    }
}
