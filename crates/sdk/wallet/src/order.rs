//! The execution of a command's order, and its exit status after a failure.

use std::{ops::ControlFlow, sync::OnceLock};

use anyhow::Context;
use basalt_api::{PaymentIdText, PaymentKey};
use basalt_client::{Attempt, ClientError, FailureCause, Receipt, Sender, Verdict, declare_new_id};
use basalt_types::{AccountId, Operation, PaymentId, ProvenKey};

use crate::output::{Output, RepeatAdvice, UnknownOutcome, print_progress};
use crate::wallet::{PaymentArguments, Wallet};

/// The result of a check that the ledger's proved state has failed.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct CheckError {
    message: String,
    cause: FailureCause,
}

impl CheckError {
    /// For a check that an earlier run may have passed, and whose transaction may still apply.
    pub fn from_refusal(message: String) -> Self {
        Self { message, cause: FailureCause::Refused }
    }

    /// For a check that shows that no pending transaction with these terms can apply.
    pub fn from_invalidity(message: String) -> Self {
        Self { message, cause: FailureCause::Invalid }
    }
}

/// What a command sends or proposes.
pub struct Order<'a> {
    pub payment: &'a PaymentArguments,
    pub from: AccountId,
    pub operation: Operation,
    pub new_keys: &'a [ProvenKey],
    /// The id that the command has generated, because `operation` depends on it.
    pub generated_id: Option<PaymentId>,
}

impl<'a> Order<'a> {
    pub fn new(payment: &'a PaymentArguments, from: AccountId, operation: Operation) -> Self {
        Self { payment, from, operation, new_keys: &[], generated_id: None }
    }
}

impl Wallet {
    /// Runs `check`, and then writes the proposal of `order`, or executes it with the result of
    /// `load_sender`. A repeat gets its first outcome, also if either of the two fails.
    pub async fn send_order(
        &self,
        mut order: Order<'_>,
        check: impl Future<Output = anyhow::Result<()>>,
        load_sender: impl Future<Output = anyhow::Result<Sender>>,
    ) -> anyhow::Result<ControlFlow<Output, Receipt>> {
        if let Some(text) = &order.payment.payment_id {
            let sender =
                self.client.resolve_sender(order.from, text.get_unverified_id(), &order.operation);
            let sender = self.apply_timeout(sender).await;
            order.from = sender.map_err(|error| order.payment.mark_undecided(error.into()))?;
        }
        let Order { payment, from, ref operation, new_keys, .. } = order;
        let key = payment.verify_key(from)?;
        let check_result = self.apply_timeout(check).await;
        if payment.is_proposal() {
            check_result?;
            let output = self.write_proposal(payment, from, operation, new_keys).await?;
            return Ok(ControlFlow::Break(output.context("--propose has no file")?));
        }
        let preparation = async { check_result.map(|()| load_sender)?.await };
        let receipt = match (preparation.await, key) {
            (Ok(sender), _) => {
                self.execute_order(&order, &sender.with_new_keys(new_keys.iter().copied())).await
            }
            (Err(error), Some(key)) => self.resolve_failure(key, operation, error).await,
            (Err(error), None) => Err(error),
        };
        Ok(ControlFlow::Continue(receipt.map_err(|error| payment.classify_error(error))?))
    }

    /// Returns the result of the order `key`, whose preparation has failed with `error`.
    async fn resolve_failure(
        &self,
        key: PaymentKey,
        operation: &Operation,
        error: anyhow::Error,
    ) -> anyhow::Result<Receipt> {
        let cause = match error.downcast_ref::<CheckError>() {
            Some(check) => check.cause,
            // No node has answered, so the look-up would fail too.
            None if error.is::<ClientError>() && self.client.get_verified_block().is_none() => {
                return Err(error.context(UnknownOutcome));
            }
            None => FailureCause::Undetermined,
        };
        if cause == FailureCause::Refused {
            print_progress(format_args!("Waiting for the outcome of any earlier run: {error:#}"));
        }
        let decision = self.client.decide_order(key, operation.find_deadline_ms(), cause, None);
        match self.apply_timeout(decision).await? {
            Verdict::Executed(receipt) => {
                print_progress(format_args!("Executed as transaction {}", receipt.id));
                Ok(receipt.into_repeat(operation).map_err(ClientError::from)?)
            }
            Verdict::NoEffect => Err(error),
            Verdict::Unknown(reason) => Err(error.context(reason).context(UnknownOutcome)),
        }
    }

    /// Executes `order`. It prints the ids first, so that an interrupted user can repeat it.
    async fn execute_order(&self, order: &Order<'_>, sender: &Sender) -> anyhow::Result<Receipt> {
        let (payment, operation) = (order.payment, order.operation.clone());
        let supplied_id = payment.verify_key(order.from)?.map(|key| key.payment_id);
        let (first_key, printed_id) = (OnceLock::new(), OnceLock::new());
        let print_ids = |Attempt { transaction, .. }: &Attempt| {
            // An interrupted command does not drop the wallet.
            self.save_epochs();
            if let Some(key) = PaymentKey::from_transaction(transaction) {
                // A term can depend on the first id, so a repeat must name that one.
                let payment_id = supplied_id.unwrap_or(key.payment_id);
                let first = *first_key.get_or_init(|| PaymentKey { payment_id, ..key });
                print_progress(format_args!("Payment id {}", PaymentIdText::from_key(first)));
                if first != key {
                    let id = key.payment_id;
                    print_progress(format_args!(
                        "Using its successor {id}; repeat with --use-successor"
                    ));
                }
            }
            let id = transaction.compute_id(self.spec().chain_id());
            print_progress(format_args!("Submitting transaction {id}"));
            printed_id.get_or_init(|| id);
        };
        let execution = async {
            order.generated_id.into_iter().for_each(declare_new_id);
            match supplied_id.or(order.generated_id) {
                Some(id) if payment.use_successor => {
                    self.client.execute_order(sender, id, operation, print_ids).await
                }
                id => self.client.execute_with_callback(sender, id, operation, print_ids).await,
            }
        };
        let receipt = match self.apply_timeout(execution).await {
            Ok(receipt) => receipt,
            Err(error) => {
                let ClientError::Unknown { attempt, .. } = &error else { return Err(error.into()) };
                let Some(last_key) = PaymentKey::from_transaction(&attempt.transaction) else {
                    return Err(error.into());
                };
                let supplied_key =
                    supplied_id.map(|payment_id| PaymentKey { payment_id, ..last_key });
                let key = first_key.get().copied().or(supplied_key).unwrap_or(last_key);
                let uses_successor = payment.use_successor || key != last_key;
                return Err(RepeatAdvice { error, key, uses_successor }.into());
            }
        };
        if printed_id.get() != Some(&receipt.id) {
            print_progress(format_args!("Executed as transaction {}", receipt.id));
        }
        Ok(receipt)
    }
}
