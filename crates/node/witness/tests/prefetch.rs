//! Segments and deltas of real chunks.

use std::sync::Arc;

use basalt_runtime::testing::{TestConfig, TestLedger, derive_account_key};
use basalt_runtime::{
    ExecutionError, ParentState, SegmentBuilder, SegmentInput, VerifiedSegment,
    VerifiedTransaction, WitnessError, build_chunk, build_next_chunk, validate_prefetched_witness,
    validate_witness,
};
use basalt_types::{AccountId, Height, Operation, ShardId};
use basalt_witness::{decode_delta, encode_delta};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ACCOUNT_COUNT: u32 = 4096;
const SHARD: ShardId = ShardId(0);
const INVALID_SIGNATURE: WitnessError = WitnessError::Execution(ExecutionError::InvalidSignature);

type Candidates = Vec<Arc<VerifiedTransaction>>;

fn create_ledger() -> TestLedger {
    let config =
        TestConfig { shard_count: 2, accounts_per_shard: ACCOUNT_COUNT, ..TestConfig::default() };
    TestLedger::new(&config)
}

/// Returns 40 transfers from `shard` to either shard. Each `seed` has nonces of its own.
fn sign_transfers(ledger: &TestLedger, shard: u16, seed: u64) -> Candidates {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let sign_transfer = |index: u64| {
        let [from, to] = [shard, index as u16 % 2].map(|shard| {
            AccountId::from_leaf_index(ShardId(shard), rng.random_range(1..ACCOUNT_COUNT), 2)
        });
        ledger.sign_transfer(from, to, 1, 40 * seed + index)
    };
    (0..40).map(sign_transfer).collect()
}

fn build_input<'a>(ledger: &'a TestLedger, candidates: &'a Candidates) -> SegmentInput<'a> {
    SegmentInput {
        spec: ledger.spec(),
        height: ledger.ledger().height().next(),
        state: &ledger.states[0],
        update: None,
        deliveries: &[],
        candidates,
        has_hints: false,
        remaining_bytes: 0,
    }
}

fn verify_segment(ledger: &TestLedger, bytes: Vec<u8>) -> Result<VerifiedSegment, WitnessError> {
    VerifiedSegment::new(ledger.spec(), ledger.ledger().height().next(), bytes)
}

#[test]
fn segments_before_the_parent_block_leave_a_tenth_of_the_witness_to_the_delta() {
    for has_hints in [false, true] {
        let mut ledger = create_ledger();
        let previous = [0, 1].map(|shard| sign_transfers(&ledger, shard, 0)).concat();
        let previous_chunks = ledger.build_all_chunks(&previous);
        let [first, second] = [1, 2].map(|seed| sign_transfers(&ledger, 0, seed));
        let (mut builder, mut segments) = (SegmentBuilder::default(), Vec::new());
        // The pool has the previous chunk's transactions until that chunk is applied.
        let pool = [&previous[..40], &first].concat();
        let update = ledger.states[0].execute_certified(ledger.spec(), &previous_chunks[0].chunk);
        let input = SegmentInput {
            height: Height(2),
            update: Some(&update.unwrap()),
            deliveries: &previous_chunks[1].deliveries,
            has_hints,
            ..build_input(&ledger, &pool)
        };
        segments.extend(builder.build_segment(&input, 0, 8000));
        segments.extend(builder.build_segment(&input, 0, usize::MAX));
        assert_eq!(builder.build_segment(&input, 0, usize::MAX), None);
        ledger.include_chunks(&previous_chunks);
        let pool = [first, second].concat();
        let input = SegmentInput { has_hints, ..build_input(&ledger, &pool) };
        assert_eq!(builder.build_segment(&input, 1 << 20, usize::MAX), None);
        segments.extend(builder.build_segment(&input, 0, usize::MAX));
        assert_eq!(segments.len(), 3);

        let batches = Vec::from_iter(ledger.batches.values().cloned());
        let built =
            build_chunk(&ledger.context, &ledger.states[0], &batches, &pool, usize::MAX, has_hints);
        let (built, sources) = (built.unwrap(), Vec::from_iter(segments.iter().map(Vec::as_slice)));
        assert_eq!((built.chunk.body.transactions.len(), built.chunk.body.incoming.len()), (80, 1));
        let (delta, witness_bytes) = (encode_delta(&built.witness, &sources), built.witness.len());
        let segment_bytes = sources.concat().len();
        println!("witness {witness_bytes}, segments {segment_bytes}, delta {}", delta.len());
        assert!(delta.len() < witness_bytes / 10 && segment_bytes < witness_bytes * 5 / 4);
        assert_eq!(decode_delta(&delta, &sources, witness_bytes).unwrap(), built.witness);
        let verified = segments.into_iter().map(|bytes| verify_segment(&ledger, bytes).unwrap());
        let verified = Vec::from_iter(verified.map(Arc::new));
        let result = validate_prefetched_witness(&ledger.context, &built.witness, &verified);
        assert_eq!(result, Ok(built.chunk));
    }
}

#[test]
fn segments_that_expect_later_leaves_send_fewer_unused_hashes() {
    let ledger = create_ledger();
    let pool = Vec::from_iter((0..4).flat_map(|seed| sign_transfers(&ledger, 0, seed)));
    let witness = ledger.build_chunk(SHARD, &pool, usize::MAX).witness;
    let [unaware_bytes, aware_bytes] = [0, witness.len()].map(|mut remaining_bytes| {
        let mut builder = SegmentBuilder::default();
        let segments = [40, 80, 120].map(|count| {
            let candidates = pool[..count].to_vec();
            let input = SegmentInput { remaining_bytes, ..build_input(&ledger, &candidates) };
            let segment = builder.build_segment(&input, 0, usize::MAX).unwrap();
            remaining_bytes = remaining_bytes.saturating_sub(segment.len());
            segment
        });
        let sources = segments.each_ref().map(Vec::as_slice);
        let delta = encode_delta(&witness, &sources);
        assert_eq!(decode_delta(&delta, &sources, witness.len()).unwrap(), witness);
        sources.concat().len() + delta.len() - witness.len()
    });
    assert!(5 * aware_bytes < 4 * unaware_bytes, "{aware_bytes} and {unaware_bytes} added bytes");
}

#[test]
fn chunk_on_a_pending_update_equals_the_one_on_the_committed_state() {
    let mut ledger = create_ledger();
    let mut previous = [0, 1].map(|shard| sign_transfers(&ledger, shard, 0)).concat();
    // The opening adds a level to the trie.
    let opened = AccountId::from_leaf_index(SHARD, ACCOUNT_COUNT, 2);
    let public_key = derive_account_key(opened).get_public_key();
    previous.push(ledger.sign_operation(AccountId(0), 1000, Operation::OpenAccount { public_key }));
    let (base, previous_chunks) = (ledger.states[0].clone(), ledger.build_all_chunks(&previous));
    let update = base.execute_certified(ledger.spec(), &previous_chunks[0].chunk).unwrap();
    ledger.include_chunks(&previous_chunks);

    let mut candidates = [&previous[..40], &sign_transfers(&ledger, 0, 1)].concat();
    candidates.push(ledger.sign_transfer(previous[0].signed.transaction.from, opened, 1, 999));
    let expected = ledger.build_chunk(SHARD, &candidates, usize::MAX);
    assert_eq!((expected.chunk.body.transactions.len(), expected.invalid.len()), (41, 40));
    let (summary, state) = (ledger.ledger().shards()[0], ParentState::new(&base, Some(&update)));
    assert_eq!(summary.account_count, ACCOUNT_COUNT + 1);
    assert!(state.has_summary(&summary) && !ParentState::new(&base, None).has_summary(&summary));
    let batches = Vec::from_iter(ledger.batches.values().cloned());
    let built = build_next_chunk(
        &ledger.context,
        &state,
        &batches,
        Some(&candidates),
        [usize::MAX; 2],
        false,
    );
    assert_eq!(built, Ok(expected));
}

#[test]
fn segment_does_not_validate_a_signature_under_another_key() {
    let ledger = create_ledger();
    let mut candidates = sign_transfers(&ledger, 0, 0);
    let transaction = candidates[7].signed.transaction.clone();
    let forged = ledger.sign_with_key(transaction, &derive_account_key(AccountId(1)));
    let sender_keys = std::mem::replace(&mut candidates[7], forged.clone()).keys.clone();
    let build_segment = |candidates: &Candidates| {
        SegmentBuilder::default().build_segment(&build_input(&ledger, candidates), 0, usize::MAX)
    };
    // The signature is valid under the key that this segment names.
    let segment = verify_segment(&ledger, build_segment(&candidates).unwrap()).unwrap();

    candidates[7] = Arc::new(VerifiedTransaction { keys: sender_keys, ..(*forged).clone() });
    let witness = ledger.build_chunk(SHARD, &candidates, usize::MAX).witness;
    assert_eq!(validate_witness(&ledger.context, &witness), Err(INVALID_SIGNATURE));
    let result = validate_prefetched_witness(&ledger.context, &witness, &[Arc::new(segment)]);
    assert_eq!(result, Err(INVALID_SIGNATURE));
    let result = verify_segment(&ledger, build_segment(&candidates).unwrap());
    assert_eq!(result.err(), Some(INVALID_SIGNATURE));
}
