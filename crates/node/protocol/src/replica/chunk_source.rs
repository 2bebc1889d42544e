//! A replica as the source of its shard's chunks.

use std::task::Poll;

use basalt_types::Hash;

use super::Replica;
use crate::chunk::{BuildInput, ChunkSource, Planner};
use crate::context::{Context, height_context::HeightContext};

impl ChunkSource for Replica {
    fn planner(&mut self) -> &mut Planner {
        &mut self.planner
    }

    fn is_current(&self, chain: &HeightContext) -> bool {
        self.follower.is_current(chain)
    }

    fn is_awaiting_batch(&self) -> bool {
        self.receipts.is_awaiting_batch()
    }

    fn poll_candidates(&mut self, context: &mut Context) -> Poll<()> {
        self.ingress.poll_candidates(context, &self.follower)
    }

    fn select_input(&self, byte_budget: usize) -> BuildInput {
        BuildInput {
            view: self.follower.view.clone(),
            batches: self.receipts.list_inbox_batches(),
            candidates: self.ingress.mempool.select_candidates(byte_budget),
        }
    }

    fn remove_transactions(&mut self, hashes: &[Hash]) {
        self.ingress.mempool.remove(hashes);
    }
}
