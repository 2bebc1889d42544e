//! Reads the locks of a payout's rounds, which prove its payments without any statement.
//!
//! A window whose first lock id is unused has no payment. A round ends with at most the `row_count`
//! payments of its lock, earlier ones included. The ids of a round follow from its lock's file, and
//! those of another file's round are in the chunks after its lock.

use std::collections::HashSet;

use anyhow::{Context, bail};
use basalt_client::{ClientError, PaymentStatus, Receipt};
use basalt_types::{AccountId, Height, Outcome::Applied, PaymentId};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    history::fetch_credits,
    ids::{Lock, PayoutIds, Round},
    journal::{Outcome, PayoutState},
    matching::RowMatcher,
};
use crate::{output::print_progress, wallet::Wallet};

/// A node replays a past payment set for each window of a look-up.
const MAX_WINDOWS_PER_LOOKUP: u64 = 16;
/// Number of heights that are downloaded concurrently.
const PREFETCH_BLOCK_COUNT: usize = 8;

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

/// Returns the payments that `state` lacks, after `checked_height` and at least through `height`.
/// Fails unless proofs show that there are no others.
pub async fn prove_new_payments(
    wallet: &Wallet,
    state: &PayoutState,
    matcher: &RowMatcher<'_>,
    [checked_height, height]: [Height; 2],
) -> anyhow::Result<Vec<Outcome>> {
    if checked_height >= height {
        return Ok(Vec::new());
    }
    let paid_ids = state.paid.iter().filter_map(|outcome| outcome.payment_id);
    let mut search = PaymentSearch {
        wallet,
        sender: state.sender,
        matcher,
        checked_height,
        height,
        known_ids: paid_ids.collect(),
        journal_credits: &state.paid,
        credits: Vec::new(),
    };
    search.search_windows().await?;
    Ok(search.credits)
}

/// Visits a payout's rounds from the latest to the earliest.
struct PaymentSearch<'a> {
    wallet: &'a Wallet,
    sender: AccountId,
    matcher: &'a RowMatcher<'a>,
    checked_height: Height,
    height: Height,
    /// The ids of `journal_credits` and `credits`.
    known_ids: HashSet<PaymentId>,
    journal_credits: &'a [Outcome],
    credits: Vec<Outcome>,
}

impl PaymentSearch<'_> {
    /// A run takes its window from a block's timestamp, so a window without a block has no lock.
    /// Bisecting the heights skips the windows of a halt.
    async fn search_windows(&mut self) -> anyhow::Result<()> {
        let (client, ids) = (&self.wallet.client, &self.matcher.ids);
        let window_ms = client.spec().parameters().get_payment_id_window_ms();
        let fetch_window = async |height| {
            let timestamp_ms = client.get_block(height).await?.header.timestamp_ms;
            anyhow::Ok((height, ids.compute_window_start_ms(timestamp_ms)))
        };
        let mut lower_bounds = vec![fetch_window(self.checked_height).await?];
        let first_start_ms = lower_bounds[0].1;
        let (mut high, mut high_start_ms) = fetch_window(self.height).await?;
        let mut starts_ms = vec![high_start_ms];
        while let Some(&(low, low_start_ms)) = lower_bounds.last() {
            let window_count = high_start_ms.saturating_sub(low_start_ms) / window_ms;
            if window_count <= MAX_WINDOWS_PER_LOOKUP {
                starts_ms.extend((1..=window_count).map(|index| high_start_ms - index * window_ms));
            } else if low.next() == high {
                starts_ms.push(low_start_ms);
            } else {
                lower_bounds.push(fetch_window(Height(low.0.midpoint(high.0))).await?);
                continue;
            }
            let get_id = |&window_start_ms| ids.get_lock_id(Round { window_start_ms, index: 0 });
            let first_ids = Vec::from_iter(starts_ms.iter().map(get_id));
            let statuses = client.fetch_payments(self.sender, &first_ids).await?;
            for (start_ms, status) in starts_ms.drain(..).zip(statuses) {
                if matches!(status, PaymentStatus::Pending { .. } | PaymentStatus::Expired) {
                    continue;
                }
                match self.search_rounds(start_ms).await {
                    Ok(true) => return Ok(()),
                    Ok(false) => {}
                    // The part of this window through the checked height may be pruned.
                    Err(_) if start_ms == first_start_ms => {
                        self.scan_chunks(start_ms, [self.checked_height, self.height], usize::MAX)
                            .await?
                    }
                    Err(error) => return Err(error),
                }
            }
            (high, high_start_ms) = (low, low_start_ms);
            lower_bounds.pop();
            if !lower_bounds.is_empty() {
                print_progress(format_args!(
                    "checked the payout's locks above height {high}; continuing down to height {}",
                    self.checked_height
                ));
            }
        }
        Ok(())
    }

    /// Adds the payments of one window. Returns whether all earlier ones are known too.
    async fn search_rounds(&mut self, window_start_ms: u64) -> anyhow::Result<bool> {
        let (matcher, mut end_height) = (self.matcher, self.height);
        let locks = fetch_locks(self.wallet, self.sender, &matcher.ids, window_start_ms).await?;
        for UsedLock { round, lock, height } in locks.into_iter().rev() {
            let missing_count = lock.row_count.saturating_sub(self.count_payments(round));
            if missing_count > 0 {
                match matcher.find_positions(lock) {
                    Some(positions) => self.add_credits(matcher.list_ids(round, positions)).await?,
                    None => {
                        let heights = [height.max(self.checked_height), end_height];
                        self.scan_chunks(window_start_ms, heights, missing_count).await?
                    }
                }
            }
            // Earlier rounds had ended before this lock.
            let is_complete = (1..=self.count_payments(round)).contains(&lock.row_count);
            if is_complete || height <= self.checked_height {
                return Ok(true);
            }
            end_height = end_height.min(height);
        }
        Ok(false)
    }

    /// Returns the number of known payments of `round` and earlier ones.
    fn count_payments(&self, round: Round) -> usize {
        let is_later = |id| self.matcher.ids.contains(id) && Round::from_id(id) > round;
        let credits = self.journal_credits.iter().chain(&self.credits);
        credits.filter(|credit| !credit.payment_id.is_some_and(is_later)).count()
    }

    async fn add_credits(&mut self, mut payment_ids: Vec<PaymentId>) -> anyhow::Result<()> {
        let mut seen_ids = HashSet::new();
        payment_ids.retain(|id| !self.known_ids.contains(id) && seen_ids.insert(*id));
        let credits = fetch_credits(self.wallet, self.sender, &payment_ids).await?;
        self.known_ids.extend(credits.iter().filter_map(|credit| credit.payment_id));
        self.credits.extend(credits);
        Ok(())
    }

    /// Adds the payments in the chunks after `low` and through `high`. It stops at the end of the
    /// window, or after `max_count` new payments.
    async fn scan_chunks(
        &mut self,
        window_start_ms: u64,
        [low, high]: [Height; 2],
        max_count: usize,
    ) -> anyhow::Result<()> {
        let (client, ids) = (&self.wallet.client, &self.matcher.ids);
        let shard = client.spec().get_shard(self.sender);
        let fetch_chunk = |height| async move {
            let block = client.get_block(Height(height)).await?;
            let chunk = match block.body.find_chunk(shard) {
                Some(included) if included.header.transaction_count > 0 => {
                    client.get_chunk(&included.header).await?.body
                }
                _ => Default::default(),
            };
            Ok::<_, ClientError>((block.header.timestamp_ms, chunk))
        };
        let mut chunks =
            stream::iter(low.next().0..=high.0).map(fetch_chunk).buffered(PREFETCH_BLOCK_COUNT);
        let mut payment_ids = Vec::new();
        while let Some((timestamp_ms, body)) = chunks.try_next().await? {
            let executions = body.transactions.iter().zip(body.outcomes);
            let debits = executions
                .filter(|(signed, outcome)| {
                    signed.transaction.from == self.sender && *outcome == Applied
                })
                .filter_map(|(signed, _)| signed.transaction.replay_key.get_payment_id());
            payment_ids.extend(debits.filter(|&id| {
                ids.contains(id)
                    && id.get_created_ms() == window_start_ms
                    && !self.known_ids.contains(&id)
            }));
            let has_window_ended = ids.compute_window_start_ms(timestamp_ms) > window_start_ms;
            if has_window_ended || payment_ids.len() >= max_count {
                break;
            }
        }
        drop(chunks);
        self.add_credits(payment_ids).await
    }
}
