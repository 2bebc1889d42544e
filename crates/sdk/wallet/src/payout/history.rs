//! Finds a payout's payments in the sender's statement, and proves them.
//!
//! A node can omit a debit, so each debit that any replica lists counts, and the list is complete
//! only if every replica has answered. Otherwise the payout's [locks](super::rounds) must prove it.

use std::{collections::HashSet, sync::Mutex};

use anyhow::{Context, bail, ensure};
use basalt_api::{Direction, ErrorCode, StatementEntry, StatementQuery, TransactionState};
use basalt_client::{
    AgreementError, Attempt, ClientError, PaymentStatus, Receipt, StatementSource,
};
use basalt_types::{AccountId, Height, PaymentId, ProtocolVersion, Transaction};

use super::journal::Outcome;
use crate::{statement::StatementPages, wallet::Wallet};

/// What verified blocks show about the first height of protocol version 3.
#[derive(Clone, Copy, Debug)]
pub struct UpgradeBounds {
    /// No named payout has a payment below this height.
    pub min_height: Height,
    /// No block from this height on has an earlier version.
    pub max_height: Height,
}

impl Default for UpgradeBounds {
    fn default() -> Self {
        Self { min_height: Height(1), max_height: Height(1) }
    }
}

/// Fails if the chain has not reached protocol version 3.
pub async fn find_upgrade_bounds(wallet: &Wallet) -> anyhow::Result<UpgradeBounds> {
    let mut bounds = UpgradeBounds::default();
    if wallet.spec().genesis().version >= ProtocolVersion::V3 {
        return Ok(bounds);
    }
    let (mut low, mut high) = (Height(1), wallet.client.get_verified_height());
    let version = wallet.client.get_block(high).await?.header.version;
    ensure!(
        version >= ProtocolVersion::V3,
        "block {high} precedes protocol version 3, which a named payout needs; nothing was sent. \
         Upgrade the nodes first"
    );
    while low < high {
        let middle = Height(low.0.midpoint(high.0));
        match wallet.client.get_block(middle).await {
            Ok(block) if block.header.version >= ProtocolVersion::V3 => high = middle,
            Ok(_) => (low, bounds.min_height) = (middle.next(), middle.next()),
            // An unavailable block tightens neither bound, but a later one may.
            Err(_) => low = middle.next(),
        }
    }
    Ok(UpgradeBounds { max_height: high, ..bounds })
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
