//! The disk job of a backfill task.
//!
//! A block is authenticated by its commit, and every other record by stored records. A record that
//! fails is dropped without a ban, because the local record that proves it may be missing too.

use std::collections::BTreeMap;

use basalt_chain::ChainHead;
use basalt_runtime::{LedgerState, derive_deliveries};
use basalt_store::{RecordLog, Result, ShardStore, Store};
use basalt_types::{
    ChainSpec, Chunk, ChunkPointer, CreditDetails, Feature, FinalizedBlock, Height, PeerId,
    ReceiptBatch, ShardSummary, Transaction, iter_inclusion_heights,
};
use basalt_verify::{check_credit_details, check_transfers};
use borsh::{BorshDeserialize, BorshSerialize};

use super::scan::{Scan, Scope};
use crate::{HistoryKind, HistoryRecords, HistoryRequest, MAX_HISTORY_RECORDS};

/// Stores the answer to a request, scrubs, and looks for gaps.
pub struct Step {
    /// The history to complete.
    pub scope: Scope,
    /// The request that preceded this step, and its recipient.
    pub request: Option<(PeerId, HistoryRequest)>,
    /// The answer, unless the request timed out.
    pub records: Option<HistoryRecords>,
    /// Whether to scan even if nothing was stored.
    pub should_scan: bool,
    /// Whether the head of `scope` is current.
    pub is_caught_up: bool,
    /// Chunks without credit details are inspected from below this height, or from the newest.
    pub inspected_height: Option<Height>,
}

/// What a [`Step`] has done.
#[derive(Default)]
pub struct StepResult {
    /// The peer that was asked before this step.
    pub recipient: Option<PeerId>,
    /// Number of stored records.
    pub stored_count: usize,
    /// Whether the answer was full, and all its records were new and authentic.
    pub is_answer_complete: bool,
    /// An authentic snapshot that the store lacks, and the peer that offers it.
    pub snapshot: Option<(PeerId, ShardSummary)>,
    /// Chunks, without their transactions, whose credit details a replica did not supply.
    pub incomplete_chunks: Vec<Chunk>,
    /// The next value of [`Step::inspected_height`].
    pub inspected_height: Option<Height>,
    /// Absent without a scan, or if it needs another step.
    pub scan: Option<Scan>,
}

impl Step {
    /// Runs the step. It reads and writes files.
    pub fn run_job(self, store: &Store) -> Result<StepResult> {
        let Self { scope, request, records, should_scan, is_caught_up, inspected_height } = self;
        let stored = scope.shard.and_then(|shard| store.get_shard(shard));
        let recipient = request.as_ref().map(|&(peer, _)| peer);
        let mut result = StepResult { recipient, inspected_height, ..StepResult::default() };
        if let Some((peer, request)) = &request {
            let verifier = Verifier { head: &scope.head, store, request };
            match (records, stored) {
                (Some(HistoryRecords::Snapshot(Some(summary))), Some(stored)) => {
                    let is_useful = verifier.is_missing_snapshot(stored, &summary)?;
                    result.snapshot = is_useful.then_some((*peer, *summary));
                }
                (Some(records), _) => {
                    let full_count = records.count_if_full();
                    result.stored_count = verifier.store_answer(stored, records)?;
                    result.is_answer_complete = full_count == Some(result.stored_count);
                }
                (None, _) => {}
            }
            if let Some(stored) = stored
                && (request.kind, result.stored_count) == (HistoryKind::CreditDetails, 0)
            {
                result.inspect_chunks(&scope, store, stored)?;
            }
        }
        // No acknowledgement waits for credit details, so they become durable here.
        stored.map_or(Ok(()), |stored| stored.credit_details().sync())?;
        if scope.shard.is_none() {
            // Peers find these records through their keys, which only a successful read lists again.
            store.endorsed_chunks().scrub_records()?;
            store.slice_parts().scrub_records()?;
        }
        match stored {
            _ if result.stored_count > 0 => {}
            Some(stored) => stored.scrub_records()?,
            None => {
                store.blocks().scrub_records().and_then(|()| store.checkpoints().scrub_records())?
            }
        }
        if should_scan || result.stored_count > 0 {
            result.scan = scope.scan_store(store)?;
        }
        if let Some(scan) = result.scan.as_ref().filter(|_| is_caught_up) {
            scope.confirm_complete_window(store, scan);
        }
        Ok(result)
    }
}

impl StepResult {
    /// Reads the next chunks that lack credit details, and derives those from the source chunks in
    /// `store`. The remaining ones need the source chunks of peers.
    fn inspect_chunks(&mut self, scope: &Scope, store: &Store, stored: &ShardStore) -> Result<()> {
        let end = self.inspected_height.unwrap_or(Height(u64::MAX));
        let gaps = scope.list_detail_gaps(stored).into_iter();
        let heights = gaps.flat_map(|gap| gap.start().0..gap.end().next().min(end).0).map(Height);
        let heights: Vec<_> = heights.rev().take(MAX_HISTORY_RECORDS).collect();
        self.inspected_height = heights.get(MAX_HISTORY_RECORDS - 1).copied();
        let mut derived = BTreeMap::new();
        for height in heights {
            let Some(mut chunk) = stored.chunks().get(&height)? else { continue };
            if let Some(details) = derive_credit_details(scope.head.spec(), store, &chunk)? {
                derived.insert(height, details);
            } else {
                chunk.body.transactions = Vec::new();
                self.incomplete_chunks.push(chunk);
            }
        }
        self.stored_count = stored.credit_details().backfill_records(derived)?;
        Ok(())
    }
}

/// Returns the transfers of `batch`, if `source_chunk` emits it.
pub fn derive_transfers(
    spec: &ChainSpec,
    source_chunk: &Chunk,
    batch: &ReceiptBatch,
) -> Option<Vec<Transaction>> {
    let delivery = derive_deliveries(spec, source_chunk).into_iter().find(|one| one.id == batch.id);
    delivery.map(|one| one.transfers).filter(|all| check_transfers(spec, batch, all).is_ok())
}

/// Returns the credit details of `chunk`, if `store` has the source chunk of each of its batches.
fn derive_credit_details(
    spec: &ChainSpec,
    store: &Store,
    chunk: &Chunk,
) -> Result<Option<CreditDetails>> {
    let mut batches = Vec::new();
    for batch in &chunk.body.incoming {
        let Some(source) = store.get_shard(batch.id.source) else { return Ok(None) };
        let mut heights = iter_inclusion_heights(batch.id.height);
        let source_chunk = heights.find_map(|height| source.chunks().get(&height).transpose());
        match source_chunk.transpose()?.and_then(|one| derive_transfers(spec, &one, batch)) {
            Some(transfers) => batches.push(transfers),
            None => return Ok(None),
        }
    }
    Ok(Some(CreditDetails { batches }))
}

/// Authenticates and stores the answer to `request`.
struct Verifier<'a> {
    head: &'a ChainHead,
    store: &'a Store,
    request: &'a HistoryRequest,
}

impl Verifier<'_> {
    /// Returns the number of stored records.
    fn store_answer(&self, stored: Option<&ShardStore>, records: HistoryRecords) -> Result<usize> {
        let (store, spec) = (self.store, self.head.spec());
        match (records, stored) {
            (HistoryRecords::Blocks(records), None) => {
                let mut parent_hash = self.head.hash();
                self.store_records(
                    store.blocks(),
                    records,
                    |height, FinalizedBlock { block, commit }| {
                        let (header, hash) = (&block.header, block.header.compute_hash());
                        // Before version 5, a restore of the network left replaced blocks valid.
                        let needs_link =
                            spec.needs_hash_link(header) || !header.version.has(Feature::Restarts);
                        let is_authentic = (header.height, header.body_hash)
                            == (height, block.body.compute_hash())
                            && spec.verify_commit(header, commit).is_ok()
                            && (!needs_link
                                || hash == parent_hash
                                || store
                                    .blocks()
                                    .get(&height.next())?
                                    .is_some_and(|next| next.block.header.parent_hash == hash));
                        if is_authentic {
                            parent_hash = header.parent_hash;
                        }
                        Ok(is_authentic)
                    },
                )
            }
            (HistoryRecords::Checkpoints(records), None) => {
                self.store_records(store.checkpoints(), records, |height, state| {
                    Ok(store.blocks().get(&height)?.is_some_and(|finalized| {
                        ChainHead::from_checkpoint(spec.clone(), &finalized.block.header, state)
                            .is_ok()
                    }))
                })
            }
            (HistoryRecords::Chunks(records), Some(stored)) => {
                let mut previous = None;
                self.store_records(stored.chunks(), records, |height, Chunk { header, body }| {
                    let pointer = header.compute_pointer();
                    let is_authentic = (header.height, header.body_hash)
                        == (height, body.compute_hash())
                        && (previous == Some(pointer)
                            || self.is_finalized_chunk(stored, pointer)?);
                    previous = is_authentic.then_some(header.previous);
                    Ok(is_authentic)
                })
            }
            (HistoryRecords::CreditDetails(records), Some(stored)) => {
                self.store_records(stored.credit_details(), records, |height, details| {
                    let chunk = stored.chunks().get(&height)?;
                    Ok(chunk
                        .is_some_and(|chunk| check_credit_details(spec, &chunk, details).is_ok()))
                })
            }
            _ => Ok(0),
        }
    }

    /// Stores the requested `records` for which `is_authentic` holds. It is called newest first.
    fn store_records<V: BorshSerialize + BorshDeserialize>(
        &self,
        log: &RecordLog<Height, V>,
        records: BTreeMap<Height, V>,
        mut is_authentic: impl FnMut(Height, &V) -> Result<bool>,
    ) -> Result<usize> {
        let mut authentic = BTreeMap::new();
        for (height, value) in records.into_iter().rev().take(MAX_HISTORY_RECORDS) {
            if self.request.contains_height(height) && is_authentic(height, &value)? {
                authentic.insert(height, value);
            }
        }
        log.backfill_records(authentic)
    }

    /// Returns whether the head, a snapshot, the next stored chunk or a block refers to `pointer`.
    fn is_finalized_chunk(&self, stored: &ShardStore, pointer: ChunkPointer) -> Result<bool> {
        let mut summaries = Vec::from_iter(stored.snapshots().find_latest(pointer.height));
        summaries.push(self.head.ledger().shards()[stored.shard().as_index()]);
        if summaries.iter().any(|summary| summary.last_chunk == pointer) {
            return Ok(true);
        }
        if let (_, Some(next_height)) = stored.chunks().find_adjacent_keys(&pointer.height)
            && stored
                .chunks()
                .get(&next_height)?
                .is_some_and(|next| next.header.previous == pointer)
        {
            return Ok(true);
        }
        Ok(self.store.blocks().get(&pointer.height)?.is_some_and(|finalized| {
            let included = finalized.block.body.find_chunk(stored.shard());
            included.is_some_and(|chunk| chunk.header.compute_pointer() == pointer)
        }))
    }

    /// Returns whether `summary` is requested, authentic and not stored.
    fn is_missing_snapshot(&self, stored: &ShardStore, summary: &ShardSummary) -> Result<bool> {
        let height = summary.last_chunk.height;
        if !self.request.contains_height(height) || stored.snapshots().contains(summary) {
            return Ok(false);
        }
        if height == Height(0) {
            return Ok(LedgerState::from_genesis(self.head.spec()).shards()
                [stored.shard().as_index()]
                == *summary);
        }
        if let Some(chunk) = stored.chunks().get(&height)? {
            return Ok(chunk.header.compute_summary() == *summary);
        }
        // No node may have the chunk of a snapshot from which the shard has recovered.
        Ok(self.store.blocks().get(&height)?.is_some_and(|finalized| {
            let included = finalized.block.body.find_chunk(stored.shard());
            included.is_some_and(|chunk| chunk.header.compute_summary() == *summary)
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use basalt_store::MemoryFileSystem;
    use basalt_verify::testing::TestChain;

    use super::*;

    #[test]
    fn derives_credit_details_from_the_stored_source_chunks() {
        let chain = TestChain::generate(1, Height(1), 24);
        let (spec, shards) = (chain.spec(), Vec::from_iter(chain.spec().iter_shards()));
        let file_system = Arc::new(MemoryFileSystem::new());
        let store = Store::open(file_system, spec.chain_id(), &shards, <_>::default()).unwrap();
        let chunks = Vec::from_iter(chain.blocks.iter().flat_map(|block| block.chunks.values()));
        let (credited, _) = chunks.iter().find(|one| !one.0.body.incoming.is_empty()).unwrap();
        assert_eq!(derive_credit_details(spec, &store, credited).unwrap(), None);
        for (chunk, _) in &chunks {
            let stored = store.get_shard(chunk.header.shard).unwrap();
            stored.chunks().put(chunk.header.height, chunk).unwrap();
        }
        for (chunk, expected) in chunks {
            assert_eq!(
                derive_credit_details(spec, &store, chunk).unwrap().as_ref(),
                Some(expected)
            );
        }
    }
}
