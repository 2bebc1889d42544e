//! One run of a payout. It establishes what is paid, locks a round for its file, and sends the rest.
//!
//! No row is paid twice, because:
//! - Round 0 of a window starts after the ids of earlier windows have expired, and each further
//!   round after every id of the previous one is used.
//! - A run sends rows only after it has proved the payments through the height of the round's lock,
//!   so it knows all those of earlier rounds.
//! - All runs of a round have the same row keys, and therefore the same ids.
//! - A run checks that no restore has replaced the blocks of its proofs before it acts on them.

use std::{collections::HashSet, io};

use anyhow::{Context, anyhow, bail, ensure};
use basalt_api::TransactionState::{Credited, Declined, Expired, Unknown};
use basalt_client::{Attempt, BatchEntry, BatchJournal, ClientError, NodeError, Receipt, Sender};
use basalt_types::{Height, TransactionId};
use clap::Args;

use super::{
    MIN_PAYOUT_WINDOW_BLOCKS,
    history::{DebitListing, HistoryBounds, fetch_credits, list_debits},
    ids::{Lock, Positions, Round, has_ascii_folding},
    input::Payment,
    journal::{Journal, Outcome, PayoutState},
    legacy::check_earlier_payments,
    matching::RowMatcher,
    rounds::{UsedLock, fetch_locks, prove_new_payments},
};
use crate::{output::print_progress, wallet::Wallet};

/// A run stops after this many consecutive locks and batches that pay no row.
const MAX_IDLE_STEPS: usize = 12;

/// What only the user can know about the rows.
#[derive(Clone, Copy, Debug, Args)]
pub struct RunOptions {
    /// State that no release before 0.3.0 has paid an unpaid row, although it paid an equal amount
    /// to that recipient or its history is pruned. An equal reference is still refused
    #[arg(long)]
    pub new_payments: bool,
    /// State that this is the file that the payout has paid, although references have changed
    #[arg(long)]
    pub accept_changed_references: bool,
    /// State that no id has changed since release 0.3.0 ran this file. Its payments have too few
    /// bits of an id to prove that
    #[arg(long)]
    pub accept_earlier_run: bool,
    /// State that one of the sender's replicas is honest, so that their statements replace the
    /// proof for each past id window. If all of them omit a debit, its row is paid again
    #[arg(long)]
    pub trust_statement: bool,
}

pub struct PayoutRun<'a> {
    pub options: RunOptions,
    pub bounds: HistoryBounds,
    pub wallet: &'a Wallet,
    pub sender: &'a Sender,
    pub journal: Journal,
    pub state: PayoutState,
    pub matcher: RowMatcher<'a>,
    /// The credited transfer of each row, or else its open one or the decline of this run.
    pub outcomes: Vec<Option<Outcome>>,
    /// The row index of each entry of the current batch. It is empty for a lock.
    pub batch_rows: Vec<usize>,
    /// A verified height before the run sent anything.
    pub start_height: Height,
    /// The unpaid rows were compared with the payments of earlier releases through this height.
    pub compared_height: Height,
    /// The latest round whose lock this run has signed.
    pub locked_round: Option<Round>,
    /// Whether the run has signed a row.
    pub has_sent_rows: bool,
    /// The payments since then.
    pub new_credits: HashSet<TransactionId>,
    /// Whether another run has made one of those, or has locked a round that this run continues.
    /// Two runs can sign a row with equal bytes, so no payment is then certain to be this run's.
    pub has_concurrent_run: bool,
}

/// What a run must send next.
pub enum Step {
    Lock(Round),
    Rows(Round, Positions),
    Done,
}

impl PayoutRun<'_> {
    /// Returns the rows that have no outcome or were declined.
    pub fn iter_unsent_rows(&self) -> impl Iterator<Item = &Payment> {
        let rows = self.matcher.rows.iter().zip(&self.outcomes);
        rows.filter(|(_, outcome)| outcome.as_ref().is_none_or(|one| one.status.state == Declined))
            .map(|(row, _)| &row.payment)
    }

    fn add_credit(&mut self, credit: Outcome, is_from_other_run: bool) {
        if credit.status.debit_height > Some(self.start_height) {
            self.new_credits.insert(credit.id);
            self.has_concurrent_run |= is_from_other_run;
        }
        self.state.paid.push(credit);
    }

    /// The caller must have checked the client's branch since its last read.
    pub fn save_state(&mut self) -> io::Result<()> {
        let block = self.wallet.client.get_verified_block();
        (self.state.height, self.state.block_hash) = block.expect("the sender's account is proved");
        self.journal.save_state(&mut self.state)
    }

    fn is_paid(&self) -> bool {
        self.state.paid.len() == self.matcher.rows.len()
    }

    fn is_new_decline(&self, Outcome { status, .. }: &Outcome) -> bool {
        status.state == Declined && status.debit_height > Some(self.start_height)
    }

    /// Sets `outcomes` to the payout's credits and this run's declines. Fails if a credit has no
    /// row: that row may have been edited, and paying the new version would pay it twice. A row with
    /// another reference may be a new payment, which must not count as paid.
    pub fn match_rows(&mut self) -> anyhow::Result<()> {
        let accepts_references = self.options.accept_changed_references;
        let mut credits = Vec::from_iter(self.state.paid.iter().map(Some));
        let mut previous_outcomes = std::mem::take(&mut self.outcomes).into_iter();
        let (matches, mut changed_row) = (self.matcher.match_payments(&self.state.paid), None);
        for (row, index) in self.matcher.rows.iter().zip(matches) {
            let decline = previous_outcomes.next().flatten().filter(|one| self.is_new_decline(one));
            let outcome = match index.and_then(|index| credits[index].take()) {
                None => decline,
                Some(credit) if accepts_references || row.payment.is_row_of(&credit.payment) => {
                    Some(credit.clone())
                }
                Some(credit) => {
                    changed_row.get_or_insert((row.line, credit));
                    None
                }
            };
            self.outcomes.push(outcome);
        }
        let (payment, cause) = match (credits.iter().flatten().next(), changed_row) {
            (None, None) => return Ok(()),
            (None, Some((line, Outcome { payment, .. }))) => (
                payment,
                format!(
                    "line {line} has another reference. If this is the same file, restore the \
                     reference or pass --accept-changed-references"
                ),
            ),
            (Some(Outcome { payment, .. }), _) => {
                let has_terms = |row: &Payment| row.get_terms() == payment.get_terms();
                let cause = if self.iter_unsent_rows().any(has_terms) {
                    "that run's name was spelled differently, or the row had another id. \
                     Restore that name or id"
                } else {
                    "the file has no such row. Restore the row, and add any correction as a new row"
                };
                (payment, cause.to_owned())
            }
        };
        let (name, summary) = (&self.state.payout_id, payment.format_summary(self.wallet));
        bail!(
            "payout {name:?} has paid {summary}, but {cause}. A new payout needs a new --payout-id"
        )
    }

    /// Adopts the payments that the journal lacks, and returns the next step.
    pub async fn reconcile_rows(&mut self) -> anyhow::Result<Step> {
        let step = self.select_step().await?;
        self.wallet.client.check_branch().await?;
        Ok(step)
    }

    /// Makes every row unknown if nodes answer, but none confirms the blocks of the run's proofs.
    pub async fn discard_replaced_outcomes(&mut self) {
        if let Err(ClientError::Unavailable { last_error, .. }) =
            self.wallet.client.check_branch().await
            && matches!(*last_error, NodeError::Problem(_) | NodeError::InvalidResponse(_))
        {
            self.outcomes.fill(None);
        }
    }

    async fn select_step(&mut self) -> anyhow::Result<Step> {
        let client = &self.wallet.client;
        client.get_head_height().await?;
        let round = Round { window_start_ms: self.get_window_start_ms(), index: 0 };
        let (sender, ids) = (self.state.sender, &self.matcher.ids);
        let mut locks = fetch_locks(self.wallet, sender, ids, round.window_start_ms).await?;
        // A lock from before a restore can execute alone, but a proof needs the window's first.
        let has_first_lock = locks.first().is_some_and(|lock| lock.round == round);
        let last_lock = locks.pop().filter(|_| has_first_lock);
        let lock_height = last_lock.as_ref().map(|lock| lock.height).unwrap_or_default();
        let height = client.wait_for_height(lock_height).await?;
        self.adopt_payments(height).await?;
        self.check_positions(self.matcher.select_positions(&self.state.paid))?;
        let name = &self.state.payout_id;
        ensure!(
            has_ascii_folding(name) || last_lock.is_some() || !self.state.paid.is_empty(),
            "no payout has the name {name:?}, in which a character could be the look-alike of \
             another; nothing was sent. To continue a payout, restore its exact name. A new name may \
             have only ASCII characters and Latin letters with accents"
        );
        check_earlier_payments(self, [self.compared_height.next(), height]).await?;
        self.compared_height = height;
        let parameters = self.wallet.spec().parameters();
        let window_ms = parameters.get_payment_id_window_ms();
        let min_window_ms = MIN_PAYOUT_WINDOW_BLOCKS * u64::from(parameters.block_interval_ms);
        ensure!(
            self.is_paid() || window_ms >= min_window_ms,
            "the chain's payment_id_window_ms is {window_ms}, expected at least {min_window_ms} for \
             a payout; nothing was sent"
        );
        let UsedLock { round, lock, .. } = match last_lock {
            _ if self.is_paid() => return Ok(Step::Done),
            None => return Ok(Step::Lock(round)),
            Some(last_lock) => last_lock,
        };
        let (name, end_ms) = (&self.state.payout_id, round.window_start_ms + window_ms);
        let seconds = end_ms.saturating_sub(client.get_verified_timestamp_ms()) / 1000 + 1;
        if self.state.paid.len() >= lock.row_count {
            let index = round.index.checked_add(1).with_context(|| {
                format!("payout {name:?} has used all 256 rounds; run it again in {seconds} s")
            })?;
            return Ok(Step::Lock(Round { index, ..round }));
        }
        let is_usable = |&positions: &Positions| {
            [Positions::Sorted, self.matcher.select_positions(&self.state.paid)]
                .contains(&positions)
        };
        let positions = self.matcher.find_positions(lock).filter(is_usable).with_context(|| {
            format!(
                "a run of payout {name:?} with other rows ({} in all) or another spelling of the \
                 name is unfinished. Finish it with its own command, or run this one again in \
                 {seconds} s",
                lock.row_count
            )
        })?;
        self.check_positions(positions)?;
        Ok(Step::Rows(round, positions))
    }

    /// Fails if release 0.3.0 has chosen `positions`, with which another id can pass for a paid one.
    fn check_positions(&self, positions: Positions) -> anyhow::Result<()> {
        ensure!(
            self.options.accept_earlier_run || positions == self.matcher.select_positions(&[]),
            "release 0.3.0 began payout {:?}, so its payments do not prove the file's ids. If no id \
             has changed since then, pass --accept-earlier-run",
            self.state.payout_id
        );
        Ok(())
    }

    /// Continues from `step` until all rows are paid or the ledger declines one. Returns why the run
    /// has stopped early, or fails if that is a refusal before any row was sent.
    pub async fn send_rows(&mut self, mut step: Step) -> anyhow::Result<Option<anyhow::Error>> {
        let mut idle_step_count = 0;
        while idle_step_count < MAX_IDLE_STEPS {
            let paid_count = self.state.paid.len();
            let is_declined = self.outcomes.iter().flatten().any(|one| self.is_new_decline(one));
            let step_result = match (self.save_state(), step) {
                (Err(error), _) => Err(error.into()),
                (_, Step::Lock(round)) if !is_declined => {
                    let positions = self.matcher.select_positions(&self.state.paid);
                    self.send_lock(round, self.matcher.compute_lock(positions)).await
                }
                (_, Step::Rows(round, positions)) if !is_declined => {
                    self.send_round(round, positions).await
                }
                _ => return Ok(None),
            };
            if step_result.is_err() || self.is_paid() {
                return Ok(step_result.err());
            }
            step = match self.reconcile_rows().await {
                Err(error) if self.has_sent_rows => return Ok(Some(error)),
                result => result?,
            };
            let is_idle = self.state.paid.len() == paid_count;
            idle_step_count = if is_idle { idle_step_count + 1 } else { 0 };
        }
        Ok(Some(anyhow!("{MAX_IDLE_STEPS} consecutive steps paid no row")))
    }

    fn get_window_start_ms(&self) -> u64 {
        self.matcher.ids.compute_window_start_ms(self.wallet.client.get_verified_timestamp_ms())
    }

    /// Adds the payments through `height` that the journal has not checked.
    async fn adopt_payments(&mut self, height: Height) -> anyhow::Result<()> {
        let (wallet, sender) = (self.wallet, self.state.sender);
        let checked_height = self.state.checked_height.max(self.bounds.min_height);
        if self.options.trust_statement {
            let mut known_ids =
                HashSet::<_>::from_iter(self.state.paid.iter().filter_map(|one| one.payment_id));
            let is_new = |id| self.matcher.ids.contains(id) && !known_ids.contains(&id);
            let DebitListing { debits, error } =
                list_debits(wallet, sender, [checked_height.next(), height], false, |entry| {
                    entry.payment_id.is_some_and(is_new)
                })
                .await;
            let payment_ids = debits.iter().rev().filter_map(|entry| entry.payment_id);
            let payment_ids = Vec::from_iter(payment_ids.filter(|&id| known_ids.insert(id)));
            let credits = fetch_credits(wallet, sender, &payment_ids).await?;
            credits.into_iter().for_each(|credit| self.add_credit(credit, true));
            // The replica that has failed may be the honest one.
            self.options.trust_statement = error.is_none();
        }
        if !self.options.trust_statement {
            let heights = [checked_height, height];
            let credits = prove_new_payments(wallet, &self.state, &self.matcher, heights).await;
            let credits = credits.map_err(|error| {
                anyhow!(
                    "the ledger cannot show what payout {:?} has paid. It needs nodes or archives \
                     that retain the sender's history from height {checked_height}. Run the \
                     command again once they answer, name them with --node, or pass the payout's \
                     latest journal as --journal: {error:#}",
                    self.state.payout_id
                )
            })?;
            credits.into_iter().for_each(|credit| self.add_credit(credit, true));
        }
        (self.state.checked_height, self.state.is_latest_record) = (height, false);
        self.match_rows()
    }

    async fn send_lock(&mut self, round: Round, lock: Lock) -> anyhow::Result<()> {
        let operation = lock.to_operation(self.state.sender, self.wallet.spec().shard_count());
        let entry = BatchEntry::Payment(self.matcher.ids.get_lock_id(round), operation);
        self.batch_rows.clear();
        self.execute_batch(round, &[entry]).await.map(drop)
    }

    async fn send_round(&mut self, round: Round, positions: Positions) -> anyhow::Result<()> {
        let (rows, mut entries) = (self.matcher.rows, Vec::new());
        self.has_sent_rows = true;
        self.has_concurrent_run |= self.locked_round != Some(round);
        self.batch_rows.clear();
        for (index, id) in self.matcher.assign_ids(round, positions, &self.state.paid) {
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
        // The ledger declines a lock, and refuses it if another run's lock has used the id.
        if self.batch_rows.is_empty() && receipts.iter().any(|one| one.status.state == Declined) {
            self.locked_round = Some(round);
        }
        let is_used = |receipt: &Receipt| !matches!(receipt.status.state, Expired | Unknown);
        let are_ids_used = receipts.iter().all(is_used);
        ensure!(
            are_ids_used || self.get_window_start_ms() != round.window_start_ms,
            "the network did not execute a transaction before its expiry"
        );
        Ok(are_ids_used)
    }
}

/// Attempts need no durable record: a later run reuses their ids, or finds them from the locks.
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
