//! What a whole node does with commits that its chain lacks.

use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_runtime::testing::derive_consensus_key;
use basalt_types::{bls::ShareSigner, *};

use super::fixture::*;
use crate::{Action, Event, HaltCause, Message, ProcessId, SafetyMessage};

const NODE: ValidatorId = ValidatorId(0);
const PEER: ValidatorId = ValidatorId(1);

/// Returns a child of `parent` with a commit of all validators except [`NODE`].
pub(super) fn certify_block(parent: &ChainHead, timestamp_ms: u64) -> FinalizedBlock {
    certify_versioned_block(parent, parent.duties().get_block_version(), timestamp_ms)
}

/// Like [`certify_block`], for a block of `version`.
pub(super) fn certify_versioned_block(
    parent: &ChainHead,
    version: ProtocolVersion,
    timestamp_ms: u64,
) -> FinalizedBlock {
    let proposers = (1..).map(|round| parent.duties().get_proposer(Round(round)));
    let proposer = proposers.take(8).find(|&id| id != parent.duties().get_base_proposer()).unwrap();
    let body = BlockBody { version, ..BlockBody::default() };
    let block = parent.build_block(proposer, timestamp_ms, body).unwrap();
    FinalizedBlock { commit: sign_commit(parent.spec(), &block.header), block: block.into() }
}

/// Returns a commit of all validators except [`NODE`].
pub(super) fn sign_commit(spec: &ChainSpec, header: &BlockHeader) -> Commit {
    let kind = VoteKind::Precommit(header.compute_hash());
    let vote = Vote { height: header.height, round: Round(1), kind };
    let digest = SigningPayload::Vote(vote).compute_digest(spec.get_signing_domain(header.height));
    Commit { round: vote.round, precommits: sign_digest(digest, 1..8) }
}

/// Returns the signatures of the genesis keys of the validators with `ids`.
pub(super) fn sign_digest(digest: Hash, ids: std::ops::Range<u16>) -> AggregateSignature {
    let shares = ids.clone().map(|id| derive_consensus_key(ValidatorId(id)).sign_share(&digest));
    let scheme = LEDGER.spec().genesis_validators().scheme();
    let signature = scheme.aggregate_shares(&Vec::from_iter(shares)).unwrap();
    AggregateSignature { signers: Bitmap::from_indexes(8, ids.map(usize::from)), signature }
}

fn receive_head(voter: &mut TestNode, timestamp_ms: u64) -> Message {
    let head = certify_block(&GENESIS, timestamp_ms).to_finalized_header();
    let message = Message::Safety(SafetyMessage::Head(head.into()));
    voter.receive_message(PEER, message.clone());
    assert!(!voter.node.recovery.may_vote());
    message
}

pub(super) fn list_answers(voter: &mut TestNode, request: Message) -> Vec<Message> {
    voter.actions.clear();
    voter.receive_message(ValidatorId(2), request);
    Vec::from_iter(voter.actions.drain(..).filter_map(|action| match action {
        Action::Send { message, .. } => Some(message),
        _ => None,
    }))
}

pub(super) fn find_halt_cause(voter: &TestNode) -> Option<HaltCause> {
    voter.actions.iter().find_map(|action| match action {
        Action::Report(Event::Halted(cause)) => Some(*cause),
        _ => None,
    })
}

/// A faulty proposer can show its commit to the next honest proposers before they have its block.
#[test]
fn early_commit_does_not_make_a_validator_decline_its_proposal() {
    let mut voter = TestNode::start_voting(NODE);
    receive_head(&mut voter, 1000);
    let answers = list_answers(&mut voter, Message::Ping { nonce: 1 });
    assert!(matches!(answers[..], [Message::Pong { ready_height: Some(_), .. }]), "{answers:?}");
}

/// An observer may reach only some of the restarted validators.
#[test]
fn passes_a_higher_head_on_to_a_validator_that_checks_with_it() {
    let mut voter = TestNode::open(NODE);
    let expected = receive_head(&mut voter, 1000);
    let (process, head_hash) = (ProcessId { started_unix_ms: 0, nonce: 0 }, GENESIS.hash());
    let check = SafetyMessage::Check { process, head_hash, round: Round(0), is_voting: false };
    assert_eq!(list_answers(&mut voter, Message::Safety(check)), [expected]);
}

#[test]
fn halts_if_it_reaches_the_height_of_a_higher_head_with_another_block() {
    let conflict = HaltCause::ConflictingCommits { height: HEIGHT, peer: PEER.into() };
    for (timestamp_ms, expected) in [(1000, None), (1001, Some(conflict))] {
        let mut voter = TestNode::open(NODE);
        receive_head(&mut voter, 1000);
        let finalized = certify_block(&GENESIS, timestamp_ms);
        let head = GENESIS.apply_block(&finalized.block).unwrap();
        voter.node.advance_head(finalized, head.into());
        voter.advance_time(Duration::from_secs(1));
        assert_eq!(find_halt_cause(&voter), expected);
    }
}

/// An observer sends no checks, so such a block may be its only evidence.
#[test]
fn halts_on_a_fetched_block_of_another_branch() {
    let conflict = HaltCause::ConflictingCommits { height: HEIGHT, peer: PEER.into() };
    for (timestamp_ms, expected) in [(1000, None), (1001, Some(conflict))] {
        let mut voter = TestNode::open(NODE);
        let [own, other] = [1000, timestamp_ms].map(|time| certify_block(&GENESIS, time));
        let head = GENESIS.apply_block(&own.block).unwrap();
        voter.node.advance_head(own, head.into());
        let child = certify_block(&GENESIS.apply_block(&other.block).unwrap(), 5000);
        voter.receive_message(PEER, Message::Head(child.block.header.height));
        voter.advance_time(Duration::from_secs(1));
        voter.receive_message(PEER, Message::Blocks(vec![child]));
        assert_eq!(find_halt_cause(&voter), expected);
    }
}

/// The proposals and witnesses of one branch are invalid on the other, so its validators are banned.
#[test]
fn banned_peer_can_prove_a_fork_but_has_one_header_compared_in_ten_seconds() {
    let [own, other] = [1000, 1001].map(|time| certify_block(&GENESIS, time));
    let heads = [&other, &own].map(FinalizedBlock::to_finalized_header);
    for proof in [
        SafetyMessage::Head(heads[0].clone().into()),
        SafetyMessage::Conflict(heads.clone().into()),
    ] {
        let mut voter = TestNode::open(NODE);
        voter.node.advance_head(own.clone(), GENESIS.apply_block(&own.block).unwrap().into());
        voter.node.context.ban_peer(PEER, "invalid witness");
        voter.receive_message(PEER, Message::Safety(SafetyMessage::Head(heads[1].clone().into())));
        for (delay_ms, expected) in [(9999, false), (1, true)] {
            voter.advance_time(Duration::from_millis(delay_ms));
            voter.receive_message(PEER, Message::Safety(proof.clone()));
            assert_eq!(voter.node.recovery.is_halted, expected);
        }
    }
}

#[test]
fn stays_halted_by_a_fork_after_a_restart() {
    for (timestamp_ms, expected) in [(1000, false), (1001, true)] {
        let mut voter = TestNode::open(NODE);
        let heads =
            [1000, timestamp_ms].map(|time| certify_block(&GENESIS, time).to_finalized_header());
        voter.receive_message(PEER, Message::Safety(SafetyMessage::Conflict(heads.into())));
        let restarted = TestNode::open_with_store(NODE, LEDGER.spec().clone(), voter.store);
        assert_eq!(restarted.node.recovery.is_halted, expected);
        assert_eq!(find_halt_cause(&restarted).is_some(), expected);
    }
}

/// The head of this test is as old as the genesis, so one claim suffices.
#[test]
fn is_not_caught_up_while_a_peer_claims_a_much_higher_head() {
    let mut voter = TestNode::start_voting(NODE);
    for (height, expected) in [(8, true), (9, false), (8, true)] {
        voter.receive_message(PEER, Message::Head(Height(height)));
        let status = voter.actions.iter().rev().find_map(|action| match action {
            Action::Report(Event::Status(status)) => Some(status.is_caught_up),
            _ => None,
        });
        assert_eq!(status.unwrap_or(true), expected, "claimed height {height}");
    }
}
