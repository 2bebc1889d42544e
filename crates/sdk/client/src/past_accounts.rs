//! Verified reads of accounts at past heights.

use basalt_api::{AccountQuery, ErrorCode};
use basalt_types::{AccountId, Height};
use basalt_verify::ProofError;

use crate::{Client, ClientError, NodeError};

impl Client {
    /// Returns whether `account` is proved to exist at `height`, which must be retained.
    pub async fn is_account_open(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<bool, ClientError> {
        let query = AccountQuery {
            min_height: None,
            height: Some(height),
            proof: Some(true),
            balances: None,
        };
        self.call_any(Some(self.spec.get_shard(account)), |node| async move {
            let (is_open, proved_height) = match node.get_account(account, query).await {
                Ok(response) => {
                    let verify = || self.verifier.verify_account(&response, account);
                    self.verify_response(node, verify).await?;
                    (true, Some(response.height))
                }
                Err(NodeError::Problem(problem)) if problem.code == ErrorCode::AccountNotFound => {
                    let verify = || self.verifier.verify_unopened_account(&problem, account);
                    self.verify_response(node, verify).await?;
                    (false, problem.height)
                }
                Err(error) => return Err(error),
            };
            if proved_height != Some(height) {
                return Err(ProofError::Mismatch { field: "height" }.into());
            }
            Ok(is_open)
        })
        .await
    }
}
