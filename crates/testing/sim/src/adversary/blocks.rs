//! The adversary as a block proposer, a voter and a collector.

use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_protocol::{HeightMessage, Message, Proposal, SignedVote};
use basalt_types::{
    AggregateSignature, Bitmap, Block, BlockBody, Hash, Height, IncludedChunk, PeerId, Round,
    SigningPayload, ValidatorId, Vote, VoteCertificate, VoteKind,
};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Adversary, Behavior, Envelope};
use crate::checker::Checker;
use crate::derive_network_key;

const PROPOSER_BEHAVIORS: [Behavior; 8] = [
    Behavior::OmitChunks,
    Behavior::SteerProposers,
    Behavior::ForgedPrevotes,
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
        let proposer = envelope.sender();
        let Message::AtHeight(height, HeightMessage::Proposal { proposal, .. }) = &envelope.message
        else {
            return false;
        };
        // A fork needs a proposal for a height that some node has already finalized.
        let head = chain.find_head(height.saturating_sub(1)).expect("a parent is finalized");
        if head.duties().get_proposer(proposal.round) != proposer {
            return false;
        }
        let Some(behavior) = self.choose_behavior(&PROPOSER_BEHAVIORS) else { return false };
        let forged = self.forge_proposal(head, proposal, behavior);
        if forged == **proposal {
            return false;
        }
        self.performed.push(behavior);
        let mut recipients: Vec<_> = self.validators.iter_validators().collect();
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
            Behavior::FalseAbsence => self.mark_late(&mut body, self.validators.iter_validators()),
            Behavior::OmitChunks => body.chunks.clear(),
            Behavior::SteerProposers => {
                body.chunks.clear();
                body = self.search_absences(head, proposer, body);
            }
            Behavior::ForgedPrevotes => {}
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
        let block = Arc::new(self.build_block(head, proposer, timestamp_ms, body));
        let earlier_prevotes =
            (behavior == Behavior::ForgedPrevotes).then(|| self.forge_prevotes(original, &block));
        Proposal { block, earlier_prevotes, ..original.clone() }
    }

    /// Returns prevotes for `block` that voters have no reason to verify: they already hold a
    /// certificate of the same round, or the height is not theirs.
    fn forge_prevotes(&self, original: &Proposal, block: &Block) -> VoteCertificate {
        let (height, round) = match &original.earlier_prevotes {
            Some(locked) => (locked.vote.height, locked.vote.round),
            None => (Height(0), Round(original.round.0.saturating_sub(1))),
        };
        let vote = Vote { height, round, kind: VoteKind::Prevote(block.header.compute_hash()) };
        let validator_count = self.validators.validator_count();
        let aggregate = AggregateSignature {
            signers: Bitmap::from_indexes(validator_count, 0..validator_count),
            signature: self
                .sign_jointly(self.validators.iter_validators(), SigningPayload::Vote(vote)),
        };
        VoteCertificate { vote, aggregate }
    }

    /// Builds the block after `head`, with a seed reveal if `proposer` is the base proposer.
    pub(super) fn build_block(
        &self,
        head: &ChainHead,
        proposer: ValidatorId,
        timestamp_ms: u64,
        mut body: BlockBody,
    ) -> Block {
        let reveal = SigningPayload::SeedReveal { height: head.height().next() };
        body.version = head.duties().get_block_version();
        let is_base_proposer = head.duties().get_base_proposer() == proposer;
        body.seed_reveal =
            is_base_proposer.then(|| self.sign_jointly([proposer].into_iter(), reveal));
        body.chunks.retain(|chunk| chunk.header.meets_deadlines(timestamp_ms));
        head.build_block(proposer, timestamp_ms, body).expect("only signatures are invalid")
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
        // A late chunk has the committee of its execution height.
        let Some(duties) = head.find_duties(chunk.header.get_execution_height()) else { return };
        let committee = duties.find_committee(chunk.header.shard, chunk.committee);
        let committee = committee.expect("the original certificate is valid");
        let is_claimed = |&id: &ValidatorId| {
            behavior == Behavior::ForgedCertificate || self.controls_node(id.into())
        };
        let claimed: Vec<_> = self.validators.iter_validators().filter(is_claimed).collect();
        let payload = SigningPayload::Endorsement { chunk_hash: chunk.header.compute_hash() };
        chunk.endorsements = AggregateSignature {
            signers: committee.build_bitmap(&claimed),
            signature: self.sign_jointly(committee.iter_validators(), payload),
        };
    }

    /// Marks as many honest `candidates` as late as leaves a timely quorum, so that the misses count.
    pub(super) fn mark_late(
        &self,
        body: &mut BlockBody,
        candidates: impl Iterator<Item = ValidatorId>,
    ) {
        let honest = candidates.filter(|&id| !self.controls_node(id.into()));
        basalt_attacks::mark_late(&self.validators, body, honest);
    }

    pub(super) fn send_proposal(
        &mut self,
        proposer: ValidatorId,
        recipients: Vec<ValidatorId>,
        proposal: Proposal,
    ) {
        let signature =
            derive_network_key(proposer).sign(&proposal.compute_digest(self.spec.signing_domain()));
        let (height, proposal) = (proposal.block.header.height, Arc::new(proposal));
        let message = HeightMessage::Proposal { proposal, signature, relay_role: None };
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
            self.validators.sum_stake(shares.keys().copied()) >= self.validators.quorum_stake()
        });
        let Some(shares) = shares else { return };
        let signers = Bitmap::from_indexes(
            self.validators.validator_count(),
            shares.keys().map(|id| id.as_index()),
        );
        let signature =
            self.validators.scheme().aggregate_shares(&Vec::from_iter(shares.into_values()));
        let aggregate =
            AggregateSignature { signers, signature: signature.expect("the shares are valid") };
        let message = HeightMessage::Certificate(VoteCertificate { vote, aggregate });
        let recipients: Vec<_> =
            self.validators.iter_validators().filter(|_| self.rng.random()).collect();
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
