//! Verified look-ups of transactions and payments.

use basalt_api::{
    ErrorCode, PaymentKey, Problem, TransactionQuery, TransactionResponse, TransactionState,
    WaitStage, limits::MAX_STATUS_PAYMENTS,
};
use basalt_runtime::MAX_CREDIT_DELAY_BLOCKS;
use basalt_types::{AccountId, Height, PaymentId, TransactionId};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::{
    Client, ClientError, NodeClient, NodeError, Receipt, client::build_call_options,
    deadline::apply_deadline, verification::check_min_height,
};

const MAX_CONCURRENT_LOOKUPS: usize = 4;

/// What is proved about one payment id of one sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// A transaction has used the id. It may have been declined.
    Executed(Receipt),
    /// No transaction has used the id, but one still may.
    Pending {
        /// The finalized height through which that is proved.
        height: Height,
    },
    /// The id's window has ended, and no transaction has used it.
    Expired,
    /// No node retains the evidence. The payment may have executed.
    Unknown,
}

impl PaymentStatus {
    /// Returns the state that the HTTP API has for this status.
    pub fn get_state(&self) -> TransactionState {
        match self {
            Self::Executed(receipt) => receipt.status.state,
            Self::Pending { .. } => TransactionState::Pending,
            Self::Expired => TransactionState::Expired,
            Self::Unknown => TransactionState::Unknown,
        }
    }
}

impl Client {
    /// Returns the proved status of the payment that `from` made under `payment_id`.
    pub async fn get_payment(
        &self,
        from: AccountId,
        payment_id: PaymentId,
    ) -> Result<PaymentStatus, ClientError> {
        apply_deadline(self.options.read_timeout, async {
            self.get_head_height().await?;
            Ok(self.fetch_payments(from, &[payment_id]).await?.remove(0))
        })
        .await
    }

    /// Returns the status of any transaction, which is `Unknown` if no node retains the history.
    /// Every final state is proved. `Pending` and `Debited` are lower bounds: the node may have
    /// withheld later progress.
    pub async fn get_transaction(
        &self,
        id: TransactionId,
    ) -> Result<TransactionResponse, ClientError> {
        let result = apply_deadline(self.options.read_timeout, self.find_transaction(id)).await;
        let response = match result {
            Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => {
                build_response(id, TransactionState::Unknown)
            }
            result => result?,
        };
        Ok(TransactionResponse {
            height: response.height.or(Some(self.get_verified_height())),
            ..response
        })
    }

    /// Returns the final receipt of the transaction `id`, which is known to have executed.
    pub async fn wait_for_receipt(&self, id: TransactionId) -> Result<Receipt, ClientError> {
        let query = TransactionQuery {
            min_height: Some(self.verifier.get_min_height()),
            wait: Some(WaitStage::Credit),
            timeout_ms: None,
            proof: Some(true),
        };
        self.call_any(Some(self.spec.get_shard(id.from)), |node| async move {
            let receipt =
                self.verifier.verify_transaction(&node.get_transaction(&id, query).await?, &id)?;
            let error = NodeError::Transport("the credit is not final".to_owned());
            if receipt.status.state.is_final() { Ok(receipt) } else { Err(error) }
        })
        .await
    }

    async fn find_transaction(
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
            let receipt = self.verifier.verify_transaction(&response, &id)?;
            let operation =
                Some(basalt_api::OperationJson::from_operation(&self.spec, &receipt.operation));
            // The proof does not cover `response.height`.
            Ok(Some(TransactionResponse {
                height: None,
                operation,
                payment_id: receipt.payment_id,
                ..response
            }))
        };
        if let Some(response) = self.call_any(Some(self.spec.get_shard(id.from)), request).await? {
            return Ok(response);
        }
        let mut response = TransactionResponse {
            height: Some(height),
            ..build_response(id, TransactionState::Pending)
        };
        if id.expiry_height <= height {
            let window_blocks = u64::from(self.spec.parameters().max_expiry_blocks) + 1;
            let mut tracker = crate::tracker::Tracker::new(
                id.from,
                id.expiry_height.saturating_sub(window_blocks),
            );
            tracker.add_transaction(id, None);
            tracker.advance_to(self, height).await?;
            response.status =
                tracker.take_statuses().pop().map_or(response.status, |(_, status)| status);
        }
        Ok(response)
    }

    /// Returns the status of each of `payment_ids`, at or above the client's verified height.
    pub async fn fetch_payments(
        &self,
        from: AccountId,
        payment_ids: &[PaymentId],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let lookups = Vec::from_iter(
            payment_ids.chunks(MAX_STATUS_PAYMENTS).map(|ids| self.fetch_payment_group(from, ids)),
        );
        stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS).try_concat().await
    }

    /// Asks further nodes while a status is `Unknown`, because that claim has no proof.
    async fn fetch_payment_group(
        &self,
        from: AccountId,
        payment_ids: &[PaymentId],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let keys =
            &Vec::from_iter(payment_ids.iter().map(|&payment_id| PaymentKey { from, payment_id }));
        let (min_height, statuses) =
            (self.verifier.get_min_height(), &Mutex::new(vec![PaymentStatus::Unknown; keys.len()]));
        let request = |node| async move {
            let query =
                basalt_api::PaymentStatusQuery { min_height: Some(min_height), proof: Some(true) };
            let response = NodeClient::get_payment_statuses(node, keys, query).await?;
            check_min_height(response.height, Some(min_height))?;
            let proved = self.verifier.verify_payments(keys, response)?;
            if proved.iter().any(|status| is_credit_overdue(status, min_height)) {
                self.pool.demote_node(node);
            }
            let mut statuses = statuses.lock();
            for (status, proved) in statuses
                .iter_mut()
                .zip(proved)
                .filter(|(_, proved)| *proved != PaymentStatus::Unknown)
            {
                *status = proved;
            }
            if statuses.contains(&PaymentStatus::Unknown) {
                return Err(NodeError::Problem(Problem::new(
                    ErrorCode::NotRetained,
                    "a payment is unknown",
                )));
            }
            Ok(())
        };
        let options = build_call_options(
            Some(self.spec.get_shard(from)),
            self.options.read_timeout,
            self.get_block_interval(),
        );
        match self.pool.call_any(options, request).await.map_err(ClientError::from) {
            Err(error) if error.get_code() != Some(ErrorCode::NotRetained) => Err(error),
            _ => Ok(std::mem::take(&mut statuses.lock())),
        }
    }
}

/// Returns whether the node may be withholding the proof of a credit.
fn is_credit_overdue(status: &PaymentStatus, height: Height) -> bool {
    matches!(status, PaymentStatus::Executed(Receipt { status, .. })
        if status.state == TransactionState::Debited
            && status.debit_height < Some(height.saturating_sub(MAX_CREDIT_DELAY_BLOCKS)))
}

fn build_response(id: TransactionId, state: TransactionState) -> TransactionResponse {
    TransactionResponse {
        id,
        payment_id: None,
        height: None,
        status: state.into(),
        operation: None,
        proof: None,
    }
}
