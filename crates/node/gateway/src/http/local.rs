//! The routes under [`routes::LOCAL_PREFIX`]. They answer from this node's disk, never from a peer
//! or a cache, so that an audit can check what the node itself holds.

use std::sync::Arc;

use axum::{Json, Router, extract::State, routing::get};
use basalt_api::{ArchiveListQuery, ErrorCode, Problem, SnapshotListResponse, routes};
use basalt_store::{Store, StoreError};
use basalt_types::{Height, ShardId, encoding::encode};

use super::codec::{ApiResult, Path, Query};
use super::{GatewayState, chain, epochs, node, shards};
use crate::{Gateway, concurrency::report_internal_error};

pub(super) fn build_local_router() -> Router<Arc<Gateway>> {
    let router = Router::new()
        .route(routes::NODE_STATUS, get(node::get_node_status))
        .route(routes::HEAD, get(chain::get_head))
        .route(routes::EPOCHS, get(epochs::list_epochs))
        .route(routes::CHECKPOINTS, get(chain::list_checkpoints))
        .route(routes::CHECKPOINT, get(chain::get_checkpoint))
        .route(routes::BLOCK, get(get_block))
        .route(routes::CHUNK, get(get_chunk))
        .route(routes::SNAPSHOTS, get(list_snapshots))
        .route(routes::SNAPSHOT_PART, get(get_snapshot_part));
    Router::new().nest(routes::LOCAL_PREFIX, router)
}

/// Returns the result of `read_record`. A missing record is retryable, because of the backfill.
async fn read_store<T: Send + 'static>(
    gateway: &Gateway,
    record_name: String,
    read_record: impl FnOnce(&Store) -> Result<Option<T>, StoreError> + Send + 'static,
) -> ApiResult<T> {
    let _permit = gateway.limits.downloads.acquire().await?;
    let store = gateway.store.clone();
    let read_value = move || {
        read_record(&store).map_err(report_internal_error)?.ok_or_else(|| {
            Problem::new(ErrorCode::HistoryUnavailable, format!("the node lacks {record_name}"))
        })
    };
    Ok(gateway.limits.disk_reads.run_blocking(read_value).await?)
}

async fn get_block(State(gateway): GatewayState, Path(height): Path<Height>) -> ApiResult<Vec<u8>> {
    let read_block = move |store: &Store| Ok(store.blocks().get(&height)?.as_ref().map(encode));
    read_store(&gateway, format!("block {height}"), read_block).await
}

/// A chunk counts as held only with its credit details, without which statements are incomplete.
async fn get_chunk(
    State(gateway): GatewayState,
    Path((shard, height)): Path<(ShardId, Height)>,
) -> ApiResult<Vec<u8>> {
    let name = format!("chunk {height} of shard {shard}, or its credit details");
    let read_chunk = move |store: &Store| match store.get_shard(shard) {
        Some(stored) if stored.credit_details().get(&height)?.is_some() => {
            Ok(stored.chunks().get(&height)?.as_ref().map(encode))
        }
        _ => Ok(None),
    };
    read_store(&gateway, name, read_chunk).await
}

async fn list_snapshots(
    State(gateway): GatewayState,
    Path(shard): Path<ShardId>,
    Query(query): Query<ArchiveListQuery>,
) -> ApiResult<Json<SnapshotListResponse>> {
    let list_summaries = move |store: &Store| {
        Ok(store.get_shard(shard).map(|stored| stored.snapshots().list_complete()))
    };
    let summaries = read_store(&gateway, format!("shard {shard}"), list_summaries).await?;
    Ok(Json(shards::describe_snapshots(shard, &summaries, query)))
}

async fn get_snapshot_part(
    State(gateway): GatewayState,
    Path((shard, height, index)): Path<(ShardId, Height, u32)>,
) -> ApiResult<Vec<u8>> {
    let read_part = move |store: &Store| {
        store
            .get_shard(shard)
            .map_or(Ok(None), |stored| stored.snapshots().read_part(height, index))
    };
    read_store(&gateway, format!("part {index} of snapshot {height} of shard {shard}"), read_part)
        .await
}
