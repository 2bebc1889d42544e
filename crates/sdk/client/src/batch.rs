//! Many operations of one sender, each executed at most once across crashes.
//!
//! Outcomes come from one proved look-up of all open payment ids per block. The responses to
//! submissions only schedule resubmissions.

use std::{
    collections::{HashSet, VecDeque},
    error::Error,
    io,
};

use basalt_api::TransactionState;
use basalt_runtime::compute_payment_sort_key;
use basalt_types::{Operation, PaymentId};
use tokio::time::Instant;

use crate::{
    Attempt, Client, ClientError, Receipt, Rejection, Sender,
    outbox::{MAX_PENDING_TRANSACTIONS, Outbox},
    outcomes::OpenAttempts,
    submission::MAX_ATTEMPT_COUNT,
};

/// Each call of the signer has at most this many times the messages of the previous one.
const SIGNING_GROWTH_FACTOR: f64 = 32.0;
/// The intended duration of one call of a slow signer, in block intervals.
const SIGNING_BLOCKS: u32 = 2;
/// The same for a signer with a large fixed cost, whose calls may take twice as long as its fastest.
const MAX_SIGNING_BLOCKS: u32 = 8;

/// Entries that cannot execute occupy the outbox until they expire, so its limit stays above this.
const MIN_PENDING_COUNT: usize = 64;

type Interruption = Box<dyn Error + Send + Sync>;

/// One operation of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchEntry {
    /// An operation without any attempt that may have executed. It gets a new payment id.
    New(Operation),
    /// An operation under the caller's payment id, which any process may have sent before.
    Payment(PaymentId, Operation),
    /// The latest journaled attempt of an operation, if the journal has no receipt after it.
    Attempted(Attempt),
}

impl BatchEntry {
    fn get_payment_id(&self) -> Option<PaymentId> {
        match self {
            Self::New(_) => None,
            Self::Payment(payment_id, _) => Some(*payment_id),
            Self::Attempted(attempt) => attempt.transaction.replay_key.get_payment_id(),
        }
    }

    fn get_operation(&self) -> &Operation {
        match self {
            Self::New(operation) | Self::Payment(_, operation) => operation,
            Self::Attempted(attempt) => &attempt.transaction.operation,
        }
    }
}

/// The durable record from which an interrupted batch resumes. Indexes refer to its entries.
pub trait BatchJournal {
    /// Stores `attempts` durably. None of them is submitted before this returns.
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()>;

    /// Stores the final outcome of the latest attempt of each entry. Losing these is safe.
    fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()>;
}

impl Client {
    /// Executes independent operations in any order, and returns a receipt for each entry.
    ///
    /// A receipt's state is final, `Refused` if its payment id was used with other terms, or
    /// `Unknown` if no node retains the evidence. After an error, call this again with the entries
    /// that follow from `journal`. Two entries with one payment id fail the call before it sends.
    pub async fn execute_batch(
        &self,
        sender: &Sender,
        entries: &[BatchEntry],
        journal: &mut impl BatchJournal,
    ) -> Result<Vec<Receipt>, ClientError> {
        let (mut unsigned, mut attempts) = (VecDeque::new(), Vec::new());
        let (mut opening_ids, mut payment_ids) = (Vec::new(), HashSet::new());
        let mut lowered_attempts = Vec::new();
        for (index, entry) in entries.iter().enumerate() {
            self.validate_operation(sender.account(), entry.get_operation()).await?;
            sender.list_key_proofs(entry.get_operation())?;
            if let Some(id) = entry.get_payment_id().filter(|&id| !payment_ids.insert(id)) {
                let cause =
                    format!("entry {index} repeats the payment id {id} of an earlier entry");
                return Err(Rejection::InvalidOperation(cause).into());
            }
            if let Some(id) = entry.get_payment_id() {
                let from = self.resolve_sender(sender.account(), id, entry.get_operation()).await?;
                if from != sender.account() {
                    let cause = format!(
                        "controller {from} has used id {id}; execute_payment returns its outcome"
                    );
                    return Err(Rejection::InvalidOperation(cause).into());
                }
            }
            match entry {
                BatchEntry::New(_) => unsigned.push_back((index, None)),
                BatchEntry::Payment(payment_id, operation) => {
                    if matches!(operation, Operation::OpenAccount { .. }) {
                        opening_ids.push(*payment_id);
                    }
                    unsigned.push_back((index, Some(*payment_id)))
                }
                BatchEntry::Attempted(attempt) => match self.lower_attempt(attempt).await {
                    Ok(None) => attempts.push((index, attempt.clone())),
                    Ok(Some(lowered)) => lowered_attempts.push((index, lowered)),
                    Err(error) => return Err(self.build_interruption(error.into())),
                },
            }
        }
        self.check_opening_ids(sender.account(), &opening_ids).await?;
        unsigned.make_contiguous().sort_by_cached_key(|&(_, id)| compute_sort_key(sender, id));
        attempts.extend(lowered_attempts.iter().cloned());
        let open = OpenAttempts::new(self, sender.account(), &attempts)?;
        if !lowered_attempts.is_empty() {
            let result = journal.record_attempts(&lowered_attempts);
            result.map_err(|error| self.build_interruption(error.into()))?;
        }
        let run = BatchRun {
            client: self,
            sender,
            entries,
            journal,
            open,
            unsigned,
            resumed: attempts.into(),
            outbox: Outbox::new(self, self.spec.get_shard(sender.account())),
            messages_per_call: 1,
            fastest_call: std::time::Duration::MAX,
            max_pending_count: MAX_PENDING_TRANSACTIONS,
            executed_count: 0,
            executed_counts_at_signing: vec![0; entries.len()],
            attempt_counts: vec![0; entries.len()],
            receipts: vec![None; entries.len()],
            progressed_at: Instant::now(),
        };
        let mut receipts =
            run.execute_entries().await.map_err(|cause| self.build_interruption(cause))?;
        for receipt in &mut receipts {
            self.add_account_status(receipt).await;
        }
        Ok(receipts)
    }

    pub(crate) fn build_interruption(&self, cause: Interruption) -> ClientError {
        self.check_incarnation().err().unwrap_or(ClientError::BatchInterrupted(cause))
    }

    /// Fails if `transaction_timeout` has passed since `progressed_at`.
    pub(crate) fn check_progress(
        &self,
        progressed_at: Instant,
        last_error: Option<&str>,
    ) -> Result<(), Interruption> {
        let (timeout, cause) = (self.options.transaction_timeout, last_error.unwrap_or("none"));
        if progressed_at.elapsed() >= timeout {
            return Err(format!("no progress for {timeout:?}; last node error: {cause}").into());
        }
        Ok(())
    }
}

/// In any other order, each chunk's ids would be scattered among those of the earlier chunks.
fn compute_sort_key(sender: &Sender, payment_id: Option<PaymentId>) -> impl Ord + use<> {
    payment_id.map(|id| compute_payment_sort_key(sender.account(), id))
}

struct BatchRun<'a, J> {
    client: &'a Client,
    sender: &'a Sender,
    entries: &'a [BatchEntry],
    journal: &'a mut J,
    open: OpenAttempts,
    /// Entry indexes with their payment ids, unless those are still to be generated.
    unsigned: VecDeque<(usize, Option<PaymentId>)>,
    /// The journaled attempts that this run has not signed.
    resumed: VecDeque<(usize, Attempt)>,
    outbox: Outbox<'a>,
    /// The number of transactions that the signer is expected to sign within `SIGNING_BLOCKS`.
    messages_per_call: usize,
    fastest_call: std::time::Duration,
    /// Falls to what the network executes within a signature's lifetime, and rises with each execution.
    max_pending_count: usize,
    executed_count: usize,
    /// For each entry, `executed_count` when its latest attempt was signed.
    executed_counts_at_signing: Vec<usize>,
    /// For each entry, the consecutive attempts during which no entry has executed.
    attempt_counts: Vec<u8>,
    receipts: Vec<Option<Receipt>>,
    progressed_at: Instant,
}

impl<J: BatchJournal> BatchRun<'_, J> {
    async fn execute_entries(mut self) -> Result<Vec<Receipt>, Interruption> {
        self.client.get_recent_height().await?;
        self.collect_receipts().await?;
        while !(self.unsigned.is_empty() && self.open.is_empty()) {
            let last_error = self.open.get_lookup_error().or(self.outbox.last_error.as_deref());
            self.client.check_progress(self.progressed_at, last_error)?;
            self.sign_next_entries().await?;
            // The outbox keeps the error, and the next iteration retries.
            let _ = self.outbox.submit_due_transactions().await;
            self.client.wait_for_height(self.client.get_verified_height().next()).await?;
            self.collect_receipts().await?;
        }
        Ok(self.receipts.into_iter().map(|receipt| receipt.expect("every entry ended")).collect())
    }

    /// Starts calls of the signer for one block interval, so that no transaction expires while a slow signer works
    /// on later ones.
    async fn sign_next_entries(&mut self) -> Result<(), Interruption> {
        let interval = self.client.get_block_interval();
        let end_time = Instant::now() + interval;
        while Instant::now() < end_time {
            let capacity = self.max_pending_count.saturating_sub(self.outbox.len());
            let (indexes, attempts): (Vec<_>, Vec<_>) =
                self.start_attempts(capacity.min(self.messages_per_call))?.into_iter().unzip();
            if indexes.is_empty() {
                break;
            }
            let started_at = Instant::now();
            let signed_attempts = self.client.sign_attempts(self.sender, attempts).await?;
            let duration = started_at.elapsed();
            self.fastest_call = self.fastest_call.min(duration);
            let max_duration = (2 * self.fastest_call)
                .clamp(interval * SIGNING_BLOCKS, interval * MAX_SIGNING_BLOCKS);
            let speed_ratio = max_duration.div_duration_f64(duration);
            let count = indexes.len() as f64 * speed_ratio.min(SIGNING_GROWTH_FACTOR);
            if speed_ratio < 1.0 || count as usize > self.messages_per_call {
                self.messages_per_call = (count as usize).max(1);
            }
            for (index, signed) in indexes.into_iter().zip(signed_attempts) {
                self.attempt_counts[index] += 1;
                self.executed_counts_at_signing[index] = self.executed_count;
                self.outbox.add_transaction(index, signed);
            }
        }
        Ok(())
    }

    /// Returns up to `max_count` journaled attempts to sign.
    fn start_attempts(&mut self, max_count: usize) -> io::Result<Vec<(usize, Attempt)>> {
        self.resumed.retain(|&(index, _)| self.receipts[index].is_none());
        if !self.resumed.is_empty() {
            return Ok(self.resumed.drain(..max_count.min(self.resumed.len())).collect());
        }
        let (client, mut attempts) = (self.client, Vec::new());
        for (index, payment_id) in self.unsigned.drain(..max_count.min(self.unsigned.len())) {
            let (from, operation) = (self.sender.account(), self.entries[index].get_operation());
            let payment_id =
                payment_id.unwrap_or_else(|| client.generate_operation_id(from, operation));
            let attempt = client.build_attempt(from, payment_id, operation.clone());
            self.open.add_attempt(client, index, attempt.clone());
            attempts.push((index, attempt));
        }
        if !attempts.is_empty() {
            self.journal.record_attempts(&attempts)?;
        }
        Ok(attempts)
    }

    async fn collect_receipts(&mut self) -> Result<(), Interruption> {
        let mut final_receipts = Vec::new();
        let receipts = self.open.poll_receipts(self.client).await?;
        for (index, receipt) in receipts {
            let receipt = receipt.mark_conflict(self.entries[index].get_operation());
            let (state, was_pending) =
                (receipt.status.state, self.outbox.remove_transaction(index));
            if state.is_executed() && (was_pending || state.is_final()) {
                self.progressed_at = Instant::now();
            }
            if state.is_executed() && was_pending {
                self.executed_count += 1;
                self.max_pending_count = (self.max_pending_count + 1).min(MAX_PENDING_TRANSACTIONS);
            }
            // A rate limit or a congested destination admits only some of the signed transactions.
            let admitted_count = self.executed_count - self.executed_counts_at_signing[index];
            if state == TransactionState::Expired && was_pending && admitted_count > 0 {
                self.attempt_counts[index] = 0;
                self.max_pending_count =
                    self.max_pending_count.min(admitted_count.max(MIN_PENDING_COUNT));
            }
            if state == TransactionState::Expired
                && self.attempt_counts[index] < MAX_ATTEMPT_COUNT
                && receipt.payment_id.is_none_or(|id| self.client.check_creation_time(id).is_ok())
            {
                self.unsigned.push_back((index, receipt.payment_id));
            }
            if !matches!(state, TransactionState::Debited | TransactionState::Unknown) {
                final_receipts.push((index, receipt.clone()));
            }
            self.receipts[index] = Some(receipt);
        }
        if !final_receipts.is_empty() {
            self.journal.record_receipts(&final_receipts)?;
        }
        Ok(())
    }
}
