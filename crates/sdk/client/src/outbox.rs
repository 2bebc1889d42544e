//! Submits the signed transactions of one shard in batches, and again until they execute.
//!
//! The responses prove nothing. They only schedule resubmissions and explain an expiry.

use std::{collections::BTreeMap, ops::Range};

use basalt_api::{
    BatchItem, BatchRequest, BatchResponse, ErrorCode, ReadQuery, limits::MAX_BODY_BYTES,
};
use basalt_runtime::compute_payment_sort_key;
use basalt_types::{ChainSpec, Height, ShardId};
use reqwest::StatusCode;
use tokio::time::Instant;

use crate::{
    Client, NodeClient, NodeError, NodeFailures, SignedAttempt, client::build_call_options,
    submission::RESUBMISSION_BLOCKS,
};

/// Maximum number of transactions that wait in a mempool. It covers two full chunks, because new
/// transactions can miss the block after an outcome.
pub(crate) const MAX_PENDING_TRANSACTIONS: usize = 28_672;
const MAX_REQUEST_TRANSACTIONS: usize = 2048;
const MIN_REQUEST_TRANSACTIONS: usize = 32;
/// The binary size of the transactions of one request. The rest of the limit is for its header.
const MAX_REQUEST_BYTES: usize = MAX_BODY_BYTES - 1024;
/// The same for a JSON request. Its text has under 16 times as many bytes, and a value for at most
/// each third byte, of the 98,304 that a node accepts.
const MAX_JSON_REQUEST_BYTES: usize = MAX_BODY_BYTES / 16;

struct PendingTransaction<'a> {
    signed: SignedAttempt,
    /// The height from which the next submission is due.
    due_height: Height,
    /// The node that answered the last submission, and when.
    answered_by: Option<(&'a NodeClient, Instant)>,
    /// The error of the last submission.
    refusal: Option<NodeError>,
}

impl PendingTransaction<'_> {
    fn is_due(&self, height: Height) -> bool {
        let is_lost = |(node, time): (&NodeClient, _)| node.liveness.is_lost_since(time);
        self.due_height <= height
            || (self.refusal.is_none() && self.answered_by.is_some_and(is_lost))
    }
}

/// The transactions that have not executed, by the caller's index.
pub(crate) struct Outbox<'a> {
    client: &'a Client,
    shard: ShardId,
    pending: BTreeMap<usize, PendingTransaction<'a>>,
    /// Shrinks after a timeout, because socket buffers hide the progress of an upload.
    request_transaction_count: usize,
    /// The latest error of a request or of one transaction.
    pub last_error: Option<String>,
}

impl<'a> Outbox<'a> {
    pub fn new(client: &'a Client, shard: ShardId) -> Self {
        let (pending, request_transaction_count) = (BTreeMap::new(), MAX_REQUEST_TRANSACTIONS);
        Self { client, shard, pending, request_transaction_count, last_error: None }
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    /// Returns the number of transactions whose last submission was not refused.
    pub fn count_unrefused(&self) -> usize {
        self.pending.values().filter(|pending| pending.refusal.is_none()).count()
    }

    pub fn add_transaction(&mut self, index: usize, signed: SignedAttempt) {
        let pending =
            PendingTransaction { signed, due_height: Height(0), answered_by: None, refusal: None };
        self.pending.insert(index, pending);
    }

    /// Returns whether the transaction at `index` was pending.
    pub fn remove_transaction(&mut self, index: usize) -> bool {
        self.pending.remove(&index).is_some()
    }

    /// Returns the error of each transaction whose last submission was refused.
    pub fn iter_refusals(&self) -> impl Iterator<Item = (usize, &NodeError)> {
        self.pending.iter().filter_map(|(&index, pending)| Some((index, pending.refusal.as_ref()?)))
    }

    /// Returns whether a node claims that one of the transactions has already executed.
    pub async fn submit_due_transactions(&mut self) -> Result<bool, NodeFailures> {
        let (client, height) = (self.client, self.client.get_verified_height());
        let mut due: Vec<_> =
            self.pending.iter_mut().filter(|(_, pending)| pending.is_due(height)).collect();
        // The last node of an overdue transaction may have dropped it, or refused it falsely.
        for (_, pending) in &mut due {
            pending.due_height = height;
            if let Some((node, _)) = pending.answered_by.take() {
                client.pool.demote_node(node);
            }
        }
        due.sort_by_cached_key(|(_, pending)| {
            let transaction = &pending.signed.attempt.transaction;
            let payment_id = transaction.replay_key.get_payment_id();
            payment_id.map(|id| compute_payment_sort_key(transaction.from, id))
        });
        let (indexes, transactions): (Vec<_>, Vec<_>) =
            due.into_iter().map(|(&index, pending)| (index, pending.signed.clone())).unzip();

        let (timeout, hedge_delay) = (client.options.request_timeout, client.get_block_interval());
        let (query, count) =
            (ReadQuery { min_height: Some(height) }, self.request_transaction_count);
        let mut has_outcome = false;
        for range in divide_requests(&client.spec, &transactions, count) {
            let (indexes, transactions) = (&indexes[range.clone()], &transactions[range]);
            let request = |node: &'a NodeClient| async move {
                Ok((node, submit_batch(&client.spec, node, transactions, query).await?))
            };
            let options = build_call_options(Some(self.shard), timeout, hedge_delay);
            let result = client.pool.call_any(options, request).await;
            let (node, response) = result.inspect_err(|failures| self.record_failures(failures))?;
            has_outcome |= response.results.iter().any(|item| item.status.state.is_executed());
            self.schedule_resubmissions(indexes, response.results, node);
            // Outcomes are collected, and new transactions signed, at least this often.
            if client.get_verified_height() > height.saturating_add(RESUBMISSION_BLOCKS.into()) {
                break;
            }
        }
        Ok(has_outcome)
    }

    fn record_failures(&mut self, failures: &NodeFailures) {
        let (_, error) = failures.clone().into_first_cause();
        // A proxy can have a lower limit than the nodes.
        if matches!(error, NodeError::Transport(_) | NodeError::Http(StatusCode::PAYLOAD_TOO_LARGE))
            || error.get_code() == Some(ErrorCode::RequestTooLarge)
        {
            self.request_transaction_count =
                (self.request_transaction_count / 4).max(MIN_REQUEST_TRANSACTIONS);
        }
        self.last_error = Some(failures.to_string());
    }

    fn schedule_resubmissions(
        &mut self,
        indexes: &[usize],
        results: Vec<BatchItem>,
        node: &'a NodeClient,
    ) {
        let interval_ms = self.client.spec.parameters().block_interval_ms;
        if let Some(problem) = results.iter().rev().find_map(|item| item.error.clone()) {
            self.client.pool.demote_node(node);
            self.last_error = Some(NodeError::Problem(problem).to_string());
        }
        let (height, now) = (self.client.get_verified_height(), Instant::now());
        for (index, item) in indexes.iter().zip(results) {
            let retry_after_ms = item.error.as_ref().and_then(|problem| problem.retry_after_ms);
            let delay_blocks = retry_after_ms.map_or(RESUBMISSION_BLOCKS, |delay_ms| {
                delay_ms.div_ceil(interval_ms).min(RESUBMISSION_BLOCKS)
            });
            let pending = self.pending.get_mut(index).expect("a submitted transaction is pending");
            pending.due_height = height.saturating_add(delay_blocks.into());
            pending.answered_by = Some((node, now));
            pending.refusal = item.error.map(NodeError::Problem);
        }
    }
}

/// Divides `attempts` into requests of at most `max_count` that a node accepts.
fn divide_requests(
    spec: &ChainSpec,
    attempts: &[SignedAttempt],
    max_count: usize,
) -> Vec<Range<usize>> {
    let (mut ranges, mut byte_count, mut is_json) = (Vec::<Range<usize>>::new(), 0, false);
    for (index, signed) in attempts.iter().enumerate() {
        let size = borsh::object_length(signed).expect("counting bytes cannot fail");
        (byte_count, is_json) = (byte_count + size, is_json || signed.needs_key_proofs(spec));
        let max_bytes = if is_json { MAX_JSON_REQUEST_BYTES } else { MAX_REQUEST_BYTES };
        match ranges.last_mut() {
            Some(range) if range.len() < max_count && byte_count <= max_bytes => range.end += 1,
            _ => {
                ranges.push(index..index + 1);
                (byte_count, is_json) = (size, signed.needs_key_proofs(spec));
            }
        }
    }
    ranges
}

async fn submit_batch(
    spec: &ChainSpec,
    node: &NodeClient,
    attempts: &[SignedAttempt],
    query: ReadQuery,
) -> Result<BatchResponse, NodeError> {
    if attempts.iter().any(|signed| signed.needs_key_proofs(spec)) {
        let transactions = attempts.iter().map(|signed| signed.to_json(spec)).collect();
        let request = BatchRequest { chain_id: *spec.chain_id(), transactions };
        return node.submit_json_batch(&request, query).await;
    }
    let transactions = Vec::from_iter(attempts.iter().map(SignedAttempt::to_signed_transaction));
    node.submit_batch(spec.chain_id(), &transactions, query).await
}
