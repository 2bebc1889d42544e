//! Credit batches, inbox order and the header-level rules.

use std::sync::Arc;

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_runtime::{
    BatchError, BuildError, ExecutionError, HeaderError, VerifiedBatch, build_chunk,
};
use basalt_types::{
    AccountId, BatchId, ChunkHeader, ChunkPointer, Height, Nonce, Parameters, ProtocolVersion,
    ReceiptDelivery, ShardId,
};

const DESTINATION: ShardId = ShardId(0);

fn build_id(height: u64, source: u16) -> BatchId {
    BatchId { height: Height(height), source: ShardId(source), destination: DESTINATION }
}

/// Omits shard 0 for `block_count` heights, while each other shard sends it one credit per height.
fn build_backlog(block_count: u64) -> TestLedger {
    build_versioned_backlog(basalt_types::GENESIS_VERSION, block_count)
}

fn build_versioned_backlog(version: ProtocolVersion, block_count: u64) -> TestLedger {
    let parameters =
        Parameters { min_applied_credits: 8, max_batch_credits: 2, ..Parameters::default() };
    let mut fixture =
        TestLedger::from_version(&TestConfig { parameters, ..TestConfig::default() }, version);
    for nonce in 0..block_count {
        let transfers =
            [1, 2, 3].map(|from| fixture.sign_transfer(AccountId(from), AccountId(4), 1, nonce));
        fixture.advance_without(&[DESTINATION], &transfers);
    }
    fixture
}

fn list_applied_without(
    fixture: &TestLedger,
    withheld: BatchId,
) -> Result<Vec<BatchId>, BuildError> {
    let mut batches: Vec<Arc<VerifiedBatch>> = fixture.batches.values().rev().cloned().collect();
    batches.retain(|batch| batch.batch().id != withheld);
    let built =
        build_chunk(&fixture.context, &fixture.states[0], &batches, &[], usize::MAX, false)?;
    Ok(built.chunk.body.incoming.iter().map(|batch| batch.id).collect())
}

#[test]
fn a_withheld_batch_blocks_only_its_source_until_it_is_mandatory() {
    let withheld = build_id(1, 2);
    let expected = vec![build_id(1, 1), build_id(1, 3), build_id(2, 1), build_id(2, 3)];
    assert_eq!(list_applied_without(&build_backlog(2), withheld), Ok(expected));
    for (version, withheld) in
        [(ProtocolVersion::V2, withheld), (ProtocolVersion::V3, build_id(1, 1))]
    {
        assert_eq!(
            list_applied_without(&build_versioned_backlog(version, 3), withheld),
            Err(BuildError::MissingBatch(withheld))
        );
    }
}

#[test]
fn a_stalled_shard_gets_no_grant_and_returns_with_one_batch() {
    for (version, expected) in
        [(ProtocolVersion::V2, vec![1, 8, 3]), (ProtocolVersion::V3, vec![1; 12])]
    {
        let mut fixture = build_versioned_backlog(version, 4);
        assert_eq!(fixture.ledger().get_grants(fixture.spec(), ShardId(1)), [0, 0, 2, 2]);
        assert_eq!(fixture.ledger().iter_pending_chunks().count(), 12);
        for expected_count in expected {
            let chunks = fixture.include_chunks(&[fixture.build_chunk(DESTINATION, &[], 0)]);
            assert_eq!(chunks[0].body.incoming.len(), expected_count);
        }
        assert_eq!(fixture.get_balance(AccountId(4)).0, 1_000_012);
        assert_eq!(fixture.ledger().iter_pending_chunks().count(), 0);
    }
}

#[test]
fn optional_batches_leave_part_of_the_budget_to_transactions() {
    let fixture = build_backlog(2);
    let transfer = fixture.sign_transfer(AccountId(4), AccountId(1), 1, 0);
    let built = fixture.build_chunk(DESTINATION, &[transfer], 700);
    assert_eq!((built.chunk.body.incoming.len(), built.chunk.body.transactions.len()), (2, 1));
    assert!(built.witness.len() <= 700);
}

#[test]
fn the_audit_rejects_a_skipped_or_repeated_batch() {
    let fixture = build_backlog(2);
    let valid = fixture.build_chunk(DESTINATION, &[], usize::MAX).chunk;
    let (mut skipped, mut repeated) = (valid.clone(), valid.clone());
    skipped.body.incoming.remove(0);
    repeated.body.incoming.push(valid.body.incoming[5].clone());
    for (chunk, id) in [(skipped, build_id(2, 1)), (repeated, build_id(2, 3))] {
        let error = fixture.states[0].audit_chunk(&fixture.context, &chunk).unwrap_err();
        assert_eq!(error, ExecutionError::IncomingBatch { id });
    }
}

#[test]
fn rejects_an_altered_delivery() {
    let fixture = build_backlog(1);
    let valid = &fixture.batches[&build_id(1, 1)];
    let alterations: [fn(&mut ReceiptDelivery); 6] = [
        |delivery| delivery.transfers.clear(),
        |delivery| delivery.transfers.extend_from_within(..),
        |delivery| delivery.transfers[0].replay_key = Nonce(9).into(),
        |delivery| delivery.id.height = Height(2),
        |delivery| delivery.id.destination = ShardId(2),
        |delivery| delivery.proof[1].0[0] ^= 1,
    ];
    for alter in alterations {
        let mut delivery = valid.delivery().clone();
        alter(&mut delivery);
        let result = VerifiedBatch::new(fixture.spec(), delivery, valid.receipts_root());
        assert!(matches!(result, Err(BatchError::ReceiptsRoot { .. })), "{result:?}");
    }
}

#[test]
fn rejects_each_invalid_header_field() {
    let (fixture, shard) = (build_backlog(3), DESTINATION);
    let valid = fixture.build_chunk(shard, &[], usize::MAX).chunk.header;
    let assert_result = |alter: fn(&mut ChunkHeader), expected: Option<HeaderError>| {
        let mut header = valid.clone();
        alter(&mut header);
        assert_eq!(fixture.ledger().apply_headers(fixture.spec(), &[&header]).err(), expected);
    };
    let (other_shard, previous) =
        (ShardId(1), ChunkPointer { height: Height(1), ..valid.previous });
    assert_result(
        |header| header.shard = ShardId(4),
        Some(HeaderError::UnknownShard { shard: ShardId(4), shard_count: 4 }),
    );
    assert_result(
        |header| header.applied_ages.push(0),
        Some(HeaderError::ListLength { shard, shard_count: 4 }),
    );
    assert_result(
        |header| header.height = Height(5),
        Some(HeaderError::Height { actual: Height(5), expected: Height(4) }),
    );
    assert_result(
        |header| header.previous.height = Height(1),
        Some(HeaderError::Previous { actual: previous, expected: valid.previous }),
    );
    assert_result(
        |header| header.account_count = 15,
        Some(HeaderError::AccountCount { actual: 15, minimum: 16 }),
    );
    assert_result(|header| header.credit_counts[1] = 2, None);
    assert_result(
        |header| header.credit_counts[1] = 3,
        Some(HeaderError::GrantExceeded { destination: other_shard, credit_count: 3, grant: 2 }),
    );
    assert_result(
        |header| header.credit_counts[0] = 1,
        Some(HeaderError::GrantExceeded { destination: shard, credit_count: 1, grant: 0 }),
    );
    assert_result(|header| header.credit_demands[1] = 2, None);
    assert_result(
        |header| header.credit_demands[1] = 3,
        Some(HeaderError::DemandTooHigh { destination: other_shard, demand: 3, max_demand: 2 }),
    );
    assert_result(|header| header.applied_ages[1] = 3, None);
    assert_result(
        |header| header.applied_ages[1] = 4,
        Some(HeaderError::AppliedAge { source_shard: other_shard, age: 4 }),
    );
    assert_result(
        |header| header.applied_ages[1] = 0,
        Some(HeaderError::MandatoryBatch { id: build_id(1, 1) }),
    );

    let expected = HeaderError::ShardOrder { shard, preceding: shard };
    assert_eq!(fixture.ledger().apply_headers(fixture.spec(), &[&valid, &valid]), Err(expected));
}
