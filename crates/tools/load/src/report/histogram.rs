//! Sparse histograms with fixed bucket bounds, so that merging them loses nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Merge;

/// Buckets up to this value have equal width. The width quadruples with each doubling above it,
/// which bounds the bucket count, and with it the size of an overloaded run's report.
const LINEAR_LIMIT: u64 = 5_120;
/// The width stops growing after this number of doublings.
const MAX_DOUBLING_COUNT: u32 = 5;

/// Counts of values, each rounded up to a bucket bound. The maximum is exact.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedHistogram", from = "EncodedHistogram")]
pub struct Histogram<const WIDTH: u64> {
    counts: BTreeMap<u64, u64>,
    max: u64,
}

/// The maximum, the differences between consecutive bucket bounds, and the bucket counts.
#[derive(Serialize, Deserialize)]
struct EncodedHistogram(u64, Vec<u64>, Vec<u64>);

/// Nearest-rank percentiles. `None` means that the rank falls on a value that was never measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Percentiles {
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub p999: Option<u64>,
    pub max: Option<u64>,
}

impl<const WIDTH: u64> Histogram<WIDTH> {
    pub fn record_value(&mut self, value: u64) {
        let doubling_count = value.div_ceil(LINEAR_LIMIT).next_power_of_two().ilog2();
        let width = WIDTH << (2 * doubling_count.min(MAX_DOUBLING_COUNT));
        *self.counts.entry(value.next_multiple_of(width)).or_default() += 1;
        self.max = self.max.max(value);
    }

    pub fn count_values(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Returns the inclusive upper bound and the count of each nonempty bucket.
    pub fn list_buckets(&self) -> Vec<(u64, u64)> {
        self.counts.clone().into_iter().collect()
    }

    /// Ranks `unfinished_count` further values above all recorded ones.
    pub fn compute_percentiles(&self, unfinished_count: u64) -> Percentiles {
        let total_count = self.count_values() + unfinished_count;
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|per_mille| {
            let rank = (total_count * per_mille).div_ceil(1000);
            let mut cumulative_count = 0;
            self.counts.iter().find_map(|(&bound, &count)| {
                cumulative_count += count;
                (cumulative_count >= rank).then_some(bound.min(self.max))
            })
        });
        Percentiles { p50, p99, p999, max }
    }
}

impl<const WIDTH: u64> Merge for Histogram<WIDTH> {
    fn merge(&mut self, other: &Self) {
        for (&bound, count) in &other.counts {
            *self.counts.entry(bound).or_default() += count;
        }
        self.max = self.max.max(other.max);
    }
}

impl<const WIDTH: u64> FromIterator<u64> for Histogram<WIDTH> {
    fn from_iter<I: IntoIterator<Item = u64>>(values: I) -> Self {
        let mut histogram = Self::default();
        values.into_iter().for_each(|value| histogram.record_value(value));
        histogram
    }
}

impl<const WIDTH: u64> From<Histogram<WIDTH>> for EncodedHistogram {
    fn from(histogram: Histogram<WIDTH>) -> Self {
        let mut previous = 0;
        let deltas =
            histogram.counts.keys().map(|&bound| bound - std::mem::replace(&mut previous, bound));
        Self(histogram.max, deltas.collect(), histogram.counts.into_values().collect())
    }
}

impl<const WIDTH: u64> From<EncodedHistogram> for Histogram<WIDTH> {
    fn from(EncodedHistogram(max, deltas, counts): EncodedHistogram) -> Self {
        let bounds = deltas.into_iter().scan(0u64, |bound, delta| {
            *bound = bound.saturating_add(delta);
            Some(*bound)
        });
        Self { counts: bounds.zip(counts).collect(), max }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn computes_nearest_rank_percentiles() {
        let expected =
            Percentiles { p50: Some(1000), p99: Some(1980), p999: Some(1998), max: Some(2000) };
        assert_eq!(Histogram::<1>::from_iter(1..=2000).compute_percentiles(0), expected);
    }

    #[test]
    fn ranks_unfinished_values_above_all_others() {
        let histogram = Histogram::<1>::from_iter(1..=990);
        let expected = Percentiles { p50: Some(500), p99: Some(990), p999: None, max: None };
        assert_eq!(histogram.compute_percentiles(10), expected);
        assert_eq!(histogram.compute_percentiles(11).p99, None);
        assert_eq!(Histogram::<1>::default().compute_percentiles(0).p50, None);
    }

    #[test]
    fn rounds_up_but_never_above_the_maximum() {
        let histogram = Histogram::<10>::from_iter([0, 10, 11, 5_120, 5_121]);
        assert_eq!(histogram.list_buckets(), [(0, 1), (10, 1), (20, 1), (5_120, 1), (5_160, 1)]);
        assert_eq!(histogram.compute_percentiles(0).p99, Some(5_121));
    }

    #[test]
    fn round_trips_through_json() {
        let histogram = Histogram::<10>::from_iter([1_001, 1_002, 1_025]);
        let text = serde_json::to_string(&histogram).unwrap();
        assert_eq!(text, "[1025,[1010,20],[2,1]]");
        assert_eq!(serde_json::from_str::<Histogram<10>>(&text).unwrap(), histogram);
    }
}
