//! Everything that a node does for one shard that it stores.

mod batch_forwarder;
mod batch_requests;
mod chunk_search;
mod chunk_source;
mod credit_check;
mod credit_details;
mod cycle_snapshot;
mod follower;
pub(crate) mod handoff;
mod header_chain;
mod holder_sources;
mod ingress;
pub(crate) mod job;
mod receipts;
mod snapshots;
mod turn;
mod verification;

use basalt_mempool::ChunkCapacity;
use basalt_runtime::ShardState;
use basalt_store::Store;
use basalt_types::{Block, Chunk, Height, PeerId, ReceiptDelivery, ShardId};
use basalt_witness::RelayAllowance;

pub use self::verification::TYPICAL_TRANSACTION_BYTES;
use self::{
    batch_forwarder::BatchForwarder,
    chunk_search::{ChunkSearch, is_search_needed},
    credit_check::{CreditChecker, FalseCredit},
    credit_details::DetailsCollector,
    cycle_snapshot::CycleSnapshotWriter,
    follower::Follower,
    ingress::Ingress,
    job::{ReplicaJobResult, spawn_replica_job},
    receipts::ReceiptPool,
    snapshots::Snapshots,
};
use crate::context::Outbox;
use crate::context::height_context::HeightContext;
use crate::{Event, Lane, ShardStatus, chunk::Planner, context::Context};

pub(crate) struct Replica {
    shard: ShardId,
    pub follower: Follower,
    pub snapshots: Snapshots,
    /// Present while the replica replays chunks that no other replica serves.
    pub chunk_search: Option<ChunkSearch>,
    pub receipts: ReceiptPool,
    forwarder: BatchForwarder,
    pub details: DetailsCollector,
    pub ingress: Ingress,
    planner: Planner,
    credit_checker: CreditChecker,
    cycle_snapshot: CycleSnapshotWriter,
}

impl Replica {
    pub fn new(context: &mut Context, shard: ShardId, state: Option<ShardState>) -> Self {
        let mut replica = Self {
            shard,
            follower: Follower::new(shard, state),
            snapshots: Snapshots::new(shard),
            chunk_search: None,
            receipts: ReceiptPool::new(shard),
            forwarder: BatchForwarder::new(shard),
            details: DetailsCollector::new(shard),
            ingress: Ingress::new(context, shard),
            planner: Planner::new(&context.chain.config),
            credit_checker: CreditChecker::default(),
            cycle_snapshot: CycleSnapshotWriter::default(),
        };
        replica.observe_head(context);
        replica
    }

    /// Creates the replica of a newly assigned shard. It syncs once a job has loaded the stored state.
    pub fn open(context: &mut Context, shard: ShardId) -> Self {
        let mut replica = Self::new(context, shard, None);
        replica.snapshots.is_busy = true;
        let spec = context.chain.spec.clone();
        let work = move |store: &Store| {
            let state = store.open_shard(shard)?.load_state(&spec, Height(u64::MAX))?;
            Ok(ReplicaJobResult::SnapshotLoaded(state))
        };
        spawn_replica_job(&mut context.outbox, shard, Lane::Maintenance, "open_shard", work);
        context.outbox.report_event(Event::ShardOpened { shard });
        replica
    }

    /// Returns whether this node is one of the shard's replicas at the current height, or an observer.
    pub fn has_duties(&self, chain: &HeightContext) -> bool {
        let replicas = chain.head.placement().get_replicas(self.shard);
        chain.validator_id().is_none_or(|own_id| replicas.contains(&own_id))
    }

    /// Takes note of `block`, which has just become the head.
    pub fn observe_block(&mut self, context: &mut Context, block: &Block) {
        self.follower.observe_chunk(
            &context.chain,
            block.body.find_chunk(self.shard).map(|chunk| &chunk.header),
        );
        self.observe_head(context);
    }

    fn observe_head(&mut self, context: &mut Context) {
        self.receipts.observe_head(context);
        let chain = &context.chain;
        self.credit_checker.observe_ledger(chain.head.ledger(), self.shard);
        let capacity = ChunkCapacity {
            byte_budget: self.planner.plan().byte_budget,
            allowance_bytes: chain.estimate_allowance_bytes(self.shard),
            allowance_bytes_per_transaction: RelayAllowance::BYTES_PER_OPERATION,
        };
        self.ingress.mempool.advance(chain.head.ledger(), capacity);
    }

    pub fn handle_delivery(
        &mut self,
        context: &mut Context,
        from: PeerId,
        delivery: ReceiptDelivery,
    ) {
        if self.details.is_missing(delivery.id) {
            let result = self.credit_checker.check_delivery(&context.chain.spec, &delivery);
            self.report_false_credit(&mut context.outbox, result);
            self.details.handle_delivery(context, &delivery);
            if !self.receipts.is_in_inbox(delivery.id) {
                return;
            }
        }
        if let Some(delivery) = self.receipts.handle_delivery(context, from, delivery) {
            self.forwarder.handle_delivery(context, from, delivery);
        }
    }

    fn collect_credits(&mut self, outbox: &mut Outbox, chunk: &Chunk) {
        let result = self.credit_checker.check_chunk(chunk, |id| self.receipts.find_verified(id));
        self.report_false_credit(outbox, result);
        self.details.add_chunk(outbox, chunk, |id| self.receipts.take_transfers(&chunk.header, id));
    }

    fn report_false_credit(&self, outbox: &mut Outbox, result: Result<(), FalseCredit>) {
        if let Err(FalseCredit { height, reason }) = result {
            outbox.report_event(Event::InvalidChunkFinalized { shard: self.shard, height, reason });
        }
    }

    pub fn get_status(&self) -> ShardStatus {
        ShardStatus {
            shard: self.shard,
            height: self.follower.get_view_height(),
            pending_count: self.ingress.mempool.len() + self.ingress.mempool.count_copies(),
            byte_budget: self.planner.plan().byte_budget,
            lead_time: self.planner.plan().lead_time,
        }
    }

    fn poll_chunk_search(&mut self, context: &mut Context) {
        if self.follower.is_current(&context.chain) {
            (self.chunk_search, self.snapshots.holders) = (None, None);
        } else if self.snapshots.holders.is_some() || is_search_needed(context, &self.follower) {
            self.chunk_search.get_or_insert_with(|| ChunkSearch::new(self.shard));
        }
        if let Some(search) = &mut self.chunk_search {
            search.poll(context, &self.follower);
        }
    }

    pub fn poll(&mut self, context: &mut Context, is_caught_up: bool) {
        self.cycle_snapshot.poll(context, self.shard, &self.follower);
        self.follower.poll(context);
        // A learner with a full disk downloads no state, and forfeits its turn unless it gets space.
        if !context.is_disk_full || self.has_duties(&context.chain) {
            self.snapshots.poll(context, &mut self.follower, is_caught_up);
        }
        self.poll_chunk_search(context);
        self.forwarder.poll(context);
        self.receipts.poll(context);
        if let Some(credits) = self.receipts.take_counted_credits() {
            self.ingress.mempool.observe_counted_credits(credits);
        }
        self.details.poll(context);
        self.ingress.poll(context, &self.follower, self.planner.plan().lead_time);
    }
}
