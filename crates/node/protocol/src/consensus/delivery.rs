//! The paths of proposals and vote certificates to the voters.
//!
//! Relays only save the proposer's bandwidth. A voter whose relays fail requests the proposal from
//! the proposer before its round times out, so faulty validators cannot end an honest round.
//!
//! | Message | Usual path | If that fails |
//! |---|---|---|
//! | Proposal | The group's fastest member forwards it, to the largest stakes first | A backup, drawn by stake and unknown to that relay, forwards it after 25 ms without a copy. The proposer chooses new relays after 400 ms. A voter requests it 180 ms after it is due |
//! | Prevote certificate | Each collector sends it to the other collectors and its region, to the largest stakes first | The proposer covers the other regions, and another collector the proposer's: at once if the region's collector has not just answered a ping, and otherwise after 200 ms. After 350 ms without a commit, every collector covers all regions |
//! | Commit certificate | The same, to the next chunk producers first | The same, always at once. Every collector covers all regions if the commit took over 350 ms |
//! | Timeout certificate | The same as for prevotes | About 32 voters pass it to the next proposer, whose proposal contains it |

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use basalt_kernel::Retry;
use basalt_types::{Round, Signature, ValidatorId, VoteCertificate, VoteKind};
use rand::seq::{IndexedRandom, SliceRandom};

use super::{AcknowledgementPool, Consensus};
use crate::context::{Context, height_context::HeightContext};
use crate::peer::peers::prefer_candidates;
use crate::{HeightMessage, Proposal, RelayRole};

/// Up to this many validators, the proposer sends to each of them itself.
const MAX_DIRECT_RECIPIENTS: usize = 32;
/// Time without a prevote certificate after which the proposer chooses new relays.
const RESEND_TIMEOUT_MS: u32 = 400;
const MAX_SEND_COUNT: u32 = 3;
/// Time from the moment a proposal is due until a voter requests it. It exceeds the usual delay
/// through a relay, and leaves a round trip before the timeout.
const REQUEST_DELAY_MS: u32 = 180;
/// Time for which a backup relay waits for the primary's copy.
const BACKUP_DELAY_MS: u32 = 25;
/// Time from a prevote certificate to its copies for regions whose collectors are responsive. The
/// height is usually final by then.
const SPARE_DELAY_MS: u32 = 200;
/// Time from a prevote certificate after which a collector without the commit covers all regions. A
/// loaded network takes about 250 ms.
const COMMIT_TIMEOUT_MS: u32 = 350;
/// The CPU time of sending one small message.
const CERTIFICATE_SEND_TIME: Duration = Duration::from_micros(100);

/// This validator's proposal for the current round, whose record is on disk.
pub(super) struct OwnProposal {
    proposal: Arc<Proposal>,
    signature: Signature,
    retry: Retry,
    /// Voters whose request has been answered.
    requesters: BTreeSet<ValidatorId>,
}

impl OwnProposal {
    pub fn new(proposal: Arc<Proposal>, signature: Signature) -> Self {
        Self { proposal, signature, retry: Retry::default(), requesters: BTreeSet::new() }
    }

    pub fn poll(&mut self, context: &mut Context, acknowledgements: &AcknowledgementPool) {
        if self.retry.attempt_count == MAX_SEND_COUNT
            || self.retry.poll(&mut context.timers, 0, RESEND_TIMEOUT_MS).is_none()
        {
            return;
        }
        let validators = context.chain.head.validators();
        if is_sent_directly(&context.chain) {
            return context.send_urgently(validators.iter_validators(), self.build_message(None));
        }
        let is_repeat = self.retry.attempt_count > 1;
        let roles =
            [RelayRole::Primary, if is_repeat { RelayRole::Primary } else { RelayRole::Backup }];
        for (relays, role) in choose_relays(context, acknowledgements).into_iter().zip(roles) {
            context.send_urgently(relays, self.build_message(Some(role)));
        }
    }

    fn build_message(&self, relay_role: Option<RelayRole>) -> HeightMessage {
        let (proposal, signature) = (self.proposal.clone(), self.signature);
        HeightMessage::Proposal { proposal, signature, relay_role }
    }
}

/// Forwards one proposal of a round to this validator's group.
///
/// A primary does not know its backup, which is drawn by stake. It thus keeps the backup silent
/// only with the probability of the share of stake that it serves.
#[derive(Default)]
pub(super) enum Relay {
    #[default]
    Idle,
    /// Another relay has sent the proposal.
    Served,
    /// A backup waits until `forward_at`.
    Waiting {
        proposal: Arc<Proposal>,
        signature: Signature,
        forward_at: Duration,
    },
    Forwarded,
}

impl Relay {
    pub fn has_forwarded(&self) -> bool {
        matches!(self, Self::Forwarded)
    }

    /// Records another relay's `copy`, which may be unverified.
    pub fn observe_copy(&mut self, copy: &Arc<Proposal>) {
        if matches!(self, Self::Waiting { proposal, .. } if proposal == copy) {
            *self = Self::Served;
        }
    }

    /// Handles a proposal whose signature is valid.
    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        (proposal, signature): (Arc<Proposal>, Signature),
        role: Option<RelayRole>,
    ) {
        let delay_ms = match (&*self, role) {
            (Self::Idle, None) => return *self = Self::Served,
            (Self::Idle, Some(RelayRole::Backup)) => BACKUP_DELAY_MS,
            (Self::Idle | Self::Served | Self::Waiting { .. }, Some(RelayRole::Primary)) => 0,
            _ => return,
        };
        let forward_at = context.timers.compute_deadline(delay_ms);
        *self = Self::Waiting { proposal, signature, forward_at };
        self.poll(context);
    }

    fn poll(&mut self, context: &mut Context) {
        if let Self::Waiting { proposal, signature, forward_at } = self
            && context.timers.poll_deadline(*forward_at).is_ready()
        {
            let (proposal, signature) = (proposal.clone(), *signature);
            let message = HeightMessage::Proposal { proposal, signature, relay_role: None };
            context.send_urgently(list_group_members(&context.chain), message);
            *self = Self::Forwarded;
        }
    }
}

/// Copies of a prevote certificate that matter only if another collector is faulty.
pub(super) struct SpareCopies {
    send_at: Duration,
    recipients: Vec<ValidatorId>,
    message: HeightMessage,
}

impl Consensus {
    /// Sends the delayed copies that are due. The proposer of `expected_round` pings its collectors.
    pub fn poll_delivery(&mut self, context: &mut Context, expected_round: Round) {
        self.round_state.relay.poll(context);
        let is_due =
            |copies: &mut SpareCopies| context.timers.poll_deadline(copies.send_at).is_ready();
        for copies in Vec::from_iter(self.spare_copies.extract_if(.., is_due)) {
            context.send_at_height(copies.recipients, copies.message);
        }
        if self.pinged_round.replace(expected_round) != Some(expected_round) {
            let collectors = context.chain.head.duties().get_collectors(expected_round);
            self.is_collector |= collectors.contains(&context.chain.identity().id);
            if collectors[0] == context.chain.identity().id {
                collectors[1..].iter().for_each(|&collector| context.probe_peer(collector));
            }
        }
    }

    /// Sends `certificate` to the other `collectors`, and to this collector's region and those without
    /// one. Because collectors may fail, the first of them, which is the proposer, afterwards covers
    /// the other regions, and the others cover the proposer's. Once the commit is overdue, each covers all.
    pub(super) fn broadcast_certificate(
        &mut self,
        context: &mut Context,
        collectors: &[ValidatorId],
        certificate: &VoteCertificate,
    ) {
        let (own_id, head) = (context.chain.identity().id, context.chain.head.clone());
        let (proposer, kind) = (collectors[0], certificate.vote.kind);
        let is_in_region_of = |id, others: &[ValidatorId]| {
            let get_region = |id| head.topology().get_region_index(id);
            others.iter().any(|&other| get_region(other) == get_region(id))
        };
        let (mut recipients, others): (Vec<_>, Vec<_>) =
            order_recipients(&context.chain, kind).into_iter().partition(|&id| {
                collectors.contains(&id)
                    || is_in_region_of(id, &[own_id])
                    || !is_in_region_of(id, collectors)
            });
        // The two collectors of a region start with different halves of it.
        let earlier = &collectors[..collectors.iter().position(|&id| id == own_id).unwrap_or(0)];
        let later = &collectors[earlier.len() + 1..];
        let is_postponed = |id: ValidatorId| match id.0 % 2 {
            0 => is_in_region_of(own_id, earlier),
            _ => is_in_region_of(own_id, later) && !is_in_region_of(own_id, earlier),
        };
        recipients.sort_by_key(|&id| {
            (!collectors.contains(&id), !is_in_region_of(id, &[own_id]), is_postponed(id))
        });
        let (covered, mut remaining): (Vec<_>, Vec<_>) = others
            .into_iter()
            .partition(|&id| own_id == proposer || is_in_region_of(id, &[proposer]));
        // Only the proposer has probed the collectors.
        let is_responsive = |&id: &ValidatorId| {
            context.peers.reachability.is_timely(id)
                && (own_id == proposer || context.is_responsive(id))
        };
        let responsive = Vec::from_iter(collectors.iter().copied().filter(is_responsive));
        let (mut spare, mut needed): (Vec<_>, Vec<_>) =
            covered.into_iter().partition(|&id| is_in_region_of(id, &responsive));
        if !collectors.iter().take(2).any(|&id| id == own_id) {
            remaining.append(&mut spare);
        }
        let message = HeightMessage::Certificate(certificate.clone());
        match kind {
            VoteKind::Prevote(_) => {
                let [spare_deadline, commit_deadline] = [SPARE_DELAY_MS, COMMIT_TIMEOUT_MS]
                    .map(|delay_ms| context.timers.compute_deadline(delay_ms));
                let stages = [(spare_deadline, spare), (commit_deadline, remaining)];
                self.spare_copies = Vec::from(stages.map(|(send_at, recipients)| SpareCopies {
                    send_at,
                    recipients,
                    message: message.clone(),
                }));
                self.commit_deadline = Some(commit_deadline);
            }
            VoteKind::Precommit(_) => {
                needed.append(&mut spare);
                if self.commit_deadline.is_some_and(|time| context.timers.has_passed(time)) {
                    needed.append(&mut remaining);
                }
            }
            // A certificate of timeouts needs no spare copies, because the proposal contains it.
            VoteKind::Timeout => {}
        }
        // The transport serves regions in turn, so these copies would delay the first ones.
        let delay = CERTIFICATE_SEND_TIME * recipients.len() as u32;
        context.send_after_delay(delay, needed, message.clone());
        context.send_urgently(recipients, message);
    }

    /// Asks the proposer once for a proposal that is overdue.
    pub(super) fn request_proposal(&mut self, context: &mut Context) {
        let round = self.round();
        if !self.round_state.has_requested_proposal
            && !self.proposed_rounds.contains(&round)
            && context
                .timers
                .poll_delay(self.get_proposal_deadline(context), REQUEST_DELAY_MS)
                .is_ready()
        {
            self.round_state.has_requested_proposal = true;
            let request = HeightMessage::ProposalRequest { round };
            context.send_at_height([self.round_state.proposer], request);
        }
    }

    pub fn handle_proposal_request(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        round: Round,
    ) {
        if round == self.round()
            && let Some(own_proposal) = &mut self.round_state.own_proposal
            && own_proposal.requesters.insert(from)
        {
            context.send_at_height([from], own_proposal.build_message(None));
        }
    }
}

/// Returns the other `validators` by descending stake, so that few copies reach a quorum.
fn sort_by_stake(
    chain: &HeightContext,
    validators: impl Iterator<Item = ValidatorId>,
) -> Vec<ValidatorId> {
    let mut others = Vec::from_iter(validators.filter(|&id| id != chain.identity().id));
    others.sort_by_cached_key(|&id| Reverse(chain.head.validators().get_validator(id).stake));
    others
}

/// Returns the other validators in the order in which they get a certificate of `kind`.
fn order_recipients(chain: &HeightContext, kind: VoteKind) -> Vec<ValidatorId> {
    let mut validators = sort_by_stake(chain, chain.head.validators().iter_validators());
    if matches!(kind, VoteKind::Precommit(_)) {
        // No further quorum waits for a commit, but the next height waits for its producers.
        let get_producer = |shard| chain.head.following_duties().get_chunk_producer(shard);
        let producers = BTreeSet::from_iter(chain.spec.iter_shards().map(get_producer));
        validators.sort_by_cached_key(|id| !producers.contains(id));
    }
    validators
}

/// Returns whether a proposer sends to each validator itself.
pub(super) fn is_sent_directly(chain: &HeightContext) -> bool {
    chain.head.validators().validator_count() <= MAX_DIRECT_RECIPIENTS
}

/// Returns the validators for which this one is a relay, in the order of sending.
pub(super) fn list_group_members(chain: &HeightContext) -> Vec<ValidatorId> {
    let groups = chain.head.topology().groups().iter();
    let own_groups = groups.filter(|group| group.contains(&chain.identity().id));
    sort_by_stake(chain, own_groups.flatten().copied())
}

/// Returns the primary and the backup relay of each group, among its members that have acknowledged the parent to this
/// node in time: the fastest, and one drawn by stake, because faulty validators may be the fastest.
pub(super) fn choose_relays(
    context: &mut Context,
    acknowledgements: &AcknowledgementPool,
) -> [Vec<ValidatorId>; 2] {
    let (own_id, head) = (context.chain.identity().id, context.chain.head.clone());
    let (mut fastest_relays, mut drawn_relays) = (Vec::new(), Vec::new());
    for mut group in head.topology().groups().iter().cloned() {
        group.shuffle(&mut context.rng);
        group.sort_by_key(|&id| {
            (
                id != own_id,
                !acknowledgements.has_timely_share(id),
                context.get_latency_class(id, Duration::ZERO),
            )
        });
        fastest_relays.push(group.remove(0));
        prefer_candidates(&mut group, |id| acknowledgements.has_timely_share(id));
        let get_stake = |&id: &ValidatorId| head.validators().get_validator(id).stake;
        drawn_relays.extend(group.choose_weighted(&mut context.rng, get_stake).ok());
    }
    let mut relays =
        [fastest_relays, drawn_relays].map(|relays| context.sort_distant_first(relays.into_iter()));
    relays[0].push(own_id);
    relays
}
