//! Stateless back ends that take payments from a queue which delivers each one several times.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    env, fs, io,
    path::Path,
    process::Command,
    sync::Arc,
    time::{Duration, SystemTime},
};

use basalt_api::{StatementQuery, TransactionState};
use basalt_client::{
    Attempt, BatchEntry, BatchJournal, Client, ClientOptions, Endpoint, Receipt, Sender,
};
use basalt_types::{AccountId, PaymentId, TransactionId};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::harness::{
    Ledger, Network, NetworkOptions, Process, create_transfer, wait_for_value, wait_until,
};

const TEST_NAME: &str = "back_ends::killed_back_ends_pay_each_order_once_across_a_halt";
/// Set in the child processes, which run the same test function as a back end.
const BACK_END_VARIABLE: &str = "BASALT_TEST_BACK_END";
const BACK_END_COUNT: usize = 4;
const ORDER_COUNT: u64 = 10_000;
const ORDERS_PER_BATCH: usize = 250;
const MAX_QUEUED_BATCHES: usize = 6;
/// Exceeds the `--payment-id-window-ms` of the network.
const HALT_DURATION: Duration = Duration::from_secs(22);
const SENDER: AccountId = AccountId(2);
const RECIPIENT: u64 = 3;

/// An order is identified by its amount.
type Batch = Vec<(PaymentId, u64)>;
/// The transaction that paid each order, or `None` if its payment id has expired unused.
type Results = Vec<Option<TransactionId>>;

fn write_atomically(path: &Path, json: serde_json::Value) {
    let temporary_path = path.parent().unwrap().with_extension(std::process::id().to_string());
    fs::write(&temporary_path, json.to_string()).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

struct DiscardingJournal;

impl BatchJournal for DiscardingJournal {
    fn record_attempts(&mut self, _: &[(usize, Attempt)]) -> io::Result<()> {
        Ok(())
    }

    fn record_receipts(&mut self, _: &[(usize, Receipt)]) -> io::Result<()> {
        Ok(())
    }
}

/// Pays every batch in the directory `queue`, whether or not another process has paid it.
async fn run_back_end(name: String) {
    let Ledger { file, spec, .. } = Ledger::open(Path::new("net/network.json"));
    let endpoints = file
        .nodes
        .iter()
        .map(|node| Endpoint { api_url: node.api_url.clone(), shards: node.shards.clone() });
    let client = Arc::new(Client::new(spec, endpoints, ClientOptions::default()).unwrap());
    let key = file.test_accounts.unwrap().get_keys().derive_account_key(SENDER);
    let mut started_paths = BTreeSet::new();
    loop {
        for entry in fs::read_dir("queue").unwrap().map(Result::unwrap) {
            if started_paths.insert(entry.path())
                && let Ok(json) = fs::read(entry.path())
            {
                let (client, sender) = (client.clone(), Sender::new(SENDER, key.clone()));
                let result_path = format!("results/{}-{name}", entry.file_name().display());
                tokio::task::spawn_local(async move {
                    let results =
                        pay_batch(&client, &sender, serde_json::from_slice(&json).unwrap()).await;
                    write_atomically(Path::new(&result_path), serde_json::json!(results));
                });
            }
        }
        sleep(Duration::from_millis(rand::random_range(50..1000))).await;
    }
}

async fn pay_batch(client: &Client, sender: &Sender, batch: Batch) -> Results {
    let entries = Vec::from_iter(
        batch
            .into_iter()
            .map(|(id, amount)| BatchEntry::Payment(id, create_transfer(RECIPIENT, amount))),
    );
    let receipts = loop {
        match client.execute_batch(sender, &entries, &mut DiscardingJournal).await {
            Ok(receipts) => break receipts,
            Err(error) => eprintln!("repeating a batch: {error}"),
        }
    };
    let get_result = |receipt: Receipt| match receipt.status.state {
        TransactionState::Credited => Some(receipt.id),
        TransactionState::Expired => None,
        _ => panic!("expected a credited or expired payment, got {receipt:?}"),
    };
    receipts.into_iter().map(get_result).collect()
}

fn spawn_back_end(network: &Network, index: usize) -> Process {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "--nocapture", TEST_NAME]).env(BACK_END_VARIABLE, index.to_string());
    command.current_dir(network.workspace.resolve_path(""));
    network.workspace.spawn_with_log(&format!("back-end-{index}"), command)
}

/// The order database: the only party with state.
struct Orders {
    unqueued_amounts: VecDeque<u64>,
    queued_batches: BTreeMap<usize, Batch>,
    batch_count: usize,
    paying_transactions: BTreeMap<u64, TransactionId>,
    expired_count: usize,
}

impl Orders {
    fn enqueue_batch(&mut self, network: &Network) {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let amounts =
            self.unqueued_amounts.drain(..ORDERS_PER_BATCH.min(self.unqueued_amounts.len()));
        let batch: Batch =
            amounts.map(|amount| (PaymentId::new(now_ms, rand::random()), amount)).collect();
        self.batch_count += 1;
        let path = network.workspace.resolve_path(&format!("queue/{}", self.batch_count));
        write_atomically(&path, serde_json::json!(batch));
        self.queued_batches.insert(self.batch_count, batch);
    }

    /// Removes the batches that several back ends have finished. An expired order gets a new id.
    fn collect_results(&mut self, network: &Network) {
        self.queued_batches.retain(|number, batch| {
            let read_results = |index| {
                let json =
                    fs::read(network.workspace.resolve_path(&format!("results/{number}-{index}")))
                        .ok()?;
                Some(serde_json::from_slice::<Results>(&json).unwrap())
            };
            let reports = Vec::from_iter((0..BACK_END_COUNT).filter_map(read_results));
            assert!(
                reports.iter().all(|results| *results == reports[0]),
                "batch {number}: {reports:?}"
            );
            if reports.len() < BACK_END_COUNT - 1 {
                return true;
            }
            for (&(_, amount), result) in batch.iter().zip(&reports[0]) {
                self.expired_count += usize::from(result.is_none());
                match result {
                    Some(id) => _ = self.paying_transactions.insert(amount, *id),
                    None => self.unqueued_amounts.push_back(amount),
                }
            }
            fs::remove_file(network.workspace.resolve_path(&format!("queue/{number}"))).unwrap();
            false
        });
    }
}

/// Returns the amount and the transaction of every debit of [`SENDER`], sorted.
async fn list_debits(ledger: &Ledger) -> Vec<(u64, TransactionId)> {
    let min_height = Some(ledger.wait_for_blocks(2).await);
    let mut query = StatementQuery { min_height, limit: Some(1000), ..StatementQuery::default() };
    let mut debits = Vec::new();
    loop {
        let read_page = async || ledger.nodes[0].get_statement(SENDER, query).await.ok();
        let page = wait_for_value("the statement page is read", read_page).await;
        debits.extend(page.entries.iter().map(|entry| (entry.amount.0, entry.id)));
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            debits.sort();
            return debits;
        }
    }
}

#[tokio::test]
async fn killed_back_ends_pay_each_order_once_across_a_halt() {
    if let Ok(name) = env::var(BACK_END_VARIABLE) {
        return tokio::task::LocalSet::new().run_until(run_back_end(name)).await;
    }
    let options = NetworkOptions {
        validator_count: 4,
        init_arguments: "--payment-id-window-ms 20000",
        ..NetworkOptions::default()
    };
    let mut network = Network::start(options).await;
    for directory in ["queue", "results"] {
        fs::create_dir(network.workspace.resolve_path(directory)).unwrap();
    }
    let mut back_ends =
        Vec::from_iter((0..BACK_END_COUNT).map(|index| spawn_back_end(&network, index)));
    let mut orders = Orders {
        unqueued_amounts: (1..=ORDER_COUNT).collect(),
        queued_batches: BTreeMap::new(),
        batch_count: 0,
        paying_transactions: BTreeMap::new(),
        expired_count: 0,
    };
    while !orders.unqueued_amounts.is_empty() {
        orders.enqueue_batch(&network);
        sleep(Duration::from_millis(rand::random_range(..500))).await;
        let index = rand::random_range(..BACK_END_COUNT);
        back_ends[index].send_signal(Signal::KILL);
        back_ends[index] = spawn_back_end(&network, index);
        if orders.batch_count == ORDER_COUNT as usize / ORDERS_PER_BATCH / 2 {
            network.kill_nodes(network.list_node_indexes());
            sleep(HALT_DURATION).await;
            network.start_nodes(network.list_node_indexes()).await;
        }
        wait_until("the back ends finish a batch", async || {
            orders.collect_results(&network);
            let max_count = if orders.unqueued_amounts.is_empty() { 1 } else { MAX_QUEUED_BATCHES };
            orders.queued_batches.len() < max_count
        })
        .await;
    }
    println!(
        "{} back ends killed, {} ids expired unused",
        orders.batch_count, orders.expired_count
    );

    assert!(back_ends.iter().all(|back_end| !back_end.read_output().contains("panicked")));
    assert_eq!(orders.paying_transactions.len() as u64, ORDER_COUNT);
    assert!(list_debits(&network.ledger).await.into_iter().eq(orders.paying_transactions));
    let balance = network.ledger.get_account(AccountId(RECIPIENT)).await.balances["USD"];
    assert_eq!(balance.0, 1_000_000_000 + (1..=ORDER_COUNT).sum::<u64>());
}
