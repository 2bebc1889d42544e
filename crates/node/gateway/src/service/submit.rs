//! Submission of transactions to the replicas of their shards.

use std::sync::Arc;

use basalt_api::limits::MAX_BATCH_TRANSACTIONS;
use basalt_api::{
    BatchItem, BatchResponse, BinaryBatch, Disposition, ErrorCode, Problem, TransactionState,
    TransactionStatus,
};
use basalt_runtime::validate_transaction;
use basalt_types::{Height, ShardId, SignedTransaction};
use futures::future::join_all;

use crate::Gateway;
use crate::concurrency::check_item_count;
use crate::replica::{Admission, SubmitQuery};
use crate::routing::{Route, truncate_detail};

/// A replica admits transactions while it is at most this far behind the greatest known height.
/// Waiting for that exact height could make the transactions miss the next chunk.
const MAX_ADMISSION_LAG_BLOCKS: u64 = 2;

/// The result of one transaction, or `None` if a replica considers it invalid.
type Verdict = Option<Result<TransactionStatus, Problem>>;

impl Gateway {
    pub(crate) async fn submit_batch(
        self: &Arc<Self>,
        batch: BinaryBatch,
        min_height: Option<Height>,
    ) -> Result<BatchResponse, Problem> {
        let BinaryBatch { chain_id, transactions } = batch;
        check_item_count("transactions", transactions.len(), MAX_BATCH_TRANSACTIONS)?;
        if chain_id != *self.spec.chain_id() {
            let detail = format!("chain_id is {chain_id}, expected {}", self.spec.chain_id());
            return Err(Problem::new(ErrorCode::WrongChain, detail));
        }
        let check_static_rules = |signed: &SignedTransaction| {
            let error = validate_transaction(&self.spec, &signed.transaction).err()?;
            Some(Err(Problem::new(ErrorCode::InvalidTransaction, error)))
        };
        let mut verdicts: Vec<Verdict> = transactions.iter().map(check_static_rules).collect();

        let senders = transactions.iter().map(|signed| signed.transaction.from).enumerate();
        let groups = self.group_by_shard(senders.filter(|(index, _)| verdicts[*index].is_none()));
        let known_height = self.chain.get_head_height().max(min_height.unwrap_or_default());
        let submissions = join_all(groups.iter().map(|(&shard, indexes)| {
            let transactions = indexes.iter().map(|&index| transactions[index].clone()).collect();
            let min_height = known_height.saturating_sub(MAX_ADMISSION_LAG_BLOCKS);
            self.submit_to_shard(shard, SubmitQuery { min_height, transactions })
        }));
        let mut has_lost_reply = vec![false; transactions.len()];
        for (indexes, (shard_verdicts, is_lost)) in groups.values().zip(submissions.await) {
            for (&index, verdict) in indexes.iter().zip(shard_verdicts) {
                (verdicts[index], has_lost_reply[index]) = (verdict, is_lost);
            }
        }

        let refused = transactions.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_none());
        let refused: Vec<_> = refused.map(|(signed, _)| signed).collect();
        let (height, explanations) = Box::pin(self.explain_refusals(&refused, min_height)).await;
        let mut explanations = explanations.into_iter();

        let results = transactions.iter().zip(verdicts).zip(has_lost_reply).map(
            |((signed, verdict), is_lost)| {
                let id = signed.transaction.compute_id(&chain_id);
                match verdict
                    .or_else(|| explanations.next())
                    .expect("each refusal has an explanation")
                {
                    Ok(status) => BatchItem { id, status, error: None },
                    Err(mut problem) => {
                        // A replica whose reply was lost may have accepted what the next one refused.
                        if is_lost && problem.disposition == Disposition::NotAccepted {
                            problem.disposition = Disposition::Unknown;
                        }
                        BatchItem {
                            id,
                            status: TransactionState::Refused.into(),
                            error: Some(problem),
                        }
                    }
                }
            },
        );
        Ok(BatchResponse { height, results: results.collect() })
    }

    /// Returns a verdict per transaction, and whether any replica's reply was lost.
    async fn submit_to_shard(
        self: &Arc<Self>,
        shard: ShardId,
        query: SubmitQuery,
    ) -> (Vec<Verdict>, bool) {
        let mut admissions = vec![Admission::Unavailable; query.transactions.len()];
        let mut route = Route::new(self, shard);
        while admissions.contains(&Admission::Unavailable)
            && let Some(reply) = route.fetch_next_reply(&query).await
        {
            if reply.len() != admissions.len() {
                route.reject_reply();
                continue;
            }
            let undecided = admissions
                .iter_mut()
                .zip(reply)
                .filter(|(slot, _)| **slot == Admission::Unavailable);
            undecided.for_each(|(slot, admission)| *slot = admission);
        }
        let (has_lost_reply, route_problem) = (route.has_lost_reply(), route.into_problem());
        let verdicts = admissions.into_iter().map(|admission| match admission {
            Admission::Accepted => Some(Ok(TransactionState::Accepted.into())),
            Admission::Invalid => None,
            Admission::ExpiryTooFar => {
                let max_expiry_blocks = self.spec.parameters().max_expiry_blocks;
                let detail = format!("expiry_height must be at most max_expiry_blocks {max_expiry_blocks} above the next height");
                Some(Err(Problem::new(ErrorCode::ExpiryTooFar, detail)))
            }
            Admission::Congested(detail) => Some(Err(Problem::new(ErrorCode::Congested, truncate_detail(&detail)))),
            Admission::Unavailable => Some(Err(route_problem.clone())),
        });
        (verdicts.collect(), has_lost_reply)
    }
}
