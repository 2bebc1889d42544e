//! Ends the waiting requests of a node that is cut off, so that their clients move to another.

use std::time::Duration;

use axum::extract::Request;
use axum::{http::Method, middleware::Next, response::Response};
use basalt_api::{Disposition, ErrorCode, Problem};

use super::{GatewayState, codec::ApiResult};

/// An isolated node still answers what needs no wait.
const MIN_WAIT: Duration = Duration::from_millis(200);

pub(super) async fn end_wait_when_isolated(
    gateway: GatewayState,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let is_submission = request.method() == Method::POST;
    let isolation = async {
        tokio::time::sleep(MIN_WAIT).await;
        let mut receiver = gateway.is_isolated.subscribe();
        _ = receiver.wait_for(|&is_isolated| is_isolated).await;
    };
    tokio::select! {
        biased;
        response = next.run(request) => Ok(response),
        () = isolation => {
            let detail = "the node is cut off from the validators; use another node";
            let mut problem = Problem::new(ErrorCode::NodeBehind, detail);
            if is_submission {
                problem.disposition = Disposition::Unknown;
            }
            Err(problem.into())
        }
    }
}
