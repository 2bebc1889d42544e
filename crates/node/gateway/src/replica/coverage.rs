//! The heights for which a replica has history: chunks that are both stored and indexed.

use std::ops::RangeInclusive;

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_types::{AccountId, Height, Outcome};

use super::Replica;

impl Replica {
    /// Returns the maximal ranges with history, in ascending order. Their bounds are exact from
    /// `first_height` on. May read a file.
    fn list_history_ranges(&self, first_height: Height) -> Vec<RangeInclusive<Height>> {
        let chunks = self.get_store().chunks();
        // The index is pruned later than the chunks.
        let stored_from = match chunks.get_first_key() {
            Some(first_key) if first_height < first_key => {
                let chunk = chunks.get(&first_key).ok().flatten();
                chunk.map_or(first_key, |chunk| chunk.header.previous.height).next()
            }
            _ => Height(1),
        };
        let ranges = self.index.list_covered_ranges().into_iter();
        let ranges = ranges.map(|range| stored_from.max(*range.start())..=*range.end());
        ranges.filter(|range| !range.is_empty()).collect()
    }

    /// Returns the longest range around `height` in which the replica has every event of `account`,
    /// clipped at `first_height`. An account has no events before its opening. May read files.
    pub(super) fn find_account_range(
        &self,
        account: AccountId,
        first_height: Height,
        height: Height,
    ) -> Result<RangeInclusive<Height>, Problem> {
        let mut ranges = self.list_history_ranges(first_height).into_iter();
        match ranges.find(|range| height <= *range.end()).map(RangeInclusive::into_inner) {
            Some((start, end)) if start <= first_height || self.is_opened_from(account, start) => {
                Ok(first_height..=end)
            }
            Some((start, end)) if start <= height => Ok(start..=end),
            _ => Err(self.build_history_problem(height)),
        }
    }

    /// Returns whether the first chunk from `height` on shows that `account` did not exist before.
    fn is_opened_from(&self, account: AccountId, height: Height) -> bool {
        let (_, key) = self.get_store().chunks().find_adjacent_keys(&height.saturating_sub(1));
        key.and_then(|key| self.load_chunk(key).ok()).is_some_and(|cached| {
            let (header, outcomes) = (&cached.chunk.header, cached.chunk.body.outcomes.iter());
            let opened_count =
                outcomes.filter(|outcome| matches!(outcome, Outcome::Opened(_))).count();
            let earlier_count = u64::from(header.account_count) - opened_count as u64;
            header.previous.height < height
                && account.get_leaf_index(self.spec.shard_count()) >= earlier_count
        })
    }

    /// Returns `HistoryUnavailable` while stored chunks await indexing, otherwise `NotRetained`.
    pub(super) fn build_retention_problem(&self) -> Problem {
        let (shard, mut gap_start) = (self.shard, Height(0));
        for range in self.index.list_covered_ranges() {
            if self.get_store().chunks().find_adjacent_keys(range.start()).0 >= Some(gap_start) {
                let detail =
                    format!("the replica of shard {shard} is rebuilding its history index");
                return Problem::new(ErrorCode::HistoryUnavailable, detail);
            }
            gap_start = range.end().next();
        }
        let detail = format!("the required history of shard {shard} is not retained");
        Problem::new(ErrorCode::NotRetained, detail)
    }

    /// Builds the error that names the gap around the missing `height`. May read a file.
    pub(super) fn build_history_problem(&self, height: Height) -> Problem {
        let mut gap = HeightRange { first: Height(1), last: Height(u64::MAX) };
        for range in self.list_history_ranges(Height(1)) {
            if *range.start() <= height {
                gap.first = range.end().next().min(height);
            }
            if *range.end() >= height {
                gap.last = gap.last.min(range.start().saturating_sub(1).max(height));
            }
        }
        Problem { missing_heights: Some(Box::new(gap)), ..self.build_retention_problem() }
    }
}
