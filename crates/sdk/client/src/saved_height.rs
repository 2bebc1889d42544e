//! The greatest height that earlier processes have verified, in `genesis.height` beside the genesis.
//!
//! The file has one line with the incarnation id and the height. It only adds a check, so a file that is
//! missing, damaged or of another incarnation counts as height 0, and a failed write is no error.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use basalt_types::{Hash, Height};

/// A writer holds the lock for microseconds, unless its process is paused.
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(1);

/// The file of a genesis.
pub struct SavedHeight {
    path: PathBuf,
    incarnation_id: Hash,
    /// The height in the file when it was read.
    pub height: Height,
}

impl SavedHeight {
    /// Reads the file beside `genesis_path`.
    pub fn read(genesis_path: &Path, incarnation_id: Hash) -> Self {
        let saved =
            Self { path: genesis_path.with_extension("height"), incarnation_id, height: Height(0) };
        Self { height: saved.read_height().unwrap_or_default(), ..saved }
    }

    /// Stores `height` unless another process has stored a greater one. Fails after `LOCK_TIMEOUT`
    /// if another process keeps the file locked.
    pub fn store_height(&self, height: Height) -> io::Result<()> {
        if height <= self.height {
            return Ok(());
        }
        let mut file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while let Err(error) = file.try_lock() {
            if !matches!(error, TryLockError::WouldBlock) || Instant::now() >= deadline {
                return Err(error.into());
            }
            thread::sleep(LOCK_RETRY_DELAY);
        }
        if Some(height) > self.read_height() {
            // Lines of one length replace each other without a truncation that a reader could see.
            let line = format!("{} {:020}\n", self.incarnation_id, height.0);
            file.write_all(line.as_bytes())?;
            file.set_len(line.len() as u64)?;
        }
        Ok(())
    }

    fn read_height(&self) -> Option<Height> {
        let text = fs::read_to_string(&self.path).ok()?;
        text.strip_prefix(&self.incarnation_id.to_string())?.trim().parse().ok().map(Height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skips_the_write_while_another_process_holds_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let saved = SavedHeight::read(&directory.path().join("genesis.json"), Hash([1; 32]));
        let holder = File::create(&saved.path).unwrap();
        holder.lock().unwrap();
        assert_eq!(saved.store_height(Height(5)).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        holder.unlock().unwrap();
        saved.store_height(Height(6)).unwrap();
        assert_eq!(saved.read_height(), Some(Height(6)));
    }

    #[test]
    fn keeps_the_greatest_height_of_one_incarnation() {
        let directory = tempfile::tempdir().unwrap();
        let read_file =
            |byte| SavedHeight::read(&directory.path().join("genesis.json"), Hash([byte; 32]));
        let (first, concurrent) = (read_file(1), read_file(1));
        first.store_height(Height(100)).unwrap();
        concurrent.store_height(Height(99)).unwrap();
        assert_eq!((read_file(1).height, read_file(2).height), (Height(100), Height(0)));
        read_file(2).store_height(Height(7)).unwrap();
        assert_eq!(read_file(2).height, Height(7));
    }
}
