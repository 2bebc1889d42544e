//! Stake-weighted Tendermint with linear communication, for one height.
//!
//! Safety assumes that less than a third of stake is faulty. Liveness also needs bounded delays.
//! Deviations from the published algorithm:
//!
//! - Votes go to a few collectors, which broadcast BLS certificates.
//! - A prevote does not wait for the block's signatures to be verified; a precommit does.
//!   Verification therefore overlaps the first voting step, and only valid blocks are locked.
//! - Nil votes are not sent. A round ends with a certificate of timeout votes. A timeout vote
//!   commits its voter to nothing, so it needs no disk write, and the voter keeps taking part in
//!   the round until the certificate arrives.
//! - Timeout votes go to the next round's collectors, then repeatedly to every validator. A
//!   validator in a later round answers with its certificate. Rounds thus advance only with a
//!   quorum, and timeouts do not grow during a halt.
//! - A validator sends its lock to a round's proposer with its timeout vote of the round before,
//!   and again on entering the round, which replaces gossip.
//! - Timeouts grow with each round that had a proposal, even a late one. A round without one says
//!   little about the network's delay, so only every fourth round adds to them as well.
//! - A round whose proposer has not answered a query times out at once.

mod acknowledgements;
mod assembler;
mod candidates;
mod collector;
mod malachite;
mod monitor;
mod proposal;
pub(crate) mod tally;
mod voter;
pub(crate) mod write_ahead;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use basalt_chain::ChainHead;
use basalt_types::{
    Block, Commit, FinalizedBlock, Hash, Round, SigningPayload, ValidatorId, Vote, VoteCertificate,
    VoteKind,
};

pub(crate) use self::{
    acknowledgements::AcknowledgementPool,
    assembler::{Assembler, Offer},
};
use self::{candidates::Candidates, collector::Collector, monitor::ProposerMonitor};
use crate::consensus::tally::Aggregation;
use crate::consensus::write_ahead::{VoteRecord, WriteAhead};
use crate::driver::height_context::HeightContext;
use crate::{
    Event, HeightMessage, HeightStep, SignedVote, driver::context::Context, peer::retry::Retry,
};
pub use voter::Voter;

/// Time from the moment a proposal is due until a round without one times out.
const PROPOSAL_TIMEOUT_MS: u32 = 400;
/// Additional time for a round that has a proposal.
const VOTING_TIMEOUT_MS: u32 = 900;
/// The unit by which timeouts grow.
const TIMEOUT_STEP_MS: u32 = 250;
/// Number of rounds after which timeouts grow even without a proposal.
const ROUNDS_PER_TIMEOUT_STEP: u32 = 4;
const MAX_TIMEOUT_STEPS: u32 = 6;
const WRITES_BEFORE_PROPOSAL: u32 = 1;
const WRITES_PER_ROUND: u32 = 4;
const MAX_WRITE_ALLOWANCE_MS: u32 = 1500;
/// Interval between repetitions of a timeout vote, before backoff.
const TIMEOUT_REPEAT_MS: u32 = 700;

/// What this node knows about its current round.
struct RoundState {
    proposer: ValidatorId,
    entered_at: Duration,
    /// Timeouts of the previous round, or prevotes of this one. `None` in round 0.
    entry_certificate: Option<VoteCertificate>,
    /// The proposed block, and the earlier round that prevoted it.
    proposal: Option<(Hash, Option<Round>)>,
    has_relayed: bool,
    /// When the proposer noticed that its deadline had passed.
    overdue_since: Option<Duration>,
    own_proposal: Option<(HeightMessage, Retry)>,
    timeout_retry: Retry,
}

impl RoundState {
    fn new(context: &Context, round: Round, entry_certificate: Option<VoteCertificate>) -> Self {
        Self {
            proposer: context.chain.head.duties().get_proposer(round),
            entered_at: context.timers.now(),
            entry_certificate,
            proposal: None,
            has_relayed: false,
            overdue_since: None,
            own_proposal: None,
            timeout_retry: Retry::default(),
        }
    }
}

pub(crate) struct Consensus {
    voter: Voter,
    round_state: RoundState,
    /// Rounds above 0 whose own proposer has sent a timeout vote.
    declined_rounds: BTreeSet<Round>,
    /// Rounds through the current one from which a signed proposal has arrived.
    proposed_rounds: BTreeSet<Round>,
    prevote_certificates: BTreeMap<Round, VoteCertificate>,
    commit_certificate: Option<VoteCertificate>,
    pub candidates: Candidates,
    collector: Collector,
    pub monitor: ProposerMonitor,
    /// When the latest justified proposal arrived.
    pub proposal_received_at: Option<Duration>,
}

fn get_collectors(chain: &HeightContext, vote: Vote) -> Vec<ValidatorId> {
    let round = if vote.kind == VoteKind::Timeout { vote.round.next() } else { vote.round };
    chain.head.duties().get_collectors(round)
}

impl Consensus {
    /// Starts the height after the head, continuing from `record` if that belongs to it.
    pub fn new(context: &mut Context, record: &VoteRecord) -> Self {
        let record = if record.height == context.chain.height() {
            record.clone()
        } else {
            VoteRecord::default()
        };
        let mut consensus = Self {
            voter: record.voter,
            round_state: RoundState::new(context, record.voter.round(), record.entry_certificate),
            prevote_certificates: BTreeMap::new(),
            commit_certificate: None,
            declined_rounds: BTreeSet::new(),
            proposed_rounds: BTreeSet::new(),
            candidates: Candidates::default(),
            collector: Collector::default(),
            monitor: ProposerMonitor::default(),
            proposal_received_at: None,
        };
        if let Some((certificate, block)) = record.lock {
            consensus.prevote_certificates.insert(certificate.vote.round, certificate);
            consensus.candidates.insert(context, block);
        }
        consensus
    }

    pub fn round(&self) -> Round {
        self.voter.round()
    }

    /// Returns how often this validator has sent its timeout vote of the current round.
    pub fn count_timeout_votes(&self) -> u32 {
        self.round_state.timeout_retry.attempt_count
    }

    /// Returns the finalized block and the head after it, once both are known.
    pub fn get_decision(&self) -> Option<(FinalizedBlock, Arc<ChainHead>)> {
        let VoteCertificate { vote, aggregate } = self.commit_certificate.as_ref()?;
        let candidate = self.candidates.get(&vote.kind.get_block_hash()?)?;
        let commit = Commit { round: vote.round, precommits: aggregate.clone() };
        Some((FinalizedBlock { block: candidate.block.clone(), commit }, candidate.head.clone()))
    }

    pub fn find_block(&self, block_hash: &Hash) -> Option<Arc<Block>> {
        self.candidates.get(block_hash).map(|candidate| candidate.block.clone())
    }

    pub fn handle_candidate(&mut self, context: &mut Context, block: Arc<Block>) {
        self.candidates.handle_fetched_block(context, block);
    }

    pub fn handle_vote(&mut self, context: &mut Context, from: ValidatorId, signed: SignedVote) {
        let vote = signed.vote;
        if vote.height != context.chain.height() || vote.round > self.round().next() {
            return;
        }
        if vote.kind == VoteKind::Timeout
            && vote.round.0 > 0
            && from == context.chain.head.duties().get_proposer(vote.round)
        {
            self.declined_rounds.insert(vote.round);
        }
        if self.needs_certificate(vote) {
            self.collector.add_vote(context, from, signed);
        } else if vote.kind == VoteKind::Timeout
            && let Some(certificate) = &self.round_state.entry_certificate
        {
            context.send_at_height([from], HeightMessage::Certificate(certificate.clone()));
        }
    }

    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        certificate: VoteCertificate,
    ) {
        if certificate.vote.height != context.chain.height()
            || !self.needs_certificate(certificate.vote)
        {
            return;
        }
        match context.chain.spec.verify_certificate(&certificate) {
            Ok(()) => {
                if certificate.vote.round < self.round() || self.count_timeout_votes() > 0 {
                    self.candidates.record_holder(&certificate, from);
                }
                self.accept_certificate(context, certificate)
            }
            Err(error) => context.ban_peer(from, error),
        }
    }

    pub fn finish_aggregation(&mut self, context: &mut Context, vote: Vote, output: Aggregation) {
        if let Some(certificate) = self.collector.finish_aggregation(context, vote, output) {
            self.accept_certificate(context, certificate);
        }
    }

    /// Fetches the blocks that the node needs in order to precommit or to finalize.
    pub fn poll_fetches(&mut self, context: &mut Context) {
        let prevotes = self.prevote_certificates.get(&self.voter.round());
        if let Some(certificate) = self.commit_certificate.as_ref().or(prevotes) {
            self.candidates.fetch_block(context, certificate);
        }
    }

    /// Casts every vote that has become possible.
    pub fn poll_votes(&mut self, context: &mut Context, write_ahead: &mut WriteAhead) {
        let is_viable =
            |(block_hash, _): &(Hash, _)| self.candidates.get_validity(block_hash) != Some(false);
        let proposal = self.round_state.proposal.filter(is_viable);
        if let Some((block_hash, prevoted_round)) = proposal
            && self.candidates.get(&block_hash).is_some()
            && let Some(kind) = self.voter.cast_prevote(block_hash, prevoted_round)
        {
            self.send_vote(&context.chain, write_ahead, kind);
        }
        if let Some(certificate) = self.prevote_certificates.get(&self.round())
            && let Some(block_hash) = certificate.vote.kind.get_block_hash()
            && self.candidates.get_validity(&block_hash) == Some(true)
            && let Some(kind) = self.voter.cast_precommit(block_hash)
        {
            self.send_vote(&context.chain, write_ahead, kind);
        }
        self.poll_timeout(context, proposal.is_some(), write_ahead.get_write_time());
    }

    /// Announces that this validator may not propose in its round, so that nobody waits for it.
    /// Round 0 is left to its timeout, because the chunks are certified meanwhile.
    pub fn decline_round(&mut self, context: &mut Context) {
        if self.round().0 > 0
            && self.round_state.proposer == context.chain.identity().id
            && self.declined_rounds.insert(self.round())
        {
            let signed = self.sign_vote(&context.chain, VoteKind::Timeout);
            context
                .send_at_height(context.chain.spec.iter_validators(), HeightMessage::Vote(signed));
        }
    }

    fn needs_certificate(&self, vote: Vote) -> bool {
        self.commit_certificate.is_none()
            && match vote.kind {
                VoteKind::Prevote(_) => !self.prevote_certificates.contains_key(&vote.round),
                VoteKind::Precommit(_) => true,
                VoteKind::Timeout => vote.round >= self.round(),
            }
    }

    fn accept_certificate(&mut self, context: &mut Context, certificate: VoteCertificate) {
        let vote = certificate.vote;
        if !self.needs_certificate(vote) {
            return;
        }
        // A collector also passes on another collector's certificate, which a faulty one may have
        // sent to only a few validators.
        if get_collectors(&context.chain, vote).contains(&context.chain.identity().id) {
            let recipients = context.sort_distant_first(context.chain.spec.iter_validators());
            context.send_at_height(recipients, HeightMessage::Certificate(certificate.clone()));
        }
        match vote.kind {
            VoteKind::Precommit(_) => self.commit_certificate = Some(certificate),
            VoteKind::Timeout => self.enter_round(context, vote.round.next(), certificate),
            VoteKind::Prevote(_) => {
                context.report_step(HeightStep::PrevotesCertified);
                self.prevote_certificates.insert(vote.round, certificate.clone());
                self.enter_round(context, vote.round, certificate);
            }
        }
    }

    fn enter_round(&mut self, context: &mut Context, round: Round, certificate: VoteCertificate) {
        if !self.voter.enter_round(round) {
            return;
        }
        context.outbox.report_event(Event::RoundEntered { height: context.chain.height(), round });
        self.round_state = RoundState::new(context, round, Some(certificate.clone()));
        self.send_lock(context, round);
        context
            .send_at_height([self.round_state.proposer], HeightMessage::Certificate(certificate));
    }

    fn send_lock(&self, context: &mut Context, round: Round) {
        if let Some((certificate, _)) = self.get_lock() {
            let proposer = context.chain.head.duties().get_proposer(round);
            context.send_at_height([proposer], HeightMessage::Certificate(certificate));
        }
    }

    fn get_lock(&self) -> Option<(VoteCertificate, Arc<Block>)> {
        let (round, block_hash) = self.voter.lock()?;
        Some((self.prevote_certificates.get(&round)?.clone(), self.find_block(&block_hash)?))
    }

    fn store_record(&self, chain: &HeightContext, write_ahead: &mut WriteAhead) {
        write_ahead.store_record(VoteRecord {
            height: chain.height(),
            voter: self.voter,
            entry_certificate: self.round_state.entry_certificate.clone(),
            lock: self.get_lock(),
        });
    }

    fn sign_vote(&self, chain: &HeightContext, kind: VoteKind) -> SignedVote {
        let vote = Vote { height: chain.height(), round: self.round(), kind };
        SignedVote { vote, share: chain.identity().sign_payload(SigningPayload::Vote(vote)) }
    }

    fn send_vote(&self, chain: &HeightContext, write_ahead: &mut WriteAhead, kind: VoteKind) {
        let signed = self.sign_vote(chain, kind);
        self.store_record(chain, write_ahead);
        write_ahead.send_after_sync(
            chain,
            get_collectors(chain, signed.vote),
            HeightMessage::Vote(signed),
        );
    }

    fn count_timeout_steps(&self) -> u32 {
        let proposal_count = self.proposed_rounds.range(..self.round()).count() as u32;
        let step_count = 1 + proposal_count + self.round().0 / ROUNDS_PER_TIMEOUT_STEP;
        step_count.min(self.round().0).min(MAX_TIMEOUT_STEPS)
    }

    /// Returns when the round's proposer stops waiting: for certificates in round 0, and for the
    /// locks of the slowest validators in later rounds. The first rounds do not wait for those,
    /// because most locks arrive with the timeout votes.
    fn get_proposal_deadline(&self, context: &Context) -> Duration {
        if self.round().0 == 0 {
            return context.chain.get_endorsement_deadline();
        }
        let step_count = MAX_TIMEOUT_STEPS.min(self.round().0 / ROUNDS_PER_TIMEOUT_STEP);
        self.round_state.entered_at + context.timers.scale_ms(step_count * TIMEOUT_STEP_MS)
    }

    /// Round 0 lasts at least until the endorsement deadline, because round 1 needs its chunks.
    fn is_proposer_unavailable(&self, context: &mut Context) -> bool {
        self.declined_rounds.contains(&self.round())
            || (self.monitor.is_unresponsive(&mut context.timers, self.round_state.proposer)
                && (self.round().0 > 0
                    || context
                        .timers
                        .poll_deadline(context.chain.get_endorsement_deadline())
                        .is_ready()))
    }

    fn poll_timeout(&mut self, context: &mut Context, has_proposal: bool, write_time: Duration) {
        let growth_ms = self.count_timeout_steps() * TIMEOUT_STEP_MS;
        let voting_ms = if has_proposal { VOTING_TIMEOUT_MS + growth_ms } else { 0 };
        let timeout_ms = PROPOSAL_TIMEOUT_MS + growth_ms + voting_ms;
        self.monitor.poll(context, self.round());
        let is_skipped = !has_proposal && self.is_proposer_unavailable(context);
        // The proposal and each vote wait for a write, and other disks may be as slow as this one.
        let write_count = if has_proposal { WRITES_PER_ROUND } else { WRITES_BEFORE_PROPOSAL };
        let disk_time =
            write_count * write_time.min(context.timers.scale_ms(MAX_WRITE_ALLOWANCE_MS));
        if (is_skipped
            || context
                .timers
                .poll_delay(self.get_proposal_deadline(context) + disk_time, timeout_ms)
                .is_ready())
            && let Some(attempt_index) =
                self.round_state.timeout_retry.poll(&mut context.timers, 0, TIMEOUT_REPEAT_MS)
        {
            if attempt_index > 0 {
                self.monitor.cancel_queries();
            }
            self.monitor.query_proposers(context, self.round().next());
            self.send_lock(context, self.round().next());
            let signed = self.sign_vote(&context.chain, VoteKind::Timeout);
            let recipients = match attempt_index {
                0 => get_collectors(&context.chain, signed.vote),
                _ => context.chain.spec.iter_validators().collect(),
            };
            context.send_at_height(recipients, HeightMessage::Vote(signed));
        }
    }
}
