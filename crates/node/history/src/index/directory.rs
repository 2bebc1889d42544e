//! The files of one shard's index segments, or of its record tables.

use std::{io, ops::RangeInclusive, sync::Arc};

use basalt_store::{File, FileSystem};
use basalt_types::{Height, ShardId};

const EXTENSION: &str = ".index";

/// Each file is named after the first height of its segment.
pub(crate) struct Directory {
    file_system: Arc<dyn FileSystem>,
    path: String,
}

impl std::fmt::Debug for Directory {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.file_system.describe_path(&self.path).fmt(formatter)
    }
}

impl Directory {
    pub fn new(file_system: Arc<dyn FileSystem>, prefix: &str, shard: ShardId) -> Self {
        Self { file_system, path: format!("{prefix}-{shard}") }
    }

    fn build_path(&self, first_height: Height) -> String {
        format!("{}/{:020}{EXTENSION}", self.path, first_height.0)
    }

    /// Returns the first heights of the files that start in `heights`, in ascending order.
    pub fn list_files(&self, heights: &RangeInclusive<Height>) -> io::Result<Vec<Height>> {
        let names = match self.file_system.list_directory(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let parse_name = |name: &String| name.strip_suffix(EXTENSION)?.parse().ok().map(Height);
        Ok(names.iter().filter_map(parse_name).filter(|height| heights.contains(height)).collect())
    }

    pub fn open_file(&self, first_height: Height) -> io::Result<Arc<dyn File>> {
        self.file_system.open_file(&self.build_path(first_height))
    }

    /// Creates or replaces a file, without a sync. A concurrent reader gets either one whole.
    pub fn write_file(&self, first_height: Height, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        self.file_system.create_directory(&self.path)?;
        // The next write for `first_height` replaces a file that a crash has left.
        let path = self.build_path(first_height);
        let temporary_path = format!("{path}.tmp");
        let file = self.file_system.create_file(&temporary_path)?;
        let result = file.write_bytes(0, bytes);
        let result = result.and_then(|()| self.file_system.rename_file(&temporary_path, &path));
        result.map(|()| file).inspect_err(|_| _ = self.file_system.remove_file(&temporary_path))
    }

    pub fn remove_file(&self, first_height: Height) -> io::Result<()> {
        self.file_system.remove_file(&self.build_path(first_height))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file_system.sync_directory(&self.path)
    }
}
