//! A client that holds connections, streams or memory does not affect other clients.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use basalt_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_BODY_BYTES};
use basalt_api::{BatchRequest, ErrorCode, TransactionJson, routes};
use basalt_gateway::ServerOptions;
use basalt_types::{AccountId, Height};
use prometheus_client::{encoding::text, registry::Registry};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::{Cluster, send_request, start_gateways};

const LONG_POLL: &str = "GET /v1/head?min_height=2&timeout_ms=30000 HTTP/1.1\r\n";
const MAX_LISTINGS: usize = 512;
const CHECKPOINT_BYTES: usize = 8 << 20;

/// A second listener of node 0, which trusts loopback as a proxy.
struct Server {
    cluster: Cluster,
    address: SocketAddr,
}

impl Server {
    async fn start(max_connections: usize) -> Self {
        let mut cluster = start_gateways();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let options = ServerOptions {
            max_connections,
            trusted_proxies: [address.ip()].into(),
            ..Default::default()
        };
        tokio::spawn(cluster.nodes[0].gateway.clone().serve(listener, options));
        cluster.nodes[0].url = format!("http://{address}");
        Self { cluster, address }
    }

    async fn send_text(&self, request: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    /// Requests `path` and reads only the status.
    async fn start_download(&self, path: &str) -> TcpStream {
        let mut stream =
            self.send_text(&format!("GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n")).await;
        assert_eq!(read_status(&mut stream).await, "200");
        stream
    }

    fn store_checkpoint(&self) -> String {
        let checkpoints = self.cluster.nodes[0].store.checkpoints();
        checkpoints.put(Height(1), &vec![0; CHECKPOINT_BYTES]).unwrap();
        routes::format_checkpoint_path(Height(1))
    }

    async fn assert_available(&self) {
        for path in [routes::HEALTH, routes::METRICS, routes::HEAD] {
            self.start_download(path).await;
        }
        let transfer = self.cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 1, 0);
        self.cluster.submit_transaction(0, &transfer, "").await.unwrap();
    }

    fn count_evictions(&self, resource: &str) -> usize {
        let (mut registry, mut output) = (Registry::default(), String::new());
        self.cluster.nodes[0].gateway.register_metrics(&mut registry);
        text::encode(&mut output, &registry).unwrap();
        let prefix = format!("api_evictions_total{{resource=\"{resource}\"}} ");
        output.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

async fn read_status(stream: &mut TcpStream) -> String {
    let mut prefix = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut prefix).await.unwrap();
    String::from_utf8_lossy(&prefix).replace("HTTP/1.1 ", "")
}

async fn read_until_closed(stream: &mut TcpStream) -> String {
    let mut text = String::new();
    stream.read_to_string(&mut text).await.unwrap();
    text
}

#[tokio::test]
async fn connection_flood_spares_other_activities_and_other_clients() {
    let declared_body =
        format!("POST /v1/transactions HTTP/1.1\r\nContent-Length: {MAX_BODY_BYTES}\r\n\r\n");
    let forwarded_poll = format!("{LONG_POLL}X-Forwarded-For: 192.0.2.1\r\n\r\n");
    for request in ["", "GET /", "GET /healthz HTTP/1.1\r\n\r\n", &declared_body, &forwarded_poll] {
        let mut server = Server::start(80).await;
        let mut poll = server.send_text(&format!("{LONG_POLL}\r\n")).await;
        let mut flood = Vec::new();
        for _ in 0..120 {
            flood.push(server.send_text(request).await);
        }
        server.assert_available().await;
        server.cluster.finalize_blocks(1);
        assert_eq!(read_status(&mut poll).await, "200", "request={request:?}");
        let closed = flood.iter().map(|stream| stream.try_read(&mut [0; 4096]));
        let refused_count = closed.filter(Result::is_ok).count();
        assert!(server.count_evictions("connections") + refused_count > 40, "request={request:?}");
        assert_eq!(server.count_evictions("request_bytes"), 0, "request={request:?}");
    }
}

#[tokio::test]
async fn evicted_long_poll_gets_a_retryable_error() {
    let server = Server::start(16).await;
    let mut polls = Vec::new();
    for _ in 0..14 {
        polls.push(server.send_text(&format!("{LONG_POLL}\r\n")).await);
    }
    server.start_download("/v1/blocks?min_height=1").await;
    assert_eq!(read_status(&mut polls[0]).await, "429");
    let response = read_until_closed(&mut polls[0]).await;
    assert!(response.contains(r#""disposition":"unknown","retryable":true"#), "{response}");
}

#[tokio::test]
async fn full_node_refuses_new_clients_and_keeps_the_established_ones() {
    for has_one_address in [false, true] {
        let mut server = Server::start(16).await;
        let mut polls = Vec::new();
        for index in 0..20 {
            let host = if has_one_address { 0 } else { index };
            let request = format!("{LONG_POLL}X-Forwarded-For: 192.0.2.{host}\r\n\r\n");
            let mut poll = server.send_text(&request).await;
            // Two connections are reserved for new clients.
            if index < 14 {
                polls.push(poll);
                continue;
            }
            let response = read_until_closed(&mut poll).await;
            let expected = r#""disposition":"not_accepted","retryable":true"#;
            assert!(response.starts_with("HTTP/1.1 429") && response.contains(expected));
        }
        server.start_download(routes::HEALTH).await;
        server.cluster.finalize_blocks(1);
        for poll in &mut polls {
            assert_eq!(read_status(poll).await, "200", "has_one_address={has_one_address}");
        }
    }
}

#[tokio::test]
async fn unread_responses_are_evicted_at_the_memory_limit() {
    let server = Server::start(100).await;
    let (path, mut downloads) = (server.store_checkpoint(), Vec::new());
    // The connections take a part of the 24th response's memory.
    for _ in 0..27 {
        downloads.push(server.start_download(&path).await);
    }
    assert_eq!(server.count_evictions("response_bytes"), 4);
    assert!(read_until_closed(&mut downloads[26]).await.len() > CHECKPOINT_BYTES);
    server.assert_available().await;
}

#[tokio::test]
async fn unread_response_is_closed_after_the_write_timeout() {
    let server = Server::start(100).await;
    let mut download = server.start_download(&server.store_checkpoint()).await;
    crate::cluster::clock::skip_time(Duration::from_secs(300)).await;
    assert!(read_until_closed(&mut download).await.len() < CHECKPOINT_BYTES);
}

#[tokio::test]
async fn incomplete_bodies_are_evicted_at_the_memory_limit() {
    let server = Server::start(100).await;
    let request = format!(
        "POST /v1/transactions HTTP/1.1\r\nContent-Length: {MAX_BODY_BYTES}\r\n\r\n{}",
        " ".repeat(MAX_BODY_BYTES - 1)
    );
    let mut uploads = Vec::new();
    while server.count_evictions("request_bytes") == 0 {
        uploads.push(server.send_text(&request).await);
        assert!(uploads.len() < 100, "192 MiB hold 48 bodies");
    }
    server.assert_available().await;
}

#[tokio::test]
async fn new_event_stream_evicts_the_least_recently_read_one() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let server = Server::start(1000).await;
    let mut streams = Vec::new();
    for _ in 0..513 {
        streams.push(server.start_download("/v1/events?shard=0&min_height=1").await);
    }
    assert_eq!(server.count_evictions("streams"), 1);
    let response = read_until_closed(&mut streams[0]).await;
    for expected in ["x-accel-buffering: no", "event: problem", r#""code":"overloaded""#] {
        assert!(response.contains(expected), "{response}");
    }
}

#[tokio::test]
async fn limits_json_values_but_not_punctuation_in_strings() {
    let cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 0, 0);
    let transaction = TransactionJson::from_signed(cluster.spec(), &transfer.signed);
    let transactions = vec![transaction; MAX_BATCH_TRANSACTIONS];
    let batch = BatchRequest { chain_id: *cluster.spec().chain_id(), transactions };
    let batch = serde_json::to_string(&batch).unwrap();
    let (empty, commas) = (r#""reference":"""#, format!(r#""reference":"\"{}""#, ",".repeat(63)));
    let arrays = format!(r#""reference":[{}0]"#, "[0],".repeat(500_000));
    for (body, expected_code) in [
        (batch.replace(empty, &commas), None),
        (batch.replacen(empty, &arrays, 1), Some(ErrorCode::RequestTooLarge)),
    ] {
        let request = cluster.client.post(cluster.format_url(0, routes::TRANSACTION_BATCH));
        let request = request.header("content-type", "application/json").body(body);
        let result = send_request::<Value>(request).await;
        assert_eq!(result.err().map(|problem| problem.code), expected_code);
    }
}

#[tokio::test]
async fn listings_over_the_limit_wait_for_a_permit() {
    rlimit::increase_nofile_limit(4096).unwrap();
    let (server, mut listings) = (Server::start(2000).await, Vec::new());
    let network = &server.cluster.network;
    // A query would otherwise go to a further replica after its timeout.
    network.lock().disconnected_nodes = [3, 5].into();
    let reply_guard = network.lock().reply_lock.clone().try_write_owned().unwrap();
    // Each statement holds its permit until a peer answers, which is its first query.
    for _ in 0..MAX_LISTINGS + 8 {
        let path = "/v1/accounts/BP95-1/statement?min_height=1";
        listings.push(server.send_text(&format!("GET {path} HTTP/1.1\r\n")).await);
    }
    for listing in &mut listings {
        listing.write_all(b"\r\n").await.unwrap();
    }
    let count_queries = || network.lock().queried_nodes.len();
    let wait_for_queries = async {
        while count_queries() < MAX_LISTINGS {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait_for_queries).await.unwrap();

    let mut blocks = server.send_text("GET /v1/blocks?min_height=1 HTTP/1.1\r\n\r\n").await;
    server.assert_available().await;
    timeout(Duration::from_millis(200), read_status(&mut blocks)).await.unwrap_err();
    assert_eq!(count_queries(), MAX_LISTINGS);

    drop(reply_guard);
    for listing in listings.iter_mut().chain([&mut blocks]) {
        assert_eq!(read_status(listing).await, "200");
    }
}

#[tokio::test]
async fn listings_hold_no_permit_while_they_wait_for_a_body_or_a_height() {
    rlimit::increase_nofile_limit(4096).unwrap();
    let (mut server, mut flood) = (Server::start(2000).await, Vec::new());
    for _ in 0..MAX_LISTINGS {
        flood.push(server.send_text("GET /v1/blocks HTTP/1.1\r\nContent-Length: 1\r\n\r\n").await);
    }
    server.assert_available().await;
    for path in ["/v1/blocks", "/v1/accounts/BP95-1/statement"] {
        server.start_download(path).await;
    }

    drop(flood);
    for (path, min_height) in [("/v1/blocks", 2), ("/v1/accounts/BP95-1/statement", 3)] {
        let mut listings = Vec::new();
        for _ in 0..MAX_LISTINGS + 88 {
            listings.push(
                server.send_text(&format!("GET {path}?min_height={min_height} HTTP/1.1\r\n")).await,
            );
        }
        for listing in &mut listings {
            listing.write_all(b"\r\n").await.unwrap();
        }
        server.start_download("/v1/accounts/BP95-1/statement?min_height=1").await;
        // Had the statement waited for a permit, the first listing would have timed out.
        server.cluster.finalize_blocks(1);
        assert_eq!(read_status(&mut listings[0]).await, "200", "path={path}");
    }
}

#[tokio::test]
async fn requests_for_future_chunks_hold_no_download_permit() {
    let (server, mut flood) = (Server::start(200).await, Vec::new());
    for _ in 0..100 {
        flood.push(server.send_text("GET /v1/shards/0/chunks/99 HTTP/1.1\r\n\r\n").await);
    }
    server.assert_available().await;
    server.start_download("/v1/shards/0/chunks/1").await;
}
