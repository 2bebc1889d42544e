//! Submission of one transaction and verification of its outcome.

use basalt_api::{
    ErrorCode, PaymentKey, Problem, SubmitRequest, TransactionQuery, TransactionState, WaitStage,
};
use basalt_runtime::{TransactionError, TransactionRules, verify_signatures};
use basalt_types::{Operation, PaymentId, TransactionId};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    Attempt, Client, ClientError, NodeClient, NodeError, Receipt, Rejection, Sender, SignedAttempt,
    client::build_call_options,
    deadline::apply_deadline,
    outcomes::{OpenAttempts, awaits_credit, get_payment_id},
    verdict::take_new_id,
};

/// Number of times that one call signs an operation.
pub(crate) const MAX_ATTEMPT_COUNT: u8 = 8;
/// A transaction that is not final after this many block intervals goes to another node.
pub(crate) const RESUBMISSION_BLOCKS: u32 = 4;

/// The final receipt of a signed attempt, or why it has none.
pub type SubmissionResult = Result<Receipt, SubmissionError>;

/// The failure of a signed attempt.
#[derive(Debug, thiserror::Error)]
#[error("{error}")]
pub struct SubmissionError {
    /// `Rejected`, `NotAccepted` or `Unknown`.
    pub error: ClientError,
    /// The proved decline, or the transaction that has used the payment id with other terms.
    pub receipt: Option<Box<Receipt>>,
}

impl From<ClientError> for SubmissionError {
    fn from(error: ClientError) -> Self {
        Self { error, receipt: None }
    }
}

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
        let used_id = payment_id.filter(|&id| !take_new_id(id));
        apply_deadline(self.options.transaction_timeout, async {
            let sender = &self.select_order_sender(sender, used_id, &operation).await?;
            let mut signed_height = None;
            let before_submit = |attempt: &Attempt| {
                signed_height.get_or_insert(attempt.created_after);
                before_submit(attempt);
            };
            match (
                self.execute_attempts(sender, payment_id, &operation, before_submit).await,
                used_id,
            ) {
                (Err(error), Some(payment_id)) => {
                    let key = PaymentKey { from: sender.account(), payment_id };
                    self.validate_operation(key.from, &operation).await?;
                    self.resolve_failure(key, &operation, error, signed_height).await
                }
                (result, _) => result,
            }
        })
        .await
    }

    /// Signs and submits attempts until one executes. An error describes only these attempts.
    pub(crate) async fn execute_attempts(
        &self,
        sender: &Sender,
        payment_id: Option<PaymentId>,
        operation: &Operation,
        mut before_submit: impl FnMut(&Attempt),
    ) -> Result<Receipt, ClientError> {
        let (mut attempt_count, mut generated_id) = (0, None);
        loop {
            let result = match (payment_id, generated_id) {
                (Some(id), _) => self.build_checked_attempt(sender, id, operation).await,
                // The caller may have stored the first id, which leads only to its successors.
                (None, Some(mut id)) => {
                    if self.check_creation_time(id).is_err() {
                        id = self.resolve_payment_id(sender.account(), id).await?;
                    }
                    self.build_checked_attempt(sender, id, operation).await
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
            let signed = self.sign_attempts(sender, vec![attempt.clone()]).await?.remove(0);
            if let Some(account) = signed.find_missing_cosigner() {
                return Err(Rejection::MissingCoSignature { account }.into());
            }
            before_submit(&attempt);
            match self.submit_for_sender(sender, &signed).await {
                Err(ClientError::NotAccepted { .. }) if can_retry => {}
                result => return result,
            }
            generated_id = get_payment_id(&attempt);
        }
    }

    /// Signs `attempt` and submits it until its final outcome is proved. Calling it again is always
    /// safe, also after a restart of the chain. The error is `Rejected`, `NotAccepted`, `Unknown` or
    /// `ChainRestarted`. A failure of the signer is
    /// `Unknown`, because an earlier call may have submitted the attempt.
    pub async fn submit_attempt(
        &self,
        sender: &Sender,
        attempt: &Attempt,
    ) -> Result<Receipt, ClientError> {
        apply_deadline(self.options.transaction_timeout, async {
            let classify_error = |error| match error {
                // No signature of this incarnation exists.
                ClientError::Rejected(
                    Rejection::OpeningsSuspended { .. } | Rejection::OpeningPrecedesRestart { .. },
                ) => error,
                _ => self.build_unknown(attempt, None, NodeError::Configuration(error.to_string())),
            };
            loop {
                let lowered = self.lower_attempt(attempt).await.map_err(classify_error)?;
                let attempts = vec![lowered.clone().unwrap_or_else(|| attempt.clone())];
                let signed = self.sign_attempts(sender, attempts).await.map_err(classify_error)?;
                match self.submit_for_sender(sender, &signed[0]).await {
                    // An earlier call may have signed `attempt` itself, which expires later.
                    Err(ClientError::NotAccepted { .. }) if lowered.is_some() => {}
                    result => return result,
                }
            }
        })
        .await
    }

    async fn submit_for_sender(
        &self,
        sender: &Sender,
        signed: &SignedAttempt,
    ) -> Result<Receipt, ClientError> {
        self.submit_signed_attempt(signed).await.map_err(|failure| match failure.error {
            ClientError::Rejected(Rejection::KeyMismatch { account, expected })
                if account == sender.account() =>
            {
                let public_key = sender.public_key;
                Rejection::WrongKey { account, public_key, expected }.into()
            }
            error => error,
        })
    }

    /// Like [`Self::submit_attempt`], without the key.
    pub async fn submit_signed_attempt(&self, signed: &SignedAttempt) -> SubmissionResult {
        let transaction = &signed.attempt.transaction;
        self.key_checks.remove_changed_account(transaction.from, &transaction.operation);
        // The co-signer may have submitted a complete copy.
        if let Some((account, key)) =
            signed.find_missing_cosigner().zip(PaymentKey::from_transaction(transaction))
        {
            let error = Rejection::MissingCoSignature { account }.into();
            return Ok(self.resolve_failure(key, &transaction.operation, error, None).await?);
        }
        let open = OpenAttempts::new(self, transaction.from, &[(0, signed.attempt.clone())]);
        let submission = Submission {
            client: self,
            signed,
            id: transaction.compute_id(self.spec.chain_id()),
            open: open.map_err(ClientError::from)?.into(),
        };
        apply_deadline(self.options.transaction_timeout, submission.submit_until_final()).await
    }

    pub(crate) fn build_unknown(
        &self,
        attempt: &Attempt,
        api_url: Option<&str>,
        last_error: NodeError,
    ) -> ClientError {
        self.check_incarnation().err().unwrap_or_else(|| ClientError::Unknown {
            id: attempt.transaction.compute_id(self.spec.chain_id()),
            attempt: attempt.clone().into(),
            api_url: api_url.map(Into::into),
            last_error: last_error.into(),
        })
    }

    /// Converts the last `receipt` of an attempt into its result. A node's `refusal` explains an expiry.
    pub(crate) async fn interpret_receipt(
        &self,
        signed: &SignedAttempt,
        mut receipt: Receipt,
        refusal: Option<NodeError>,
    ) -> SubmissionResult {
        let (Receipt { id, status, .. }, transaction) = (&receipt, &signed.attempt.transaction);
        let (id, status) = (*id, *status);
        self.key_checks.remove_changed_account(id.from, &receipt.operation);
        let build_cause = |code, detail| NodeError::Problem(Problem::new(code, detail));
        let rejection = match status.state {
            TransactionState::Unknown => {
                let cause = build_cause(ErrorCode::NotRetained, "no node retains its history");
                return Err(self
                    .build_unknown(&signed.attempt, None, refusal.unwrap_or(cause))
                    .into());
            }
            TransactionState::Expired => {
                let cause = refusal.unwrap_or(build_cause(ErrorCode::Expired, "it has expired"));
                // Approvals can have executed under another id before the account changed.
                let rejection = match transaction.replay_key.get_sequence() {
                    Some(_) => None,
                    None => self.confirm_key_refusal(signed, &cause).await,
                };
                let error = match rejection {
                    Some(rejection) => rejection.into(),
                    None => ClientError::NotAccepted { id, last_error: cause.into() },
                };
                return Err(error.into());
            }
            _ => match receipt.find_rejection(&transaction.operation) {
                Some(rejection) => rejection,
                None => {
                    self.add_account_status(&mut receipt).await;
                    return Ok(receipt);
                }
            },
        };
        Err(SubmissionError { error: rejection.into(), receipt: Some(receipt.into()) })
    }

    /// Returns the proved cause of a node's `refusal` of the key, if the account confirms it.
    async fn confirm_key_refusal(
        &self,
        signed: &SignedAttempt,
        refusal: &NodeError,
    ) -> Option<Rejection> {
        if !is_key_refusal(refusal) {
            return None;
        }
        let signed = signed.to_signed_transaction();
        let mut authorities = Vec::new();
        for account in signed.transaction.list_signers() {
            self.key_checks.remove_account(account);
            let Some(state) = self.get_authority(account).await.ok()? else {
                return Some(Rejection::UnknownSender { account });
            };
            if state.is_frozen && account == signed.transaction.from {
                return Some(Rejection::FrozenSender { account });
            }
            authorities.push((account, state.proof?.account.0.authority));
        }
        let find_authority = |id| authorities.iter().find(|one| one.0 == id).map(|one| &one.1);
        // The signature of an earlier incarnation is refused too, and needs only a new attempt.
        let restart_heights = self.spec.restarts().iter().map(|signed| signed.restart.height);
        let domains = restart_heights.map(|height| self.spec.get_signing_domain(height));
        let mut verdicts = domains.map(|domain| verify_signatures(&signed, domain, find_authority));
        if verdicts.any(|verdict| verdict.is_ok()) {
            return None;
        }
        let account =
            match verify_signatures(&signed, self.spec.signing_domain(), find_authority).err()? {
                TransactionError::SignatureCount { account, .. }
                | TransactionError::InvalidCoSignature { account } => account,
                _ => signed.transaction.from,
            };
        Some(Rejection::KeyMismatch { account, expected: find_authority(account)?.public_key })
    }

    /// Checks a node's `refusal` of an attempt as invalid in every state of the ledger. An unknown
    /// currency is exempt, because it can be newer than the client's epochs.
    pub(crate) fn confirm_invalidity(
        &self,
        signed: &SignedAttempt,
        refusal: &NodeError,
    ) -> Option<Rejection> {
        let transaction = &signed.attempt.transaction;
        if refusal.get_code() != Some(ErrorCode::InvalidTransaction) {
            return None;
        }
        let error = basalt_runtime::validate_transaction(&self.spec, transaction).err()?;
        if matches!(error, TransactionError::UnknownCurrency { .. }) {
            return None;
        }
        Some(Rejection::InvalidOperation(error.to_string()))
    }
}

/// Returns whether a node claims that the signatures do not authorize the transaction.
pub(crate) fn is_key_refusal(error: &NodeError) -> bool {
    matches!(
        error.get_code(),
        Some(ErrorCode::InvalidSignature | ErrorCode::UnknownSender | ErrorCode::AccountFrozen)
    )
}

struct Submission<'a> {
    client: &'a Client,
    signed: &'a SignedAttempt,
    id: TransactionId,
    open: Mutex<OpenAttempts>,
}

impl Submission<'_> {
    async fn submit_until_final(&self) -> SubmissionResult {
        let (client, interval) = (self.client, self.client.get_block_interval());
        let (shard, timeout) =
            (client.spec.get_shard(self.id.from), client.options.transaction_timeout);
        let options = build_call_options(Some(shard), timeout, interval * RESUBMISSION_BLOCKS);
        let request = |node| async move {
            match self.submit_to_node(node).await {
                Ok(receipt) => Ok(client.interpret_receipt(self.signed, receipt, None).await),
                Err(error) => self.find_outcome(&error).await.ok_or(error),
            }
        };
        loop {
            let (api_url, error) = match client.pool.wait_for_any(options, request).await {
                Ok(result) => return result,
                Err(failures) => failures.into_first_cause(),
            };
            // A refusal is no proof, so the outcome remains open until the expiry.
            let retry_time = Instant::now() + interval;
            if retry_time >= options.deadline || !error.is_examined() {
                return Err(client
                    .build_unknown(&self.signed.attempt, Some(&api_url), error)
                    .into());
            }
            tokio::time::sleep_until(retry_time).await;
        }
    }

    /// Returns the proved final receipt of an executed transaction. Any other answer is an error.
    async fn submit_to_node(&self, node: &NodeClient) -> Result<Receipt, NodeError> {
        let Self { client, signed: SignedAttempt { attempt, .. }, id, .. } = *self;
        let timeout_ms = RESUBMISSION_BLOCKS * client.spec.parameters().block_interval_ms;
        let query = TransactionQuery {
            min_height: Some(client.verifier.get_min_height().max(attempt.created_after)),
            wait: Some(WaitStage::Credit),
            timeout_ms: Some(timeout_ms),
            proof: Some(true),
        };
        // The encoding depends on the currencies and the version of the epochs that are known by now.
        let (chain_id, transaction) = (*client.spec.chain_id(), self.signed.to_json(&client.spec));
        let response =
            node.submit_transaction(&SubmitRequest { chain_id, transaction }, query).await?;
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
    async fn find_outcome(&self, error: &NodeError) -> Option<SubmissionResult> {
        let Self { client, signed, id, .. } = *self;
        let height = client.get_recent_height().await.ok()?;
        if height < id.expiry_height && error.is_temporary() {
            return None;
        }
        if let Some(rejection) = client.confirm_invalidity(signed, error) {
            return Some(Err(ClientError::from(rejection).into()));
        }
        let mut open = self.open.lock().await;
        // Other calls may have signed attempts since this one was stored.
        let mut last_height = client.compute_last_expiry_height(height);
        if is_key_refusal(error) {
            last_height = open.postpone_expiry(0, last_height);
        }
        let mut receipts = open.poll_receipts(client).await.ok()?;
        if receipts.is_empty() && client.confirm_key_refusal(signed, error).await.is_some() {
            // The signature becomes valid if the account gets this key before the expiry.
            let is_order = get_payment_id(&signed.attempt).is_some();
            let height =
                if is_order { last_height.max(id.expiry_height) } else { id.expiry_height };
            client.wait_for_height(height).await.ok()?;
            receipts = open.poll_receipts(client).await.ok()?;
        }
        let (_, receipt) =
            receipts.pop().filter(|(_, one)| !awaits_credit(one, &signed.attempt))?;
        Some(client.interpret_receipt(signed, receipt, Some(error.clone())).await)
    }
}
