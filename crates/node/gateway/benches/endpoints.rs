//! Times each endpoint over loopback HTTP, on a replica and through a node that must route.
//!
//! Shard 0 has 625,000 accounts and 160 chunks of 7,500 transfers. Submissions skip the mempool,
//! so their times exclude signature verification. Run `cargo bench -p basalt-gateway [FILTER]`.

#[allow(dead_code)]
#[path = "../tests/api/cluster.rs"]
mod cluster;

use std::time::{Duration, Instant};

use basalt_api::{BatchRequest, BinaryBatch, StatusRequest, TransactionJson, routes};
use basalt_runtime::testing::TestConfig;
use basalt_types::{AccountId, SignedTransaction, TransactionId, encoding::encode};

use cluster::Cluster;

const ACCOUNTS_PER_SHARD: u32 = 625_000;
const CHUNK_COUNT: u64 = 160;
const TRANSFERS_PER_CHUNK: u64 = 7500;
/// Receives half of all transfers.
const MERCHANT: AccountId = AccountId(4);
const MIN_SAMPLE_COUNT: usize = 7;
const MAX_SAMPLE_COUNT: u64 = 101;
const MAX_CASE_DURATION: Duration = Duration::from_secs(2);

/// The media type and the content of a request body.
type Body = (&'static str, Vec<u8>);

fn build_cluster() -> Cluster {
    let config = TestConfig {
        shard_count: 2,
        accounts_per_shard: ACCOUNTS_PER_SHARD,
        ..TestConfig::default()
    };
    let mut cluster = Cluster::start(&config);
    for nonce in 0..CHUNK_COUNT {
        let get_account =
            |number: u64| AccountId(number * 7919 % u64::from(ACCOUNTS_PER_SHARD) * 2);
        let transfers =
            (nonce * TRANSFERS_PER_CHUNK..(nonce + 1) * TRANSFERS_PER_CHUNK).map(|number| {
                let recipient = if number % 2 == 0 { MERCHANT } else { get_account(number * 31) };
                cluster.ledger.sign_transfer(get_account(number), recipient, 1, nonce)
            });
        cluster.finalize_block(&Vec::from_iter(transfers), &[]);
    }
    cluster.network.lock().admission_result = Some(Ok(()));
    cluster
}

/// Reads a whole body, or an event stream through its first `height` event.
async fn read_body(mut response: reqwest::Response) {
    let is_stream = response.url().path() == routes::EVENTS;
    while let Some(bytes) = response.chunk().await.unwrap() {
        if is_stream && String::from_utf8_lossy(&bytes).contains("event: height") {
            return;
        }
    }
}

/// Prints the median time of the requests that `build_path` returns for each sample index.
async fn measure_case(
    cluster: &Cluster,
    name: &str,
    body: Option<Body>,
    build_path: impl Fn(u64) -> String,
) {
    if std::env::args().skip(1).any(|filter| filter != "--bench" && !name.contains(&filter)) {
        return;
    }
    print!("| {name} |");
    for node in &cluster.nodes[..2] {
        let mut durations = Vec::new();
        for sample_index in 0..MAX_SAMPLE_COUNT {
            let url = format!("{}{}&min_height=1", node.url, build_path(sample_index));
            let request = match body.clone() {
                Some((media_type, bytes)) => cluster
                    .client
                    .post(url)
                    .header("content-type", media_type)
                    .header("accept", media_type)
                    .body(bytes),
                None => cluster.client.get(url),
            };
            let started_at = Instant::now();
            read_body(request.send().await.unwrap().error_for_status().unwrap()).await;
            durations.push(started_at.elapsed());
            if durations.len() >= MIN_SAMPLE_COUNT
                && durations.iter().sum::<Duration>() > MAX_CASE_DURATION
            {
                break;
            }
        }
        durations.sort();
        print!(" {:.2} |", durations[durations.len() / 2].as_secs_f64() * 1000.0);
    }
    println!();
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let cluster = &build_cluster();
    let chain_id = *cluster.spec().chain_id();
    let get_transactions =
        |height: u64| &cluster.history[height as usize - 1].chunks[0].0.body.transactions;
    let compute_id = |signed: &SignedTransaction| signed.transaction.compute_id(&chain_id);
    println!("| Request | Replica, ms | Routed, ms |\n|---|---|---|");

    for count in [1, 4096] {
        let transactions = get_transactions(CHUNK_COUNT)[..count].to_vec();
        let json =
            transactions.iter().map(|signed| TransactionJson::from_signed(cluster.spec(), signed));
        let json =
            serde_json::to_vec(&BatchRequest { chain_id, transactions: json.collect() }).unwrap();
        let binary = encode(&BinaryBatch { chain_id, transactions });
        for (format, body) in
            [("binary", (routes::BINARY_MEDIA_TYPE, binary)), ("JSON", ("application/json", json))]
        {
            let name = format!("submit {count}, {format}");
            measure_case(cluster, &name, Some(body), |_| format!("{}?", routes::TRANSACTION_BATCH))
                .await;
        }
        let list_ids =
            |height| Vec::from_iter(get_transactions(height)[..count].iter().map(compute_id));
        let postpone_expiry =
            |id: TransactionId| TransactionId { expiry_height: id.expiry_height.next(), ..id };
        let pending_ids = list_ids(CHUNK_COUNT).into_iter().map(postpone_expiry).collect();
        for (age, ids) in [
            ("pending", pending_ids),
            ("1 block old", list_ids(CHUNK_COUNT)),
            ("60 blocks old", list_ids(100)),
            ("159 blocks old", list_ids(1)),
        ] {
            let body = (routes::BINARY_MEDIA_TYPE, encode(&StatusRequest { ids }));
            let name = format!("status of {count}, {age}");
            measure_case(cluster, &name, Some(body), |_| {
                format!("{}?", routes::TRANSACTION_STATUS)
            })
            .await;
        }
    }

    let format_proof_path = |height| {
        format!(
            "{}?proof=true",
            routes::format_transaction_path(&compute_id(&get_transactions(height)[0]))
        )
    };
    let (account, statement) =
        (routes::format_account_path(MERCHANT), routes::format_statement_path(MERCHANT));
    let cases: [(&str, &dyn Fn(u64) -> String); 18] = [
        ("head", &|_| "/v1/head?".into()),
        ("proved transaction, latest chunk", &|_| format_proof_path(CHUNK_COUNT)),
        ("proved transaction, uncached chunk", &|index| format_proof_path(1 + index)),
        ("proved account", &|_| format!("{account}?proof=true")),
        ("past account, same height", &|_| format!("{account}?height=20")),
        ("past account, ascending heights", &|index| format!("{account}?height={}", 30 + index)),
        ("past account, descending heights", &|index| format!("{account}?height={}", 159 - index)),
        // Each height is below both cached states, until the sequence restarts.
        ("past account, uncached", &|index| format!("{account}?height={}", 140 - 20 * (index % 7))),
        ("statement, rarely used account", &|_| {
            format!("{}?", routes::format_statement_path(AccountId(1000)))
        }),
        ("statement, 10 of 600,000 entries", &|_| format!("{statement}?limit=10")),
        ("statement, 1,000 of 600,000 entries", &|_| format!("{statement}?limit=1000")),
        ("events of a block, none", &|_| format!("/v1/events?shard=1&from_height={CHUNK_COUNT}")),
        ("events of a block, 15,000", &|_| format!("/v1/events?shard=0&from_height={CHUNK_COUNT}")),
        ("1 block", &|index| format!("/v1/blocks/{}?", 1 + index)),
        ("160 blocks", &|_| "/v1/blocks?".into()),
        ("empty chunk, JSON", &|_| "/v1/shards/1/chunks/1?".into()),
        ("chunk of 7,500, JSON", &|index| format!("/v1/shards/0/chunks/{}?", 1 + index)),
        ("snapshot part", &|_| "/v1/shards/0/snapshots/0/parts/0?".into()),
    ];
    for (name, build_path) in cases {
        measure_case(cluster, name, None, build_path).await;
    }
}
