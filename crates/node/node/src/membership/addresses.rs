//! The addresses that validators announce.
//!
//! A validator with `network.public_address` sends its signed record to its peers. A node that cannot
//! reach some validators asks one connected peer for their records, which is how observers, and
//! validators that have both moved, find them.
//!
//! A record says only where to dial, and the handshake authenticates. It therefore stays in use after
//! its key is revoked, until any valid record replaces it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use basalt_files::{FileError, check_version, read_json, write_json};
use basalt_types::{AddressRecord, Hash, SecretKey, ValidatorId, ValidatorSet};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "addresses.json";
const FILE_VERSION: u16 = 1;
/// Further records of a message, or ids of a request, are ignored.
pub(super) const MAX_RECORDS_PER_MESSAGE: usize = 64;

#[derive(Serialize, Deserialize)]
struct AddressFile {
    version: u16,
    records: Vec<AddressRecord>,
}

/// The latest record of each validator that has one, stored beside a genesis file.
pub struct AddressBook {
    chain_id: Hash,
    path: PathBuf,
    records: BTreeMap<ValidatorId, AddressRecord>,
    /// The validators whose record is not signed by their latest known key.
    unverified: BTreeSet<ValidatorId>,
    /// Whether `records` has changed since [`Self::take_change_flag`].
    has_changed: bool,
    /// Whether `records` has changed since the last successful [`Self::save_changes`].
    has_unsaved_changes: bool,
}

/// Returns the records in the file beside `genesis_path`, without verifying them.
pub fn read_address_records(genesis_path: &Path) -> Result<Vec<AddressRecord>, FileError> {
    let path = &genesis_path.with_file_name(FILE_NAME);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let file: AddressFile = read_json(path)?;
    check_version(path, file.version, FILE_VERSION)?;
    Ok(file.records)
}

impl AddressBook {
    /// Reads the file beside `genesis_path`. One that is unreadable counts as empty, because the
    /// validators repeat their records.
    pub fn load(chain_id: Hash, genesis_path: &Path, validators: &ValidatorSet) -> Self {
        let path = genesis_path.with_file_name(FILE_NAME);
        let records = read_address_records(genesis_path)
            .inspect_err(|error| tracing::warn!(%error, "ignoring the stored addresses"))
            .unwrap_or_default()
            .into_iter()
            .filter(|record| AddressRecord::is_valid_address(&record.address))
            .map(|record| (record.validator, record))
            .collect();
        let mut book = Self {
            chain_id,
            path,
            records,
            unverified: BTreeSet::new(),
            has_changed: false,
            has_unsaved_changes: false,
        };
        book.verify_records(validators);
        book
    }

    /// Returns the address in the record of `validator`, even if its key is revoked.
    pub fn find_address(&self, validator: ValidatorId) -> Option<&String> {
        self.records.get(&validator).map(|record| &record.address)
    }

    fn find_valid_record(&self, validator: ValidatorId) -> Option<&AddressRecord> {
        self.records.get(&validator).filter(|_| !self.unverified.contains(&validator))
    }

    /// Returns the valid records of `validators`.
    pub fn list_records(
        &self,
        validators: impl IntoIterator<Item = ValidatorId>,
    ) -> Vec<AddressRecord> {
        let ids = BTreeSet::from_iter(validators);
        ids.into_iter().filter_map(|id| self.find_valid_record(id).cloned()).collect()
    }

    /// Keeps `record` if it is valid, unless the known one is valid and at least as new. The
    /// `sequence` of a revoked key does not count, because a thief could have exhausted it.
    pub fn insert_record(&mut self, record: AddressRecord, validators: &ValidatorSet) {
        let known = self.find_valid_record(record.validator);
        if known.is_none_or(|known| known.sequence < record.sequence)
            && record.verify(&self.chain_id, validators)
        {
            self.replace_record(record);
        }
    }

    /// Like [`Self::insert_record`], for a record of this node's validator. It also keeps another
    /// record with the known `sequence`, because the peer that holds it ignores the known one.
    pub(super) fn insert_own_record(&mut self, record: AddressRecord, validators: &ValidatorSet) {
        let known = self.find_valid_record(record.validator);
        if known.is_none_or(|known| known.sequence <= record.sequence && *known != record)
            && record.verify(&self.chain_id, validators)
        {
            self.replace_record(record);
        }
    }

    fn replace_record(&mut self, record: AddressRecord) {
        self.unverified.remove(&record.validator);
        self.records.insert(record.validator, record);
        self.has_changed = true;
        self.has_unsaved_changes = true;
    }

    /// Signs a record of `address`, unless it is the known one. Returns whether it did.
    pub(super) fn announce_address(
        &mut self,
        validator: ValidatorId,
        network_key: &SecretKey,
        address: &str,
    ) -> bool {
        let known = self.find_valid_record(validator);
        if known.is_some_and(|known| known.address == address) {
            return false;
        }
        // The clock orders the records of a validator that has lost this file.
        let unix_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let sequence = known.map_or(0, |known| known.sequence.saturating_add(1)).max(unix_ms);
        let record =
            AddressRecord::sign(&self.chain_id, network_key, validator, sequence, address.into());
        self.replace_record(record);
        true
    }

    /// Checks all records against the keys of a new epoch.
    pub(super) fn verify_records(&mut self, validators: &ValidatorSet) {
        let invalid = self.records.values().filter(|one| !one.verify(&self.chain_id, validators));
        self.unverified = invalid.map(|record| record.validator).collect();
    }

    /// Returns whether the records have changed since the previous call.
    pub(super) fn take_change_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Writes the file if it lacks a change, and returns whether it did.
    pub fn save_changes(&mut self) -> Result<bool, FileError> {
        if !self.has_unsaved_changes {
            return Ok(false);
        }
        let records = self.records.values().cloned().collect();
        write_json(&self.path, &AddressFile { version: FILE_VERSION, records })?;
        self.has_unsaved_changes = false;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestLedger, derive_network_key};

    use super::*;

    const VALIDATOR: ValidatorId = ValidatorId(1);

    fn load_book(directory: &Path, validators: &ValidatorSet) -> AddressBook {
        AddressBook::load(Hash([1; 32]), &directory.join("genesis.json"), validators)
    }

    fn sign_record(signer: u16, sequence: u64, address: &str) -> AddressRecord {
        let key = derive_network_key(ValidatorId(signer));
        AddressRecord::sign(&Hash([1; 32]), &key, VALIDATOR, sequence, address.into())
    }

    #[test]
    fn keeps_the_newest_record_that_its_own_validator_signed() {
        let (ledger, directory) = (TestLedger::default(), tempfile::tempdir().unwrap());
        let validators = ledger.spec().genesis_validators();
        let mut book = load_book(directory.path(), validators);
        for (signer, sequence, address) in [
            (1, 5, "new:1"),
            (1, 4, "old:1"),
            (2, 9, "forged:1"),
            (1, 9, "no port"),
            (1, 9, "a\n:1"),
        ] {
            book.insert_record(sign_record(signer, sequence, address), validators);
        }
        assert!(book.save_changes().unwrap());
        let book = load_book(directory.path(), validators);
        assert_eq!(book.find_address(VALIDATOR).unwrap(), "new:1");
    }

    #[test]
    fn keeps_the_address_of_a_revoked_key_until_any_valid_record_replaces_it() {
        let (ledger, directory) = (TestLedger::default(), tempfile::tempdir().unwrap());
        let validators = ledger.spec().genesis_validators();
        let mut config = validators.config().as_ref().clone();
        config.members[1].network_key = derive_network_key(ValidatorId(99)).get_public_key();
        let rotated = validators.with_config(config.into());
        let mut book = load_book(directory.path(), validators);
        book.insert_record(sign_record(1, u64::MAX, "old:1"), validators);
        book.verify_records(&rotated);
        book.save_changes().unwrap();

        for mut book in [book, load_book(directory.path(), &rotated)] {
            assert_eq!(book.find_address(VALIDATOR).unwrap(), "old:1");
            assert_eq!(book.list_records([VALIDATOR]), []);
            book.insert_record(sign_record(99, 0, "new:1"), &rotated);
            assert_eq!(book.list_records([VALIDATOR]), [sign_record(99, 0, "new:1")]);
        }
    }

    #[test]
    fn retries_a_failed_write() {
        let (ledger, directory) = (TestLedger::default(), tempfile::tempdir().unwrap());
        let validators = ledger.spec().genesis_validators();
        let mut book = load_book(directory.path(), validators);
        book.insert_record(sign_record(1, 0, "new:1"), validators);
        assert!(book.take_change_flag());
        std::fs::create_dir(directory.path().join(FILE_NAME)).unwrap();
        book.save_changes().unwrap_err();
        std::fs::remove_dir(directory.path().join(FILE_NAME)).unwrap();

        assert!(book.save_changes().unwrap());
        assert!(!book.save_changes().unwrap() && !book.take_change_flag());
        assert!(load_book(directory.path(), validators).find_address(VALIDATOR).is_some());
    }

    #[test]
    fn replaces_a_damaged_file() {
        let (ledger, directory) = (TestLedger::default(), tempfile::tempdir().unwrap());
        let validators = ledger.spec().genesis_validators();
        std::fs::write(directory.path().join(FILE_NAME), "{\"version\":").unwrap();
        let mut book = load_book(directory.path(), validators);
        book.insert_record(sign_record(1, 0, "new:1"), validators);
        book.save_changes().unwrap();
        assert!(load_book(directory.path(), validators).find_address(VALIDATOR).is_some());
    }
}
