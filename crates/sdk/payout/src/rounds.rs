//! Reads the locks of the current window, which decide the round that a run may use.

use basalt_client::{Client, PaymentStatus, Receipt};
use basalt_types::{AccountId, Height};

use crate::{
    Payment, PayoutError,
    ids::{Lock, PayoutIds, Round, get_lock_account},
};

/// A lock that the ledger has executed.
pub struct UsedLock {
    pub round: Round,
    pub lock: Lock,
    pub height: Height,
}

/// Returns the last lock of the window that starts at `window_start_ms`, or `None` if the window's
/// first lock is unused. A lock that was sent before a restore by 0.4.0 can have executed alone.
pub async fn fetch_last_lock(
    client: &Client,
    sender: AccountId,
    ids: &PayoutIds,
    window_start_ms: u64,
) -> Result<Option<UsedLock>, PayoutError> {
    let rounds = (0..=u8::MAX).map(|index| Round { window_start_ms, index });
    let lock_ids = Vec::from_iter(rounds.clone().map(|round| ids.get_lock_id(round)));
    let (lock_account, mut locks) =
        (get_lock_account(sender, client.spec().shard_count()), Vec::new());
    for (round, status) in rounds.zip(client.fetch_payments(sender, &lock_ids).await?) {
        refuse_unless!(
            status != PaymentStatus::Unknown,
            "no node proves whether lock {} is used",
            ids.get_lock_id(round)
        );
        if let PaymentStatus::Executed(Receipt { id, status, operation, .. }) = status {
            let message = || {
                format!(
                    "transaction {id} has used the payout's lock id; run it again in the next id window"
                )
            };
            // Rows that follow a lock without a pointer could not be found again.
            let has_pointer =
                Payment::from_operation(&operation).is_some_and(|lock| lock.to == lock_account);
            let lock = Lock::from_operation(&operation).filter(|_| has_pointer);
            let lock = lock.ok_or_else(|| PayoutError::Refused(message()))?;
            locks.push(UsedLock { round, lock, height: status.debit_height.unwrap_or_default() });
        }
    }
    let has_first_lock = locks.first().is_some_and(|lock| lock.round.index == 0);
    Ok(locks.pop().filter(|_| has_first_lock))
}
