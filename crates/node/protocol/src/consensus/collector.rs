//! Turns the votes that reach this node into certificates.

use std::collections::{BTreeMap, HashSet};
use std::mem::{Discriminant, discriminant};

use basalt_types::{Round, SigningPayload, ValidatorId, Vote, VoteCertificate, VoteKind};

use crate::consensus::tally::{Aggregation, Tally};
use crate::{SignedVote, context::Context, context::job::HeightJobResult};

/// Holds one vote of each kind per voter and round.
#[derive(Default)]
pub(super) struct Collector {
    tallies: BTreeMap<Vote, Tally>,
    counted: HashSet<(Round, Discriminant<VoteKind>, ValidatorId)>,
}

impl Collector {
    pub fn add_vote(
        &mut self,
        context: &mut Context,
        voter: ValidatorId,
        SignedVote { vote, share }: SignedVote,
    ) {
        if !self.counted.insert((vote.round, discriminant(&vote.kind), voter)) {
            return;
        }
        let build_tally = || {
            Tally::new(SigningPayload::Vote(vote), context.chain.head.validators().quorum_stake())
        };
        let tally = self.tallies.entry(vote).or_insert_with(build_tally);
        tally.add_share(voter, share, context.chain.head.validators().get_validator(voter).stake);
        start_aggregation(context, tally, vote);
    }

    /// Returns the certificate, unless invalid shares leave less than a quorum.
    pub fn finish_aggregation(
        &mut self,
        context: &mut Context,
        vote: Vote,
        output: Aggregation,
    ) -> Option<VoteCertificate> {
        let tally = self.tallies.get_mut(&vote)?;
        let Some(verified) = tally.finish_aggregation(context, output) else {
            start_aggregation(context, tally, vote);
            return None;
        };
        let aggregate =
            verified.to_aggregate_signature(context.chain.head.validators().validator_count());
        Some(VoteCertificate { vote, aggregate })
    }
}

fn start_aggregation(context: &mut Context, tally: &mut Tally, vote: Vote) {
    tally.start_aggregation(context, move |output| HeightJobResult::VotesAggregated(vote, output));
}
