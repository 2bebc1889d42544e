//! The error of every file operation in this crate.

use std::path::{Path, PathBuf};

use basalt_types::{GenesisError, Hash, Height, RestartError, SECRET_KEY_PREFIX};

use crate::{ApprovalError, CsvError};

/// A file that cannot be read, written or parsed.
#[derive(Debug, thiserror::Error)]
#[error("{}: {kind}", path.display())]
#[allow(missing_docs)]
pub struct FileError {
    pub path: PathBuf,
    pub kind: FileErrorKind,
}

/// The cause of a [`FileError`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum FileErrorKind {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    Csv(#[from] CsvError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(
        "the key file has mode {mode:04o}, which gives other users access; run chmod 600 on it"
    )]
    KeyPermissions { mode: u32 },
    #[error("expected a secret key file as `basalt key generate` writes it")]
    KeyFormat,
    #[error(
        "the file appears to hold a public key, expected a secret key from `basalt key generate`; \
         only if release 0.2.0 or earlier generated this file, insert {SECRET_KEY_PREFIX} before \
         its digits"
    )]
    KeyAmbiguous,
    #[error("the file holds a public key, expected a secret key from `basalt key generate`")]
    KeyPublic,
    #[error("the file has the name of a node's key, expected an account's key file")]
    NodeKey,
    #[error("the file exists, and a key file is never overwritten")]
    KeyExists,
    #[error("the file is a payout journal or a database, which is never overwritten")]
    JournalExists,
    #[error(
        "the file exists and is no earlier output of this command, so it is not overwritten; name \
         another file, or delete this one"
    )]
    ForeignFile,
    #[error("the path is a symbolic link, a device or a directory, expected a regular file")]
    NotRegularFile,
    #[error("the argument is a key, expected the path of a secret key file")]
    KeyAsPath,
    #[error("version is {version}, expected {expected}")]
    Version { version: u16, expected: u16 },
    #[error("the proof at index {index} is invalid for this chain: {cause}")]
    EpochProof { index: usize, cause: String },
    #[error("block_hashes differs from the verified block at height {height}")]
    BlockHash { height: u64 },
    #[error("the genesis has chain id {chain_id}, expected {expected}")]
    ChainId { chain_id: Hash, expected: Hash },
    #[error("the restart has chain id {chain_id}, expected {expected}")]
    RestartChain { chain_id: Hash, expected: Hash },
    #[error("a restart is malformed: {0}")]
    RestartEncoding(String),
    #[error(transparent)]
    Restart(Box<RestartError>),
    #[error(transparent)]
    Approvals(#[from] ApprovalError),
    #[error(
        "the approvers hold only stake {stake} of {total_stake} in the known epoch {epoch}, so retired \
         keys may have forged the restart; if the network's operator confirms it, pass \
         --discard-later-validators"
    )]
    RetiredApprovers { stake: u64, total_stake: u64, epoch: u32 },
    #[error(
        "the restart replaces one that has ended a fork, whose losing blocks would verify again; \
         propose a new restart with --after-fork"
    )]
    ReplacedForkEnd,
    #[error(
        "the restart keeps block {height} of an older branch, so it replaces all blocks above \
         {shared_height} of the known incarnation, and revives undone ones; propose a restart from the \
         newest backup, or pass --undo-above {shared_height}"
    )]
    OlderBranch { height: Height, shared_height: Height },
    #[error(
        "the restart's block {height} may be of another branch than the one that the restart at height \
         {kept_height} has kept; use a backup of the kept branch, or pass --undo-above with a height below the fork"
    )]
    OtherBranch { height: Height, kept_height: Height },
    #[error(
        "the file's restarts do not lead to incarnation {expected}; use the latest restart with \
         `basalt recovery join` for a home, or `basalt recovery accept` for a client or a bundle"
    )]
    OtherIncarnation { expected: Hash },
}

impl From<RestartError> for FileErrorKind {
    fn from(error: RestartError) -> Self {
        Self::Restart(error.into())
    }
}

/// Adds a path to the error of a result.
pub trait WithPath<T> {
    /// Converts the error into a [`FileError`] that names `path`.
    fn with_path(self, path: &Path) -> Result<T, FileError>;
}

impl<T, E: Into<FileErrorKind>> WithPath<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T, FileError> {
        self.map_err(|error| FileError { path: path.to_owned(), kind: error.into() })
    }
}
