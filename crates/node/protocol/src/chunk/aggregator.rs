//! Turning one chunk's endorsements into a certificate for the block proposers.
//!
//! The certificate uses whichever prefix of the announced committee reaches its quorum first.

use std::{collections::BTreeMap, ops::RangeInclusive};

use basalt_chain::{Committee, Prefix};
use basalt_types::{
    AggregateSignature, ChunkHeader, Hash, IncludedChunk, Round, ShardId, SignatureShare,
    SigningPayload, ValidatorId,
};

use crate::consensus::tally::{Aggregation, Tally};
use crate::context::height_context::HeightContext;
use crate::context::job::HeightJobResult;
use crate::{HeightMessage, HeightStep, OmissionCause, context::Context, peer::retry::Retry};

/// Time without a proposal after which a certificate is sent again. A proposer that was over a block
/// behind, or restarting, has dropped the first copy.
const RESEND_DELAY_MS: u32 = 350;

struct AnnouncedChunk {
    header: ChunkHeader,
    chunk_hash: Hash,
    witness_bytes: u32,
    committee: Committee,
}

/// This validator's turn as an aggregator of one shard.
pub(crate) struct Aggregator {
    shard: ShardId,
    /// Endorsements not known to be invalid. They can arrive before the announcement.
    endorsements: BTreeMap<ValidatorId, (Hash, SignatureShare)>,
    has_new_endorsements: bool,
    announced: Option<AnnouncedChunk>,
    /// The prefix whose endorsements are being aggregated.
    attempt: Option<(Committee, Tally)>,
    certified: Option<IncludedChunk>,
    /// The first round whose proposer has not been sent the certificate.
    first_unsent_round: Round,
    resend: Retry,
}

impl Aggregator {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            endorsements: BTreeMap::new(),
            has_new_endorsements: false,
            announced: None,
            attempt: None,
            certified: None,
            first_unsent_round: Round(0),
            resend: Retry::default(),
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
            && let Some(committee) = duties.find_committee(self.shard, seat_count)
        {
            let chunk_hash = header.compute_hash();
            self.announced = Some(AnnouncedChunk { header, chunk_hash, witness_bytes, committee });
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
    pub fn poll(&mut self, context: &mut Context, rounds: RangeInclusive<u32>, has_proposal: bool) {
        if let Some(chunk) = &self.certified {
            let current_round = Round(*rounds.start());
            let should_resend = !has_proposal
                && self
                    .resend
                    .poll(&mut context.timers, RESEND_DELAY_MS, RESEND_DELAY_MS)
                    .is_some();
            if should_resend || self.first_unsent_round < current_round {
                self.first_unsent_round = current_round;
            }
            while rounds.contains(&self.first_unsent_round.0) {
                let proposer = context.chain.head.duties().get_proposer(self.first_unsent_round);
                context.send_at_height(
                    [proposer],
                    HeightMessage::CertifiedChunk(Box::new(chunk.clone())),
                );
                self.first_unsent_round = self.first_unsent_round.next();
            }
        } else if let Some(announced) = &self.announced
            && self.attempt.is_none()
            && std::mem::take(&mut self.has_new_endorsements)
        {
            self.attempt = self.start_aggregation(context, announced);
        }
    }

    /// Starts to aggregate the endorsements of the shortest prefix that has its quorum, if any has.
    fn start_aggregation(
        &self,
        context: &mut Context,
        announced: &AnnouncedChunk,
    ) -> Option<(Committee, Tally)> {
        let (shard, chunk_hash, duties) =
            (self.shard, announced.chunk_hash, context.chain.head.duties());
        let find_share = |member| {
            self.endorsements
                .get(&member)
                .filter(|(hash, _)| *hash == chunk_hash)
                .map(|&(_, share)| share)
        };
        let prefix = announced
            .committee
            .iter_prefixes(duties.get_quorum_table(), |member| find_share(member).is_some())
            .find(Prefix::has_quorum)?;
        let committee = duties.draw_committee(shard, prefix.size.seat_count);
        let mut tally =
            Tally::new(SigningPayload::Endorsement { chunk_hash }, prefix.size.quorum.into());
        for member in &committee.members {
            if let Some(share) = find_share(member.validator) {
                tally.add_share(member.validator, share, member.seat_count.into());
            }
        }
        tally.start_aggregation(context, move |output| {
            HeightJobResult::EndorsementsAggregated(shard, output)
        });
        Some((committee, tally))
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
        if let Some(verified) = verified {
            context.report_step(HeightStep::ChunkCertified);
            let signers = committee.build_bitmap(&verified.signers);
            self.certified = Some(IncludedChunk {
                header: announced.header.clone(),
                seat_count: committee.size.seat_count,
                endorsements: AggregateSignature { signers, signature: verified.signature },
                witness_bytes: announced.witness_bytes,
                certified_after_ms: 0,
                dropped_credits: None,
            });
        }
    }
}
