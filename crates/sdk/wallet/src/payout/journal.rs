//! The append-only record of a payout's proved payments, which saves reading the statement again.
//!
//! Each line is a checksum, a space and a JSON [`Record`]. A last line without its line feed is
//! discarded. Any other damage is an error, because a lost payment would be paid again. From version 4
//! on, a record has the previous line's checksum, which reveals a missing or repeated line.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use basalt_api::{TransactionState, TransactionStatus};
use basalt_client::{Attempt, Receipt};
use basalt_files::revoke_public_access;
use basalt_types::{AccountId, Hash, Height, PaymentId, TransactionId};
use serde::{Deserialize, Serialize};

use super::{
    ids::DERIVED_NAME_PREFIX,
    input::Payment,
    legacy::{AttemptFields, ReceiptIds},
};

/// The version of new headers. Payouts of versions 1 and 2 have no name.
pub const JOURNAL_VERSION: u16 = 4;
const CHECKSUM_DIGITS: usize = 16;

/// A payout and its proved payments.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PayoutState {
    pub version: u16,
    pub chain_id: Hash,
    pub sender: AccountId,
    /// A finalized block, which a recreated or restored chain lacks. From version 4 on, it is at or
    /// above every height in the journal.
    pub height: Height,
    pub block_hash: Hash,
    /// The checksum of the previous line, or empty in the first. `None` before version 4.
    pub previous_checksum: Option<String>,
    /// Empty before version 3.
    #[serde(default)]
    pub payout_id: String,
    /// The credited transfers. A record has only those that the payout's earlier records lack.
    #[serde(default)]
    pub paid: Vec<Outcome>,
    /// `paid` has every debit of the payout through this height.
    #[serde(default)]
    pub checked_height: Height,
    /// The length of the prefix of `paid` that the journal has.
    #[serde(skip)]
    pub saved_count: usize,
    /// Whether the journal already ends with this payout and its `checked_height`.
    #[serde(skip)]
    pub is_latest_record: bool,
    /// Version 2 identified a payout by these two fields.
    #[serde(skip_serializing)]
    pub date: Option<String>,
    #[serde(skip_serializing)]
    pub repeat_salt: Option<u64>,
}

impl PayoutState {
    /// Returns whether an earlier release started the payout.
    pub fn is_legacy(&self) -> bool {
        self.payout_id.is_empty() || self.payout_id.starts_with(DERIVED_NAME_PREFIX)
    }
}

/// A transfer that was sent for a row, and what is known about it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub payment: Payment,
    pub id: TransactionId,
    pub payment_id: Option<PaymentId>,
    pub status: TransactionStatus,
}

impl Outcome {
    pub fn from_attempt(Attempt { transaction, .. }: &Attempt, chain_id: &Hash) -> Self {
        Self {
            payment: Payment::from_operation(&transaction.operation),
            id: transaction.compute_id(chain_id),
            payment_id: transaction.replay_key.get_payment_id(),
            status: TransactionState::Unknown.into(),
        }
    }
}

impl From<&Receipt> for Outcome {
    fn from(&Receipt { id, payment_id, status, ref operation, .. }: &Receipt) -> Self {
        Self { payment: Payment::from_operation(operation), id, payment_id, status }
    }
}

/// One line of a journal.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Header(PayoutState),
    // Only versions 1 and 2 have the others. Indexes count the items of the `Payments` records.
    Payments(Vec<Payment>),
    Attempts(Vec<(usize, AttemptFields)>),
    Outcomes(Vec<(usize, TransactionStatus)>),
    Receipts(Vec<(usize, ReceiptIds, TransactionStatus)>),
    Checked(Height),
    Finished,
}

#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("another payout process is using it")]
    Locked,
    #[error("line {line} is corrupt; restore the file, or move it away if its payout has a name")]
    Corrupt { line: usize },
    #[error("version is {version}, expected at most {JOURNAL_VERSION}")]
    Version { version: u16 },
}

/// Returns the records of `bytes`, and a journal without a file that continues after them.
fn parse_journal(bytes: &[u8]) -> Result<(Vec<Record>, Journal), JournalError> {
    let (mut records, mut journal) = (Vec::new(), Journal::default());
    for (index, line) in bytes.split_inclusive(|&byte| byte == b'\n').enumerate() {
        let (&terminator, content) = line.split_last().expect("a split piece is not empty");
        match (decode_record(content), terminator == b'\n') {
            // The first write would replace a file of one line that is no journal, such as a key.
            (None, false) if index > 0 || is_record_prefix(line) => break,
            (Some(Record::Header(state)), _) if state.version > JOURNAL_VERSION => {
                return Err(JournalError::Version { version: state.version });
            }
            (Some(record), _) if !is_successor(&record, records.last(), &journal.last_checksum) => {
                return Err(JournalError::Corrupt { line: index + 1 });
            }
            (Some(record), true) if index > 0 || matches!(record, Record::Header(_)) => {
                records.push(record)
            }
            _ => return Err(JournalError::Corrupt { line: index + 1 }),
        }
        journal.record_line(line);
    }
    Ok((records, journal))
}

/// Returns whether `record` may follow `previous`, whose line has `checksum`.
fn is_successor(record: &Record, previous: Option<&Record>, checksum: &str) -> bool {
    match record {
        Record::Header(PayoutState { previous_checksum: Some(stated), .. }) => stated == checksum,
        _ => !matches!(previous, Some(Record::Header(state)) if state.previous_checksum.is_some()),
    }
}

/// Returns whether `line` starts like a record. A power loss can leave zeros for any of its bytes.
fn is_record_prefix(line: &[u8]) -> bool {
    line.iter().take(CHECKSUM_DIGITS + 1).enumerate().all(|(index, &byte)| {
        byte == 0 || if index < CHECKSUM_DIGITS { byte.is_ascii_hexdigit() } else { byte == b' ' }
    })
}

fn compute_checksum(json: &str) -> String {
    blake3::hash(json.as_bytes()).to_hex()[..CHECKSUM_DIGITS].to_owned()
}

fn decode_record(line: &[u8]) -> Option<Record> {
    let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
    (checksum == compute_checksum(json)).then(|| serde_json::from_str(json).ok())?
}

fn lock_file(file: File) -> Result<File, JournalError> {
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Err(JournalError::Locked),
        result => Ok(result.map(|()| file).map_err(io::Error::from)?),
    }
}

/// A journal file, locked against other processes.
#[derive(Debug, Default)]
pub struct Journal {
    file: Option<File>,
    /// Length of the complete lines in `file`.
    byte_count: u64,
    last_checksum: String,
}

impl Journal {
    fn record_line(&mut self, line: &[u8]) {
        self.byte_count += line.len() as u64;
        self.last_checksum = String::from_utf8_lossy(&line[..CHECKSUM_DIGITS]).into_owned();
    }

    /// Opens the journal at `path` and returns its records, or returns an empty one without
    /// creating a file.
    pub fn open(path: &Path) -> Result<(Self, Vec<Record>), JournalError> {
        let mut file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Default::default()),
            result => lock_file(result?)?,
        };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (records, journal) = parse_journal(&bytes)?;
        // Release 0.1.0 created journals that all users could read.
        revoke_public_access(path);
        Ok((Self { file: Some(file), ..journal }, records))
    }

    /// Creates the file at the absolute `path` unless it was opened.
    pub fn create_file(&mut self, path: &Path) -> Result<(), JournalError> {
        if self.file.is_none() {
            let file = match File::create_new(path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(JournalError::Locked),
                result => lock_file(result?),
            }?;
            // Another process may have used the file between its creation and the lock.
            if file.metadata()?.len() > 0 {
                return Err(JournalError::Locked);
            }
            self.file = Some(file);
        }
        Ok(File::open(path.parent().unwrap_or(path))?.sync_all()?)
    }

    /// Appends and syncs what the file lacks of `state`, replacing any incomplete last line.
    pub fn save_state(&mut self, state: &mut PayoutState) -> io::Result<()> {
        let (payout_id, paid) = (state.payout_id.clone(), state.paid[state.saved_count..].to_vec());
        if state.is_latest_record && paid.is_empty() {
            return Ok(());
        }
        let (version, previous_checksum) = (JOURNAL_VERSION, Some(self.last_checksum.clone()));
        let record =
            PayoutState { version, previous_checksum, payout_id, paid, date: None, ..*state };
        let json = serde_json::to_string(&Record::Header(record))?;
        let line = format!("{} {json}\n", compute_checksum(&json));
        let file = self.file.as_ref().expect("create_file precedes every write");
        file.set_len(self.byte_count)?;
        file.write_all_at(line.as_bytes(), self.byte_count)?;
        file.sync_data()?;
        self.record_line(line.as_bytes());
        (state.saved_count, state.is_latest_record) = (state.paid.len(), true);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const JOURNALS: [&[u8]; 2] = [
        include_bytes!("../../fixtures/version-1-finished.payout-journal"),
        include_bytes!("../../fixtures/version-2-interrupted.payout-journal"),
    ];

    #[test]
    fn recovers_from_truncation_and_detects_corruption_at_every_byte() {
        for (bytes, index) in
            JOURNALS.iter().flat_map(|bytes| std::iter::repeat(bytes).zip(0..bytes.len()))
        {
            let line_count = bytes[..index].iter().filter(|&&byte| byte == b'\n').count();
            assert_eq!(parse_journal(&bytes[..index]).unwrap().0.len(), line_count);
            let mut corrupted = bytes.to_vec();
            corrupted[index] ^= 1;
            let result = parse_journal(&corrupted);
            assert!(matches!(result, Err(JournalError::Corrupt { .. })), "index={index}");
        }
    }

    #[test]
    fn extends_version_3_and_detects_missing_and_repeated_lines() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let header = Record::Header(PayoutState { version: 3, ..Default::default() });
        let json =
            serde_json::to_string(&header).unwrap().replace(r#""previous_checksum":null,"#, "");
        fs::write(&file, format!("{} {json}\n", compute_checksum(&json))).unwrap();
        for checked_height in [1, 2].map(Height) {
            let (mut journal, records) = Journal::open(file.path()).unwrap();
            assert_eq!(records[0], header);
            journal.save_state(&mut PayoutState { checked_height, ..Default::default() }).unwrap();
        }
        let text = fs::read_to_string(&file).unwrap();
        assert_eq!(parse_journal(text.as_bytes()).unwrap().0.len(), 3);
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        for indexes in [&[1, 2][..], &[0, 2], &[0, 1, 1], &[0, 2, 1], &[0, 1, 0, 1]] {
            let edited = String::from_iter(indexes.iter().map(|&index| lines[index]));
            let result = parse_journal(edited.as_bytes());
            assert!(matches!(result, Err(JournalError::Corrupt { .. })), "{indexes:?}");
        }
    }

    #[test]
    fn refuses_another_file_without_a_line_feed() {
        let digits = "5e".repeat(32);
        for text in [format!("basalt-secret-key-2:{digits}"), digits, "to,amount\r1,5\r".into()] {
            let result = parse_journal(text.as_bytes());
            assert!(matches!(result, Err(JournalError::Corrupt { line: 1 })), "text={text}");
        }
        let (records, journal) = parse_journal(&[0; 100]).unwrap();
        assert_eq!((records.len(), journal.byte_count), (0, 0));
    }

    #[test]
    fn excludes_outputs_and_other_users_and_replaces_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        for bytes in [b"SQLite format 3\0\x10\0", JOURNALS[0], &JOURNALS[1][..1000]] {
            fs::write(&path, bytes).unwrap();
            let error = basalt_files::write_atomically(&path, b"line,to,amount").unwrap_err();
            assert!(matches!(error.kind, basalt_files::FileErrorKind::JournalExists));
        }
        let (mut journal, mut records) = Journal::open(&path).unwrap();
        assert!(matches!(Journal::open(&path), Err(JournalError::Locked)));
        assert!(matches!(Journal::default().create_file(&path), Err(JournalError::Locked)));
        let checksum = journal.last_checksum.clone();
        let create_state = || PayoutState {
            version: JOURNAL_VERSION,
            previous_checksum: Some(checksum.clone()),
            ..Default::default()
        };
        journal.save_state(&mut create_state()).unwrap();
        drop(journal);
        records.push(Record::Header(create_state()));
        assert_eq!(Journal::open(&path).unwrap().1, records);
    }
}
