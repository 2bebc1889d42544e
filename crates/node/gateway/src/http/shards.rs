//! Routes that read shards, chunks and snapshots.

use axum::{Json, extract::State, response::Response};
use basalt_api::limits::MAX_LISTED_SNAPSHOTS;
use basalt_api::{
    ArchiveListQuery, ChunkResponse, CreditJson, ErrorCode, ExecutedTransaction, ReadQuery,
    ReceiptBatchJson, ShardListResponse, ShardOverview, SnapshotJson, SnapshotListResponse,
    TransactionJson, TransactionStatus, get_currency_code, routes, schema,
};
use basalt_runtime::count_snapshot_parts;
use basalt_types::{ChainSpec, Chunk, Height, ShardId, ShardSummary};

use super::GatewayState;
use super::codec::{ApiError, ApiResult, Format, Path, Query};
use crate::decoded_size::DecodedSize;
use crate::replica::{
    MAX_PAGE_BYTES, SnapshotListQuery, SnapshotPageQuery, SnapshotPartQuery, SnapshotRangeQuery,
};
use crate::routing::Route;

pub(super) fn check_shard(spec: &ChainSpec, shard: ShardId) -> ApiResult<()> {
    let shard_count = spec.shard_count();
    if shard.0 < shard_count {
        return Ok(());
    }
    Err(ApiError::new(
        ErrorCode::ShardNotFound,
        format!("shard {shard} must be below shard_count {shard_count}"),
    ))
}

/// List the state roots, inboxes and replicas of all shards
#[utoipa::path(get, path = routes::SHARDS, tag = "chain", params(ReadQuery),
    responses((status = 200, description = "The shards", body = ShardListResponse)),
)]
pub(super) async fn list_shards(
    State(gateway): GatewayState,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<ShardListResponse>> {
    let head = gateway.select_head(query.min_height).await?;
    let placement = gateway.replicas.get_placement();
    let chain_head = gateway.chain_head.lock().clone();
    let shards = gateway.spec.iter_shards().zip(&head.view.summaries).map(|(shard, summary)| {
        let inbox = head.ledger.get_inbox(shard);
        ShardOverview {
            shard,
            state_root: summary.state_root,
            account_count: summary.account_count,
            last_chunk_height: summary.last_chunk.height,
            inbox_batch_count: inbox.len() as u32,
            inbox_credit_count: inbox.iter().map(|entry| u32::from(entry.credit_count)).sum(),
            is_stalled: head.ledger.is_stalled(shard),
            controller: gateway
                .spec
                .find_controller(gateway.spec.get_registrar_account(shard), head.ledger.height()),
            replicas: placement.get_replicas(shard).to_vec(),
            learners: placement.get_learners(shard).to_vec(),
            certified_snapshot_height: chain_head
                .as_ref()
                .and_then(|head| head.state().snapshot_cycles().find_certified(shard))
                .map(|cycle| cycle.snapshot_height()),
        }
    });
    Ok(Json(ShardListResponse { height: head.view.height(), shards: shards.collect() }))
}

/// Get the transactions, outcomes and applied credits of a finalized chunk
#[utoipa::path(get, path = routes::CHUNK, tag = "chain",
    params(("shard" = u16, Path, example = 0), ("height" = u64, Path, example = 2)),
    responses((status = 200, description = "The chunk",
        content((ChunkResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_chunk(
    State(gateway): GatewayState,
    Path((shard, height)): Path<(ShardId, Height)>,
    format: Format,
) -> ApiResult<Response> {
    check_shard(&gateway.spec, shard)?;
    let (chunk, spec) = (gateway.load_chunk(shard, height).await?, gateway.spec.clone());
    let mut debit_heights = Vec::new();
    for batch in chunk.body.incoming.iter().filter(|_| format == Format::Json) {
        debit_heights.push(gateway.find_debit_height(batch.id, &chunk.header).await?);
    }
    // Its JSON form exists as values and as text, and has each signature in hexadecimal.
    let size_factor = if format == Format::Json { 8 } else { 1 };
    gateway.limits.read_memory.reserve_bytes(size_factor * chunk.count_heap_bytes()).await?;
    // Encoding megabytes would delay the other tasks of the runtime.
    let encode_chunk = move || {
        Ok(format.build_response(chunk, |chunk| describe_chunk(&spec, &chunk, debit_heights)))
    };
    Ok(gateway.limits.chunk_encodings.run_blocking(encode_chunk).await?)
}

fn describe_chunk(
    spec: &ChainSpec,
    Chunk { header, body }: &Chunk,
    debit_heights: Vec<Option<Height>>,
) -> ChunkResponse {
    let applied_batches = body.incoming.iter().zip(debit_heights).map(|(batch, debit_height)| {
        let credits = batch.credits.iter().map(|credit| CreditJson {
            account: credit.account,
            currency: get_currency_code(spec, credit.currency),
            amount: credit.amount,
        });
        ReceiptBatchJson {
            source_shard: batch.id.source,
            debit_height,
            execution_height: batch.id.height,
            credits: credits.collect(),
            is_partial: header.find_partial_batch(batch.id).is_some(),
        }
    });
    let transactions = body.transactions.iter().zip(&body.outcomes).map(|(signed, &outcome)| {
        let status = TransactionStatus::from_outcome(outcome, false, header.height, None);
        ExecutedTransaction {
            id: signed.transaction.compute_id(spec.chain_id()),
            transaction: TransactionJson::from_signed(spec, signed),
            decline_reason: status.decline_reason,
            declined_leg: status.declined_leg,
            opened_account: status.opened_account,
        }
    });
    ChunkResponse {
        shard: header.shard,
        height: header.height,
        hash: header.compute_hash(),
        previous_height: header.previous.height,
        state_root: header.state_root,
        applied_batches: applied_batches.collect(),
        transactions: transactions.collect(),
    }
}

/// List the snapshots that one replica of a shard retains
#[utoipa::path(get, path = routes::SNAPSHOTS, tag = "archive", params(("shard" = u16, Path, example = 0), ArchiveListQuery),
    responses((status = 200, description = "The snapshots", body = SnapshotListResponse)),
)]
pub(super) async fn list_snapshots(
    State(gateway): GatewayState,
    Path(shard): Path<ShardId>,
    Query(query): Query<ArchiveListQuery>,
) -> ApiResult<Json<SnapshotListResponse>> {
    check_shard(&gateway.spec, shard)?;
    let route = Route::new(&gateway, shard);
    let summaries = match query.to_height {
        Some(to_height) => route.fetch_valid_reply(&SnapshotPageQuery(to_height), |_| true).await?,
        None => route.fetch_valid_reply(&SnapshotListQuery, |_| true).await?,
    };
    Ok(Json(describe_snapshots(shard, &summaries, query)))
}

/// Describes those of the ascending `summaries` that `query` selects.
pub(super) fn describe_snapshots(
    shard: ShardId,
    summaries: &[ShardSummary],
    ArchiveListQuery { to_height }: ArchiveListQuery,
) -> SnapshotListResponse {
    let end = summaries.partition_point(|summary| {
        to_height.is_none_or(|to_height| summary.last_chunk.height <= to_height)
    });
    let start = to_height.map_or(0, |_| end.saturating_sub(MAX_LISTED_SNAPSHOTS));
    let next_to_height = summaries[..start].last().map(|summary| summary.last_chunk.height);
    let snapshots = summaries[start..end].iter().map(|summary| SnapshotJson {
        height: summary.last_chunk.height,
        chunk_hash: summary.last_chunk.hash,
        state_root: summary.state_root,
        account_count: summary.account_count,
        payments: basalt_api::Encoded(summary.payments),
        hold_count: summary.hold_count,
        part_count: count_snapshot_parts(summary),
    });
    SnapshotListResponse { shard, snapshots: snapshots.collect(), next_to_height }
}

/// Download one part of a snapshot
///
/// The client verifies the part against a finalized state root.
#[utoipa::path(get, path = routes::SNAPSHOT_PART, tag = "archive",
    params(
        ("shard" = u16, Path, example = 0),
        ("height" = u64, Path, example = 0),
        ("index" = u32, Path, example = 0),
    ),
    responses((status = 200, description = "The part", content((schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_snapshot_part(
    State(gateway): GatewayState,
    Path((shard, height, index)): Path<(ShardId, Height, u32)>,
) -> ApiResult<Vec<u8>> {
    check_shard(&gateway.spec, shard)?;
    let _permit = gateway.limits.downloads.acquire().await?;
    let (part, mut route) = (SnapshotPartQuery { height, index }, Route::new(&gateway, shard));
    'sources: while let Some(mut bytes) = route.fetch_next_reply(&part).await {
        let mut page_length = bytes.len();
        while page_length == MAX_PAGE_BYTES {
            if bytes.len() > basalt_store::MAX_PART_BYTES {
                route.reject_reply();
                continue 'sources;
            }
            let query = SnapshotRangeQuery { part: part.clone(), offset: bytes.len() as u32 };
            match route.repeat_source().fetch_valid_reply(&query, |_| true).await {
                Ok(page) => {
                    page_length = page.len();
                    bytes.extend(page);
                }
                Err(problem) => {
                    route.record_problem(problem);
                    continue 'sources;
                }
            }
        }
        return Ok(bytes);
    }
    Err(route.build_problem().into())
}
