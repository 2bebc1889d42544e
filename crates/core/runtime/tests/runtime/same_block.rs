//! Credits in the block of their debit: the two forms of a chunk, and the credit witness.

use std::sync::Arc;

use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger, build_transfer};
use basalt_runtime::{
    BuiltChunk, ExecutionError, HeaderError, VerifiedBatch, WitnessError, compute_batch_hash,
    compute_details_hash, validate_transfer_witness,
};
use basalt_trie::Trie;
use basalt_types::encoding::encode;
use basalt_types::{
    AccountId, Amount, BatchId, Bitmap, Chunk, CurrencyId, DeclineReason, Hash, Height, Operation,
    Outcome, Parameters, ReceiptBatch, ReceiptDelivery, Reference, ShardId,
};

const DESTINATION: ShardId = ShardId(0);
const RECIPIENT: AccountId = AccountId(4);

fn create_ledger() -> TestLedger {
    TestLedger { has_same_block_credits: true, ..TestLedger::default() }
}

/// Builds a chunk of each shard. Shards 1 and 2 pay 10 and 20 to [`RECIPIENT`].
fn build_payments(fixture: &TestLedger) -> Vec<BuiltChunk> {
    let nonce = fixture.ledger().height().0;
    fixture.build_all_chunks(&[
        fixture.sign_transfer(AccountId(1), RECIPIENT, 10, nonce),
        fixture.sign_transfer(AccountId(2), RECIPIENT, 20, nonce),
        fixture.sign_transfer(AccountId(6), AccountId(40), 1, nonce),
        fixture.sign_transfer(AccountId(40), AccountId(3), 1, nonce),
    ])
}

/// Returns a batch with a valid proof, which no chunk has emitted.
fn invent_batch(fixture: &TestLedger, id: BatchId, operations: &[Operation]) -> Arc<VerifiedBatch> {
    let build =
        |operation: &Operation| fixture.build_transaction(AccountId(3), 0, operation.clone());
    let transfers = Vec::from_iter(operations.iter().map(build));
    let credits = transfers.iter().flat_map(basalt_runtime::TransactionRules::list_credits);
    let credits = credits.filter(|credit| credit.account.get_shard(4) == id.destination).collect();
    let details_hash = compute_details_hash(fixture.spec(), &transfers);
    let mut leaves = vec![Hash::default(); 4];
    leaves[id.destination.as_index()] = compute_batch_hash(
        fixture.ledger().rules().version,
        &ReceiptBatch { id, credits, details_hash },
    );
    let trie = Trie::from_leaves(leaves);
    let delivery = ReceiptDelivery { id, transfers, proof: trie.prove(&[id.destination.0.into()]) };
    Arc::new(VerifiedBatch::new(fixture.spec(), delivery, &trie.root()).unwrap())
}

fn list_sources(chunk: &Chunk) -> Vec<u16> {
    chunk.header.iter_credited_sources().map(|shard| shard.0).collect()
}

fn get_received_amount(fixture: &TestLedger) -> u64 {
    fixture.get_balance(RECIPIENT).0 - OPENING_BALANCE.0
}

#[test]
fn credits_land_in_the_block_of_their_debit_and_bypass_the_inbox() {
    let mut fixture = create_ledger();
    let chunks = fixture.include_chunks(&build_payments(&fixture));
    assert_eq!((list_sources(&chunks[0]), get_received_amount(&fixture)), (vec![1, 2], 30));
    assert_eq!(fixture.ledger().iter_pending_chunks().count(), 0);
    for (height, source, expected) in [(1, 1, true), (1, 3, false), (2, 1, false)] {
        let (height, source) = (Height(height), ShardId(source));
        let id = BatchId { height, source, destination: DESTINATION };
        assert_eq!(chunks[0].header.covers_batch(id), expected, "{id:?}");
    }
}

#[test]
fn an_omitted_source_delays_the_other_credits_of_its_destination_by_one_block() {
    let mut fixture = create_ledger();
    let mut built = build_payments(&fixture);
    built.remove(1);
    let chunks = fixture.include_chunks(&built);
    assert_eq!(Vec::from_iter(chunks.iter().map(list_sources)), [vec![], vec![], vec![0]]);
    assert_eq!(get_received_amount(&fixture), 0);
    let id = BatchId { height: Height(1), source: ShardId(2), destination: DESTINATION };
    assert!(!chunks[0].header.covers_batch(id));
    assert_ne!(fixture.ledger().shards()[0].last_chunk, built[0].chunk.header.compute_pointer());

    fixture.advance(&[]);
    assert_eq!(get_received_amount(&fixture), 20);
}

#[test]
fn a_credit_funds_no_transfer_of_its_own_block_but_one_of_the_next() {
    let mut fixture = create_ledger();
    let sign_spending =
        |nonce| fixture.sign_transfer(RECIPIENT, AccountId(2), OPENING_BALANCE.0 + 10, nonce);
    let [early, timely] = [0, 1].map(sign_spending);
    let payment = fixture.sign_transfer(AccountId(1), RECIPIENT, 10, 0);
    let outcomes = [vec![payment, early], vec![timely]]
        .map(|candidates| fixture.advance(&candidates)[0].chunk.body.outcomes[0]);
    assert_eq!(outcomes, [Outcome::Declined(DeclineReason::InsufficientFunds), Outcome::Applied]);
}

#[test]
fn the_producer_drops_each_invalid_batch_and_keeps_the_others() {
    let parameters = Parameters { max_batch_credits: 3, ..Parameters::default() };
    let fixture = TestLedger::new(&TestConfig { parameters, ..TestConfig::default() });
    let chunks = build_payments(&fixture);
    let id = BatchId { height: Height(1), source: ShardId(3), destination: DESTINATION };
    let pay = |number, amount| build_transfer(AccountId(number), amount);
    let (currency, reference) = (CurrencyId(2), Reference::default());
    let unknown_currency =
        Operation::Transfer { to: RECIPIENT, currency, amount: Amount(1), reference };
    let cases = [
        ("valid", id, vec![pay(0, 1), pay(4, 1), pay(60, 1)]),
        ("over the grant", id, vec![pay(0, 1), pay(4, 1), pay(8, 1), pay(12, 1)]),
        ("empty", id, vec![]),
        ("unknown account", id, vec![pay(64, 1)]),
        ("account of another shard", id, vec![pay(5, 1)]),
        ("unknown currency", id, vec![unknown_currency]),
        ("overflow", id, vec![pay(4, u64::MAX)]),
        ("own shard", BatchId { source: DESTINATION, ..id }, vec![pay(4, 1)]),
        ("unknown shard", BatchId { source: ShardId(4), ..id }, vec![pay(4, 1)]),
        ("second of a source", BatchId { source: ShardId(1), ..id }, vec![pay(4, 1)]),
        ("other height", BatchId { height: Height(2), ..id }, vec![pay(4, 1)]),
        ("other destination", BatchId { destination: ShardId(1), ..id }, vec![pay(4, 1)]),
    ];
    for (name, id, operations) in cases {
        let (mut chunks, mut batches) = (chunks.clone(), fixture.list_batches(&chunks));
        batches.push(invent_batch(&fixture, id, &operations));
        fixture.offer_batches(&mut chunks[..1], &batches);
        let (sources, amount) = if name == "valid" { (vec![1, 2, 3], 0) } else { (vec![1, 2], 30) };
        assert_eq!(list_sources(&chunks[0].chunk), sources, "{name}");
        let mut fixture = fixture.clone();
        fixture.include_chunks(&chunks);
        assert_eq!(get_received_amount(&fixture), amount, "{name}");
    }
}

#[test]
fn a_byte_budget_takes_the_smallest_batches() {
    let fixture = TestLedger::default();
    let chunks = build_payments(&fixture);
    for (byte_budget, expected) in [(0, vec![]), (400, vec![1]), (700, vec![1, 2])] {
        let (mut built, batches) = (chunks[0].clone(), fixture.list_batches(&chunks));
        built.apply_same_block_batches(&fixture.context, &fixture.states[0], &batches, byte_budget);
        assert_eq!(list_sources(&built.chunk), expected);
        assert!(built.credit_witness.unwrap().len() <= byte_budget.max(33));
    }
}

#[test]
fn no_batch_overtakes_an_older_one_of_its_source() {
    let mut fixture = TestLedger::default();
    fixture.include_chunks(&build_payments(&fixture));
    let id = BatchId { height: Height(1), source: ShardId(1), destination: DESTINATION };
    fixture.batches.remove(&id);
    fixture.has_same_block_credits = true;
    let chunk = build_payments(&fixture).remove(0).chunk;
    assert_eq!(list_sources(&chunk), [2]);

    let malformed = Err(HeaderError::CreditedSources { shard: DESTINATION, shard_count: 4 });
    let cases = [
        (4, vec![2, 3], Ok(())),
        (4, vec![1, 2], Err(HeaderError::OvertakenBatch { id })),
        (4, vec![], malformed.clone()),
        (4, vec![0], malformed.clone()),
        (5, vec![4], malformed.clone()),
        (9, vec![2], malformed),
    ];
    for (bit_count, indexes, expected) in cases {
        let mut header = chunk.header.clone();
        header.same_block_credits.as_mut().unwrap().sources.shards =
            Bitmap::from_indexes(bit_count, indexes);
        assert_eq!(fixture.ledger().validate_header(fixture.spec(), &header), expected);
    }
}

#[test]
fn rejects_every_altered_shortened_or_extended_credit_witness() {
    let fixture = create_ledger();
    let built = build_payments(&fixture).remove(0);
    let (chunk, state) = validate_transfer_witness(&fixture.context, &built.witness).unwrap();
    let validate =
        |witness: &[u8]| state.validate_credit_witness(&fixture.context, chunk.clone(), witness);
    let witness = built.credit_witness.unwrap();
    assert_eq!(validate(&witness), Ok(built.chunk));
    for index in 0..witness.len() {
        assert!(validate(&witness[..index]).is_err(), "length {index}");
        for bit in 0..8 {
            let mut altered = witness.clone();
            altered[index] ^= 1 << bit;
            assert!(validate(&altered).is_err(), "byte {index}, bit {bit}");
        }
    }
    assert!(validate(&[witness.as_slice(), &[0]].concat()).is_err());

    let max_witness_bytes = fixture.spec().parameters().max_witness_bytes;
    let witness_bytes = max_witness_bytes as usize + 1;
    let expected = ExecutionError::WitnessTooLarge { witness_bytes, max_witness_bytes };
    let oversized = vec![0; witness_bytes - built.witness.len()];
    assert_eq!(validate(&oversized), Err(WitnessError::Execution(expected)));
}

#[test]
fn rejects_a_forged_credited_leaf_under_a_matching_chunk_hash() {
    let fixture = create_ledger();
    let built = build_payments(&fixture).remove(0);
    let (chunk, state) = validate_transfer_witness(&fixture.context, &built.witness).unwrap();
    let validate =
        |witness: &[u8]| state.validate_credit_witness(&fixture.context, chunk.clone(), witness);
    let witness = built.credit_witness.unwrap();
    let balances = encode(&fixture.get_account(RECIPIENT).balances);
    let balances_offset =
        witness.windows(balances.len()).position(|bytes| bytes == balances).unwrap();
    let hash_offset = witness.len() - size_of::<Hash>();
    // The leaf's authority hash, its balances and its proof.
    for offset in balances_offset - size_of::<Hash>()..hash_offset {
        let mut forged = witness.clone();
        forged[offset] ^= 1;
        if let Err(WitnessError::Execution(ExecutionError::ChunkHash { expected, .. })) =
            validate(&forged)
        {
            forged[hash_offset..].copy_from_slice(&expected.0);
        }
        assert!(validate(&forged).is_err(), "accepted a forged leaf at offset {offset}");
    }
}

#[test]
fn the_audit_rejects_a_false_root_of_either_form() {
    let fixture = create_ledger();
    let valid = build_payments(&fixture).remove(0).chunk;
    let (mut false_credit_root, mut false_transfer_root) = (valid.clone(), valid);
    let credits = false_transfer_root.header.same_block_credits.as_mut().unwrap();
    let actual = Hash([1; 32]);
    let cases = [
        (std::mem::replace(&mut credits.transfer_root, actual), false_transfer_root),
        (std::mem::replace(&mut false_credit_root.header.state_root, actual), false_credit_root),
    ];
    for (expected, chunk) in cases {
        let error = fixture.states[0].audit_chunk(&fixture.context, &chunk).unwrap_err();
        assert_eq!(error, ExecutionError::StateRoot { actual, expected });
    }
}
