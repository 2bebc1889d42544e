//! The stream of server-sent events.

use std::convert::Infallible;

use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use axum::{Extension, extract::State};
use basalt_api::{Cursor, ErrorCode, EventsQuery, HeightEvent, routes, schema};
use basalt_types::Height;
use futures::{StreamExt, stream};
use serde::Serialize;

use super::GatewayState;
use super::codec::{ApiError, ApiResult, Query};
use super::shards::check_shard;
use crate::access::{Caller, Role};
use crate::concurrency::{Lease, wait_for_eviction};
use crate::service::EventSource;

/// Stream the finalized events of a shard or an account
///
/// Events named `transaction` carry a `LedgerEvent`, and those named `height` a `HeightEvent`. A
/// stream that cannot continue without a gap ends with an event named `problem`.
#[utoipa::path(get, path = routes::EVENTS, tag = "accounts",
    params(EventsQuery, ("Last-Event-ID" = Option<schema::Cursor>, Header),
        ("access_token" = Option<String>, Query, description = "For a client that cannot set Authorization")),
    responses((status = 200, description = "The stream", content_type = "text/event-stream")),
)]
pub(super) async fn stream_events(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Query(query): Query<EventsQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let shard = match (query.shard, query.account) {
        (Some(shard), None) => caller.check_role(Role::Ledger).map(|()| shard)?,
        (None, Some(account)) => {
            caller.check_accounts([account])?;
            gateway.spec.get_shard(account)
        }
        _ => {
            return Err(ApiError::from_parse_error("exactly one of shard and account is required"));
        }
    };
    check_shard(&gateway.spec, shard)?;
    let last_event_id = headers
        .get("last-event-id")
        .filter(|value| !value.is_empty())
        .map(|value| String::from_utf8_lossy(value.as_bytes()).parse::<Cursor>());
    let cursor = last_event_id.transpose()?.or(query.cursor);
    let cursor = match cursor.or(query.from_height.map(Cursor::from_height_start)) {
        Some(cursor) => cursor,
        None => Cursor::from_height_end(gateway.select_head(query.min_height).await?.view.height()),
    };
    let (lease, token) = match query.shard {
        Some(shard) => (Some(gateway.limits.shard_streams.acquire(shard, 1).await), None),
        None => (None, Some(gateway.account_stream_token.clone())),
    };
    let (shutdown, shared_gateway) = (gateway.shutdown.clone().cancelled_owned(), gateway.clone());

    // The first event has only an id, so that a client can resume before it has received any data.
    let start = stream::iter([Event::default().id(cursor.to_string())]);
    let source = EventSource { gateway, shard, account: query.account, cursor, page_lease: None };
    let pages = stream::unfold(Some((source, lease, token)), async |state| {
        let (mut source, lease, token) = state?;
        // An unread stream stops requesting pages, and so is evicted first.
        lease.iter().for_each(Lease::renew);
        let page = tokio::select! {
            page = source.fetch_next_page() => page,
            problem = wait_for_eviction() => Err(problem),
        };
        let (events, page_lease) =
            match source.gateway.check_branch(ErrorCode::NodeBehind).and(page) {
                Ok(page) => page,
                Err(problem) => {
                    return Some((stream::iter([build_event("problem", &problem)]).boxed(), None));
                }
            };
        let spec = source.gateway.spec.clone();
        // A reader that stays behind has no page that ends with a height.
        let mut previous_height = None;
        let events = events.into_iter().flat_map(move |event| {
            page_lease.iter().for_each(Lease::renew);
            let height = event.cursor.height;
            let completed_height = previous_height.replace(height).filter(|&other| other < height);
            let event = build_event("transaction", &event.to_ledger_event(&spec))
                .id(event.cursor.to_string());
            completed_height.map(build_height_event).into_iter().chain([event])
        });
        let progress = source.get_completed_height().map(build_height_event);
        Some((stream::iter(events.chain(progress)).boxed(), Some((source, lease, token))))
    });
    // A slow reader takes the events of a page long after it was read.
    let events =
        stream::unfold(Some((pages.flatten().boxed(), caller, shared_gateway)), async |state| {
            let (mut events, caller, gateway) = state?;
            let event = events.next().await?;
            Some(match caller.check_validity(&gateway) {
                Ok(()) => (event, Some((events, caller, gateway))),
                Err(problem) => (build_event("problem", &problem), None),
            })
        });
    let events = start.chain(events).take_until(shutdown).map(Ok::<_, Infallible>);
    // nginx otherwise withholds events until they fill a buffer.
    let headers = [("x-accel-buffering", "no")];
    Ok((headers, Sse::new(events).keep_alive(KeepAlive::default())).into_response())
}

fn build_height_event(height: Height) -> Event {
    build_event("height", &HeightEvent { height }).id(Cursor::from_height_end(height).to_string())
}

fn build_event(name: &str, data: &impl Serialize) -> Event {
    let mut json = serde_json::to_string(data).expect("event data is serializable");
    // Some line readers also split at these characters, which JSON need not escape.
    for separator in ['\u{85}', '\u{2028}', '\u{2029}'] {
        if json.contains(separator) {
            json = json.replace(separator, &format!("\\u{:04x}", u32::from(separator)));
        }
    }
    Event::default().event(name).data(json)
}
