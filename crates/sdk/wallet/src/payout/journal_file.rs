//! The append-only file of a payout's journal.
//!
//! Each line is a checksum, a space and a JSON [`Record`], and is synced before anything that
//! depends on it is sent. A last line without its line feed was therefore never acted on, and is
//! discarded. Any other damage is an error, because a lost attempt could be paid again.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use basalt_files::revoke_public_access;

use super::{
    input::Payment,
    journal::{Header, JOURNAL_VERSION, JournalState, Record},
};

const CHECKSUM_DIGITS: usize = 16;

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

/// Returns the state of the journal `bytes`, and the length of its complete lines.
fn parse_journal(bytes: &[u8]) -> Result<(JournalState, u64), JournalError> {
    let (mut state, mut byte_count) = (JournalState::default(), 0);
    for (index, line) in bytes.split_inclusive(|&byte| byte == b'\n').enumerate() {
        let (&terminator, content) = line.split_last().expect("a split piece is not empty");
        match (decode_record(content), terminator == b'\n') {
            // The first write would replace a file of one line that is no journal, such as a key.
            (None, false) if index > 0 || is_record_prefix(line) => break,
            (Some(Record::Header(Header { version, .. })), _) if version > JOURNAL_VERSION => {
                return Err(JournalError::Version { version });
            }
            (record, is_complete) => record
                .filter(|_| is_complete)
                .and_then(|record| state.apply_record(record))
                .ok_or(JournalError::Corrupt { line: index + 1 })?,
        }
        byte_count += line.len() as u64;
    }
    Ok((state, byte_count))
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

/// A journal file, locked against other processes.
#[derive(Debug, Default)]
pub struct Journal {
    file: Option<File>,
    /// Length of the complete lines in `file`.
    byte_count: u64,
    /// Lines that `state` includes and `file` lacks. A refused or dry run never writes them.
    staged_lines: String,
    state: JournalState,
}

impl Journal {
    /// Opens the journal at `path`, or returns an empty one without creating a file.
    pub fn open(path: &Path) -> Result<Self, JournalError> {
        match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            // Release 0.1.0 created journals that all users could read.
            result => Self::from_file(result?).inspect(|_| revoke_public_access(path)),
        }
    }

    /// Creates the file at the absolute `path` unless it was opened, and writes the staged records.
    pub fn create_file(&mut self, path: &Path) -> Result<(), JournalError> {
        if self.file.is_none() {
            let created = match File::create_new(path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(JournalError::Locked),
                result => Self::from_file(result?),
            }?;
            // Another process may have used the file between its creation and the lock.
            if created.byte_count > 0 {
                return Err(JournalError::Locked);
            }
            self.file = created.file;
        }
        File::open(path.parent().unwrap_or(path))?.sync_all()?;
        Ok(self.write_staged_records()?)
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
        let (state, byte_count) = parse_journal(&bytes)?;
        Ok(Self { file: Some(file), byte_count, staged_lines: String::new(), state })
    }

    pub fn state(&self) -> &JournalState {
        &self.state
    }

    /// Applies `record` to the state. It is durable only after [`Self::write_staged_records`].
    pub fn stage_record(&mut self, record: Record) {
        let json = serde_json::to_string(&record).expect("records have only string keys");
        self.staged_lines += &format!("{} {json}\n", compute_checksum(&json));
        self.state.apply_record(record).expect("staged records are consistent");
    }

    /// Stages a new entry for each of `payments`, and returns the index of the first.
    pub fn stage_payments(&mut self, payments: Vec<Payment>) -> usize {
        let first_index = self.state.entries.len();
        if !payments.is_empty() {
            self.stage_record(Record::Payments(payments));
        }
        first_index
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

    use basalt_api::TransactionState;
    use basalt_types::Height;

    use super::*;
    use crate::payout::journal::{
        PaymentState,
        tests::{ATTEMPT, HEADER, build_payment},
    };

    /// Writes a journal and returns its state before and after each record.
    fn write_journal(path: &Path) -> Vec<(JournalState, u64)> {
        let mut journal = Journal::default();
        journal.create_file(path).unwrap();
        let mut states = vec![(journal.state.clone(), 0)];
        for record in [
            Record::Header(HEADER),
            Record::Payments(vec![build_payment(5), build_payment(6)]),
            Record::Attempts(vec![(1, ATTEMPT)]),
            Record::Outcomes(vec![(1, TransactionState::Expired.into())]),
            Record::Attempts(vec![(1, ATTEMPT)]),
        ] {
            journal.stage_record(record);
            journal.write_staged_records().unwrap();
            states.push((journal.state.clone(), journal.byte_count));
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
            let expected = states.iter().rfind(|(_, byte_count)| *byte_count <= length as u64);
            assert_eq!(parse_journal(&bytes[..length]).ok().as_ref(), expected);
        }

        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let mut journal = Journal::open(&path).unwrap();
        journal.stage_record(Record::Payments(Vec::new()));
        journal.write_staged_records().unwrap();
        assert_eq!(parse_journal(&fs::read(&path).unwrap()).unwrap().0, journal.state);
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
        assert_eq!(parse_journal(&[0; 100]).unwrap(), (JournalState::default(), 0));
    }

    #[test]
    fn output_does_not_replace_a_journal_of_any_version() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        write_journal(&path);
        for bytes in [
            &fs::read(&path).unwrap()[..],
            include_bytes!("../../fixtures/version-1-finished.payout-journal"),
            include_bytes!("../../fixtures/version-2-interrupted.payout-journal"),
            b"SQLite format 3\0\x10\0",
        ] {
            fs::write(&path, bytes).unwrap();
            let error = basalt_files::write_atomically(&path, b"line,to,amount").unwrap_err();
            assert!(matches!(error.kind, basalt_files::FileErrorKind::JournalExists));
            assert_eq!(fs::read(&path).unwrap(), bytes);
        }
    }

    #[test]
    fn refuses_a_second_user_until_the_first_closes_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let mut journal = Journal::default();
        journal.create_file(&path).unwrap();
        assert!(matches!(Journal::open(&path), Err(JournalError::Locked)));
        assert!(matches!(Journal::default().create_file(&path), Err(JournalError::Locked)));
        drop(journal);
        assert!(Journal::open(&path).unwrap().file.is_some());
    }

    #[test]
    fn reads_journals_of_version_1() {
        let [finished, interrupted] = [
            &include_bytes!("../../fixtures/version-1-finished.payout-journal")[..],
            include_bytes!("../../fixtures/version-1-interrupted.payout-journal"),
        ]
        .map(|bytes| parse_journal(bytes).unwrap().0);
        for (state, expected) in [
            (&finished, &[PaymentState::Credited; 3][..]),
            (&interrupted, &[PaymentState::Unknown; 2]),
        ] {
            assert_eq!(
                Vec::from_iter(state.entries.iter().map(|entry| entry.get_state())),
                expected
            );
            assert_eq!(state.checked_height, Height(27));
        }
        let expected = "00000000000000420000000000000014\
                        ebc4ebe670b0cd48240435c317df8d87b8d406063dc15274d0c793664b50bca3";
        assert_eq!(
            finished.entries[0].get_id(&finished.header.clone().unwrap()),
            Some(expected.parse().unwrap())
        );
    }
}
