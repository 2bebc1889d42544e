//! Deadlines, hedging and errors. The pool's tests use virtual time and send no request.

use std::time::Duration;

use axum::{Router, http::StatusCode, routing::get};
use basalt_api::{Encoded, ErrorCode, Problem, routes};
use basalt_client::*;
use basalt_runtime::{BatchProof, InboxProof};
use basalt_types::{
    Amount, BatchId, Credit, CurrencyId, Hash, Height, MAX_SHARD_COUNT, ReceiptBatch, ShardId,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    mock_chain::MockChain,
    mock_node::{RECIPIENT, start_server},
};

const HEDGE_DELAY: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(15);

fn create_pool(names: &[&str]) -> NodePool {
    let endpoints = names.iter().map(|name| format!("http://{name}.invalid")[..].into());
    NodePool::new(endpoints.collect(), TIMEOUT).unwrap()
}

fn create_options() -> CallOptions {
    let deadline = Instant::now() + TIMEOUT;
    CallOptions { shard: None, hedge_delay: HEDGE_DELAY, deadline, cancels_at_deadline: true }
}

async fn simulate_request(node: &NodeClient) -> Result<(), NodeError> {
    let build_error = |code| Err(NodeError::Problem(Problem::new(code, "mock")));
    match node.api_url() {
        "http://paused.invalid" => std::future::pending().await,
        "http://pruned.invalid" => build_error(ErrorCode::NotRetained),
        "http://busy.invalid" => build_error(ErrorCode::Overloaded),
        _ => Ok(()),
    }
}

/// Returns the number of responses and the duration of a call.
async fn measure_call(pool: &NodePool, response_count: usize) -> (usize, Duration) {
    let started_at = Instant::now();
    let result = pool.call_several(response_count, create_options(), simulate_request).await;
    (result.map_or(0, |responses| responses.len()), started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn paused_node_delays_only_the_first_call() {
    for response_count in [1, 2] {
        let pool = create_pool(&["paused", "first", "second"]);
        assert_eq!(measure_call(&pool, response_count).await, (response_count, HEDGE_DELAY));
        for _ in 0..8 {
            sleep(Duration::from_secs(20)).await;
            assert_eq!(measure_call(&pool, response_count).await, (response_count, Duration::ZERO));
        }
    }
    assert_eq!(measure_call(&create_pool(&["paused", "first"]), 2).await, (1, HEDGE_DELAY));
}

#[tokio::test(start_paused = true)]
async fn call_ends_at_its_deadline_with_the_most_specific_cause() {
    let pool = create_pool(&["paused", "pruned", "paused"]);
    assert_eq!(measure_call(&pool, 1).await, (0, TIMEOUT));
    let error = pool.call_any(create_options(), simulate_request).await.unwrap_err();
    let expected = "no node gave a valid answer; http://pruned.invalid: not_retained: mock; \
         http://paused.invalid: no response: the deadline of the call passed";
    assert_eq!(ClientError::from(error).to_string(), expected);
}

#[tokio::test(start_paused = true)]
async fn finds_the_only_archive_and_does_not_retry_permanent_errors() {
    let mut names = vec!["pruned"; 100];
    assert_eq!(measure_call(&create_pool(&names), 1).await, (0, Duration::ZERO));
    names.push("archive");
    assert_eq!(measure_call(&create_pool(&names), 1).await, (1, Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn asks_an_overloaded_node_once_per_requested_delay() {
    let (pool, request_count) = (create_pool(&["busy"]), Mutex::new(0));
    let request = |node| {
        *request_count.lock() += 1;
        simulate_request(node)
    };
    assert!(pool.call_any(create_options(), request).await.unwrap_err().is_temporary());
    assert_eq!(*request_count.lock(), TIMEOUT.as_secs());
}

/// The destination has missed three blocks, so its next chunk counts four batches of each source.
#[tokio::test]
async fn reads_a_balance_with_the_inbox_of_the_most_shards() {
    let credit = Credit { account: RECIPIENT, currency: CurrencyId(0), amount: Amount(1) };
    let id = BatchId { height: Height(1), source: ShardId(0), destination: ShardId(1) };
    let batch = BatchProof {
        credit_height: Height(4),
        credit_count: 1,
        is_divisible: false,
        batch: ReceiptBatch { id, credits: vec![credit], details_hash: Hash::default() },
        path: vec![Hash::default(); MAX_SHARD_COUNT.ilog2() as usize],
    };
    let inbox = InboxProof { batches: vec![batch; 4 * (MAX_SHARD_COUNT - 1)] };
    let mut expected = MockChain::new().get_account(RECIPIENT).unwrap();
    expected.proof.as_mut().unwrap().inbox = Some(Encoded(inbox));
    let body = serde_json::to_string(&expected).unwrap();
    let url = start_server(Router::new().fallback(async move || body)).await;
    let pool = NodePool::new(vec![url[..].into()], TIMEOUT).unwrap();
    let request = |node| NodeClient::get_account(node, RECIPIENT, Default::default());
    assert!(pool.call_any(create_options(), request).await.unwrap() == expected);
}

#[tokio::test]
async fn errors_name_the_cause_and_no_password() {
    let oversized = NodeError::InvalidResponse("the body exceeds 2097152 bytes".to_owned());
    for (status, byte_count, lists_epochs, expected) in [
        (StatusCode::UNAUTHORIZED, 10, true, NodeError::Http(StatusCode::UNAUTHORIZED)),
        (StatusCode::UNAUTHORIZED, 10, false, NodeError::Http(StatusCode::UNAUTHORIZED)),
        (StatusCode::BAD_GATEWAY, 10, true, NodeError::Http(StatusCode::BAD_GATEWAY)),
        (StatusCode::BAD_GATEWAY, 10, false, NodeError::Http(StatusCode::BAD_GATEWAY)),
        (StatusCode::OK, 3 << 20, true, oversized),
    ] {
        let mut router = Router::new().fallback(async move || (status, " ".repeat(byte_count)));
        if lists_epochs {
            router = router.route(routes::EPOCHS, get(async || r#"{"epochs": []}"#));
        }
        let public_url = start_server(router).await;
        let endpoint = Endpoint::from(&public_url.replace("//", "//alice:secret@")[..]);
        let options = ClientOptions { read_timeout: Duration::from_secs(3), ..Default::default() };
        let spec = MockChain::new().ledger.spec().clone();
        let client = Client::new(spec, [endpoint.clone()], options).unwrap();
        let error = client.get_account(RECIPIENT).await.unwrap_err();
        assert!(!format!("{error} {error:?} {endpoint:?}").contains("secret"));
        let ClientError::Unavailable { api_url, last_error } = error else { panic!("{error}") };
        assert_eq!((api_url, *last_error), (public_url, expected));
    }
}

#[test]
fn malformed_urls_reveal_no_password() {
    for url in [
        "alice:secret@host",
        "http://alice:secret",
        "http://alice:secret/x@host",
        "http://alice:1/secret@host",
        "http://alice:1?secret@host",
        "http://alice:1#secret@host",
    ] {
        let error = NodePool::new(vec![url.into()], TIMEOUT).err().unwrap();
        assert_eq!(error.to_string(), "the node at index 0 has no valid http or https URL");
    }
    assert_eq!(redact_url("https://alice:12/secret@host/api?token=secret"), "https://host/api");
}

#[tokio::test(start_paused = true)]
async fn one_healthy_node_among_paused_ones_leaves_half_of_the_time() {
    for healthy_index in [0, 5, 15] {
        let mut names = ["paused"; 16];
        names[healthy_index] = "healthy";
        assert_eq!(measure_call(&create_pool(&names), 2).await, (1, TIMEOUT / 2));
    }
}

#[tokio::test]
async fn names_a_compressed_or_malformed_body_before_a_bare_status() {
    for (encoding, expected) in
        [("gzip", "Content-Encoding is gzip"), ("identity", "the body is malformed")]
    {
        let invalid = Router::new().fallback(async move || ([("content-encoding", encoding)], "{"));
        let urls = [start_server(invalid).await, start_server(Router::new()).await];
        let pool = NodePool::new(urls.iter().map(|url| url[..].into()).collect(), TIMEOUT).unwrap();
        let options = CallOptions { hedge_delay: TIMEOUT, ..create_options() };
        let failures = pool.call_any(options, NodeClient::get_node_status).await.unwrap_err();
        let message = ClientError::from(failures).to_string();
        assert!(message.contains(expected), "{message}");
    }
}
