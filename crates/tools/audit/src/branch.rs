//! Keeps the blocks of two branches out of one store.
//!
//! The recovery from a fork or from lost disks replaces finalized blocks, whose commits stay valid.
//! A node that holds such a block serves reverted transfers until it halts.

use std::ops::RangeInclusive;
use std::sync::Arc;

use basalt_store::Store;
use basalt_types::{ChainSpec, Height};

use crate::history::Source;
use crate::{AuditError, Backup, NodePool, Result};

/// Compares `store` and `source` at the highest of `heights` that both have. That suffices, because a
/// block commits to all earlier ones. `names` describes the two in the error. Returns whether there is
/// such a height.
pub(crate) async fn compare_branches(
    spec: &ChainSpec,
    store: &Store,
    source: &Source,
    heights: RangeInclusive<Height>,
    names: [&'static str; 2],
) -> Result<bool> {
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
        return Ok(true);
    }
    Ok(false)
}

/// Checks that neither `backup` nor the store of a `home` has a block that the nodes of `pool`, at
/// `head_height`, have replaced. Fails with [`AuditError::Unavailable`] if they do not serve the highest
/// height that one of the two has reached too.
pub(crate) async fn check_network_branch(
    pool: &Arc<NodePool>,
    backup: &Backup,
    home: Option<&Store>,
    head_height: Height,
) -> Result<()> {
    let source = Source::Network(pool.clone());
    let compare_store = async |store, name, last_height| {
        let (heights, names) = (Height(1)..=head_height.min(last_height), [name, "the network"]);
        compare_branches(&pool.spec, store, &source, heights, names).await.map(drop)
    };
    compare_store(&backup.store, "the backup", backup.manifest.last_height).await?;
    let Some(store) = home else { return Ok(()) };
    compare_store(store, "the home", head_height).await
}

/// Makes the node of `store` confirm its branch with the validators, if a copy through `last_height`
/// will raise its head. Without a common block, the copy says nothing about the blocks in `store`, nor
/// they about the copy, so the node confirms both. This must precede the copy.
pub(crate) fn mark_restored_head(
    store: &Store,
    last_height: Height,
    has_common_block: bool,
) -> Result<()> {
    let (head_height, mut record) = (store.blocks().get_last_key(), store.read_branch_record()?);
    if has_common_block && Some(last_height) <= head_height {
        return Ok(());
    }
    let heights = head_height.filter(|_| !has_common_block).into_iter().chain([last_height]);
    record.restored_heights.extend(heights.filter(|&height| height > Height(0)));
    Ok(store.write_branch_record(&record)?)
}
