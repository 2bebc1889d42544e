//! Lock files that identify the process using a directory.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Write},
    path::Path,
    thread,
    time::Duration,
};

use basalt_files::{FileError, WithPath};

use crate::ConfigError;

const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_ATTEMPT_COUNT: usize = 200;

/// An exclusive advisory lock on a file that contains the owner's process id. The operating system
/// releases it when the owner exits, so a crash leaves no stale lock.
#[derive(Debug)]
pub struct ProcessLock {
    _file: File,
}

impl ProcessLock {
    /// Locks `path`, or fails with the id of the process that holds it.
    pub fn acquire(path: &Path) -> Result<Self, ConfigError> {
        let mut file = File::options().create(true).append(true).open(path).with_path(path)?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            if is_acquired(file.try_lock()).with_path(path)? {
                file.set_len(0).with_path(path)?;
                file.write_all(format!("{}\n", std::process::id()).as_bytes()).with_path(path)?;
                return Ok(Self { _file: file });
            }
            if let Some(pid) = Self::find_owner(path)? {
                return Err(ConfigError::Locked { path: path.to_owned(), pid });
            }
            // A concurrent `find_owner` holds the shared lock briefly.
            thread::sleep(RETRY_INTERVAL);
        }
        Ok(Err(io::Error::from(ErrorKind::ResourceBusy)).with_path(path)?)
    }

    /// Returns the id of the process that holds the lock at `path`, if any.
    pub fn find_owner(path: &Path) -> Result<Option<u32>, FileError> {
        if !path.exists() {
            return Ok(None);
        }
        let file = File::open(path).with_path(path)?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            if is_acquired(file.try_lock_shared()).with_path(path)? {
                return Ok(None);
            }
            if let Ok(pid) = fs::read_to_string(path).with_path(path)?.trim().parse() {
                return Ok(Some(pid));
            }
            // The owner has not written its id yet.
            thread::sleep(RETRY_INTERVAL);
        }
        Err(io::Error::from(ErrorKind::ResourceBusy)).with_path(path)
    }
}

fn is_acquired(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_owner_only_while_locked() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.pid");
        assert_eq!(ProcessLock::find_owner(&path).unwrap(), None);
        let lock = ProcessLock::acquire(&path).unwrap();
        assert_eq!(ProcessLock::find_owner(&path).unwrap(), Some(std::process::id()));
        assert!(matches!(ProcessLock::acquire(&path), Err(ConfigError::Locked { .. })));
        drop(lock);
        assert_eq!(ProcessLock::find_owner(&path).unwrap(), None);
    }
}
