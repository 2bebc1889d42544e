//! The heights that a failed listing names as missing.
//!
//! A client continues on the far side of `missing_heights`. They therefore start at the first height
//! that the listing has not delivered, even if the lost data that this height needs is stored at another.

use std::ops::RangeInclusive;

use basalt_api::{ErrorCode, HeightRange, Problem, StatementOrder};
use basalt_types::{Height, ShardId};

/// Returns whether no node, or no available one, has the history that `problem` is about.
pub(super) fn is_history_missing(problem: &Problem) -> bool {
    matches!(problem.code, ErrorCode::NotRetained | ErrorCode::HistoryUnavailable)
}

/// Turns the gap of stored data in `problem`, if any, into that of a listing whose `undelivered` heights
/// it reads in `order`. The result ends at or below `max_height`, and is stated in the detail.
pub(super) fn describe_gap(
    mut problem: Problem,
    shard: ShardId,
    (undelivered, order): (RangeInclusive<Height>, StatementOrder),
    max_height: Height,
) -> Problem {
    // The sources lack no common height if the gap is empty.
    let Some(gap) = problem.missing_heights.take().filter(|gap| gap.first <= gap.last) else {
        return problem;
    };
    let (low, high) = undelivered.into_inner();
    let (first, last) = match order {
        StatementOrder::Ascending => (low, gap.last),
        StatementOrder::Descending if gap.first > high => (low, gap.last),
        StatementOrder::Descending => (gap.first.max(low), gap.last.max(high)),
    };
    let last = last.min(max_height).max(first);
    problem.detail = if problem.retryable {
        format!("heights {first} through {last} are unavailable: {}", problem.detail)
    } else {
        format!(
            "no node retains heights {first} through {last} of shard {shard}; from_height {} starts after them",
            last.next()
        )
    };
    Problem { missing_heights: Some(Box::new(HeightRange { first, last })), ..problem }
}
