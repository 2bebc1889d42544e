//! An ordered map that stores consecutive keys with equal values as one entry.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds, RangeInclusive};

use basalt_types::{ChunkPointer, Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

/// A key of a [`crate::RecordLog`]. Keys of a type without neighbors take one entry each.
pub trait LogKey: Copy + Ord + BorshSerialize + BorshDeserialize {
    /// Returns the smallest key above this one.
    fn get_successor(self) -> Option<Self> {
        None
    }

    /// The inverse of [`Self::get_successor`].
    fn get_predecessor(self) -> Option<Self> {
        None
    }
}

impl LogKey for Height {
    fn get_successor(self) -> Option<Self> {
        self.0.checked_add(1).map(Height)
    }

    fn get_predecessor(self) -> Option<Self> {
        self.0.checked_sub(1).map(Height)
    }
}

impl LogKey for (ShardId, ChunkPointer) {}

impl LogKey for (ShardId, Height, u32) {}

/// The consecutive keys from `first` through `last`, which all map to `value`.
#[derive(Clone, Copy)]
pub(crate) struct Run<K, V> {
    pub first: K,
    pub last: K,
    pub value: V,
}

impl<K: LogKey, V> Run<K, V> {
    pub fn iter_keys(&self) -> impl Iterator<Item = K> + use<K, V> {
        let last = self.last;
        std::iter::successors(Some(self.first), move |key| {
            key.get_successor().filter(|_| *key < last)
        })
    }

    fn intersect_range(self, start: Bound<K>, end: Bound<K>) -> Option<Self> {
        let first = match start {
            Bound::Included(key) => key.max(self.first),
            Bound::Excluded(key) if key >= self.first => key.get_successor()?,
            _ => self.first,
        };
        let last = match end {
            Bound::Included(key) => key.min(self.last),
            Bound::Excluded(key) if key <= self.last => key.get_predecessor()?,
            _ => self.last,
        };
        (first <= last).then_some(Self { first, last, ..self })
    }
}

/// Maximal runs, by their last key.
pub(crate) struct RunMap<K, V>(BTreeMap<K, (K, V)>);

impl<K: LogKey, V: Copy + Eq> RunMap<K, V> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    fn find_run(&self, key: K) -> Option<Run<K, V>> {
        let (&last, &(first, value)) = self.0.range(key..).next()?;
        (first <= key).then_some(Run { first, last, value })
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.find_run(key).map(|run| run.value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.remove(key);
        self.insert_run(Run { first: key, last: key, value });
    }

    /// Inserts `run`, none of whose keys may be in the map.
    pub fn insert_run(&mut self, Run { first, last, value }: Run<K, V>) {
        let [lower, higher] = [first.get_predecessor(), last.get_successor()]
            .map(|key| self.find_run(key?).filter(|run| run.value == value));
        if let Some(lower) = lower {
            self.0.remove(&lower.last);
        }
        self.0.insert(
            higher.map_or(last, |run| run.last),
            (lower.map_or(first, |run| run.first), value),
        );
    }

    pub fn remove(&mut self, key: K) {
        let Some(run) = self.find_run(key) else { return };
        self.0.remove(&run.last);
        let lower = run.intersect_range(Bound::Unbounded, Bound::Excluded(key));
        let higher = run.intersect_range(Bound::Excluded(key), Bound::Unbounded);
        self.0
            .extend(lower.into_iter().chain(higher).map(|run| (run.last, (run.first, run.value))));
    }

    /// Maps the keys in `range` that have `old_value`, none of whose runs may cross its ends, to
    /// `new_value`.
    pub fn replace_value(&mut self, range: RangeInclusive<K>, old_value: V, new_value: V) {
        for run in Vec::from_iter(self.iter_runs(range).filter(|run| run.value == old_value)) {
            self.0.remove(&run.last);
            self.insert_run(Run { value: new_value, ..run });
        }
    }

    /// Maps each of `keys` to `value`, and takes consecutive new keys in one step.
    pub fn insert_keys(&mut self, keys: &[K], value: V) {
        for keys in keys.chunk_by(|left, right| left.get_successor() == Some(*right)) {
            let (first, last) = (keys[0], keys[keys.len() - 1]);
            if self.iter_runs(first..=last).next().is_some() {
                keys.iter().for_each(|&key| self.remove(key));
            }
            self.insert_run(Run { first, last, value });
        }
    }

    pub fn retain_values(&mut self, is_retained: impl Fn(V) -> bool) {
        self.0.retain(|_, (_, value)| is_retained(*value));
    }

    /// Iterates over the runs within `range` in ascending order. An inverted range is empty.
    pub fn iter_runs(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = Run<K, V>> {
        let (start, end) = (range.start_bound().cloned(), range.end_bound().cloned());
        self.0.range((start, Bound::Unbounded)).map_while(move |(&last, &(first, value))| {
            Run { first, last, value }.intersect_range(start, end)
        })
    }

    pub fn get_last_key(&self) -> Option<K> {
        self.0.keys().next_back().copied()
    }

    /// Returns the largest key below `key`.
    pub fn find_lower_key(&self, key: K) -> Option<K> {
        let adjacent = key.get_predecessor().filter(|&lower| self.get(lower).is_some());
        adjacent.or_else(|| self.0.range(..key).next_back().map(|(&last, _)| last))
    }
}

impl<V: Copy + Eq> RunMap<Height, V> {
    /// Returns the maximal ranges of `heights` that have no key, in ascending order.
    pub fn list_gaps(&self, heights: RangeInclusive<Height>) -> Vec<RangeInclusive<Height>> {
        subtract_ranges(heights.clone(), self.iter_runs(heights).map(|run| run.first..=run.last))
    }
}

/// Returns the maximal ranges of `heights` outside the ascending and disjoint `ranges`.
pub fn subtract_ranges(
    heights: RangeInclusive<Height>,
    ranges: impl IntoIterator<Item = RangeInclusive<Height>>,
) -> Vec<RangeInclusive<Height>> {
    let (mut gaps, mut next_height, end) = (Vec::new(), Some(*heights.start()), *heights.end());
    for range in ranges.into_iter().filter(|range| !range.is_empty()) {
        let bounds = next_height.zip(range.start().get_predecessor());
        gaps.extend(bounds.map(|(first, last)| first..=last.min(end)));
        next_height = range.end().get_successor().map(|height| height.max(*heights.start()));
    }
    gaps.extend(next_height.map(|first| first..=end));
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn equals_an_ordinary_map_and_stores_only_maximal_runs() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for offset in [0, u64::MAX - 15] {
            let (mut runs, mut model) = (RunMap::new(), BTreeMap::new());
            for _ in 0..2000 {
                let [key, first, last] = [(); 3].map(|()| offset + random.random_range(0..16));
                match random.random_range(0..3) {
                    0 => _ = (runs.remove(Height(key)), model.remove(&key)),
                    value => _ = (runs.insert(Height(key), value), model.insert(key, value)),
                }
                let entries: Vec<_> = model.iter().map(|(&key, &value)| (key, value)).collect();
                let actual = (runs.iter_runs(Height(first)..Height(last)))
                    .flat_map(|run| run.iter_keys().map(move |key| (key.0, run.value)));
                assert!(
                    actual.eq(entries
                        .iter()
                        .copied()
                        .filter(|entry| (first..last).contains(&entry.0)))
                );
                let expected_runs = entries.chunk_by(|left, right| (left.0 + 1, left.1) == *right);
                assert_eq!(runs.0.len(), expected_runs.count());
                let expected_lower = model.range(..first).next_back().map(|(&key, _)| Height(key));
                assert_eq!(runs.find_lower_key(Height(first)), expected_lower);
                let gaps = runs.list_gaps(Height(first)..=Height(last));
                let absent_keys = gaps.iter().flat_map(|gap| gap.start().0..=gap.end().0);
                assert!(absent_keys.eq((first..=last).filter(|key| !model.contains_key(key))));
            }
        }
    }
}
