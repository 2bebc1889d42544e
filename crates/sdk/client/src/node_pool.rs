//! Failover, hedging and the delays between retries.
//!
//! A call makes passes over the nodes, the best first. The next node is asked when a request fails
//! or stays unanswered for the hedge delay, or once the node of a long wait misses a
//! [probe](crate::liveness). A node that failed or was overtaken ranks last in later
//! calls, so a dead, slow or lying node delays only the requests that were already sent to it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_api::ErrorCode;
use basalt_types::{ChainSpec, Height, ShardId};
use futures::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

use crate::{
    NodeClient, NodeError, NodeFailures, NodeHealth, NodeLocation, NodeSelector, TransportOptions,
    deadline::run_until_deadline, request_limits::RequestLimits, restarts::RestartMonitor,
};

/// For this long after a failure, a replica also ranks below nodes that must route its requests.
pub(crate) const DEMOTION_DURATION: Duration = Duration::from_secs(30);
/// Caps `Retry-After`, so that one node cannot suspend a request until its deadline.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(5);
const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Maximum number of nodes whose answers without a proof are compared.
pub(crate) const MAX_COMPARED_NODES: usize = 12;
/// Each this many failures in a pass add one concurrent request, so that a search through hundreds
/// of nodes ends within seconds. Nodes that ask for a delay do not count.
const FAILURES_PER_EXTRA_REQUEST: usize = 8;

/// A node that a client may use.
#[derive(Clone, PartialEq, Eq)]
pub struct Endpoint {
    /// Base URL of the HTTP API. A user name and password in it are sent as basic authentication.
    pub api_url: String,
    /// The shards that the node stores, if known. Their requests prefer it, which saves a hop.
    pub shards: Vec<ShardId>,
}

impl std::fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Endpoint({}, {:?})", crate::redact_url(&self.api_url), self.shards)
    }
}

impl From<&str> for Endpoint {
    fn from(api_url: &str) -> Self {
        Self { api_url: api_url.to_owned(), shards: Vec::new() }
    }
}

/// The routing and the time limits of one call of a [`NodePool`].
#[derive(Clone, Copy, Debug)]
pub struct CallOptions {
    /// The shard whose replicas are preferred.
    pub shard: Option<ShardId>,
    /// Time without a response after which the next node is asked too. It doubles with each use.
    pub hedge_delay: Duration,
    /// No pass over the nodes starts after this time, except for the first.
    pub deadline: Instant,
    /// Whether `deadline` also cancels the current pass. Arriving responses postpone that.
    pub cancels_at_deadline: bool,
}

/// The nodes of one network, none of which is trusted.
pub struct NodePool {
    nodes: Vec<NodeClient>,
    request_timeout: Duration,
    selector: NodeSelector,
    limits: Arc<RequestLimits>,
}

impl NodePool {
    /// Creates a pool that prefers earlier `endpoints`.
    pub fn new(endpoints: Vec<Endpoint>, request_timeout: Duration) -> Result<Self, NodeError> {
        Self::with_transport(endpoints, request_timeout, &TransportOptions::default())
    }

    /// Like [`Self::new`], with another token, certificates or proxy.
    pub fn with_transport(
        endpoints: Vec<Endpoint>,
        request_timeout: Duration,
        transport: &TransportOptions,
    ) -> Result<Self, NodeError> {
        if endpoints.is_empty() {
            return Err(NodeError::Configuration("the list of nodes is empty".to_owned()));
        }
        let limits = Arc::new(RequestLimits::from_file_limit(endpoints.len()));
        let max_idle_count = limits.idle_connection_count.div_ceil(endpoints.len());
        let http_client = transport.build_bounded_client(max_idle_count)?;
        let (mut nodes, mut locations) = (Vec::new(), Vec::new());
        for (index, Endpoint { api_url, shards }) in endpoints.into_iter().enumerate() {
            let url = reqwest::Url::parse(&api_url);
            // An unescaped separator in a password moves the rest of it behind the host.
            let has_suffix = |url: &reqwest::Url| {
                url.path().contains('@') || url.query().is_some() || url.fragment().is_some()
            };
            if !url.is_ok_and(|url| matches!(url.scheme(), "http" | "https") && !has_suffix(&url)) {
                // The password of a malformed URL cannot be located, so the URL is not quoted.
                let cause = format!("the node at index {index} has no valid http or https URL");
                return Err(NodeError::Configuration(cause));
            }
            let client = NodeClient::new(http_client.clone(), &api_url);
            nodes.push(client.with_timeout(request_timeout).with_token(transport.token.clone()));
            locations.push(NodeLocation { shards, round_trip: Duration::ZERO });
        }
        Ok(Self {
            nodes,
            request_timeout,
            limits,
            selector: NodeSelector::new(locations, 0, DEMOTION_DURATION),
        })
    }

    /// Names the incarnation of `spec` in every request. Once a node proves a later one, every call fails
    /// with [`NodeError::ChainRestarted`].
    pub fn with_incarnation(mut self, spec: Arc<ChainSpec>) -> Self {
        let restarts = Arc::new(RestartMonitor::new(spec));
        self.nodes.iter_mut().for_each(|node| node.restarts = Some(restarts.clone()));
        self
    }

    pub(crate) fn find_restart_height(&self) -> Option<Height> {
        self.nodes[0].restarts.as_ref()?.find_restart_height()
    }

    /// Returns the node that a call for `shard` would ask first.
    pub fn get_preferred_node(&self, shard: ShardId) -> &NodeClient {
        &self.nodes[self.selector.select_node(shard, 0)]
    }

    /// Returns the first success of `request`, which must verify the response.
    pub async fn call_any<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        options: CallOptions,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, NodeFailures> {
        Ok(self.call_several(1, options, request).await?.remove(0))
    }

    /// Returns the successes of `request` on `response_count` different nodes. It returns fewer,
    /// but at least one, if all other nodes fail or exceed the hedge delay. It ignores no more slow
    /// nodes than have answered, so that one fast node cannot outrun all the others, until the
    /// request timeout or half of the call's time has passed.
    pub async fn call_several<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        response_count: usize,
        options: CallOptions,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<Vec<T>, NodeFailures> {
        self.run_call(response_count, options, false, request).await
    }

    /// Like [`Self::call_any`], for a small response that waits for a block.
    pub(crate) async fn wait_for_any<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        options: CallOptions,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, NodeFailures> {
        Ok(self.run_call(1, options, true, request).await?.remove(0))
    }

    async fn run_call<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        response_count: usize,
        options: CallOptions,
        is_long_wait: bool,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<Vec<T>, NodeFailures> {
        let mut call = Call {
            pool: self,
            options,
            is_long_wait,
            response_count,
            responses: Vec::new(),
            failures: NodeFailures::default(),
            start_times: BTreeMap::new(),
            backoff: MIN_BACKOFF,
            max_wait: self.request_timeout.min((options.deadline - Instant::now()) / 2),
        };
        let passes = async {
            while let Some(retry_time) = call.run_pass(&request).await
                && retry_time < options.deadline
            {
                sleep_until(retry_time).await;
            }
        };
        if options.cancels_at_deadline {
            run_until_deadline(options.deadline, passes).await;
        } else {
            passes.await;
        }
        call.finish_call()
    }

    /// Like [`Self::call_several`], for a request within another call: it raises no node's rank.
    pub(crate) async fn poll_nodes<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        response_count: usize,
        options: CallOptions,
        request: impl Fn(NodeClient) -> F,
    ) -> Result<Vec<T>, NodeFailures> {
        let (nodes, selector, limits) =
            (self.nodes.clone(), self.selector.clone(), self.limits.clone());
        let pool = Self { nodes, selector, limits, ..*self };
        let started_at = Instant::now();
        let result = pool.call_several(response_count, options, |node| request(node.clone())).await;
        for index in 0..self.nodes.len() {
            if pool.selector.get_health(index) >= NodeHealth::Failed(started_at) {
                self.record_failure(index, true);
            }
        }
        result
    }

    /// Returns a pool of the nodes that satisfy `predicate`, if there are any.
    pub(crate) fn filter_nodes(&self, predicate: impl Fn(&NodeClient) -> bool) -> Option<Self> {
        let indexes =
            Vec::from_iter((0..self.nodes.len()).filter(|&index| predicate(&self.nodes[index])));
        let nodes = Vec::from_iter(indexes.iter().map(|&index| self.nodes[index].clone()));
        let selector = self.selector.filter_nodes(&indexes);
        (!nodes.is_empty()).then_some(Self {
            nodes,
            selector,
            limits: self.limits.clone(),
            ..*self
        })
    }

    pub(crate) fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns the number of nodes that have not failed to answer within the last `duration`.
    pub(crate) fn count_responsive_nodes(&self, duration: Duration) -> usize {
        let has_failed = |index| matches!(self.selector.get_health(index), NodeHealth::Failed(time) if time.elapsed() <= duration);
        (0..self.nodes.len()).filter(|&index| !has_failed(index)).count()
    }

    /// Makes later calls prefer other nodes than `node`, which must belong to this pool.
    pub(crate) fn demote_node(&self, node: &NodeClient) {
        let index = self.nodes.iter().position(|client| std::ptr::eq(client, node));
        self.record_failure(index.expect("the node belongs to the pool"), false);
    }

    fn record_failure(&self, index: usize, is_faulty: bool) {
        let build_health = if is_faulty { NodeHealth::Failed } else { NodeHealth::Refused };
        self.selector.set_health(index, build_health(Instant::now()));
    }
}

/// The state of one call.
struct Call<'a, T> {
    pool: &'a NodePool,
    options: CallOptions,
    /// Whether the node of the latest request is probed while that is unanswered.
    is_long_wait: bool,
    response_count: usize,
    responses: Vec<T>,
    failures: NodeFailures,
    /// The start time of each unanswered request, by node index.
    start_times: BTreeMap<usize, Instant>,
    backoff: Duration,
    /// Time from the start of a pass after which one response suffices.
    max_wait: Duration,
}

impl<'a, T> Call<'a, T> {
    /// Asks each node at most once. Returns the time of the next pass, if one is useful.
    async fn run_pass<F: Future<Output = Result<T, NodeError>>>(
        &mut self,
        request: &impl Fn(&'a NodeClient) -> F,
    ) -> Option<Instant> {
        let pool = self.pool;
        let mut indexes = pool.selector.rank_nodes(self.options.shard).into_iter();
        let mut requests = FuturesUnordered::new();
        let (mut hedge_delay, mut failure_count) = (self.options.hedge_delay, 0);
        let (mut last_start, mut earliest_start) = (Instant::now(), Instant::now());
        let (mut due_count, mut retry_time) = (self.response_count, None::<Instant>);
        let (wait_end, mut end_time) = (Instant::now() + self.max_wait, None::<Instant>);
        let mut probed_index = None;
        while self.responses.len() < self.response_count && indexes.len() + requests.len() > 0 {
            if pool.find_restart_height().is_some() {
                return None;
            }
            let is_due = due_count > 0 && indexes.len() > 0;
            if is_due && earliest_start <= Instant::now() {
                let index = indexes.next()?;
                (last_start, due_count) = (Instant::now(), due_count - 1);
                self.start_times.insert(index, last_start);
                probed_index = Some(index).filter(|_| self.is_long_wait && indexes.len() > 0);
                let response = async move { (index, request(&pool.nodes[index]).await) };
                requests.push(pool.limits.limit_requests(index, self.is_long_wait, response));
                continue;
            }
            let wake_time = if is_due { earliest_start } else { last_start + hedge_delay };
            let silence =
                OptionFuture::from(probed_index.map(|index| {
                    pool.nodes[index].wait_for_silence(last_start).map(move |()| index)
                }));
            let (index, result) = tokio::select! {
                biased;
                Some(completion) = requests.next() => completion,
                Some(index) = silence => {
                    pool.nodes[index].liveness.record_loss();
                    pool.record_failure(index, true);
                    (probed_index, due_count) = (None, due_count.max(1));
                    continue;
                }
                () = sleep_until(wake_time.min(end_time.unwrap_or(wake_time))) => {
                    if end_time.is_some_and(|time| time <= Instant::now())
                        || (indexes.len() == 0 && self.responses.len() >= requests.len())
                    {
                        break;
                    }
                    if !is_due {
                        // A comparison of nodes must get past many silent ones.
                        let is_comparison = self.response_count > 1;
                        let max_count = if is_comparison { MAX_COMPARED_NODES } else { 1 };
                        due_count += requests.len().clamp(1, max_count);
                        hedge_delay *= 2;
                    }
                    continue;
                }
            };
            self.start_times.remove(&index);
            probed_index.take_if(|probed| *probed == index);
            let error = match result {
                Ok(response) => {
                    pool.selector.set_health(index, NodeHealth::Healthy);
                    self.responses.push(response);
                    end_time.get_or_insert(wait_end.max(Instant::now() + self.options.hedge_delay));
                    continue;
                }
                Err(error) => error,
            };
            pool.nodes[index].restarts.iter().for_each(|restarts| restarts.verify_notice(&error));
            let retry_after = error.get_retry_after().map(|delay| delay.min(MAX_RETRY_AFTER));
            let node_retry_time = Instant::now() + retry_after.unwrap_or_default();
            if error.is_temporary() {
                retry_time = Some(retry_time.unwrap_or(node_retry_time).max(node_retry_time));
            }
            due_count += 1;
            if error.get_code() == Some(ErrorCode::Congested) {
                // Congestion is a property of the shard, so its delay applies to every node.
                earliest_start = node_retry_time;
            } else if retry_after.is_some() {
                earliest_start = self.advance_backoff();
            } else {
                failure_count += 1;
                due_count += usize::from(failure_count % FAILURES_PER_EXTRA_REQUEST == 0);
            }
            if matches!(error, NodeError::Connect(_) | NodeError::Transport(_))
                || error.get_code() == Some(ErrorCode::NodeBehind)
            {
                pool.nodes[index].liveness.record_loss();
            }
            pool.record_failure(index, error.get_code().is_none());
            self.failures.record_error(&pool.nodes[index], error);
        }
        Some(retry_time.filter(|_| self.responses.is_empty())?.max(self.advance_backoff()))
    }

    /// Returns the end of the next delay of an exponential backoff with jitter.
    fn advance_backoff(&mut self) -> Instant {
        let delay = self.backoff.mul_f64(rand::random_range(0.5..1.0));
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        Instant::now() + delay
    }

    fn finish_call(mut self) -> Result<Vec<T>, NodeFailures> {
        // Nodes that have missed the restart still answer.
        if let Some(height) = self.pool.find_restart_height() {
            return Err(NodeFailures::from_restart(height));
        }
        for (index, start_time) in self.start_times {
            if start_time.elapsed() >= self.options.hedge_delay {
                self.pool.record_failure(index, true);
            }
            let error = NodeError::Transport("the deadline of the call passed".to_owned());
            self.failures.record_error(&self.pool.nodes[index], error);
        }
        if self.responses.is_empty() { Err(self.failures) } else { Ok(self.responses) }
    }
}
