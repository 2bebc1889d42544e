//! Routes that read accounts.

use axum::{Json, extract::State};
use basalt_api::{
    AccountQuery, AccountResponse, StatementQuery, StatementResponse, routes, schema,
};
use basalt_types::AccountId;

use super::GatewayState;
use super::codec::{ApiResult, Path, Query};

/// Get an account's balances, key and nonces
#[utoipa::path(get, path = routes::ACCOUNT, tag = "accounts",
    params(("id" = schema::AccountId, Path, example = "BP95-1"), AccountQuery),
    responses((status = 200, description = "The account", body = AccountResponse)),
)]
pub(super) async fn get_account(
    State(gateway): GatewayState,
    Path(id): Path<AccountId>,
    Query(query): Query<AccountQuery>,
) -> ApiResult<Json<AccountResponse>> {
    Ok(Json(gateway.read_account(id, query).await?))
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
