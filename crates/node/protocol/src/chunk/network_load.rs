//! What one block shows about the load of the whole network.

use basalt_types::Block;

/// A block shows congestion if a tenth of its certificates took longer than this.
const CONGESTED_TIME: f64 = 0.78;
/// Time added to the estimate per share of omitted chunks.
const OMISSION_WEIGHT: f64 = 4.0;
/// Congestion that costs more than this share of the chunks is an overload.
const OVERLOAD_OMITTED_SHARE: f64 = 0.25;

/// Times are shares of the endorsement timeout.
pub(super) struct NetworkLoad {
    /// Among the shards that are not stalled.
    pub omitted_share: f64,
    pub median_time: f64,
    pub p90_time: f64,
    pub median_bytes: f64,
}

fn compute_percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
}

impl NetworkLoad {
    pub fn measure(block: &Block, running_shard_count: usize, timeout_ms: f64) -> Self {
        let chunks = &block.body.chunks;
        let times = chunks.iter().map(|chunk| f64::from(chunk.certified_after_ms) / timeout_ms);
        Self {
            omitted_share: 1.0 - chunks.len() as f64 / running_shard_count.max(1) as f64,
            median_time: compute_percentile(times.clone(), 50),
            p90_time: compute_percentile(times, 90),
            median_bytes: compute_percentile(
                chunks.iter().map(|chunk| chunk.witness_bytes.into()),
                50,
            ),
        }
    }

    /// Dead validators cause omissions too, but leave the other chunks on time.
    pub fn is_congested(&self) -> bool {
        self.p90_time > CONGESTED_TIME || self.omitted_share == 1.0
    }

    pub fn has_many_omissions(&self) -> bool {
        self.omitted_share > OVERLOAD_OMITTED_SHARE
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_congested() && self.has_many_omissions()
    }

    /// Returns the time of the slow chunks. The included ones understate it once some miss the timeout.
    pub fn estimate_slow_time(&self) -> f64 {
        self.p90_time + if self.is_congested() { OMISSION_WEIGHT * self.omitted_share } else { 0.0 }
    }
}
