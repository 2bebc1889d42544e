//! Attempts to get more than the coalition's share of blocks, or to starve transfers. They break no
//! validity rule, so nobody is banned for them.

use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_protocol::{HeightMessage, Message, Proposal, SignedVote};
use basalt_types::{
    BlockBody, Round, SigningPayload, ValidatorId, Vote, VoteCertificate, VoteKind,
};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{Adversary, Behavior, Envelope};

/// Number of sets of false absences that the coalition tries for one block.
const SEARCH_TRIAL_COUNT: usize = 16;
/// Number of blocks by which each trial extends the chain at most.
const SEARCH_DEPTH: usize = 6;
const OBSTRUCTED_ROUND_COUNT: u32 = 4;

impl Adversary {
    /// Returns whether the coalition withholds `envelope`. An acknowledgement marks the start of a
    /// height, and triggers the messages that the coalition sends early.
    pub(super) fn withhold_message(&mut self, head: &ChainHead, envelope: &Envelope) -> bool {
        let (duties, sender) = (head.duties(), envelope.sender());
        let Message::AtHeight(height, message) = &envelope.message else { return false };
        if *height != duties.height() {
            return false;
        }
        match message {
            HeightMessage::Acknowledgement { .. } => {
                if self.perform_behavior(Behavior::ObstructRounds) {
                    self.time_out_honest_rounds(head, sender);
                }
                if self.owns_round(head, Round(0)) && self.perform_behavior(Behavior::RushProposal)
                {
                    self.propose_empty_block(head, duties.get_proposer(Round(0)));
                }
                false
            }
            HeightMessage::WitnessPart { part, .. } | HeightMessage::RelayPart { part, .. } => {
                sender == duties.get_chunk_producer(part.manifest.shard)
                    && self.perform_behavior(Behavior::WithholdChunks)
            }
            HeightMessage::Proposal { proposal, .. } if self.owns_round(head, proposal.round) => {
                proposal.round == Round(0)
                    && !self.is_reveal_profitable(head)
                    && self.perform_behavior(Behavior::WithholdReveal)
            }
            HeightMessage::Proposal { .. } => self.perform_behavior(Behavior::ObstructRounds),
            HeightMessage::Vote(SignedVote { vote, .. })
            | HeightMessage::Certificate(VoteCertificate { vote, .. }) => {
                vote.kind != VoteKind::Timeout
                    && !self.owns_round(head, vote.round)
                    && self.perform_behavior(Behavior::ObstructRounds)
            }
            _ => false,
        }
    }

    /// Returns `body` with the false absences after which the coalition keeps round 0 the longest.
    /// It runs the production draws, so it exploits any influence that absences have on them.
    pub(super) fn search_absences(
        &self,
        head: &ChainHead,
        proposer: ValidatorId,
        mut body: BlockBody,
    ) -> BlockBody {
        // The search repeats the body in later blocks, where these are invalid.
        body.readiness.clear();
        body.confirmations.clear();
        body.slice_certificates.clear();
        body.change = None;
        // Every copy of a proposal must get the same absences.
        let mut rng = ChaCha8Rng::from_seed(head.hash().0);
        let mut candidates = Vec::from_iter(self.validators.iter_validators());
        let (mut best_body, mut base_proposers) = (body.clone(), Vec::new());
        for _ in 0..SEARCH_TRIAL_COUNT {
            candidates.shuffle(&mut rng);
            candidates.sort_by_key(|id| !base_proposers.contains(id));
            self.mark_late(&mut body, candidates.iter().copied());
            let first_head = self.extend_chain(head, proposer, &body);
            let heads = std::iter::successors(Some(first_head), |head| {
                let proposer = head.duties().get_proposer(Round(0));
                self.owns_round(head, Round(0)).then(|| self.extend_chain(head, proposer, &body))
            });
            let predicted = Vec::from_iter(
                heads.take(SEARCH_DEPTH).map(|head| head.following_duties().get_base_proposer()),
            );
            if predicted.len() >= base_proposers.len() {
                (best_body, base_proposers) = (body.clone(), predicted);
            }
        }
        best_body
    }

    /// Returns whether the adversary takes this opportunity for `behavior`, and counts it if so.
    fn perform_behavior(&mut self, behavior: Behavior) -> bool {
        let chosen = self.choose_behavior(&[behavior]);
        self.performed.extend(chosen);
        chosen.is_some()
    }

    fn owns_round(&self, head: &ChainHead, round: Round) -> bool {
        self.controls_node(head.duties().get_proposer(round).into())
    }

    fn extend_chain(&self, head: &ChainHead, proposer: ValidatorId, body: &BlockBody) -> ChainHead {
        // Several speculative blocks have this body, and only one could include its change.
        let body = BlockBody { change: None, ..body.clone() };
        let block = self.build_block(head, proposer, head.get_next_timestamp_ms(), body);
        head.apply_block(&block).expect("the block was built on head")
    }

    /// Compares the coalition's blocks at this height and at the one whose seed it determines.
    fn is_reveal_profitable(&self, head: &ChainHead) -> bool {
        let count_blocks = |round| {
            let proposer = head.duties().get_proposer(round);
            let next_head = self.extend_chain(head, proposer, &BlockBody::default());
            let proposers = [proposer, next_head.following_duties().get_base_proposer()];
            proposers.into_iter().filter(|&id| self.controls_node(id.into())).count()
        };
        count_blocks(Round(0)) > count_blocks(Round(1))
    }

    fn time_out_honest_rounds(&mut self, head: &ChainHead, voter: ValidatorId) {
        for round in (0..OBSTRUCTED_ROUND_COUNT).map(Round) {
            if !self.owns_round(head, round) {
                let vote = Vote { height: head.height().next(), round, kind: VoteKind::Timeout };
                let share = self.sign_payload(voter, SigningPayload::Vote(vote));
                let message = HeightMessage::Vote(SignedVote { vote, share });
                let collectors = head.duties().get_collectors(round.next());
                self.send(voter, collectors, Message::AtHeight(vote.height, message));
            }
        }
    }

    fn propose_empty_block(&mut self, head: &ChainHead, proposer: ValidatorId) {
        let timestamp_ms = head.get_next_timestamp_ms();
        let block = Arc::new(self.build_block(head, proposer, timestamp_ms, BlockBody::default()));
        let proposal =
            Proposal { round: Round(0), block, entry_certificate: None, earlier_prevotes: None };
        self.send_proposal(proposer, self.validators.iter_validators().collect(), proposal);
    }
}
