//! The steps around every handler.
//!
//! They form two layers, because each axum layer clones all inner ones for each request.

use std::{sync::Arc, time::Duration};

use axum::extract::{DefaultBodyLimit, MatchedPath, Request, State};
use axum::http::{Method, header::CONNECTION};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use basalt_api::{ErrorCode, Problem, limits::MAX_WAIT_MS};
use futures::{FutureExt, TryFutureExt};
use tokio::time::{Instant, sleep};

use super::codec::{ApiError, ApiResult};
use super::isolation::wait_for_isolation;
use super::{GatewayState, authorization, body, connection::ActivityGuard, incarnation};
use crate::Gateway;
use crate::concurrency::{run_in_memory_scope, wait_for_eviction};

/// Limit on the time to a response. It exceeds the longest wait that a client can request.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64 + 15_000);

/// Selects the checks of [`guard_request`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RouteKind {
    /// It answers a client of any incarnation.
    Bootstrap,
    /// It states nothing about the network's ledger, so it answers on any branch.
    Local,
    Ledger,
    /// A ledger route with a `wait`, which ends when the node is cut off.
    Waiting,
}

/// The outer layer, of every route: authorization, metrics, leases of the connection and the response, and headers.
pub(super) async fn track_request(
    State(gateway): GatewayState,
    mut request: Request,
    next: Next,
) -> Response {
    let (started_at, activity) = (Instant::now(), ActivityGuard::start(&gateway, &mut request));
    let route = request.extensions().get().map_or("unmatched", MatchedPath::as_str).to_owned();
    let (response, activity) = match activity {
        Ok(activity) => (next.run(request).await, activity),
        Err(problem) if problem.code == ErrorCode::Forbidden => {
            (ApiError::from(problem).into_response(), None)
        }
        Err(problem) => (build_closing_response(problem), None),
    };
    let mut response = body::lease_response(&gateway, response).await;
    authorization::add_challenge(&mut response, &route);
    incarnation::mark_response(&gateway, &mut response);
    let (metrics, seconds) = (&gateway.metrics, started_at.elapsed().as_secs_f64());
    metrics.request_seconds.get_or_create(&[("route", route)]).observe(seconds);
    if let Some(code) = response.extensions().get::<ErrorCode>() {
        metrics.problems.get_or_create(&[("code", code.as_str())]).inc();
    }
    match activity {
        Some(guard) => guard.attach_to_body(response),
        None => response,
    }
}

/// The inner layer, of all routes but diagnostics: limits on the body and the time, and the checks of `kind`.
pub(super) async fn guard_request(
    State((gateway, kind)): State<(Arc<Gateway>, RouteKind)>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let respond = async {
        let (parts, body) = request.into_parts();
        let (bytes, _lease) = body::receive_body(&gateway.limits.request_bytes, body).await?;
        let mut request = Request::from_parts(parts, bytes.into());
        DefaultBodyLimit::disable().apply(&mut request);
        if kind != RouteKind::Bootstrap {
            incarnation::check_request(&gateway, &mut request)?;
        }
        if matches!(kind, RouteKind::Bootstrap | RouteKind::Local) {
            return Ok(next.run(request).await);
        }
        if let Err(problem) = gateway.check_branch(ErrorCode::NodeBehind) {
            return Err(Box::pin(incarnation::attach_stored_notice(&gateway, problem))
                .await
                .into());
        }
        let isolation = wait_for_isolation(&gateway, request.method() == Method::POST);
        let response = tokio::select! {
            biased;
            response = next.run(request) => response,
            problem = isolation, if kind == RouteKind::Waiting => ApiError::from(problem).into_response(),
        };
        // The node may have halted meanwhile. `NodeBehind` would deny that a submission had an effect.
        gateway.check_branch(ErrorCode::ShardUnavailable)?;
        Ok(response)
    };
    // The scope's reservations cover the response until it has its lease.
    let respond = respond.and_then(|response| body::lease_response(&gateway, response).map(Ok));
    tokio::select! {
        biased;
        result = run_in_memory_scope(respond) => result,
        problem = wait_for_eviction() => Ok(build_closing_response(problem)),
        () = sleep(REQUEST_TIMEOUT) => {
            let detail = format!("the request did not finish within {REQUEST_TIMEOUT:?}");
            Err(ApiError::new(ErrorCode::ShardUnavailable, detail))
        }
    }
}

fn build_closing_response(problem: Problem) -> Response {
    ([(CONNECTION, "close")], ApiError::from(problem)).into_response()
}
