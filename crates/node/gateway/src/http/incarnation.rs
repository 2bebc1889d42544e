//! Names the incarnation in every response, and refuses a request whose heights belong to another.
//!
//! A restart gives the heights above it other blocks. A client that continued from such a height would
//! keep its undone transfers, and miss those that replace them.

use std::convert::Infallible;

use axum::extract::{FromRequestParts, Request};
use axum::http::{HeaderValue, request::Parts};
use axum::response::Response;
use basalt_api::routes::{EVENTS, INCARNATION_HEADER};
use basalt_api::{Encoded, ErrorCode, Problem};
use basalt_types::Hash;

use super::codec::{ApiError, ApiResult, take_query_parameter};
use crate::{Gateway, service::ClientKind};

/// Replaces the header for a client that cannot set one, such as a browser's `EventSource`.
const INCARNATION_PARAMETER: &str = "incarnation";

/// The SDKs always name their incarnation. Other clients need to only after a restart, from which on
/// the two kinds have the same rules.
impl<S: Sync> FromRequestParts<S> for ClientKind {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(if parts.headers.contains_key(INCARNATION_HEADER) { Self::Sdk } else { Self::Plain })
    }
}

pub(super) fn mark_response(gateway: &Gateway, response: &mut Response) {
    let value = HeaderValue::try_from(gateway.spec.incarnation_id().to_string());
    response.headers_mut().insert(INCARNATION_HEADER, value.expect("digits are a valid value"));
}

pub(super) fn check_request(gateway: &Gateway, request: &mut Request) -> ApiResult<()> {
    let incarnation_id = take_incarnation_id(request)?
        .or_else(|| continues_earlier_answer(request).then_some(*gateway.spec.chain_id()));
    if incarnation_id.is_some_and(|id| id != *gateway.spec.incarnation_id()) {
        return Err(build_problem(gateway).into());
    }
    Ok(())
}

/// Returns the incarnation that `request` names, and removes it from the query.
fn take_incarnation_id(request: &mut Request) -> ApiResult<Option<Hash>> {
    let parse_id = |text: &str| {
        text.parse().map_err(|_| ApiError::from_parse_error("incarnation must have 64 digits"))
    };
    if let Some(text) = take_query_parameter(request, INCARNATION_PARAMETER) {
        return parse_id(&text).map(Some);
    }
    let header = request.headers().get(INCARNATION_HEADER);
    header.map(|value| parse_id(value.to_str().unwrap_or_default())).transpose()
}

/// Returns whether `request` has a height or a cursor up to which its client has seen the chain.
fn continues_earlier_answer(request: &Request) -> bool {
    let is_stream = request.uri().path() == EVENTS;
    let is_position =
        |name| matches!(name, "min_height" | "cursor") || (is_stream && name == "from_height");
    let mut pairs = request.uri().query().unwrap_or_default().split('&');
    pairs.any(|pair| pair.split_once('=').is_some_and(|(name, _)| is_position(name)))
        || request.headers().get("last-event-id").is_some_and(|value| !value.is_empty())
}

fn build_problem(gateway: &Gateway) -> Problem {
    let detail = match gateway.spec.restarts().last() {
        Some(last) => format!(
            "the node has restarted the chain after block {}, and the request does not name that \
             incarnation; reconcile the later answers, then accept the restart and send its id in \
             Basalt-Incarnation",
            last.restart.height
        ),
        None => "the request names a restart that the node has not joined".to_owned(),
    };
    let head = gateway.chain.get_head().map(|head| head.view.finalized.to_finalized_header());
    let notice = head.and_then(|head| gateway.spec.build_restart_notice(&head));
    Problem {
        restart_notice: notice.map(|notice| Encoded(notice).into()),
        ..Problem::new(ErrorCode::WrongIncarnation, detail)
    }
}

/// Adds to `problem` the notice on which the node has halted, if any. A client that knows only this node
/// would otherwise never learn that its earlier answers are undone.
pub(super) async fn attach_stored_notice(gateway: &Gateway, problem: Problem) -> Problem {
    let store = gateway.store.clone();
    let read_notice = move || Ok(store.restart_notice().read_value().ok().flatten());
    let Ok(Some(notice)) = gateway.limits.disk_reads.run_blocking(read_notice).await else {
        return problem;
    };
    let detail = "the node has halted, because it has missed a restart of the chain; reconcile \
        its last answers, and use another node";
    Problem { restart_notice: Some(Encoded(notice).into()), ..Problem::new(problem.code, detail) }
}
