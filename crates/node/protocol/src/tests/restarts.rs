//! What a whole node does with a restart, and with the blocks of the branch that it has replaced.

use std::{sync::Arc, time::Duration};

use basalt_chain::{BlockError, ChainHead};
use basalt_store::{MemoryFileSystem, Store, StoreError, StoreOptions};
use basalt_types::{encoding::encode, *};

use super::fixture::*;
use super::head_check::show_block;
use super::safety::{certify_block, certify_versioned_block, find_halt_cause, sign_digest};
use crate::{
    HaltCause, HistoryRecords, Input, Message, SafetyMessage, VotingState, adopt_restarts,
    reset_vote_record,
};

const NODE: ValidatorId = ValidatorId(0);
const PEER: ValidatorId = ValidatorId(1);

/// The blocks of one chain from height 1, and the heads from height 0.
struct Branch {
    blocks: Vec<FinalizedBlock>,
    heads: Vec<Arc<ChainHead>>,
}

impl Branch {
    fn new(spec: Arc<ChainSpec>) -> Self {
        Self { blocks: Vec::new(), heads: vec![ChainHead::from_genesis(spec).into()] }
    }

    fn from_genesis(version: ProtocolVersion, timestamps_ms: &[u64]) -> Self {
        Self::new(build_genesis_head(version).spec().clone()).extend(timestamps_ms)
    }

    fn head(&self) -> &ChainHead {
        &self.heads[self.blocks.len()]
    }

    fn spec(&self) -> &Arc<ChainSpec> {
        self.head().spec()
    }

    fn push_block(&mut self, finalized: FinalizedBlock) {
        self.heads.push(self.head().apply_finalized_block(&finalized).unwrap().into());
        self.blocks.push(finalized);
    }

    fn extend(mut self, timestamps_ms: &[u64]) -> Self {
        timestamps_ms.iter().for_each(|&time| self.push_block(certify_block(self.head(), time)));
        self
    }

    fn build_restart(&self, height: u64, created_ms: u64) -> Restart {
        Restart {
            parent: *self.spec().get_signing_domain(Height(height)).incarnation_id(),
            height: Height(height),
            block_hash: self.heads[height as usize].hash(),
            epoch: 0,
            resume_height: Height(height + 2),
            follows_fork: false,
            created_ms,
            nonce: Hash::default(),
        }
    }

    fn apply_restart(&self, restart: Restart) -> Self {
        let approvals = sign_digest(restart.compute_approval_digest(), 0..6);
        let proof = self.spec().build_restart_proof(SignedRestart { restart, approvals });
        let mut branch = Self::new(self.spec().accept_restarts(&proof).unwrap().into());
        let kept = &self.blocks[..restart.height.0 as usize];
        kept.iter().for_each(|finalized| branch.push_block(finalized.clone()));
        branch
    }

    fn restart(&self, height: u64, created_ms: u64) -> Self {
        self.apply_restart(self.build_restart(height, created_ms))
    }

    fn build_notice(&self) -> RestartNotice {
        let head = self.blocks.last().unwrap().to_finalized_header();
        self.spec().build_restart_notice(&head).unwrap()
    }

    /// Returns the store of a validator that has kept the blocks from `first_height` on.
    fn build_store(&self, first_height: usize) -> Store {
        let store = open_store(self.spec(), &[]);
        store.write_restarts(self.spec().restarts()).unwrap();
        for finalized in &self.blocks[first_height - 1..] {
            store.blocks().put(finalized.block.header.height, finalized).unwrap();
        }
        store.checkpoints().put(self.head().height(), &encode(self.head().state())).unwrap();
        reset_vote_record(&store, self.head().height().next()).unwrap();
        store
    }

    fn start_node(&self, store: Store) -> TestNode {
        TestNode::open_with_store(NODE, self.spec().clone_without_epochs().into(), store)
    }
}

fn build_old_branch() -> Branch {
    Branch::from_genesis(ProtocolVersion::V4, &[1000, 2000, 3000, 4000])
}

fn send_notice(node: &mut TestNode, notice: RestartNotice) {
    node.handle_input(Input::RestartNotice { from: PEER.into(), notice: notice.into() });
}

#[test]
fn first_block_activates_version_5_from_any_version() {
    for version in [ProtocolVersion::V1, ProtocolVersion::V3, ProtocolVersion::V4] {
        let branch = Branch::from_genesis(version, &[]).restart(0, 1);
        let body = BlockBody { version: ProtocolVersion::V4, ..BlockBody::default() };
        let proposer = certify_block(branch.head(), 1000).block.header.proposer;
        let expected = BlockError::RestartBlock { version: body.version, chunk_count: 0 };
        assert_eq!(branch.head().build_block(proposer, 1000, body), Err(expected));
        assert_eq!(branch.extend(&[1000]).head().rules().version, ProtocolVersion::V5);
    }
}

#[test]
fn accepts_a_restart_only_with_over_two_thirds_of_stake_and_never_an_earlier_one_again() {
    let old = build_old_branch();
    let (restart, height) = (old.build_restart(2, 100), Height(2));
    let accept_restart = |spec: &ChainSpec, restart: Restart, signer_count| {
        let approvals = sign_digest(restart.compute_approval_digest(), 0..signer_count);
        let proof = old.spec().build_restart_proof(SignedRestart { restart, approvals });
        spec.accept_restarts(&proof).map(|spec| *spec.incarnation_id())
    };
    assert!(matches!(
        accept_restart(old.spec(), restart, 5),
        Err(RestartError::Approvals { cause: CertificateError::InsufficientStake { .. }, .. })
    ));
    assert_eq!(accept_restart(old.spec(), restart, 6), Ok(restart.compute_id()));
    let parent = Hash([1; 32]);
    for (invalid, expected) in [
        (
            Restart { parent, ..restart },
            RestartError::Parent { height, parent, expected: restart.parent },
        ),
        (
            Restart { resume_height: height, ..restart },
            RestartError::ResumeHeight { height, resume_height: height },
        ),
        (
            Restart { epoch: 1, ..restart },
            RestartError::WrongEpoch { height, epoch: 1, expected: 0 },
        ),
    ] {
        assert_eq!(accept_restart(old.spec(), invalid, 6), Err(expected));
    }
    let accepted = old.apply_restart(restart);
    assert_eq!(accept_restart(accepted.spec(), restart, 6), Ok(restart.compute_id()));
    for (created_ms, expected) in [(99, false), (100, false), (101, true)] {
        let result = accept_restart(accepted.spec(), old.build_restart(1, created_ms), 6);
        assert_eq!(result.is_ok(), expected, "created_ms {created_ms}");
    }
}

#[test]
fn signatures_of_a_replaced_branch_verify_only_through_the_restart() {
    let old = build_old_branch();
    let spec = old.restart(2, 1).spec().clone();
    let results = old.blocks.iter().map(|one| spec.verify_commit(&one.block.header, &one.commit));
    let invalid = Err(CertificateError::InvalidSignature);
    assert_eq!(Vec::from_iter(results), [Ok(()), Ok(()), invalid.clone(), invalid]);

    let sibling = certify_block(&old.heads[1], 2001);
    let expected = Err(CertificateError::ReplacedBlock { height: Height(2) });
    assert_eq!(spec.verify_commit(&sibling.block.header, &sibling.commit), expected);

    let hash = Hash([7; 32]);
    assert_eq!(spec.get_signing_domain(Height(2)).compute_transaction_digest(&hash), hash);
    let input = [&[0x7a][..], &spec.incarnation_id().0, &hash.0].concat();
    let digest = spec.get_signing_domain(Height(3)).compute_transaction_digest(&hash);
    assert_eq!(digest.0, *blake3::hash(&input).as_bytes());
}

#[test]
fn opens_the_data_of_an_earlier_incarnation_only_through_the_lowest_diverging_height() {
    let old = build_old_branch();
    let [first, second] = [3, 4].map(|height| old.restart(height, height));
    let later = first.restart(3, 9).extend(&[9000, 10_000]).restart(5, 10);
    let replaced = |stored, restart| StoreError::ReplacedData {
        stored_height: Height(stored),
        restart_height: Height(restart),
    };
    for (stored, trusted, expected) in [
        (&old, &second, Ok(())),
        (&old, &first, Err(replaced(4, 3))),
        // The latest restart is above the stored head, and an earlier one has replaced it.
        (&old, &later, Err(replaced(4, 3))),
        (&first, &later, Ok(())),
        (&first, &old, Err(StoreError::LaterIncarnation { restart_height: Height(3) })),
    ] {
        let store = stored.build_store(1);
        store.write_conflicting_commits(&[]).unwrap();
        assert_eq!(adopt_restarts(trusted.spec(), &store), expected);
        let owner = if expected.is_ok() { trusted } else { stored };
        assert_eq!(store.read_restarts().as_ref(), Ok(owner.spec().restarts()));
        // Only `recovery join` knows that the validator has signed nothing in the new incarnation.
        let recovery = owner.start_node(store).node.recovery;
        assert_eq!(
            (recovery.voting_state, recovery.is_halted),
            (VotingState::Rejoining, expected.is_err())
        );
    }
}

#[test]
fn data_counts_through_its_last_shared_block_and_after_a_fork_only_with_the_kept_one() {
    let old = build_old_branch();
    let first = old.restart(2, 1).extend(&[5000, 6000, 7000]);
    let [second, sibling] = [4, 5].map(|height| first.restart(height, height));
    let fork_end = old.apply_restart(Restart { follows_fork: true, ..old.build_restart(3, 9) });
    let kept_hash = Some(old.heads[3].hash());
    for (trusted, known, last_height, hash, expected) in [
        (&second, &second, 9, None, Some(9)),
        (&second, &old, 9, None, Some(2)),
        (&second, &old, 1, None, Some(1)),
        (&sibling, &first, 9, None, Some(5)),
        (&sibling, &second, 9, None, Some(4)),
        (&fork_end, &old, 9, kept_hash, Some(3)),
        (&fork_end, &old, 9, Some(Hash::default()), None),
        (&fork_end, &old, 9, None, None),
        (&fork_end, &old, 2, kept_hash, None),
    ] {
        let known_ids = known.spec().restarts().list_ids();
        let actual = trusted.spec().find_shared_height(&known_ids, Height(last_height), |_| hash);
        assert_eq!(actual, expected.map(Height), "known={known_ids:?} last_height={last_height}");
    }
}

#[test]
fn refuses_data_that_ends_with_the_losing_block_at_the_restart_height() {
    let [kept, losing] =
        [2000, 2001].map(|time| Branch::from_genesis(ProtocolVersion::V5, &[1000, time]));
    let new = kept.apply_restart(Restart { follows_fork: true, ..kept.build_restart(2, 1) });
    let store = losing.build_store(1);
    store.write_conflicting_commits(&[]).unwrap();
    let error = adopt_restarts(new.spec(), &store).unwrap_err();
    assert!(error.to_string().contains("losing block of a fork at height 2"), "{error}");
    assert!(store.read_restarts().unwrap().is_empty() && store.has_conflicting_commits().unwrap());
    assert_eq!(adopt_restarts(new.spec(), &kept.build_store(1)), Ok(()));
}

#[test]
fn never_overwrites_unreadable_restarts_and_repairs_corrupt_ones_only_from_a_signed_block() {
    let old = build_old_branch();
    let new = old.restart(2, 1).extend(&[3000]);
    for (stored, is_read_error, is_repaired) in
        [(&new, true, false), (&old, true, false), (&new, false, true), (&old, false, false)]
    {
        let is_current = std::ptr::eq(stored, &new);
        let disk = Arc::new(MemoryFileSystem::new());
        let store = Store::open(disk.clone(), new.spec().chain_id(), &[], StoreOptions::default());
        let store = store.unwrap();
        store.write_restarts(stored.spec().restarts()).unwrap();
        store.blocks().put(Height(3), &stored.blocks[2]).unwrap();
        if is_read_error {
            disk.fail_reads("restarts", 0..1).unwrap();
        } else {
            disk.corrupt_file("restarts", |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap();
        }
        let sync_count = disk.get_sync_count();
        let result = adopt_restarts(new.spec(), &store);
        assert_eq!(result.is_ok(), is_current, "{result:?}");
        assert_eq!(result.is_err_and(|error| error.is_read_error()), is_read_error && !is_current);
        assert_eq!(disk.get_sync_count() > sync_count, is_repaired);
        assert_eq!(store.read_restarts().ok().as_ref(), is_repaired.then(|| new.spec().restarts()));
    }
}

#[test]
fn replaced_blocks_stop_no_validator_whatever_their_time() {
    for timestamp_ms in [2500, 3500, START_UNIX_MS * 2] {
        let old =
            Branch::from_genesis(ProtocolVersion::V4, &[1000, timestamp_ms, timestamp_ms + 1000]);
        let new = old.restart(1, 1).extend(&[3000]);
        let fork = certify_block(&old.heads[0], 1001);
        for other in [&fork, &old.blocks[1], &old.blocks[2]] {
            let own = &new.blocks[usize::from(other.block.header.height > HEIGHT)];
            let heads = [own, other].map(FinalizedBlock::to_finalized_header);
            for message in [
                SafetyMessage::Head(heads[1].clone().into()),
                SafetyMessage::Conflict(heads.into()),
            ] {
                let mut node = new.start_node(new.build_store(1));
                node.node.recovery.voting_state = VotingState::Voting;
                node.receive_message(PEER, Message::Safety(message));
                assert!(node.node.recovery.may_vote(), "timestamp_ms {timestamp_ms}");
            }
        }
    }
}

/// Returns whether a node with only the head of `branch` stores `block` when no peer has its successor.
fn is_backfilled_without_successor(branch: &Branch, block: &FinalizedBlock) -> bool {
    let (store, height) = (branch.build_store(branch.blocks.len()), block.block.header.height);
    let mut node = branch.start_node(store);
    for _ in 0..100 {
        node.advance_time(Duration::from_millis(100));
        for id in (1..8).map(ValidatorId) {
            let records = HistoryRecords::Blocks([(height, block.clone())].into());
            node.receive_message(id, Message::History { shard: None, records });
        }
    }
    node.store.blocks().get(&height).unwrap().is_some()
}

#[test]
fn backfill_stores_no_block_that_a_restart_or_an_earlier_restore_may_have_replaced() {
    let old = Branch::from_genesis(ProtocolVersion::V5, &[1000, 2000, 3000]);
    let new = old.restart(0, 1).extend(&[1000, 2000, 3000]);
    assert!(is_backfilled_without_successor(&new, &new.blocks[0]));
    assert!(!is_backfilled_without_successor(&new, &old.blocks[0]));

    let restart = Restart { follows_fork: true, ..old.build_restart(3, 1) };
    let fork = certify_block(&old.heads[0], 1001);
    assert!(!is_backfilled_without_successor(&old.apply_restart(restart).extend(&[4000]), &fork));

    let unversioned = build_old_branch();
    let replaced = certify_versioned_block(&unversioned.heads[0], ProtocolVersion::V4, 1001);
    assert!(!is_backfilled_without_successor(&unversioned, &replaced));
}

#[test]
fn node_below_the_end_of_a_fork_answers_no_read_until_the_validators_have_its_head() {
    let kept = Branch::from_genesis(ProtocolVersion::V5, &[1000, 2000]);
    let new = kept.apply_restart(Restart { follows_fork: true, ..kept.build_restart(2, 1) });
    for (timestamp_ms, expected) in
        [(1000, None), (1001, Some(HaltCause::ReplacedHead { height: HEIGHT }))]
    {
        let stored = Branch::from_genesis(ProtocolVersion::V5, &[timestamp_ms]);
        let mut node = new.start_node(stored.build_store(1));
        assert!(node.node.may_have_replaced_blocks());
        (1..8).for_each(|id| show_block(&mut node, id, Some(&kept.blocks[0])));
        assert_eq!(find_halt_cause(&node), expected);
        assert_eq!(node.node.may_have_replaced_blocks(), expected.is_some());
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn node_that_is_cut_off_for_ten_minutes_answers_no_read() {
    let old = Branch::from_genesis(ProtocolVersion::V5, &[1000, 2000]);
    let mut node = old.start_node(old.build_store(1));
    node.advance_time(Duration::from_secs(600));
    let is_refusing = node.node.may_have_replaced_blocks();
    assert!(is_refusing, "known issue: it serves blocks that a restart may have replaced");
}

/// No node can tell that it is cut off from a restart rather than from a halted chain.
#[test]
fn cut_off_node_serves_only_blocks_that_the_new_incarnation_rejects_and_halts_on_a_notice() {
    let old = build_old_branch();
    let new = old.restart(2, 1).extend(&[3000]);
    let mut node = old.start_node(old.build_store(1));
    node.advance_time(Duration::from_secs(600));
    let FinalizedHeader { header, commit } = node.node.recovery.own_head().unwrap();
    assert_eq!(new.spec().verify_commit(header, commit), Err(CertificateError::InvalidSignature));
    assert_ne!(node.node.head().spec().incarnation_id(), new.spec().incarnation_id());

    send_notice(&mut node, new.build_notice());
    for _ in 0..2 {
        assert_eq!(find_halt_cause(&node), Some(HaltCause::ChainRestarted { height: Height(2) }));
        assert!(node.node.may_have_replaced_blocks());
        assert!(node.node.head().spec().restarts().is_empty());
        node = old.start_node(node.store);
    }
}

#[test]
fn ignores_a_notice_of_an_earlier_restart_or_without_a_block_of_its_incarnation() {
    let old = build_old_branch();
    let [first, second] =
        [(3, 1), (2, 2)].map(|(height, time)| old.restart(height, time).extend(&[9000]));
    let with_header = |index: usize| RestartNotice {
        header: old.blocks[index].to_finalized_header(),
        ..second.build_notice()
    };
    for (branch, notice, expected) in [
        (&second, first.build_notice(), false),
        (&second, second.build_notice(), false),
        (&first, with_header(1), false),
        (&first, with_header(2), false),
        (&first, second.build_notice(), true),
    ] {
        let mut node = branch.start_node(branch.build_store(1));
        send_notice(&mut node, notice);
        assert_eq!(node.node.recovery.is_halted, expected);
    }
}

#[test]
fn retired_keys_cannot_halt_a_node_with_a_restart_below_their_retirement() {
    let old = build_old_branch();
    let notice = old.restart(2, 1).extend(&[3000]).build_notice();
    // Validators 1 to 7 have signed the notice's block.
    for (rotated_count, expected) in [(4, true), (5, false)] {
        let spec = old.spec().clone_without_epochs();
        let build_rotation = |id: u16| {
            let consensus_key =
                basalt_runtime::testing::derive_consensus_key(ValidatorId(100 + id));
            let keys = ValidatorKeys {
                consensus_key: consensus_key.get_public_key(),
                possession_proof: consensus_key.prove_possession(),
                network_key: SecretKey::from_seed(&[id as u8; 32]).get_public_key(),
            };
            Edit::RotateKeys { validator: ValidatorId(id), keys }
        };
        let edits = (1..=rotated_count).map(build_rotation).collect();
        let (change, state_hash) =
            (Change { epoch: 1, expiry_height: Height(9), edits }, Hash::default());
        let chain_state_hash = EpochProof::compute_commitment(&state_hash, &change);
        let header = BlockHeader { chain_state_hash, ..old.blocks[3].block.header.clone() };
        let last_header =
            FinalizedHeader { commit: super::safety::sign_commit(&spec, &header), header };
        spec.add_epoch(EpochProof { last_header, state_hash, change }).unwrap();
        let result = spec.verify_restart_notice(&notice);
        assert_eq!(result.is_ok(), expected, "{result:?}");
        assert!(expected || matches!(result, Err(RestartError::RetiredSigners { .. })));
    }
}
