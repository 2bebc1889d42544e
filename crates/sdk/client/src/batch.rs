//! Many operations of one sender, each executed at most once across crashes.
//!
//! Outcomes come from the sender's chunks, so verification costs one commit per block instead of
//! one proof per transaction. The responses to submissions only schedule resubmissions.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    error::Error,
    io,
};

use basalt_api::{BatchItem, ReadQuery, TransactionState};
use basalt_types::{Height, Operation, SignedTransaction, Transaction, TransactionId};
use rayon::prelude::*;
use tokio::time::Instant;

use crate::{
    Attempt, Client, ClientError, Deduplication, NodeClient, NodeError, Receipt, Rejection, Sender,
    client::build_call_options,
    nonce_schedule::NonceSchedule,
    submission::{MAX_ATTEMPT_COUNT, RESUBMISSION_BLOCKS},
    tracker::{Tracker, find_destination},
};

/// Maximum number of signed transactions that have not executed. Further entries wait unsigned.
const MAX_PENDING_TRANSACTIONS: usize = 16_384;
const TRANSACTIONS_PER_REQUEST: usize = 2048;

type Interruption = Box<dyn Error + Send + Sync>;

/// One operation of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchEntry {
    /// An operation without any attempt that may have executed.
    New(Operation),
    /// The latest journaled attempt of an operation, if the journal has no receipt after it.
    Attempted(Attempt),
}

impl BatchEntry {
    fn get_operation(&self) -> &Operation {
        match self {
            Self::New(operation) => operation,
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
    /// A receipt's state is final, or `Unknown` if no node retains the history of a resumed
    /// attempt. After an error, call this again with the entries that follow from `journal`.
    ///
    /// With `deduplication`, an entry that a concurrent run executes is journaled and reported as
    /// if this run had signed it.
    pub async fn execute_batch(
        &self,
        sender: &Sender,
        entries: &[BatchEntry],
        deduplication: Option<Deduplication>,
        journal: &mut impl BatchJournal,
    ) -> Result<Vec<Receipt>, ClientError> {
        let account = sender.account();
        for entry in entries {
            self.validate_operation(account, entry.get_operation())?;
            if matches!(entry, BatchEntry::Attempted(attempt) if attempt.transaction.from != account)
            {
                let cause = format!("an attempt has another sender than {account}");
                return Err(Rejection::InvalidOperation(cause).into());
            }
        }
        let schedule = deduplication.map(|deduplication| {
            let operations = entries.iter().map(|entry| entry.get_operation().clone());
            let cause = "deduplication needs an account proof and a distinct residue per entry";
            NonceSchedule::new(&self.spec, deduplication, operations)
                .ok_or_else(|| Rejection::InvalidOperation(cause.to_owned()))
        });
        let run = BatchRun {
            client: self,
            sender,
            entries,
            journal,
            tracker: Tracker::new(account, Height(0)).with_schedule(schedule.transpose()?),
            unsigned: VecDeque::new(),
            pending: HashMap::new(),
            entry_indexes: HashMap::new(),
            attempt_counts: vec![0; entries.len()],
            receipts: vec![None; entries.len()],
            progressed_at: Instant::now(),
            last_error: None,
        };
        run.execute_entries().await.map_err(ClientError::BatchInterrupted)
    }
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
    tracker: Tracker,
    unsigned: VecDeque<usize>,
    pending: HashMap<TransactionId, PendingTransaction<'a>>,
    entry_indexes: HashMap<TransactionId, usize>,
    attempt_counts: Vec<u8>,
    receipts: Vec<Option<Receipt>>,
    progressed_at: Instant,
    last_error: Option<String>,
}

impl<'a, J: BatchJournal> BatchRun<'a, J> {
    async fn execute_entries(mut self) -> Result<Vec<Receipt>, Interruption> {
        self.resume_attempts().await?;
        while !(self.unsigned.is_empty() && self.tracker.is_idle()) {
            let timeout = self.client.options.transaction_timeout;
            if self.progressed_at.elapsed() > timeout {
                let cause = self.last_error.as_deref().unwrap_or("none");
                return Err(format!("no progress for {timeout:?}; last node error: {cause}").into());
            }
            self.start_attempts().await?;
            self.submit_due_transactions().await;
            let height = self.client.wait_for_height(self.tracker.height().next()).await?;
            let result = self.tracker.advance_to(self.client, height).await;
            self.collect_receipts().await?;
            result?;
        }
        Ok(self.receipts.into_iter().map(|receipt| receipt.expect("every entry ended")).collect())
    }

    /// Brings the tracker to the head, which resolves or resumes the attempts of an earlier run.
    async fn resume_attempts(&mut self) -> Result<(), Interruption> {
        let client = self.client;
        let head_height = client.get_head_height().await?;
        let mut attempts = Vec::new();
        for (index, entry) in self.entries.iter().enumerate() {
            match entry {
                BatchEntry::New(_) => self.unsigned.push_back(index),
                BatchEntry::Attempted(attempt) => attempts.push((index, attempt.clone())),
            }
        }
        if let Some(schedule) = &self.tracker.schedule {
            self.unsigned.make_contiguous().sort_by_key(|&index| schedule.residues[index]);
        }
        let heights = attempts.iter().map(|(_, attempt)| attempt.created_after);
        self.reset_tracker(heights.fold(head_height, Height::min));
        self.track_attempts(attempts.clone()).await?;
        let result = self.tracker.advance_to(client, head_height).await;
        self.collect_receipts().await?;
        let Err(history_error) = result else { return Ok(()) };

        let state = client.get_sender_account(self.sender).await?;
        let mut receipts = Vec::new();
        for (_, attempt) in attempts {
            let id = attempt.transaction.compute_id(client.spec.chain_id());
            if id.expiry_height > state.height {
                return Err(history_error.into());
            }
            let is_unused = attempt.has_expired_unused(&state);
            let state =
                if is_unused { TransactionState::Expired } else { TransactionState::Unknown };
            if self.entry_indexes.contains_key(&id) {
                receipts.push(Receipt::from_state(id, state));
            }
        }
        // The remaining ids are adopted attempts, whose credits a new tracker would not report.
        if receipts.len() < self.entry_indexes.len() {
            return Err(history_error.into());
        }
        self.reset_tracker(head_height);
        self.apply_receipts(receipts).await
    }

    fn reset_tracker(&mut self, height: Height) {
        let schedule = self.tracker.schedule.take();
        self.tracker = Tracker::new(self.sender.account(), height).with_schedule(schedule);
    }

    async fn start_attempts(&mut self) -> Result<(), Interruption> {
        let capacity = MAX_PENDING_TRANSACTIONS.saturating_sub(self.pending.len());
        let mut indexes: Vec<usize> =
            self.unsigned.drain(..capacity.min(self.unsigned.len())).collect();
        if indexes.is_empty() {
            return Ok(());
        }
        let spec = &self.client.spec;
        // A destination that is out of capacity then leaves one gap in the used nonces, not many.
        indexes.sort_by_key(|&index| find_destination(spec, self.entries[index].get_operation()));
        let operations = indexes.iter().map(|&index| self.entries[index].get_operation().clone());
        let attempts = if let Some(schedule) = &self.tracker.schedule {
            let from = self.sender.account();
            let expiry_height =
                self.client.choose_expiry_height(self.client.get_head_height().await?);
            let build_attempt = |(operation, nonce)| Attempt {
                transaction: Transaction {
                    from,
                    replay_key: basalt_types::ReplayKey::Nonce(nonce),
                    expiry_height,
                    operation,
                },
                // Another process may have executed the same transaction at any later height.
                created_after: schedule.height,
            };
            operations.zip(schedule.select_nonces(&indexes)?).map(build_attempt).collect()
        } else {
            self.client.prepare_attempts(self.sender, operations.collect()).await?
        };
        let attempts: Vec<_> = indexes.into_iter().zip(attempts).collect();
        self.journal.record_attempts(&attempts)?;
        self.track_attempts(attempts).await
    }

    async fn track_attempts(
        &mut self,
        attempts: Vec<(usize, Attempt)>,
    ) -> Result<(), Interruption> {
        let (chain_id, secret_key) = (*self.client.spec.chain_id(), self.sender.secret_key.clone());
        let sign_attempt = move |(index, Attempt { transaction, .. })| {
            (index, transaction.compute_id(&chain_id), transaction.sign(&chain_id, &secret_key))
        };
        let sign_attempts = move || attempts.into_par_iter().map(sign_attempt).collect::<Vec<_>>();
        for (index, id, signed) in tokio::task::spawn_blocking(sign_attempts).await? {
            self.tracker.add_transaction(id, signed.transaction.replay_key.get_nonce());
            self.entry_indexes.insert(id, index);
            self.attempt_counts[index] += 1;
            let pending = PendingTransaction { signed, due_height: Height(0), accepted_by: None };
            self.pending.insert(id, pending);
        }
        Ok(())
    }

    async fn submit_due_transactions(&mut self) {
        let (client, height) = (self.client, self.tracker.height());
        let mut due: Vec<_> =
            self.pending.iter_mut().filter(|(_, pending)| pending.due_height <= height).collect();
        due.sort_unstable_by_key(|(_, pending)| pending.signed.transaction.replay_key);
        // The node that accepted an overdue transaction may have dropped it.
        for node in due.iter_mut().filter_map(|(_, pending)| pending.accepted_by.take()) {
            client.pool.demote_node(node);
        }
        let (ids, transactions): (Vec<_>, Vec<_>) =
            due.into_iter().map(|(&id, pending)| (id, pending.signed.clone())).unzip();

        let shard = client.spec.get_shard(self.sender.account());
        let options = build_call_options(
            Some(shard),
            client.options.request_timeout,
            client.get_block_interval(),
        );
        let query = ReadQuery { min_height: Some(height) };
        for (ids, transactions) in
            ids.chunks(TRANSACTIONS_PER_REQUEST).zip(transactions.chunks(TRANSACTIONS_PER_REQUEST))
        {
            let request = |node: &'a NodeClient| async move {
                Ok((node, node.submit_batch(client.spec.chain_id(), transactions, query).await?))
            };
            match client.pool.call_any(options, request).await {
                Ok((node, response)) => self.schedule_resubmissions(ids, response.results, node),
                Err(failures) => return self.last_error = Some(failures.to_string()),
            }
        }
    }

    fn schedule_resubmissions(
        &mut self,
        ids: &[TransactionId],
        results: Vec<BatchItem>,
        node: &'a NodeClient,
    ) {
        let interval_ms = self.client.spec.parameters().block_interval_ms;
        if results.iter().any(|item| item.error.is_some()) {
            self.client.pool.demote_node(node);
        }
        for (id, item) in ids.iter().zip(results) {
            let retry_after_ms = item.error.as_ref().and_then(|problem| problem.retry_after_ms);
            let delay_blocks = retry_after_ms.map_or(RESUBMISSION_BLOCKS, |delay_ms| {
                delay_ms.div_ceil(interval_ms).min(RESUBMISSION_BLOCKS)
            });
            let pending = self.pending.get_mut(id).expect("a submitted transaction is pending");
            pending.due_height = self.tracker.height().saturating_add(delay_blocks.into());
            match item.error {
                Some(problem) => self.last_error = Some(NodeError::Problem(problem).to_string()),
                None => pending.accepted_by = Some(node),
            }
        }
    }

    async fn collect_receipts(&mut self) -> Result<(), Interruption> {
        self.adopt_foreign_attempts()?;
        let mut receipts = self.tracker.take_receipts();
        receipts.retain(|receipt| self.entry_indexes.contains_key(&receipt.id));
        self.apply_receipts(receipts).await?;
        match self.tracker.unscheduled_repeat {
            Some(id) => Err(format!("transaction {id} of another process equals an entry").into()),
            None => Ok(()),
        }
    }

    /// Replaces the attempts of the entries that another process executed. Those have lost their nonces.
    fn adopt_foreign_attempts(&mut self) -> io::Result<()> {
        let attempts = std::mem::take(&mut self.tracker.foreign_attempts);
        if attempts.is_empty() {
            return Ok(());
        }
        self.journal.record_attempts(&attempts)?;
        let indexes: HashSet<_> = attempts.iter().map(|&(index, _)| index).collect();
        self.unsigned.retain(|index| !indexes.contains(index));
        self.entry_indexes.retain(|_, index| !indexes.contains(index));
        self.pending.retain(|id, _| self.entry_indexes.contains_key(id));
        for (index, Attempt { transaction, .. }) in attempts {
            self.entry_indexes.insert(transaction.compute_id(self.client.spec.chain_id()), index);
        }
        Ok(())
    }

    async fn apply_receipts(&mut self, receipts: Vec<Receipt>) -> Result<(), Interruption> {
        let mut final_receipts = Vec::new();
        for receipt in receipts {
            let state = receipt.status.state;
            self.pending.remove(&receipt.id);
            if state.is_executed() {
                self.progressed_at = Instant::now();
            }
            if state == TransactionState::Debited {
                continue;
            }
            let index = self.entry_indexes.remove(&receipt.id).expect("an attempt ends once");
            self.receipts[index] = Some(receipt);
            if state.is_final() {
                final_receipts.push((index, receipt));
            }
            if state == TransactionState::Expired && self.attempt_counts[index] < MAX_ATTEMPT_COUNT
            {
                self.sender.invalidate_nonces().await;
                self.unsigned.push_back(index);
            }
        }
        if !final_receipts.is_empty() {
            self.journal.record_receipts(&final_receipts)?;
        }
        Ok(())
    }
}
