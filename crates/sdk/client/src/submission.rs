//! Submission of one transaction and verification of its outcome.

use basalt_api::{
    ErrorCode, Problem, SubmitRequest, TransactionJson, TransactionQuery, TransactionState,
    WaitStage,
};
use basalt_types::{Operation, PaymentId, TransactionId};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    Attempt, Client, ClientError, NodeClient, NodeError, Receipt, Rejection, Sender,
    client::build_call_options,
    deadline::apply_deadline,
    outcomes::{OpenAttempts, get_payment_id},
};

/// Number of times that one call signs an operation.
pub(crate) const MAX_ATTEMPT_COUNT: u8 = 8;
/// A transaction that is not final after this many block intervals goes to another node.
pub(crate) const RESUBMISSION_BLOCKS: u32 = 4;

impl Client {
    /// Executes `operation` at most once, and waits until it is final: for a transfer, credited.
    ///
    /// Each call is a new payment, and dropping the future loses its outcome. To survive that or a
    /// crash, use [`Client::execute_payment`].
    pub async fn execute_operation(
        &self,
        sender: &Sender,
        operation: Operation,
    ) -> Result<Receipt, ClientError> {
        self.execute_with_callback(sender, None, operation, |_| {}).await
    }

    /// Like [`Client::execute_operation`], but a repeat with the same `payment_id`, from any
    /// process, executes nothing and returns the first outcome.
    pub async fn execute_payment(
        &self,
        sender: &Sender,
        payment_id: PaymentId,
        operation: Operation,
    ) -> Result<Receipt, ClientError> {
        self.execute_with_callback(sender, Some(payment_id), operation, |_| {}).await
    }

    /// Executes `operation` under `payment_id` or a new id, and passes each attempt to
    /// `before_submit` first. If a new id expires unused, the call continues with its successors.
    pub async fn execute_with_callback(
        &self,
        sender: &Sender,
        payment_id: Option<PaymentId>,
        operation: Operation,
        mut before_submit: impl FnMut(&Attempt),
    ) -> Result<Receipt, ClientError> {
        apply_deadline(self.options.transaction_timeout, async {
            let (mut attempt_count, mut generated_id) = (0, None);
            loop {
                let result = match (payment_id, generated_id) {
                    (Some(id), _) => self.prepare_payment(sender, id, operation.clone()).await,
                    // The caller may have stored the first id, which leads only to its successors.
                    (None, Some(mut id)) => {
                        if self.check_creation_time(id).is_err() {
                            id = self.resolve_payment_id(sender.account(), id).await?;
                        }
                        self.prepare_payment(sender, id, operation.clone()).await
                    }
                    (None, None) => {
                        Ok(self.prepare_attempts(sender, vec![operation.clone()]).await?.remove(0))
                    }
                };
                attempt_count += 1;
                let can_retry = attempt_count < MAX_ATTEMPT_COUNT;
                let attempt = match result {
                    Err(ClientError::Rejected(Rejection::PaymentIdExpired { .. }))
                        if payment_id.is_none() && can_retry =>
                    {
                        continue;
                    }
                    result => result?,
                };
                before_submit(&attempt);
                match self.submit_attempt(sender, &attempt).await {
                    Err(ClientError::NotAccepted { .. }) if can_retry => {}
                    result => return result,
                }
                generated_id = get_payment_id(&attempt);
            }
        })
        .await
    }

    /// Submits `attempt` until its final outcome is proved. Calling it again is always safe.
    /// The error is `Rejected`, `NotAccepted` or `Unknown`.
    pub async fn submit_attempt(
        &self,
        sender: &Sender,
        attempt: &Attempt,
    ) -> Result<Receipt, ClientError> {
        let (chain_id, transaction) = (*self.spec.chain_id(), &attempt.transaction);
        let signed = transaction.clone().sign(self.spec.signing_domain(), &sender.secret_key);
        if matches!(transaction.operation, Operation::RotateKey { .. }) {
            sender.invalidate_key_check();
        }
        let submission = Submission {
            client: self,
            sender,
            attempt,
            id: transaction.compute_id(&chain_id),
            request: SubmitRequest {
                chain_id,
                transaction: TransactionJson::from_signed(&self.spec, &signed),
            },
            open: OpenAttempts::new(self, transaction.from, &[(0, attempt.clone())])?.into(),
        };
        apply_deadline(self.options.transaction_timeout, submission.submit_until_final()).await
    }
}

struct Submission<'a> {
    client: &'a Client,
    sender: &'a Sender,
    attempt: &'a Attempt,
    id: TransactionId,
    request: SubmitRequest,
    open: Mutex<OpenAttempts>,
}

impl Submission<'_> {
    async fn submit_until_final(&self) -> Result<Receipt, ClientError> {
        let (client, interval) = (self.client, self.client.get_block_interval());
        let (shard, timeout) =
            (client.spec.get_shard(self.id.from), client.options.transaction_timeout);
        let options = build_call_options(Some(shard), timeout, interval * RESUBMISSION_BLOCKS);
        let request = |node| async move {
            match self.submit_to_node(node).await {
                Ok(receipt) => Ok(check_receipt(receipt)),
                Err(error) => self.find_outcome(&error).await.ok_or(error),
            }
        };
        loop {
            let (_, error) = match client.pool.call_any(options, request).await {
                Ok(result) => return result,
                Err(failures) => failures.into_first_cause(),
            };
            // A refusal is no proof, so the outcome remains open until the expiry.
            let retry_time = Instant::now() + interval;
            if retry_time >= options.deadline || error.get_code().is_none() {
                return Err(self.build_unknown(error));
            }
            tokio::time::sleep_until(retry_time).await;
        }
    }

    /// Returns the proved final receipt of an executed transaction. Any other answer is an error.
    async fn submit_to_node(&self, node: &NodeClient) -> Result<Receipt, NodeError> {
        let Self { client, attempt, id, .. } = *self;
        let timeout_ms = RESUBMISSION_BLOCKS * client.spec.parameters().block_interval_ms;
        let query = TransactionQuery {
            min_height: Some(client.verifier.get_min_height().max(attempt.created_after)),
            wait: Some(WaitStage::Credit),
            timeout_ms: Some(timeout_ms),
            proof: Some(true),
        };
        let response = node.submit_transaction(&self.request, query).await?;
        let state = response.status.state;
        let build_error = |code, detail| Err(NodeError::Problem(Problem::new(code, detail)));
        if state == TransactionState::Expired {
            return build_error(ErrorCode::Expired, "the transaction expired");
        }
        if !state.is_final() {
            return Err(NodeError::Transport(format!(
                "the state is {state:?} after {timeout_ms} ms"
            )));
        }
        let receipt = client.verify_transaction(node, &response, &response.id).await?;
        if (receipt.id.from, receipt.payment_id) != (id.from, get_payment_id(attempt)) {
            return Err(NodeError::from_invalid_response("the proof is that of another payment"));
        }
        match receipt.relate_to_attempt(attempt, id) {
            Receipt { is_repeat: true, payment_id: None, .. } => {
                build_error(ErrorCode::NonceUsed, "the proof is that of an earlier transaction")
            }
            receipt => Ok(receipt),
        }
    }

    /// Returns the proved result of the attempt, if it has one after a node's `error`.
    async fn find_outcome(&self, error: &NodeError) -> Option<Result<Receipt, ClientError>> {
        let Self { client, id, .. } = *self;
        if client.get_recent_height().await.ok()? < id.expiry_height && error.is_temporary() {
            return None;
        }
        let mut open = self.open.lock().await;
        let mut receipts = open.poll_receipts(client).await.ok()?;
        let mut expiry_error = ClientError::NotAccepted { id, last_error: error.clone().into() };
        if receipts.is_empty()
            && matches!(
                error.get_code(),
                Some(ErrorCode::InvalidSignature | ErrorCode::UnknownSender)
            )
            && let Err(rejection @ ClientError::Rejected(_)) =
                client.get_sender_account(self.sender).await
        {
            // The signature becomes valid if the account gets this key before the expiry.
            client.wait_for_height(id.expiry_height).await.ok()?;
            (receipts, expiry_error) = (open.poll_receipts(client).await.ok()?, rejection);
        }
        let (_, receipt) = receipts.pop()?;
        match receipt.status.state {
            TransactionState::Debited => None,
            TransactionState::Expired => Some(Err(expiry_error)),
            TransactionState::Unknown => Some(Err(self.build_unknown(error.clone()))),
            _ => Some(check_receipt(receipt)),
        }
    }

    fn build_unknown(&self, last_error: NodeError) -> ClientError {
        ClientError::Unknown {
            id: self.id,
            attempt: self.attempt.clone().into(),
            last_error: last_error.into(),
        }
    }
}

/// Converts the receipt of a decline or a conflict into an error.
fn check_receipt(receipt: Receipt) -> Result<Receipt, ClientError> {
    let Receipt { id, status, .. } = receipt;
    if let (TransactionState::Refused, Some(payment_id)) = (status.state, receipt.payment_id) {
        return Err(Rejection::PaymentConflict {
            payment_id,
            id,
            operation: receipt.operation.into(),
        }
        .into());
    }
    match status.decline_reason.zip(status.debit_height) {
        Some((reason, height)) => Err(Rejection::Declined { id, height, reason }.into()),
        None => Ok(receipt),
    }
}
