//! Finds the finalized chunks that no replica serves, among the validators that endorsed them.
//!
//! Any validator serves the headers from its blocks. The replica then asks all validators which
//! heights they have endorsed, and requests each chunk from one that claims it. A false claim costs
//! a timeout, after which the other claimants rank first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use basalt_kernel::Retry;
use basalt_types::{Bitmap, ChunkPointer, Height, ShardId, ValidatorId};

use super::follower::Follower;
use crate::context::height_context::RECENT_BLOCK_COUNT;
use crate::sync::server::INVENTORY_HEIGHT_COUNT;
use crate::{Message, Request, context::Context};

const HEADER_TIMEOUT_MS: u32 = 400;
const INVENTORY_TIMEOUT_MS: u32 = 1000;
const CHUNK_TIMEOUT_MS: u32 = 500;

pub(crate) struct ChunkSearch {
    shard: ShardId,
    /// The newest missing header, and the timing of the requests for it.
    header_request: (ChunkPointer, Retry),
    /// The execution height of the first bit of each inventory.
    first_height: Height,
    inventories: BTreeMap<ValidatorId, Bitmap>,
    inventory_retry: Retry,
    /// The source and time of each pending request.
    in_flight: BTreeMap<ChunkPointer, (ValidatorId, Duration)>,
    timeout_counts: BTreeMap<ValidatorId, u32>,
    /// The oldest missing chunk at the last scan, and the time of the next scan.
    last_scan: (ChunkPointer, Duration),
}

/// Returns whether `follower` fails to get chunks that are too old for it to know their endorsers.
pub(super) fn is_search_needed(context: &Context, follower: &Follower) -> bool {
    let first_recent = context.chain.head.height().saturating_sub(RECENT_BLOCK_COUNT as u64);
    follower.is_replay_failing() && follower.get_view_height() < Some(first_recent)
}

impl ChunkSearch {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            header_request: Default::default(),
            first_height: Height(0),
            inventories: BTreeMap::new(),
            inventory_retry: Retry::default(),
            in_flight: BTreeMap::new(),
            timeout_counts: BTreeMap::new(),
            last_scan: Default::default(),
        }
    }

    pub fn handle_inventory(&mut self, from: ValidatorId, first_height: Height, heights: Bitmap) {
        if first_height == self.first_height
            && heights.check_bit_count(INVENTORY_HEIGHT_COUNT as usize).is_ok()
        {
            self.inventories.insert(from, heights);
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context, follower: &Follower) {
        let Some(applied_height) = follower.get_applied_height() else { return };
        let newest = follower.headers.get_base(&context.chain);
        if newest.height > applied_height {
            return self.request_headers(context, newest, applied_height);
        }
        let Some(oldest) = follower.iter_missing_chunks().next() else { return };
        let (oldest, execution_height) = (oldest.summary.last_chunk, oldest.execution_height);
        if execution_height.count_blocks_since(self.first_height) >= INVENTORY_HEIGHT_COUNT {
            (self.inventories, self.inventory_retry) = Default::default();
            self.first_height = execution_height;
        }
        // The inventories are asked for again while the oldest chunk stays missing.
        if self.last_scan.0 != oldest && !self.inventories.is_empty() {
            self.inventory_retry = Retry::default();
        }
        let first_delay_ms = if self.inventories.is_empty() { 0 } else { INVENTORY_TIMEOUT_MS };
        let retry = &mut self.inventory_retry;
        if retry.poll(&mut context.timers, first_delay_ms, INVENTORY_TIMEOUT_MS).is_some() {
            let (shard, first_height) = (self.shard, self.first_height);
            // Retired validators serve the chunks that they endorsed.
            let validators =
                (0..context.chain.head.validators().validator_count() as u16).map(ValidatorId);
            context.send(validators, Message::Request(Request::Inventory { shard, first_height }));
        }
        // A scan compares each missing chunk with every inventory, which is too slow for each poll.
        if self.last_scan.0 != oldest || context.timers.poll_deadline(self.last_scan.1).is_ready() {
            self.last_scan = (oldest, context.timers.compute_deadline(CHUNK_TIMEOUT_MS / 4));
            context.timers.arm_timer(self.last_scan.1);
            self.request_chunks(context, follower);
        }
    }

    fn request_headers(&mut self, context: &mut Context, newest: ChunkPointer, floor: Height) {
        if self.header_request.0 != newest {
            self.header_request = (newest, Retry::default());
        }
        let retry = &mut self.header_request.1;
        if let Some(attempt_index) = retry.poll(&mut context.timers, 0, HEADER_TIMEOUT_MS) {
            let validators = context.chain.head.validators().iter_validators();
            let peer = context.choose_peer(validators, attempt_index);
            let request = Request::ChunkHeaders { shard: self.shard, newest, floor };
            context.send(peer, Message::Request(request));
        }
    }

    fn request_chunks(&mut self, context: &mut Context, follower: &Follower) {
        let mut previous = std::mem::take(&mut self.in_flight);
        let mut silent_sources = BTreeSet::new();
        let mut unrequested = Vec::new();
        for link in follower.iter_missing_chunks() {
            let pointer = link.summary.last_chunk;
            match previous.remove(&pointer) {
                Some(request @ (_, sent_at))
                    if context.timers.poll_delay(sent_at, CHUNK_TIMEOUT_MS).is_pending() =>
                {
                    self.in_flight.insert(pointer, request);
                }
                request => {
                    silent_sources.extend(request.map(|(source, _)| source));
                    unrequested.push((pointer, link.execution_height));
                }
            }
        }
        for source in silent_sources {
            *self.timeout_counts.entry(source).or_default() += 1;
        }
        let mut requests: BTreeMap<ValidatorId, Vec<ChunkPointer>> = BTreeMap::new();
        for (pointer, execution_height) in unrequested {
            if let Some(source) = self.choose_claimant(context, execution_height) {
                self.in_flight.insert(pointer, (source, context.timers.now()));
                requests.entry(source).or_default().push(pointer);
            }
        }
        for (source, pointers) in requests {
            context
                .send([source], Message::Request(Request::Chunks { shard: self.shard, pointers }));
        }
    }

    /// Chooses among the claimants of `execution_height` that have the fewest timeouts.
    fn choose_claimant(
        &self,
        context: &mut Context,
        execution_height: Height,
    ) -> Option<ValidatorId> {
        let bit_index = execution_height.count_blocks_since(self.first_height) as usize;
        let claimants = self.inventories.iter().filter(|(claimant, heights)| {
            heights.contains(bit_index)
                && !context.peers.is_banned(&context.timers, (**claimant).into())
        });
        let mut claimants: Vec<_> = claimants.map(|(&claimant, _)| claimant).collect();
        let min_count = claimants.iter().map(|id| self.timeout_counts.get(id)).min()?;
        claimants.retain(|id| self.timeout_counts.get(id) == min_count);
        // This node may be the only honest endorser.
        let own_id = context.chain.validator_id().filter(|id| claimants.contains(id));
        own_id.or_else(|| context.choose_peer(claimants, 0))
    }
}
