//! Node selection: each shard's replicas in order of round trip, and which of them have failed.
//!
//! A node that fails or is slow is suspended. A suspended node is selected only if no alternative
//! is left, and it returns once a probe finds it ready, current and fast.

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use basalt_files::NetworkNode;
use basalt_types::{Height, ShardId};
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Call, Caller, Client};

const MAX_CONCURRENT_PROBES: usize = 256;
const STARTUP_PROBE_COUNT: usize = 3;
const STARTUP_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Assumed for a node that did not answer at startup.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(200);
/// Replicas within this time of the shortest round trip count as equally near.
const NEARBY_MARGIN: Duration = Duration::from_millis(20);
/// A response is slow if it takes this long in addition to the expected round trips.
const SLOW_RESPONSE_MARGIN: Duration = Duration::from_millis(150);
/// Time that a probed node gets to reach the highest known height.
const CATCH_UP_DELAY: Duration = Duration::from_millis(250);
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// In order of preference. Every state but `Healthy` is a suspension.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Healthy,
    /// Has no time, so that a shard keeps its nearest replica if all are slow.
    Slow,
    /// Has the time of the last failure, so that failed replicas are tried in turn.
    Failed(Instant),
}

struct NodeState {
    round_trip: Duration,
    health: Mutex<Health>,
}

/// The replicas of one shard, in order of preference.
#[derive(Debug, PartialEq, Eq)]
struct Replicas {
    nodes: Vec<usize>,
    nearby_count: usize,
}

impl Replicas {
    /// Rotates the nearby replicas by `rotation`, so that partitions prefer different ones.
    /// `round_trips` must not be empty.
    fn from_round_trips(mut round_trips: Vec<(Duration, usize)>, rotation: usize) -> Self {
        round_trips.sort_unstable();
        let limit = round_trips[0].0 + NEARBY_MARGIN;
        let nearby_count = round_trips.partition_point(|&(round_trip, _)| round_trip <= limit);
        let mut nodes: Vec<usize> = round_trips.into_iter().map(|(_, node)| node).collect();
        nodes[..nearby_count].sort_unstable();
        nodes[..nearby_count].rotate_left(rotation % nearby_count);
        Self { nodes, nearby_count }
    }
}

/// Nodes are identified by their index in `network.json`.
pub struct NodePool {
    client: Arc<Client>,
    nodes: Vec<NodeState>,
    shards: Vec<Replicas>,
}

impl NodePool {
    /// Measures the round trip to every node, which also opens a connection to it.
    pub async fn connect(
        client: Arc<Client>,
        entries: &[NetworkNode],
        partition_index: u32,
    ) -> anyhow::Result<Self> {
        let measurements = stream::iter(0..entries.len()).map(|node| measure_node(&client, node));
        let nodes: Vec<NodeState> = measurements.buffered(MAX_CONCURRENT_PROBES).collect().await;
        ensure!(
            nodes.iter().any(|node| *node.health.lock() == Health::Healthy),
            "none of the {} nodes is reachable and ready",
            nodes.len()
        );
        let mut shards = Vec::new();
        for shard in client.spec.iter_shards() {
            let replicas = (0..entries.len()).filter(|&node| entries[node].shards.contains(&shard));
            let round_trips: Vec<_> = replicas.map(|node| (nodes[node].round_trip, node)).collect();
            ensure!(!round_trips.is_empty(), "the network file lists no replica of shard {shard}");
            let rotation = partition_index as usize + shard.as_index();
            shards.push(Replicas::from_round_trips(round_trips, rotation));
        }
        Ok(Self { client, nodes, shards })
    }

    /// Returns the preferred replica of `shard`.
    pub fn select_replica(&self, shard: ShardId) -> usize {
        self.select_nearby_replica(shard, 0)
    }

    /// Returns a replica of `shard`. Consecutive values of `rotation` cycle through the nearby
    /// replicas, or the two nearest. A healthier replica takes precedence. If all have failed, they
    /// may have been replaced, and the nearest healthy node forwards to their successors.
    pub fn select_nearby_replica(&self, shard: ShardId, rotation: usize) -> usize {
        let Replicas { nodes, nearby_count } = &self.shards[shard.as_index()];
        let first = nodes[rotation % nodes.len().min(*nearby_count.max(&2))];
        let candidates = std::iter::once(first).chain(nodes.iter().copied());
        let replica = candidates.min_by_key(|&node| self.get_health(node)).unwrap_or(first);
        if !matches!(self.get_health(replica), Health::Failed(_)) {
            return replica;
        }
        let healthy = (0..self.nodes.len()).filter(|&node| !self.is_suspended(node));
        healthy.min_by_key(|&node| self.nodes[node].round_trip).unwrap_or(replica)
    }

    /// Returns the time after which a response of `node` is slow. It allows for a new connection.
    pub fn get_slow_threshold(&self, node: usize) -> Duration {
        3 * self.nodes[node].round_trip + SLOW_RESPONSE_MARGIN
    }

    pub fn is_suspended(&self, node: usize) -> bool {
        self.get_health(node) != Health::Healthy
    }

    pub fn mark_slow(&self, node: usize) {
        *self.nodes[node].health.lock() = Health::Slow;
    }

    pub fn mark_failed(&self, node: usize) {
        *self.nodes[node].health.lock() = Health::Failed(Instant::now());
    }

    /// Probes the healthy replicas of `shard`. Nearby replicas often fail together, and trying
    /// them in turn would cost one request timeout each.
    pub async fn probe_replicas(&self, shard: ShardId) {
        let replicas = self.shards[shard.as_index()].nodes.iter().copied();
        self.probe_nodes(replicas.filter(|&node| !self.is_suspended(node)).collect()).await;
    }

    /// Probes suspended nodes until the future is dropped.
    pub async fn monitor_suspended_nodes(&self) {
        loop {
            sleep(RECOVERY_PROBE_INTERVAL).await;
            let nodes = (0..self.nodes.len()).filter(|&node| self.is_suspended(node));
            self.probe_nodes(nodes.collect()).await;
        }
    }

    /// Asks distant nodes for their height whenever no new block appears, until the future is
    /// dropped. Otherwise a partition of all nearby nodes would look like a halted chain.
    pub async fn monitor_height(&self) {
        let block_interval_ms = self.client.spec.parameters().block_interval_ms;
        for shard in self.client.spec.iter_shards().cycle() {
            let next_block = self.client.wait_for_height(self.client.get_highest_height().next());
            let limit = Duration::from_millis(block_interval_ms.into()) + CATCH_UP_DELAY;
            if timeout(limit, next_block).await.is_err() {
                let replicas = &self.shards[shard.as_index()].nodes;
                join_all(replicas.iter().map(|&node| self.fetch_height(node))).await;
            }
        }
    }

    fn get_health(&self, node: usize) -> Health {
        *self.nodes[node].health.lock()
    }

    /// Returns `None` if `node` is slow, unreachable or not ready.
    async fn fetch_height(&self, node: usize) -> Option<Height> {
        let call = Call { caller: Caller::Monitor, node, timeout: self.get_slow_threshold(node) };
        let status = self.client.get_node_status(call).await.ok()?;
        status.is_ready.then_some(status.head_height)
    }

    async fn probe_nodes(&self, nodes: Vec<usize>) {
        let probe_node = |node| async move {
            let min_height = self.client.get_highest_height();
            let mut height = self.fetch_height(node).await;
            if height.is_some_and(|height| height < min_height) {
                sleep(CATCH_UP_DELAY).await;
                height = self.fetch_height(node).await;
            }
            let mut health = self.nodes[node].health.lock();
            *health =
                if height >= Some(min_height) { Health::Healthy } else { health.max(Health::Slow) };
        };
        stream::iter(nodes).for_each_concurrent(MAX_CONCURRENT_PROBES, probe_node).await;
    }
}

async fn measure_node(client: &Client, node: usize) -> NodeState {
    let call = Call { caller: Caller::Monitor, node, timeout: STARTUP_PROBE_TIMEOUT };
    let (mut round_trips, mut is_ready) = (Vec::new(), false);
    for _ in 0..STARTUP_PROBE_COUNT {
        let sent_at = Instant::now();
        let Ok(status) = client.get_node_status(call).await else { break };
        round_trips.push(sent_at.elapsed());
        is_ready = status.is_ready;
    }
    NodeState {
        round_trip: round_trips.into_iter().min().unwrap_or(DEFAULT_ROUND_TRIP),
        health: Mutex::new(if is_ready { Health::Healthy } else { Health::Failed(Instant::now()) }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreads_partitions_over_nearby_replicas_only() {
        let round_trips = [160, 3, 70, 1, 2].into_iter().map(Duration::from_millis).zip(0..);
        for (rotation, nodes) in [(0, [1, 3, 4, 2, 0]), (1, [3, 4, 1, 2, 0]), (5, [4, 1, 3, 2, 0])]
        {
            let expected = Replicas { nodes: nodes.into(), nearby_count: 3 };
            assert_eq!(
                Replicas::from_round_trips(round_trips.clone().collect(), rotation),
                expected
            );
        }
    }
}
