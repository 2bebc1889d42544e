//! Submission of many signed attempts of any senders. Those of one chunk share one proof.

use std::collections::{BTreeMap, HashSet, VecDeque};

use basalt_types::ShardId;
use futures::{FutureExt, StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep};

use crate::{
    Client, ClientError, NodeError, SignedAttempt,
    deadline::{apply_deadline, compute_deadline},
    outbox::{MAX_PENDING_TRANSACTIONS, Outbox},
    outcomes::{OpenAttempts, awaits_credit, get_payment_id},
    submission::{SubmissionResult, is_key_refusal},
};

/// An attempt with a nonce has no short proof of its expiry, so each is submitted separately.
const MAX_CONCURRENT_NONCE_ATTEMPTS: usize = 16;

impl Client {
    /// Submits `attempts`, which may execute in any order, and returns for each what
    /// [`Self::submit_signed_attempt`] would. Of several attempts at one payment, all but one have
    /// `is_repeat`. An attempt that waits for a stalled shard delays no other.
    pub async fn submit_signed_attempts(
        &self,
        attempts: &[SignedAttempt],
    ) -> Vec<SubmissionResult> {
        let (mut indexes_by_shard, mut nonce_calls) =
            (BTreeMap::<_, VecDeque<_>>::new(), Vec::new());
        for (index, signed) in attempts.iter().enumerate() {
            if get_payment_id(&signed.attempt).is_some() {
                let shard = self.spec.get_shard(signed.attempt.transaction.from);
                indexes_by_shard.entry(shard).or_default().push_back(index);
            } else {
                nonce_calls.push(self.submit_signed_attempt(signed).map(move |one| (index, one)));
            }
        }
        let shard_calls = Vec::from_iter(indexes_by_shard.into_iter().map(|(shard, unsent)| {
            ShardBatch::new(self, shard, attempts, unsent).submit_until_final()
        }));
        let nonce_calls = stream::iter(nonce_calls).buffer_unordered(MAX_CONCURRENT_NONCE_ATTEMPTS);
        let calls = futures::future::join(join_all(shard_calls), nonce_calls.collect::<Vec<_>>());
        let (shard_results, nonce_results) =
            apply_deadline(self.options.transaction_timeout, calls).await;
        let results = BTreeMap::from_iter(shard_results.into_iter().flatten().chain(nonce_results));
        let mut results = Vec::from_iter(results.into_values());
        // Equal attempts are one transaction, so the ledger cannot tell which of them is the repeat.
        let mut seen_ids = HashSet::new();
        for receipt in results.iter_mut().flatten().filter(|receipt| !receipt.is_repeat) {
            receipt.is_repeat = !seen_ids.insert(receipt.id);
        }
        results
    }
}

/// The attempts with payment ids whose senders are in one shard.
struct ShardBatch<'a> {
    client: &'a Client,
    attempts: &'a [SignedAttempt],
    /// The indexes of the shard's attempts that are not in `open` and have no result.
    unsent: VecDeque<usize>,
    outbox: Outbox<'a>,
    open: OpenAttempts,
    /// A node's refusal of each attempt: of its key if there was one, and otherwise the latest.
    refusals: BTreeMap<usize, NodeError>,
    results: BTreeMap<usize, SubmissionResult>,
    has_polled: bool,
}

impl<'a> ShardBatch<'a> {
    fn new(
        client: &'a Client,
        shard: ShardId,
        attempts: &'a [SignedAttempt],
        unsent: VecDeque<usize>,
    ) -> Self {
        let (outbox, open) = (Outbox::new(client, shard), OpenAttempts::default());
        let (refusals, results, has_polled) = Default::default();
        Self { client, attempts, unsent, outbox, open, refusals, results, has_polled }
    }

    async fn submit_until_final(mut self) -> BTreeMap<usize, SubmissionResult> {
        let (client, indexes) = (self.client, self.unsent.clone());
        while self.results.len() < indexes.len() {
            let (api_url, cause) = match self.advance_one_block().await {
                Ok(()) => {
                    let last_error = self.outbox.last_error.as_deref().unwrap_or("none");
                    (None, NodeError::Transport(format!("timeout; last error: {last_error}")))
                }
                Err(ClientError::Unavailable { api_url, last_error }) => {
                    (Some(api_url), *last_error)
                }
                Err(error) => (None, NodeError::Configuration(error.to_string())),
            };
            let is_permanent = !cause.is_examined() && !cause.is_temporary();
            if is_permanent || compute_deadline(client.get_block_interval()) <= Instant::now() {
                for &index in &indexes {
                    let (api_url, cause) = self
                        .refusals
                        .get(&index)
                        .map_or((api_url.as_deref(), &cause), |refusal| (None, refusal));
                    let attempt = &self.attempts[index].attempt;
                    let build_result =
                        || Err(client.build_unknown(attempt, api_url, cause.clone()).into());
                    self.results.entry(index).or_insert_with(build_result);
                }
            }
        }
        self.results
    }

    /// Takes at least one block interval if it fails with a temporary error.
    async fn advance_one_block(&mut self) -> Result<(), ClientError> {
        let result = self.submit_and_poll().await;
        if matches!(&result, Err(ClientError::Unavailable { last_error, .. })
            if last_error.is_examined() || last_error.is_temporary())
        {
            sleep(compute_deadline(self.client.get_block_interval()) - Instant::now()).await;
        }
        result
    }

    async fn submit_and_poll(&mut self) -> Result<(), ClientError> {
        let client = self.client;
        let height = client.get_recent_height().await?;
        let capacity = MAX_PENDING_TRANSACTIONS.saturating_sub(self.outbox.count_unrefused());
        for index in self.unsent.drain(..capacity.min(self.unsent.len())) {
            self.open.add_attempt(client, index, self.attempts[index].attempt.clone());
            self.outbox.add_transaction(index, self.attempts[index].clone());
        }
        let mut may_be_final = match self.outbox.submit_due_transactions().await {
            Err(failures) if !failures.is_temporary() && !failures.is_examined() => {
                return Err(failures.into());
            }
            result => result.unwrap_or(false),
        };
        for (index, refusal) in self.outbox.iter_refusals() {
            may_be_final |= !refusal.is_temporary();
            if is_key_refusal(refusal) {
                self.open.postpone_expiry(index, client.compute_last_expiry_height(height));
            }
            if !self.refusals.get(&index).is_some_and(is_key_refusal) {
                self.refusals.insert(index, refusal.clone());
            }
        }
        // Outcomes from before the call need no further block, which a halted chain lacks.
        if std::mem::replace(&mut self.has_polled, true) || !may_be_final {
            client.wait_for_height(height.next()).await?;
        }
        self.collect_results().await
    }

    async fn collect_results(&mut self) -> Result<(), ClientError> {
        let client = self.client;
        for (index, receipt) in self.open.poll_receipts(client).await? {
            self.outbox.remove_transaction(index);
            let refusal = self.refusals.remove(&index);
            if !awaits_credit(&receipt, &self.attempts[index].attempt) {
                let result =
                    client.interpret_receipt(&self.attempts[index], receipt, refusal).await;
                self.results.insert(index, result);
            }
        }
        for (&index, refusal) in &self.refusals {
            if let Some(rejection) = client.confirm_invalidity(&self.attempts[index], refusal) {
                self.outbox.remove_transaction(index);
                self.open.remove_attempt(index);
                self.results.insert(index, Err(ClientError::from(rejection).into()));
            }
        }
        Ok(())
    }
}
