//! The heights that a statement covers, from its parameters.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem, StatementQuery};
use basalt_types::{AccountId, Height};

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
        let (mut high, mut high_ms) = (view.height(), view.finalized.block.header.timestamp_ms);
        if high_ms < time_ms {
            return Ok(high);
        }
        let interval_ms = u64::from(self.spec.parameters().block_interval_ms);
        // A missing block is probably pruned, so the search continues above it. It is no result.
        let (mut low, mut low_problem) = (min_height, None::<Problem>);
        loop {
            // Timestamps are at least one block interval apart.
            let bound = high.saturating_sub((high_ms - time_ms) / interval_ms + 1);
            if bound >= low {
                (low, low_problem) = (bound, None);
            }
            if low.next() == high {
                let code = low_problem.as_ref().map(|problem| problem.code);
                if matches!(code, Some(ErrorCode::NotRetained | ErrorCode::HistoryUnavailable))
                    && let Some(account) = account
                    && let Ok(high_view) = self.load_view(high).await
                    && self.check_account_exists(account, &high_view).is_err()
                {
                    return Ok(low);
                }
                return low_problem.map_or(Ok(low), Err);
            }
            let middle = Height(low.0.midpoint(high.0));
            match self.load_block(middle).await.map(|found| found.block.header.timestamp_ms) {
                Ok(middle_ms) if middle_ms >= time_ms => (high, high_ms) = (middle, middle_ms),
                result => (low, low_problem) = (middle, result.err()),
            }
        }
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
