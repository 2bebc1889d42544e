//! The paths of proposals and vote certificates to the voters.
//!
//! Relays only save the proposer's bandwidth. A voter whose relays fail requests the proposal from
//! the proposer before its round times out, so faulty validators cannot end an honest round.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use basalt_types::{Round, Signature, ValidatorId, VoteCertificate};
use rand::seq::{IndexedRandom, SliceRandom};

use super::{AcknowledgementPool, Consensus, write_ahead::WriteAhead};
use crate::context::{Context, height_context::HeightContext};
use crate::peer::peers::prefer_candidates;
use crate::{HeightMessage, Proposal, peer::retry::Retry};

/// Up to this many validators, the proposer sends to each of them itself.
const MAX_DIRECT_RECIPIENTS: usize = 32;
/// Time without a prevote certificate after which the proposer chooses new relays.
const RESEND_TIMEOUT_MS: u32 = 400;
const MAX_SEND_COUNT: u32 = 3;
/// Time from the moment a proposal is due until a voter requests it. It exceeds the usual delay
/// through a relay, and leaves a round trip before the timeout.
const REQUEST_DELAY_MS: u32 = 180;
/// The CPU time of sending one small message.
const CERTIFICATE_SEND_TIME: Duration = Duration::from_micros(100);

/// This validator's proposal for the current round.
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

    pub fn poll(
        &mut self,
        context: &mut Context,
        write_ahead: &mut WriteAhead,
        acknowledgements: &AcknowledgementPool,
    ) {
        if self.retry.attempt_count == MAX_SEND_COUNT
            || self.retry.poll(&mut context.timers, 0, RESEND_TIMEOUT_MS).is_none()
        {
            return;
        }
        let validators = context.chain.head.validators();
        let should_relay = validators.validator_count() > MAX_DIRECT_RECIPIENTS;
        let recipients = if should_relay {
            choose_relays(context, acknowledgements)
        } else {
            validators.iter_validators().collect()
        };
        write_ahead.send_after_sync(&context.chain, recipients, self.build_message(should_relay));
    }

    fn build_message(&self, should_relay: bool) -> HeightMessage {
        let (proposal, signature) = (self.proposal.clone(), self.signature);
        HeightMessage::Proposal { proposal, signature, should_relay }
    }
}

impl Consensus {
    /// Forwards the round's first proposal to this validator's group.
    pub(super) fn relay_proposal(
        &mut self,
        context: &mut Context,
        proposal: Arc<Proposal>,
        signature: Signature,
    ) {
        if std::mem::replace(&mut self.round_state.has_relayed, true) {
            return;
        }
        let recipients = list_group_members(&context.chain);
        let message = HeightMessage::Proposal { proposal, signature, should_relay: false };
        context.send_at_height(recipients, message);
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
        chain: &HeightContext,
        write_ahead: &mut WriteAhead,
        from: ValidatorId,
        round: Round,
    ) {
        if round == self.round()
            && let Some(own_proposal) = &mut self.round_state.own_proposal
            && own_proposal.requesters.insert(from)
        {
            write_ahead.send_after_sync(chain, vec![from], own_proposal.build_message(false));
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

/// Returns the validators for which this one is a relay, in the order of sending.
fn list_group_members(chain: &HeightContext) -> Vec<ValidatorId> {
    let groups = chain.head.topology().groups().iter();
    let own_groups = groups.filter(|group| group.contains(&chain.identity().id));
    sort_by_stake(chain, own_groups.flatten().copied())
}

/// Sends `certificate` to the other `collectors`, and to this collector's region and those without
/// one. The first of them is the proposer, which afterwards covers the other regions too, because
/// their collectors may be faulty.
pub(super) fn broadcast_certificate(
    context: &mut Context,
    collectors: &[ValidatorId],
    certificate: &VoteCertificate,
) {
    let (own_id, head) = (context.chain.identity().id, &context.chain.head);
    let get_region = |id| head.topology().get_region_index(id);
    let is_covered = |&id: &ValidatorId| {
        get_region(id) != get_region(own_id)
            && !collectors.contains(&id)
            && collectors[1..].iter().any(|&collector| get_region(collector) == get_region(id))
    };
    let validators = sort_by_stake(&context.chain, head.validators().iter_validators());
    let (covered, mut recipients): (Vec<_>, Vec<_>) = validators.into_iter().partition(is_covered);
    recipients.sort_by_key(|&id| (!collectors.contains(&id), get_region(id) != get_region(own_id)));
    let message = HeightMessage::Certificate(certificate.clone());
    if own_id == collectors[0] {
        // The transport serves regions in turn, so these copies would delay the first ones.
        let delay = CERTIFICATE_SEND_TIME * recipients.len() as u32;
        context.send_after_delay(delay, covered, message.clone());
    }
    context.send_at_height(recipients, message);
}

/// Returns two relays of each group, among its members that have acknowledged the parent to this
/// node: the fastest, and one drawn by stake, because faulty validators may be the fastest.
fn choose_relays(
    context: &mut Context,
    acknowledgements: &AcknowledgementPool,
) -> Vec<ValidatorId> {
    let (own_id, head) = (context.chain.identity().id, context.chain.head.clone());
    let (mut fastest_relays, mut drawn_relays) = (Vec::new(), Vec::new());
    for mut group in head.topology().groups().iter().cloned() {
        group.shuffle(&mut context.rng);
        group.sort_by_key(|&id| {
            (
                id != own_id,
                !acknowledgements.has_share(id),
                context.get_latency_class(id, Duration::ZERO),
            )
        });
        fastest_relays.push(group.remove(0));
        prefer_candidates(&mut group, |id| acknowledgements.has_share(id));
        let get_stake = |&id: &ValidatorId| head.validators().get_validator(id).stake;
        drawn_relays.extend(group.choose_weighted(&mut context.rng, get_stake).ok());
    }
    // Every group gets its first copy before any gets its second.
    let mut relays =
        [fastest_relays, drawn_relays].map(|relays| context.sort_distant_first(relays.into_iter()));
    relays[0].push(own_id);
    relays.concat()
}
