//! Measures the nodes for the SDK's [`NodeSelector`]: their round trips, and their recovery.
//!
//! A node that fails or is slow is suspended. A suspended node is selected only if no alternative
//! is left, and it returns once a probe finds it ready, current and fast. The load is open-loop, so
//! no transfer waits for such a test.

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use basalt_client::{NodeHealth, NodeLocation, NodeSelector};
use basalt_files::NetworkNode;
use basalt_types::{Height, ShardId};
use futures::{StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Call, Caller, Client};

const MAX_CONCURRENT_PROBES: usize = 256;
const STARTUP_PROBE_COUNT: usize = 3;
const STARTUP_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Assumed for a node that did not answer at startup.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(200);
/// A response is slow if it takes this long in addition to the expected round trips.
const SLOW_RESPONSE_MARGIN: Duration = Duration::from_millis(150);
/// Time that a probed node gets to reach the highest known height.
const CATCH_UP_DELAY: Duration = Duration::from_millis(250);
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Nodes are identified by their index in `network.json`.
pub struct NodeMonitor {
    client: Arc<Client>,
    node_count: usize,
    selector: NodeSelector,
}

impl NodeMonitor {
    /// Measures the round trip to every node, which also opens a connection to it.
    pub async fn connect(
        client: Arc<Client>,
        entries: &[NetworkNode],
        partition_index: u32,
    ) -> anyhow::Result<Self> {
        let node_count = entries.len();
        let measurements = stream::iter(0..node_count).map(|node| measure_node(&client, node));
        let (round_trips, health): (Vec<_>, Vec<_>) =
            measurements.buffered(MAX_CONCURRENT_PROBES).unzip().await;
        ensure!(
            health.contains(&NodeHealth::Healthy),
            "none of the {node_count} nodes is reachable and ready"
        );
        let locations = entries
            .iter()
            .zip(round_trips)
            .map(|(entry, round_trip)| NodeLocation { shards: entry.shards.clone(), round_trip });
        // Only a probe ends a suspension.
        let selector =
            NodeSelector::new(locations.collect(), partition_index as usize, Duration::MAX);
        health.into_iter().enumerate().for_each(|(node, health)| selector.set_health(node, health));
        for shard in client.spec.iter_shards() {
            ensure!(
                !selector.get_replicas(shard).is_empty(),
                "the network file lists no replica of shard {shard}"
            );
        }
        Ok(Self { client, node_count, selector })
    }

    /// Returns the preferred replica of `shard`.
    pub fn select_replica(&self, shard: ShardId) -> usize {
        self.select_nearby_replica(shard, 0)
    }

    /// Returns the replica of `shard` for `rotation`. If all have failed, they may have been
    /// replaced, and the nearest healthy node forwards to their successors.
    pub fn select_nearby_replica(&self, shard: ShardId, rotation: usize) -> usize {
        self.selector.select_node(shard, rotation)
    }

    /// Returns the time after which a response of `node` is slow. It allows for a new connection.
    pub fn get_slow_threshold(&self, node: usize) -> Duration {
        3 * self.selector.get_round_trip(node) + SLOW_RESPONSE_MARGIN
    }

    pub fn is_suspended(&self, node: usize) -> bool {
        self.selector.get_health(node) != NodeHealth::Healthy
    }

    pub fn mark_slow(&self, node: usize) {
        self.selector.set_health(node, NodeHealth::Slow);
    }

    pub fn mark_failed(&self, node: usize) {
        self.selector.set_health(node, NodeHealth::Failed(Instant::now()));
    }

    /// Probes the healthy replicas of `shard`. Nearby replicas often fail together, and trying
    /// them in turn would cost one request timeout each.
    pub async fn probe_replicas(&self, shard: ShardId) {
        let replicas = self.selector.get_replicas(shard).iter().copied();
        self.probe_nodes(replicas.filter(|&node| !self.is_suspended(node)).collect()).await;
    }

    /// Probes suspended nodes until the future is dropped.
    pub async fn monitor_suspended_nodes(&self) {
        loop {
            sleep(RECOVERY_PROBE_INTERVAL).await;
            let nodes = (0..self.node_count).filter(|&node| self.is_suspended(node));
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
                let replicas = self.selector.get_replicas(shard);
                join_all(replicas.iter().map(|&node| self.fetch_height(node))).await;
            }
        }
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
            let health = match height >= Some(min_height) {
                true => NodeHealth::Healthy,
                false => self.selector.get_health(node).max(NodeHealth::Slow),
            };
            self.selector.set_health(node, health);
        };
        stream::iter(nodes).for_each_concurrent(MAX_CONCURRENT_PROBES, probe_node).await;
    }
}

async fn measure_node(client: &Client, node: usize) -> (Duration, NodeHealth) {
    let call = Call { caller: Caller::Monitor, node, timeout: STARTUP_PROBE_TIMEOUT };
    let (mut round_trips, mut is_ready) = (Vec::new(), false);
    for _ in 0..STARTUP_PROBE_COUNT {
        let sent_at = Instant::now();
        let Ok(status) = client.get_node_status(call).await else { break };
        round_trips.push(sent_at.elapsed());
        is_ready = status.is_ready;
    }
    let health = if is_ready { NodeHealth::Healthy } else { NodeHealth::Failed(Instant::now()) };
    (round_trips.into_iter().min().unwrap_or(DEFAULT_ROUND_TRIP), health)
}
