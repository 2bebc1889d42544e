//! The relay's durable position, and the lock that excludes a second relay.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use basalt_client::FeedQuery;
use basalt_files::{WithPath, check_version, read_json, write_json};
use basalt_types::{AccountId, ChainSpec, Hash, Height};
use serde::{Deserialize, Serialize};

const CURSOR_VERSION: u16 = 1;
/// The version of a cursor with [`RevivedRange`]s, which older relays would ignore.
const REVIVED_CURSOR_VERSION: u16 = 2;

#[derive(Serialize, Deserialize)]
struct Cursor {
    version: u16,
    feed: FeedIdentity,
    /// The restarts of which the receiver knows, oldest first.
    restarts: Vec<KnownRestart>,
    /// The receiver has acknowledged every message below this height.
    next_height: Height,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    revived: Vec<RevivedRange>,
}

/// Heights that a restart has brought back. The receiver may have seen their usual ids, and then undone them.
#[derive(Serialize, Deserialize)]
struct RevivedRange {
    /// The id of that restart.
    id: Hash,
    first_height: Height,
    last_height: Height,
}

/// A cursor says nothing about the events of another feed.
#[derive(PartialEq, Serialize, Deserialize)]
struct FeedIdentity {
    chain_id: Hash,
    shards: Option<BTreeSet<u16>>,
    account: Option<AccountId>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct KnownRestart {
    id: Hash,
    height: Height,
}

pub struct CursorFile {
    path: PathBuf,
    cursor: Cursor,
    /// The last kept height, if the trust file has a restart that the stored cursor lacks.
    restart_height: Option<Height>,
    /// The stored cursor is replaced by each write, so the lock is on another file.
    _lock: File,
}

impl CursorFile {
    /// Locks and reads the cursor at `path`. If there is none, it starts at `from_height`. After a
    /// fork, the receiver keeps only the events through `fork_height`.
    pub fn open(
        path: &Path,
        spec: &ChainSpec,
        query: &FeedQuery,
        from_height: Option<Height>,
        fork_height: Option<Height>,
    ) -> anyhow::Result<Self> {
        let path = basalt_files::resolve_link(path)?;
        let (lock, name) = (lock_cursor(&path)?, path.display());
        let shards = query.shards.as_ref().map(|ids| ids.iter().map(|shard| shard.0).collect());
        let feed = FeedIdentity { chain_id: *spec.chain_id(), shards, account: query.account };
        let restart_ids = spec.restarts().list_ids().into_iter();
        let restarts = Vec::from_iter(restart_ids.map(|(id, height)| KnownRestart { id, height }));
        let is_new = !path.try_exists().with_path(&path)?;
        let mut revived = Vec::new();
        let (next_height, restart_height) = if is_new {
            let context = || format!("{name} does not exist; a new cursor needs --from-height");
            (from_height.with_context(context)?, None)
        } else {
            let stored: Cursor = read_json(&path)?;
            if stored.version != CURSOR_VERSION {
                check_version(&path, stored.version, REVIVED_CURSOR_VERSION)?;
            }
            ensure!(
                stored.feed == feed,
                "{name} belongs to the feed {}; use the same network, --shards and --account, or \
                 another --cursor",
                serde_json::json!(stored.feed)
            );
            let kept_height = find_restart_height(&stored, spec, fork_height)?;
            let next_height = kept_height.map_or(stored.next_height, Height::next);
            revived = stored.revived;
            if let Some(kept_height) = kept_height {
                for range in &mut revived {
                    range.last_height = range.last_height.min(kept_height);
                }
                if !restarts.starts_with(&stored.restarts) {
                    let (id, last_height) = (*spec.incarnation_id(), spec.get_restart_height());
                    revived.push(RevivedRange {
                        id,
                        first_height: kept_height.next(),
                        last_height,
                    });
                }
                revived.retain(|range| range.first_height <= range.last_height);
            }
            (next_height.min(stored.next_height), kept_height)
        };
        let version = if revived.is_empty() { CURSOR_VERSION } else { REVIVED_CURSOR_VERSION };
        let cursor = Cursor { version, feed, restarts, next_height, revived };
        // A first block that is only partly delivered may be undone by a restart too.
        if is_new {
            write_json(&path, &cursor)?;
        }
        Ok(Self { path, cursor, restart_height, _lock: lock })
    }

    pub fn get_next_height(&self) -> Height {
        self.cursor.next_height
    }

    /// Returns the last height that a restart has kept. The receiver must acknowledge that restart
    /// before [`Self::store_height`] records it as known.
    pub fn get_restart_height(&self) -> Option<Height> {
        self.restart_height
    }

    /// Returns the id of the restart that has revived `height` for this receiver.
    pub fn find_reviving_id(&self, height: Height) -> Option<Hash> {
        let mut ranges = self.cursor.revived.iter();
        ranges.find(|one| (one.first_height..=one.last_height).contains(&height)).map(|one| one.id)
    }

    /// Atomically replaces and syncs the file.
    pub fn store_height(&mut self, next_height: Height) -> anyhow::Result<()> {
        (self.cursor.next_height, self.restart_height) = (next_height, None);
        write_json(&self.path, &self.cursor).context("cannot store the cursor")
    }
}

fn lock_cursor(path: &Path) -> anyhow::Result<File> {
    let lock_path = path.with_added_extension("lock");
    let file = File::options().append(true).create(true).open(&lock_path).with_path(&lock_path)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another relay is using {}", path.display()),
        Err(TryLockError::Error(error)) => Ok(Err(error).with_path(&lock_path)?),
    }
}

/// Returns the height above which the receiver must undo its events, unless `cursor` has the restarts of `spec`.
///
/// A relay may have followed both branches of a fork in turn, so not even the hash of its last block would
/// show that the earlier ones are kept. Only the operator's `fork_height` does.
fn find_restart_height(
    cursor: &Cursor,
    spec: &ChainSpec,
    fork_height: Option<Height>,
) -> anyhow::Result<Option<Height>> {
    let known = Vec::from_iter(cursor.restarts.iter().map(|restart| (restart.id, restart.height)));
    let trusted = spec.restarts().list_ids();
    if known == trusted {
        return Ok(None);
    }
    ensure!(
        !known.starts_with(&trusted),
        "the cursor follows a restart that the trust file lacks; run `basalt recovery accept`"
    );
    let max_height = spec.get_restart_height();
    if let Some(height) = spec.find_shared_height(&known, max_height, |_| None) {
        return Ok(Some(height));
    }
    let fork_height = fork_height.context(
        "a restart has ended a fork, so the receiver may have events of the losing branch; pass \
         --undo-above with a height below the fork",
    )?;
    let restart_heights =
        known.iter().chain(&trusted).filter(|&one| known.contains(one) != trusted.contains(one));
    // A partly delivered block is delivered again, under new ids.
    let max_height = fork_height.min(cursor.next_height.saturating_sub(1));
    Ok(Some(restart_heights.map(|&(_, height)| height).fold(max_height, Height::min)))
}
