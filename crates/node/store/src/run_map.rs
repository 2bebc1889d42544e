//! An ordered map that stores consecutive keys with equal values as one entry.

use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::sync::Arc;

use basalt_types::{ChunkPointer, Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::paged_map::{PageValue, PagedMap};
use crate::scratch_file::ScratchFile;

/// A key of a [`crate::RecordLog`]. Keys of a type without neighbors take one entry each.
pub trait LogKey: Copy + Ord + BorshSerialize + BorshDeserialize {
    /// Whether the log grows with the chain's history. Other logs keep all their keys in memory.
    const IS_HISTORY: bool = false;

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
    const IS_HISTORY: bool = true;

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

/// Iterates over the runs within `range`, given the [`RunMap::find_first_run`] of a map that may
/// change between the calls.
pub(crate) fn iter_runs<K: LogKey, V: Copy>(
    range: impl RangeBounds<K>,
    find_first_run: impl Fn(Bound<K>) -> Option<Run<K, V>>,
) -> impl Iterator<Item = Run<K, V>> {
    let (mut start, end) = (range.start_bound().cloned(), range.end_bound().cloned());
    std::iter::from_fn(move || {
        let run = find_first_run(start)?.intersect_range(start, end)?;
        start = Bound::Excluded(run.last);
        Some(run)
    })
}

/// Maximal runs, by their last key.
pub(crate) struct RunMap<K, V>(PagedMap<K, (K, V)>);

impl<K: LogKey, V: Copy + Eq + PageValue> RunMap<K, V> {
    /// Without `scratch_file`, all runs stay in memory.
    pub fn new(scratch_file: Option<Arc<ScratchFile>>) -> Self {
        Self(PagedMap::new(scratch_file))
    }

    /// Returns the first run with a key that satisfies the lower bound `start`.
    pub fn find_first_run(&self, start: Bound<K>) -> Option<Run<K, V>> {
        self.0.find_first(start).map(|(last, (first, value))| Run { first, last, value })
    }

    fn find_run(&self, key: K) -> Option<Run<K, V>> {
        self.find_first_run(Bound::Included(key)).filter(|run| run.first <= key)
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
            self.0.remove(lower.last);
        }
        self.0.insert(
            higher.map_or(last, |run| run.last),
            (lower.map_or(first, |run| run.first), value),
        );
    }

    pub fn remove(&mut self, key: K) {
        let Some(run) = self.find_run(key) else { return };
        self.0.remove(run.last);
        let lower = run.intersect_range(Bound::Unbounded, Bound::Excluded(key));
        let higher = run.intersect_range(Bound::Excluded(key), Bound::Unbounded);
        for run in lower.into_iter().chain(higher) {
            self.0.insert(run.last, (run.first, run.value));
        }
    }

    pub fn remove_range(&mut self, range: RangeInclusive<K>) {
        // Removing both ends first splits the runs that cross them.
        self.remove(*range.start());
        self.remove(*range.end());
        for run in Vec::from_iter(self.iter_runs(range)) {
            self.0.remove(run.last);
        }
    }

    /// Maps the keys in `range` that have `old_value`, none of whose runs may cross its ends, to
    /// `new_value`.
    pub fn replace_value(&mut self, range: RangeInclusive<K>, old_value: V, new_value: V) {
        for run in Vec::from_iter(self.iter_runs(range).filter(|run| run.value == old_value)) {
            self.0.remove(run.last);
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
        let mut start = Bound::Unbounded;
        while let Some(run) = self.find_first_run(start) {
            start = Bound::Excluded(run.last);
            if !is_retained(run.value) {
                self.0.remove(run.last);
            }
        }
    }

    /// Iterates over the runs within `range` in ascending order. An inverted range is empty.
    pub fn iter_runs(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = Run<K, V>> {
        iter_runs(range, |start| self.find_first_run(start))
    }

    pub fn get_last_key(&self) -> Option<K> {
        self.0.find_last(Bound::Unbounded).map(|(last, _)| last)
    }

    /// Returns the largest key below `key`.
    pub fn find_lower_key(&self, key: K) -> Option<K> {
        let adjacent = key.get_predecessor().filter(|&lower| self.get(lower).is_some());
        adjacent.or_else(|| self.0.find_last(Bound::Excluded(key)).map(|(last, _)| last))
    }
}

impl<V: Copy + Eq + PageValue> RunMap<Height, V> {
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
    iter_gaps(heights, ranges).collect()
}

/// The lazy form of [`subtract_ranges`].
pub(crate) fn iter_gaps(
    heights: RangeInclusive<Height>,
    ranges: impl IntoIterator<Item = RangeInclusive<Height>>,
) -> impl Iterator<Item = RangeInclusive<Height>> {
    let (start, end) = heights.into_inner();
    let mut ranges = ranges.into_iter().filter(|range| !range.is_empty());
    let mut next_height = Some(start);
    std::iter::from_fn(move || {
        loop {
            let first = next_height.take()?;
            let Some(range) = ranges.next() else { return Some(first..=end) };
            next_height = range.end().get_successor().map(|height| height.max(start));
            if let Some(last) = range.start().get_predecessor() {
                return Some(first..=last.min(end));
            }
        }
    })
    .filter(|gap| !gap.is_empty())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn equals_an_ordinary_map_and_stores_only_maximal_runs() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for offset in [0, u64::MAX - 15] {
            let (mut runs, mut model) = (RunMap::new(None), BTreeMap::new());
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
                assert_eq!(runs.iter_runs(..).count(), expected_runs.count());
                let expected_lower = model.range(..first).next_back().map(|(&key, _)| Height(key));
                assert_eq!(runs.find_lower_key(Height(first)), expected_lower);
                let gaps = runs.list_gaps(Height(first)..=Height(last));
                let absent_keys = gaps.iter().flat_map(|gap| gap.start().0..=gap.end().0);
                assert!(absent_keys.eq((first..=last).filter(|key| !model.contains_key(key))));
            }
        }
    }
}
