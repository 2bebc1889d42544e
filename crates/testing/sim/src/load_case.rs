//! The conditions under which a [`LoadGenerator`] measures the network.

use std::time::Duration;

use basalt_types::{PeerId, ValidatorId};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::simulation::{PACKET_BYTES, ROUND_TRIPS_MS, count_weighted_bytes};
use crate::{Attack, Fault, FaultKind, Interceptor, LoadGenerator, Outage, Scenario, Simulation};

/// A sender notices a loss this long after the round trip, on average.
const LOSS_DETECTION_TIME: Duration = Duration::from_millis(15);
/// Gives a weighted transfer the witness bytes of a reference one between uniform accounts.
const COLD_ACCOUNTS_PER_SHARD: u64 = 48_000;

/// A limit, a skew or a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LoadCase {
    /// No fault.
    Healthy,
    /// 0.5% of the packets between regions are lost and retransmitted.
    LossyRegions,
    /// A tenth of the hosts lose power.
    PowerLoss,
    /// Every fourth validator is paused.
    Pause,
    /// The quarter of the validators with the lowest ids is paused.
    PauseFirst,
    /// Half of the validators are paused, so the chain halts.
    Halt,
    /// A fifth of the hosts send everything 300 ms late, and lose 2% of their packets.
    DelayedHosts,
    /// A fifth of the hosts are slow: by 300 ms of delay, 10% loss, CPU or disk, in rotation.
    Stragglers,
    /// A fifth of the hosts are slow in the six ways of `scripts/network_benchmark`.
    MixedStragglers,
    /// The first region is cut off.
    RegionLoss,
    /// The first region still receives, but what it sends to the others is lost.
    RegionOneWay,
    /// Each region sends 500 Mbit/s to each other one.
    SlowRegionLinks,
    /// Each host sends and receives 200 Mbit/s.
    SlowHostLinks,
    /// One host in 25 has a third of its CPU time, as in a healthy cloud.
    StolenCores,
    /// Random hosts with a fifth of stake have half of their CPU time, as in a busy cloud.
    StolenFifth,
    /// One shard sends 30% of the transfers.
    HotShard,
    /// That shard together with the stragglers.
    HotStragglers,
    /// Cold accounts, of which every 16th shard sends and receives three times the mean.
    Uneven,
}

/// Returns the nodes of every `step`-th host from `first_index`.
fn list_host_nodes(scenario: &Scenario, first_index: usize, step: usize) -> Vec<PeerId> {
    scenario
        .iter_nodes()
        .filter(|&node| scenario.get_host_index(node) % step == first_index)
        .collect()
}

/// Delays each message by the first value of `get_link(from, to)`, and by the retransmissions of
/// packets that are lost with the second as their probability.
fn build_lossy_links(
    scenario: Scenario,
    get_link: impl Fn(&Scenario, PeerId, PeerId, &mut ChaCha8Rng) -> (Duration, f64) + 'static,
) -> Option<Interceptor> {
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    Some(Box::new(move |from, to, message| {
        let (mut delay, probability) = get_link(&scenario, from, to, &mut rng);
        let [source, destination] = [from, to].map(|node| scenario.get_region_index(node));
        let byte_count =
            count_weighted_bytes(message) * scenario.hardware.transaction_weight as usize;
        let mut packet_count = 1 + byte_count / PACKET_BYTES as usize;
        loop {
            packet_count = (0..packet_count).filter(|_| rng.random_bool(probability)).count();
            if packet_count == 0 {
                return vec![(delay, message.clone())];
            }
            delay +=
                Duration::from_millis(ROUND_TRIPS_MS[source][destination]) + LOSS_DETECTION_TIME;
        }
    }))
}

/// How a host of [`LoadCase::MixedStragglers`] is slow.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StragglerRole {
    Delay,
    Jitter,
    Loss,
    Disk,
    Cpu,
    Pause,
}

/// Every fifth host has a role. The first ten, and all twenty, have about the benchmark's shares.
fn find_straggler_role(scenario: &Scenario, node: PeerId) -> Option<StragglerRole> {
    use StragglerRole::{Cpu, Delay, Disk, Jitter, Loss, Pause};
    const ROLES: [StragglerRole; 20] = [
        Delay, Loss, Cpu, Disk, Jitter, Pause, Delay, Loss, Disk, Cpu, Jitter, Pause, Delay, Loss,
        Cpu, Disk, Jitter, Pause, Loss, Delay,
    ];
    let host_index = scenario.get_host_index(node);
    host_index.is_multiple_of(5).then_some(ROLES[host_index / 5 % ROLES.len()])
}

fn start_mixed_stragglers(simulation: &mut Simulation, duration: Duration) {
    let (scenario, start) = (simulation.scenario().clone(), simulation.now());
    let list_nodes = |role| {
        let nodes = scenario.iter_nodes();
        Vec::from_iter(nodes.filter(|&node| find_straggler_role(&scenario, node) == Some(role)))
    };
    let slow_disk = FaultKind::SlowDisk { latency: Duration::from_millis(450) };
    simulation.inject_fault(slow_disk, list_nodes(StragglerRole::Disk), duration);
    let slow_cpu = FaultKind::SlowCpu { factor: 5 };
    simulation.inject_fault(slow_cpu, list_nodes(StragglerRole::Cpu), duration);
    for offset_ms in (0..duration.as_millis() as u64).step_by(370) {
        simulation.schedule_fault(Fault {
            start: start + Duration::from_millis(offset_ms),
            duration: Duration::from_millis(330),
            nodes: list_nodes(StragglerRole::Pause),
            kind: FaultKind::Pause,
        });
    }
    simulation.set_interceptor(build_lossy_links(scenario, |scenario, from, _, rng| {
        match find_straggler_role(scenario, from) {
            Some(StragglerRole::Delay) => (Duration::from_millis(300), 0.0),
            Some(StragglerRole::Jitter) => (Duration::from_millis(rng.random_range(0..300)), 0.0),
            Some(StragglerRole::Loss) => (Duration::ZERO, 0.1),
            _ => (Duration::ZERO, 0.0),
        }
    }));
}

impl Scenario {
    /// Returns the validators of random hosts, with at most `stake_percent` of the stake. Whole hosts
    /// keep the CPU time of honest validators the same whether these attack or stop.
    pub fn choose_coalition(&self, stake_percent: u8) -> Vec<ValidatorId> {
        let mut ranks = Vec::from_iter(0..self.stakes.len());
        ranks.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed));
        let mut validators = Vec::from_iter((0..self.stakes.len() as u16).map(ValidatorId));
        validators.sort_by_key(|&id| ranks[self.get_host_index(id.into())]);
        let (max_stake, mut stake) =
            (self.stakes.iter().sum::<u64>() * u64::from(stake_percent) / 100, 0);
        validators.retain(|id| {
            stake += self.stakes[id.as_index()];
            stake <= max_stake
        });
        validators
    }
}

impl LoadGenerator {
    /// Makes a coalition perform `attacks`. Without any, it crashes for `duration`.
    pub fn start_coalition(&mut self, stake_percent: u8, attacks: &[Attack], duration: Duration) {
        let validators = self.simulation.scenario().choose_coalition(stake_percent);
        if attacks.is_empty() {
            self.simulation.inject_fault(FaultKind::Outage(Outage::Kill), validators, duration);
        } else {
            self.simulation.start_attacks(&validators, attacks);
        }
    }
}

impl LoadCase {
    /// Applies the limits that hold from the start.
    pub fn limit_links(self, scenario: &mut Scenario) {
        match self {
            Self::Uneven => {
                scenario.account_count = COLD_ACCOUNTS_PER_SHARD * u64::from(scenario.shard_count);
                scenario.has_distinct_accounts = true;
            }
            Self::SlowRegionLinks => {
                let bytes_per_second = 62_500_000.0 / scenario.compute_reference_ratio();
                scenario.hardware.region_link_bytes_per_second = Some(bytes_per_second as u64);
            }
            Self::SlowHostLinks => scenario.hardware.link_bytes_per_second = 25_000_000,
            _ => {}
        }
    }

    /// Starts the fault or skew. Outages, partitions and slow hosts end after `duration`.
    pub fn start_fault(self, generator: &mut LoadGenerator, duration: Duration) {
        let simulation = &mut generator.simulation;
        let scenario = simulation.scenario().clone();
        match self {
            Self::Healthy | Self::SlowRegionLinks | Self::SlowHostLinks => {}
            Self::HotShard => generator.hot_shard_share = 0.3,
            Self::Uneven => generator.is_uneven = true,
            Self::HotStragglers => {
                Self::HotShard.start_fault(generator, duration);
                Self::Stragglers.start_fault(generator, duration);
            }
            Self::LossyRegions => {
                simulation.set_interceptor(build_lossy_links(scenario, |scenario, from, to, _| {
                    let is_local = scenario.get_region_index(from) == scenario.get_region_index(to);
                    (Duration::ZERO, if is_local { 0.0 } else { 0.005 })
                }))
            }
            Self::PowerLoss => {
                let nodes = list_host_nodes(&scenario, 9, 10);
                simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), nodes, duration);
            }
            Self::PauseFirst => {
                let nodes = scenario.iter_nodes().take(scenario.stakes.len() / 4);
                simulation.inject_fault(FaultKind::Pause, nodes, duration);
            }
            Self::Pause | Self::Halt => {
                simulation.inject_fault(
                    FaultKind::Pause,
                    scenario.iter_nodes().step_by(if self == Self::Halt { 2 } else { 4 }),
                    duration,
                );
            }
            Self::StolenCores => {
                let nodes = list_host_nodes(&scenario, 7, 25);
                simulation.inject_fault(FaultKind::SlowCpu { factor: 3 }, nodes, duration);
            }
            Self::StolenFifth => {
                let validators = scenario.choose_coalition(20);
                simulation.inject_fault(FaultKind::SlowCpu { factor: 2 }, validators, duration);
            }
            Self::DelayedHosts => {
                simulation.set_interceptor(build_lossy_links(scenario, |scenario, from, _, _| {
                    match scenario.get_host_index(from) % 5 {
                        0 => (Duration::from_millis(300), 0.02),
                        _ => (Duration::ZERO, 0.0),
                    }
                }));
            }
            Self::RegionLoss | Self::RegionOneWay => {
                let blocks_inbound = self == Self::RegionLoss;
                let kind = FaultKind::Partition { blocks_inbound, blocks_outbound: true };
                let nodes = list_host_nodes(&scenario, 0, scenario.region_count);
                simulation.inject_fault(kind, nodes, duration);
            }
            Self::MixedStragglers => start_mixed_stragglers(simulation, duration),
            Self::Stragglers => {
                let slow_disk = FaultKind::SlowDisk { latency: Duration::from_millis(450) };
                for (first_index, kind) in [(10, FaultKind::SlowCpu { factor: 5 }), (15, slow_disk)]
                {
                    simulation.inject_fault(
                        kind,
                        list_host_nodes(&scenario, first_index, 20),
                        duration,
                    );
                }
                simulation.set_interceptor(build_lossy_links(scenario, |scenario, from, _, _| {
                    match scenario.get_host_index(from) % 20 {
                        0 => (Duration::from_millis(300), 0.0),
                        5 => (Duration::ZERO, 0.1),
                        _ => (Duration::ZERO, 0.0),
                    }
                }));
            }
        }
    }
}
