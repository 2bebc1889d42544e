//! The file beside a genesis file that holds the proofs of later epochs. A verifier trusts it like
//! the genesis, because it selects one history if retired keys have signed another.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use basalt_types::ChainSpec;
use basalt_types::encoding::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::{
    FileError, FileErrorKind, WithPath, check_version, read_genesis, read_json, write_json,
};

const EPOCHS_FILE_VERSION: u16 = 1;

#[derive(Serialize, Deserialize)]
struct EpochsFile {
    version: u16,
    /// The encoded proof of each epoch from 1 on, in hexadecimal.
    proofs: Vec<String>,
}

/// Returns `genesis.epochs.json` for `genesis.json`.
fn get_epochs_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_extension("epochs.json")
}

/// Reads a genesis file with the epochs that are saved beside it.
pub fn read_spec(genesis_path: &Path) -> Result<ChainSpec, FileError> {
    let spec = ChainSpec::new(read_genesis(genesis_path)?).with_path(genesis_path)?;
    load_epochs(genesis_path, &spec).map(|_| spec)
}

/// Adds the epochs that are saved beside `genesis_path` to `spec`, and returns their number.
pub fn load_epochs(genesis_path: &Path, spec: &ChainSpec) -> Result<usize, FileError> {
    let path = get_epochs_path(genesis_path);
    if !path.try_exists().with_path(&path)? {
        return Ok(0);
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
    Ok(file.proofs.len())
}

/// Saves the epochs of `spec` beside `genesis_path`, unless the file already has all of them.
pub fn save_epochs(genesis_path: &Path, spec: &ChainSpec) -> Result<(), FileError> {
    if load_epochs(genesis_path, spec)? >= spec.get_latest_validators().epoch() as usize {
        return Ok(());
    }
    let proofs = spec.list_epoch_proofs(0, usize::MAX);
    let proofs = proofs.iter().map(|proof| hex::encode(encode(proof))).collect();
    let path = get_epochs_path(genesis_path);
    write_json(&path, &EpochsFile { version: EPOCHS_FILE_VERSION, proofs })?;
    // The proofs are public, and other users who read the genesis fail without them.
    fs::set_permissions(&path, Permissions::from_mode(0o644)).with_path(&path)
}
