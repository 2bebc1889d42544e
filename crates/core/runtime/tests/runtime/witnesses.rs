//! Exactness and size of witnesses.

use std::{ops::Range, sync::Arc};

use basalt_runtime::testing::{TestConfig, TestLedger, derive_account_key};
use basalt_runtime::{
    Account, BuiltChunk, ExecutionError, HeaderError, ShardState, WitnessError, WitnessLimitError,
    build_chunk, compute_max_mandatory_witness_bytes, validate_witness, validate_witness_limit,
};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    AccountId, Amount, CurrencyId, DEFAULT_CREDIT_LIMIT, Height, MAX_ENCODED_CHUNK_BYTES,
    Parameters, ProtocolVersion, ShardId,
};
use proptest::prelude::*;

use crate::random_chains::RandomChain;

/// The offset of the demands while the height and the shard are below 128.
const DEMANDS_OFFSET: usize = 3;

fn validate_spliced(
    fixture: &TestLedger,
    witness: &[u8],
    range: Range<usize>,
    replacement: &[u8],
) -> WitnessError {
    let altered = [&witness[..range.start], replacement, &witness[range.end..]].concat();
    validate_witness(&fixture.context, &altered).expect_err("an altered witness must be invalid")
}

/// A producer can recompute the final chunk hash, so this error alone protects no other item.
fn is_chunk_hash_error(error: &WitnessError) -> bool {
    matches!(error, WitnessError::Execution(ExecutionError::ChunkHash { .. }))
}

pub fn assert_witness_is_exact(fixture: &TestLedger, built: &BuiltChunk, mask: u8) {
    let witness = &built.witness;
    let demands = DEMANDS_OFFSET..DEMANDS_OFFSET + fixture.states.len();
    let chunk_hash_offset = witness.len() - 32;
    // A chunk without leaves is valid for any shard, apart from its hash.
    let is_empty = built.chunk.body == Default::default();
    for offset in 0..witness.len() {
        let error =
            validate_spliced(fixture, witness, offset..offset + 1, &[witness[offset] ^ mask]);
        let is_unconstrained = is_empty || demands.contains(&offset) || offset >= chunk_hash_offset;
        assert!(is_unconstrained || !is_chunk_hash_error(&error), "offset {offset}");

        // One byte, one hash, one typical leaf, and the whole remainder.
        for byte_count in [1, 32, 48, witness.len()] {
            let item = offset..witness.len().min(offset + byte_count);
            let repeated =
                validate_spliced(fixture, witness, offset..offset, &witness[item.clone()]);
            let removed = validate_spliced(fixture, witness, item, &[]);
            assert!(
                ![repeated, removed].iter().any(is_chunk_hash_error),
                "{byte_count} bytes at {offset}"
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(8) })]

    #[test]
    fn rejects_every_altered_removed_or_added_item(seed: u64, mask in 1..=u8::MAX) {
        let mut chain = RandomChain::new(seed);
        for _ in 0..5 {
            let chunks = chain.build_chunks(1.0);
            chain.fixture.include_chunks(&chunks);
        }
        for built in chain.build_chunks(1.0) {
            assert_witness_is_exact(&chain.fixture, &built, mask);
        }
    }

    #[test]
    fn fills_the_byte_budget_without_exceeding_it(byte_budget in 100..12_000_usize) {
        let fixture = TestLedger::new(&TestConfig { accounts_per_shard: 256, ..TestConfig::default() });
        let sign_transfer = |index| fixture.sign_transfer(AccountId(index * 148 % 1024), AccountId(index), 1, 0);
        let transfers: Vec<_> = (0..200).map(sign_transfer).collect();
        for has_hints in [false, true] {
            let (context, state) = (&fixture.context, &fixture.states[0]);
            let built = build_chunk(context, state, &[], &transfers, byte_budget, has_hints)?;
            // A chunk admits its first transaction at any budget.
            let transaction_count = built.chunk.body.transactions.len();
            prop_assert!(transaction_count == 1 || built.witness.len() <= byte_budget);
            prop_assert!(transaction_count > 0 && built.witness.len() + 180 >= byte_budget);
        }
    }
}

#[test]
fn signature_hints_never_change_the_verdict() {
    let fixture = TestLedger::default();
    let (context, state) = (&fixture.context, &fixture.states[0]);
    let sign_transfer = |nonce| fixture.sign_transfer(AccountId(0), AccountId(1), 1, nonce);
    let mut transfers = Vec::from_iter((0..20).map(sign_transfer));
    let hint_offsets = 2..2 + 64 * transfers.len();
    for is_forged in [false, true] {
        Arc::make_mut(&mut transfers[7]).signed.signatures.iter_mut().next().unwrap().0[32] ^=
            u8::from(is_forged);
        let plain = fixture.build_chunk(ShardId(0), &transfers, usize::MAX);
        let mut witness =
            build_chunk(context, state, &[], &transfers, usize::MAX, true).unwrap().witness;
        assert_eq!(witness[hint_offsets.end..], plain.witness);
        let expected =
            if is_forged { Err(ExecutionError::InvalidSignature.into()) } else { Ok(plain.chunk) };
        for offset in hint_offsets.clone().step_by(31) {
            assert_eq!(validate_witness(context, &witness), expected, "offset={offset}");
            let truncated = validate_witness(context, &witness[..offset]);
            assert!(matches!(truncated, Err(WitnessError::Malformed(_))), "offset={offset}");
            witness[offset] ^= 1;
        }
    }
}

#[test]
fn rejects_more_hints_than_transactions() {
    let fixture = TestLedger::default();
    let transfer = fixture.sign_transfer(AccountId(0), AccountId(1), 1, 0);
    let built = fixture.build_chunk(ShardId(0), &[transfer], usize::MAX);
    let error = WitnessError::SurplusHints { hint_count: 2, signature_count: 1 };
    for (hint_count, expected) in [(1, Ok(built.chunk)), (2, Err(error))] {
        let hints = vec![0; 64 * usize::from(hint_count)];
        let witness = [&[0xff, hint_count], &hints[..], &built.witness].concat();
        assert_eq!(validate_witness(&fixture.context, &witness), expected);
    }
}

#[test]
fn binds_the_height_and_the_parent_block() {
    let mut fixture = TestLedger::default();
    let witness = fixture.build_chunk(ShardId(0), &[], 0).witness;
    fixture.context.parent_hash.0[0] ^= 1;
    assert!(is_chunk_hash_error(&validate_witness(&fixture.context, &witness).unwrap_err()));
    fixture.include_chunks(&[]);
    let expected = HeaderError::Height { actual: Height(1), expected: Height(2) };
    assert_eq!(validate_witness(&fixture.context, &witness), Err(expected.into()));
}

#[test]
fn rejects_a_skipped_repeated_or_missing_batch() {
    let mut fixture = TestLedger::default();
    for nonce in 0..3 {
        fixture.advance_without(
            &[ShardId(0)],
            &[fixture.sign_transfer(AccountId(1), AccountId(0), 1, nonce)],
        );
    }
    let BuiltChunk { witness, chunk, .. } = fixture.build_chunk(ShardId(0), &[], usize::MAX);
    // A batch has an inbox index, a credit of 3 bytes, the details hash and 2 proof hashes.
    let (count_offset, batch_bytes) = (DEMANDS_OFFSET + 5, 100);
    let batches: Vec<&[u8]> = witness[count_offset + 1..].chunks(batch_bytes).collect();
    let section = count_offset..count_offset + 1 + 3 * batch_bytes;

    let error = validate_spliced(
        &fixture,
        &witness,
        section.clone(),
        &[&[2], batches[0], batches[2]].concat(),
    );
    assert_eq!(error, ExecutionError::IncomingBatch { id: chunk.body.incoming[2].id }.into());
    let error =
        validate_spliced(&fixture, &witness, section, &[&[2], batches[0], batches[0]].concat());
    assert_eq!(error, WitnessError::InboxIndex { index: 0, batch_count: 3 });
    let error = validate_spliced(&fixture, &witness, count_offset..witness.len() - 32, &[0, 0]);
    assert_eq!(error, HeaderError::MandatoryBatch { id: chunk.body.incoming[0].id }.into());
}

#[test]
fn enforces_max_witness_bytes() {
    let max_witness_bytes = 4096;
    let parameters = Parameters { max_witness_bytes, ..Parameters::default() };
    let config = TestConfig { parameters, ..TestConfig::default() };
    let mut fixture = TestLedger::from_version(&config, ProtocolVersion::V4);
    let expected = ExecutionError::WitnessTooLarge { witness_bytes: 4097, max_witness_bytes };
    assert_eq!(validate_witness(&fixture.context, &[0; 4097]), Err(expected.into()));
    assert_eq!(
        validate_witness(&fixture.context, &[0; 4096]),
        Err(WitnessError::Version { version: 0 })
    );

    let transfers = Vec::from_iter(
        (0..100).map(|nonce| fixture.sign_transfer(AccountId(0), AccountId(1), 1, nonce)),
    );
    let (context, state) = (&fixture.context, &fixture.states[0]);
    let hinted = build_chunk(context, state, &[], &transfers, usize::MAX, true).unwrap();
    assert!((3840..=4096).contains(&hinted.witness.len()));
    assert_eq!(validate_witness(context, &hinted.witness), Ok(hinted.chunk));
    let plain = fixture.build_chunk(ShardId(0), &transfers, usize::MAX).witness;
    let oversized = [&[0xff, 4][..], &[0; 4 * 64], &plain].concat();
    let expected =
        ExecutionError::WitnessTooLarge { witness_bytes: oversized.len(), max_witness_bytes };
    assert_eq!(validate_witness(context, &oversized), Err(expected.into()));
    assert!((3900..=4096).contains(&fixture.advance(&transfers)[0].witness.len()));

    let required_bytes = compute_max_mandatory_witness_bytes(fixture.spec().genesis());
    let expected = WitnessLimitError { required_bytes, max_witness_bytes };
    assert_eq!(validate_witness_limit(fixture.spec().genesis()), Err(expected));
}

#[test]
fn version_5_adds_the_pointers_of_the_mandatory_credits_to_the_limit() {
    let parameters = Parameters {
        max_witness_bytes: 4096,
        min_applied_credits: 8,
        max_batch_credits: 4,
        ..Parameters::default()
    };
    let config = TestConfig { parameters, ..TestConfig::default() };
    let fixture = TestLedger::from_version(&config, ProtocolVersion::V5);
    let context = fixture.context.clone();
    let expected = ExecutionError::WitnessTooLarge { witness_bytes: 4197, max_witness_bytes: 4196 };
    assert_eq!(validate_witness(&context, &[0; 4197]), Err(expected.into()));
    assert_eq!(validate_witness(&context, &[0; 4196]), Err(WitnessError::Version { version: 0 }));

    // Transactions get none of the added bytes, and hints count toward the limit.
    let transfers = Vec::from_iter(
        (0..100).map(|nonce| fixture.sign_transfer(AccountId(0), AccountId(1), 1, nonce)),
    );
    let hinted = build_chunk(&context, &fixture.states[0], &[], &transfers, usize::MAX, true);
    let hinted = hinted.unwrap();
    assert!((3840..=4096).contains(&hinted.witness.len()));
    assert_eq!(validate_witness(&context, &hinted.witness), Ok(hinted.chunk));
    let plain = fixture.build_chunk(ShardId(0), &transfers, usize::MAX).witness;
    assert!((3900..=4096).contains(&plain.len()));
    let oversized = [&[0xff, 5][..], &[0; 5 * 64], &plain].concat();
    let expected =
        ExecutionError::WitnessTooLarge { witness_bytes: oversized.len(), max_witness_bytes: 4196 };
    assert_eq!(validate_witness(&context, &oversized), Err(expected.into()));
}

/// Returns the bytes that segment proofs add to the bound on a mandatory witness.
fn count_added_bytes(currency_count: u8, shard_count: usize, credit_limits: (u32, u16)) -> usize {
    let config = TestConfig { currency_count, ..TestConfig::default() };
    let mut genesis = TestLedger::new(&config).spec().genesis().clone();
    genesis.shards.resize(shard_count, genesis.shards[0]);
    (genesis.parameters.min_applied_credits, genesis.parameters.max_batch_credits) = credit_limits;
    let [earlier_bytes, current_bytes] =
        [ProtocolVersion::V3, ProtocolVersion::V4].map(|version| {
            genesis.version = version;
            compute_max_mandatory_witness_bytes(&genesis)
        });
    current_bytes - earlier_bytes
}

#[test]
fn the_bound_counts_segment_proofs_which_fit_the_slack_of_every_default_limit() {
    // Each of 4 parts has two varints and two paths of one hash.
    assert_eq!(count_added_bytes(1, 4, (128, 128)), 4 * (6 + 2 * 32));
    // One currency gives the smallest leaves, and so the least slack.
    for shard_count in [2, 64, basalt_types::MAX_SHARD_COUNT] {
        let fitted = (4096..=DEFAULT_CREDIT_LIMIT).step_by(1024).map(|count| (count.into(), count));
        for credit_limits in fitted.chain([(4096, 2048)]) {
            let added_bytes = count_added_bytes(1, shard_count, credit_limits);
            assert_eq!(added_bytes, 0, "shard_count {shard_count}, limits {credit_limits:?}");
        }
    }
}

#[test]
fn the_most_mandatory_credits_with_the_largest_leaves_fit_the_default_limit() {
    let config = TestConfig { currency_count: 32, ..TestConfig::default() };
    let key = derive_account_key(AccountId(0)).get_public_key();
    let recipient = Account::new(key, (0..32).map(|id| (CurrencyId(id), Amount(1 << 49))));
    // Evenly spaced recipients share the fewest proof hashes.
    let (credit_count, spacing) = (7167 + 7168 / 2, 16);
    let accounts = (0..credit_count * spacing)
        .map(|index| if index % spacing == 0 { recipient.clone() } else { Account::new(key, []) });
    let mut states = vec![ShardState::from_accounts(ShardId(0), accounts)];
    states.extend((1..4).map(|shard| config.build_state(ShardId(shard))));
    let mut genesis = config.build_genesis(&states);
    let limits = basalt_runtime::CreditLimits::fit_defaults(&genesis).unwrap();
    assert_eq!(limits.min_applied_credits, 7168);
    genesis.parameters.min_applied_credits = limits.min_applied_credits;
    genesis.parameters.max_batch_credits = limits.max_batch_credits;
    // Indivisible batches make the most credits mandatory.
    genesis.version = basalt_types::ProtocolVersion::V2;
    genesis.parameters = genesis.parameters.convert_to_version(genesis.version);
    let mut fixture = TestLedger::from_genesis(genesis.clone(), states);
    fixture.advance(&[]);

    let transfers = Vec::from_iter((0..credit_count).map(|index| {
        fixture.sign_transfer(
            AccountId(3 - index % 3),
            AccountId(4 * spacing * index),
            200,
            index / 3,
        )
    }));
    for candidates in [transfers.as_slice(), &[], &[]] {
        fixture.advance_without(&[ShardId(0)], candidates);
    }
    let built = fixture.build_chunk(ShardId(0), &[], 0);
    let credit_counts = built.chunk.body.incoming.iter().map(|batch| batch.credits.len());
    assert_eq!(Vec::from_iter(credit_counts), [3583, 3584, 3584]);
    assert!(built.witness.len() <= compute_max_mandatory_witness_bytes(&genesis));
    assert_eq!(validate_witness(&fixture.context, &built.witness), Ok(built.chunk));

    assert_eq!(validate_witness_limit(&genesis), Ok(()));
    genesis.shards.resize(basalt_types::MAX_SHARD_COUNT, genesis.shards[0]);
    let limits = basalt_runtime::CreditLimits::fit_defaults(&genesis);
    assert_eq!(limits.map(|limits| limits.min_applied_credits), Some(5120));
}

/// Each amount is in the witness once, and in the body twice: in its leg, and in the recipient's record.
#[test]
fn full_chunk_of_large_amounts_in_every_currency_stays_within_its_bound() {
    const RECIPIENT_COUNT: u64 = 20_000;
    let config = TestConfig { shard_count: 2, currency_count: 32, ..TestConfig::default() };
    let public_key = derive_account_key(AccountId(0)).get_public_key();
    let payer = Account::new(public_key, (0..32).map(|id| (CurrencyId(id), Amount(u64::MAX / 2))));
    let recipients = (0..RECIPIENT_COUNT).map(|_| Account::new(public_key, []));
    let states = vec![
        ShardState::from_accounts(ShardId(0), [payer].into_iter().chain(recipients)),
        ShardState::from_accounts(ShardId(1), [Account::new(public_key, [])]),
    ];
    let fixture = TestLedger::from_genesis(config.build_genesis(&states), states);
    let payments = Vec::from_iter((0..2 * RECIPIENT_COUNT).map(|nonce| {
        let currencies = (0..16).map(|index| 16 * (nonce % 2) as u8 + index);
        let legs = Vec::from_iter(currencies.map(|id| (0, 2 * (1 + nonce / 2), id, 1 << 49)));
        fixture.sign_operation(
            AccountId(0),
            nonce,
            basalt_runtime::testing::build_payment(&legs, None),
        )
    }));
    let built = fixture.build_chunk(ShardId(0), &payments, usize::MAX);
    assert!(built.chunk.body.transactions.len() < payments.len());
    let chunk_bytes = count_encoded_bytes(&built.chunk);
    assert!((10 << 20..=2 * built.witness.len()).contains(&chunk_bytes), "{chunk_bytes}");

    let parameters = Parameters {
        min_applied_credits: 1 << 15,
        max_batch_credits: 1 << 15,
        ..Parameters::default()
    };
    let fixture = TestLedger::new(&TestConfig { parameters, ..TestConfig::default() });
    let max_witness_bytes =
        basalt_runtime::get_max_witness_bytes(fixture.spec(), ProtocolVersion::LATEST);
    assert!(2 * max_witness_bytes as usize + (256 << 10) < MAX_ENCODED_CHUNK_BYTES);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn body_has_at_most_twice_the_bytes_of_its_witness(seed: u64) {
        let mut chain = RandomChain::new(seed);
        for _ in 0..8 {
            let chunks = chain.build_chunks(0.8);
            for built in &chunks {
                prop_assert!(count_encoded_bytes(&built.chunk.body) <= 2 * built.witness.len());
            }
            chain.fixture.include_chunks(&chunks);
        }
    }
}
