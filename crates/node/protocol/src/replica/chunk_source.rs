//! A replica as the source of its shard's chunks.

use std::task::Poll;

use basalt_types::{ChunkHeader, Hash};

use super::Replica;
use crate::chunk::{BuildInput, ChunkSource, Planner, PrefetchInput};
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

    fn count_pending_transactions(&self) -> usize {
        self.ingress.mempool.len()
    }

    fn find_prepared_header(&self) -> Option<&ChunkHeader> {
        self.follower.find_prepared_header()
    }

    fn select_prefetch_input(
        &self,
        chain: &HeightContext,
        byte_budget: usize,
    ) -> Option<PrefetchInput> {
        (!self.ingress.mempool.has_copy_backlog()).then(|| PrefetchInput {
            view: self.follower.view.clone(),
            update: self.follower.prepared_update.clone(),
            deliveries: self.receipts.list_expected_deliveries(chain, self.find_prepared_header()),
            candidates: self.ingress.mempool.select_candidates(byte_budget),
        })
    }

    fn remove_transactions(&mut self, hashes: &[Hash]) {
        self.ingress.mempool.remove(hashes);
    }
}
