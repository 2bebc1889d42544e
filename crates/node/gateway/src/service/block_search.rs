//! The search for a block that this node does not retain. Every validator stores blocks, so the
//! block is `NotRetained` only if all of them, and the connected observers, lack it.

use std::{collections::HashMap, ops::Range, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem, ProofError};
use basalt_types::{FinalizedBlock, Height, PeerId, ShardId};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::replica::{Audience, BlockQuery, BlockReply, read_block};
use crate::{Gateway, routing::Route};

/// Time for which a validator is not asked again about heights that it lacks. Only a restore from
/// a backup, while it is stopped, can add them.
const MISSING_RANGE_LIFETIME: Duration = Duration::from_secs(30);
/// Each round of a search asks this many times as many validators as the previous one.
const FAN_OUT_GROWTH_FACTOR: usize = 8;
const MAX_FAN_OUT: usize = 256;

/// The latest range of heights that each validator has reported as missing.
#[derive(Default)]
pub(super) struct MissingRanges(Mutex<HashMap<PeerId, (Range<Height>, Instant)>>);

impl MissingRanges {
    fn remove_peers_without_block(&self, peers: &mut Vec<PeerId>, height: Height) {
        let (now, ranges) = (Instant::now(), self.0.lock());
        peers.retain(|peer| {
            ranges.get(peer).is_none_or(|(heights, reported_at)| {
                !heights.contains(&height) || now - *reported_at >= MISSING_RANGE_LIFETIME
            })
        });
    }
}

impl Gateway {
    pub(super) async fn search_block(
        self: &Arc<Self>,
        height: Height,
    ) -> Result<FinalizedBlock, Problem> {
        let proofs = &self.block_cache.proofs;
        if height < self.spec.get_latest_validators().first_height() {
            proofs.link_height(height, |height| self.load_descendant(height)).await?;
        }
        self.search_peers(height, |one| {
            proofs.verify_header(&one.block.header, &one.commit).is_ok()
        })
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
        let missing_ranges = &self.block_cache.missing_ranges;
        let validators = self.spec.get_latest_validators();
        let iter_validators =
            || validators.iter_validators().filter(|&peer| Some(peer) != self.validator);
        let mut unconfirmed_peers = Vec::from_iter(iter_validators().map(PeerId::from));
        unconfirmed_peers.extend(self.backend.list_connected_observers());
        missing_ranges.remove_peers_without_block(&mut unconfirmed_peers, height);
        let mut queue = self.rank_peers(iter_validators(), Audience::Archives);
        missing_ranges.remove_peers_without_block(&mut queue, height);
        let (mut fan_out, mut permit) = (1, None);
        while !queue.is_empty() {
            if fan_out > FAN_OUT_GROWTH_FACTOR && permit.is_none() {
                permit = Some(self.limits.block_searches.acquire().await?);
                // The search that held the permit may have asked about the same range.
                missing_ranges.remove_peers_without_block(&mut unconfirmed_peers, height);
                missing_ranges.remove_peers_without_block(&mut queue, height);
            }
            let peers = queue.drain(..fan_out.min(queue.len()));
            let mut replies: FuturesUnordered<_> = peers
                .map(|peer| async move { (peer, self.query_block(peer, height, is_final).await) })
                .collect();
            while let Some((peer, reply)) = replies.next().await {
                match reply {
                    Some(BlockReply::Found(block)) => return Ok(block),
                    Some(BlockReply::Missing(heights)) => {
                        missing_ranges.0.lock().insert(peer, (heights, Instant::now()));
                        unconfirmed_peers.retain(|&other| other != peer);
                    }
                    None => {}
                }
            }
            fan_out = (fan_out * FAN_OUT_GROWTH_FACTOR).min(MAX_FAN_OUT);
        }
        Err(match unconfirmed_peers.len() {
            0 => Problem::new(
                ErrorCode::NotRetained,
                format!("no validator retains the block at height {height}"),
            ),
            peer_count => Problem::new(
                ErrorCode::HistoryUnavailable,
                format!("only {peer_count} unavailable nodes may retain height {height}"),
            ),
        })
    }

    async fn query_block(
        self: &Arc<Self>,
        peer: PeerId,
        height: Height,
        is_final: impl Fn(&FinalizedBlock) -> bool + Send + Sync,
    ) -> Option<BlockReply> {
        let is_valid = |reply: &BlockReply| match reply {
            BlockReply::Found(finalized @ FinalizedBlock { block, .. }) => {
                block.header.height == height
                    && block.header.body_hash == block.body.compute_hash()
                    && is_final(finalized)
            }
            BlockReply::Missing(heights) => heights.contains(&height),
        };
        let route = Route::new_to_peer(self, ShardId(0), peer);
        route.fetch_valid_reply(&BlockQuery(height), is_valid).await.ok()
    }
}
