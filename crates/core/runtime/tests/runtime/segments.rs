//! Batches that apply in several chunks.

use std::sync::Arc;

use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger};
use basalt_runtime::{
    ExecutionError, HeaderError, LedgerState, MAX_CREDIT_DELAY_BLOCKS, SEGMENT_CREDITS,
    STALL_BLOCKS, WitnessError, validate_witness,
};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountId, BatchId, CurrencyId, Height, Parameters, PartialBatch, ProtocolVersion, ShardId,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::witnesses::assert_witness_is_exact;

const DESTINATION: ShardId = ShardId(0);
const SOURCE: ShardId = ShardId(1);
const ID: BatchId = BatchId { height: Height(1), source: SOURCE, destination: DESTINATION };

fn create_config(accounts_per_shard: u32, parameters: Parameters) -> TestConfig {
    TestConfig { shard_count: 2, accounts_per_shard, parameters, ..TestConfig::default() }
}

fn get_recipient(index: usize) -> AccountId {
    AccountId(2 * index as u64)
}

/// Includes a chunk of the source that pays 1 to each of the first `credit_count` recipients, as far
/// as its grant allows. The destination has a chunk only with a `byte_budget`.
fn advance(fixture: &mut TestLedger, credit_count: usize, byte_budget: Option<usize>) {
    let nonce = fixture.get_account(AccountId(1)).authority.nonces.get_next_nonce().0;
    let transfers = Vec::from_iter((0..credit_count).map(|index| {
        fixture.sign_transfer(AccountId(1), get_recipient(index), 1, nonce + index as u64)
    }));
    let destination = byte_budget.map(|budget| fixture.build_chunk(DESTINATION, &[], budget));
    let source = fixture.build_chunk(SOURCE, &transfers, usize::MAX);
    fixture.include_chunks(&Vec::from_iter(destination.into_iter().chain([source])));
}

/// Returns a ledger whose destination has stalled with one batch of `credit_count` credits.
fn create_stalled_ledger(version: ProtocolVersion, credit_count: usize) -> TestLedger {
    let config = create_config(credit_count as u32, Parameters::default());
    let mut fixture = TestLedger::from_version(&config, version);
    advance(&mut fixture, credit_count, None);
    (1..STALL_BLOCKS).for_each(|_| advance(&mut fixture, 0, None));
    fixture
}

#[test]
fn a_batch_drains_within_any_byte_budget_after_a_stall() {
    const CREDIT_COUNT: usize = 2000;
    // Each nonzero budget fits three segments. Version 5 adds a pointer byte to each of their 192 leaves.
    for (version, byte_budget, max_witness_bytes, expected_chunk_count) in [
        (ProtocolVersion::V4, 0, 3500, 32),
        (ProtocolVersion::V4, 9000, 9000, 11),
        (ProtocolVersion::V5, 0, 3500, 32),
        (ProtocolVersion::V5, 9000 + 192, 9000 + 192, 11),
    ] {
        let (mut fixture, mut chunk_count) = (create_stalled_ledger(version, CREDIT_COUNT), 0);
        while !fixture.batches.is_empty() {
            let built = fixture.build_chunk(DESTINATION, &[], byte_budget);
            assert!(built.witness.len() <= max_witness_bytes, "{} bytes", built.witness.len());
            fixture.states[0].audit_chunk(&fixture.context, &built.chunk).unwrap();
            let header = fixture.include_chunks(&[built]).remove(0).header;
            for account in (0..CREDIT_COUNT).map(get_recipient) {
                let is_covered = header.covers_credit(ID, (account, CurrencyId(0)));
                assert_eq!(fixture.get_balance(account).0 - OPENING_BALANCE.0, is_covered.into());
            }
            assert_eq!(header.covers_batch(ID), fixture.batches.is_empty());
            assert_eq!(
                decode::<LedgerState>(&encode(fixture.ledger())).as_ref(),
                Ok(&**fixture.ledger())
            );
            chunk_count += 1;
        }
        assert_eq!(chunk_count, expected_chunk_count, "byte_budget={byte_budget}");
    }
}

#[test]
fn a_transaction_does_not_wait_for_credits_that_fill_the_byte_budget() {
    let mut fixture = create_stalled_ledger(ProtocolVersion::LATEST, 2000);
    for (nonce, byte_budget) in (0..).zip([0, 2048, 3072]) {
        let transfer = fixture.sign_transfer(get_recipient(1999), get_recipient(1000), 1, nonce);
        let built = fixture.build_chunk(DESTINATION, &[transfer], byte_budget);
        assert_eq!(built.chunk.body.transactions.len(), 1, "byte_budget={byte_budget}");
        assert_eq!(built.chunk.body.incoming[0].credits.len(), SEGMENT_CREDITS);
        fixture.include_chunks(&[built]);
    }
}

/// The destination's producers apply no more than the rules require.
#[test]
fn every_credit_lands_in_time_unless_its_destination_stalled_after_its_debit() {
    let parameters =
        Parameters { min_applied_credits: 300, max_batch_credits: 200, ..Parameters::default() };
    for seed in 0..6 {
        let mut fixture = TestLedger::new(&create_config(200, parameters.clone()));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut next_chunk_height, mut stall_height, mut max_age) = (1, Height(0), 0);
        for height in 1..=45 {
            let (spec, ledger) = (fixture.spec().clone(), fixture.ledger().clone());
            let has_chunk = height == next_chunk_height;
            if has_chunk {
                next_chunk_height += *[1, 3, 4, 4, 4, 4, 4, 6].choose(&mut rng).unwrap();
            }
            let nonce = fixture.get_account(AccountId(1)).authority.nonces.get_next_nonce().0;
            let transfers = Vec::from_iter((0..rng.random_range(0..=200)).map(|index| {
                fixture.sign_transfer(AccountId(1), get_recipient(index), 1, nonce + index as u64)
            }));
            let mut chunks = vec![fixture.build_chunk(SOURCE, &transfers, usize::MAX)];
            if has_chunk {
                let mut producer = fixture.clone();
                let mut mandatory_count = ledger.count_mandatory_credits(&spec, DESTINATION);
                assert!(mandatory_count < 300 + SEGMENT_CREDITS, "seed={seed}");
                for entry in ledger.get_inbox(DESTINATION) {
                    producer.batches.retain(|&id, _| id != entry.id || mandatory_count > 0);
                    mandatory_count = mandatory_count.saturating_sub(entry.credit_count.into());
                }
                let mut built = producer.build_chunk(DESTINATION, &[], 0);
                // A full window keeps the grants at their maximum.
                built.chunk.header.credit_demands[0] = 300;
                let hash_offset = built.witness.len() - 32;
                built.witness[hash_offset..].copy_from_slice(&built.chunk.header.compute_hash().0);
                let demand_bytes = if built.witness[3] < 0x80 { 1 } else { 2 };
                built.witness.splice(3..3 + demand_bytes, encode(&Height(300)));
                chunks.insert(0, built);
            }
            fixture.include_chunks(&chunks);
            if fixture.ledger().is_stalled(DESTINATION) {
                stall_height = Height(height);
            }
            let inbox = fixture.ledger().get_inbox(DESTINATION);
            assert!(inbox.iter().map(|entry| entry.credit_count).sum::<u16>() <= 600);
            let oldest = inbox.iter().find(|entry| entry.debit_height > stall_height);
            max_age = max_age.max(oldest.map_or(0, |entry| height - entry.debit_height.0));
        }
        assert!((6..MAX_CREDIT_DELAY_BLOCKS).contains(&max_age), "seed={seed}, max_age={max_age}");
    }
}

#[test]
fn a_chunk_applies_what_is_mandatory_in_the_last_block_that_may_include_it() {
    let mut fixture = TestLedger::new(&create_config(1000, Parameters::default()));
    advance(&mut fixture, 1000, Some(0));
    (2..=5).for_each(|_| advance(&mut fixture, 0, Some(0)));
    let built = fixture.build_chunk(DESTINATION, &[], 0);
    assert_eq!(built.chunk.body.incoming[0].credits.len(), 1000 - 4 * SEGMENT_CREDITS);
    (6..=7).for_each(|_| advance(&mut fixture, 0, None));
    assert_eq!(fixture.include_chunks(&[built])[0].header.delay_blocks, 2);
}

#[test]
fn rejects_every_altered_witness_of_a_first_middle_or_last_part() {
    let mut fixture = create_stalled_ledger(ProtocolVersion::LATEST, 2 * SEGMENT_CREDITS + 1);
    for _ in 0..3 {
        let built = fixture.build_chunk(DESTINATION, &[], 0);
        assert_witness_is_exact(&fixture, &built, 1);
        fixture.include_chunks(&[built]);
    }
    assert!(fixture.batches.is_empty());
}

#[test]
fn rejects_a_repeated_or_skipped_segment() {
    let mut fixture = create_stalled_ledger(ProtocolVersion::LATEST, 4 * SEGMENT_CREDITS);
    let parts = [(); 3].map(|()| {
        let (context, built) = (fixture.context.clone(), fixture.build_chunk(DESTINATION, &[], 0));
        fixture.include_chunks(std::slice::from_ref(&built));
        (context, built.witness)
    });
    let context = &parts[1].0;
    for (_, witness) in [&parts[0], &parts[2]] {
        let witness = [&parts[1].1[..2], &witness[2..]].concat();
        let error = validate_witness(context, &witness).unwrap_err();
        assert!(matches!(error, WitnessError::Batch(_)), "{error}");
    }
}

#[test]
fn rejects_each_invalid_partial_batch() {
    let mut fixture = TestLedger::new(&create_config(200, Parameters::default()));
    (1..=3).for_each(|_| advance(&mut fixture, 200, None));
    let chunk = fixture.build_chunk(DESTINATION, &[], 0).chunk;
    let valid = chunk.header.partial_batch.unwrap();
    let newer_id = BatchId { height: Height(2), ..ID };
    let cases = [
        (ID, 128, 0, true),
        (newer_id, 64, 3, true),
        (ID, 0, 0, false),
        (ID, 65, 0, false),
        (ID, 200, 0, false),
        (ID, 256, 0, false),
        (ID, 64, 3, false),
        (newer_id, 64, 0, false),
        (BatchId { destination: SOURCE, ..ID }, 64, 0, false),
    ];
    for (id, credit_count, applied_age, is_valid) in cases {
        let mut header = chunk.header.clone();
        header.partial_batch = Some(PartialBatch { id, credit_count, ..valid });
        header.applied_ages[SOURCE.as_index()] = applied_age;
        let expected = (!is_valid).then_some(HeaderError::PartialBatch { id, credit_count });
        assert_eq!(fixture.ledger().validate_header(fixture.spec(), &header).err(), expected);
    }

    let mut overstated = chunk;
    overstated.header.partial_batch =
        Some(PartialBatch { last_key: (AccountId(398), CurrencyId(0)), ..valid });
    let error = fixture.states[0].execute_certified(fixture.spec(), &overstated).unwrap_err();
    assert!(matches!(error, ExecutionError::ChunkHash { .. }), "{error}");
}

#[test]
fn a_batch_from_before_version_3_applies_whole() {
    let config = create_config(200, Parameters::default());
    let mut fixture = TestLedger::from_version(&config, ProtocolVersion::V2);
    advance(&mut fixture, 200, None);
    fixture.include_chunks(&[]);
    Arc::make_mut(&mut fixture.context.ledger).activate_version(ProtocolVersion::V3);
    advance(&mut fixture, 200, None);
    let credit_counts = [(); 2].map(|()| {
        let chunks = fixture.include_chunks(&[fixture.build_chunk(DESTINATION, &[], 0)]);
        chunks[0].body.incoming[0].credits.len()
    });
    assert_eq!(credit_counts, [200, SEGMENT_CREDITS]);
}
