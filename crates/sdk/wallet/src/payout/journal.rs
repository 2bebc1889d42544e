//! The records of a payout's journal, and the state that follows from them.

use std::{
    collections::{HashMap, HashSet},
    mem,
};

use basalt_api::{TransactionState, TransactionStatus};
use basalt_client::{Attempt, Receipt};
use basalt_types::{
    AccountId, Hash, Height, Nonce, PaymentId, ReplayKey, Transaction, TransactionId,
};
use serde::{Deserialize, Serialize};

use super::input::Payment;

/// The version of new headers. Payouts of versions 1 and 2 have no name.
pub const JOURNAL_VERSION: u16 = 3;

/// Starts or resumes a payout. The records after it belong to that payout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub version: u16,
    pub chain_id: Hash,
    pub sender: AccountId,
    /// A finalized block. It distinguishes test networks that were created from the same seed.
    pub height: Height,
    pub block_hash: Hash,
    /// The payout's name, from version 3 on.
    pub payout_id: Option<String>,
    /// Whether this header gives a derived name to the preceding payout of an earlier version.
    #[serde(default)]
    pub is_migrated: bool,
    /// Version 2 identified a payout by these two fields.
    #[serde(skip_serializing)]
    pub date: Option<String>,
    #[serde(skip_serializing)]
    pub repeat_salt: Option<u64>,
}

impl Header {
    /// Returns whether an earlier release started the payout.
    pub fn is_legacy(&self) -> bool {
        self.payout_id.is_none() || self.is_migrated
    }
}

/// The fields of an [`Attempt`] that do not follow from its payment and sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptFields {
    #[serde(flatten)]
    key: AttemptKey,
    expiry_height: Height,
    created_after: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AttemptKey {
    Nonce(Nonce),
    PaymentId(PaymentId),
}

impl From<&Attempt> for AttemptFields {
    fn from(Attempt { transaction, created_after }: &Attempt) -> Self {
        let key = match transaction.replay_key {
            ReplayKey::Nonce(nonce) => AttemptKey::Nonce(nonce),
            ReplayKey::Payment(id) => AttemptKey::PaymentId(id),
        };
        Self { key, expiry_height: transaction.expiry_height, created_after: *created_after }
    }
}

/// The transaction that an outcome belongs to. Another run may have signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptIds {
    id: TransactionId,
    payment_id: Option<PaymentId>,
}

/// One line of a journal. Indexes count the payments of the payout's `Payments` records.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Header(Header),
    Payments(Vec<Payment>),
    Attempts(Vec<(usize, AttemptFields)>),
    /// The final status of each entry's latest attempt.
    Outcomes(Vec<(usize, TransactionStatus)>),
    Receipts(Vec<(usize, ReceiptIds, TransactionStatus)>),
    /// The journal has every debit of the payout through this height.
    Checked(Height),
    /// Version 2: a run has credited every row of its file, and written its results.
    Finished,
}

impl Record {
    pub fn from_receipts<'a>(receipts: impl Iterator<Item = (usize, &'a Receipt)>) -> Self {
        let build_item = |(index, &Receipt { id, payment_id, status, .. })| {
            (index, ReceiptIds { id, payment_id }, status)
        };
        Self::Receipts(receipts.map(build_item).collect())
    }
}

/// What is known about a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Credited,
    Declined,
    NotSent,
    /// The latest attempt has no final outcome.
    Unknown,
}

/// A payment that a run has sent or found. A row can have several, of which one is credited.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JournalEntry {
    pub payment: Payment,
    attempt: Option<AttemptFields>,
    receipt_ids: Option<ReceiptIds>,
    /// The outcome that followed `attempt`.
    pub status: Option<TransactionStatus>,
}

impl From<Payment> for JournalEntry {
    fn from(payment: Payment) -> Self {
        Self { payment, attempt: None, receipt_ids: None, status: None }
    }
}

impl JournalEntry {
    pub fn get_state(&self) -> PaymentState {
        match self.status.map(|status| status.state) {
            None if self.attempt.is_none() => PaymentState::NotSent,
            Some(TransactionState::Expired | TransactionState::Refused) => PaymentState::NotSent,
            Some(TransactionState::Credited) => PaymentState::Credited,
            Some(TransactionState::Declined) => PaymentState::Declined,
            _ => PaymentState::Unknown,
        }
    }

    /// Returns the latest attempt, if it has no final outcome.
    pub fn get_open_attempt(&self, from: AccountId) -> Option<Attempt> {
        self.get_attempt(from).filter(|_| self.get_state() == PaymentState::Unknown)
    }

    pub fn get_id(&self, header: &Header) -> Option<TransactionId> {
        let compute_id =
            || Some(self.get_attempt(header.sender)?.transaction.compute_id(&header.chain_id));
        self.receipt_ids.map(|ids| ids.id).or_else(compute_id)
    }

    pub fn get_payment_id(&self) -> Option<PaymentId> {
        match (self.receipt_ids, self.attempt.map(|attempt| attempt.key)) {
            (Some(ids), _) => ids.payment_id,
            (None, Some(AttemptKey::PaymentId(id))) => Some(id),
            (None, _) => None,
        }
    }

    fn get_attempt(&self, from: AccountId) -> Option<Attempt> {
        let AttemptFields { key, expiry_height, created_after } = self.attempt?;
        let replay_key = match key {
            AttemptKey::Nonce(nonce) => ReplayKey::Nonce(nonce),
            AttemptKey::PaymentId(id) => ReplayKey::Payment(id),
        };
        let operation = self.payment.to_operation();
        let transaction = Transaction { from, replay_key, expiry_height, operation };
        Some(Attempt { transaction, created_after })
    }
}

/// The journal's current payout.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JournalState {
    pub header: Option<Header>,
    pub entries: Vec<JournalEntry>,
    /// The height of the last [`Record::Checked`].
    pub checked_height: Height,
    /// The entries and the checked height of the journal's other payouts, by name.
    other_payouts: HashMap<String, (Vec<JournalEntry>, Height)>,
}

impl JournalState {
    /// Returns the entries that have one of `states`, the newest first. Of those with one payment
    /// id, only a credited one or else the newest counts.
    pub fn list_entries(&self, states: &[PaymentState]) -> Vec<&JournalEntry> {
        let mut entries = Vec::from_iter(self.entries.iter().rev());
        entries.sort_by_key(|entry| entry.get_state() != PaymentState::Credited);
        let mut seen_ids = HashSet::new();
        entries.retain(|entry| {
            entry.get_payment_id().is_none_or(|id| seen_ids.insert(id))
                && states.contains(&entry.get_state())
        });
        entries
    }

    fn apply_header(&mut self, header: Header) {
        if !header.is_migrated {
            let payout = (mem::take(&mut self.entries), self.checked_height);
            let name = self.header.take().and_then(|header| header.payout_id);
            self.other_payouts.extend(name.map(|name| (name, payout)));
            (self.entries, self.checked_height) = match &header.payout_id {
                Some(name) => self.other_payouts.remove(name).unwrap_or_default(),
                // Earlier versions checked all rows through this height before they sent any.
                None => (Vec::new(), header.height),
            };
        }
        self.header = Some(header);
    }

    /// Returns `None` if `record` precedes the first header or has an index out of range.
    pub fn apply_record(&mut self, record: Record) -> Option<()> {
        match record {
            Record::Header(header) => self.apply_header(header),
            _ if self.header.is_none() => return None,
            Record::Finished => {}
            Record::Payments(payments) => {
                self.entries.extend(payments.into_iter().map(JournalEntry::from));
            }
            Record::Checked(height) => self.checked_height = height,
            Record::Receipts(receipts) => {
                for (index, ids, status) in receipts {
                    let entry = self.entries.get_mut(index)?;
                    (entry.receipt_ids, entry.status) = (Some(ids), Some(status));
                }
            }
            Record::Attempts(attempts) => {
                for (index, attempt) in attempts {
                    let entry = self.entries.get_mut(index)?;
                    (entry.attempt, entry.receipt_ids, entry.status) = (Some(attempt), None, None);
                }
            }
            Record::Outcomes(outcomes) => {
                for (index, status) in outcomes {
                    self.entries.get_mut(index)?.status = Some(status);
                }
            }
        }
        Some(())
    }
}

#[cfg(test)]
pub mod tests {
    use basalt_types::{Amount, CurrencyId};

    use super::*;

    pub const HEADER: Header = Header {
        version: JOURNAL_VERSION,
        chain_id: Hash([1; 32]),
        sender: AccountId(1),
        height: Height(2),
        block_hash: Hash([3; 32]),
        date: None,
        payout_id: None,
        is_migrated: false,
        repeat_salt: None,
    };
    pub const ATTEMPT: AttemptFields = AttemptFields {
        key: AttemptKey::PaymentId(PaymentId([7; 16])),
        expiry_height: Height(40),
        created_after: Height(2),
    };

    pub fn build_payment(amount: u64) -> Payment {
        let reference = "line\nfeed".parse().unwrap();
        Payment { to: AccountId(2), currency: CurrencyId(0), amount: Amount(amount), reference }
    }
}
