//! Access to the file system of one store: errors name the file, and a failed write poisons all
//! later writes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use basalt_types::Hash;

use crate::file_system::get_parent;
use crate::format::{Checksummer, FILE_HEADER_BYTES, decode_file_header};
use crate::scratch_file::ScratchFile;
use crate::{
    FORMAT_VERSION, File, FileSystem, FileSystemLock, MAX_RECORD_BYTES, Result, StoreError,
};

/// Marks a file that the store no longer reads, and that only an operator deletes.
pub(crate) const QUARANTINE_EXTENSION: &str = ".corrupt";
/// Number of files per directory and extension whose versions are checked before the first write.
const MAX_CHECKED_FILES: usize = 16;
/// Size of the buffer with which a file is rewritten.
const REWRITE_BUFFER_BYTES: usize = 1 << 20;

/// [`Volume::remove_file`] or [`Volume::quarantine_file`].
pub(crate) type DiscardFile = fn(&Volume, &str) -> Result<()>;

/// A locked file system that holds the data of one chain.
pub(crate) struct Volume {
    file_system: Arc<dyn FileSystem>,
    chain_checksummer: Checksummer,
    first_write_error: OnceLock<StoreError>,
    is_opening: AtomicBool,
    corrupt_record_count: AtomicU64,
    read_error_count: AtomicU64,
    pub scratch_file: Option<Arc<ScratchFile>>,
    _lock: Option<FileSystemLock>,
}

fn build_io_error(operation: &'static str, path: String, error: &io::Error) -> StoreError {
    StoreError::Io { operation, path, kind: error.kind(), message: error.to_string() }
}

/// Maps an error of `kind` to `None`.
fn allow_error<T>(result: io::Result<T>, kind: ErrorKind) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}

impl Volume {
    pub fn lock(file_system: Arc<dyn FileSystem>, chain_id: &Hash) -> Result<Arc<Self>> {
        let path = file_system.describe_path("");
        let lock = (!file_system.is_read_only()).then(|| file_system.lock());
        let lock = lock.transpose().map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => StoreError::Locked { path },
            _ => build_io_error("lock", path, &error),
        })?;
        let path = file_system.describe_path("");
        let scratch_file = (file_system.create_scratch_file())
            .map_err(|error| build_io_error("create a scratch file in", path.clone(), &error))?;
        Ok(Arc::new(Self {
            file_system,
            chain_checksummer: Checksummer::default().with_context(&chain_id.0),
            first_write_error: OnceLock::new(),
            is_opening: AtomicBool::new(true),
            corrupt_record_count: AtomicU64::new(0),
            read_error_count: AtomicU64::new(0),
            scratch_file: scratch_file.map(|file| ScratchFile::new(file, path)),
            _lock: lock,
        }))
    }

    pub fn is_read_only(&self) -> bool {
        self.file_system.is_read_only()
    }

    /// Ends the phase in which a read-only volume skips repairs instead of refusing them.
    pub fn finish_opening(&self) {
        self.is_opening.store(false, Ordering::Relaxed);
    }

    /// Returns a checksummer that covers the chain id and `path`.
    pub fn get_checksummer(&self, path: &str) -> Checksummer {
        self.chain_checksummer.with_context(path.as_bytes())
    }

    pub fn describe_path(&self, path: &str) -> String {
        self.file_system.describe_path(path)
    }

    /// Logs that `path` has corrupt data, and the `consequence`.
    pub fn report_corruption(&self, path: &str, consequence: &str) {
        tracing::warn!(path = self.describe_path(path), consequence, "torn or corrupt data");
    }

    /// Counts a record that was stored completely and has become unreadable.
    pub fn count_corrupt_record(&self) {
        self.corrupt_record_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_corrupt_record_count(&self) -> u64 {
        self.corrupt_record_count.load(Ordering::Relaxed)
    }

    /// Returns the number of errors so far for which [`StoreError::is_read_error`] holds.
    pub fn get_read_error_count(&self) -> u64 {
        self.read_error_count.load(Ordering::Relaxed)
    }

    /// Returns whether `bytes` start with an intact file header. Refuses newer format versions.
    pub fn check_header(&self, path: &str, magic: &[u8; 8], bytes: &[u8]) -> Result<bool> {
        match decode_file_header(magic, bytes) {
            Some(version) if version > FORMAT_VERSION => Err(StoreError::UnsupportedVersion {
                path: self.describe_path(path),
                version,
                supported_version: FORMAT_VERSION,
            }),
            version => Ok(version.is_some()),
        }
    }

    /// Refuses a newer format version in the files at or below `path`, of known or unknown type.
    /// Of the numbered files it reads the last ones, which a newer release would have created.
    /// I/O errors are left to the code that needs the file.
    pub fn check_versions(&self, path: &str) -> Result<()> {
        let names = self.file_system.list_directory(path).unwrap_or_default();
        let mut file_counts = BTreeMap::<&str, usize>::new();
        for name in names.iter().rev() {
            if let Some((_, extension)) = name.rsplit_once('.') {
                let file_count = file_counts.entry(extension).or_default();
                *file_count += 1;
                if *file_count > MAX_CHECKED_FILES {
                    continue;
                }
            }
            let path = if path.is_empty() { name.clone() } else { format!("{path}/{name}") };
            let mut header = [0; FILE_HEADER_BYTES];
            let file = self.file_system.open_file(&path);
            if file.and_then(|file| file.read_bytes(0, &mut header)).is_ok() {
                let magic = header.first_chunk().expect("a header starts with the magic");
                self.check_header(&path, magic, &header)?;
            } else {
                self.check_versions(&path)?;
            }
        }
        Ok(())
    }

    pub fn check_record_size(&self, path: &str, byte_count: usize) -> Result<()> {
        if byte_count <= MAX_RECORD_BYTES {
            return Ok(());
        }
        let path = self.describe_path(path);
        Err(StoreError::RecordTooLarge { path, byte_count, max_bytes: MAX_RECORD_BYTES })
    }

    /// Fails unless `required_bytes` are free for `path`. That does not poison later writes.
    pub fn check_space(&self, path: &str, required_bytes: u64) -> Result<()> {
        match self.file_system.get_available_bytes() {
            Some(available_bytes) if available_bytes < required_bytes => {
                let path = self.describe_path(path);
                Err(StoreError::InsufficientSpace { path, available_bytes })
            }
            _ => Ok(()),
        }
    }

    fn map_error<T>(
        &self,
        operation: &'static str,
        path: &str,
        result: io::Result<T>,
    ) -> Result<T> {
        result.map_err(|error| {
            let error = build_io_error(operation, self.describe_path(path), &error);
            self.read_error_count.fetch_add(error.is_read_error().into(), Ordering::Relaxed);
            error
        })
    }

    /// Fails if any earlier write has failed.
    pub fn check_writable(&self) -> Result<()> {
        match self.first_write_error.get() {
            Some(cause) => Err(StoreError::Poisoned { cause: Box::new(cause.clone()) }),
            None => Ok(()),
        }
    }

    fn run_write<T>(
        &self,
        operation: &'static str,
        path: &str,
        write: impl FnOnce() -> io::Result<T>,
    ) -> Result<T> {
        self.check_writable()?;
        if self.is_read_only() {
            return Err(StoreError::ReadOnly { path: self.describe_path(path) });
        }
        self.map_error(operation, path, write()).inspect_err(|error| {
            self.first_write_error.get_or_init(|| error.clone());
        })
    }

    /// Like [`Self::run_write`], for the operations that opening uses to repair and sync files.
    fn run_repair(
        &self,
        operation: &'static str,
        path: &str,
        write: impl FnOnce() -> io::Result<()>,
    ) -> Result<()> {
        let is_skipped = self.is_read_only() && self.is_opening.load(Ordering::Relaxed);
        if is_skipped { Ok(()) } else { self.run_write(operation, path, write) }
    }

    /// Opens the file at `path`, if it exists.
    pub fn open_file(self: &Arc<Self>, path: &str) -> Result<Option<VolumeFile>> {
        let result = allow_error(self.file_system.open_file(path), ErrorKind::NotFound);
        let file = self.map_error("open", path, result)?;
        Ok(file.map(|file| VolumeFile { volume: self.clone(), path: path.into(), file }))
    }

    pub fn create_file(self: &Arc<Self>, path: &str) -> Result<VolumeFile> {
        let file = self.run_write("create", path, || self.file_system.create_file(path))?;
        Ok(VolumeFile { volume: self.clone(), path: path.into(), file })
    }

    /// Atomically and durably sets the contents of `path` to `bytes`.
    pub fn replace_file(self: &Arc<Self>, path: &str, bytes: &[u8]) -> Result<VolumeFile> {
        let mut file = self.create_file(&format!("{path}.temporary"))?;
        file.write_bytes(0, bytes)?;
        file.rename_synced(path)?;
        Ok(file)
    }

    /// Removes the file at `path`, if it exists.
    pub fn remove_file(&self, path: &str) -> Result<()> {
        let remove = || allow_error(self.file_system.remove_file(path), ErrorKind::NotFound);
        self.run_repair("remove", path, || remove().map(drop))
    }

    /// Gives the file at `path`, if it exists, the [`QUARANTINE_EXTENSION`]. Its intact parts may be
    /// the only copy. The caller must sync its directory.
    pub fn quarantine_file(&self, path: &str) -> Result<()> {
        self.run_repair("rename", path, || {
            let result = self.file_system.rename_file(path, &[path, QUARANTINE_EXTENSION].concat());
            allow_error(result, ErrorKind::NotFound).map(drop)
        })
    }

    /// Creates the directory if it is missing and returns the names in it. The caller must sync its
    /// parent.
    pub fn open_directory(&self, path: &str) -> Result<Vec<String>> {
        self.run_repair("create", path, || self.file_system.create_directory(path))?;
        // A read-only volume cannot create the directories that an older release did not have.
        let names = allow_error(self.file_system.list_directory(path), ErrorKind::NotFound);
        Ok(self.map_error("list", path, names)?.unwrap_or_default())
    }

    pub fn sync_directory(&self, path: &str) -> Result<()> {
        self.run_repair("sync", path, || self.file_system.sync_directory(path))
    }
}

/// An open file of a [`Volume`].
#[derive(Clone)]
pub(crate) struct VolumeFile {
    pub volume: Arc<Volume>,
    pub path: String,
    file: Arc<dyn File>,
}

impl VolumeFile {
    pub fn get_size(&self) -> Result<u64> {
        self.volume.map_error("read", &self.path, self.file.get_size())
    }

    /// Reads `byte_count` bytes at `offset`. Returns `None` if the file ends earlier.
    pub fn read_bytes(&self, offset: u64, byte_count: usize) -> Result<Option<Vec<u8>>> {
        /// A larger `byte_count`, which may come from a corrupt file, is checked before its allocation.
        const MAX_UNCHECKED_BYTES: usize = 1 << 20;
        if byte_count > MAX_UNCHECKED_BYTES
            && offset.saturating_add(byte_count as u64) > self.get_size()?
        {
            return Ok(None);
        }
        let mut bytes = vec![0; byte_count];
        let result = self.file.read_bytes(offset, &mut bytes).map(|()| bytes);
        self.volume.map_error("read", &self.path, allow_error(result, ErrorKind::UnexpectedEof))
    }

    pub fn read_contents(&self) -> Result<Vec<u8>> {
        Ok(self.read_bytes(0, self.get_size()? as usize)?.unwrap_or_default())
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.volume.run_repair("write", &self.path, || self.file.write_bytes(offset, bytes))
    }

    /// Durably copies the bytes from `offset` to a file with the [`QUARANTINE_EXTENSION`].
    pub fn quarantine_tail(&self, offset: u64) -> Result<()> {
        let byte_count = self.get_size()?.saturating_sub(offset) as usize;
        let tail = self.read_bytes(offset, byte_count)?.unwrap_or_default();
        if self.volume.is_read_only() || tail.iter().all(|&byte| byte == 0) {
            return Ok(());
        }
        // The checksum separates different tails at one offset.
        let checksum = crc32fast::hash(&tail);
        let path = format!("{}.{offset}-{checksum:08x}{QUARANTINE_EXTENSION}", self.path);
        let copy = self.volume.create_file(&path)?;
        copy.write_bytes(0, &tail)?;
        copy.sync()?;
        self.volume.sync_directory(get_parent(&path))
    }

    pub fn truncate(&self, size: u64) -> Result<()> {
        self.volume.run_repair("truncate", &self.path, || self.file.truncate(size))
    }

    pub fn sync(&self) -> Result<()> {
        self.volume.run_repair("sync", &self.path, || self.file.sync())
    }

    /// Makes the readable contents of a file from an earlier process durable. A sync alone would
    /// not: after a failed sync, the kernel keeps the unwritten pages cached and marks them clean.
    pub fn rewrite_synced(&self) -> Result<()> {
        let size = if self.volume.is_read_only() { 0 } else { self.get_size()? };
        for offset in (0..size).step_by(REWRITE_BUFFER_BYTES) {
            let byte_count = REWRITE_BUFFER_BYTES.min((size - offset) as usize);
            self.write_bytes(offset, &self.read_bytes(offset, byte_count)?.unwrap_or_default())?;
        }
        self.sync()
    }

    /// Syncs the contents, renames the file and syncs its directory.
    pub fn rename_synced(&mut self, new_path: &str) -> Result<()> {
        self.sync()?;
        let rename = || self.volume.file_system.rename_file(&self.path, new_path);
        self.volume.run_write("rename", &self.path, rename)?;
        self.path = new_path.into();
        self.volume.sync_directory(get_parent(new_path))
    }
}
