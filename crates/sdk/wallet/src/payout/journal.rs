//! The append-only record of a payout's proved payments, which saves reading the statement again.
//!
//! Each line is a checksum, a space and a JSON [`Record`]. A last line without its line feed is
//! discarded. Any other damage is an error, because a lost payment would be paid again.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use basalt_api::TransactionStatus;
use basalt_client::Receipt;
use basalt_files::revoke_public_access;
use basalt_types::{AccountId, Hash, Height, PaymentId, TransactionId};
use serde::{Deserialize, Serialize};

use super::{
    ids::DERIVED_NAME_PREFIX,
    input::Payment,
    legacy::{AttemptFields, ReceiptIds},
};

/// The version of new headers. Payouts of versions 1 and 2 have no name.
pub const JOURNAL_VERSION: u16 = 3;
const CHECKSUM_DIGITS: usize = 16;

/// Starts or resumes a payout. The records after it belong to that payout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub version: u16,
    pub chain_id: Hash,
    pub sender: AccountId,
    /// A finalized block. It distinguishes test networks that were created from the same seed.
    pub height: Height,
    pub block_hash: Hash,
    pub payout_id: Option<String>,
    /// Version 2 identified a payout by these two fields.
    #[serde(skip_serializing)]
    pub date: Option<String>,
    #[serde(skip_serializing)]
    pub repeat_salt: Option<u64>,
}

impl Header {
    /// Returns whether an earlier release started the payout.
    pub fn is_legacy(&self) -> bool {
        self.payout_id.as_ref().is_none_or(|name| name.starts_with(DERIVED_NAME_PREFIX))
    }
}

/// A transfer that was sent for a row, and what is known about it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub payment: Payment,
    pub id: TransactionId,
    pub payment_id: Option<PaymentId>,
    pub status: TransactionStatus,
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
    Header(Header),
    Paid(Vec<Outcome>),
    /// The journal has every debit of the payout through this height.
    Checked(Height),
    /// Those three at once, for the preceding payout of an earlier version.
    Migrated(Header, Vec<Outcome>, Height),
    // Only versions 1 and 2 have the others. Indexes count the items of the `Payments` records.
    Payments(Vec<Payment>),
    Attempts(Vec<(usize, AttemptFields)>),
    Outcomes(Vec<(usize, TransactionStatus)>),
    Receipts(Vec<(usize, ReceiptIds, TransactionStatus)>),
    Finished,
}

impl Record {
    pub fn get_header(&self) -> Option<&Header> {
        let (Self::Header(header) | Self::Migrated(header, ..)) = self else { return None };
        Some(header)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("another payout process is using it")]
    Locked,
    #[error(
        "line {line} is corrupt; restore the file, or move it away and pass the payout's --payout-id"
    )]
    Corrupt { line: usize },
    #[error("version is {version}, expected at most {JOURNAL_VERSION}")]
    Version { version: u16 },
}

/// Returns the records of the journal `bytes`, and the length of its complete lines.
fn parse_journal(bytes: &[u8]) -> Result<(Vec<Record>, u64), JournalError> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    for (index, line) in bytes.split_inclusive(|&byte| byte == b'\n').enumerate() {
        let (&terminator, content) = line.split_last().expect("a split piece is not empty");
        match (decode_record(content), terminator == b'\n') {
            // The first write would replace a file of one line that is no journal, such as a key.
            (None, false) if index > 0 || is_record_prefix(line) => break,
            (Some(Record::Header(Header { version, .. })), _) if version > JOURNAL_VERSION => {
                return Err(JournalError::Version { version });
            }
            (Some(record), true) if index > 0 || record.get_header().is_some() => {
                records.push(record)
            }
            _ => return Err(JournalError::Corrupt { line: index + 1 }),
        }
        byte_count += line.len() as u64;
    }
    Ok((records, byte_count))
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
    /// Lines that `file` lacks. A refused or dry run never writes them.
    staged_lines: String,
    /// The current payout's header, its credited transfers, and its last [`Record::Checked`].
    pub header: Option<Header>,
    pub paid: Vec<Outcome>,
    pub checked_height: Height,
}

impl Journal {
    /// Opens the journal at `path` and returns its records, or returns an empty one without
    /// creating a file. It applies only the last header.
    pub fn open(path: &Path) -> Result<(Self, Vec<Record>), JournalError> {
        let mut file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Default::default()),
            result => lock_file(result?)?,
        };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (records, byte_count) = parse_journal(&bytes)?;
        // Release 0.1.0 created journals that all users could read.
        revoke_public_access(path);
        let header = records.iter().rev().find_map(Record::get_header).cloned();
        Ok((Self { file: Some(file), byte_count, header, ..Self::default() }, records))
    }

    /// Creates the file at the absolute `path` unless it was opened, and writes the staged records.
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
        File::open(path.parent().unwrap_or(path))?.sync_all()?;
        Ok(self.write_staged_records()?)
    }

    /// Adds `record` to the current payout. Returns `None` for a record of an earlier version.
    pub fn apply_record(&mut self, record: Record) -> Option<()> {
        match record {
            Record::Header(header) => self.header = Some(header),
            Record::Paid(outcomes) => self.paid.extend(outcomes),
            Record::Checked(height) => self.checked_height = height,
            Record::Migrated(header, paid, height) => {
                (self.header, self.paid, self.checked_height) = (Some(header), paid, height);
            }
            _ => return None,
        }
        Some(())
    }

    /// Applies `record`. It is durable only after [`Self::write_staged_records`].
    pub fn stage_record(&mut self, record: Record) {
        let json = serde_json::to_string(&record).expect("records have only string keys");
        self.staged_lines += &format!("{} {json}\n", compute_checksum(&json));
        self.apply_record(record).expect("staged records have the current version");
    }

    /// Appends and syncs the staged records, replacing any incomplete last line.
    pub fn write_staged_records(&mut self) -> io::Result<()> {
        let file = self.file.as_ref().expect("create_file precedes every write");
        file.set_len(self.byte_count)?;
        file.write_all_at(self.staged_lines.as_bytes(), self.byte_count)?;
        file.sync_data()?;
        self.byte_count += std::mem::take(&mut self.staged_lines).len() as u64;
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
    fn refuses_another_file_without_a_line_feed() {
        let digits = "5e".repeat(32);
        for text in [format!("basalt-secret-key-2:{digits}"), digits, "to,amount\r1,5\r".into()] {
            let result = parse_journal(text.as_bytes());
            assert!(matches!(result, Err(JournalError::Corrupt { line: 1 })), "text={text}");
        }
        assert_eq!(parse_journal(&[0; 100]).unwrap(), (Vec::new(), 0));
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
        journal.stage_record(Record::Checked(Height(9)));
        journal.write_staged_records().unwrap();
        drop(journal);
        records.push(Record::Checked(Height(9)));
        assert_eq!(Journal::open(&path).unwrap().1, records);
    }
}
