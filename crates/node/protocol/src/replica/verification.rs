//! The jobs that check and verify submitted and forwarded transactions.
//!
//! One job checks a batch against the state. The mempool then refuses what it has no capacity for,
//! and a second job verifies the remaining signatures. While it has spare capacity, one job does both. A client's batch with an invalid signature
//! moves to a separate queue with one short job at a time, so it does not delay valid batches.

use std::collections::{BTreeMap, VecDeque};
use std::{ops::Add, time::Duration};

use basalt_kernel::HeightJob;
use basalt_mempool::{AdmissionError, CheckedBatch, Mempool, Origin, check_transactions};
use basalt_runtime::{MemoryBytes, Quantity, TRANSFER_MEMORY_BYTES, estimate_memory_bytes};
use basalt_types::{Hash, ShardId, SignedTransaction, ValidatorId};

use super::follower::Follower;
use super::job::{ReplicaJobResult, spawn_replica_computation};
use super::turn::CopyJob;
use crate::{Action, Lane, RequestId, context::Context, recovery::RestartAdmission};

/// Limit of the memory under verification, for clients together and for each replica. A batch may take half
/// of what is free, so large batches leave capacity for small ones.
const MAX_VERIFYING_BYTES: MemoryBytes = MemoryBytes(32_768 * TRANSFER_MEMORY_BYTES.0);
/// On busy cores, a client's batch is also refused if those of its size class and below need longer than this
/// and exceed the minimum.
/// A gateway sends a batch that waits for seconds to further replicas, which multiplies the overload.
const MAX_CLIENT_WAIT_MS: u32 = 1000;
const MIN_CLIENT_BYTES: MemoryBytes = MemoryBytes(256 * TRANSFER_MEMORY_BYTES.0);
/// The sizes in one class differ by less than a factor of 4.
const SIZE_CLASS_COUNT: usize = 8;
/// The limit for the batches that have only freezes. Anyone can claim urgency, so it is small.
const MAX_URGENT_BYTES: MemoryBytes = MemoryBytes(1024 * TRANSFER_MEMORY_BYTES.0);
/// The limit for the number of unverified transactions of batches with an invalid signature.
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
    shard: ShardId,
) -> impl FnOnce(Vec<SignedTransaction>) -> CheckedBatch + use<> {
    let (spec, view) = (context.chain.spec.clone(), follower.view.clone());
    let (head_height, version) =
        (context.chain.head.height(), context.chain.head.ledger().rules().version);
    let rules = RestartAdmission::new(context, shard);
    move |transactions| {
        let guard = view.read();
        let state = &guard.as_ref().expect("a state is never removed").state;
        let mut batch = check_transactions(&spec, state, head_height, transactions);
        batch.require_version(version);
        if let Some(rules) = rules {
            batch.require_validity(|transaction| rules.validate_transaction(state, transaction));
        }
        batch
    }
}

/// A submission whose early retries have been answered.
#[derive(Clone)]
pub(super) struct ClientRequest {
    pub id: RequestId,
    /// For each transaction, its result, or `None` if it is in the batch.
    pub early_results: Vec<Option<Result<(), AdmissionError>>>,
}

impl ClientRequest {
    /// Returns the response, given the result of each transaction of the batch.
    pub fn build_response(
        self,
        batch_results: impl IntoIterator<Item = Result<(), AdmissionError>>,
    ) -> Action {
        let mut batch_results = batch_results.into_iter();
        let results = self.early_results.into_iter().map(|result| {
            result.unwrap_or_else(|| batch_results.next().expect("the batch has it"))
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
    reservation: Reservation,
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

/// A part of the verifier's capacity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Quota {
    Urgent,
    Ordinary(Origin),
}

/// What a batch occupies until its first signatures are verified.
#[derive(Clone, Copy)]
struct Reservation {
    quota: Quota,
    memory_bytes: MemoryBytes,
    lane: Lane,
    /// What its lane must verify until it is finished, including itself.
    queued_bytes: MemoryBytes,
    started_at: Duration,
}

impl Reservation {
    fn is_elevated(self) -> bool {
        self.quota == Quota::Ordinary(Origin::Client) && self.lane == Lane::Validation
    }
}

fn get_size_class(memory_bytes: MemoryBytes) -> usize {
    (memory_bytes.count_multiples(TRANSFER_MEMORY_BYTES).max(1).ilog(4) as usize)
        .min(SIZE_CLASS_COUNT - 1)
}

pub(super) struct Verifier {
    shard: ShardId,
    reserved_bytes: BTreeMap<Quota, MemoryBytes>,
    /// What is verified within [`MAX_CLIENT_WAIT_MS`].
    max_client_bytes: MemoryBytes,
    /// When a client's batch first finished late, unless a later one was timely.
    slow_since: Option<Duration>,
    /// The reservations of clients by size class.
    class_bytes: [MemoryBytes; SIZE_CLASS_COUNT],
    /// The batches with an invalid signature, which are served round-robin.
    search_queue: VecDeque<Verification>,
    /// The unverified transactions of the running search job, or 0 without one.
    searching_count: usize,
    /// The batches of clients on [`Lane::Validation`].
    elevated_count: usize,
}

impl Verifier {
    pub fn new(shard: ShardId) -> Self {
        let (reserved_bytes, search_queue) = Default::default();
        Self {
            shard,
            reserved_bytes,
            search_queue,
            searching_count: 0,
            elevated_count: 0,
            max_client_bytes: MAX_VERIFYING_BYTES,
            slow_since: None,
            class_bytes: Default::default(),
        }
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
        let reservation =
            self.reserve_batch(context.timers.now(), &transactions, mempool.is_overloaded());
        let reservation = reservation.ok_or(AdmissionError::Overloaded)?;
        let (check, count) = (prepare_check(context, follower, self.shard), transactions.len());
        let check = move || check(transactions);
        self.spawn_check(context, mempool, (sender, reservation), count, start_chunk_count, check);
        Ok(())
    }

    /// Reserves capacity for a client's batch, if there is any. Every batch fits an idle verifier.
    fn reserve_batch(
        &mut self,
        now: Duration,
        transactions: &[SignedTransaction],
        is_refusing: bool,
    ) -> Option<Reservation> {
        let memory_bytes = transactions.iter().map(estimate_memory_bytes).reduce(Add::add)?;
        if transactions.iter().all(|signed| signed.transaction.operation.is_urgent())
            && self.has_capacity(Quota::Urgent, memory_bytes)
        {
            return Some(self.reserve_capacity(now, Quota::Urgent, memory_bytes, Lane::Validation));
        }
        let is_elevated = self.elevated_count < MAX_ELEVATED_BATCHES
            && memory_bytes <= TRANSFER_MEMORY_BYTES * MAX_ELEVATED_COUNT
            && !is_refusing;
        let lane = if is_elevated { Lane::Validation } else { Lane::Background };
        let quota = Quota::Ordinary(Origin::Client);
        // The largest batches count as half of the limit, so that small ones still fit beside them.
        let memory_bytes = memory_bytes.min(MAX_VERIFYING_BYTES.divide_by(2));
        let competing_bytes: MemoryBytes =
            self.class_bytes[..=get_size_class(memory_bytes)].iter().copied().sum();
        (competing_bytes < self.max_client_bytes && self.has_capacity(quota, memory_bytes))
            .then(|| self.reserve_capacity(now, quota, memory_bytes, lane))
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
        let (quota, memory_bytes) =
            (Quota::Ordinary(Origin::Replica(id)), batch.estimate_memory_bytes());
        if is_awaited || self.has_capacity(quota, memory_bytes) {
            let reservation =
                self.reserve_capacity(context.timers.now(), quota, memory_bytes, lane);
            let sender = Sender::Replica { id, hashes: batch.list_hashes(), is_awaited };
            let check = prepare_check(context, follower, self.shard);
            let check = move || batch.check_copies(check);
            self.spawn_check(
                context,
                mempool,
                (sender, reservation),
                count,
                start_chunk_count,
                check,
            );
        }
    }

    fn has_capacity(&self, quota: Quota, memory_bytes: MemoryBytes) -> bool {
        let max_bytes = match quota {
            Quota::Urgent => MAX_URGENT_BYTES,
            Quota::Ordinary(_) => MAX_VERIFYING_BYTES,
        };
        self.reserved_bytes.get(&quota).copied().unwrap_or_default() + memory_bytes * 2 <= max_bytes
    }

    fn reserve_capacity(
        &mut self,
        now: Duration,
        quota: Quota,
        memory_bytes: MemoryBytes,
        lane: Lane,
    ) -> Reservation {
        let reserved_bytes = self.reserved_bytes.entry(quota).or_default();
        *reserved_bytes += memory_bytes;
        let queued_bytes = if lane == Lane::Background { *reserved_bytes } else { memory_bytes };
        let reservation = Reservation { quota, memory_bytes, lane, queued_bytes, started_at: now };
        if quota == Quota::Ordinary(Origin::Client) {
            self.class_bytes[get_size_class(memory_bytes)] += memory_bytes;
        }
        self.elevated_count += usize::from(reservation.is_elevated());
        reservation
    }

    /// Ends `reservation` at `now`, and adapts the limit for clients to the rate that it has seen.
    fn release_capacity(&mut self, reservation: Reservation, now: Duration, max_wait: Duration) {
        if reservation.quota == Quota::Ordinary(Origin::Client) {
            self.class_bytes[get_size_class(reservation.memory_bytes)] -= reservation.memory_bytes;
            let wait = now.saturating_sub(reservation.started_at);
            let timely_bytes = reservation.queued_bytes.0 as f64 * max_wait.div_duration_f64(wait);
            let timely_bytes =
                MemoryBytes(timely_bytes as usize).clamp(MIN_CLIENT_BYTES, MAX_VERIFYING_BYTES);
            // One pause of the process delays every queued batch, and says nothing about the rate.
            let mut is_persistently_slow = false;
            if reservation.lane == Lane::Background {
                self.slow_since = (wait > max_wait).then(|| self.slow_since.unwrap_or(now));
                is_persistently_slow = self.slow_since.is_some_and(|since| now >= since + max_wait);
            }
            // A short wait is mostly fixed latency, so it shows only a lower bound of the rate.
            if is_persistently_slow || timely_bytes > self.max_client_bytes {
                self.max_client_bytes = timely_bytes;
            }
        }
        *self.reserved_bytes.entry(reservation.quota).or_default() -= reservation.memory_bytes;
        self.elevated_count -= usize::from(reservation.is_elevated());
    }

    fn spawn_check(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        (sender, reservation): (Sender, Reservation),
        transaction_count: usize,
        start_chunk_count: usize,
        check: impl FnOnce() -> CheckedBatch + Send + 'static,
    ) {
        let is_screened = !mempool.has_spare_capacity(transaction_count);
        let name = if is_screened { "check_transactions" } else { "admit_transactions" };
        self.spawn_step(context, (reservation.lane, name), transaction_count, move || {
            let (batch, step) = (check(), Step::CheckState);
            let checked =
                Verification { sender, batch, start_chunk_count, is_screened, reservation, step };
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
                let (lane, count) =
                    (verification.reservation.lane, verification.batch.count_unverified());
                if count == 0 {
                    return self.finish_step(context, mempool, verification);
                }
                self.spawn_step(context, (lane, "verify_transactions"), count, || {
                    verification.verify_signatures()
                });
                return None;
            }
            Step::VerifyPrefix => {
                let max_wait = context.timers.scale_ms(MAX_CLIENT_WAIT_MS);
                self.release_capacity(verification.reservation, context.timers.now(), max_wait);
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
    use basalt_runtime::testing::TestLedger;
    use basalt_types::{AccountChange, AccountId, Operation};

    use super::*;

    #[test]
    fn freeze_has_capacity_and_priority_while_a_flood_fills_the_verifier() {
        let (ledger, mut verifier) = (TestLedger::default(), Verifier::new(ShardId(0)));
        let transfer = ledger.sign_transfer(AccountId(4), AccountId(5), 1, 0).signed.clone();
        let freeze =
            Operation::ChangeAccount { account: AccountId(8), change: AccountChange::Freeze };
        let freeze = ledger.sign_operation(AccountId(4), 0, freeze).signed.clone();
        while let Some(reservation) =
            verifier.reserve_batch(Duration::ZERO, std::slice::from_ref(&transfer), true)
        {
            assert_eq!(reservation.lane, Lane::Background);
        }
        assert!(
            verifier.reserve_batch(Duration::ZERO, &[freeze.clone(), transfer], true).is_none()
        );
        let reservation = verifier.reserve_batch(Duration::ZERO, &[freeze], true);
        assert_eq!(reservation.map(|reservation| reservation.lane), Some(Lane::Validation));
    }

    #[test]
    fn queue_of_clients_shrinks_to_one_second_of_work_on_busy_cores_and_grows_again() {
        const SECOND: Duration = Duration::from_secs(1);
        let (ledger, mut verifier) = (TestLedger::default(), Verifier::new(ShardId(0)));
        let batch =
            vec![ledger.sign_transfer(AccountId(4), AccountId(5), 1, 0).signed.clone(); 100];
        let mut now = Duration::ZERO;
        let mut count_admitted = |batch_time: Duration| {
            let reserve_batch = || verifier.reserve_batch(now, &batch, true);
            let reservations = Vec::from_iter(std::iter::from_fn(reserve_batch));
            for &reservation in &reservations {
                now += batch_time;
                verifier.release_capacity(reservation, now, SECOND);
            }
            reservations.len()
        };
        let [slow, fast] = [SECOND / 8, SECOND / 1000];
        assert_eq!([slow, slow, fast, fast].map(&mut count_admitted), [326, 8, 8, 326]);
        let paused = verifier.reserve_batch(now, &batch, true).unwrap();
        verifier.release_capacity(paused, now + 3 * SECOND, SECOND);
        assert_eq!(verifier.max_client_bytes, MAX_VERIFYING_BYTES, "one pause is no rate");
        verifier.max_client_bytes = MIN_CLIENT_BYTES;
        while verifier.reserve_batch(Duration::ZERO, &batch, true).is_some() {}
        assert!(verifier.reserve_batch(Duration::ZERO, &batch[..10], true).is_some());
    }

    #[test]
    fn response_has_early_refusals_and_batch_results_in_the_order_of_the_request() {
        let refusal = AdmissionError::ShardBacklog { shard: ShardId(0) };
        let early_results =
            vec![None, Some(Err(refusal.clone())), None, Some(Err(refusal.clone()))];
        let request = ClientRequest { id: RequestId(1), early_results };
        let response = request.build_response([Ok(()), Err(AdmissionError::Overloaded)]);
        let Action::Submitted { results, .. } = response else { panic!("unexpected action") };
        let expected =
            [Ok(()), Err(refusal.clone()), Err(AdmissionError::Overloaded), Err(refusal)];
        assert_eq!(results, expected);
    }
}
