//! Turns the votes that reach this node into certificates.

use std::collections::{BTreeMap, HashSet};
use std::mem::{Discriminant, discriminant};

use basalt_types::{Round, SigningPayload, ValidatorId, Vote, VoteCertificate, VoteKind};

use crate::consensus::tally::{Aggregation, Tally};
use crate::{Node, SignedVote, driver::context::Context};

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
        let build_tally = || Tally::new(SigningPayload::Vote(vote), context.spec.quorum_stake());
        let tally = self.tallies.entry(vote).or_insert_with(build_tally);
        tally.add_share(voter, share, context.spec.get_validator(voter).stake);
        start_aggregation(context, tally, vote);
    }
}

fn start_aggregation(context: &mut Context, tally: &mut Tally, vote: Vote) {
    tally.start_aggregation(context, move |node, output| finish_aggregation(node, vote, output));
}

fn finish_aggregation(node: &mut Node, vote: Vote, output: Aggregation) {
    let (context, consensus) = (&mut node.context, &mut node.current.consensus);
    let Some(tally) = consensus.collector.tallies.get_mut(&vote) else { return };
    match tally.finish_aggregation(context, output) {
        Some(verified) => {
            let aggregate = verified.to_aggregate_signature(context.spec.validator_count());
            consensus.accept_certificate(context, VoteCertificate { vote, aggregate });
        }
        None => start_aggregation(context, tally, vote),
    }
}
