//! Draws a scenario from a seed.
//!
//! Each seed enables a random subset of the faults and behaviors. With all of them in every run,
//! the frequent ones would prevent the states that the rare ones need.
//!
//! - Network: 4-13 or 33-40 validators with equal or uneven stake, 2-4 shards, 0-2 observers, 1-4
//!   regions with round trips up to 160 ms.
//! - Machine: an uplink and a downlink with priority queues, production's threads on 4 cores, a
//!   cost per job, disk latency.
//! - Settings: retention from 8 blocks, snapshot interval from 3 blocks, archives, relayed or
//!   direct witnesses, small inboxes, payment id windows from 3 s, replica repair after 4 to 16
//!   blocks in 40% of seeds.
//! - Workload: transfers in three currencies, declines, openings, key rotations, new and old
//!   payment ids and their repeats with other expiries or terms, conflicting and unordered nonces,
//!   resubmissions, read barriers.
//! - Process faults: kill, pause, power loss that drops or tears unsynced writes (also within a
//!   job), a second process with the same keys, slow CPU, clock jumps of up to a day.
//! - Disk faults: corrupt, old, empty, full, slow.
//! - Link faults: one-way and two-way partitions, loss, duplication, reordering, low bandwidth.
//! - Late chunks: in 40% of seeds, endorsements and certificates take up to 2.5 s longer during the
//!   other faults; mostly with grants of 1 or 2 credits, often with expiries of 4 or 8 blocks, and
//!   in 30% of those after a switch from version 1 or 2 at height 1. The `late.*` counters show
//!   what coincided with late chunks.
//! - Changes: in 25% of seeds, a replacement of a validator, or a new region and a higher stake,
//!   often after a key rotation; the other faults are spread over them. `--only-changes` selects
//!   these seeds.
//! - Activation: in 14% of seeds, the chain starts at version 4, and a change activates the latest.
//! - Restarts: in 20% of seeds, up to three from backups that lack up to 60 blocks, with missed nodes,
//!   wrong clocks, delayed transactions and replayed blocks. `--only-restarts` selects these seeds.
//! - Controllers: in 40% of seeds, clients also freeze and recover accounts, set several keys and use
//!   sequences, with and without the right roles and signatures. `--only-controllers` selects these seeds.
//! - Fault scope: one node, several, a shard's replicas, a region or all, for 0.1 s to longer than
//!   every retention window.
//! - Adversary: in 40% of seeds, up to just under a third of stake with a random subset of its
//!   behaviors.

use std::num::NonZeroU64;
use std::time::Duration;

use basalt_types::{Edit, GENESIS_VERSION, PeerId, ProtocolVersion, ShardId, ValidatorId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::genesis::TestChain;
use crate::{Behavior, Fault, FaultKind, MAX_REGION_COUNT, Outage, Recipients, Scenario};

/// A shard is suspended unless this many of its replicas confirm its chunks.
const MIN_HONEST_REPLICAS: usize = 2;
/// Exceeds every retention window, including that of endorsed chunks.
const LONG_FAULT_PERIOD_MS: u64 = 130_000;

/// Longer than any run. The progress check ends the fault.
pub(crate) const LASTING_FAULT_DURATION: Duration = Duration::from_secs(3600);

pub(crate) fn choose_value<T: Copy>(rng: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(rng).expect("values is not empty")
}

/// Draws from a log-uniform distribution.
pub(crate) fn draw_duration(rng: &mut ChaCha8Rng, min_ms: u64, max_ms: u64) -> Duration {
    let bit_count = rng.random_range(0..=(max_ms / min_ms).ilog2());
    Duration::from_millis(
        rng.random_range(min_ms << bit_count..min_ms << (bit_count + 1)).min(max_ms),
    )
}

/// Returns one fault of each kind, with random parameters.
fn draw_fault_kinds(rng: &mut ChaCha8Rng) -> Vec<FaultKind> {
    let (blocks_inbound, blocks_outbound) =
        choose_value(rng, &[(true, true), (true, false), (false, true)]);
    let max_offset_ms = choose_value(rng, &[300, 5000, 60_000, 86_400_000]);
    let mut kinds = vec![
        FaultKind::FullDisk,
        FaultKind::Pause,
        FaultKind::Partition { blocks_inbound, blocks_outbound },
        FaultKind::UnreliableLink {
            probability: choose_value(rng, &[0.0, 0.02, 0.1, 0.3, 0.6]),
            max_delay: draw_duration(rng, 10, 2000),
        },
        FaultKind::ClockSkew { offset_ms: rng.random_range(-max_offset_ms..max_offset_ms) },
        FaultKind::SlowCpu { factor: rng.random_range(10..200) },
        FaultKind::SlowDisk { latency: draw_duration(rng, 30, 1500) },
        FaultKind::SlowLink { bytes_per_second: rng.random_range(5000..100_000) },
    ];
    kinds.extend(Outage::VARIANTS.iter().copied().map(FaultKind::Outage));
    kinds
}

impl Scenario {
    /// Draws a network, a workload, faults and an adversary within the ledger's assumptions.
    pub fn from_seed(seed: u64) -> Self {
        Self::from_seed_and_size(seed, None)
    }

    /// Like [`Self::from_seed`], but `validator_count` replaces the drawn number of validators.
    pub fn from_seed_and_size(seed: u64, validator_count: Option<u16>) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // Proposals use relays only above 32 validators.
        let is_large = rng.random_bool(0.02);
        let drawn_count = rng.random_range(if is_large { 33..=40 } else { 4..=13 });
        let validator_count = validator_count.map_or(drawn_count, usize::from);
        let mut scenario = Self::new(seed, validator_count, rng.random_range(2..=4));
        (scenario.leg_payment_share, scenario.hold_share) = (0.5, 0.5);
        scenario.draw_network(rng);
        scenario.draw_settings(rng);
        scenario.draw_faults(rng, is_large);
        if rng.random_bool(0.4) {
            let mut validators = scenario.select_faulty_validators();
            // A smaller adversary leaves room for validators that lose their disks.
            validators.truncate(choose_value(rng, &[1, usize::MAX, usize::MAX]));
            let behavior_count = choose_value(rng, &[1, 2, 4, 8, usize::MAX]);
            scenario.adversary.validators = validators;
            scenario.adversary.behaviors =
                Behavior::VARIANTS.sample(rng, behavior_count).copied().collect();
            scenario.adversary.probability = choose_value(rng, &[0.1, 0.5, 1.0]);
        } else if rng.random_bool(0.4) {
            scenario.draw_lasting_fault(rng);
        }
        if rng.random_bool(0.2) {
            // It accompanies another fault of its node, as when an operator replaces a machine.
            let mut fault = scenario.faults[rng.random_range(0..scenario.faults.len())].clone();
            fault.nodes.truncate(1);
            scenario.faults.push(Fault { kind: FaultKind::Duplicate, ..fault });
        }
        if rng.random_bool(0.4) {
            // Faults then outlast the window, and the payment sets are pruned within the run.
            scenario.parameters.payment_id_window_ms = Some(choose_value(rng, &[3000, 20_000]));
            scenario.parameters.max_expiry_blocks = choose_value(rng, &[4, 4, 8, 128]);
        }
        if rng.random_bool(0.4) {
            // Faults then outlast the timeout, and replicas move within the run.
            scenario.parameters.repair_after_blocks = Some(choose_value(rng, &[4, 8, 16]));
        }
        if rng.random_bool(0.7) {
            scenario.draw_shard_loss(rng);
        }
        if !is_large && rng.random_bool(0.25) {
            scenario.draw_changes(rng);
        }
        if rng.random_bool(0.4) {
            scenario.draw_late_chunks(rng);
        }
        if !is_large && rng.random_bool(0.2) {
            scenario.draw_restarts(rng);
        } else if !is_large && scenario.genesis_version == GENESIS_VERSION && rng.random_bool(0.2) {
            scenario.genesis_version = ProtocolVersion::V4;
            let version = GENESIS_VERSION.into();
            scenario.plan_change(vec![Edit::ActivateVersion { version, is_forced: true }]);
        }
        if matches!(seed % 5, 1 | 3) {
            scenario.draw_controllers(rng);
        }
        if seed % 7 == 6 {
            // A few transactions then fill a prefetch segment.
            scenario.config.part_bytes = 128;
        }
        scenario
    }

    /// Delays chunks during the other faults, mostly with deadlines and grants that bind.
    fn draw_late_chunks(&mut self, rng: &mut ChaCha8Rng) {
        let ends = self.faults.iter().map(|fault| fault.start + fault.duration);
        let duration = ends.max().unwrap_or_default();
        let max_delay = Duration::from_millis(choose_value(rng, &[700, 1200, 1800, 2500]));
        let nodes =
            if rng.random() { self.iter_nodes().collect() } else { self.draw_fault_nodes(rng) };
        let kind = FaultKind::LateChunks { max_delay };
        self.faults.push(Fault { start: Duration::ZERO, duration, nodes, kind });
        if rng.random_bool(0.7) {
            self.parameters.min_applied_credits = 8;
            self.parameters.max_batch_credits = choose_value(rng, &[1, 2]);
            self.parameters.max_expiry_blocks = choose_value(rng, &[4, 8, 128]);
        }
        if !self.adversary.validators.is_empty() {
            self.adversary
                .behaviors
                .extend([Behavior::DelayCertificates, Behavior::ConflictingChunks]);
        }
        if rng.random_bool(0.3) {
            self.genesis_version = choose_value(rng, &[ProtocolVersion::V1, ProtocolVersion::V2]);
        }
    }

    /// Makes all replicas of a shard lose their data at once, if they have under a third of stake.
    fn draw_shard_loss(&mut self, rng: &mut ChaCha8Rng) {
        let spec = TestChain::new(self).spec;
        let (validators, placement) = (spec.genesis_validators(), spec.genesis_placement());
        let replica_sets = spec.iter_shards().map(|shard| placement.get_replicas(shard));
        let sum_stake = |replicas: &&[ValidatorId]| validators.sum_stake(replicas.iter().copied());
        let replicas = replica_sets.min_by_key(sum_stake).expect("there is a shard");
        if 3 * sum_stake(&replicas) < validators.total_stake() {
            let outage =
                choose_value(rng, &[Outage::EmptyDisk, Outage::EmptyDisk, Outage::OldDisk]);
            self.faults.push(Fault {
                // The first snapshots are certified by then, unless other faults delay them.
                start: Duration::from_millis(rng.random_range(20_000..60_000)),
                duration: draw_duration(rng, 100, 10_000),
                nodes: replicas.iter().map(|&id| id.into()).collect(),
                kind: FaultKind::Outage(outage),
            });
        }
    }

    /// Returns random validators with as much stake as possible below a third, leaving each shard
    /// enough honest replicas to keep running.
    pub(crate) fn select_faulty_validators(&self) -> Vec<ValidatorId> {
        let spec = TestChain::new(self).spec;
        let mut candidates: Vec<_> = spec.genesis_validators().iter_validators().collect();
        candidates.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed.rotate_left(32)));
        let mut selected = Vec::new();
        for candidate in candidates {
            selected.push(candidate);
            let has_honest_replicas = |shard| {
                let replicas = spec.genesis_placement().get_replicas(shard);
                let honest_count = replicas.iter().filter(|id| !selected.contains(id)).count();
                honest_count >= MIN_HONEST_REPLICAS.max(replicas.len() / 4)
            };
            if 3 * spec.genesis_validators().sum_stake(selected.iter().copied())
                >= spec.genesis_validators().total_stake()
                || !spec.iter_shards().all(has_honest_replicas)
            {
                selected.pop();
            }
        }
        selected
    }

    fn draw_network(&mut self, rng: &mut ChaCha8Rng) {
        if rng.random_bool(0.7) {
            self.stakes.fill_with(|| rng.random_range(500..1000) << rng.random_range(0..3));
        }
        for _ in 0..rng.random_range(0..=2) {
            let shards = (0..self.shard_count).map(ShardId).filter(|_| rng.random());
            self.observers.push(shards.collect());
        }
        self.region_count = rng.random_range(1..=MAX_REGION_COUNT);
        if rng.random_bool(0.02) {
            // Snapshots of this size have several parts.
            self.account_count = 9000 * u64::from(self.shard_count);
        }
        self.workload.requests_per_second = rng.random_range(1..=4);
        let merchant_shard = Recipients::Shard(ShardId(rng.random_range(0..self.shard_count)));
        self.workload.recipients =
            choose_value(rng, &[Recipients::Uniform, Recipients::NextShard, merchant_shard]);
    }

    fn draw_settings(&mut self, rng: &mut ChaCha8Rng) {
        self.config.retention_blocks = choose_value(rng, &[Some(8), Some(16), Some(32), None]);
        let interval_blocks = NonZeroU64::new(choose_value(rng, &[3, 4, 8, 16, 256]));
        self.config.snapshot_interval_blocks = interval_blocks.expect("no interval is zero");
        self.config.archive = rng.random_bool(0.05);
        if rng.random_bool(0.3) {
            self.config.max_direct_bytes = 0;
        }
        if rng.random_bool(0.3) {
            // Small inboxes make the grants bind under this workload.
            (self.parameters.min_applied_credits, self.parameters.max_batch_credits) = (8, 4);
        }
    }

    fn draw_faults(&mut self, rng: &mut ChaCha8Rng, is_large: bool) {
        let is_long = !is_large && rng.random_bool(0.08);
        let period_ms = if is_long { LONG_FAULT_PERIOD_MS } else { rng.random_range(8000..50_000) };
        let period = Duration::from_millis(period_ms);
        let mut kind_indexes: Vec<_> = (0..draw_fault_kinds(rng).len()).collect();
        kind_indexes.shuffle(rng);
        kind_indexes.truncate(choose_value(rng, &[1, 2, 3, 5, 8, usize::MAX]));
        for fault_index in 0..choose_value(rng, &[1, 3, 6, 12, 24]) {
            let kind = draw_fault_kinds(rng)[choose_value(rng, &kind_indexes)];
            let mut nodes = self.draw_fault_nodes(rng);
            let mut duration = draw_duration(rng, 100, period_ms.min(30_000));
            if is_long && fault_index == 0 {
                duration = period.mul_f64(0.9);
                nodes.truncate(1);
            }
            let start = (period - duration).mul_f64(rng.random());
            if kind == FaultKind::Outage(Outage::OldDisk) {
                let start = start.saturating_sub(draw_duration(rng, 200, period_ms));
                let (kind, nodes) = (FaultKind::Backup, nodes.clone());
                self.faults.push(Fault { start, duration: Duration::ZERO, nodes, kind });
            }
            self.faults.push(Fault { start, duration, nodes, kind });
        }
        self.permits_undetected_rollback = true;
    }

    /// Stops a minority until after the check of finality, so that a bare quorum must pass it.
    fn draw_lasting_fault(&mut self, rng: &mut ChaCha8Rng) {
        let ends = self.faults.iter().map(|fault| fault.start + fault.duration);
        let faults_end = ends.max().unwrap_or_default();
        let start = faults_end.mul_f64(rng.random());
        let duration = LASTING_FAULT_DURATION;
        let nodes = self.select_faulty_validators().into_iter().map(PeerId::from).collect();
        self.lasting_fault =
            Some(Fault { start, duration, nodes, kind: FaultKind::Outage(Outage::PowerLoss) });
    }

    fn draw_fault_nodes(&self, rng: &mut ChaCha8Rng) -> Vec<PeerId> {
        let mut nodes: Vec<_> = self.iter_nodes().collect();
        nodes.shuffle(rng);
        let region_index = self.get_region_index(nodes[0]);
        match rng.random_range(0..10) {
            0 => {}
            1 => nodes.retain(|&node| self.get_region_index(node) == region_index),
            2..=4 => nodes.truncate(rng.random_range(2..nodes.len())),
            _ => nodes.truncate(1),
        }
        nodes
    }
}
