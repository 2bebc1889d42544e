//! Ends the waiting requests of a node that is cut off, so that their clients move to another.

use std::time::Duration;

use basalt_api::{Disposition, ErrorCode, Problem};
use tokio::time::{Instant, sleep_until};

use crate::Gateway;

/// An isolated node still answers what needs no wait.
const MIN_WAIT: Duration = Duration::from_millis(200);

/// Returns the error of a waiting request once the node is cut off.
pub(super) async fn wait_for_isolation(gateway: &Gateway, is_submission: bool) -> Problem {
    let (min_end, mut receiver) = (Instant::now() + MIN_WAIT, gateway.is_isolated.subscribe());
    // A timer before the first wait would wake every request once.
    _ = receiver.wait_for(|&is_isolated| is_isolated).await;
    Box::pin(sleep_until(min_end)).await;
    _ = receiver.wait_for(|&is_isolated| is_isolated).await;
    let detail = "the node is cut off from the validators; use another node";
    let mut problem = Problem::new(ErrorCode::NodeBehind, detail);
    if is_submission {
        problem.disposition = Disposition::Unknown;
    }
    problem
}
