//! The adversary as a block proposer, a voter and a collector.

use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_protocol::{HeightMessage, Message, Proposal, SignedVote};
use basalt_types::{
    Acknowledgements, AggregateSignature, Bitmap, Hash, IncludedChunk, PeerId, SigningPayload,
    ValidatorId, Vote, VoteCertificate, VoteKind,
};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Adversary, Behavior, Envelope};
use crate::checker::Checker;
use crate::derive_network_key;

const PROPOSER_BEHAVIORS: [Behavior; 5] = [
    Behavior::ShortCertificate,
    Behavior::ForgedCertificate,
    Behavior::Equivocate,
    Behavior::FalseAbsence,
    Behavior::FalseTime,
];
const MAX_FALSE_OFFSET_MS: i64 = 60_000;

impl Adversary {
    /// Returns whether `envelope` is a proposal that the adversary has replaced.
    pub(super) fn replace_proposal(&mut self, chain: &Checker, envelope: &Envelope) -> bool {
        let (head, proposer) = (chain.head(), envelope.sender());
        let Message::AtHeight(height, HeightMessage::Proposal { proposal, .. }) = &envelope.message
        else {
            return false;
        };
        if *height != head.height().next() || head.duties().get_proposer(proposal.round) != proposer
        {
            return false;
        }
        let Some(behavior) = self.choose_behavior(&PROPOSER_BEHAVIORS) else { return false };
        let forged = self.forge_proposal(head, proposal, behavior);
        if forged == **proposal {
            return false;
        }
        self.performed.push(behavior);
        let mut recipients: Vec<_> = self.spec.iter_validators().collect();
        if behavior == Behavior::Equivocate {
            recipients.shuffle(&mut self.rng);
            let others = recipients.split_off(self.rng.random_range(1..recipients.len()));
            self.send_proposal(proposer, others, Proposal::clone(proposal));
        }
        self.send_proposal(proposer, recipients, forged);
        true
    }

    fn forge_proposal(
        &mut self,
        head: &ChainHead,
        original: &Proposal,
        behavior: Behavior,
    ) -> Proposal {
        let (proposer, header) =
            (head.duties().get_proposer(original.round), &original.block.header);
        let (mut body, mut timestamp_ms) = (original.block.body.clone(), header.timestamp_ms);
        match behavior {
            Behavior::Equivocate => drop(body.chunks.pop()),
            Behavior::FalseAbsence => {
                body.acknowledgements.iter_mut().for_each(|record| self.mark_late(record))
            }
            Behavior::FalseTime => {
                if self.rng.random_bool(0.3) {
                    timestamp_ms = timestamp_ms.max(self.falsify_time(timestamp_ms));
                }
            }
            _ => {
                if let Some(chunk) = body.chunks.first_mut() {
                    self.forge_certificate(head, chunk, behavior);
                }
            }
        }
        if self.plan.overstates_certificate_times {
            let timeout_ms = self.spec.parameters().endorsement_timeout_ms as u16;
            body.chunks.iter_mut().for_each(|chunk| chunk.certified_after_ms = timeout_ms);
        }
        let reveal = SigningPayload::SeedReveal { height: header.height };
        let is_base_proposer = head.duties().get_base_proposer() == proposer;
        body.seed_reveal =
            is_base_proposer.then(|| self.sign_jointly([proposer].into_iter(), reveal));
        let block =
            head.build_block(proposer, timestamp_ms, body).expect("only signatures are invalid");
        Proposal { block: Arc::new(block), earlier_prevotes: None, ..original.clone() }
    }

    pub(super) fn falsify_time(&mut self, time_ms: u64) -> u64 {
        let offset_ms = self.rng.random_range(-MAX_FALSE_OFFSET_MS..MAX_FALSE_OFFSET_MS);
        time_ms.saturating_add_signed(offset_ms)
    }

    /// Gives `chunk` a false state root, endorsed only by the Byzantine members of its committee.
    pub(super) fn forge_certificate(
        &mut self,
        head: &ChainHead,
        chunk: &mut IncludedChunk,
        behavior: Behavior,
    ) {
        chunk.header.state_root = Hash(self.rng.random());
        let committee = head.duties().find_committee(chunk.header.shard, chunk.seat_count);
        let committee = committee.expect("the original certificate is valid");
        let is_claimed = |&id: &ValidatorId| {
            behavior == Behavior::ForgedCertificate || self.controls_node(id.into())
        };
        let claimed: Vec<_> = self.spec.iter_validators().filter(is_claimed).collect();
        let payload = SigningPayload::Endorsement { chunk_hash: chunk.header.compute_hash() };
        chunk.endorsements = AggregateSignature {
            signers: committee.build_bitmap(&claimed),
            signature: self.sign_jointly(committee.iter_validators(), payload),
        };
    }

    /// Marks as many honest signers as late as leaves a timely quorum, so that the misses count.
    fn mark_late(&self, record: &mut Acknowledgements) {
        let signers = || record.aggregate.signers.iter().map(|index| ValidatorId(index as u16));
        let mut timely_stake = self.spec.sum_stake(signers());
        let victims = signers().filter(|&id| !self.controls_node(id.into())).take_while(|&id| {
            timely_stake -= self.spec.get_validator(id).stake;
            timely_stake >= self.spec.quorum_stake()
        });
        record.late =
            Bitmap::from_indexes(self.spec.validator_count(), victims.map(|id| id.as_index()));
    }

    fn send_proposal(
        &mut self,
        proposer: ValidatorId,
        recipients: Vec<ValidatorId>,
        proposal: Proposal,
    ) {
        let signature =
            derive_network_key(proposer).sign(&proposal.compute_digest(self.spec.chain_id()));
        let (height, proposal) = (proposal.block.header.height, Arc::new(proposal));
        let message = HeightMessage::Proposal { proposal, signature, should_relay: false };
        self.send(proposer, recipients, Message::AtHeight(height, message));
    }

    /// Joins every vote of an honest validator with all Byzantine keys, whatever those have signed
    /// before, and sends any resulting certificate to a random subset of the validators.
    pub fn observe_message(&mut self, head: &ChainHead, from: PeerId, message: &Message) {
        let &Message::AtHeight(height, HeightMessage::Vote(SignedVote { vote, share })) = message
        else {
            return;
        };
        if !self.plan.behaviors.contains(&Behavior::Equivocate) {
            return;
        }
        if !self.vote_shares.contains_key(&vote) {
            self.cast_all_votes(head, vote);
        }
        let shares = self.vote_shares.entry(vote).or_default().take_if(|shares| {
            shares.insert(ValidatorId(from.0), share);
            self.spec.sum_stake(shares.keys().copied()) >= self.spec.quorum_stake()
        });
        let Some(shares) = shares else { return };
        let signers = Bitmap::from_indexes(
            self.spec.validator_count(),
            shares.keys().map(|id| id.as_index()),
        );
        let signature = self.spec.scheme().aggregate_shares(&Vec::from_iter(shares.into_values()));
        let aggregate =
            AggregateSignature { signers, signature: signature.expect("the shares are valid") };
        let message = HeightMessage::Certificate(VoteCertificate { vote, aggregate });
        let recipients: Vec<_> =
            self.spec.iter_validators().filter(|_| self.rng.random()).collect();
        self.send(self.plan.validators[0], recipients, Message::AtHeight(height, message));
    }

    fn cast_all_votes(&mut self, head: &ChainHead, vote: Vote) {
        let round = if vote.kind == VoteKind::Timeout { vote.round.next() } else { vote.round };
        for voter in self.plan.validators.clone() {
            let share = self.sign_payload(voter, SigningPayload::Vote(vote));
            self.vote_shares.entry(vote).or_default().get_or_insert_default().insert(voter, share);
            let mut collectors = head.duties().get_collectors(round);
            collectors.retain(|_| self.rng.random());
            let message = HeightMessage::Vote(SignedVote { vote, share });
            self.send(voter, collectors, Message::AtHeight(vote.height, message));
        }
    }
}
