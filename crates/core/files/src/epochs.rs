//! The file beside a genesis file that holds the proofs of later epochs. A verifier trusts it like
//! the genesis, because it selects one history if retired keys have signed another.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use basalt_types::encoding::{decode, encode};
use basalt_types::{ChainSpec, Hash, Height};
use serde::{Deserialize, Serialize};

use crate::{
    FileError, FileErrorKind, WithPath, check_version, read_genesis, read_json, write_json,
};

const EPOCHS_FILE_VERSION: u16 = 1;

#[derive(Default, Serialize, Deserialize)]
struct EpochsFile {
    version: u16,
    /// The encoded proof of each epoch from 1 on, in hexadecimal.
    proofs: Vec<String>,
    /// Hashes of blocks before version 3, which have no skip links.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    block_hashes: BTreeMap<u64, Hash>,
}

/// Returns `genesis.epochs.json` for `genesis.json`.
pub fn get_epochs_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_extension("epochs.json")
}

/// Reads a genesis file with the epochs that are saved beside it.
pub fn read_spec(genesis_path: &Path) -> Result<ChainSpec, FileError> {
    let spec = ChainSpec::new(read_genesis(genesis_path)?).with_path(genesis_path)?;
    load_epochs(genesis_path, &spec).map(|_| spec)
}

/// Adds the epochs and hashes that are saved beside `genesis_path` to `spec`. Returns the number of
/// those epochs.
pub fn load_epochs(genesis_path: &Path, spec: &ChainSpec) -> Result<usize, FileError> {
    Ok(load_file(genesis_path, spec)?.proofs.len())
}

fn load_file(genesis_path: &Path, spec: &ChainSpec) -> Result<EpochsFile, FileError> {
    let path = get_epochs_path(genesis_path);
    if !path.try_exists().with_path(&path)? {
        return Ok(EpochsFile::default());
    }
    let file: EpochsFile = read_json(&path)?;
    check_version(&path, file.version, EPOCHS_FILE_VERSION)?;
    let add_epoch = |digits: &str| -> Result<bool, Box<dyn std::error::Error>> {
        Ok(spec.add_epoch(decode(&hex::decode(digits)?)?)?)
    };
    for (index, digits) in file.proofs.iter().enumerate() {
        add_epoch(digits)
            .map_err(|error| FileErrorKind::EpochProof { index, cause: error.to_string() })
            .with_path(&path)?;
    }
    for (&height, &hash) in &file.block_hashes {
        if !spec.add_trusted_hash(Height(height), hash) {
            return Err(FileErrorKind::BlockHash { height }).with_path(&path);
        }
    }
    Ok(file)
}

/// Saves the epochs and hashes of `spec` beside `genesis_path`, unless the file has all of them.
pub fn save_epochs(genesis_path: &Path, spec: &ChainSpec) -> Result<(), FileError> {
    let (saved, hashes) = (load_file(genesis_path, spec)?, spec.get_trusted_hashes());
    if saved.proofs.len() >= spec.get_latest_validators().epoch() as usize
        && saved.block_hashes.len() >= hashes.len()
    {
        return Ok(());
    }
    replace_epochs(genesis_path, spec)
}

/// Saves exactly the epochs and hashes of `spec` beside `genesis_path`, even if the file has more.
pub fn replace_epochs(genesis_path: &Path, spec: &ChainSpec) -> Result<(), FileError> {
    let (proofs, hashes) = (spec.list_epoch_proofs(0, usize::MAX), spec.get_trusted_hashes());
    let proofs = proofs.iter().map(|proof| hex::encode(encode(proof))).collect();
    let path = get_epochs_path(genesis_path);
    let block_hashes = hashes.iter().map(|(height, &hash)| (height.0, hash)).collect();
    write_json(&path, &EpochsFile { version: EPOCHS_FILE_VERSION, proofs, block_hashes })?;
    // The proofs are public, and other users who read the genesis fail without them.
    fs::set_permissions(&path, Permissions::from_mode(0o644)).with_path(&path)
}
