//! The transactions of one shard that wait for a chunk.
//!
//! Admission has four steps, so that a refusal costs no signature verification and verification
//! holds no lock: [`check_transactions`], [`Mempool::screen_batch`], the verification methods of
//! [`CheckedBatch`], and [`Mempool::insert`]. Before them, [`Mempool::screen_retry`] refuses early retries.
//! While the pool has spare capacity, [`Mempool::insert_unscreened`] replaces the second and the last.
//! The pool refuses work that it cannot serve within a few heights. A refusal precedes the debit,
//! so the client may submit the same bytes again.
//!
//! Forwarded transactions wait unverified, and take those steps as a [`CopyBatch`] before a chunk.
//!
//! Half of each chunk goes to the senders that need the fewest witness bytes, and half to the
//! transactions that arrived first. A transfer that will probably be declined ranks last,
//! except for a few of light senders. Every size comes from [`basalt_runtime::TransactionCost`].

mod admission;
mod backlog;
mod batch;
mod copies;
mod declines;
mod drain;
mod entry;
mod forecast;
mod limits;
mod policy;
mod pool;
mod refusals;
mod selection;

pub use admission::{AdmissionError, CheckedTransaction, check_transactions};
pub use basalt_runtime::{NonceError, TransactionError};
pub use batch::CheckedBatch;
pub use copies::{CopyBatch, MAX_ORIGIN_BYTES, MAX_ORIGIN_COPIES, MAX_SENDER_COPY_BYTES};
pub use entry::Origin;
pub use limits::{ChunkCapacity, MAX_POOL_TRANSACTIONS, MAX_SENDER_TRANSACTIONS};
pub use pool::Mempool;
pub use selection::{Candidates, Query};
