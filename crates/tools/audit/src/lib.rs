//! `basalt audit`, `trial-balance` and `snapshot`: verification, backup and restore through the API.
//!
//! Only the genesis is trusted. Every record from a node or a backup is authenticated before use:
//! a block by its commit, a chunk by its header's hash, and a snapshot part by its Merkle proof.

mod auditor;
mod backup;
mod commands;
mod continuity;
mod credits;
mod download;
mod error;
mod export;
mod history;
mod import;
mod manifest;
mod memory;
mod monitor;
mod node_pool;
mod pending;
mod repair;
mod replay;
mod report;
mod restart;
mod restore;
mod supply;
mod tasks;
mod trial_balance;

pub use auditor::{audit_network, audit_node, verify_backup};
pub use backup::Backup;
pub use commands::{
    AuditArguments, SnapshotCommand, TrialBalanceArguments, run_audit, run_snapshot,
    run_trial_balance,
};
pub use error::{AuditError, DamagedRecords, Record, Result};
pub use export::{ExportOptions, Exporter};
pub use import::import_history;
pub use manifest::{BACKUP_VERSION, Manifest};
pub use memory::MemoryBudget;
pub use node_pool::NodePool;
pub use repair::BackupRepairer;
pub use report::{AuditReport, CreditTotals, CurrencySupply};
pub use restart::RestartBackups;
pub use restore::{check_restored_shards, restore_backup};
pub use trial_balance::{TrialBalance, export_trial_balance, find_closing_height};
