//! Decides which node to ask, for the SDK, the audit and the load generator.
//!
//! A shard's replicas come first, the nearest and healthiest of them ahead. Other nodes can route a
//! request to the shard, so they precede the replicas that have recently failed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_types::ShardId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Replicas within this time of the shortest round trip count as equally near.
const NEARBY_MARGIN: Duration = Duration::from_millis(20);
/// Number of nodes outside a shard's known replicas that a ranking has.
const MAX_ROUTING_NODES: usize = 4;

/// What is known about a node's last request, in order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeHealth {
    /// The node has answered, or was not asked.
    Healthy,
    /// The node has answered late. Without a time, a shard keeps its nearest replica if all are slow.
    Slow,
    /// The node has refused a request at this time, or has not executed its transaction.
    Refused(Instant),
    /// The node gave no valid answer. With the time, such nodes are tried in turn.
    Failed(Instant),
}

impl NodeHealth {
    fn get_failure_time(self) -> Option<Instant> {
        match self {
            Self::Healthy | Self::Slow => None,
            Self::Refused(time) | Self::Failed(time) => Some(time),
        }
    }
}

/// The shards of a node, and its distance.
#[derive(Clone, Debug, Default)]
pub struct NodeLocation {
    /// The shards that the node stores, if known.
    pub shards: Vec<ShardId>,
    /// Zero if it is not measured. Among equally near nodes, earlier ones are preferred.
    pub round_trip: Duration,
}

/// The replicas of one shard, in order of preference.
#[derive(Debug, PartialEq, Eq)]
struct Replicas {
    nodes: Vec<usize>,
    nearby_count: usize,
}

impl Replicas {
    /// Rotates the nearby replicas by `rotation`. `round_trips` must not be empty.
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

struct Topology {
    locations: Vec<NodeLocation>,
    /// All nodes, the nearest first.
    nodes: Vec<usize>,
    replicas: BTreeMap<ShardId, Replicas>,
    rotation: usize,
    demotion_duration: Duration,
}

/// Ranks nodes, which are identified by their index. A clone has its own copy of their health.
pub struct NodeSelector {
    topology: Arc<Topology>,
    health: Mutex<Vec<NodeHealth>>,
}

impl Clone for NodeSelector {
    fn clone(&self) -> Self {
        Self { topology: self.topology.clone(), health: self.health.lock().clone().into() }
    }
}

impl NodeSelector {
    /// Creates a selector of healthy nodes. Selectors with another `rotation`, and shards that share
    /// their replicas, start at different ones. For `demotion_duration` after a failure, a replica
    /// ranks below the nodes that must route its requests.
    pub fn new(locations: Vec<NodeLocation>, rotation: usize, demotion_duration: Duration) -> Self {
        let mut round_trips = BTreeMap::<_, Vec<_>>::new();
        for (node, NodeLocation { shards, round_trip }) in locations.iter().enumerate() {
            shards
                .iter()
                .for_each(|&shard| round_trips.entry(shard).or_default().push((*round_trip, node)));
        }
        let replicas =
            BTreeMap::from_iter(round_trips.into_iter().map(|(shard, mut round_trips)| {
                round_trips.dedup();
                (shard, Replicas::from_round_trips(round_trips, rotation + shard.as_index()))
            }));
        let mut nodes = Vec::from_iter(0..locations.len());
        nodes.sort_by_key(|&node| locations[node].round_trip);
        let health = Mutex::new(vec![NodeHealth::Healthy; nodes.len()]);
        let topology = Topology { locations, nodes, replicas, rotation, demotion_duration };
        Self { topology: topology.into(), health }
    }

    /// Returns a selector of `nodes` alone, in which each has its position as its index.
    pub(crate) fn filter_nodes(&self, nodes: &[usize]) -> Self {
        let Topology { ref locations, rotation, demotion_duration, .. } = *self.topology;
        let locations = nodes.iter().map(|&node| locations[node].clone()).collect();
        let health = Mutex::new(nodes.iter().map(|&node| self.get_health(node)).collect());
        Self { health, ..Self::new(locations, rotation, demotion_duration) }
    }

    /// Returns the known replicas of `shard`, the nearest first.
    pub fn get_replicas(&self, shard: ShardId) -> &[usize] {
        self.topology.replicas.get(&shard).map_or(&[], |replicas| &replicas.nodes)
    }

    /// Returns the round trip of the node's [`NodeLocation`].
    pub fn get_round_trip(&self, node: usize) -> Duration {
        self.topology.locations[node].round_trip
    }

    /// Returns the health that was set last.
    pub fn get_health(&self, node: usize) -> NodeHealth {
        self.health.lock()[node]
    }

    /// Records the result of a request to `node`.
    pub fn set_health(&self, node: usize, health: NodeHealth) {
        self.health.lock()[node] = health;
    }

    /// Returns the best node for `shard`. Consecutive values of `rotation` cycle through the healthy
    /// ones among its nearby replicas, or its two nearest.
    pub fn select_node(&self, shard: ShardId, rotation: usize) -> usize {
        let replica = self.topology.replicas.get(&shard).map(|Replicas { nodes, nearby_count }| {
            nodes[rotation % nodes.len().min(*nearby_count.max(&2))]
        });
        match replica {
            Some(node) if self.get_health(node) == NodeHealth::Healthy => node,
            _ => {
                let best = self.rank_nodes(Some(shard))[0];
                let is_equal = |&node: &usize| self.get_health(node) == self.get_health(best);
                replica.filter(is_equal).unwrap_or(best)
            }
        }
    }

    /// Returns the nodes to ask about `shard`, or about the chain, the best first.
    pub fn rank_nodes(&self, shard: Option<ShardId>) -> Vec<usize> {
        let replicas = shard.map_or(&[][..], |shard| self.get_replicas(shard));
        let mut others = self.topology.nodes.clone();
        let health = self.health.lock().clone();
        if !replicas.is_empty() {
            others.retain(|node| !replicas.contains(node));
            others.sort_by_key(|&node| (health[node].get_failure_time(), health[node]));
            others.truncate(MAX_ROUTING_NODES);
        }
        let is_recent = |time: Instant| time.elapsed() < self.topology.demotion_duration;
        let mut nodes = [replicas, &others].concat();
        nodes.sort_by_cached_key(|node| {
            let is_demoted = health[*node].get_failure_time().is_some_and(is_recent);
            (is_demoted.then_some(health[*node]), !replicas.contains(node), health[*node])
        });
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(0);

    /// The last node is no replica.
    fn create_selector(rotation: usize) -> NodeSelector {
        let mut locations = Vec::from_iter([160, 3, 70, 1, 2, 5].map(|round_trip_ms| {
            NodeLocation { shards: vec![SHARD], round_trip: Duration::from_millis(round_trip_ms) }
        }));
        locations[5].shards.clear();
        NodeSelector::new(locations, rotation, Duration::from_secs(30))
    }

    #[test]
    fn spreads_clients_and_requests_over_nearby_replicas_only() {
        for (rotation, expected) in
            [(0, [1, 3, 4, 2, 0, 5]), (1, [3, 4, 1, 2, 0, 5]), (5, [4, 1, 3, 2, 0, 5])]
        {
            assert_eq!(create_selector(rotation).rank_nodes(Some(SHARD)), expected);
        }
        let selector = create_selector(0);
        assert_eq!(
            [0, 1, 2, 3].map(|rotation| selector.select_node(SHARD, rotation)),
            [1, 3, 4, 1]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn routing_node_precedes_only_the_replicas_that_have_recently_failed() {
        let selector = create_selector(0);
        (0..5).for_each(|node| selector.set_health(node, NodeHealth::Slow));
        assert_eq!([0, 1].map(|rotation| selector.select_node(SHARD, rotation)), [1, 3]);
        for node in [2, 0, 1, 3, 4] {
            selector.set_health(node, NodeHealth::Failed(Instant::now()));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(selector.rank_nodes(Some(SHARD)), [5, 2, 0, 1, 3, 4]);
        assert_eq!(selector.select_node(SHARD, 0), 5);
        tokio::time::advance(Duration::from_secs(25)).await;
        assert_eq!(selector.rank_nodes(Some(SHARD)), [2, 5, 0, 1, 3, 4]);
    }
}
