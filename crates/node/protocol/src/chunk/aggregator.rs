//! Turning one chunk's endorsements into a certificate for the block proposers.
//!
//! The certificate uses whichever permitted prefix reaches its quorum first, so an aggregator need
//! not know who has been sent the witness. The full committee counts only while no prefix has one.

use std::collections::BTreeMap;

use basalt_chain::{Committee, Prefix};
use basalt_kernel::HeightJob;
use basalt_types::{
    AggregateSignature, ChunkHeader, Hash, IncludedChunk, ShardId, SignatureShare, SigningPayload,
    ValidatorId,
};
use basalt_witness::ChunkHeight;

use super::{ChunkJobResult, ProposalState, certificate_sender::CertificateSender};
use crate::consensus::tally::{Aggregation, Tally};
use crate::context::Context;
use crate::{HeightStep, OmissionCause};

struct AnnouncedChunk {
    header: ChunkHeader,
    chunk_hash: Hash,
    witness_bytes: u32,
    longest_committees: Vec<Committee>,
}

/// This validator's turn as an aggregator of one shard.
pub(super) struct Aggregator {
    shard: ShardId,
    producer: ValidatorId,
    /// Endorsements not known to be invalid. They can arrive before the announcement.
    endorsements: BTreeMap<ValidatorId, (Hash, SignatureShare)>,
    has_new_endorsements: bool,
    announced: Option<AnnouncedChunk>,
    /// The prefix whose endorsements are being aggregated.
    attempt: Option<(Committee, Tally)>,
    /// The latest verified endorsements that fall short of a quorum.
    partial: Option<IncludedChunk>,
    sender: Option<CertificateSender>,
}

impl Aggregator {
    pub fn new(shard: ShardId, producer: ValidatorId) -> Self {
        Self {
            shard,
            producer,
            endorsements: BTreeMap::new(),
            has_new_endorsements: false,
            announced: None,
            attempt: None,
            partial: None,
            sender: None,
        }
    }

    pub fn handle_announcement(
        &mut self,
        height: &ChunkHeight,
        from: ValidatorId,
        header: ChunkHeader,
        witness_bytes: u32,
    ) {
        if self.announced.is_none() && from == self.producer {
            self.announced = Some(AnnouncedChunk {
                chunk_hash: header.compute_hash(),
                header,
                witness_bytes,
                longest_committees: height.duties().iter_longest_committees(self.shard).collect(),
            });
        }
    }

    pub fn handle_endorsement(
        &mut self,
        from: ValidatorId,
        chunk_hash: Hash,
        share: SignatureShare,
    ) {
        self.endorsements.entry(from).or_insert((chunk_hash, share));
        self.has_new_endorsements = true;
    }

    /// Returns whether `member` has endorsed the announced chunk, as far as is known.
    pub fn has_endorsed(&self, member: ValidatorId) -> bool {
        self.find_share(member).is_some()
    }

    fn find_share(&self, member: ValidatorId) -> Option<SignatureShare> {
        let (chunk_hash, share) = self.endorsements.get(&member)?;
        (*chunk_hash == self.announced.as_ref()?.chunk_hash).then_some(*share)
    }

    pub fn is_aggregating(&self) -> bool {
        self.attempt.is_some()
    }

    pub fn get_certificate(&self) -> Option<&IncludedChunk> {
        self.sender.as_ref().map(|sender| &sender.chunk)
    }

    /// Returns the result of [`Self::start_partial_aggregation`], once.
    pub fn take_partial(&mut self) -> Option<IncludedChunk> {
        self.partial.take()
    }

    /// Returns the step at which the chunk stopped, given that the block lacks it.
    pub fn get_omission_cause(&self) -> OmissionCause {
        match (&self.announced, &self.sender) {
            (None, _) => OmissionCause::ProducerSilent,
            (_, None) => OmissionCause::NoQuorum,
            _ => OmissionCause::CertificateLate,
        }
    }

    pub fn poll(&mut self, context: &mut Context, height: &ChunkHeight, proposal: &ProposalState) {
        if let Some(sender) = &mut self.sender {
            return sender.poll(context, proposal);
        }
        let Some(announced) = self.announced.as_ref().filter(|_| self.attempt.is_none()) else {
            return;
        };
        if !std::mem::take(&mut self.has_new_endorsements) {
            return;
        }
        let drawn = announced.longest_committees.iter().find_map(|longest| {
            let mut prefixes = longest.iter_prefixes(|id| self.has_endorsed(id));
            Some(longest.take_prefix(&prefixes.find(Prefix::has_quorum)?))
        });
        if let Some(committee) = drawn.or_else(|| self.find_endorsed_full_committee(height)) {
            let quorum = committee.size.quorum;
            self.start_aggregation(context, height, committee, quorum);
        }
    }

    /// Returns the full committee if the endorsements have a quorum of its stake and of its seats.
    fn find_endorsed_full_committee(&self, height: &ChunkHeight) -> Option<Committee> {
        let validators = height.duties().validators();
        let endorsers = self.endorsements.keys().copied().filter(|&id| self.has_endorsed(id));
        let stakes = endorsers.map(|id| validators.config().get_stake(id));
        if stakes.fold(0, u64::strict_add) < validators.quorum_stake() {
            return None;
        }
        let committee = height.duties().find_full_committee(self.shard);
        committee.filter(|committee| committee.has_quorum(|id| self.has_endorsed(id)))
    }

    /// Starts to aggregate the endorsements of `committee` if they hold `min_seat_count` seats.
    pub fn start_partial_aggregation(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        committee: &Committee,
        min_seat_count: u16,
    ) {
        if self.attempt.is_none() && self.count_endorsed_seats(committee) >= min_seat_count {
            self.start_aggregation(context, height, committee.clone(), min_seat_count);
        }
    }

    pub fn count_endorsed_seats(&self, committee: &Committee) -> u16 {
        let endorsers =
            committee.members.iter().filter(|member| self.has_endorsed(member.validator));
        endorsers.map(|member| member.seat_count).sum()
    }

    fn start_aggregation(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        committee: Committee,
        min_seat_count: u16,
    ) {
        let Some(&AnnouncedChunk { chunk_hash, .. }) = self.announced.as_ref() else { return };
        let mut tally =
            Tally::new(SigningPayload::Endorsement { chunk_hash }, min_seat_count.into());
        for member in &committee.members {
            if let Some(share) = self.find_share(member.validator) {
                tally.add_share(member.validator, share, member.seat_count.into());
            }
        }
        let aggregate = tally.prepare_aggregation(&context.chain).expect("the shares suffice");
        let job = HeightJob::new_urgent("aggregate_shares");
        context.spawn_chunk_job(height, self.shard, job, || {
            Some(ChunkJobResult::EndorsementsAggregated(aggregate()))
        });
        self.attempt = Some((committee, tally));
    }

    pub fn finish_aggregation(&mut self, context: &mut Context, output: Aggregation) {
        let (Some(announced), Some((committee, mut tally))) =
            (&self.announced, self.attempt.take())
        else {
            return;
        };
        let contributors =
            Vec::from_iter(committee.iter_validators().filter(|&id| tally.has_share(id)));
        let verified = tally.finish_aggregation(context, output);
        // The tally has dropped the invalid shares. A longer prefix may have a quorum without them.
        for member in contributors.into_iter().filter(|&id| !tally.has_share(id)) {
            self.has_new_endorsements |= self.endorsements.remove(&member).is_some();
        }
        let Some(verified) = verified else { return };
        let signers = committee.build_bitmap(&verified.signers);
        let chunk = IncludedChunk {
            header: announced.header.clone(),
            committee: committee.id(),
            endorsements: AggregateSignature { signers, signature: verified.signature },
            witness_bytes: announced.witness_bytes,
            certified_after_ms: 0,
            dropped_credits: None,
            inbox: None,
        };
        if tally.weight() >= committee.size.quorum.into() {
            let header = &chunk.header;
            context.report_chunk_step(header.height, header.shard, HeightStep::ChunkCertified);
            self.sender = Some(CertificateSender::new(chunk));
        } else {
            self.partial = Some(chunk);
        }
    }
}
