//! What a whole node does with the blocks of a branch that a disaster recovery has replaced.

use std::time::Duration;

use basalt_runtime::testing::derive_consensus_key;
use basalt_store::{BranchRecord, VoteReset};
use basalt_types::{
    BlockHeader, Change, Edit, EpochProof, FinalizedBlock, FinalizedHeader, Hash, Height, PeerId,
    Round, SigningPayload, ValidatorId, Vote, VoteKind, bls::ShareSigner,
};

use super::fixture::*;
use super::safety::{certify_block, find_halt_cause, list_answers, sign_commit};
use crate::*;

const NODE: ValidatorId = ValidatorId(0);
const PEER: ValidatorId = ValidatorId(1);
const RESET: VoteReset = VoteReset { height: Height(0), unix_ms: 5000, next_hash: None };
const GRACE_PERIOD: Duration = Duration::from_secs(2);

fn start_node(head: Option<&FinalizedBlock>, branch: BranchRecord) -> TestNode {
    let store = TestNode::open(NODE).store;
    head.into_iter().for_each(|head| store.blocks().put(HEIGHT, head).unwrap());
    store.write_branch_record(&branch).unwrap();
    restart_node(store)
}

fn restart_node(store: basalt_store::Store) -> TestNode {
    TestNode::open_with_store(NODE, LEDGER.spec().clone_without_epochs().into(), store)
}

fn start_restored_node(head: &FinalizedBlock) -> TestNode {
    start_node(Some(head), BranchRecord { restored_heights: [HEIGHT].into(), ..Default::default() })
}

fn start_reset_node(head: Option<&FinalizedBlock>, reset: VoteReset) -> TestNode {
    start_node(head, BranchRecord { reset: Some(reset), ..Default::default() })
}

fn start_observer(head: &FinalizedBlock) -> TestNode {
    let store = start_node(Some(head), BranchRecord::default()).store;
    let role = Role::Observer { shards: Vec::new() };
    TestNode::open_with_role(NODE, role, LEDGER.spec().clone_without_epochs().into(), store)
}

fn build_reset_report(reset: VoteReset, head: &FinalizedBlock) -> Message {
    let head_hash = head.block.header.compute_hash();
    Message::Safety(SafetyMessage::ResetReport { reset, head_hash })
}

/// Answers the check of `node` as validator `id`, which holds `block` at [`HEIGHT`].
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

/// Returns a check, a request of block sync and a request for the past block at [`HEIGHT`].
fn list_revealing_requests() -> [Message; 3] {
    let (process, head_hash) = (ProcessId { started_unix_ms: 0, nonce: 0 }, GENESIS.hash());
    let round = Default::default();
    let ranges = vec![(HEIGHT, HEIGHT)];
    [
        Message::Safety(SafetyMessage::Check { process, head_hash, round, is_voting: true }),
        Message::Request(Request::Blocks { first_height: HEIGHT, min_skipped_blocks: 100 }),
        Message::Request(Request::History(HistoryRequest {
            kind: HistoryKind::Blocks,
            shard: None,
            ranges,
        })),
    ]
}

/// Returns the number of requests for its block that `node` answers with that block.
fn count_revealing_answers(node: &mut TestNode) -> usize {
    let answers =
        list_revealing_requests().into_iter().flat_map(|request| list_answers(node, request));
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
    node.advance_time(10 * GRACE_PERIOD);
    assert_eq!(count_revealing_answers(&mut node), 0);
    show_block(&mut node, 5, Some(&restored));
    node.advance_time(GRACE_PERIOD);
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

fn is_waiting_for(node: &mut TestNode, higher: &FinalizedBlock, is_repeated: bool) -> bool {
    for index in 0..11 {
        if index == 0 || is_repeated {
            node.receive_message(PEER, build_head_message(higher));
        }
        node.advance_time(Duration::from_secs(1));
    }
    node.store.read_branch_record().unwrap().missing_height == higher.block.header.height
}

#[test]
fn reset_validator_waits_for_a_higher_block_unless_it_is_given_up_or_cannot_follow_the_head() {
    for (abandoned_height, timestamp_ms, expected) in
        [(Height(0), 5000, true), (HEIGHT, 5000, false), (HEIGHT, 5001, true)]
    {
        let branch = BranchRecord { abandoned_height, reset: Some(RESET), ..Default::default() };
        let higher = certify_block(&GENESIS, timestamp_ms);
        assert_eq!(is_waiting_for(&mut start_node(None, branch), &higher, false), expected);
    }
    let [_, _, higher] = build_branch();
    for (own_timestamp_ms, expected) in [(3000, true), (3001, false)] {
        let mut node = start_reset_node(Some(&certify_block(&GENESIS, own_timestamp_ms)), RESET);
        assert_eq!(is_waiting_for(&mut node, &higher, true), expected);
    }
}

/// An empty answer does not name its request, which may be one of the backfill.
#[test]
fn asks_again_after_an_empty_answer_and_believes_the_later_block() {
    let [restored, running] = [1000, 1001].map(|time| certify_block(&GENESIS, time));
    let mut node = start_restored_node(&restored);
    (1..8).for_each(|id| show_block(&mut node, id, None));
    node.actions.clear();
    node.advance_time(GRACE_PERIOD / 2);
    let is_repeated_request = |action: &Action| {
        matches!(action, Action::Send { recipients, message: Message::Request(Request::History(request)), .. }
            if recipients[..] == [PEER.into()] && request.ranges == [(HEIGHT, HEIGHT)])
    };
    assert!(node.actions.iter().any(is_repeated_request));
    show_block(&mut node, PEER.0, Some(&running));
    assert_eq!(find_halt_cause(&node), Some(HaltCause::ReplacedBackup { height: HEIGHT }));
}

/// Answers the check of `node` as validators that have pruned its head, of which `reset_count` report
/// that `first_block` followed `reset`.
fn show_reset(
    node: &mut TestNode,
    reset_count: u16,
    reset: VoteReset,
    first_block: &FinalizedBlock,
) {
    let reset = VoteReset { next_hash: Some(first_block.block.header.compute_hash()), ..reset };
    for id in 1..8 {
        show_block(node, id, None);
        if id <= reset_count {
            node.receive_message(ValidatorId(id), build_reset_report(reset, first_block));
            show_block(node, id, None);
        }
    }
    node.advance_time(GRACE_PERIOD);
}

#[test]
fn node_restored_from_a_replaced_branch_halts_although_every_validator_has_pruned_its_head() {
    for (timestamp_ms, reset_count, expected) in
        [(1000, 7, false), (1001, 2, false), (1001, 3, true)]
    {
        let mut node = start_restored_node(&certify_block(&GENESIS, timestamp_ms));
        show_reset(&mut node, reset_count, RESET, &certify_block(&GENESIS, 1000));
        assert_eq!(node.node.recovery.is_halted, expected, "reset_count {reset_count}");
        assert_eq!(node.node.may_have_replaced_blocks(), expected, "reset_count {reset_count}");
    }
}

/// The validators have forgotten the reset that replaced the block, and have pruned its height.
#[test]
#[should_panic(expected = "known issue")]
fn node_restored_from_the_branch_of_an_earlier_recovery_halts() {
    let mut node = start_restored_node(&certify_block(&GENESIS, 1001));
    show_reset(&mut node, 0, RESET, &certify_block(&GENESIS, 1000));
    assert!(node.node.recovery.is_halted, "known issue");
}

#[test]
fn reset_validator_reports_the_first_block_after_the_reset() {
    let mut node = start_reset_node(None, RESET);
    let first = certify_block(&GENESIS, 6000);
    node.node.advance_head(first.clone(), GENESIS.apply_block(&first.block).unwrap().into());
    node.advance_time(Duration::from_secs(1));
    let reset = VoteReset { next_hash: Some(first.block.header.compute_hash()), ..RESET };
    let mut node = restart_node(node.store);
    for request in list_revealing_requests().into_iter().step_by(2) {
        assert!(list_answers(&mut node, request).contains(&build_reset_report(reset, &first)));
    }
}

/// Returns whether a validator without a reset record halts on a block at `timestamp_ms`, after it has
/// received `reports` from validators 1 and up and has restarted.
fn is_halted_after_reports(reports: &[Message], timestamp_ms: u64) -> bool {
    let mut node = start_node(Some(&certify_block(&GENESIS, 6000)), BranchRecord::default());
    for (id, report) in (1..).zip(reports) {
        node.receive_message(ValidatorId(id), report.clone());
    }
    let mut node = restart_node(node.store);
    node.receive_message(PEER, build_head_message(&certify_block(&GENESIS, timestamp_ms)));
    node.node.recovery.is_halted
}

#[test]
fn validator_without_a_reset_record_ignores_the_block_of_a_replaced_branch() {
    let own = certify_block(&GENESIS, 6000);
    let reports = [5002, 5000, 5001, 4000]
        .map(|unix_ms| build_reset_report(VoteReset { unix_ms, ..RESET }, &own));
    // Three of the eight validators have a third of stake.
    for (report_count, timestamp_ms, expected) in
        [(2, 5000, true), (3, 5000, false), (4, 5000, false), (4, 5001, true)]
    {
        let is_halted = is_halted_after_reports(&reports[..report_count], timestamp_ms);
        assert_eq!(is_halted, expected, "report_count {report_count}, timestamp_ms {timestamp_ms}");
    }
}

#[test]
fn adopts_no_reset_from_validators_of_another_branch() {
    let report = build_reset_report(RESET, &certify_block(&GENESIS, 4000));
    assert!(is_halted_after_reports(&vec![report; 7], 4000));
}

#[test]
fn false_reset_excuses_no_fork_that_happens_while_the_validator_runs() {
    let reset = VoteReset { unix_ms: u64::MAX, ..RESET };
    let reports = vec![build_reset_report(reset, &certify_block(&GENESIS, 6000)); 7];
    assert!(!is_halted_after_reports(&reports, START_UNIX_MS));
    assert!(is_halted_after_reports(&reports, START_UNIX_MS + 1));
}

#[test]
fn starting_observer_answers_no_read_until_validators_have_no_other_block() {
    let own = certify_block(&GENESIS, 1000);
    let mut unproved = certify_block(&GENESIS, 1001);
    unproved.commit = own.commit.clone();
    for (blocks, delay, expected) in [
        (vec![], 100 * GRACE_PERIOD, false),
        (vec![&own; 6], Duration::ZERO, true),
        (vec![&own], GRACE_PERIOD / 2, false),
        (vec![&own], GRACE_PERIOD, true),
        (vec![&own, &unproved], 100 * GRACE_PERIOD, false),
        ([vec![&unproved], vec![&own; 6]].concat(), Duration::ZERO, true),
    ] {
        let mut node = start_observer(&own);
        (1..).zip(&blocks).for_each(|(id, block)| show_block(&mut node, id, Some(block)));
        node.advance_time(delay);
        let is_confirmed = !node.node.may_have_replaced_blocks();
        assert_eq!(is_confirmed, expected, "{} answers, delay {delay:?}", blocks.len());
    }
}

/// No reset may explain the observer's block, in which case the chain has forked.
#[test]
fn starting_observer_sends_the_proof_of_a_conflict_to_all_validators() {
    let mut node = start_observer(&certify_block(&GENESIS, 1000));
    show_block(&mut node, PEER.0, Some(&certify_block(&GENESIS, 1001)));
    let conflict = HaltCause::ConflictingCommits { height: HEIGHT, peer: PEER.into() };
    assert_eq!(find_halt_cause(&node), Some(conflict));
    assert_eq!(list_conflict_recipients(&node).len(), 8);
}

#[test]
#[should_panic(expected = "known issue")]
fn running_observer_that_is_cut_off_during_a_restore_answers_no_read() {
    let own = certify_block(&GENESIS, 1000);
    let mut node = start_observer(&own);
    (1..8).for_each(|id| show_block(&mut node, id, Some(&own)));
    node.advance_time(Duration::from_secs(600));
    assert!(node.node.may_have_replaced_blocks(), "known issue");
}

/// Returns six blocks of one branch, and the checkpoint at the last.
fn build_checkpoint() -> (Vec<FinalizedBlock>, Message) {
    let (mut head, mut blocks) =
        (basalt_chain::ChainHead::from_genesis(LEDGER.spec().clone()), Vec::new());
    for index in 1..=6 {
        let finalized = certify_block(&head, 1000 * index);
        head = head.apply_block(&finalized.block).unwrap();
        blocks.push(finalized);
    }
    let state = basalt_types::encoding::encode(head.state());
    let checkpoint = Message::Checkpoint { block: blocks[5].clone(), state };
    (blocks, checkpoint)
}

#[test]
fn skips_to_a_checkpoint_only_once_the_validators_have_confirmed_its_head() {
    let (blocks, checkpoint) = build_checkpoint();
    for (timestamp_ms, block, expected) in [
        (1000, Some(&blocks[0]), (Height(6), false)),
        (1001, Some(&blocks[0]), (HEIGHT, true)),
        (1000, None, (Height(6), false)),
    ] {
        let own = certify_block(&GENESIS, timestamp_ms);
        let mut node = start_node(Some(&own), BranchRecord::default());
        node.receive_message(PEER, Message::Head(Height(6)));
        (0..200).for_each(|_| node.advance_time(Duration::from_millis(100)));
        node.receive_message(PEER, checkpoint.clone());
        // The sender has pruned the head's height.
        show_block(&mut node, PEER.0, None);
        node.receive_message(PEER, checkpoint.clone());
        assert_eq!(node.node.head().height(), HEIGHT);
        show_block(&mut node, 2, block);
        node.advance_time(GRACE_PERIOD);
        node.receive_message(PEER, checkpoint.clone());
        assert_eq!((node.node.head().height(), node.node.recovery.is_halted), expected);
    }
}

#[test]
fn restored_node_also_confirms_the_blocks_that_its_home_had_before() {
    let first = certify_block(&GENESIS, 1000);
    let second = certify_block(&GENESIS.apply_block(&first.block).unwrap(), 2000);
    for (timestamp_ms, expected) in [(1000, false), (1001, true)] {
        let restored_heights = [HEIGHT, HEIGHT.next()].into();
        let branch = BranchRecord { restored_heights, ..Default::default() };
        let store = start_node(Some(&first), branch).store;
        store.blocks().put(HEIGHT.next(), &second).unwrap();
        let mut node = restart_node(store);
        (1..8).for_each(|id| show_block(&mut node, id, None));
        node.advance_time(GRACE_PERIOD);
        assert!(node.node.may_have_replaced_blocks());
        let block = certify_block(&GENESIS, timestamp_ms);
        (1..8).for_each(|id| show_block(&mut node, id, Some(&block)));
        assert_eq!(node.node.recovery.is_halted, expected);
        assert_eq!(node.node.may_have_replaced_blocks(), expected);
    }
}

const EPOCH_END: Height = Height(100);

/// Returns the proof of a change whose previous epoch ends at [`EPOCH_END`] and `timestamp_ms`.
fn build_epoch_proof(timestamp_ms: u64) -> EpochProof {
    build_epoch_proof_at(EPOCH_END, timestamp_ms)
}

fn build_epoch_proof_at(height: Height, timestamp_ms: u64) -> EpochProof {
    let edits = vec![Edit::SetRegion { validator: PEER, region: "north".into() }];
    let (change, state_hash) =
        (Change { epoch: 1, expiry_height: EPOCH_END, edits }, Hash::default());
    let header = BlockHeader {
        height,
        chain_state_hash: EpochProof::compute_commitment(&state_hash, &change),
        ..certify_block(&GENESIS, timestamp_ms).block.header.clone()
    };
    let last_header = FinalizedHeader { commit: sign_commit(&header), header };
    EpochProof { last_header, state_hash, change }
}

fn get_latest_epoch(node: &TestNode) -> u32 {
    node.node.head().spec().get_latest_validators().epoch()
}

#[test]
fn sends_no_commit_from_a_stored_epoch_proof() {
    for id in GENESIS.validators().iter_validators() {
        let spec = LEDGER.spec().clone_without_epochs();
        spec.add_epoch(build_epoch_proof_at(HEIGHT, 5000)).unwrap();
        let mut node = TestNode::open_with_store(id, spec.into(), TestNode::open(id).store);
        node.advance_time(Duration::from_secs(1));
        let is_certificate = |action: &Action| {
            matches!(
                action,
                Action::Send { message: Message::AtHeight(_, HeightMessage::Certificate(_)), .. }
            )
        };
        assert!(!node.actions.iter().any(is_certificate), "validator {id}");
    }
}

#[test]
fn reset_validator_takes_an_epoch_end_from_before_the_reset_only_from_a_third_of_stake() {
    for (timestamp_ms, sender_count, expected) in [(5000, 2, 0), (5000, 3, 1), (5001, 1, 1)] {
        let mut node = start_reset_node(None, RESET);
        for id in (1..=sender_count).map(ValidatorId) {
            node.node.context.request_epoch_proofs(id.into());
            node.receive_message(id, Message::EpochProofs(vec![build_epoch_proof(timestamp_ms)]));
        }
        assert_eq!(get_latest_epoch(&node), expected, "sender_count {sender_count}");
        node.advance_time(Duration::from_secs(11));
        assert_eq!(node.store.read_branch_record().unwrap().missing_height, Height(0));
    }
}

#[test]
fn reset_validator_waits_for_the_blocks_of_a_lost_change_until_they_are_given_up() {
    for (abandoned_height, expected) in [(Height(0), EPOCH_END), (EPOCH_END, Height(0))] {
        let mut node = start_node_beside_survivor(abandoned_height);
        node.advance_time(Duration::from_secs(11));
        assert_eq!(node.store.read_branch_record().unwrap().missing_height, expected);
        assert_eq!(get_latest_epoch(&node), 0);
    }
}

/// Returns a reset validator to which [`PEER`] has shown a lost change and a block of the next epoch.
fn start_node_beside_survivor(abandoned_height: Height) -> TestNode {
    let proof = build_epoch_proof(5000);
    let mut head = proof.last_header.clone();
    (head.header.epoch, head.header.height) = (1, EPOCH_END.next());
    let branch = BranchRecord { abandoned_height, reset: Some(RESET), ..Default::default() };
    let mut node = start_node(None, branch);
    node.receive_message(PEER, Message::Safety(SafetyMessage::Head(head.into())));
    node.receive_message(PEER, Message::EpochProofs(vec![proof]));
    node
}

#[test]
fn reset_validator_requests_a_replay_while_it_refuses_the_proof_of_the_missing_epoch_end() {
    for (abandoned_height, is_proof_known, expected) in
        [(Height(0), false, true), (EPOCH_END, false, false), (Height(0), true, false)]
    {
        let mut node = start_node_beside_survivor(abandoned_height);
        if is_proof_known {
            node.node.head().spec().add_epoch(build_epoch_proof(5000)).unwrap();
        }
        node.actions.clear();
        node.receive_message(PEER, Message::Head(EPOCH_END.next()));
        (0..20).for_each(|_| node.advance_time(Duration::from_millis(100)));
        let is_replay = node.actions.iter().find_map(|action| match action {
            Action::Send {
                message: Message::Request(Request::Blocks { min_skipped_blocks, .. }),
                ..
            } => Some(*min_skipped_blocks == u64::MAX),
            _ => None,
        });
        assert_eq!(
            is_replay,
            Some(expected),
            "{abandoned_height}, is_proof_known {is_proof_known}"
        );
    }
}

/// A survivor that has pruned the requested blocks has only a checkpoint of the next epoch.
#[test]
fn reset_validator_learns_the_epoch_of_a_survivor_that_has_pruned_the_missing_blocks() {
    let continued_head = certify_block(&GENESIS, 1000);
    for (abandoned_height, head, expected) in
        [(Height(0), None, 1), (EPOCH_END, None, 0), (Height(0), Some(continued_head), 0)]
    {
        let mut node = start_node_beside_survivor(abandoned_height);
        if let Some(finalized) = head {
            let head = node.node.head().apply_block(&finalized.block).unwrap();
            node.node.advance_head(finalized, head.into());
        }
        node.receive_message(PEER, Message::Head(EPOCH_END.next()));
        (0..20).for_each(|_| node.advance_time(Duration::from_millis(100)));
        let mut block = certify_block(&GENESIS, 5000);
        let header = &mut std::sync::Arc::make_mut(&mut block.block).header;
        (header.epoch, header.height) = (1, Height(10_000));
        node.receive_message(PEER, Message::Checkpoint { block, state: Vec::new() });
        node.receive_message(PEER, Message::EpochProofs(vec![build_epoch_proof(5000)]));
        assert_eq!(get_latest_epoch(&node), expected, "abandoned_height {abandoned_height}");
    }
}

#[test]
fn running_observer_with_a_lost_change_halts_once_a_third_of_stake_contradicts_it() {
    let [own, other] = [1000, 1001].map(|time| certify_block(&GENESIS, time));
    let child = certify_block(&GENESIS.apply_block(&other.block).unwrap(), 3000);
    let heads = [&other, &own].map(FinalizedBlock::to_finalized_header);
    for contradiction in [
        build_head_message(&other),
        Message::Safety(SafetyMessage::Conflict(heads.into())),
        Message::Blocks(vec![child]),
    ] {
        let mut node = start_observer(&own);
        node.node.head().spec().add_epoch(build_epoch_proof(5000)).unwrap();
        node.advance_time(Duration::from_secs(1));
        (1..8).for_each(|id| show_block(&mut node, id, Some(&own)));
        for id in (1..4).map(ValidatorId) {
            assert!(!node.node.may_have_replaced_blocks(), "validator {id}");
            node.receive_message(id, contradiction.clone());
        }
        assert!(node.node.may_have_replaced_blocks());
        (1..4).for_each(|id| show_block(&mut node, id, Some(&other)));
        assert_eq!(find_halt_cause(&node), Some(HaltCause::ReplacedBackup { height: HEIGHT }));
    }
}

/// Returns three blocks of one branch.
fn build_branch() -> [FinalizedBlock; 3] {
    let mut head = basalt_chain::ChainHead::from_genesis(LEDGER.spec().clone());
    [1000, 2000, 3000].map(|timestamp_ms| {
        let finalized = certify_block(&head, timestamp_ms);
        head = head.apply_block(&finalized.block).unwrap();
        finalized
    })
}

/// Answers the check of `node` as validator `id`, whose head is `block`.
fn show_head(node: &mut TestNode, id: u16, block: &FinalizedBlock) {
    let height = block.block.header.height;
    let reply = HeadReply {
        nonce: 0,
        height,
        has_precommit: false,
        voting_state: VotingState::Voting,
        allows_observers: false,
        latest_vote: None,
    };
    node.receive_message(ValidatorId(id), Message::HeadReply(reply));
    let records = HistoryRecords::Blocks([(height, block.clone())].into());
    node.receive_message(ValidatorId(id), Message::History { shard: None, records });
}

/// Returns a store with `branch` and only the last block of [`build_branch`].
fn build_pruned_store(branch: BranchRecord) -> basalt_store::Store {
    let blocks = build_branch();
    let genesis = basalt_chain::ChainHead::from_genesis(LEDGER.spec().clone());
    let head = blocks.iter().fold(genesis, |parent, one| parent.apply_block(&one.block).unwrap());
    let store = TestNode::open(NODE).store;
    store.blocks().put(head.height(), &blocks[2]).unwrap();
    store.checkpoints().put(head.height(), &basalt_types::encoding::encode(head.state())).unwrap();
    store.write_branch_record(&branch).unwrap();
    store
}

#[test]
fn validators_below_the_first_stored_block_confirm_no_head() {
    let ([.., head], store) = (build_branch(), build_pruned_store(BranchRecord::default()));
    let role = Role::Observer { shards: Vec::new() };
    let spec = LEDGER.spec().clone_without_epochs().into();
    let mut node = TestNode::open_with_role(NODE, role, spec, store);
    assert_eq!(node.node.head().height(), head.block.header.height);

    show_block(&mut node, 0, None);
    (1..8).for_each(|id| show_head(&mut node, id, &certify_block(&GENESIS, 1001)));
    node.actions.clear();
    node.advance_time(100 * GRACE_PERIOD);
    assert!(node.node.may_have_replaced_blocks());
    // It keeps asking for their heads, since they may only be catching up.
    let is_probe = |action: &&Action| {
        matches!(action, Action::Send { message: Message::HeadQuery { .. }, .. })
    };
    assert!(node.actions.iter().filter(is_probe).count() > 10);
    // The backfill stores their blocks, which do not link to the head.
    node.store.blocks().put(HEIGHT, &certify_block(&GENESIS, 1001)).unwrap();
    (1..8).for_each(|id| show_head(&mut node, id, &certify_block(&GENESIS, 1001)));
    node.advance_time(100 * GRACE_PERIOD);
    assert!(node.node.may_have_replaced_blocks());
    (1..8).for_each(|id| show_head(&mut node, id, &head));
    assert!(!node.node.may_have_replaced_blocks());
}

/// Returns a validator whose chain has continued after [`RESET`] while the chain time is behind.
fn start_node_with_time_behind(voting_state: VotingState) -> TestNode {
    let mut node = start_reset_node(Some(&certify_block(&GENESIS, 1001)), RESET);
    node.node.recovery.voting_state = voting_state;
    node
}

#[test]
fn higher_replaced_head_stops_no_voting_validator_while_the_chain_time_is_behind() {
    let [_, second, _] = build_branch();
    for (timestamp_ms, expected) in [(5000, true), (5001, false)] {
        let mut higher = second.to_finalized_header();
        (higher.header.height, higher.header.timestamp_ms) = (Height(3), timestamp_ms);
        higher.commit = sign_commit(&higher.header);
        let mut node = start_node_with_time_behind(VotingState::Voting);
        let answers = list_answers(&mut node, Message::Safety(SafetyMessage::Head(higher.into())));
        assert_eq!(node.node.recovery.may_vote(), expected, "timestamp_ms {timestamp_ms}");
        let report = build_reset_report(RESET, &certify_block(&GENESIS, 1001));
        assert_eq!(answers.contains(&report), expected, "timestamp_ms {timestamp_ms}");
    }
}

/// The block may be one of the continued chain, which an old disk lacks.
#[test]
fn starting_validator_waits_for_a_higher_head_from_before_the_reset_while_a_peer_repeats_it() {
    let [own, _, higher] = build_branch();
    for (head_count, expected) in [(3, false), (11, true)] {
        let mut node = start_reset_node(Some(&own), RESET);
        for index in 0..11 {
            if index < head_count {
                node.receive_message(PEER, build_head_message(&higher));
            }
            node.advance_time(Duration::from_secs(1));
        }
        let missing_height = node.store.read_branch_record().unwrap().missing_height;
        assert_eq!(missing_height > HEIGHT, expected, "head_count {head_count}");
    }
}

#[test]
fn relays_no_higher_head_that_may_be_replaced() {
    let [own, _, higher] = build_branch();
    for (height, expected) in [(Height(0), false), (HEIGHT, true)] {
        let mut node = start_reset_node(Some(&own), VoteReset { height, ..RESET });
        node.receive_message(PEER, build_head_message(&higher));
        let check = SafetyMessage::Check {
            process: ProcessId { started_unix_ms: 0, nonce: 0 },
            head_hash: own.block.header.compute_hash(),
            round: Default::default(),
            is_voting: false,
        };
        let answers = list_answers(&mut node, Message::Safety(check));
        assert_eq!(answers.contains(&build_head_message(&higher)), expected, "height {height}");
    }
}

#[test]
fn fork_after_a_reset_halts_the_minority_while_the_chain_time_is_behind() {
    let other = certify_block(&GENESIS, 1000);
    let [_, child, _] = build_branch();
    for evidence in [build_head_message(&other), Message::Blocks(vec![child])] {
        let mut node = start_node_with_time_behind(VotingState::Resumable);
        // Three of the eight validators have a third of stake.
        for id in [1, 1, 2, 2, 3].map(ValidatorId) {
            assert!(!node.node.recovery.is_halted, "validator {id}");
            node.receive_message(id, evidence.clone());
        }
        assert!(restart_node(node.store).node.may_have_replaced_blocks());
    }
}

#[test]
fn replaced_blocks_of_any_stake_halt_no_validator_whose_head_is_dated_after_the_reset() {
    let mut node = start_reset_node(Some(&certify_block(&GENESIS, 5001)), RESET);
    let replaced = build_head_message(&certify_block(&GENESIS, 1000));
    (1..8).for_each(|id| node.receive_message(ValidatorId(id), replaced.clone()));
    assert_eq!(list_conflict_recipients(&node).len(), 7);
    assert!(!node.node.recovery.is_halted);
}

#[test]
fn replaced_blocks_of_validators_do_not_add_up_while_the_chain_advances() {
    let mut node = start_reset_node(None, RESET);
    for (id, finalized) in (1..).zip(build_branch()) {
        let head = node.node.head().apply_block(&finalized.block).unwrap();
        node.node.advance_head(finalized, head.into());
        node.receive_message(ValidatorId(id), build_head_message(&certify_block(&GENESIS, 1001)));
    }
    assert_eq!(list_conflict_recipients(&node).len(), 3);
    assert!(!node.node.recovery.is_halted);
}

#[test]
fn skips_to_no_checkpoint_of_a_replaced_branch() {
    let reset = Some(VoteReset { unix_ms: 6000, ..RESET });
    for (own_timestamp_ms, reset, voting_state, claimant_count, expected) in [
        (6000, None, VotingState::Voting, 1, Height(6)),
        (6001, None, VotingState::Rejoining, 7, HEIGHT),
        (1001, reset, VotingState::Voting, 2, HEIGHT),
        (1001, reset, VotingState::Resumable, 2, HEIGHT),
        (1001, reset, VotingState::Voting, 3, Height(6)),
        (1001, reset, VotingState::Rejoining, 1, Height(6)),
        // The chain time was ahead, so the checkpoint is dated after the reset.
        (5500, Some(RESET), VotingState::Resumable, 2, HEIGHT),
        (5500, Some(RESET), VotingState::Resumable, 3, Height(6)),
    ] {
        let own = certify_block(&GENESIS, own_timestamp_ms);
        let mut node = start_node(Some(&own), BranchRecord { reset, ..Default::default() });
        node.node.recovery.voting_state = voting_state;
        for id in 1..8 {
            let height = if id <= claimant_count { Height(4) } else { Height(3) };
            node.receive_message(ValidatorId(id), Message::Head(height));
        }
        (0..200).for_each(|_| node.advance_time(Duration::from_millis(100)));
        node.receive_message(PEER, build_checkpoint().1);
        (1..8).for_each(|id| show_head(&mut node, id, &own));
        node.receive_message(PEER, build_checkpoint().1);
        let case = format!("{own_timestamp_ms}, {voting_state:?}, {claimant_count}");
        assert_eq!(node.node.head().height(), expected, "{case}");
    }
}

#[test]
fn observer_takes_no_epoch_end_that_is_older_than_its_head() {
    for (timestamp_ms, expected) in [(5999, 0), (6000, 1)] {
        let mut node = start_observer(&certify_block(&GENESIS, 6000));
        node.node.context.request_epoch_proofs(PEER.into());
        node.receive_message(PEER, Message::EpochProofs(vec![build_epoch_proof(timestamp_ms)]));
        assert_eq!(get_latest_epoch(&node), expected, "timestamp_ms {timestamp_ms}");
    }
}

#[test]
fn checks_its_head_once_a_third_of_stake_shows_higher_blocks_that_are_older() {
    for evidence in [build_checkpoint().1, Message::EpochProofs(vec![build_epoch_proof(6000)])] {
        let mut node = start_node(Some(&certify_block(&GENESIS, 6001)), BranchRecord::default());
        for id in (1..4).map(ValidatorId) {
            assert!(!node.node.may_have_replaced_blocks(), "validator {id}");
            node.receive_message(id, evidence.clone());
        }
        assert!(node.node.may_have_replaced_blocks());
    }
}

#[test]
fn survivor_withholds_its_blocks_after_a_reported_reset_until_its_head_is_confirmed() {
    let own = certify_block(&GENESIS, 1000);
    let mut node = start_node(Some(&own), BranchRecord::default());
    let reset = VoteReset { next_hash: Some(own.block.header.compute_hash()), ..RESET };
    for id in (1..4).map(ValidatorId) {
        assert_eq!(count_revealing_answers(&mut node), 3, "validator {id}");
        node.receive_message(id, build_reset_report(reset, &build_branch()[1]));
    }
    assert_eq!(count_revealing_answers(&mut node), 0);
    (1..8).for_each(|id| show_block(&mut node, id, Some(&own)));
    assert_eq!(count_revealing_answers(&mut node), 3);
}

/// Returns the message with which a peer returns a precommit of [`NODE`] at `height`.
fn build_latest_vote(height: Height) -> Message {
    let vote = Vote { height, round: Round(0), kind: VoteKind::Precommit(Hash::default()) };
    let digest = SigningPayload::Vote(vote).compute_digest(LEDGER.spec().signing_domain());
    let signed = SignedVote { vote, share: derive_consensus_key(NODE).sign_share(&digest) };
    Message::Safety(SafetyMessage::LatestVote(signed))
}

#[test]
fn reset_validator_that_finds_a_later_vote_of_its_own_reports_no_continued_chain() {
    let own = certify_block(&GENESIS, 1000);
    let reset = VoteReset { next_hash: Some(own.block.header.compute_hash()), ..RESET };
    let mut node = start_reset_node(Some(&own), reset);
    node.receive_message(PEER, build_latest_vote(HEIGHT.next()));
    assert_eq!(node.store.read_branch_record().unwrap().reset, Some(RESET));
}

#[test]
fn own_vote_above_the_continued_chain_stops_no_voting_validator() {
    let (own, not_continued) =
        (certify_block(&GENESIS, 6000), VoteReset { height: HEIGHT, ..RESET });
    for (reset, voting_state, height, expected) in [
        (Some(RESET), VotingState::Voting, Height(3), VotingState::Voting),
        (Some(RESET), VotingState::Voting, Height(2), VotingState::Rejoining),
        (Some(RESET), VotingState::Resumable, Height(3), VotingState::Rejoining),
        (Some(not_continued), VotingState::Voting, Height(3), VotingState::Rejoining),
        (None, VotingState::Voting, Height(3), VotingState::Rejoining),
    ] {
        let mut node = start_node(Some(&own), BranchRecord { reset, ..Default::default() });
        node.node.recovery.voting_state = voting_state;
        node.receive_message(PEER, build_latest_vote(height));
        let actual = node.node.recovery.voting_state;
        assert_eq!(actual, expected, "{reset:?}, {voting_state:?}, height {height}");
    }
}

#[test]
fn node_without_the_first_replaced_block_halts_although_every_validator_has_pruned_its_head() {
    let first = certify_block(&GENESIS, 6000);
    for (unix_ms, own_reset, expected) in
        [(3000, None, true), (2999, None, false), (3000, Some(RESET), false)]
    {
        let restored_heights = [Height(3)].into();
        let branch = BranchRecord { restored_heights, reset: own_reset, ..Default::default() };
        let mut node = restart_node(build_pruned_store(branch));
        show_reset(&mut node, 7, VoteReset { unix_ms, ..RESET }, &first);
        assert_eq!(node.node.recovery.is_halted, expected, "unix_ms {unix_ms}, {own_reset:?}");
        assert_eq!(node.node.may_have_replaced_blocks(), expected);
    }
}

#[test]
fn missed_validator_that_has_pruned_the_heads_of_the_others_answers_no_read() {
    // In the last case the chain time was ahead.
    for (unix_ms, timestamp_ms, expected) in
        [(5000, 3000, false), (5000, 3001, true), (999, 1000, false)]
    {
        let mut node = restart_node(build_pruned_store(BranchRecord::default()));
        let other = certify_block(&GENESIS, timestamp_ms);
        let reset =
            VoteReset { unix_ms, next_hash: Some(other.block.header.compute_hash()), ..RESET };
        // Its blocks can still be recovered until the chain has continued.
        (1..8).for_each(|id| {
            node.receive_message(ValidatorId(id), build_reset_report(RESET, &other))
        });
        for id in (1..4).map(ValidatorId) {
            assert!(!node.node.may_have_replaced_blocks(), "validator {id}");
            node.receive_message(id, build_reset_report(reset, &other));
        }
        (1..8).for_each(|id| show_head(&mut node, id, &other));
        node.advance_time(10 * GRACE_PERIOD);
        assert!(node.node.may_have_replaced_blocks());
        assert_eq!(node.node.recovery.is_halted, expected, "timestamp_ms {timestamp_ms}");
    }
}

/// The replaced block is then dated after the reset, like one of a fork that has run since.
#[test]
#[should_panic(expected = "known issue")]
fn replaced_block_stops_no_validator_if_the_chain_time_was_ahead() {
    let mut node = start_reset_node(Some(&certify_block(&GENESIS, 6000)), RESET);
    node.receive_message(PEER, build_head_message(&certify_block(&GENESIS, 6001)));
    assert!(!node.node.recovery.is_halted, "known issue");
}

/// Returns whether a node with only block 3 stores `first` when its backfill gets that block without block 2.
fn is_backfilled_without_successor(first: &FinalizedBlock, reset: Option<VoteReset>) -> bool {
    let mut node = restart_node(build_pruned_store(BranchRecord { reset, ..Default::default() }));
    for _ in 0..100 {
        node.advance_time(Duration::from_millis(100));
        for id in (1..8).map(ValidatorId) {
            let records = HistoryRecords::Blocks([(HEIGHT, first.clone())].into());
            node.receive_message(id, Message::History { shard: None, records });
        }
    }
    node.store.blocks().get(&HEIGHT).unwrap().is_some()
}

#[test]
fn backfill_stores_a_block_below_one_that_no_peer_has_unless_a_reset_may_have_replaced_it() {
    for (reset, expected) in [
        (None, true),
        (Some(VoteReset { unix_ms: 1000, ..RESET }), false),
        (Some(VoteReset { unix_ms: 999, ..RESET }), true),
        (Some(VoteReset { height: HEIGHT, ..RESET }), true),
    ] {
        let is_stored = is_backfilled_without_successor(&build_branch()[0], reset);
        assert_eq!(is_stored, expected, "{reset:?}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn backfill_stores_no_replaced_block_before_the_node_knows_of_the_reset() {
    assert!(!is_backfilled_without_successor(&certify_block(&GENESIS, 1001), None), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn missed_validator_that_reaches_no_peer_answers_no_read() {
    let mut node = start_node(Some(&certify_block(&GENESIS, 1000)), BranchRecord::default());
    node.advance_time(Duration::from_secs(60));
    assert!(node.node.may_have_replaced_blocks(), "known issue");
}

#[test]
fn adopts_the_resets_of_validators_that_had_different_heads() {
    let own = certify_block(&GENESIS, 6000);
    let mut node = start_node(Some(&own), BranchRecord::default());
    let build_reset = |height, next_hash| VoteReset { height: Height(height), next_hash, ..RESET };
    let next_hash = Some(own.block.header.compute_hash());
    for (id, height, expected) in [
        (1, 0, None),
        (2, 9, None),
        (3, 1, Some(build_reset(0, None))),
        (4, 1, Some(build_reset(1, None))),
        (5, 1, Some(build_reset(1, next_hash))),
    ] {
        let report = build_reset_report(build_reset(height, next_hash), &own);
        node.receive_message(ValidatorId(id), report);
        assert_eq!(node.store.read_branch_record().unwrap().reset, expected, "validator {id}");
    }
}
