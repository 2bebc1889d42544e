//! Transfers that spend counted credits, and those that wait until a chunk has applied them.

use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::{Credit, CurrencyId, ProtocolVersion};

use super::*;

const BYTE_BUDGET: usize = 8192;

fn start_producer() -> Producer {
    let config = TestConfig { accounts_per_shard: 1024, ..TestConfig::default() };
    Producer::from_ledger(TestLedger::from_version(&config, ProtocolVersion::V5), BYTE_BUDGET)
}

fn sign_overdraft(producer: &Producer, sender: u64) -> Arc<VerifiedTransaction> {
    producer.fixture.sign_transfer(get_account(0, sender), AccountId(1), OPENING_BALANCE.0 + 5, 0)
}

/// Submits transfers of new senders until the pool refuses one, and returns their number.
fn fill_backlog(producer: &mut Producer, first_sender: u64) -> usize {
    let mut submit = |sender| producer.submit_transfer(sender, AccountId(1), 0);
    (first_sender..1024).take_while(|&sender| submit(sender).is_ok()).count()
}

#[test]
fn transfer_that_spends_a_counted_credit_keeps_its_position_before_a_backlog() {
    let (account, currency) = (get_account(0, 1), CurrencyId(0));
    for (amount, is_credit_first, expected) in [(5, true, true), (5, false, true), (4, true, false)]
    {
        let mut producer = start_producer();
        let credits = [Credit { account, currency, amount: Amount(amount) }];
        let transfer = sign_overdraft(&producer, 1);
        producer.pool.observe_counted_credits(credits.into_iter().filter(|_| is_credit_first));
        producer.admit_transaction(transfer.clone(), Origin::Client).unwrap();
        fill_backlog(&mut producer, 2);
        producer.pool.observe_counted_credits(credits.into_iter().filter(|_| !is_credit_first));
        let candidates = producer.pool.select_candidates(BYTE_BUDGET);
        assert_eq!(candidates.contains(&transfer), expected, "{amount}, {is_credit_first}");
    }
}

/// Returns a producer that lacks a counted batch, and has `overdraft_count` old transfers without funds.
fn start_producer_without_batch(overdraft_count: u64) -> Producer {
    let mut producer = start_producer();
    for sender in 0..overdraft_count {
        producer.admit_transaction(sign_overdraft(&producer, sender), Origin::Client).unwrap();
    }
    // An expected decline counts as 8 blocks younger.
    for _ in 0..10 {
        producer.fixture.advance(&[]);
    }
    let fixture = &mut producer.fixture;
    fixture.advance(&[fixture.sign_transfer(AccountId(1), get_account(0, 1000), 1, 0)]);
    fixture.batches.clear();
    fixture.advance(&[]);
    producer.pool.advance(fixture.ledger(), BYTE_BUDGET);
    producer
}

#[test]
fn waiting_transfers_take_no_capacity_from_funded_ones() {
    let [expected, actual] = [0, 40].map(|overdraft_count| {
        let mut producer = start_producer_without_batch(overdraft_count);
        let admitted_count = fill_backlog(&mut producer, 100);
        let wait_chunks = producer.pool.estimate_max_wait_chunks();
        let executed = producer.advance();
        assert_eq!(producer.pool.len(), overdraft_count as usize + admitted_count - executed.len());
        (admitted_count, wait_chunks, executed)
    });
    assert!(expected.2.len() > 10 && expected.0 > 2 * expected.2.len(), "{expected:?}");
    assert_eq!(actual, expected);
}
