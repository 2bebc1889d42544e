//! The transactions of one shard that wait for a chunk.
//!
//! Admission has three steps, so that signature verification holds no lock:
//! [`check_transactions`], [`CheckedBatch::verify_signatures`] and [`Mempool::insert`].
//! The pool refuses work that it cannot serve within a few heights. A refusal precedes the debit,
//! so the client may submit the same bytes again. `docs/ledger.md` lists the limits.

mod admission;
mod backlog;
mod limits;
mod pool;
mod selection;

pub use admission::{AdmissionError, CheckedBatch, check_transactions};
pub use basalt_runtime::{NonceError, TransactionError};
pub use limits::{MAX_POOL_TRANSACTIONS, MAX_SENDER_TRANSACTIONS};
pub use pool::{Mempool, Origin};
