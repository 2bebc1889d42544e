//! Tests of the store through its public interface, in memory and on real files.

mod disk;
mod format;
mod payment_pages;
mod record_log;
mod scratch_file;
mod snapshots;
mod support;
mod vote_log;
