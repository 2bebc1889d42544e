//! Routes, their OpenAPI description, and the limits that apply to every request.

mod accounts;
mod body;
mod chain;
mod codec;
mod connection;
mod epochs;
mod events;
mod history;
mod incarnation;
mod isolation;
mod local;
mod node;
mod payments;
mod server;
mod shards;
mod transactions;

use std::{sync::Arc, time::Duration};

use axum::extract::{DefaultBodyLimit, MatchedPath, Request, State};
use axum::http::{
    Method,
    header::{CONNECTION, CONTENT_TYPE},
};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Router, routing::get};
use basalt_api::limits::MAX_WAIT_MS;
use basalt_api::{ErrorCode, Problem, routes};
use bytes::Bytes;
use tokio::time::{Instant, sleep};
use utoipa::OpenApi;
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use crate::Gateway;
use crate::concurrency::wait_for_eviction;
use codec::{ApiError, ApiResult};
pub use server::ServerOptions;

/// Limit on the time to a response. It exceeds the longest wait that a client can request.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64 + 15_000);

type GatewayState = State<Arc<Gateway>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Basalt",
        description = "Any node answers any request. Send the greatest height that you have seen as \
            `min_height`, with the `Basalt-Incarnation` header of that answer. After a retryable error or a lost response, resend the same signed bytes."
    ),
    components(schemas(
        Problem,
        basalt_api::LedgerEvent,
        basalt_api::HeightEvent,
        basalt_api::StatementOrder,
        basalt_api::WaitStage
    ))
)]
struct ApiDescription;

fn build_router(gateway: Arc<Gateway>) -> Router {
    use utoipa_axum::routes as describe;
    let (router, mut description) = OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(describe!(transactions::submit_transaction))
        .routes(describe!(transactions::get_transaction))
        .routes(describe!(payments::get_payment))
        .routes(describe!(chain::get_head))
        // The routes above can wait for blocks.
        .route_layer(middleware::from_fn_with_state(
            gateway.clone(),
            isolation::end_wait_when_isolated,
        ))
        .routes(describe!(transactions::submit_batch))
        .routes(describe!(transactions::get_statuses))
        .routes(describe!(payments::get_payment_statuses))
        .routes(describe!(accounts::get_account))
        .routes(describe!(accounts::get_account_flags))
        .routes(describe!(accounts::get_statement))
        .routes(describe!(history::get_account_history))
        .routes(describe!(history::get_locks))
        .routes(describe!(history::get_heights))
        .routes(describe!(history::get_shard_history))
        .routes(describe!(history::get_chunk_credits))
        .routes(describe!(events::stream_events))
        .routes(describe!(chain::list_blocks))
        .routes(describe!(chain::get_block))
        .routes(describe!(chain::list_headers))
        .routes(describe!(epochs::list_epochs))
        .routes(describe!(epochs::list_validators))
        .routes(describe!(epochs::list_currencies))
        .routes(describe!(epochs::submit_change))
        .routes(describe!(chain::list_checkpoints))
        .routes(describe!(chain::get_checkpoint))
        .routes(describe!(shards::list_shards))
        .routes(describe!(shards::get_chunk))
        .routes(describe!(shards::list_snapshots))
        .routes(describe!(shards::get_snapshot_part))
        .route_layer(middleware::from_fn_with_state(gateway.clone(), require_confirmed_branch))
        // These routes state nothing about the network's ledger.
        .merge(local::build_local_router().into())
        .route_layer(middleware::from_fn_with_state(gateway.clone(), incarnation::check_request))
        .routes(describe!(chain::get_genesis))
        .routes(describe!(epochs::list_addresses))
        .route_layer(middleware::from_fn_with_state(gateway.clone(), enforce_limits))
        // Diagnostics read no body and never wait.
        .routes(describe!(node::get_node_status))
        .routes(describe!(node::check_health))
        .routes(describe!(node::check_readiness))
        .routes(describe!(node::get_metrics))
        .split_for_parts();
    add_problem_responses(&mut description);
    let description = Bytes::from(description.to_json().expect("the description is serializable"));

    router
        .route(
            routes::OPENAPI,
            get(async move || ([(CONTENT_TYPE, "application/json")], description)),
        )
        .merge(node::build_status_page_router())
        .fallback(async || {
            ApiError::new(ErrorCode::RouteNotFound, format!("{} lists the routes", routes::OPENAPI))
        })
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new(
                ErrorCode::MethodNotAllowed,
                format!("the route does not accept {method}"),
            )
        })
        // `enforce_limits` limits the body.
        .layer(DefaultBodyLimit::disable())
        .layer(middleware::map_response_with_state(gateway.clone(), body::lease_response))
        .layer(middleware::map_response_with_state(gateway.clone(), incarnation::mark_response))
        .layer(middleware::from_fn_with_state(gateway.clone(), record_metrics))
        .layer(middleware::from_fn(connection::track_activity))
        .with_state(gateway)
}

fn add_problem_responses(description: &mut utoipa::openapi::OpenApi) {
    let content = Content::new(Some(Ref::from_schema_name("Problem")));
    let response = ResponseBuilder::new()
        .description("An error")
        .content(routes::PROBLEM_MEDIA_TYPE, content)
        .build();
    let operations =
        description.paths.paths.values_mut().flat_map(|item| [&mut item.get, &mut item.post]);
    for operation in operations.flatten() {
        for status_range in ["4XX", "5XX"] {
            operation.responses.responses.insert(status_range.into(), response.clone().into());
        }
    }
}

async fn require_confirmed_branch(
    State(gateway): GatewayState,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if let Err(problem) = gateway.check_branch(ErrorCode::NodeBehind) {
        return Err(incarnation::attach_stored_notice(&gateway, problem).await.into());
    }
    let response = next.run(request).await;
    // The node may have halted meanwhile. `NodeBehind` would deny that a submission had an effect.
    gateway.check_branch(ErrorCode::ShardUnavailable)?;
    Ok(response)
}

async fn enforce_limits(
    State(gateway): GatewayState,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let respond = async {
        let (parts, body) = request.into_parts();
        let (bytes, _lease) = body::receive_body(&gateway.limits.request_bytes, body).await?;
        Ok(next.run(Request::from_parts(parts, bytes.into())).await)
    };
    tokio::select! {
        biased;
        result = respond => result,
        problem = wait_for_eviction() => {
            Ok(([(CONNECTION, "close")], ApiError::from(problem)).into_response())
        }
        () = sleep(REQUEST_TIMEOUT) => {
            let detail = format!("the request did not finish within {REQUEST_TIMEOUT:?}");
            Err(ApiError::new(ErrorCode::ShardUnavailable, detail))
        }
    }
}

async fn record_metrics(State(gateway): GatewayState, request: Request, next: Next) -> Response {
    let started_at = Instant::now();
    let route = request
        .extensions()
        .get::<MatchedPath>()
        .map_or("unmatched", MatchedPath::as_str)
        .to_owned();
    let response = next.run(request).await;
    let metrics = &gateway.metrics;
    metrics
        .request_seconds
        .get_or_create(&[("route", route)])
        .observe(started_at.elapsed().as_secs_f64());
    if let Some(code) = response.extensions().get::<ErrorCode>() {
        metrics.problems.get_or_create(&[("code", code.as_str())]).inc();
    }
    response
}
