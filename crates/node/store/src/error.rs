//! The errors of the store.

use std::io::ErrorKind;

use basalt_types::{Hash, Height};

/// The result of a store operation.
pub type Result<T> = std::result::Result<T, StoreError>;

/// A failure after which a node must stop. Missing or corrupt data is not an error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum StoreError {
    /// A page that a state in memory refers to cannot be read.
    #[error(transparent)]
    PaymentSet(#[from] basalt_runtime::PaymentSetError),
    #[error("cannot {operation} {path}: {message}")]
    Io { operation: &'static str, path: String, kind: ErrorKind, message: String },
    #[error("the store refuses writes after an earlier failure: {cause}")]
    Poisoned { cause: Box<StoreError> },
    #[error("{path} is in use by another process")]
    Locked { path: String },
    #[error("cannot modify {path}: the store is read-only")]
    ReadOnly { path: String },
    #[error("{path} belongs to chain {actual}, expected chain {expected}")]
    WrongChain { path: String, actual: Hash, expected: Hash },
    #[error("{path} has format version {version}, this release supports up to {supported_version}")]
    UnsupportedVersion { path: String, version: u32, supported_version: u32 },
    #[error(
        "data/ reaches height {stored_height}, but a restart has replaced the heights above {restart_height}; run `basalt recovery join`, or move data/ aside"
    )]
    ReplacedData { stored_height: Height, restart_height: Height },
    #[error(
        "data/ may end with the losing block of a fork at height {height}; run `basalt recovery join`, or move data/ aside"
    )]
    ReplacedBlock { height: Height },
    #[error(
        "data/ follows a restart at height {restart_height} that the trust file lacks; install the current genesis.epochs.json"
    )]
    LaterIncarnation { restart_height: Height },
    #[error(
        "{path} is missing or corrupt, so the incarnation of this data is unknown; move the data aside"
    )]
    CorruptRestarts { path: String },
    #[error("a record of {byte_count} bytes for {path} exceeds the limit of {max_bytes} bytes")]
    RecordTooLarge { path: String, byte_count: usize, max_bytes: usize },
    #[error("{available_bytes} free bytes are too few for {path}")]
    InsufficientSpace { path: String, available_bytes: u64 },
    #[error("{path} has no snapshot download at height {height}")]
    UnknownDownload { path: String, height: Height },
    #[error("the snapshot download {path} lacks {missing_part_count} parts")]
    IncompleteDownload { path: String, missing_part_count: usize },
}

impl StoreError {
    /// Returns whether stored data could not be read. Such data may be intact, and readable later.
    pub fn is_read_error(&self) -> bool {
        matches!(self, Self::Io { operation: "read" | "open", kind, .. }
            if *kind != ErrorKind::PermissionDenied)
    }
}

/// Logs a read error and maps it to `None`.
pub(crate) fn allow_read_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_read_error() => {
            tracing::warn!(%error, "unreadable data");
            Ok(None)
        }
        result => result.map(Some),
    }
}
