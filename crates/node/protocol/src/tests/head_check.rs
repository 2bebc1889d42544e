//! What a whole node does with a head that the validators may not have.

use std::time::Duration;

use basalt_types::{
    BlockHeader, Change, Edit, EpochProof, FinalizedBlock, FinalizedHeader, Hash, Height, PeerId,
    ProtocolVersion, ValidatorId,
};

use super::fixture::*;
use super::safety::{
    certify_block, certify_versioned_block, find_halt_cause, list_answers, sign_commit,
};
use crate::*;

const NODE: ValidatorId = ValidatorId(0);
const PEER: ValidatorId = ValidatorId(1);
const GRACE_PERIOD: Duration = Duration::from_secs(2);
const EPOCH_END: Height = Height(100);

fn start_node(head: &FinalizedBlock) -> TestNode {
    let store = TestNode::open(NODE).store;
    store.blocks().put(HEIGHT, head).unwrap();
    TestNode::open_with_store(NODE, LEDGER.spec().clone_without_epochs().into(), store)
}

/// Starts an observer with a block of `version` on a chain whose genesis has version 4. Returns it with
/// that block and a conflicting one.
fn start_observer(version: ProtocolVersion) -> (TestNode, [FinalizedBlock; 2]) {
    let genesis = build_genesis_head(ProtocolVersion::V4);
    let blocks = [1000, 1001].map(|time| certify_versioned_block(&genesis, version, time));
    let (spec, role) = (genesis.spec().clone(), Role::Observer { shards: Vec::new() });
    let store = open_store(&spec, &[]);
    store.blocks().put(HEIGHT, &blocks[0]).unwrap();
    (TestNode::open_with_role(NODE, role, spec, store), blocks)
}

/// Answers the check of `node` as validator `id`, which holds `block` at [`HEIGHT`].
pub(super) fn show_block(node: &mut TestNode, id: u16, block: Option<&FinalizedBlock>) {
    let records =
        HistoryRecords::Blocks(block.map(|one| (HEIGHT, one.clone())).into_iter().collect());
    node.receive_message(ValidatorId(id), Message::History { shard: None, records });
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

#[test]
fn starting_observer_below_version_5_answers_no_read_until_validators_have_no_other_block() {
    let (_, [own, mut unproved]) = start_observer(ProtocolVersion::V4);
    unproved.commit = own.commit.clone();
    for (blocks, delay, expected) in [
        (vec![], 100 * GRACE_PERIOD, false),
        (vec![&own; 6], Duration::ZERO, true),
        (vec![&own], GRACE_PERIOD / 2, false),
        (vec![&own], GRACE_PERIOD, true),
        (vec![&own, &unproved], 100 * GRACE_PERIOD, false),
        ([vec![&unproved], vec![&own; 6]].concat(), Duration::ZERO, true),
    ] {
        let (mut node, _) = start_observer(ProtocolVersion::V4);
        (1..).zip(&blocks).for_each(|(id, block)| show_block(&mut node, id, Some(block)));
        node.advance_time(delay);
        let is_confirmed = !node.node.may_have_replaced_blocks();
        assert_eq!(is_confirmed, expected, "{} answers, delay {delay:?}", blocks.len());
    }
}

#[test]
fn starting_observer_of_version_5_needs_no_confirmation() {
    let (node, _) = start_observer(ProtocolVersion::V5);
    assert_eq!((node.node.head().height(), node.node.may_have_replaced_blocks()), (HEIGHT, false));
}

/// The commit of an ended epoch proves as little as the invalid one of this test.
#[test]
fn believes_an_unproved_block_only_from_a_third_of_stake() {
    let (mut node, [own, mut other]) = start_observer(ProtocolVersion::V4);
    other.commit = own.commit;
    for (id, expected) in
        [(1, None), (2, None), (3, Some(HaltCause::ReplacedHead { height: HEIGHT }))]
    {
        show_block(&mut node, id, Some(&other));
        assert_eq!(find_halt_cause(&node), expected, "validator {id}");
    }
    assert_eq!(list_conflict_recipients(&node), []);
}

/// An empty answer does not name its request, which may be one of the backfill.
#[test]
fn asks_again_after_an_empty_answer() {
    let (mut node, [_, other]) = start_observer(ProtocolVersion::V4);
    (1..8).for_each(|id| show_block(&mut node, id, None));
    node.actions.clear();
    node.advance_time(GRACE_PERIOD / 2);
    let is_repeated_request = |action: &Action| {
        matches!(action, Action::Send { recipients, message: Message::Request(Request::History(request)), .. }
            if recipients.contains(&PEER.into()) && request.ranges == [(HEIGHT, HEIGHT)])
    };
    assert!(node.actions.iter().any(is_repeated_request));
    for (id, expected) in [(1, false), (2, false), (3, true)] {
        show_block(&mut node, id, Some(&other));
        assert_eq!(node.node.recovery.is_halted, expected, "validator {id}");
    }
}

#[test]
fn observer_of_version_5_sends_the_proof_of_a_conflict_to_all_validators() {
    let (mut node, [_, other]) = start_observer(ProtocolVersion::V5);
    let head = SafetyMessage::Head(other.to_finalized_header().into());
    node.receive_message(PEER, Message::Safety(head));
    let conflict = HaltCause::ConflictingCommits { height: HEIGHT, peer: PEER.into() };
    assert_eq!(find_halt_cause(&node), Some(conflict));
    assert_eq!(list_conflict_recipients(&node).len(), 8);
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
        let mut node = start_node(&own);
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

/// Returns the proof of a change whose previous epoch ends at `height`.
fn build_epoch_proof(height: Height) -> EpochProof {
    let edits = vec![Edit::SetRegion { validator: PEER, region: "north".into() }];
    let (change, state_hash) =
        (Change { epoch: 1, expiry_height: EPOCH_END, edits }, Hash::default());
    let header = BlockHeader {
        height,
        chain_state_hash: EpochProof::compute_commitment(&state_hash, &change),
        ..certify_block(&GENESIS, 5000).block.header.clone()
    };
    let last_header = FinalizedHeader { commit: sign_commit(LEDGER.spec(), &header), header };
    EpochProof { last_header, state_hash, change }
}

#[test]
fn sends_no_commit_from_a_stored_epoch_proof() {
    for id in GENESIS.validators().iter_validators() {
        let spec = LEDGER.spec().clone_without_epochs();
        spec.add_epoch(build_epoch_proof(HEIGHT)).unwrap();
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
fn halts_once_a_third_of_stake_contradicts_its_head_with_blocks_of_an_ended_epoch() {
    let [own, other] = [1000, 1001].map(|time| certify_block(&GENESIS, time));
    let child = certify_block(&GENESIS.apply_block(&other.block).unwrap(), 3000);
    let mut node = start_node(&own);
    node.node.head().spec().add_epoch(build_epoch_proof(EPOCH_END)).unwrap();
    for id in [1, 1, 2, 2, 3].map(ValidatorId) {
        assert!(!node.node.may_have_replaced_blocks(), "validator {id}");
        node.receive_message(id, Message::Blocks(vec![child.clone()]));
    }
    assert!(node.node.may_have_replaced_blocks());
    (1..4).for_each(|id| show_block(&mut node, id, Some(&other)));
    assert_eq!(find_halt_cause(&node), Some(HaltCause::ReplacedHead { height: HEIGHT }));
}

#[test]
fn ignores_the_reset_report_of_the_previous_release() {
    let report = [&[7, 5][..], &9000_u64.to_le_bytes(), &[1], &[2; 32], &[3; 32]].concat();
    let message = Message::Safety(basalt_types::encoding::decode(&report).unwrap());
    assert_eq!(list_answers(&mut TestNode::open(NODE), message), []);
}

/// Starts a node of `role` with the block of `own_ms`, on a chain of version 4. Returns it with the
/// headers of that block and of the conflicting one of `other_ms`.
fn start_on_branch(
    role: Option<Role>,
    [own_ms, other_ms]: [u64; 2],
) -> (TestNode, [FinalizedHeader; 2]) {
    let genesis = build_genesis_head(ProtocolVersion::V4);
    let blocks =
        [own_ms, other_ms].map(|ms| certify_versioned_block(&genesis, ProtocolVersion::V4, ms));
    let (spec, store) = (genesis.spec().clone(), open_store(genesis.spec(), &[]));
    store.blocks().put(HEIGHT, &blocks[0]).unwrap();
    let node = match role {
        Some(role) => TestNode::open_with_role(NODE, role, spec, store),
        None => TestNode::open_with_store(NODE, spec, store),
    };
    (node, blocks.each_ref().map(FinalizedBlock::to_finalized_header))
}

#[test]
fn branch_that_a_restore_may_have_replaced_halts_a_validator_only_with_a_third_of_stake() {
    // Validators that resume after an outage can date the new block before the replaced one.
    for times_ms in [[6000, 1000], [1001, 1000], [1000, 6000]] {
        let (_, [own, replaced]) = start_on_branch(None, times_ms);
        for proof in [
            SafetyMessage::Head(replaced.clone().into()),
            SafetyMessage::Conflict([replaced.clone(), own.clone()].into()),
        ] {
            let (mut node, _) = start_on_branch(None, times_ms);
            // The first sender is an observer.
            for (id, expected) in [(8, false), (1, false), (1, false), (2, false), (3, true)] {
                node.receive_message(ValidatorId(id), Message::Safety(proof.clone()));
                assert_eq!(node.node.recovery.is_halted, expected, "peer {id}, {times_ms:?}");
            }
        }
    }
}

#[test]
fn observer_of_a_replaced_branch_halts_alone() {
    for times_ms in [[1000, 6000], [1001, 1000]] {
        let role = Role::Observer { shards: Vec::new() };
        let (mut node, [_, other]) = start_on_branch(Some(role), times_ms);
        for id in 1..4 {
            let head = SafetyMessage::Head(other.clone().into());
            node.receive_message(ValidatorId(id), Message::Safety(head));
            assert_eq!(list_conflict_recipients(&node), []);
        }
        assert!(node.node.recovery.is_halted);
    }
}

/// A verifier without the chain has nothing but the commit, which is valid on both branches.
#[test]
#[should_panic(expected = "known issue")]
fn header_that_a_restore_has_replaced_before_version_5_does_not_verify() {
    let (node, [_, replaced]) = start_on_branch(None, [6000, 1000]);
    let result = node.node.head().spec().verify_commit(&replaced.header, &replaced.commit);
    assert!(result.is_err(), "known issue: the replaced header verifies");
}

/// Its commit alone does not distinguish that header from a block that the validators have lost.
#[test]
fn higher_and_later_head_of_a_replaced_branch_does_not_suspend_voting() {
    let (genesis, observer_id) = (build_genesis_head(ProtocolVersion::V4), 8);
    for (time_ms, expected) in [(None, true), (Some(1000), true), (Some(6000), false)] {
        let (mut node, [_, mut higher]) = start_on_branch(None, [1000, 6000]);
        higher.header.height = HEIGHT.saturating_add(2);
        higher.commit = sign_commit(node.node.head().spec(), &higher.header);
        let message = Message::Safety(SafetyMessage::Head(higher.into()));
        node.receive_message(ValidatorId(observer_id), message.clone());
        let is_request = |action: &Action| {
            matches!(action, Action::Send { recipients, message: Message::Request(Request::History(_)), .. }
                if recipients[..] == [PeerId(observer_id)])
        };
        assert!(node.actions.iter().any(is_request));
        let block = time_ms.map(|ms| certify_versioned_block(&genesis, ProtocolVersion::V4, ms));
        show_block(&mut node, observer_id, block.as_ref());
        node.receive_message(ValidatorId(observer_id), message);
        node.advance_time(Duration::from_secs(11));
        let is_suspended = (node.actions.iter())
            .any(|action| matches!(action, Action::Report(Event::FinalizedBlocksMissing { .. })));
        assert_eq!(is_suspended, expected, "the observer's block has the time {time_ms:?}");
        assert!(!node.node.recovery.is_halted);
    }
}

/// The observer may also hold the only evidence of blocks that the validators have lost.
#[test]
#[should_panic(expected = "known issue")]
fn observer_that_never_shows_its_branch_does_not_suspend_voting() {
    let (mut node, [_, mut higher]) = start_on_branch(None, [1000, 6000]);
    higher.header.height = HEIGHT.saturating_add(2);
    higher.commit = sign_commit(node.node.head().spec(), &higher.header);
    node.receive_message(ValidatorId(8), Message::Safety(SafetyMessage::Head(higher.into())));
    node.advance_time(Duration::from_secs(11));
    let is_suspended = (node.actions.iter())
        .any(|action| matches!(action, Action::Report(Event::FinalizedBlocksMissing { .. })));
    assert!(!is_suspended, "known issue: the validator waits for the observer");
}
