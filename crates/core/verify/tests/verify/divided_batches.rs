//! The order of credits whose batch several chunks apply.

use basalt_api::{AccountHistoryQuery, BatchTransfer, ShardHistoryQuery};
use basalt_runtime::testing::{TestConfig, build_payment};
use basalt_types::{AccountId, Height, PaymentId, ProtocolVersion, ShardId};
use basalt_verify::testing::TestChain;
use basalt_verify::{AccountEvent, ProofError, ProofVerifier, check_record_evidence};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RECIPIENT_COUNT: u64 = 100;
const DESTINATION: ShardId = ShardId(1);
const CREDIT_HEIGHT: Height = Height(1);

/// Returns a chain whose first block counts one batch, which its destination applies within `byte_budget`.
fn build_chain(seed: u64, byte_budget: usize) -> TestChain {
    let accounts_per_shard = RECIPIENT_COUNT as u32;
    let config = TestConfig { shard_count: 2, accounts_per_shard, ..TestConfig::default() };
    let (mut chain, mut random) =
        (TestChain::new(&config, ProtocolVersion::V5), ChaCha8Rng::seed_from_u64(seed));
    let mut payments = Vec::from_iter((0..60).map(|_| {
        // Near recipients make the end of a part fall between the legs of one account.
        let first_index = random.random_range(0..RECIPIENT_COUNT);
        let legs = Vec::from_iter((0..16).map(|_| {
            let index = (first_index + random.random_range(0..4)) % RECIPIENT_COUNT;
            (0, 2 * index + 1, random.random_range(0..2), random.random_range(1..10))
        }));
        let payment_id = PaymentId::new(chain.ledger.context.parent_timestamp_ms, random.random());
        chain.ledger.sign_payment(AccountId(0), payment_id, build_payment(&legs, None))
    }));
    for _ in 0..6 {
        let source = chain.ledger.build_chunk(ShardId(0), &payments, usize::MAX);
        let destination = chain.ledger.build_chunk(DESTINATION, &[], byte_budget);
        chain.include_chunks(&[source, destination]);
        payments.clear();
    }
    chain
}

/// Returns the events of the destination, and then those of each recipient, at the head of `chain`.
fn list_events(chain: &TestChain) -> Vec<Vec<AccountEvent>> {
    let verifier = ProofVerifier::new(chain.spec().clone());
    let (from_height, inbox) = (CREDIT_HEIGHT, Some(true));
    let query = ShardHistoryQuery { min_height: None, from_height, to_height: None, inbox };
    let proof = chain.prove_shard_history(DESTINATION, &query);
    let mut events = verifier.verify_shard_history(DESTINATION, &query, &proof).unwrap().events;
    events.iter_mut().for_each(|event| event.balance = None);
    let list_account_events = |index| {
        let (account, query) = (AccountId(2 * index + 1), AccountHistoryQuery::default());
        let proof = chain.prove_account_history(account, &query);
        verifier.verify_account_history(account, &query, &proof).unwrap().events
    };
    [events].into_iter().chain((0..RECIPIENT_COUNT).map(list_account_events)).collect()
}

#[test]
fn cursors_are_those_of_the_undivided_batch_at_every_head() {
    for seed in 0..4 {
        let expected = list_events(&build_chain(seed, usize::MAX));
        assert_eq!(expected[0].len(), 60 * 16);
        let chain = build_chain(seed, 0);
        let chunks = chain.blocks.iter().map(|block| &block.chunks[&DESTINATION].0);
        assert!(chunks.filter(|chunk| !chunk.body.incoming.is_empty()).count() >= 3);
        for head in (CREDIT_HEIGHT.0..=chain.height().0).map(Height) {
            let actual = list_events(&chain.clone_through(head));
            assert!(actual == expected, "seed={seed}, head={head}");
        }
    }
}

#[test]
fn credits_of_one_payment_are_by_leg_for_a_shard_and_by_currency_first_for_an_account() {
    for (index, events) in list_events(&build_chain(0, 0)).into_iter().enumerate() {
        let get_key = |event: &AccountEvent| {
            let currency = event.get_balance_change().filter(|_| index > 0).map(|one| one.0);
            (currency, event.get_posting().unwrap().leg)
        };
        let mut payments = events.chunk_by(|left, right| left.id == right.id);
        assert!(payments.all(|credits| credits.is_sorted_by_key(get_key)), "listing {index}");
    }
}

#[test]
fn record_is_invalid_if_any_copy_of_a_batch_omits_its_credit() {
    let (chain, account) = (build_chain(0, usize::MAX), AccountId(1));
    let record = chain.prove_account_history(account, &Default::default()).records.remove(0);
    let check_evidence = |evidence: &_| {
        check_record_evidence(chain.spec(), account, evidence, record.entry.chunk.records_root)
    };
    assert_eq!(check_evidence(&record.evidence), Ok(()));
    let mut copy = record.evidence.details[0].clone();
    for transfer in &mut copy.transfers {
        if let BatchTransfer::Listed(listed) = transfer {
            *transfer = BatchTransfer::Omitted(listed.compute_hash(chain.spec().chain_id()));
        }
    }
    for index in [0, 1] {
        let mut evidence = record.evidence.clone();
        evidence.details.insert(index, copy.clone());
        let expected = ProofError::Mismatch { field: "the amount of a credit" };
        assert_eq!(check_evidence(&evidence), Err(expected), "index={index}");
    }
}
