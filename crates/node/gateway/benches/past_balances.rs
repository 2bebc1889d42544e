//! Measures how many past balances a node serves per second over loopback HTTP, and checks each.
//!
//! Shard 0 has 6.25 million accounts, and each chunk touches about as many as at 100,000 transfers/s
//! on 64 shards. Half the senders use nonces, and the others payment ids.
//! The node has 4 threads, which the clients share. Run
//! `cargo bench -p basalt-gateway --bench past_balances`, which needs about 16 GB of memory.

#[allow(dead_code)]
#[path = "../tests/api/cluster.rs"]
mod cluster;

use std::collections::HashMap;
use std::time::{Duration, Instant};

use basalt_api::{AccountHistoryQuery, AccountResponse, StatementOrder, StatementResponse, routes};
use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger, build_transfer};
use basalt_runtime::{Account, ShardState};
use basalt_types::{AccountId, CurrencyId, Height, PaymentId, ShardId, encoding::decode};
use basalt_verify::ProofVerifier;
use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use cluster::Cluster;

const ACCOUNT_COUNT: u64 = 6_250_000;
/// Only the first accounts of each shard have their own keys.
const SENDER_COUNT: u64 = 100_000;
const CHUNK_COUNT: u64 = 1010;
/// A node syncs from a snapshot at this height, and has no earlier block or chunk.
const SYNC_HEIGHT: u64 = 40;
/// Each shard sends this many to shard 0.
const TRANSFERS_PER_CHUNK: u64 = 1560;
/// Receives five transfers of each chunk, from its own shard.
const PAYEE: AccountId = AccountId(2 * (ACCOUNT_COUNT - 1));
/// Receives 250 transfers of each chunk, from the other shard.
const MERCHANT: AccountId = AccountId(2 * (ACCOUNT_COUNT - 2));
/// Receives one transfer of each chunk, from its own shard.
const LOCAL_CUSTOMER: AccountId = AccountId(2 * (ACCOUNT_COUNT - 3));
/// Receives one transfer of each chunk, from the other shard. Each proof has its whole batch's hashes.
const REMOTE_CUSTOMER: AccountId = AccountId(2 * (ACCOUNT_COUNT - 4));
const CLIENT_COUNT: u64 = 8;
const CASE_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Request {
    /// `/history`, verified by the client.
    Proof,
    Statement,
    Account,
}

struct Chain {
    cluster: Cluster,
    synced_node: usize,
    /// The heights at which each balance has changed, with the amounts.
    changes: HashMap<AccountId, Vec<(u64, i64)>>,
}

fn build_chain() -> Chain {
    let config = TestConfig {
        shard_count: 2,
        accounts_per_shard: SENDER_COUNT as u32,
        ..TestConfig::default()
    };
    let mut states = Vec::from([0, 1].map(|shard| config.build_state(ShardId(shard))));
    let mut accounts: Vec<Account> = states[0].iter_accounts().cloned().collect();
    accounts.resize(ACCOUNT_COUNT as usize, accounts[0].clone());
    states[0] = ShardState::from_accounts(ShardId(0), accounts);
    let ledger = TestLedger::from_genesis(config.build_genesis(&states), states);
    let mut cluster = Cluster::from_ledger(ledger, |_| basalt_gateway::INDEX_WINDOW_HEIGHTS.get());
    let (mut rng, mut changes, mut synced_node) =
        (StdRng::seed_from_u64(1), HashMap::<_, Vec<_>>::new(), 0);
    for height in 1..=CHUNK_COUNT {
        let transfers = Vec::from_iter((0..2 * TRANSFERS_PER_CHUNK).map(|index| {
            let from = AccountId(2 * rng.random_range(0..SENDER_COUNT) + index % 2);
            let to = match (index, index % 2) {
                (..10, 0) => PAYEE,
                (..500, 1) => MERCHANT,
                (500, _) => LOCAL_CUSTOMER,
                (501, _) => REMOTE_CUSTOMER,
                _ => AccountId(2 * rng.random_range(0..ACCOUNT_COUNT - 4)),
            };
            changes.entry(from).or_default().push((height, -1));
            changes.entry(to).or_default().push((height, 1));
            if from.0 % 4 < 2 {
                let nonce = height * 2 * TRANSFERS_PER_CHUNK + index;
                return cluster.ledger.sign_transfer(from, to, 1, nonce);
            }
            let payment_id = PaymentId::new(1000 * (height - 1), rng.random());
            cluster.ledger.sign_payment(from, payment_id, build_transfer(to, 1))
        }));
        cluster.finalize_block(&transfers, &[]);
        // No node is paused, so none needs the chunks of earlier heights.
        cluster.history.iter_mut().for_each(|finalized| finalized.chunks.clear());
        if height == SYNC_HEIGHT {
            synced_node = cluster.add_node(None, &[ShardId(0)]);
        }
    }
    Chain { cluster, synced_node, changes }
}

impl Chain {
    async fn fetch_body(&self, node: usize, path: &str) -> bytes::Bytes {
        let url = format!("{}{path}&min_height=1", self.cluster.nodes[node].url);
        let response = self.cluster.client.get(url).send().await.unwrap();
        response.error_for_status().unwrap().bytes().await.unwrap()
    }

    async fn fetch_balance(
        &self,
        verifier: &ProofVerifier,
        (node, request): (usize, Request),
        account: AccountId,
        height: u64,
    ) -> u64 {
        match request {
            Request::Proof => {
                let path = routes::format_account_history_path(account);
                let body = self
                    .fetch_body(
                        node,
                        &format!("{path}?from_height={}&to_height={height}", height + 1),
                    )
                    .await;
                let (from_height, to_height) = (Some(Height(height + 1)), Some(Height(height)));
                let query = AccountHistoryQuery { from_height, to_height, ..Default::default() };
                let history = verifier
                    .verify_account_history(account, &query, &decode(&body).unwrap())
                    .unwrap();
                history.closing_balances.get_unmasked(self.cluster.spec(), account, CurrencyId(0)).0
            }
            Request::Statement => {
                let path = routes::format_statement_path(account);
                let body = self
                    .fetch_body(
                        node,
                        &format!("{path}?from_height={height}&to_height={height}&balances=true"),
                    )
                    .await;
                let page: StatementResponse = serde_json::from_slice(&body).unwrap();
                page.closing_balances.unwrap()["USD"].0
            }
            Request::Account => {
                let body = self
                    .fetch_body(
                        node,
                        &format!("{}?height={height}", routes::format_account_path(account)),
                    )
                    .await;
                serde_json::from_slice::<AccountResponse>(&body).unwrap().balances["USD"].0
            }
        }
    }

    /// Returns the balances per second, for random heights and accounts below `account_count`.
    async fn measure_rate(&'static self, case: (usize, Request), account_count: u64) -> f64 {
        let (verifier, started_at) = (
            &*Box::leak(Box::new(ProofVerifier::new(self.cluster.spec().clone()))),
            Instant::now(),
        );
        let run_client = |seed| async move {
            let (mut rng, mut read_count) = (StdRng::seed_from_u64(seed), 0);
            while started_at.elapsed() < CASE_DURATION {
                let account = AccountId(2 * rng.random_range(0..account_count));
                let height = rng.random_range(SYNC_HEIGHT + 4..=CHUNK_COUNT);
                let changes = self.changes.get(&account).into_iter().flatten();
                let sum = changes.filter(|change| change.0 <= height).map(|change| change.1).sum();
                let actual = self.fetch_balance(verifier, case, account, height).await;
                assert_eq!(
                    actual,
                    OPENING_BALANCE.0.strict_add_signed(sum),
                    "account={account} height={height}"
                );
                read_count += 1;
            }
            read_count
        };
        let counts = join_all((0..CLIENT_COUNT).map(|seed| tokio::spawn(run_client(seed)))).await;
        counts.into_iter().map(Result::unwrap).sum::<u64>() as f64
            / started_at.elapsed().as_secs_f64()
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let chain: &'static Chain = Box::leak(Box::new(build_chain()));
    let files = chain.cluster.nodes[0].index_directory.path().join("records-0").read_dir().unwrap();
    let table_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    // A local transfer has both records in shard 0, and a remote one only its credit.
    let pair_bytes = table_bytes / (CHUNK_COUNT * TRANSFERS_PER_CHUNK);
    println!("Record tables: {pair_bytes} bytes for a local transfer and a remote credit\n");
    // The first read of each block is among these, and fills the cache of their digests.
    println!(
        "| Page of 1,000 entries | Records | kB | Serve, ms | Verify, ms |\n|---|---|---|---|---|"
    );
    let accounts = [
        ("merchant", MERCHANT),
        ("payee", PAYEE),
        ("local customer", LOCAL_CUSTOMER),
        ("remote customer", REMOTE_CUSTOMER),
    ];
    let cases =
        [0, 1].into_iter().flat_map(|node| accounts.map(|case| [(node, case); 3])).flatten();
    for (node, (name, account)) in cases {
        let (path, started_at) = (routes::format_account_history_path(account), Instant::now());
        let body = chain.fetch_body(node, &format!("{path}?limit=1000&order=descending")).await;
        let fetch_duration = started_at.elapsed();
        let query =
            AccountHistoryQuery { order: Some(StatementOrder::Descending), ..Default::default() };
        let (verifier, proof) =
            (ProofVerifier::new(chain.cluster.spec().clone()), decode(&body).unwrap());
        let history = verifier.verify_account_history(account, &query, &proof).unwrap();
        let [serve_ms, verify_ms] = [fetch_duration, started_at.elapsed() - fetch_duration]
            .map(|time| time.as_secs_f64() * 1000.0);
        let (record_count, size_kb) = (proof.records.len(), body.len() / 1000);
        println!(
            "| {name}, node {node}, {} entries | {record_count} | {size_kb} | {serve_ms:.1} | {verify_ms:.1} |",
            history.events.len()
        );
    }
    println!(
        "\n| Request | Accounts | Replica, /s | After a snapshot sync, /s | Routed, /s |\n|---|---|---|---|---|"
    );
    for request in [Request::Proof, Request::Statement, Request::Account] {
        for (name, account_count) in [("all", ACCOUNT_COUNT), ("active", SENDER_COUNT)] {
            print!("| {request:?} | {name} |");
            for node in [0, chain.synced_node, 1] {
                // The synced node must answer alone.
                let others = (0..chain.synced_node).filter(|_| node == chain.synced_node);
                chain.cluster.network.lock().disconnected_nodes = others.collect();
                print!(" {:.0} |", chain.measure_rate((node, request), account_count).await);
            }
            println!();
        }
    }
    // `chain` is never dropped, so it deletes no temporary directory.
    for node in &chain.cluster.nodes {
        std::fs::remove_dir_all(node.index_directory.path()).unwrap();
    }
}
