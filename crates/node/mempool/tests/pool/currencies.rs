//! Overload with the largest leaves, and with a credit for each currency of a recipient.

use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::{CurrencyId, MAX_CURRENCY_COUNT, Reference};

use super::*;

#[test]
fn backlog_in_all_currencies_drains_and_credits_each_transfer_once() {
    const RECIPIENT_COUNT: u64 = 64;
    let currency_count = MAX_CURRENCY_COUNT as u64;
    // The first case is limited by bytes, and the second by grants.
    for (max_batch_credits, byte_budget) in [(2048, 30_000), (50, usize::MAX)] {
        let config = TestConfig {
            shard_count: SHARD_COUNT,
            accounts_per_shard: 2048,
            currency_count: currency_count as u8,
            parameters: Parameters { max_batch_credits, ..Parameters::default() },
            ..TestConfig::default()
        };
        let mut producer = Producer::from_config(&config, byte_budget);
        let get_credit = |index| {
            (
                get_account(1, index / currency_count * 32),
                CurrencyId((index % currency_count) as u8),
            )
        };
        let indexes = 0..RECIPIENT_COUNT * currency_count;
        let mut refused = Vec::from_iter(indexes.clone().map(|index| {
            let ((to, currency), reference) = (get_credit(index), Reference::default());
            let operation = Operation::Transfer { to, currency, amount: Amount(1), reference };
            producer.fixture.sign_operation(get_account(0, index), 0, operation)
        }));
        for step in 0..80 {
            refused.retain(|transfer| {
                producer.admit_transaction(transfer.clone(), Origin::Client).is_err()
            });
            assert!(step > 10 || !refused.is_empty(), "step {step} has no overload");
            producer.advance();
        }
        for (to, currency) in indexes.map(get_credit) {
            let balance = producer.fixture.get_account(to).get_balance(currency);
            assert_eq!(balance, Amount(OPENING_BALANCE.0 + 1), "byte_budget {byte_budget}, {to}");
        }
    }
}
