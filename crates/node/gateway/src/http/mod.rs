//! Routes, their OpenAPI description, and the limits that apply to every request.

mod accounts;
mod chain;
mod codec;
mod events;
mod node;
mod server;
mod shards;
mod transactions;

use std::{sync::Arc, time::Duration};

use axum::body::HttpBody;
use axum::extract::{DefaultBodyLimit, MatchedPath, Request, State};
use axum::http::{Method, header::CONTENT_TYPE};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::{Router, routing::get};
use basalt_api::limits::{MAX_BODY_BYTES, MAX_WAIT_MS};
use basalt_api::{ErrorCode, Problem, routes};
use bytes::Bytes;
use tokio::time::{Instant, timeout};
use utoipa::OpenApi;
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use crate::Gateway;
use codec::{ApiError, ApiResult};

/// Limit on the time to a response. It exceeds the longest wait that a client can request.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64 + 15_000);

type GatewayState = State<Arc<Gateway>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Basalt",
        description = "Any node answers any request. Send the greatest height that you have seen as \
            `min_height`. After a retryable error or a lost response, resend the same signed bytes."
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
        .routes(describe!(transactions::submit_batch))
        .routes(describe!(transactions::get_statuses))
        .routes(describe!(transactions::get_transaction))
        .routes(describe!(accounts::get_account))
        .routes(describe!(accounts::get_statement))
        .routes(describe!(events::stream_events))
        .routes(describe!(chain::get_genesis))
        .routes(describe!(chain::get_head))
        .routes(describe!(chain::list_blocks))
        .routes(describe!(chain::get_block))
        .routes(describe!(chain::list_checkpoints))
        .routes(describe!(chain::get_checkpoint))
        .routes(describe!(shards::list_shards))
        .routes(describe!(shards::get_chunk))
        .routes(describe!(shards::list_snapshots))
        .routes(describe!(shards::get_snapshot_part))
        .route_layer(middleware::from_fn_with_state(gateway.clone(), enforce_limits))
        // Diagnostics are outside the limits, so that an overloaded node can be monitored.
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
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(gateway.clone(), record_metrics))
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

async fn enforce_limits(
    State(gateway): GatewayState,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let _request_permit = gateway.limits.requests.try_acquire(1)?;
    let body_bytes = request.body().size_hint().upper().unwrap_or(MAX_BODY_BYTES as u64);
    let _body_permit =
        gateway.limits.body_bytes.try_acquire(body_bytes.min(MAX_BODY_BYTES as u64) as u32)?;
    timeout(REQUEST_TIMEOUT, next.run(request)).await.map_err(|_| {
        ApiError::new(
            ErrorCode::ShardUnavailable,
            format!("the request did not finish within {REQUEST_TIMEOUT:?}"),
        )
    })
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
