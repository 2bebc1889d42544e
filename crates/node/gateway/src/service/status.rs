//! The status of transactions.
//!
//! A replica of the sender's shard supplies only the execution. The credit follows from this node's
//! own chunk headers.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use basalt_api::{
    Encoded, OperationJson, Problem, TransactionProof, TransactionResponse, TransactionState,
    TransactionStatus, WaitStage,
};
use basalt_types::{Height, ShardId, TransactionId};
use futures::future::join_all;
use tokio::time::Instant;

use super::{Confirmation, blocks::CreditKey};
use crate::{
    Gateway, chain_view::BlockView, index::Execution, replica::ProvedChunk, routing::Route,
};

/// The stage that a request waits for, and the end of that wait.
pub(crate) type Wait = Option<(WaitStage, Instant)>;

/// Converts executions into statuses as of one block, with one search for each receipt batch.
pub(super) struct StatusBuilder<'a> {
    gateway: &'a Arc<Gateway>,
    view: &'a BlockView,
    credit_heights: HashMap<CreditKey, Result<Option<Height>, Problem>>,
    timestamps: HashMap<Height, Option<u64>>,
}

impl<'a> StatusBuilder<'a> {
    pub fn new(gateway: &'a Arc<Gateway>, view: &'a BlockView) -> Self {
        Self { gateway, view, credit_heights: HashMap::new(), timestamps: HashMap::new() }
    }

    pub async fn build_status(
        &mut self,
        source: ShardId,
        Execution { height, outcome, destination, .. }: Execution,
    ) -> Result<TransactionStatus, Problem> {
        let mut credit_height = None;
        if let Some(destination) = destination {
            let key = (height, source, destination);
            credit_height = match self.credit_heights.entry(key) {
                Entry::Occupied(entry) => entry.get().clone()?,
                Entry::Vacant(entry) => {
                    entry.insert(self.gateway.find_credit_height(key, self.view).await).clone()?
                }
            };
        }
        let timestamp_ms = match self.timestamps.entry(height) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => *entry.insert(self.gateway.find_timestamp_ms(height).await?),
        };
        let status =
            TransactionStatus::from_outcome(outcome, destination.is_some(), height, credit_height);
        Ok(TransactionStatus { timestamp_ms, ..status })
    }
}

impl Gateway {
    /// Returns the status of each id as of `view`, or the reason why it is unknown.
    pub(crate) async fn read_statuses(
        self: &Arc<Self>,
        ids: &[TransactionId],
        view: &BlockView,
        confirmation: Confirmation,
    ) -> Vec<Result<TransactionStatus, Problem>> {
        let groups = self.group_by_shard(ids.iter().map(|id| id.from).enumerate());
        let results = join_all(groups.iter().map(|(&shard, indexes)| {
            let shard_ids = indexes.iter().map(|&index| ids[index]).collect();
            self.find_transactions(shard, shard_ids, view, confirmation)
        }));
        let mut lookups = vec![Ok(None); ids.len()];
        let results = results.await;
        for (&index, lookup) in groups.values().flatten().zip(results.into_iter().flatten()) {
            lookups[index] = lookup;
        }
        let mut builder = StatusBuilder::new(self, view);
        let mut statuses = Vec::with_capacity(ids.len());
        for (id, lookup) in ids.iter().zip(lookups) {
            statuses.push(match lookup {
                Ok(Some(execution)) => {
                    builder.build_status(self.spec.get_shard(id.from), execution).await
                }
                Ok(None) => Ok(get_absent_status(id.expiry_height, view)),
                Err(problem) => Err(problem),
            });
        }
        statuses
    }

    /// Returns the block after `view`, unless `state` or the deadline ends `wait` first.
    pub(super) async fn continue_wait(
        &self,
        wait: Wait,
        state: Result<TransactionState, &Problem>,
        view: &BlockView,
    ) -> Option<Arc<BlockView>> {
        let (stage, deadline) = wait.filter(|(_, deadline)| Instant::now() < *deadline)?;
        if state.map_or_else(|problem| !problem.retryable, |state| state.has_reached(stage)) {
            return None;
        }
        let head = self.chain.wait_for_head(view.height().next(), deadline - Instant::now());
        Some(head.await.ok()?.view)
    }

    /// Returns the status of `id` at `view` or, with `wait`, at the first later head at which it has
    /// reached that stage or the deadline has passed.
    pub(crate) async fn read_transaction(
        self: &Arc<Self>,
        id: TransactionId,
        mut view: Arc<BlockView>,
        wait: Wait,
        includes_proof: bool,
    ) -> Result<TransactionResponse, Problem> {
        let shard = self.spec.get_shard(id.from);
        let mut found = self
            .search_replicas(Route::new(self, shard), vec![id], &view, Confirmation::ExpiredOnly)
            .await;
        let status = loop {
            let status = match found.get_execution(&id) {
                Ok(Some(execution)) => {
                    StatusBuilder::new(self, &view).build_status(shard, execution).await
                }
                Ok(None) => Ok(get_absent_status(id.expiry_height, &view)),
                Err(problem) => Err(problem),
            };
            match self.continue_wait(wait, status.as_ref().map(|status| status.state), &view).await
            {
                Some(next_view) => view = next_view,
                None => break status?,
            }
            if found.proved_chunks.is_empty() {
                found = self
                    .search_replicas(
                        Route::new(self, shard),
                        vec![id],
                        &view,
                        Confirmation::ExpiredOnly,
                    )
                    .await;
            }
        };
        let mut response = TransactionResponse {
            id,
            payment_id: None,
            height: Some(view.height()),
            status,
            operation: None,
            proof: None,
        };
        let Some(execution) = found.get_execution(&id)? else { return Ok(response) };

        let ProvedChunk { height, mut transactions, proof: path } = found.proved_chunks.remove(0);
        let (index, transaction, outcome) = transactions.remove(0);
        response.payment_id = transaction.replay_key.get_payment_id();
        response.operation =
            Some(OperationJson::from_operation(&self.spec, &transaction.operation));
        if includes_proof {
            let destination = execution.destination.filter(|destination| *destination != shard);
            let credit = match destination.zip(status.credit_height) {
                Some((destination, credit_height)) => {
                    Some(self.prove_chunk(destination, credit_height).await?)
                }
                None => None,
            };
            let (transaction, outcome) = (Encoded(transaction), Encoded(outcome));
            let debit = self.prove_chunk(shard, height).await?;
            response.proof =
                Some(TransactionProof { debit, transaction, outcome, index, path, credit });
        }
        Ok(response)
    }
}

pub(super) fn get_absent_status(expiry_height: Height, view: &BlockView) -> TransactionStatus {
    let is_expired = expiry_height <= view.height();
    if is_expired { TransactionState::Expired } else { TransactionState::Pending }.into()
}
