//! The file operations that the store needs, and their implementation on a real disk.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::watchdog::watch_operation;

/// Size of the unit that a disk writes either completely or not at all.
pub const SECTOR_BYTES: usize = 512;

/// Exclusive access to a file system, released on drop.
pub type FileSystemLock = Box<dyn Send + Sync>;

/// A directory tree. Paths are relative, separated by `/`, and empty for the root.
pub trait FileSystem: Send + Sync {
    /// Durably creates the root if it is missing, and locks it. Fails with
    /// [`io::ErrorKind::WouldBlock`] while another lock exists.
    fn lock(&self) -> io::Result<FileSystemLock>;
    /// Opens an existing file.
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Creates an empty file, replacing any file at `path`.
    fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Removes a file. Open handles stay readable.
    fn remove_file(&self, path: &str) -> io::Result<()>;
    /// Atomically renames a file within its directory, replacing any file at `new_path`.
    fn rename_file(&self, path: &str, new_path: &str) -> io::Result<()>;
    /// Creates a directory in an existing one, unless it exists.
    fn create_directory(&self, path: &str) -> io::Result<()>;
    /// Returns the names in a directory, in ascending order.
    fn list_directory(&self, path: &str) -> io::Result<Vec<String>>;
    /// Makes all creations, renames and removals in a directory durable.
    fn sync_directory(&self, path: &str) -> io::Result<()>;
    /// Returns the name of `path` for error messages.
    fn describe_path(&self, path: &str) -> String;
    /// Returns whether the store must use only the operations that modify nothing.
    fn is_read_only(&self) -> bool {
        false
    }
    /// Creates an unnamed file that is deleted when it is closed. Without one, the store keeps all
    /// its keys in memory.
    fn create_scratch_file(&self) -> io::Result<Option<Arc<dyn File>>> {
        Ok(None)
    }
    /// Returns the free space, if it is limited and known.
    fn get_available_bytes(&self) -> Option<u64> {
        None
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Returns the size in bytes.
    fn get_size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`.
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Shortens the file to `size` bytes.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes the contents and the size durable, but not the directory entry.
    fn sync(&self) -> io::Result<()>;
}

/// Returns the directory that contains `path`.
pub(crate) fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// A directory of the operating system's file system.
#[derive(Clone, Debug)]
pub struct DiskFileSystem {
    root: PathBuf,
    is_read_only: bool,
}

impl DiskFileSystem {
    /// Uses the directory `root`, which [`crate::Store::open`] creates if it is missing.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into(), is_read_only: false }
    }

    /// Uses the existing directory `root` without modifying it.
    pub fn new_read_only(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into(), is_read_only: true }
    }
}

fn create_directories_synced(directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| !directory.is_dir()) else { return Ok(()) };
    create_directories_synced(parent)?;
    fs::create_dir_all(directory)?;
    fs::File::open(parent)?.sync_all()
}

impl FileSystem for DiskFileSystem {
    fn lock(&self) -> io::Result<FileSystemLock> {
        create_directories_synced(&std::path::absolute(&self.root)?)?;
        let directory = fs::File::open(&self.root)?;
        directory.try_lock()?;
        Ok(Box::new(DirectoryLock(directory)))
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let path = self.root.join(path);
        Ok(Arc::new(OpenOptions::new().read(true).write(!self.is_read_only).open(path)?))
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(true);
        Ok(Arc::new(options.open(self.root.join(path))?))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn rename_file(&self, path: &str, new_path: &str) -> io::Result<()> {
        fs::rename(self.root.join(path), self.root.join(new_path))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        fs::create_dir_all(self.root.join(path))
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.root.join(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        watch_operation(|| fs::File::open(self.root.join(path))?.sync_all())
    }

    fn describe_path(&self, path: &str) -> String {
        self.root.join(path).display().to_string()
    }

    fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    fn create_scratch_file(&self) -> io::Result<Option<Arc<dyn File>>> {
        if self.is_read_only {
            return Ok(None);
        }
        Ok(Some(Arc::new(tempfile::tempfile_in(&self.root)?)))
    }

    fn get_available_bytes(&self) -> Option<u64> {
        let usage = rustix::fs::statvfs(&self.root).ok().filter(|usage| usage.f_blocks > 0)?;
        Some(usage.f_bavail.saturating_mul(usage.f_frsize))
    }
}

struct DirectoryLock(fs::File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing alone would leave the lock with a child process between its fork and its exec.
        let _ = self.0.unlock();
    }
}

impl File for fs::File {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        watch_operation(|| self.read_exact_at(buffer, offset))
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        watch_operation(|| self.write_all_at(bytes, offset))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        watch_operation(|| self.sync_data())
    }
}
