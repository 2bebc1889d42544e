//! Chooses the size of a shard's next chunk from how recent chunks fared.
//!
//! The input is the finalized blocks, so all replicas reach the same values without coordination.
//! No validity rule depends on them.

use std::time::Duration;

use basalt_types::{Block, ShardId};

use super::redundancy::{Redundancy, RedundancyEstimator};
use crate::context::Context;

const MIN_BUDGET_BYTES: f64 = 32_000.0;
/// Shares of the endorsement timeout: the target for certificates, and the part of their time
/// that smaller chunks would not save.
const TARGET_TIME: f64 = 0.86;
const FIXED_TIME: f64 = 0.25;
/// One block's times, which its proposer could falsify, change the budget by at most these factors.
const MIN_FACTOR: f64 = 0.8;
const MAX_FACTOR: f64 = 1.6;
/// Limits of the budget after an omission, relative to the shard's last chunk: if most chunks were
/// omitted, if the others were late, and otherwise. The last holds the backlog of two heights even
/// if the redundancy doubles.
const COLLAPSE_FACTOR: f64 = 0.5;
const CONGESTION_FACTOR: f64 = 0.75;
const BACKLOG_FACTOR: f64 = 5.0;

/// How to build and send one chunk.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub byte_budget: usize,
    pub redundancy: Redundancy,
    /// Median time to a certificate in the last block.
    pub typical_latency: Duration,
}

/// What one block shows about the load of the whole network. Times are shares of the timeout.
struct NetworkLoad {
    /// Among the shards that are not stalled.
    omitted_share: f64,
    median_time: f64,
    p90_time: f64,
    median_bytes: f64,
}

fn compute_percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
}

fn convert_to_share(context: &Context, milliseconds: u16) -> f64 {
    f64::from(milliseconds) / f64::from(context.spec.parameters().endorsement_timeout_ms)
}

impl NetworkLoad {
    fn measure(context: &Context, block: &Block) -> Self {
        let chunks = &block.body.chunks;
        let running_count = context
            .spec
            .iter_shards()
            .filter(|&shard| !context.head.ledger().is_stalled(shard))
            .count();
        let times = chunks.iter().map(|chunk| convert_to_share(context, chunk.certified_after_ms));
        Self {
            omitted_share: 1.0 - chunks.len() as f64 / running_count.max(1) as f64,
            median_time: compute_percentile(times.clone(), 50),
            p90_time: compute_percentile(times, 90),
            median_bytes: compute_percentile(
                chunks.iter().map(|chunk| chunk.witness_bytes.into()),
                50,
            ),
        }
    }

    /// Dead validators cause omissions too, but leave the other chunks on time.
    fn is_congested(&self) -> bool {
        self.median_time > 0.7
    }
}

pub(crate) struct Planner {
    shard: ShardId,
    estimator: RedundancyEstimator,
    plan: Plan,
    last_witness_bytes: f64,
}

impl Planner {
    pub fn new(context: &Context, shard: ShardId) -> Self {
        let estimator = RedundancyEstimator::new(shard);
        let plan = Plan {
            byte_budget: context.config.max_chunk_bytes,
            redundancy: estimator.choose_redundancy(context),
            typical_latency: Duration::ZERO,
        };
        Self { shard, estimator, plan, last_witness_bytes: plan.byte_budget as f64 }
    }

    pub fn plan(&self) -> Plan {
        self.plan
    }

    pub fn byte_budget(&self) -> usize {
        self.plan.byte_budget
    }

    /// Takes note of `block`, which has just become the head.
    pub fn observe_block(&mut self, context: &Context, block: &Block) {
        let load = NetworkLoad::measure(context, block);
        let old_budget = self.plan.byte_budget as f64;
        let mut byte_budget = match block.body.find_chunk(self.shard) {
            None if load.omitted_share > 0.6 => {
                COLLAPSE_FACTOR * old_budget.min(self.last_witness_bytes)
            }
            None if load.is_congested() => {
                CONGESTION_FACTOR * old_budget.min(self.last_witness_bytes)
            }
            None => (old_budget / 2.0).min(BACKLOG_FACTOR * self.last_witness_bytes),
            Some(chunk) => {
                self.last_witness_bytes = f64::from(chunk.witness_bytes).max(MIN_BUDGET_BYTES);
                let mut own_time = convert_to_share(context, chunk.certified_after_ms);
                // A chunk of ordinary size that is late on its own had a slow producer or relay.
                if self.last_witness_bytes < 1.5 * load.median_bytes {
                    own_time = own_time.min(TARGET_TIME);
                }
                // The included chunks understate the times once the slowest ones miss the timeout.
                let network_time =
                    load.p90_time + if load.is_congested() { load.omitted_share } else { 0.0 };
                let variable_time = (own_time.max(network_time) - FIXED_TIME).max(f64::EPSILON);
                let factor =
                    ((TARGET_TIME - FIXED_TIME) / variable_time).clamp(MIN_FACTOR, MAX_FACTOR);
                factor
                    * if factor < 1.0 {
                        old_budget.min(self.last_witness_bytes / MIN_FACTOR)
                    } else {
                        old_budget
                    }
            }
        };
        // Omissions that smaller chunks may cure are no reason to add load.
        let may_be_overloaded =
            load.is_congested() || (block.body.chunks.is_empty() && old_budget > MIN_BUDGET_BYTES);
        self.estimator.observe_block(
            context,
            block,
            (!may_be_overloaded).then_some(load.omitted_share),
        );
        let redundancy = self.estimator.choose_redundancy(context);
        // More redundancy gives smaller chunks rather than more load.
        byte_budget *= (self.plan.redundancy.count_copies() / redundancy.count_copies()).min(1.0);
        let byte_budget =
            (byte_budget.max(MIN_BUDGET_BYTES) as usize).min(context.config.max_chunk_bytes);
        let timeout =
            Duration::from_millis(context.spec.parameters().endorsement_timeout_ms.into());
        self.plan = Plan {
            byte_budget,
            redundancy,
            typical_latency: timeout.mul_f64(load.median_time.min(1.0)),
        };
    }
}
