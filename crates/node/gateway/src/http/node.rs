//! Routes that describe this node. They are not ledger reads, and use no read barrier.

use std::{collections::HashSet, sync::Arc};

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::{Json, Router, extract::State, response::IntoResponse, routing::get};
use basalt_api::{
    ErrorCode, NodeRole, NodeStatusResponse, StoredHistory, StoredShardStatus, routes,
};
use basalt_store::subtract_ranges;

use super::GatewayState;
use super::codec::{ApiError, ApiResult};
use crate::{Gateway, NodeHealth};

macro_rules! embed_file {
    ($name:literal, $media_type:literal) => {
        (
            concat!("/status-page/", $name),
            concat!($media_type, "; charset=utf-8"),
            include_str!(concat!("../../status-page/", $name)),
        )
    };
}

/// Path, media type and content of each file of the status page.
const STATUS_PAGE_FILES: [(&str, &str, &str); 10] = [
    (routes::STATUS_PAGE, "text/html; charset=utf-8", include_str!("../../status-page/index.html")),
    embed_file!("style.css", "text/css"),
    embed_file!("api.js", "text/javascript"),
    embed_file!("charts.js", "text/javascript"),
    embed_file!("check_digits.js", "text/javascript"),
    embed_file!("format.js", "text/javascript"),
    embed_file!("health.js", "text/javascript"),
    embed_file!("holds.js", "text/javascript"),
    embed_file!("lookup.js", "text/javascript"),
    embed_file!("main.js", "text/javascript"),
];
const STATUS_PAGE_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub(super) fn build_status_page_router() -> Router<Arc<Gateway>> {
    STATUS_PAGE_FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, STATUS_PAGE_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        router.route(path, get((headers, content)))
    })
}

/// Get this node's role and local progress
#[utoipa::path(get, path = routes::NODE_STATUS, tag = "node",
    responses((status = 200, description = "Local diagnostics", body = NodeStatusResponse)),
)]
pub(super) async fn get_node_status(State(gateway): GatewayState) -> Json<NodeStatusResponse> {
    let NodeHealth { is_ready, phase, connected_peer_count, .. } = gateway.backend.get_health();
    let shards = gateway.replicas.iter_served().map(|replica| {
        let (history_from_height, history_to_height) =
            replica.index.get_latest_range().into_inner();
        StoredShardStatus {
            shard: replica.shard,
            state_height: replica.get_state_height(),
            history_from_height,
            history_to_height,
        }
    });
    // A probe that ends between the two reads must not vouch for a list without its result.
    let has_probed_validators = gateway.has_current_probe();
    Json(NodeStatusResponse {
        version: env!("CARGO_PKG_VERSION").into(),
        chain_id: *gateway.spec.chain_id(),
        role: gateway.validator.map_or(NodeRole::Observer, |_| NodeRole::Validator),
        validator: gateway.validator,
        region: gateway.region.clone(),
        is_ready,
        phase,
        connected_peer_count,
        unreachable_validators: Some(gateway.list_unreachable_validators()),
        has_probed_validators,
        head_height: gateway.chain.get_head_height(),
        epoch: gateway.spec.get_validator_set(gateway.chain.get_head_height().next()).epoch(),
        first_block_height: gateway.store.blocks().get_first_key(),
        shards: shards.collect(),
        history: list_stored_history(&gateway),
    })
}

/// Returns the node's reports, and the same for the index of each shard's chunks.
fn list_stored_history(gateway: &Gateway) -> Vec<StoredHistory> {
    let reports: Vec<_> = gateway.history.lock().values().cloned().collect();
    let indexes = reports.iter().filter(|report| report.kind == "chunks").filter_map(|chunks| {
        let covered = gateway.replicas.find_stored(chunks.shard?)?.index.list_covered_ranges();
        let heights = chunks.from_height..=chunks.to_height;
        Some(StoredHistory::new(
            "index",
            chunks.shard,
            heights.clone(),
            subtract_ranges(heights, covered),
        ))
    });
    reports.iter().cloned().chain(indexes).collect()
}

/// Check that the process serves requests
#[utoipa::path(get, path = routes::HEALTH, tag = "node",
    responses((status = 200, description = "The process is running", body = str)),
)]
pub(super) async fn check_health() -> &'static str {
    "ok\n"
}

/// Check that the node has caught up with the chain, and can check tokens
#[utoipa::path(get, path = routes::READINESS, tag = "node",
    responses((status = 200, description = "The node is ready", body = str)),
)]
pub(super) async fn check_readiness(
    State(gateway): GatewayState,
    access: Option<axum::Extension<std::sync::Arc<crate::AccessControl>>>,
) -> ApiResult<&'static str> {
    let NodeHealth { is_ready, phase, .. } = gateway.backend.get_health();
    if is_ready {
        access.map_or(Ok(()), |access| access.check_readiness(&gateway))?;
        return Ok("ready\n");
    }
    Err(ApiError::new(
        ErrorCode::NodeBehind,
        format!("the node is not ready; its phase is {phase}"),
    ))
}

/// Get this node's metrics
#[utoipa::path(get, path = routes::METRICS, tag = "node",
    responses((status = 200, description = "Metrics", content((str = "text/plain"), (str = "application/openmetrics-text")))),
)]
pub(super) async fn get_metrics(
    State(gateway): GatewayState,
    headers: HeaderMap,
) -> impl IntoResponse {
    gateway.metrics.unreachable_validators.set(gateway.list_unreachable_validators().len() as i64);
    let accept = headers.get(ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let text = gateway.backend.encode_metrics();
    let (media_type, text) = match accept.contains("application/openmetrics-text") {
        true => ("application/openmetrics-text; version=1.0.0; charset=utf-8", text),
        false => ("text/plain; version=0.0.4; charset=utf-8", convert_to_prometheus_text(&text)),
    };
    ([(CONTENT_TYPE, media_type)], text)
}

/// In Prometheus's older format, the metadata of a counter has the name of its samples.
fn convert_to_prometheus_text(open_metrics: &str) -> String {
    let counters = open_metrics
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    let (counters, mut text) = (HashSet::<&str>::from_iter(counters), String::new());
    for line in open_metrics.lines() {
        let words = line.strip_prefix("# ").map(|rest| Vec::from_iter(rest.splitn(3, ' ')));
        match words.as_deref() {
            Some(["EOF" | "UNIT", ..]) => continue,
            Some([keyword, name, rest]) if counters.contains(name) => {
                text += &format!("# {keyword} {name}_total {rest}");
            }
            _ => text += line,
        }
        text.push('\n');
    }
    text
}
