//! Makes the endorsers keep the last chunks before a shard's recovery, until the backfill has them.

use std::ops::RangeInclusive;

use basalt_history::{HistoryKind, HistoryStatus, MIN_ENDORSED_RETENTION_BLOCKS};
use basalt_types::{Height, ShardId};

use crate::{Message, Request, context::Context};

/// A third of the time for which an endorser honors a request.
const RENEWAL_BLOCKS: u64 = 4;
/// Chunks that are still missing this long after the recovery are probably lost.
const MAX_SEARCH_BLOCKS: u64 = 1024;

#[derive(Default)]
pub(super) struct Reservation {
    heights: Option<RangeInclusive<Height>>,
    expiry_height: Height,
    renewal_height: Height,
}

impl Reservation {
    /// `statuses` are the results of the latest scan of `shard`.
    pub fn poll(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        is_recovering: bool,
        statuses: &[HistoryStatus],
    ) {
        let head = &context.chain.head;
        if is_recovering {
            let last = head.ledger().shards()[shard.as_index()].last_chunk.height;
            self.heights
                .get_or_insert(last.saturating_sub(MIN_ENDORSED_RETENTION_BLOCKS - 1)..=last);
            self.expiry_height = head.height().saturating_add(MAX_SEARCH_BLOCKS);
        }
        let Some(heights) = &self.heights else { return };
        let is_stored = statuses.iter().any(|status| {
            let overlaps = |gap: &RangeInclusive<Height>| {
                gap.start() <= heights.end() && gap.end() >= heights.start()
            };
            status.kind == HistoryKind::Chunks
                && status.heights.end() >= heights.end()
                && !status.gaps.iter().any(overlaps)
        });
        if !is_recovering && (is_stored || head.height() >= self.expiry_height) {
            *self = Self::default();
        } else if head.height() >= self.renewal_height {
            self.renewal_height = head.height().saturating_add(RENEWAL_BLOCKS);
            let request = Request::Inventory { shard, first_height: *heights.start() };
            let validators = Vec::from_iter(head.validators().iter_validators());
            context.send(validators, Message::Request(request));
        }
    }
}
