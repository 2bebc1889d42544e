//! Checks that an error which is not retryable is true.
//!
//! The probe's requests are valid, so only two such errors can be: `account_not_found` below the
//! account's opening, and `not_retained` for history that never returns. The checker then tests
//! whether that history exists.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use basalt_api::{ErrorCode, Problem};
use basalt_client::NodeClient;
use basalt_types::{AccountId, Height};
use parking_lot::Mutex;
use serde_json::{Value, from_value};

use super::listings::read_stream_segment;

/// Number of refused requests of each operation that are sent again.
const MAX_REPEATED_REQUESTS: usize = 64;

#[derive(Default)]
pub struct FinalErrors {
    pub opening_heights: BTreeMap<AccountId, Height>,
    /// The nodes and requests that got `not_retained`, by operation.
    unretained: Mutex<BTreeMap<&'static str, Vec<(usize, Value)>>>,
}

impl FinalErrors {
    /// Fails if `problem` is final and cannot be true.
    pub fn check_problem(
        &self,
        node: usize,
        operation: &'static str,
        request: Value,
        problem: &Problem,
    ) -> Result<()> {
        let is_unopened = || {
            let account = from_value(request["account"].clone()).ok()?;
            Some(problem.height? < *self.opening_heights.get(&account)?)
        };
        match (problem.code, operation) {
            _ if problem.retryable => {}
            (ErrorCode::AccountNotFound, _) if is_unopened() == Some(true) => {}
            (ErrorCode::NotRetained, "account" | "statement" | "events") => {
                let mut unretained = self.unretained.lock();
                let requests = unretained.entry(operation).or_default();
                let entry = (node, request);
                if requests.len() < MAX_REPEATED_REQUESTS && !requests.contains(&entry) {
                    requests.push(entry);
                }
            }
            _ => bail!("node {node} answered {operation} {request} with the final {problem}"),
        }
        Ok(())
    }

    /// Sends the requests that got `not_retained` again, and fails if one of them succeeds.
    pub async fn check_unretained(&self, nodes: &[NodeClient]) -> Result<()> {
        let unretained = std::mem::take(&mut *self.unretained.lock());
        for (operation, requests) in unretained {
            for (node, request) in requests {
                let is_answered = repeat_request(&nodes[node], operation, request.clone()).await?;
                ensure!(
                    !is_answered,
                    "node {node} answered {operation} {request} with not_retained, and later with data"
                );
            }
        }
        Ok(())
    }
}

async fn repeat_request(node: &NodeClient, operation: &str, mut request: Value) -> Result<bool> {
    if operation == "events" {
        let segment = read_stream_segment(node, from_value(request)?, 1).await;
        return Ok(segment.is_ok_and(|segment| segment.cursor.is_some()));
    }
    let account = request.as_object_mut().and_then(|fields| fields.remove("account"));
    let account = from_value(account.context("the request has no account")?)?;
    Ok(match operation {
        "statement" => node.get_statement(account, from_value(request)?).await.is_ok(),
        _ => node.get_account(account, from_value(request)?).await.is_ok(),
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn accepts_only_retryable_errors_and_final_ones_that_may_be_true() {
        let opening_heights = [(AccountId(7), Height(5))].into();
        let errors = FinalErrors { opening_heights, ..FinalErrors::default() };
        for (operation, code, height, expected) in [
            ("account", ErrorCode::ShardUnavailable, 5, true),
            ("account", ErrorCode::AccountNotFound, 4, true),
            ("account", ErrorCode::AccountNotFound, 5, false),
            ("statement", ErrorCode::NotRetained, 5, true),
            ("payments", ErrorCode::NotRetained, 5, false),
            ("submit", ErrorCode::MalformedRequest, 5, false),
        ] {
            let problem = Problem::new(code, "").with_height(Height(height));
            let request = json!({ "account": AccountId(7) });
            let result = errors.check_problem(0, operation, request, &problem);
            assert_eq!(result.is_ok(), expected, "operation={operation} problem={problem}");
        }
        assert_eq!(errors.unretained.lock()["statement"].len(), 1);
    }
}
