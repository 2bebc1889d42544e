//! The sealed segments of a log, in bounded memory.
//!
//! Consecutive segments with ascending keys form a *group*, which memory holds as one entry and
//! which has the number of its first segment. A read finds its segment by binary search.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Beyond this many groups, adjacent ones are merged. A group then has up to about
/// `2 / MAX_GROUP_COUNT` of all segments, and is the unit of pruning.
const MAX_GROUP_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Group<K> {
    pub last_segment: u32,
    /// The smallest and the largest key in the files. `None` without records.
    pub key_bounds: Option<(K, K)>,
}

/// The group `higher`, whose files have keys in `keys`, has become part of the group `lower`.
pub(crate) struct Merge<K> {
    pub lower: u32,
    pub higher: u32,
    pub keys: RangeInclusive<K>,
}

#[derive(Clone)]
pub(crate) struct SegmentGroups<K>(pub BTreeMap<u32, Group<K>>);

impl<K: Copy + Ord> SegmentGroups<K> {
    /// Adds `segment`, whose file has `keys`, as a group.
    pub fn insert(&mut self, segment: u32, keys: impl Iterator<Item = K> + Clone) {
        let key_bounds = keys.clone().min().zip(keys.max());
        self.0.insert(segment, Group { last_segment: segment, key_bounds });
    }

    /// Returns the segments of the group that contains `segment`.
    pub fn find_segments(&self, segment: u32) -> Option<RangeInclusive<u32>> {
        let (&first, group) = self.0.range(..=segment).next_back()?;
        (segment <= group.last_segment).then_some(first..=group.last_segment)
    }

    /// Merges the smallest eligible pair of groups, if there are too many.
    pub fn merge_excess(&mut self) -> Option<Merge<K>> {
        if self.0.len() <= MAX_GROUP_COUNT {
            return None;
        }
        let pairs = self.0.iter().zip(self.0.iter().skip(1));
        let candidates = pairs.filter_map(|((&lower, lower_group), (&higher, higher_group))| {
            let ((first_key, lower_last_key), (higher_first_key, last_key)) =
                lower_group.key_bounds.zip(higher_group.key_bounds)?;
            let merged = Group { key_bounds: Some((first_key, last_key)), ..*higher_group };
            (lower_group.last_segment + 1 == higher && lower_last_key < higher_first_key)
                .then_some((merged, Merge { lower, higher, keys: higher_first_key..=last_key }))
        });
        let (merged, merge) =
            candidates.min_by_key(|(merged, merge)| merged.last_segment - merge.lower)?;
        self.0.remove(&merge.higher);
        self.0.insert(merge.lower, merged);
        Some(merge)
    }
}
