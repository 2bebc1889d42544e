//! Random sequences of the operations and faults that move or delete history.
//!
//! After each step, every record that survived the step's own loss of disks must be readable from
//! some running node, and each node must list exactly what it lacks.

use std::{collections::BTreeSet, time::Duration};

use basalt_protocol::HistoryKind;
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{Edit, Height, PeerId, ShardId, ValidatorId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const KINDS: [HistoryKind; 4] =
    [HistoryKind::Blocks, HistoryKind::Chunks, HistoryKind::CreditDetails, HistoryKind::Snapshots];
/// Nodes may still be writing this many heights.
const RECENT_BLOCK_COUNT: u64 = 12;
const RETENTION_BLOCKS: u64 = 32;

/// The index in [`KINDS`] and the height of a block, or of a chunk, details or state of [`SHARD`].
type Record = (usize, Height);

#[derive(Clone, Copy, Debug)]
enum Step {
    /// A replica stays away until it is replaced, and then returns.
    Repair,
    /// A replica is removed, and stops at the first report of its release.
    Removal,
    /// All replicas lose their disks.
    Recovery,
    /// A replica returns to a disk from the start of the run.
    Restore,
    /// A replica restarts with a retention.
    Retention,
    /// The older files of every node are unreadable for a while.
    ReadErrors,
}

struct Run {
    simulation: Simulation,
    rng: ChaCha8Rng,
    stopped_nodes: BTreeSet<PeerId>,
    /// Their history does not count as a copy.
    nodes_with_retention: BTreeSet<PeerId>,
    lost_records: BTreeSet<Record>,
}

impl Run {
    fn iter_running_nodes(&self) -> impl Iterator<Item = PeerId> {
        self.simulation.scenario().iter_nodes().filter(|node| !self.stopped_nodes.contains(node))
    }

    /// Returns every finalized record through `last_height`.
    fn list_finalized_records(&self, last_height: Height) -> BTreeSet<Record> {
        let blocks = self.simulation.blocks()[..last_height.0 as usize].iter();
        let records = blocks.map(|record| &record.finalized.block).flat_map(|block| {
            let kind_count = block.body.find_chunk(SHARD).map_or(1, |_| KINDS.len());
            (0..kind_count).map(|kind_index| (kind_index, block.header.height))
        });
        records.collect()
    }

    /// Derives the records of `node` from its files and the chain, without the store's own account.
    fn list_readable_records(&self, node: PeerId) -> BTreeSet<Record> {
        let store = self.simulation.copy_store(node);
        let stored = store.open_shard(SHARD).unwrap();
        let (snapshots, mut records) = (stored.snapshots().list_heights(), BTreeSet::new());
        let mut has_state = snapshots.contains(&Height(0));
        for block in self.simulation.blocks().iter().map(|record| &record.finalized.block) {
            let height = block.header.height;
            let mut flags = vec![store.blocks().contains(&height)];
            if block.body.find_chunk(SHARD).is_some() {
                let has_chunk = stored.chunks().contains(&height);
                has_state = (has_state && has_chunk) || snapshots.contains(&height);
                let has_details = has_chunk && stored.credit_details().contains(&height);
                flags.extend([has_chunk, has_details, has_state]);
            }
            records.extend(
                (0..flags.len()).filter(|&index| flags[index]).map(|index| (index, height)),
            );
        }
        records
    }

    /// Returns the records through `last_height` that no running node without a retention has.
    fn list_unreadable_records(&self, last_height: Height) -> BTreeSet<Record> {
        let nodes =
            self.iter_running_nodes().filter(|node| !self.nodes_with_retention.contains(node));
        let readable = nodes.flat_map(|node| self.list_readable_records(node)).collect();
        &self.list_finalized_records(last_height) - &readable
    }

    /// Accepts the loss of what the fault of `nodes` itself destroys.
    fn inject_outage(&mut self, outage: Outage, nodes: Vec<PeerId>) -> TestResult {
        self.simulation.inject_fault(FaultKind::Outage(outage), nodes, SECOND);
        self.simulation.run_for(SECOND / 2)?;
        self.lost_records.extend(self.list_unreadable_records(self.simulation.head().height()));
        self.simulation.run_for(SECOND)
    }

    fn run_step(&mut self, step: Step) -> TestResult {
        let mut replicas = list_replicas(&self.simulation, SHARD);
        replicas.retain(|node| !self.stopped_nodes.contains(node));
        let node = *replicas.choose(&mut self.rng).unwrap();
        match step {
            Step::Repair => {
                let kind = FaultKind::Outage(Outage::PowerLoss);
                self.simulation.inject_fault(kind, [node], 25 * SECOND);
                self.simulation.run_for(25 * SECOND)?;
            }
            Step::Removal => {
                let validator = ValidatorId(node.0);
                self.simulation.apply_change(vec![Edit::RemoveValidator { validator }])?;
                self.simulation.run_until(400 * SECOND, |state| {
                    let nodes = state.scenario().iter_nodes();
                    let mut retirements = nodes.filter_map(|node| state.get_retirements(node));
                    retirements.any(|retirements| retirements.is_released(validator))
                })?;
                let kind = FaultKind::Outage(Outage::Kill);
                self.simulation.inject_fault(kind, [node], 1_000_000 * SECOND);
                self.stopped_nodes.insert(node);
            }
            Step::Recovery => self.inject_outage(Outage::EmptyDisk, replicas)?,
            Step::Restore => self.inject_outage(Outage::OldDisk, vec![node])?,
            Step::Retention => {
                let original = self.simulation.scenario().config.clone();
                let mut config = original.clone();
                config.retention_blocks = Some(RETENTION_BLOCKS);
                self.simulation.set_config(config);
                self.nodes_with_retention.insert(node);
                self.inject_outage(Outage::Kill, vec![node])?;
                self.simulation.set_config(original);
            }
            Step::ReadErrors => self.inject_read_errors()?,
        }
        let block_count = self.rng.random_range(30..60);
        finalize_blocks(&mut self.simulation, block_count).map(drop)
    }

    fn inject_read_errors(&mut self) -> TestResult {
        let disks = self.iter_running_nodes().map(|node| self.simulation.get_disk(node).clone());
        let disks = Vec::from_iter(disks);
        for disk in &disks {
            for directory in
                ["blocks/", "shards/0/chunks/", "shards/0/credits/", "shards/0/snapshots/"]
            {
                let paths = disk.list_files().into_iter().map(|(path, _)| path);
                let is_history =
                    |path: &String| path.starts_with(directory) && !path.ends_with(".pages");
                let paths = Vec::from_iter(paths.filter(is_history));
                for path in &paths[..paths.len() / 2] {
                    disk.fail_reads(path, 0..usize::MAX).unwrap();
                }
            }
        }
        self.simulation.run_for(20 * SECOND)?;
        for disk in disks {
            disk.list_files().iter().for_each(|(path, _)| disk.fail_reads(path, 0..0).unwrap());
        }
        Ok(())
    }

    /// Returns a record through `last_height` about which a replica's status is wrong.
    fn find_wrong_status(&self, last_height: Height) -> Option<(PeerId, Record)> {
        let finalized = self.list_finalized_records(last_height);
        let replicas = list_replicas(&self.simulation, SHARD);
        self.iter_running_nodes().filter(|node| replicas.contains(node)).find_map(|node| {
            let readable = self.list_readable_records(node);
            let is_wrong = |&&(kind_index, height): &&Record| {
                let (kind, shard) = (KINDS[kind_index], (kind_index > 0).then_some(SHARD));
                let Some(status) = self.simulation.get_history_status(node, kind, shard) else {
                    return true;
                };
                // Credit details are listed only for stored chunks.
                let is_expected =
                    kind != HistoryKind::CreditDetails || readable.contains(&(1, height));
                let is_missing = is_expected && !readable.contains(&(kind_index, height));
                status.heights.contains(&height)
                    && status.gaps.iter().any(|gap| gap.contains(&height)) != is_missing
            };
            finalized.iter().find(is_wrong).map(|&record| (node, record))
        })
    }

    fn check_history(&mut self, context: &str) -> TestResult {
        let last_height = self.simulation.head().height().saturating_sub(RECENT_BLOCK_COUNT);
        let unreadable = &self.list_unreadable_records(last_height) - &self.lost_records;
        assert_eq!(unreadable, BTreeSet::new(), "{context}");
        // A status is up to one scan old, so it must be right at one of these times.
        let mut wrong_status = None;
        for _ in 0..20 {
            wrong_status = self.find_wrong_status(last_height);
            if wrong_status.is_none() {
                break;
            }
            self.simulation.run_for(SECOND)?;
        }
        assert_eq!(wrong_status, None, "{context}");
        Ok(())
    }
}

fn run_seed(seed: u64) -> Result<(), Violation> {
    let mut scenario = Scenario::new(seed, 16, 4);
    (scenario.config.retention_blocks, scenario.parameters.repair_after_blocks) = (None, Some(10));
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 10)?;
    simulation.inject_fault(FaultKind::Backup, simulation.scenario().iter_nodes(), Duration::ZERO);
    finalize_blocks(&mut simulation, 40)?;
    let (stopped_nodes, nodes_with_retention, lost_records) = Default::default();
    let rng = ChaCha8Rng::seed_from_u64(seed);
    let mut run = Run { simulation, rng, stopped_nodes, nodes_with_retention, lost_records };
    use Step::*;
    let mut steps = [Repair, Repair, Removal, Recovery, Restore, Retention, ReadErrors];
    steps.shuffle(&mut run.rng);
    for (index, &step) in steps.iter().enumerate() {
        run.run_step(step)?;
        run.check_history(&format!("seed {seed} after {:?}", &steps[..=index]))?;
    }
    Ok(())
}

#[test]
fn history_stays_readable_and_its_gaps_are_listed_after_each_operation() {
    list_seeds(3)
        .into_par_iter()
        .for_each(|seed| assert_eq!(run_seed(seed), Ok(()), "seed {seed}"));
}
