//! The record of restores and vote resets.

use basalt_store::{BranchRecord, MemoryFileSystem};
use basalt_types::Height;

use crate::support::*;

#[test]
fn corrupt_or_unreadable_record_counts_as_a_restore() {
    let file_system = MemoryFileSystem::new();
    let is_restored =
        |files: &MemoryFileSystem| open_store(files).read_branch_record().unwrap().is_restored();
    assert!(!is_restored(&file_system));
    let record = BranchRecord { restored_heights: [Height(1)].into(), ..BranchRecord::default() };
    open_store(&file_system).write_branch_record(&record).unwrap();
    check_each_corruption(&file_system, "branch", |files, name| {
        assert!(is_restored(files), "{name}")
    });
    file_system.fail_reads("branch", 0..64).unwrap();
    assert!(is_restored(&file_system));
}
