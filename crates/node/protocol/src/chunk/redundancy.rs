//! Chooses a chunk's committee size and spare parts from the network's recent participation.
//!
//! Every committee size of the genesis is safe, whoever picks it, so a wrong or manipulated
//! estimate costs only time. A small committee needs nearly all of its seats and suits a healthy
//! network. The largest tolerates almost a third of them missing, at several times the work.

use basalt_chain::CommitteeProfile;
use basalt_types::{SeatDraw, ShardId};

use crate::driver::height_context::HeightContext;

/// The share of seats assumed to be late although their validators acknowledge on time.
const BASE_LATE_SHARE: f64 = 0.04;
/// Highest accepted probability that a chunk misses its quorum.
const MAX_OMISSION_RISK: f64 = 1e-3;
/// Omissions of one shard, or of up to this share of them, do not raise the estimate.
const TOLERATED_OMITTED_SHARE: f64 = 0.035;
const MAX_UNEXPLAINED_SHARE: f64 = 0.2;
/// Per-block factor and decrement by which the estimate falls. Any spare part makes members decode.
const UNEXPLAINED_DECAY: f64 = 0.92;
const UNEXPLAINED_DECREMENT: f64 = 0.003;
/// Spare parts per unit of missing stake, in percent.
const SPARE_PERCENT_PER_SHARE: f64 = 200.0;

/// How many validators get a witness, and how many extra parts each of them gets.
#[derive(Clone, Copy)]
pub(crate) struct Redundancy {
    pub seat_count: u16,
    member_count: f64,
    pub spare_part_percent: usize,
}

impl Redundancy {
    pub fn count_copies(self) -> f64 {
        self.member_count * (1.0 + self.spare_part_percent as f64 / 100.0)
    }
}

/// Returns the number of blocks since the last chunk of `shard`.
pub(super) fn count_omissions(chain: &HeightContext, shard: ShardId) -> u64 {
    let last_chunk = chain.head.ledger().shards()[shard.as_index()].last_chunk;
    chain.head.height().count_blocks_since(last_chunk.height)
}

pub(super) struct RedundancyEstimator {
    shard: ShardId,
    /// One per committee size, fewest members first.
    profiles: Vec<CommitteeProfile>,
    /// Share of stake inferred from omissions to be missing although it acknowledges blocks.
    unexplained_share: f64,
}

impl RedundancyEstimator {
    pub fn new(chain: &HeightContext, shard: ShardId) -> Self {
        let genesis = chain.spec.genesis();
        let mut sizes = &genesis.committee_sizes[..];
        if let Some(seat_count) = chain.config.fixed_seat_count {
            let index = sizes.partition_point(|size| size.seat_count < seat_count);
            sizes = &sizes[index.min(sizes.len() - 1)..][..1];
        }
        let mut profiles =
            Vec::from_iter(sizes.iter().map(|&size| CommitteeProfile::new(genesis, size)));
        profiles.sort_by(|left, right| left.member_count.total_cmp(&right.member_count));
        Self { shard, profiles, unexplained_share: 0.0 }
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
            self.unexplained_share =
                (self.unexplained_share + excess_share / 2.0).min(MAX_UNEXPLAINED_SHARE);
        }
    }

    pub fn choose_redundancy(&self, chain: &HeightContext) -> Redundancy {
        let missing_share = chain
            .acknowledgement_history
            .compute_missing_share(&chain.spec)
            .max(self.unexplained_share);
        let is_sufficient = |profile: &&CommitteeProfile| {
            profile.estimate_omission_risk(missing_share + BASE_LATE_SHARE) <= MAX_OMISSION_RISK
        };
        // Independent seats give every height a chance of a quorum, however much stake is missing.
        let largest = self.profiles.iter().max_by_key(|CommitteeProfile { size, .. }| {
            (size.get_draw() == SeatDraw::WithReplacement, size.seat_count)
        });
        let profile =
            self.profiles.iter().find(is_sufficient).or(largest).expect("a genesis has a size");
        Redundancy {
            seat_count: profile.size.seat_count,
            member_count: profile.member_count,
            spare_part_percent: chain
                .config
                .spare_part_percent
                .max((SPARE_PERCENT_PER_SHARE * self.unexplained_share) as usize),
        }
    }
}
