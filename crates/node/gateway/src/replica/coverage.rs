//! The errors for history that a replica lacks.

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_history::{AccountRange, Coverage, MIN_ENDORSED_RETENTION_BLOCKS, Revision};
use basalt_types::{AccountId, Height};

use super::Replica;
use crate::concurrency::report_internal_error;

impl Replica {
    fn get_coverage(&self) -> Coverage<'_> {
        Coverage { store: self.get_store(), index: &self.index }
    }

    /// See [`Coverage::find_account_range`].
    pub(super) fn find_account_range(
        &self,
        account: AccountId,
        first_height: Height,
        height: Height,
    ) -> Result<AccountRange, Problem> {
        let revision = self.index.get_revision();
        let range = self.get_coverage().find_account_range(account, first_height, height);
        range
            .map_err(report_internal_error)?
            .ok_or_else(|| self.build_history_problem(height, revision))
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
        if !self.get_coverage().is_index_complete(revision) {
            return self.build_rebuilding_problem();
        }
        let detail = format!("the required history of shard {} is not retained", self.shard);
        self.build_missing_problem(detail)
    }

    /// Like [`Self::build_retention_problem`], with the gap around `height`. May read a file.
    pub(super) fn build_history_problem(&self, height: Height, revision: Revision) -> Problem {
        let gap = match self.get_coverage().find_gap(height) {
            Ok(gap) => HeightRange { first: *gap.start(), last: *gap.end() },
            Err(error) => return report_internal_error(error),
        };
        Problem { missing_heights: Some(Box::new(gap)), ..self.build_retention_problem(revision) }
    }

    /// Returns the error for missing credit details, which are stored and pruned apart from chunks.
    /// `NotRetained` speaks only for this store: the asking node still tries the source chunks. Endorsers
    /// can supply recent ones, and it cannot ask them.
    pub(super) fn build_details_problem(&self, height: Height) -> Problem {
        let (shard, retention_start) = (self.shard, *self.retention_start.lock());
        let recent_start =
            self.indexed_height.borrow().saturating_sub(MIN_ENDORSED_RETENTION_BLOCKS);
        if self.is_current() && height >= retention_start.max(recent_start) {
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
