//! Admission of transactions to a shard's mempool, and their forwarding to chunk producers.
//!
//! The replica that accepts a transaction sends it to the next two producers. If the first of
//! those chunks lacks it, the replica sends it to all replicas once. It sends it to the next pair of
//! producers again only when it has waited for more chunks than the backlog explains, so a backlog
//! that drains, or a shard without chunks, causes no further copies.
//!
//! A recipient stores the copies unverified until its [turn](super::turn). Each has the key that
//! verified it, and its origin is banned if the signature is invalid under that key.

use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, task::Poll, time::Duration};

use basalt_kernel::Timers;
use basalt_mempool::{AdmissionError, CheckedTransaction, Mempool, Origin};
use basalt_runtime::{MemoryBytes, VerifiedTransaction, count_heap_bytes};
use basalt_types::{Chunk, Hash, Height, PublicKey, ShardId, SignedTransaction, ValidatorId};

use super::follower::Follower;
use super::turn::{Parent, Turn};
use super::verification::{ClientRequest, Sender, Verification, Verifier, has_recent_state};
use crate::{Message, MulticastContent, RequestId, context::Context};

/// Number of applied chunks whose hashes are kept for verification jobs that they overtook.
const RECENT_CHUNK_COUNT: usize = 4;
const MAX_MESSAGE_TRANSACTIONS: usize = 4096;
/// The same for their legs and signatures, so that a message stays far below [`crate::MAX_MESSAGE_BYTES`].
const MAX_MESSAGE_HEAP_BYTES: MemoryBytes = MemoryBytes(2 << 20);
/// The resend timeout without a backlog.
const MIN_RESEND_TIMEOUT_CHUNKS: usize = 2;
/// Within this time before a chunk is built, batching would make transactions miss it.
const URGENT_WINDOW_MS: u32 = 130;
/// The least time between two batches within that window.
const URGENT_BATCH_INTERVAL_MS: u32 = 8;
const BATCH_DELAY_MS: u32 = 100;

pub(crate) struct Ingress {
    shard: ShardId,
    pub mempool: Mempool,
    verifier: Verifier,
    pub(super) turn: Turn,
    /// That of the last applied chunk.
    last_body_hash: Hash,
    /// The latest height at which this node has decided to build, and so not to follow a pending chunk.
    build_height: Height,
    recent_hashes: VecDeque<Arc<[Hash]>>,
    applied_chunk_count: usize,
    unsent: Vec<Arc<VerifiedTransaction>>,
    unsent_since: Duration,
    forwarded_at: Duration,
    /// Transactions accepted here, by the height after which they are broadcast.
    broadcasts: Schedule<Height>,
    /// Broadcast transactions, by the `applied_chunk_count` at which they were last sent.
    resends: Schedule<usize>,
    /// The highest key of `resends` whose timeout has passed.
    due_resend_key: Option<usize>,
}

/// It has hashes, so that a transaction is freed when it leaves the mempool.
type Schedule<K> = BTreeMap<K, Vec<Hash>>;

/// Divides `transactions` into lists that each fit a message.
pub(super) fn split_into_messages(
    transactions: &[Arc<VerifiedTransaction>],
) -> impl Iterator<Item = &[Arc<VerifiedTransaction>]> {
    let (mut count, mut heap_bytes) = (0, MemoryBytes(0));
    transactions.split_inclusive(move |verified| {
        (count, heap_bytes) = (count + 1, heap_bytes + count_heap_bytes(&verified.signed));
        let is_full = count == MAX_MESSAGE_TRANSACTIONS || heap_bytes >= MAX_MESSAGE_HEAP_BYTES;
        if is_full {
            (count, heap_bytes) = Default::default();
        }
        is_full
    })
}

/// Removes the entries of `schedule` through `key`, and returns those that `mempool` still holds.
fn take_due_transactions<K: Ord>(
    schedule: &mut Schedule<K>,
    key: K,
    mempool: &Mempool,
) -> Vec<Arc<VerifiedTransaction>> {
    let due = schedule.extract_if(..=key, |_, _| true).flat_map(|(_, pending)| pending);
    due.filter_map(|hash| mempool.find_transaction(&hash)).collect()
}

/// Adds `pending` to `schedule` at `key`, and returns it in message-sized lists.
fn schedule_transactions<K: Ord + Copy>(
    schedule: &mut Schedule<K>,
    key: K,
    pending: &[Arc<VerifiedTransaction>],
) -> Vec<Vec<(SignedTransaction, PublicKey)>> {
    let schedule_batch = |batch: &[Arc<VerifiedTransaction>]| {
        schedule.entry(key).or_default().extend(batch.iter().map(|verified| verified.hash));
        batch
            .iter()
            .map(|verified| (verified.signed.clone(), verified.keys.compute_fingerprint()))
            .collect()
    };
    split_into_messages(pending).map(schedule_batch).collect()
}

impl Ingress {
    pub(super) fn new(context: &Context, shard: ShardId) -> Self {
        Self {
            shard,
            mempool: Mempool::new(context.chain.spec.clone(), shard),
            verifier: Verifier::new(shard),
            turn: Turn::default(),
            last_body_hash: Hash::default(),
            build_height: Height(0),
            recent_hashes: VecDeque::new(),
            applied_chunk_count: 0,
            unsent: Vec::new(),
            unsent_since: context.timers.now(),
            forwarded_at: Duration::ZERO,
            broadcasts: Schedule::new(),
            resends: Schedule::new(),
            due_resend_key: None,
        }
    }

    pub fn handle_submission(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        request: RequestId,
        mut transactions: Vec<SignedTransaction>,
    ) {
        let mut request = ClientRequest { id: request, early_results: Vec::new() };
        // The backlog of a lagging replica is outdated. Its `Unavailable` makes a gateway ask another.
        let is_recent = has_recent_state(context, follower);
        transactions.retain(|signed| {
            let result = is_recent.then(|| self.answer_retry(signed)).flatten();
            request.early_results.push_mut(result).is_none()
        });
        let (sender, chunk_count) = (Sender::Client(request.clone()), self.applied_chunk_count);
        if let Err(error) = self.verifier.start_batch(
            context,
            (follower, &self.mempool),
            sender,
            transactions,
            chunk_count,
        ) {
            context.outbox.push_action(request.build_response(std::iter::repeat(Err(error))));
        }
    }

    /// Returns the result for `signed`, if it repeats a submission and needs no job.
    fn answer_retry(&mut self, signed: &SignedTransaction) -> Option<Result<(), AdmissionError>> {
        match self.mempool.screen_retry(&signed.transaction) {
            Ok(()) => self.mempool.is_waiting_repeat(signed).then_some(Ok(())),
            Err(error) => Some(Err(self.mempool.annotate_refusal(error))),
        }
    }

    pub fn handle_forwarded(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        from: ValidatorId,
        transactions: Vec<(SignedTransaction, PublicKey)>,
    ) {
        let spec = &context.chain.spec;
        if transactions.len() > MAX_MESSAGE_TRANSACTIONS
            || context.chain.has_only_expired_transactions(from)
        {
            return;
        }
        let head = &context.chain.head;
        // A removed validator stays a replica while no other has room.
        if head.placement().get_replicas(self.shard).contains(&from)
            && head.validators().config().is_member(from)
        {
            return self.mempool.store_copies(from, transactions);
        }
        let transactions = transactions.into_iter().map(|(signed, _)| signed).filter(|signed| {
            !self.mempool.contains(&signed.transaction.compute_hash(spec.chain_id()))
        });
        let (transactions, chunk_count) = (transactions.collect(), self.applied_chunk_count);
        // The sender keeps its copy, so a refusal loses nothing.
        _ = self.verifier.start_batch(
            context,
            (follower, &self.mempool),
            Sender::OtherValidator,
            transactions,
            chunk_count,
        );
    }

    /// Awaits the verification of the copies that a chunk needs. The state must be current.
    pub(super) fn poll_candidates(
        &mut self,
        context: &mut Context,
        follower: &Follower,
    ) -> Poll<()> {
        self.build_height = context.chain.height();
        self.verify_copies(
            context,
            follower,
            self.build_height,
            Parent::Applied(self.last_body_hash),
        );
        self.turn.poll_jobs(&mut context.timers)
    }

    /// Verifies copies in advance, if this node is the producer of `open_height`.
    fn prepare_turn(&mut self, context: &mut Context, follower: &Follower, open_height: Height) {
        let producer = context.chain.head.predict_chunk_producer(self.shard, open_height);
        if Some(producer) != context.chain.validator_id() || !follower.is_current(&context.chain) {
            return;
        }
        let parent = match follower.find_pending_chunk(self.build_height..open_height) {
            Some(chunk) => Parent::Pending(chunk),
            None if open_height == context.chain.height() => Parent::Applied(self.last_body_hash),
            None => Parent::Unknown,
        };
        self.verify_copies(context, follower, open_height, parent);
    }

    fn verify_copies(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        height: Height,
        parent: Parent,
    ) {
        for job in self.turn.take_jobs(&self.mempool, height, parent) {
            self.verifier.start_copies(
                context,
                (follower, &self.mempool),
                job,
                self.applied_chunk_count,
            );
        }
    }

    pub(super) fn remove_executed(
        &mut self,
        follower: &Follower,
        chunk: &Chunk,
        transaction_hashes: Arc<[Hash]>,
    ) {
        self.mempool.remove_executed(&chunk.header, &transaction_hashes);
        for signed in &chunk.body.transactions {
            self.mempool.remove_conflicting(&signed.transaction);
        }
        if let Some(view) = follower.view.read().as_ref() {
            self.mempool.remove_unusable(&chunk.body.transactions, &view.state);
        }
        self.recent_hashes.truncate(RECENT_CHUNK_COUNT - 1);
        self.recent_hashes.push_front(transaction_hashes);
        self.applied_chunk_count += 1;
        self.last_body_hash = chunk.header.body_hash;
        let timeout_chunks = MIN_RESEND_TIMEOUT_CHUNKS + self.mempool.estimate_max_wait_chunks();
        self.due_resend_key = self.applied_chunk_count.checked_sub(timeout_chunks);
    }

    pub(super) fn poll(&mut self, context: &mut Context, follower: &Follower, lead_time: Duration) {
        let chunk_time = context.chain.height_start.saturating_sub(lead_time);
        let (open_height, build_time) = if context.timers.now() < chunk_time {
            (context.chain.height(), chunk_time)
        } else {
            (context.chain.height().next(), chunk_time + context.timers.scale_ms(1000))
        };
        self.prepare_turn(context, follower, open_height);
        if !self.unsent.is_empty() && self.poll_batch(&mut context.timers, build_time).is_ready() {
            self.forwarded_at = context.timers.now();
            let pending = std::mem::take(&mut self.unsent);
            for transactions in schedule_transactions(&mut self.broadcasts, open_height, &pending) {
                self.send_to_producers(context, open_height, transactions);
            }
        }
        let Some(view_height) = follower.get_view_height() else { return };
        let chunk_count = self.applied_chunk_count;
        let pending = take_due_transactions(&mut self.broadcasts, view_height, &self.mempool);
        for transactions in schedule_transactions(&mut self.resends, chunk_count, &pending) {
            context.send_multicast(self.shard, MulticastContent::Transactions(transactions));
        }
        let Some(due_key) = self.due_resend_key.take() else { return };
        let pending = take_due_transactions(&mut self.resends, due_key, &self.mempool);
        for transactions in schedule_transactions(&mut self.resends, chunk_count, &pending) {
            self.send_to_producers(context, open_height, transactions);
        }
    }

    pub(super) fn finish_verification(&mut self, context: &mut Context, output: Verification) {
        let Some(Verification { sender, batch, start_chunk_count, is_screened, .. }) =
            self.verifier.finish_step(context, &mut self.mempool, output)
        else {
            return;
        };
        let results = batch.into_results().into_iter().map(|result| {
            self.accept_transaction(&context.timers, result?, sender.get_origin(), is_screened)
        });
        let results = Vec::from_iter(results);
        match sender {
            Sender::Client(request) => {
                let annotate = |error| self.mempool.annotate_refusal(error);
                let results = results.into_iter().map(|result| result.map_err(annotate));
                context.outbox.push_action(request.build_response(results))
            }
            Sender::OtherValidator => {}
            Sender::Replica { id, hashes, is_awaited, .. } => {
                for (hash, result) in hashes.iter().zip(results) {
                    if result.is_ok() || result.is_err_and(|error| !error.is_retryable()) {
                        self.mempool.remove_copy(id, hash);
                    }
                }
                if is_awaited {
                    self.turn.finish_awaited_job();
                }
            }
        }
        for hashes in self.recent_hashes.iter().take(self.applied_chunk_count - start_chunk_count) {
            self.mempool.remove(hashes);
        }
    }

    fn accept_transaction(
        &mut self,
        timers: &Timers,
        checked: CheckedTransaction,
        origin: Origin,
        is_screened: bool,
    ) -> Result<(), AdmissionError> {
        let verified = checked.transaction.clone();
        let earlier_origin = self.mempool.find_origin(&verified.hash);
        match is_screened {
            true => self.mempool.insert(checked, origin)?,
            false => self.mempool.insert_unscreened(checked, origin)?,
        }
        if origin != Origin::Client || earlier_origin == Some(Origin::Client) {
            return Ok(());
        }
        if earlier_origin.is_some()
            && (self.mempool.has_copy_backlog() || self.mempool.estimate_max_wait_chunks() > 0)
        {
            // The backlog explains why the client repeats what another replica has sent.
            self.resends.entry(self.applied_chunk_count).or_default().push(verified.hash);
        } else {
            if self.unsent.is_empty() {
                self.unsent_since = timers.now();
            }
            self.unsent.push(verified);
        }
        Ok(())
    }

    /// Awaits the time at which the unsent transactions must leave for a chunk at `build_time`.
    fn poll_batch(&self, timers: &mut Timers, build_time: Duration) -> Poll<()> {
        let urgent_from = build_time.saturating_sub(timers.scale_ms(URGENT_WINDOW_MS));
        let earliest = self.forwarded_at + timers.scale_ms(URGENT_BATCH_INTERVAL_MS);
        let latest = self.unsent_since + timers.scale_ms(BATCH_DELAY_MS);
        timers.poll_deadline(urgent_from.clamp(earliest, latest))
    }

    /// Sends `transactions` to the producers of `height` and of the height after it.
    fn send_to_producers(
        &self,
        context: &mut Context,
        height: Height,
        transactions: Vec<(SignedTransaction, PublicKey)>,
    ) {
        let producers = [height, height.next()]
            .map(|height| context.chain.head.predict_chunk_producer(self.shard, height));
        let own_id = context.chain.validator_id();
        let others = producers.into_iter().filter(|&id| Some(id) != own_id);
        context.send(others, Message::Transactions { shard: self.shard, transactions });
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::TestLedger;
    use basalt_types::{AccountId, KeySignature, Signature, encoding::count_encoded_bytes};

    use super::*;

    #[test]
    fn forwarded_lists_fit_a_message() {
        let plain = TestLedger::default().sign_transfer(AccountId(4), AccountId(5), 1, 0);
        let mut large = VerifiedTransaction::clone(&plain);
        let build_signature = |index: u8| KeySignature {
            signer_index: index / 8,
            key_index: index % 8,
            signature: Signature([0; 64]),
        };
        large.signed.signatures = (0..136).map(build_signature).collect();
        let lengths = Vec::from_iter(split_into_messages(&vec![plain; 5000]).map(<[_]>::len));
        assert_eq!(lengths, [4096, 904]);
        let large = Arc::new(large);
        let messages = schedule_transactions(&mut Schedule::new(), 0, &vec![large; 5000]);
        assert_eq!(messages.iter().map(Vec::len).sum::<usize>(), 5000);
        assert!(messages.iter().all(|one| count_encoded_bytes(one) < crate::MAX_MESSAGE_BYTES / 2));
    }
}
