//! A deterministic in-memory file system with fault injection, for tests and simulations.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::file_system::get_parent;
use crate::{File, FileSystem, FileSystemLock, SECTOR_BYTES};

/// A file system that tracks what is durable. Clones share their files.
///
/// As on Linux, a failed sync marks the modified sectors clean: they stay readable until the next
/// power loss, and no later sync writes them.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<String, Entry>,
    synced_entries: BTreeMap<String, Entry>,
    unsynced_changes: Vec<DirectoryChange>,
    lock: Weak<()>,
    power_loss_count: u64,
    sync_count: u64,
    capacity_bytes: Option<u64>,
    remaining_operation_count: Option<u64>,
}

#[derive(Clone)]
enum Entry {
    Directory,
    File(Arc<Mutex<Contents>>),
}

/// One atomic change of a directory.
enum DirectoryChange {
    Create { path: String, entry: Entry },
    Rename { path: String, new_path: String, entry: Entry },
    Remove { path: String },
}

impl DirectoryChange {
    fn get_directory(&self) -> &str {
        let (Self::Create { path, .. } | Self::Rename { path, .. } | Self::Remove { path }) = self;
        get_parent(path)
    }

    fn apply(&self, entries: &mut BTreeMap<String, Entry>) {
        if let Self::Rename { path, .. } | Self::Remove { path } = self {
            entries.remove(path);
        }
        if let Self::Create { path, entry } | Self::Rename { new_path: path, entry, .. } = self {
            entries.insert(path.clone(), entry.clone());
        }
    }
}

#[derive(Default)]
struct Contents {
    /// The page cache.
    bytes: Vec<u8>,
    synced_bytes: Vec<u8>,
    /// The byte ranges of the sectors that the next sync writes.
    dirty_ranges: Vec<Range<usize>>,
    /// A read that overlaps these bytes fails.
    unreadable_range: Range<usize>,
}

impl Contents {
    fn from_synced_bytes(bytes: Vec<u8>) -> Self {
        Self { synced_bytes: bytes.clone(), bytes, ..Self::default() }
    }

    fn mark_dirty(&mut self, Range { start, end }: Range<usize>) {
        self.dirty_ranges.push(start - start % SECTOR_BYTES..end.next_multiple_of(SECTOR_BYTES));
    }

    fn sync(&mut self) {
        let size = self.bytes.len();
        self.synced_bytes.resize(size, 0);
        for range in self.dirty_ranges.drain(..) {
            let range = range.start.min(size)..range.end.min(size);
            self.synced_bytes[range.clone()].copy_from_slice(&self.bytes[range]);
        }
    }

    /// Keeps a size between the synced and the current one, and a subset of the dirty sectors.
    fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        let (synced_size, current_size) = (self.synced_bytes.len(), self.bytes.len());
        if self.dirty_ranges.is_empty() && synced_size == current_size {
            return self.bytes.clone_from(&self.synced_bytes);
        }
        let torn_size =
            random.random_range(synced_size.min(current_size)..=synced_size.max(current_size));
        let size = [synced_size, torn_size, current_size][random.random_range(0..3)];
        let retention_probability = [0.0, 0.5, 1.0][random.random_range(0..3)];
        let mut bytes = std::mem::take(&mut self.synced_bytes);
        bytes.resize(size, 0);
        let sectors = bytes.chunks_mut(SECTOR_BYTES).zip(self.bytes.chunks(SECTOR_BYTES));
        for (offset, (old, new)) in (0..).step_by(SECTOR_BYTES).zip(sectors) {
            if random.random_bool(retention_probability)
                && self.dirty_ranges.iter().any(|range| range.contains(&offset))
            {
                let byte_count = old.len().min(new.len());
                old[..byte_count].copy_from_slice(&new[..byte_count]);
            }
        }
        *self = Self::from_synced_bytes(bytes);
    }
}

impl State {
    fn get_available_bytes(&self) -> Option<u64> {
        self.capacity_bytes.map(|capacity| capacity.saturating_sub(self.count_used_bytes()))
    }

    /// Counts one modifying operation against the limit of [`MemoryFileSystem::fail_after`].
    fn start_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("injected failure"))?;
        }
        Ok(())
    }

    fn get_entry(&self, path: &str) -> io::Result<Entry> {
        let root = path.is_empty().then_some(Entry::Directory);
        root.or_else(|| self.entries.get(path).cloned()).ok_or(ErrorKind::NotFound.into())
    }

    fn get_contents(&self, path: &str) -> io::Result<Arc<Mutex<Contents>>> {
        match self.get_entry(path)? {
            Entry::File(contents) => Ok(contents),
            Entry::Directory => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn change_directory(&mut self, change: DirectoryChange) -> io::Result<()> {
        self.start_operation()?;
        self.get_entry(change.get_directory())?;
        change.apply(&mut self.entries);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn iter_files(&self) -> impl Iterator<Item = (&String, &Mutex<Contents>)> {
        self.entries.iter().filter_map(|(path, entry)| match entry {
            Entry::File(contents) => Some((path, &**contents)),
            Entry::Directory => None,
        })
    }

    fn count_used_bytes(&self) -> u64 {
        self.iter_files().map(|(_, contents)| contents.lock().bytes.len() as u64).sum()
    }
}

impl MemoryFileSystem {
    /// Creates an empty file system.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent, unlocked and fully synced copy, as a backup of the disk would be.
    pub fn deep_copy(&self) -> Self {
        let mut entries = self.state.lock().entries.clone();
        for entry in entries.values_mut() {
            if let Entry::File(contents) = entry {
                let bytes = contents.lock().bytes.clone();
                *contents = Arc::new(Mutex::new(Contents::from_synced_bytes(bytes)));
            }
        }
        let state = State { synced_entries: entries.clone(), entries, ..State::default() };
        Self { state: Arc::new(Mutex::new(state)) }
    }

    /// Drops or tears unsynced data and directory changes, as chosen by `seed`. Also invalidates
    /// open files, releases the lock and cancels [`Self::fail_after`].
    pub fn lose_power(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.state.lock();
        for change in state.unsynced_changes.drain(..).filter(|_| random.random_bool(0.5)) {
            change.apply(&mut state.synced_entries);
        }
        state.entries.clear();
        // A directory sorts before its contents, which are lost with it.
        for (path, entry) in std::mem::take(&mut state.synced_entries) {
            if state.get_entry(get_parent(&path)).is_ok() {
                state.entries.insert(path, entry);
            }
        }
        state.synced_entries = state.entries.clone();
        state.iter_files().for_each(|(_, contents)| contents.lock().lose_power(&mut random));
        state.power_loss_count += 1;
        state.lock = Weak::new();
        state.remaining_operation_count = None;
    }

    /// Lets `operation_count` more modifying operations succeed, syncs included, and fails all
    /// later ones. `None` ends the failures.
    pub fn fail_after(&self, operation_count: Option<u64>) {
        self.state.lock().remaining_operation_count = operation_count;
    }

    /// Limits the total size of all files. A write beyond it stores the bytes that fit and fails.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Durably applies `corrupt` to the contents of the file at `path`.
    pub fn corrupt_file(&self, path: &str, corrupt: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let contents = self.state.lock().get_contents(path)?;
        let mut contents = contents.lock();
        corrupt(&mut contents.bytes);
        *contents = Contents::from_synced_bytes(std::mem::take(&mut contents.bytes));
        Ok(())
    }

    /// Fails the reads of the file at `path` that overlap `range`. An empty range ends the failures.
    /// Copies of the file system do not inherit them.
    pub fn fail_reads(&self, path: &str, range: Range<usize>) -> io::Result<()> {
        self.state.lock().get_contents(path)?.lock().unreadable_range = range;
        Ok(())
    }

    /// Flips one bit of one non-empty file, both chosen by `seed`, and returns the file's path.
    pub fn flip_random_bit(&self, seed: u64) -> Option<String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut files = self.list_files();
        files.retain(|(_, size)| *size > 0);
        let (path, size) = files.get(random.random_range(0..files.len().max(1)))?;
        let (offset, bit) = (random.random_range(0..*size) as usize, random.random_range(0..8));
        self.corrupt_file(path, |bytes| bytes[offset] ^= 1 << bit).ok()?;
        Some(path.clone())
    }

    /// Returns the path and size of every file, in ascending order of paths.
    pub fn list_files(&self) -> Vec<(String, u64)> {
        let state = self.state.lock();
        let files = state.iter_files();
        files.map(|(path, contents)| (path.clone(), contents.lock().bytes.len() as u64)).collect()
    }

    /// Returns the total size of all files.
    pub fn count_used_bytes(&self) -> u64 {
        self.state.lock().count_used_bytes()
    }

    /// Returns the number of file and directory syncs so far.
    pub fn get_sync_count(&self) -> u64 {
        self.state.lock().sync_count
    }
}

impl FileSystem for MemoryFileSystem {
    fn get_available_bytes(&self) -> Option<u64> {
        self.state.lock().get_available_bytes()
    }

    fn lock(&self) -> io::Result<FileSystemLock> {
        let mut state = self.state.lock();
        if state.lock.strong_count() > 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let lock = Arc::new(());
        state.lock = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let state = self.state.lock();
        Ok(Arc::new(MemoryFile {
            state: self.state.clone(),
            contents: state.get_contents(path)?,
            power_loss_count: state.power_loss_count,
        }))
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let entry = Entry::File(Arc::default());
        self.state.lock().change_directory(DirectoryChange::Create { path: path.into(), entry })?;
        self.open_file(path)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state.get_contents(path)?;
        state.change_directory(DirectoryChange::Remove { path: path.into() })
    }

    fn rename_file(&self, path: &str, new_path: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        let entry = Entry::File(state.get_contents(path)?);
        let (path, new_path) = (path.into(), new_path.into());
        state.change_directory(DirectoryChange::Rename { path, new_path, entry })
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        let change = DirectoryChange::Create { path: path.into(), entry: Entry::Directory };
        self.state.lock().change_directory(change)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let state = self.state.lock();
        state.get_entry(path)?;
        let children = state.entries.keys().filter(|child| get_parent(child) == path);
        Ok(children.map(|child| child[path.len()..].trim_start_matches('/').into()).collect())
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.start_operation()?;
        state.sync_count += 1;
        let changes = state.unsynced_changes.extract_if(.., |item| item.get_directory() == path);
        changes.for_each(|change| change.apply(&mut state.synced_entries));
        Ok(())
    }

    fn describe_path(&self, path: &str) -> String {
        format!("/{path}")
    }
}

struct MemoryFile {
    state: Arc<Mutex<State>>,
    contents: Arc<Mutex<Contents>>,
    power_loss_count: u64,
}

impl MemoryFile {
    fn start_operation(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        if state.power_loss_count != self.power_loss_count {
            return Err(io::Error::other("the file was opened before a power loss"));
        }
        state.start_operation()?;
        Ok(state)
    }
}

impl File for MemoryFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.contents.lock().bytes.len() as u64)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (contents, offset) = (self.contents.lock(), offset as usize);
        let Range { start, end } = contents.unreadable_range;
        if start.max(offset) < end.min(offset + buffer.len()) {
            return Err(io::Error::other("injected read error"));
        }
        let bytes = contents.bytes.get(offset..offset + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = self.start_operation()?;
        let free_bytes = state.get_available_bytes();
        let (contents, offset) = (&mut *self.contents.lock(), offset as usize);
        let size = contents.bytes.len();
        let max_size = free_bytes.map_or(usize::MAX, |free_bytes| size + free_bytes as usize);
        let (start, end) = (offset.min(max_size), (offset + bytes.len()).min(max_size));
        contents.mark_dirty(start.min(size)..end);
        contents.bytes.resize(size.max(end), 0);
        contents.bytes[start..end].copy_from_slice(&bytes[..end - start]);
        if end - start < bytes.len() {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let _state = self.start_operation()?;
        self.contents.lock().bytes.truncate(size as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let is_open = self.state.lock().power_loss_count == self.power_loss_count;
        let mut state = self.start_operation().inspect_err(|_| {
            if is_open {
                self.contents.lock().dirty_ranges.clear();
            }
        })?;
        state.sync_count += 1;
        self.contents.lock().sync();
        Ok(())
    }
}
