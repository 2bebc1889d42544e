//! The proof that a validator has approved a restart, and has not run since.
//!
//! A lost disk takes the vote record with it, and restored files may predate a restart in which the keys
//! have voted. No absence therefore shows that they have not. `approve` knows it while the restart lacks a
//! quorum, and leaves a marker in the home, which `join` converts into an empty vote record once. The marker
//! names its own inode and creation time, so a copy from a backup of the home proves nothing. The restart's
//! file names the marker, so no other home of that key gets a record too.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use basalt_config::Home;
use basalt_files::{WithPath, read_json, remove_synced};
use basalt_types::{ChainSpec, Hash, Restart};
use serde::{Deserialize, Serialize};

const FILE_NAME_PREFIX: &str = "unused-approval-";

/// The inode number and, if the file system records it, the creation time.
type FileIdentity = (u64, Option<SystemTime>);

#[derive(Serialize, Deserialize)]
struct Marker {
    restart: Restart,
    file: FileIdentity,
    id: Hash,
}

fn read_identity(path: &Path) -> std::io::Result<FileIdentity> {
    fs::metadata(path).map(|metadata| (metadata.ino(), metadata.created().ok()))
}

fn get_marker_path(home: &Home, restart: &Restart) -> PathBuf {
    home.path().join(format!("{FILE_NAME_PREFIX}{}.json", restart.compute_id()))
}

/// Records that no node can have run in the incarnation of `restart` yet. Fails in a mere copy of the keys, whose
/// marker would stay unused while they vote in the node's own home. Returns the marker's id.
pub fn write_marker(home: &Home, restart: &Restart) -> Result<Hash> {
    // Another copy of the restart's file may name it.
    if let Some(id) = find_marker_id(home, restart) {
        return Ok(id);
    }
    ensure!(
        home.lock_path().exists() || home.data_directory().symlink_metadata().is_ok(),
        "{} counts as a copy of the keys, because neither a node nor `basalt validator join` has run in it",
        home.path().display()
    );
    let (path, id) = (get_marker_path(home, restart), Hash(rand::random()));
    let write_file = || {
        let file = File::create(&path)?;
        serde_json::to_writer(
            &file,
            &Marker { restart: *restart, file: read_identity(&path)?, id },
        )?;
        file.sync_all()?;
        File::open(home.path())?.sync_all()
    };
    write_file().with_path(&path)?;
    Ok(id)
}

/// Returns the id of the marker of `restart`, if `home` has the original.
pub fn find_marker_id(home: &Home, restart: &Restart) -> Option<Hash> {
    let path = get_marker_path(home, restart);
    let marker = read_json::<Marker>(&path).ok()?;
    (marker.restart == *restart && read_identity(&path).ok()? == marker.file).then_some(marker.id)
}

/// Returns the restarts that `home` has approved, and has not joined.
pub fn list_restarts(home: &Home) -> Vec<Restart> {
    let entries = fs::read_dir(home.path()).into_iter().flatten().flatten();
    let markers = entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(FILE_NAME_PREFIX))
        .filter_map(|entry| read_json::<Marker>(&entry.path()).ok());
    markers.map(|marker| marker.restart).collect()
}

/// Deletes the markers of the latest restart of `spec`, in which the keys may now vote, and of earlier ones.
pub fn remove_markers(home: &Home, spec: &ChainSpec) -> Result<()> {
    let Some(last) = spec.restarts().last() else { return Ok(()) };
    let earlier = list_restarts(home).into_iter();
    for restart in earlier.filter(|one| one.created_ms < last.restart.created_ms) {
        remove_synced(&get_marker_path(home, &restart))?;
    }
    // This one may be unreadable now, and readable later.
    let path = get_marker_path(home, &last.restart);
    if path.exists() {
        remove_synced(&path)?;
    }
    Ok(())
}
