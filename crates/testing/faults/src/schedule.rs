//! Seeded fault schedules.
//!
//! They stay within the ledger's assumptions: one step wipes or rolls back less than a third of
//! stake, and the first replica of each shard always keeps its disk.

use std::time::Duration;

use basalt_files::NetworkNode;
use clap::ValueEnum;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

const FAULT_DURATIONS_MS: std::ops::Range<u64> = 2_000..9_000;
const GAP_DURATIONS_MS: std::ops::Range<u64> = 0..4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Schedule {
    /// SIGKILL for under a third of stake
    Kill,
    /// SIGKILL for a tenth of the nodes
    KillTenth,
    /// SIGKILL for every replica of one shard
    KillShard,
    /// SIGKILL for every node
    KillAll,
    /// SIGSTOP for up to half of the nodes
    Pause,
    /// No data passes between up to half of the nodes and the others
    Partition,
    /// No data passes in one direction between two random sides
    OneWay,
    /// Like partition, but TCP connections close
    Disconnect,
    /// Up to half of the nodes have 300 ms of delay in each direction
    Slow,
    /// Under a third of stake restarts with an empty disk
    Wipe,
    /// Under a third of stake restarts with an earlier copy of its disk
    Rollback,
    /// Two of the others at once
    Random,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    OneWay,
    Disconnect,
    Slow,
    Wipe,
    Rollback,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: Vec<usize>,
}

impl Fault {
    pub fn loses_data(&self) -> bool {
        matches!(self.kind, FaultKind::Wipe | FaultKind::Rollback)
    }
}

/// Simultaneous faults of disjoint sets of nodes.
#[derive(Debug, PartialEq, Eq)]
pub struct Step {
    pub faults: Vec<Fault>,
    pub duration: Duration,
    /// Time without faults after the step. Recovery may take longer.
    pub gap: Duration,
}

pub struct StepGenerator {
    nodes: Vec<NetworkNode>,
    rng: ChaCha8Rng,
}

impl StepGenerator {
    pub fn new(nodes: Vec<NetworkNode>, seed: u64) -> Self {
        Self { nodes, rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    pub fn draw_step(&mut self, schedule: Schedule) -> Step {
        let mut faults = vec![self.draw_fault(schedule)];
        if schedule == Schedule::Random {
            let mut second = self.draw_fault(schedule);
            second.nodes.retain(|node| !faults[0].nodes.contains(node));
            if faults[0].loses_data() && second.loses_data() {
                second.kind = FaultKind::Kill;
            }
            faults.push(second);
        }
        faults.retain(|fault| !fault.nodes.is_empty());
        let [duration, gap] = [FAULT_DURATIONS_MS, GAP_DURATIONS_MS]
            .map(|range| Duration::from_millis(self.rng.random_range(range)));
        Step { faults, duration, gap }
    }

    fn draw_fault(&mut self, schedule: Schedule) -> Fault {
        let node_count = self.nodes.len();
        let (kind, mut nodes) = match schedule {
            Schedule::Kill => (FaultKind::Kill, self.draw_minority(false)),
            Schedule::KillTenth => (FaultKind::Kill, self.draw_nodes(node_count.div_ceil(10))),
            Schedule::KillShard => (FaultKind::Kill, self.draw_shard_replicas()),
            Schedule::KillAll => (FaultKind::Kill, (0..node_count).collect()),
            Schedule::Pause => (FaultKind::Pause, self.draw_at_most(node_count / 2)),
            Schedule::Partition => (FaultKind::Partition, self.draw_at_most(node_count / 2)),
            Schedule::OneWay => (FaultKind::OneWay, self.draw_at_most(node_count - 1)),
            Schedule::Disconnect => (FaultKind::Disconnect, self.draw_at_most(node_count / 2)),
            Schedule::Slow => (FaultKind::Slow, self.draw_at_most(node_count / 2)),
            Schedule::Wipe => (FaultKind::Wipe, self.draw_minority(true)),
            Schedule::Rollback => (FaultKind::Rollback, self.draw_minority(true)),
            Schedule::Random => {
                let schedule =
                    Schedule::value_variants().choose(&mut self.rng).expect("schedules exist");
                return self.draw_fault(*schedule);
            }
        };
        nodes.sort_unstable();
        Fault { kind, nodes }
    }

    fn draw_nodes(&mut self, count: usize) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.nodes.len()).collect();
        nodes.shuffle(&mut self.rng);
        nodes.truncate(count);
        nodes
    }

    fn draw_at_most(&mut self, max_count: usize) -> Vec<usize> {
        let count = self.rng.random_range(1..=max_count);
        self.draw_nodes(count)
    }

    fn draw_shard_replicas(&mut self) -> Vec<usize> {
        let shards: Vec<_> = self.nodes.iter().flat_map(|node| &node.shards).collect();
        let shard = shards.choose(&mut self.rng).expect("validators store shards");
        (0..self.nodes.len()).filter(|&index| self.nodes[index].shards.contains(shard)).collect()
    }

    /// Draws a maximal set of nodes with less than a third of stake.
    fn draw_minority(&mut self, excludes_first_replicas: bool) -> Vec<usize> {
        let total_stake: u64 = self.nodes.iter().map(|node| node.stake).sum();
        let mut drawn_stake = 0;
        let mut nodes = self.draw_nodes(self.nodes.len());
        nodes.retain(|&index| {
            let stake = drawn_stake + self.nodes[index].stake;
            let is_drawn = stake * 3 < total_stake
                && !(excludes_first_replicas && self.is_first_replica(index));
            if is_drawn {
                drawn_stake = stake;
            }
            is_drawn
        });
        nodes
    }

    fn is_first_replica(&self, index: usize) -> bool {
        let has_earlier_replica =
            |shard| self.nodes[..index].iter().any(|node| node.shards.contains(shard));
        !self.nodes[index].shards.iter().all(has_earlier_replica)
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::ShardId;

    use super::*;

    /// Uses 12 validators of equal stake, of which 0 to 2 are the first replicas.
    fn draw_steps(seed: u64) -> Vec<Step> {
        let build_node = |index: u16| NetworkNode {
            stake: 1,
            shards: vec![ShardId(index % 3)],
            ..Default::default()
        };
        let mut generator = StepGenerator::new((0..12).map(build_node).collect(), seed);
        (0..1000).map(|_| generator.draw_step(Schedule::Random)).collect()
    }

    #[test]
    fn loses_data_only_within_the_assumptions() {
        for step in draw_steps(1) {
            let faults = step.faults.iter().filter(|fault| fault.loses_data());
            let nodes: Vec<_> = faults.flat_map(|fault| &fault.nodes).collect();
            assert!(nodes.len() < 4 && nodes.iter().all(|&&node| node >= 3), "{step:?}");
        }
    }

    #[test]
    fn seed_determines_the_steps() {
        assert_eq!(draw_steps(1), draw_steps(1));
        assert_ne!(draw_steps(1), draw_steps(2));
    }
}
