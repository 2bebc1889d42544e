//! Checks what clients sent and received against the promises in `docs/promises.md`.
//!
//! The crate shares no code with the node. It reads histories and the JSON API, and replays the
//! chunks in its own ledger model. It verifies no hashes or signatures; `basalt audit` does.
//!
//! It needs about 500 bytes of memory per recorded transfer, and downloads as much per replayed one.
//! For a large run, let each load machine check its histories against different `--shards`. Supply
//! and listings are then not checked.
//!
//! - P1: A reported outcome never changes, and is on the chain at its heights. Reported blocks and
//!   every reachable node's head are on one hash-linked chain.
//! - P2: Seeds and bias levels follow from the reveals, and each chunk's seats from its seed. Its
//!   signers hold a quorum above two-thirds, and all quorums seen at one level together meet the
//!   capture bound. A version-1 block shows only its sizes. Signatures are left to `basalt audit`.
//! - P3: Each credit batch equals the debits of an included chunk, and balances plus held amounts plus credits in
//!   flight are constant. A transfer is declined for funds exactly if the model lacks them; credits
//!   from the same block's other chunks apply after it. From version 5 on, its chunk has then applied
//!   every credit that counted before.
//! - P4: Each payment id, nonce and credit applies once, and each credit within 10 blocks of its
//!   debit. After a stall, older credits or its own apply at least every 10 blocks.
//! - P5: Each balance and status equals the model at its height, from version 5 on with the counted
//!   credits. That height is at least `min_height`; without one, at least that of every earlier
//!   reply to any client; through the SDK, to that client.
//! - P6: No transfer executes after its expiry, with other fields than submitted, or although it
//!   was `rejected`, `expired`, only `not_accepted` or never submitted. A read fails only retryably,
//!   except for an unopened account, and nothing is `not_retained` if the replay finds every chunk.
//! - Payment ids: An id executes only within its window, and is `expired` only after it. A repeat
//!   and a look-up have the outcome of the id's first transaction, and a conflict has other terms
//!   than that one. An id that was `pending` is unused through that height, and an `expired` one
//!   for ever.
//! - Authorities, in a replay from height 1: Each signer has as many signatures as its threshold, and
//!   no frozen account sends or is debited. A change has the sender's role and the model's outcome,
//!   sequence numbers are consecutive, and reads show the model's keys and status.
//! - Holds: A hold ends once, with its own terms: by its settler and within its amounts, with a payment only
//!   before its expiry, and by a release only after it. In a replay from height 1, reads show the model's holds.
//! - Listings: The concatenated pages or connections equal the model's entries, in order and with
//!   their balances.

mod authority;
mod certificates;
mod chain;
mod committee;
mod epochs;
mod history;
mod holds;
mod listing;
mod network;
mod options;
mod ordering;
mod overlay;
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
