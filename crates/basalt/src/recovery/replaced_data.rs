//! What the old data directories of nodes show about the account numbers that undone blocks have issued.

use std::ops::Range;
use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use basalt_client::Client;
use basalt_protocol::{
    NON_VOTING_BLOCK_COUNT, identify_restarts, load_epochs, load_head, read_last_block,
    read_vote_height,
};
use basalt_store::Store;
use basalt_types::{ChainSpec, Height, Restart, RestartList, ShardId};

use super::join::{REPLACED_STATE, format_directory_suffix};
use crate::{home_setup::open_read_only_store, output::print_line};

/// The data directory of a node from before a restart.
pub struct ReplacedData {
    store: Store,
    /// The height of the restart that has ended its incarnation, or 0 if that is unknown.
    restart_height: Height,
    /// For each shard, the highest number of accounts that the data shows.
    pub account_counts: Vec<u64>,
    /// The restart that has ended the data's incarnation, if the data reaches its height and shows every shard.
    pub covered_restart: Option<Restart>,
    /// The time of the last block.
    pub timestamp_ms: u64,
}

impl ReplacedData {
    pub fn open(directory: &Path, spec: &ChainSpec) -> Result<Self> {
        let (store, name) = (open_read_only_store(directory, spec)?, directory.display());
        let last_height = store.blocks().get_last_key().unwrap_or_default();
        let restarts = identify_restarts(spec, &store).ok();
        ensure!(
            restarts
                .as_ref()
                .is_none_or(|list| list.find_divergence_height(spec.restarts()).is_some()),
            "{name} belongs to the running chain, expected a data.before-ID that `basalt recovery join` has left"
        );
        print_line!("{name} shows the numbers that were issued through height {last_height}");
        // A stalled shard has no chunk in the retained blocks, but the chain's state has its count.
        let own_spec =
            spec.clone_without_epochs().with_restarts(restarts.clone().unwrap_or_default())?;
        load_epochs(&own_spec, &store)?;
        let (head, _) = load_head(&Arc::new(own_spec), &store)?;
        let later_counts = read_account_counts(&store, spec, head.height()..last_height)?;
        let is_complete = head.height() == last_height || later_counts.iter().all(Option::is_some);
        let counts = head.ledger().shards().iter().zip(later_counts);
        let account_counts =
            counts.map(|(one, later)| later.unwrap_or(one.account_count.into())).collect();
        let restart_height =
            restarts.as_ref().and_then(|list| list.find_divergence_height(spec.restarts()));
        let covered_restart = (restarts.filter(|_| is_complete))
            .and_then(|restarts| find_covered_restart(directory, &store, &restarts, spec));
        let timestamp_ms =
            read_last_block(&store)?.map_or(0, |last| last.block.header.timestamp_ms);
        Ok(Self {
            store,
            restart_height: restart_height.unwrap_or_default(),
            account_counts,
            covered_restart,
            timestamp_ms,
        })
    }

    /// Returns the leaf indexes of each shard that the data's branch has issued, if it has lost a fork below the
    /// last restart. The kept branch may have issued them too.
    pub async fn list_forked_indexes(&self, client: &Client) -> Result<Vec<(ShardId, Range<u64>)>> {
        let (spec, blocks) = (client.spec(), self.store.blocks());
        let heights = blocks.list_keys(..=self.restart_height);
        let (mut shared_count, mut end) = (0, heights.len());
        while shared_count < end {
            let index = shared_count.midpoint(end);
            let height = heights[index];
            let stored =
                blocks.get(&height)?.with_context(|| format!("old block {height} is corrupt"))?;
            if client.get_block(height).await?.header == stored.block.header {
                shared_count = index + 1;
            } else {
                end = index;
            }
        }
        if shared_count == heights.len() {
            return Ok(Vec::new());
        }
        let shared_height = heights[..shared_count].last().copied().unwrap_or_default();
        let shared_counts = read_account_counts(&self.store, spec, Height(0)..shared_height)?;
        let list_indexes = |shard: ShardId| {
            let index = shard.as_index();
            let genesis_count = spec.genesis().shards[index].account_count.into();
            (shard, shared_counts[index].unwrap_or(genesis_count)..self.account_counts[index])
        };
        Ok(spec.iter_shards().map(list_indexes).collect())
    }
}

/// Returns each shard's number of accounts in its last chunk above the start of `heights` and through their
/// end. It reads no block below a missing or corrupt one, which may have a later chunk.
fn read_account_counts(
    store: &Store,
    spec: &ChainSpec,
    heights: Range<Height>,
) -> Result<Vec<Option<u64>>> {
    let mut counts = vec![None; spec.shard_count().into()];
    for height in (heights.start.next().0..=heights.end.0).rev().map(Height) {
        let Some(finalized) = store.blocks().get(&height)? else { break };
        for header in finalized.block.body.chunks.iter().map(|chunk| &chunk.header) {
            counts[header.shard.as_index()].get_or_insert(header.account_count.into());
        }
        if counts.iter().all(Option::is_some) {
            break;
        }
    }
    Ok(counts)
}

/// Returns the restart that has ended the incarnation of `store`, which has `restarts`, if
/// the node of that data has run until then. Data says nothing about the blocks that a later restart undoes.
fn find_covered_restart(
    directory: &Path,
    store: &Store,
    restarts: &RestartList,
    spec: &ChainSpec,
) -> Option<Restart> {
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
    is_covered.then_some(*restart)
}
