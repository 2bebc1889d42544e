//! The answer for a submitted transaction with a payment id, which another transaction may have used.

use std::sync::Arc;

use basalt_api::{
    ErrorCode, OperationJson, PaymentKey, PaymentStatus, Problem, TransactionResponse,
    TransactionState, TransactionStatus, WaitStage,
};
use basalt_types::{Height, Transaction, TransactionId};

use super::Confirmation;
use super::status::get_absent_status;
use super::wait::{Subject, Wait};
use crate::{Gateway, chain_view::BlockView};

impl Gateway {
    /// Like [`Self::read_statuses`], but a transaction with a payment id has the status of the
    /// transaction that used that id with the same terms.
    pub(super) async fn read_submission_statuses(
        self: &Arc<Self>,
        transactions: &[&Transaction],
        view: &Arc<BlockView>,
        confirmation: Confirmation,
    ) -> Vec<Result<TransactionStatus, Problem>> {
        let (mut keys, mut ids) = (Vec::new(), Vec::new());
        for transaction in transactions {
            match PaymentKey::from_transaction(transaction) {
                Some(key) => keys.push(key),
                None => ids.push(transaction.compute_id(self.spec.chain_id())),
            }
        }
        let findings = self.find_payments(&keys, view).await;
        let mut statuses = self.read_statuses(&ids, view, confirmation).await.into_iter();
        let results = transactions.iter().map(|transaction| {
            match PaymentKey::from_transaction(transaction) {
                Some(key) => {
                    self.compare_with_payment(transaction, key, &findings.get_status(&key)?, view)
                }
                None => statuses.next().expect("each transaction with a nonce has a status"),
            }
        });
        results.collect()
    }

    /// Like [`Self::read_submission`], for a transaction that a replica has accepted while the head was
    /// at `accepted_height` or above. If it executes, the shared look-ups give the whole answer.
    pub(crate) async fn wait_for_accepted(
        self: &Arc<Self>,
        (id, transaction): (TransactionId, &Transaction),
        accepted_height: Height,
        mut view: Arc<BlockView>,
        wait: Wait,
        includes_proof: bool,
    ) -> Result<TransactionResponse, Problem> {
        let key = PaymentKey::from_transaction(transaction);
        let subject = key.map_or(Subject::Transaction(id), |key| Subject::Attempt(id, key));
        let min_height = view.height().max(accepted_height.next());
        if let Some(stage) = wait
            && let Some(progress) = self.wait_for_stage(subject, min_height, stage).await
        {
            view = progress.view;
            match progress.found {
                Some(_) if includes_proof => {
                    let confirmation = Confirmation::EveryAbsence;
                    let read = self.read_transaction(id, view, wait, true, confirmation);
                    return Box::pin(read).await;
                }
                Some(PaymentStatus { status, .. }) => {
                    let operation =
                        OperationJson::from_operation(&self.spec, &transaction.operation);
                    return Ok(TransactionResponse {
                        id,
                        payment_id: key.map(|key| key.payment_id),
                        height: Some(view.height()),
                        status,
                        operation: Some(operation),
                        proof: None,
                    });
                }
                None => {}
            }
        }
        let confirmation = Confirmation::ExpiredOnly;
        Box::pin(self.read_submission(transaction, view, wait, includes_proof, confirmation)).await
    }

    /// Like [`Self::read_transaction`], with the statuses of [`Self::read_submission_statuses`].
    pub(crate) async fn read_submission(
        self: &Arc<Self>,
        transaction: &Transaction,
        view: Arc<BlockView>,
        wait: Wait,
        includes_proof: bool,
        confirmation: Confirmation,
    ) -> Result<TransactionResponse, Problem> {
        let id = transaction.compute_id(self.spec.chain_id());
        let Some(key) = PaymentKey::from_transaction(transaction) else {
            return self.read_transaction(id, view, wait, includes_proof, confirmation).await;
        };
        let debit_wait = wait.map(|(_, deadline)| (WaitStage::Debit, deadline));
        let (view, findings) = self.wait_for_payment(key, view, debit_wait, Some(id)).await;
        let (payment, height) = (findings.get_status(&key)?, Some(view.height()));
        // That transaction is proved to have executed, so no claim of its absence is accepted.
        let read_first = |first_id, view, wait| {
            self.read_transaction(first_id, view, wait, includes_proof, Confirmation::EveryAbsence)
        };
        match (self.compare_with_payment(transaction, key, &payment, &view), payment.id) {
            (Ok(_), Some(first_id)) => read_first(first_id, view, wait).await,
            (Ok(status), None) => {
                let payment_id = Some(key.payment_id);
                Ok(TransactionResponse {
                    id,
                    payment_id,
                    height,
                    status,
                    operation: None,
                    proof: None,
                })
            }
            (Err(problem), Some(first_id)) => {
                let first = match read_first(first_id, view, None).await {
                    Ok(first) => Some(Box::new(first)),
                    Err(cause) if cause.code == ErrorCode::NotRetained => None,
                    Err(cause) => return Err(cause),
                };
                Err(Problem { height, first_transaction: first, ..problem })
            }
            (Err(problem), None) => Err(Problem { height, ..problem }),
        }
    }

    fn compare_with_payment(
        &self,
        transaction: &Transaction,
        PaymentKey { payment_id, .. }: PaymentKey,
        payment: &PaymentStatus,
        view: &BlockView,
    ) -> Result<TransactionStatus, Problem> {
        let terms = OperationJson::from_operation(&self.spec, &transaction.operation);
        match payment.id {
            Some(_) if payment.operation == Some(terms) => Ok(payment.status),
            Some(first_id) => {
                let detail =
                    format!("transaction {first_id} used payment_id {payment_id} with other terms");
                Err(Problem::new(ErrorCode::PaymentConflict, detail))
            }
            None if payment.status.state == TransactionState::Expired => {
                let window_ms = self.spec.parameters().get_payment_id_window_ms();
                let detail = format!(
                    "payment_id {payment_id} was not used within {window_ms} ms of its creation time"
                );
                Err(Problem::new(ErrorCode::PaymentExpired, detail))
            }
            None => Ok(get_absent_status(transaction.expiry_height, view)),
        }
    }
}
