//! Estimates from recent blocks how much stake will miss a chunk, and chooses its spare parts.

use basalt_types::ShardId;

use crate::driver::height_context::HeightContext;

/// Omissions of one shard, or of up to this share of them, do not raise the estimate.
const TOLERATED_OMITTED_SHARE: f64 = 0.035;
const MAX_UNEXPLAINED_SHARE: f64 = 1.0 / 3.0;
const MAX_UNEXPLAINED_INCREMENT: f64 = 0.2;
/// Per-block factor and decrement by which the estimate falls. Any spare part makes members decode.
const UNEXPLAINED_DECAY: f64 = 0.92;
const UNEXPLAINED_DECREMENT: f64 = 0.003;
/// Spare parts per unit of missing stake, in percent.
const SPARE_PERCENT_PER_SHARE: f64 = 200.0;
const MAX_SPARE_PERCENT: f64 = 40.0;

/// The losses that a witness's recipients and parts must allow for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Redundancy {
    /// Share of stake that is expected not to endorse in time.
    pub missing_share: f64,
    pub spare_part_percent: usize,
}

/// Returns the number of blocks since the last chunk of `shard`.
pub(super) fn count_omissions(chain: &HeightContext, shard: ShardId) -> u64 {
    let last_chunk = chain.head.ledger().shards()[shard.as_index()].last_chunk;
    chain.head.height().count_blocks_since(last_chunk.height)
}

pub(super) struct RedundancyEstimator {
    shard: ShardId,
    /// Share of stake inferred from omissions to be missing although it acknowledges blocks.
    unexplained_share: f64,
}

impl RedundancyEstimator {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, unexplained_share: 0.0 }
    }

    /// `omitted_share` is `None` if overload may explain the omissions of the head.
    pub fn observe_block(&mut self, chain: &HeightContext, omitted_share: Option<f64>) {
        self.unexplained_share =
            (UNEXPLAINED_DECAY * self.unexplained_share - UNEXPLAINED_DECREMENT).max(0.0);
        if let Some(omitted_share) = omitted_share {
            let tolerated_share =
                TOLERATED_OMITTED_SHARE.max(1.0 / f64::from(chain.spec.shard_count()));
            let is_failing = count_omissions(chain, self.shard) > 1;
            let excess_share =
                if is_failing { 1.0 } else { (omitted_share - tolerated_share).max(0.0) };
            self.unexplained_share = (self.unexplained_share
                + MAX_UNEXPLAINED_INCREMENT.min(excess_share / 2.0))
            .min(MAX_UNEXPLAINED_SHARE);
        }
    }

    pub fn choose_redundancy(&self, chain: &HeightContext) -> Redundancy {
        let missing_share = chain
            .acknowledgement_history
            .compute_missing_share(&chain.spec)
            .max(self.unexplained_share);
        Redundancy {
            missing_share,
            spare_part_percent: chain
                .config
                .spare_part_percent
                .max(MAX_SPARE_PERCENT.min(SPARE_PERCENT_PER_SHARE * self.unexplained_share)
                    as usize),
        }
    }
}
