//! Orders that outlast their payment id, and continue under its successors.

use basalt_api::{PaymentKey, derive_successor_id, has_window_ended, select_registrar};
use basalt_types::{AccountId, Operation, PaymentId};
use tokio::time::Instant;

use crate::{
    Attempt, Client, ClientError, PaymentStatus, Receipt, Rejection, Sender,
    deadline::{apply_deadline, compute_deadline},
    lookup::check_decided,
};

/// Six weeks of the default id window.
const MAX_SUCCESSOR_COUNT: usize = 1024;
/// An unused id is not returned in this many block intervals at the end of its window. Five are
/// reserved for late chunks, and the others let the caller sign and submit.
const CLOSING_BLOCKS: u64 = 8;

impl Client {
    /// Returns the id under which to send an order whose first id was `payment_id`: the first of
    /// that id and its [successors](derive_successor_id) that is not proved to have expired. Every
    /// process gets an id of the same sequence, of which at most one executes. If an unused id has
    /// too little of its window left to execute, the call waits for the window's end.
    ///
    /// It fails if no node proves the status of an id, because a successor may then have executed.
    pub async fn resolve_payment_id(
        &self,
        from: AccountId,
        payment_id: PaymentId,
    ) -> Result<PaymentId, ClientError> {
        let registrars = Vec::from_iter(
            self.spec.iter_shards().map(|shard| self.spec.get_registrar_account(shard)),
        );
        // An earlier attempt at an opening may have come from another registrar account.
        let mut senders = match registrars.contains(&from) {
            true if self.may_precede_upgrade(payment_id).await? => registrars,
            true => vec![from, select_registrar(&self.spec, payment_id)],
            false => vec![from],
        };
        senders.dedup();
        let mut candidate = payment_id;
        for _ in 0..MAX_SUCCESSOR_COUNT {
            if self.is_used_or_usable(&senders, candidate).await? {
                return Ok(candidate);
            }
            candidate = derive_successor_id(&self.spec, candidate);
        }
        Err(ClientError::TooManySuccessors { payment_id, next_id: candidate })
    }

    /// Returns false once `payment_id` is proved to have expired for all `senders`.
    async fn is_used_or_usable(
        &self,
        senders: &[AccountId],
        payment_id: PaymentId,
    ) -> Result<bool, ClientError> {
        let keys = Vec::from_iter(senders.iter().map(|&from| PaymentKey { from, payment_id }));
        let parameters = self.spec.parameters();
        let closing_ms = (CLOSING_BLOCKS * u64::from(parameters.block_interval_ms))
            .min(parameters.get_payment_id_window_ms() * 3 / 4);
        loop {
            let statuses = apply_deadline(self.options.read_timeout, async {
                self.get_head_height().await?;
                self.fetch_payment_group(&keys).await
            });
            let statuses = statuses.await?;
            if statuses.iter().any(|status| matches!(status, PaymentStatus::Executed(_))) {
                return Ok(true);
            }
            if !statuses.iter().any(|status| matches!(status, PaymentStatus::Pending { .. })) {
                return check_decided(&statuses, payment_id).map(|()| false);
            }
            let time_ms = self.get_verified_timestamp_ms() + closing_ms;
            if !has_window_ended(&self.spec, payment_id, time_ms) {
                return Ok(true);
            }
            self.wait_for_height(self.get_verified_height().next()).await?;
        }
    }

    /// Executes an order once, under `first_id` or the [successor](Self::resolve_payment_id) that
    /// is usable now. Each attempt is passed to `before_submit` first.
    pub async fn execute_order(
        &self,
        sender: &Sender,
        first_id: PaymentId,
        operation: Operation,
        mut before_submit: impl FnMut(&Attempt),
    ) -> Result<Receipt, ClientError> {
        let (from, timeout) = (sender.account(), self.options.transaction_timeout);
        apply_deadline(timeout, async {
            let mut payment_id = self.resolve_payment_id(from, first_id).await?;
            loop {
                let (id, operation) = (Some(payment_id), operation.clone());
                // The window of `payment_id` can end between its look-up and its execution.
                let error = match self
                    .execute_with_callback(sender, id, operation, &mut before_submit)
                    .await
                {
                    Err(
                        error @ (ClientError::NotAccepted { .. }
                        | ClientError::Rejected(Rejection::PaymentIdExpired { .. })),
                    ) if compute_deadline(timeout) > Instant::now() => error,
                    result => return result,
                };
                match self.resolve_payment_id(from, payment_id).await? {
                    next_id if next_id == payment_id => return Err(error),
                    next_id => payment_id = next_id,
                }
            }
        })
        .await
    }
}
