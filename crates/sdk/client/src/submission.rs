//! Submission of one transaction and verification of its outcome.

use basalt_api::{
    Disposition, ErrorCode, Problem, SubmitRequest, TransactionJson, TransactionQuery,
    TransactionResponse, TransactionState, WaitStage,
};
use basalt_types::{Height, Operation, TransactionId};
use tokio::time::Instant;

use crate::{
    Attempt, Client, ClientError, NodeClient, NodeError, Receipt, Rejection, Sender,
    client::build_call_options, deadline::apply_deadline, tracker::Tracker,
};

/// Number of times that one call signs an operation.
pub(crate) const MAX_ATTEMPT_COUNT: u8 = 8;
/// A transaction that is not final after this many block intervals goes to another node.
pub(crate) const RESUBMISSION_BLOCKS: u32 = 4;

impl Client {
    /// Executes `operation` at most once, and waits until it is final: for a transfer, credited.
    ///
    /// Dropping the future loses the outcome. To survive that or a crash, persist the result of
    /// [`Client::prepare_attempts`] and call [`Client::submit_attempt`].
    pub async fn execute_operation(
        &self,
        sender: &Sender,
        operation: Operation,
    ) -> Result<Receipt, ClientError> {
        self.execute_with_callback(sender, operation, |_| {}).await
    }

    /// Like [`Client::execute_operation`], but passes each attempt to `before_submit` first.
    pub async fn execute_with_callback(
        &self,
        sender: &Sender,
        operation: Operation,
        mut before_submit: impl FnMut(&Attempt),
    ) -> Result<Receipt, ClientError> {
        let started_at = Instant::now();
        let mut attempt_count = 0;
        loop {
            let attempt = self.prepare_attempts(sender, vec![operation.clone()]).await?.remove(0);
            before_submit(&attempt);
            attempt_count += 1;
            match self.submit_attempt(sender, &attempt).await {
                Err(ClientError::NotAccepted { .. })
                    if attempt_count < MAX_ATTEMPT_COUNT
                        && started_at.elapsed() < self.options.transaction_timeout => {}
                result => return result,
            }
        }
    }

    /// Submits `attempt` until its final outcome is proved. Calling it again is always safe.
    /// The error is `Rejected`, `NotAccepted` or `Unknown`.
    pub async fn submit_attempt(
        &self,
        sender: &Sender,
        attempt: &Attempt,
    ) -> Result<Receipt, ClientError> {
        let chain_id = *self.spec.chain_id();
        let id = attempt.transaction.compute_id(&chain_id);
        let signed = sender.sign_attempt(&chain_id, attempt);
        let request = SubmitRequest {
            chain_id,
            transaction: TransactionJson::from_signed(&self.spec, &signed),
        };
        let mut tracker = Tracker::new(id.from, attempt.created_after);
        tracker.add_transaction(id, attempt.transaction.replay_key.get_nonce());
        let tracker = &tokio::sync::Mutex::new(tracker);
        let (timeout, request) = (self.options.transaction_timeout, &request);
        let hedge_delay = self.get_block_interval() * RESUBMISSION_BLOCKS;
        let options = build_call_options(Some(self.spec.get_shard(id.from)), timeout, hedge_delay);
        let submit = |node| async move {
            let error = match self.submit_to_node(node, request, id, attempt.created_after).await {
                Ok(receipt) => return Ok(reject_if_declined(receipt)),
                Err(error) => error,
            };
            let may_be_final = error.get_disposition() == Disposition::Rejected
                || self.get_recent_height().await.is_ok_and(|height| height >= id.expiry_height);
            if may_be_final
                && let Some(receipt) =
                    self.find_final_receipt(&mut *tracker.lock().await, attempt).await
            {
                if receipt.status.state.is_executed() {
                    return Ok(reject_if_declined(receipt));
                }
                sender.invalidate_nonces().await;
                return Ok(Err(ClientError::NotAccepted { id, last_error: error.into() }));
            }
            Err(error)
        };
        loop {
            let failures = match apply_deadline(
                options.deadline - Instant::now(),
                self.pool.call_any(options, submit),
            )
            .await
            {
                Ok(result) => return result,
                Err(failures) => failures,
            };
            // A refusal is no proof, so the outcome remains open until the expiry.
            let retry_time = Instant::now() + self.get_block_interval();
            if let ClientError::Unavailable { last_error, .. } = failures.into()
                && (retry_time >= options.deadline || last_error.get_code().is_none())
            {
                return Err(ClientError::Unknown {
                    id,
                    attempt: attempt.clone().into(),
                    last_error,
                });
            }
            tokio::time::sleep_until(retry_time).await;
        }
    }

    /// Returns the status of any transaction. Every state except `Pending` is proved. `Pending`
    /// and `Debited` are lower bounds: the node may have withheld later progress.
    pub async fn get_transaction(
        &self,
        id: TransactionId,
    ) -> Result<TransactionResponse, ClientError> {
        let height = self.get_head_height().await?;
        let query =
            TransactionQuery { min_height: Some(height), proof: Some(true), ..Default::default() };
        let request = |node| async move {
            let response = NodeClient::get_transaction(node, &id, query).await?;
            if !response.status.state.is_executed() {
                return Ok(None);
            }
            self.verifier.verify_transaction(&response, &id)?;
            Ok(Some(TransactionResponse { height: Some(self.get_verified_height()), ..response }))
        };
        if let Some(response) = self.call_any(Some(self.spec.get_shard(id.from)), request).await? {
            return Ok(response);
        }
        let mut status = TransactionState::Pending.into();
        if id.expiry_height <= height {
            let window_blocks = u64::from(self.spec.parameters().max_expiry_blocks) + 1;
            let mut tracker = Tracker::new(id.from, id.expiry_height.saturating_sub(window_blocks));
            tracker.add_transaction(id, None);
            tracker.advance_to(self, height).await?;
            status = tracker.take_receipts().pop().map_or(status, |receipt| receipt.status);
        }
        Ok(TransactionResponse {
            id,
            payment_id: None,
            height: Some(height),
            status,
            operation: None,
            proof: None,
        })
    }

    /// Returns the proved final receipt of an executed transaction. Any other answer is an error.
    async fn submit_to_node(
        &self,
        node: &NodeClient,
        request: &SubmitRequest,
        id: TransactionId,
        created_after: Height,
    ) -> Result<Receipt, NodeError> {
        let timeout_ms = RESUBMISSION_BLOCKS * self.spec.parameters().block_interval_ms;
        let query = TransactionQuery {
            min_height: Some(self.get_verified_height().max(created_after)),
            wait: Some(WaitStage::Credit),
            timeout_ms: Some(timeout_ms),
            proof: Some(true),
        };
        let response = node.submit_transaction(request, query).await?;
        let status = response.status;
        let build_error = |code, detail| Err(NodeError::Problem(Problem::new(code, detail)));
        if status.state == TransactionState::Expired {
            return build_error(ErrorCode::Expired, "the transaction expired");
        }
        if !status.state.is_final() {
            let cause = format!("the state is {:?} after {timeout_ms} ms", status.state);
            return Err(NodeError::Transport(cause));
        }
        self.verifier.verify_transaction(&response, &id)?;
        if status.debit_height <= Some(created_after) {
            return build_error(ErrorCode::NonceUsed, "an equal transaction executed earlier");
        }
        Ok(Receipt { id, status })
    }

    /// Looks for the final outcome of `attempt` in the verified history or state.
    async fn find_final_receipt(
        &self,
        tracker: &mut Tracker,
        attempt: &Attempt,
    ) -> Option<Receipt> {
        let height = self.get_head_height().await.ok()?;
        if tracker.advance_to(self, height).await.is_ok() {
            return tracker.take_receipts().pop().filter(|receipt| receipt.status.state.is_final());
        }
        let account = self.get_account(attempt.transaction.from).await.ok()??;
        let id = attempt.transaction.compute_id(self.spec.chain_id());
        attempt
            .has_expired_unused(&account)
            .then(|| Receipt::from_state(id, TransactionState::Expired))
    }
}

fn reject_if_declined(receipt: Receipt) -> Result<Receipt, ClientError> {
    match receipt.status.decline_reason.zip(receipt.status.debit_height) {
        Some((reason, height)) => {
            Err(Rejection::Declined { id: receipt.id, height, reason }.into())
        }
        None => Ok(receipt),
    }
}
