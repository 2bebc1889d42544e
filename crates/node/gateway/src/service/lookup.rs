//! The search for the executions of transactions on the replicas of one shard.
//!
//! Another node must prove each execution. Its claim of absence is enough for `pending`, but a final
//! answer rests only on this node's own index, or on the chunks of the whole validity window.

use std::collections::{HashMap, HashSet};
use std::{hash::Hash, sync::Arc};

use basalt_api::{ErrorCode, Problem};
use basalt_history::{Execution, Lookup};
use basalt_types::{Height, ShardId, Transaction, TransactionId};
use basalt_verify::check_outcomes;

use crate::replica::{OutcomesQuery, ProvedChunk};
use crate::{Gateway, chain_view::BlockView, routing::Route};

/// The absences that the caller turns into final answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Confirmation {
    ExpiredOnly,
    EveryAbsence,
}

/// What the replicas of one shard know about some of its transactions.
pub(super) struct ShardLookups {
    /// Has no entry for an unknown transaction.
    executions: HashMap<TransactionId, Option<Execution>>,
    /// The verified proofs of the executions.
    pub proved_chunks: Vec<ProvedChunk>,
    /// The transactions that are claimed absent, but whose validity windows are not retained.
    unretained_ids: HashSet<TransactionId>,
    /// Why any other transaction is unknown.
    problem: Problem,
    /// The height of the search, if an unexpired transaction may be waiting for its execution.
    pending_height: Option<Height>,
}

impl ShardLookups {
    /// Returns the execution of `id`, or `None` if it is absent. Missing history is a final error only
    /// once no later block can execute `id`.
    pub fn get_execution(&self, id: &TransactionId) -> Result<Option<Execution>, Problem> {
        self.executions.get(id).copied().ok_or_else(|| {
            let is_unretained = self.unretained_ids.contains(id);
            if (is_unretained || self.problem.code == ErrorCode::NotRetained)
                && self.pending_height.is_some_and(|height| height < id.expiry_height)
            {
                let detail = format!(
                    "earlier heights are not retained, but the transaction can still execute through \
                     expiry_height {}",
                    id.expiry_height
                );
                return Problem::new(ErrorCode::HistoryUnavailable, detail);
            }
            if !is_unretained {
                return self.problem.clone();
            }
            let detail = format!(
                "the blocks or chunks before expiry_height {} are not retained",
                id.expiry_height
            );
            Problem::new(ErrorCode::NotRetained, detail)
        })
    }

    fn add_executions(&mut self, gateway: &Gateway, chunks: Vec<ProvedChunk>) {
        for ProvedChunk { height, transactions, .. } in &chunks {
            for (index, transaction, outcome) in transactions {
                let execution = Execution::new(
                    *height,
                    *index,
                    transaction,
                    *outcome,
                    gateway.spec.shard_count(),
                );
                let id = transaction.compute_id(gateway.spec.chain_id());
                self.executions.insert(id, Some(execution));
            }
        }
        self.proved_chunks.extend(chunks);
    }
}

impl Gateway {
    /// Returns a lookup for each of `ids`, without the cost of proofs if the local index has them.
    /// The chunks have the transactions that it lacks.
    pub(super) async fn find_transactions(
        self: &Arc<Self>,
        shard: ShardId,
        ids: Arc<[TransactionId]>,
        view: &BlockView,
        confirmation: Confirmation,
    ) -> (Vec<Result<Option<Execution>, Problem>>, Vec<ProvedChunk>) {
        let local = self.search_local_index(shard, ids.clone(), view.get_chunk_height(shard)).await;
        let mut route = Route::new(self, shard);
        let lookups = local.unwrap_or_else(|problem| {
            route.skip_local_replica(problem);
            vec![Lookup::Unknown; ids.len()]
        });
        let unknown = ids.iter().zip(&lookups).filter(|(_, lookup)| **lookup == Lookup::Unknown);
        let unknown_ids = unknown.map(|(id, _)| *id).collect();
        let found = self.search_replicas(route, unknown_ids, view, confirmation).await;
        let results = ids.iter().zip(lookups).map(|(id, lookup)| match lookup {
            Lookup::Executed(execution) => Ok(Some(execution)),
            Lookup::Absent => Ok(None),
            Lookup::Unknown => found.get_execution(id),
        });
        (results.collect(), found.proved_chunks)
    }

    /// Asks one replica after another until each of `ids` is proved or absent.
    pub(super) async fn search_replicas(
        self: &Arc<Self>,
        mut route: Route<'_>,
        ids: Vec<TransactionId>,
        view: &BlockView,
        confirmation: Confirmation,
    ) -> ShardLookups {
        let shard = route.shard;
        let mut query = OutcomesQuery { chunk_height: view.get_chunk_height(shard), ids };
        let (executions, problem) = (HashMap::new(), route.build_problem());
        let mut found = ShardLookups {
            executions,
            proved_chunks: Vec::new(),
            unretained_ids: HashSet::new(),
            problem,
            pending_height: (confirmation == Confirmation::ExpiredOnly).then(|| view.height()),
        };
        let mut scan_problem = None;
        while !query.ids.is_empty()
            && let Some(mut reply) = route.fetch_next_reply(&query).await
        {
            let get_key = |id, _: &Transaction| Some(id);
            if !self
                .accept_outcomes(
                    &mut route,
                    query.chunk_height,
                    &query.ids,
                    get_key,
                    &mut reply.chunks,
                )
                .await
            {
                continue;
            }
            let mut unproved_ids = Vec::new();
            for (id, _) in query.ids.iter().zip(reply.is_absent).filter(|(_, is_absent)| *is_absent)
            {
                let is_final =
                    confirmation == Confirmation::EveryAbsence || id.expiry_height <= view.height();
                if is_final && !route.is_local() {
                    unproved_ids.push(*id);
                } else {
                    found.executions.insert(*id, None);
                }
            }
            unproved_ids.retain(|id| !found.unretained_ids.contains(id));
            if !unproved_ids.is_empty() && scan_problem.is_none() {
                let scan =
                    Box::pin(self.scan_validity_windows(shard, &unproved_ids, query.chunk_height))
                        .await;
                found.executions.extend(scan.examined_ids.into_iter().map(|id| (id, None)));
                found.unretained_ids.extend(scan.unretained_ids);
                found.add_executions(self, scan.executions);
                if unproved_ids.iter().any(|id| matches!(found.executions.get(id), Some(Some(_)))) {
                    route.reject_reply();
                }
                scan_problem =
                    scan.problem.map(|problem| Problem { missing_heights: None, ..problem });
            }
            found.add_executions(self, reply.chunks);
            if let Some(problem) = reply.problem {
                route.record_problem(problem);
            }
            query.ids.retain(|id| !found.executions.contains_key(id));
        }
        ShardLookups { problem: scan_problem.unwrap_or_else(|| route.build_problem()), ..found }
    }

    async fn search_local_index(
        &self,
        shard: ShardId,
        ids: Arc<[TransactionId]>,
        chunk_height: Height,
    ) -> Result<Vec<Lookup>, Problem> {
        let Some(replica) = self.replicas.get(&shard) else {
            return Ok(vec![Lookup::Unknown; ids.len()]);
        };
        replica.wait_for_index(chunk_height).await?;
        if let Some(lookups) = replica.index.find_recent_transactions(&ids, chunk_height) {
            return Ok(lookups);
        }
        let index = replica.index.clone();
        self.limits
            .disk_reads
            .run_blocking(move || Ok(index.find_transactions(&ids, chunk_height)))
            .await
    }

    /// Returns whether `chunks`, the latest reply of `route`, match this node's finalized headers
    /// and have only transactions with distinct ones of `keys`. Otherwise it records the failure.
    /// It removes each chunk whose block is unavailable, and records that too.
    pub(super) async fn accept_outcomes<K: Copy + Eq + Hash>(
        self: &Arc<Self>,
        route: &mut Route<'_>,
        chunk_height: Height,
        keys: &[K],
        get_key: impl Fn(TransactionId, &Transaction) -> Option<K>,
        chunks: &mut Vec<ProvedChunk>,
    ) -> bool {
        if route.is_local() {
            return true;
        }
        let mut unproved: HashSet<K> = keys.iter().copied().collect();
        for chunk in std::mem::take(chunks) {
            let ProvedChunk { height, transactions, proof } = &chunk;
            let mut is_valid =
                !transactions.is_empty() && (Height(1)..=chunk_height).contains(height);
            let mut leaves = Vec::with_capacity(transactions.len());
            for (index, transaction, outcome) in transactions {
                let id = transaction.compute_id(self.spec.chain_id());
                is_valid &= get_key(id, transaction).is_some_and(|key| unproved.remove(&key));
                leaves.push((*index, outcome.compute_leaf_hash(&id.hash)));
            }
            if is_valid {
                let finalized = match self.load_block(*height).await {
                    Ok(finalized) => finalized,
                    Err(problem) => {
                        route.record_problem(Problem { missing_heights: None, ..problem });
                        continue;
                    }
                };
                is_valid = finalized
                    .block
                    .body
                    .find_chunk(route.shard)
                    .is_some_and(|chunk| check_outcomes(&chunk.header, &leaves, proof).is_ok());
            }
            if !is_valid {
                route.reject_reply();
                return false;
            }
            chunks.push(chunk);
        }
        true
    }
}
