//! Concurrent reads of payments with 16 legs stay within the documented memory. The heap is measured for
//! the whole process, so this binary has one test.

#[allow(dead_code)]
#[path = "api/cluster.rs"]
mod cluster;

use basalt_api::{StatusRequest, routes};
use basalt_runtime::testing::{TestConfig, build_payment};
use basalt_types::{AccountId, PaymentId, TransactionId};
use futures::future::join_all;
use peak_alloc::PeakAlloc;
use reqwest::{RequestBuilder, StatusCode};

use cluster::Cluster;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const BLOCK_COUNT: u64 = 16;
const BLOCK_PAYMENTS: u64 = 2000;
/// One route's third of the budget in `docs/api.md`, one read beyond it, and the caches.
const MAX_HEAP_BYTES: usize = 160 << 20;
const ACCOUNT: AccountId = AccountId(0);

/// Returns the id of one payment of each block. All have legs to both shards.
fn execute_payments(cluster: &mut Cluster) -> Vec<TransactionId> {
    let legs = Vec::from_iter((0..16).map(|index| (ACCOUNT.0, 2 + index % 2, 0, 1)));
    let finalize_payments = |block_index| {
        let payments = Vec::from_iter((0..BLOCK_PAYMENTS).map(|index| {
            let number = u16::try_from(block_index * BLOCK_PAYMENTS + index).unwrap().to_le_bytes();
            let id = PaymentId::new(1000, std::array::from_fn(|index| number[index % 2]));
            cluster.ledger.sign_payment(ACCOUNT, id, build_payment(&legs, None))
        }));
        cluster.finalize_block(&payments, &[]);
        let (chunk, _) = &cluster.history[block_index as usize].chunks[0];
        assert_eq!(chunk.body.transactions.len(), payments.len());
        payments[0].signed.transaction.compute_id(cluster.spec().chain_id())
    };
    (0..BLOCK_COUNT).map(finalize_payments).collect()
}

/// Sends `copy_count` copies of `request` at once, and reads the start of each response.
async fn assert_bounded_memory(request: RequestBuilder, copy_count: usize) {
    ALLOCATOR.reset_peak_usage();
    let initial_bytes = ALLOCATOR.peak_usage();
    let send_copy = async |_| {
        let (mut response, mut byte_count) =
            (request.try_clone().unwrap().send().await.unwrap(), 0);
        while byte_count < 4096
            && let Some(bytes) = response.chunk().await.unwrap()
        {
            byte_count += bytes.len();
        }
        response.status()
    };
    let statuses = join_all((0..copy_count).map(send_copy)).await;
    let heap_bytes = ALLOCATOR.peak_usage() - initial_bytes;
    println!("{request:?}: heap_bytes {heap_bytes}");
    assert!(heap_bytes <= MAX_HEAP_BYTES, "{request:?}: heap_bytes {heap_bytes}");
    assert_eq!(statuses, vec![StatusCode::OK; copy_count], "{request:?}");
}

#[tokio::test(start_paused = true)]
async fn floods_of_large_reads_succeed_within_the_documented_memory() {
    // A running blocking task stops the paused clock, so no request times out on a slow machine.
    let (_clock_guard, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    let mut cluster = Cluster::start(&TestConfig { shard_count: 2, ..TestConfig::default() });
    let ids = StatusRequest { ids: execute_payments(&mut cluster) };
    cluster.finalize_block(&[], &[]);
    let (account, statement) =
        (routes::format_account_path(ACCOUNT), routes::format_statement_path(ACCOUNT));
    // Node 0 stores the account's shard, and node 1 does not.
    for node in &cluster.nodes[..2] {
        let url = |path: &str| format!("{}{path}", node.url);
        let statuses = cluster.client.post(url(routes::TRANSACTION_STATUS) + "?min_height=1");
        assert_bounded_memory(statuses.json(&ids), 24).await;
        for (path, copy_count) in [
            (format!("{account}?height={}", BLOCK_COUNT - 1), 24),
            (format!("{statement}?limit=10&min_height=1"), 64),
            (format!("{}?account={ACCOUNT}&from_height=1", routes::EVENTS), 32),
            (format!("{}?shard=0&from_height=1", routes::EVENTS), 16),
        ] {
            assert_bounded_memory(cluster.client.get(url(&path)), copy_count).await;
        }
    }
}
