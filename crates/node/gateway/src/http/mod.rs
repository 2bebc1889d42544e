//! Routes and their OpenAPI description.

mod accounts;
mod authorization;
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
mod middleware;
mod node;
mod payments;
mod server;
mod shards;
mod tls;
mod transactions;

use std::sync::Arc;

use axum::http::{Method, header::CONTENT_TYPE};
use axum::{Router, extract::State, middleware::from_fn_with_state, routing::get};
use basalt_api::{ErrorCode, Problem, routes};
use bytes::Bytes;
use utoipa::OpenApi;
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use crate::Gateway;
use codec::ApiError;
use middleware::{RouteKind, guard_request, track_request};
pub use server::ServerOptions;
pub use tls::{TlsError, TlsIdentity};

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
    let create_guard = |kind| from_fn_with_state((gateway.clone(), kind), guard_request);
    let waiting_routes = OpenApiRouter::new()
        .routes(describe!(transactions::submit_transaction))
        .routes(describe!(transactions::get_transaction))
        .routes(describe!(payments::get_payment))
        .routes(describe!(chain::get_head))
        .route_layer(create_guard(RouteKind::Waiting));
    let ledger_routes = OpenApiRouter::new()
        .routes(describe!(transactions::submit_batch))
        .routes(describe!(transactions::get_statuses))
        .routes(describe!(payments::get_payment_statuses))
        .routes(describe!(accounts::get_account))
        .routes(describe!(accounts::get_account_flags))
        .routes(describe!(accounts::get_account_leaves))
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
        .route_layer(create_guard(RouteKind::Ledger));
    let local_routes = local::build_local_router().route_layer(create_guard(RouteKind::Local));
    let (router, mut description) = OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(describe!(chain::get_genesis))
        .routes(describe!(epochs::list_addresses))
        .route_layer(create_guard(RouteKind::Bootstrap))
        .merge(waiting_routes)
        .merge(ledger_routes)
        .merge(local_routes.into())
        // Diagnostics read no body and never wait.
        .routes(describe!(node::get_node_status))
        .routes(describe!(node::check_health))
        .routes(describe!(node::check_readiness))
        .routes(describe!(node::get_metrics))
        .split_for_parts();
    add_problem_responses(&mut description);
    authorization::describe_security(&mut description);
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
        .layer(from_fn_with_state(gateway.clone(), track_request))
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
