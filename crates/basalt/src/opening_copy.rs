//! The copy of a shard's opening state that a home keeps outside `data/`.
//!
//! Until the shard's first snapshot is certified, only its replicas have that state, so it is the one
//! thing in `data/` that a node cannot always sync again. The node deletes the copy after that.

use anyhow::Result;
use basalt_config::{Home, LoadedHome};
use basalt_runtime::{FrozenState, LedgerState};
use basalt_store::{Store, StoreError};
use basalt_types::ShardId;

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

/// Installs the copy of each shard whose store has no snapshot. The node then replays the later
/// chunks, which their endorsers keep. It syncs a shard whose copy is damaged from its peers.
pub fn restore_opening_states(loaded: &LoadedHome, store: &Store) -> Result<(), StoreError> {
    let copies = Bundle { directory: &loaded.home.opening_directory() };
    for stored in store.iter_shards() {
        let shard = stored.shard();
        if copies.get_snapshot_path(shard).exists() && stored.snapshots().list_complete().is_empty()
        {
            let summary = LedgerState::from_genesis(&loaded.spec).shards()[shard.as_index()];
            match copies.read_snapshot(shard, summary) {
                Ok(state) => stored.snapshots().write(&state)?,
                Err(error) => {
                    tracing::warn!(shard = shard.0, "cannot restore the opening state: {error:#}")
                }
            }
        }
    }
    Ok(())
}
