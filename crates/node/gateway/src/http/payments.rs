//! Routes that look up payments by sender and id.

use axum::{extract::State, response::Response};
use basalt_api::limits::MAX_STATUS_PAYMENTS;
use basalt_api::{
    PaymentKey, PaymentResponse, PaymentStatusQuery, PaymentStatusRequest, PaymentStatusResponse,
    TransactionQuery, TransactionState, routes, schema,
};
use basalt_types::{AccountId, PaymentId};
use futures::future::OptionFuture;

use super::codec::{ApiResult, Body, Format, Path, Query};
use super::{GatewayState, transactions::resolve_wait};
use crate::concurrency::check_item_count;

/// Look up a payment by its sender and id
#[utoipa::path(get, path = routes::PAYMENT, tag = "payments",
    params(("id" = schema::AccountId, Path, example = "BP95-1"), ("payment_id" = schema::PaymentId, Path), TransactionQuery),
    responses((status = 200, description = "The status",
        content((PaymentResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_payment(
    State(gateway): GatewayState,
    Path((from, payment_id)): Path<(AccountId, PaymentId)>,
    Query(query): Query<TransactionQuery>,
    format: Format,
) -> ApiResult<Response> {
    let (key, wait) = (PaymentKey { from, payment_id }, resolve_wait(&query));
    let view = gateway.select_head(query.min_height).await?.view;
    let (view, findings) = gateway.wait_for_payment(key, view, wait, None).await;
    let payment = findings.get_status(&key)?;
    let proof = (query.proof == Some(true)).then(|| gateway.prove_payments(findings));
    let proof = OptionFuture::from(proof).await.transpose()?;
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
    Query(query): Query<PaymentStatusQuery>,
    format: Format,
    body: Body<PaymentStatusRequest, PaymentStatusRequest>,
) -> ApiResult<Response> {
    let (Body::Json(request) | Body::Binary(request)) = body;
    check_item_count("payments", request.payments.len(), MAX_STATUS_PAYMENTS)?;
    let view = gateway.select_head(query.min_height).await?.view;
    let findings = gateway.find_payments(&request.payments, &view).await;
    let get_status = |key| findings.get_status(key).unwrap_or(TransactionState::Unknown.into());
    let payments = request.payments.iter().map(get_status).collect();
    let proof = (query.proof == Some(true)).then(|| gateway.prove_payments(findings));
    let proof = OptionFuture::from(proof).await.transpose()?;
    let response = PaymentStatusResponse { height: view.height(), payments, proof };
    Ok(format.build_response(response, |response| response))
}
