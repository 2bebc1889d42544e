//! Reads debits from the sender's statement, and proves them.

use std::collections::HashSet;

use anyhow::ensure;
use basalt_api::{Direction, StatementEntry, StatementQuery};
use basalt_client::{Attempt, ClientError, Receipt};
use basalt_types::{
    AccountId, Height, PaymentId, ProtocolVersion, ReplayKey, Transaction, TransactionId,
};

use super::input::Payment;
use crate::{statement::StatementPages, wallet::Wallet};

/// A debit of the sender's statement.
#[derive(PartialEq)]
pub struct Debit {
    pub id: TransactionId,
    pub payment_id: Option<PaymentId>,
    pub payment: Payment,
    height: Height,
}

/// Returns a height below which no named payout has a payment: the first of protocol version 3, or
/// a lower one if verified blocks cannot show that. Fails if the chain has not reached that version.
pub async fn find_upgrade_height(wallet: &Wallet) -> anyhow::Result<Height> {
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

/// Returns the debits of `sender` from `from_height` through `to_height` that satisfy `predicate`.
/// With `stops_at_gap`, heights that no node retains end the list instead of failing it.
///
/// An omitted debit would be paid again, so the replicas of the sender's shard must agree.
pub async fn list_debits(
    wallet: &Wallet,
    sender: AccountId,
    [from_height, to_height]: [Height; 2],
    stops_at_gap: bool,
    predicate: impl Fn(&StatementEntry) -> bool,
) -> anyhow::Result<Vec<Debit>> {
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
                    debits.push(Debit { id, payment_id, payment, height });
                }
            }
        }
        anyhow::Ok(debits)
    });
    Ok(debits.await?)
}

/// Returns the proved final receipt of each of `debits`, which must all have payment ids.
pub async fn prove_debits(
    wallet: &Wallet,
    from: AccountId,
    debits: &[Debit],
) -> anyhow::Result<Vec<Receipt>> {
    let build_attempt = |debit: &Debit| {
        let replay_key = ReplayKey::Payment(debit.payment_id.expect("the debit has a payment id"));
        let (expiry_height, operation) = (debit.id.expiry_height, debit.payment.to_operation());
        let transaction = Transaction { from, replay_key, expiry_height, operation };
        Attempt { transaction, created_after: debit.height }
    };
    let attempts = Vec::from_iter(debits.iter().map(build_attempt));
    let receipts = wallet.client.wait_for_outcomes(&attempts).await?;
    for (Debit { id, .. }, receipt) in debits.iter().zip(&receipts) {
        let is_proved = receipt.id == *id && receipt.status.credit_height.is_some();
        ensure!(is_proved, "the statement lists transfer {id}, but no node proves its credit");
    }
    Ok(receipts)
}
