//! Routes that look up payments by sender and id.

use axum::{Extension, extract::State, response::Response};
use basalt_api::limits::MAX_STATUS_PAYMENTS;
use basalt_api::{
    PaymentIdText, PaymentResponse, PaymentStatusQuery, PaymentStatusRequest,
    PaymentStatusResponse, TransactionQuery, TransactionState, routes, schema,
};
use basalt_types::AccountId;
use futures::future::OptionFuture;

use super::codec::{ApiError, ApiResult, Body, Format, Path, Query};
use super::{GatewayState, transactions::resolve_wait};
use crate::{access::Caller, concurrency::check_item_count};

/// Look up a payment by its sender and id
#[utoipa::path(get, path = routes::PAYMENT, tag = "payments",
    params(("id" = schema::AccountId, Path, example = "BP95-1"), ("payment_id" = schema::PaymentIdText, Path), TransactionQuery),
    responses((status = 200, description = "The status",
        content((PaymentResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_payment(
    State(gateway): GatewayState,
    Path((from, text)): Path<(AccountId, PaymentIdText)>,
    Query(query): Query<TransactionQuery>,
    format: Format,
) -> ApiResult<Response> {
    let key = text.verify_key(from).map_err(ApiError::from_parse_error)?;
    let (payment_id, wait) = (key.payment_id, resolve_wait(&query));
    let view = gateway.select_head(query.min_height).await?.view;
    let (view, mut findings) = gateway.wait_for_payment(key, view, wait, None).await;
    let proof = (query.proof == Some(true)).then(|| gateway.prove_payments(&mut findings));
    let proof = OptionFuture::from(proof).await;
    let payment = findings.get_status(&key)?;
    let response = PaymentResponse { from, payment_id, height: view.height(), payment, proof };
    Ok(format.build_response(response, |response| response))
}

/// Look up many payments at one height
#[utoipa::path(post, path = routes::PAYMENT_STATUS, tag = "payments", params(PaymentStatusQuery),
    request_body(content((PaymentStatusRequest = "application/json"), (schema::Binary = "application/octet-stream"))),
    responses((status = 200, description = "A status per payment",
        content((PaymentStatusResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_payment_statuses(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Query(query): Query<PaymentStatusQuery>,
    format: Format,
    body: Body<PaymentStatusRequest, PaymentStatusRequest>,
) -> ApiResult<Response> {
    let (Body::Json(request) | Body::Binary(request)) = body;
    check_item_count("payments", request.payments.len(), MAX_STATUS_PAYMENTS)?;
    caller.check_accounts(request.payments.iter().map(|key| key.from))?;
    let view = gateway.select_head(query.min_height).await?.view;
    let (view, mut findings) = gateway.find_recent_payments(&request.payments, view).await;
    let proof = (query.proof == Some(true)).then(|| gateway.prove_payments(&mut findings));
    let proof = OptionFuture::from(proof).await;
    // Clients ask again for `unknown` payments, and take a response that decides none as final.
    let results = || request.payments.iter().map(|key| findings.get_status(key));
    if results().all(|result| result.is_err())
        && let Some(problem) = results().filter_map(Result::err).find(|problem| problem.retryable)
    {
        return Err(problem.into());
    }
    let get_status = |key| findings.get_status(key).unwrap_or(TransactionState::Unknown.into());
    let payments = request.payments.iter().map(get_status).collect();
    let response = PaymentStatusResponse { height: view.height(), payments, proof };
    Ok(format.build_response(response, |response| response))
}
