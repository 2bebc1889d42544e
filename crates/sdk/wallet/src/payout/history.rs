//! Finds a payout's payments in the sender's statement, and proves them.

use std::collections::HashSet;

use anyhow::{Context, bail, ensure};
use basalt_api::{Direction, StatementEntry, StatementQuery, TransactionState};
use basalt_client::{Attempt, ClientError};
use basalt_types::{AccountId, Height, ProtocolVersion, Transaction};

use super::{
    ids::PayoutIds,
    input::Payment,
    journal::{Outcome, PayoutState},
};
use crate::{statement::StatementPages, wallet::Wallet};

/// Returns the proved payments through `height` that `state` lacks. Fails if another debit
/// satisfies `is_legacy`.
pub async fn fetch_new_payments(
    wallet: &Wallet,
    state: &PayoutState,
    ids: &PayoutIds,
    height: Height,
    is_legacy: impl Fn(&StatementEntry) -> bool,
) -> anyhow::Result<Vec<Outcome>> {
    let (from, unchecked_height) = (state.sender, state.checked_height.next());
    let from_height = match unchecked_height > Height(1) || state.is_legacy() {
        true => unchecked_height,
        false => find_upgrade_height(wallet).await?,
    };
    let known_ids: HashSet<_> = state.paid.iter().map(|outcome| outcome.id).collect();
    let is_new = |entry: &StatementEntry| {
        !known_ids.contains(&entry.id)
            && (entry.payment_id.is_some_and(|id| ids.contains(id)) || is_legacy(entry))
    };
    let listing = list_debits(wallet, from, [from_height, height], false, is_new).await;
    let mut debits = listing.context(format!(
        "the ledger cannot show what payout {:?} has paid; nothing was sent. It needs nodes or \
         archives that retain the sender's history from height {from_height}. Name only those \
         with --node, or pass the payout's latest journal as --journal",
        state.payout_id
    ))?;
    // Earlier releases paid before the upgrade, as far back as history is retained.
    let heights = [unchecked_height, from_height.saturating_sub(1)];
    let listing = list_debits(wallet, from, heights, true, is_new).await;
    debits.extend(listing.context("the payments of earlier releases are unavailable")?);

    let mut attempts = Vec::new();
    for &(created_after, Outcome { ref payment, id, payment_id, .. }) in &debits {
        let Some(replay_key) = payment_id.filter(|&id| ids.contains(id)).map(Into::into) else {
            bail!(
                "transfer {id} of {} equals an unpaid row, and an earlier release may have paid \
                 that row with it; nothing was sent. Finish such a payout with its journal, \
                 without --payout-id and without the rows that others have paid. A new payment \
                 needs a new payout and a reference of its own, such as the month",
                payment.format_summary(wallet)
            );
        };
        let (expiry_height, operation) = (id.expiry_height, payment.to_operation());
        let transaction = Transaction { from, replay_key, expiry_height, operation };
        attempts.push(Attempt { transaction, created_after });
    }
    let receipts = wallet.client.wait_for_outcomes(&attempts).await?;
    for ((_, Outcome { id, .. }), receipt) in debits.iter().zip(&receipts) {
        let is_proved = receipt.id == *id && receipt.status.credit_height.is_some();
        ensure!(is_proved, "the statement lists transfer {id}, but no node proves its credit");
    }
    Ok(receipts.iter().map(Outcome::from).collect())
}

/// Returns a height below which no named payout has a payment: the first of protocol version 3, or
/// a lower one if verified blocks cannot show that. Fails if the chain has not reached that version.
async fn find_upgrade_height(wallet: &Wallet) -> anyhow::Result<Height> {
    let mut upgrade_height = Height(1);
    if wallet.spec().genesis().version >= ProtocolVersion::V3 {
        return Ok(upgrade_height);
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
            Ok(_) => (low, upgrade_height) = (middle.next(), middle.next()),
            // A pruned block proves nothing, but a later one may.
            Err(_) => low = middle.next(),
        }
    }
    Ok(upgrade_height)
}

/// Returns each debit from `from_height` through `to_height` that satisfies `predicate`, with its height.
/// With `stops_at_gap`, heights that no node retains end the list instead of failing it.
///
/// An omitted debit would be paid again, so the replicas of the sender's shard must agree.
async fn list_debits(
    wallet: &Wallet,
    sender: AccountId,
    [from_height, to_height]: [Height; 2],
    stops_at_gap: bool,
    predicate: impl Fn(&StatementEntry) -> bool,
) -> anyhow::Result<Vec<(Height, Outcome)>> {
    if from_height > to_height {
        return Ok(Vec::new());
    }
    let (from_height, to_height) = (Some(from_height), Some(to_height));
    let period = StatementQuery { from_height, to_height, ..Default::default() };
    let ignore_gap = |error: anyhow::Error| {
        let is_gap = error.downcast_ref().and_then(ClientError::get_missing_heights).is_some();
        if stops_at_gap && is_gap { Ok(None) } else { Err(error) }
    };
    let debits = wallet.client.confirm_statement(sender, async |source| {
        let mut pages = StatementPages::new(source, sender, period);
        let (mut seen_ids, mut debits) = (HashSet::new(), Vec::new());
        while let Some(page) = pages.fetch_page(usize::MAX).await.or_else(ignore_gap)? {
            for entry in page.entries.into_iter().filter(&predicate) {
                let StatementEntry { id, payment_id, height, counterparty: to, amount, .. } = entry;
                if entry.direction == Direction::Debit && seen_ids.insert(id) {
                    let currency = wallet.parse_currency(&entry.currency)?;
                    let payment =
                        Payment { to, currency, amount, reference: entry.reference.parse()? };
                    let status = TransactionState::Debited.into();
                    debits.push((height, Outcome { payment, id, payment_id, status }));
                }
            }
        }
        anyhow::Ok(debits)
    });
    Ok(debits.await?)
}
