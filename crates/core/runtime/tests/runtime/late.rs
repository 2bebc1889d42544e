//! Chunks that a block includes after their execution height.

use basalt_runtime::testing::{
    OPENING_BALANCE, TestConfig, TestLedger, build_transfer, derive_account_key,
};
use basalt_runtime::{BuiltChunk, ExecutionError, HeaderError, TransactionError, validate_witness};
use basalt_types::{
    AccountId, Amount, DeclineReason, Height, Nonce, Operation, Outcome, ProtocolVersion, ShardId,
    Transaction,
};

const SOURCE: ShardId = ShardId(0);
const DESTINATION: ShardId = ShardId(1);
const SENDER: AccountId = AccountId(4);
const RECIPIENT: AccountId = AccountId(5);

/// Returns the chunks of the source and the destination at height 1. The second credits the first.
fn build_credited_pair() -> (TestLedger, BuiltChunk, BuiltChunk) {
    let fixture = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V4);
    let transfers = [fixture.sign_transfer(SENDER, RECIPIENT, 7, 0)];
    let mut chunks =
        [SOURCE, DESTINATION].map(|id| fixture.build_chunk(id, &transfers, usize::MAX));
    let batches = fixture.list_batches(&chunks);
    fixture.offer_batches(&mut chunks, &batches);
    let [source, destination] = chunks;
    (fixture, source, destination)
}

#[test]
fn credits_once_for_every_pair_of_inclusion_heights() {
    for (source_height, destination_height) in (1..=3).flat_map(|a| (1..=3).map(move |b| (a, b))) {
        let (mut fixture, source, destination) = build_credited_pair();
        for height in 1..=3 {
            let chunks = [(source_height, &source), (destination_height, &destination)];
            let due = chunks.into_iter().filter(|&(due_height, _)| due_height == height);
            for chunk in fixture.include_chunks(&Vec::from_iter(due.map(|(_, c)| c.clone()))) {
                let heights = (chunk.header.height, chunk.header.get_execution_height());
                assert_eq!(heights, (Height(height), Height(1)));
            }
        }
        let credited_balance = Amount(OPENING_BALANCE.0 + 7);
        let is_kept = source_height <= destination_height;
        assert_eq!(fixture.get_balance(RECIPIENT) == credited_balance, is_kept);
        let inbox = fixture.ledger().get_inbox(DESTINATION);
        let heights =
            Vec::from_iter(inbox.iter().map(|entry| (entry.id.height, entry.debit_height)));
        assert_eq!(
            heights,
            Vec::from_iter((!is_kept).then_some((Height(1), Height(source_height))))
        );
        fixture.advance(&[]);
        assert_eq!(fixture.get_balance(RECIPIENT), credited_balance);
        assert_eq!(fixture.ledger().iter_pending_chunks().count(), 0);
    }
}

#[test]
fn a_late_chunk_leaves_the_later_batch_of_a_credited_source_in_the_inbox() {
    let (mut fixture, source, destination) = build_credited_pair();
    fixture.include_chunks(&[source]);
    let transfers = [fixture.sign_transfer(SENDER, RECIPIENT, 100, 1)];
    fixture.include_chunks(&[fixture.build_chunk(SOURCE, &transfers, usize::MAX)]);
    fixture.include_chunks(&[destination]);
    assert_eq!(fixture.get_balance(RECIPIENT), Amount(OPENING_BALANCE.0 + 7));
    fixture.advance(&[]);
    assert_eq!(fixture.get_balance(RECIPIENT), Amount(OPENING_BALANCE.0 + 107));
}

#[test]
fn rejects_a_delay_of_three_blocks_and_a_chunk_that_executed_before_its_predecessor_was_final() {
    let (mut fixture, source, _) = build_credited_pair();
    let (mut header, expected) = (source.chunk.header.clone(), Height(2));
    (0..3).for_each(|_| drop(fixture.include_chunks(&[])));
    assert_eq!(header.set_inclusion_height(Height(4)), None);
    (header.height, header.delay_blocks) = (Height(4), 3);
    let error = HeaderError::ExecutionHeight {
        execution_height: Height(1),
        min_execution_height: expected,
    };
    assert_eq!(fixture.ledger().validate_header(fixture.spec(), &header), Err(error));

    fixture.advance(&[]);
    let mut header = fixture.build_chunk(SOURCE, &[], usize::MAX).chunk.header;
    header.delay_blocks = 1;
    let error = HeaderError::ExecutionHeight {
        execution_height: Height(4),
        min_execution_height: Height(5),
    };
    assert_eq!(fixture.ledger().validate_header(fixture.spec(), &header), Err(error));
}

#[test]
fn executes_no_transaction_that_expires_before_the_last_inclusion_height() {
    let mut fixture = TestLedger::default();
    let candidates = [(0, 2), (1, 3)].map(|(nonce, expiry_height)| {
        let transaction = fixture.build_transaction(SENDER, nonce, build_transfer(RECIPIENT, 1));
        fixture.sign_with_key(
            Transaction { expiry_height: Height(expiry_height), ..transaction },
            &derive_account_key(SENDER),
        )
    });
    let mut built = fixture.build_chunk(SOURCE, &candidates, usize::MAX);
    assert_eq!(built.chunk.body.transactions, [candidates[1].signed.clone()]);

    // The same witness, one height later.
    fixture.include_chunks(&[]);
    built.witness[1] = 2;
    let error = TransactionError::Expired { expiry_height: Height(3), height: Height(4) };
    let expected = ExecutionError::Transaction { index: 0, error };
    assert_eq!(validate_witness(&fixture.context, &built.witness), Err(expected.into()));
}

#[test]
fn a_chunk_from_before_version_3_keeps_the_deadlines_of_its_own_height() {
    for (version, last_height) in
        [(ProtocolVersion::V1, 1), (ProtocolVersion::V2, 1), (ProtocolVersion::V3, 3)]
    {
        let mut fixture = TestLedger::from_version(&TestConfig::default(), version);
        let transaction = fixture.build_transaction(SENDER, 1, build_transfer(RECIPIENT, 1));
        let transaction = Transaction { expiry_height: Height(last_height), ..transaction };
        fixture.advance(&[fixture.sign_with_key(transaction, &derive_account_key(SENDER))]);
        assert_eq!(fixture.get_balance(SENDER), Amount(OPENING_BALANCE.0 - 1));
        let nonces = &fixture.get_account(SENDER).authority.nonces;
        let is_gap_open = |height| nonces.validate(Nonce(0), Height(height), 4).is_ok();
        assert_eq!([last_height + 4, last_height + 5].map(is_gap_open), [true, false]);
    }
}

#[test]
fn an_omitted_source_keeps_its_grants_and_their_space_is_not_granted_again() {
    let mut fixture = TestLedger::new(&TestConfig { shard_count: 3, ..TestConfig::default() });
    let get_grant = |fixture: &TestLedger, source| {
        u32::from(fixture.ledger().get_grants(fixture.spec(), ShardId(source))[1])
    };
    let held_grant = get_grant(&fixture, 0);
    for _ in 0..3 {
        // The destination declares a window of 2,000, whose free space the other two sources share.
        let mut chunks = [1, 2].map(|shard| fixture.build_chunk(ShardId(shard), &[], usize::MAX));
        chunks[0].chunk.header.credit_demands[1] = 2000;
        let headers = chunks.each_ref().map(|built| &built.chunk.header);
        let ledger = fixture.ledger().apply_headers(fixture.spec(), &headers).unwrap();
        assert_eq!(u32::from(ledger.get_grants(fixture.spec(), SOURCE)[1]), get_grant(&fixture, 0));
        assert_eq!(
            held_grant + u32::from(ledger.get_grants(fixture.spec(), ShardId(2))[1]) * 2,
            4000
        );
        fixture.advance_without(&[SOURCE], &[]);
    }
    assert_eq!(get_grant(&fixture, 0), held_grant);
    fixture.advance_without(&[SOURCE], &[]);
    assert_ne!(get_grant(&fixture, 0), held_grant, "a stalled source holds a grant for good");
}

/// Returns the account that the next opening of the destination gets.
fn get_next_account(fixture: &TestLedger) -> AccountId {
    let account_count = fixture.ledger().shards()[DESTINATION.as_index()].account_count;
    AccountId::from_leaf_index(DESTINATION, account_count, fixture.spec().shard_count())
}

#[test]
fn only_a_late_version_4_chunk_is_invalid_once_a_recipient_that_it_declined_is_opened() {
    for (version, leaf_offset, is_valid) in [
        (ProtocolVersion::V4, 0, false),
        (ProtocolVersion::V4, 1, true),
        (ProtocolVersion::V3, 0, true),
        (ProtocolVersion::V5, 0, true),
    ] {
        let mut fixture = TestLedger::from_version(&TestConfig::default(), version);
        let shard_count = u64::from(fixture.spec().shard_count());
        let account = AccountId(get_next_account(&fixture).0 + leaf_offset * shard_count);
        let recipients = [AccountId(account.0 + 9 * shard_count), account];
        let transfers =
            [0, 1].map(|index| fixture.sign_transfer(SENDER, recipients[index], 7, index as u64));
        let mut chunk = fixture.build_chunk(SOURCE, &transfers, usize::MAX).chunk;
        assert_eq!(chunk.body.outcomes, [Outcome::Declined(DeclineReason::UnknownRecipient); 2]);

        let registrar = fixture.spec().get_registrar_account(DESTINATION);
        let public_key = derive_account_key(account).get_public_key();
        let opening = fixture.sign_operation(registrar, 0, Operation::OpenAccount { public_key });
        fixture.advance_without(&[SOURCE], &[opening]);
        chunk.header.set_inclusion_height(Height(2)).unwrap();
        assert_eq!(
            fixture.ledger().validate_header(fixture.spec(), &chunk.header),
            if is_valid { Ok(()) } else { Err(HeaderError::OpenedRecipient { account }) },
            "version {version}, leaf_offset {leaf_offset}"
        );
    }
}

#[test]
fn the_chunk_after_an_omission_declines_an_unknown_recipient_if_no_account_was_opened() {
    let mut fixture = TestLedger::default();
    fixture.advance_without(&[SOURCE], &[]);
    let transfers = [fixture.sign_transfer(SENDER, get_next_account(&fixture), 7, 0)];
    let outcomes = fixture.build_chunk(SOURCE, &transfers, usize::MAX).chunk.body.outcomes;
    assert_eq!(outcomes, [Outcome::Declined(DeclineReason::UnknownRecipient)]);
}

#[test]
fn a_version_4_chunk_after_an_omission_with_an_opening_leaves_an_unknown_recipient_to_the_next_one()
{
    let mut fixture = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V4);
    let registrar = fixture.spec().get_registrar_account(DESTINATION);
    let public_key = derive_account_key(get_next_account(&fixture)).get_public_key();
    let opening = fixture.sign_operation(registrar, 0, Operation::OpenAccount { public_key });
    fixture.advance_without(&[SOURCE], &[opening]);
    fixture.advance_without(&[SOURCE], &[]);
    let transfers = [fixture.sign_transfer(SENDER, get_next_account(&fixture), 7, 0)];
    let built = fixture.build_chunk(SOURCE, &transfers, usize::MAX);
    assert_eq!((built.chunk.body.outcomes.len(), built.invalid.len()), (0, 0));
    fixture.include_chunks(&[built]);
    let outcomes = fixture.build_chunk(SOURCE, &transfers, usize::MAX).chunk.body.outcomes;
    assert_eq!(outcomes, [Outcome::Declined(DeclineReason::UnknownRecipient)]);
}

#[test]
fn declines_an_unknown_recipient_although_each_block_without_its_shard_opens_an_account() {
    let mut fixture = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V5);
    let registrar = fixture.spec().get_registrar_account(DESTINATION);
    let transfers = [fixture.sign_transfer(SENDER, AccountId(1_000_001), 7, 0)];
    for nonce in 0..1000 {
        let public_key = derive_account_key(get_next_account(&fixture)).get_public_key();
        let opening =
            fixture.sign_operation(registrar, nonce, Operation::OpenAccount { public_key });
        fixture.advance_without(&[SOURCE], &[opening]);
        let built = fixture.build_chunk(SOURCE, &transfers, usize::MAX);
        if built.chunk.body.outcomes == [Outcome::Declined(DeclineReason::UnknownRecipient)] {
            return;
        }
        assert!(built.invalid.is_empty(), "{:?} after {nonce} cycles", built.invalid);
        fixture.include_chunks(&[built]);
    }
    panic!("the transfer is still pending");
}

#[test]
fn an_update_of_the_endorsed_form_applies_to_each_form_of_that_chunk_only() {
    let fixture = TestLedger::default();
    let (spec, state) = (fixture.spec(), &fixture.states[SOURCE.as_index()]);
    let [endorsed, other] = [7, 8].map(|amount| {
        let transfers = [fixture.sign_transfer(SENDER, RECIPIENT, amount, 0)];
        fixture.build_chunk(SOURCE, &transfers, usize::MAX).chunk
    });
    let prepared = state.execute_certified(spec, &endorsed).unwrap();
    for height in [1, 2, 3].map(Height) {
        let [mut chunk, mut other] = [endorsed.clone(), other.clone()];
        chunk.header.set_inclusion_height(height).unwrap();
        other.header.set_inclusion_height(height).unwrap();
        let [mut actual, mut expected] = [state.clone(), state.clone()];
        actual.commit(prepared.clone().into_form(&chunk.header).unwrap());
        expected.commit(state.execute_certified(spec, &chunk).unwrap());
        assert_eq!(actual, expected);
        assert!(prepared.clone().into_form(&other.header).is_none());
    }
}

/// Version 2 dates a nonce gap two blocks earlier, and so before the previous gap of the account.
#[test]
fn early_execution_refuses_a_header_with_an_older_version_or_execution_height() {
    let mut fixture = TestLedger::default();
    fixture.advance(&[fixture.sign_transfer(SENDER, RECIPIENT, 1, 10)]);
    let transfers = [fixture.sign_transfer(SENDER, RECIPIENT, 1, 20)];
    let valid = fixture.build_chunk(SOURCE, &transfers, usize::MAX).chunk;
    let [mut older_version, mut older_height] = [valid.clone(), valid.clone()];
    older_version.header.version = ProtocolVersion::V2;
    older_height.header.delay_blocks = 2;
    // The chunk stays includable for two more blocks.
    for is_includable in [true, true, true, false] {
        let state = &fixture.states[SOURCE.as_index()];
        assert_eq!(state.execute_includable(&fixture.context, &valid).is_ok(), is_includable);
        for chunk in [&older_version, &older_height] {
            let error = state.execute_includable(&fixture.context, chunk).unwrap_err();
            assert!(matches!(error, ExecutionError::Header(_)), "{error}");
        }
        fixture.include_chunks(&[]);
    }
}

#[test]
fn early_execution_refuses_a_body_that_no_witness_could_have() {
    let parameters = basalt_types::Parameters { max_witness_bytes: 1 << 20, ..Default::default() };
    let config = TestConfig {
        shard_count: 2,
        accounts_per_shard: 40_000,
        parameters,
        ..TestConfig::default()
    };
    let mut fixture = TestLedger::new(&config);
    fixture.advance(&[fixture.sign_transfer(SENDER, RECIPIENT, 1, 10)]);
    let valid = fixture.build_chunk(DESTINATION, &[], usize::MAX).chunk;
    let state = &fixture.states[DESTINATION.as_index()];
    assert!(state.execute_includable(&fixture.context, &valid).is_ok());

    let (mut chunk, credit) = (valid.clone(), valid.body.incoming[0].credits[0]);
    let build_credit =
        |index: u64| basalt_types::Credit { account: AccountId(2 * index + 1), ..credit };
    chunk.body.incoming[0].credits = (0..40_000).map(build_credit).collect();
    let error = state.execute_includable(&fixture.context, &chunk).unwrap_err();
    assert!(matches!(error, ExecutionError::WitnessTooLarge { .. }), "{error}");

    let mut chunks = [(); 3].map(|()| valid.clone());
    chunks[1].body.incoming[0].credits = vec![credit; basalt_types::MAX_CHUNK_ITEMS + 1];
    chunks[2].body.records = vec![Default::default(); 40_000];
    let results = chunks.map(|chunk| basalt_runtime::may_fit_witness(fixture.spec(), &chunk));
    assert_eq!(results, [true, false, false]);
}
