//! Gateways with a short history, called without sockets and in virtual time.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use axum::http::{Request, StatusCode};
use axum::{Router, body::Body};
use basalt_api::{
    BatchRequest, BinaryBatch, Cursor, StatusRequest, SubmitRequest, TransactionJson, routes,
};
use basalt_runtime::testing::TestConfig;
use basalt_types::{AccountId, Height, ShardId, TransactionId, encoding::encode};
use futures::StreamExt;
use tokio::runtime::{Builder, Runtime};
use tower::ServiceExt;

use crate::{ledger::sign_transactions, round_trip::encode_json, test_cluster::Cluster};

/// The index of a node that stores [`SHARD`].
pub const REPLICA: usize = 0;
/// The index of the node without shards or old blocks, which routes every request.
pub const OBSERVER: usize = 4;
pub const SHARD: ShardId = ShardId(0);
/// An account of [`SHARD`] with debits and credits.
pub const ACCOUNT: AccountId = AccountId(4);
const MAX_HEADER_COUNT: usize = 16;
/// The virtual time for which a response body is read, because an event stream never ends.
const BODY_TIMEOUT: Duration = Duration::from_millis(500);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

pub static GATEWAYS: LazyLock<GatewayFixture> = LazyLock::new(GatewayFixture::new);

pub struct GatewayFixture {
    pub cluster: Cluster,
    /// The executed transactions.
    pub ids: Vec<TransactionId>,
    /// Valid HTTP/1.1 requests.
    pub requests: Vec<Vec<u8>>,
    /// The body of the observer's response to each of `requests`.
    pub responses: Vec<Vec<u8>>,
    /// The queries that the observer sent for `requests`.
    pub queries: Vec<Vec<u8>>,
    routers: Vec<Router>,
    runtime: Runtime,
}

impl GatewayFixture {
    fn new() -> Self {
        let runtime =
            Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
        let (cluster, ids) = runtime.block_on(async { start_gateways() });
        let mut fixture = Self {
            requests: [build_get_requests(&ids), build_post_requests(&cluster, &ids)].concat(),
            responses: Vec::new(),
            queries: Vec::new(),
            routers: cluster.nodes.iter().map(|node| node.gateway.build_router()).collect(),
            cluster,
            ids,
            runtime,
        };
        fixture.wait_for_indexes();
        fixture.cluster.network.lock().query_log = Some(Vec::new());
        for request in &fixture.requests {
            let (status, body) = fixture.send_request(OBSERVER, request).unwrap();
            assert!(status.is_success(), "{}: {}", request.escape_ascii(), body.escape_ascii());
            fixture.responses.push(body);
        }
        let query_log = fixture.cluster.network.lock().query_log.take().unwrap();
        fixture.queries = query_log.into_iter().map(Vec::from).collect();
        fixture.queries.sort();
        fixture.queries.dedup();
        fixture
    }

    /// Waits in real time, because the index threads are outside the runtime.
    fn wait_for_indexes(&self) {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        // Without peers, a node can answer only from its own index.
        self.cluster.network.lock().disconnected_nodes.extend(0..OBSERVER);
        for node in 0..OBSERVER {
            let path = routes::format_statement_path(AccountId(node as u64));
            let request = format_request("GET", &path, "*/*", &[]);
            while !self.send_request(node, &request).unwrap().0.is_success() {
                assert!(Instant::now() < deadline, "node {node} has not indexed its chunks");
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        self.cluster.network.lock().disconnected_nodes.clear();
    }

    /// Completes `future`, and discards what it left in the cluster.
    pub fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        let output = self.runtime.block_on(future);
        let mut network = self.cluster.network.lock();
        network.mempool.clear();
        network.queried_nodes.clear();
        network.reply_faults.clear();
        output
    }

    /// Returns the status and body of the response, unless `request` is malformed HTTP.
    pub fn send_request(&self, node: usize, request: &[u8]) -> Option<(StatusCode, Vec<u8>)> {
        let request = parse_request(request)?;
        Some(self.run_future(async {
            let Ok(response) = self.routers[node].clone().oneshot(request).await;
            let status = response.status();
            assert_ne!(status, StatusCode::INTERNAL_SERVER_ERROR);
            let frames = response.into_body().into_data_stream();
            let frames = frames.take_until(tokio::time::sleep(BODY_TIMEOUT));
            (status, frames.map(|frame| frame.unwrap().to_vec()).concat().await)
        }))
    }
}

fn start_gateways() -> (Cluster, Vec<TransactionId>) {
    let mut cluster = Cluster::start(&TestConfig { shard_count: 2, ..TestConfig::default() });
    let (chain_id, mut ids) = (*cluster.spec().chain_id(), Vec::new());
    for _ in 0..3 {
        let transactions = sign_transactions(&cluster.ledger);
        ids.extend(transactions.iter().map(|entry| entry.signed.transaction.compute_id(&chain_id)));
        cluster.finalize_block(&transactions, &[]);
    }
    cluster.finalize_block(&[], &[SHARD]);
    cluster.finalize_block(&[], &[]);
    assert_eq!(cluster.add_node(None, &[]), OBSERVER);
    (cluster, ids)
}

fn parse_request(bytes: &[u8]) -> Option<Request<Body>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(body_offset) = head.parse(bytes).ok()? else { return None };
    let mut builder = Request::builder().method(head.method?).uri(head.path?);
    for header in head.headers {
        builder = builder.header(header.name, header.value);
    }
    builder.body(bytes[body_offset..].to_vec().into()).ok()
}

fn format_request(method: &str, path: &str, media_type: &str, body: &[u8]) -> Vec<u8> {
    let headers = format!("accept: {media_type}\r\ncontent-type: {media_type}\r\n");
    [format!("{method} {path} HTTP/1.1\r\n{headers}\r\n").as_bytes(), body].concat()
}

fn build_get_requests(ids: &[TransactionId]) -> Vec<Vec<u8>> {
    let account = routes::format_account_path(ACCOUNT);
    let cursor = Cursor { height: Height(2), index: 1 };
    let binary_paths = [
        routes::format_block_path(Height(2)),
        routes::format_chunk_path(SHARD, Height(2)),
        routes::format_snapshot_part_path(SHARD, Height(0), 0),
    ];
    let mut paths = vec![
        format!("{account}?proof=true&min_height=5"),
        format!("{account}?proof=true&height=2"),
        format!("{account}/statement?from_height=1&limit=3"),
        format!("{account}/statement?order=descending&cursor={cursor}"),
        format!("{account}/history?from_height=2&limit=3"),
        format!("{account}/history?from_height=3&to_height=2"),
        format!("{account}/locks?from_height=1"),
        format!("{}?from_height=2&inbox=true", routes::format_shard_history_path(SHARD)),
        format!("{}?time_ms=2500", routes::HEIGHTS),
        routes::format_chunk_credits_path(SHARD, Height(3)),
        format!("{}?shard=0&from_height=3", routes::EVENTS),
        format!("{}?account={ACCOUNT}&cursor={cursor}", routes::EVENTS),
        format!("{}?min_height=5&timeout_ms=100", routes::HEAD),
        format!("{}?from_height=4&limit=2", routes::BLOCKS),
        routes::format_snapshots_path(SHARD),
    ];
    paths.extend(binary_paths.clone());
    let constant_paths =
        [routes::SHARDS, routes::CHECKPOINTS, routes::GENESIS, routes::NODE_STATUS];
    paths.extend(constant_paths.map(String::from));
    let transaction_paths = ids.iter().step_by(4).map(routes::format_transaction_path);
    paths.extend(transaction_paths.map(|path| path + "?proof=true&wait=credit&timeout_ms=100"));

    let mut requests =
        Vec::from_iter(paths.iter().map(|path| format_request("GET", path, "*/*", &[])));
    requests.extend(
        binary_paths.map(|path| format_request("GET", &path, routes::BINARY_MEDIA_TYPE, &[])),
    );
    let resumption =
        format!("GET {}?shard=1 HTTP/1.1\r\nlast-event-id: {cursor}\r\n\r\n", routes::EVENTS);
    requests.push(resumption.into());
    requests
}

fn build_post_requests(cluster: &Cluster, ids: &[TransactionId]) -> Vec<Vec<u8>> {
    let (spec, chain_id) = (cluster.spec(), *cluster.spec().chain_id());
    let verified = sign_transactions(&cluster.ledger);
    let transactions = Vec::from_iter(verified[..3].iter().map(|entry| entry.signed.clone()));
    let json_transactions =
        transactions.iter().map(|signed| TransactionJson::from_signed(spec, signed));
    let batch = BatchRequest { chain_id, transactions: json_transactions.collect() };
    let submission = SubmitRequest { chain_id, transaction: batch.transactions[0].clone() };
    let status_request = StatusRequest { ids: ids[..4].to_vec() };
    let (json, binary) = ("application/json", routes::BINARY_MEDIA_TYPE);
    let requests = [
        (routes::TRANSACTIONS, json, encode_json(&submission)),
        (routes::TRANSACTION_BATCH, json, encode_json(&batch)),
        (routes::TRANSACTION_BATCH, binary, encode(&BinaryBatch { chain_id, transactions })),
        (routes::TRANSACTION_STATUS, json, encode_json(&status_request)),
        (routes::TRANSACTION_STATUS, binary, encode(&status_request)),
    ];
    requests.map(|(path, media_type, body)| format_request("POST", path, media_type, &body)).into()
}
