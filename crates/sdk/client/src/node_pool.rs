//! Node selection, failover and the delays between retries.

use std::time::Duration;

use basalt_api::ErrorCode;
use basalt_types::ShardId;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until};

use crate::{ClientError, ClientOptions, NodeClient, NodeError, build_http_client};

/// A node ranks below the others for this long after a failure.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);
/// Caps `Retry-After`, so that one node cannot suspend a request until its deadline.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(5);
const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A read fails early after this many errors that are not retryable.
const MAX_PERMANENT_ERRORS: usize = 4;

/// A node that a client may use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// Base URL of the HTTP API.
    pub api_url: String,
    /// The shards that the node stores, if known. Their requests prefer it, which saves a hop.
    pub shards: Vec<ShardId>,
}

impl From<&str> for Endpoint {
    fn from(api_url: &str) -> Self {
        Self { api_url: api_url.to_owned(), shards: Vec::new() }
    }
}

struct PooledNode {
    client: NodeClient,
    shards: Vec<ShardId>,
    last_failure: Mutex<Option<Failure>>,
}

/// The derived order ranks a node that answered with an error code above one that did not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Failure {
    is_faulty: bool,
    time: Instant,
}

impl PooledNode {
    /// Returns a key that is lower for a better node.
    fn get_rank(&self, shard: Option<ShardId>) -> impl Ord + use<> {
        let failure = *self.last_failure.lock();
        let needs_routing = shard.is_some_and(|shard| !self.shards.contains(&shard));
        (failure.filter(|failure| failure.time.elapsed() < DEMOTION_DURATION), needs_routing)
    }
}

pub(crate) struct NodePool {
    nodes: Vec<PooledNode>,
}

impl NodePool {
    pub fn new(mut endpoints: Vec<Endpoint>, options: &ClientOptions) -> Result<Self, ClientError> {
        if endpoints.is_empty() {
            return Err(ClientError::Configuration("endpoints is empty".to_owned()));
        }
        if options.shuffle_endpoints {
            endpoints.shuffle(&mut rand::rng());
        }
        let http_client =
            build_http_client().map_err(|error| ClientError::Configuration(error.to_string()))?;
        let nodes = endpoints.into_iter().map(|Endpoint { api_url, shards }| {
            let client = NodeClient::new(http_client.clone(), &api_url);
            let client = client.with_timeout(options.request_timeout);
            PooledNode { client, shards, last_failure: Mutex::default() }
        });
        Ok(Self { nodes: nodes.collect() })
    }

    pub fn get_node(&self, index: usize) -> &NodeClient {
        &self.nodes[index].client
    }

    /// Returns the indexes of all nodes, the best first.
    pub fn rank_nodes(&self) -> Vec<usize> {
        let mut indexes: Vec<usize> = (0..self.nodes.len()).collect();
        indexes.sort_by_cached_key(|&index| self.nodes[index].get_rank(None));
        indexes
    }

    /// Makes later requests prefer other nodes. `error` is absent if the node was merely slow.
    pub fn demote_node(&self, index: usize, error: Option<&NodeError>) {
        let is_faulty = error.is_some_and(|error| error.get_code().is_none());
        *self.nodes[index].last_failure.lock() = Some(Failure { is_faulty, time: Instant::now() });
    }

    /// Sends `request` to one node after another until one succeeds or `timeout` has passed.
    pub async fn call_any<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        shard: Option<ShardId>,
        timeout: Duration,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let mut failover = Failover::new(self, shard, Instant::now() + timeout);
        let mut permanent_error_count = 0;
        loop {
            let node = failover.get_node();
            let error = match request(node).await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            permanent_error_count += usize::from(!error.is_retryable());
            if permanent_error_count == MAX_PERMANENT_ERRORS || !failover.switch_node(&error).await
            {
                let api_url = node.api_url().to_owned();
                return Err(ClientError::Unavailable { api_url, last_error: error.into() });
            }
        }
    }
}

/// The retry state of one request.
pub(crate) struct Failover<'a> {
    pool: &'a NodePool,
    shard: Option<ShardId>,
    deadline: Instant,
    backoff: Duration,
    /// For each node that has failed this request, the earliest time of a retry.
    retry_times: Vec<Option<Instant>>,
    node_index: usize,
}

impl<'a> Failover<'a> {
    pub fn new(pool: &'a NodePool, shard: Option<ShardId>, deadline: Instant) -> Self {
        let retry_times = vec![None; pool.nodes.len()];
        let mut failover =
            Self { pool, shard, deadline, backoff: MIN_BACKOFF, retry_times, node_index: 0 };
        failover.select_node();
        failover
    }

    pub fn node_index(&self) -> usize {
        self.node_index
    }

    pub fn get_node(&self) -> &'a NodeClient {
        self.pool.get_node(self.node_index)
    }

    /// Records the current node's `error`, selects the next node and waits until it may be used.
    /// Returns false if that time is after the deadline.
    pub async fn switch_node(&mut self, error: &NodeError) -> bool {
        let now = Instant::now();
        let retry_time = now + error.get_retry_after().unwrap_or_default().min(MAX_RETRY_AFTER);
        self.pool.demote_node(self.node_index, Some(error));
        self.retry_times[self.node_index] = Some(retry_time);
        self.select_node();

        let mut start_time = now + self.backoff.mul_f64(rand::random_range(0.5..1.0));
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        start_time = start_time.max(self.retry_times[self.node_index].unwrap_or(now));
        // Congestion is a property of the shard, so its delay applies to every node.
        if error.get_code() == Some(ErrorCode::Congested) {
            start_time = start_time.max(retry_time);
        }
        if start_time > self.deadline {
            return false;
        }
        sleep_until(start_time).await;
        true
    }

    fn select_node(&mut self) {
        let get_key =
            |&index: &usize| (self.retry_times[index], self.pool.nodes[index].get_rank(self.shard));
        self.node_index =
            (0..self.pool.nodes.len()).min_by_key(get_key).expect("nodes is not empty");
    }
}
