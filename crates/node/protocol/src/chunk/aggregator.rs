//! Turning one chunk's endorsements into a certificate for the block proposers.

use std::{collections::BTreeMap, ops::RangeInclusive};

use basalt_chain::Committee;
use basalt_types::{
    AggregateSignature, ChunkHeader, Hash, IncludedChunk, Round, ShardId, SignatureShare,
    SigningPayload, ValidatorId,
};

use crate::consensus::tally::{Aggregation, Tally};
use crate::driver::height_context::HeightContext;
use crate::driver::job::HeightJobResult;
use crate::{HeightMessage, HeightStep, OmissionCause, driver::context::Context};

struct AnnouncedChunk {
    header: ChunkHeader,
    chunk_hash: Hash,
    witness_bytes: u32,
    committee: Committee,
    tally: Tally,
}

/// This validator's turn as an aggregator of one shard.
pub(crate) struct Aggregator {
    shard: ShardId,
    /// Endorsements not yet in the tally. They can arrive before the announcement.
    endorsements: BTreeMap<ValidatorId, (Hash, SignatureShare)>,
    announced: Option<AnnouncedChunk>,
    certified: Option<IncludedChunk>,
    /// The first round whose proposer has not been sent the certificate.
    first_unsent_round: Round,
}

impl Aggregator {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            endorsements: BTreeMap::new(),
            announced: None,
            certified: None,
            first_unsent_round: Round(0),
        }
    }

    pub fn handle_announcement(
        &mut self,
        chain: &HeightContext,
        from: ValidatorId,
        header: ChunkHeader,
        seat_count: u16,
        witness_bytes: u32,
    ) {
        let duties = chain.head.duties();
        if self.announced.is_none()
            && from == duties.get_chunk_producer(self.shard)
            && let Some(committee) = duties.find_committee(self.shard, seat_count).cloned()
        {
            let chunk_hash = header.compute_hash();
            let tally = Tally::new(
                SigningPayload::Endorsement { chunk_hash },
                committee.size.quorum.into(),
            );
            self.announced =
                Some(AnnouncedChunk { header, chunk_hash, witness_bytes, committee, tally });
        }
    }

    pub fn handle_endorsement(
        &mut self,
        from: ValidatorId,
        chunk_hash: Hash,
        share: SignatureShare,
    ) {
        self.endorsements.entry(from).or_insert((chunk_hash, share));
    }

    pub fn is_certified(&self) -> bool {
        self.certified.is_some()
    }

    /// Returns the step at which the chunk stopped, given that the block lacks it.
    pub fn get_omission_cause(&self) -> OmissionCause {
        match (&self.announced, &self.certified) {
            (None, _) => OmissionCause::ProducerSilent,
            (_, None) => OmissionCause::NoQuorum,
            _ => OmissionCause::CertificateLate,
        }
    }

    /// Sends the certificate, once there is one, to the proposers of `rounds`.
    pub fn poll(&mut self, context: &mut Context, rounds: RangeInclusive<u32>) {
        if let Some(chunk) = &self.certified {
            self.first_unsent_round = self.first_unsent_round.max(Round(*rounds.start()));
            while rounds.contains(&self.first_unsent_round.0) {
                let proposer = context.chain.head.duties().get_proposer(self.first_unsent_round);
                context.send_at_height(
                    [proposer],
                    HeightMessage::CertifiedChunk(Box::new(chunk.clone())),
                );
                self.first_unsent_round = self.first_unsent_round.next();
            }
        } else if let Some(announced) = &mut self.announced {
            for (member, (chunk_hash, share)) in std::mem::take(&mut self.endorsements) {
                if chunk_hash == announced.chunk_hash {
                    announced.tally.add_share(
                        member,
                        share,
                        announced.committee.count_seats(member).into(),
                    );
                }
            }
            let shard = self.shard;
            announced.tally.start_aggregation(context, move |output| {
                HeightJobResult::EndorsementsAggregated(shard, output)
            });
        }
    }

    pub fn finish_aggregation(&mut self, context: &mut Context, output: Aggregation) {
        if let Some(announced) = &mut self.announced
            && let Some(verified) = announced.tally.finish_aggregation(context, output)
        {
            context.report_step(HeightStep::ChunkCertified);
            let signers = announced.committee.build_bitmap(&verified.signers);
            self.certified = Some(IncludedChunk {
                header: announced.header.clone(),
                seat_count: announced.committee.size.seat_count,
                endorsements: AggregateSignature { signers, signature: verified.signature },
                witness_bytes: announced.witness_bytes,
                certified_after_ms: 0,
            });
        }
    }
}
