//! The status of payments by sender and id.
//!
//! The shard's payment set proves that an id is unused; for a pruned id, a past set does. The
//! transaction that used an id comes from the history index, which outlasts the set.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::{mem::take, sync::Arc};

use basalt_api::{
    AbsenceProof, Encoded, ErrorCode, OperationJson, OutcomeLeaf, OutcomesProof, PaymentKey,
    PaymentStatus, PaymentsProof, Problem, TransactionState,
};
use basalt_history::Execution;
use basalt_types::{Height, ShardId, Transaction, TransactionId};
use basalt_verify::is_absence_decisive;
use futures::future::join_all;

use super::payment_set::UnusedPayments;
use super::status::StatusBuilder;
use super::wait::{Subject, Wait};
use crate::replica::{PaymentOutcomesQuery, ProvedChunk};
use crate::{Gateway, chain_view::BlockView, routing::Route};

/// Each past set that a request needs may cost a replay and a proof of all the shard's keys.
const MAX_PAST_SETS_PER_SHARD: usize = 4;

/// The statuses of some payments as of one block, with the parts of their proof.
#[derive(Default)]
pub(crate) struct PaymentFindings {
    statuses: HashMap<PaymentKey, Result<PaymentStatus, Problem>>,
    chunks: Vec<(ShardId, ProvedChunk)>,
    /// The chunks that applied credits, each with its payments.
    credits: BTreeMap<(Height, ShardId), Vec<PaymentKey>>,
    absences: Vec<AbsenceProof>,
    /// A block at which a further look-up may find a status that is unknown at this one.
    later_view: Option<Arc<BlockView>>,
}

impl PaymentFindings {
    /// Returns the status of `key`, which must be a requested one, or the reason why it is unknown.
    pub fn get_status(&self, key: &PaymentKey) -> Result<PaymentStatus, Problem> {
        self.statuses[key].clone()
    }

    /// Makes `problem` the result of `keys`, except for those that a retry may already decide.
    fn record_problem(&mut self, keys: impl IntoIterator<Item = PaymentKey>, problem: &Problem) {
        for key in keys {
            let is_retryable = matches!(self.statuses.get(&key), Some(Err(old)) if old.retryable);
            if problem.retryable || !is_retryable {
                self.statuses.insert(key, Err(problem.clone()));
            }
        }
    }
}

impl Gateway {
    pub(crate) async fn find_payments(
        self: &Arc<Self>,
        keys: &[PaymentKey],
        view: &Arc<BlockView>,
    ) -> PaymentFindings {
        let groups = self.group_by_shard(keys.iter().map(|key| key.from).enumerate());
        let searches = groups.into_iter().map(|(shard, indexes)| {
            self.find_shard_payments(
                shard,
                indexes.into_iter().map(|index| keys[index]).collect(),
                view,
            )
        });
        let mut findings = PaymentFindings::default();
        for PaymentFindings { statuses, chunks, credits, absences, later_view } in
            join_all(searches).await
        {
            findings.statuses.extend(statuses);
            findings.chunks.extend(chunks);
            for (chunk, keys) in credits {
                findings.credits.entry(chunk).or_default().extend(keys);
            }
            findings.absences.extend(absences);
            findings.later_view =
                findings.later_view.into_iter().chain(later_view).max_by_key(|view| view.height());
        }
        findings
    }

    /// Like [`Self::find_payments`], at `view` or, if a late chunk requires it, at a later block.
    pub(crate) async fn find_recent_payments(
        self: &Arc<Self>,
        keys: &[PaymentKey],
        view: Arc<BlockView>,
    ) -> (Arc<BlockView>, PaymentFindings) {
        let mut findings = self.find_payments(keys, &view).await;
        match findings.later_view.take() {
            Some(view) => (view.clone(), Box::pin(self.find_payments(keys, &view)).await),
            None => (view, findings),
        }
    }

    /// Looks up `key` at each head from `view` on, until `wait` ends or the payment is still unused
    /// at the expiry of `attempt`.
    pub(crate) async fn wait_for_payment(
        self: &Arc<Self>,
        key: PaymentKey,
        mut view: Arc<BlockView>,
        wait: Wait,
        attempt: Option<TransactionId>,
    ) -> (Arc<BlockView>, PaymentFindings) {
        let subject = attempt.map_or(Subject::Payment(key), |id| Subject::Attempt(id, key));
        loop {
            let findings;
            (view, findings) = self.find_recent_payments(&[key], view).await;
            let state = findings.statuses[&key].as_ref().map(|payment| payment.status.state);
            let is_expired = state == Ok(TransactionState::Pending)
                && attempt.is_some_and(|id| id.expiry_height <= view.height());
            match self.continue_wait(subject, wait.filter(|_| !is_expired), state, &view).await {
                Some(next_view) => view = next_view,
                None => return (view, findings),
            }
        }
    }

    /// Takes the proof of `findings`. Each status that it cannot prove becomes an error.
    pub(crate) async fn prove_payments(
        self: &Arc<Self>,
        findings: &mut PaymentFindings,
    ) -> PaymentsProof {
        let mut proof =
            PaymentsProof { absences: take(&mut findings.absences), ..PaymentsProof::default() };
        // Each view is derived from the cached one below it.
        findings.chunks.sort_by_key(|(_, chunk)| chunk.height);
        for (shard, ProvedChunk { height, transactions, proof: path }) in take(&mut findings.chunks)
        {
            let chunk = match self.prove_chunk(shard, height).await {
                Ok(chunk) => chunk,
                Err(problem) => {
                    let keys =
                        transactions.iter().map(|entry| PaymentKey::from_transaction(&entry.1));
                    findings.record_problem(keys.flatten(), &problem);
                    continue;
                }
            };
            let leaves = transactions.into_iter().map(|(index, transaction, outcome)| {
                OutcomeLeaf { index, transaction: Encoded(transaction), outcome: Encoded(outcome) }
            });
            proof.chunks.push(OutcomesProof { chunk, leaves: leaves.collect(), path });
        }
        for ((height, shard), keys) in take(&mut findings.credits) {
            match self.prove_chunk(shard, height).await {
                Ok(chunk) => proof.credits.push(chunk),
                Err(problem) => findings.record_problem(keys, &problem),
            }
        }
        proof
    }

    async fn find_shard_payments(
        self: &Arc<Self>,
        shard: ShardId,
        keys: Vec<PaymentKey>,
        view: &Arc<BlockView>,
    ) -> PaymentFindings {
        let (mut findings, mut later_view) = (PaymentFindings::default(), None);
        match self.find_unused_payments(shard, &keys, view).await {
            Ok(UnusedPayments { unused, proof, state_view }) => {
                findings.absences.extend((!unused.is_empty()).then_some(proof));
                findings
                    .statuses
                    .extend(unused.into_iter().map(|(key, state)| (key, Ok(state.into()))));
                // A chunk that executed through `view` may have become final after it. Its ids are
                // then neither proved unused nor found at `view`.
                let chunk_height = view.get_chunk_height(shard);
                if chunk_height < view.height() && chunk_height < state_view.get_chunk_height(shard)
                {
                    later_view = Some(state_view);
                }
            }
            Err(problem) => {
                findings.statuses.extend(keys.iter().map(|key| (*key, Err(problem.clone()))));
            }
        }
        let open_keys = keys.iter().filter(|key| !findings.statuses.contains_key(key));
        let mut query = PaymentOutcomesQuery {
            chunk_height: view.get_chunk_height(shard),
            keys: open_keys.copied().collect(),
        };
        let (mut route, mut builder) = (Route::new(self, shard), StatusBuilder::new(self, view));
        // A replica that is ahead of `view` may have pruned once more.
        let bound_ms = view.summaries[shard.as_index()].payments.next_pruned_before_ms;
        let is_old = |key: &PaymentKey| key.payment_id.get_created_ms() < bound_ms;
        self.find_executions(&mut findings, &mut builder, &mut route, &mut query).await;
        let old_keys = query.keys.iter().copied().filter(is_old).collect();
        let past_failure =
            Box::pin(self.add_past_absences(&mut findings, shard, &keys, old_keys)).await.err();
        query.keys.retain(|key| !findings.statuses.contains_key(key));
        findings.later_view = later_view.filter(|_| !query.keys.is_empty());
        let problem = match &findings.later_view {
            Some(later_view) => {
                let detail =
                    format!("the payment needs an answer at height {}", later_view.height());
                Problem::new(ErrorCode::NodeBehind, detail)
            }
            None => route.build_problem(),
        };
        findings.statuses.extend(query.keys.iter().map(|key| (*key, Err(problem.clone()))));
        if let Some((undecided_keys, problem)) = past_failure {
            let open_keys = query.keys.into_iter().filter(|key| undecided_keys.contains(key));
            findings.record_problem(open_keys, &problem);
        }
        findings
    }

    /// Adds the executions that the sources of `route` prove, and removes their keys from `query`.
    async fn find_executions(
        self: &Arc<Self>,
        findings: &mut PaymentFindings,
        builder: &mut StatusBuilder<'_>,
        route: &mut Route<'_>,
        query: &mut PaymentOutcomesQuery,
    ) {
        while !query.keys.is_empty()
            && let Some(mut reply) = route.fetch_next_reply(query).await
        {
            let get_key = |_, transaction: &Transaction| PaymentKey::from_transaction(transaction);
            if !self
                .accept_outcomes(route, query.chunk_height, &query.keys, get_key, &mut reply.chunks)
                .await
            {
                continue;
            }
            for chunk in reply.chunks {
                self.add_executions(findings, builder, route.shard, chunk).await;
            }
            if let Some(problem) = reply.problem {
                route.record_problem(problem);
            }
            query.keys.retain(|key| !findings.statuses.contains_key(key));
        }
    }

    /// Adds the statuses of those `open_keys` that a past set proves to have expired. An id that
    /// such a set has gets no status. Fails with the keys that no set decided, and the cause.
    async fn add_past_absences(
        self: &Arc<Self>,
        findings: &mut PaymentFindings,
        shard: ShardId,
        keys: &[PaymentKey],
        open_keys: Vec<PaymentKey>,
    ) -> Result<(), (HashSet<PaymentKey>, Problem)> {
        let mut open_keys = HashSet::<PaymentKey>::from_iter(open_keys);
        let detail = format!("a request reads at most {MAX_PAST_SETS_PER_SHARD} past payment sets");
        let mut problem = Problem::new(ErrorCode::Overloaded, detail);
        for _ in 0..MAX_PAST_SETS_PER_SHARD {
            let ids =
                Vec::from_iter(BTreeSet::from_iter(open_keys.iter().map(|key| key.payment_id)));
            if ids.is_empty() {
                break;
            }
            match self.fetch_past_absence(shard, keys, &ids).await {
                Ok((proof, expired)) => {
                    let expired = expired.into_iter().filter(|(key, _)| open_keys.contains(key));
                    findings.statuses.extend(expired.map(|(key, state)| (key, Ok(state.into()))));
                    open_keys
                        .retain(|key| !is_absence_decisive(&proof, &self.spec, key.payment_id));
                    findings.absences.push(proof);
                }
                Err(cause) => {
                    problem = cause;
                    break;
                }
            }
        }
        if open_keys.is_empty() { Ok(()) } else { Err((open_keys, problem)) }
    }

    async fn add_executions(
        &self,
        findings: &mut PaymentFindings,
        builder: &mut StatusBuilder<'_>,
        shard: ShardId,
        chunk: ProvedChunk,
    ) {
        for (index, transaction, outcome) in &chunk.transactions {
            let execution = Execution::new(
                chunk.height,
                *index,
                transaction,
                *outcome,
                self.spec.shard_count(),
            );
            let key = PaymentKey::from_transaction(transaction);
            let status = builder.build_status(shard, execution, Some(transaction)).await;
            let payment = status.map(|(status, credit_chunks)| {
                for (destination, height) in credit_chunks {
                    findings.credits.entry((height, destination)).or_default().extend(key);
                }
                let id = transaction.compute_id(self.spec.chain_id());
                let operation = OperationJson::from_operation(&self.spec, &transaction.operation);
                PaymentStatus { id: Some(id), status, operation: Some(operation) }
            });
            findings.statuses.extend(key.zip(Some(payment)));
        }
        findings.chunks.push((shard, chunk));
    }
}
