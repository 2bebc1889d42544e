//! The task that submits one shard's transfers and learns their outcomes.
//!
//! Submissions overlap, so a slow response never delays the schedule. For each height the task
//! long-polls the replica's head and then requests the status of all submitted transfers. It fails
//! over when a request fails, when the replica's head trails that of other nodes, and when its
//! responses stay slow.

mod pending;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use basalt_api::{
    BatchResponse, Disposition, Problem, StatusResponse, TransactionState, limits::MAX_STATUS_IDS,
};
use basalt_client::NodeError;
use basalt_types::{Height, ShardId};
use futures::{FutureExt, future::BoxFuture};
use tokio::{
    sync::{Notify, mpsc::UnboundedReceiver},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    client::{Call, Caller, get_problem, is_node_failure},
    context::RunContext,
    reads::RecipientReader,
    report::compute_latency_ms,
    transfer::SignedTransfer,
};
use pending::{Output, PendingTransfers, Sequence};

/// Below the API's limit, so that a replica verifies a burst on several threads.
const MAX_BATCH_TRANSFERS: usize = 1024;
/// At this limit due transfers wait, and then form larger batches.
const MAX_CONCURRENT_SUBMISSIONS: usize = 64;
/// The same for the transfers of those submissions. It is half of what a replica verifies at once, so
/// that none is refused as `overloaded`. A quarter of it lets a busy replica's mempool run empty.
const MAX_SUBMITTED_TRANSFERS: usize = 16_384;
/// A request times out this long after it became slow.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(750);
/// The same for a submission, which does not wait for the replica's state.
const SUBMISSION_TIMEOUT: Duration = Duration::from_millis(350);
/// Each failover doubles the timeout up to this factor, until a status request succeeds. A network
/// in which every node is slow can then still be measured.
const MAX_TIMEOUT_FACTOR: u32 = 8;
/// The time that each transfer of a request may add to a response.
const TIME_PER_TRANSFER: Duration = Duration::from_micros(100);
/// A replica fails if its head is slow by this additional time after another node had that height.
const MAX_HEAD_LAG: Duration = Duration::from_millis(300);
/// A replica fails if all its responses are slow for this long.
const MAX_SLOW_PERIOD: Duration = Duration::from_millis(750);
const HEAD_WAIT: Duration = Duration::from_secs(5);
/// Pause before polling a suspended replica, which limits the request rate if all are down.
const SUSPENDED_POLL_DELAY: Duration = Duration::from_millis(50);
/// Pause before submitting after a failover. Replicas that fail together are suspended within this
/// time, and trying each would use up the immediate attempts of the pending transfers.
const FAILOVER_DELAY: Duration = Duration::from_millis(25);

struct Submission {
    node: usize,
    sequences: Vec<Sequence>,
    is_slow: bool,
    /// `None` if the submission was cancelled.
    result: Option<Result<BatchResponse, NodeError>>,
}

enum PollResult {
    Head(Height),
    Statuses(Vec<Sequence>, StatusResponse),
    /// No node has the next height yet, or the replica asked for a later retry.
    Repeat,
    Failed,
}

pub struct ShardTask {
    context: Arc<RunContext>,
    shard: ShardId,
    node: usize,
    pending: PendingTransfers,
    submissions: JoinSet<Submission>,
    /// The number of transfers in `submissions`.
    submitted_count: usize,
    /// Cancels the submissions in progress.
    cancellation: Arc<Notify>,
    probes: JoinSet<()>,
    recipient_reader: RecipientReader,
    /// The head or status request in progress, always on `node`.
    poll: BoxFuture<'static, PollResult>,
    /// The greatest height in any response to this task.
    min_height: Height,
    /// The height through which the statuses are known.
    status_height: Height,
    /// If the statuses need a further request, its first transfer and the lowest height of the
    /// responses so far. A failover continues there, or a long backlog would never get its statuses.
    status_cursor: Option<(Sequence, Height)>,
    next_batch_offset: Duration,
    slow_since: Option<Instant>,
    timeout_factor: u32,
}

impl ShardTask {
    pub fn new(context: Arc<RunContext>, shard: ShardId) -> Self {
        let height = context.client.get_highest_height();
        Self {
            node: context.nodes.select_replica(shard),
            context,
            shard,
            pending: PendingTransfers::default(),
            submissions: JoinSet::new(),
            submitted_count: 0,
            cancellation: Arc::default(),
            probes: JoinSet::new(),
            recipient_reader: RecipientReader::default(),
            poll: async { PollResult::Repeat }.boxed(),
            min_height: height,
            status_height: height,
            status_cursor: None,
            next_batch_offset: Duration::ZERO,
            slow_since: None,
            timeout_factor: 1,
        }
    }

    /// Runs until `queue` is closed and each of its transfers has a recorded result.
    pub async fn run(mut self, mut queue: UnboundedReceiver<Vec<SignedTransfer>>) {
        let mut is_queue_open = true;
        while (is_queue_open || !self.pending.is_empty()) && Instant::now() < self.context.deadline
        {
            let batch_time = self.get_next_batch_time();
            tokio::select! {
                transfers = queue.recv(), if is_queue_open => match transfers {
                    Some(transfers) => self.insert_transfers(transfers),
                    None => is_queue_open = false,
                },
                Some(submission) = self.submissions.join_next() => {
                    self.handle_submission(submission.expect("a submission does not panic"));
                }
                result = &mut self.poll => self.handle_poll(result),
                () = sleep_until(batch_time.unwrap_or(self.context.deadline)) => {
                    if batch_time.is_some() {
                        self.submit_batch();
                    }
                }
            }
            self.update_node();
            self.record_output();
        }
        while let Some(transfers) = queue.recv().await {
            self.insert_transfers(transfers);
        }
        self.pending.abandon_transfers();
        self.record_output();
        self.submissions.shutdown().await;
        self.probes.shutdown().await;
        self.recipient_reader.finish_reads().await;
    }

    fn insert_transfers(&mut self, transfers: Vec<SignedTransfer>) {
        transfers.into_iter().for_each(|transfer| self.pending.insert_transfer(transfer));
    }

    fn get_next_batch_time(&self) -> Option<Instant> {
        let time =
            self.context.start + self.pending.get_next_due_time()?.max(self.next_batch_offset);
        let has_capacity = self.submissions.len() < MAX_CONCURRENT_SUBMISSIONS
            && self.submitted_count < MAX_SUBMITTED_TRANSFERS;
        (has_capacity && time < self.context.deadline).then_some(time)
    }

    fn get_slow_threshold(&self, transfer_count: usize) -> Duration {
        self.context.nodes.get_slow_threshold(self.node) + TIME_PER_TRANSFER * transfer_count as u32
    }

    fn build_call(&self, expected_time: Duration, timeout: Duration) -> Call {
        let timeout = expected_time + timeout * self.timeout_factor;
        Call { caller: Caller::Shard(self.shard), node: self.node, timeout }
    }

    fn submit_batch(&mut self) {
        let now = self.context.get_offset();
        let (sequences, transfers) = self.pending.take_batch(now, MAX_BATCH_TRANSFERS);
        if transfers.len() < MAX_BATCH_TRANSFERS {
            self.next_batch_offset = now + self.context.linger;
        }
        self.submitted_count += transfers.len();
        // A replica may verify the earlier submissions first.
        let slow_threshold = self.get_slow_threshold(self.submitted_count);
        let call = self.build_call(slow_threshold, SUBMISSION_TIMEOUT);
        let (client, min_height) = (self.context.client.clone(), self.min_height);
        let cancellation = self.cancellation.clone().notified_owned();
        self.submissions.spawn(async move {
            let sent_at = Instant::now();
            let result = tokio::select! {
                result = client.submit_transfers(call, min_height, &transfers) => Some(result),
                () = cancellation => None,
            };
            let is_slow = sent_at.elapsed() > slow_threshold;
            Submission { node: call.node, sequences, is_slow, result }
        });
    }

    fn handle_submission(&mut self, Submission { node, sequences, is_slow, result }: Submission) {
        let now = self.context.get_offset();
        self.submitted_count -= sequences.len();
        let Some(result) = result else {
            for sequence in sequences {
                self.pending.handle_failure(now, sequence, Disposition::Unknown);
            }
            return;
        };
        let mut has_failed = false;
        for (index, sequence) in sequences.into_iter().enumerate() {
            let item = result.as_ref().map(|response| &response.results[index]);
            let problem = item.map_or_else(get_problem, |item| item.error.as_ref());
            has_failed |= problem.map_or(item.is_err(), is_node_failure);
            match (problem, item) {
                (Some(problem), _) => self.pending.handle_refusal(now, sequence, problem),
                (None, Ok(item)) => self.pending.handle_status(now, sequence, item.status),
                (None, Err(error)) => {
                    self.pending.handle_failure(now, sequence, error.get_disposition())
                }
            }
        }
        if let Ok(BatchResponse { height: Some(height), .. }) = result {
            self.min_height = self.min_height.max(height);
        }
        if node == self.node {
            self.slow_since = is_slow.then(|| self.slow_since.unwrap_or_else(Instant::now));
            if self.slow_since.is_some_and(|since| since.elapsed() >= MAX_SLOW_PERIOD) {
                self.context.nodes.mark_slow(node);
            }
        }
        if has_failed {
            self.context.nodes.mark_failed(node);
        }
    }

    fn handle_poll(&mut self, result: PollResult) {
        match result {
            PollResult::Head(height) => {
                self.min_height = self.min_height.max(height);
                return self.start_status_poll();
            }
            PollResult::Statuses(sequences, StatusResponse { height, statuses }) => {
                let now = self.context.get_offset();
                self.min_height = self.min_height.max(height);
                let lowest_height =
                    self.status_cursor.take().map_or(height, |(_, lowest)| lowest.min(height));
                let next_sequence = sequences.get(MAX_STATUS_IDS - 1).map(|last| last + 1);
                let mut lacks_history = false;
                for (sequence, status) in sequences.into_iter().zip(statuses) {
                    lacks_history |= status.state == TransactionState::Unknown;
                    self.pending.handle_status(now, sequence, status);
                }
                self.timeout_factor = 1;
                if lacks_history {
                    self.status_height = lowest_height;
                    self.context.nodes.mark_failed(self.node);
                } else if let Some(sequence) = next_sequence {
                    self.status_cursor = Some((sequence, lowest_height));
                    return self.start_status_poll();
                } else {
                    self.status_height = lowest_height;
                    self.pending.handle_height(lowest_height);
                }
            }
            PollResult::Repeat => {}
            PollResult::Failed => self.context.nodes.mark_failed(self.node),
        }
        self.start_head_poll();
    }

    fn start_head_poll(&mut self) {
        let (context, height) = (self.context.clone(), self.status_height.next());
        let max_lag = self.get_slow_threshold(0) + MAX_HEAD_LAG * self.timeout_factor;
        let call = self.build_call(self.get_slow_threshold(0), REQUEST_TIMEOUT);
        self.poll = Box::pin(async move {
            if context.nodes.is_suspended(call.node) {
                sleep(SUSPENDED_POLL_DELAY).await;
            }
            let sent_at = Instant::now();
            tokio::select! {
                head = context.client.get_head(call, height, HEAD_WAIT) => match head {
                    Ok(height) => PollResult::Head(height),
                    Err(NodeError::Problem(_)) if sent_at.elapsed() >= HEAD_WAIT => PollResult::Repeat,
                    Err(error) => handle_poll_error(error).await,
                },
                () = context.client.wait_for_height(height).then(|()| sleep(max_lag)) => {
                    PollResult::Failed
                }
            }
        });
    }

    fn start_status_poll(&mut self) {
        let (client, min_height) = (self.context.client.clone(), self.min_height);
        let first_sequence = self.status_cursor.map_or(0, |(sequence, _)| sequence);
        let submitted = self.pending.iter_submitted(first_sequence).take(MAX_STATUS_IDS);
        let (sequences, ids): (Vec<_>, Vec<_>) = submitted.unzip();
        let call = self.build_call(self.get_slow_threshold(ids.len()), REQUEST_TIMEOUT);
        self.poll = Box::pin(async move {
            if ids.is_empty() {
                let response = StatusResponse { height: min_height, statuses: Vec::new() };
                return PollResult::Statuses(sequences, response);
            }
            match client.get_statuses(call, min_height, &ids).await {
                Ok(response) => PollResult::Statuses(sequences, response),
                Err(error) => handle_poll_error(error).await,
            }
        });
    }

    /// Moves to the preferred replica, if a suspension or a recovery has changed it.
    fn update_node(&mut self) {
        let previous = self.node;
        self.node = self.context.nodes.select_replica(self.shard);
        if self.node == previous {
            return;
        }
        if self.context.nodes.is_suspended(previous) {
            self.context.results.lock().record.measurements.failovers += 1;
            self.timeout_factor = (2 * self.timeout_factor).min(MAX_TIMEOUT_FACTOR);
            self.pending.handle_failover(self.context.get_offset());
            self.next_batch_offset = self.context.get_offset() + FAILOVER_DELAY;
            if !self.context.nodes.is_suspended(self.node) {
                self.cancellation.notify_waiters();
            }
            self.probes.try_join_next();
            if self.probes.is_empty() {
                let (context, shard) = (self.context.clone(), self.shard);
                self.probes.spawn(async move { context.nodes.probe_replicas(shard).await });
            }
        }
        self.slow_since = None;
        self.start_head_poll();
    }

    fn record_output(&mut self) {
        let output = self.pending.take_output();
        if output == Output::default() {
            return;
        }
        for result in &output.results {
            self.recipient_reader.handle_result(&self.context, result);
        }
        let mut results = self.context.results.lock();
        results.record_results(output.results);
        let record = &mut results.record;
        record.record_credit_delay(output.max_debit_age);
        record.measurements.record_refusals(self.context.get_offset(), output.refusal_count);
        for delay in output.submit_delays {
            let delay_ms = compute_latency_ms(Duration::ZERO, delay);
            record.measurements.submit_delay_ms.record_value(delay_ms);
        }
        output.mismatches.into_iter().for_each(|text| record.check.record_mismatch(text));
    }
}

async fn handle_poll_error(error: NodeError) -> PollResult {
    match get_problem(&error).filter(|problem| !is_node_failure(problem)) {
        Some(&Problem { retry_after_ms: Some(delay_ms), .. }) => {
            sleep(Duration::from_millis(delay_ms.into())).await;
            PollResult::Repeat
        }
        _ => PollResult::Failed,
    }
}
