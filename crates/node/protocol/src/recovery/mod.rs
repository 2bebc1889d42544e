//! When a started node may vote.
//!
//! A node cannot tell an old disk from a current one. It therefore asks a quorum of voting
//! validators for their heads and abstains through every height at which it could have voted
//! before. If that quorum cannot form without it, a node with an intact vote log resumes from
//! that log instead, unless the chain or a peer holds a later signature of its own. A rollback
//! that neither reveals counts as faulty stake. It may have signed in the round that its peers had
//! reached when it found the chain halted, so it casts only timeout votes in that round.

mod admission;
mod barrier;
mod broadcast;
mod certified_heads;
mod checks;
mod duplicate;
mod head_check;
mod probe;
mod restarts;
#[cfg(test)]
mod tests;
mod trust;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use basalt_chain::ACTIVATION_DELAY_BLOCKS;
use basalt_types::bls::AggregateClaim;
use basalt_types::{
    FinalizedBlock, FinalizedHeader, Height, PeerId, Round, SigningPayload, ValidatorId,
    ValidatorSet, VoteKind,
};
use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use self::admission::RestartAdmission;
use self::certified_heads::STALL_TIMEOUT_MS;
pub use self::checks::{HaltCause, SafetyMessage};
pub use self::duplicate::{HaltRequest, ProcessId};
use self::head_check::HeadCheck;
pub(crate) use self::restarts::load_halt_cause;
pub use self::restarts::{adopt_restarts, find_shared_height, identify_restarts, read_last_block};
pub use self::trust::MAX_TRUST_AGE_MS;
use self::trust::Trust;
pub(crate) use self::{barrier::ReadBarrier, certified_heads::HeadComparison};
use self::{
    certified_heads::{CertifiedHeads, is_comparable},
    duplicate::DuplicateDetector,
    probe::Probe,
};
use crate::consensus::Consensus;
use crate::context::height_context::HeightContext;
use crate::{
    Event, HeadReply, Message, SignedVote, consensus::write_ahead::VoteRecord, context::Context,
};

/// Number of heights above the head reported by a quorum at which a started node does not vote.
pub const NON_VOTING_BLOCK_COUNT: u64 = 2;
/// Time without a new block before resuming, if replies show that no quorum can be voting. It
/// lets further replies and blocks reveal a rollback.
const PROVEN_HALT_MS: u32 = 1000;
/// The same if unreachable validators leave that open.
const SUSPECTED_HALT_MS: u32 = 3000;
/// Time from its start before a node may resume, because an observer may hold the only newer blocks.
/// Whatever the block interval, it needs up to 6.5 s to replace a connection to a killed process.
/// It then sends its head with its next check. Disks from before block 1 look like a new network,
/// which therefore waits too, unless the replies exclude that any node has a block.
const OBSERVER_RECONNECT_MS: u32 = 7000;
/// Number of blocks above the reported heads after which a node resumes although the chain
/// advances. Faulty validators could otherwise exclude it for ever by reporting a false head.
const MAX_NON_VOTING_BLOCKS: u64 = 8;

/// A node's ability to vote, in ascending order.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum VotingState {
    /// The node is not a validator of its current height.
    Observing,
    /// The vote log is missing, corrupt or outdated. The node votes only after others have
    /// finalized every height at which it could have voted.
    Rejoining,
    /// The node does not vote yet, but could resume from its vote log.
    Resumable,
    /// The node votes.
    Voting,
}

pub(crate) struct Recovery {
    pub voting_state: VotingState,
    /// `None` once the node votes or, as an observer, has caught up.
    probe: Option<Probe>,
    /// Since when the head has stayed at this height although a quorum could resume.
    halt: Option<(Height, Duration)>,
    /// The height and round that the peers had reached once the replies showed that halt.
    halted_round: Option<(Height, Round)>,
    earliest_resume_time: Duration,
    latest_votes: BTreeMap<ValidatorId, SignedVote>,
    /// The latest known epoch when each peer last returned a vote that no known key has signed. An
    /// unknown epoch may explain that, so the peer is not banned.
    unverifiable_epochs: BTreeMap<ValidatorId, u32>,
    /// Height of the vote record at start-up, which bounds what earlier processes acknowledged.
    pub logged_height: Height,
    /// The node may have produced a chunk for an earlier height before it restarted.
    pub first_chunk_height: Height,
    /// Whether the vote log is known to be outdated but is not yet marked as such on disk.
    pub has_unrecorded_rollback: bool,
    /// Own signatures below this height may stem from before a rollback that the node has overcome.
    first_voting_height: Height,
    /// Whether the node ignores its peers and signs nothing until it is restarted.
    pub is_halted: bool,
    /// Whether the node has halted because another branch exists.
    has_conflict: bool,
    heads: CertifiedHeads,
    /// `None` unless the head awaits its confirmation.
    head_check: Option<HeadCheck>,
    /// The head that the validators have last confirmed.
    confirmed_height: Height,
    /// The validators that have contradicted the head with blocks that prove no fork.
    contradicting_validators: BTreeSet<ValidatorId>,
    duplicates: DuplicateDetector,
    pub trust: Trust,
    is_verifying_notice: bool,
    next_check_at: Duration,
}

impl Recovery {
    pub fn new(
        context: &mut Context,
        record: Option<&VoteRecord>,
        head_block: Option<&FinalizedBlock>,
        trust_confirmed_ms: u64,
    ) -> Self {
        let voting_state = match context.chain.find_own_id() {
            None => VotingState::Observing,
            Some(_) if record.is_some() => VotingState::Resumable,
            Some(_) => VotingState::Rejoining,
        };
        let probe = Some(Probe::new(context));
        Self {
            voting_state,
            probe,
            halt: None,
            halted_round: None,
            earliest_resume_time: context.timers.now() + compute_reconnect_time(context),
            latest_votes: BTreeMap::new(),
            unverifiable_epochs: BTreeMap::new(),
            logged_height: record.map_or(Height(0), |record| record.height),
            first_chunk_height: Height(0),
            has_unrecorded_rollback: false,
            first_voting_height: Height(0),
            is_halted: false,
            has_conflict: false,
            heads: CertifiedHeads::new(head_block),
            head_check: HeadCheck::from_stored_head(&context.chain),
            confirmed_height: Height(0),
            contradicting_validators: BTreeSet::new(),
            duplicates: DuplicateDetector::new(context),
            trust: Trust::new(context, trust_confirmed_ms),
            is_verifying_notice: false,
            next_check_at: Duration::ZERO,
        }
    }

    pub fn own_head(&self) -> Option<&FinalizedHeader> {
        self.heads.own_head.as_ref()
    }

    pub fn poll_trust(&mut self, context: &mut Context) {
        if self.trust.is_expired(context) {
            self.halt_node(context, HaltCause::TrustExpired);
        } else if !self.is_halted {
            self.trust.poll(context);
        }
    }

    pub fn may_have_replaced_blocks(&self) -> bool {
        self.has_conflict || self.head_check.is_some()
    }

    pub fn is_caught_up(&self, chain: &HeightContext) -> bool {
        let has_reached = |probe: &Probe| {
            probe.find_voting_height(chain).is_some_and(|height| height <= chain.head.height())
        };
        !self.is_halted && self.head_check.is_none() && self.probe.as_ref().is_none_or(has_reached)
    }

    /// Returns the state that the node shows to its operator and its own components.
    pub fn get_voting_state(&self, chain: &HeightContext) -> VotingState {
        chain.validator_id().map_or(VotingState::Observing, |_| self.voting_state)
    }

    /// Forgets what the holders of the previous key of `validator` have sent.
    pub fn forget_validator(&mut self, validator: ValidatorId) {
        self.latest_votes.remove(&validator);
        self.duplicates.forget_validator(validator);
    }

    /// Returns whether the node may propose, vote and acknowledge at the current height.
    pub fn may_vote(&self) -> bool {
        self.voting_state == VotingState::Voting && self.heads.higher_head.is_none()
    }

    pub fn observe_block(&mut self, context: &mut Context, finalized: &FinalizedBlock) {
        self.heads.observe_block(context, finalized);
        self.contradicting_validators.clear();
    }

    /// Checks a fetched block that names another parent than the head, and returns whether block sync
    /// may have it. Block sync only bans its sender, although a valid commit proves a fork. That of an
    /// ended epoch proves nothing about either node.
    pub fn check_fetched_block(
        &mut self,
        context: &mut Context,
        from: PeerId,
        finalized: &FinalizedBlock,
    ) -> bool {
        let (chain, header) = (&context.chain, &finalized.block.header);
        if header.height != chain.height() || header.parent_hash == chain.head.hash() {
            return true;
        }
        let header = finalized.to_finalized_header();
        let is_proof = is_comparable(context, &header);
        if !is_proof {
            self.record_contradiction(context, from);
        }
        self.heads.handle_head(context, from, header);
        is_proof && self.head_check.is_none()
    }

    /// Keeps a vote so that its voter can recognize a rollback of its own disk.
    pub fn record_vote(&mut self, from: ValidatorId, signed: SignedVote) {
        if signed.vote.kind != VoteKind::Timeout {
            let latest = self.latest_votes.entry(from).or_insert(signed);
            *latest = std::cmp::max_by_key(*latest, signed, |signed| signed.vote);
        }
    }

    pub fn handle_query(
        &self,
        context: &mut Context,
        record: &VoteRecord,
        from: PeerId,
        nonce: u64,
    ) {
        let latest_vote = context
            .chain
            .head
            .validators()
            .find_validator(from)
            .and_then(|id| self.latest_votes.get(&id))
            .copied();
        let height = context.chain.head.height().max(record.height.saturating_sub(1));
        context.send(
            [from],
            Message::HeadReply(HeadReply {
                nonce,
                height,
                has_precommit: record.height > height && record.voter.lock().is_some(),
                voting_state: self.voting_state,
                allows_observers: !context.observers.is_empty(),
                latest_vote,
            }),
        );
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        record: &VoteRecord,
        from: ValidatorId,
        reply: &HeadReply,
    ) {
        self.trust.handle_reply(from, reply.height);
        if self.probe.as_mut().is_some_and(|probe| probe.handle_reply(from, reply))
            && let Some(signed) = reply.latest_vote
        {
            self.check_own_vote(context, record, from, signed);
        }
    }

    /// Returns whether `record` must cover this validator's signatures at `height`.
    fn is_logged_height(&self, height: Height) -> bool {
        self.voting_state >= VotingState::Resumable && height >= self.first_voting_height
    }

    fn check_own_vote(
        &mut self,
        context: &mut Context,
        record: &VoteRecord,
        from: ValidatorId,
        signed: SignedVote,
    ) {
        let vote = signed.vote;
        let is_covered = vote.height < record.height
            || (vote.height == record.height && record.voter.covers_vote(vote.round, vote.kind));
        // Timeout votes are not logged, so a faulty peer could present one as evidence.
        if is_covered || vote.kind == VoteKind::Timeout || !self.is_logged_height(vote.height) {
            return;
        }
        let is_known = is_epoch_known(&context.chain, vote.height);
        let latest_epoch = context.chain.get_latest_validators().epoch();
        // A verification occupies the event loop, so a peer may cause one failure in each epoch.
        if !is_known && self.unverifiable_epochs.get(&from) == Some(&latest_epoch) {
            return;
        }
        if is_own_vote(context, signed) {
            self.report_rollback(context);
        } else if is_known {
            context.ban_peer(from, "returned a vote that this validator did not sign");
        } else {
            self.unverifiable_epochs.insert(from, latest_epoch);
        }
    }

    pub fn poll(&mut self, context: &mut Context, record: &VoteRecord, consensus: &mut Consensus) {
        // Peers may have pruned the blocks that would lead this node to that epoch.
        let min_version = context.chain.spec.get_latest_validators().config().min_version;
        if min_version > u16::from(basalt_types::ProtocolVersion::LATEST) {
            self.halt_node(context, HaltCause::OutdatedRelease { min_version });
        }
        self.poll_trust(context);
        self.poll_head_check(context);
        if self.is_halted {
            return;
        }
        self.poll_checks(context, consensus.round());
        if let Some(own_id) = context.chain.validator_id() {
            let height = context.chain.head.state().get_acknowledged_height(own_id);
            if height > record.height && self.is_logged_height(height) {
                self.report_rollback(context);
            }
            // The block may survive only in the locks of its signers, where consensus finds it.
            if let Some((_, higher)) = &self.heads.higher_head {
                consensus.handle_certificate(
                    context,
                    own_id,
                    higher.commit.to_certificate(&higher.header),
                );
            }
        }
        self.poll_probe(context, record, consensus);
    }

    fn poll_probe(
        &mut self,
        context: &mut Context,
        record: &VoteRecord,
        consensus: &mut Consensus,
    ) {
        let Some(probe) = &mut self.probe else { return };
        probe.poll(context);
        if self.head_check.is_some() {
            return;
        }
        let head_height = context.chain.head.height();
        let non_voting_block_count =
            if self.voting_state == VotingState::Observing { 0 } else { NON_VOTING_BLOCK_COUNT };
        if probe
            .find_voting_height(&context.chain)
            .is_some_and(|height| height.saturating_add(non_voting_block_count) <= head_height)
        {
            return self.finish_recovery(&context.chain);
        }
        if self.voting_state != VotingState::Resumable || self.heads.higher_head.is_some() {
            return;
        }
        let is_new_network = head_height == Height(0) && record.height == Height(0);
        if is_new_network {
            // The first height starts when validators begin to vote, and some begin before this
            // one. Their witnesses must not count as expired.
            context.chain.height_start = context.timers.now();
        }
        let Some(reported_height) = probe.find_resumable_height(&context.chain) else { return };
        if head_height.count_blocks_since(reported_height) >= MAX_NON_VOTING_BLOCKS {
            return self.finish_recovery(&context.chain);
        }
        self.halt = self.halt.filter(|&(height, _)| height == head_height);
        let (_, halted_since) = *self.halt.get_or_insert((head_height, context.timers.now()));
        if reported_height > head_height {
            // A validator reports its head before that block is on disk. After a power loss the
            // block may exist nowhere, and finalizing it again may need this node's vote.
            if context
                .timers
                .poll_delay(halted_since.max(probe.started_at), SUSPECTED_HALT_MS)
                .is_ready()
            {
                self.probe = Some(Probe::new(context));
                self.poll_probe(context, record, consensus);
            }
            return;
        }
        let is_proven = probe.is_halt_proven();
        if context
            .timers
            .poll_delay(halted_since, if is_proven { PROVEN_HALT_MS } else { SUSPECTED_HALT_MS })
            .is_pending()
        {
            return;
        }
        // A round that starts during the wait for observers is newer than any earlier process.
        let position = (context.chain.height(), consensus.round());
        self.halted_round = self.halted_round.filter(|&(height, _)| height == position.0);
        let is_halted_round = *self.halted_round.get_or_insert(position) == position;
        if (is_new_network && probe.excludes_earlier_blocks())
            || context.timers.poll_deadline(self.earliest_resume_time).is_ready()
        {
            if !is_new_network {
                self.first_chunk_height = context.chain.height().next();
                if is_halted_round {
                    consensus.abstain_from_round();
                }
            }
            self.finish_recovery(&context.chain);
        }
    }

    fn finish_recovery(&mut self, chain: &HeightContext) {
        (self.probe, self.first_voting_height) = (None, chain.height());
        if self.voting_state != VotingState::Observing {
            self.voting_state = VotingState::Voting;
        }
    }

    fn report_rollback(&mut self, context: &mut Context) {
        (self.voting_state, self.has_unrecorded_rollback) = (VotingState::Rejoining, true);
        self.probe.get_or_insert_with(|| Probe::new(context));
        context.outbox.report_event(Event::RollbackDetected);
    }
}

/// Returns [`OBSERVER_RECONNECT_MS`], plus the time by which long blocks delay an observer's stall.
fn compute_reconnect_time(context: &Context) -> Duration {
    let stall_delay = (context.timers.scale_ms(STALL_TIMEOUT_MS))
        .saturating_sub(Duration::from_millis(STALL_TIMEOUT_MS.into()));
    Duration::from_millis(OBSERVER_RECONNECT_MS.into()) + stall_delay
}

/// Returns whether `stake` is at least a third of that of `validators`, and so includes an honest one.
pub(crate) fn has_honest_stake(validators: &ValidatorSet, stake: u64) -> bool {
    validators.total_stake().strict_sub(stake) < validators.quorum_stake()
}

/// Returns whether `height` belongs to the epoch of the current height, whatever blocks follow.
fn is_epoch_known(chain: &HeightContext, height: Height) -> bool {
    let first_unknown = chain.head.height().saturating_add(ACTIVATION_DELAY_BLOCKS);
    let pending = chain.head.state().epochs().pending().map(|pending| pending.config.first_height);
    let end = pending.map_or(first_unknown, |first_height| first_height.min(first_unknown));
    chain.validator_id().is_some()
        && (chain.head.validators().first_height()..end).contains(&height)
}

fn is_own_vote(context: &Context, SignedVote { vote, share }: SignedVote) -> bool {
    let validators = context.chain.spec.get_validator_set(vote.height);
    let scheme = validators.scheme();
    let digest = SigningPayload::Vote(vote).compute_digest(context.chain.spec.signing_domain());
    let signers = vec![context.chain.identity().id];
    scheme.aggregate_shares(&[share]).is_some_and(|signature| {
        scheme.verify_claims(&[AggregateClaim { digest, signers, signature }])
    })
}
