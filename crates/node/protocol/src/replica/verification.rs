//! The jobs that check and verify submitted and forwarded transactions.
//!
//! One job checks a batch against the state. The mempool then refuses what it has no capacity for,
//! and a second job verifies the remaining signatures. While it has spare capacity, one job does both. A client's batch with an invalid signature
//! moves to a separate queue with one short job at a time, so it does not delay valid batches.

use std::collections::{BTreeMap, VecDeque};

use basalt_kernel::HeightJob;
use basalt_mempool::{AdmissionError, CheckedBatch, Mempool, Origin, check_transactions};
use basalt_types::{Hash, ShardId, SignedTransaction, ValidatorId};

use super::follower::Follower;
use super::job::{ReplicaJobResult, spawn_replica_computation};
use super::turn::CopyJob;
use crate::{Action, Lane, RequestId, context::Context};

/// Limit of the transactions under verification, for clients together and for each replica. A batch
/// may take half of what is free, so large batches leave capacity for small ones.
const MAX_VERIFYING_COUNT: usize = 32_768;
/// A client's batch counts as at least one transaction for this many signatures, which bounds its memory.
const SIGNATURES_PER_TRANSACTION: usize = 8;
/// The same for the unverified transactions of batches with an invalid signature.
const MAX_SEARCHED_COUNT: usize = 8192;
/// The number of signatures of such a batch that one job decides.
const SEARCH_STEP_COUNT: usize = 32;
/// This many batches of clients at a time, of up to this size, get the priority of witnesses, unless the
/// mempool is refusing. The others take several times as long on a busy machine.
const MAX_ELEVATED_BATCHES: usize = 2;
const MAX_ELEVATED_COUNT: usize = 2048;
/// What a transaction adds to the `input_bytes` of a job.
pub const TYPICAL_TRANSACTION_BYTES: usize = 150;
/// A replica whose state is further behind its head refuses transactions.
const MAX_LAG_BLOCKS: u64 = 3;

/// Returns whether the state of `follower` is recent enough to admit transactions.
pub(super) fn has_recent_state(context: &Context, follower: &Follower) -> bool {
    let lag = |height| context.chain.head.height().count_blocks_since(height);
    follower.get_view_height().is_some_and(|height| lag(height) <= MAX_LAG_BLOCKS)
}

/// Returns a function that checks transactions against the state of `follower`.
fn prepare_check(
    context: &Context,
    follower: &Follower,
) -> impl FnOnce(Vec<SignedTransaction>) -> CheckedBatch + use<> {
    let (spec, view) = (context.chain.spec.clone(), follower.view.clone());
    let (head_height, version) =
        (context.chain.head.height(), context.chain.head.ledger().rules().version);
    move |transactions| {
        let guard = view.read();
        let state = &guard.as_ref().expect("a state is never removed").state;
        let mut batch = check_transactions(&spec, state, head_height, transactions);
        batch.require_version(version);
        batch
    }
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
    /// `hashes` has that of each copy. `is_awaited` is that of the [`CopyJob`].
    Replica {
        id: ValidatorId,
        hashes: Vec<Hash>,
        is_awaited: bool,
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
    /// Whether the mempool has screened the batch between its first two jobs.
    pub(super) is_screened: bool,
    /// What the batch counts toward [`MAX_VERIFYING_COUNT`].
    weight: usize,
    lane: Lane,
    step: Step,
}

impl Verification {
    fn verify_signatures(mut self) -> Self {
        match self.sender.get_origin() {
            Origin::Client => self.batch.verify_valid_prefix(),
            Origin::Replica(_) => self.batch.verify_together(),
        }
        Self { step: Step::VerifyPrefix, ..self }
    }
}

/// Returns what `transactions` count toward [`MAX_VERIFYING_COUNT`]. Any batch fits an idle verifier.
fn compute_weight(transactions: &[SignedTransaction]) -> usize {
    let signature_count: usize =
        transactions.iter().map(|signed| signed.signatures.as_slice().len()).sum();
    (signature_count / SIGNATURES_PER_TRANSACTION)
        .min(MAX_VERIFYING_COUNT / 2)
        .max(transactions.len())
}

pub(super) struct Verifier {
    shard: ShardId,
    verifying_counts: BTreeMap<Origin, usize>,
    /// The batches with an invalid signature, which are served round-robin.
    search_queue: VecDeque<Verification>,
    /// The unverified transactions of the running search job, or 0 without one.
    searching_count: usize,
    /// The batches of clients on [`Lane::Validation`].
    elevated_count: usize,
}

impl Verifier {
    pub fn new(shard: ShardId) -> Self {
        let (verifying_counts, search_queue) = Default::default();
        Self { shard, verifying_counts, search_queue, searching_count: 0, elevated_count: 0 }
    }

    /// Starts the first job, or returns the refusal of all `transactions`.
    pub fn start_batch(
        &mut self,
        context: &mut Context,
        (follower, mempool): (&Follower, &Mempool),
        sender: Sender,
        transactions: Vec<SignedTransaction>,
        start_chunk_count: usize,
    ) -> Result<(), AdmissionError> {
        if !has_recent_state(context, follower) {
            return Err(AdmissionError::Unavailable);
        }
        let weight = compute_weight(&transactions);
        if transactions.is_empty() || !self.has_capacity(Origin::Client, weight) {
            return Err(AdmissionError::Overloaded);
        }
        let (check, count) = (prepare_check(context, follower), transactions.len());
        let is_elevated = self.elevated_count < MAX_ELEVATED_BATCHES
            && count <= MAX_ELEVATED_COUNT
            && !mempool.has_refusals();
        self.elevated_count += usize::from(is_elevated);
        let lane = if is_elevated { Lane::Validation } else { Lane::Background };
        self.spawn_check(
            context,
            mempool,
            (sender, lane),
            [count, weight],
            start_chunk_count,
            move || check(transactions),
        );
        Ok(())
    }

    /// Starts the first job for copies. `follower` must have a state. Copies that exceed the limit
    /// wait for a later job.
    pub fn start_copies(
        &mut self,
        context: &mut Context,
        (follower, mempool): (&Follower, &Mempool),
        CopyJob { batch, lane, is_awaited }: CopyJob,
        start_chunk_count: usize,
    ) {
        let (id, count) = (batch.origin, batch.count_copies());
        if is_awaited || self.has_capacity(Origin::Replica(id), count) {
            let sender = Sender::Replica { id, hashes: batch.list_hashes(), is_awaited };
            let check = prepare_check(context, follower);
            self.spawn_check(
                context,
                mempool,
                (sender, lane),
                [count; 2],
                start_chunk_count,
                move || batch.check_copies(check),
            );
        }
    }

    fn has_capacity(&self, origin: Origin, weight: usize) -> bool {
        self.verifying_counts.get(&origin).unwrap_or(&0) + 2 * weight <= MAX_VERIFYING_COUNT
    }

    fn spawn_check(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        (sender, lane): (Sender, Lane),
        [transaction_count, weight]: [usize; 2],
        start_chunk_count: usize,
        check: impl FnOnce() -> CheckedBatch + Send + 'static,
    ) {
        *self.verifying_counts.entry(sender.get_origin()).or_default() += weight;
        let is_screened = !mempool.has_spare_capacity(transaction_count);
        let name = if is_screened { "check_transactions" } else { "admit_transactions" };
        self.spawn_step(context, (lane, name), transaction_count, move || {
            let (batch, step) = (check(), Step::CheckState);
            let checked =
                Verification { sender, batch, start_chunk_count, is_screened, weight, lane, step };
            if is_screened { checked } else { checked.verify_signatures() }
        });
    }

    /// Continues after a job. Returns `verification` once it needs no further job.
    pub fn finish_step(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        mut verification: Verification,
    ) -> Option<Verification> {
        let origin = verification.sender.get_origin();
        mempool.observe_height_duration(context.get_time_since_height_start());
        match verification.step {
            Step::CheckState => {
                if let Sender::Replica { id, is_awaited: false, .. } = verification.sender {
                    mempool.screen_new_copies(&mut verification.batch, id);
                }
                mempool.screen_batch(&mut verification.batch, origin);
                verification.step = Step::VerifyPrefix;
                let (lane, count) = (verification.lane, verification.batch.count_unverified());
                if count == 0 {
                    return self.finish_step(context, mempool, verification);
                }
                self.spawn_step(context, (lane, "verify_transactions"), count, || {
                    verification.verify_signatures()
                });
                return None;
            }
            Step::VerifyPrefix => {
                *self.verifying_counts.entry(origin).or_default() -= verification.weight;
                self.elevated_count -=
                    usize::from(origin == Origin::Client && verification.lane == Lane::Validation);
                if verification.batch.count_unverified() == 0 {
                    return Some(verification);
                }
                if let Origin::Replica(id) = origin {
                    context.ban_peer(id, "it forwarded a transaction with an invalid signature");
                    mempool.remove_origin_copies(id);
                    return Some(verification);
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
            let count = self.searching_count.min(SEARCH_STEP_COUNT);
            self.spawn_step(
                context,
                (Lane::Background, "find_invalid_signatures"),
                count,
                move || {
                    next.batch.verify_next(SEARCH_STEP_COUNT);
                    next
                },
            );
        }
        finished
    }

    fn spawn_step(
        &self,
        context: &mut Context,
        (lane, name): (Lane, &'static str),
        transaction_count: usize,
        step: impl FnOnce() -> Verification + Send + 'static,
    ) {
        let input_bytes = transaction_count * TYPICAL_TRANSACTION_BYTES;
        let job = HeightJob { lane, input_bytes, ..HeightJob::new_urgent(name) };
        let work = move || ReplicaJobResult::TransactionsVerified(step());
        spawn_replica_computation(&mut context.outbox, self.shard, job, work);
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
