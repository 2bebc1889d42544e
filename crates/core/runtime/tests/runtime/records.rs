//! Account records and their pointers.

use std::collections::BTreeMap;

use basalt_ledger::{
    ItemOrigin, Record, RecordError, RecordItem, compute_records_root, derive_records,
};
use basalt_runtime::testing::{TestConfig, TestLedger, build_transfer, derive_account_key};
use basalt_runtime::{
    Account, ExecutionError, ShardState, SubtreeReplay, find_subtree_leaves, verify_snapshot_part,
};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountId, Amount, Chunk, ChunkBody, CurrencyId, Hash, Height, Operation, Outcome,
    ProtocolVersion, PublicKey, ShardId,
};
use proptest::prelude::{ProptestConfig, proptest};

use crate::random_chains::RandomChain;

const SHARD: ShardId = ShardId(0);
const SENDER: AccountId = AccountId(4);

fn start_ledger() -> TestLedger {
    TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V5)
}

fn list_records(fixture: &TestLedger, chunk: &Chunk) -> Vec<Record> {
    derive_records(fixture.spec(), chunk).unwrap().records().to_vec()
}

fn build_lock(shard: u16) -> Operation {
    build_transfer(AccountId::from_leaf_index(ShardId(shard), u32::MAX, 4), 1)
}

/// Computes `P(domain, input)`.
fn hash_padded(domain: u8, input: &[u8]) -> Hash {
    let mut bytes = [&[domain], input].concat();
    bytes.resize(bytes.len().next_multiple_of(64), 0);
    Hash(blake3::hash(&bytes).into())
}

#[test]
fn leaf_omits_only_trailing_zero_fields() {
    // With these 26 balances, the input of the leaf has exactly 64 bytes before the pointer.
    let balances = (0..26).map(|id| (CurrencyId(id), Amount(if id < 4 { 128 } else { 1 })));
    let mut account = Account::new(PublicKey([7; 32]), balances);
    let (authority, balances) = ([[7; 32].as_slice(), &[0, 0]].concat(), encode(&account.balances));
    assert_eq!(1 + 32 + balances.len(), 64);
    for (heights, record_field, lock_field, trailing_fields) in [
        ((0, 0), vec![], vec![], vec![26]),
        ((300, 0), vec![0xac, 2], vec![], vec![26 + 64]),
        ((300, 9), vec![0xac, 2], vec![9], vec![26 + 128, 1]),
    ] {
        account.last_record_height = Height(heights.0);
        account.authority.last_lock_height = Height(heights.1);
        let authority_hash = hash_padded(17, &[&authority[..], &lock_field].concat());
        let expected = hash_padded(16, &[&authority_hash.0[..], &balances, &record_field].concat());
        assert_eq!(account.compute_leaf_hash(), expected, "{heights:?}");
        let bytes =
            [&authority[..], &trailing_fields, &balances[1..], &record_field, &lock_field].concat();
        assert_eq!(encode(&account), bytes);
        assert_eq!(decode(&bytes).as_ref(), Ok(&account));
    }
}

#[test]
fn rejects_noncanonical_accounts_and_bodies() {
    let decode_account = |tail: &[u8]| decode::<Account>(&[&[7; 32][..], &[0, 0], tail].concat());
    assert!(decode_account(&[64, 1]).is_ok());
    assert!(decode_account(&[64, 0]).is_err(), "zero last_record_height");
    assert!(decode_account(&[0x80, 1, 1, 0]).is_err(), "zero last_lock_height");
    assert!(decode_account(&[0xc0, 1, 1, 1, 1]).is_err(), "three trailing fields");
    assert_eq!(decode(&[0; 12]), Ok(ChunkBody::default()));
    let flagged = [&[0, 0, 0, 0x80][..], &[0; 16]].concat();
    assert!(decode::<ChunkBody>(&flagged).is_err(), "flag without records");
}

#[test]
fn gives_one_item_to_each_sender_and_each_changed_account() {
    let mut fixture = start_ledger();
    let public_key = derive_account_key(AccountId(64)).get_public_key();
    let candidates = [
        fixture.sign_transfer(SENDER, AccountId(8), 5, 0),
        fixture.sign_transfer(SENDER, SENDER, 5, 1),
        fixture.sign_transfer(SENDER, AccountId(12), u64::MAX, 2),
        fixture.sign_transfer(SENDER, AccountId(1), 7, 3),
        fixture.sign_operation(AccountId(0), 0, Operation::OpenAccount { public_key }),
    ];
    let chunk = fixture.advance(&candidates).remove(0).chunk;
    let records = list_records(&fixture, &chunk);
    let build_items = |indexes: &[usize]| {
        Vec::from_iter(indexes.iter().map(|&index| RecordItem::Transaction {
            outcome_hash: chunk.body.outcomes[index].compute_leaf_hash(&candidates[index].hash),
        }))
    };
    let actual = records.iter().map(|record| {
        (record.account.0, record.balances.get(CurrencyId(0)).0, record.items.clone())
    });
    let expected = [
        (0, 1_000_000, build_items(&[4])),
        (4, 999_988, build_items(&[0, 1, 2, 3])),
        (8, 1_000_005, build_items(&[0])),
        (64, 0, build_items(&[4])),
    ];
    assert_eq!(Vec::from_iter(actual), expected);
    // The witness has the declined recipient, and the last leaf before the opening.
    let get_pointer = |number| fixture.get_account(AccountId(number)).last_record_height.0;
    assert_eq!([0, 4, 8, 64, 12, 60].map(get_pointer), [1, 1, 1, 1, 0, 0]);
}

#[test]
fn credit_item_names_the_block_that_counted_its_batch() {
    for (omitted_shards, credit_height) in [(vec![], 1), (vec![SHARD], 0)] {
        let mut fixture = start_ledger();
        fixture
            .advance_without(&omitted_shards, &[fixture.sign_transfer(AccountId(1), SENDER, 7, 0)]);
        let chunk = fixture.advance(&[]).remove(0).chunk;
        let details_hash = chunk.body.incoming[0].details_hash;
        let [record] = &list_records(&fixture, &chunk)[..] else { panic!("expected one record") };
        let balances = [2, 0xc7, 0x84, 0x3d, 0xc0, 0x84, 0x3d];
        let item = [1, 1, 1, credit_height, 0, 7];
        let bytes = [&[4, 0, 0][..], &balances, &[1, 0, 0, 0], &item, &details_hash.0].concat();
        assert_eq!(encode(record), bytes);
        let expected = Hash(blake3::hash(&[&[100], &bytes[..]].concat()).into());
        assert_eq!(chunk.header.records_root, expected);
    }
}

#[test]
fn locks_point_to_each_other_across_other_records_and_a_rotation() {
    let mut fixture = start_ledger();
    let public_key = derive_account_key(SENDER).get_public_key();
    let unknown = build_transfer(AccountId::from_leaf_index(SHARD, u32::MAX - 1, 4), 1);
    let steps = [
        (vec![build_lock(0)], (0, 0), 1),
        (vec![unknown, Operation::RotateKey { public_key }], (1, 0), 1),
        (vec![build_lock(2), build_lock(0)], (2, 1), 3),
        (vec![build_lock(1)], (3, 3), 4),
    ];
    for (step, (operations, expected_pointers, expected_lock)) in (0..).zip(steps) {
        let sign = |(nonce, operation)| fixture.sign_operation(SENDER, nonce, operation);
        let candidates = Vec::from_iter((2 * step..).zip(operations).map(sign));
        let record = fixture.advance(&candidates).remove(0).chunk.body.records.remove(0);
        let pointers = (record.previous_record_height.0, record.previous_lock_height.0);
        assert_eq!(pointers, expected_pointers);
        assert_eq!(fixture.get_account(SENDER).authority.last_lock_height, Height(expected_lock));
    }
}

#[test]
fn late_chunk_points_to_its_execution_height() {
    let mut fixture = start_ledger();
    let built =
        fixture.build_chunk(SHARD, &[fixture.sign_operation(SENDER, 0, build_lock(0))], 4096);
    fixture.advance_without(&[SHARD], &[]);
    let mut chunk = built.chunk;
    chunk.header.set_inclusion_height(Height(2)).unwrap();
    let (spec, state) = (fixture.spec().clone(), &mut fixture.states[0]);
    state.commit(state.execute_certified(&spec, &chunk).unwrap());
    let account = fixture.get_account(SENDER);
    assert_eq!([account.last_record_height, account.authority.last_lock_height], [Height(1); 2]);
}

#[test]
fn first_record_after_the_activation_has_no_predecessor() {
    let mut fixture = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V4);
    let chunk =
        fixture.advance(&[fixture.sign_operation(SENDER, 0, build_lock(0))]).remove(0).chunk;
    assert_eq!(list_records(&fixture, &chunk), []);
    fixture.include_chunks(&[]);
    std::sync::Arc::make_mut(&mut fixture.context.ledger).activate_version(ProtocolVersion::V5);
    let chunk =
        fixture.advance(&[fixture.sign_operation(SENDER, 1, build_lock(0))]).remove(0).chunk;
    let record = &list_records(&fixture, &chunk)[0];
    assert_eq!([record.previous_record_height, record.previous_lock_height], [Height(0); 2]);
    assert_eq!(fixture.get_account(SENDER).last_record_height, Height(3));
}

#[test]
fn every_role_rejects_an_altered_stored_field() {
    let mut fixture = start_ledger();
    fixture.advance(&[fixture.sign_transfer(AccountId(1), SENDER, 7, 0)]);
    let chunk = fixture.build_chunk(SHARD, &[], usize::MAX).chunk;
    let edits: [fn(&mut ChunkBody); 6] = [
        |body| body.records[0].previous_record_height = Height(1),
        |body| body.records[0].previous_lock_height = Height(1),
        |body| body.records[0].balances.set(CurrencyId(0), Amount(1)),
        |body| body.records.push(body.records[0].clone()),
        |body| body.credit_heights[0] = Height(0),
        |body| body.credit_heights.clear(),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let (mut altered, state) = (chunk.clone(), &fixture.states[0]);
        edit(&mut altered.body);
        assert_ne!(altered.body.compute_hash(), chunk.header.body_hash);
        let error = derive_records(fixture.spec(), &altered).unwrap_err();
        assert_eq!(matches!(error, RecordError::ListLength { .. }), [3, 5].contains(&index));
        assert!(state.execute_certified(fixture.spec(), &altered).is_err(), "edit {index}");
        let error = state.audit_chunk(&fixture.context, &altered).unwrap_err();
        assert_eq!(error, ExecutionError::Records, "edit {index}");
    }
}

/// Checks the records of `chunk` against the states around it.
fn check_records(fixture: &TestLedger, before: &ShardState, chunk: &Chunk) {
    let (spec, after) = (fixture.spec(), &fixture.states[before.shard().as_index()]);
    let mut expected: BTreeMap<AccountId, Vec<ItemOrigin>> = BTreeMap::new();
    for (batch_index, batch) in (0..).zip(&chunk.body.incoming) {
        for (credit_index, credit) in (0..).zip(&batch.credits) {
            let origin = ItemOrigin::Credit { batch_index, credit_index };
            expected.entry(credit.account).or_default().push(origin);
        }
    }
    let mut lock_senders = Vec::new();
    for ((index, signed), outcome) in (0..).zip(&chunk.body.transactions).zip(&chunk.body.outcomes)
    {
        let mut accounts = vec![signed.transaction.from];
        match (&signed.transaction.operation, *outcome) {
            (&Operation::Transfer { to, .. }, Outcome::Applied) => accounts.push(to),
            (Operation::Transfer { to, .. }, _) if to.0 > 1 << 32 => lock_senders.push(accounts[0]),
            (_, Outcome::Opened(account)) => accounts.push(account),
            _ => {}
        }
        accounts.dedup();
        for account in accounts.into_iter().filter(|&id| spec.get_shard(id) == before.shard()) {
            expected.entry(account).or_default().push(ItemOrigin::Transaction { index });
        }
    }
    let records = derive_records(spec, chunk).unwrap();
    assert_eq!(compute_records_root(records.records()), chunk.header.records_root);
    assert_eq!(records.records().len(), expected.len());
    for (leaf_index, account) in (0..).zip(after.iter_accounts()) {
        let id = AccountId::from_leaf_index(before.shard(), leaf_index, spec.shard_count());
        let earlier = before.get_account(spec, id);
        let Some(index) = records.find_index(id) else {
            assert_eq!((earlier, expected.get(&id)), (Some(account), None));
            continue;
        };
        let (proof, height) = (records.prove(index), chunk.header.get_execution_height());
        assert_eq!(proof.compute_root(), Ok(chunk.header.records_root));
        assert_eq!(records.get_origins(index), expected[&id]);
        let (record_height, lock_height) = earlier.map_or(Default::default(), |earlier| {
            (earlier.last_record_height, earlier.authority.last_lock_height)
        });
        let locks = if lock_senders.contains(&id) {
            (lock_height, height)
        } else {
            (Height(0), lock_height)
        };
        let record = proof.record;
        assert_eq!(
            (record.previous_record_height, account.last_record_height),
            (record_height, height)
        );
        assert_eq!((record.previous_lock_height, account.authority.last_lock_height), locks);
        assert_eq!(record.balances, account.balances);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn records_snapshots_and_replay_match_the_state_of_a_random_chain(seed: u64) {
        let mut chain = RandomChain::from_version(seed, ProtocolVersion::V5);
        let spec = chain.fixture.spec().clone();
        let export_part = |state: &ShardState| {
            verify_snapshot_part(&state.summary(), 0, &state.freeze().encode_part(0).unwrap()).ok()
        };
        let state = &chain.fixture.states[0];
        let leaves = find_subtree_leaves(state.summary().account_count, 0);
        let mut replay =
            SubtreeReplay::from_snapshot(leaves, state.summary(), |_| export_part(state)).unwrap();
        for _ in 0..25 {
            let (built, states) = (chain.build_chunks(0.8), chain.fixture.states.clone());
            for chunk in chain.fixture.include_chunks(&built) {
                assert_eq!(decode(&encode(&chunk)).as_ref(), Ok(&chunk));
                check_records(&chain.fixture, &states[chunk.header.shard.as_index()], &chunk);
                if chunk.header.shard == SHARD {
                    replay = replay.apply_chunk(&spec, &chunk).unwrap();
                }
            }
            let state = &chain.fixture.states[0];
            let restored = ShardState::from_parts(SHARD, state.summary(), export_part(state));
            assert_eq!(restored.as_ref(), Ok(state));
            let proof = replay.prove_account(&spec, AccountId(0), state.get_subtree_roots());
            assert_eq!(proof, state.prove_account(&spec, AccountId(0)));
        }
    }
}
