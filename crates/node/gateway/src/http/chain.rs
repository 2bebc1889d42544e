//! Routes that read the genesis, blocks and checkpoints.

use axum::response::{IntoResponse, Response};
use axum::{Json, extract::State};
use basalt_api::limits::{MAX_LISTED_CHECKPOINTS, MAX_RANGE_BLOCKS};
use basalt_api::{
    ArchiveListQuery, BlockRangeQuery, BlockRangeResponse, BlockResponse, BlockSummary,
    CheckpointListResponse, Encoded, ErrorCode, HeadQuery, HeadResponse, HeaderRangeQuery,
    HeaderRangeResponse, IncludedChunkJson, routes, schema,
};
use basalt_types::{BlockBody, ChainSpec, FinalizedBlock, Height, IncludedChunk};
use futures::{StreamExt, TryStreamExt, stream};

use super::GatewayState;
use super::codec::{ApiError, ApiResult, Format, Path, Query, resolve_wait_timeout};
use crate::Gateway;
use crate::concurrency::report_internal_error;

/// Number of blocks that one request for headers loads at a time, from the disk or from peers.
const CONCURRENT_BLOCK_LOADS: usize = 8;

/// Get the genesis, whose hash is the chain id
#[utoipa::path(get, path = routes::GENESIS, tag = "chain",
    responses((status = 200, description = "The genesis file", body = Object)),
)]
pub(super) async fn get_genesis(State(gateway): GatewayState) -> Response {
    Json(gateway.spec.genesis()).into_response()
}

/// Get the latest finalized block, or wait for a height
#[utoipa::path(get, path = routes::HEAD, tag = "chain", params(HeadQuery),
    responses((status = 200, description = "The head", body = HeadResponse)),
)]
pub(super) async fn get_head(
    State(gateway): GatewayState,
    Query(query): Query<HeadQuery>,
) -> ApiResult<Json<HeadResponse>> {
    let head = match query.min_height {
        Some(min_height) => {
            gateway.chain.wait_for_head(min_height, resolve_wait_timeout(query.timeout_ms)).await?
        }
        None => gateway.select_head(None).await?,
    };
    let FinalizedBlock { block, commit } = &head.view.finalized;
    Ok(Json(HeadResponse {
        chain_id: *gateway.spec.chain_id(),
        height: block.header.height,
        hash: block.header.compute_hash(),
        timestamp_ms: block.header.timestamp_ms,
        header: Encoded(block.header.clone()),
        commit: Encoded(commit.clone()),
    }))
}

/// List consecutive blocks in compact form
#[utoipa::path(get, path = routes::BLOCKS, tag = "chain", params(BlockRangeQuery),
    responses((status = 200, description = "The blocks", body = BlockRangeResponse)),
)]
pub(super) async fn list_blocks(
    State(gateway): GatewayState,
    Query(query): Query<BlockRangeQuery>,
) -> ApiResult<Json<BlockRangeResponse>> {
    let height = gateway.select_head(query.min_height).await?.view.height();
    let _permit = gateway.limits.listings.acquire().await?;
    let max_offset =
        u64::from(query.limit.unwrap_or(MAX_RANGE_BLOCKS).clamp(1, MAX_RANGE_BLOCKS)) - 1;
    let first_height =
        query.from_height.unwrap_or(height.saturating_sub(max_offset)).max(Height(1));
    let mut blocks = Vec::new();
    for block_height in
        (first_height.0..=first_height.saturating_add(max_offset).min(height).0).rev()
    {
        match gateway.load_block(Height(block_height)).await {
            Err(problem)
                if matches!(
                    problem.code,
                    ErrorCode::NotRetained | ErrorCode::HistoryUnavailable
                ) && query.from_height.is_none() =>
            {
                break;
            }
            result => blocks.push(summarize_block(&gateway.spec, &result?)),
        }
    }
    blocks.reverse();
    Ok(Json(BlockRangeResponse { height, blocks }))
}

fn summarize_block(
    spec: &ChainSpec,
    FinalizedBlock { block, commit }: &FinalizedBlock,
) -> BlockSummary {
    let chunks: Vec<_> = spec.iter_shards().map(|shard| block.body.find_chunk(shard)).collect();
    BlockSummary {
        height: block.header.height,
        timestamp_ms: block.header.timestamp_ms,
        round: commit.round,
        transaction_counts: chunks
            .iter()
            .map(|&chunk| Some(chunk?.header.transaction_count))
            .collect(),
        delay_blocks: chunks.iter().map(|&chunk| Some(chunk?.header.delay_blocks)).collect(),
        witness_bytes: chunks.iter().map(|&chunk| Some(chunk?.witness_bytes)).collect(),
        certified_after_ms: chunks.iter().map(|&chunk| Some(chunk?.certified_after_ms)).collect(),
        absent_validators: block.body.acknowledgements.as_ref().map(|acknowledgements| {
            let signers = &acknowledgements.aggregate.signers;
            let validators = spec.get_validator_set(block.header.height);
            validators.iter_validators().filter(|id| !signers.contains(id.as_index())).collect()
        }),
    }
}

/// List consecutive headers, to follow their parent links
#[utoipa::path(get, path = routes::HEADERS, tag = "chain", params(HeaderRangeQuery),
    responses((status = 200, description = "The headers", body = HeaderRangeResponse)),
)]
pub(super) async fn list_headers(
    State(gateway): GatewayState,
    Query(query): Query<HeaderRangeQuery>,
) -> ApiResult<Json<HeaderRangeResponse>> {
    gateway.select_head(Some(query.to_height)).await?;
    let _permit = gateway.limits.listings.acquire().await?;
    let headers = stream::iter(query.iter_heights())
        .map(|height| gateway.load_block(height))
        .buffered(CONCURRENT_BLOCK_LOADS)
        .map_ok(|finalized| Encoded(finalized.block.header.clone()));
    Ok(Json(HeaderRangeResponse { headers: headers.try_collect().await? }))
}

/// Get a finalized block
#[utoipa::path(get, path = routes::BLOCK, tag = "chain", params(("height" = u64, Path, example = 1)),
    responses((status = 200, description = "The block",
        content((BlockResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_block(
    State(gateway): GatewayState,
    Path(height): Path<Height>,
    format: Format,
) -> ApiResult<Response> {
    let finalized = gateway.load_block(height).await?;
    let mut chunks = Vec::new();
    for chunk in finalized.block.body.chunks.iter().filter(|_| format == Format::Json) {
        let execution_block = gateway.load_block(chunk.header.get_execution_height()).await?.block;
        chunks.push(describe_certified_chunk(&gateway, &execution_block.body, chunk));
    }
    Ok(format.build_response(finalized, |finalized| describe_block(&gateway, &finalized, chunks)))
}

/// `body` is that of the block at the execution height of `chunk`.
fn describe_certified_chunk(
    gateway: &Gateway,
    body: &BlockBody,
    chunk: &IncludedChunk,
) -> IncludedChunkJson {
    let rules = gateway.get_committee_rules(chunk.header.get_execution_height());
    let table = rules.get_quorum_table(body.version, body.seed.map_or(0, |seed| seed.bias_level));
    let committee = body.seed.and_then(|seed| {
        rules.find_committee(body.version, seed, chunk.header.shard, chunk.committee)
    });
    let size = committee.as_ref().map(|committee| committee.size);
    let members = committee.iter().flat_map(|committee| &committee.members);
    let signers =
        committee.iter().flat_map(|committee| committee.iter_signers(&chunk.endorsements.signers));
    IncludedChunkJson {
        shard: chunk.header.shard,
        hash: chunk.header.compute_hash(),
        state_root: chunk.header.state_root,
        account_count: chunk.header.account_count,
        transaction_count: chunk.header.transaction_count,
        outgoing_credit_count: chunk.header.credit_counts.iter().copied().map(u32::from).sum(),
        delay_blocks: chunk.header.delay_blocks,
        seat_count: chunk.committee.seat_count(),
        skipped_region: (chunk.committee.skipped_region())
            .and_then(|index| Some(rules.find_region_name(index)?.to_owned())),
        quorum: size.unwrap_or_else(|| table.round_up_size(chunk.committee.seat_count())).quorum,
        seats: members.map(|member| (member.validator, member.seat_count)).collect(),
        signers: signers.map(|member| member.validator).collect(),
        endorser_count: chunk.endorsements.signers.iter().count() as u32,
        witness_bytes: chunk.witness_bytes,
        certified_after_ms: chunk.certified_after_ms,
    }
}

fn describe_block(
    gateway: &Gateway,
    FinalizedBlock { block, commit }: &FinalizedBlock,
    chunks: Vec<IncludedChunkJson>,
) -> BlockResponse {
    BlockResponse {
        header: Encoded(block.header.clone()),
        commit: Encoded(commit.clone()),
        height: block.header.height,
        epoch: block.header.epoch,
        hash: block.header.compute_hash(),
        parent_hash: block.header.parent_hash,
        timestamp_ms: block.header.timestamp_ms,
        proposer: block.header.proposer,
        round: commit.round,
        shards_root: block.header.shards_root,
        seed: block.body.seed.map(|seed| seed.hash),
        seed_bias_level: block.body.seed.map_or(0, |seed| seed.bias_level),
        seed_reveal: block.body.seed_reveal,
        chunks,
        omitted_shards: gateway
            .spec
            .iter_shards()
            .filter(|&shard| block.body.find_chunk(shard).is_none())
            .collect(),
    }
}

/// List the checkpoints that this node retains
#[utoipa::path(get, path = routes::CHECKPOINTS, tag = "archive", params(ArchiveListQuery),
    responses((status = 200, description = "The heights", body = CheckpointListResponse)),
)]
pub(super) async fn list_checkpoints(
    State(gateway): GatewayState,
    Query(query): Query<ArchiveListQuery>,
) -> Json<CheckpointListResponse> {
    let range = Height(0)..=query.to_height.unwrap_or(Height(u64::MAX));
    let mut keys = gateway.store.checkpoints().iter_keys_descending(range);
    let max_count = query.to_height.map_or(usize::MAX, |_| MAX_LISTED_CHECKPOINTS);
    let mut heights = Vec::from_iter(keys.by_ref().take(max_count));
    heights.reverse();
    Json(CheckpointListResponse { heights, next_to_height: keys.next() })
}

/// Download the chain state whose hash is a block's `chain_state_hash`
#[utoipa::path(get, path = routes::CHECKPOINT, tag = "archive", params(("height" = u64, Path)),
    responses((status = 200, description = "The state", content((schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_checkpoint(
    State(gateway): GatewayState,
    Path(height): Path<Height>,
) -> ApiResult<Vec<u8>> {
    let _permit = gateway.limits.downloads.acquire().await?;
    let store = gateway.store.clone();
    let read_record = move || store.checkpoints().get(&height).map_err(report_internal_error);
    gateway.limits.disk_reads.run_blocking(read_record).await?.ok_or_else(|| {
        ApiError::new(
            ErrorCode::NotRetained,
            format!("the node retains no checkpoint at height {height}"),
        )
    })
}
