//! The search for a block that this node does not retain. Every node stores blocks, so the block is
//! `NotRetained` only if all validators and allowed observers lack it.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_types::{FinalizedBlock, Height, ShardId};
use basalt_verify::{ProofError, check_block};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::replica::{
    BlockQuery, BlockReply, find_missing_blocks, has_unreadable_blocks, read_block,
};
use crate::sources::{RELAYED_REPLY_LIFETIME, RelayDelays, Source, SourceList};
use crate::{Gateway, routing::Route};

/// Time for which a peer is not asked again about heights that it lacks, unless it reconnects. Only
/// a restore, while it is stopped, can add heights that no other node has.
const MISSING_RANGE_LIFETIME: Duration = Duration::from_secs(30);
/// A source that has failed after this time is skipped for as long, so that a request for many
/// blocks does not wait for it once per block.
const SLOW_FAILURE_DURATION: Duration = Duration::from_secs(1);
/// Each round of a search asks this many times as many validators as the previous one.
const FAN_OUT_GROWTH_FACTOR: usize = 8;
const MAX_FAN_OUT: usize = 256;

/// The latest reply of a source that did not supply a block.
struct Miss {
    /// The heights that it lacks, or `None` if it did not answer.
    heights: Option<Range<Height>>,
    connection_id: Option<u64>,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct MissingRanges(Mutex<HashMap<Source, Miss>>);

/// The progress of one search.
struct Search {
    height: Height,
    /// The heights around `height` that every source has lacked so far.
    gap: Range<Height>,
    unavailable_count: usize,
}

impl Search {
    fn record_miss(&mut self, heights: Option<&Range<Height>>) {
        match heights {
            Some(heights) => {
                self.gap = self.gap.start.max(heights.start)..self.gap.end.min(heights.end)
            }
            None => self.unavailable_count += 1,
        }
    }

    fn build_problem(&self) -> Problem {
        let Self { height, ref gap, unavailable_count } = *self;
        if unavailable_count > 0 {
            let detail =
                format!("only {unavailable_count} unavailable nodes may retain height {height}");
            return Problem::new(ErrorCode::HistoryUnavailable, detail);
        }
        let gap = HeightRange { first: gap.start, last: gap.end.saturating_sub(1) };
        let detail = format!(
            "no node retains the block at height {height}, or any of heights {} through {}",
            gap.first, gap.last
        );
        Problem {
            missing_heights: Some(Box::new(gap)),
            ..Problem::new(ErrorCode::NotRetained, detail)
        }
    }
}

impl Gateway {
    pub(super) async fn search_block(
        self: &Arc<Self>,
        height: Height,
    ) -> Result<FinalizedBlock, Problem> {
        let proofs = &self.block_cache.proofs;
        let needs_link = || {
            height < self.spec.get_latest_validators().first_height()
                || self.spec.precedes_fork_end(height)
        };
        let has_commit =
            |one: &FinalizedBlock| self.spec.verify_commit(&one.block.header, &one.commit).is_ok();
        // An epoch can end during a search and invalidate the links, which no peer is to blame for.
        // So the checks of replies do not depend on the latest epoch.
        if !needs_link() {
            let block = self.search_peers(height, has_commit).await?;
            if !needs_link() {
                return Ok(block);
            }
        }
        let hash = proofs.link_height(height, |height| self.load_descendant(height)).await?;
        self.search_peers(height, |one| one.block.header.compute_hash() == hash && has_commit(one))
            .await
    }

    /// Links the ancestors of the block at `height`, unless that block needs a link itself.
    async fn load_descendant(self: &Arc<Self>, height: Height) -> Result<(), Problem> {
        let is_valid = |finalized: &FinalizedBlock| {
            let result =
                self.block_cache.proofs.verify_descendant(&finalized.to_finalized_header());
            matches!(result, Ok(()) | Err(ProofError::RetiredKeys { .. }))
        };
        self.select_head(Some(height)).await?;
        match read_block(self, height).await? {
            BlockReply::Found(finalized) if is_valid(&finalized) => Ok(()),
            _ => self.search_peers(height, is_valid).await.map(drop),
        }
    }

    async fn search_peers(
        self: &Arc<Self>,
        height: Height,
        is_final: impl Fn(&FinalizedBlock) -> bool + Copy + Send + Sync,
    ) -> Result<FinalizedBlock, Problem> {
        let gap = find_missing_blocks(self, height);
        let unavailable_count = has_unreadable_blocks(self, &gap).into();
        let mut search = Search { height, gap, unavailable_count };
        let mut validators = self.list_block_sources();
        let is_silent = |source: &mut Source| self.silent_peers.contains_source(*source);
        let silent = Vec::from_iter(validators.reachable.extract_if(.., is_silent));
        if let Some(block) = self.ask_sources(&mut search, validators, is_final).await? {
            return Ok(block);
        }
        let mut others = self.list_observer_sources(None).await;
        others.reachable.extend(silent);
        let block = self.ask_sources(&mut search, others, is_final).await?;
        block.ok_or_else(|| search.build_problem())
    }

    async fn ask_sources(
        self: &Arc<Self>,
        search: &mut Search,
        SourceList { reachable: mut queue, unreachable_count }: SourceList,
        is_final: impl Fn(&FinalizedBlock) -> bool + Copy + Send + Sync,
    ) -> Result<Option<FinalizedBlock>, Problem> {
        search.unavailable_count += unreachable_count;
        self.remove_known_misses(search, &mut queue);
        let (height, mut fan_out, mut permit) = (search.height, 1, None);
        let mut relay_delays = RelayDelays::default();
        while !queue.is_empty() {
            if fan_out > FAN_OUT_GROWTH_FACTOR && permit.is_none() {
                permit = Some(self.limits.block_searches.acquire().await?);
                // The search that held the permit may have asked about the same range.
                self.remove_known_misses(search, &mut queue);
            }
            let sources = queue.drain(..fan_out.min(queue.len()));
            let query_source =
                async |source| (source, self.query_block(source, height, is_final).await);
            let mut results = FuturesUnordered::from_iter(sources.map(query_source));
            let (mut delays, started_at) = (BTreeMap::new(), Instant::now());
            while let Some((source, result)) = results.next().await {
                delays.insert(source.get_relay(), (source, started_at.elapsed()));
                match result {
                    Ok(block) => return Ok(Some(block)),
                    Err(heights) => search.record_miss(heights.as_ref()),
                }
            }
            for (source, delay) in delays.into_values() {
                if let Some(relay) = relay_delays.add_delay(self, source, delay) {
                    let omitted = queue.extract_if(.., |source| source.get_relay() == Some(relay));
                    search.unavailable_count += omitted.count();
                }
            }
            fan_out = (fan_out * FAN_OUT_GROWTH_FACTOR).min(MAX_FAN_OUT);
        }
        Ok(None)
    }

    fn find_connection_id(&self, source: Source) -> Option<u64> {
        self.backend.get_connection_id(source.get_peer()?)
    }

    /// Records the cached replies of `sources` in `search`, and keeps the sources without one.
    fn remove_known_misses(&self, search: &mut Search, sources: &mut Vec<Source>) {
        let (now, mut misses) = (Instant::now(), self.block_cache.missing_ranges.0.lock());
        misses.retain(|_, miss| now < miss.expires_at);
        sources.retain(|&source| {
            let miss = misses.get(&source).filter(|miss| {
                miss.connection_id == self.find_connection_id(source)
                    && miss.heights.as_ref().is_none_or(|heights| heights.contains(&search.height))
            });
            miss.inspect(|miss| search.record_miss(miss.heights.as_ref())).is_none()
        });
    }

    /// Returns the block, or else the heights that `source` lacks, if it has answered.
    async fn query_block(
        self: &Arc<Self>,
        source: Source,
        height: Height,
        is_final: impl Fn(&FinalizedBlock) -> bool + Send + Sync,
    ) -> Result<FinalizedBlock, Option<Range<Height>>> {
        let is_valid = |reply: &BlockReply| match reply {
            BlockReply::Found(finalized @ FinalizedBlock { block, .. }) => {
                check_block(height, block).is_ok() && is_final(finalized)
            }
            BlockReply::Missing(heights) => heights.contains(&height),
        };
        let (started_at, connection_id) = (Instant::now(), self.find_connection_id(source));
        let route = Route::new_to_source(self, ShardId(0), source);
        let reply = route.fetch_valid_reply(&BlockQuery(height), is_valid).await;
        let (heights, lifetime) = match (reply, source) {
            (Ok(BlockReply::Found(block)), _) => return Ok(block),
            // A reconnection of the observer to its relay is not visible here.
            (Ok(BlockReply::Missing(heights)), Source::Relayed { .. }) => {
                (Some(heights), RELAYED_REPLY_LIFETIME)
            }
            (Ok(BlockReply::Missing(heights)), _) => (Some(heights), MISSING_RANGE_LIFETIME),
            (Err(_), _) if started_at.elapsed() < SLOW_FAILURE_DURATION => return Err(None),
            (Err(_), _) => (None, SLOW_FAILURE_DURATION),
        };
        let miss =
            Miss { heights: heights.clone(), connection_id, expires_at: Instant::now() + lifetime };
        self.block_cache.missing_ranges.0.lock().insert(source, miss);
        Err(heights)
    }
}
