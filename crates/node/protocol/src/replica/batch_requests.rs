//! Fetches the batches of a shard's inbox that have not arrived by themselves.
//!
//! A faulty producer can withhold its batches from every shard, and nearly every block has one. A
//! replica therefore starts when it sees the proposal, and asks several signers of the source
//! chunk's certificate at once. Observers and learners first ask a replica, which has all batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_types::{BatchId, Block, Feature, PeerId, ShardId, ValidatorId};

use crate::context::{Context, height_context::HeightContext};
use crate::sync::server::MAX_REQUEST_ITEMS;
use crate::{Message, Request, peer::retry::Retry};

/// The proposal can overtake the forwarded batches, and on a fast network so can the commit. A replica
/// first asks this long after either.
const PROPOSAL_DELAY_MS: u32 = 60;
const COMMIT_DELAY_MS: u32 = 10;
/// The timeout doubles in each of the first attempts, because a large batch needs longer.
const FIRST_TIMEOUT_MS: u32 = 100;
const MAX_TIMEOUT_DOUBLINGS: u32 = 2;
/// Number of signers that one attempt asks for a batch.
const SIGNERS_PER_ATTEMPT: usize = 2;

pub(super) struct BatchRequests {
    shard: ShardId,
    missing: BTreeMap<BatchId, Retry>,
    /// The latest proposal of the current height, for the signers of its chunks.
    pub proposal: Option<Arc<Block>>,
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
        Self { shard, missing: BTreeMap::new(), proposal: None }
    }

    pub fn is_replica(&self, chain: &HeightContext) -> bool {
        let replicas = chain.head.placement().get_replicas(self.shard);
        chain.validator_id().is_some_and(|own_id| replicas.contains(&own_id))
    }

    fn is_next_producer(&self, chain: &HeightContext) -> bool {
        let duties = [chain.head.duties(), chain.head.following_duties()];
        duties.iter().any(|one| Some(one.get_chunk_producer(self.shard)) == chain.validator_id())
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

    /// Returns whether the batch `id` is missing, and its first request has not timed out.
    pub fn is_new(&self, id: BatchId) -> bool {
        self.missing.get(&id).is_some_and(|retry| retry.attempt_count <= 1)
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.missing.is_empty() {
            return;
        }
        let is_replica = self.is_replica(&context.chain);
        let first_delay_ms = match self.proposal {
            Some(_) => PROPOSAL_DELAY_MS,
            None if is_replica => COMMIT_DELAY_MS,
            None => 0,
        };
        let mut ids_by_attempt: BTreeMap<u32, Vec<BatchId>> = BTreeMap::new();
        for (&id, retry) in &mut self.missing {
            let timeout_ms = FIRST_TIMEOUT_MS << retry.attempt_count.min(MAX_TIMEOUT_DOUBLINGS);
            if let Some(attempt_index) = retry.poll(&mut context.timers, first_delay_ms, timeout_ms)
            {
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

    /// Chooses signers of the chunk that emits `id`. Endorsers may have deleted or lost an older
    /// chunk, so later attempts also ask its other holders.
    fn choose_holders(
        &self,
        context: &mut Context,
        id: BatchId,
        attempt_index: u32,
    ) -> Vec<PeerId> {
        let mut signers = self
            .find_proposed_signers(&context.chain, id)
            .or_else(|| context.find_endorsers(id.source, id.height))
            .unwrap_or_default();
        let mut holders = Vec::new();
        if let Some(own_id) = context.chain.validator_id().filter(|own_id| signers.contains(own_id))
        {
            holders.push(own_id.into());
        }
        while holders.len() < SIGNERS_PER_ATTEMPT
            && let Some(signer) = context.choose_peer(signers.iter().copied(), attempt_index)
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

    fn find_proposed_signers(
        &self,
        chain: &HeightContext,
        id: BatchId,
    ) -> Option<Vec<ValidatorId>> {
        let chunk = self.proposal.as_ref()?.body.find_chunk(id.source)?;
        let duties = chain.head.find_duties(id.height);
        let duties = duties.filter(|_| chunk.header.get_execution_height() == id.height)?;
        let committee = duties.find_committee(id.source, chunk.seat_count)?;
        let signers = committee.iter_signers(&chunk.endorsements.signers);
        Some(signers.map(|member| member.validator).collect())
    }
}
