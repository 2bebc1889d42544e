//! Keeps the blocks of two branches out of one store.
//!
//! A restart makes the replaced blocks invalid. Both sides of a fork have valid commits until then, and
//! so do the branches that releases before 0.5.0 have replaced.

use std::ops::RangeInclusive;

use basalt_store::Store;
use basalt_types::{ChainSpec, Height};

use crate::history::Source;
use crate::{AuditError, Result};

/// Compares `store` and `source` at the highest of `heights` that both have. That suffices, because a
/// block commits to all earlier ones. `names` describes the two in the error. Returns whether there is
/// such a height.
pub(crate) async fn check_common_block(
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
