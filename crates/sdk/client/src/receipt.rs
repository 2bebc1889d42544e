//! Proved outcomes with their terms.

use std::sync::Arc;

use basalt_api::{Encoded, TransactionResponse, TransactionState, TransactionStatus};
use basalt_types::{AccountChange, ChainSpec, Operation, PaymentId, Transaction, TransactionId};
use basalt_verify::{ProofVerifier, ReceiptError, SavedReceipt, verify_saved_receipt};
use futures::TryFutureExt;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::timeout;

use crate::{Attempt, Client, ClientError, Rejection, head::HEAD_WAIT_BLOCKS};

/// The verified status and terms of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Receipt {
    /// The transaction. For a repeated payment id, this is the one that used the id first.
    pub id: TransactionId,
    /// Absent if the transaction has a nonce.
    pub payment_id: Option<PaymentId>,
    /// Its status. `Expired` also describes a transaction whose nonce another one has used.
    #[serde(flatten)]
    pub status: TransactionStatus,
    /// The terms of the transaction `id`.
    #[serde(skip)]
    pub operation: Operation,
    /// Whether the outcome is that of another attempt with the same payment id. Concurrent attempts
    /// can be equal in every byte, and then neither is marked.
    pub is_repeat: bool,
    /// After a completed recovery, whether the account is frozen in its recent proved state. Open holds
    /// keep it so. `None` for other operations, in a saved receipt, and if the account cannot be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_account_frozen: Option<bool>,
}

impl Receipt {
    pub(crate) fn new(
        id: TransactionId,
        transaction: &Transaction,
        status: TransactionStatus,
    ) -> Self {
        let (payment_id, operation) =
            (transaction.replay_key.get_payment_id(), transaction.operation.clone());
        Self { id, payment_id, status, operation, is_repeat: false, is_account_frozen: None }
    }

    /// Converts the receipt of a payment id into that of `attempt`, whose transaction is `id`.
    pub(crate) fn relate_to_attempt(mut self, attempt: &Attempt, id: TransactionId) -> Self {
        self.is_repeat = self.id != id || self.status.debit_height <= Some(attempt.created_after);
        self
    }

    /// Converts the receipt of an earlier call into the result of a repeat with `operation`.
    pub fn into_repeat(self, operation: &Operation) -> Result<Self, Rejection> {
        self.find_rejection(operation).map_or(Ok(Self { is_repeat: true, ..self }), Err)
    }

    /// Returns why this executed transaction has not applied `operation`.
    pub(crate) fn find_rejection(&self, operation: &Operation) -> Option<Rejection> {
        let Self { id, status, .. } = *self;
        if let Some(payment_id) = self.payment_id.filter(|_| self.operation != *operation) {
            let operation = self.operation.clone().into();
            return Some(Rejection::PaymentConflict { payment_id, id, operation });
        }
        let (reason, height) = status.decline_reason.zip(status.debit_height)?;
        Some(Rejection::Declined { id, height, reason, leg: status.declined_leg })
    }

    /// Sets the state `Refused` if the payment has other terms than `operation`.
    pub(crate) fn mark_conflict(mut self, operation: &Operation) -> Self {
        if self.operation != *operation {
            self.status = TransactionState::Refused.into();
        }
        self
    }
}

impl Client {
    /// Sets [`Receipt::is_account_frozen`]. The outcome is proved, so a failed read is no error.
    pub(crate) async fn add_account_status(&self, receipt: &mut Receipt) {
        if let Operation::ChangeAccount { account, change: AccountChange::CompleteRecovery(_) } =
            receipt.operation
            && receipt.status.state == TransactionState::Applied
        {
            let state = Box::pin(self.get_recent_authority(account)).await;
            receipt.is_account_frozen = state.ok().flatten().map(|state| state.is_frozen);
        }
    }

    /// Adds the epoch proofs and the descendants to a response of [`Self::get_transaction`]. It waits
    /// for the block after the credit, and omits that descendant if the chain is halted.
    pub async fn export_receipt(
        &self,
        response: TransactionResponse,
    ) -> Result<SavedReceipt, ClientError> {
        let (proofs, descendants) = (ProofVerifier::new(self.spec.clone()), Mutex::new(Vec::new()));
        let fetch_descendant = async |height| {
            let descendant = self.fetch_descendant(&proofs, height).await?;
            descendants.lock().extend(descendant.map(Encoded));
            Ok::<_, ClientError>(())
        };
        let chunks = response.proof.iter().flat_map(|proof| proof.iter_chunks());
        let headers = Vec::from_iter(chunks.map(|chunk| chunk.shard.header.0.clone()));
        for header in &headers {
            let link = proofs.link_height(header.height, &fetch_descendant);
            if self.spec.needs_hash_link(header) {
                link.await?;
            } else {
                let link = self.wait_for_height(header.height.next()).and_then(|_| link);
                // The commit suffices until the epoch ends.
                let _ = timeout(self.get_block_interval() * HEAD_WAIT_BLOCKS, link).await;
            }
        }
        let descendants = descendants.into_inner();
        let headers = headers.iter().chain(descendants.iter().map(|one| &one.0.header));
        let epoch = headers.map(|header| header.epoch).max().unwrap_or(0);
        let epoch_proofs = self.spec.list_epoch_proofs(0, epoch as usize).into_iter().map(Encoded);
        Ok(SavedReceipt { response, epoch_proofs: epoch_proofs.collect(), descendants })
    }
}

/// Verifies a saved receipt without a network, and returns its proved terms and outcome. `text` is
/// the JSON of a [`SavedReceipt`]. Only the epochs that `spec` knows protect against retired keys.
pub fn verify_receipt(spec: Arc<ChainSpec>, text: &str) -> Result<Receipt, ReceiptError> {
    let response = verify_saved_receipt(&spec, text)?;
    let proof = response.proof.as_ref().ok_or(ReceiptError::MissingProof)?;
    Ok(Receipt::new(response.id, &proof.transaction.0, response.status))
}
