//! Payment ids: single use, the window, pruning, proofs and snapshot parts.

use std::{collections::BTreeMap, sync::Arc};

use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger, build_transfer};
use basalt_runtime::{
    ExecutionError, MAX_PAYMENT_ID_LEAD_MS, MAX_PAYMENT_PATH_BYTES, PaymentRecord, ShardState,
    TransactionError, VerifiedTransaction, WitnessError, count_retention_chunks,
    count_snapshot_parts, validate_witness, verify_payment_records, verify_snapshot_part,
};
use basalt_types::encoding::encode;
use basalt_types::{
    AccountId, DeclineReason, Outcome, Parameters, PaymentId, ProtocolVersion, ShardId,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SHARD: ShardId = ShardId(0);
const SENDER: AccountId = AccountId(4);
const WINDOW_MS: u64 = 30_000;
const START_MS: u64 = 1_800_000_000_000;

fn create_ledger() -> TestLedger {
    create_versioned_ledger(basalt_types::GENESIS_VERSION)
}

fn create_versioned_ledger(version: ProtocolVersion) -> TestLedger {
    let parameters = Parameters {
        payment_id_window_ms: Some(WINDOW_MS),
        max_expiry_blocks: 4,
        ..Parameters::default()
    };
    let mut ledger =
        TestLedger::from_version(&TestConfig { parameters, ..TestConfig::default() }, version);
    ledger.context.parent_timestamp_ms = START_MS;
    ledger
}

fn build_id(created_ms: u64, number: u16) -> PaymentId {
    PaymentId((u128::from(created_ms) << 80 | u128::from(number)).to_be_bytes())
}

fn sign_payment(ledger: &TestLedger, id: PaymentId, amount: u64) -> Arc<VerifiedTransaction> {
    ledger.sign_payment(SENDER, id, build_transfer(AccountId(8), amount))
}

#[test]
fn executes_an_id_once_per_sender_even_if_it_is_declined() {
    let (mut ledger, id) = (create_ledger(), build_id(START_MS, 0));
    let first = sign_payment(&ledger, id, OPENING_BALANCE.0 + 1);
    let other_sender = ledger.sign_payment(AccountId(8), id, build_transfer(AccountId(12), 1));
    let built =
        ledger.advance(&[first.clone(), sign_payment(&ledger, id, 1), other_sender]).remove(0);
    let declined = Outcome::Declined(DeclineReason::InsufficientFunds);
    assert_eq!(
        (built.chunk.body.outcomes, built.invalid),
        (vec![declined, Outcome::Applied], vec![])
    );

    let repeat = sign_payment(&ledger, id, 1);
    assert_eq!(
        ledger.advance(&[first.clone(), repeat.clone()])[0].invalid,
        [first.hash, repeat.hash]
    );
    assert_eq!(ledger.get_balance(SENDER), OPENING_BALANCE);
    let record = ledger.states[0].payments().find_record(SENDER, id).unwrap().unwrap();
    let expected_id = first.signed.transaction.compute_id(ledger.spec().chain_id());
    assert_eq!((record.get_transaction_id(SENDER), record.outcome), (expected_id, declined));
}

#[test]
fn committee_rejects_a_repeat_within_a_chunk_or_across_chunks() {
    for is_recorded in [false, true] {
        let (mut ledger, payment_id) = (create_ledger(), build_id(START_MS, 0));
        let first = sign_payment(&ledger, payment_id, 1);
        ledger.advance(is_recorded.then(|| first.clone()).as_slice());
        // With at most one record, all keys have the same proof, so only the repeat is invalid.
        let placeholder = sign_payment(&ledger, build_id(START_MS, 1), 2);
        let pattern = encode(&placeholder.signed);
        let mut witness = ledger.build_chunk(SHARD, &[first, placeholder], usize::MAX).witness;
        let offset = witness.windows(pattern.len()).position(|bytes| bytes == pattern).unwrap();
        witness[offset..][..pattern.len()]
            .copy_from_slice(&encode(&sign_payment(&ledger, payment_id, 2).signed));
        let error = TransactionError::PaymentUsed { payment_id };
        let expected = ExecutionError::Transaction { index: usize::from(!is_recorded), error };
        assert_eq!(validate_witness(&ledger.context, &witness), Err(expected.into()));
    }
}

#[test]
fn accepts_ids_only_inside_the_window_of_the_parent_timestamp() {
    check_window_bounds(ProtocolVersion::V2, 0);
    // The chunk may become final five block intervals later.
    check_window_bounds(ProtocolVersion::V3, 5000);
}

fn check_window_bounds(version: ProtocolVersion, delay_ms: u64) {
    let ledger = create_versioned_ledger(version);
    let (oldest_ms, newest_ms) =
        (START_MS + delay_ms - WINDOW_MS, START_MS + MAX_PAYMENT_ID_LEAD_MS);
    let candidates = [oldest_ms, newest_ms, oldest_ms - 1, newest_ms + 1]
        .map(|created_ms| sign_payment(&ledger, build_id(created_ms, 0), 1));
    let built = ledger.build_chunk(SHARD, &candidates, usize::MAX);
    assert_eq!(
        (built.chunk.header.transaction_count, built.invalid),
        (2, vec![candidates[2].hash])
    );
    assert_eq!(validate_witness(&ledger.context, &built.witness).as_ref(), Ok(&built.chunk));
    let expired =
        TransactionError::PaymentExpired { created_ms: oldest_ms, min_created_ms: oldest_ms + 1 };
    let early =
        TransactionError::PaymentTooEarly { created_ms: newest_ms, max_created_ms: newest_ms - 1 };
    for (timestamp_ms, index, error) in [(START_MS + 1, 0, expired), (START_MS - 1, 1, early)] {
        let (mut context, expected) =
            (ledger.context.clone(), ExecutionError::Transaction { index, error });
        context.parent_timestamp_ms = timestamp_ms;
        assert_eq!(
            ledger.states[0].audit_chunk(&context, &built.chunk).err(),
            Some(expected.clone())
        );
        assert_eq!(validate_witness(&context, &built.witness), Err(WitnessError::from(expected)));
    }
}

#[test]
fn keeps_an_expired_id_provable_after_a_halt_or_a_stall() {
    for (preceding_count, stall_blocks) in (0..18).flat_map(|count| [(count, 0), (count, 100)]) {
        let (mut ledger, id) = (create_ledger(), build_id(START_MS, 0));
        let retention_chunks = count_retention_chunks(ledger.spec());
        ledger.advance(&[sign_payment(&ledger, id, 1)]);
        (0..preceding_count).for_each(|_| drop(ledger.advance(&[])));
        (0..stall_blocks).for_each(|_| _ = ledger.include_chunks(&[]));
        ledger.context.parent_timestamp_ms += 10 * WINDOW_MS;
        let mut chunk_count = 0;
        while !ledger.states[0].summary().payments.is_pruned(id) {
            assert!(ledger.states[0].payments().find_record(SENDER, id).unwrap().is_some());
            ledger.advance(&[]);
            chunk_count += 1;
        }
        assert!((retention_chunks + 1..=2 * retention_chunks + 2).contains(&chunk_count));
        let header = ledger.advance(&[sign_payment(&ledger, id, 1)]).remove(0).chunk.header;
        assert_eq!((header.transaction_count, header.payments.record_count), (0, 0));
    }
}

fn restore_snapshot(state: &ShardState) -> ShardState {
    let (frozen, summary) = (state.freeze(), state.summary());
    let parts = (0..count_snapshot_parts(&summary)).rev().map(|index| {
        let bytes = frozen.encode_part(index).unwrap();
        assert!(verify_snapshot_part(&summary, index + 1, &bytes).is_err());
        verify_snapshot_part(&summary, index, &bytes).unwrap()
    });
    let parts = Vec::from_iter(parts);
    assert!(ShardState::from_parts(SHARD, summary, parts[1..].to_vec()).is_err());
    ShardState::from_parts(SHARD, summary, parts).unwrap()
}

#[test]
fn matches_a_map_through_insertions_prunings_and_snapshots() {
    let (mut ledger, mut rng) = (create_ledger(), ChaCha8Rng::seed_from_u64(1));
    let (mut expected, mut ids) = (BTreeMap::new(), vec![build_id(START_MS, 0)]);
    let mut max_record_count = 0;
    for step in 0..90 {
        let now_ms = ledger.context.parent_timestamp_ms;
        let candidates = Vec::from_iter((0..150).map(|_| {
            let id = match rng.random_range(0..100) {
                0 => build_id(now_ms - rng.random_range(0..WINDOW_MS), rng.random()),
                1..5 => *ids.choose(&mut rng).unwrap(),
                5..20 => build_id(now_ms / 20_000 * 20_000, rng.random()),
                _ => build_id(now_ms - rng.random_range(0..1500), rng.random()),
            };
            sign_payment(&ledger, *ids.push_mut(id), 1)
        }));
        let byte_budget = rng.random_range(8000..50_000);
        let built = ledger.build_chunk(SHARD, &candidates, byte_budget);
        let (header, body) = (&built.chunk.header, &built.chunk.body);
        assert!(built.witness.len() <= byte_budget);
        ledger.states[0].audit_chunk(&ledger.context, &built.chunk).unwrap();
        for (signed, &outcome) in body.transactions.iter().zip(&body.outcomes) {
            let id = signed.transaction.compute_id(ledger.spec().chain_id());
            let record = PaymentRecord {
                height: header.height,
                expiry_height: id.expiry_height,
                transaction_hash: id.hash,
                outcome,
            };
            assert_eq!(
                expected.insert(signed.transaction.replay_key.get_payment_id().unwrap(), record),
                None
            );
        }
        let summary = header.payments;
        expected.retain(|&id, _| !summary.is_pruned(id));
        assert_eq!(summary.record_count, expected.len() as u64);
        max_record_count = max_record_count.max(summary.record_count);
        ledger.include_chunks(&[built]);
        if step % 25 == 24 {
            ledger.states[0] = restore_snapshot(&ledger.states[0]);
        }

        let payments = Vec::from_iter((0..20).map(|_| (SENDER, *ids.choose(&mut rng).unwrap())));
        let records = Vec::from_iter(payments.iter().map(|(_, id)| expected.get(id).copied()));
        let set = ledger.states[0].payments();
        assert_eq!(set.find_record(SENDER, payments[0].1), Ok(records[0]));
        let proof = set.prove_records(&payments).unwrap();
        assert_eq!(verify_payment_records(&summary, &payments, &proof), Ok(records));
    }
    assert!(max_record_count > 4096, "the set must have several snapshot parts");
    assert!(ledger.states[0].summary().payments.pruned_before_ms > START_MS);
}

#[test]
fn rejects_every_altered_proof_of_ids_with_one_creation_time() {
    let mut ledger = create_ledger();
    ledger.advance(&Vec::from_iter(
        (0..1000).map(|number| sign_payment(&ledger, build_id(START_MS, number), 1)),
    ));
    let set = ledger.states[0].payments();
    assert!(set.estimate_proof(SENDER, build_id(START_MS, 1000)).count_bytes(0) >= 320);
    assert_eq!(set.estimate_proof(SENDER, build_id(START_MS + 1, 0)).count_bytes(0), 0);
    let payments = [7, 1000].map(|number| (SENDER, build_id(START_MS, number)));
    let proof = set.prove_records(&payments).unwrap();
    assert!(proof.len() < MAX_PAYMENT_PATH_BYTES / 8);
    let verify_proof = |proof: &[u8]| verify_payment_records(&set.summary(), &payments, proof);
    assert!(matches!(verify_proof(&proof).unwrap()[..], [Some(_), None]));
    assert!(verify_proof(&[&proof[..], &[0]].concat()).is_err());
    for index in 0..8 * proof.len() {
        let mut altered = proof.clone();
        altered[index / 8] ^= 1 << (index % 8);
        assert!(verify_proof(&altered).is_err(), "bit {index}");
        assert!(verify_proof(&proof[..index / 8]).is_err());
    }
}

#[test]
fn declined_transfers_take_no_grant() {
    let parameters = Parameters { max_batch_credits: 1, ..Parameters::default() };
    let mut ledger = TestLedger::new(&TestConfig { parameters, ..TestConfig::default() });
    let excess = OPENING_BALANCE.0 + 1;
    // The second transfer funds the third, which takes the only grant from the fourth.
    let transfers = [(4, 5, excess), (8, 4, 1), (4, 9, excess), (8, 13, 1), (4, 13, 1)];
    let candidates = Vec::from_iter((0..).zip(transfers).map(|(number, (from, to, amount))| {
        ledger.sign_payment(
            AccountId(from),
            build_id(0, number),
            build_transfer(AccountId(to), amount),
        )
    }));
    let declined = Outcome::Declined(DeclineReason::InsufficientFunds);
    assert_eq!(
        ledger.advance(&candidates)[0].chunk.body.outcomes,
        [declined, Outcome::Applied, Outcome::Applied, declined]
    );
}
