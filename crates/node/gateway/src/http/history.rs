//! Routes that prove history. Their responses are always binary.

use axum::{Extension, extract::State};
use basalt_api::{AccountHistoryQuery, LockQuery, ShardHistoryQuery, TimeQuery, routes, schema};
use basalt_api::{ErrorCode, Problem, limits::MAX_BINARY_RESPONSE_BYTES};
use basalt_types::encoding::{count_encoded_bytes, encode, encode_exactly};
use basalt_types::{AccountId, Height, ShardId};
use borsh::BorshSerialize;

use super::GatewayState;
use super::codec::{ApiResult, Path, Query};
use super::shards::check_shard;
use crate::access::{Caller, Role};

/// Encodes a page, unless clients would refuse its size. Only a single height makes one that large.
fn encode_page(page: &impl BorshSerialize) -> ApiResult<Vec<u8>> {
    let byte_count = count_encoded_bytes(page);
    if byte_count > MAX_BINARY_RESPONSE_BYTES {
        let detail = format!(
            "the proof of one height has {byte_count} bytes, and the limit is {MAX_BINARY_RESPONSE_BYTES}; \
             read that height from the statement or the event stream of a node that you trust"
        );
        return Err(Problem::new(ErrorCode::RequestTooLarge, detail).into());
    }
    Ok(encode_exactly(page))
}

/// Prove the events and balances of an account in a range of heights
#[utoipa::path(get, path = routes::ACCOUNT_HISTORY, tag = "history",
    params(("id" = schema::AccountId, Path, example = "BP95-1"), AccountHistoryQuery),
    responses((status = 200, description = "An `AccountHistoryProof`", body = schema::Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_account_history(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Path(id): Path<AccountId>,
    Query(query): Query<AccountHistoryQuery>,
) -> ApiResult<Vec<u8>> {
    encode_page(&match caller.has_role(Role::Ledger) {
        true => gateway.prove_account_history(id, query).await?,
        false => gateway.prove_private_history(id, query).await?,
    })
}

/// Prove the payout locks of an account, newest first
#[utoipa::path(get, path = routes::LOCKS, tag = "history",
    params(("id" = schema::AccountId, Path, example = "BP95-1"), LockQuery),
    responses((status = 200, description = "A `LockHistoryProof`", body = schema::Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_locks(
    State(gateway): GatewayState,
    Path(id): Path<AccountId>,
    Query(query): Query<LockQuery>,
) -> ApiResult<Vec<u8>> {
    Ok(encode(&gateway.prove_locks(id, query).await?))
}

/// Prove which blocks precede a time
#[utoipa::path(get, path = routes::HEIGHTS, tag = "history", params(TimeQuery),
    responses((status = 200, description = "A `TimeProof`", body = schema::Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_heights(
    State(gateway): GatewayState,
    Query(query): Query<TimeQuery>,
) -> ApiResult<Vec<u8>> {
    Ok(encode(&gateway.prove_time(query).await?))
}

/// Prove the events of a shard from a height on
#[utoipa::path(get, path = routes::SHARD_HISTORY, tag = "history",
    params(("shard" = u16, Path, example = 0), ShardHistoryQuery),
    responses((status = 200, description = "A `ShardHistoryProof`", body = schema::Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_shard_history(
    State(gateway): GatewayState,
    Path(shard): Path<ShardId>,
    Query(query): Query<ShardHistoryQuery>,
) -> ApiResult<Vec<u8>> {
    check_shard(&gateway.spec, shard)?;
    encode_page(&gateway.prove_shard_history(shard, query).await?)
}

/// Get the transfers behind the credits that a chunk applies
#[utoipa::path(get, path = routes::CHUNK_CREDITS, tag = "history",
    params(("shard" = u16, Path, example = 0), ("height" = u64, Path, example = 2)),
    responses((status = 200, description = "The `CreditDetails`", body = schema::Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_chunk_credits(
    State(gateway): GatewayState,
    Path((shard, height)): Path<(ShardId, Height)>,
) -> ApiResult<Vec<u8>> {
    check_shard(&gateway.spec, shard)?;
    Ok(gateway.encode_credit_details(shard, height).await?)
}

#[cfg(test)]
mod tests {
    use axum::{http::StatusCode, response::IntoResponse};

    use super::*;

    #[test]
    fn refuses_only_a_page_above_the_limit_of_clients() {
        let get_status = |byte_count: usize| {
            encode_page(&vec![0_u8; byte_count - size_of::<u32>()]).into_response().status()
        };
        assert_eq!(get_status(MAX_BINARY_RESPONSE_BYTES), StatusCode::OK);
        assert_eq!(get_status(MAX_BINARY_RESPONSE_BYTES + 1), StatusCode::PAYLOAD_TOO_LARGE);
    }
}
