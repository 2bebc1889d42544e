//! Routes that read accounts.

use axum::{Extension, Json, extract::State, response::Response};
use basalt_api::{
    AccountFlagsRequest, AccountFlagsResponse, AccountLeavesRequest, AccountQuery, AccountResponse,
    ReadQuery, StatementQuery, StatementResponse, routes, schema,
};
use basalt_types::{AccountId, encoding::encode_exactly};

use super::GatewayState;
use super::codec::{ApiResult, Body, Format, Path, Query};
use crate::access::{Caller, Role};

/// Get an account's balances, keys, status and nonces
#[utoipa::path(get, path = routes::ACCOUNT, tag = "accounts",
    params(("id" = schema::AccountId, Path, example = "BP95-1"), AccountQuery),
    responses((status = 200, description = "The account", body = AccountResponse)),
)]
pub(super) async fn get_account(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Path(id): Path<AccountId>,
    Query(query): Query<AccountQuery>,
) -> ApiResult<Json<AccountResponse>> {
    Ok(Json(match caller.has_role(Role::Ledger) {
        true => gateway.read_account(id, query).await?,
        false => Box::pin(gateway.read_private_account(id, query)).await?,
    }))
}

/// List which of many accounts are frozen or closed
#[utoipa::path(post, path = routes::ACCOUNT_FLAGS, tag = "accounts", params(ReadQuery),
    request_body(content((AccountFlagsRequest = "application/json"), (schema::Binary = "application/octet-stream"))),
    responses((status = 200, description = "The accounts with each flag",
        content((AccountFlagsResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_account_flags(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
    format: Format,
    body: Body<AccountFlagsRequest, AccountFlagsRequest>,
) -> ApiResult<Response> {
    let (Body::Json(request) | Body::Binary(request)) = body;
    let mut response = gateway.read_account_flags(&request.accounts, query.min_height).await?;
    // Every payer must be able to learn that a recipient is closed.
    response.frozen.retain(|&account| caller.has_account(account));
    Ok(format.build_response(response, |response| response))
}

/// Prove the leaves of many accounts of one shard
#[utoipa::path(post, path = routes::ACCOUNT_LEAVES, tag = "accounts", params(ReadQuery),
    request_body(content((AccountLeavesRequest = "application/json"), (schema::Binary = "application/octet-stream"))),
    responses((status = 200, description = "An `AccountLeavesProof`", body = schema::Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_account_leaves(
    State(gateway): GatewayState,
    Query(query): Query<ReadQuery>,
    body: Body<AccountLeavesRequest, AccountLeavesRequest>,
) -> ApiResult<Vec<u8>> {
    let (Body::Json(request) | Body::Binary(request)) = body;
    Ok(encode_exactly(&gateway.prove_account_leaves(request.accounts, query.min_height).await?))
}

/// Get one page of an account's debits and credits
#[utoipa::path(get, path = routes::STATEMENT, tag = "accounts",
    params(("id" = schema::AccountId, Path, example = "BP95-1"), StatementQuery),
    responses((status = 200, description = "The page", body = StatementResponse)),
)]
pub(super) async fn get_statement(
    State(gateway): GatewayState,
    Path(id): Path<AccountId>,
    Query(query): Query<StatementQuery>,
) -> ApiResult<Json<StatementResponse>> {
    Ok(Json(gateway.read_statement(id, query).await?))
}
