//! A replica as the source of its shard's chunks.

use std::task::Poll;

use basalt_kernel::Timers;
use basalt_mempool::{Candidates, Query};
use basalt_runtime::{SegmentBuilder, TRANSACTION_RESERVE_DIVISOR};
use basalt_types::{ChunkHeader, Hash, Height};

use super::{Replica, ingress::Ingress};
use crate::chunk::{BuildInput, ChunkSource, Planner, PrefetchInput, Proposal};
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

    fn observe_proposal(&mut self, chain: &HeightContext, proposal: &Proposal) {
        self.receipts.observe_proposal(chain, &proposal.block, proposal.received_at);
    }

    fn select_input(&self, byte_budget: usize, segments: &SegmentBuilder) -> BuildInput {
        let mempool = &self.ingress.mempool;
        let Candidates { transactions, prefetched_bytes, .. } = mempool.query_candidates(&Query {
            byte_budget,
            is_prefetched: &|hash| segments.has_transaction(hash),
            is_executed: &|_| false,
            is_segment: false,
        });
        let batches = self.receipts.list_batches(None);
        let credit_count: usize = batches.iter().map(|one| one.batch().credits.len()).sum();
        // Credits go first, and the transactions need that much more than their reserve.
        let min_budget = (prefetched_bytes + credit_count * mempool.estimate_credit_bytes())
            .min(prefetched_bytes * TRANSACTION_RESERVE_DIVISOR);
        BuildInput {
            view: self.follower.view.clone(),
            batches,
            candidates: transactions,
            min_budget,
        }
    }

    fn poll_early_candidates(&mut self, timers: &mut Timers) -> Poll<()> {
        self.ingress.turn.poll_jobs(timers)
    }

    fn has_copy_backlog(&self) -> bool {
        self.ingress.mempool.has_copy_backlog()
    }

    fn find_oldest_arrival(&self) -> Option<Height> {
        self.ingress.mempool.find_oldest_arrival()
    }

    fn find_prepared_header(&self) -> Option<&ChunkHeader> {
        self.follower.find_prepared_header()
    }

    fn select_prefetch_input(
        &self,
        chain: &HeightContext,
        byte_budget: usize,
        segments: &SegmentBuilder,
    ) -> PrefetchInput {
        let (Ingress { mempool, turn, .. }, parent) = (&self.ingress, self.find_prepared_header());
        let max_credit_bytes = byte_budget - byte_budget / TRANSACTION_RESERVE_DIVISOR;
        let (mut deliveries, mut credit_bytes, mut unsent_bytes) = (Vec::new(), 0, 0);
        let batches = self.receipts.list_batches(parent);
        let mut expected =
            Vec::from_iter(batches.iter().map(|one| (one.delivery(), one.batch().credits.len())));
        if parent.is_some_and(|header| header.height == chain.height()) {
            let announced = self.receipts.list_announced_deliveries(chain).into_iter();
            expected.extend(announced.map(|one| (one, one.transfers.len())));
        }
        for (delivery, credit_count) in expected {
            let byte_count = credit_count * mempool.estimate_credit_bytes();
            credit_bytes += byte_count;
            if credit_bytes <= max_credit_bytes && !segments.has_batch(delivery.id) {
                unsent_bytes += byte_count;
                deliveries.push(delivery.clone());
            }
        }
        if parent.is_some() && !self.receipts.has_proposed_batches() {
            // The parent block will probably add about as many credits as the chunk has transactions.
            credit_bytes = credit_bytes.max(byte_budget / 2);
        }
        let byte_budget = byte_budget - credit_bytes.min(max_credit_bytes);
        let candidates = mempool.query_candidates(&Query {
            byte_budget,
            is_prefetched: &|hash| segments.has_transaction(hash),
            is_executed: &|transaction| turn.is_in_parent(transaction),
            is_segment: true,
        });
        PrefetchInput {
            view: self.follower.view.clone(),
            update: parent.map(|_| self.follower.prepared_update.clone()).unwrap_or_default(),
            deliveries,
            unsent_bytes: unsent_bytes + candidates.byte_count - candidates.prefetched_bytes,
            is_full: candidates.byte_count >= byte_budget,
            candidates: candidates.transactions,
        }
    }

    fn remove_transactions(&mut self, hashes: &[Hash]) {
        self.ingress.mempool.remove(hashes);
    }
}
