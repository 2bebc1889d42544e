//! Admission of transactions to a shard's mempool, and their forwarding to chunk producers.
//!
//! The replica that accepts a transaction sends it to the next two producers. If the first of
//! those chunks lacks it, the replica sends it to all replicas, and repeats that until it is
//! executed or expires.

use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

use basalt_mempool::{AdmissionError, Mempool, Origin, check_transactions};
use basalt_runtime::VerifiedTransaction;
use basalt_store::Store;
use basalt_types::{Chunk, Hash, Height, ShardId, SignedTransaction, ValidatorId};

use super::follower::Follower;
use super::job::{ReplicaJobResult, spawn_replica_job};
use crate::driver::height_context::HeightContext;
use crate::driver::timers::Timers;
use crate::{Action, Lane, Message, RequestId, driver::context::Context};

/// Limit of the transactions under verification, for clients together and for each replica.
const MAX_VERIFYING_COUNT: usize = 32_768;
/// A replica whose state is further behind its head refuses transactions.
const MAX_LAG_BLOCKS: u64 = 3;
/// Number of applied chunks whose hashes are kept for verification jobs that they overtook.
const RECENT_CHUNK_COUNT: usize = 4;
const MAX_MESSAGE_TRANSACTIONS: usize = 4096;
const REBROADCAST_INTERVAL_BLOCKS: u64 = 8;
/// Within this time before a chunk is built, batching would make transactions miss it.
const URGENT_WINDOW_MS: u32 = 130;
const URGENT_BATCH_DELAY_MS: u32 = 8;
const BATCH_DELAY_MS: u32 = 200;

type Verdicts = Vec<Result<Arc<VerifiedTransaction>, AdmissionError>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Clients,
    Replica(ValidatorId),
}

/// Who sent a list of transactions.
#[derive(Clone, Copy)]
enum Sender {
    Client(RequestId),
    Replica(ValidatorId),
}

impl Sender {
    fn get_source(self) -> Source {
        match self {
            Self::Client(_) => Source::Clients,
            Self::Replica(id) => Source::Replica(id),
        }
    }
}

/// The output of a verification job.
pub(crate) struct Verification {
    sender: Sender,
    verdicts: Verdicts,
    /// Number of chunks that had been applied when the job was queued.
    start_chunk_count: usize,
}

pub(crate) struct Ingress {
    shard: ShardId,
    pub mempool: Mempool,
    verifying_counts: BTreeMap<Source, usize>,
    recent_hashes: VecDeque<Arc<[Hash]>>,
    applied_chunk_count: usize,
    unsent: Vec<Arc<VerifiedTransaction>>,
    unsent_since: Duration,
    /// Transactions accepted here, by the height after which they are broadcast.
    watched: BTreeMap<Height, Vec<Arc<VerifiedTransaction>>>,
}

impl Ingress {
    pub(super) fn new(context: &Context, shard: ShardId) -> Self {
        Self {
            shard,
            mempool: Mempool::new(context.chain.spec.clone(), shard),
            verifying_counts: BTreeMap::new(),
            recent_hashes: VecDeque::new(),
            applied_chunk_count: 0,
            unsent: Vec::new(),
            unsent_since: context.timers.now(),
            watched: BTreeMap::new(),
        }
    }

    pub fn handle_submission(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        request: RequestId,
        transactions: Vec<SignedTransaction>,
    ) {
        // Under overload most submissions are retries, whose signatures would add to the load.
        if let Err(error) = self.mempool.check_shard_backlog() {
            let check_pooled = |signed| {
                if self.is_pooled(&context.chain, signed) { Ok(()) } else { Err(error.clone()) }
            };
            let results = transactions.iter().map(check_pooled).collect();
            return context.outbox.push_action(Action::Submitted { request, results });
        }
        self.verify_transactions(context, follower, Sender::Client(request), transactions);
    }

    pub fn handle_forwarded(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        from: ValidatorId,
        mut transactions: Vec<SignedTransaction>,
    ) {
        if !context.chain.spec.get_replicas(self.shard).contains(&from)
            || transactions.len() > MAX_MESSAGE_TRANSACTIONS
        {
            return;
        }
        transactions.retain(|signed| !self.is_pooled(&context.chain, signed));
        self.verify_transactions(context, follower, Sender::Replica(from), transactions);
    }

    pub(super) fn remove_executed(&mut self, chunk: &Chunk, transaction_hashes: Arc<[Hash]>) {
        for signed in &chunk.body.transactions {
            self.mempool.remove_conflicting(&signed.transaction);
        }
        self.recent_hashes.truncate(RECENT_CHUNK_COUNT - 1);
        self.recent_hashes.push_front(transaction_hashes);
        self.applied_chunk_count += 1;
    }

    pub(super) fn poll(&mut self, context: &mut Context, follower: &Follower, lead_time: Duration) {
        if !self.unsent.is_empty() {
            self.forward_unsent(context, context.chain.height_start.saturating_sub(lead_time));
        }
        while let Some(entry) = self.watched.first_entry()
            && let Some(view_height) =
                follower.get_view_height().filter(|height| height >= entry.key())
        {
            let mut pending = entry.remove();
            pending.retain(|verified| self.mempool.contains(&verified.hash));
            let replicas = context.chain.spec.get_replicas(self.shard).to_vec();
            self.send_transactions(
                context,
                &replicas,
                pending,
                view_height.saturating_add(REBROADCAST_INTERVAL_BLOCKS),
            );
        }
    }

    fn is_pooled(&self, chain: &HeightContext, signed: &SignedTransaction) -> bool {
        self.mempool.contains(&signed.transaction.compute_hash(chain.spec.chain_id()))
    }

    fn verify_transactions(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        sender: Sender,
        transactions: Vec<SignedTransaction>,
    ) {
        let transaction_count = transactions.len();
        let head_height = context.chain.head.height();
        let verifying_count = self.verifying_counts.entry(sender.get_source()).or_default();
        if follower
            .get_view_height()
            .is_none_or(|height| head_height.count_blocks_since(height) > MAX_LAG_BLOCKS)
        {
            return self.apply_verdicts(
                context,
                sender,
                vec![Err(AdmissionError::Unavailable); transaction_count],
            );
        }
        if transaction_count == 0 || *verifying_count + transaction_count > MAX_VERIFYING_COUNT {
            return self.apply_verdicts(
                context,
                sender,
                vec![Err(AdmissionError::Overloaded); transaction_count],
            );
        }
        *verifying_count += transaction_count;
        let (shard, spec, view) = (self.shard, context.chain.spec.clone(), follower.view.clone());
        let start_chunk_count = self.applied_chunk_count;
        let work = move |_: &Store| {
            let guard = view.read();
            let state = &guard.as_ref().expect("a state is never removed").state;
            let checked = check_transactions(&spec, state, head_height, transactions);
            drop(guard);
            let verdicts = checked.verify_signatures();
            let verification = Verification { sender, verdicts, start_chunk_count };
            Ok(ReplicaJobResult::TransactionsVerified(verification))
        };
        spawn_replica_job(
            &mut context.outbox,
            shard,
            Lane::Background,
            "verify_transactions",
            work,
        );
    }

    pub(super) fn finish_verification(&mut self, context: &mut Context, output: Verification) {
        let Verification { sender, verdicts, start_chunk_count } = output;
        self.verifying_counts
            .entry(sender.get_source())
            .and_modify(|count| *count -= verdicts.len());
        self.apply_verdicts(context, sender, verdicts);
        for hashes in self.recent_hashes.iter().take(self.applied_chunk_count - start_chunk_count) {
            self.mempool.remove(hashes);
        }
    }

    fn apply_verdicts(&mut self, context: &mut Context, sender: Sender, verdicts: Verdicts) {
        match sender {
            Sender::Client(request) => {
                let results = verdicts
                    .into_iter()
                    .map(|verdict| self.accept_transaction(&context.timers, verdict?))
                    .collect();
                context.outbox.push_action(Action::Submitted { request, results });
            }
            // The accepting replica keeps its copy, so a full pool loses nothing.
            Sender::Replica(_) => {
                for verified in verdicts.into_iter().flatten() {
                    _ = self.mempool.insert(verified, Origin::Replica);
                }
            }
        }
    }

    fn accept_transaction(
        &mut self,
        timers: &Timers,
        verified: Arc<VerifiedTransaction>,
    ) -> Result<(), AdmissionError> {
        let is_new = !self.mempool.contains(&verified.hash);
        self.mempool.insert(verified.clone(), Origin::Client)?;
        if is_new {
            if self.unsent.is_empty() {
                self.unsent_since = timers.now();
            }
            self.unsent.push(verified);
        }
        Ok(())
    }

    fn forward_unsent(&mut self, context: &mut Context, chunk_time: Duration) {
        let (open_height, build_time) = if context.timers.now() < chunk_time {
            (context.chain.height(), chunk_time)
        } else {
            (context.chain.height().next(), chunk_time + context.timers.scale_ms(1000))
        };
        let urgent_from = build_time.saturating_sub(context.timers.scale_ms(URGENT_WINDOW_MS));
        let [earliest, latest] = [URGENT_BATCH_DELAY_MS, BATCH_DELAY_MS]
            .map(|delay_ms| self.unsent_since + context.timers.scale_ms(delay_ms));
        if context.timers.poll_deadline(urgent_from.clamp(earliest, latest)).is_ready() {
            let producers = [open_height, open_height.next()]
                .map(|height| context.chain.head.predict_chunk_producer(self.shard, height));
            let transactions = std::mem::take(&mut self.unsent);
            self.send_transactions(context, &producers, transactions, open_height);
        }
    }

    fn send_transactions(
        &mut self,
        context: &mut Context,
        recipients: &[ValidatorId],
        pending: Vec<Arc<VerifiedTransaction>>,
        next_check_height: Height,
    ) {
        let own_id = context.chain.validator_id();
        for batch in pending.chunks(MAX_MESSAGE_TRANSACTIONS) {
            let transactions = batch.iter().map(|verified| verified.signed.clone()).collect();
            let others = recipients.iter().copied().filter(|&id| Some(id) != own_id);
            context.send(others, Message::Transactions { shard: self.shard, transactions });
            self.watched.entry(next_check_height).or_default().extend_from_slice(batch);
        }
    }
}
