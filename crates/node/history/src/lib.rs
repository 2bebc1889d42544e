//! The history that a node stores: what it keeps, what it lacks, and where a record is.
//!
//! [`RetentionPolicy`] alone decides what stays. Pruning deletes the rest, and the backfill fetches
//! what is missing of it. [`ShardIndex`] locates transactions and the activity of accounts, and
//! [`Coverage`] tells for which heights it and the store can answer. [`RecordTables`] serve single records.
//!
//! Every function blocks, and uses only a [`basalt_store::FileSystem`]. The node and the simulator
//! supply the threads, timers and messages.

mod backfill;
mod coverage;
mod departure;
mod index;
mod paths;
mod pruning;
mod record_tables;
mod retention;

pub use backfill::records::{
    HistoryKind, HistoryRecords, HistoryRequest, MAX_ANSWER_BYTES, MAX_HISTORY_RECORDS,
    build_endorsed_keys, collect_items, is_full_answer, read_history,
};
pub use backfill::scan::{HistoryStatus, Scan, Scope};
pub use backfill::step::{Step, StepResult, derive_transfers};
pub use coverage::{AccountRange, Coverage, list_shard_gaps};
pub use departure::{Confirmations, HistoryCopy, Inquiry};
#[cfg(feature = "fuzzing")]
pub use index::fuzzing;
pub use index::{
    Activity, Destination, Execution, INDEX_WINDOW_HEIGHTS, Lookup, Revision, ShardIndex,
    compute_transaction_hashes, truncate_indexes,
};
pub use paths::{BlockDigest, PathNode, list_path_nodes};
pub use pruning::{MIN_ENDORSED_RETENTION_BLOCKS, list_followed_shards};
#[cfg(feature = "fuzzing")]
pub use record_tables::fuzzing::{build_table_seeds, check_record_table};
pub use record_tables::{RecordLookup, RecordTables};
pub use retention::{RetentionPolicy, keeps_copy};
