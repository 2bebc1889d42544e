//! The certified chunks from which a proposer builds its block.

use std::collections::{BTreeMap, BTreeSet};

use basalt_types::ed25519::find_invalid_indexes;
use basalt_types::{IncludedChunk, ShardId, ValidatorId, bls::AggregateClaim};

use crate::context::Context;
use crate::context::height_context::HeightContext;
use crate::context::job::{HeightJob, HeightJobResult};

/// Larger batches save little, and smaller ones spread over more threads.
const MAX_BATCH_CERTIFICATES: usize = 8;
const MAX_CONCURRENT_JOBS: usize = 4;

pub(crate) struct Offer {
    aggregator: ValidatorId,
    chunk: IncludedChunk,
    claim: AggregateClaim,
}

/// Holds one certificate from each aggregator of each shard.
#[derive(Default)]
pub(crate) struct Assembler {
    received: BTreeSet<(ShardId, ValidatorId)>,
    unverified: Vec<Offer>,
    /// Shards with a certificate that is verified or being verified.
    covered: BTreeSet<ShardId>,
    verified: BTreeMap<ShardId, IncludedChunk>,
    job_count: usize,
    /// Set once the endorsement deadline has passed, so that late certificates cannot delay the block.
    pub is_closed: bool,
}

impl Assembler {
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        mut chunk: IncludedChunk,
    ) {
        let shard = chunk.header.shard;
        if self.is_closed
            || shard.0 >= context.chain.spec.shard_count()
            || self.verified.contains_key(&shard)
            || !context.chain.head.duties().get_aggregators(shard).contains(&from)
            || !self.received.insert((shard, from))
        {
            return;
        }
        let elapsed_ms = context.get_time_since_height_start().as_millis();
        chunk.certified_after_ms = elapsed_ms.try_into().unwrap_or(u16::MAX);
        match context.chain.head.validate_chunk(&chunk) {
            Ok(claim) => self.unverified.push(Offer { aggregator: from, chunk, claim }),
            Err(error) => context.ban_peer(from, error),
        }
    }

    pub fn is_complete(&self, chain: &HeightContext) -> bool {
        self.verified.len() == usize::from(chain.spec.shard_count())
    }

    pub fn is_verifying(&self) -> bool {
        self.job_count > 0
    }

    pub fn list_chunks(&self) -> Vec<IncludedChunk> {
        self.verified.values().cloned().collect()
    }

    /// Verifies the certificates that have arrived, so that no aggregator can spoil the block.
    pub fn start_verification(&mut self, context: &mut Context) {
        while self.job_count < MAX_CONCURRENT_JOBS {
            let uncovered = self
                .unverified
                .extract_if(.., |offer| self.covered.insert(offer.chunk.header.shard));
            let offers: Vec<_> = uncovered.take(MAX_BATCH_CERTIFICATES).collect();
            if offers.is_empty() {
                return;
            }
            self.job_count += 1;
            let spec = context.chain.spec.clone();
            let claims: Vec<_> = offers.iter().map(|offer| offer.claim.clone()).collect();
            let work = move || {
                let invalid_indexes = find_invalid_indexes(&claims, &|subset| {
                    spec.genesis_validators().scheme().verify_claims(subset)
                });
                HeightJobResult::CertificatesVerified { offers, invalid_indexes }
            };
            context.outbox.spawn_height_job(HeightJob::new_urgent("verify_certificates"), work);
        }
    }

    pub fn finish_verification(
        &mut self,
        context: &mut Context,
        offers: Vec<Offer>,
        invalid_indexes: &[usize],
    ) {
        self.job_count -= 1;
        for (index, Offer { aggregator, chunk, .. }) in offers.into_iter().enumerate() {
            if invalid_indexes.contains(&index) {
                self.covered.remove(&chunk.header.shard);
                context.ban_peer(aggregator, "invalid chunk certificate");
            } else {
                self.verified.insert(chunk.header.shard, chunk);
            }
        }
        self.unverified.retain(|offer| !self.verified.contains_key(&offer.chunk.header.shard));
    }
}
