//! Reads the sender's history: where it starts, its debits, and the proofs of their credits.
//!
//! A node can omit a debit, so each debit that any replica lists counts, and the list is complete
//! only if every replica has answered and one is honest. [Locks](super::rounds) need no such trust.

use std::{collections::HashSet, sync::Mutex};

use anyhow::{Context, bail, ensure};
use basalt_api::{Direction, ErrorCode, StatementEntry, StatementQuery, TransactionState};
use basalt_client::{
    AgreementError, Attempt, ClientError, PaymentStatus, Receipt, StatementSource,
};
use basalt_types::{AccountId, Height, PaymentId, ProtocolVersion, Transaction};

use super::journal::{Outcome, PayoutState};
use crate::{statement::StatementPages, wallet::Wallet};

/// What proofs show about the start of a payout's history.
#[derive(Clone, Copy, Debug)]
pub struct HistoryBounds {
    /// The payout has no payment at or below this height.
    pub min_height: Height,
    /// No block from this height on has a version below 3.
    pub upgrade_height: Height,
}

/// Fails if the payout has a name and the chain has not reached protocol version 3.
pub async fn find_history_bounds(
    wallet: &Wallet,
    state: &PayoutState,
) -> anyhow::Result<HistoryBounds> {
    let (client, spec, sender) = (&wallet.client, wallet.spec(), state.sender);
    let height = client.get_verified_height();
    let mut bounds = HistoryBounds { min_height: Height(1), upgrade_height: Height(1) };
    // A payout of an earlier release continues with payment ids, which need version 2.
    let version = if state.is_legacy() { ProtocolVersion::V2 } else { ProtocolVersion::V3 };
    if spec.genesis().version < version {
        let has_version =
            async |height| Ok(client.get_block(height).await?.header.version >= version);
        ensure!(
            state.is_legacy() || has_version(height).await?,
            "block {height} precedes protocol version 3, which a named payout needs; nothing was \
             sent. Upgrade the nodes first"
        );
        let [low, high] = bisect_heights(height, has_version).await;
        bounds = HistoryBounds { min_height: low.next(), upgrade_height: high };
    }
    let genesis_count = spec.genesis().shards[spec.get_shard(sender).as_index()].account_count;
    if state.checked_height == Height(0)
        && sender.get_leaf_index(spec.shard_count()) >= genesis_count.into()
    {
        let is_open = async |height| client.is_account_open(sender, height).await;
        bounds.min_height = bounds.min_height.max(bisect_heights(height, is_open).await[0]);
    }
    Ok(bounds)
}

/// Returns a height at which `predicate` is false, or 0, and one from which it is true. It must be
/// true at `high`, and stay true once it is.
async fn bisect_heights(
    mut high: Height,
    predicate: impl AsyncFn(Height) -> Result<bool, ClientError>,
) -> [Height; 2] {
    let (mut false_height, mut low) = (Height(0), Height(1));
    while low < high {
        let middle = Height(low.0.midpoint(high.0));
        match predicate(middle).await {
            Ok(true) => high = middle,
            Ok(false) => (false_height, low) = (middle, middle.next()),
            // An unavailable height tightens neither bound, but a later one may.
            Err(_) => low = middle.next(),
        }
    }
    [false_height, high]
}

/// The debits that the replicas of the sender's shard have listed. They have no proof.
pub struct DebitListing {
    pub debits: Vec<StatementEntry>,
    /// Why the list may be incomplete.
    pub error: Option<AgreementError>,
}

/// Returns the debits from `from_height` through `to_height` that satisfy `predicate`.
/// With `skips_pruned_heights`, a replica may omit the heights that it calls `not_retained`.
pub async fn list_debits(
    wallet: &Wallet,
    sender: AccountId,
    [from_height, to_height]: [Height; 2],
    skips_pruned_heights: bool,
    predicate: impl Fn(&StatementEntry) -> bool,
) -> DebitListing {
    // A faulty node can list a transaction's id with another payment id.
    let listing = Mutex::new((HashSet::new(), Vec::new()));
    let read_period = async |source: StatementSource<'_>, to_height| {
        let (from_height, to_height) = (Some(from_height), Some(to_height));
        let period = StatementQuery { from_height, to_height, ..Default::default() };
        let mut pages = StatementPages::new(source, sender, period);
        while let Some(page) = pages.fetch_page(usize::MAX).await? {
            let (seen_keys, debits) = &mut *listing.lock().expect("no holder panics");
            debits.extend(page.entries.into_iter().filter(|entry| {
                let terms = (entry.counterparty, entry.amount, &entry.currency, &entry.reference);
                entry.direction == Direction::Debit
                    && predicate(entry)
                    && seen_keys.insert(format!("{:?}", (entry.id, entry.payment_id, terms)))
            }));
        }
        anyhow::Ok(())
    };
    let read_statement = async |source: StatementSource<'_>| {
        let mut to_height = to_height;
        while from_height <= to_height
            && let Err(error) = read_period(source, to_height).await
        {
            let pruned_heights = (error.downcast_ref::<ClientError>())
                .filter(|error| error.get_code() == Some(ErrorCode::NotRetained))
                .and_then(ClientError::get_missing_heights)
                .filter(|heights| skips_pruned_heights && heights.first <= to_height);
            to_height = pruned_heights.ok_or(error)?.first.saturating_sub(1);
        }
        anyhow::Ok(())
    };
    let error = match from_height <= to_height {
        true => wallet.client.confirm_statement(sender, read_statement).await.err(),
        false => None,
    };
    DebitListing { debits: listing.into_inner().expect("no holder panics").1, error }
}

/// Returns the transfers that have used `payment_ids` and were not declined, once each is credited.
/// Fails unless every other id is proved to have paid nothing.
pub async fn fetch_credits(
    wallet: &Wallet,
    from: AccountId,
    payment_ids: &[PaymentId],
) -> anyhow::Result<Vec<Outcome>> {
    let statuses = wallet.client.fetch_payments(from, payment_ids).await?;
    let (mut credits, mut attempts) = (Vec::new(), Vec::new());
    for (&payment_id, status) in payment_ids.iter().zip(statuses) {
        let receipt = match status {
            PaymentStatus::Executed(receipt) => receipt,
            PaymentStatus::Pending { .. } | PaymentStatus::Expired => continue,
            PaymentStatus::Unknown => bail!("no node proves the outcome of payment {payment_id}"),
        };
        let Receipt { id, status, ref operation, .. } = receipt;
        if status.state == TransactionState::Credited {
            credits.push(Outcome::from(&receipt));
        } else if status.state == TransactionState::Debited {
            let (replay_key, operation) = (payment_id.into(), operation.clone());
            let transaction =
                Transaction { from, replay_key, expiry_height: id.expiry_height, operation };
            attempts.push(Attempt { transaction, created_after: Height(0) });
        }
    }
    let receipts = wallet.client.wait_for_outcomes(&attempts).await;
    for receipt in receipts.context("a row is debited, but its credit is not final")? {
        let is_credited = receipt.status.state == TransactionState::Credited;
        ensure!(is_credited, "no node proves the credit of transfer {}", receipt.id);
        credits.push(Outcome::from(&receipt));
    }
    Ok(credits)
}
