//! The heights for which a replica has history: chunks that are both stored and indexed.

use std::ops::RangeInclusive;

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_types::{AccountId, Height, Outcome};

use super::Replica;
use crate::{concurrency::report_internal_error, index::Revision};

/// Consecutive heights in which a replica has every event of an account.
pub(super) struct AccountRange {
    pub heights: RangeInclusive<Height>,
    /// The index has the heights from this one on. Any lower ones precede the account's opening.
    pub indexed_from: Height,
}

impl Replica {
    /// Returns the maximal ranges with history, in ascending order. Their bounds are exact from
    /// `first_height` on. May read a file.
    fn list_history_ranges(
        &self,
        first_height: Height,
    ) -> Result<Vec<RangeInclusive<Height>>, Problem> {
        let chunks = self.get_store().chunks();
        // The index is pruned later than the chunks.
        let stored_from = match chunks.get_first_key() {
            Some(first_key) if first_height < first_key => {
                let chunk = chunks.get(&first_key).map_err(report_internal_error)?;
                chunk.map_or(first_key, |chunk| chunk.header.previous.height).next()
            }
            Some(_) => Height(1),
            None => return Ok(Vec::new()),
        };
        let ranges = self.index.list_covered_ranges().into_iter();
        let ranges = ranges.map(|range| stored_from.max(*range.start())..=*range.end());
        Ok(ranges.filter(|range| !range.is_empty()).collect())
    }

    /// Returns the longest range around `height` in which the replica has every event of `account`,
    /// clipped at `first_height`. An account has no events before its opening. May read files.
    pub(super) fn find_account_range(
        &self,
        account: AccountId,
        first_height: Height,
        height: Height,
    ) -> Result<AccountRange, Problem> {
        let revision = self.index.get_revision();
        let mut ranges = self.list_history_ranges(first_height)?.into_iter();
        match ranges.find(|range| height <= *range.end()).map(RangeInclusive::into_inner) {
            Some((start, end)) if start <= first_height || self.is_opened_from(account, start) => {
                Ok(AccountRange {
                    heights: first_height..=end,
                    indexed_from: start.max(first_height),
                })
            }
            Some((start, end)) if start <= height => {
                Ok(AccountRange { heights: start..=end, indexed_from: start })
            }
            _ => Err(self.build_history_problem(height, revision)),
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

    /// Returns `NotRetained` with `detail`, unless a read error may be hiding the data.
    pub(super) fn build_missing_problem(&self, detail: String) -> Problem {
        if self.get_store().has_unreadable_records(Height(0)..=Height(u64::MAX)) {
            let detail =
                format!("a replica of shard {} cannot read part of its history", self.shard);
            return Problem::new(ErrorCode::HistoryUnavailable, detail);
        }
        Problem::new(ErrorCode::NotRetained, detail)
    }

    pub(super) fn build_rebuilding_problem(&self) -> Problem {
        let detail = format!("the replica of shard {} is rebuilding its history index", self.shard);
        Problem::new(ErrorCode::HistoryUnavailable, detail)
    }

    /// Returns the error of a search that started at `revision` and missed. It is `NotRetained` only
    /// if the index had every stored chunk and was readable throughout.
    pub(super) fn build_retention_problem(&self, revision: Revision) -> Problem {
        let mut gap_start = Height(0);
        for range in self.index.list_covered_ranges() {
            if self.get_store().chunks().find_adjacent_keys(range.start()).0 >= Some(gap_start) {
                return self.build_rebuilding_problem();
            }
            gap_start = range.end().next();
        }
        if self.index.get_revision() != revision {
            return self.build_rebuilding_problem();
        }
        let detail = format!("the required history of shard {} is not retained", self.shard);
        self.build_missing_problem(detail)
    }

    /// Like [`Self::build_retention_problem`], with the gap around `height`. May read a file.
    pub(super) fn build_history_problem(&self, height: Height, revision: Revision) -> Problem {
        let ranges = match self.list_history_ranges(Height(1)) {
            Ok(ranges) => ranges,
            Err(problem) => return problem,
        };
        let mut gap = HeightRange { first: Height(1), last: Height(u64::MAX) };
        for range in ranges {
            if *range.start() <= height {
                gap.first = range.end().next().min(height);
            }
            if *range.end() >= height {
                gap.last = gap.last.min(range.start().saturating_sub(1).max(height));
            }
        }
        Problem { missing_heights: Some(Box::new(gap)), ..self.build_retention_problem(revision) }
    }

    /// Returns the error for missing credit details, which are stored and pruned apart from chunks.
    pub(super) fn build_details_problem(&self, height: Height) -> Problem {
        let (shard, retention_start) = (self.shard, *self.retention_start.lock());
        if self.is_current() && height >= retention_start {
            let detail =
                format!("the credit details of shard {shard} at height {height} have not arrived");
            return Problem::new(ErrorCode::HistoryUnavailable, detail);
        }
        let (_, next_height) = self.get_store().credit_details().find_adjacent_keys(&height);
        let last =
            next_height.map_or(Height(u64::MAX), |next_height| next_height.saturating_sub(1));
        let detail =
            format!("the credit details of shard {shard} at height {height} are not retained");
        let missing_heights = Some(Box::new(HeightRange { first: height, last }));
        Problem { missing_heights, ..self.build_missing_problem(detail) }
    }
}
