//! `network.json`, the genesis, and requests with failover.

use std::{
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use reqwest::{blocking::RequestBuilder, header::CONNECTION};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    CheckError,
    values::{Account, Currency, Decimal, Hash, Height, PaymentId},
};

/// The opening USD balance of each user account of a test network.
const TEST_BALANCE: i128 = 1_000_000_000;
const DEFAULT_PAYMENT_ID_WINDOW_MS: u64 = 3_600_000;
const MAX_PAYMENT_ID_LEAD_MS: u64 = 300_000;
/// Allows for a link that the concurrent downloads saturate.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A fetch starts no further pass over its nodes after this time.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Number of responses by which one connection may be ahead of their consumer.
const PREFETCHED_RESPONSES: usize = 4;

#[derive(Deserialize)]
struct NetworkFile {
    chain_id: Hash,
    genesis: PathBuf,
    test_accounts: Option<AccountCount>,
    nodes: Vec<Node>,
}

#[derive(Clone, Deserialize)]
pub struct AccountCount {
    pub account_count: u64,
}

#[derive(Deserialize)]
pub struct Node {
    pub api_url: String,
    #[serde(default)]
    pub shards: Vec<usize>,
}

#[derive(Clone, Deserialize)]
pub struct Genesis {
    pub version: u16,
    pub parameters: Parameters,
    pub committee_sizes: Vec<CommitteeSize>,
    pub currencies: Vec<GenesisCurrency>,
    pub shards: Vec<AccountCount>,
    pub validators: Vec<Validator>,
    first_registrar_account: Option<Account>,
    pub controllers: Option<Controllers>,
}

impl Genesis {
    /// Returns whether `account` is a registrar, a treasury or a controller.
    pub fn is_system_account(&self, account: Account) -> bool {
        let index = self.first_registrar_account.and_then(|first| account.0.checked_sub(first.0));
        index.is_some_and(|index| index < self.shards.len() as u64)
            || self.currencies.iter().any(|currency| currency.treasury == account)
            || self.controllers.as_ref().is_some_and(|one| one.accounts.contains(&account))
    }
}

#[derive(Clone, Deserialize)]
pub struct Controllers {
    pub accounts: Vec<Account>,
    pub recovery_delay_ms: u64,
    /// Above 0 if a change has named them.
    #[serde(default)]
    pub first_height: Height,
}

#[derive(Clone, Deserialize)]
pub struct Parameters {
    pub block_interval_ms: u32,
    /// Absent in a version-1 genesis.
    payment_id_window_ms: Option<u64>,
}

impl Parameters {
    /// Returns how far a deadline must be after the parent block of its chunk.
    pub fn get_inclusion_delay_ms(&self) -> u64 {
        let window_ms = self.payment_id_window_ms.unwrap_or(DEFAULT_PAYMENT_ID_WINDOW_MS);
        (5 * u64::from(self.block_interval_ms)).min(window_ms / 2)
    }

    /// Returns the timestamps of the blocks whose child may execute `payment_id`.
    pub fn get_payment_window(&self, payment_id: PaymentId) -> RangeInclusive<u64> {
        let created_ms = payment_id.get_created_ms();
        let window_ms = self.payment_id_window_ms.unwrap_or(DEFAULT_PAYMENT_ID_WINDOW_MS);
        created_ms.saturating_sub(MAX_PAYMENT_ID_LEAD_MS)..=created_ms.saturating_add(window_ms)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct CommitteeSize {
    pub seat_count: u32,
    pub quorum: u32,
}

#[derive(Clone, Deserialize)]
pub struct GenesisCurrency {
    pub code: Currency,
    pub supply: Decimal,
    pub treasury: Account,
    /// Above 0 for a currency that a change has added.
    #[serde(default)]
    pub first_height: Height,
}

#[derive(Clone, Deserialize)]
pub struct Validator {
    pub stake: u64,
    #[serde(default)]
    pub region: String,
    pub shards: Vec<usize>,
}

pub struct Network {
    pub chain_id: Hash,
    pub genesis: Genesis,
    pub nodes: Vec<Node>,
    test_account_count: Option<u64>,
    http_client: reqwest::blocking::Client,
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, CheckError> {
    let bytes = fs::read(path).map_err(|error| CheckError::from_file(path, error))?;
    serde_json::from_slice(&bytes).map_err(|error| CheckError::from_file(path, error))
}

fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, CheckError> {
    let response = request.send()?;
    let (url, is_success) = (response.url().to_string(), response.status().is_success());
    let body = response.bytes()?;
    if !is_success {
        return Err(CheckError::Response { url, cause: String::from_utf8_lossy(&body).into() });
    }
    serde_json::from_slice(&body)
        .map_err(|error| CheckError::Response { url, cause: error.to_string() })
}

impl Network {
    pub fn read(path: &Path) -> Result<Self, CheckError> {
        let NetworkFile { chain_id, genesis, test_accounts, nodes } = read_json(path)?;
        let genesis_path = path.parent().unwrap_or(path).join(genesis);
        let genesis: Genesis = read_json(&genesis_path)?;
        if genesis.shards.is_empty() {
            return Err(CheckError::from_file(&genesis_path, "shards is empty"));
        }
        let http_client =
            reqwest::blocking::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?;
        let test_account_count = test_accounts.map(|accounts| accounts.account_count);
        Ok(Self { chain_id, genesis, nodes, test_account_count, http_client })
    }

    pub fn get_shard_count(&self) -> usize {
        self.genesis.shards.len()
    }

    pub fn is_test_network(&self) -> bool {
        self.test_account_count.is_some()
    }

    /// Returns the balance at height 0, which is known only for a test network. The supply of an
    /// added currency counts as its treasury's.
    pub fn get_genesis_balance(&self, account: Account, currency: Currency) -> Option<i128> {
        let user_count = self.test_account_count?;
        let user_balance = if currency == Currency::USD { TEST_BALANCE } else { 0 };
        let mut currencies = self.genesis.currencies.iter();
        let issued = currencies.find(|entry| entry.code == currency && entry.treasury == account);
        let user_total = user_balance * i128::from(user_count);
        let own_balance = if account.0 < user_count { user_balance } else { 0 };
        Some(issued.map_or(own_balance, |entry| i128::from(entry.supply.0) - user_total))
    }

    fn build_request(&self, node: &Node, path: &str) -> RequestBuilder {
        self.http_client.get(format!("{}{path}", node.api_url))
    }

    /// Sends one request and closes the connection, so that polling all nodes leaves none open.
    pub fn poll_node<T: DeserializeOwned>(&self, node: &Node, path: &str) -> Option<T> {
        let request = self.build_request(node, path).header(CONNECTION, "close");
        fetch_json(request.timeout(POLL_TIMEOUT)).ok()
    }

    /// Tries the listed replicas of `shard` in turn, then the other nodes, because replicas move.
    /// `rotation` selects the first one.
    pub fn fetch_with_failover<T: DeserializeOwned>(
        &self,
        shard: Option<usize>,
        rotation: u64,
        path: &str,
    ) -> Result<T, CheckError> {
        let is_candidate = |node: &&Node| shard.is_none_or(|shard| node.shards.contains(&shard));
        let (replicas, others): (Vec<_>, Vec<_>) = self.nodes.iter().partition(is_candidate);
        let deadline = Instant::now() + FETCH_TIMEOUT;
        let mut last_error = CheckError::NoReachableNode { path: path.to_owned() };
        while !self.nodes.is_empty() && Instant::now() < deadline {
            for node in [&replicas, &others].into_iter().flat_map(|nodes| {
                (0..nodes.len()).map(|offset| nodes[(rotation as usize + offset) % nodes.len()])
            }) {
                match fetch_json(self.build_request(node, path)) {
                    Ok(value) => return Ok(value),
                    Err(error) => last_error = error,
                }
            }
            thread::sleep(RETRY_DELAY);
        }
        Err(last_error)
    }

    /// Fetches `{route}/{height}` for each of `heights`, and passes the responses to
    /// `handle_response` in order. Each connection stays with one node, which avoids TCP's slow
    /// start, and consecutive heights come from different nodes.
    pub fn stream_heights<T: DeserializeOwned + Send>(
        &self,
        shard: Option<usize>,
        route: &str,
        heights: &[Height],
        connection_count: usize,
        mut handle_response: impl FnMut(Height, T),
    ) -> Result<(), CheckError> {
        thread::scope(|scope| {
            let spawn_fetcher = |index: usize| {
                let (sender, receiver) = mpsc::sync_channel(PREFETCHED_RESPONSES);
                let fetch_height = move |height| {
                    self.fetch_with_failover(shard, index as u64, &format!("{route}/{height}"))
                };
                scope.spawn(move || {
                    let mut own_heights = heights[index..].iter().step_by(connection_count);
                    own_heights.all(|height| sender.send(fetch_height(height)).is_ok())
                });
                receiver
            };
            let receivers =
                Vec::from_iter((0..connection_count.min(heights.len())).map(spawn_fetcher));
            for (&height, receiver) in heights.iter().zip(receivers.iter().cycle()) {
                handle_response(height, receiver.recv().expect("a fetcher sends each result")?);
            }
            Ok(())
        })
    }
}
