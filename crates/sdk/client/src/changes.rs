//! The calls with which operators change the validator set.

use std::sync::atomic::{AtomicUsize, Ordering};

use basalt_api::{
    ChangeQuery, ChangeRequest, ChangeResponse, ChangeState, Encoded, ErrorCode, Problem,
    ReadQuery, ValidatorListResponse,
};
use basalt_types::{AddressRecord, AggregateSignature, Change, Edit};

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::{Client, ClientError, NodeClient, NodeError, node_pool::NodePool};

/// Number of nodes that receive a change.
const SUBMISSION_COUNT: usize = 3;
/// Number of nodes whose address records are combined.
const ADDRESS_SOURCE_COUNT: usize = 3;
/// Number of nodes whose release is read before a change is sent.
const VERSION_SOURCE_COUNT: usize = 32;
/// Version prefixes of the releases that lack some limits of a change.
const OLD_RELEASES: [&str; 3] = ["0.1.", "0.2.", "0.3."];
/// Version prefixes of the later releases that accept an activation without checking the running nodes.
const UNCHECKED_ACTIVATION_RELEASES: [&str; 2] = ["0.4.", "0.5."];

type ChangeAnswer = Result<ChangeResponse, Problem>;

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
        // A node before 0.4.0 lacks the route and has no records. That answer counts only once half
        // of the nodes have given it, so that a few such nodes do not hide the upgraded ones.
        let (outdated_count, node_count) = (&AtomicUsize::new(0), self.pool.get_node_count());
        let request = |node: NodeClient| async move {
            match node.list_addresses().await {
                Err(error) if error.get_code() == Some(ErrorCode::RouteNotFound) => {
                    let count = outdated_count.fetch_add(1, Ordering::Relaxed) + 1;
                    if count * 2 >= node_count { Ok(Vec::new()) } else { Err(error) }
                }
                result => result.map(|response| response.records),
            }
        };
        let answers = self.pool.poll_nodes(ADDRESS_SOURCE_COUNT, options, request).await?;
        Ok(answers.concat())
    }

    /// Checks `change` on up to three nodes, and submits its `approvals`, if any, once most answers
    /// accept it. It asks no node before release 0.4.0, or 0.6.0 for an activation, and is `Unavailable`
    /// if it finds no later one. Returns the least advanced answer, or else a node's refusal. Only
    /// [`Self::update_epochs`] proves a result.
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
        let pool = &self.select_upgraded_nodes(change).await?;
        let mut body = ChangeRequest {
            chain_id: *self.spec.chain_id(),
            change: change.clone(),
            approvals: None,
        };
        // One node that accepts the approvals can get the change included, so the check comes first.
        let answers = self.collect_change_answers(pool, &body, query).await?;
        let acceptance_count = answers.iter().flatten().count();
        if acceptance_count * 2 <= answers.len() {
            // An included change can no longer be refused.
            let is_relevant = |answer: &ChangeAnswer| {
                !answer.as_ref().is_ok_and(|response| response.state < ChangeState::Pending)
            };
            return Ok(select_least_advanced(answers.into_iter().filter(is_relevant)));
        }
        let Some(approvals) = approvals else { return Ok(select_least_advanced(answers)) };
        body.approvals = Some(Encoded(approvals.clone()));
        Ok(select_least_advanced(self.collect_change_answers(pool, &body, query).await?))
    }

    /// Returns the nodes that report a release with all limits of `change`.
    async fn select_upgraded_nodes(&self, change: &Change) -> Result<NodePool, ClientError> {
        let options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        let request = |node: NodeClient| async move {
            node.get_node_status().await.map(|status| (node.clone(), status.version))
        };
        let mut versions = self.pool.poll_nodes(VERSION_SOURCE_COUNT, options, request).await?;
        let (further_releases, first_release) =
            if change.edits.iter().any(|edit| matches!(edit, Edit::ActivateVersion { .. })) {
                (&UNCHECKED_ACTIVATION_RELEASES[..], "0.6.0")
            } else {
                (&[][..], "0.4.0")
            };
        versions.retain(|(_, version)| {
            !OLD_RELEASES.iter().chain(further_releases).any(|old| version.starts_with(old))
        });
        let pool = self.pool.filter_nodes(|node| {
            versions.iter().any(|(upgraded, _)| upgraded.api_url() == node.api_url())
        });
        pool.ok_or_else(|| {
            let message = format!(
                "earlier releases than {first_release} cannot check this change; upgrade a node, or list an upgraded one"
            );
            ClientError::from_several_nodes(NodeError::Transport(message))
        })
    }

    async fn collect_change_answers(
        &self,
        pool: &NodePool,
        body: &ChangeRequest,
        query: ChangeQuery,
    ) -> Result<Vec<ChangeAnswer>, ClientError> {
        let request = |node| async move {
            match NodeClient::submit_change(node, body, query).await {
                Err(NodeError::Problem(problem)) if problem.code == ErrorCode::InvalidChange => {
                    Ok(Err(problem))
                }
                result => result.map(Ok),
            }
        };
        let options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        Ok(pool.call_several(SUBMISSION_COUNT, options, request).await?)
    }
}

/// Returns the least advanced state, or a refusal if `answers` has nothing else.
fn select_least_advanced(answers: impl IntoIterator<Item = ChangeAnswer>) -> ChangeAnswer {
    let get_rank =
        |answer: &ChangeAnswer| answer.as_ref().map(|response| response.state).map_err(drop);
    answers.into_iter().min_by_key(get_rank).expect("a call has a response")
}
