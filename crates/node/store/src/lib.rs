//! The durable state of a node: the vote log, record logs and state snapshots.
//!
//! Every method blocks and is thread-safe, and no read waits for an fsync. Corrupt and unreadable
//! records are reported as absent. Neither is deleted for that reason, and both are read again
//! later. A failed write poisons the store: the state of the page cache is then unknown, so
//! every later write fails until the store is opened again.
//!
//! The fault model: a power loss keeps any subset of the unsynced sectors and directory changes,
//! each 512-byte sector and each rename being atomic, and any stored byte may later be corrupted.
//! A failed sync may leave unwritten sectors readable, so opening rewrites what it recovers.

mod coverage;
mod error;
mod file_system;
mod format;
mod memory_file_system;
mod page_files;
mod paged_map;
mod part_pages;
mod record_file;
mod record_log;
mod run_map;
mod scratch_file;
mod segment;
mod segment_groups;
mod shard_store;
mod snapshots;
mod store;
mod value_file;
mod volume;
mod vote_log;
mod watchdog;

pub use error::{Result, StoreError};
pub use file_system::{DiskFileSystem, File, FileSystem, FileSystemLock, SECTOR_BYTES};
pub use format::FORMAT_VERSION;
pub use memory_file_system::MemoryFileSystem;
pub use record_file::{MAX_RECORD_BYTES, ValueRange};
pub use record_log::RecordLog;
pub use run_map::{LogKey, subtract_ranges};
pub use shard_store::ShardStore;
pub use snapshots::{MAX_PART_BYTES, SnapshotStore};
pub use store::{Store, StoreOptions};
pub use value_file::ValueFile;
pub use vote_log::VoteLog;
pub use watchdog::get_longest_operation_time;
