//! The append-only record of a payout.
//!
//! Each line is a checksum, a space and a JSON [`Record`], and is synced before anything that
//! depends on it is sent. A last line without its line feed was therefore never acted on, and is
//! discarded. Any other damage is an error, because a lost attempt could be paid again.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use basalt_api::{TransactionState, TransactionStatus};
use basalt_client::Attempt;
use basalt_types::{AccountId, Hash, Height, Nonce, Transaction};
use serde::{Deserialize, Serialize};

use super::input::Payment;

pub const JOURNAL_VERSION: u16 = 1;
const CHECKSUM_DIGITS: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("another payout process is using it")]
    Locked,
    #[error(
        "line {line} is corrupt; restore the file, or compare the sender's statement with the \
         payout file and pay the remaining rows from a new file"
    )]
    Corrupt { line: usize },
    #[error("version is {version}, expected {JOURNAL_VERSION}")]
    Version { version: u16 },
}

/// Identifies the ledger and the sender of a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub version: u16,
    pub chain_id: Hash,
    pub sender: AccountId,
    /// A finalized block. It distinguishes test networks that were created from the same seed.
    pub height: Height,
    pub block_hash: Hash,
}

/// The fields of an [`Attempt`] that do not follow from its payment and sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptFields {
    nonce: Nonce,
    expiry_height: Height,
    created_after: Height,
}

impl From<&Attempt> for AttemptFields {
    fn from(attempt: &Attempt) -> Self {
        let Transaction { replay_key, expiry_height, .. } = attempt.transaction;
        let nonce = replay_key.get_nonce().expect("a payout signs with nonces");
        Self { nonce, expiry_height, created_after: attempt.created_after }
    }
}

/// One line of a journal. Indexes count the payments of all preceding `Payments` records.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Header(Header),
    Payments(Vec<Payment>),
    Attempts(Vec<(usize, AttemptFields)>),
    Outcomes(Vec<(usize, TransactionStatus)>),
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
    /// The final status of `attempt`.
    pub status: Option<TransactionStatus>,
}

impl JournalEntry {
    pub fn get_state(&self) -> PaymentState {
        match self.status.map(|status| status.state) {
            _ if self.attempt.is_none() => PaymentState::NotSent,
            Some(TransactionState::Expired) => PaymentState::NotSent,
            Some(TransactionState::Credited) => PaymentState::Credited,
            Some(TransactionState::Declined) => PaymentState::Declined,
            _ => PaymentState::Unknown,
        }
    }

    /// Returns whether the payment has certainly moved no money, and no attempt of it still can.
    pub fn is_unpaid(&self) -> bool {
        matches!(self.get_state(), PaymentState::Declined | PaymentState::NotSent)
    }

    /// Rebuilds the latest attempt.
    pub fn get_attempt(&self, from: AccountId) -> Option<Attempt> {
        let AttemptFields { nonce, expiry_height, created_after } = self.attempt?;
        let operation = self.payment.to_operation();
        let transaction = Transaction { from, replay_key: nonce.into(), expiry_height, operation };
        Some(Attempt { transaction, created_after })
    }
}

/// The result of replaying a journal.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JournalState {
    pub header: Option<Header>,
    pub entries: Vec<JournalEntry>,
    /// The indexes in `entries` of each `Payments` record.
    pub groups: Vec<Range<usize>>,
    /// Length of the complete lines.
    byte_count: u64,
}

impl JournalState {
    pub fn parse(bytes: &[u8]) -> Result<Self, JournalError> {
        let mut state = Self::default();
        for (index, line) in bytes.split_inclusive(|&byte| byte == b'\n').enumerate() {
            let (&terminator, content) = line.split_last().expect("a split piece is not empty");
            match (decode_record(content), terminator == b'\n') {
                (None, false) => break,
                (Some(Record::Header(Header { version, .. })), _) if version != JOURNAL_VERSION => {
                    return Err(JournalError::Version { version });
                }
                (record, is_complete) => record
                    .filter(|_| is_complete)
                    .and_then(|record| state.apply_record(record))
                    .ok_or(JournalError::Corrupt { line: index + 1 })?,
            }
            state.byte_count += line.len() as u64;
        }
        Ok(state)
    }

    /// Returns `None` if `record` is out of order or has an index out of range.
    pub fn apply_record(&mut self, record: Record) -> Option<()> {
        if matches!(record, Record::Header(_)) == self.header.is_some() {
            return None;
        }
        match record {
            Record::Header(header) => self.header = Some(header),
            Record::Payments(payments) => {
                self.groups.push(self.entries.len()..self.entries.len() + payments.len());
                self.entries.extend(payments.into_iter().map(|payment| JournalEntry {
                    payment,
                    attempt: None,
                    status: None,
                }))
            }
            Record::Attempts(attempts) => {
                for (index, attempt) in attempts {
                    let entry = self.entries.get_mut(index)?;
                    (entry.attempt, entry.status) = (Some(attempt), None);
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

fn compute_checksum(json: &str) -> String {
    blake3::hash(json.as_bytes()).to_hex()[..CHECKSUM_DIGITS].to_owned()
}

fn decode_record(line: &[u8]) -> Option<Record> {
    let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
    (checksum == compute_checksum(json)).then(|| serde_json::from_str(json).ok())?
}

/// A journal file, locked against other processes.
#[derive(Debug)]
pub struct Journal {
    file: File,
    state: JournalState,
}

impl Journal {
    /// Opens the journal at `path`, unless there is none.
    pub fn open(path: &Path) -> Result<Option<Self>, JournalError> {
        match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => Self::from_file(result?).map(Some),
        }
    }

    /// Creates an empty journal. The caller must sync its directory before relying on it.
    pub fn create(path: &Path) -> Result<Self, JournalError> {
        let journal = match File::create_new(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(JournalError::Locked),
            result => Self::from_file(result?),
        }?;
        // Another process may have used the file between its creation and the lock.
        if journal.state.header.is_some() { Err(JournalError::Locked) } else { Ok(journal) }
    }

    fn from_file(mut file: File) -> Result<Self, JournalError> {
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => JournalError::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        // A killed process may have left a complete line that is not durable yet.
        file.sync_all()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Ok(Self { file, state: JournalState::parse(&bytes)? })
    }

    pub fn state(&self) -> &JournalState {
        &self.state
    }

    /// Appends and syncs `record`, replacing any incomplete last line.
    pub fn append_record(&mut self, record: Record) -> io::Result<()> {
        let json = serde_json::to_string(&record)?;
        let line = format!("{} {json}\n", compute_checksum(&json));
        self.file.set_len(self.state.byte_count)?;
        self.file.write_all_at(line.as_bytes(), self.state.byte_count)?;
        self.file.sync_data()?;
        self.state.byte_count += line.len() as u64;
        self.state.apply_record(record).expect("appended records are consistent");
        Ok(())
    }
}

#[cfg(test)]
pub mod tests {
    use std::fs;

    use basalt_types::{Amount, CurrencyId};

    use super::*;

    pub const HEADER: Header = Header {
        version: JOURNAL_VERSION,
        chain_id: Hash([1; 32]),
        sender: AccountId(1),
        height: Height(2),
        block_hash: Hash([3; 32]),
    };
    pub const ATTEMPT: AttemptFields =
        AttemptFields { nonce: Nonce(7), expiry_height: Height(40), created_after: Height(2) };

    pub fn build_payment(amount: u64) -> Payment {
        let reference = "line\nfeed".parse().unwrap();
        Payment { to: AccountId(2), currency: CurrencyId(0), amount: Amount(amount), reference }
    }

    /// Writes a journal and returns its state before and after each record.
    fn write_journal(path: &Path) -> Vec<JournalState> {
        let mut journal = Journal::create(path).unwrap();
        let mut states = vec![journal.state.clone()];
        for record in [
            Record::Header(HEADER),
            Record::Payments(vec![build_payment(5), build_payment(6)]),
            Record::Attempts(vec![(1, ATTEMPT)]),
            Record::Outcomes(vec![(1, TransactionState::Expired.into())]),
            Record::Attempts(vec![(1, ATTEMPT)]),
        ] {
            journal.append_record(record).unwrap();
            states.push(journal.state.clone());
        }
        assert_eq!(journal.state.entries[1].get_state(), PaymentState::Unknown);
        states
    }

    #[test]
    fn recovers_complete_records_after_truncation_at_every_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let (states, bytes) = (write_journal(&path), fs::read(&path).unwrap());
        for length in 0..=bytes.len() {
            let expected = states.iter().rfind(|state| state.byte_count <= length as u64);
            assert_eq!(JournalState::parse(&bytes[..length]).ok().as_ref(), expected);
        }

        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let mut journal = Journal::open(&path).unwrap().unwrap();
        journal.append_record(Record::Payments(Vec::new())).unwrap();
        assert_eq!(JournalState::parse(&fs::read(&path).unwrap()).unwrap(), journal.state);
    }

    #[test]
    fn detects_corruption_of_every_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        write_journal(&path);
        let bytes = fs::read(&path).unwrap();
        for index in 0..bytes.len() {
            let mut corrupted = bytes.clone();
            corrupted[index] ^= 1;
            let result = JournalState::parse(&corrupted);
            assert!(matches!(result, Err(JournalError::Corrupt { .. })), "index={index}");
        }
    }

    #[test]
    fn refuses_a_second_user_until_the_first_closes_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let journal = Journal::create(&path).unwrap();
        assert!(matches!(Journal::open(&path), Err(JournalError::Locked)));
        assert!(matches!(Journal::create(&path), Err(JournalError::Locked)));
        drop(journal);
        assert!(Journal::open(&path).unwrap().is_some());
    }
}
