//! The status of transactions.
//!
//! A replica of the sender's shard supplies only the execution. The credit follows from this node's
//! own chunk headers. Absence has no short proof, so a final answer that rests on it needs this
//! node's own index or two other replicas that agree.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use basalt_api::{
    Encoded, ErrorCode, OperationJson, Problem, TransactionProof, TransactionResponse,
    TransactionState, TransactionStatus, WaitStage,
};
use basalt_trie::compute_root;
use basalt_types::{BatchId, Height, ShardId, TransactionId};
use futures::future::join_all;
use tokio::time::Instant;

use crate::index::{Execution, Lookup};
use crate::replica::{OutcomesQuery, OutcomesReply, ProvedChunk};
use crate::{Gateway, chain_view::BlockView, routing::Route};

/// Number of other replicas that must report an absence on which a final answer rests.
const ABSENCE_CONFIRMATION_COUNT: u8 = 2;

/// Whether the caller turns a `pending` status into a final answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Confirmation {
    ExpiredOnly,
    EveryAbsence,
}

/// What the replicas of one shard know about some of its transactions.
struct ShardLookups {
    lookups: Vec<Lookup>,
    /// The verified proofs of the executions that other replicas reported.
    proved_chunks: Vec<ProvedChunk>,
}

impl Gateway {
    /// Returns the status of each id as of `view`.
    pub(crate) async fn read_statuses(
        self: &Arc<Self>,
        ids: &[TransactionId],
        view: &BlockView,
        confirmation: Confirmation,
    ) -> Vec<TransactionStatus> {
        let groups = self.group_by_shard(ids.iter().map(|id| id.from).enumerate());
        let results = join_all(groups.iter().map(|(&shard, indexes)| async move {
            let shard_ids = indexes.iter().map(|&index| ids[index]).collect();
            let lookups =
                self.find_transactions(shard, shard_ids, view, confirmation).await.lookups;
            self.derive_statuses(
                shard,
                indexes.iter().map(|&index| ids[index].expiry_height).zip(lookups).collect(),
                view,
            )
            .await
        }));
        let mut statuses = vec![TransactionState::Unknown.into(); ids.len()];
        let results = results.await;
        for (&index, status) in groups.values().flatten().zip(results.into_iter().flatten()) {
            statuses[index] = status;
        }
        statuses
    }

    /// Returns the status of `id` at `view` or, with `wait`, at the first later head at which it has
    /// reached that stage or the deadline has passed.
    pub(crate) async fn read_transaction(
        self: &Arc<Self>,
        id: TransactionId,
        mut view: Arc<BlockView>,
        wait: Option<(WaitStage, Instant)>,
        includes_proof: bool,
    ) -> Result<TransactionResponse, Problem> {
        let shard = self.spec.get_shard(id.from);
        let (mut lookup, mut proved_chunk) = (Lookup::Unknown, None);
        let status = loop {
            if !matches!(lookup, Lookup::Executed(_)) {
                let mut result = self
                    .find_transactions(shard, [id].into(), &view, Confirmation::ExpiredOnly)
                    .await;
                (lookup, proved_chunk) = (result.lookups[0], result.proved_chunks.pop());
            }
            let status =
                self.derive_statuses(shard, vec![(id.expiry_height, lookup)], &view).await[0];
            let Some((_, deadline)) = wait.filter(|(stage, deadline)| {
                !status.state.has_reached(*stage) && Instant::now() < *deadline
            }) else {
                break status;
            };
            match self.chain.wait_for_head(view.height().next(), deadline - Instant::now()).await {
                Ok(head) => view = head.view,
                Err(_) => break status,
            }
        };
        if status.state == TransactionState::Unknown {
            return Err(build_unknown_problem(shard));
        }
        let mut response = TransactionResponse {
            id,
            height: Some(view.height()),
            status,
            operation: None,
            proof: None,
        };
        if !status.state.is_executed() {
            return Ok(response);
        }

        let ProvedChunk { height, mut transactions, proof: path } = match proved_chunk {
            Some(proved_chunk) => proved_chunk,
            None => self.fetch_proved_chunk(id, &view).await?,
        };
        let (index, transaction, outcome) =
            transactions.pop().expect("a verified chunk has a transaction");
        response.operation =
            Some(OperationJson::from_operation(&self.spec, &transaction.operation));
        if includes_proof {
            let destination =
                Execution::new(height, index, &transaction, outcome, self.spec.shard_count())
                    .destination;
            let credit = match destination
                .filter(|destination| *destination != shard)
                .zip(status.credit_height)
            {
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

    async fn fetch_proved_chunk(
        self: &Arc<Self>,
        id: TransactionId,
        view: &BlockView,
    ) -> Result<ProvedChunk, Problem> {
        let shard = self.spec.get_shard(id.from);
        let query = OutcomesQuery { chunk_height: view.get_chunk_height(shard), ids: vec![id] };
        let mut route = Route::new(self, shard);
        while let Some(mut reply) = route.fetch_next_reply(&query).await {
            if (route.is_local()
                || self.verify_outcomes(&mut route, shard, &query, &reply).await.is_some())
                && let Some(proved_chunk) = reply.chunks.pop()
            {
                return Ok(proved_chunk);
            }
        }
        Err(build_unknown_problem(shard))
    }

    /// Converts pairs of an expiry height and a lookup into statuses.
    async fn derive_statuses(
        self: &Arc<Self>,
        source: ShardId,
        lookups: Vec<(Height, Lookup)>,
        view: &BlockView,
    ) -> Vec<TransactionStatus> {
        let mut credit_heights = HashMap::new();
        let mut statuses = Vec::with_capacity(lookups.len());
        for (expiry_height, lookup) in lookups {
            statuses.push(match lookup {
                Lookup::Unknown => TransactionState::Unknown.into(),
                Lookup::Absent if expiry_height <= view.height() => {
                    TransactionState::Expired.into()
                }
                Lookup::Absent => TransactionState::Pending.into(),
                Lookup::Executed(Execution { height, outcome, destination: None, .. }) => {
                    TransactionStatus::from_outcome(outcome, false, height, None)
                }
                Lookup::Executed(Execution {
                    height,
                    outcome,
                    destination: Some(destination),
                    ..
                }) => {
                    let batch = BatchId { height, source, destination };
                    let search = match credit_heights.entry(batch) {
                        Entry::Occupied(entry) => *entry.get(),
                        Entry::Vacant(entry) => {
                            *entry.insert(self.find_credit_height(batch, view).await.ok())
                        }
                    };
                    search.map_or(TransactionState::Unknown.into(), |credit_height| {
                        TransactionStatus::from_outcome(outcome, true, height, credit_height)
                    })
                }
            });
        }
        statuses
    }

    async fn find_transactions(
        self: &Arc<Self>,
        shard: ShardId,
        ids: Arc<[TransactionId]>,
        view: &BlockView,
        confirmation: Confirmation,
    ) -> ShardLookups {
        let chunk_height = view.get_chunk_height(shard);
        let local_lookups = self.search_local_index(shard, ids.clone(), chunk_height).await;
        let lookups = local_lookups.unwrap_or_else(|| vec![Lookup::Unknown; ids.len()]);
        let mut result = ShardLookups { lookups, proved_chunks: Vec::new() };

        // Each unresolved index is paired with the number of replicas that reported it absent.
        let mut unresolved: Vec<(usize, u8)> = (0..ids.len()).map(|index| (index, 0)).collect();
        let mut route = Route::new_remote(self, shard);
        loop {
            unresolved.retain(|(index, _)| result.lookups[*index] == Lookup::Unknown);
            if unresolved.is_empty() {
                return result;
            }
            let query = OutcomesQuery {
                chunk_height,
                ids: unresolved.iter().map(|(index, _)| ids[*index]).collect(),
            };
            let Some(reply) = route.fetch_next_reply(&query).await else { return result };
            let Some(executions) = self.verify_outcomes(&mut route, shard, &query, &reply).await
            else {
                continue;
            };
            for ((index, absence_count), is_absent) in unresolved.iter_mut().zip(reply.is_absent) {
                let id = &ids[*index];
                let is_final =
                    confirmation == Confirmation::EveryAbsence || id.expiry_height <= view.height();
                *absence_count += u8::from(is_absent);
                if let Some(execution) = executions[id] {
                    result.lookups[*index] = Lookup::Executed(execution);
                } else if is_absent && (!is_final || *absence_count >= ABSENCE_CONFIRMATION_COUNT) {
                    result.lookups[*index] = Lookup::Absent;
                }
            }
            result.proved_chunks.extend(reply.chunks);
        }
    }

    async fn search_local_index(
        &self,
        shard: ShardId,
        ids: Arc<[TransactionId]>,
        chunk_height: Height,
    ) -> Option<Vec<Lookup>> {
        let replica = self.replicas.get(&shard)?;
        replica.wait_for_index(chunk_height).await.ok()?;
        let index = replica.index.clone();
        self.limits
            .disk_reads
            .run_blocking(move || Ok(index.find_transactions(&ids, chunk_height)))
            .await
            .ok()
    }

    /// Returns the proved execution, if any, of each id of `query`. Returns `None` unless `reply`
    /// proves only requested transactions, each once, against this node's finalized headers.
    async fn verify_outcomes(
        self: &Arc<Self>,
        route: &mut Route<'_>,
        shard: ShardId,
        query: &OutcomesQuery,
        reply: &OutcomesReply,
    ) -> Option<HashMap<TransactionId, Option<Execution>>> {
        let mut executions: HashMap<_, _> = query.ids.iter().map(|id| (*id, None)).collect();
        for ProvedChunk { height, transactions, proof } in &reply.chunks {
            let mut is_valid = (Height(1)..=query.chunk_height).contains(height);
            let mut leaves = Vec::with_capacity(transactions.len());
            for (index, transaction, outcome) in transactions {
                let id = transaction.compute_id(self.spec.chain_id());
                let execution =
                    Execution::new(*height, *index, transaction, *outcome, self.spec.shard_count());
                is_valid &= executions.insert(id, Some(execution)) == Some(None);
                leaves.push((*index, outcome.compute_leaf_hash(&id.hash)));
            }
            if is_valid {
                let block = self.load_block(*height).await.ok()?.block;
                is_valid = block.body.find_chunk(shard).is_some_and(|chunk| {
                    compute_root(chunk.header.transaction_count, &leaves, proof)
                        == Ok(chunk.header.outcomes_root)
                });
            }
            if !is_valid {
                route.reject_reply();
                return None;
            }
        }
        Some(executions)
    }
}

pub(super) fn build_unknown_problem(shard: ShardId) -> Problem {
    let detail = format!(
        "too few reachable replicas of shard {shard} have the history of the transaction's validity window"
    );
    Problem::new(ErrorCode::HistoryUnavailable, detail)
}
