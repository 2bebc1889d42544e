//! The results of earlier [scans](crate::scan), one file for each account and window of heights.
//!
//! A window is found by the hash of its newest chunk, which commits to all earlier ones. It therefore
//! never serves another chain or a replaced branch. A missing or damaged file is scanned again, and a
//! failed write is no error.

use std::{fs, io, io::Write, path::Path};

use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, ChunkPointer, Height};
use basalt_verify::AccountEvent;
use borsh::{BorshDeserialize, BorshSerialize};

/// Changes with the encoding of a window, so that older files are ignored.
const FORMAT_VERSION: u8 = 2;
/// A smaller window is not worth a file.
const MIN_STORED_HEIGHTS: u64 = 64;

#[derive(Clone, Copy, BorshSerialize)]
pub(crate) struct WindowKey {
    pub account: AccountId,
    pub includes_credits: bool,
    /// The newest chunk.
    pub top: ChunkPointer,
    /// The lowest height.
    pub low: Height,
}

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CachedWindow {
    /// The chunk that precedes the window.
    pub previous: ChunkPointer,
    /// In ascending order.
    pub events: Vec<AccountEvent>,
}

impl WindowKey {
    fn compute_hash(&self) -> blake3::Hash {
        blake3::hash(&encode(&(FORMAT_VERSION, self)))
    }

    fn compute_checksum(&self, content: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(self.compute_hash().as_bytes(), content)
    }

    pub fn load_window(&self, directory: &Path) -> Option<CachedWindow> {
        let bytes = fs::read(directory.join(self.compute_hash().to_string())).ok()?;
        let (checksum, content) = bytes.split_first_chunk()?;
        (self.compute_checksum(content) == *checksum).then(|| decode(content).ok())?
    }

    pub fn store_window(&self, directory: &Path, window: &CachedWindow) {
        let write_file = || -> io::Result<()> {
            fs::create_dir_all(directory)?;
            let (content, mut file) = (encode(window), tempfile::NamedTempFile::new_in(directory)?);
            file.write_all(self.compute_checksum(&content).as_bytes())?;
            file.write_all(&content)?;
            file.persist(directory.join(self.compute_hash().to_string()))?;
            Ok(())
        };
        if self.top.height.next().count_blocks_since(self.low) >= MIN_STORED_HEIGHTS {
            let _ = write_file();
        }
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::Hash;

    use super::*;

    #[test]
    fn loads_only_an_intact_window_of_the_same_chunk() {
        let directory = tempfile::tempdir().unwrap();
        let top = ChunkPointer { height: Height(127), hash: Hash([1; 32]) };
        let key = WindowKey { account: AccountId(3), includes_credits: true, top, low: Height(64) };
        let previous = ChunkPointer { height: Height(63), hash: Hash([2; 32]) };
        let window = CachedWindow { previous, events: Vec::new() };
        key.store_window(directory.path(), &window);
        assert_eq!(key.load_window(directory.path()), Some(window));
        let other_branch = WindowKey { top: ChunkPointer { hash: Hash([3; 32]), ..top }, ..key };
        assert_eq!(other_branch.load_window(directory.path()), None);

        let path = directory.path().join(key.compute_hash().to_string());
        let mut bytes = fs::read(&path).unwrap();
        bytes[40] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_eq!(key.load_window(directory.path()), None);
    }
}
