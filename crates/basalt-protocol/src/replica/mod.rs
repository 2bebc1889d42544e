//! Everything that a node does for one shard that it stores.

mod credit_details;
mod follower;
mod header_chain;
mod ingress;
mod receipts;
mod snapshots;

use basalt_runtime::ShardState;
use basalt_types::{Block, ReceiptDelivery, ShardId, ValidatorId};

use self::{
    credit_details::DetailsCollector, follower::Follower, ingress::Ingress, receipts::ReceiptPool,
    snapshots::Snapshots,
};
use crate::{ShardStatus, context::Context, witness::Planner};

pub(crate) struct Replica {
    shard: ShardId,
    pub follower: Follower,
    pub snapshots: Snapshots,
    pub receipts: ReceiptPool,
    pub details: DetailsCollector,
    pub ingress: Ingress,
    pub planner: Planner,
}

impl Replica {
    pub fn new(context: &mut Context, shard: ShardId, state: Option<ShardState>) -> Self {
        let mut replica = Self {
            shard,
            follower: Follower::new(shard, state),
            snapshots: Snapshots::new(shard),
            receipts: ReceiptPool::new(shard),
            details: DetailsCollector::new(shard),
            ingress: Ingress::new(context, shard),
            planner: Planner::new(context, shard),
        };
        replica.observe_head(context);
        replica
    }

    /// Takes note of `block`, which has just become the head.
    pub fn observe_block(&mut self, context: &Context, block: &Block) {
        self.follower
            .observe_chunk(context, block.body.find_chunk(self.shard).map(|chunk| &chunk.header));
        self.planner.observe_block(context, block);
        self.observe_head(context);
    }

    fn observe_head(&mut self, context: &Context) {
        self.receipts.observe_head(context);
        self.ingress.mempool.advance(context.head.ledger(), self.planner.byte_budget());
    }

    pub fn handle_delivery(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        delivery: ReceiptDelivery,
    ) {
        if self.details.is_missing(delivery.id) {
            self.details.handle_delivery(context, delivery);
        } else {
            self.receipts.handle_delivery(context, from, delivery);
        }
    }

    pub fn get_status(&self) -> ShardStatus {
        ShardStatus {
            shard: self.shard,
            height: self.follower.get_view_height(),
            pending_count: self.ingress.mempool.len(),
            byte_budget: self.planner.byte_budget(),
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.follower.poll(context);
        self.snapshots.poll(context, &mut self.follower);
        self.receipts.poll(context);
        if let Some(applied_height) = self.follower.get_applied_height() {
            self.details.scan_store(context, applied_height);
        }
        self.details.poll(context);
        self.ingress.poll(context, &self.follower);
    }
}
