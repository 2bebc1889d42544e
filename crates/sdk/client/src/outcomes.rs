//! Follows submitted attempts until their outcomes are proved.

use std::collections::{BTreeMap, HashMap};

use basalt_api::{AccountResponse, PaymentKey, TransactionState, TransactionStatus};
use basalt_runtime::NonceError;
use basalt_types::{AccountId, Height, PaymentId, Transaction, TransactionId};
use tokio::time::Instant;

use crate::{Attempt, Client, ClientError, PaymentStatus, Receipt, Rejection, tracker::Tracker};

/// The attempts of one shard that have no final receipt, by the caller's index.
#[derive(Default)]
pub(crate) struct OpenAttempts {
    /// The sender of the attempts with nonces.
    sender: AccountId,
    attempts: BTreeMap<usize, (TransactionId, Attempt)>,
    /// The heights before which some attempts with payment ids do not count as expired.
    min_expiry_heights: HashMap<usize, Height>,
    /// Follows the attempts with nonces, whose absence has no short proof.
    tracker: Tracker,
    /// Whether the last poll left an attempt open because no node had its evidence.
    lacks_evidence: bool,
}

impl OpenAttempts {
    /// Follows `attempts`, which must all be from `sender`.
    pub fn new(
        client: &Client,
        sender: AccountId,
        attempts: &[(usize, Attempt)],
    ) -> Result<Self, Rejection> {
        let nonce_attempts =
            attempts.iter().filter(|(_, attempt)| get_payment_id(attempt).is_none());
        let height =
            nonce_attempts.map(|(_, attempt)| client.compute_unexecuted_height(attempt)).min();
        let tracker = Tracker::new(sender, height.unwrap_or_default());
        let mut open = Self { sender, tracker, ..Self::default() };
        for (index, attempt) in attempts {
            if attempt.transaction.from != sender {
                return Err(Rejection::InvalidOperation(format!(
                    "an attempt has another sender than {sender}"
                )));
            }
            open.add_attempt(client, *index, attempt.clone());
        }
        Ok(open)
    }

    pub fn add_attempt(&mut self, client: &Client, index: usize, attempt: Attempt) {
        let id = attempt.transaction.compute_id(client.spec.chain_id());
        if get_payment_id(&attempt).is_none() {
            self.tracker.add_transaction(id, Some(attempt.transaction.replay_key));
        }
        self.attempts.insert(index, (id, attempt));
    }

    /// Reports no expiry of the attempt at `index` below `height`. A refusal of its key would become
    /// a rejection, which must also hold for the earlier attempts with its payment id.
    /// Only the first call for `index` counts, and its height is returned.
    pub fn postpone_expiry(&mut self, index: usize, height: Height) -> Height {
        *self.min_expiry_heights.entry(index).or_insert(height)
    }

    pub fn remove_attempt(&mut self, index: usize) {
        self.attempts.remove(&index);
    }

    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    /// Returns why the last poll left an attempt open, unless all of them were merely pending.
    pub fn get_lookup_error(&self) -> Option<&'static str> {
        self.lacks_evidence.then_some("no node retains the proof of a payment; add an archive")
    }

    /// Returns the receipts that are proved at the client's verified height, and stops following
    /// all that [await no credit](awaits_credit). A receipt is `Unknown` if no node retains the evidence.
    pub async fn poll_receipts(
        &mut self,
        client: &Client,
    ) -> Result<Vec<(usize, Receipt)>, ClientError> {
        let transactions = self.attempts.values().map(|(_, attempt)| &attempt.transaction);
        let keys = Vec::from_iter(transactions.filter_map(PaymentKey::from_transaction));
        let mut payments = client.fetch_payment_groups(&keys, true).await?.into_iter();
        let nonce_statuses = self.poll_nonce_statuses(client).await?;
        let mut receipts = Vec::new();
        self.lacks_evidence = false;
        self.attempts.retain(|&index, (id, attempt)| {
            let build_receipt = |status| Receipt::new(*id, &attempt.transaction, status);
            let receipt = match get_payment_id(attempt).and_then(|id| Some((id, payments.next()?)))
            {
                None => nonce_statuses.get(id).copied().map(build_receipt),
                Some((_, PaymentStatus::Executed(receipt))) => {
                    Some(receipt.relate_to_attempt(attempt, *id))
                }
                Some((_, PaymentStatus::Pending { height }))
                    if height < id.expiry_height
                        || Some(&height) < self.min_expiry_heights.get(&index) =>
                {
                    None
                }
                // Replicas keep every id of the current window, so a later request can succeed.
                Some((payment_id, PaymentStatus::Unknown))
                    if client.check_creation_time(payment_id).is_ok() =>
                {
                    self.lacks_evidence = true;
                    None
                }
                Some((_, PaymentStatus::Unknown)) => {
                    Some(build_receipt(TransactionState::Unknown.into()))
                }
                Some(_) => Some(build_receipt(TransactionState::Expired.into())),
            };
            let is_open = receipt.as_ref().is_none_or(|one| awaits_credit(one, attempt));
            receipts.extend(receipt.map(|receipt| (index, receipt)));
            is_open
        });
        Ok(receipts)
    }

    /// Reads the sender's chunks or, if they are unavailable, the account's used nonces.
    async fn poll_nonce_statuses(
        &mut self,
        client: &Client,
    ) -> Result<HashMap<TransactionId, TransactionStatus>, ClientError> {
        let mut statuses = HashMap::new();
        if let Err(history_error) =
            self.tracker.advance_to(client, client.get_verified_height()).await
        {
            let Some(account) = client.get_recent_authority(self.sender).await? else {
                return Err(history_error);
            };
            for (id, attempt) in
                self.attempts.values().filter(|(_, attempt)| get_payment_id(attempt).is_none())
            {
                if id.expiry_height > account.height {
                    return Err(history_error);
                }
                let is_unused = is_nonce_unused(&attempt.transaction, &account);
                let state =
                    if is_unused { TransactionState::Expired } else { TransactionState::Unknown };
                statuses.insert(*id, state.into());
            }
            let mut tracker =
                std::mem::replace(&mut self.tracker, Tracker::new(self.sender, Height(0)));
            statuses.extend(
                tracker.take_statuses().into_iter().filter(|(_, status)| status.state.is_final()),
            );
        }
        statuses.extend(self.tracker.take_statuses());
        if let Some(height) = client.verifier.find_visible_height(statuses.values()) {
            // The tracker has given up these statuses, so a halted chain must not lose them.
            let _ = client.wait_for_height(height).await;
        }
        Ok(statuses)
    }
}

/// Returns whether `receipt` is the debit of the transfer that `attempt` makes.
pub(crate) fn awaits_credit(receipt: &Receipt, attempt: &Attempt) -> bool {
    receipt.status.state == TransactionState::Debited
        && receipt.operation == attempt.transaction.operation
}

pub(crate) fn get_payment_id(attempt: &Attempt) -> Option<PaymentId> {
    attempt.transaction.replay_key.get_payment_id()
}

/// This evidence needs no history, but disappears when the account's nonce floor passes the nonce.
fn is_nonce_unused(transaction: &Transaction, account: &AccountResponse) -> bool {
    let Some(proof) = &account.proof else { return false };
    // At height 0 no gap counts as closed.
    let result =
        proof.account.0.authority.validate_replay_key(transaction.replay_key, Height(0), 0);
    !matches!(result, Err(NonceError::Used { .. } | NonceError::SequenceUsed { .. }))
}

impl Client {
    /// Waits until each of `attempts`, all of one sender, is final or can no longer execute. It
    /// submits nothing. The states are those of [`Client::execute_batch`].
    pub async fn wait_for_outcomes(
        &self,
        attempts: &[Attempt],
    ) -> Result<Vec<Receipt>, ClientError> {
        let sender = attempts.first().map(|attempt| attempt.transaction.from).unwrap_or_default();
        let mut open =
            OpenAttempts::new(self, sender, &Vec::from_iter(attempts.iter().cloned().enumerate()))?;
        let (mut receipts, started_at) = (BTreeMap::new(), Instant::now());
        let mut height = self.get_recent_height().await?;
        while !open.is_empty() {
            self.check_progress(started_at, open.get_lookup_error())
                .map_err(ClientError::BatchInterrupted)?;
            height = self.wait_for_height(height).await?.next();
            receipts.extend(open.poll_receipts(self).await?);
        }
        for receipt in receipts.values_mut() {
            self.add_account_status(receipt).await;
        }
        let pairs = receipts.into_values().zip(attempts);
        Ok(pairs.map(|(receipt, one)| receipt.mark_conflict(&one.transaction.operation)).collect())
    }
}
