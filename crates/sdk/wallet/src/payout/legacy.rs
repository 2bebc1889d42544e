//! Payouts of releases 0.1.0 and 0.2.0, whose payments carry no name.

use std::collections::{BTreeMap, HashSet};

use anyhow::Context;
use basalt_api::{StatementEntry, TransactionState};
use basalt_client::Attempt;
use basalt_types::{
    Height, Nonce, PaymentId, ProtocolVersion, ReplayKey, Transaction, TransactionId,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    ids::{DERIVED_NAME_PREFIX, has_legacy_phase},
    input::Payment,
    journal::{Outcome, PayoutState, Record},
};
use crate::wallet::Wallet;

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

    use TransactionState::{Credited, Declined, Expired, Refused};
    let mut open_attempts = Vec::new();
    for (index, outcome) in rows.outcomes {
        match outcome.status.state {
            Credited => state.paid.push(outcome),
            Declined | Expired | Refused => {}
            _ => open_attempts.extend(rows.attempts.remove(&index)),
        }
    }
    // If an attempt whose outcome is unknown has paid its row, the legacy filter finds that debit.
    let receipts = wallet.client.wait_for_outcomes(&open_attempts).await?;
    let credits = receipts.iter().filter(|receipt| receipt.status.state == Credited);
    state.paid.extend(credits.map(Outcome::from));
    let mut seen_ids = HashSet::new();
    state.paid.retain(|outcome| seen_ids.insert(outcome.id));
    Ok(state)
}

/// Returns a predicate for the debits with which an earlier release may have paid `unpaid` rows.
pub fn build_legacy_filter<'a>(
    wallet: &Wallet,
    state: &PayoutState,
    unpaid: impl Iterator<Item = &'a Payment>,
) -> impl Fn(&StatementEntry) -> bool {
    let is_migrated = state.is_legacy();
    let is_needed = is_migrated || wallet.spec().genesis().version < ProtocolVersion::V3;
    // An empty reference matches any.
    let terms = HashSet::<_>::from_iter(unpaid.take_while(|_| is_needed).map(|payment| {
        (payment.to, payment.amount, if is_migrated { "" } else { payment.reference.as_str() })
    }));
    let window_ms = wallet.spec().parameters().get_payment_id_window_ms();
    move |entry| {
        let has_row = |text| terms.contains(&(entry.counterparty, entry.amount, text));
        let is_legacy_id = |id| has_legacy_phase(id, state.sender, window_ms);
        (has_row("") || has_row(&entry.reference))
            && (is_migrated || entry.payment_id.is_none_or(is_legacy_id))
    }
}
