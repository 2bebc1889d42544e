//! Operations of every size share a chunk, a grant and the pool by what they really cost.

use basalt_mempool::ChunkCapacity;
use basalt_runtime::LOCK_LEAF_INDEX;
use basalt_runtime::testing::{build_hold, build_payment};
use basalt_types::{OpenHold, Settlement};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const STALLED_SHARD: ShardId = ShardId(1);

impl Producer {
    fn submit_operation(
        &mut self,
        sender: u64,
        nonce: u64,
        operation: Operation,
    ) -> Result<(), AdmissionError> {
        let transaction = self.fixture.sign_operation(get_account(0, sender), nonce, operation);
        self.admit_transaction(transaction, Origin::Client)
    }

    /// Submits the void of a hold that does not exist, and that debits 16 accounts of the shard.
    fn submit_void(&mut self, sender: u64, nonce: u64) -> Result<(), AdmissionError> {
        let from = get_account(0, sender);
        let legs = (0..16).map(|leg| (get_account(0, (16 * nonce + leg) * 613 % 8192).0, 1, 0, 1));
        let mut terms = build_hold(&Vec::from_iter(legs), from, 1);
        terms.valid_until_ms = Some(1);
        let transaction = self.fixture.build_transaction(from, 0, terms.clone().into());
        let hold = OpenHold { id: transaction.compute_id(self.fixture.spec().chain_id()), terms };
        self.submit_operation(
            sender,
            nonce,
            Settlement { hold, amounts: vec![Amount(0); 16] }.into(),
        )
    }
}

/// Returns a payment of `sender` with one leg to each of `recipients`, given by shard and leaf index.
fn build_legs(sender: u64, recipients: impl IntoIterator<Item = (u64, u64)>) -> Operation {
    let build_leg = |(shard, index)| (get_account(0, sender).0, get_account(shard, index).0, 0, 1);
    build_payment(&Vec::from_iter(recipients.into_iter().map(build_leg)), None)
}

#[test]
fn random_operations_at_their_extremes_overflow_no_total_and_build_valid_chunks() {
    let executed_counts = (0..200).map(|seed| {
        let mut input = [0; 1400];
        ChaCha8Rng::seed_from_u64(seed).fill(&mut input[..]);
        std::panic::catch_unwind(|| scenario::run_scenario(&input))
            .unwrap_or_else(|_| panic!("seed={seed}"))
    });
    assert!(executed_counts.sum::<usize>() > 2000);
}

#[test]
fn voids_of_invented_holds_pay_for_the_accounts_that_they_name() {
    let (mut producer, mut nonces) = (Producer::new(8192, 2048, 60_000), 0..);
    for nonce in 0..6 {
        nonces.by_ref().take(300).for_each(|nonce| _ = producer.submit_void(0, nonce));
        assert!(producer.pool.len() < 80, "a chunk has about 15 of {} voids", producer.pool.len());
        for sender in 1..60 {
            assert_eq!(
                producer.submit_transfer(131 * sender, get_account(1, sender), nonce),
                Ok(())
            );
        }
        assert_eq!(producer.advance().iter().filter(|(sender, _)| *sender != 0).count(), 59);
    }
}

#[test]
fn allowance_limits_the_backlog_only_of_transactions_that_cannot_raise_it() {
    let mut producer = Producer::new(8192, 2048, usize::MAX);
    let capacity = ChunkCapacity {
        byte_budget: 1 << 20,
        allowance_bytes: 20_000,
        allowance_bytes_per_transaction: 1024,
    };
    producer.pool.advance(producer.fixture.ledger(), capacity);
    let empty_pool = producer.pool.clone();
    assert!((0..3000).all(|nonce| producer.submit_transfer(0, AccountId(1), nonce).is_ok()));
    producer.pool = empty_pool;
    let void_count = (0..3000).take_while(|&nonce| producer.submit_void(0, nonce).is_ok()).count();
    assert!((30..60).contains(&void_count), "three allowances hold about 43: {void_count}");
}

#[test]
fn copies_in_deliveries_do_not_use_the_witness_budget() {
    let mut producer = Producer::new(64, 2048, 20_000);
    for nonce in 0..100 {
        let payment = build_legs(0, (0..16).map(|leg| (1 + leg % 3, 0)));
        assert_eq!(producer.submit_operation(0, nonce, payment), Ok(()));
    }
    assert_eq!(producer.advance().len(), 100);
}

#[test]
fn large_transactions_fill_the_pool_by_their_memory() {
    let mut producer = Producer::new(64, 2048, usize::MAX);
    let payment = build_legs(0, [(1, 0); 16]);
    let accepted =
        (0..).take_while(|&nonce| producer.submit_operation(0, nonce, payment.clone()).is_ok());
    assert!((8000..12_000).contains(&accepted.count()));
}

#[test]
fn refuses_a_transaction_that_would_expire_behind_the_backlog() {
    let mut producer = Producer::new(64, 2048, 10_000);
    (0..300).for_each(|nonce| producer.submit_transfer(1, AccountId(1), nonce).unwrap());
    let results = [(1, 4), (1, 5), (2, 3)].map(|(sender, expiry_height)| {
        let from = get_account(0, sender);
        let template =
            producer.fixture.build_transaction(from, 300, build_transfer(AccountId(1), 1));
        let transaction = Transaction { expiry_height: Height(expiry_height), ..template };
        producer.admit_transaction(producer.fixture.sign_for_all(transaction), Origin::Client)
    });
    assert_eq!(results, [Err(AdmissionError::ShardBacklog { shard: SHARD }), Ok(()), Ok(())]);
}

#[test]
fn lock_of_a_payout_waits_for_no_flood_of_declines_or_transfers() {
    for (amount, byte_budget) in [(u64::MAX, usize::MAX), (1, 10_000)] {
        let (mut producer, mut nonces) = (Producer::new(64, 2048, byte_budget), 0..);
        producer.pool.observe_chunk_latency(0, 0.5);
        for nonce in 0..4 {
            for nonce in nonces.by_ref().take(2100) {
                _ = producer.submit_operation(1, nonce, build_transfer(get_account(0, 3), amount));
            }
            let lock = build_transfer(get_account(0, LOCK_LEAF_INDEX.into()), 1);
            assert_eq!(producer.submit_operation(2, nonce, lock), Ok(()), "amount={amount}");
            assert!(producer.advance().contains(&(2, nonce)), "amount={amount}");
        }
    }
}

#[test]
fn payment_of_a_light_sender_gets_a_whole_grant_beside_a_heavy_sender() {
    let mut producer = Producer::new(512, 16, usize::MAX);
    let mut indexes = 0..;
    for step in 0..4 {
        for index in indexes.by_ref().take(60) {
            _ = producer.submit_transfer(1, get_account(1, index), index);
        }
        if step == 3 {
            let payment = build_legs(2, (400..416).map(|index| (1, index)));
            assert_eq!(producer.submit_operation(2, 0, payment), Ok(()));
        }
        assert_eq!(producer.advance().contains(&(2, 0)), step == 3);
    }
}

#[test]
fn payments_that_wait_for_a_stalled_shard_are_no_backlog_and_no_demand_elsewhere() {
    let mut producer = Producer::new(4096, 64, usize::MAX);
    (0..3).for_each(|_| drop(producer.advance_without(&[STALLED_SHARD])));
    for sender in 100..130 {
        let payment =
            build_legs(sender, (0..15).map(|leg| (2, 15 * sender + leg)).chain([(1, sender)]));
        let payment = producer.fixture.sign_operation(get_account(0, sender), 0, payment);
        assert_eq!(producer.admit_transaction(payment, FORWARDER), Ok(()));
    }
    (0..2).for_each(|_| drop(producer.advance_without(&[STALLED_SHARD])));
    assert!(producer.pool.len() > 20);
    assert_eq!(producer.fixture.ledger().get_demand(SHARD, ShardId(2)), 0);
    for nonce in 0..64 {
        assert_eq!(producer.submit_transfer(1, get_account(2, nonce), nonce), Ok(()));
    }
    assert_eq!(producer.advance_without(&[STALLED_SHARD]).len(), 64);
}

#[test]
fn payments_that_wait_for_a_stalled_shard_leave_their_source_open() {
    let mut producer = Producer::new(16_384, 64, usize::MAX);
    (0..8).for_each(|_| drop(producer.advance_without(&[STALLED_SHARD])));
    for sender in 100..12_100 {
        let payment = build_legs(sender, (0..16).map(|leg| (1, leg)));
        let payment = producer.fixture.sign_operation(get_account(0, sender), 0, payment);
        assert_eq!(producer.admit_transaction(payment, FORWARDER), Ok(()), "sender={sender}");
    }
    assert_eq!(producer.submit_transfer(1, get_account(0, 2), 0), Ok(()));
}

#[test]
fn limits_the_credits_for_a_destination_by_its_declared_window() {
    let mut producer = Producer::new(4096, 4096, usize::MAX);
    // Overdue credits that exceed the budget of shard 1 make it declare the smallest window.
    let fixture = &mut producer.fixture;
    let transfers = (0..2000)
        .map(|index| fixture.sign_transfer(get_account(2, 0), get_account(1, index), 1, index));
    let mut transfers = Vec::from_iter(transfers);
    while fixture
        .ledger()
        .get_demand(ShardId(1), ShardId(1))
        .checked_sub(1)
        .is_none_or(|window| window > 64)
    {
        let shards = fixture.spec().iter_shards();
        let build_chunk = |shard| {
            fixture.build_chunk(shard, &transfers, if shard == ShardId(1) { 1 } else { usize::MAX })
        };
        fixture.include_chunks(&Vec::from_iter(shards.map(build_chunk)));
        assert!(fixture.ledger().height() < Height(12));
        transfers.clear();
    }
    producer.pool.advance(producer.fixture.ledger(), usize::MAX);
    let accepted = (0..4096)
        .take_while(|&index| producer.submit_transfer(1, get_account(1, index), index).is_ok());
    assert!((1..200).contains(&accepted.count()));
}
