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
//! - Timeouts grow mainly with the rounds that were too short for an honest proposer, so the rounds
//!   of faulty ones stay short. That growth carries over to the next height, and decays once it is unused.
//! - The rounds of proposers that do not answer pings time out together, before the height starts.
//! - No validator prevotes before the height starts, so a proposer cannot advance the schedule.
//! - Proposals spread through relays, and most of their chunk certificates precede them.
//! - The smallest and slowest validators, with at most a sixth of stake together, vote only if a block needs them.
//!
//! With 1 s blocks, the first round times out 400 ms after its proposal is due, or 1,300 ms if it
//! has one.

mod acknowledgements;
mod assembler;
mod candidates;
mod central_duty;
mod collector;
mod confirmations;
mod delivery;
mod malachite;
mod monitor;
mod previews;
mod proposal;
pub(crate) mod slowness;
mod standby;
pub(crate) mod tally;
mod timeout;
mod voter;
pub(crate) mod write_ahead;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use basalt_chain::ChainHead;
use basalt_kernel::Retry;
use basalt_types::{
    Block, Commit, FinalizedBlock, Hash, Round, SigningPayload, ValidatorId, Vote, VoteCertificate,
    VoteKind,
};
use rand::RngExt;

pub(crate) use self::{
    acknowledgements::AcknowledgementPool,
    assembler::{Assembler, Offer},
    confirmations::ConfirmationPool,
    monitor::{ProposerMonitor, can_spare_reveal},
    previews::Batch,
    timeout::LateRounds,
};
use self::{
    candidates::Candidates,
    collector::Collector,
    delivery::{OwnProposal, Relay, SpareCopies},
    monitor::MONITORED_ROUND_COUNT,
    proposal::BlockChoice,
    standby::Standby,
};
use crate::consensus::tally::Aggregation;
use crate::consensus::write_ahead::{VoteRecord, WriteAhead};
use crate::context::height_context::HeightContext;
use crate::{Event, HeightMessage, HeightStep, SignedVote, context::Context};
pub use previews::{CERTIFICATE_COST_BYTES, Preview};
pub use voter::Voter;

/// The expected number of validators that pass a round's entry certificate to its proposer.
const ENTRY_SENDER_COUNT: f64 = 32.0;
/// A timeout vote that arrives this soon after its round has ended has crossed the certificate.
const BROADCAST_TIME_MS: u32 = 200;

/// What this node knows about its current round.
struct RoundState {
    proposer: ValidatorId,
    entered_at: Duration,
    /// Timeouts of the previous round, or prevotes of this one. `None` in round 0.
    entry_certificate: Option<VoteCertificate>,
    /// The proposed block, and the earlier round that prevoted it.
    proposal: Option<(Hash, Option<Round>)>,
    relay: Relay,
    /// When the proposer noticed that its deadline had passed.
    overdue_since: Option<Duration>,
    /// This validator's choice as the proposer, while its record is being written.
    block_choice: Option<BlockChoice>,
    own_proposal: Option<OwnProposal>,
    has_requested_proposal: bool,
    timeout_retry: Retry,
    /// Number of timeout votes since a quorum last failed to answer.
    connected_timeout_count: u32,
    /// The part of the timeouts' growth that has no limit. It is fixed when the round starts.
    unlimited_step_count: u32,
}

impl RoundState {
    fn new(
        context: &Context,
        round: Round,
        entry_certificate: Option<VoteCertificate>,
        late_rounds: &LateRounds,
    ) -> Self {
        Self {
            proposer: context.chain.head.duties().get_proposer(round),
            entered_at: context.timers.now(),
            entry_certificate,
            proposal: None,
            relay: Relay::default(),
            overdue_since: None,
            block_choice: None,
            own_proposal: None,
            has_requested_proposal: false,
            timeout_retry: Retry::default(),
            connected_timeout_count: 0,
            unlimited_step_count: late_rounds.count_unlimited_steps(round),
        }
    }
}

pub(crate) struct Consensus {
    voter: Voter,
    round_state: RoundState,
    /// Every earlier round has had an early timeout vote, or has ended.
    first_unskipped_round: Round,
    /// Rounds through the current one from which a signed proposal has arrived.
    proposed_rounds: BTreeSet<Round>,
    late_rounds: LateRounds,
    prevote_certificates: BTreeMap<Round, VoteCertificate>,
    commit_certificate: Option<VoteCertificate>,
    pub candidates: Candidates,
    collector: Collector,
    standby: Option<Standby>,
    spare_copies: Vec<SpareCopies>,
    /// When the commit is overdue that should follow the prevotes which this collector has sent.
    commit_deadline: Option<Duration>,
    /// The latest round whose collectors this node has pinged as its proposer.
    pinged_round: Option<Round>,
    /// Whether this node collects the votes of a round that it has expected to decide this height.
    is_collector: bool,
    /// When the latest justified proposal arrived.
    pub proposal_received_at: Option<Duration>,
}

fn get_collectors(chain: &HeightContext, vote: Vote) -> Vec<ValidatorId> {
    let round = if vote.kind == VoteKind::Timeout { vote.round.next() } else { vote.round };
    chain.head.duties().get_collectors(round)
}

fn sign_vote(chain: &HeightContext, round: Round, kind: VoteKind) -> SignedVote {
    let vote = Vote { height: chain.height(), round, kind };
    SignedVote { vote, share: chain.identity().sign_payload(SigningPayload::Vote(vote)) }
}

impl Consensus {
    /// Starts the height after the head, continuing from `record` if that belongs to it.
    pub fn new(context: &mut Context, record: &VoteRecord, late_rounds: LateRounds) -> Self {
        let record = if record.height == context.chain.height() {
            record.clone()
        } else {
            VoteRecord::default()
        };
        let round = record.voter.round();
        let mut consensus = Self {
            voter: record.voter,
            round_state: RoundState::new(context, round, record.entry_certificate, &late_rounds),
            late_rounds,
            prevote_certificates: BTreeMap::new(),
            commit_certificate: None,
            first_unskipped_round: Round(0),
            proposed_rounds: BTreeSet::new(),
            candidates: Candidates::default(),
            collector: Collector::default(),
            standby: Standby::new(&context.chain),
            spare_copies: Vec::new(),
            commit_deadline: None,
            pinged_round: None,
            is_collector: false,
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

    /// Returns whether the current round has a justified proposal.
    pub fn has_proposal(&self) -> bool {
        self.round_state.proposal.is_some()
    }

    /// Returns the block on which the next chunks are prepared.
    pub fn find_latest_proposal(&self) -> Option<crate::chunk::Proposal> {
        let candidate = self.candidates.find_latest()?;
        Some(crate::chunk::Proposal {
            block: candidate.block.clone(),
            received_at: candidate.received_at,
        })
    }

    /// The certificate with which this node entered the current round.
    pub fn entry_certificate(&self) -> Option<&VoteCertificate> {
        self.round_state.entry_certificate.as_ref()
    }

    /// Permits only timeout votes for the rest of the current round.
    pub fn abstain_from_round(&mut self) {
        self.voter.abstain_from_round();
    }

    /// Returns how often this validator has sent its timeout vote of the current round.
    pub fn count_timeout_votes(&self) -> u32 {
        self.round_state.timeout_retry.attempt_count
    }

    /// Returns whether the current round's proposal or commit is late, so that the next may follow.
    pub fn is_overdue(&self) -> bool {
        self.round_state.has_requested_proposal || self.count_timeout_votes() > 0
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
        let max_lead = if vote.kind == VoteKind::Timeout { MONITORED_ROUND_COUNT } else { 1 };
        if vote.height != context.chain.height() || vote.round.0 > self.round().0 + max_lead {
            return;
        }
        if self.needs_certificate(vote) {
            self.collector.add_vote(context, from, signed);
        } else if vote.kind == VoteKind::Timeout
            && let Some(certificate) = &self.round_state.entry_certificate
            && context.timers.has_passed(
                self.round_state.entered_at + context.timers.scale_ms(BROADCAST_TIME_MS),
            )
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
        match context.chain.head.verify_certificate(&certificate) {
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

    /// Takes the commit of the current height from the proof of the next epoch, if that ends here. A crash
    /// can leave the block only in locks, and the proof revokes keys that another vote on it may need.
    /// It is not passed on, because peers may refuse that proof as one of a lost change.
    fn adopt_epoch_end(&mut self, context: &Context) {
        let epoch = context.chain.head.validators().epoch();
        if let Some(proof) = context.chain.spec.list_epoch_proofs(epoch, 1).pop()
            && let end = &proof.last_header
            && end.header.height == context.chain.height()
        {
            self.commit_certificate.get_or_insert_with(|| end.commit.to_certificate(&end.header));
        }
    }

    /// Fetches and verifies the blocks that the node needs in order to precommit or to finalize.
    /// A node that `is_stalling` also verifies on standby, because that shows when it has recovered.
    pub fn poll_candidates(&mut self, context: &mut Context, is_stalling: bool) {
        self.adopt_epoch_end(context);
        let is_needed =
            self.round() > Round(0) || context.peers.reachability.sum_unanswered_stake() > 0;
        self.standby.take_if(|standby| is_needed || standby.poll_timeout(&mut context.timers));
        if self.standby.is_none() || is_stalling {
            self.candidates.start_verification(context);
        }
        let prevotes = self.prevote_certificates.get(&self.voter.round());
        if let Some(certificate) = self.commit_certificate.as_ref().or(prevotes) {
            self.candidates.fetch_block(context, certificate);
        }
    }

    /// Casts every vote that has become possible. `is_behind` means that a peer claims a higher head.
    pub fn poll_votes(
        &mut self,
        context: &mut Context,
        write_ahead: &mut WriteAhead,
        is_behind: bool,
    ) {
        let is_viable =
            |(block_hash, _): &(Hash, _)| self.candidates.get_validity(block_hash) != Some(false);
        let proposal = self.round_state.proposal.filter(is_viable);
        if let Some((block_hash, prevoted_round)) = proposal
            && self.standby.is_none()
            && self.candidates.get(&block_hash).is_some()
            && context.timers.poll_deadline(context.chain.height_start).is_ready()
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
        self.request_proposal(context);
        self.poll_timeout(context, write_ahead, proposal.is_some(), is_behind);
    }

    pub fn needs_certificate(&self, vote: Vote) -> bool {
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
        let collectors = get_collectors(&context.chain, vote);
        if collectors.contains(&context.chain.identity().id) {
            self.broadcast_certificate(context, &collectors, &certificate);
        }
        match vote.kind {
            VoteKind::Precommit(_) => {
                self.record_arrival(&context.chain, vote.round);
                self.commit_certificate = Some(certificate);
            }
            VoteKind::Timeout => self.enter_round(context, vote.round.next(), certificate),
            VoteKind::Prevote(_) => {
                context.report_step(HeightStep::PrevotesCertified);
                self.standby
                    .iter_mut()
                    .for_each(|standby| standby.record_progress(&context.timers));
                self.record_arrival(&context.chain, vote.round);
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
        self.round_state =
            RoundState::new(context, round, Some(certificate.clone()), &self.late_rounds);
        self.send_lock(context, round);
        // Faulty collectors may have withheld the certificate from the proposer.
        let validators = context.chain.head.validators();
        let stake = validators.get_validator(context.chain.identity().id).stake;
        let probability = ENTRY_SENDER_COUNT * stake as f64 / validators.total_stake() as f64;
        if probability >= 1.0 || context.rng.random_bool(probability) {
            let message = HeightMessage::Certificate(certificate);
            context.send_at_height([self.round_state.proposer], message);
        }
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

    fn send_vote(&self, chain: &HeightContext, write_ahead: &mut WriteAhead, kind: VoteKind) {
        let signed = sign_vote(chain, self.round(), kind);
        self.store_record(chain, write_ahead);
        write_ahead.send_after_sync(
            chain,
            get_collectors(chain, signed.vote),
            HeightMessage::Vote(signed),
        );
    }
}
