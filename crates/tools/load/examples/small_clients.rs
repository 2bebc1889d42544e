//! Many clients of one node of a test network, each with its own connection and loopback address.
//! `scripts/benchmark_clients.py` runs it.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};
use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use aws_lc_rs::signature::Ed25519KeyPair;
use basalt_api::{HeadQuery, SubmitRequest, TransactionJson, routes};
use basalt_client::{NodeClient, build_http_client};
use basalt_files::{DerivedKeys, NetworkFile};
use basalt_types::ed25519::{Signature, build_message};
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Height, Operation, PaymentId, Reference,
    SignedTransaction, Transaction,
};
use bytes::Bytes;
use clap::Parser;
use http_body_util::{BodyExt, Full};
use hyper::{Request, client::conn::http1};
use parking_lot::Mutex;
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

/// The time over which the clients connect.
const CONNECT_DURATION: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    network: PathBuf,
    /// The node's API, on loopback
    #[arg(long)]
    address: SocketAddr,
    #[arg(long)]
    clients: u32,
    #[arg(long)]
    seconds: u64,
    /// Each client sends one JSON transfer in this period, and waits for its credit. Without it, each
    /// holds the event stream of one account
    #[arg(long)]
    period_ms: Option<u64>,
}

struct Run {
    arguments: Arguments,
    spec: ChainSpec,
    keys: DerivedKeys,
    account_count: u64,
    height: AtomicU64,
    start: Instant,
    end: Instant,
    counts: Mutex<BTreeMap<String, u64>>,
    latencies_ms: Mutex<Vec<u128>>,
}

type Connection = http1::SendRequest<Full<Bytes>>;

impl Run {
    fn add_count(&self, name: &str, count: usize) {
        *self.counts.lock().entry(name.to_owned()).or_default() += count as u64;
    }

    async fn open_connection(&self, index: u32) -> anyhow::Result<Connection> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::from_bits(0x7f01_0000 + index), 0).into())?;
        let stream = socket.connect(self.arguments.address).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) = http1::handshake(hyper_util::rt::TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    fn build_transfer(&self, from: AccountId, key: &Ed25519KeyPair) -> Request<Full<Bytes>> {
        let (height, chain_id) = (self.height.load(Relaxed), *self.spec.chain_id());
        let operation = Operation::Transfer {
            to: AccountId(rand::random_range(0..self.account_count)),
            currency: CurrencyId(0),
            amount: Amount(1),
            reference: Reference::default(),
        };
        let created_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let replay_key = PaymentId::new(created_ms, rand::random()).into();
        let expiry_height = Height(height + 48);
        let transaction = Transaction { from, replay_key, expiry_height, operation };
        let hash = transaction.compute_hash(&chain_id);
        let digest = self.spec.signing_domain().compute_transaction_digest(&hash);
        let signature = Signature(key.sign(&build_message(&digest)).as_ref().try_into().unwrap());
        let signed = SignedTransaction { transaction, signatures: signature.into() };
        let transaction = TransactionJson::from_signed(&self.spec, &signed);
        let body = serde_json::to_vec(&SubmitRequest { chain_id, transaction }).unwrap();
        Request::post(format!("{}?min_height={height}&wait=credit", routes::TRANSACTIONS))
            .header("content-type", "application/json")
            .body(body.into())
            .unwrap()
    }

    /// Latency runs from the scheduled time, also if the preceding transfer ends after that.
    async fn send_transfers(&self, index: u32, period: Duration) -> anyhow::Result<()> {
        let from = self.select_account(index);
        let key = Ed25519KeyPair::from_seed_unchecked(&self.keys.derive_account_seed(from).0)?;
        let mut connection = self.open_connection(index).await?;
        let mut scheduled_at = self.start + period.mul_f64(rand::random());
        while scheduled_at < self.end {
            sleep_until(scheduled_at).await;
            connection.ready().await?;
            let response = connection.send_request(self.build_transfer(from, &key));
            let body = timeout(REQUEST_TIMEOUT, response).await??.collect().await?.to_bytes();
            let reply: serde_json::Value = serde_json::from_slice(&body)?;
            let result = reply["state"].as_str().or(reply["code"].as_str()).context("no state")?;
            self.add_count(result, 1);
            if result == "credited" {
                self.latencies_ms.lock().push(scheduled_at.elapsed().as_millis());
            }
            scheduled_at += period;
        }
        sleep_until(self.end).await;
        Ok(())
    }

    async fn read_events(&self, index: u32) -> anyhow::Result<()> {
        let (account, height) = (self.select_account(index), self.height.load(Relaxed));
        let uri = format!("{}?account={account}&min_height={height}", routes::EVENTS);
        let mut connection = self.open_connection(index).await?;
        let mut response =
            connection.send_request(Request::get(uri).body(Full::default())?).await?;
        ensure!(response.status().is_success(), "status {}", response.status());
        while let Ok(frame) = timeout_at(self.end, response.frame()).await {
            let data = frame.context("the stream ended")??.into_data().unwrap_or_default();
            for name in ["event: transaction", "event: height"] {
                self.add_count(name, String::from_utf8_lossy(&data).matches(name).count());
            }
        }
        Ok(())
    }

    fn select_account(&self, index: u32) -> AccountId {
        AccountId(u64::from(index) % self.account_count)
    }

    async fn run_client(self: Arc<Self>, index: u32) {
        sleep_until(self.start - CONNECT_DURATION.mul_f64(rand::random())).await;
        let result = match self.arguments.period_ms {
            Some(period_ms) => self.send_transfers(index, Duration::from_millis(period_ms)).await,
            None => self.read_events(index).await,
        };
        self.add_count(&result.map_or_else(|error| error.to_string(), |()| "kept".into()), 1);
    }

    async fn follow_head(self: Arc<Self>, node: NodeClient) {
        loop {
            let min_height = Some(Height(self.height.load(Relaxed) + 1));
            match node.get_head(HeadQuery { min_height, timeout_ms: None }).await {
                Ok(head) => self.height.store(head.height.0, Relaxed),
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let network = NetworkFile::read(&arguments.network)?;
    let accounts = network.test_accounts.context("the network file has no test_accounts")?;
    let node = NodeClient::new(build_http_client()?, &format!("http://{}", arguments.address));
    let height = node.get_head(HeadQuery::default()).await?.height.0.into();
    let start = Instant::now() + CONNECT_DURATION;
    let run = Arc::new(Run {
        spec: network.read_spec()?,
        keys: DerivedKeys::new(accounts.seed),
        account_count: accounts.account_count,
        height,
        start,
        end: start + Duration::from_secs(arguments.seconds),
        counts: Mutex::default(),
        latencies_ms: Mutex::default(),
        arguments,
    });
    tokio::spawn(run.clone().follow_head(node));
    let clients = (0..run.arguments.clients).map(|index| run.clone().run_client(index));
    futures::future::try_join_all(clients.map(tokio::spawn)).await?;

    let mut latencies_ms = run.latencies_ms.lock();
    latencies_ms.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies_ms.get(latencies_ms.len() * percent / 100));
    let counts = &*run.counts.lock();
    println!("{}", serde_json::json!({"counts": counts, "credit_ms": {"p50": p50, "p99": p99}}));
    Ok(())
}
