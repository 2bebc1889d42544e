//! The forwarding of the transactions that a replica *owns*, because it accepted them from clients.
//!
//! The owner sends a transaction to the next two producers. Without a backlog, a transaction that the
//! first of those chunks lacks indicates a fault, and the owner sends it to all replicas once. It sends
//! it to producers again only when it has waited for more chunks than the pool explains.
//!
//! In a backlog, the owner forwards only its share of the next chunks, and holds the rest. It reports
//! its backlog to the other replicas, and gives its [standby](super::standby) an unverified copy.

use std::collections::{BTreeMap, HashSet};
use std::{sync::Arc, task::Poll, time::Duration};

use basalt_kernel::Timers;
use basalt_mempool::Mempool;
use basalt_runtime::VerifiedTransaction;
use basalt_types::{
    ChunkHeader, Feature, Hash, Height, PublicKey, ShardId, SignedTransaction, ValidatorId,
};

use super::follower::Follower;
use super::ingress::{MAX_MESSAGE_TRANSACTIONS, is_replica};
use super::standby::{HEARTBEAT_INTERVAL_MS, find_standby};
use super::verification::has_recent_state;

use crate::{Message, MulticastContent, context::Context};

/// The resend timeout without a backlog.
const MIN_RESEND_TIMEOUT_CHUNKS: usize = 2;
/// Within this time before a chunk is built, batching would make transactions miss it.
const URGENT_WINDOW_MS: u32 = 130;
/// The least time between two batches within that window.
const URGENT_BATCH_INTERVAL_MS: u32 = 8;
const BATCH_DELAY_MS: u32 = 200;
/// What the owners together forward for the next chunk, in percent of it. The surplus covers errors
/// of the estimate, and executes at the second producer.
const WINDOW_PERCENT: usize = 150;
/// The time between two reports while the shard's state does not advance.
const HALTED_REPORT_INTERVAL_MS: u32 = 1500;

type Transactions = Vec<Arc<VerifiedTransaction>>;
type Schedule<K> = BTreeMap<K, Transactions>;

/// Removes the entries of `schedule` through `key`, and returns those that `mempool` still holds.
fn take_due_transactions<K: Ord>(
    schedule: &mut Schedule<K>,
    key: K,
    mempool: &Mempool,
) -> Transactions {
    let due = schedule.extract_if(..=key, |_, _| true).flat_map(|(_, pending)| pending);
    due.filter(|verified| mempool.contains(&verified.hash)).collect()
}

fn schedule_transactions<K: Ord>(schedule: &mut Schedule<K>, key: K, pending: Transactions) {
    if !pending.is_empty() {
        schedule.entry(key).or_default().extend(pending);
    }
}

/// Returns `pending` in message-sized lists.
fn split_transactions(
    pending: &[Arc<VerifiedTransaction>],
) -> impl Iterator<Item = Vec<(SignedTransaction, PublicKey)>> {
    pending.chunks(MAX_MESSAGE_TRANSACTIONS).map(|batch| {
        batch.iter().map(|verified| (verified.signed.clone(), verified.public_key)).collect()
    })
}

/// The chunk that is built next.
#[derive(Clone, Copy)]
struct OpenChunk {
    height: Height,
    build_time: Duration,
    /// [`WINDOW_PERCENT`], plus one chunk while that of an earlier producer is not applied.
    window_percent: usize,
    /// Whether all replicas know [`Message::Backlog`], and accept it from this node.
    may_hold: bool,
}

#[derive(Default)]
pub(super) struct Forwarder {
    shard: ShardId,
    pub applied_chunk_count: usize,
    /// Whether the latest chunk was late, so that one of two consecutive producers builds none.
    has_late_chunks: bool,
    unsent: Transactions,
    unsent_since: Duration,
    forwarded_at: Duration,
    /// Forwarded transactions, by the height of their first producer.
    first_turns: Schedule<Height>,
    /// Those that missed that chunk in a backlog, by the height of their second producer.
    second_turns: Schedule<Height>,
    /// Broadcast transactions, by the `applied_chunk_count` at which they were last sent.
    resends: Schedule<usize>,
    /// The highest key of `resends` whose timeout has passed.
    due_resend_key: Option<usize>,
    /// The transactions that wait for a share of a chunk.
    held: HashSet<Hash>,
    /// The open height and the view's height at the last selection from `held`.
    selection_heights: (Height, Height),
    standby: Option<ValidatorId>,
    /// The transactions that `standby` has.
    standby_hashes: HashSet<Hash>,
    heartbeat_at: Duration,
    /// The view's height and the time at the last check whether a report is needed.
    report_position: (Height, Duration),
}

impl Forwarder {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, ..Self::default() }
    }

    pub fn add_transaction(&mut self, timers: &Timers, verified: Arc<VerifiedTransaction>) {
        if self.unsent.is_empty() {
            self.unsent_since = timers.now();
        }
        self.unsent.push(verified);
    }

    /// Takes note of a chunk whose transactions have left `mempool`.
    pub fn observe_chunk(&mut self, header: &ChunkHeader, mempool: &Mempool) {
        self.has_late_chunks = header.delay_blocks > 0;
        self.applied_chunk_count += 1;
        let timeout_chunks = MIN_RESEND_TIMEOUT_CHUNKS + mempool.estimate_max_wait_chunks();
        self.due_resend_key = self.applied_chunk_count.checked_sub(timeout_chunks);
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        mempool: &Mempool,
        lead_time: Duration,
    ) {
        let chunk_time = context.chain.height_start.saturating_sub(lead_time);
        let (height, build_time) = if context.timers.now() < chunk_time {
            (context.chain.height(), chunk_time)
        } else {
            (context.chain.height().next(), chunk_time + context.timers.scale_ms(1000))
        };
        let Some(view_height) = follower.get_view_height() else { return };
        let open = OpenChunk {
            height,
            build_time,
            window_percent: WINDOW_PERCENT
                + 100 * usize::from(view_height.next() < height && !self.has_late_chunks),
            may_hold: context.chain.head.rules().has(Feature::BacklogReports)
                && context
                    .chain
                    .validator_id()
                    .is_some_and(|id| is_replica(context, self.shard, id)),
        };
        let is_selection_outdated =
            self.held.is_empty() || self.selection_heights != (height, view_height);
        self.poll_unsent(context, mempool, open);
        self.finish_turns(context, mempool, open, view_height);
        if is_selection_outdated && !self.held.is_empty() {
            self.selection_heights = (height, view_height);
            self.forward_share(context, mempool, open);
        }
        // A lagging owner cannot tell what to forward. Without its reports, its standby takes over.
        if open.may_hold && has_recent_state(context, follower) {
            self.poll_report(context, mempool, view_height);
            let deadline = self.heartbeat_at + context.timers.scale_ms(HEARTBEAT_INTERVAL_MS);
            if !self.standby_hashes.is_empty() && context.timers.poll_deadline(deadline).is_ready()
            {
                self.send_to_standby(context, mempool, Vec::new());
                _ = context.timers.poll_deadline(
                    self.heartbeat_at + context.timers.scale_ms(HEARTBEAT_INTERVAL_MS),
                );
            }
        }
        let Some(due_key) = self.due_resend_key.take() else { return };
        let pending = take_due_transactions(&mut self.resends, due_key, mempool);
        self.send_to_producers(context, height, &pending);
        schedule_transactions(&mut self.resends, self.applied_chunk_count, pending);
    }

    fn poll_unsent(&mut self, context: &mut Context, mempool: &Mempool, open: OpenChunk) {
        if self.unsent.is_empty()
            || self.poll_batch(&mut context.timers, open.build_time).is_pending()
        {
            return;
        }
        self.forwarded_at = context.timers.now();
        let fits_share = mempool.build_share_filter(open.window_percent);
        let mut is_scattered = mempool.build_scatter_filter();
        let (timely, waiting): (_, Transactions) =
            std::mem::take(&mut self.unsent).into_iter().partition(|verified| {
                !open.may_hold
                    || fits_share(&verified.hash)
                    || is_scattered(verified.signed.transaction.from)
            });
        self.start_turns(context, open, timely);
        self.send_standby_copies(context, mempool, &waiting);
        self.held.extend(waiting.iter().map(|verified| verified.hash));
    }

    /// Awaits the time at which the unsent transactions must leave for a chunk at `build_time`.
    fn poll_batch(&self, timers: &mut Timers, build_time: Duration) -> Poll<()> {
        let urgent_from = build_time.saturating_sub(timers.scale_ms(URGENT_WINDOW_MS));
        let earliest = self.forwarded_at + timers.scale_ms(URGENT_BATCH_INTERVAL_MS);
        let latest = self.unsent_since + timers.scale_ms(BATCH_DELAY_MS);
        timers.poll_deadline(urgent_from.clamp(earliest, latest))
    }

    fn start_turns(&mut self, context: &mut Context, open: OpenChunk, pending: Transactions) {
        self.send_to_producers(context, open.height, &pending);
        schedule_transactions(&mut self.first_turns, open.height, pending);
    }

    /// Handles the transactions that the chunks through `view_height` lack.
    fn finish_turns(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        open: OpenChunk,
        view_height: Height,
    ) {
        let missed_twice = take_due_transactions(&mut self.second_turns, view_height, mempool);
        let missed_once = take_due_transactions(&mut self.first_turns, view_height, mempool);
        if missed_once.is_empty() && missed_twice.is_empty() {
            return;
        }
        let may_wait = open.may_hold && mempool.has_backlog();
        let mut is_scattered = mempool.build_scatter_filter();
        let (waiting, mut overdue): (Transactions, Transactions) = missed_once
            .into_iter()
            .partition(|verified| may_wait && !is_scattered(verified.signed.transaction.from));
        self.send_standby_copies(context, mempool, &waiting);
        schedule_transactions(&mut self.second_turns, view_height.next(), waiting);
        // While the shard has no chunks, one broadcast replaces a resend for each pair of producers.
        let last_chunk = context.chain.head.ledger().shards()[self.shard.as_index()].last_chunk;
        if may_wait && view_height.count_blocks_since(last_chunk.height) < 2 {
            self.held.extend(missed_twice.iter().map(|verified| verified.hash));
        } else {
            overdue.extend(missed_twice);
        }
        self.broadcast_transactions(context, overdue);
    }

    /// Forwards the held transactions that are within this replica's share.
    fn forward_share(&mut self, context: &mut Context, mempool: &Mempool, open: OpenChunk) {
        self.held.retain(|hash| mempool.contains(hash));
        let mut pending = mempool.select_owned(open.window_percent);
        pending.retain(|verified| self.held.remove(&verified.hash));
        self.start_turns(context, open, pending);
    }

    /// Sends `pending` to all replicas, and resends them to producers if they wait for too long.
    pub fn broadcast_transactions(&mut self, context: &mut Context, pending: Transactions) {
        for transactions in split_transactions(&pending) {
            context.send_multicast(self.shard, MulticastContent::Transactions(transactions));
        }
        schedule_transactions(&mut self.resends, self.applied_chunk_count, pending);
    }

    /// Sends `pending` to the producers of `height` and of the height after it.
    fn send_to_producers(&self, context: &mut Context, height: Height, pending: &Transactions) {
        for transactions in split_transactions(pending) {
            let producers = [height, height.next()]
                .map(|height| context.chain.head.predict_chunk_producer(self.shard, height));
            let own_id = context.chain.validator_id();
            let others = producers.into_iter().filter(|&id| Some(id) != own_id);
            context.send(others, Message::Transactions { shard: self.shard, transactions });
        }
    }

    /// Sends the standby those of `waiting` that it lacks.
    fn send_standby_copies(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        waiting: &Transactions,
    ) {
        let missing = waiting.iter().filter(|verified| self.standby_hashes.insert(verified.hash));
        for copies in split_transactions(&Vec::from_iter(missing.cloned())) {
            self.send_to_standby(context, mempool, copies);
        }
    }

    fn send_to_standby(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        copies: Vec<(SignedTransaction, PublicKey)>,
    ) {
        if copies.is_empty() {
            self.heartbeat_at = context.timers.now();
        }
        let report = Box::new(mempool.build_report());
        context.send(self.standby, Message::Backlog { shard: self.shard, report, copies });
    }

    /// Once in each height, replaces an absent standby, and reports a backlog if there is one.
    fn poll_report(&mut self, context: &mut Context, mempool: &Mempool, view_height: Height) {
        let (now, (report_height, reported_at)) = (context.timers.now(), self.report_position);
        if report_height == view_height
            && now < reported_at + context.timers.scale_ms(HALTED_REPORT_INTERVAL_MS)
        {
            return;
        }
        self.report_position = (view_height, now);
        self.standby_hashes.retain(|hash| mempool.contains(hash));
        let standby = find_standby(context, self.shard);
        if std::mem::replace(&mut self.standby, standby) != standby {
            let hashes = std::mem::take(&mut self.standby_hashes);
            self.send_standby_copies(context, mempool, &mempool.list_transactions(hashes));
        }
        let (head, own_id) = (context.chain.head.clone(), context.chain.validator_id());
        let replicas = head.placement().get_replicas(self.shard);
        if !self.standby_hashes.is_empty() || mempool.exceeds_equal_share(replicas.len()) {
            let others = replicas.iter().copied().filter(|&id| Some(id) != own_id);
            let report = Box::new(mempool.build_report());
            context
                .send(others, Message::Backlog { shard: self.shard, report, copies: Vec::new() });
        }
    }
}
