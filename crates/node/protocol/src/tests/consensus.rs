use std::sync::Arc;

use basalt_runtime::testing::{derive_consensus_key, derive_network_key};
use basalt_types::bls::ShareSigner;
use basalt_types::*;

use self::Output::*;
use super::fixture::{Step::*, *};
use crate::{Action, Event, HeightMessage, Lane, Message, Proposal};

#[derive(Debug, PartialEq)]
enum Output {
    Proposed { round: u32, chunk_count: usize },
    ProposedAgain { round: u32, block_hash: Hash },
    Requested(u32),
    Prevoted(u32),
    Precommitted(u32),
    TimedOut(u32),
    Banned(PeerId),
}

fn describe_action(action: &Action) -> Option<Output> {
    if let Action::Report(Event::PeerBanned { peer, .. }) = action {
        return Some(Banned(*peer));
    }
    Some(match find_message(action)? {
        HeightMessage::Proposal { proposal, .. } => {
            let (round, block) = (proposal.round.0, &proposal.block);
            match proposal.earlier_prevotes {
                None => Proposed { round, chunk_count: block.body.chunks.len() },
                Some(_) => ProposedAgain { round, block_hash: block.header.compute_hash() },
            }
        }
        HeightMessage::ProposalRequest { round } => Requested(round.0),
        HeightMessage::Vote(signed) => match signed.vote.kind {
            VoteKind::Prevote(_) => Prevoted(signed.vote.round.0),
            VoteKind::Precommit(_) => Precommitted(signed.vote.round.0),
            VoteKind::Timeout => TimedOut(signed.vote.round.0),
        },
        _ => return None,
    })
}

fn get_proposer(round: u32) -> ValidatorId {
    GENESIS.duties().get_proposer(Round(round))
}

/// Returns a validator that proposes in none of the rounds of these tests.
fn start_voter() -> TestNode {
    TestNode::start_voting(get_proposer(4))
}

fn sign_payload(payload: SigningPayload, signers: &[ValidatorId]) -> BlsSignature {
    let digest = payload.compute_digest(LEDGER.spec().signing_domain());
    let shares =
        Vec::from_iter(signers.iter().map(|&id| derive_consensus_key(id).sign_share(&digest)));
    GENESIS.validators().scheme().aggregate_shares(&shares).unwrap()
}

/// Returns an empty block of the proposer of `round`.
fn build_block(round: u32) -> Arc<Block> {
    let proposer = get_proposer(round);
    let sign_reveal = || sign_payload(SigningPayload::SeedReveal { height: HEIGHT }, &[proposer]);
    let body = BlockBody { seed_reveal: (round == 0).then(sign_reveal), ..BlockBody::default() };
    Arc::new(GENESIS.build_block(proposer, START_UNIX_MS, body).unwrap())
}

fn certify_vote(round: u32, kind: VoteKind) -> VoteCertificate {
    let vote = Vote { height: HEIGHT, round: Round(round), kind };
    let signers = Vec::from_iter(GENESIS.validators().iter_validators());
    let signature = sign_payload(SigningPayload::Vote(vote), &signers);
    let signers = Bitmap::from_indexes(signers.len(), 0..signers.len());
    VoteCertificate { vote, aggregate: AggregateSignature { signers, signature } }
}

/// Returns the prevotes of `round` for its proposer's block.
fn certify_prevotes(round: u32) -> VoteCertificate {
    certify_vote(round, VoteKind::Prevote(build_block(round).header.compute_hash()))
}

fn receive_certificate(certificate: VoteCertificate) -> Step {
    Receive(get_proposer(0), HeightMessage::Certificate(certificate))
}

fn end_round(round: u32) -> Step {
    receive_certificate(certify_vote(round, VoteKind::Timeout))
}

fn receive_proposal(
    round: u32,
    block: Arc<Block>,
    earlier_prevotes: Option<VoteCertificate>,
) -> Step {
    let proposer = get_proposer(round);
    let proposal = Arc::new(Proposal {
        round: Round(round),
        block,
        entry_certificate: None,
        earlier_prevotes,
    });
    let signature =
        derive_network_key(proposer).sign(&proposal.compute_digest(LEDGER.spec().signing_domain()));
    Receive(proposer, HeightMessage::Proposal { proposal, signature, relay_role: None })
}

/// Returns the steps that deliver every validator's acknowledgement, without any output.
fn iter_acknowledgements() -> impl Iterator<Item = (Step, Vec<Output>)> {
    let payload = SigningPayload::Acknowledgement { block_hash: GENESIS.hash() };
    let digest = payload.compute_digest(LEDGER.spec().signing_domain());
    GENESIS.validators().iter_validators().map(move |id| {
        let share = derive_consensus_key(id).sign_share(&digest);
        (
            Receive(
                id,
                HeightMessage::Acknowledgement { share, speed: crate::SpeedReport::UNKNOWN },
            ),
            vec![],
        )
    })
}

/// Makes `node` lock the block of round 0.
fn lock_first_block(mut node: TestNode) -> TestNode {
    node.check_steps(
        describe_action,
        [
            (receive_proposal(0, build_block(0), None), vec![Prevoted(0)]),
            (receive_certificate(certify_prevotes(0)), vec![Precommitted(0)]),
        ],
    );
    node
}

/// Answers the latest ping that `node` has sent to the proposer of `round`.
fn answer_ping(node: &mut TestNode, round: u32, can_propose: bool) {
    let peer = get_proposer(round);
    let nonce = node.actions.iter().rev().find_map(|action| match action {
        Action::Send { recipients, message: Message::Ping { nonce }, .. }
            if recipients.contains(&peer.into()) =>
        {
            Some(*nonce)
        }
        _ => None,
    });
    let unix_ms = node.node.context.timers.unix_ms();
    let ready_height = can_propose.then_some(Height(0));
    let (nonce, time_claim) = (nonce.unwrap(), Default::default());
    node.receive_message(peer, Message::Pong { nonce, unix_ms, ready_height, time_claim });
}

#[test]
fn sends_each_vote_only_after_its_write() {
    start_voter().check_steps(
        describe_action,
        [
            (Suspend(Some(Lane::ConsensusDisk)), vec![]),
            (receive_proposal(0, build_block(0), None), vec![]),
            (receive_certificate(certify_prevotes(0)), vec![]),
            (Suspend(None), vec![Prevoted(0), Precommitted(0)]),
        ],
    );
}

#[test]
fn prevotes_no_new_block_that_names_another_proposer() {
    for (block_round, expected) in [(1, vec![Prevoted(1)]), (2, vec![])] {
        let proposal = receive_proposal(1, build_block(block_round), None);
        start_voter().check_steps(describe_action, [(end_round(0), vec![]), (proposal, expected)]);
    }
}

#[test]
fn prevotes_no_new_block_with_a_timestamp_in_the_future() {
    for (lead_ms, expected) in [(0, vec![Prevoted(0)]), (1, vec![])] {
        let (mut node, block) = (start_voter(), build_block(0));
        let timestamp_ms = node.node.context.estimate_network_time_ms() + lead_ms;
        let block = GENESIS.build_block(block.header.proposer, timestamp_ms, block.body.clone());
        let proposal = receive_proposal(0, Arc::new(block.unwrap()), None);
        node.check_steps(describe_action, [(proposal, expected)]);
    }
}

#[test]
fn prevotes_before_verification_and_precommits_after_it() {
    start_voter().check_steps(
        describe_action,
        [
            (Suspend(Some(Lane::Expedited)), vec![]),
            (receive_proposal(0, build_block(0), None), vec![Prevoted(0)]),
            (receive_certificate(certify_prevotes(0)), vec![]),
            (Suspend(None), vec![Precommitted(0)]),
        ],
    );
}

#[test]
fn requests_a_missing_proposal_before_it_times_out() {
    start_voter().check_steps(
        describe_action,
        [
            (AdvanceMs(779), vec![]),
            (AdvanceMs(1), vec![Requested(0)]),
            (AdvanceMs(219), vec![]),
            (AdvanceMs(1), vec![TimedOut(0)]),
            (AdvanceMs(700), vec![TimedOut(0)]),
        ],
    );
}

#[test]
fn timeout_of_an_early_round_counts_from_the_endorsement_deadline() {
    start_voter().check_steps(
        describe_action,
        [
            (end_round(0), vec![]),
            (AdvanceMs(600 + 649), vec![Requested(1)]),
            (AdvanceMs(1), vec![TimedOut(1)]),
        ],
    );
}

#[test]
fn skips_a_silent_proposer_in_favor_of_one_that_answers() {
    let mut node = start_voter();
    // After 80 ms without a reply, the voter pings the next proposer.
    node.run_step(AdvanceMs(80));
    answer_ping(&mut node, 1, true);
    node.check_steps(
        describe_action,
        [
            // The margin is 240 ms.
            (AdvanceMs(159), vec![]),
            (AdvanceMs(1), vec![TimedOut(0)]),
            (receive_proposal(0, build_block(0), None), vec![Prevoted(0)]),
        ],
    );
}

#[test]
fn skips_a_silent_proposer_in_favor_of_itself() {
    let mut node = TestNode::start_voting(get_proposer(1));
    node.run_step(AdvanceMs(80));
    answer_ping(&mut node, 2, true);
    // As a watcher, it alerts the voters and pings the next proposers again.
    node.check_steps(describe_action, [(AdvanceMs(19), vec![])]);
    node.run_step(AdvanceMs(1));
    answer_ping(&mut node, 2, true);
    node.check_steps(describe_action, [(AdvanceMs(140), vec![Requested(0), TimedOut(0)])]);
}

#[test]
fn skips_a_proposer_that_declines_unless_all_do() {
    for (can_next_propose, expected) in [(true, vec![TimedOut(0)]), (false, vec![])] {
        let mut node = start_voter();
        answer_ping(&mut node, 0, false);
        answer_ping(&mut node, 1, can_next_propose);
        node.check_steps(describe_action, [(AdvanceMs(0), expected)]);
    }
}

#[test]
fn releases_its_lock_only_for_verified_later_prevotes() {
    let forge_prevotes = |round, block: &Block| {
        let mut forged = certify_prevotes(round);
        forged.vote.kind = VoteKind::Prevote(block.header.compute_hash());
        Some(forged)
    };
    let block = build_block(2);
    for (step, expected) in [
        (receive_proposal(2, block.clone(), None), vec![]),
        (receive_proposal(2, block.clone(), forge_prevotes(0, &block)), vec![]),
        (
            receive_proposal(2, block.clone(), forge_prevotes(1, &block)),
            vec![Banned(get_proposer(2).into())],
        ),
        (receive_proposal(2, block, Some(certify_prevotes(1))), vec![]),
        (receive_proposal(2, build_block(1), Some(certify_prevotes(1))), vec![Prevoted(2)]),
    ] {
        lock_first_block(start_voter())
            .check_steps(describe_action, [(end_round(1), vec![]), (step, expected)]);
    }
}

#[test]
fn proposes_its_locked_block_again() {
    let block_hash = build_block(0).header.compute_hash();
    lock_first_block(TestNode::start_voting(get_proposer(1))).check_steps(
        describe_action,
        [
            (AdvanceMs(600), vec![]),
            (end_round(0), vec![ProposedAgain { round: 1, block_hash }, Prevoted(1)]),
        ],
    );
}

#[test]
fn proposes_in_any_round_with_all_chunks_or_at_the_endorsement_deadline() {
    for round in [0, 1] {
        for (last_step, chunk_count) in [(Replay(|_| true), 2), (AdvanceMs(1), 0)] {
            let entry_steps = (0..round).map(|earlier| (end_round(earlier), vec![]));
            let steps = entry_steps.chain(iter_acknowledgements()).chain([
                (AdvanceMs(599), vec![]),
                (last_step, vec![Proposed { round, chunk_count }, Prevoted(round)]),
            ]);
            TestNode::start_voting(get_proposer(round)).check_steps(describe_action, steps);
        }
    }
}

#[test]
fn proposal_has_the_chunks_that_are_certified_during_the_write_of_its_record() {
    let steps = iter_acknowledgements().chain([
        (Suspend(Some(Lane::ConsensusDisk)), vec![]),
        (AdvanceMs(700), vec![]),
        (Replay(|_| true), vec![]),
        (Suspend(None), vec![Proposed { round: 0, chunk_count: 2 }, Prevoted(0)]),
    ]);
    TestNode::start_voting(get_proposer(0)).check_steps(describe_action, steps);
}

#[test]
fn proposer_with_slow_writes_waits_for_no_chunk_past_the_endorsement_deadline() {
    let mut node = TestNode::start_voting(GENESIS.following_duties().get_base_proposer());
    let commit = certify_vote(0, VoteKind::Precommit(build_block(0).header.compute_hash()));
    // The prevote, the precommit and the block each take 2 s to write.
    for step in [
        receive_proposal(0, build_block(0), None),
        receive_certificate(certify_prevotes(0)),
        receive_certificate(commit),
    ] {
        [Suspend(Some(Lane::ConsensusDisk)), step, AdvanceMs(2000), Suspend(None)]
            .into_iter()
            .for_each(|step| node.run_step(step));
    }
    let has_proposed = node.actions.iter().any(|action| {
        matches!(
            action,
            Action::Send {
                message: Message::AtHeight(Height(2), HeightMessage::Proposal { .. }),
                ..
            }
        )
    });
    assert!(has_proposed);
}

#[test]
fn complete_block_waits_for_acknowledgements_and_is_served_once_to_each_voter() {
    let request = || Receive(get_proposer(1), HeightMessage::ProposalRequest { round: Round(0) });
    let proposed = || Proposed { round: 0, chunk_count: 2 };
    let mut steps = vec![(Replay(|_| true), vec![])];
    steps.extend(iter_acknowledgements());
    steps.last_mut().unwrap().1 = vec![proposed(), Prevoted(0)];
    steps.extend([(request(), vec![proposed()]), (request(), vec![])]);
    TestNode::start_voting(get_proposer(0)).check_steps(describe_action, steps);
}

#[test]
fn block_that_closes_soon_after_a_quorum_of_acknowledgements_counts_no_misses() {
    for (arrival_ms, expected_timely_count) in [(400, 6), (500, 0)] {
        let mut node = TestNode::start_voting(get_proposer(0));
        node.run_step(AdvanceMs(arrival_ms));
        iter_acknowledgements().take(6).for_each(|(step, _)| node.run_step(step));
        node.run_step(AdvanceMs(600 - arrival_ms));
        let record = node.actions.iter().find_map(|action| match find_message(action)? {
            HeightMessage::Proposal { proposal, .. } => {
                proposal.block.body.acknowledgements.clone()
            }
            _ => None,
        });
        let record = record.unwrap();
        assert_eq!(record.aggregate.signers.iter().count(), 6);
        assert_eq!((0..8).filter(|&index| record.is_timely(index)).count(), expected_timely_count);
    }
}
