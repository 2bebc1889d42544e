//! The authenticated chunk headers between a replica's state and the head of the chain.

use std::{collections::BTreeMap, sync::Arc};

use basalt_kernel::Retry;
use basalt_types::{Chunk, ChunkHeader, ChunkPointer, Height, ShardId, ShardSummary};

use crate::context::height_context::HeightContext;
use crate::{Message, Request, context::Context};

/// A replica that is further behind than this needs a snapshot.
const MAX_LINK_COUNT: usize = 1 << 20;
const REQUEST_TIMEOUT_MS: u32 = 400;

/// What a replica needs from a finalized chunk's header.
pub(super) struct Link {
    pub summary: ShardSummary,
    pub execution_height: Height,
    previous: ChunkPointer,
}

/// Consecutive chunks of one shard. Unless it is empty, it ends with the head's latest chunk.
pub(crate) struct HeaderChain {
    shard: ShardId,
    pub(super) links: BTreeMap<Height, Link>,
    pub(super) retry: Retry,
}

impl HeaderChain {
    pub(super) fn new(shard: ShardId) -> Self {
        Self { shard, links: BTreeMap::new(), retry: Retry::default() }
    }

    pub(super) fn get_head_summary(&self, chain: &HeightContext) -> ShardSummary {
        chain.head.ledger().shards()[self.shard.as_index()]
    }

    /// Returns the newest finalized chunk that is not in the chain.
    pub(super) fn get_base(&self, chain: &HeightContext) -> ChunkPointer {
        self.links
            .values()
            .next()
            .map_or(self.get_head_summary(chain).last_chunk, |link| link.previous)
    }

    /// Follows the head, whose block includes the chunk with `header`, if any.
    pub(super) fn extend(&mut self, chain: &HeightContext, header: Option<&ChunkHeader>) {
        let expected_last =
            header.map_or(self.get_head_summary(chain).last_chunk, |header| header.previous);
        // The head skipped chunks if it came from a checkpoint.
        if self
            .links
            .values()
            .next_back()
            .is_some_and(|link| link.summary.last_chunk != expected_last)
        {
            self.links.clear();
        }
        if let Some(header) = header {
            self.insert(header);
        }
    }

    /// Prepends `header` if it is the base of the chain.
    pub fn handle_header(&mut self, chain: &HeightContext, header: &ChunkHeader) {
        if self.links.len() < MAX_LINK_COUNT && header.compute_pointer() == self.get_base(chain) {
            self.insert(header);
            self.retry = Retry::default();
        }
    }

    /// Returns whether a form of `chunk` is in the chain, and if so converts it to that form.
    pub(super) fn convert_to_finalized(&self, chunk: &mut Arc<Chunk>) -> bool {
        let Some((_, link)) = self.links.range(chunk.header.height..).next() else { return false };
        let pointer = link.summary.last_chunk;
        if chunk.header.compute_hash() == pointer.hash {
            return true;
        }
        // A faulty producer can derive a credited form with any body from the finalized header.
        let form = Chunk::clone(chunk).into_form(pointer);
        let form = form.filter(|chunk| chunk.body.compute_hash() == chunk.header.body_hash);
        form.map(|form| *chunk = Arc::new(form)).is_some()
    }

    /// Drops the chunks at or below `height`.
    pub(super) fn trim(&mut self, height: Height) {
        while self
            .links
            .first_entry()
            .filter(|entry| *entry.key() <= height)
            .map(|entry| entry.remove())
            .is_some()
        {}
    }

    /// Fetches the missing headers above `floor`, and returns whether the chain has them all.
    pub(super) fn fetch_above(&mut self, context: &mut Context, floor: Height) -> bool {
        let (shard, newest) = (self.shard, self.get_base(&context.chain));
        if newest.height <= floor {
            return true;
        }
        if let Some(attempt_index) = self.retry.poll(&mut context.timers, 0, REQUEST_TIMEOUT_MS) {
            let peers = context.choose_chunk_holders(shard, newest.height, attempt_index);
            context.send(peers, Message::Request(Request::ChunkHeaders { shard, newest, floor }));
        }
        false
    }

    fn insert(&mut self, header: &ChunkHeader) {
        if self.links.len() == MAX_LINK_COUNT {
            self.links.pop_first();
        }
        self.links.insert(
            header.height,
            Link {
                summary: header.compute_summary(),
                execution_height: header.get_execution_height(),
                previous: header.previous,
            },
        );
    }
}
