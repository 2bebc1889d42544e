//! Atomic, synced file writes and JSON files.

use std::{
    collections::HashMap,
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use basalt_types::Genesis;
use serde::{
    Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use tempfile::NamedTempFile;

use crate::{
    FileError, FileErrorKind, WithPath,
    key_file::{read_prefix, refuse_key_file},
};

/// The limit of Linux on the symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;

/// Fails if `path` is a key file or a payout journal, which an output must not replace.
pub fn refuse_protected_file(path: &Path) -> Result<(), FileError> {
    refuse_key_file(path)?;
    if path.is_file()
        && File::open(path).and_then(read_prefix).is_ok_and(|bytes| is_journal(&bytes))
    {
        return Err(FileErrorKind::JournalExists).with_path(path);
    }
    Ok(())
}

/// Fails unless a command may replace `path`, which a user has named. It must be absent, empty or
/// that command's earlier output, which is recognized by all `field_names` in its first kilobyte, or
/// among the keys of its JSON object.
pub fn check_output_file(path: &Path, field_names: &[&str]) -> Result<(), FileError> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        Ok(metadata) if metadata.is_file() => refuse_protected_file(path)?,
        Ok(_) => return Err(FileErrorKind::NotRegularFile).with_path(path),
        Err(error) => return Err(error).with_path(path),
    }
    let prefix = match File::open(path).and_then(read_prefix) {
        // A concurrent run of the command has removed its earlier output.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.with_path(path)?,
    };
    let words = prefix.split(|byte| !byte.is_ascii_alphanumeric() && *byte != b'_');
    let has_name = |name: &&str| words.clone().any(|word| word == name.as_bytes());
    let has_keys = || {
        let reader = io::BufReader::new(File::open(path).ok()?);
        let object: HashMap<String, IgnoredAny> = serde_json::from_reader(reader).ok()?;
        Some(field_names.iter().all(|&name| object.contains_key(name)))
    };
    if prefix.is_empty() || field_names.iter().all(has_name) || has_keys() == Some(true) {
        return Ok(());
    }
    Err(FileErrorKind::ForeignFile).with_path(path)
}

/// Returns whether `prefix` starts a wallet's journal, with a checksum of 16 digits and a header
/// record, or an SQLite database, which is the journal of the Python example up to release 0.2.0.
fn is_journal(prefix: &[u8]) -> bool {
    prefix.get(16..).is_some_and(|record| record.starts_with(b" {\"header\":"))
        || prefix.starts_with(b"SQLite format 3\0")
}

/// Replaces `path` with `bytes`. After a crash the file has either its old or its new content.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let mut file = AtomicFile::create(path)?;
    file.write_all(bytes).with_path(path)?;
    file.commit()
}

/// The new content of a file. It is discarded unless it is committed.
pub struct AtomicFile {
    path: PathBuf,
    file: NamedTempFile,
}

impl AtomicFile {
    /// Starts an empty replacement for `path`, or for its target if it is a symbolic link, with the same
    /// owner, group and mode. Fails if that is a key file or a journal.
    pub fn create(path: &Path) -> Result<Self, FileError> {
        refuse_protected_file(path)?;
        let target = resolve_link(path)?;
        let file =
            Self { file: create_temporary_file(&target, 0o666).with_path(&target)?, path: target };
        file.copy_access(path)?;
        Ok(file)
    }

    /// Copies the owner, the group and the mode of `source`, if that exists. Only root may set the owner.
    /// If this process may not set the group, no group gets access.
    pub(crate) fn copy_access(&self, source: &Path) -> Result<(), FileError> {
        let Ok(metadata) = fs::metadata(source) else { return Ok(()) };
        let has_group = fchown(&self.file, None, Some(metadata.gid())).is_ok();
        self.set_mode(metadata.mode() & if has_group { 0o666 } else { 0o606 })?;
        _ = fchown(&self.file, Some(metadata.uid()), None);
        Ok(())
    }

    pub(crate) fn set_mode(&self, mode: u32) -> Result<(), FileError> {
        self.file.as_file().set_permissions(Permissions::from_mode(mode)).with_path(&self.path)
    }

    /// Writes the indented JSON of `value`, and commits the file.
    pub(crate) fn commit_json(mut self, value: &impl Serialize) -> Result<(), FileError> {
        let mut bytes = serde_json::to_vec_pretty(value).with_path(&self.path)?;
        bytes.push(b'\n');
        self.write_all(&bytes).with_path(&self.path)?;
        self.commit()
    }

    /// Syncs the content, and replaces the file.
    pub fn commit(self) -> Result<(), FileError> {
        let Self { ref path, file } = self;
        file.as_file().sync_all().with_path(path)?;
        file.persist(path).map_err(io::Error::from).with_path(path)?;
        sync_parent(path)
    }
}

impl Write for AtomicFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Atomically replaces `path` with the indented JSON of `value`.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    AtomicFile::create(path)?.commit_json(value)
}

/// Reads a JSON file, with or without a byte order mark.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = fs::read_to_string(path).with_path(path)?;
    serde_json::from_str(text.trim_start_matches('\u{feff}')).with_path(path)
}

/// Reads a `genesis.json` and checks every rule except the proofs of possession.
pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    let genesis: Genesis = read_json(path)?;
    genesis.validate().with_path(path)?;
    Ok(genesis)
}

/// Creates the directory `path` and its missing ancestors, and syncs each new directory entry.
pub fn create_directory(path: &Path) -> Result<(), FileError> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing_directories: Vec<&Path> = path.ancestors().take_while(is_missing).collect();
    fs::create_dir_all(path).with_path(path)?;
    missing_directories.into_iter().try_for_each(sync_parent)
}

/// Makes `path` accessible only to its owner if it is accessible to all users. Access that was
/// granted only to a group stays. A failure is a warning, because `path` may be on a read-only
/// volume or belong to another user.
pub fn revoke_public_access(path: &Path) {
    let mode = fs::metadata(path).map_or(0, |metadata| metadata.permissions().mode());
    if mode & 0o007 != 0
        && let Err(error) = fs::set_permissions(path, Permissions::from_mode(mode & !0o077))
    {
        eprintln!("warning: cannot hide {} from other users: {error}", path.display());
    }
}

/// Removes the file `path` if it exists, and syncs its directory.
pub fn remove_synced(path: &Path) -> Result<(), FileError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error).with_path(path),
        _ => sync_parent(path),
    }
}

/// Renames `from` to `to` in the same directory, and syncs that directory.
pub fn rename_synced(from: &Path, to: &Path) -> Result<(), FileError> {
    fs::rename(from, to).with_path(from)?;
    sync_parent(to)
}

/// Checks the format version read from the file at `path`.
pub fn check_version(path: &Path, version: u16, expected: u16) -> Result<(), FileError> {
    if version != expected {
        return Err(FileErrorKind::Version { version, expected }).with_path(path);
    }
    Ok(())
}

/// Returns the file that `path` names after all symbolic links in its last component. It need not exist.
///
/// A link must belong to root, to this user or to the owner of its target's directory. Otherwise its owner
/// could make this process write where it may not.
pub fn resolve_link(path: &Path) -> Result<PathBuf, FileError> {
    let mut target = path.to_owned();
    for _ in 0..MAX_LINK_COUNT {
        if !target.is_symlink() {
            return Ok(target);
        }
        let link = target;
        target = get_parent(&link).join(fs::read_link(&link).with_path(&link)?);
        let owner = fs::symlink_metadata(&link).with_path(&link)?.uid();
        let directory_owner = fs::metadata(get_parent(&target)).with_path(&target)?.uid();
        if ![0, rustix::process::geteuid().as_raw(), directory_owner].contains(&owner) {
            let message = format!(
                "the symbolic link belongs to user {owner}, who does not own its target's directory; name the target"
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message)).with_path(&link);
        }
    }
    Err(io::Error::other(format!("it leads through over {MAX_LINK_COUNT} symbolic links")))
        .with_path(path)
}

/// Locks the directory of `path`, or of its target, until the result is dropped. A write replaces the file, so commands that
/// read and then write it cannot lock the file itself.
pub fn lock_parent(path: &Path) -> Result<File, FileError> {
    let target = resolve_link(path)?;
    let parent = get_parent(&target);
    let directory = File::open(parent).with_path(parent)?;
    directory.lock().map(|()| directory).with_path(parent)
}

pub(crate) fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(get_parent(path))
}

/// Writes and syncs a temporary file in the directory of `path`. The umask applies to `mode`.
pub(crate) fn write_temporary_file(
    path: &Path,
    bytes: &[u8],
    mode: u32,
) -> io::Result<NamedTempFile> {
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

pub(crate) fn sync_parent(path: &Path) -> Result<(), FileError> {
    File::open(get_parent(path)).and_then(|directory| directory.sync_all()).with_path(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_mode_of_a_replaced_file() {
        let file = NamedTempFile::new().unwrap();
        for mode in [0o600, 0o640, 0o664] {
            fs::set_permissions(&file, Permissions::from_mode(mode)).unwrap();
            write_atomically(file.path(), b"content").unwrap();
            assert_eq!(fs::metadata(&file).unwrap().mode() & 0o777, mode);
        }
    }

    #[test]
    fn replaces_and_locks_the_target_of_a_chain_of_links() {
        let root = tempfile::tempdir().unwrap();
        let resolve_path = |name: &str| root.path().join(name);
        ["own", "common"]
            .into_iter()
            .for_each(|name| create_directory(&resolve_path(name)).unwrap());
        for (target, link) in
            [("../common/current", "own/link"), ("file", "common/current"), ("loop", "loop")]
        {
            std::os::unix::fs::symlink(target, resolve_path(link)).unwrap();
        }
        // The first write creates the target.
        for content in ["first", "second"] {
            write_atomically(&resolve_path("own/link"), content.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(resolve_path("common/file")).unwrap(), content);
        }
        assert!(
            resolve_path("own/link").is_symlink() && resolve_path("common/current").is_symlink()
        );
        let _lock = lock_parent(&resolve_path("own/link")).unwrap();
        assert!(File::open(resolve_path("common")).unwrap().try_lock().is_err());
        assert!(write_atomically(&resolve_path("loop"), b"content").is_err());
    }

    #[test]
    fn follows_no_link_of_another_user_into_a_foreign_directory() {
        let root = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| root.path().join(name));
        std::os::unix::fs::symlink(&target, &link).unwrap();
        // Only root can give a link away.
        let is_foreign = std::os::unix::fs::lchown(&link, Some(10_001), None).is_ok();
        assert_eq!(write_atomically(&link, b"content").is_err(), is_foreign);
        assert_eq!(target.exists(), !is_foreign);
    }

    #[test]
    fn keeps_the_owner_of_a_replaced_file() {
        let file = NamedTempFile::new().unwrap();
        // Only root can give a file away. For other users the owner stays their own.
        _ = fchown(&file, Some(10_001), Some(10_002));
        let read_owner =
            || fs::metadata(&file).map(|metadata| (metadata.uid(), metadata.gid())).unwrap();
        let expected = read_owner();
        write_atomically(file.path(), b"content").unwrap();
        assert_eq!(read_owner(), expected);
    }

    #[test]
    fn replaces_file_and_leaves_no_temporary_file() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("outer/inner");
        create_directory(&directory).unwrap();
        let path = directory.join("value.json");
        write_json(&path, &[1, 2]).unwrap();
        write_json(&path, &[3]).unwrap();
        assert_eq!(read_json::<Vec<u8>>(&path).unwrap(), [3]);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }

    #[test]
    fn an_output_replaces_only_an_empty_file_or_an_earlier_output() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link) = (directory.path().join("results.csv"), directory.path().join("link"));
        let check_path = |path: &Path| check_output_file(path, &["line", "credit_height"]);
        check_path(&path).unwrap();
        for content in [format!("{}\n# treasury key\n", "5e".repeat(32)), "line,to\n".into()] {
            fs::write(&path, content).unwrap();
            assert!(matches!(check_path(&path).unwrap_err().kind, FileErrorKind::ForeignFile));
        }
        for content in ["", "line,to,credit_height\n", "\u{feff}\"line\";\"credit_height\"\r\n"] {
            fs::write(&path, content).unwrap();
            check_path(&path).unwrap();
        }
        let long_json = format!(r#"{{"line": "{}", "credit_height": 1}}"#, "x".repeat(2000));
        fs::write(&path, &long_json).unwrap();
        check_path(&path).unwrap();
        fs::write(&path, long_json.replace("credit_height", "other")).unwrap();
        assert!(matches!(check_path(&path).unwrap_err().kind, FileErrorKind::ForeignFile));
        std::os::unix::fs::symlink(&path, &link).unwrap();
        for path in [&link, directory.path()] {
            assert!(matches!(check_path(path).unwrap_err().kind, FileErrorKind::NotRegularFile));
        }
    }
}
