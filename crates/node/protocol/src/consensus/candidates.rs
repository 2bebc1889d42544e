//! The blocks that may become the current height's, and their verification.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_chain::ChainHead;
use basalt_kernel::{HeightJob, Retry};
use basalt_types::{Block, Hash, ValidatorId, VoteCertificate};

use super::previews::{CERTIFICATE_COST_BYTES, Previews};
use crate::context::Context;
use crate::context::job::HeightJobResult;
use crate::{HeightMessage, HeightStep, Lane};

/// A certificate often overtakes the proposal, which takes two hops.
const FETCH_DELAY_MS: u32 = 30;
const FETCH_TIMEOUT_MS: u32 = 150;

/// A block that extends the head.
pub(crate) struct Candidate {
    pub block: Arc<Block>,
    pub head: Arc<ChainHead>,
    /// `None` while the signatures are being verified.
    pub has_valid_signatures: Option<bool>,
    pub received_at: Duration,
}

/// Holds at most two blocks per round: its proposal and the block with its prevote certificate.
#[derive(Default)]
pub(crate) struct Candidates {
    /// `None` marks a block that does not extend the head.
    blocks: BTreeMap<Hash, Option<Candidate>>,
    /// The blocks whose verification has not started.
    unverified: Vec<(Hash, Arc<Block>)>,
    /// When each running verification started.
    running: BTreeMap<Hash, Duration>,
    fetches: BTreeMap<Hash, Retry>,
    /// For a block with a certificate, a validator that reported it as its lock.
    holders: BTreeMap<Hash, ValidatorId>,
    pub previews: Previews,
}

impl Candidates {
    pub fn get(&self, block_hash: &Hash) -> Option<&Candidate> {
        self.blocks.get(block_hash)?.as_ref()
    }

    /// Returns the block that has arrived last, of those that are not known to be invalid.
    pub fn find_latest(&self) -> Option<&Candidate> {
        let candidates = self.blocks.values().flatten();
        candidates
            .filter(|candidate| candidate.has_valid_signatures != Some(false))
            .max_by_key(|candidate| candidate.received_at)
    }

    /// Returns `None` while the block is missing or being verified.
    pub fn get_validity(&self, block_hash: &Hash) -> Option<bool> {
        self.blocks
            .get(block_hash)?
            .as_ref()
            .map_or(Some(false), |candidate| candidate.has_valid_signatures)
    }

    /// Adds `block`, for the next call of [`Self::start_verification`].
    pub fn insert(&mut self, context: &mut Context, block: Arc<Block>) {
        let block_hash = block.header.compute_hash();
        // A foreign body says nothing about the validity of the block with this hash.
        if self.blocks.contains_key(&block_hash)
            || block.body.compute_hash() != block.header.body_hash
        {
            return;
        }
        let Ok(head) = context.chain.head.apply_block(&block) else {
            self.blocks.insert(block_hash, None);
            return;
        };
        let candidate = Candidate {
            block: block.clone(),
            head: Arc::new(head),
            has_valid_signatures: None,
            received_at: context.timers.now(),
        };
        self.blocks.insert(block_hash, Some(candidate));
        self.unverified.push((block_hash, block));
    }

    pub fn start_verification(&mut self, context: &mut Context) {
        if self.blocks.is_empty() {
            self.previews.start_verification(context);
        }
        for (block_hash, block) in self.unverified.drain(..) {
            // At the urgent priority, verification delays the prevotes and the machine's relays and
            // collectors. It must only overtake the witnesses of chunks that have missed the block.
            let is_complete =
                block.body.count_timely_chunks() == usize::from(context.chain.spec.shard_count());
            let lane = if is_complete { Lane::Validation } else { Lane::Expedited };
            let input_bytes =
                self.previews.valid_batches.count_unverified(&block) * CERTIFICATE_COST_BYTES;
            let job = HeightJob { lane, input_bytes, ..HeightJob::new_urgent("verify_block") };
            self.running.insert(block_hash, context.timers.now());
            let (parent, valid_batches) =
                (context.chain.head.clone(), self.previews.valid_batches.clone());
            let work = move || {
                let is_valid = valid_batches.verify_block(&parent, &block);
                HeightJobResult::BlockVerified { block_hash, is_valid }
            };
            context.outbox.spawn_height_job(job, work);
        }
    }

    /// Returns when the verification of a block started, if it is still running.
    pub fn find_running_start(&self, block_hash: &Hash) -> Option<Duration> {
        self.running.get(block_hash).copied()
    }

    pub fn finish_verification(&mut self, context: &mut Context, block_hash: Hash, is_valid: bool) {
        self.running.remove(&block_hash);
        if let Some(Some(candidate)) = self.blocks.get_mut(&block_hash) {
            candidate.has_valid_signatures = Some(is_valid);
            context.report_step(HeightStep::BlockVerified);
        }
    }

    pub fn handle_fetched_block(&mut self, context: &mut Context, block: Arc<Block>) {
        if self.fetches.contains_key(&block.header.compute_hash()) {
            self.insert(context, block);
        }
    }

    pub fn record_holder(&mut self, certificate: &VoteCertificate, holder: ValidatorId) {
        self.holders.extend(certificate.vote.kind.get_block_hash().zip(Some(holder)));
    }

    /// Asks for the block of `certificate`, if that is missing: first its holder, which is known to
    /// be running, then the signers.
    pub fn fetch_block(&mut self, context: &mut Context, certificate: &VoteCertificate) {
        if let Some(block_hash) = certificate.vote.kind.get_block_hash()
            && !self.blocks.contains_key(&block_hash)
            && let Some(attempt_index) = self.fetches.entry(block_hash).or_default().poll(
                &mut context.timers,
                FETCH_DELAY_MS,
                FETCH_TIMEOUT_MS,
            )
        {
            let signers =
                certificate.aggregate.signers.iter().map(|index| ValidatorId(index as u16));
            let holder = self.holders.remove(&block_hash);
            let peer = holder.or_else(|| context.choose_peer(signers, attempt_index));
            context.send_at_height(peer, HeightMessage::CandidateRequest { block_hash });
        }
    }
}
