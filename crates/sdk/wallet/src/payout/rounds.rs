//! Reads the locks of a payout's rounds, which prove its payments without any statement.
//!
//! A window whose first lock id is unused has no payment. A round ends with at most the `row_count`
//! payments of its lock, earlier ones included. The ids of a round follow from its lock's file.

use std::collections::HashSet;

use anyhow::{Context, bail, ensure};
use basalt_client::{PaymentStatus, Receipt};
use basalt_types::{AccountId, Height};

use super::{
    history::fetch_credits,
    ids::{Lock, PayoutIds, Round},
    journal::{Outcome, PayoutState},
    matching::RowMatcher,
};
use crate::wallet::Wallet;

/// Six weeks of the default id window. A node replays a past payment set for each window.
const MAX_PROVED_WINDOWS: u64 = 1024;
/// A chunk is final at most 2 heights late, and has the time of the block before its own height.
const MAX_TIME_LAG_BLOCKS: u64 = 3;

/// A lock that the ledger has executed.
pub struct UsedLock {
    pub round: Round,
    pub lock: Lock,
    pub height: Height,
}

/// Returns the locks of the window that starts at `window_start_ms`, in the order of their rounds.
pub async fn fetch_locks(
    wallet: &Wallet,
    sender: AccountId,
    ids: &PayoutIds,
    window_start_ms: u64,
) -> anyhow::Result<Vec<UsedLock>> {
    let rounds = (0..=u8::MAX).map(|index| Round { window_start_ms, index });
    let lock_ids = Vec::from_iter(rounds.clone().map(|round| ids.get_lock_id(round)));
    let mut locks = Vec::new();
    for (round, status) in rounds.zip(wallet.client.fetch_payments(sender, &lock_ids).await?) {
        match status {
            PaymentStatus::Executed(Receipt { id, status, operation, .. }) => {
                let lock = Lock::from_operation(&operation)
                    .with_context(|| format!("transaction {id} has used the payout's lock id"))?;
                locks.push(UsedLock {
                    round,
                    lock,
                    height: status.debit_height.unwrap_or_default(),
                });
            }
            PaymentStatus::Pending { .. } | PaymentStatus::Expired => {}
            PaymentStatus::Unknown => {
                bail!("no node proves whether lock {} is used", ids.get_lock_id(round))
            }
        }
    }
    Ok(locks)
}

/// Returns the payments from `from_height` through the verified height that `state` lacks. Fails if
/// the locks cannot prove that there are no others.
pub async fn prove_new_payments(
    wallet: &Wallet,
    state: &PayoutState,
    matcher: &RowMatcher<'_>,
    from_height: Height,
) -> anyhow::Result<Vec<Outcome>> {
    let (client, ids) = (&wallet.client, &matcher.ids);
    let last_start_ms = ids.compute_window_start_ms(client.get_verified_timestamp_ms());
    let first_height = from_height.saturating_sub(MAX_TIME_LAG_BLOCKS).max(Height(1));
    let first_time_ms = client.get_block(first_height).await?.header.timestamp_ms;
    let first_start_ms = ids.compute_window_start_ms(first_time_ms);
    let window_ms = wallet.spec().parameters().get_payment_id_window_ms();
    let window_count = last_start_ms.saturating_sub(first_start_ms) / window_ms + 1;
    ensure!(
        window_count <= MAX_PROVED_WINDOWS,
        "{window_count} id windows have passed, expected at most {MAX_PROVED_WINDOWS}"
    );
    let starts_ms = (0..window_count).map(|index| last_start_ms - index * window_ms);
    let get_first_id = |window_start_ms| ids.get_lock_id(Round { window_start_ms, index: 0 });
    let first_ids = Vec::from_iter(starts_ms.clone().map(get_first_id));
    let statuses = client.fetch_payments(state.sender, &first_ids).await?;

    let mut known_ids = HashSet::<_>::from_iter(state.paid.iter().filter_map(|one| one.payment_id));
    let mut credits = Vec::new();
    for (start_ms, status) in starts_ms.zip(statuses) {
        if matches!(status, PaymentStatus::Pending { .. } | PaymentStatus::Expired) {
            continue;
        }
        let locks = fetch_locks(wallet, state.sender, ids, start_ms).await?;
        for UsedLock { round, lock, height } in locks.into_iter().rev() {
            let is_later = |outcome: &&Outcome| {
                outcome.payment_id.is_some_and(|id| ids.contains(id) && Round::from_id(id) > round)
            };
            let paid_count = state.paid.iter().filter(|outcome| !is_later(outcome)).count();
            if lock.row_count > 0 && paid_count >= lock.row_count {
                return Ok(credits);
            }
            if lock.row_count > 0 {
                let positions = matcher.find_positions(lock).with_context(|| {
                    format!("a run at height {height} had other rows, whose ids are unknown")
                })?;
                let mut row_ids = matcher.list_ids(round, positions);
                row_ids.retain(|&id| known_ids.insert(id));
                credits.extend(fetch_credits(wallet, state.sender, &row_ids).await?);
            }
            // Earlier rounds had ended before this lock.
            if height < from_height {
                return Ok(credits);
            }
        }
    }
    Ok(credits)
}
