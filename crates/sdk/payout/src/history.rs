//! Proves which payments a payout has made, against one untrusted node.
//!
//! Every payment follows a lock of its window. From protocol version 5 on, the sender's leaf points
//! to its locks, so only the sender's records from each of the payout's locks to the end of that
//! window are read. Earlier heights have no pointers, and all of their chunks are scanned.

use std::{
    collections::{BTreeMap, HashSet},
    pin::pin,
};

use basalt_api::{ErrorCode, TransactionState};
use basalt_client::{Attempt, ClientError, PaymentStatus};
use basalt_types::{Feature, Height, Outcome::Applied, PaymentId, Transaction, TransactionId};
use futures::{TryFutureExt, TryStreamExt};

use crate::{
    Outcome, Payout, PayoutError,
    ids::{Lock, PayoutIds},
    legacy::MISSING_HISTORY_ADVICE,
    similar_names::SimilarNames,
};

/// The heights of one id window in which the payout may have paid.
struct LockedWindow {
    from_height: Height,
    /// The window's rounds end once the payout has this many payments, earlier ones included.
    max_payment_count: usize,
}

/// The ids of a payout's payments, as far as a search has come.
struct FoundPayments<'a> {
    ids: HashSet<PaymentId>,
    new_ids: Vec<PaymentId>,
    /// Whether the sender has used any id of the payout in the searched heights.
    has_used_id: bool,
    similar_names: SimilarNames<'a>,
    /// A lock of a similar name that precedes every such id.
    similar_lock: Option<TransactionId>,
}

impl FoundPayments<'_> {
    /// Records the sender's transaction `id`. Calls must be in the order of execution.
    fn add_transaction(&mut self, ids: &PayoutIds, id: TransactionId, transaction: &Transaction) {
        let Some(payment_id) = transaction.replay_key.get_payment_id() else { return };
        self.has_used_id |= ids.has_prefix(payment_id);
        if !self.has_used_id
            && self.ids.is_empty()
            && Lock::from_operation(&transaction.operation).is_some()
            && self.similar_names.has_lock(payment_id, &transaction.operation)
        {
            self.similar_lock = Some(id);
        }
    }

    fn count_through_window(&self, window_start_ms: u64) -> usize {
        self.ids.iter().filter(|id| id.get_created_ms() <= window_start_ms).count()
    }
}

impl Payout<'_> {
    /// Returns a height whose block has a version before 3, under which no payout with a name sends
    /// anything, and one from which no block has. Both are 0 if the genesis has a later version.
    pub(crate) async fn find_upgrade_heights(&self) -> Result<[Height; 2], PayoutError> {
        let (client, mut high) = (self.client, self.client.get_verified_height());
        if client.spec().genesis().version.has(Feature::NamedPayouts) {
            return Ok([Height(0); 2]);
        }
        let has_version = |height| {
            client.get_block(height).map_ok(|block| block.header.version.has(Feature::NamedPayouts))
        };
        refuse_unless!(
            has_version(high).await?,
            "block {high} precedes protocol version 3, which a payout needs; nothing was sent. \
             Upgrade the nodes first"
        );
        let (mut earlier_height, mut low) = (Height(0), Height(1));
        while low < high {
            let middle = Height(low.0.midpoint(high.0));
            match has_version(middle).await {
                Ok(true) => high = middle,
                Ok(false) => (earlier_height, low) = (middle, middle.next()),
                // A pruned height tightens neither bound, but a later one may.
                Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => {
                    low = middle.next()
                }
                // Each further step could take a whole timeout, and unpaid rows need this height anyway.
                Err(error) => {
                    return Err(
                        PayoutError::from(error).explain_missing_history(MISSING_HISTORY_ADVICE)
                    );
                }
            }
        }
        Ok([earlier_height, high])
    }

    /// Returns the payments that the run lacks, from `from_height` through `to_height`. Fails unless
    /// proofs show that there are no others. Without any, it also returns an earlier lock of a similar name.
    pub(crate) async fn prove_new_payments(
        &self,
        from_height: Height,
        to_height: Height,
    ) -> Result<(Vec<Outcome>, Option<TransactionId>), PayoutError> {
        if from_height > to_height {
            return Ok((Vec::new(), None));
        }
        let ids = self.state.paid.iter().filter_map(|outcome| outcome.payment_id).collect();
        let window_ms = self.client.spec().parameters().get_payment_id_window_ms();
        let similar_names = SimilarNames::new(self.sender, &self.name, window_ms);
        let mut found = FoundPayments {
            ids,
            new_ids: Vec::new(),
            has_used_id: false,
            similar_names,
            similar_lock: None,
        };
        let first_record_height = self.client.find_first_record_height().await?;
        let pointer_height = first_record_height.unwrap_or(to_height.next()).max(from_height);
        let scanned_heights = [from_height, pointer_height.saturating_sub(1).min(to_height)];
        self.collect_payments(&mut found, scanned_heights, usize::MAX).await?;
        if pointer_height <= to_height {
            let may_be_locked = found.has_used_id || self.state.checked_height > Height(0);
            let windows = self
                .list_locked_windows(&mut found, [pointer_height, to_height], may_be_locked)
                .await?;
            for (start_ms, LockedWindow { from_height, max_payment_count }) in windows {
                let missing_count =
                    max_payment_count.saturating_sub(found.count_through_window(start_ms));
                if missing_count > 0 {
                    let last_height = self.find_last_height(start_ms, to_height).await?;
                    self.collect_payments(&mut found, [from_height, last_height], missing_count)
                        .await?;
                }
            }
        }
        let similar_lock = found.similar_lock.filter(|_| found.ids.is_empty());
        Ok((self.fetch_credits(&found.new_ids).await?, similar_lock))
    }

    /// Returns the windows that have a lock within `heights`, by their start. With `may_be_locked`,
    /// it adds the window that is open before those heights, whose lock may precede them.
    async fn list_locked_windows(
        &self,
        found: &mut FoundPayments<'_>,
        [from_height, to_height]: [Height; 2],
        may_be_locked: bool,
    ) -> Result<BTreeMap<u64, LockedWindow>, ClientError> {
        let (client, ids, mut windows) = (self.client, &self.matcher.ids, BTreeMap::new());
        if may_be_locked {
            let block = client.get_block(from_height.saturating_sub(1)).await?;
            let window = LockedWindow { from_height, max_payment_count: usize::MAX };
            windows.insert(ids.compute_window_start_ms(block.header.timestamp_ms), window);
        }
        for event in client.list_locks(self.sender, from_height, to_height).await? {
            found.add_transaction(ids, event.id, &event.transaction);
            let Transaction { replay_key, operation, .. } = &*event.transaction;
            if let Some(id) = replay_key.get_payment_id().filter(|&id| ids.has_prefix(id)) {
                let window =
                    LockedWindow { from_height: event.cursor.height, max_payment_count: 0 };
                let count =
                    &mut windows.entry(id.get_created_ms()).or_insert(window).max_payment_count;
                *count = Lock::from_operation(operation)
                    .map_or(usize::MAX, |lock| lock.row_count)
                    .max(*count);
            }
        }
        Ok(windows)
    }

    /// Returns the last height through `max_height` that can include an id of the window: that of
    /// the first block that is dated after it.
    async fn find_last_height(
        &self,
        window_start_ms: u64,
        max_height: Height,
    ) -> Result<Height, ClientError> {
        let end_ms = window_start_ms + self.client.spec().parameters().get_payment_id_window_ms();
        if self.client.get_verified_timestamp_ms() <= end_ms {
            return Ok(max_height);
        }
        Ok(self.client.find_height_before(end_ms + 1).await?.next().min(max_height))
    }

    /// Adds the payments within `heights`. It may stop once `max_count` of them are new.
    async fn collect_payments(
        &self,
        found: &mut FoundPayments<'_>,
        [from_height, to_height]: [Height; 2],
        max_count: usize,
    ) -> Result<(), ClientError> {
        if from_height > to_height {
            return Ok(());
        }
        let (ids, initial_count) = (&self.matcher.ids, found.new_ids.len());
        let mut pages =
            pin!(self.client.stream_sent_transactions(self.sender, from_height, to_height));
        while found.new_ids.len() - initial_count < max_count
            && let Some(events) = pages.try_next().await?
        {
            for event in events {
                let Some(id) = event.transaction.replay_key.get_payment_id() else { continue };
                found.add_transaction(ids, event.id, &event.transaction);
                if ids.contains(id) && event.outcome == Applied && found.ids.insert(id) {
                    found.new_ids.push(id);
                }
            }
        }
        Ok(())
    }

    /// Returns the transfers that have used `payment_ids`, once each is credited.
    async fn fetch_credits(&self, payment_ids: &[PaymentId]) -> Result<Vec<Outcome>, PayoutError> {
        let (client, from) = (self.client, self.sender);
        let (mut receipts, mut attempts) = (Vec::new(), Vec::new());
        for (&payment_id, status) in
            payment_ids.iter().zip(client.fetch_payments(from, payment_ids).await?)
        {
            let PaymentStatus::Executed(receipt) = status else {
                let message = format!("no node proves the outcome of payment {payment_id}");
                return Err(PayoutError::Refused(message));
            };
            if receipt.status.state == TransactionState::Debited {
                let (replay_key, operation) = (payment_id.into(), receipt.operation);
                let expiry_height = receipt.id.expiry_height;
                let transaction = Transaction { from, replay_key, expiry_height, operation };
                attempts.push(Attempt { transaction, created_after: Height(0) });
            } else {
                receipts.push(receipt);
            }
        }
        if !attempts.is_empty() {
            let result = client.wait_for_outcomes(&attempts).await;
            client.check_incarnation()?;
            receipts.extend(result.map_err(|error| {
                let cause = format!("a row is debited, but its credit is not final: {error}");
                PayoutError::from_interruption(cause)
            })?);
        }
        let convert_receipt = |receipt| {
            let outcome = Outcome::from_receipt(receipt);
            outcome.filter(|outcome| outcome.status.state == TransactionState::Credited).ok_or_else(
                || {
                    PayoutError::Refused(format!(
                        "no node proves the credit of transfer {}",
                        receipt.id
                    ))
                },
            )
        };
        receipts.iter().map(convert_receipt).collect()
    }
}
