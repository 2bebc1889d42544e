//! Stored blocks, chunks and snapshots.

use std::{ops::Range, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_types::{Chunk, CreditDetails, FinalizedBlock, Height, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{BULK_QUERY_TIMEOUT, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Returns the block at `height` from this node's memory or store.
pub(crate) async fn read_block(gateway: &Gateway, height: Height) -> Result<BlockReply, Problem> {
    if let Some(view) = gateway.chain.find_recent_view(height) {
        return Ok(BlockReply::Found(view.finalized.clone()));
    }
    gateway.chain.wait_for_head(height, Duration::ZERO).await?;
    let store = gateway.store.clone();
    let read_record = move || store.blocks().get(&height).map_err(report_internal_error);
    let block = gateway.limits.disk_reads.run_blocking(read_record).await?;
    let find_missing_heights = || {
        let (lower, higher) = gateway.store.blocks().find_adjacent_keys(&height);
        BlockReply::Missing(lower.unwrap_or_default().next()..higher.unwrap_or(height.next()))
    };
    Ok(block.map_or_else(find_missing_heights, BlockReply::Found))
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum BlockReply {
    Found(FinalizedBlock),
    /// The node lacks all of these heights, which include the requested one.
    Missing(Range<Height>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockQuery(pub Height);

impl Query for BlockQuery {
    const KIND: QueryKind = QueryKind::Block;
    type Reply = BlockReply;

    async fn answer(self, gateway: &Gateway, _: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        read_block(gateway, self.0).await
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkQuery(pub Height);

impl Query for ChunkQuery {
    const KIND: QueryKind = QueryKind::Chunk;
    type Reply = Arc<Chunk>;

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

/// Asks for the transfers behind the credits of the chunk at this height.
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
        let replica = replica.clone();
        gateway.limits.disk_reads.run_blocking(move || replica.read_credit_details(self.0)).await
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotListQuery;

impl Query for SnapshotListQuery {
    const KIND: QueryKind = QueryKind::SnapshotList;
    type Reply = Vec<ShardSummary>;

    async fn answer(self, _: &Gateway, replica: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        Ok(replica.get_store().snapshots().list_complete())
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotPartQuery {
    pub height: Height,
    pub index: u32,
}

impl Query for SnapshotPartQuery {
    const KIND: QueryKind = QueryKind::SnapshotPart;
    type Reply = Vec<u8>;

    fn get_timeout(&self) -> Duration {
        BULK_QUERY_TIMEOUT
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let (Self { height, index }, replica) = (self, replica.clone());
        let read_part = move || {
            replica.get_store().snapshots().read_part(height, index).map_err(report_internal_error)
        };
        gateway.limits.disk_reads.run_blocking(read_part).await?.ok_or_else(|| {
            let detail =
                format!("no retained snapshot at height {height} has a part with index {index}");
            Problem::new(ErrorCode::NotRetained, detail)
        })
    }
}
