//! The replay of the two forms of a chunk with same-block credits, which versions 2 to 4 have.

use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger};
use basalt_runtime::{BuiltChunk, ExecutionError, HeaderError};
use basalt_types::{
    AccountId, BatchId, Bitmap, Chunk, DeclineReason, Hash, Height, Outcome, ProtocolVersion,
    ShardId,
};

const DESTINATION: ShardId = ShardId(0);
const RECIPIENT: AccountId = AccountId(4);

fn create_ledger() -> TestLedger {
    let fixture = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V4);
    TestLedger { has_same_block_credits: true, ..fixture }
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
fn no_batch_overtakes_an_older_one_of_its_source() {
    let mut fixture = TestLedger { has_same_block_credits: false, ..create_ledger() };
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
