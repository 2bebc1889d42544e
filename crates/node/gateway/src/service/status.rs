//! The status of transactions.
//!
//! A replica of the sender's shard supplies only the execution. The credit follows from this node's
//! own chunk headers.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use basalt_api::{
    Encoded, OperationJson, Problem, TransactionProof, TransactionResponse, TransactionState,
    TransactionStatus, compute_opening_report_height,
};
use basalt_history::{Destination, Execution};
use basalt_runtime::TransactionRules;
use basalt_types::{
    Chunk, CreditKey, Height, MAX_CREDIT_KEY, Outcome, ShardId, Transaction, TransactionId,
};
use futures::future::join_all;
use smallvec::SmallVec;

use super::Confirmation;
use super::wait::{Subject, Wait};
use crate::concurrency::run_in_memory_scope;
use crate::{Gateway, chain_view::BlockView, replica::ProvedChunk, routing::Route};

type ChunkKey = (ShardId, Height);
type CreditChunks = SmallVec<[ChunkKey; 1]>;
type CreditSteps = Arc<[(Height, CreditKey)]>;

/// Converts executions into statuses as of one block, with one search for each credit batch.
pub(super) struct StatusBuilder<'a> {
    gateway: &'a Arc<Gateway>,
    view: &'a BlockView,
    /// By the debits' chunk and the destination.
    credit_steps: HashMap<(ChunkKey, ShardId), Result<CreditSteps, Problem>>,
    /// The latest chunk with a batch that applies in parts, or a payment to several shards. The index
    /// lacks their recipients.
    debit_chunk: Option<(ChunkKey, Result<Arc<Chunk>, Problem>)>,
    timestamps: HashMap<Height, Option<u64>>,
}

impl<'a> StatusBuilder<'a> {
    pub fn new(gateway: &'a Arc<Gateway>, view: &'a BlockView) -> Self {
        let (credit_steps, debit_chunk, timestamps) = Default::default();
        Self { gateway, view, credit_steps, debit_chunk, timestamps }
    }

    async fn list_steps(
        &mut self,
        debit: ChunkKey,
        destination: ShardId,
    ) -> Result<CreditSteps, Problem> {
        match self.credit_steps.entry((debit, destination)) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                let steps = self.gateway.list_credit_steps(debit, destination, self.view).await;
                entry.insert(steps.map(Arc::from)).clone()
            }
        }
    }

    /// Returns the chunks that made the credits of transaction `index` of the chunk `debit` final, or
    /// none if one is above the view. Without `transaction`, it may have to load that chunk.
    async fn find_credit_chunks(
        &mut self,
        (debit, index): (ChunkKey, u32),
        destination: Destination,
        transaction: Option<&Transaction>,
    ) -> Result<CreditChunks, Problem> {
        if let Destination::One(shard) = destination
            && let steps @ ([] | [(_, MAX_CREDIT_KEY)]) = &self.list_steps(debit, shard).await?[..]
        {
            return Ok(steps.iter().map(|&(height, _)| (shard, height)).collect());
        }
        let credits = match transaction {
            Some(transaction) => Some(transaction.list_credits()),
            None => {
                let chunk = match self.debit_chunk.take().filter(|(key, _)| *key == debit) {
                    Some((_, chunk)) => chunk,
                    None => self.gateway.load_chunk(debit.0, debit.1).await,
                };
                let chunk = self.debit_chunk.insert((debit, chunk)).1.clone()?;
                chunk
                    .body
                    .transactions
                    .get(index as usize)
                    .map(|signed| signed.transaction.list_credits())
            }
        };
        let mut chunks = CreditChunks::new();
        for credit in credits.into_iter().flatten() {
            let shard = self.gateway.spec.get_shard(credit.account);
            let steps = self.list_steps(debit, shard).await?;
            let Some(&(height, _)) = steps.iter().find(|step| credit.get_key() <= step.1) else {
                return Ok(CreditChunks::new());
            };
            if !chunks.contains(&(shard, height)) {
                chunks.push((shard, height));
            }
        }
        Ok(chunks)
    }

    /// Returns the status, and the chunks of other shards that its proof needs.
    pub async fn build_status(
        &mut self,
        source: ShardId,
        Execution { height, index, outcome, destination }: Execution,
        transaction: Option<&Transaction>,
    ) -> Result<(TransactionStatus, CreditChunks), Problem> {
        if matches!(outcome, Outcome::Opened(_)) {
            let version = self.view.finalized.block.header.version;
            self.gateway.select_head(Some(compute_opening_report_height(version, height))).await?;
        }
        let mut credit_chunks = match destination {
            Some(destination) => {
                self.find_credit_chunks(((source, height), index), destination, transaction).await?
            }
            None => CreditChunks::new(),
        };
        let credit_height = credit_chunks.iter().map(|&(_, height)| height).max();
        credit_chunks.retain(|(shard, _)| *shard != source);
        let timestamp_ms = match self.timestamps.entry(height) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => *entry.insert(self.gateway.find_timestamp_ms(height).await?),
        };
        let status =
            TransactionStatus::from_outcome(outcome, destination.is_some(), height, credit_height);
        Ok((TransactionStatus { timestamp_ms, ..status }, credit_chunks))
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
        let mut statuses =
            Vec::from_iter(ids.iter().map(|id| Ok(get_absent_status(id.expiry_height, view))));
        let mut builder = StatusBuilder::new(self, view);
        for ((&shard, indexes), (lookups, proved_chunks)) in groups.iter().zip(results.await) {
            let mut transactions = HashMap::new();
            for ProvedChunk { height, transactions: proved, .. } in &proved_chunks {
                transactions.extend(proved.iter().map(|(index, one, _)| ((*height, *index), one)));
            }
            let mut executions = Vec::new();
            for (&index, lookup) in indexes.iter().zip(lookups) {
                match lookup {
                    Ok(execution) => executions.extend(execution.map(|one| (index, one))),
                    Err(problem) => statuses[index] = Err(problem),
                }
            }
            // In this order, each chunk is loaded at most once, and only one is kept.
            executions.sort_by_key(|(_, execution)| execution.height);
            for group in
                Vec::from_iter(executions.chunk_by(|left, right| left.1.height == right.1.height))
            {
                run_in_memory_scope(async {
                    for &(index, execution) in group {
                        let transaction = transactions.get(&(execution.height, execution.index));
                        let status = builder.build_status(shard, execution, transaction.copied());
                        statuses[index] = status.await.map(|(status, _)| status);
                    }
                    builder.debit_chunk = None;
                })
                .await;
            }
        }
        statuses
    }

    /// Returns the status of `id` at `view` or, with `wait`, at the first later head at which it has
    /// reached that stage or the deadline has passed.
    pub(crate) async fn read_transaction(
        self: &Arc<Self>,
        id: TransactionId,
        mut view: Arc<BlockView>,
        wait: Wait,
        includes_proof: bool,
        confirmation: Confirmation,
    ) -> Result<TransactionResponse, Problem> {
        let shard = self.spec.get_shard(id.from);
        let mut found =
            self.search_replicas(Route::new(self, shard), vec![id], &view, confirmation).await;
        let (status, credit_chunks) = loop {
            let status = match found.get_execution(&id) {
                Ok(Some(execution)) => {
                    let transaction = &found.proved_chunks[0].transactions[0].1;
                    StatusBuilder::new(self, &view)
                        .build_status(shard, execution, Some(transaction))
                        .await
                }
                Ok(None) => Ok((get_absent_status(id.expiry_height, &view), CreditChunks::new())),
                Err(problem) => Err(problem),
            };
            match self
                .continue_wait(
                    Subject::Transaction(id),
                    wait,
                    status.as_ref().map(|(status, _)| status.state),
                    &view,
                )
                .await
            {
                Some(next_view) => view = next_view,
                None => break status?,
            }
            if found.proved_chunks.is_empty() {
                found = self
                    .search_replicas(Route::new(self, shard), vec![id], &view, confirmation)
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
        if found.get_execution(&id)?.is_none() {
            return Ok(response);
        }

        let ProvedChunk { height, mut transactions, proof: path } = found.proved_chunks.remove(0);
        let (index, transaction, outcome) = transactions.remove(0);
        response.payment_id = transaction.replay_key.get_payment_id();
        response.operation =
            Some(OperationJson::from_operation(&self.spec, &transaction.operation));
        if includes_proof {
            let mut credits = Vec::with_capacity(credit_chunks.len());
            for (destination, credit_height) in credit_chunks {
                credits.push(self.prove_chunk(destination, credit_height).await?);
            }
            let mut credits = credits.into_iter();
            let (credit, further_credits) = (credits.next(), credits.collect());
            let (transaction, outcome) = (Encoded(transaction), Encoded(outcome));
            let debit = self.prove_chunk(shard, height).await?;
            response.proof = Some(TransactionProof {
                debit,
                transaction,
                outcome,
                index,
                path,
                credit,
                further_credits,
            });
        }
        Ok(response)
    }
}

pub(super) fn get_absent_status(expiry_height: Height, view: &BlockView) -> TransactionStatus {
    let is_expired = expiry_height <= view.height();
    if is_expired { TransactionState::Expired } else { TransactionState::Pending }.into()
}
