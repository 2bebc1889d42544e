//! The heights that a statement covers, from its parameters.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem, StatementQuery};
use basalt_types::{AccountId, Height};
use basalt_verify::TimeSearch;

use super::gaps::is_history_missing;
use crate::{Gateway, chain_view::BlockView};

impl Gateway {
    /// Returns the first and the last height of the statement. The latter is at most that of `view`,
    /// and may be below the former.
    pub(super) async fn resolve_period(
        self: &Arc<Self>,
        account: AccountId,
        query: &StatementQuery,
        view: &BlockView,
    ) -> Result<(Height, Height), Problem> {
        check_order(("from_height", query.from_height), ("to_height", query.to_height))?;
        check_order(("from_time_ms", query.from_time_ms), ("until_time_ms", query.until_time_ms))?;
        let mut from_height = query.from_height.unwrap_or_default().max(Height(1));
        let mut to_height = query.to_height.unwrap_or(view.height()).min(view.height());
        if let Some(time_ms) = query.from_time_ms {
            from_height = from_height.max(
                self.find_height_before(Some(account), time_ms, Height(0), view).await?.next(),
            );
        }
        if let Some(time_ms) = query.until_time_ms {
            to_height = to_height
                .min(self.find_height_before(Some(account), time_ms, Height(0), view).await?);
        }
        Ok((from_height, to_height))
    }

    /// Returns the greatest height through `view` whose timestamp is below `time_ms`, or `min_height`.
    /// If no available node retains the blocks of that time, and `account` is newer, it returns the last of those.
    pub(super) async fn find_height_before(
        self: &Arc<Self>,
        account: Option<AccountId>,
        time_ms: u64,
        min_height: Height,
        view: &BlockView,
    ) -> Result<Height, Problem> {
        let head = (view.height(), view.finalized.block.header.timestamp_ms);
        let mut search = TimeSearch::new(&self.spec, time_ms, min_height, head);
        while let Some(height) = search.select_height() {
            match self.load_block(height).await {
                Ok(found) => search.record_block(height, found.block.header.timestamp_ms),
                Err(problem) => {
                    let gap = problem.missing_heights.as_deref().copied();
                    let is_retryable = problem.retryable;
                    search.record_gap(height, gap, (problem, is_retryable));
                }
            }
        }
        let (next_height, problem) = match search.finish() {
            Ok(height) => return Ok(height),
            Err(gap) => gap,
        };
        if is_history_missing(&problem)
            && let Some(account) = account
            && let Ok(next_view) = self.load_view(next_height).await
            && self.check_account_exists(account, &next_view).is_err()
        {
            return Ok(next_height.saturating_sub(1));
        }
        Err(problem)
    }
}

/// Returns whether the period of `query` continues after `view`.
pub(super) fn is_period_unfinished(query: &StatementQuery, view: &BlockView) -> bool {
    let last_time_ms = query.from_time_ms.max(query.until_time_ms);
    query
        .is_unfinished(view.height(), last_time_ms > Some(view.finalized.block.header.timestamp_ms))
}

fn check_order<T: Ord + std::fmt::Display>(
    (start_name, start): (&str, Option<T>),
    (end_name, end): (&str, Option<T>),
) -> Result<(), Problem> {
    match start.zip(end) {
        Some((start, end)) if start > end => {
            let detail = format!("{start_name} {start} is above {end_name} {end}");
            Err(Problem::new(ErrorCode::MalformedRequest, detail))
        }
        _ => Ok(()),
    }
}
