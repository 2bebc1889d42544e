//! Keeps the blocks of two branches out of one store.
//!
//! The recovery from a fork or from lost disks replaces finalized blocks, whose commits stay valid.
//! A node that holds such a block serves reverted transfers until it halts.

use std::ops::RangeInclusive;
use std::sync::Arc;

use basalt_store::{BranchRecord, Store};
use basalt_types::{ChainSpec, Height};

use crate::history::Source;
use crate::{AuditError, Backup, NodePool, Result};

/// Compares `store` and `source` at the highest of `heights` that both have. That suffices, because a
/// block commits to all earlier ones. `names` describes the two in the error.
pub(crate) async fn compare_branches(
    spec: &ChainSpec,
    store: &Store,
    source: &Source,
    heights: RangeInclusive<Height>,
    names: [&'static str; 2],
) -> Result<()> {
    for height in store.blocks().iter_keys_descending(heights) {
        let other = match source.fetch_final_block(spec, height).await {
            Err(AuditError::CorruptBackup { .. }) => continue,
            result => result?,
        };
        let Some(stored) = store.blocks().get(&height)? else { continue };
        let hashes = [stored, other].map(|finalized| finalized.block.header.compute_hash());
        if hashes[0] != hashes[1] {
            return Err(AuditError::OtherBranch { height, names, hashes });
        }
        break;
    }
    Ok(())
}

/// Checks that `backup` has no block that the nodes of `pool`, at `head_height`, have replaced. Fails
/// with [`AuditError::Unavailable`] if they do not serve the highest height that both have reached.
pub(crate) async fn check_network_branch(
    pool: &Arc<NodePool>,
    backup: &Backup,
    head_height: Height,
) -> Result<()> {
    let last_height = head_height.min(backup.manifest.last_height);
    let (source, names) = (Source::Network(pool.clone()), ["the backup", "the network"]);
    compare_branches(&pool.spec, &backup.store, &source, Height(1)..=last_height, names).await
}

/// Makes the node of `store` confirm its branch with the validators, if a copy through `last_height`
/// will raise its head. This must precede the copy.
pub(crate) fn mark_restored_head(store: &Store, last_height: Height) -> Result<()> {
    if last_height > store.blocks().get_last_key().unwrap_or_default() {
        let record = BranchRecord { is_restored: true, ..store.read_branch_record()? };
        store.write_branch_record(&record)?;
    }
    Ok(())
}
