//! The copy of a shard's opening state that a home keeps outside `data/`.
//!
//! Until the shard's first snapshot is certified, only its replicas have that state, so it is the one
//! thing in `data/` that a node cannot always sync again. The node deletes the copy after that.
//! A restart of the chain discards the certified snapshots, so its state opens the shard anew.

use std::path::PathBuf;

use anyhow::{Context, Result};
use basalt_config::{Home, LoadedHome};
use basalt_files::{WithPath, write_atomically};
use basalt_protocol::adopt_restarts;
use basalt_runtime::{FrozenState, LedgerState};
use basalt_store::{Store, StoreError};
use basalt_types::encoding::{decode, encode};
use basalt_types::{ChainSpec, Hash, ShardId, ShardSummary};

use crate::home_setup::install_snapshot;
use crate::production::bundle::Bundle;

/// Writes the opening `state` of `shard` into `store`, and its copy into `home`.
pub fn install_opening_state(
    home: &Home,
    store: &Store,
    shard: ShardId,
    state: &FrozenState,
) -> Result<()> {
    Bundle { directory: &home.opening_directory() }.write_snapshot(shard, state)?;
    install_snapshot(store, shard, state)
}

/// The copies of the states from which the latest restart of `spec` continues.
pub struct RestartCopies(PathBuf);

impl RestartCopies {
    pub fn new(home: &Home, spec: &ChainSpec) -> Self {
        Self(home.opening_directory().join(format!("restart-{}", spec.incarnation_id())))
    }

    /// An empty `data/` has no block that names the summary, so this file has it, with its hash.
    fn get_summary_path(&self, shard: ShardId) -> PathBuf {
        Bundle { directory: &self.0 }.get_snapshot_path(shard).with_extension("summary")
    }

    pub fn write_state(&self, shard: ShardId, state: &FrozenState) -> Result<()> {
        Bundle { directory: &self.0 }.write_snapshot(shard, state)?;
        let bytes = encode(&(state.summary().compute_hash(), state.summary()));
        Ok(write_atomically(&self.get_summary_path(shard), &bytes)?)
    }

    fn read_state(&self, shard: ShardId) -> Result<FrozenState> {
        let path = self.get_summary_path(shard);
        let decoded = decode::<(Hash, ShardSummary)>(&std::fs::read(&path).with_path(&path)?).ok();
        let (_, summary) = (decoded.filter(|(hash, summary)| *hash == summary.compute_hash()))
            .with_context(|| format!("{} is corrupt", path.display()))?;
        Bundle { directory: &self.0 }.read_snapshot(shard, summary)
    }
}

/// Installs the copy of each shard whose store has no snapshot. The node then replays the later
/// chunks, which their endorsers keep. It syncs a shard whose copy is damaged from its peers.
pub fn restore_opening_states(loaded: &LoadedHome, store: &Store) -> Result<(), StoreError> {
    let copies = Bundle { directory: &loaded.home.opening_directory() };
    let restart_copies = RestartCopies::new(&loaded.home, &loaded.spec);
    for shard in loaded.spec.iter_shards() {
        let has_restart_copy = restart_copies.get_summary_path(shard).exists();
        if has_restart_copy {
            // A state without its block would not show the incarnation of the store.
            adopt_restarts(&loaded.spec, store)?;
            store.open_shard(shard)?;
        }
        let Some(stored) = store.get_shard(shard) else { continue };
        if !(has_restart_copy || copies.get_snapshot_path(shard).exists())
            || !stored.snapshots().list_complete().is_empty()
        {
            continue;
        }
        let result = if has_restart_copy {
            restart_copies.read_state(shard)
        } else {
            let summary = LedgerState::from_genesis(&loaded.spec).shards()[shard.as_index()];
            copies.read_snapshot(shard, summary)
        };
        match result {
            Ok(state) => stored.snapshots().write(&state)?,
            Err(error) => {
                tracing::warn!(shard = shard.0, "cannot restore the opening state: {error:#}")
            }
        }
    }
    Ok(())
}
