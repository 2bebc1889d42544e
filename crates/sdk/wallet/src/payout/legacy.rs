//! Payouts of releases 0.1.0 and 0.2.0, whose payments carry no name.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, bail, ensure};
use basalt_api::{StatementEntry, TransactionState};
use basalt_client::{Attempt, PaymentStatus};
use basalt_types::{
    Height, Nonce, PaymentId, ProtocolVersion, ReplayKey, Transaction, TransactionId,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    history::list_debits,
    ids::{DERIVED_NAME_PREFIX, has_legacy_phase},
    input::Payment,
    journal::{Outcome, PayoutState, Record},
    run::PayoutRun,
};
use crate::wallet::Wallet;

const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// The fields of an [`Attempt`] that do not follow from its payment and sender.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptFields {
    nonce: Option<Nonce>,
    payment_id: Option<PaymentId>,
    expiry_height: Height,
    created_after: Height,
}

/// The transaction that an outcome belongs to. Another run may have signed it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiptIds {
    id: TransactionId,
    payment_id: Option<PaymentId>,
}

/// The rows of a payout, and by row index the latest attempt and what is known about it.
#[derive(Default)]
struct LegacyRows {
    payments: Vec<Payment>,
    attempts: BTreeMap<usize, Attempt>,
    outcomes: BTreeMap<usize, Outcome>,
}

/// Returns the rows and sets the checked height, or returns `None` if `records` are inconsistent.
fn read_rows(state: &mut PayoutState, records: Vec<Record>) -> Option<LegacyRows> {
    let mut rows = LegacyRows::default();
    state.checked_height = state.height;
    for record in records {
        match record {
            Record::Payments(payments) => rows.payments.extend(payments),
            Record::Attempts(attempts) => {
                for (index, fields) in attempts {
                    let AttemptFields { nonce, payment_id, expiry_height, created_after } = fields;
                    let replay_key = payment_id.map(ReplayKey::from).or(nonce.map(Into::into))?;
                    let (from, operation) =
                        (state.sender, rows.payments.get(index)?.to_operation());
                    let transaction = Transaction { from, replay_key, expiry_height, operation };
                    let attempt = Attempt { transaction, created_after };
                    rows.outcomes.insert(index, Outcome::from_attempt(&attempt, &state.chain_id));
                    rows.attempts.insert(index, attempt);
                }
            }
            Record::Outcomes(outcomes) => {
                for (index, status) in outcomes {
                    rows.outcomes.get_mut(&index)?.status = status;
                }
            }
            Record::Receipts(receipts) => {
                for (index, ReceiptIds { id, payment_id }, status) in receipts {
                    let payment = rows.payments.get(index)?.clone();
                    rows.outcomes.insert(index, Outcome { payment, id, payment_id, status });
                }
            }
            Record::Checked(height) => state.checked_height = height,
            Record::Header(_) | Record::Finished => {}
        }
    }
    Some(rows)
}

/// Waits for the open attempts in the `records` that follow the header `state`. Returns the payout
/// under a name that is equal for all copies of the journal.
pub async fn migrate_payout(
    wallet: &Wallet,
    mut state: PayoutState,
    records: Vec<Record>,
) -> anyhow::Result<PayoutState> {
    let mut rows = read_rows(&mut state, records).context("it is corrupt")?;
    let mut payments =
        Vec::from_iter(rows.payments.iter().map(|payment| json!(payment).to_string()));
    payments.sort_unstable();
    let start = state.date.take().unwrap_or_else(|| state.height.to_string());
    let hash = blake3::hash(json!([start, state.repeat_salt, payments]).to_string().as_bytes());
    state.payout_id = format!("{DERIVED_NAME_PREFIX}{:.32}", hash.to_hex());

    use TransactionState::{Credited, Declined, Expired, Refused, Unknown};
    let mut open_attempts = Vec::new();
    for (index, outcome) in rows.outcomes {
        match outcome.status.state {
            Credited => state.paid.push(outcome),
            Declined | Expired | Refused => {}
            _ => open_attempts.extend(rows.attempts.remove(&index)),
        }
    }
    let receipts = wallet.client.wait_for_outcomes(&open_attempts).await?;
    if let Some(receipt) = receipts.iter().find(|receipt| receipt.status.state == Unknown) {
        bail!(
            "no node proves the outcome of its transfer {}; nothing was sent. Name an archive with \
             --node",
            receipt.id
        );
    }
    let credits = receipts.iter().filter(|receipt| receipt.status.state == Credited);
    state.paid.extend(credits.map(Outcome::from));
    let mut seen_ids = HashSet::new();
    state.paid.retain(|outcome| seen_ids.insert(outcome.id));
    Ok(state)
}

/// Fails unless the chain proves each credit of `state`, which a restore may have undone.
pub async fn prove_recorded_credits(wallet: &Wallet, state: &PayoutState) -> anyhow::Result<()> {
    let check_proof = |credit: &Outcome, is_proved: bool| {
        ensure!(
            is_proved,
            "it records {} as paid, but no node proves transfer {}; nothing was sent. If history is \
             pruned, name an archive with --node. After a restore from a backup, move the journal \
             away, and pay the rows that the sender's statement lacks under a new --payout-id",
            credit.payment.format_summary(wallet),
            credit.id
        );
        Ok(())
    };
    let (with_ids, with_nonces): (Vec<_>, Vec<_>) =
        state.paid.iter().partition(|credit| credit.payment_id.is_some());
    let payment_ids = Vec::from_iter(with_ids.iter().filter_map(|credit| credit.payment_id));
    let statuses = wallet.client.fetch_payments(state.sender, &payment_ids).await?;
    for (credit, status) in with_ids.into_iter().zip(statuses) {
        let is_proved = matches!(status, PaymentStatus::Executed(receipt)
            if receipt.status.state == TransactionState::Credited
                && Outcome::from(&receipt).payment.get_terms() == credit.payment.get_terms());
        check_proof(credit, is_proved)?;
    }
    let checks = with_nonces.into_iter().map(async |credit| {
        let response = wallet.client.get_transaction(credit.id).await?;
        check_proof(credit, response.status.state == TransactionState::Credited)
    });
    stream::iter(Vec::from_iter(checks))
        .buffer_unordered(MAX_CONCURRENT_LOOKUPS)
        .try_collect()
        .await
}

/// Fails if an earlier release may have paid an unpaid row of `run` within `heights`.
///
/// That is any debit with the row's recipient, currency and amount from before the upgrade, or with
/// the nonce or id of an earlier release's payout. A payout that such a release has started must
/// suspect every debit. The journal shortens nothing here, since the rows may have changed.
pub async fn check_earlier_payments(
    run: &PayoutRun<'_>,
    heights: [Height; 2],
) -> anyhow::Result<()> {
    let (wallet, state, are_payments_new) = (run.wallet, &run.state, run.options.new_payments);
    if !state.is_legacy() && wallet.spec().genesis().version >= ProtocolVersion::V3 {
        return Ok(());
    }
    let mut references = HashMap::<_, HashSet<_>>::new();
    for payment in run.iter_unsent_rows() {
        references.entry(payment.get_terms()).or_default().insert(payment.normalize_reference());
    }
    if references.is_empty() {
        return Ok(());
    }
    let parse_payment = |entry: &StatementEntry| {
        let (currency, reference) =
            (wallet.spec().find_currency(&entry.currency)?, entry.reference.parse().ok()?);
        Some(Payment { to: entry.counterparty, currency, amount: entry.amount, reference })
    };
    // A row without a reference equals any.
    let has_equal_reference = |debit: &Payment| {
        let texts = &references[&debit.get_terms()];
        texts.contains("") || texts.contains(&debit.normalize_reference())
    };
    let known_ids = HashSet::<_>::from_iter(state.paid.iter().map(|outcome| outcome.id));
    let window_ms = wallet.spec().parameters().get_payment_id_window_ms();
    let is_suspect = |entry: &StatementEntry| {
        let is_earlier = state.is_legacy()
            || entry.height < run.bounds.upgrade_height
            || entry.payment_id.is_none_or(|id| has_legacy_phase(id, state.sender, window_ms));
        is_earlier
            && !known_ids.contains(&entry.id)
            && !entry.payment_id.is_some_and(|id| run.matcher.ids.contains(id))
            && parse_payment(entry).is_some_and(|debit| {
                references.contains_key(&debit.get_terms())
                    && (!are_payments_new || has_equal_reference(&debit))
            })
    };
    let listing = list_debits(wallet, state.sender, heights, are_payments_new, is_suspect).await;
    let debits = listing.debits.iter().filter_map(|entry| Some((entry.id, parse_payment(entry)?)));
    if let Some((id, debit)) = debits.max_by_key(|(_, debit)| has_equal_reference(debit)) {
        let advice = match has_equal_reference(&debit) {
            true => "give it a reference of its own, such as the month, and pass --new-payments",
            false => "pass --new-payments",
        };
        bail!(
            "transfer {id} of {} equals an unpaid row, and an earlier release may have paid that \
             row with it; nothing was sent. If so, finish that payout with its journal and without \
             --payout-id, or remove the row. If the row is a new payment, {advice}",
            debit.format_summary(wallet)
        );
    }
    let advice = match are_payments_new {
        true => "",
        false => {
            ". If that history is pruned and no earlier release has paid any of the unpaid \
                  rows, pass --new-payments"
        }
    };
    listing.error.map_or(Ok(()), Err).with_context(|| {
        format!(
            "the ledger cannot show what earlier releases have paid; nothing was sent. Run the \
             command again once all replicas answer, or name only nodes that have the sender's whole \
             history with --node{advice}"
        )
    })
}
