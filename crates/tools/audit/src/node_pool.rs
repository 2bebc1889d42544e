//! Fetches each record from whichever node serves a valid copy.
//!
//! Requests for one shard go to the node that last succeeded, so that connections stay open and a
//! dead, lagging or lying node delays only the requests that were already sent to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use basalt_api::HeadQuery;
use basalt_client::{NodeClient, NodeError, build_http_client};
use basalt_files::NetworkNode;
use basalt_types::{BlockHeader, ChainSpec, Height, ShardId};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::{AuditError, Record, Result};

/// Concurrent requests over all shards. At a round trip of 160 ms this gives 3,200 a second.
const MAX_TOTAL_SHARD_REQUESTS: usize = 512;
/// Concurrent requests for blocks, and for any one shard.
const MAX_ROUTE_REQUESTS: usize = 32;
/// Number of nodes outside a shard's replicas that are asked to route a request for it.
const MAX_ROUTING_NODES: usize = 4;
/// Number of nodes that are asked at once for the head or for a listing.
const MAX_SURVEY_NODES: usize = 32;
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
const HEAD_WAIT_MS: u32 = 2000;
/// After this time without a response, the request is also sent to the next node.
const HEDGE_DELAY: Duration = Duration::from_secs(3);
/// Each this many failures for one record add one concurrent attempt, so that a search through
/// hundreds of nodes ends within seconds.
const FAILURES_PER_EXTRA_ATTEMPT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// An error lists at most this many distinct causes, each of at most `MAX_CAUSE_CHARS` characters.
const MAX_REPORTED_CAUSES: usize = 4;
const MAX_CAUSE_CHARS: usize = 240;

pub(crate) type NodeResult<T> = std::result::Result<T, NodeError>;

/// The nodes that may serve one kind of record.
struct Route {
    nodes: Vec<NodeClient>,
    preferred_index: AtomicUsize,
    permits: Semaphore,
}

impl Route {
    fn new(nodes: Vec<NodeClient>, max_requests: usize) -> Self {
        Self { nodes, preferred_index: AtomicUsize::new(0), permits: Semaphore::new(max_requests) }
    }
}

/// The failed attempts of one pass over the nodes.
#[derive(Default)]
struct Failures {
    count: usize,
    is_retryable: bool,
    /// The first node with each error message.
    urls_by_cause: BTreeMap<String, String>,
}

impl Failures {
    fn record_error(&mut self, node: &NodeClient, error: &NodeError) {
        self.count += 1;
        self.is_retryable |=
            error.is_retryable() && !matches!(error, NodeError::InvalidResponse(_));
        if self.urls_by_cause.len() < MAX_REPORTED_CAUSES {
            let cause = error.to_string().chars().take(MAX_CAUSE_CHARS).collect();
            self.urls_by_cause.entry(cause).or_insert_with(|| node.api_url().into());
        }
    }

    fn build_error(self, record: Record) -> AuditError {
        let causes = self.urls_by_cause.iter().map(|(cause, url)| format!("{url}: {cause}"));
        let causes = causes.collect::<Vec<_>>().join("; ");
        AuditError::Unavailable { record, causes, is_retryable: self.is_retryable }
    }
}

/// Reports a response that failed verification.
pub(crate) fn reject_response(cause: impl ToString) -> NodeError {
    NodeError::InvalidResponse(cause.to_string())
}

/// The nodes of one network, none of which is trusted.
pub struct NodePool {
    pub(crate) spec: Arc<ChainSpec>,
    chain_route: Route,
    shard_routes: Vec<Route>,
    retry_timeout: Duration,
}

impl NodePool {
    /// Creates a pool that retries a temporarily unavailable record for `retry_timeout`.
    pub fn new(
        spec: Arc<ChainSpec>,
        nodes: &[NetworkNode],
        retry_timeout: Duration,
    ) -> Result<Arc<Self>> {
        let http_client = build_http_client().map_err(|error| AuditError::Client(error.into()))?;
        let build_client = |node: &NetworkNode| NodeClient::new(http_client.clone(), &node.api_url);
        let max_shard_requests = (MAX_TOTAL_SHARD_REQUESTS / usize::from(spec.shard_count()))
            .clamp(1, MAX_ROUTE_REQUESTS);
        let shard_routes = spec.iter_shards().map(|shard| {
            let (mut replicas, others): (Vec<_>, Vec<_>) =
                nodes.iter().partition(|node| node.shards.contains(&shard));
            // Shards that share their replicas start at different ones.
            let start_index = shard.as_index().checked_rem(replicas.len()).unwrap_or(0);
            replicas.rotate_left(start_index);
            replicas.extend(others.into_iter().rev().take(MAX_ROUTING_NODES));
            Route::new(replicas.into_iter().map(build_client).collect(), max_shard_requests)
        });
        let shard_routes = shard_routes.collect();
        let chain_route =
            Route::new(nodes.iter().rev().map(build_client).collect(), MAX_ROUTE_REQUESTS);
        Ok(Arc::new(Self { spec, chain_route, shard_routes, retry_timeout }))
    }

    fn get_route(&self, record: Record) -> &Route {
        match record {
            Record::Chunk(shard, _) | Record::Snapshot(shard, _) => {
                &self.shard_routes[shard.as_index()]
            }
            Record::Head { .. } | Record::Block(_) | Record::Checkpoint(_) => &self.chain_route,
        }
    }

    /// Returns the node that last served `shard`. The pool must have a node.
    pub(crate) fn get_preferred_node(&self, shard: ShardId) -> NodeClient {
        let route = &self.shard_routes[shard.as_index()];
        route.nodes[route.preferred_index.load(Ordering::Relaxed)].clone()
    }

    async fn retry_passes<T, F>(&self, record: Record, run_pass: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, Failures>>,
    {
        let started_at = Instant::now();
        loop {
            match run_pass().await {
                Err(failures)
                    if failures.is_retryable && started_at.elapsed() < self.retry_timeout =>
                {
                    sleep(RETRY_DELAY).await;
                }
                result => return result.map_err(|failures| failures.build_error(record)),
            }
        }
    }

    /// Returns the first success of `request`, which must verify the response.
    pub(crate) async fn fetch_record<T, F: Future<Output = NodeResult<T>>>(
        &self,
        record: Record,
        request: impl Fn(NodeClient) -> F,
    ) -> Result<T> {
        let (route, request) = (self.get_route(record), &request);
        let run_pass = move || async move {
            let _permit = route.permits.acquire().await;
            let start_index = route.preferred_index.load(Ordering::Relaxed);
            let mut indexes = (start_index..route.nodes.len()).chain(0..start_index);
            let (mut attempts, mut failures) = (FuturesUnordered::new(), Failures::default());
            loop {
                let min_attempt_count = 1 + failures.count / FAILURES_PER_EXTRA_ATTEMPT;
                let new_count = min_attempt_count.saturating_sub(attempts.len()).max(1);
                for index in indexes.by_ref().take(new_count) {
                    attempts
                        .push(async move { (index, request(route.nodes[index].clone()).await) });
                }
                match timeout(HEDGE_DELAY, attempts.next()).await {
                    Ok(Some((index, Ok(value)))) => {
                        if index != start_index {
                            route.preferred_index.store(index, Ordering::Relaxed);
                        }
                        return Ok(value);
                    }
                    Ok(Some((index, Err(error)))) => {
                        failures.record_error(&route.nodes[index], &error)
                    }
                    Ok(None) => return Err(failures),
                    Err(_) => {}
                }
            }
        };
        self.retry_passes(record, run_pass).await
    }

    /// Returns the unverified responses of several nodes that may have `record`: at least one.
    pub(crate) async fn survey_nodes<T, F: Future<Output = NodeResult<T>>>(
        &self,
        record: Record,
        request: impl Fn(NodeClient) -> F,
    ) -> Result<Vec<T>> {
        let (nodes, request) = (&self.get_route(record).nodes, &request);
        let run_pass = move || async move {
            let (mut responses, mut failures) = (Vec::new(), Failures::default());
            // Nodes of one machine may be adjacent, so each group takes evenly spaced ones.
            let group_count = nodes.len().div_ceil(MAX_SURVEY_NODES);
            for first_index in 0..group_count {
                let group: Vec<_> =
                    nodes[first_index..].iter().step_by(group_count).cloned().collect();
                let requests = group
                    .clone()
                    .into_iter()
                    .map(|node| request(node.with_timeout(SURVEY_TIMEOUT)));
                for (result, node) in join_all(requests).await.into_iter().zip(&group) {
                    responses
                        .extend(result.inspect_err(|error| failures.record_error(node, error)));
                }
                if !responses.is_empty() {
                    return Ok(responses);
                }
            }
            Err(failures)
        };
        self.retry_passes(record, run_pass).await
    }

    /// Returns the highest finalized header of several nodes, once it reaches `min_height`.
    pub(crate) async fn fetch_head(&self, min_height: Height) -> Result<BlockHeader> {
        // `min_height` avoids the read barrier, so that a halted chain can be audited too.
        let query = HeadQuery { min_height: Some(min_height), timeout_ms: Some(HEAD_WAIT_MS) };
        let request = |node: NodeClient| async move {
            let head = node.get_head(query).await?;
            self.spec.verify_commit(&head.header.0, &head.commit.0).map_err(reject_response)?;
            match head.header.0 {
                header if header.height >= min_height => Ok(header),
                header => Err(reject_response(format!("the head has height {}", header.height))),
            }
        };
        let headers = self.survey_nodes(Record::Head { min_height }, request).await?;
        Ok(headers.into_iter().max_by_key(|header| header.height).expect("a survey has a response"))
    }
}
