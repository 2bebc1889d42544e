//! The append-only record of a payout's proved payments, which saves proving them again.
//!
//! Each line is a checksum, a space and a JSON [`Line`]. A last line without its line feed is
//! discarded. Any other damage is an error, because a lost payment would be paid again. From version 4
//! on, a record has the previous line's checksum, which reveals a missing or repeated line.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use basalt_files::revoke_public_access;
use basalt_types::{AccountId, Hash, Height};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use crate::{Outcome, ids::DERIVED_NAME_PREFIX};

/// The version of new records. Version 5 added `incarnation_id` and `is_complete`.
pub const JOURNAL_VERSION: u16 = 5;
/// Only from this version on does a record's block follow its payments.
pub const FIRST_PROVED_VERSION: u16 = 4;
const CHECKSUM_DIGITS: usize = 16;

/// What a run has proved about one payout.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub version: u16,
    pub chain_id: Hash,
    pub incarnation_id: Option<Hash>,
    pub sender: AccountId,
    /// A finalized block at or above every height in the record.
    pub height: Height,
    pub block_hash: Hash,
    /// The checksum of the previous line, or empty in the first. `None` before version 4.
    pub previous_checksum: Option<String>,
    /// Empty before version 3.
    #[serde(default)]
    pub payout_id: String,
    /// Whether the record replaces the payout's earlier records, instead of adding to them.
    #[serde(default)]
    pub is_complete: bool,
    /// The credited transfers.
    #[serde(default)]
    pub paid: Vec<Outcome>,
    /// The records have every debit of the payout through this height.
    #[serde(default)]
    pub checked_height: Height,
}

impl Record {
    pub fn get_incarnation_id(&self) -> Hash {
        self.incarnation_id.unwrap_or(self.chain_id)
    }
}

/// Only versions 1 and 2 have other lines than headers.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Header(Box<Record>),
    Payments(IgnoredAny),
    Attempts(IgnoredAny),
    Outcomes(IgnoredAny),
    Receipts(IgnoredAny),
    Checked(IgnoredAny),
    Finished,
}

/// Why a journal is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum JournalError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("another payout process is using it")]
    Locked,
    #[error("line {line} is corrupt; restore the file, or move it away if its payout has a name")]
    Corrupt { line: usize },
    #[error("version is {version}, expected at most {JOURNAL_VERSION}")]
    Version { version: u16 },
    #[error(
        "it has an unnamed payout of a release before 0.3.0, which this release does not continue; \
         nothing was sent. To pay its remaining rows, remove those that the sender's statement lists \
         from the file. Then, or if this is another payout, move the journal away"
    )]
    Unnamed,
}

/// Returns a journal without a file that has the records of `bytes` and continues after them.
fn parse_journal(bytes: &[u8]) -> Result<Journal, JournalError> {
    let mut journal = Journal::default();
    for (index, line) in bytes.split_inclusive(|&byte| byte == b'\n').enumerate() {
        let (&terminator, content) = line.split_last().expect("a split piece is not empty");
        match (decode_line(content), terminator == b'\n') {
            // The first write would replace a file of one line that is no journal, such as a key.
            (None, false) if index > 0 || is_record_prefix(line) => break,
            (Some(Line::Header(record)), _) if record.version > JOURNAL_VERSION => {
                return Err(JournalError::Version { version: record.version });
            }
            (Some(content), true) if journal.is_successor(&content) => {
                if let Line::Header(record) = content {
                    journal.records.push(*record);
                }
            }
            _ => return Err(JournalError::Corrupt { line: index + 1 }),
        }
        journal.record_line(line);
    }
    Ok(journal)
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

fn decode_line(line: &[u8]) -> Option<Line> {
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
    path: PathBuf,
    /// `None` until the first record of a new journal.
    file: Option<File>,
    records: Vec<Record>,
    /// Length of the complete lines in `file`.
    byte_count: u64,
    last_checksum: String,
}

impl Journal {
    /// Returns whether `line` may follow the lines so far.
    fn is_successor(&self, line: &Line) -> bool {
        let is_chained = self.records.last().map(|record| record.previous_checksum.is_some());
        match line {
            Line::Header(record) => match &record.previous_checksum {
                Some(stated) => *stated == self.last_checksum,
                None => is_chained != Some(true),
            },
            _ => is_chained == Some(false),
        }
    }

    fn record_line(&mut self, line: &[u8]) {
        self.byte_count += line.len() as u64;
        self.last_checksum = String::from_utf8_lossy(&line[..CHECKSUM_DIGITS]).into_owned();
    }

    /// Opens the journal at `path`, or returns an empty one without creating a file.
    pub fn open(path: &Path) -> Result<Self, JournalError> {
        let path = std::path::absolute(path)?;
        let mut file = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Self { path, ..Default::default() });
            }
            result => lock_file(result?)?,
        };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let journal = parse_journal(&bytes)?;
        // Release 0.1.0 created journals that all users could read.
        revoke_public_access(&path);
        match journal.get_latest_name() {
            Some(name) if name.is_empty() || name.starts_with(DERIVED_NAME_PREFIX) => {
                Err(JournalError::Unnamed)
            }
            _ => Ok(Self { path, file: Some(file), ..journal }),
        }
    }

    /// Returns the name of the payout that has used the journal last.
    pub fn get_latest_name(&self) -> Option<&str> {
        self.records.last().map(|record| record.payout_id.as_str())
    }

    pub(crate) fn take_records(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.records)
    }

    fn create_file(&self) -> Result<File, JournalError> {
        let file = match File::create_new(&self.path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(JournalError::Locked),
            result => lock_file(result?),
        }?;
        // Another process may have used the file between its creation and the lock.
        if file.metadata()?.len() > 0 {
            return Err(JournalError::Locked);
        }
        File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()?;
        Ok(file)
    }

    /// Appends and syncs `record`, replacing any incomplete last line.
    pub(crate) fn append_record(&mut self, record: Record) -> Result<(), JournalError> {
        let (version, previous_checksum) = (JOURNAL_VERSION, Some(self.last_checksum.clone()));
        let record = Record { version, previous_checksum, ..record };
        let json =
            format!(r#"{{"header":{}}}"#, serde_json::to_string(&record).map_err(io::Error::from)?);
        let line = format!("{} {json}\n", compute_checksum(&json));
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.create_file()?),
        };
        file.set_len(self.byte_count)?;
        file.write_all_at(line.as_bytes(), self.byte_count)?;
        file.sync_data()?;
        self.record_line(line.as_bytes());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const UNNAMED_JOURNALS: [&[u8]; 4] = [
        include_bytes!("../fixtures/version-1-finished.payout-journal"),
        include_bytes!("../fixtures/version-1-interrupted.payout-journal"),
        include_bytes!("../fixtures/version-2-finished.payout-journal"),
        include_bytes!("../fixtures/version-2-interrupted.payout-journal"),
    ];
    const VERSION_4_JOURNAL: &[u8] = include_bytes!("../fixtures/version-4.payout-journal");

    fn create_record(checked_height: u64) -> Record {
        Record {
            payout_id: "a".to_owned(),
            checked_height: Height(checked_height),
            ..Default::default()
        }
    }

    #[test]
    fn recovers_from_truncation_and_detects_corruption_at_every_byte() {
        let bytes = VERSION_4_JOURNAL;
        for index in 0..bytes.len() {
            let line_count = bytes[..index].iter().filter(|&&byte| byte == b'\n').count();
            assert_eq!(parse_journal(&bytes[..index]).unwrap().records.len(), line_count);
            let mut corrupted = bytes.to_vec();
            corrupted[index] ^= 1;
            let result = parse_journal(&corrupted);
            assert!(matches!(result, Err(JournalError::Corrupt { .. })), "index={index}");
        }
    }

    #[test]
    fn recognizes_unnamed_payouts_and_leaves_their_journals_unchanged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for bytes in UNNAMED_JOURNALS {
            fs::write(&file, bytes).unwrap();
            assert!(matches!(Journal::open(file.path()), Err(JournalError::Unnamed)));
            assert_eq!(fs::read(&file).unwrap(), bytes);
        }
        fs::write(&file, "").unwrap();
        let record = Record { payout_id: "unnamed-5e".to_owned(), ..Default::default() };
        Journal::open(file.path()).unwrap().append_record(record).unwrap();
        assert!(matches!(Journal::open(file.path()), Err(JournalError::Unnamed)));
    }

    #[test]
    fn extends_version_3_and_detects_missing_and_repeated_lines() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let header = Record { version: 3, ..create_record(0) };
        let json = serde_json::json!({ "header": header }).to_string();
        fs::write(&file, format!("{} {json}\n", compute_checksum(&json))).unwrap();
        for checked_height in [1, 2] {
            let mut journal = Journal::open(file.path()).unwrap();
            assert_eq!(journal.records[0], header);
            journal.append_record(create_record(checked_height)).unwrap();
        }
        let text = fs::read_to_string(&file).unwrap();
        assert_eq!(parse_journal(text.as_bytes()).unwrap().records.len(), 3);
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
        let journal = parse_journal(&[0; 100]).unwrap();
        assert_eq!((journal.records.len(), journal.byte_count), (0, 0));
    }

    #[test]
    fn excludes_outputs_and_other_users_and_replaces_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let mut late_journal = Journal::open(&path).unwrap();
        let torn_bytes = &VERSION_4_JOURNAL[..VERSION_4_JOURNAL.len() - 10];
        for bytes in [b"SQLite format 3\0\x10\0", UNNAMED_JOURNALS[0], torn_bytes] {
            fs::write(&path, bytes).unwrap();
            let error = basalt_files::write_atomically(&path, b"line,to,amount").unwrap_err();
            assert!(matches!(error.kind, basalt_files::FileErrorKind::JournalExists));
        }
        let mut journal = Journal::open(&path).unwrap();
        assert!(matches!(Journal::open(&path), Err(JournalError::Locked)));
        assert!(matches!(late_journal.append_record(create_record(1)), Err(JournalError::Locked)));
        let (mut expected, previous_checksum) =
            (journal.take_records(), Some(journal.last_checksum.clone()));
        journal.append_record(create_record(1)).unwrap();
        drop(journal);
        expected.push(Record { version: JOURNAL_VERSION, previous_checksum, ..create_record(1) });
        assert_eq!(Journal::open(&path).unwrap().records, expected);
    }
}
