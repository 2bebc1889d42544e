//! The certified chunks from which a proposer builds its block.

use std::collections::{BTreeMap, BTreeSet};

use basalt_kernel::HeightJob;
use basalt_types::ed25519::find_invalid_indexes;
use basalt_types::{Height, IncludedChunk, ShardId, ValidatorId, bls::AggregateClaim};

use super::AcknowledgementPool;
use crate::context::Context;
use crate::context::height_context::HeightContext;
use crate::context::job::HeightJobResult;

/// Larger batches save little, and smaller ones spread over more threads.
const MAX_BATCH_CERTIFICATES: usize = 8;
const MAX_CONCURRENT_JOBS: usize = 4;
/// Once every shard has a chunk, the wait for better ones ends this long before the endorsement
/// deadline. Those may not exist, and such a block should be within half an interval of its schedule.
const LATE_CHUNK_MARGIN_MS: u32 = 100;

pub(crate) struct Offer {
    aggregator: ValidatorId,
    chunk: IncludedChunk,
    claim: AggregateClaim,
}

/// Holds the certified chunk of each shard that has the highest [`rank_chunk`].
#[derive(Default)]
pub(crate) struct Assembler {
    received: BTreeSet<(ShardId, Height, ValidatorId)>,
    unverified: Vec<Offer>,
    /// The chunks with a certificate that is verified or being verified.
    covered: BTreeSet<(ShardId, Height)>,
    verified: BTreeMap<ShardId, IncludedChunk>,
    /// The claims of those of them that no other chunk can replace, until a preview takes them.
    pub final_claims: Vec<AggregateClaim>,
    job_count: usize,
    /// Set once the endorsement deadline has passed, so that late certificates cannot delay the block.
    pub is_closed: bool,
}

impl Assembler {
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        acknowledgements: &AcknowledgementPool,
        from: ValidatorId,
        mut chunk: IncludedChunk,
    ) {
        let (shard, height) = (chunk.header.shard, chunk.header.height);
        if self.is_closed
            || !is_expected_sender(&context.chain, acknowledgements, from, &chunk)
            || self.is_superseded(&context.chain, &chunk)
            || !self.received.insert((shard, height, from))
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

    fn is_superseded(&self, chain: &HeightContext, chunk: &IncludedChunk) -> bool {
        self.verified
            .get(&chunk.header.shard)
            .is_some_and(|known| rank_chunk(chain, known) >= rank_chunk(chain, chunk))
    }

    /// Returns whether every shard has a chunk for whose replacement the block no longer waits, or has
    /// nobody who could produce one. `acknowledgements` must be aggregated.
    pub fn poll_complete(
        &self,
        context: &mut Context,
        acknowledgements: &AcknowledgementPool,
    ) -> bool {
        let shards = context.chain.spec.iter_shards();
        let missing = Vec::from_iter(shards.filter(|shard| !self.verified.contains_key(shard)));
        let is_stopped =
            |&&shard: &&ShardId| poll_stopped_producers(context, acknowledgements, shard);
        let stopped_count = missing.iter().filter(is_stopped).count();
        let (chain, timers) = (&context.chain, &mut context.timers);
        let late_deadline =
            chain.get_endorsement_deadline().saturating_sub(timers.scale_ms(LATE_CHUNK_MARGIN_MS));
        stopped_count == missing.len()
            && (self
                .verified
                .iter()
                .all(|(&shard, chunk)| chunk.header.height == get_preferred_height(chain, shard))
                || timers.poll_deadline(late_deadline).is_ready())
    }

    pub fn has_late_chunk(&self, chain: &HeightContext) -> bool {
        self.verified.values().any(|chunk| chunk.header.height < chain.height())
    }

    pub fn count_missing_chunks(&self, chain: &HeightContext) -> usize {
        usize::from(chain.spec.shard_count()) - self.verified.len()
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
            let uncovered = self.unverified.extract_if(.., |offer| {
                self.covered.insert((offer.chunk.header.shard, offer.chunk.header.height))
            });
            let offers: Vec<_> = uncovered.take(MAX_BATCH_CERTIFICATES).collect();
            if offers.is_empty() {
                return;
            }
            self.job_count += 1;
            let validators = context.chain.head.validators().clone();
            let claims: Vec<_> = offers.iter().map(|offer| offer.claim.clone()).collect();
            let work = move || {
                let invalid_indexes = find_invalid_indexes(&claims, &|subset| {
                    validators.scheme().verify_claims(subset)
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
        for (index, Offer { aggregator, chunk, claim }) in offers.into_iter().enumerate() {
            if invalid_indexes.contains(&index) {
                self.covered.remove(&(chunk.header.shard, chunk.header.height));
                context.ban_peer(aggregator, "invalid chunk certificate");
            } else if !self.is_superseded(&context.chain, &chunk) {
                let (is_preferred, _) = rank_chunk(&context.chain, &chunk);
                self.final_claims.extend(is_preferred.then_some(claim));
                self.verified.insert(chunk.header.shard, chunk);
            }
        }
        let mut unverified = std::mem::take(&mut self.unverified);
        unverified.retain(|offer| !self.is_superseded(&context.chain, &offer.chunk));
        self.unverified = unverified;
    }
}

/// Returns whether the producer of `shard` and its backup have neither acknowledged the parent block
/// nor answered a probe. An absent producer does not count: its whole shard is down, and early blocks
/// without its chunk would eventually move the validators' schedule.
fn poll_stopped_producers(
    context: &mut Context,
    acknowledgements: &AcknowledgementPool,
    shard: ShardId,
) -> bool {
    let duties = context.chain.head.duties();
    let producers = [false, true].map(|is_backup| duties.select_producer(shard, is_backup));
    if !duties.is_present(producers[0])
        || producers.iter().any(|&id| acknowledgements.has_share(id))
    {
        return false;
    }
    producers.iter().for_each(|&id| context.probe_peer(id));
    producers.iter().all(|&id| context.peers.reachability.is_silent(id))
}

/// Returns the height of the best chunk of `shard` that the block can include. That is normally the
/// parent's, because the next producer could otherwise replace it with an empty one.
///
/// After a timely chunk it always is, or one of two honest replicas on a slow link would lose every chunk.
fn get_preferred_height(chain: &HeightContext, shard: ShardId) -> Height {
    let parent_height = chain.head.height();
    let is_late_preferred = chain.is_includable(shard, parent_height)
        && (chain.has_timely_chunk(shard, 2)
            || chain.may_displace_turn(
                shard,
                chain.head.predict_chunk_producer(shard, parent_height),
                false,
            ));
    if is_late_preferred { parent_height } else { chain.height() }
}

/// Orders the chunks of one shard, so that a faulty producer discards as little work as possible. One
/// that is two blocks late comes last, because its certificate may have been withheld.
fn rank_chunk(chain: &HeightContext, chunk: &IncludedChunk) -> (bool, Height) {
    (chunk.header.height == get_preferred_height(chain, chunk.header.shard), chunk.header.height)
}

/// Returns whether `from` may offer `chunk`: as an aggregator, as the backup of a producer that has
/// not acknowledged the parent block in time, or as the producer that waits for it.
fn is_expected_sender(
    chain: &HeightContext,
    acknowledgements: &AcknowledgementPool,
    from: ValidatorId,
    chunk: &IncludedChunk,
) -> bool {
    let (shard, height) = (chunk.header.shard, chunk.header.height);
    let duties = chain.head.find_duties(height).filter(|_| shard.0 < chain.spec.shard_count());
    duties.is_some_and(|duties| {
        if height < chain.height() {
            duties.get_aggregators(shard).contains(&from)
                || duties.may_produce(from, shard)
                || chain.head.duties().may_produce(from, shard)
        } else if duties.find_backup_producer(shard) == Some(from) {
            !acknowledgements.has_timely_share(duties.get_chunk_producer(shard))
        } else {
            duties.get_aggregators(shard).contains(&from)
        }
    })
}
