//! Clients that exercise what `basalt load` does not: the SDK, conflicting and expiring transfers,
//! reads that change node at every request, statements and event streams.
//!
//! They open their own accounts, so they can run beside load generators and other probes.
//!
//! - 8 `sdk`: Transfers, payments, holds and their settlements, some declined, and verified reads, with the SDK's retries and failover.
//! - 4 `conflict`: Pairs of transfers with one payment id or nonce and equal or different terms,
//!   which expire within 5 blocks. Ids at the end of their window, repeats with new expiries,
//!   status requests and proved look-ups.
//! - 2 `authority`, if the registrars are controllers: Freezes, recoveries, closures, key sets and
//!   sequence numbers, with transfers and co-signed payments, holds and settlements that race with them.
//! - 12 `reader`: Balances with `min_height`, without it, and at past heights.
//! - 2 `past`: Balances of the probe's and the genesis accounts at past heights.
//! - 3 `statement`: Small pages in both orders.
//! - 3 `events`: A shard's or an account's stream, cut and resumed within heights.
//!
//! Except for the SDK, each request goes to a random node. The history adds the operations
//! `payments`, `statement` and `events`, whose requests hold the query. An `events` response has
//! one connection's `events` and last `height`. `node` is `null` for an SDK call.
//!
//! A client repeats a request after a retryable error. Any other error [must be true](final_errors).

mod authorities;
mod conflicts;
mod final_errors;
mod history;
mod holds;
mod listings;
mod reads;
mod transfers;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use basalt_client::{
    Client, ClientOptions, Endpoint, NodeClient, NodeError, Sender, build_http_client,
};
use basalt_files::NetworkFile;
use basalt_types::{AccountId, ChainSpec, Height, Operation, SecretKey};
use futures::{FutureExt, TryStreamExt, future::try_join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use self::authorities::ControlledAccounts;
use self::final_errors::FinalErrors;
use self::history::{Call, History, describe_node_reply};

const SDK_CLIENT_COUNT: usize = 8;
const CONFLICT_CLIENT_COUNT: usize = 4;
const SENDER_COUNT: usize = SDK_CLIENT_COUNT + CONFLICT_CLIENT_COUNT;
const AUTHORITY_CLIENT_COUNT: usize = 2;
const READER_COUNT: usize = 12;
const PAST_READER_COUNT: usize = 2;
const LISTING_CLIENT_COUNT: usize = 3;
const OPENING_BALANCE: u64 = 1_000_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Delay after each request to a single node.
const REQUEST_INTERVAL: Duration = Duration::from_millis(25);
/// Maximum time for every client to succeed once more at the end. It exceeds the SDK's timeouts.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(150);

/// Run probe clients against a test network and record their history.
#[derive(clap::Args)]
pub struct ProbeOptions {
    /// network.json of a test network that is finalizing blocks
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Output file for `basalt-check`
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// Duration. Afterwards every client must succeed once more
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

/// Runs the probe clients for `options.seconds`.
pub async fn run_probe(options: &ProbeOptions) -> Result<()> {
    let probe = Probe::create(&NetworkFile::read(&options.network)?, &options.history).await?;
    probe.run_during(sleep(Duration::from_secs(options.seconds)).map(Ok)).await
}

pub struct Probe {
    spec: Arc<ChainSpec>,
    endpoints: Vec<Endpoint>,
    nodes: Vec<NodeClient>,
    history: History,
    final_errors: FinalErrors,
    /// The opening key of all `accounts`.
    secret_key: SecretKey,
    /// The senders, then the targets of `controlled_accounts`.
    accounts: Vec<AccountId>,
    controlled_accounts: Vec<ControlledAccounts>,
    start_height: Height,
    /// The height of each client's latest completed transfer, read or listing.
    completed_heights: Mutex<BTreeMap<String, Height>>,
}

/// One sequential client.
struct ProbeClient<'a> {
    probe: &'a Probe,
    name: String,
    /// The greatest height that this client has seen.
    seen_height: Height,
}

impl Probe {
    /// Opens and funds the accounts.
    pub async fn create(network: &NetworkFile, history_path: &Path) -> Result<Self> {
        let keys = network.test_accounts.context("network.json has no test_accounts")?.get_keys();
        let spec = Arc::new(ChainSpec::new(network.read_genesis()?)?);
        let treasury = spec.genesis().currencies[0].treasury;
        let http_client = build_http_client()?;
        let (endpoints, nodes) = (network.nodes.iter())
            .map(|node| {
                let endpoint =
                    Endpoint { api_url: node.api_url.clone(), shards: node.shards.clone() };
                (
                    endpoint,
                    NodeClient::new(http_client.clone(), &node.api_url)
                        .with_timeout(REQUEST_TIMEOUT),
                )
            })
            .unzip();
        let mut probe = Self {
            spec: spec.clone(),
            endpoints,
            nodes,
            history: History::create(history_path)?,
            final_errors: FinalErrors::default(),
            secret_key: keys.derive_account_key(treasury),
            accounts: Vec::new(),
            controlled_accounts: Vec::new(),
            start_height: Height(0),
            completed_heights: Mutex::default(),
        };
        let sdk = probe.create_sdk_client()?;
        probe.start_height = sdk.get_head_height().await?;
        let is_controller = |shard| {
            let registrar = spec.get_registrar_account(shard);
            spec.find_controller(registrar, probe.start_height) == Some(registrar)
        };
        let target_count =
            if spec.iter_shards().all(is_controller) { AUTHORITY_CLIENT_COUNT } else { 0 };
        // Each target is in the shard of the sender with the same index.
        let list_shards = |count| spec.iter_shards().cycle().take(count);
        let shards = list_shards(SENDER_COUNT).chain(list_shards(target_count));
        let key = basalt_types::ProvenKey::from_secret_key(&probe.secret_key);
        let public_key = key.public_key();
        let openings = shards.map(async |shard| {
            let registrar = Sender::new(
                spec.get_registrar_account(shard),
                keys.derive_registrar_seed().to_secret_key(),
            )
            .with_new_keys([key]);
            let receipt =
                sdk.execute_operation(&registrar, Operation::OpenAccount { public_key }).await?;
            let opening = receipt.status.opened_account.zip(receipt.status.debit_height);
            opening.context("the receipt has no opened_account or debit_height")
        });
        let openings = try_join_all(openings).await.context("cannot open the probe accounts")?;
        probe.accounts = openings.iter().map(|&(account, _)| account).collect();
        probe.final_errors.opening_heights.extend(openings);
        for (&target, &payer) in probe.accounts[SENDER_COUNT..].iter().zip(&probe.accounts) {
            let derive_key = |number| keys.derive_account_key(AccountId(treasury.0 + number));
            probe.controlled_accounts.push(ControlledAccounts {
                target,
                payer,
                controller: spec.get_registrar_account(spec.get_shard(target)),
                controller_key: keys.derive_registrar_seed().to_secret_key(),
                secret_keys: [0, 1, 2].map(derive_key),
            });
        }
        let sender = Sender::new(treasury, probe.secret_key.clone());
        let fundings = probe.accounts.iter().map(async |&account| {
            let receipt = probe
                .transfer_with_sdk(
                    "funding",
                    &sdk,
                    &sender,
                    transfers::build_transfer(account, OPENING_BALANCE),
                )
                .await?;
            receipt.with_context(|| format!("cannot fund probe account {account}"))
        });
        try_join_all(fundings).await?;
        Ok(probe)
    }

    /// Runs the clients until `workload` has ended and each of them has succeeded after that.
    pub async fn run_during(&self, workload: impl Future<Output = Result<()>>) -> Result<()> {
        let mut clients = Vec::new();
        for (index, &account) in self.accounts[..SENDER_COUNT].iter().enumerate() {
            clients.push(if index < SDK_CLIENT_COUNT {
                self.create_client("sdk", index).send_sdk_transfers(account).boxed_local()
            } else {
                self.create_client("conflict", index)
                    .send_conflicting_transfers(account)
                    .boxed_local()
            });
        }
        for (index, accounts) in self.controlled_accounts.iter().enumerate() {
            clients.push(
                self.create_client("authority", index).change_accounts(accounts).boxed_local(),
            );
        }
        for index in 0..READER_COUNT {
            clients.push(self.create_client("reader", index).read_accounts().boxed_local());
        }
        for index in 0..PAST_READER_COUNT {
            clients.push(self.create_client("past", index).read_past_accounts().boxed_local());
        }
        for index in 0..LISTING_CLIENT_COUNT {
            clients.push(self.create_client("statement", index).read_statements().boxed_local());
            clients
                .push(self.create_client("events", index).follow_events(index == 0).boxed_local());
        }
        // With over 30 futures, `try_join_all` holds an error back until the earlier ones end.
        let result = tokio::select! {
            result = FuturesUnordered::from_iter(clients).try_collect() => result,
            result = async { workload.await?; self.wait_for_progress().await } => result,
        };
        self.history.flush()?;
        result?;
        self.final_errors.check_unretained(&self.nodes).await
    }

    async fn wait_for_progress(&self) -> Result<()> {
        let head_height = self.create_sdk_client()?.get_head_height().await?;
        let started_at = Instant::now();
        loop {
            let mut lagging = self.completed_heights.lock().clone();
            lagging.retain(|_, height| *height <= head_height);
            if lagging.is_empty() {
                println!(
                    "probe: every client passed height {head_height} after {:.1?}",
                    started_at.elapsed()
                );
                return Ok(());
            }
            ensure!(
                started_at.elapsed() < PROGRESS_TIMEOUT,
                "probe clients did not pass height {head_height}: {lagging:?}"
            );
            sleep(REQUEST_INTERVAL).await;
        }
    }

    fn create_client(&self, role: &str, index: usize) -> ProbeClient<'_> {
        let client = ProbeClient {
            probe: self,
            name: format!("{role}-{index}"),
            seen_height: self.start_height,
        };
        client.report_completion(self.start_height);
        client
    }

    fn create_sdk_client(&self) -> Result<Client> {
        Ok(Client::new(self.spec.clone(), self.endpoints.clone(), ClientOptions::default())?)
    }

    fn get_max_completed_height(&self) -> Height {
        self.completed_heights.lock().values().copied().max().unwrap_or(self.start_height)
    }

    fn choose_account(&self) -> AccountId {
        self.accounts[rand::random_range(..self.accounts.len())]
    }
}

impl<'a> ProbeClient<'a> {
    fn report_completion(&self, height: Height) {
        self.probe.completed_heights.lock().insert(self.name.clone(), height);
    }

    fn observe_height(&mut self, height: Height) {
        self.seen_height = self.seen_height.max(height);
    }

    /// Returns `None` with probability `omission_probability`.
    fn choose_min_height(&self, omission_probability: f64) -> Option<Height> {
        (!rand::random_bool(omission_probability)).then_some(self.seen_height)
    }

    fn choose_past_height(&self) -> Height {
        Height(rand::random_range(self.probe.start_height.0..=self.seen_height.0))
    }

    /// Sends and records one request to a random node. Returns `None` if the request fails, unless
    /// the error is final and false.
    async fn call_random_node<T: Serialize, F: Future<Output = Result<T, NodeError>>>(
        &self,
        operation: &'static str,
        request: Value,
        send_request: impl FnOnce(&'a NodeClient) -> F,
    ) -> Result<Option<T>> {
        let Probe { nodes, history, final_errors, .. } = self.probe;
        let node = rand::random_range(..nodes.len());
        let call = Call { client: &self.name, node: Some(node), operation };
        let result = history
            .record_call(call, request.clone(), send_request(&nodes[node]), describe_node_reply)
            .await?;
        if let Err(NodeError::Problem(problem)) = &result {
            final_errors.check_problem(node, operation, request, problem)?;
        }
        sleep(REQUEST_INTERVAL).await;
        Ok(result.ok())
    }
}
