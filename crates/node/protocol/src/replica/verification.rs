//! The jobs that check and verify submitted and forwarded transactions.
//!
//! One job checks a batch against the state. The mempool then refuses what it has no capacity for,
//! and a second job verifies the remaining signatures. A client's batch with an invalid signature
//! moves to a separate queue with one short job at a time, so it does not delay valid batches.

use std::collections::{BTreeMap, VecDeque};

use basalt_mempool::{AdmissionError, CheckedBatch, Mempool, Origin, check_transactions};
use basalt_store::Store;
use basalt_types::{PublicKey, ShardId, SignedTransaction, ValidatorId};

use super::follower::Follower;
use super::job::{ReplicaJobResult, spawn_replica_job};
use crate::{Action, Lane, RequestId, context::Context};

/// Limit of the transactions under verification, for clients together and for each replica. A batch
/// may take half of what is free, so large batches leave capacity for small ones.
const MAX_VERIFYING_COUNT: usize = 32_768;
/// The same for the unverified transactions of batches with an invalid signature.
const MAX_SEARCHED_COUNT: usize = 8192;
/// The number of signatures of such a batch that one job decides.
const SEARCH_STEP_COUNT: usize = 32;
/// A replica whose state is further behind its head refuses transactions.
const MAX_LAG_BLOCKS: u64 = 3;

/// Returns whether the state of `follower` is recent enough to admit transactions.
pub(super) fn has_recent_state(context: &Context, follower: &Follower) -> bool {
    let lag = |height| context.chain.head.height().count_blocks_since(height);
    follower.get_view_height().is_some_and(|height| lag(height) <= MAX_LAG_BLOCKS)
}

/// A submission whose early retries have been refused.
#[derive(Clone)]
pub(super) struct ClientRequest {
    pub id: RequestId,
    /// For each transaction, its refusal, or `None` if it is in the batch.
    pub early_refusals: Vec<Option<AdmissionError>>,
}

impl ClientRequest {
    /// Returns the response, given the result of each transaction of the batch.
    pub fn build_response(
        self,
        batch_results: impl IntoIterator<Item = Result<(), AdmissionError>>,
    ) -> Action {
        let mut batch_results = batch_results.into_iter();
        let results = self.early_refusals.into_iter().map(|refusal| {
            refusal.map_or_else(|| batch_results.next().expect("the batch has it"), Err)
        });
        Action::Submitted { request: self.id, results: results.collect() }
    }
}

/// Who sent a list of transactions.
pub(super) enum Sender {
    Client(ClientRequest),
    /// A validator that is removed or no replica, such as a [former one](super::handoff). It counts as a client.
    OtherValidator,
    /// `public_keys` has the key under which the replica verified each transaction.
    Replica {
        id: ValidatorId,
        public_keys: Vec<PublicKey>,
    },
}

impl Sender {
    pub fn get_origin(&self) -> Origin {
        match *self {
            Self::Client(_) | Self::OtherValidator => Origin::Client,
            Self::Replica { id, .. } => Origin::Replica(id),
        }
    }
}

enum Step {
    CheckState,
    VerifyPrefix,
    SearchInvalid,
}

/// A batch between two jobs.
pub(crate) struct Verification {
    pub(super) sender: Sender,
    pub(super) batch: CheckedBatch,
    /// Number of chunks that had been applied when the first job was queued.
    pub(super) start_chunk_count: usize,
    transaction_count: usize,
    step: Step,
}

pub(super) struct Verifier {
    shard: ShardId,
    verifying_counts: BTreeMap<Origin, usize>,
    /// The batches with an invalid signature, which are served round-robin.
    search_queue: VecDeque<Verification>,
    /// The unverified transactions of the running search job, or 0 without one.
    searching_count: usize,
}

impl Verifier {
    pub fn new(shard: ShardId) -> Self {
        let (verifying_counts, search_queue) = Default::default();
        Self { shard, verifying_counts, search_queue, searching_count: 0 }
    }

    /// Starts the first job, or returns the refusal of all `transactions`.
    pub fn start_batch(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        sender: Sender,
        transactions: Vec<SignedTransaction>,
        start_chunk_count: usize,
    ) -> Result<(), AdmissionError> {
        let (transaction_count, head_height) = (transactions.len(), context.chain.head.height());
        if !has_recent_state(context, follower) {
            return Err(AdmissionError::Unavailable);
        }
        let verifying_count = self.verifying_counts.entry(sender.get_origin()).or_default();
        if transaction_count == 0 || *verifying_count + 2 * transaction_count > MAX_VERIFYING_COUNT
        {
            return Err(AdmissionError::Overloaded);
        }
        *verifying_count += transaction_count;
        let (spec, view) = (context.chain.spec.clone(), follower.view.clone());
        let version = context.chain.head.ledger().rules().version;
        self.spawn_step(context, "check_transactions", move || {
            let guard = view.read();
            let state = &guard.as_ref().expect("a state is never removed").state;
            let mut batch = check_transactions(&spec, state, head_height, transactions);
            drop(guard);
            batch.require_version(version);
            if let Sender::Replica { public_keys, .. } = &sender {
                // Around a key rotation, an honest replica may have used another key.
                batch.require_keys(public_keys);
            }
            let step = Step::CheckState;
            Verification { sender, batch, start_chunk_count, transaction_count, step }
        });
        Ok(())
    }

    /// Continues after a job. Returns `verification` once it needs no further job.
    pub fn finish_step(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        mut verification: Verification,
    ) -> Option<Verification> {
        let origin = verification.sender.get_origin();
        match verification.step {
            Step::CheckState => {
                mempool.observe_height_duration(context.get_time_since_height_start());
                mempool.screen_batch(&mut verification.batch, origin);
                verification.step = Step::VerifyPrefix;
                if verification.batch.count_unverified() == 0 {
                    return self.finish_step(context, mempool, verification);
                }
                self.spawn_step(context, "verify_transactions", move || {
                    verification.batch.verify_valid_prefix();
                    verification
                });
                return None;
            }
            Step::VerifyPrefix => {
                *self.verifying_counts.entry(origin).or_default() -= verification.transaction_count;
                if verification.batch.count_unverified() == 0 {
                    return Some(verification);
                }
                if let Origin::Replica(id) = origin {
                    context.ban_peer(id, "it forwarded a transaction with an invalid signature");
                    return None;
                }
                let queued = self.search_queue.iter().map(|queued| queued.batch.count_unverified());
                let used_count = self.searching_count + queued.sum::<usize>();
                let max_count = MAX_SEARCHED_COUNT.saturating_sub(used_count) / 2;
                verification.batch.truncate_unverified(max_count.max(1));
                verification.step = Step::SearchInvalid;
            }
            Step::SearchInvalid => self.searching_count = 0,
        }
        let mut finished = Some(verification);
        self.search_queue.extend(finished.take_if(|pending| pending.batch.count_unverified() > 0));
        if self.searching_count == 0
            && let Some(mut next) = self.search_queue.pop_front()
        {
            self.searching_count = next.batch.count_unverified();
            self.spawn_step(context, "find_invalid_signatures", move || {
                next.batch.verify_next(SEARCH_STEP_COUNT);
                next
            });
        }
        finished
    }

    fn spawn_step(
        &self,
        context: &mut Context,
        name: &'static str,
        step: impl FnOnce() -> Verification + Send + 'static,
    ) {
        let work = move |_: &Store| Ok(ReplicaJobResult::TransactionsVerified(step()));
        spawn_replica_job(&mut context.outbox, self.shard, Lane::Background, name, work);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn response_has_early_refusals_and_batch_results_in_the_order_of_the_request() {
        let refusal = AdmissionError::ShardBacklog { shard: ShardId(0) };
        let early_refusals = vec![None, Some(refusal.clone()), None, Some(refusal.clone())];
        let request = ClientRequest { id: RequestId(1), early_refusals };
        let response = request.build_response([Ok(()), Err(AdmissionError::Overloaded)]);
        let Action::Submitted { results, .. } = response else { panic!("unexpected action") };
        let expected =
            [Ok(()), Err(refusal.clone()), Err(AdmissionError::Overloaded), Err(refusal)];
        assert_eq!(results, expected);
    }
}
