//! Fetching finalized blocks and checkpoints from peers.
//!
//! A validator fetches when a peer appears to be ahead or the head stops advancing. An observer
//! always has a request pending, which its peers answer when they finalize the next block.
//!
//! A claim of a higher head is unverified. A validator that does not serve the blocks that it has
//! claimed is asked again only after all other claimants have failed as often.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_chain::{BlockError, ChainHead};
use basalt_history::is_full_answer;
use basalt_kernel::{Retry, Timers};
use basalt_types::{BlockHeader, ChainSpec, FinalizedBlock, Height, ValidatorId};
use rand::seq::IndexedRandom;

use super::finality::Finality;
use super::server::MAX_REQUEST_ITEMS;
use crate::context::Outbox;
use crate::context::height_context::HeightContext;
use crate::context::job::JobResult;
use crate::recovery::has_honest_stake;
use crate::{Lane, Message, Request, context::Context};

/// A peer's message for the next height often arrives just before the commit certificate.
const BEHIND_DELAY_MS: u32 = 120;
const STALLED_DELAY_MS: u32 = 2000;
const REQUEST_TIMEOUT_MS: u32 = 400;
const OBSERVER_TIMEOUT_MS: u32 = 1200;
/// Number of unanswered requests after which any checkpoint ahead of the head is accepted.
const MAX_REPLAY_ATTEMPTS: u32 = 5;
/// This many claimants are drawn by stake, so that a nearby one is usually among them.
const CLAIMANT_SAMPLE_COUNT: usize = 8;

/// The keys of an older head may have retired and leaked, so the node also asks for later epochs.
const MAX_TRUSTED_HEAD_AGE_MS: u64 = 60_000;

/// A node that fetches this many blocks at once has been stopped or cut off.
const MIN_OUTAGE_BLOCKS: usize = 3;
/// The least time for which such a node declines to propose.
const RECONNECT_MS: u32 = 4000;
/// A node that is further behind is not ready.
const MAX_LAG_BLOCKS: u32 = 8;

/// Finalized blocks in ascending order, each with the head after it.
pub(crate) type VerifiedBlocks = Vec<(FinalizedBlock, Arc<ChainHead>)>;

pub(crate) struct BlockSync {
    finality: Finality,
    /// Verified blocks of an ended epoch, whose sender was asked for the hash links to the last one.
    unlinked: Option<(ValidatorId, VerifiedBlocks)>,
    /// Number of requests for links since the head or a link last advanced.
    link_attempt_count: u32,
    /// Unverified claims of heads above this node's.
    claimed_heights: BTreeMap<ValidatorId, Height>,
    /// The latest claimant that was asked and has not answered, with the height that it claimed.
    asked_claim: Option<(ValidatorId, Height)>,
    /// Number of requests that each claimant has answered late or in part since its last good answer.
    failure_counts: BTreeMap<ValidatorId, u32>,
    behind_retry: Retry,
    stalled_retry: Retry,
    /// Peers whose next answer is expected. Answers from others are ignored.
    asked_peers: Vec<ValidatorId>,
    min_skipped_blocks: u64,
    is_verifying: bool,
    /// When the node last fetched [`MIN_OUTAGE_BLOCKS`] at once.
    pub caught_up_at: Option<Duration>,
}

impl BlockSync {
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        Self {
            finality: Finality::new(spec),
            unlinked: None,
            link_attempt_count: 0,
            claimed_heights: BTreeMap::new(),
            asked_claim: None,
            failure_counts: BTreeMap::new(),
            behind_retry: Retry::default(),
            stalled_retry: Retry::default(),
            asked_peers: Vec::new(),
            min_skipped_blocks: 0,
            is_verifying: false,
            caught_up_at: None,
        }
    }

    /// Returns whether `header`, whose commit is verified, cannot be a forgery by retired keys.
    pub fn is_final(&self, header: &BlockHeader) -> bool {
        self.finality.check_header(header).is_ok()
    }

    pub fn record_claim(&mut self, chain: &HeightContext, from: ValidatorId, height: Height) {
        if height > chain.head.height() {
            self.claimed_heights.insert(from, height);
        }
    }

    /// Returns whether a peer has claimed a higher head.
    pub fn is_behind(&self) -> bool {
        !self.claimed_heights.is_empty()
    }

    /// Returns whether the head is too old for the node to be ready. Claims are unverified, so they count
    /// only with the head's timestamp or with a third of stake.
    pub fn is_lagging(&self, context: &Context) -> bool {
        let head = &context.chain.head;
        let max_height = head.height().saturating_add(MAX_LAG_BLOCKS.into());
        let claims = self.claimed_heights.iter().filter(|(_, height)| **height > max_height);
        let claimants = Vec::from_iter(claims.map(|(&id, _)| id));
        let (validators, max_age) =
            (head.validators(), context.timers.scale_ms(1000 * MAX_LAG_BLOCKS));
        let get_age_ms = || context.estimate_network_time_ms().saturating_sub(head.timestamp_ms());
        let current = claimants.iter().filter_map(|&id| validators.find_validator(id.into()));
        !claimants.is_empty()
            && (u128::from(get_age_ms()) > max_age.as_millis()
                || has_honest_stake(validators, validators.sum_stake(current)))
    }

    /// Returns whether the node has returned from an outage so recently that it may lack connections.
    pub fn has_just_caught_up(&self, timers: &Timers) -> bool {
        self.caught_up_at
            .is_some_and(|time| !timers.has_passed(time + timers.scale_ms(RECONNECT_MS)))
    }

    pub fn observe_head(&mut self, chain: &HeightContext) {
        self.claimed_heights.retain(|_, height| *height > chain.head.height());
        (self.behind_retry, self.stalled_retry) = Default::default();
        self.asked_peers.clear();
        (self.asked_claim, self.unlinked, self.link_attempt_count) = (None, None, 0);
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.is_verifying {
            return;
        }
        if !self.claimed_heights.is_empty()
            && let Some(attempt_index) =
                self.behind_retry.poll(&mut context.timers, BEHIND_DELAY_MS, REQUEST_TIMEOUT_MS)
        {
            if let Some((silent_peer, _)) = self.asked_claim {
                *self.failure_counts.entry(silent_peer).or_default() += 1;
            }
            let peer = self.choose_claimant(context, attempt_index);
            self.asked_claim = peer.map(|peer| (peer, self.claimed_heights[&peer]));
            self.send_request(context, peer);
        }
        let (first_delay_ms, timeout_ms, peer_count) = match context.chain.validator_id() {
            Some(_) => (STALLED_DELAY_MS, REQUEST_TIMEOUT_MS, 1),
            None => (0, OBSERVER_TIMEOUT_MS, 3),
        };
        if let Some(attempt_index) =
            self.stalled_retry.poll(&mut context.timers, first_delay_ms, timeout_ms)
        {
            for _ in 0..peer_count {
                let peer = context.choose_peer(
                    context.chain.get_latest_validators().iter_validators(),
                    attempt_index,
                );
                self.send_request(context, peer);
            }
        }
    }

    pub fn handle_blocks(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        mut blocks: Vec<FinalizedBlock>,
    ) {
        blocks.retain(|finalized| finalized.block.header.height > context.chain.head.height());
        // An answer to an earlier process, whose disk held more blocks, may start at a later height.
        if blocks.first().is_none_or(|first| first.block.header.height != context.chain.height()) {
            return;
        }
        let mut head = context.chain.head.clone();
        self.start_verification(&mut context.outbox, from, move || {
            let verify_block = |finalized: FinalizedBlock| {
                head = Arc::new(head.apply_finalized_block(&finalized)?);
                Ok((finalized, head.clone()))
            };
            blocks.into_iter().map(verify_block).collect()
        });
    }

    pub fn handle_checkpoint(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        finalized: FinalizedBlock,
        state: Vec<u8>,
    ) {
        if finalized.block.header.height
            < context.chain.height().saturating_add(self.min_skipped_blocks)
        {
            return;
        }
        let spec = context.chain.spec.clone();
        if finalized.block.header.epoch > spec.get_latest_validators().epoch() {
            if self.asked_peers.contains(&from) {
                context.request_epoch_proofs(from.into());
            }
            return;
        }
        self.start_verification(&mut context.outbox, from, move || {
            let header = &finalized.block.header;
            spec.verify_commit(header, &finalized.commit)?;
            let (actual, expected) = (finalized.block.body.compute_hash(), header.body_hash);
            if actual != expected {
                return Err(BlockError::HashMismatch { field: "body_hash", actual, expected });
            }
            let head = Arc::new(ChainHead::from_checkpoint(spec, header, &state)?);
            head.record_epoch(&finalized)?;
            Ok(vec![(finalized, head)])
        });
    }

    fn choose_claimant(&self, context: &mut Context, attempt_index: u32) -> Option<ValidatorId> {
        let mut claimants = Vec::from_iter(self.claimed_heights.keys().copied());
        claimants.retain(|&id| !context.peers.is_banned(&context.timers, id.into()));
        let min_count = claimants.iter().map(|id| self.failure_counts.get(id)).min()?;
        claimants.retain(|id| self.failure_counts.get(id) == min_count);
        let validators = context.chain.get_latest_validators();
        let get_weight = |&id: &ValidatorId| validators.get_validator(id).stake.max(1) as f64;
        let sample = claimants.sample_weighted(&mut context.rng, CLAIMANT_SAMPLE_COUNT, get_weight);
        let sample = Vec::from_iter(sample.expect("each weight is positive").copied());
        context.choose_peer(sample, attempt_index)
    }

    /// Compares the verified `blocks` of `from` with its claim.
    fn check_claim(&mut self, chain: &HeightContext, from: ValidatorId, blocks: &VerifiedBlocks) {
        let Some((_, claimed_height)) = self.asked_claim.take_if(|(peer, _)| *peer == from) else {
            return;
        };
        let is_useful = blocks.last().is_some_and(|(_, head)| {
            let is_checkpoint = head.height() > chain.height().saturating_add(blocks.len() as u64);
            is_checkpoint || head.height() >= claimed_height
        });
        if is_useful || is_full_answer(blocks.iter().map(|(block, _)| block), MAX_REQUEST_ITEMS) {
            self.failure_counts.remove(&from);
        } else {
            *self.failure_counts.entry(from).or_default() += 1;
        }
    }

    fn send_request(&mut self, context: &mut Context, peer: Option<ValidatorId>) {
        let Some(peer) = peer else { return };
        let is_replay_failing = self.behind_retry.attempt_count > MAX_REPLAY_ATTEMPTS;
        // Peers that have the next blocks may all lack those that link them to the latest epoch.
        self.min_skipped_blocks = match self.link_attempt_count {
            0..=MAX_REPLAY_ATTEMPTS => {
                context.chain.config.get_min_skipped_blocks(context.chain.head.height())
            }
            _ => 0,
        };
        if !self.asked_peers.contains(&peer) {
            self.asked_peers.push(peer);
        }
        let head_age_ms =
            context.timers.unix_ms().saturating_sub(context.chain.head.get_next_timestamp_ms());
        if head_age_ms > MAX_TRUSTED_HEAD_AGE_MS {
            context.request_epoch_proofs(peer.into());
        }
        let request = Request::Blocks {
            first_height: context.chain.height(),
            min_skipped_blocks: self.min_skipped_blocks,
        };
        context.send([peer], Message::Request(request));
        // A peer that has pruned the requested blocks offers a nearer checkpoint. Taking it leaves
        // a gap in the history, so other peers are tried first.
        if is_replay_failing {
            self.min_skipped_blocks = 0;
        }
    }

    fn start_verification(
        &mut self,
        outbox: &mut Outbox,
        from: ValidatorId,
        verify: impl FnOnce() -> Result<VerifiedBlocks, BlockError> + Send + 'static,
    ) {
        if self.is_verifying || !self.asked_peers.contains(&from) {
            return;
        }
        self.is_verifying = true;
        // A validator that is behind misses its duties, and a busy machine starves lower lanes.
        outbox.spawn_job(Lane::Expedited, "verify_synced_blocks", move |_| {
            Ok(JobResult::BlocksVerified { from, result: verify() })
        });
    }

    /// Returns the blocks by which the head may advance.
    pub fn finish_verification(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        result: Result<VerifiedBlocks, BlockError>,
    ) -> VerifiedBlocks {
        self.is_verifying = false;
        let blocks = result.inspect_err(|error| context.ban_peer(from, error)).unwrap_or_default();
        self.take_final_blocks(context, from, blocks)
    }

    /// Follows the hash links in `links`, and returns the blocks by which the head may advance.
    pub fn handle_links(
        &mut self,
        context: &mut Context,
        links: &BTreeMap<Height, FinalizedBlock>,
    ) -> VerifiedBlocks {
        let has_advanced = |(_, blocks): &mut (_, VerifiedBlocks)| {
            blocks.last().is_some_and(|(_, head)| self.finality.follow_links(head.height(), links))
        };
        let Some((from, blocks)) = self.unlinked.take_if(has_advanced) else { return Vec::new() };
        self.link_attempt_count = 0;
        self.take_final_blocks(context, from, blocks)
    }

    /// Returns the final prefix of `blocks`. If none is proved, it asks `from` for hash links.
    fn take_final_blocks(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        mut blocks: VerifiedBlocks,
    ) -> VerifiedBlocks {
        let final_count = match (self.finality.count_final_blocks(&blocks), blocks.last()) {
            (Ok(0), Some((_, head))) => {
                let request = self.finality.build_link_request(head.height());
                context.send([from], Message::Request(Request::History(request)));
                self.link_attempt_count = self.link_attempt_count.saturating_add(1);
                self.unlinked = Some((from, blocks));
                return Vec::new();
            }
            (Ok(final_count), _) => final_count,
            (Err(error), _) => {
                context.ban_peer(from, error);
                blocks.clear();
                0
            }
        };
        self.check_claim(&context.chain, from, &blocks);
        blocks.truncate(final_count);
        if blocks.len() >= MIN_OUTAGE_BLOCKS {
            self.caught_up_at = Some(context.timers.now());
        }
        blocks
    }
}
