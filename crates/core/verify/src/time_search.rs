//! The binary search for the height of a time, among blocks of which any may be missing.

use std::ops::RangeInclusive;

use basalt_api::HeightRange;
use basalt_types::{ChainSpec, Height};

/// Beyond this many gaps, each further one counts as reaching down to the lower bound. A node that
/// invents short gaps therefore cannot make the search linear.
const MAX_EXACT_GAP_COUNT: usize = 64;

struct Gap<E> {
    heights: RangeInclusive<Height>,
    error: E,
    is_retryable: bool,
}

/// Finds the last block before a time. The caller reads the blocks that [`Self::select_height`] names.
pub struct TimeSearch<E> {
    time_ms: u64,
    interval_ms: u64,
    /// The highest height that is known to precede the time.
    low: Height,
    /// The lowest height that is known not to precede it.
    high: Height,
    gaps: Vec<Gap<E>>,
}

impl<E> TimeSearch<E> {
    /// Starts a search from `min_height` through the block at `height`, which is dated `timestamp_ms`.
    pub fn new(
        spec: &ChainSpec,
        time_ms: u64,
        min_height: Height,
        (height, timestamp_ms): (Height, u64),
    ) -> Self {
        let (interval_ms, gaps) = (spec.parameters().block_interval_ms.into(), Vec::new());
        let mut search = Self { time_ms, interval_ms, low: min_height, high: height.next(), gaps };
        search.record_block(height, timestamp_ms);
        search
    }

    /// Returns the middle of the highest range of candidates outside the known gaps, if one remains.
    pub fn select_height(&self) -> Option<Height> {
        let mut last = self.high.saturating_sub(1);
        while last > self.low
            && let Some(gap) = self.gaps.iter().find(|gap| gap.heights.contains(&last))
        {
            last = gap.heights.start().saturating_sub(1);
        }
        let gap_ends = self.gaps.iter().map(|gap| *gap.heights.end()).filter(|&end| end < last);
        let first = gap_ends.fold(self.low, Ord::max).next();
        (first <= last).then(|| Height(first.0.midpoint(last.0)))
    }

    /// Records the timestamp of the block at `height`.
    pub fn record_block(&mut self, height: Height, timestamp_ms: u64) {
        // Timestamps are at least one block interval apart.
        if timestamp_ms >= self.time_ms {
            let max_block_count = (timestamp_ms - self.time_ms) / self.interval_ms + 1;
            (self.low, self.high) = (self.low.max(height.saturating_sub(max_block_count)), height);
        } else {
            self.low = height;
            if self.time_ms - timestamp_ms <= self.interval_ms {
                self.high = height.next();
            }
        }
    }

    /// Records that the block at `height` cannot be read. Without `missing_heights` around it, the
    /// search continues above it, as it would above pruned blocks.
    pub fn record_gap(
        &mut self,
        height: Height,
        missing_heights: Option<HeightRange>,
        (error, is_retryable): (E, bool),
    ) {
        let heights = (missing_heights.map(|gap| gap.first..=gap.last))
            .filter(|heights| heights.contains(&height) && self.gaps.len() < MAX_EXACT_GAP_COUNT)
            .unwrap_or(self.low.next()..=height);
        self.gaps.push(Gap { heights, error, is_retryable });
    }

    /// Returns the last height before the time, or `min_height`. If a gap hides it, this returns the
    /// first height after that gap, with its error.
    pub fn finish(self) -> Result<Height, (Height, E)> {
        let Self { low, high, gaps, .. } = self;
        let is_hiding = |gap: &Gap<E>| {
            low.next().max(*gap.heights.start()) <= high.saturating_sub(1).min(*gap.heights.end())
        };
        let gap = gaps.into_iter().filter(is_hiding).max_by_key(|gap| gap.is_retryable);
        gap.map_or(Ok(low), |gap| Err((high, gap.error)))
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::TestLedger;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const HEAD_HEIGHT: u64 = 2000;

    #[test]
    fn finds_each_time_whose_two_blocks_are_retained_and_no_wrong_one() {
        let (ledger, mut random) = (TestLedger::default(), ChaCha8Rng::seed_from_u64(1));
        // Blocks are slower than their interval, so the bound from the head decides nothing.
        let get_timestamp_ms = |height: u64| 1700 * height;
        for attempt in 0..5000 {
            let gaps = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
                let first = random.random_range(1..HEAD_HEIGHT);
                first..=random.random_range(first..HEAD_HEIGHT)
            }));
            let find_gap = |height| gaps.iter().find(|gap| gap.contains(&height));
            let time_ms = random.random_range(1..get_timestamp_ms(HEAD_HEIGHT + 2));
            let head = (Height(HEAD_HEIGHT), get_timestamp_ms(HEAD_HEIGHT));
            let mut search = TimeSearch::new(ledger.spec(), time_ms, Height(0), head);
            let mut read_count = 0;
            while let Some(height) = search.select_height() {
                read_count += 1;
                match find_gap(height.0).map(|gap| (Height(*gap.start()), Height(*gap.end()))) {
                    Some((first, last)) => {
                        search.record_gap(height, Some(HeightRange { first, last }), ((), false))
                    }
                    None => search.record_block(height, get_timestamp_ms(height.0)),
                }
            }
            let expected = ((time_ms - 1) / 1700).min(HEAD_HEIGHT);
            let is_retained = find_gap(expected).or(find_gap(expected + 1)).is_none();
            let actual = search.finish().ok();
            assert!(
                actual == Some(Height(expected)) || !is_retained && actual.is_none(),
                "{attempt}"
            );
            assert!(read_count <= 40, "attempt={attempt} read_count={read_count}");
        }
    }
}
