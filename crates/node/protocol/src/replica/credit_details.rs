//! Collects the individual transfers behind applied credits, for statements.
//!
//! Balances do not depend on them, so a replica never waits for them.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use basalt_kernel::Retry;
use basalt_runtime::compute_details_hash;
use basalt_store::{ShardStore, Store};
use basalt_types::{
    BatchId, Chunk, CreditDetails, Hash, Height, ReceiptDelivery, ShardId, Transaction,
};

use super::job::{ReplicaJobResult, spawn_replica_job, spawn_write_job};
use super::{batch_requests::request_batches, follower::get_shard_store};
use crate::context::Outbox;
use crate::sync::server::MAX_REQUEST_ITEMS;
use crate::{Event, Lane, Message, Request, context::Context};

/// Beyond this many incomplete chunks, the oldest is given up.
const MAX_INCOMPLETE_CHUNKS: usize = 2048;
/// Number of requests without progress after which chunks beyond retention are given up.
const MAX_ATTEMPT_COUNT: u32 = 60;
/// The other replicas store their details at about the same time as this one.
const FIRST_DELAY_MS: u32 = 100;
const REQUEST_TIMEOUT_MS: u32 = 400;

struct IncompleteChunk {
    details: CreditDetails,
    missing_count: usize,
}

struct MissingBatch {
    batch_index: usize,
    details_hash: Hash,
}

fn get_key_range(id: BatchId) -> RangeInclusive<(BatchId, Height)> {
    (id, Height(0))..=(id, Height(u64::MAX))
}

pub(crate) struct DetailsCollector {
    shard: ShardId,
    incomplete: BTreeMap<Height, IncompleteChunk>,
    /// By the batch and a height that applied it, of which a divided batch has several.
    missing: BTreeMap<(BatchId, Height), MissingBatch>,
    retry: Retry,
}

impl DetailsCollector {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            incomplete: BTreeMap::new(),
            missing: BTreeMap::new(),
            retry: Retry::default(),
        }
    }

    /// Collects the details of `chunks`, which the backfill could not copy from another replica.
    /// It ignores them while it has other work, and the backfill offers them again.
    pub fn add_stored_chunks(&mut self, outbox: &mut Outbox, chunks: &[Chunk]) {
        if self.incomplete.is_empty() {
            chunks.iter().for_each(|chunk| self.add_chunk(outbox, chunk, |_| None));
        }
    }

    pub(super) fn is_missing(&self, id: BatchId) -> bool {
        self.missing.range(get_key_range(id)).next().is_some()
    }

    pub(super) fn add_chunk(
        &mut self,
        outbox: &mut Outbox,
        chunk: &Chunk,
        mut take_transfers: impl FnMut(BatchId) -> Option<Vec<Transaction>>,
    ) {
        if chunk.body.incoming.is_empty() {
            return;
        }
        let applied_height = chunk.header.height;
        let mut entry = IncompleteChunk { details: CreditDetails::default(), missing_count: 0 };
        for (batch_index, batch) in chunk.body.incoming.iter().enumerate() {
            entry.details.batches.push(take_transfers(batch.id).unwrap_or_else(|| {
                entry.missing_count += 1;
                self.missing.insert(
                    (batch.id, applied_height),
                    MissingBatch { batch_index, details_hash: batch.details_hash },
                );
                Vec::new()
            }));
        }
        self.store_if_complete(outbox, applied_height, entry);
        if self.incomplete.len() > MAX_INCOMPLETE_CHUNKS {
            self.abandon_oldest();
        }
    }

    pub(super) fn handle_delivery(&mut self, context: &mut Context, delivery: &ReceiptDelivery) {
        let details_hash = compute_details_hash(&context.chain.spec, &delivery.transfers);
        let is_match = |_: &_, batch: &mut MissingBatch| batch.details_hash == details_hash;
        let batches = Vec::from_iter(self.missing.extract_if(get_key_range(delivery.id), is_match));
        for ((_, applied_height), batch) in batches {
            let Some(mut entry) = self.incomplete.remove(&applied_height) else { continue };
            entry.details.batches[batch.batch_index].clone_from(&delivery.transfers);
            entry.missing_count -= 1;
            self.retry = Retry::default();
            self.store_if_complete(&mut context.outbox, applied_height, entry);
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        if self.incomplete.is_empty() {
            return;
        }
        let first_delay_ms = if self.incomplete.len() == 1 { FIRST_DELAY_MS } else { 0 };
        let Some(attempt_index) =
            self.retry.poll(&mut context.timers, first_delay_ms, REQUEST_TIMEOUT_MS)
        else {
            return;
        };
        // The newest chunks go first, so that unavailable old details do not hold them up.
        let heights: Vec<_> =
            self.incomplete.keys().rev().take(MAX_REQUEST_ITEMS).copied().collect();
        // Unanswered requests may only mean a partition, so details within retention are kept.
        let retention_start = context.chain.config.get_retention_start(context.chain.head.height());
        if attempt_index >= MAX_ATTEMPT_COUNT
            && heights.iter().all(|&height| height < retention_start)
        {
            self.retry = Retry::default();
            self.abandon_oldest();
        } else if attempt_index % 3 == 2 {
            let keys = self.missing.keys().rev().filter(|(_, height)| heights.contains(height));
            let mut ids = Vec::from_iter(keys.map(|&(id, _)| id));
            ids.dedup();
            request_batches(context, ids.into_iter(), attempt_index / 3);
        } else {
            let peer = context.choose_shard_source(self.shard, attempt_index);
            context.send(
                peer,
                Message::Request(Request::AppliedReceipts { shard: self.shard, heights }),
            );
        }
    }

    fn abandon_oldest(&mut self) {
        (0..MAX_REQUEST_ITEMS).for_each(|_| drop(self.incomplete.pop_first()));
        self.missing.retain(|(_, height), _| self.incomplete.contains_key(height));
    }

    fn store_if_complete(&mut self, outbox: &mut Outbox, height: Height, entry: IncompleteChunk) {
        if entry.missing_count > 0 {
            self.incomplete.insert(height, entry);
            return;
        }
        let (shard, details) = (self.shard, Arc::new(entry.details));
        let work = move |store: &Store| {
            get_shard_store(store, shard).credit_details().stage_record(height, &details);
            Ok(ReplicaJobResult::DetailsStaged { height, details })
        };
        spawn_replica_job(outbox, shard, Lane::ShardExecution, "stage_credit_details", work);
    }

    pub(super) fn finish_staging(
        &self,
        outbox: &mut Outbox,
        height: Height,
        details: Arc<CreditDetails>,
    ) {
        let shard = self.shard;
        outbox.report_event(Event::CreditDetailsStored { shard, height, details });
        let work = move |stored: &ShardStore| {
            stored.credit_details().write_staged_records(height)?;
            Ok(ReplicaJobResult::DetailsWritten)
        };
        spawn_write_job(outbox, (shard, height), Lane::ShardDisk, "write_credit_details", work);
    }
}
