//! What a whole node does with the blocks of a branch that a disaster recovery has replaced.

use std::time::Duration;

use basalt_store::{BranchRecord, VoteReset};
use basalt_types::{FinalizedBlock, Height, PeerId, ValidatorId};

use super::fixture::*;
use super::safety::{certify_block, find_halt_cause, list_answers};
use crate::*;

const NODE: ValidatorId = ValidatorId(0);
const PEER: ValidatorId = ValidatorId(1);
const RESET: VoteReset =
    VoteReset { height: Height(0), unix_ms: 5000, abandoned_height: Height(0) };

fn start_node(head: Option<&FinalizedBlock>, branch: BranchRecord) -> TestNode {
    let store = TestNode::open(NODE).store;
    head.into_iter().for_each(|head| store.blocks().put(HEIGHT, head).unwrap());
    store.write_branch_record(&branch).unwrap();
    restart_node(store)
}

fn restart_node(store: basalt_store::Store) -> TestNode {
    TestNode::open_with_store(NODE, LEDGER.spec().clone(), store)
}

fn start_restored_node(head: &FinalizedBlock) -> TestNode {
    start_node(Some(head), BranchRecord { restored_height: Some(HEIGHT), ..Default::default() })
}

fn start_reset_node(head: Option<&FinalizedBlock>, reset: VoteReset) -> TestNode {
    start_node(head, BranchRecord { reset: Some(reset), ..Default::default() })
}

/// Answers the check of a restored `node` as validator `id`, which holds `block` at [`HEIGHT`].
fn show_block(node: &mut TestNode, id: u16, block: Option<&FinalizedBlock>) {
    let reply = HeadReply {
        nonce: 0,
        height: Height(9),
        has_precommit: false,
        voting_state: VotingState::Voting,
        allows_observers: false,
        latest_vote: None,
    };
    node.receive_message(ValidatorId(id), Message::HeadReply(reply));
    let records =
        HistoryRecords::Blocks(block.map(|one| (HEIGHT, one.clone())).into_iter().collect());
    node.receive_message(ValidatorId(id), Message::History { shard: None, records });
}

/// Returns the number of requests for its block that `node` answers with that block.
fn count_revealing_answers(node: &mut TestNode) -> usize {
    let (process, head_hash) = (ProcessId { started_unix_ms: 0, nonce: 0 }, GENESIS.hash());
    let round = Default::default();
    let ranges = vec![(HEIGHT, HEIGHT)];
    let requests = [
        Message::Safety(SafetyMessage::Check { process, head_hash, round, is_voting: true }),
        Message::Request(Request::Blocks { first_height: HEIGHT, min_skipped_blocks: 100 }),
        Message::Request(Request::History(HistoryRequest {
            kind: HistoryKind::Blocks,
            shard: None,
            ranges,
        })),
    ];
    let answers = requests.into_iter().flat_map(|request| list_answers(node, request));
    let has_block = |answer: &Message| match answer {
        Message::History { records, .. } => !records.is_empty(),
        answer => matches!(answer, Message::Blocks(_) | Message::Safety(SafetyMessage::Head(_))),
    };
    answers.filter(has_block).count()
}

fn list_conflict_recipients(node: &TestNode) -> Vec<PeerId> {
    let list_recipients = |action: &Action| match action {
        Action::Send {
            recipients, message: Message::Safety(SafetyMessage::Conflict(_)), ..
        } => recipients.to_vec(),
        _ => Vec::new(),
    };
    node.actions.iter().flat_map(list_recipients).collect()
}

fn build_head_message(block: &FinalizedBlock) -> Message {
    Message::Safety(SafetyMessage::Head(block.to_finalized_header().into()))
}

#[test]
fn restored_node_reveals_its_block_only_once_a_quorum_has_no_other() {
    let restored = certify_block(&GENESIS, 1000);
    let mut node = start_restored_node(&restored);
    // The node counts itself, and six of the eight validators are a quorum.
    (1..5).for_each(|id| show_block(&mut node, id, (id > 2).then_some(&restored)));
    assert_eq!(count_revealing_answers(&mut node), 0);
    show_block(&mut node, 5, Some(&restored));
    assert_eq!(count_revealing_answers(&mut node), 3);
    assert_eq!(count_revealing_answers(&mut restart_node(node.store)), 3);
}

#[test]
fn node_restored_from_a_replaced_branch_halts_alone() {
    let [restored, running] = [1000, 1001].map(|time| certify_block(&GENESIS, time));
    let mut node = start_restored_node(&restored);
    for _ in 0..2 {
        assert_eq!(count_revealing_answers(&mut node), 0);
        (1..5).for_each(|id| show_block(&mut node, id, None));
        show_block(&mut node, 5, Some(&running));
        assert_eq!(find_halt_cause(&node), Some(HaltCause::ReplacedBackup { height: HEIGHT }));
        assert_eq!(list_conflict_recipients(&node), []);
        node = restart_node(node.store);
    }
}

/// The commit of an ended epoch proves as little as the invalid one of this test.
#[test]
fn restored_node_believes_an_unproved_block_only_from_a_third_of_stake() {
    let [restored, mut other] = [1000, 1001].map(|time| certify_block(&GENESIS, time));
    other.commit = restored.commit.clone();
    let mut node = start_restored_node(&restored);
    for (id, expected) in [(1, false), (2, false), (3, true)] {
        show_block(&mut node, id, Some(&other));
        assert_eq!(node.node.recovery.is_halted, expected, "validator {id}");
    }
}

#[test]
fn conflict_after_a_reset_halts_only_the_holder_of_a_block_from_before_it() {
    let own = certify_block(&GENESIS, 6000);
    let not_continued = VoteReset { height: HEIGHT, ..RESET };
    for (reset, timestamp_ms, expected) in
        [(RESET, 5000, false), (RESET, 5001, true), (not_continued, 5000, true)]
    {
        let other = certify_block(&GENESIS, timestamp_ms);
        let mut node = start_reset_node(Some(&own), reset);
        node.receive_message(PEER, build_head_message(&other));
        assert_eq!(node.node.recovery.is_halted, expected, "timestamp_ms {timestamp_ms}");
        assert_eq!(list_conflict_recipients(&node).len(), if expected { 7 } else { 1 });

        let mut node = start_reset_node(Some(&own), reset);
        let heads = [&other, &own].map(FinalizedBlock::to_finalized_header);
        node.receive_message(PEER, Message::Safety(SafetyMessage::Conflict(heads.into())));
        assert_eq!(node.node.recovery.is_halted, expected, "timestamp_ms {timestamp_ms}");
    }
}

fn is_waiting_for(node: &mut TestNode, higher: &FinalizedBlock) -> bool {
    node.receive_message(PEER, build_head_message(higher));
    node.advance_time(Duration::from_secs(11));
    node.store.read_branch_record().unwrap().missing_height == higher.block.header.height
}

#[test]
fn reset_validator_waits_for_a_higher_block_unless_it_is_given_up_or_cannot_follow_the_head() {
    let abandoning = VoteReset { abandoned_height: HEIGHT, ..RESET };
    for (reset, timestamp_ms, expected) in
        [(RESET, 5000, true), (abandoning, 5000, false), (abandoning, 5001, true)]
    {
        let higher = certify_block(&GENESIS, timestamp_ms);
        assert_eq!(is_waiting_for(&mut start_reset_node(None, reset), &higher), expected);
    }
    let mut head = basalt_chain::ChainHead::from_genesis(LEDGER.spec().clone());
    let mut extend_branch = |timestamp_ms| {
        let finalized = certify_block(&head, timestamp_ms);
        head = head.apply_block(&finalized.block).unwrap();
        finalized
    };
    let [_, _, higher] = [1000, 2000, 3000].map(&mut extend_branch);
    for (own_timestamp_ms, expected) in [(3000, true), (3001, false)] {
        let mut node = start_reset_node(Some(&certify_block(&GENESIS, own_timestamp_ms)), RESET);
        assert_eq!(is_waiting_for(&mut node, &higher), expected);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn node_restored_from_a_replaced_branch_halts_although_every_validator_has_pruned_its_head() {
    let mut node = start_restored_node(&certify_block(&GENESIS, 1000));
    (1..8).for_each(|id| show_block(&mut node, id, None));
    assert!(node.node.recovery.is_halted, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn validator_without_a_reset_record_ignores_the_block_of_a_replaced_branch() {
    let mut node = start_node(Some(&certify_block(&GENESIS, 6000)), BranchRecord::default());
    node.receive_message(PEER, build_head_message(&certify_block(&GENESIS, RESET.unix_ms)));
    assert!(!node.node.recovery.is_halted, "known issue");
}

#[test]
fn skips_to_a_checkpoint_only_if_no_link_shows_that_its_head_was_replaced() {
    let (mut head, mut blocks) =
        (basalt_chain::ChainHead::from_genesis(LEDGER.spec().clone()), Vec::new());
    for index in 1..=6 {
        let finalized = certify_block(&head, 1000 * index);
        head = head.apply_block(&finalized.block).unwrap();
        blocks.push((head.height(), finalized));
    }
    let state = basalt_types::encoding::encode(head.state());
    let checkpoint = Message::Checkpoint { block: blocks[5].1.clone(), state };
    let halt = HaltCause::ReplacedBackup { height: HEIGHT };
    for (timestamp_ms, links, expected) in [
        (1000, &blocks[..], (Height(6), None)),
        (1001, &blocks[..], (HEIGHT, Some(halt))),
        // The sender has pruned the blocks in between.
        (1000, &[], (Height(6), None)),
    ] {
        let own = certify_block(&GENESIS, timestamp_ms);
        let mut node = start_node(Some(&own), BranchRecord::default());
        node.receive_message(PEER, Message::Head(Height(6)));
        (0..200).for_each(|_| node.advance_time(Duration::from_millis(100)));
        node.receive_message(PEER, checkpoint.clone());
        let records = HistoryRecords::Blocks(links.iter().cloned().collect());
        node.receive_message(PEER, Message::History { shard: None, records });
        assert_eq!((node.node.head().height(), find_halt_cause(&node)), expected);
    }
}
