//! The calls with which operators change the validator set.

use basalt_api::{
    ChangeQuery, ChangeRequest, ChangeResponse, Encoded, ErrorCode, Problem, ReadQuery,
    ValidatorListResponse,
};
use basalt_types::{AddressRecord, AggregateSignature, Change};

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::{Client, ClientError, NodeClient, NodeError};

/// Number of nodes that receive a change.
const SUBMISSION_COUNT: usize = 3;
/// Number of nodes whose address records are combined.
const ADDRESS_SOURCE_COUNT: usize = 3;

impl Client {
    /// Returns the validators and the pending change. It has no proof: this is one node's answer.
    pub async fn list_validators(&self) -> Result<ValidatorListResponse, ClientError> {
        self.read_at_head(None, |node, height| {
            node.list_validators(ReadQuery { min_height: Some(height) })
        })
        .await
    }

    /// Returns the address records of up to three nodes. The caller must verify each of them.
    pub async fn list_address_records(&self) -> Result<Vec<AddressRecord>, ClientError> {
        let options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        let request = |node: NodeClient| async move { node.list_addresses().await };
        let answers = self.pool.poll_nodes(ADDRESS_SOURCE_COUNT, options, request).await?;
        Ok(answers.into_iter().flat_map(|answer| answer.records).collect())
    }

    /// Submits `change` to up to three nodes, or only checks it if it has no `approvals`. Returns the
    /// least advanced answer, or else a node's refusal. Only [`Self::update_epochs`] proves a result.
    pub async fn submit_change(
        &self,
        change: &Change,
        approvals: Option<&AggregateSignature>,
    ) -> Result<Result<ChangeResponse, Problem>, ClientError> {
        self.send_change(change, approvals, false).await
    }

    /// Like [`Self::submit_change`], with [`ChangeQuery::abandon_history`].
    pub async fn send_change(
        &self,
        change: &Change,
        approvals: Option<&AggregateSignature>,
        abandon_history: bool,
    ) -> Result<Result<ChangeResponse, Problem>, ClientError> {
        let query =
            ChangeQuery { min_height: Some(self.get_head_height().await?), abandon_history };
        let body = &ChangeRequest {
            chain_id: *self.spec.chain_id(),
            change: change.clone(),
            approvals: approvals.cloned().map(Encoded),
        };
        let request = |node| async move {
            match NodeClient::submit_change(node, body, query).await {
                Err(NodeError::Problem(problem)) if problem.code == ErrorCode::InvalidChange => {
                    Ok(Err(problem))
                }
                result => result.map(Ok),
            }
        };
        let options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        let answers = self.pool.call_several(SUBMISSION_COUNT, options, request).await?;
        let get_rank = |answer: &Result<ChangeResponse, _>| {
            answer.as_ref().map(|response| response.state).map_err(drop)
        };
        Ok(answers.into_iter().min_by_key(get_rank).expect("a call has a response"))
    }
}
