//! One run of a payout. It establishes what is paid, locks a round for its file, and sends the rest.
//!
//! No row is paid twice, because:
//! - Round 0 of a window starts after the ids of earlier windows have expired, and each further
//!   round after every id of the previous one is used.
//! - A run sends rows only after it has proved the payments through the height of the round's lock,
//!   so it knows all those of earlier rounds.
//! - All runs of a round have the same row keys, and therefore the same ids.
//! - A run's proofs and signatures belong to one incarnation of the chain, so nothing that it has
//!   sent can execute after a restart.

use std::io;

use basalt_api::TransactionState::{Credited, Declined, Expired, Unknown};
use basalt_client::{Attempt, BatchEntry, BatchJournal, Client, ClientError, Receipt, Sender};
use basalt_types::{AccountId, Height};

use crate::{
    Journal, JournalError, Outcome, Payment, PayoutError, PayoutName, PayoutRow,
    error::report_rows,
    ids::{Lock, MAX_ROW_COUNT, PayoutIds, Positions, Round, has_ascii_folding},
    journal::Record,
    matching::RowMatcher,
    rounds::{UsedLock, fetch_last_lock},
    row::list_id_errors,
};

/// The shortest id window, in block intervals, in which a lock and then its rows can execute. The
/// second half of such a window is reserved for late chunks.
pub const MIN_PAYOUT_WINDOW_BLOCKS: u64 = 6;
/// A run stops after this many consecutive locks and batches that pay no row.
const MAX_IDLE_STEPS: usize = 12;

/// Receives a line of text for the user.
pub type ProgressCallback = Box<dyn Fn(&str) + Send + Sync>;

/// What only the user can know about the rows, and where progress goes.
#[derive(Default)]
pub struct PayoutOptions {
    /// States that no release before 0.3.0 has paid an unpaid row, although it paid an equal amount
    /// to that recipient or its history is pruned. An equal reference is still refused.
    pub new_payments: bool,
    /// States that these are the rows that the payout has paid, although references have changed.
    pub accept_changed_references: bool,
    /// Is called whenever rows become final.
    pub progress: Option<ProgressCallback>,
}

/// The proved payments of a payout.
#[derive(Default)]
pub(crate) struct PayoutState {
    /// The credited transfers.
    pub paid: Vec<Outcome>,
    /// `paid` has every debit of the payout through this height.
    pub checked_height: Height,
    /// The length of the prefix of `paid` that the journal has, unless its records are outdated.
    pub saved_count: Option<usize>,
    /// The `checked_height` that this run has saved last.
    saved_height: Option<Height>,
    /// Whether the journal had a record of the payout before this run.
    pub is_recorded: bool,
}

/// One run of a payout.
pub struct Payout<'a> {
    pub(crate) client: &'a Client,
    pub(crate) sender: AccountId,
    pub(crate) name: String,
    pub(crate) options: PayoutOptions,
    pub(crate) journal: Option<Journal>,
    pub(crate) state: PayoutState,
    pub(crate) matcher: RowMatcher<'a>,
    /// The credited transfer of each row, or else its open one or the decline of this run.
    pub(crate) outcomes: Vec<Option<Outcome>>,
    /// The row index of each entry of the current batch. It is empty for a lock.
    batch_rows: Vec<usize>,
    /// A verified height before the run sent anything. `None` before the first reconciliation.
    pub(crate) start_height: Option<Height>,
    /// The payout has no payment at or below this height.
    min_height: Height,
    /// No block from this height on has a version below 3. It is 0 if the genesis has none.
    upgrade_height: Height,
    /// The unpaid rows were compared with the payments of earlier releases through this height.
    compared_height: Height,
    /// The result of the last reconciliation, until it is sent.
    next_step: Option<Step>,
    /// The latest round whose lock this run has signed.
    locked_round: Option<Round>,
    has_sent_rows: bool,
    pub(crate) is_reconciled: bool,
    pub(crate) is_interrupted: bool,
    pub(crate) has_concurrent_run: bool,
}

/// What a run must send next.
enum Step {
    Lock(Round),
    Rows(Round, Positions),
    Done,
}

impl<'a> Payout<'a> {
    /// Creates a run of the payout that `sender` has named `name`, without sending a request.
    pub fn new(
        client: &'a Client,
        sender: AccountId,
        name: &PayoutName,
        rows: &'a [PayoutRow],
        options: PayoutOptions,
    ) -> Result<Self, PayoutError> {
        refuse_unless!(rows.len() <= MAX_ROW_COUNT, "the payout has over {MAX_ROW_COUNT} rows");
        let rows_to_sender = rows.iter().filter(|row| row.payment.to == sender);
        let errors =
            rows_to_sender.map(|row| format!("line {}: the recipient is the sender", row.line));
        let has_ids = rows.iter().any(|row| !row.id.is_empty());
        let id_errors = if has_ids { list_id_errors(rows) } else { Vec::new() };
        report_rows("the payout", &Vec::from_iter(errors.chain(id_errors)))?;
        let window_ms = client.spec().parameters().get_payment_id_window_ms();
        Ok(Self {
            client,
            sender,
            name: name.as_str().to_owned(),
            options,
            journal: None,
            state: PayoutState::default(),
            matcher: RowMatcher::new(PayoutIds::new(sender, name.as_str(), window_ms), rows),
            outcomes: vec![None; rows.len()],
            batch_rows: Vec::new(),
            start_height: None,
            min_height: Height(0),
            upgrade_height: Height(0),
            compared_height: Height(0),
            next_step: None,
            locked_round: None,
            has_sent_rows: false,
            is_reconciled: false,
            is_interrupted: false,
            has_concurrent_run: false,
        })
    }

    /// Returns the rows that have no outcome or were declined.
    pub(crate) fn iter_unsent_rows(&self) -> impl Iterator<Item = &Payment> {
        let rows = self.matcher.rows.iter().zip(&self.outcomes);
        rows.filter(|(_, outcome)| outcome.as_ref().is_none_or(|one| one.status.state == Declined))
            .map(|(row, _)| &row.payment)
    }

    fn add_credit(&mut self, credit: Outcome, is_from_other_run: bool) {
        self.has_concurrent_run |=
            is_from_other_run && credit.status.debit_height > self.start_height;
        self.state.paid.push(credit);
    }

    /// Records what a run has proved without sending, which may be pruned before the next one. It does
    /// nothing unless the payout is paid or the journal already has it.
    pub fn save_progress(&mut self) -> Result<(), PayoutError> {
        if (self.state.is_recorded || (self.is_reconciled && self.is_paid()))
            && self.start_height.is_some()
        {
            self.save_state()?;
        }
        Ok(())
    }

    /// Appends what the journal lacks.
    fn save_state(&mut self) -> Result<(), JournalError> {
        let PayoutState { paid, checked_height, saved_count, saved_height, .. } = &mut self.state;
        let is_saved = (*saved_count, *saved_height) == (Some(paid.len()), Some(*checked_height));
        let Some(journal) = self.journal.as_mut().filter(|_| !is_saved) else { return Ok(()) };
        let (height, block_hash) =
            self.client.get_verified_block().expect("the run has read a head");
        journal.append_record(Record {
            chain_id: *self.client.spec().chain_id(),
            incarnation_id: Some(*self.client.spec().incarnation_id()),
            sender: self.sender,
            height,
            block_hash,
            payout_id: self.name.clone(),
            is_complete: saved_count.is_none(),
            paid: paid[saved_count.unwrap_or(0)..].to_vec(),
            checked_height: *checked_height,
            ..Default::default()
        })?;
        (*saved_count, *saved_height) = (Some(paid.len()), Some(*checked_height));
        Ok(())
    }

    /// Returns whether every row is proved paid, so that the run needs no key.
    pub fn is_paid(&self) -> bool {
        self.state.paid.len() == self.matcher.rows.len()
    }

    fn is_new_decline(&self, Outcome { status, .. }: &Outcome) -> bool {
        status.state == Declined && status.debit_height > self.start_height
    }

    /// Sets `outcomes` to the payout's credits and this run's declines. Fails if a credit has no
    /// row: that row may have been edited, and paying the new version would pay it twice. A row with
    /// another reference may be a new payment, which must not count as paid.
    fn match_rows(&mut self) -> Result<(), PayoutError> {
        let accepts_references = self.options.accept_changed_references;
        let mut credits = Vec::from_iter(self.state.paid.iter().map(Some));
        let mut previous_outcomes = std::mem::take(&mut self.outcomes).into_iter();
        let (matches, mut changed_row) = (self.matcher.match_payments(&self.state.paid), None);
        for (row, index) in self.matcher.rows.iter().zip(&matches) {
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
                let mut rows = self.matcher.rows.iter().zip(&matches);
                let has_equal_row = rows.any(|(row, index)| {
                    index.is_none() && row.payment.get_terms() == payment.get_terms()
                });
                let cause = if has_equal_row {
                    "that run's name was spelled differently, or the row had another id. \
                     Restore that name or id"
                } else {
                    "the file has no such row. Restore the row, and add any correction as a new row"
                };
                (payment, cause.to_owned())
            }
        };
        let (name, summary) = (&self.name, payment.format_summary(self.client.spec()));
        Err(PayoutError::Refused(format!(
            "payout {name:?} has paid {summary}, but {cause}. A new payout needs a new --payout-id"
        )))
    }

    /// Proves which rows are paid, and fails if the others must not be sent. It sends nothing.
    pub async fn reconcile_rows(&mut self) -> Result<(), PayoutError> {
        let height = self.client.get_head_height().await?;
        if self.start_height.is_none() {
            [self.min_height, self.upgrade_height] = self.find_upgrade_heights().await?;
            self.start_height = Some(height);
        }
        let step = self.select_step().await?;
        (self.next_step, self.is_reconciled) = (Some(step), true);
        Ok(())
    }

    /// Fails unless a node confirms that the chain of the run's proofs still runs.
    async fn confirm_chain(&self) -> Result<(), ClientError> {
        self.client.get_head_height().await?;
        // This asks more nodes, of which one may know of a restart.
        self.client.update_epochs().await?;
        self.client.check_incarnation()
    }

    async fn select_step(&mut self) -> Result<Step, PayoutError> {
        let client = self.client;
        let round = Round { window_start_ms: self.get_window_start_ms(), index: 0 };
        let last_lock =
            fetch_last_lock(client, self.sender, &self.matcher.ids, round.window_start_ms).await?;
        let lock_height = last_lock.as_ref().map(|lock| lock.height).unwrap_or_default();
        let height = client.wait_for_height(lock_height).await?;
        self.adopt_payments(height).await?;
        self.check_positions(self.matcher.select_positions(&self.state.paid))?;
        if self.is_paid() {
            return Ok(Step::Done);
        }
        refuse_unless!(
            has_ascii_folding(&self.name) || last_lock.is_some() || !self.state.paid.is_empty(),
            "no payout has the name {:?}, in which a character could be the look-alike of another; \
             nothing was sent. To continue a payout, restore its exact name. A new name may have \
             only ASCII characters and Latin letters with accents",
            self.name
        );
        if self.upgrade_height > Height(0) {
            self.check_earlier_payments(self.upgrade_height, [self.compared_height.next(), height])
                .await?;
            self.compared_height = height;
        }
        let parameters = client.spec().parameters();
        let window_ms = parameters.get_payment_id_window_ms();
        let min_window_ms = MIN_PAYOUT_WINDOW_BLOCKS * u64::from(parameters.block_interval_ms);
        refuse_unless!(
            window_ms >= min_window_ms,
            "the chain's payment_id_window_ms is {window_ms}, expected at least {min_window_ms} for \
             a payout; nothing was sent"
        );
        let Some(UsedLock { round, lock, .. }) = last_lock else { return Ok(Step::Lock(round)) };
        let (name, end_ms) = (&self.name, round.window_start_ms + window_ms);
        let seconds = end_ms.saturating_sub(client.get_verified_timestamp_ms()) / 1000 + 1;
        if self.state.paid.len() >= lock.row_count {
            refuse_unless!(
                round.index < u8::MAX,
                "payout {name:?} has used all 256 rounds; run it again in {seconds} s"
            );
            return Ok(Step::Lock(Round { index: round.index + 1, ..round }));
        }
        let is_usable = |&positions: &Positions| {
            [Positions::Sorted, self.matcher.select_positions(&self.state.paid)]
                .contains(&positions)
        };
        let positions = self.matcher.find_positions(lock).filter(is_usable).ok_or_else(|| {
            PayoutError::Refused(format!(
                "a run of payout {name:?} with other rows ({} in all) or another spelling of the \
                 name is unfinished. Finish it with its own command, or run this one again in \
                 {seconds} s",
                lock.row_count
            ))
        })?;
        self.check_positions(positions)?;
        Ok(Step::Rows(round, positions))
    }

    /// Fails if release 0.3.0 has chosen `positions`, with which another id can pass for a paid one.
    fn check_positions(&self, positions: Positions) -> Result<(), PayoutError> {
        refuse_unless!(
            positions == self.matcher.select_positions(&[]),
            "release 0.3.0 began payout {:?}, so its payments do not prove the file's ids; nothing \
             was sent. Pay the rows that the sender's statement lacks under a new --payout-id",
            self.name
        );
        Ok(())
    }

    /// Sends the unpaid rows until all are paid or the ledger declines one.
    /// [`Self::iter_results`] then has the state of each, also after an error. The error of an
    /// [interrupted](Self::is_interrupted) run is a [`ClientError`] with the disposition `Unknown`.
    pub async fn pay_rows(&mut self, sender: &Sender) -> Result<(), PayoutError> {
        let (account, expected) = (sender.account(), self.sender);
        refuse_unless!(
            account == expected,
            "the signing account is {account}, expected {expected}"
        );
        if self.next_step.is_none() {
            self.reconcile_rows().await?;
        }
        if !self.is_paid() {
            self.check_sending(sender).await?;
        }
        self.save_state()?;
        let result = self.send_steps(sender).await;
        self.is_interrupted |= result.is_err() && self.has_sent_rows;
        if !self.is_interrupted {
            return result;
        }
        // A restart may have undone every payment, and nodes that do not answer cannot report it.
        if self.confirm_chain().await.is_err() {
            self.outcomes.fill(None);
            self.client.check_incarnation()?;
        }
        result.map_err(PayoutError::into_interruption)
    }

    async fn send_steps(&mut self, sender: &Sender) -> Result<(), PayoutError> {
        let mut idle_step_count = 0;
        while idle_step_count < MAX_IDLE_STEPS {
            let paid_count = self.state.paid.len();
            let is_declined = self.outcomes.iter().flatten().any(|one| self.is_new_decline(one));
            let step_result = match self.next_step.take().filter(|_| !is_declined) {
                Some(Step::Lock(round)) => {
                    let positions = self.matcher.select_positions(&self.state.paid);
                    self.send_lock(sender, round, self.matcher.compute_lock(positions)).await
                }
                Some(Step::Rows(round, positions)) => {
                    self.send_round(sender, round, positions).await
                }
                Some(Step::Done) | None => return Ok(()),
            };
            self.is_interrupted = step_result.is_err();
            if self.is_interrupted || self.is_paid() {
                return step_result;
            }
            self.reconcile_rows().await?;
            self.save_state()?;
            let is_idle = self.state.paid.len() == paid_count;
            idle_step_count = if is_idle { idle_step_count + 1 } else { 0 };
        }
        self.is_interrupted = true;
        Err(PayoutError::from_interruption(format!(
            "{MAX_IDLE_STEPS} consecutive steps paid no row"
        )))
    }

    fn get_window_start_ms(&self) -> u64 {
        self.matcher.ids.compute_window_start_ms(self.client.get_verified_timestamp_ms())
    }

    /// Adds the payments through `height` that the journal has not checked.
    async fn adopt_payments(&mut self, height: Height) -> Result<(), PayoutError> {
        let checked_height = self.state.checked_height.max(self.min_height);
        let credits = self.prove_new_payments(checked_height.next(), height).await;
        let (credits, similar_lock) = credits.map_err(|error| {
            error.explain_missing_history(format_args!(
                "the ledger cannot show what payout {:?} has paid. It needs nodes or archives \
                 that retain the sender's history from height {}. Run the command again once they \
                 answer, name them with --node, or pass the payout's latest journal as --journal",
                self.name,
                checked_height.max(Height(1))
            ))
        })?;
        if let Some(id) = similar_lock {
            return Err(PayoutError::Refused(format!(
                "payout {:?} differs only in punctuation from the payout of lock {id}, and would pay \
                 its rows again; nothing was sent. To continue that payout, restore its exact name. \
                 A new payout needs other letters or digits",
                self.name
            )));
        }
        credits.into_iter().for_each(|credit| self.add_credit(credit, true));
        self.state.checked_height = height;
        self.match_rows()
    }

    async fn send_lock(
        &mut self,
        sender: &Sender,
        round: Round,
        lock: Lock,
    ) -> Result<(), PayoutError> {
        let operation =
            lock.to_operation(self.sender, self.client.spec().shard_count(), &self.name);
        let entry = BatchEntry::Payment(self.matcher.ids.get_lock_id(round), operation);
        self.batch_rows.clear();
        self.execute_batch(sender, round, &[entry]).await.map(drop)
    }

    async fn send_round(
        &mut self,
        sender: &Sender,
        round: Round,
        positions: Positions,
    ) -> Result<(), PayoutError> {
        let (rows, mut entries) = (self.matcher.rows, Vec::new());
        self.has_sent_rows = true;
        self.has_concurrent_run |= self.locked_round != Some(round);
        self.batch_rows.clear();
        for (index, id) in self.matcher.assign_ids(round, positions, &self.state.paid) {
            self.batch_rows.push(index);
            entries.push(BatchEntry::Payment(id, rows[index].payment.to_operation()));
        }
        let are_ids_used = self.execute_batch(sender, round, &entries).await?;
        if are_ids_used && !self.is_paid() {
            // Other runs do not read declines, so they cannot see that the round has ended.
            let next_round = Round { index: round.index.saturating_add(1), ..round };
            self.send_lock(sender, next_round, Lock::default()).await?;
        }
        Ok(())
    }

    /// Returns whether the ids of all `entries` were used before the window of `round` ended.
    async fn execute_batch(
        &mut self,
        sender: &Sender,
        round: Round,
        entries: &[BatchEntry],
    ) -> Result<bool, PayoutError> {
        let receipts = self.client.execute_batch(sender, entries, &mut BatchRecorder(self)).await?;
        // The ledger declines a lock, and refuses it if another run's lock has used the id.
        if self.batch_rows.is_empty() && receipts.iter().any(|one| one.status.state == Declined) {
            self.locked_round = Some(round);
        }
        let is_used = |receipt: &Receipt| !matches!(receipt.status.state, Expired | Unknown);
        let are_ids_used = receipts.iter().all(is_used);
        if !are_ids_used && self.get_window_start_ms() == round.window_start_ms {
            let message = "the network did not execute a transaction before its expiry";
            return Err(PayoutError::from_interruption(message.to_owned()));
        }
        Ok(are_ids_used)
    }
}

/// Keeps [`BatchJournal`] out of the public interface, because its receipts count as proved.
struct BatchRecorder<'a, 'b>(&'b mut Payout<'a>);

/// Attempts need no durable record: a later run reuses their ids, or finds them from the locks.
impl BatchJournal for BatchRecorder<'_, '_> {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        self.0.record_attempts(attempts)
    }

    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
        self.0.record_receipts(receipts)
    }
}

impl Payout<'_> {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        for (index, attempt) in attempts {
            let Some(&row_index) = self.batch_rows.get(*index) else { return Ok(()) };
            self.outcomes[row_index] =
                Outcome::from_attempt(attempt, self.client.spec().chain_id());
        }
        Ok(())
    }

    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
        for (index, receipt) in receipts {
            let Some(&row_index) = self.batch_rows.get(*index) else { return Ok(()) };
            let state = receipt.status.state;
            let outcome =
                Outcome::from_receipt(receipt).filter(|_| matches!(state, Credited | Declined));
            self.outcomes[row_index] = outcome.clone();
            if let Some(credit) = outcome.filter(|_| state == Credited) {
                self.add_credit(credit, receipt.is_repeat);
            }
        }
        self.save_state().map_err(io::Error::other)?;
        if let Some(report_progress) = &self.options.progress {
            let (paid_count, row_count) = (self.state.paid.len(), self.matcher.rows.len());
            report_progress(&format!("{paid_count} of {row_count} rows are final"));
        }
        Ok(())
    }
}

/// Bindings run a payout on other threads.
#[cfg(test)]
#[allow(dead_code, clippy::manual_async_fn)]
fn assert_send(mut payout: Payout<'_>, journal: Journal, sender: &Sender) -> impl Send {
    async move {
        payout.load_journal(journal).await?;
        payout.check_recipients().await?;
        payout.check_funds().await?;
        payout.pay_rows(sender).await
    }
}
