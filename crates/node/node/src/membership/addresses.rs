//! The addresses that validators announce.
//!
//! A validator with `network.public_address` sends its signed record to each peer that connects. A
//! node that cannot reach some validators asks one connected peer for their records, which is how
//! observers, and validators that have both moved, find them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use basalt_files::{FileError, check_version, read_json, write_json};
use basalt_types::{AddressRecord, Hash, SecretKey, ValidatorId, ValidatorSet};
use serde::{Deserialize, Serialize};

const FILE_VERSION: u16 = 1;
/// Further records of a message, or ids of a request, are ignored.
pub(super) const MAX_RECORDS_PER_MESSAGE: usize = 64;

#[derive(Serialize, Deserialize)]
struct AddressFile {
    version: u16,
    records: Vec<AddressRecord>,
}

/// The latest valid record of each validator that has one.
pub(super) struct AddressBook {
    chain_id: Hash,
    path: PathBuf,
    records: BTreeMap<ValidatorId, AddressRecord>,
    /// Whether `records` has changed since [`Self::save_changes`].
    has_changed: bool,
}

impl AddressBook {
    pub fn load(
        chain_id: Hash,
        path: PathBuf,
        validators: &ValidatorSet,
    ) -> Result<Self, FileError> {
        let mut records = BTreeMap::new();
        if path.exists() {
            let file: AddressFile = read_json(&path)?;
            check_version(&path, file.version, FILE_VERSION)?;
            records.extend(file.records.into_iter().map(|record| (record.validator, record)));
        }
        let mut book = Self { chain_id, path, records, has_changed: false };
        book.remove_revoked(validators);
        Ok(book)
    }

    pub fn find_record(&self, validator: ValidatorId) -> Option<&AddressRecord> {
        self.records.get(&validator)
    }

    pub fn list_records(&self, validators: &[ValidatorId]) -> Vec<AddressRecord> {
        let ids = BTreeSet::from_iter(validators.iter().take(MAX_RECORDS_PER_MESSAGE));
        ids.into_iter().filter_map(|id| self.records.get(id).cloned()).collect()
    }

    /// Keeps `record` if it is valid and newer than the known one.
    pub fn insert_record(&mut self, record: AddressRecord, validators: &ValidatorSet) {
        let known = self.records.get(&record.validator);
        if known.is_none_or(|known| known.sequence < record.sequence)
            && record.verify(&self.chain_id, validators)
        {
            self.records.insert(record.validator, record);
            self.has_changed = true;
        }
    }

    /// Signs a record of `address`, unless it is the known one. Returns whether it did.
    pub fn announce_address(
        &mut self,
        validator: ValidatorId,
        network_key: &SecretKey,
        address: &str,
    ) -> bool {
        let known = self.records.get(&validator);
        if known.is_some_and(|known| known.address == address) {
            return false;
        }
        // The clock orders the records of a validator that has lost this file.
        let unix_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let sequence = known.map_or(0, |known| known.sequence.saturating_add(1)).max(unix_ms);
        let record =
            AddressRecord::sign(&self.chain_id, network_key, validator, sequence, address.into());
        self.records.insert(validator, record);
        self.has_changed = true;
        true
    }

    /// Removes the records of revoked keys, whose `sequence` a thief could have exhausted.
    pub fn remove_revoked(&mut self, validators: &ValidatorSet) {
        let record_count = self.records.len();
        self.records.retain(|_, record| record.verify(&self.chain_id, validators));
        self.has_changed |= self.records.len() < record_count;
    }

    /// Writes the file if the records have changed, and returns whether they have.
    pub fn save_changes(&mut self) -> bool {
        if self.has_changed {
            let file = AddressFile {
                version: FILE_VERSION,
                records: self.records.values().cloned().collect(),
            };
            if let Err(error) = write_json(&self.path, &file) {
                tracing::warn!(%error, "cannot store the addresses of validators");
            }
        }
        std::mem::take(&mut self.has_changed)
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestLedger, derive_network_key};

    use super::*;

    #[test]
    fn keeps_the_newest_record_that_its_own_validator_signed() {
        let (ledger, directory) = (TestLedger::default(), tempfile::tempdir().unwrap());
        let (chain_id, validators) =
            (*ledger.spec().chain_id(), ledger.spec().genesis_validators());
        let load_book =
            || AddressBook::load(chain_id, directory.path().join("book"), validators).unwrap();
        let (mut book, validator) = (load_book(), ValidatorId(1));
        for (signer, sequence, address) in [
            (1, 5, "new:1"),
            (1, 4, "old:1"),
            (2, 9, "forged:1"),
            (1, 9, "no port"),
            (1, 9, "a\n:1"),
        ] {
            let key = derive_network_key(ValidatorId(signer));
            book.insert_record(
                AddressRecord::sign(&chain_id, &key, validator, sequence, address.into()),
                validators,
            );
        }
        assert!(book.save_changes());
        assert_eq!(load_book().find_record(validator).unwrap().address, "new:1");
    }
}
