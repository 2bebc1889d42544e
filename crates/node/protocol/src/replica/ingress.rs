//! Admission of transactions to a shard's mempool, from clients, other replicas and absent owners.
//!
//! A replica forwards each transaction with the key that verified it, and is banned if the
//! signature is invalid under that key.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use basalt_kernel::Timers;
use basalt_mempool::{AdmissionError, BacklogReport, CheckedTransaction, Mempool, Origin};
use basalt_types::{Chunk, Hash, PublicKey, ShardId, SignedTransaction, ValidatorId};

use super::follower::Follower;
use super::forwarding::Forwarder;
use super::standby::StandbyCopies;
use super::verification::{ClientRequest, Sender, Verification, Verifier, has_recent_state};

use crate::{RequestId, context::Context};

/// Number of applied chunks whose hashes are kept for verification jobs that they overtook.
const RECENT_CHUNK_COUNT: usize = 4;
pub(super) const MAX_MESSAGE_TRANSACTIONS: usize = 4096;

pub(crate) struct Ingress {
    shard: ShardId,
    pub mempool: Mempool,
    verifier: Verifier,
    recent_hashes: VecDeque<Arc<[Hash]>>,
    forwarder: Forwarder,
    standby: StandbyCopies,
}

/// Returns whether `id` is a replica of `shard` and a member. A removed validator stays a replica while
/// no other has room.
pub(super) fn is_replica(context: &Context, shard: ShardId, id: ValidatorId) -> bool {
    let head = &context.chain.head;
    head.placement().get_replicas(shard).contains(&id) && head.validators().config().is_member(id)
}

impl Ingress {
    pub(super) fn new(context: &Context, shard: ShardId) -> Self {
        Self {
            shard,
            mempool: Mempool::new(context.chain.spec.clone(), shard),
            verifier: Verifier::new(shard),
            recent_hashes: VecDeque::new(),
            forwarder: Forwarder::new(shard),
            standby: StandbyCopies::default(),
        }
    }

    pub fn handle_submission(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        request: RequestId,
        mut transactions: Vec<SignedTransaction>,
    ) {
        let mut request = ClientRequest { id: request, early_refusals: Vec::new() };
        // The backlog of a lagging replica is outdated. Its `Unavailable` makes a gateway ask another.
        let is_recent = has_recent_state(context, follower);
        transactions.retain(|signed| {
            let result = is_recent.then(|| self.mempool.screen_retry(&signed.transaction));
            let refusal = result.and_then(Result::err);
            request.early_refusals.push_mut(refusal).is_none()
        });
        let (sender, chunk_count) =
            (Sender::Client(request.clone()), self.forwarder.applied_chunk_count);
        if let Err(error) =
            self.verifier.start_batch(context, follower, sender, transactions, chunk_count)
        {
            context.outbox.push_action(request.build_response(std::iter::repeat(Err(error))));
        }
    }

    pub fn handle_forwarded(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        from: ValidatorId,
        mut transactions: Vec<(SignedTransaction, PublicKey)>,
    ) {
        let spec = &context.chain.spec;
        if transactions.len() > MAX_MESSAGE_TRANSACTIONS
            || context.chain.has_only_expired_transactions(from)
        {
            return;
        }
        transactions.retain(|(signed, _)| {
            !self.mempool.contains(&signed.transaction.compute_hash(spec.chain_id()))
        });
        let (transactions, public_keys) = transactions.into_iter().unzip();
        let sender = if is_replica(context, self.shard, from) {
            Sender::Replica { id: from, public_keys, is_absent: false }
        } else {
            Sender::OtherValidator
        };
        let chunk_count = self.forwarder.applied_chunk_count;
        // The accepting replica keeps its copy, so a refusal loses nothing.
        _ = self.verifier.start_batch(context, follower, sender, transactions, chunk_count);
    }

    /// Handles the `report` of the owner `from`, and the `copies` that it gives to its standby.
    pub fn handle_backlog(
        &mut self,
        context: &Context,
        from: ValidatorId,
        report: BacklogReport,
        copies: Vec<(SignedTransaction, PublicKey)>,
    ) {
        if is_replica(context, self.shard, from) && copies.len() <= MAX_MESSAGE_TRANSACTIONS {
            self.mempool.observe_report(from, report);
            self.standby.handle_report(context, from, copies);
        }
    }

    pub(super) fn remove_executed(
        &mut self,
        follower: &Follower,
        chunk: &Chunk,
        transaction_hashes: Arc<[Hash]>,
    ) {
        self.mempool.observe_executed(&transaction_hashes);
        self.mempool.remove(&transaction_hashes);
        self.standby.remove_executed(&transaction_hashes);
        for signed in &chunk.body.transactions {
            self.mempool.remove_conflicting(&signed.transaction);
        }
        if let Some(view) = follower.view.read().as_ref() {
            self.mempool.remove_unusable(&chunk.body.transactions, &view.state);
        }
        self.recent_hashes.truncate(RECENT_CHUNK_COUNT - 1);
        self.recent_hashes.push_front(transaction_hashes);
        self.forwarder.observe_chunk(&chunk.header, &self.mempool);
    }

    pub(super) fn poll(&mut self, context: &mut Context, follower: &Follower, lead_time: Duration) {
        self.forwarder.poll(context, follower, &self.mempool, lead_time);
        let chunk_count = self.forwarder.applied_chunk_count;
        self.standby.take_over_copies(context, |context, id, copies| {
            let (transactions, public_keys) = copies.into_iter().unzip();
            let sender = Sender::Replica { id, public_keys, is_absent: true };
            self.verifier.start_batch(context, follower, sender, transactions, chunk_count).is_ok()
        });
    }

    pub(super) fn finish_verification(&mut self, context: &mut Context, output: Verification) {
        let Some(Verification { sender, batch, start_chunk_count, .. }) =
            self.verifier.finish_step(context, &mut self.mempool, output)
        else {
            return;
        };
        let results = batch.into_results();
        if let Sender::Replica { is_absent: true, .. } = sender {
            let verified = results.iter().flatten().map(|checked| checked.transaction.clone());
            self.forwarder.broadcast_transactions(context, verified.collect());
        }
        let results =
            Vec::from_iter(results.into_iter().map(|result| {
                self.accept_transaction(&context.timers, result?, sender.get_origin())
            }));
        if let Sender::Client(request) = sender {
            context.outbox.push_action(request.build_response(results));
        }
        for hashes in
            self.recent_hashes.iter().take(self.forwarder.applied_chunk_count - start_chunk_count)
        {
            self.mempool.remove(hashes);
        }
    }

    fn accept_transaction(
        &mut self,
        timers: &Timers,
        checked: CheckedTransaction,
        origin: Origin,
    ) -> Result<(), AdmissionError> {
        let verified = checked.transaction.clone();
        let is_new = !self.mempool.contains(&verified.hash);
        self.mempool.insert(checked, origin)?;
        if is_new && origin == Origin::Client {
            self.forwarder.add_transaction(timers, verified);
        }
        Ok(())
    }
}
