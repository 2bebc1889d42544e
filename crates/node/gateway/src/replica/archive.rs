//! Stored blocks, chunks and snapshots.

use std::{ops::Range, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem, limits::MAX_LISTED_SNAPSHOTS};
use basalt_store::ShardStore;
use basalt_types::{Chunk, CreditDetails, FinalizedBlock, Height, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{BULK_QUERY_TIMEOUT, EXPECTED_PAGE_BYTES, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Maximum size of the data in one reply. Larger data takes further queries. A shorter page ends a
/// snapshot part, so all releases need the same value.
pub(crate) const MAX_PAGE_BYTES: usize = (8 << 20) + (64 << 10) - 16;

/// Returns the block at `height` from this node's memory or store.
pub(crate) async fn read_block(gateway: &Gateway, height: Height) -> Result<BlockReply, Problem> {
    if let Some(view) = gateway.chain.find_recent_view(height) {
        return Ok(BlockReply::Found(view.finalized.clone()));
    }
    gateway.chain.wait_for_head(height, Duration::ZERO).await?;
    let store = gateway.store.clone();
    let read_record = move || store.blocks().get(&height).map_err(report_internal_error);
    let block = gateway.limits.disk_reads.run_blocking(read_record).await?;
    Ok(block.map_or_else(
        || BlockReply::Missing(find_missing_blocks(gateway, height)),
        BlockReply::Found,
    ))
}

/// Returns whether a read error may be hiding a block of `heights`.
pub(crate) fn has_unreadable_blocks(gateway: &Gateway, heights: &Range<Height>) -> bool {
    gateway.store.blocks().has_unreadable_records(heights.start..=heights.end.saturating_sub(1))
}

/// Returns the heights around `height` between the adjacent blocks of this node's store.
pub(crate) fn find_missing_blocks(gateway: &Gateway, height: Height) -> Range<Height> {
    let (lower, higher) = gateway.store.blocks().find_adjacent_keys(&height);
    lower.unwrap_or_default().next()..higher.unwrap_or(height.next())
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum BlockReply {
    Found(FinalizedBlock),
    /// The node lacks all of these heights, which include the requested one.
    Missing(Range<Height>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockQuery(pub Height);

impl BlockQuery {
    /// Answers a peer, which takes `Missing` as final.
    pub(super) async fn build_reply(self, gateway: &Gateway) -> Result<BlockReply, Problem> {
        match read_block(gateway, self.0).await? {
            BlockReply::Missing(heights) if has_unreadable_blocks(gateway, &heights) => {
                let detail = format!("the node cannot read its blocks around height {}", self.0);
                Err(Problem::new(ErrorCode::HistoryUnavailable, detail))
            }
            reply => Ok(reply),
        }
    }
}

impl Query for BlockQuery {
    const KIND: QueryKind = QueryKind::Block;
    type Reply = BlockReply;

    async fn answer(self, gateway: &Gateway, _: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        self.build_reply(gateway).await
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkQuery(pub Height);

impl Query for ChunkQuery {
    const KIND: QueryKind = QueryKind::Chunk;
    type Reply = Arc<Chunk>;

    fn find_first_height(&self) -> Option<Height> {
        Some(self.0)
    }

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        replica.wait_for_index(self.0).await?;
        let replica = replica.clone();
        gateway
            .limits
            .disk_reads
            .run_blocking(move || Ok(replica.load_chunk(self.0)?.chunk.clone()))
            .await
    }
}

/// The first [`CreditDetailsPageQuery`] for this height, which release 0.4.0 sends.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct CreditDetailsQuery(pub Height);

impl Query for CreditDetailsQuery {
    const KIND: QueryKind = QueryKind::CreditDetails;
    type Reply = CreditDetails;

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        CreditDetailsPageQuery { height: self.0, first_batch: 0 }.answer(gateway, replica).await
    }
}

/// Asks for the transfers behind the credits of a chunk, which have no size limit. The reply has
/// as many batches as fit. Each does, because its transfers are part of one chunk.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct CreditDetailsPageQuery {
    pub height: Height,
    pub first_batch: u32,
}

impl Query for CreditDetailsPageQuery {
    const KIND: QueryKind = QueryKind::CreditDetailsPage;
    type Reply = CreditDetails;

    fn find_first_height(&self) -> Option<Height> {
        Some(self.height)
    }

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let replica = replica.clone();
        let read_page = move || {
            let (cached, mut byte_count) = (replica.load_event_chunk(self.height, None)?, 0);
            let batches =
                cached.credit_details.get().into_iter().flat_map(|details| &details.batches);
            let batches = batches.skip(self.first_batch as usize).take_while(|batch| {
                byte_count += borsh::object_length(batch).expect("a batch is serializable");
                byte_count <= MAX_PAGE_BYTES
            });
            Ok(CreditDetails { batches: batches.cloned().collect() })
        };
        gateway.limits.disk_reads.run_blocking(read_page).await
    }
}

/// Asks for all snapshots, which may exceed a message.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotListQuery;

impl Query for SnapshotListQuery {
    const KIND: QueryKind = QueryKind::SnapshotList;
    type Reply = Vec<ShardSummary>;

    async fn answer(self, _: &Gateway, replica: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        Ok(replica.get_store().snapshots().list_complete())
    }
}

/// Asks for the newest snapshots through this height, in ascending order. One more than a page
/// shows whether there are older ones.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotPageQuery(pub Height);

impl SnapshotPageQuery {
    fn list_summaries(&self, store: &ShardStore) -> Vec<ShardSummary> {
        let summaries = store.snapshots().iter_descending();
        let summaries = summaries.skip_while(|summary| summary.last_chunk.height > self.0);
        let mut summaries = Vec::from_iter(summaries.take(MAX_LISTED_SNAPSHOTS + 1));
        summaries.reverse();
        summaries
    }
}

impl Query for SnapshotPageQuery {
    const KIND: QueryKind = QueryKind::SnapshotPage;
    type Reply = Vec<ShardSummary>;

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let replica = replica.clone();
        let list_summaries = move || Ok(self.list_summaries(replica.get_store()));
        gateway.limits.disk_reads.run_blocking(list_summaries).await
    }
}

/// The first [`SnapshotRangeQuery`] for a part.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotPartQuery {
    pub height: Height,
    pub index: u32,
}

impl Query for SnapshotPartQuery {
    const KIND: QueryKind = QueryKind::SnapshotPart;
    type Reply = Vec<u8>;

    fn get_expected_bytes(&self) -> Option<usize> {
        Some(EXPECTED_PAGE_BYTES)
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        reply.len()
    }

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        SnapshotRangeQuery { part: self, offset: 0 }.answer(gateway, replica).await
    }
}

/// Asks for [`MAX_PAGE_BYTES`] of a part. A shorter reply ends it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotRangeQuery {
    pub part: SnapshotPartQuery,
    pub offset: u32,
}

impl Query for SnapshotRangeQuery {
    const KIND: QueryKind = QueryKind::SnapshotRange;
    type Reply = Vec<u8>;

    fn get_expected_bytes(&self) -> Option<usize> {
        Some(EXPECTED_PAGE_BYTES)
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        reply.len()
    }

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let (SnapshotPartQuery { height, index }, replica) = (self.part, replica.clone());
        let range = self.offset as usize..self.offset as usize + MAX_PAGE_BYTES;
        let read_part = move || {
            let part = replica.get_store().snapshots().read_part_range(height, index, range);
            part.map_err(report_internal_error)?.ok_or_else(|| {
                replica.build_missing_problem(format!(
                    "no retained snapshot at height {height} has a part with index {index}"
                ))
            })
        };
        Ok(gateway.limits.disk_reads.run_blocking(read_part).await?.bytes)
    }
}
