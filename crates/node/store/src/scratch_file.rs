//! An unnamed file for the pages that a [`crate::paged_map::PagedMap`] evicts from memory.
//!
//! It extends the process's memory: it is never synced, and each start derives its contents again.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::File;

/// The position and the checksum of one page.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slot {
    offset: u64,
    size: u32,
    checksum: u32,
}

#[derive(Default)]
struct Allocator {
    file_size: u64,
    /// The offsets of released slots, by their capacity, which is a power of two.
    free_offsets: BTreeMap<u32, Vec<u64>>,
}

pub(crate) struct ScratchFile {
    file: Arc<dyn File>,
    /// The directory of the file, for messages.
    directory: String,
    allocator: Mutex<Allocator>,
}

impl ScratchFile {
    pub fn new(file: Arc<dyn File>, directory: String) -> Arc<Self> {
        Arc::new(Self { file, directory, allocator: Mutex::default() })
    }

    /// Stores `bytes`. Returns `None` if the write fails, so the caller must keep them in memory.
    pub fn write_page(&self, bytes: &[u8]) -> Option<Slot> {
        let size = u32::try_from(bytes.len()).ok()?;
        let (capacity, mut allocator) = (size.checked_next_power_of_two()?, self.allocator.lock());
        let free_offset = allocator.free_offsets.get_mut(&capacity).and_then(Vec::pop);
        let offset = free_offset.unwrap_or(allocator.file_size);
        allocator.file_size = allocator.file_size.max(offset + u64::from(capacity));
        drop(allocator);
        let slot = Slot { offset, size, checksum: crc32fast::hash(bytes) };
        if let Err(error) = self.file.write_bytes(offset, bytes) {
            tracing::warn!(directory = self.directory, %error, "cannot write the scratch file");
            self.release_slot(slot);
            return None;
        }
        Some(slot)
    }

    /// Returns the page in `slot`.
    ///
    /// # Panics
    /// If the page is unreadable or corrupt. The store would otherwise report its records as absent
    /// and could prune them, whereas a restart loses nothing.
    pub fn read_page(&self, slot: Slot) -> Vec<u8> {
        let (mut bytes, directory) = (vec![0; slot.size as usize], &self.directory);
        let cause = match self.file.read_bytes(slot.offset, &mut bytes) {
            Ok(()) if crc32fast::hash(&bytes) == slot.checksum => return bytes,
            Ok(()) => "checksum mismatch".into(),
            Err(error) => error.to_string(),
        };
        panic!("cannot read the scratch file in {directory}, which a restart rebuilds: {cause}");
    }

    pub fn release_slot(&self, slot: Slot) {
        let free_offsets = &mut self.allocator.lock().free_offsets;
        free_offsets.entry(slot.size.next_power_of_two()).or_default().push(slot.offset);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuses_released_slots() {
        let scratch = ScratchFile::new(Arc::new(tempfile::tempfile().unwrap()), "data".into());
        for size in [100, 128, 65] {
            scratch.release_slot(scratch.write_page(&vec![1; size]).unwrap());
        }
        assert_eq!(scratch.file.get_size().unwrap(), 128);
    }

    #[test]
    #[should_panic = "scratch file in data, which a restart rebuilds: checksum mismatch"]
    fn never_returns_a_corrupt_page() {
        let scratch = ScratchFile::new(Arc::new(tempfile::tempfile().unwrap()), "data".into());
        let slot = scratch.write_page(&[1; 100]).unwrap();
        scratch.file.write_bytes(50, &[2]).unwrap();
        scratch.read_page(slot);
    }
}
