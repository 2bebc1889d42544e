//! What a replica knows of its shard's chunk of one height, and whether later producers wait for it.
//!
//! A competing chunk would discard a late one and add to the load that delayed it. But a faulty
//! producer must not hold its shard for over one block longer than it could by staying silent.
//!
//! | The producer has sent | Producer of the next height | Of the height after it |
//! |---|---|---|
//! | Nothing | Builds | Builds |
//! | Its word | Builds [`EVIDENCE_TIMEOUT_MS`] into its height | Builds |
//! | Verified endorsements of a third of a committee | Builds nothing | Builds [`CERTIFICATE_TIMEOUT_MS`] into its height |
//! | A verified certificate | Offers it to the proposers | The same |
//!
//! Only a certificate counts once the producer is silent, because nobody else can grow its committee.
//!
//! Nobody waits for the replica whose turn is next, or after a long run without a timely chunk that leaves
//! transactions waiting, and proposers then prefer the timely chunk. Faulty replicas thus cannot cancel all turns but their own.
//!
//! The height after it waits only in a loaded network. Otherwise its chunk is timely, and a certificate
//! that the next producer never saw would hold the shard two blocks longer. Under load it still can.
//!
//! Among a shard's certified chunks a proposer prefers one that is a block late, so that the next
//! producer cannot replace it, and then the newest, because an older certificate may have been
//! withheld. While a preferred chunk is possible it waits, but once every shard has a chunk, only
//! until 100 ms before its timeout.

use std::time::Duration;

use basalt_chain::BlockError;
use basalt_kernel::HeightJob;
use basalt_types::{
    Hash, IncludedChunk, ShardId, SigningPayload, ValidatorId, bls::AggregateClaim,
};
use basalt_witness::ChunkHeight;

use super::ChunkJobResult;
use crate::context::Context;

/// How long after the start of its height a producer waits for the endorsements of its predecessor.
const EVIDENCE_TIMEOUT_MS: u32 = 250;
/// How long the producer after that waits for the certificate of a chunk that has such endorsements.
const CERTIFICATE_TIMEOUT_MS: u32 = 150;
/// Endorsements of the seats of a committee divided by this show that its chunk progresses.
pub(super) const EVIDENCE_DIVISOR: u16 = 3;

/// What a producer does about an earlier chunk that is still includable.
pub(super) enum Decision {
    Build,
    /// It builds a smaller chunk, because the earlier one may have failed through overload.
    Compete,
    /// Evidence may yet arrive, or is being verified.
    Defer,
    /// It builds nothing, and passes on the certificate if there is one.
    Wait(Option<Box<IncludedChunk>>),
}

/// The most endorsements that the producer has shown.
struct Evidence {
    chunk: IncludedChunk,
    sender: ValidatorId,
    is_certificate: bool,
    /// `None` once its verification has started.
    claim: Option<AggregateClaim>,
    is_verified: bool,
}

/// Exists once a producer of the height has announced a chunk.
#[derive(Default)]
pub(super) struct Progress {
    /// The latest producer that has sent anything.
    pub announcer: Option<ValidatorId>,
    evidence: Option<Evidence>,
    /// The chunk hash and the load latency that the producer has reported, and the same of its backup.
    latencies: [Option<(Hash, Duration)>; 2],
    /// When the first certificate arrived.
    certified_at: Option<Duration>,
}

impl Progress {
    /// Keeps `chunk` if it is the first partial aggregate or the first certificate. Only a producer
    /// that has to decide verifies it, because most chunks are included before then.
    pub fn handle_evidence(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        sender: ValidatorId,
        chunk: IncludedChunk,
    ) {
        let committee = height.duties().find_committee(chunk.header.shard, chunk.committee);
        let Some(committee) = committee.filter(|_| chunk.header.height == height.height()) else {
            return context.ban_peer(sender, "endorsements of an unknown committee");
        };
        let signers = Vec::from_iter(committee.iter_signers(&chunk.endorsements.signers));
        let seat_count: u16 = signers.iter().map(|member| member.seat_count).sum();
        let is_certificate = seat_count >= committee.size.quorum;
        if seat_count < committee.size.seat_count.div_ceil(EVIDENCE_DIVISOR) {
            return;
        }
        let chunk_hash = chunk.header.compute_hash();
        let is_backup = sender != height.duties().get_chunk_producer(chunk.header.shard);
        let latency = Duration::from_millis(chunk.certified_after_ms.into());
        self.latencies[usize::from(is_backup)] =
            (!latency.is_zero()).then_some((chunk_hash, latency));
        self.certified_at = self.certified_at.or(is_certificate.then(|| context.timers.now()));
        if self.evidence.as_ref().is_some_and(|known| known.is_certificate >= is_certificate) {
            return;
        }
        let payload = SigningPayload::Endorsement { chunk_hash };
        let claim = Some(AggregateClaim {
            digest: payload.compute_digest(context.chain.spec.signing_domain()),
            signers: signers.iter().map(|member| member.validator).collect(),
            signature: chunk.endorsements.signature,
        });
        self.evidence = Some(Evidence { chunk, sender, is_certificate, claim, is_verified: false });
    }

    /// Returns the load latency that was reported for the finalized chunk with `endorsed_hash`.
    pub fn find_latency(&self, endorsed_hash: Hash) -> Option<Duration> {
        let mut reports = self.latencies.into_iter().flatten();
        reports.find_map(|(hash, latency)| (hash == endorsed_hash).then_some(latency))
    }

    /// Returns when a certificate arrived. A false one achieves no more than a small chunk.
    pub fn get_certificate_time(&self) -> Option<Duration> {
        self.certified_at
    }

    /// Decides for the producer of the current height. This chunk is of the earlier `height`.
    pub fn poll_decision(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        shard: ShardId,
        is_served: bool,
    ) -> Decision {
        if self.certified_at.is_none()
            && self.announcer.is_some_and(|id| context.peers.reachability.is_silent(id))
        {
            return Decision::Build;
        }
        let is_predecessor = height.height().next() == context.chain.height();
        let may_displace = |id| context.chain.may_displace_turn(shard, id, is_served);
        if !is_predecessor && !context.chain.is_loaded() || !self.announcer.is_none_or(may_displace)
        {
            return Decision::Compete;
        }
        let has_evidence = self.evidence.is_some();
        let evidence =
            self.evidence.as_mut().filter(|evidence| is_predecessor || evidence.is_certificate);
        let Some(evidence) = evidence else {
            let start = context.chain.height_start;
            let timeout_ms =
                if is_predecessor { EVIDENCE_TIMEOUT_MS } else { CERTIFICATE_TIMEOUT_MS };
            let is_deferred = (is_predecessor || has_evidence)
                && context.timers.poll_delay(start, timeout_ms).is_pending();
            return if is_deferred { Decision::Defer } else { Decision::Compete };
        };
        if let Some(claim) = evidence.claim.take() {
            let (validators, is_certificate) =
                (height.parent.validators().clone(), evidence.is_certificate);
            let job = HeightJob::new_urgent("verify_certificates");
            context.spawn_chunk_job(height, shard, job, move || {
                let is_valid = validators.scheme().verify_claims(&[claim]);
                Some(ChunkJobResult::EvidenceVerified { is_certificate, is_valid })
            });
        }
        if !evidence.is_verified {
            return Decision::Defer;
        }
        match context.chain.head.validate_chunk(&evidence.chunk) {
            Ok(_) => Decision::Wait(Some(Box::new(evidence.chunk.clone()))),
            Err(BlockError::InsufficientSeats { .. }) => Decision::Wait(None),
            Err(_) => Decision::Build,
        }
    }

    pub fn finish_verification(
        &mut self,
        context: &mut Context,
        is_certificate: bool,
        is_valid: bool,
    ) {
        let Some(mut evidence) =
            self.evidence.take_if(|known| known.is_certificate == is_certificate)
        else {
            return;
        };
        if is_valid {
            evidence.is_verified = true;
            self.evidence = Some(evidence);
        } else {
            context.ban_peer(evidence.sender, "invalid aggregate of endorsements");
        }
    }
}
