//! Orders that outlast their payment id, and continue under its successors.

use std::iter;

use basalt_api::{PaymentKey, derive_successor_id, has_window_ended, select_registrar};
use basalt_runtime::MAX_PAYMENT_ID_LEAD_MS;
use basalt_types::{AccountId, Operation, PaymentId};
use tokio::time::Instant;

use crate::{
    Attempt, Client, ClientError, NodeError, PaymentStatus, Receipt, Rejection, Sender,
    deadline::{apply_deadline, compute_deadline},
    lookup::check_decided,
    verdict::take_new_id,
};

/// Six weeks of the default id window.
const MAX_SUCCESSOR_COUNT: usize = 1024;
/// Number of successors in one look-up.
const MAX_LOOKUP_SUCCESSORS: usize = 64;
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
        Ok(self.find_usable_id(from, payment_id).await?.0)
    }

    /// Returns the id of [`Self::resolve_payment_id`] with its status.
    async fn find_usable_id(
        &self,
        from: AccountId,
        first_id: PaymentId,
    ) -> Result<(PaymentId, PaymentStatus), ClientError> {
        let mut payment_id = first_id;
        let parameters = self.spec.parameters();
        let closing_ms = (CLOSING_BLOCKS * u64::from(parameters.block_interval_ms))
            .min(parameters.get_payment_id_window_ms() * 3 / 4);
        loop {
            let (id, status) = self.find_order(from, payment_id, None).await?;
            let time_ms = self.get_verified_timestamp_ms() + closing_ms;
            let is_executed = matches!(status, PaymentStatus::Executed(_));
            if !is_executed && id != first_id {
                self.check_renewal(from, first_id)?;
            }
            if is_executed || !has_window_ended(&self.spec, id, time_ms) {
                return Ok((id, status));
            }
            self.wait_for_height(self.get_verified_height().next()).await?;
            payment_id = id;
        }
    }

    /// Returns the first of `first_id` and its successors that is not proved to have expired, with its
    /// status. That is `Expired` only if no id can apply an operation with `deadline_ms` any longer,
    /// and never `Unknown`: the call fails without a proof.
    pub async fn find_order(
        &self,
        from: AccountId,
        first_id: PaymentId,
        deadline_ms: Option<u64>,
    ) -> Result<(PaymentId, PaymentStatus), ClientError> {
        let senders = self.list_order_senders(from, first_id).await?;
        let is_late = |time_ms| deadline_ms.is_some_and(|deadline_ms| time_ms >= deadline_ms);
        let (mut candidate, mut expired_count) = (first_id, 0);
        while expired_count < MAX_SUCCESSOR_COUNT {
            // Such a successor cannot execute in a block before the deadline.
            let earliest_ms = candidate.get_created_ms().saturating_sub(MAX_PAYMENT_ID_LEAD_MS);
            if expired_count > 0 && is_late(earliest_ms) {
                return Ok((candidate, PaymentStatus::Expired));
            }
            self.get_head_height().await?;
            // The look-up proves a height at or above that of this time.
            let time_ms = self.get_verified_timestamp_ms();
            let find_successor = |&id: &PaymentId| {
                has_window_ended(&self.spec, id, time_ms)
                    .then(|| derive_successor_id(&self.spec, id))
            };
            // Most orders have executed under their first id, so the look-ups grow.
            let id_count = expired_count.clamp(1, MAX_LOOKUP_SUCCESSORS);
            let ids = iter::successors(Some(candidate), find_successor).take(id_count);
            let keys = Vec::from_iter(ids.flat_map(|payment_id| {
                senders.iter().map(move |&from| PaymentKey { from, payment_id })
            }));
            let lookup = self.fetch_payment_groups(&keys, false);
            let statuses = apply_deadline(self.options.read_timeout, lookup).await?;
            for statuses in statuses.chunks(senders.len()) {
                let executed =
                    statuses.iter().find(|one| matches!(one, PaymentStatus::Executed(_)));
                if let Some(status) = executed {
                    return Ok((candidate, status.clone()));
                }
                check_decided(statuses, candidate)?;
                match statuses.iter().find(|one| matches!(one, PaymentStatus::Pending { .. })) {
                    // Timestamps increase, and no block applies a payment after its deadline.
                    Some(_) if is_late(time_ms) => return Ok((candidate, PaymentStatus::Expired)),
                    Some(status) => return Ok((candidate, status.clone())),
                    None => candidate = derive_successor_id(&self.spec, candidate),
                }
                expired_count += 1;
            }
        }
        Err(ClientError::TooManySuccessors { payment_id: first_id, next_id: candidate })
    }

    /// Returns `from`, and the other registrar accounts that may have sent an opening with `payment_id`.
    async fn list_order_senders(
        &self,
        from: AccountId,
        payment_id: PaymentId,
    ) -> Result<Vec<AccountId>, ClientError> {
        let mut senders = Vec::from_iter(
            self.spec.iter_shards().map(|shard| self.spec.get_registrar_account(shard)),
        );
        if !senders.contains(&from) {
            return Ok(vec![from]);
        }
        if !self.may_precede_upgrade(payment_id).await? {
            senders.retain(|&one| one == from || one == select_registrar(&self.spec, payment_id));
        }
        senders.sort_by_key(|&one| one != from);
        Ok(senders)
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
        let (is_new, timeout) = (take_new_id(first_id), self.options.transaction_timeout);
        apply_deadline(timeout, async {
            let used_id = (!is_new).then_some(first_id);
            let sender = &self.select_order_sender(sender, used_id, &operation).await?;
            let (from, mut signed_height) = (sender.account(), None);
            let mut before_submit = |attempt: &Attempt| {
                signed_height.get_or_insert(attempt.created_after);
                before_submit(attempt);
            };
            let (mut payment_id, mut status) = self.find_usable_id(from, first_id).await?;
            let error = loop {
                if let PaymentStatus::Executed(receipt) = status {
                    let receipt = receipt.into_repeat(&operation)?;
                    let receipt = self.wait_for_credit(receipt).await.map_err(|error| {
                        let attempt = self.build_attempt(from, payment_id, operation.clone());
                        self.build_unknown(&attempt, None, NodeError::Undecided(error.to_string()))
                    })?;
                    return Ok(Receipt { is_repeat: true, ..receipt });
                }
                let id = Some(payment_id);
                // The window of `payment_id` can end between its look-up and its execution.
                let error =
                    match self.execute_attempts(sender, id, &operation, &mut before_submit).await {
                        Err(
                            error @ (ClientError::NotAccepted { .. }
                            | ClientError::Rejected(Rejection::PaymentIdExpired { .. })),
                        ) if compute_deadline(timeout) > Instant::now() => error,
                        Err(error) => break error,
                        Ok(receipt) => return Ok(receipt),
                    };
                match self.find_usable_id(from, payment_id).await? {
                    (next_id, PaymentStatus::Pending { .. }) if next_id == payment_id => {
                        break error;
                    }
                    next => (payment_id, status) = next,
                }
            };
            if is_new {
                return Err(error);
            }
            let key = PaymentKey { from, payment_id };
            self.resolve_failure(key, &operation, error, signed_height).await
        })
        .await
    }
}
