//! Routes that submit transactions and report their status.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, extract::State, http::StatusCode};
use basalt_api::limits::MAX_STATUS_IDS;
use basalt_api::{
    BatchItem, BatchRequest, BatchResponse, BinaryBatch, Disposition, ErrorCode, Problem,
    ReadQuery, StatusRequest, StatusResponse, SubmitRequest, TransactionIdText, TransactionQuery,
    TransactionResponse, TransactionState, WaitStage, routes, schema,
};
use basalt_types::{Hash, Operation, SignedTransaction, TransactionId};
use tokio::time::Instant;

use super::GatewayState;
use super::codec::{ApiResult, Body, Format, Path, Query, resolve_wait_timeout};
use crate::routing::build_unavailable_problem;
use crate::{
    Gateway,
    concurrency::check_item_count,
    service::{ClientKind, Confirmation},
};
use crate::{access::Caller, chain_view::BlockView};

/// The JSON form of [`StatusRequest`], with the form of each id.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TextStatusRequest {
    ids: Vec<TransactionIdText>,
}

/// Returns whether `text` has no check digits and cannot execute at the next height.
fn may_be_mistyped(gateway: &Gateway, text: TransactionIdText, state: TransactionState) -> bool {
    !text.has_check_digits && !state.is_executed() && {
        let max_expiry_blocks = u64::from(gateway.spec.parameters().max_expiry_blocks);
        let max_expiry_height =
            gateway.chain.get_head_height().next().saturating_add(max_expiry_blocks);
        state == TransactionState::Expired || text.id.expiry_height > max_expiry_height
    }
}

pub(super) fn resolve_wait(query: &TransactionQuery) -> Option<(WaitStage, Instant)> {
    query.wait.map(|stage| (stage, Instant::now() + resolve_wait_timeout(query.timeout_ms)))
}

/// The memory of one id's look-up, status and JSON.
const STATUS_BYTES: usize = 512;

/// Submit a transaction
///
/// Submitting the same transaction or payment again is always safe, and returns the first outcome.
#[utoipa::path(post, path = routes::TRANSACTIONS, tag = "transactions", params(TransactionQuery),
    request_body(content((SubmitRequest = "application/json"), (schema::Binary = "application/octet-stream"))),
    responses(
        (status = 200, description = "The transaction has executed or expired", body = TransactionResponse),
        (status = 202, description = "The transaction is accepted or pending", body = TransactionResponse),
    ),
)]
pub(super) async fn submit_transaction(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Query(query): Query<TransactionQuery>,
    kind: ClientKind,
    body: Body<SubmitRequest, (Hash, SignedTransaction)>,
) -> ApiResult<(StatusCode, Json<TransactionResponse>)> {
    let wait = resolve_wait(&query);
    caller.check_senders([match &body {
        Body::Json(request) => request.transaction.from,
        Body::Binary((_, signed)) => signed.transaction.from,
    }])?;
    let (chain_id, (transactions, key_problems)) = match body {
        Body::Json(SubmitRequest { chain_id, transaction }) => {
            (chain_id, gateway.convert_transactions(&[transaction], query.min_height, kind).await?)
        }
        Body::Binary((chain_id, signed)) => {
            let key_problems = gateway.list_key_problems(std::slice::from_ref(&signed), kind);
            (chain_id, (vec![signed], key_problems))
        }
    };
    let transaction = transactions[0].transaction.clone();
    let batch = BinaryBatch { chain_id, transactions };
    let accepted_height = gateway.chain.get_head_height();
    // Boxing frees the state of the submission before the wait.
    let BatchResponse { height, mut results } =
        Box::pin(gateway.submit_batch(batch, key_problems, query.min_height, &caller)).await?;
    let BatchItem { id, status, error } = results.remove(0);
    let needs_read =
        error.as_ref().map_or(wait.is_some() || status.state.is_executed(), |problem| {
            problem.code == ErrorCode::PaymentConflict
        });
    let payment_id = transaction.replay_key.get_payment_id();
    let response =
        TransactionResponse { id, payment_id, height, status, operation: None, proof: None };
    let mut result = error.map_or(Ok(response), Err);

    if needs_read {
        let is_accepted = status.state == TransactionState::Accepted;
        let includes_proof = query.proof == Some(true);
        let read_latest = async {
            let view = gateway.select_head(height.or(query.min_height)).await?.view;
            if is_accepted {
                let submitted = (id, &transaction);
                return gateway
                    .wait_for_accepted(submitted, accepted_height, view, wait, includes_proof)
                    .await;
            }
            let confirmation = Confirmation::EveryAbsence;
            Box::pin(gateway.read_submission(
                &transaction,
                view,
                wait,
                includes_proof,
                confirmation,
            ))
            .await
        };
        match Box::pin(read_latest).await {
            Ok(latest) if is_accepted || latest.status.state.is_executed() => result = Ok(latest),
            Err(problem) if problem.disposition == Disposition::Rejected => result = Err(problem),
            // `accepted` is complete without the read. The result of an executed transaction is not:
            // it lacks the proof, and for a repeat it has the wrong id.
            Err(_) if is_accepted => {}
            latest => {
                let shard = gateway.spec.get_shard(transaction.from);
                let problem = latest.err().unwrap_or_else(|| build_unavailable_problem(shard));
                result = Err(Problem { disposition: Disposition::Unknown, ..problem });
            }
        }
    }
    let response = result?;
    if response.status.state == TransactionState::Expired
        && transaction.replay_key.get_sequence().is_some()
    {
        let detail = "the approvals may have executed under another expiry_height; read the sender's sequence";
        let problem = Problem::new(ErrorCode::Expired, detail);
        return Err(Problem { disposition: Disposition::Unknown, ..problem }.into());
    }
    let is_undecided =
        matches!(response.status.state, TransactionState::Accepted | TransactionState::Pending);
    Ok((if is_undecided { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(response)))
}

/// Submit independent transactions
///
/// With `application/octet-stream` in `Content-Type` or `Accept`, that body is binary.
#[utoipa::path(post, path = routes::TRANSACTION_BATCH, tag = "transactions", params(ReadQuery),
    request_body(content((BatchRequest = "application/json"), (schema::Binary = "application/octet-stream"))),
    responses((status = 200, description = "A result per transaction",
        content((BatchResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn submit_batch(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
    format: Format,
    kind: ClientKind,
    body: Body<BatchRequest, BinaryBatch>,
) -> ApiResult<Response> {
    let (batch, key_problems) = match body {
        Body::Json(BatchRequest { chain_id, transactions }) => {
            caller.check_senders(transactions.iter().map(|transaction| transaction.from))?;
            let (transactions, key_problems) =
                gateway.convert_transactions(&transactions, query.min_height, kind).await?;
            (BinaryBatch { chain_id, transactions }, key_problems)
        }
        Body::Binary(batch) => {
            caller
                .check_senders(batch.transactions.iter().map(|signed| signed.transaction.from))?;
            let key_problems = gateway.list_key_problems(&batch.transactions, kind);
            (batch, key_problems)
        }
    };
    let response = gateway.submit_batch(batch, key_problems, query.min_height, &caller).await?;
    Ok(format.build_response(response, |response| response))
}

/// Get the status of many transactions at one height
///
/// With `application/octet-stream` in `Content-Type` or `Accept`, that body is binary.
#[utoipa::path(post, path = routes::TRANSACTION_STATUS, tag = "transactions", params(ReadQuery),
    request_body(content((StatusRequest = "application/json"), (schema::Binary = "application/octet-stream"))),
    responses((status = 200, description = "A status per id",
        content((StatusResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn get_statuses(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
    format: Format,
    body: Body<TextStatusRequest, StatusRequest>,
) -> ApiResult<Response> {
    let texts = match body {
        Body::Json(request) => request.ids,
        Body::Binary(request) => request.ids.into_iter().map(TransactionIdText::from).collect(),
    };
    check_item_count("ids", texts.len(), MAX_STATUS_IDS)?;
    caller.check_accounts(texts.iter().map(|text| text.id.from))?;
    let view = gateway.select_head(query.min_height).await?.view;
    gateway.limits.read_memory.reserve_bytes(texts.len() * STATUS_BYTES).await?;
    let ids = Vec::from_iter(texts.iter().map(|text| text.id));
    let statuses = gateway.read_statuses(&ids, &view, Confirmation::ExpiredOnly).await;
    let statuses = statuses.into_iter().zip(texts).map(|(status, text)| {
        let status = status.ok().filter(|status| !may_be_mistyped(&gateway, text, status.state));
        status.unwrap_or(TransactionState::Unknown.into())
    });
    let statuses = statuses.collect();
    Ok(format
        .build_response(StatusResponse { height: view.height(), statuses }, |response| response))
}

/// Returns whether the transaction has taken effect, and `caller` has an account of its legs or its settler.
fn has_party(gateway: &Gateway, caller: &Caller, response: &TransactionResponse) -> bool {
    let json = response.operation.as_ref().filter(|_| response.status.decline_reason.is_none());
    let Some(operation) = json.and_then(|json| json.to_operation(&gateway.spec).ok()) else {
        return false;
    };
    let mut legs = operation.find_legs().into_iter().flat_map(|legs| legs.iter());
    matches!(operation, Operation::Transfer { to, .. } if caller.has_account(to))
        || legs.any(|leg| caller.has_account(leg.from) || caller.has_account(leg.to))
        || operation.find_hold_terms().is_some_and(|terms| caller.has_account(terms.settler))
}

/// Returns `view` or a later block, as of which `caller` is a [party](has_party) to the transaction `id`.
/// The refusal after `None` is final, so that needs the read barrier and more than a replica's claim.
async fn find_party_view(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    id: TransactionId,
    view: Arc<BlockView>,
) -> Result<Option<Arc<BlockView>>, Problem> {
    let check_view = async |view: Arc<BlockView>, confirmation| match gateway
        .read_transaction(id, view.clone(), None, false, confirmation)
        .await
    {
        Ok(response) => Ok(has_party(gateway, caller, &response).then_some(view)),
        Err(problem) if problem.retryable => Err(problem),
        Err(_) => Ok(None),
    };
    match check_view(view, Confirmation::ExpiredOnly).await? {
        None => check_view(gateway.select_head(None).await?.view, Confirmation::EveryAbsence).await,
        view => Ok(view),
    }
}

/// Get the status of a transaction
#[utoipa::path(get, path = routes::TRANSACTION, tag = "transactions",
    params(("id" = schema::TransactionId, Path), TransactionQuery),
    responses((status = 200, description = "The status", body = TransactionResponse)),
)]
pub(super) async fn get_transaction(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Path(text): Path<TransactionIdText>,
    Query(query): Query<TransactionQuery>,
) -> ApiResult<Response> {
    let wait = resolve_wait(&query);
    let mut view = gateway.select_head(query.min_height).await?.view;
    let confirmation = Confirmation::ExpiredOnly;
    if let Err(refusal) = caller.check_accounts([text.id.from]) {
        view = Box::pin(find_party_view(&gateway, &caller, text.id, view)).await?.ok_or(refusal)?;
    }
    let response = gateway
        .read_transaction(text.id, view, wait, query.proof == Some(true), confirmation)
        .await?;
    if may_be_mistyped(&gateway, text, response.status.state) {
        let detail =
            format!("check the id: {text} has no check digits, and no executed transaction has it");
        return Err(Problem::new(ErrorCode::TransactionNotFound, detail).into());
    }
    if response.status.state == TransactionState::Expired {
        let view = gateway.select_head(response.height).await?.view;
        Box::pin(gateway.check_executed_copies(text.id, &view)).await?;
    }
    if text.has_check_digits || response.status.state.is_executed() {
        return Ok(Json(response).into_response());
    }
    // Check digits would make a mistyped id look verified.
    let mut body = serde_json::json!(response);
    body["id"] = text.to_string().into();
    Ok(Json(body).into_response())
}
