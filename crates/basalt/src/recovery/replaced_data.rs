//! What the old data directories of nodes show about the account numbers that undone blocks have issued.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use basalt_protocol::{NON_VOTING_BLOCK_COUNT, identify_restarts, read_vote_height};
use basalt_store::Store;
use basalt_types::{ChainSpec, Height, RestartList};

use super::join::{REPLACED_STATE, format_directory_suffix};
use crate::{home_setup::open_read_only_store, output::print_line};

/// Raises each shard's entry of `account_counts` to its count in the last blocks in `directory`. Returns
/// the height of the restart of `spec` for which it is evidence, if there is one.
pub fn read_account_counts(
    directory: &Path,
    spec: &ChainSpec,
    account_counts: &mut [u64],
) -> Result<Option<Height>> {
    let store = open_read_only_store(directory, spec)?;
    let (name, last_height) =
        (directory.display(), store.blocks().get_last_key().unwrap_or_default());
    let restarts = identify_restarts(spec, &store).ok();
    ensure!(
        restarts.as_ref().is_none_or(|list| list.find_divergence_height(spec.restarts()).is_some()),
        "{name} belongs to the running chain, expected a data.before-ID that `basalt recovery join` has left"
    );
    print_line!("{name} shows the numbers that were issued through height {last_height}");
    let mut unseen = Vec::from_iter(spec.iter_shards());
    for height in store.blocks().iter_keys_descending(Height(0)..=last_height) {
        let block = store.blocks().get(&height)?;
        let block = block.with_context(|| format!("{name}: block {height} is corrupt"))?.block;
        for header in block.body.chunks.iter().map(|chunk| &chunk.header) {
            let count = &mut account_counts[header.shard.as_index()];
            *count = u64::from(header.account_count).max(*count);
            unseen.retain(|&shard| shard != header.shard);
        }
        if unseen.is_empty() {
            break;
        }
    }
    Ok(restarts.and_then(|restarts| find_covered_restart(directory, &store, &restarts, spec)))
}

/// Returns the height of the restart that has ended the incarnation of `store`, which has `restarts`, if
/// the node of that data has run until then. Data says nothing about the blocks that a later restart undoes.
fn find_covered_restart(
    directory: &Path,
    store: &Store,
    restarts: &RestartList,
    spec: &ChainSpec,
) -> Option<Height> {
    let restart = spec.restarts().iter_difference(restarts).next()?;
    // Only its name shows that a restart which `spec` no longer has came between the two.
    let suffix = directory.extension().unwrap_or_default().to_string_lossy();
    if suffix.starts_with(REPLACED_STATE)
        && suffix != format_directory_suffix(REPLACED_STATE, &restart.compute_id())
    {
        return None;
    }
    let first_height = restarts.last().map_or(Height(0), |last| last.restart.height);
    let last_height = store.blocks().get_last_key().filter(|&last| last > first_height)?;
    // A restore from the restart's own backup ends at its height too, but has no votes there.
    let vote_height = read_vote_height(store).ok().flatten();
    let has_voted = vote_height
        .is_some_and(|height| last_height <= height.saturating_add(NON_VOTING_BLOCK_COUNT));
    // The losing branch of a fork may be the shorter one.
    let is_covered = last_height > restart.height
        || (has_voted && (last_height == restart.height || restart.follows_fork));
    is_covered.then_some(restart.height)
}
