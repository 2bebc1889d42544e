//! The selection of unverified copies, and their effect on admission.

use basalt_mempool::{MAX_ORIGIN_BYTES, MAX_ORIGIN_COPIES, MAX_SENDER_COPY_BYTES, Query};
use basalt_runtime::count_heap_bytes;

use super::*;

const BYTE_BUDGET: usize = 10_000;
const ORIGINS: [ValidatorId; 2] = [ValidatorId(4), ValidatorId(5)];

impl Producer {
    /// Stores one transfer for each sender and nonce.
    fn store_copies(&mut self, origin: ValidatorId, keys: impl Iterator<Item = (u64, u64)>) {
        let copies = keys.map(|(sender, nonce)| {
            let verified = self.sign_transfer(sender, get_account(1, sender), nonce);
            (verified.signed.clone(), verified.keys.compute_fingerprint())
        });
        let copies = copies.collect();
        self.pool.store_copies(origin, copies);
    }

    /// Pools the copies that the next chunk may need, and returns the verifications of each origin.
    fn verify_copies(&mut self) -> Vec<usize> {
        let Self { fixture, pool, .. } = self;
        let batches = pool.list_copy_batches(0, |_| true).into_iter().map(|copies| {
            let origin = Origin::Replica(copies.origin);
            let mut batch = copies.check_copies(|signed| {
                check_transactions(
                    fixture.spec(),
                    &fixture.states[0],
                    fixture.ledger().height(),
                    signed,
                )
            });
            let verified_count = batch.count_unverified();
            batch.verify_together();
            for checked in batch.into_results().into_iter().flatten() {
                pool.insert(checked, origin).unwrap();
            }
            verified_count
        });
        batches.collect()
    }
}

#[test]
fn producer_verifies_little_more_than_a_chunk_of_the_oldest_copies() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    producer.store_copies(ORIGINS[0], (10..310).map(|sender| (sender, 0)));
    let verified_count = producer.verify_copies()[0];
    let executed = producer.advance();
    assert!(executed.len() > 20 && verified_count < 2 * executed.len(), "{verified_count}");
    assert_eq!(executed, Vec::from_iter((10..).take(executed.len()).map(|sender| (sender, 0))));
    assert_eq!(producer.pool.count_copies(), 300 - verified_count);
}

#[test]
fn producer_checks_only_both_ends_of_a_long_queue() {
    // A chunk has 27 typical transactions, so the ends have 112 and 56 copies.
    for (copy_count, omitted) in [(168, 0..0), (169, 112..113), (390, 112..334)] {
        let mut producer = Producer::new(400, 512, BYTE_BUDGET);
        producer.store_copies(ORIGINS[0], (0..copy_count).map(|index| (10 + index, 0)));
        let senders = (0..copy_count).filter(|index| !omitted.contains(index)).map(|one| 10 + one);
        let expected = Vec::from_iter(
            senders.map(|sender| producer.sign_transfer(sender, get_account(1, sender), 0).hash),
        );
        assert_eq!(producer.pool.list_copy_batches(0, |_| true)[0].list_hashes(), expected);
    }
}

#[test]
fn prefetched_transactions_precede_older_ones_and_follow_their_lower_nonces() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    producer.store_copies(ORIGINS[0], [(10, 0), (11, 0), (12, 0), (13, 0), (13, 1)].into_iter());
    producer.verify_copies();
    let prefetched = producer.sign_transfer(13, get_account(1, 13), 1).hash;
    let select_keys = |byte_budget| {
        let candidates = producer.pool.query_candidates(&Query {
            byte_budget,
            is_prefetched: &|hash| *hash == prefetched,
            is_executed: &|transaction| transaction.from == get_account(0, 11),
            is_segment: true,
        });
        let transactions = candidates.transactions.iter().map(|one| &one.signed.transaction);
        Vec::from_iter(transactions.map(|one| (one.from, one.replay_key.get_nonce().unwrap().0)))
    };
    let expected =
        [(13, 0), (13, 1), (10, 0), (12, 0)].map(|(sender, nonce)| (get_account(0, sender), nonce));
    assert_eq!(select_keys(BYTE_BUDGET), expected);
    assert_eq!(select_keys(1), expected[..2]);
}

#[test]
fn copy_of_a_light_sender_overtakes_the_older_ones_of_a_heavy_sender() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    producer.store_copies(ORIGINS[0], (0..400).map(|nonce| (10, nonce)).chain([(11, 0)]));
    producer.verify_copies();
    assert!(producer.advance().contains(&(11, 0)));
}

#[test]
fn flood_of_one_origin_is_limited_and_leaves_another_an_equal_share() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    let valid = producer.sign_transfer(10, get_account(1, 0), 0);
    let forged = (0..=MAX_ORIGIN_COPIES as u64).map(|nonce| {
        let mut signed = valid.signed.clone();
        signed.transaction.replay_key = basalt_types::Nonce(nonce).into();
        (signed, valid.keys.compute_fingerprint())
    });
    producer.pool.store_copies(ORIGINS[0], forged.collect());
    assert_eq!(producer.pool.count_copies(), MAX_ORIGIN_COPIES);
    producer.store_copies(ORIGINS[1], (10..20).map(|sender| (sender, 0)));
    assert_eq!(producer.verify_copies()[1], 10);
    assert_eq!(producer.advance().len(), 10);
}

#[test]
fn copies_of_an_origin_reduce_the_limit_of_clients_to_an_equal_share() {
    let [alone_count, shared_count] = [0, 1000].map(|copy_count| {
        let mut producer = Producer::new(2000, 512, BYTE_BUDGET);
        producer.store_copies(ORIGINS[0], (1000..1000 + copy_count).map(|sender| (sender, 0)));
        let is_accepted =
            |&sender: &u64| producer.submit_transfer(sender, get_account(1, sender), 0).is_ok();
        (10..1000).take_while(is_accepted).count()
    });
    assert!(shared_count.abs_diff(alone_count / 2) <= 2, "{shared_count} of {alone_count}");
}

#[test]
fn repeat_of_a_copy_enters_a_full_pool_with_the_age_of_the_copy() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    producer.store_copies(ORIGINS[0], [(399, 0)].into_iter());
    let mut results =
        (10..399).map(|sender| producer.submit_transfer(sender, get_account(1, sender), 0));
    assert!(results.any(|result| result.is_err()));
    assert_eq!(producer.submit_transfer(399, get_account(1, 399), 0), Ok(()));
    assert_eq!(producer.pool.count_copies(), 0);
    assert_eq!(producer.advance()[0], (399, 0));
}

#[test]
fn copies_are_removed_when_they_execute_or_expire() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    for origin in ORIGINS {
        producer.store_copies(origin, [(10, 0), (11, 0)].into_iter());
    }
    let hash = producer.sign_transfer(10, get_account(1, 10), 0).hash;
    producer.pool.remove(&[hash]);
    (1..100).for_each(|_| _ = producer.advance());
    assert_eq!(producer.pool.count_copies(), 1);
    producer.advance();
    assert_eq!(producer.pool.count_copies(), 0);
}

#[test]
fn copy_is_removed_when_another_transaction_uses_its_nonce() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    producer.store_copies(ORIGINS[0], [(10, 0), (10, 1)].into_iter());
    let executed = producer.sign_transfer(10, get_account(2, 10), 0).signed.clone();
    producer.pool.remove_unusable(&[executed], &producer.fixture.states[0]);
    assert_eq!(producer.pool.count_copies(), 1);
}

#[test]
fn only_the_copies_of_several_origins_are_a_backlog() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    producer.store_copies(ORIGINS[0], (100..400).map(|sender| (sender, 0)));
    producer.store_copies(ORIGINS[1], (10..15).map(|sender| (sender, 0)));
    assert!(!producer.pool.has_copy_backlog());
    producer.store_copies(ORIGINS[1], (15..40).map(|sender| (sender, 0)));
    assert!(producer.pool.has_copy_backlog());
}

/// In a congested network, a producer sends no segments while it has a backlog of copies.
#[test]
#[should_panic(expected = "known issue")]
fn forged_copies_of_two_origins_are_no_backlog() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    let valid = producer.sign_transfer(10, get_account(1, 0), 0);
    for (origin, nonces) in ORIGINS.into_iter().zip([1..301, 301..601]) {
        assert!(!producer.pool.has_copy_backlog());
        let forged = nonces.map(|nonce| {
            let mut signed = valid.signed.clone();
            signed.transaction.replay_key = basalt_types::Nonce(nonce).into();
            (signed, valid.keys.compute_fingerprint())
        });
        producer.pool.store_copies(origin, forged.collect());
    }
    assert!(!producer.pool.has_copy_backlog(), "known issue: forged copies count as a backlog");
}

#[test]
fn large_copies_of_an_origin_are_limited_by_their_bytes() {
    let mut producer = Producer::new(400, 512, BYTE_BUDGET);
    const FIRST_NONCE: u64 = 1 << 40;
    let valid = producer.sign_transfer(10, get_account(1, 0), FIRST_NONCE);
    let mut large = valid.signed.clone();
    let build_signature = |signer_index| basalt_types::KeySignature {
        signer_index,
        key_index: 0,
        signature: Signature([0; 64]),
    };
    large.signatures = (0..16).map(build_signature).collect();
    let [sender_count, max_count] =
        [MAX_SENDER_COPY_BYTES, MAX_ORIGIN_BYTES].map(|limit| limit / count_heap_bytes(&large).0);
    assert!(max_count < MAX_ORIGIN_COPIES);
    // The second round shows that a removal returns the bytes.
    for _ in 0..2 {
        for (sender, expected_count) in [(10, sender_count), (11, max_count)] {
            large.transaction.from = get_account(0, sender);
            let copies = (0..=max_count as u64).map(|nonce| {
                large.transaction.replay_key = basalt_types::Nonce(FIRST_NONCE + nonce).into();
                (large.clone(), valid.keys.compute_fingerprint())
            });
            producer.pool.store_copies(ORIGINS[0], copies.collect());
            assert_eq!(producer.pool.count_copies(), expected_count);
        }
        while let Some(batch) = producer.pool.list_copy_batches(0, |_| true).pop() {
            producer.pool.remove(&batch.list_hashes());
        }
    }
}
