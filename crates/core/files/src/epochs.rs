//! The trust file beside a genesis file, which holds the proofs of later epochs and the accepted
//! restarts. A verifier trusts it like the genesis, because it selects one history if retired keys or
//! a replaced branch have signed another.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use basalt_types::encoding::{decode, encode};
use basalt_types::{ChainSpec, EpochProof, Genesis, Hash, Height, RestartList, RestartProof};
use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};

use crate::disk::lock_parent;
use crate::{AtomicFile, FileError, FileErrorKind, WithPath, read_genesis};

/// The version of a file without restarts, which release 0.4.0 reads too.
const FIRST_VERSION: u16 = 1;
/// The version of a file with restarts. Earlier releases would ignore those, so they must refuse it.
const RESTARTS_VERSION: u16 = 2;

#[derive(Default, Serialize, Deserialize)]
struct TrustFile {
    version: u16,
    /// The encoded proof of each epoch from 1 on, in hexadecimal.
    proofs: Vec<String>,
    /// Hashes of blocks before version 3, which have no skip links, and of those that restarts keep.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    block_hashes: BTreeMap<u64, Hash>,
    /// Each encoded restart with its approvals, in hexadecimal.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    restarts: Vec<String>,
    /// The last time at which the latest epoch was known to be current.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    confirmed_at_ms: Option<u64>,
}

pub(crate) fn decode_digits<T: BorshDeserialize>(digits: &str) -> Result<T, String> {
    decode(&hex::decode(digits).map_err(|error| error.to_string())?)
        .map_err(|error| error.to_string())
}

impl TrustFile {
    fn from_spec(spec: &ChainSpec, confirmed_at_ms: Option<u64>) -> Self {
        let (proofs, hashes) = (spec.list_epoch_proofs(0, usize::MAX), spec.get_trusted_hashes());
        Self {
            version: if spec.restarts().is_empty() { FIRST_VERSION } else { RESTARTS_VERSION },
            proofs: proofs.iter().map(|proof| hex::encode(encode(proof))).collect(),
            block_hashes: hashes.iter().map(|(height, &hash)| (height.0, hash)).collect(),
            restarts: spec.restarts().iter().map(|signed| hex::encode(encode(signed))).collect(),
            confirmed_at_ms,
        }
    }

    fn parse_text(text: &str) -> Result<Self, FileErrorKind> {
        let file: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        if ![FIRST_VERSION, RESTARTS_VERSION].contains(&file.version) {
            return Err(FileErrorKind::Version {
                version: file.version,
                expected: RESTARTS_VERSION,
            });
        }
        Ok(file)
    }

    /// Returns `None` if there is no file at `path`.
    fn read(path: &Path) -> Result<Option<Self>, FileError> {
        if !path.try_exists().with_path(path)? {
            return Ok(None);
        }
        Self::parse_text(&fs::read_to_string(path).with_path(path)?).map(Some).with_path(path)
    }

    fn write(&self, genesis_path: &Path) -> Result<(), FileError> {
        let path = get_epochs_path(genesis_path);
        let file = AtomicFile::create(&path)?;
        // Other users who read the genesis fail without this file. Its proofs are public.
        if self.proofs.is_empty() && self.block_hashes.is_empty() && self.restarts.is_empty() {
            file.copy_access(genesis_path)?;
        } else {
            file.set_mode(0o644)?;
        }
        file.commit_json(self)
    }

    fn decode_restarts(&self) -> Result<RestartList, FileErrorKind> {
        let restarts = self.restarts.iter().map(|digits| decode_digits(digits));
        restarts.collect::<Result<_, _>>().map_err(FileErrorKind::RestartEncoding)
    }

    fn iter_proofs(&self) -> impl Iterator<Item = Result<EpochProof, FileErrorKind>> {
        self.proofs.iter().enumerate().map(|(index, digits)| {
            decode_digits(digits).map_err(|cause| FileErrorKind::EpochProof { index, cause })
        })
    }

    /// Returns `first`, which knows only the genesis, with the verified content of this file.
    fn build_spec(&self, first: ChainSpec) -> Result<ChainSpec, FileErrorKind> {
        let restarts = self.decode_restarts()?;
        let spec = match restarts.last().map(|last| last.restart.epoch as usize) {
            None => first,
            Some(epoch) => {
                let epoch_proofs = self.iter_proofs().take(epoch).collect::<Result<_, _>>()?;
                first.accept_restarts(&RestartProof { restarts, epoch_proofs })?
            }
        };
        self.add_epochs(&spec).map(|()| spec)
    }

    fn add_epochs(&self, spec: &ChainSpec) -> Result<(), FileErrorKind> {
        if self.decode_restarts()?.find_divergence_height(spec.restarts()).is_some() {
            return Err(FileErrorKind::OtherIncarnation { expected: *spec.incarnation_id() });
        }
        for (index, proof) in self.iter_proofs().enumerate() {
            spec.add_epoch(proof?)
                .map_err(|error| FileErrorKind::EpochProof { index, cause: error.to_string() })?;
        }
        for (&height, &hash) in &self.block_hashes {
            if !spec.add_trusted_hash(Height(height), hash) {
                return Err(FileErrorKind::BlockHash { height });
            }
        }
        Ok(())
    }
}

/// Returns `genesis.epochs.json` for `genesis.json`.
pub fn get_epochs_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_extension("epochs.json")
}

/// Reads a genesis file with the epochs and restarts that are saved beside it.
pub fn read_spec(genesis_path: &Path) -> Result<ChainSpec, FileError> {
    build_spec(read_genesis(genesis_path)?, genesis_path)
}

/// Like [`read_spec`], for the `genesis` that the caller has read from `genesis_path`.
pub fn build_spec(genesis: Genesis, genesis_path: &Path) -> Result<ChainSpec, FileError> {
    let (first, path) =
        (ChainSpec::new(genesis).with_path(genesis_path)?, get_epochs_path(genesis_path));
    TrustFile::read(&path)?.unwrap_or_default().build_spec(first).with_path(&path)
}

/// Returns the text of a trust file with the epochs, hashes and restarts of `spec`.
pub fn format_epochs(spec: &ChainSpec) -> String {
    serde_json::to_string_pretty(&TrustFile::from_spec(spec, None)).expect("the keys are numbers")
}

/// Like [`read_spec`], for the `text` of a trust file.
pub fn parse_epochs(genesis: Genesis, text: &str) -> Result<ChainSpec, FileErrorKind> {
    TrustFile::parse_text(text)?.build_spec(ChainSpec::new(genesis)?)
}

/// Adds the epochs and hashes that are saved beside `genesis_path` to `spec`. Returns the number of
/// those epochs. Fails if the file has other restarts.
pub fn load_epochs(genesis_path: &Path, spec: &ChainSpec) -> Result<usize, FileError> {
    let path = get_epochs_path(genesis_path);
    let Some(file) = TrustFile::read(&path)? else { return Ok(0) };
    file.add_epochs(spec).map(|()| file.proofs.len()).with_path(&path)
}

/// Saves the epochs, hashes and restarts of `spec` beside `genesis_path`, unless the file has all of
/// them or a later restart.
pub fn save_epochs(genesis_path: &Path, spec: &ChainSpec) -> Result<(), FileError> {
    update_file(genesis_path, spec, None)
}

/// Returns the last time at which the latest epoch beside `genesis_path` was known to be current.
pub fn read_trust_confirmation(genesis_path: &Path) -> Result<Option<u64>, FileError> {
    Ok(TrustFile::read(&get_epochs_path(genesis_path))?.and_then(|file| file.confirmed_at_ms))
}

/// Like [`save_epochs`], and records that the latest epoch of `spec` was current at `unix_ms`.
pub fn write_trust_confirmation(
    genesis_path: &Path,
    spec: &ChainSpec,
    unix_ms: u64,
) -> Result<(), FileError> {
    update_file(genesis_path, spec, Some(unix_ms))
}

fn update_file(
    genesis_path: &Path,
    spec: &ChainSpec,
    confirmed_at_ms: Option<u64>,
) -> Result<(), FileError> {
    let path = get_epochs_path(genesis_path);
    // A running client must not overwrite a restart that an operator accepts meanwhile.
    let _lock = lock_parent(&path)?;
    let saved = TrustFile::read(&path)?.unwrap_or_default();
    let saved_restarts = saved.decode_restarts().with_path(&path)?;
    if saved_restarts.is_later_than(spec.restarts()) {
        return Ok(());
    }
    let has_new_restart = spec.restarts().is_later_than(&saved_restarts);
    if !has_new_restart {
        saved.add_epochs(spec).with_path(&path)?;
    }
    let file = TrustFile::from_spec(spec, confirmed_at_ms.or(saved.confirmed_at_ms));
    let summarize =
        |file: &TrustFile| (file.proofs.len(), file.block_hashes.len(), file.confirmed_at_ms);
    if has_new_restart || summarize(&file) != summarize(&saved) {
        file.write(genesis_path)
    } else {
        Ok(())
    }
}
