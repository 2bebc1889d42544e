//! Many operations of one sender, each executed at most once across crashes.
//!
//! Outcomes come from one proved look-up of all open payment ids per block. The responses to
//! submissions only schedule resubmissions.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    error::Error,
    io,
};

use basalt_api::{BatchItem, ReadQuery, TransactionState};
use basalt_runtime::compute_payment_sort_key;
use basalt_types::{Height, Operation, PaymentId, SignedTransaction};
use rayon::prelude::*;
use tokio::time::Instant;

use crate::{
    Attempt, Client, ClientError, NodeClient, NodeError, Receipt, Rejection, Sender,
    client::build_call_options,
    outcomes::OpenAttempts,
    submission::{MAX_ATTEMPT_COUNT, RESUBMISSION_BLOCKS},
};

/// Maximum number of signed transactions that have not executed. Further entries wait unsigned.
/// It covers two full chunks, because new transactions can miss the block after an outcome.
const MAX_PENDING_TRANSACTIONS: usize = 28_672;
const TRANSACTIONS_PER_REQUEST: usize = 2048;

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
        for (index, entry) in entries.iter().enumerate() {
            self.validate_operation(sender.account(), entry.get_operation())?;
            if let Some(id) = entry.get_payment_id().filter(|&id| !payment_ids.insert(id)) {
                let cause =
                    format!("entry {index} repeats the payment id {id} of an earlier entry");
                return Err(Rejection::InvalidOperation(cause).into());
            }
            match entry {
                BatchEntry::New(_) => unsigned.push_back((index, None)),
                BatchEntry::Payment(payment_id, operation) => {
                    if matches!(operation, Operation::OpenAccount { .. }) {
                        opening_ids.push(*payment_id);
                    }
                    unsigned.push_back((index, Some(*payment_id)))
                }
                BatchEntry::Attempted(attempt) => attempts.push((index, attempt.clone())),
            }
        }
        self.check_opening_ids(sender.account(), &opening_ids).await?;
        unsigned.make_contiguous().sort_by_cached_key(|&(_, id)| compute_sort_key(sender, id));
        let run = BatchRun {
            client: self,
            sender,
            entries,
            journal,
            open: OpenAttempts::new(self, sender.account(), &attempts)?,
            unsigned,
            pending: BTreeMap::new(),
            attempt_counts: vec![0; entries.len()],
            receipts: vec![None; entries.len()],
            progressed_at: Instant::now(),
            last_error: None,
        };
        run.execute_entries(attempts).await.map_err(ClientError::BatchInterrupted)
    }

    /// Fails if `transaction_timeout` has passed since `progressed_at`.
    pub(crate) fn check_progress(
        &self,
        progressed_at: Instant,
        last_error: Option<&str>,
    ) -> Result<(), Interruption> {
        let (timeout, cause) = (self.options.transaction_timeout, last_error.unwrap_or("none"));
        if progressed_at.elapsed() > timeout {
            return Err(format!("no progress for {timeout:?}; last node error: {cause}").into());
        }
        Ok(())
    }
}

/// In any other order, each chunk's ids would be scattered among those of the earlier chunks.
fn compute_sort_key(sender: &Sender, payment_id: Option<PaymentId>) -> impl Ord + use<> {
    payment_id.map(|id| compute_payment_sort_key(sender.account(), id))
}

struct PendingTransaction<'a> {
    signed: SignedTransaction,
    /// The height from which the next submission is due.
    due_height: Height,
    /// The node that claimed to accept the last submission.
    accepted_by: Option<&'a NodeClient>,
}

struct BatchRun<'a, J> {
    client: &'a Client,
    sender: &'a Sender,
    entries: &'a [BatchEntry],
    journal: &'a mut J,
    open: OpenAttempts,
    /// Entry indexes with their payment ids, unless those are still to be generated.
    unsigned: VecDeque<(usize, Option<PaymentId>)>,
    pending: BTreeMap<usize, PendingTransaction<'a>>,
    attempt_counts: Vec<u8>,
    receipts: Vec<Option<Receipt>>,
    progressed_at: Instant,
    last_error: Option<String>,
}

impl<'a, J: BatchJournal> BatchRun<'a, J> {
    async fn execute_entries(
        mut self,
        resumed: Vec<(usize, Attempt)>,
    ) -> Result<Vec<Receipt>, Interruption> {
        self.client.get_recent_height().await?;
        self.sign_attempts(resumed).await?;
        self.collect_receipts().await?;
        while !(self.unsigned.is_empty() && self.open.is_empty()) {
            let last_error = self.open.get_lookup_error().or(self.last_error.as_deref());
            self.client.check_progress(self.progressed_at, last_error)?;
            self.start_attempts().await?;
            self.submit_due_transactions().await;
            self.client.wait_for_height(self.client.get_verified_height().next()).await?;
            self.collect_receipts().await?;
        }
        Ok(self.receipts.into_iter().map(|receipt| receipt.expect("every entry ended")).collect())
    }

    async fn start_attempts(&mut self) -> Result<(), Interruption> {
        let capacity = MAX_PENDING_TRANSACTIONS.saturating_sub(self.pending.len());
        let (client, mut attempts) = (self.client, Vec::new());
        for (index, payment_id) in self.unsigned.drain(..capacity.min(self.unsigned.len())) {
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
        self.sign_attempts(attempts).await
    }

    async fn sign_attempts(&mut self, attempts: Vec<(usize, Attempt)>) -> Result<(), Interruption> {
        let (domain, secret_key) =
            (*self.client.spec.signing_domain(), self.sender.secret_key.clone());
        let sign_attempt = move |(index, Attempt { transaction, .. })| {
            (index, transaction.sign(&domain, &secret_key))
        };
        let sign_all = move || attempts.into_par_iter().map(sign_attempt).collect::<Vec<_>>();
        for (index, signed) in tokio::task::spawn_blocking(sign_all).await? {
            self.attempt_counts[index] += 1;
            let pending = PendingTransaction { signed, due_height: Height(0), accepted_by: None };
            self.pending.insert(index, pending);
        }
        Ok(())
    }

    async fn submit_due_transactions(&mut self) {
        let (client, height) = (self.client, self.client.get_verified_height());
        let mut due: Vec<_> =
            self.pending.iter_mut().filter(|(_, pending)| pending.due_height <= height).collect();
        // The node that accepted an overdue transaction may have dropped it.
        for node in due.iter_mut().filter_map(|(_, pending)| pending.accepted_by.take()) {
            client.pool.demote_node(node);
        }
        due.sort_by_cached_key(|(_, pending)| {
            compute_sort_key(self.sender, pending.signed.transaction.replay_key.get_payment_id())
        });
        let (indexes, transactions): (Vec<_>, Vec<_>) =
            due.into_iter().map(|(&index, pending)| (index, pending.signed.clone())).unzip();

        let shard = client.spec.get_shard(self.sender.account());
        let options = build_call_options(
            Some(shard),
            client.options.request_timeout,
            client.get_block_interval(),
        );
        let query = ReadQuery { min_height: Some(height) };
        for (indexes, transactions) in indexes
            .chunks(TRANSACTIONS_PER_REQUEST)
            .zip(transactions.chunks(TRANSACTIONS_PER_REQUEST))
        {
            let request = |node: &'a NodeClient| async move {
                // A restore can precede any retry.
                client.check_branch().await.map_err(NodeError::from_invalid_response)?;
                Ok((node, node.submit_batch(client.spec.chain_id(), transactions, query).await?))
            };
            match client.pool.call_any(options, request).await {
                Ok((node, response)) => {
                    self.schedule_resubmissions(indexes, response.results, node)
                }
                Err(failures) => return self.last_error = Some(failures.to_string()),
            }
        }
    }

    fn schedule_resubmissions(
        &mut self,
        indexes: &[usize],
        results: Vec<BatchItem>,
        node: &'a NodeClient,
    ) {
        let interval_ms = self.client.spec.parameters().block_interval_ms;
        if results.iter().any(|item| item.error.is_some()) {
            self.client.pool.demote_node(node);
        }
        for (index, item) in indexes.iter().zip(results) {
            let retry_after_ms = item.error.as_ref().and_then(|problem| problem.retry_after_ms);
            let delay_blocks = retry_after_ms.map_or(RESUBMISSION_BLOCKS, |delay_ms| {
                delay_ms.div_ceil(interval_ms).min(RESUBMISSION_BLOCKS)
            });
            let pending = self.pending.get_mut(index).expect("a submitted transaction is pending");
            pending.due_height =
                self.client.get_verified_height().saturating_add(delay_blocks.into());
            match item.error {
                Some(problem) => self.last_error = Some(NodeError::Problem(problem).to_string()),
                None => pending.accepted_by = Some(node),
            }
        }
    }

    async fn collect_receipts(&mut self) -> Result<(), Interruption> {
        let mut final_receipts = Vec::new();
        let receipts = self.open.poll_receipts(self.client).await?;
        self.client.check_branch_within(self.client.options.transaction_timeout).await?;
        for (index, receipt) in receipts {
            let (state, was_pending) =
                (receipt.status.state, self.pending.remove(&index).is_some());
            if state.is_executed() && (was_pending || state.is_final()) {
                self.progressed_at = Instant::now();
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
