//! The heights for which a node has the history of a shard: chunks that are both stored and indexed.

use std::ops::RangeInclusive;

use basalt_store::{Result, ShardStore};
use basalt_types::{AccountId, Height, Outcome};

use crate::{Revision, ShardIndex};

type Heights = RangeInclusive<Height>;

/// Consecutive heights in which a node has every event of an account.
pub struct AccountRange {
    /// The heights.
    pub heights: Heights,
    /// The index has the heights from this one on. Any lower ones precede the account's opening.
    pub indexed_from: Height,
}

/// The store and the index of one shard. Every method may read files.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Coverage<'a> {
    pub store: &'a ShardStore,
    pub index: &'a ShardIndex,
}

impl Coverage<'_> {
    /// Returns the maximal ranges with history, in ascending order. Their bounds are exact from
    /// `first_height` on.
    fn list_ranges(self, first_height: Height) -> Result<Vec<Heights>> {
        let chunks = self.store.chunks();
        // The index is pruned later than the chunks.
        let stored_from = match chunks.get_first_key() {
            Some(first_key) if first_height < first_key => {
                let chunk = chunks.get(&first_key)?;
                chunk.map_or(first_key, |chunk| chunk.header.previous.height).next()
            }
            Some(_) => Height(1),
            None => return Ok(Vec::new()),
        };
        let ranges = self.index.list_covered_ranges().into_iter();
        let ranges = ranges.map(|range| stored_from.max(*range.start())..=*range.end());
        Ok(ranges.filter(|range| !range.is_empty()).collect())
    }

    /// Returns the longest range around `height` that has every event of `account`, clipped at
    /// `first_height`. An account has no events before its opening.
    pub fn find_account_range(
        self,
        account: AccountId,
        first_height: Height,
        height: Height,
    ) -> Result<Option<AccountRange>> {
        let mut ranges = self.list_ranges(first_height)?.into_iter();
        Ok(match ranges.find(|range| height <= *range.end()).map(RangeInclusive::into_inner) {
            Some((start, end))
                if start <= first_height || self.is_opened_from(account, start)? =>
            {
                let indexed_from = start.max(first_height);
                Some(AccountRange { heights: first_height..=end, indexed_from })
            }
            Some((start, end)) if start <= height => {
                Some(AccountRange { heights: start..=end, indexed_from: start })
            }
            _ => None,
        })
    }

    /// Returns whether the first chunk from `height` on shows that `account` did not exist before.
    fn is_opened_from(self, account: AccountId, height: Height) -> Result<bool> {
        let chunks = self.store.chunks();
        let (_, key) = chunks.find_adjacent_keys(&height.saturating_sub(1));
        Ok(key.map_or(Ok(None), |key| chunks.get(&key))?.is_some_and(|chunk| {
            let outcomes = chunk.body.outcomes.iter();
            let opened_count =
                outcomes.filter(|outcome| matches!(outcome, Outcome::Opened(_))).count();
            let earlier_count = u64::from(chunk.header.account_count) - opened_count as u64;
            chunk.header.previous.height < height
                && account.get_leaf_index(self.index.spec.shard_count()) >= earlier_count
        }))
    }

    /// Returns whether the index has every stored chunk, and has been readable since `revision`.
    /// Only then does a miss of a search that started at `revision` imply a gap of the store.
    pub fn is_index_complete(self, revision: Revision) -> bool {
        let mut gap_start = Height(0);
        for range in self.index.list_covered_ranges() {
            if self.store.chunks().find_adjacent_keys(range.start()).0 >= Some(gap_start) {
                return false;
            }
            gap_start = range.end().next();
        }
        self.index.get_revision() == revision
    }

    /// Returns the heights without history around `height`, which is always among them.
    pub fn find_gap(self, height: Height) -> Result<Heights> {
        let (mut first, mut last) = (Height(1), Height(u64::MAX));
        for range in self.list_ranges(Height(1))? {
            if *range.start() <= height {
                first = range.end().next().min(height);
            }
            if *range.end() >= height {
                last = last.min(range.start().saturating_sub(1).max(height));
            }
        }
        Ok(first..=last)
    }
}

/// Returns the gaps of the chunks, credit details and states from `first_height` on, or `None` if
/// they are not known yet. Reads files.
pub fn list_shard_gaps(
    stored: &ShardStore,
    first_height: Height,
) -> Result<Option<[Vec<Heights>; 3]>> {
    const MAX_HEIGHT: Height = Height(u64::MAX);
    let find_snapshot =
        |height| stored.snapshots().find_latest(height).map(|summary| summary.last_chunk.height);
    let base_height = find_snapshot(first_height).unwrap_or(first_height).max(Height(1));
    let last_height =
        stored.chunks().get_last_key().max(find_snapshot(MAX_HEIGHT)).unwrap_or_default();
    let Some(mut chunk_gaps) = stored.find_chunk_gaps(base_height..=last_height)? else {
        return Ok(None);
    };
    chunk_gaps.push(last_height.next()..=MAX_HEIGHT);
    // A height without its chunk is no gap of credit details to the store.
    let mut detail_gaps = stored.list_credit_detail_gaps(first_height..=last_height);
    detail_gaps.extend(chunk_gaps.iter().cloned());
    detail_gaps.sort_by_key(|gap| *gap.start());
    let state_gaps = stored.list_state_gaps(first_height..=MAX_HEIGHT, &chunk_gaps);
    Ok(Some([chunk_gaps, detail_gaps, state_gaps]))
}
