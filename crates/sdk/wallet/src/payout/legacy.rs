//! Payouts of releases 0.1.0 and 0.2.0, whose payments carry no name.

use std::collections::HashSet;

use anyhow::Context;
use basalt_api::{StatementEntry, TransactionState, TransactionStatus};
use basalt_client::Attempt;
use basalt_types::{
    AccountId, Amount, Height, Nonce, PaymentId, ProtocolVersion, ReplayKey, Transaction,
    TransactionId,
};
use serde::{Deserialize, Serialize};

use super::{
    ids::{DERIVED_NAME_PREFIX, has_legacy_phase},
    input::Payment,
    journal::{Header, JOURNAL_VERSION, Outcome, Record},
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

/// A payment, with its latest attempt and the outcome that followed it.
struct Entry {
    payment: Payment,
    attempt: Option<Attempt>,
    ids: Option<ReceiptIds>,
    status: Option<TransactionStatus>,
}

/// Returns the entries and the checked height, or `None` if `records` are inconsistent.
fn read_entries(header: &Header, records: Vec<Record>) -> Option<(Vec<Entry>, Height)> {
    let (mut entries, mut checked_height) = (Vec::new(), header.height);
    let create_entry = |payment| Entry { payment, attempt: None, ids: None, status: None };
    for record in records {
        match record {
            Record::Payments(payments) => entries.extend(payments.into_iter().map(create_entry)),
            Record::Attempts(attempts) => {
                for (index, fields) in attempts {
                    let entry: &mut Entry = entries.get_mut(index)?;
                    let AttemptFields { nonce, payment_id, expiry_height, created_after } = fields;
                    let replay_key = payment_id.map(ReplayKey::from).or(nonce.map(Into::into))?;
                    let (from, operation) = (header.sender, entry.payment.to_operation());
                    let transaction = Transaction { from, replay_key, expiry_height, operation };
                    let id = transaction.compute_id(&header.chain_id);
                    (entry.ids, entry.status) = (Some(ReceiptIds { id, payment_id }), None);
                    entry.attempt = Some(Attempt { transaction, created_after });
                }
            }
            Record::Outcomes(outcomes) => {
                for (index, status) in outcomes {
                    entries.get_mut(index)?.status = Some(status);
                }
            }
            Record::Receipts(receipts) => {
                for (index, ids, status) in receipts {
                    let entry = entries.get_mut(index)?;
                    (entry.ids, entry.status) = (Some(ids), Some(status));
                }
            }
            Record::Checked(height) => checked_height = height,
            Record::Finished => {}
            Record::Header(_) | Record::Migrated(..) | Record::Paid(_) => return None,
        }
    }
    Some((entries, checked_height))
}

/// Waits for the open attempts in the `records` that follow `header`. Returns the record that
/// continues the payout under a name that is equal for all copies of the journal.
pub async fn migrate_payout(
    wallet: &Wallet,
    header: &Header,
    records: Vec<Record>,
) -> anyhow::Result<Record> {
    let (entries, checked_height) = read_entries(header, records).context("it is corrupt")?;
    let encode_entry = |entry: &Entry| serde_json::json!(entry.payment).to_string();
    let mut payments = Vec::from_iter(entries.iter().map(encode_entry));
    payments.sort_unstable();
    let start = header.date.clone().unwrap_or_else(|| header.height.to_string());
    let input = serde_json::json!([start, header.repeat_salt, payments]).to_string();
    let name = format!("{DERIVED_NAME_PREFIX}{:.32}", blake3::hash(input.as_bytes()).to_hex());

    use TransactionState::{Credited, Declined, Expired, Refused};
    let (mut paid, mut open_attempts) = (Vec::new(), Vec::new());
    for Entry { payment, attempt, ids, status } in entries {
        match ids.zip(status) {
            Some((ReceiptIds { id, payment_id }, status)) if status.state == Credited => {
                paid.push(Outcome { payment, id, payment_id, status });
            }
            Some((_, status)) if matches!(status.state, Declined | Expired | Refused) => {}
            _ => open_attempts.extend(attempt),
        }
    }
    // If an attempt whose outcome is unknown has paid its row, `LegacyFilter` finds that debit.
    let receipts = wallet.client.wait_for_outcomes(&open_attempts).await?;
    let credits = receipts.iter().filter(|receipt| receipt.status.state == Credited);
    paid.extend(credits.map(Outcome::from));
    let mut seen_ids = HashSet::new();
    paid.retain(|outcome| seen_ids.insert(outcome.id));
    let header = Header { version: JOURNAL_VERSION, payout_id: Some(name), ..header.clone() };
    Ok(Record::Migrated(header, paid, checked_height))
}

/// Finds the debits with which an earlier release may have paid rows that seem to be unpaid.
pub struct LegacyFilter<'a> {
    /// The recipient, the amount and the reference of each row. An empty reference matches any.
    terms: HashSet<(AccountId, Amount, &'a str)>,
    is_migrated: bool,
    sender: AccountId,
    window_ms: u64,
}

impl<'a> LegacyFilter<'a> {
    pub fn new(
        wallet: &Wallet,
        sender: AccountId,
        name: &str,
        unpaid: impl Iterator<Item = &'a Payment>,
    ) -> Self {
        let is_migrated = name.starts_with(DERIVED_NAME_PREFIX);
        let is_needed = is_migrated || wallet.spec().genesis().version < ProtocolVersion::V3;
        let terms = unpaid.take_while(|_| is_needed).map(|payment| {
            (payment.to, payment.amount, if is_migrated { "" } else { payment.reference.as_str() })
        });
        let window_ms = wallet.spec().parameters().get_payment_id_window_ms();
        Self { terms: terms.collect(), is_migrated, sender, window_ms }
    }

    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    pub fn is_match(&self, entry: &StatementEntry) -> bool {
        let has_row = |text| self.terms.contains(&(entry.counterparty, entry.amount, text));
        let is_legacy_id = |id| has_legacy_phase(id, self.sender, self.window_ms);
        (has_row("") || has_row(&entry.reference))
            && (self.is_migrated || entry.payment_id.is_none_or(is_legacy_id))
    }
}
