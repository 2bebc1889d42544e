//! When snapshot cycles start and how their clocks advance, without the chain state.

use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_runtime::count_snapshot_parts;
use basalt_types::{Block, Chunk, Feature, Height, ShardId};

use crate::Violation;

struct Cycle {
    start_height: u64,
    part_count: u64,
    /// In records, of which a tick has 1,024.
    clock: u64,
    /// Ascending. The cycle is certified once it is empty.
    open_slices: Vec<u64>,
}

impl Cycle {
    fn count_slices(&self) -> u64 {
        (self.part_count / 16).clamp(1, 16)
    }

    fn get_interval_ticks(&self) -> u64 {
        (8 * self.part_count).max(32)
    }

    fn get_extension_ticks(&self) -> u64 {
        4 * self.part_count.div_ceil(self.count_slices()) + 6
    }

    /// Returns the records that a block with `load` adds to the clock.
    fn compute_step(&self, load: u64, is_renewing: bool, opening_blocks: u64) -> u64 {
        let step = self.open_slices.first().map_or(load, |index| {
            let opening_tick = 2 + 4 * (index * self.part_count / self.count_slices());
            if self.clock / 1024 + 1 >= opening_tick + 3 * self.get_extension_ticks() {
                0
            } else if is_renewing {
                8192
            } else {
                load / 3
            }
        });
        let max_ticks = (self.part_count / self.count_slices() / 5).min(8);
        step.min(4096 * self.part_count / opening_blocks).min(1024 * max_ticks).max(1024)
    }
}

#[derive(Default)]
struct ShardModel {
    latest: Option<Cycle>,
    certified_start: Option<u64>,
}

#[derive(Default)]
pub(super) struct CycleModel {
    shards: Vec<ShardModel>,
    last_busy_height: u64,
}

impl CycleModel {
    /// Applies `block` with its `chunks`, and compares the result with `head`, which follows it.
    pub fn check_block(
        &mut self,
        head: &ChainHead,
        block: &Block,
        chunks: &[Arc<Chunk>],
    ) -> Result<(), Violation> {
        let (height, version) = (head.height().0, block.body.version);
        if head.spec().starts_incarnation(head.height()) || !version.has(Feature::SnapshotCycles) {
            *self = Self::default();
            return Ok(());
        }
        let (shard_count, has_clocks) =
            (u64::from(head.spec().shard_count()), version.has(Feature::CycleClocks));
        let timely_count = chunks.iter().filter(|one| one.header.delay_blocks == 0).count() as u64;
        let transaction_count = chunks.iter().map(|one| one.body.transactions.len() as u64);
        if 16 * timely_count <= 15 * shard_count
            || transaction_count.sum::<u64>() > 512 * shard_count
        {
            self.last_busy_height = height;
        }
        let is_quiet = height >= self.last_busy_height + 8;
        let opening_blocks = head.spec().parameters().get_repair_after_blocks().min(576);
        let epoch_start = head.validators().first_height().0;
        self.shards.resize_with(shard_count as usize, ShardModel::default);
        for (shard, model) in (0..).map(ShardId).zip(&mut self.shards) {
            let previous_start = model.certified_start;
            let certificates = block.body.slice_certificates.iter();
            for slice in certificates.map(|one| one.slice).filter(|slice| slice.shard == shard) {
                let cycle = model.latest.as_mut().expect("a certificate names a cycle");
                cycle.open_slices.retain(|&index| index != u64::from(slice.index));
                if cycle.open_slices.is_empty() {
                    model.certified_start = Some(cycle.start_height);
                }
            }
            let is_protected = model.certified_start >= Some(epoch_start);
            if let Some(cycle) = &mut model.latest {
                let step = cycle.compute_step(
                    count_load(shard, chunks),
                    is_quiet && !is_protected,
                    opening_blocks,
                );
                cycle.clock += if has_clocks { step } else { 1024 };
                if model.certified_start != previous_start
                    && cycle.clock >= 1024 * cycle.get_interval_ticks()
                {
                    cycle.clock = 1024 * (height - cycle.start_height);
                }
            }
            if height < epoch_start {
                model.latest = None;
            } else if model.is_cycle_due(height, shard, shard_count, has_clocks) {
                let summary = &head.ledger().shards()[shard.as_index()];
                let part_count = count_snapshot_parts(summary).into();
                let mut cycle =
                    Cycle { start_height: height, part_count, clock: 0, open_slices: Vec::new() };
                cycle.open_slices.extend(0..cycle.count_slices());
                model.latest = Some(cycle);
            }
            model.compare_cycles(head, shard)?;
        }
        Ok(())
    }
}

impl ShardModel {
    fn is_cycle_due(
        &self,
        height: u64,
        shard: ShardId,
        shard_count: u64,
        has_clocks: bool,
    ) -> bool {
        let Some(cycle) = &self.latest else {
            let period = 4 * shard_count.min(64);
            return height % period == (1 + 4 * u64::from(shard.0)) % period;
        };
        let (age, interval) = (height - cycle.start_height, cycle.get_interval_ticks());
        if !cycle.open_slices.is_empty() {
            return age >= interval + 8 * cycle.get_extension_ticks();
        }
        if age >= interval {
            return !has_clocks || (age - interval) % (32 * cycle.count_slices()) == 0;
        }
        cycle.clock >= 1024 * interval && height % 16 == u64::from(shard.0) % 16
    }

    fn compare_cycles(&self, head: &ChainHead, shard: ShardId) -> Result<(), Violation> {
        let (cycles, height) = (head.state().snapshot_cycles(), head.height());
        let running = self.latest.as_ref().filter(|cycle| !cycle.open_slices.is_empty());
        let is_equal = cycles.find_running(shard).map(|cycle| cycle.start_height)
            == running.map(|cycle| Height(cycle.start_height))
            && cycles.find_certified(shard).map(|cycle| cycle.start_height.0)
                == self.certified_start
            && (self.latest.iter())
                .all(|one| one.clock / 1024 == cycles.count_ticks(shard, height));
        if is_equal { Ok(()) } else { Err(Violation::WrongSnapshotCycle { shard, height }) }
    }
}

fn count_load(shard: ShardId, chunks: &[Arc<Chunk>]) -> u64 {
    let count_chunk = |chunk: &Arc<Chunk>| {
        let own_count = if chunk.header.shard == shard { chunk.body.transactions.len() } else { 0 };
        own_count as u64 + u64::from(chunk.header.credit_counts[shard.as_index()])
    };
    chunks.iter().map(count_chunk).sum()
}
