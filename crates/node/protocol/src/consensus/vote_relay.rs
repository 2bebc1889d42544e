//! Spreads a collector's work over several validators of each region.
//!
//! A collector receives a message from every validator, and sends one to each of its region. On a
//! loaded machine that takes as long as the wide-area delay. A large network therefore also has about
//! `sqrt(validators / 8)` *vote relays* in each region:
//!
//! 1. A voter sends each prevote and precommit to two relays of each region.
//! 2. A relay that has two thirds of its voters' stake sends their shares to the region's other relays,
//!    which answer with theirs. If a quorum has voted, at least one relay has that much.
//! 3. Each relay aggregates a quorum, and sends the certificate to its own voters in its region.
//!
//! The collectors work as if there were no relays, so faulty relays can only cost the gain.
//! See `journal/vote-relays.md`.

use std::collections::{BTreeMap, HashSet};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use basalt_types::{
    Round, SignatureShare, SigningPayload, ValidatorId, Vote, VoteCertificate, VoteKind,
};

use super::tally::{Aggregation, Tally};
use crate::context::{Context, height_context::HeightContext, job::HeightJobResult};
use crate::{HeightMessage, SignedVote};

/// The minimum time between two batches of one relay for one vote.
const BATCH_INTERVAL_MS: u32 = 6;

/// The relays of one height, by region.
pub(super) struct VoteRelays(Vec<Vec<ValidatorId>>);

impl VoteRelays {
    pub fn new(chain: &HeightContext) -> Self {
        Self(chain.head.duties().draw_vote_relays())
    }

    /// Returns the relays of the region of `validator`.
    pub fn get_regional_relays(
        &self,
        chain: &HeightContext,
        validator: ValidatorId,
    ) -> &[ValidatorId] {
        self.0.get(chain.head.topology().get_region_index(validator)).map_or(&[], Vec::as_slice)
    }

    /// Returns the relays of `voter` in each region that has any.
    pub fn list_relays(&self, chain: &HeightContext, voter: ValidatorId) -> Vec<ValidatorId> {
        self.0.iter().filter_map(|relays| select_relays(chain, relays, voter)).flatten().collect()
    }
}

/// Returns the two of `relays` to which `voter` sends. Each pair gets an equal part of every region, so
/// one slow relay delays no vote, and three of ten delay a fifteenth.
fn select_relays(
    chain: &HeightContext,
    relays: &[ValidatorId],
    voter: ValidatorId,
) -> Option<[ValidatorId; 2]> {
    let (rank, count) = (chain.head.topology().find_rank_in_region(voter)?, relays.len());
    let offset = 1 + rank.checked_div(count)?.checked_rem(count - 1)?;
    Some([rank, rank + offset].map(|index| relays[index % count]))
}

fn is_relay_of(
    chain: &HeightContext,
    relays: &[ValidatorId],
    relay: ValidatorId,
    voter: ValidatorId,
) -> bool {
    select_relays(chain, relays, voter).is_some_and(|pair| pair.contains(&relay))
}

/// The shares of one vote at a relay.
struct Exchange {
    tally: Tally,
    /// The stake of this relay's own voters in `tally`.
    direct_stake: u64,
    /// Their shares that the other relays lack.
    unsent: Vec<(ValidatorId, SignatureShare)>,
    /// `None` until a relay of the region has seen enough stake.
    next_batch_time: Option<Duration>,
}

/// Exists while this validator is a relay.
pub(super) struct VoteRelay {
    /// The relays of this region, including this validator.
    relays: Vec<ValidatorId>,
    /// The validators that send their votes to this relay.
    voters: Vec<ValidatorId>,
    voter_stake: u64,
    exchanges: BTreeMap<Vote, Exchange>,
    /// Each entry ends with the voter and the relay that has received its share.
    counted: HashSet<(Round, Discriminant<VoteKind>, ValidatorId, ValidatorId)>,
}

impl VoteRelay {
    pub fn new(chain: &HeightContext, all_relays: &VoteRelays) -> Option<Self> {
        let (own_id, validators) = (chain.validator_id()?, chain.head.validators());
        let relays = all_relays.get_regional_relays(chain, own_id);
        relays.contains(&own_id).then(|| {
            let is_own_voter = |&id: &ValidatorId| is_relay_of(chain, relays, own_id, id);
            let voters = Vec::from_iter(validators.iter_validators().filter(is_own_voter));
            Self {
                relays: relays.to_vec(),
                voter_stake: validators.sum_stake(voters.iter().copied()),
                voters,
                exchanges: BTreeMap::new(),
                counted: HashSet::new(),
            }
        })
    }

    /// Returns the validators to which this relay sends a certificate.
    pub fn iter_recipients(&self, chain: &HeightContext) -> impl Iterator<Item = ValidatorId> {
        let get_region = |id| chain.head.topology().get_region_index(id);
        let own_region = get_region(chain.identity().id);
        let is_recipient =
            move |id: &ValidatorId| get_region(*id) == own_region && !self.relays.contains(id);
        self.voters.iter().copied().filter(is_recipient)
    }

    pub fn add_vote(&mut self, context: &mut Context, voter: ValidatorId, signed: SignedVote) {
        let (own_id, voter_stake) = (context.chain.identity().id, self.voter_stake);
        if let Some(exchange) = self.add_share(context, own_id, voter, signed) {
            exchange.unsent.push((voter, signed.share));
            exchange.direct_stake += context.chain.head.validators().get_validator(voter).stake;
            if exchange.direct_stake > voter_stake / 3 * 2 {
                exchange.next_batch_time.get_or_insert_default();
            }
            self.poll_exchange(context, signed.vote);
        }
    }

    /// Adds the `shares` that the relay `from` has received from its voters.
    pub fn add_batch(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        vote: Vote,
        shares: Vec<(ValidatorId, SignatureShare)>,
    ) {
        for (voter, share) in shares {
            if let Some(exchange) = self.add_share(context, from, voter, SignedVote { vote, share })
            {
                exchange.next_batch_time.get_or_insert_default();
            }
        }
        self.poll_exchange(context, vote);
    }

    /// Counts the first share of `voter` for each round and kind, if `relay` is responsible for it.
    fn add_share(
        &mut self,
        context: &Context,
        relay: ValidatorId,
        voter: ValidatorId,
        SignedVote { vote, share }: SignedVote,
    ) -> Option<&mut Exchange> {
        if vote.kind == VoteKind::Timeout
            || !is_relay_of(&context.chain, &self.relays, relay, voter)
            || !self.counted.insert((vote.round, discriminant(&vote.kind), voter, relay))
        {
            return None;
        }
        let validators = context.chain.head.validators();
        let exchange = self.exchanges.entry(vote).or_insert_with(|| Exchange {
            tally: Tally::new_relayed(SigningPayload::Vote(vote), validators.quorum_stake()),
            direct_stake: 0,
            unsent: Vec::new(),
            next_batch_time: None,
        });
        exchange.tally.add_share(voter, share, validators.get_validator(voter).stake);
        Some(exchange)
    }

    /// Sends the batches that are due.
    pub fn poll(&mut self, context: &mut Context) {
        for vote in Vec::from_iter(self.exchanges.keys().copied()) {
            self.poll_exchange(context, vote);
        }
    }

    fn poll_exchange(&mut self, context: &mut Context, vote: Vote) {
        let Some(exchange) = self.exchanges.get_mut(&vote) else { return };
        let is_complete = (exchange.tally).start_aggregation(context, move |output| {
            HeightJobResult::RelayedVotesAggregated(vote, output)
        });
        // The shares that have completed a quorum here are likely to complete the others' too.
        if !exchange.unsent.is_empty()
            && let Some(send_time) = exchange.next_batch_time
            && (is_complete || context.timers.poll_deadline(send_time).is_ready())
        {
            exchange.next_batch_time = Some(context.timers.compute_deadline(BATCH_INTERVAL_MS));
            let (own_id, shares) =
                (context.chain.identity().id, std::mem::take(&mut exchange.unsent));
            let others = self.relays.iter().copied().filter(|&id| id != own_id);
            context.send_at_height(others, HeightMessage::VoteBatch { vote, shares });
        }
    }

    /// Returns the certificate, unless invalid shares leave less than a quorum.
    pub fn finish_aggregation(
        &mut self,
        context: &mut Context,
        vote: Vote,
        output: Aggregation,
    ) -> Option<VoteCertificate> {
        let verified = self.exchanges.get_mut(&vote)?.tally.finish_aggregation(context, output)?;
        let validator_count = context.chain.head.validators().validator_count();
        Some(VoteCertificate { vote, aggregate: verified.to_aggregate_signature(validator_count) })
    }

    /// Ends the exchange of `vote`, which has a certificate.
    pub fn finish_exchange(&mut self, vote: Vote) {
        self.exchanges.remove(&vote);
    }
}
