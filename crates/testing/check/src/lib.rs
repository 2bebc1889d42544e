//! Checks what clients sent and received against the promises in `docs/promises.md`.
//!
//! The crate shares no code with the node. It reads histories and the JSON API, and replays the
//! chunks in its own ledger model. It verifies no hashes or signatures; `basalt audit` does.

mod certificates;
mod chain;
mod committee;
mod epochs;
mod history;
mod listing;
mod network;
mod options;
mod ordering;
mod payment_id;
mod record;
mod replay;
mod report;
mod run;
mod settlement;
mod transfer;
mod values;

use std::path::{Path, PathBuf};

pub use options::{CheckOptions, Partition};
pub use report::{Promise, Report};
pub use run::run_check;

/// A failure that prevents a verdict.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum CheckError {
    #[error("cannot read {path}: {cause}")]
    File { path: PathBuf, cause: String },
    #[error("the histories have no reply with a height")]
    EmptyHistory,
    #[error("shard {shard} must be below shard_count {shard_count}")]
    UnknownShard { shard: usize, shard_count: usize },
    #[error("no reachable node can serve {path}")]
    NoReachableNode { path: String },
    #[error("unexpected response from {url}: {cause}")]
    Response { url: String, cause: String },
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error(transparent)]
    ThreadPool(#[from] rayon::ThreadPoolBuildError),
}

impl CheckError {
    fn from_file(path: &Path, cause: impl ToString) -> Self {
        Self::File { path: path.to_owned(), cause: cause.to_string() }
    }
}
