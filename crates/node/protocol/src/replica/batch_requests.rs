//! Fetches the batches of a shard's inbox that have not arrived by themselves.
//!
//! A faulty producer can withhold its batches from every shard, and nearly every block has one. A
//! replica therefore starts when it sees the proposal, and asks several signers of the source
//! chunk's certificate at once. Observers and learners first ask a replica, which has all batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use basalt_kernel::Retry;
use basalt_types::{BatchId, Block, Feature, IncludedChunk, PeerId, ShardId, ValidatorId};

use crate::context::{Context, height_context::HeightContext};
use crate::sync::server::MAX_REQUEST_ITEMS;
use crate::{Message, Request};

/// The proposal can overtake the forwarded batches, and on a fast network so can the commit. A replica
/// first asks this long after the arrival of either. The proposal's verification counts toward that.
const PROPOSAL_DELAY_MS: u32 = 60;
const COMMIT_DELAY_MS: u32 = 10;
/// The timeout of each attempt before its backoff, and the number of signers that it asks. The last
/// repeats. A replica needs every batch, so the second must nearly never fail with a third of them faulty.
const ATTEMPTS: [(u32, usize); 3] = [(50, 2), (150, 9), (400, 2)];
/// A chunk with more transactions can have a batch that is too large for early or many requests.
const MAX_HEDGED_TRANSACTIONS: u32 = 4096;
const LARGE_CHUNK_ATTEMPT: (u32, usize) = (200, 2);

pub(super) struct BatchRequests {
    shard: ShardId,
    missing: BTreeMap<BatchId, Retry>,
    /// The latest proposal of the current height, for the signers of its chunks.
    proposal: Option<Arc<Block>>,
    proposal_received_at: Duration,
}

/// Returns `ids` by source shard.
fn group_by_source(ids: impl Iterator<Item = BatchId>) -> BTreeMap<ShardId, Vec<BatchId>> {
    let mut groups: BTreeMap<ShardId, Vec<BatchId>> = BTreeMap::new();
    ids.for_each(|id| groups.entry(id.source).or_default().push(id));
    groups.values_mut().for_each(|ids| ids.truncate(MAX_REQUEST_ITEMS));
    groups
}

/// Asks the holders of the source chunks for the batches with `ids`.
pub(super) fn request_batches(
    context: &mut Context,
    ids: impl Iterator<Item = BatchId>,
    attempt_index: u32,
) {
    for (source, ids) in group_by_source(ids) {
        let peers = context.choose_chunk_holders(source, ids[0].height, attempt_index);
        context.send(peers, Message::Request(Request::Receipts(ids)));
    }
}

impl BatchRequests {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            missing: BTreeMap::new(),
            proposal: None,
            proposal_received_at: Duration::ZERO,
        }
    }

    pub fn is_replica(&self, chain: &HeightContext) -> bool {
        let replicas = chain.head.placement().get_replicas(self.shard);
        chain.validator_id().is_some_and(|own_id| replicas.contains(&own_id))
    }

    fn is_next_producer(&self, chain: &HeightContext) -> bool {
        let duties = [chain.head.duties(), chain.head.following_duties()];
        duties.iter().any(|one| Some(one.get_chunk_producer(self.shard)) == chain.validator_id())
    }

    pub fn observe_proposal(&mut self, block: Arc<Block>, received_at: Duration) {
        (self.proposal, self.proposal_received_at) = (Some(block), received_at);
    }

    /// Restarts the delay of each first request, and of every request of an upcoming producer.
    pub fn observe_head(&mut self, chain: &HeightContext) {
        self.proposal = None;
        let is_producer = self.is_next_producer(chain);
        self.missing.retain(|_, retry| retry.attempt_count > 0 && !is_producer);
    }

    /// Replaces the missing batches by `ids`. Without the credit overlay, only producers need them.
    pub fn set_missing(&mut self, chain: &HeightContext, ids: impl Iterator<Item = BatchId>) {
        let mut previous = std::mem::take(&mut self.missing);
        if chain.head.rules().has(Feature::CreditOverlay) || self.is_next_producer(chain) {
            self.missing = ids.map(|id| (id, previous.remove(&id).unwrap_or_default())).collect();
        }
    }

    pub fn remove(&mut self, id: BatchId) {
        self.missing.remove(&id);
    }

    /// Returns whether the batch `id` is missing, and its first two requests have not both timed out.
    pub fn is_new(&self, id: BatchId) -> bool {
        self.missing.get(&id).is_some_and(|retry| retry.attempt_count <= 2)
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.missing.is_empty() {
            return;
        }
        let is_replica = self.is_replica(&context.chain);
        let first_due_at = match self.proposal {
            Some(_) => self.proposal_received_at + context.timers.scale_ms(PROPOSAL_DELAY_MS),
            None if is_replica => context.timers.compute_deadline(COMMIT_DELAY_MS),
            None => context.timers.now(),
        };
        let mut ids_by_attempt: BTreeMap<u32, Vec<BatchId>> = BTreeMap::new();
        for (&id, retry) in &mut self.missing {
            let chunk = find_source_chunk(&context.chain, self.proposal.as_deref(), id);
            let (timeout_ms, _) = get_attempt(chunk, retry.attempt_count);
            retry.schedule_first_attempt(first_due_at);
            if let Some(attempt_index) = retry.poll(&mut context.timers, 0, timeout_ms) {
                ids_by_attempt.entry(attempt_index).or_default().push(id);
            }
        }
        for (attempt_index, ids) in ids_by_attempt {
            if attempt_index > 0 || !is_replica {
                for ids in ids.chunks(MAX_REQUEST_ITEMS) {
                    let replica = context.choose_replica(self.shard, attempt_index);
                    context.send(replica, Message::Request(Request::Receipts(ids.to_vec())));
                }
            }
            if attempt_index > 0 || is_replica {
                for ids in group_by_source(ids.into_iter()).into_values() {
                    let holders = self.choose_holders(context, ids[0], attempt_index);
                    context.send(holders, Message::Request(Request::Receipts(ids)));
                }
            }
        }
    }

    /// Chooses signers of the chunk that emits `id`. Endorsers may have lost an older chunk, so
    /// later attempts also ask its other holders.
    fn choose_holders(
        &self,
        context: &mut Context,
        id: BatchId,
        attempt_index: u32,
    ) -> Vec<PeerId> {
        let chunk = find_source_chunk(&context.chain, self.proposal.as_deref(), id);
        let (_, signer_count) = get_attempt(chunk, attempt_index);
        let mut signers = chunk
            .and_then(|chunk| list_includable_signers(&context.chain, chunk))
            .or_else(|| context.find_endorsers(id.source, id.height))
            .unwrap_or_default();
        let own_id = context.chain.validator_id().filter(|own_id| signers.contains(own_id));
        let mut holders = Vec::from_iter(own_id.map(PeerId::from));
        // Half of a wide attempt goes to nearby signers, like all of the first.
        let get_preference = |index: usize| attempt_index * u32::from(index.is_multiple_of(2));
        while holders.len() < signer_count
            && let Some(signer) =
                context.choose_peer(signers.iter().copied(), get_preference(holders.len()))
        {
            signers.retain(|&other| other != signer);
            holders.push(signer.into());
        }
        if holders.is_empty() || attempt_index >= 2 {
            holders.extend(context.choose_chunk_holders(id.source, id.height, attempt_index));
            holders.sort_unstable();
            holders.dedup();
        }
        holders
    }
}

/// Returns the chunk that emits the batch `id`, if `proposal` or a recent block has it.
fn find_source_chunk<'a>(
    chain: &'a HeightContext,
    proposal: Option<&'a Block>,
    id: BatchId,
) -> Option<&'a IncludedChunk> {
    let recent = chain.recent_blocks.iter().rev().map(|recent| &*recent.finalized.block);
    let blocks = proposal.into_iter().chain(recent);
    blocks
        .take_while(|block| block.header.height >= id.height)
        .filter_map(|block| block.body.find_chunk(id.source))
        .find(|chunk| chunk.header.get_execution_height() == id.height)
}

/// Returns the timeout and the number of signers of a request for a batch of `chunk`.
fn get_attempt(chunk: Option<&IncludedChunk>, attempt_index: u32) -> (u32, usize) {
    if chunk.is_none_or(|chunk| chunk.header.transaction_count > MAX_HEDGED_TRANSACTIONS) {
        return LARGE_CHUNK_ATTEMPT;
    }
    ATTEMPTS[(ATTEMPTS.len() - 1).min(attempt_index as usize)]
}

/// Returns the signers of `chunk`, if the next block may include chunks of its execution height.
fn list_includable_signers(
    chain: &HeightContext,
    chunk: &IncludedChunk,
) -> Option<Vec<ValidatorId>> {
    let duties = chain.head.find_duties(chunk.header.get_execution_height())?;
    let committee = duties.find_committee(chunk.header.shard, chunk.committee)?;
    let signers = committee.iter_signers(&chunk.endorsements.signers);
    Some(signers.map(|member| member.validator).collect())
}
