//! The records of a payout's journal, and the state that follows from them.

use basalt_api::{TransactionState, TransactionStatus};
use basalt_client::{Attempt, Receipt};
use basalt_types::{
    AccountId, Hash, Height, Nonce, PaymentId, ReplayKey, Transaction, TransactionId,
};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use super::input::Payment;

/// The version of new payouts. A payout of version 1 continues with the records of this one.
pub const JOURNAL_VERSION: u16 = 2;

/// Identifies a payout. The records after it belong to that payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub version: u16,
    pub chain_id: Hash,
    pub sender: AccountId,
    /// A finalized block. It distinguishes test networks that were created from the same seed.
    pub height: Height,
    pub block_hash: Hash,
    /// The stated date, or else that of the first run. Version 1 has none.
    pub date: Option<Date>,
    /// The user has stated that payments below this height belong to other payouts.
    pub start_height: Option<Height>,
    /// Makes the payment ids of a deliberate repeat differ from all others.
    pub repeat_salt: Option<u64>,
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
    /// Version 1: the final status of each entry's latest attempt.
    Outcomes(Vec<(usize, TransactionStatus)>),
    Receipts(Vec<(usize, ReceiptIds, TransactionStatus)>),
    /// Through this height, no other run has paid an unpaid entry.
    Checked(Height),
    /// A run has credited every row of its file, and written its results.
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JournalEntry {
    pub payment: Payment,
    attempt: Option<AttemptFields>,
    receipt_ids: Option<ReceiptIds>,
    /// The outcome that followed `attempt`.
    pub status: Option<TransactionStatus>,
    /// The height of the last comparison with the sender's statement.
    pub checked_height: Option<Height>,
}

impl From<Payment> for JournalEntry {
    fn from(payment: Payment) -> Self {
        Self { payment, attempt: None, receipt_ids: None, status: None, checked_height: None }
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

    /// Returns whether the payment has certainly moved no money, and no attempt of it still can.
    pub fn is_unpaid(&self) -> bool {
        matches!(self.get_state(), PaymentState::Declined | PaymentState::NotSent)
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

/// The journal's latest payout.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JournalState {
    pub header: Option<Header>,
    pub entries: Vec<JournalEntry>,
    /// Whether the last record is [`Record::Finished`].
    pub is_finished: bool,
}

impl JournalState {
    /// Returns `None` if `record` precedes the first header or has an index out of range.
    pub fn apply_record(&mut self, record: Record) -> Option<()> {
        self.is_finished = false;
        match record {
            Record::Header(header) => *self = Self { header: Some(header), ..Self::default() },
            Record::Finished => self.is_finished = true,
            Record::Payments(payments) => {
                self.header?;
                self.entries.extend(payments.into_iter().map(JournalEntry::from));
            }
            Record::Checked(height) => {
                self.entries.iter_mut().for_each(|entry| entry.checked_height = Some(height));
            }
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
                // Version 1 checked all rows through the header's height before it sent any.
                if let Header { version: 1, height, .. } = self.header? {
                    for entry in &mut self.entries {
                        entry.checked_height.get_or_insert(height);
                    }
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
        start_height: None,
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
