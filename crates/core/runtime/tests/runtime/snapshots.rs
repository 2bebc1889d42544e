//! Snapshots and account proofs.

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_runtime::{
    AccountProofError, ShardState, SnapshotError, SubtreeReplay, count_snapshot_parts,
    find_subtree_leaves, verify_snapshot_part,
};
use basalt_types::{AccountId, Amount, CurrencyId, ShardId};

#[test]
fn restores_the_state_at_the_time_of_the_freeze() {
    for accounts_per_shard in [1, 4096, 8193] {
        let mut fixture = TestLedger::new(&TestConfig {
            shard_count: 2,
            accounts_per_shard,
            ..TestConfig::default()
        });
        fixture.advance(&[fixture.sign_transfer(AccountId(0), AccountId(1), 5, 3)]);
        let (expected, frozen) = (fixture.states[0].clone(), fixture.states[0].freeze());
        fixture.advance(&[fixture.sign_transfer(AccountId(0), AccountId(1), 5, 4)]);

        let summary = frozen.summary();
        let part_count = count_snapshot_parts(&summary);
        let verify_part = |index| {
            verify_snapshot_part(&summary, index, &frozen.encode_part(index).unwrap()).unwrap()
        };
        let parts = (0..part_count).rev().map(verify_part);
        assert_eq!(ShardState::from_parts(ShardId(0), summary, parts.clone()), Ok(expected));
        let expected = SnapshotError::Incomplete { part_count, state_root: summary.state_root };
        assert_eq!(ShardState::from_parts(ShardId(0), summary, parts.skip(1)), Err(expected));
    }
}

#[test]
fn rejects_an_altered_or_misplaced_part() {
    let frozen = TestConfig { accounts_per_shard: 8195, ..TestConfig::default() }
        .build_state(ShardId(0))
        .freeze();
    let find_error =
        |index, bytes: &[u8]| verify_snapshot_part(&frozen.summary(), index, bytes).err();
    let last_part = frozen.encode_part(2).unwrap();
    assert_eq!(find_error(2, &last_part), None);
    assert_eq!(
        find_error(3, &last_part),
        Some(SnapshotError::PartIndex { index: 3, part_count: 3 })
    );
    assert_eq!(
        find_error(1, &last_part),
        Some(SnapshotError::AccountCount { actual: 3, expected: 4096 })
    );
    assert!(matches!(
        find_error(1, &frozen.encode_part(0).unwrap()),
        Some(SnapshotError::Proof(_))
    ));
    for offset in 0..last_part.len() {
        let mut altered = last_part.clone();
        altered[offset] ^= 1;
        assert!(find_error(2, &altered).is_some(), "offset {offset}");
    }
}

#[test]
fn an_account_proof_binds_the_id_and_the_balance() {
    let (fixture, id) = (TestLedger::default(), AccountId(21));
    let (spec, state) = (fixture.spec(), &fixture.states[1]);
    assert_eq!([20, 65].map(|number| state.prove_account(spec, AccountId(number))), [None, None]);

    let mut proof = state.prove_account(spec, id).unwrap();
    assert_eq!(proof.verify(id, 4, &state.summary()), Ok(()));
    for other_id in [AccountId(25), AccountId(21 + (4 << 32))] {
        assert!(proof.verify(other_id, 4, &state.summary()).is_err());
    }
    proof.account.balances.set(CurrencyId(1), Amount(7));
    assert!(matches!(
        proof.verify(id, 4, &state.summary()),
        Err(AccountProofError::StateRoot { .. })
    ));
}

#[test]
fn snapshots_and_replay_follow_the_chosen_form_of_each_chunk() {
    let mut fixture =
        TestLedger::from_version(&Default::default(), basalt_types::ProtocolVersion::V4);
    fixture.has_same_block_credits = true;
    let (spec, recipient) = (fixture.spec().clone(), AccountId(4));
    let export_part = |state: &ShardState| {
        verify_snapshot_part(&state.summary(), 0, &state.freeze().encode_part(0).unwrap()).ok()
    };
    let (leaves, state) = (find_subtree_leaves(16, 1), &fixture.states[0]);
    let mut replay =
        SubtreeReplay::from_snapshot(leaves, state.summary(), |_| export_part(state)).unwrap();
    let steps = [(vec![], 1_000_002), (vec![ShardId(1)], 1_000_002), (vec![], 1_000_005)];
    for (nonce, (omitted_shards, expected)) in (0..).zip(steps) {
        let transfers =
            [1, 2].map(|from| fixture.sign_transfer(AccountId(from), recipient, 1, nonce));
        let chunk = fixture.advance_without(&omitted_shards, &transfers).remove(0).chunk;
        let (state, summary) = (&fixture.states[0], fixture.ledger().shards()[0]);
        assert_eq!(
            ShardState::from_parts(ShardId(0), summary, export_part(state)).as_ref(),
            Ok(state)
        );
        replay = replay.apply_chunk(&spec, &chunk).unwrap();
        let proof = replay.prove_account(&spec, recipient, state.get_subtree_roots()).unwrap();
        assert_eq!(proof.account.get_balance(CurrencyId(0)), Amount(expected));
    }
}
