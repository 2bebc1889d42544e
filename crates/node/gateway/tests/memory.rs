//! The largest valid requests stay within the documented memory. The heap is measured for the whole
//! process, so this binary has one test.

#[allow(dead_code)]
#[path = "api/cluster.rs"]
mod cluster;

use basalt_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_STATUS_IDS, MAX_STATUS_PAYMENTS};
use basalt_api::{
    BatchRequest, BinaryBatch, ChangeRequest, PaymentKey, PaymentStatusRequest, StatusRequest,
    TransactionJson, routes,
};
use basalt_chain::ChainHead;
use basalt_runtime::testing::{TestConfig, derive_consensus_key, derive_network_key};
use basalt_types::encoding::encode;
use basalt_types::*;
use peak_alloc::PeakAlloc;
use prometheus_client::{encoding::text, registry::Registry};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{net::TcpStream, runtime::Builder};

use cluster::Cluster;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// The limit in `docs/api.md`.
const MAX_MEMORY_BYTES: usize = 192 << 20;
/// Requests are sent until this many have been displaced.
const EVICTION_COUNT: usize = 16;

/// Returns the path, media type and body of the largest request of each kind.
fn build_largest_requests(cluster: &Cluster) -> [(&'static str, &'static str, Vec<u8>); 8] {
    let (spec, chain_id, from) = (cluster.spec(), *cluster.spec().chain_id(), AccountId(0));
    let create_id = |index: usize| PaymentId::new(index as u64, [7; 10]);
    let transactions = Vec::from_iter((0..MAX_BATCH_TRANSACTIONS).map(|index| {
        let reference = "r".repeat(MAX_REFERENCE_BYTES).parse().unwrap();
        let (to, currency, amount) = (AccountId(1), CurrencyId(0), Amount(1));
        let transfer = Operation::Transfer { to, currency, amount, reference };
        cluster.ledger.sign_payment(from, create_id(index), transfer).signed.clone()
    }));
    let json_transactions = transactions.iter().map(|one| TransactionJson::from_signed(spec, one));
    let batch = BatchRequest { chain_id, transactions: json_transactions.collect() };
    let ids = (0..MAX_STATUS_IDS as u64).map(|nonce| {
        let replay_key = Nonce(nonce).into();
        Transaction { replay_key, ..transactions[0].transaction.clone() }.compute_id(&chain_id)
    });
    let ids = StatusRequest { ids: ids.collect() };
    let keys =
        (0..MAX_STATUS_PAYMENTS).map(|index| PaymentKey { from, payment_id: create_id(index) });
    let payments = PaymentStatusRequest { payments: keys.collect() };
    let edits = (0..MAX_CHANGE_EDITS as u16).map(|index| {
        let id = ValidatorId(1000 + index);
        let key = derive_consensus_key(id);
        let keys = ValidatorKeys {
            consensus_key: key.get_public_key(),
            possession_proof: key.prove_possession(),
            network_key: derive_network_key(id).get_public_key(),
        };
        Edit::AddValidator { keys, region: "r".repeat(MAX_REGION_BYTES) }
    });
    let change = Change { epoch: 1, expiry_height: Height(100), edits: edits.collect() };
    let change = ChangeRequest { chain_id, change, approvals: None };
    let (json, binary) = ("application/json", routes::BINARY_MEDIA_TYPE);
    [
        (routes::TRANSACTION_BATCH, json, serde_json::to_vec(&batch).unwrap()),
        (routes::TRANSACTION_BATCH, binary, encode(&BinaryBatch { chain_id, transactions })),
        (routes::TRANSACTION_STATUS, json, serde_json::to_vec(&ids).unwrap()),
        (routes::TRANSACTION_STATUS, binary, encode(&ids)),
        (routes::PAYMENT_STATUS, json, serde_json::to_vec(&payments).unwrap()),
        (routes::PAYMENT_STATUS, binary, encode(&payments)),
        (routes::CHANGES, json, serde_json::to_vec(&change).unwrap()),
        (routes::CHANGES, binary, encode(&change)),
    ]
}

fn start_gateways() -> Cluster {
    let mut cluster = Cluster::start(&TestConfig { shard_count: 2, ..TestConfig::default() });
    // The backend then keeps no transaction.
    cluster.network.lock().admission_result = Some(Ok(()));
    cluster.finalize_block(&[], &[]);
    let head = ChainHead::from_genesis(cluster.spec().clone());
    cluster.nodes[0].gateway.report_chain_head(head.into());
    cluster
}

fn count_evictions(cluster: &Cluster) -> usize {
    let (mut registry, mut output) = (Registry::default(), String::new());
    cluster.nodes[0].gateway.register_metrics(&mut registry);
    text::encode(&mut output, &registry).unwrap();
    let prefix = "api_evictions_total{resource=\"request_bytes\"} ";
    output.lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse().unwrap()
}

async fn send_request(cluster: &Cluster, request: &[u8]) -> TcpStream {
    let address = cluster.nodes[0].url.trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request).await.unwrap();
    stream
}

async fn read_status(stream: &mut TcpStream) -> Option<String> {
    let mut prefix = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut prefix).await.ok()?;
    Some(String::from_utf8_lossy(&prefix).replace("HTTP/1.1 ", ""))
}

async fn assert_bounded_memory(path: &str, media_type: &str, body: &[u8]) {
    // A running blocking task stops the paused clock, so no request times out on a slow machine.
    let (_clock_guard, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    let mut cluster = start_gateways();
    let build_request = |min_height: u64| {
        let headers = format!("Content-Type: {media_type}\r\nContent-Length: {}", body.len());
        let head = format!("POST {path}?min_height={min_height} HTTP/1.1\r\n{headers}\r\n\r\n");
        [head.as_bytes(), body].concat()
    };
    let status = read_status(&mut send_request(&cluster, &build_request(1)).await).await;
    assert_eq!(status.as_deref(), Some("200"), "{path} with {media_type}");

    // Each decoded request waits for the next block.
    let (request, mut streams) = (build_request(2), Vec::new());
    ALLOCATOR.reset_peak_usage();
    let initial_bytes = ALLOCATOR.peak_usage();
    let assert_heap_limit = |max_bytes: usize| {
        let heap_bytes = ALLOCATOR.peak_usage() - initial_bytes;
        assert!(heap_bytes <= max_bytes, "{path} with {media_type}: heap_bytes {heap_bytes}");
    };
    while count_evictions(&cluster) < EVICTION_COUNT {
        streams.push(send_request(&cluster, &request).await);
        assert_heap_limit(MAX_MEMORY_BYTES);
    }

    // All are then handled at once, and no client reads the body of its response.
    cluster.finalize_block(&[], &[]);
    for stream in &mut streams {
        read_status(stream).await;
    }
    // A response gets its lease only once it is encoded.
    assert_heap_limit(MAX_MEMORY_BYTES + (32 << 20));
}

#[test]
fn floods_of_the_largest_valid_requests_stay_within_the_documented_memory() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    // Dropping a runtime frees its connections, which would otherwise lower the next measurement.
    let build_runtime =
        || Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    let requests = build_runtime().block_on(async { build_largest_requests(&start_gateways()) });
    for (path, media_type, body) in requests {
        build_runtime().block_on(assert_bounded_memory(path, media_type, &body));
    }
}
