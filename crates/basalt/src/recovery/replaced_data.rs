//! What the old data directories of nodes show about the account numbers that undone blocks have issued.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use basalt_api::ErrorCode;
use basalt_client::Client;
use basalt_files::{UndoneChanges, read_json, write_json};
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
    pub directory: PathBuf,
    store: Store,
    /// The height of the restart that has ended its incarnation, or 0 if that is unknown.
    restart_height: Height,
    /// For each shard, the highest number of accounts that the data shows.
    pub account_counts: Vec<u64>,
    /// The restarts that lead to the data's incarnation, if they are known and the data shows every shard.
    pub restarts: Option<RestartList>,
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
        let (account_counts, is_complete) =
            read_issued_counts(&store, spec, &restarts.clone().unwrap_or_default())?;
        let restart_height =
            restarts.as_ref().and_then(|list| list.find_divergence_height(spec.restarts()));
        let timestamp_ms =
            read_last_block(&store)?.map_or(0, |last| last.block.header.timestamp_ms);
        Ok(Self {
            directory: directory.to_owned(),
            store,
            restart_height: restart_height.unwrap_or_default(),
            account_counts,
            restarts: restarts.filter(|_| is_complete),
            timestamp_ms,
        })
    }

    /// Returns whether the data's node has run until `restart`, which `list` has.
    pub fn covers_restart(&self, list: &RestartList, restart: &Restart) -> bool {
        let find = |own| find_covered_restart(&self.directory, &self.store, own, list);
        self.restarts.as_ref().and_then(find) == Some(*restart)
    }

    /// Returns whether the chain has the data's block at `height`, or `None` if no node retains that height.
    async fn compare_block(&self, client: &Client, height: Height) -> Result<Option<bool>> {
        let header = match client.get_block(height).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => return Ok(None),
            result => result?.header.clone(),
        };
        let stored = self.store.blocks().get(&height)?;
        Ok(Some(
            header == stored.with_context(|| format!("block {height} is corrupt"))?.block.header,
        ))
    }

    /// Returns whether the data's branch has lost a fork at or below the height of its restart.
    pub async fn has_lost_fork(&self, client: &Client) -> Result<bool> {
        let mut heights = self.store.blocks().iter_keys_descending(Height(0)..=self.restart_height);
        let Some(height) = heights.next() else { return Ok(false) };
        let is_shared = self.compare_block(client, height).await?;
        Ok(!is_shared.with_context(|| format!("no node retains block {height}"))?)
    }

    /// Returns the leaf indexes of each shard that the data's branch, which has lost a fork, has issued since
    /// that fork. The kept branch may have issued them too.
    pub async fn list_forked_indexes(&self, client: &Client) -> Result<Vec<(ShardId, Range<u64>)>> {
        let spec = client.spec();
        let heights = self.store.blocks().list_keys(..=self.restart_height);
        let (mut shared_count, mut end, mut is_confirmed) = (0, heights.len(), true);
        while shared_count < end {
            let index = shared_count.midpoint(end);
            match self.compare_block(client, heights[index]).await? {
                Some(false) => end = index,
                result => (shared_count, is_confirmed) = (index + 1, result.is_some()),
            }
        }
        ensure!(is_confirmed, "the fork precedes the blocks that the nodes retain");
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

/// Returns each shard's highest number of accounts in `store`, whose incarnation has `restarts`, and whether all are
/// those of its last block.
pub fn read_issued_counts(
    store: &Store,
    spec: &ChainSpec,
    restarts: &RestartList,
) -> Result<(Vec<u64>, bool)> {
    // A stalled shard has no chunk in the retained blocks, but the chain's state has its count.
    let own_spec = spec.clone_without_epochs().with_restarts(restarts.clone())?;
    load_epochs(&own_spec, store)?;
    let (head, _) = load_head(&Arc::new(own_spec), store)?;
    let last_height = store.blocks().get_last_key().unwrap_or_default();
    let later_counts = read_account_counts(store, spec, head.height()..last_height)?;
    let is_complete = head.height() == last_height || later_counts.iter().all(Option::is_some);
    let counts = head.ledger().shards().iter().zip(later_counts);
    Ok((
        counts.map(|(one, later)| later.unwrap_or(one.account_count.into())).collect(),
        is_complete,
    ))
}

/// Returns the file beside `genesis_path` in which `accept` keeps the approvers' account counts for `reopen`.
fn get_counts_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_extension("issued.json")
}

/// Returns each shard's highest number of accounts that an approver of an accepted restart has seen.
pub fn read_approved_counts(genesis_path: &Path) -> Result<Vec<u64>> {
    let path = get_counts_path(genesis_path);
    Ok(if path.exists() { read_json(&path)? } else { Vec::new() })
}

/// Raises those counts to the ones in `undone`. A restart may replace one that was never reopened.
pub fn save_approved_counts(genesis_path: &Path, mut undone: UndoneChanges) -> Result<()> {
    if !undone.account_counts.is_empty() {
        let account_counts = read_approved_counts(genesis_path)?;
        undone.merge_changes(UndoneChanges { account_counts, ..UndoneChanges::default() });
        write_json(&get_counts_path(genesis_path), &undone.account_counts)?;
    }
    Ok(())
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

/// Returns the restart of `list` that has ended the incarnation of `store`, which has `restarts`, if
/// the node of that data has run until then. Data says nothing about the blocks that a later restart undoes.
fn find_covered_restart(
    directory: &Path,
    store: &Store,
    restarts: &RestartList,
    list: &RestartList,
) -> Option<Restart> {
    let restart = list.iter_difference(restarts).next()?;
    // Only its name shows that a restart which `list` no longer has came between the two.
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
