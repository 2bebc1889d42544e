//! Chooses the size of a shard's next chunk from how its recent chunks fared.
//!
//! The input is the finalized blocks, so all replicas reach the same values without coordination.
//! No validity rule depends on them.

use basalt_types::{Block, ShardId};

use crate::context::Context;

const MIN_BUDGET_BYTES: f64 = 32_000.0;
/// The share of the endorsement timeout within which certificates should arrive.
const TARGET_WINDOW_SHARE: f64 = 0.85;
const MAX_GROWTH_FACTOR: f64 = 1.5;

/// How to build and send one chunk.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub byte_budget: usize,
    pub seat_count: u16,
    pub spare_part_percent: usize,
}

pub(crate) struct Planner {
    shard: ShardId,
    byte_budget: f64,
    last_witness_bytes: f64,
}

impl Planner {
    pub fn new(context: &Context, shard: ShardId) -> Self {
        let byte_budget = context.config.max_chunk_bytes as f64;
        Self { shard, byte_budget, last_witness_bytes: byte_budget }
    }

    pub fn byte_budget(&self) -> usize {
        self.byte_budget as usize
    }

    pub fn get_plan(&self, context: &Context) -> Plan {
        let sizes = &context.spec.genesis().committee_sizes;
        Plan {
            byte_budget: self.byte_budget(),
            seat_count: sizes[sizes.len() - 1].seat_count,
            spare_part_percent: context.config.spare_part_percent,
        }
    }

    pub fn observe_block(&mut self, context: &Context, block: &Block) {
        let byte_budget = match block.body.find_chunk(self.shard) {
            // After one omission the budget still holds the backlog of two heights.
            None => self.byte_budget.min(4.0 * self.last_witness_bytes) / 2.0,
            Some(chunk) => {
                self.last_witness_bytes =
                    f64::from(chunk.witness_bytes).max(2.0 * MIN_BUDGET_BYTES);
                let target_ms = TARGET_WINDOW_SHARE
                    * f64::from(context.spec.parameters().endorsement_timeout_ms);
                let factor = (target_ms / f64::from(chunk.certified_after_ms.max(1)))
                    .clamp(0.8, MAX_GROWTH_FACTOR);
                factor
                    * if factor < 1.0 {
                        self.byte_budget.min(self.last_witness_bytes)
                    } else {
                        self.byte_budget
                    }
            }
        };
        self.byte_budget =
            byte_budget.max(MIN_BUDGET_BYTES).min(context.config.max_chunk_bytes as f64);
    }
}
