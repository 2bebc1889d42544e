//! One party's load does not delay the others, and overload is served oldest first.

use basalt_runtime::MAX_NONCE_RANGES;

use super::*;

/// Submits one transfer of each of 20 senders at each of 12 heights, after `flood` has run for that
/// height, and asserts that all are in the next chunk.
fn assert_unaffected(producer: &mut Producer, mut flood: impl FnMut(&mut Producer, u64)) {
    for nonce in 0..12 {
        flood(producer, nonce);
        for sender in 0..20 {
            assert_eq!(producer.submit_transfer(sender, get_account(1, sender), nonce), Ok(()));
        }
        let executed = producer.advance();
        assert!((0..20).all(|sender| executed.contains(&(sender, nonce))), "nonce={nonce}");
        assert!(executed.len() > 20, "the flood gets the remaining capacity");
    }
}

#[test]
fn senders_with_many_nonce_ranges_do_not_delay_others() {
    let mut producer = Producer::new(256, 2048, 20_000);
    let (senders, range_count) = (100..150, MAX_NONCE_RANGES as u64 - 4);
    for sender in senders.clone().map(|index| get_account(0, index)) {
        let sign = |index| producer.fixture.sign_transfer(sender, AccountId(1), 1, 2 * index + 1);
        let transfers = Vec::from_iter((0..range_count).map(sign));
        producer.fixture.advance(&transfers);
    }
    producer.advance();
    assert_unaffected(&mut producer, |producer, step| {
        for (sender, offset) in
            senders.clone().flat_map(|sender| (0..=step).map(move |offset| (sender, offset)))
        {
            _ = producer.submit_transfer(sender, AccountId(1), 2 * range_count + offset);
        }
    });
}

#[test]
fn burst_with_sparse_nonces_leaves_the_pool_once_its_sender_has_too_many_gaps() {
    let mut producer = Producer::new(4096, 2048, usize::MAX);
    for index in 0..3000 {
        assert_eq!(producer.submit_transfer(100, get_account(1, index), 2 * index + 1), Ok(()));
    }
    let executed_count: usize = (0..3).map(|_| producer.advance().len()).sum();
    assert_eq!((executed_count, producer.pool.len()), (MAX_NONCE_RANGES, 3000 - MAX_NONCE_RANGES));
    // The sender need not have a transaction in the chunk.
    producer.pool.remove_unusable(&[], &producer.fixture.states[0]);
    assert!(producer.pool.is_empty());
}

#[test]
fn backlog_for_a_stalled_destination_does_not_delay_a_burst_for_another() {
    const STALLED_SHARD: ShardId = ShardId(1);
    let mut producer = Producer::new(4096, 2048, 200_000);
    for step in 0..12 {
        for index in 4000 * step..4000 * (step + 1) {
            let transfer =
                producer.sign_transfer(100 + index % 8, get_account(1, index % 4096), index / 8);
            _ = producer.admit_transaction(transfer, FORWARDER);
        }
        producer.advance_without(&[STALLED_SHARD]);
    }
    assert!(producer.fixture.ledger().is_stalled(STALLED_SHARD));
    assert!(producer.pool.len() > 1000, "{} transfers wait", producer.pool.len());
    for nonce in 0..500 {
        assert_eq!(producer.submit_transfer(1, get_account(2, nonce), nonce), Ok(()));
    }
    assert_eq!(producer.advance_without(&[STALLED_SHARD]).len(), 500);
}

#[test]
fn lower_nonces_of_a_busy_sender_do_not_starve_its_older_transfer() {
    let mut producer = Producer::new(64, 2048, 10_000);
    let (old_nonce, mut nonces) = (1 << 20, 0..);
    let has_executed = (0..20).any(|step| {
        for nonce in nonces.by_ref().take(400) {
            if nonce == 150 {
                assert_eq!(producer.submit_transfer(1, AccountId(1), old_nonce), Ok(()));
            }
            _ = producer.submit_transfer(1, AccountId(1), nonce);
        }
        let executed = producer.advance();
        assert!(producer.pool.len() > executed.len(), "step {step} has no backlog");
        executed.contains(&(1, old_nonce))
    });
    assert!(has_executed);
}

#[test]
fn declined_transfers_take_neither_grants_nor_bytes_from_others() {
    let mut producer = Producer::new(1024, 60, 20_000);
    // Each transfer alone is funded, but only a sender's first one is applied.
    let amount = producer.fixture.get_balance(get_account(0, 100)).0;
    assert_unaffected(&mut producer, |producer, step| {
        for index in 100..1000 {
            let (from, to) = (get_account(0, 100 + index % 10), get_account(1, index));
            let transfer =
                producer.fixture.sign_transfer(from, to, amount, 100 * step + index / 10);
            _ = producer.admit_transaction(transfer, Origin::Client);
        }
    });
}

#[test]
fn retrying_payroll_does_not_close_its_destination() {
    assert_unaffected(&mut Producer::new(2048, 60, usize::MAX), |producer, _| {
        for index in 100..1500 {
            _ = producer.submit_transfer(100, get_account(1, index), index);
        }
    });
}

#[test]
fn flooding_forwarder_is_limited_and_does_not_exclude_clients() {
    let mut producer = Producer::new(2048, 2048, 10_000);
    for expected in [Err(AdmissionError::ShardBacklog { shard: SHARD }), Ok(())] {
        for sender in 1..2048 {
            let transfer = producer.sign_transfer(sender, AccountId(1), 0);
            _ = producer.admit_transaction(transfer, FORWARDER);
        }
        assert!(producer.pool.len() < 330, "9 budgets hold about 290: {}", producer.pool.len());
        assert_eq!(producer.submit_transfer(0, AccountId(1), 0), expected);
        producer.advance();
    }
}

#[test]
fn screening_counts_its_own_batch_and_reserves_nothing() {
    let mut producer = Producer::new(1024, 2048, 10_000);
    let forge_transfer = |sender| {
        let transaction = producer.fixture.build_transaction(
            get_account(0, sender),
            0,
            build_transfer(AccountId(1), 1),
        );
        SignedTransaction { transaction, signatures: Signature([1; 64]).into() }
    };
    let forged = (0..1024).map(forge_transfer).collect();
    let mut batch = producer.screen_batch(forged, Origin::Client);
    batch.verify_valid_prefix();
    assert!((90..135).contains(&batch.count_unverified()), "3 budgets hold about 110");
    assert_eq!(producer.submit_transfer(0, AccountId(1), 0), Ok(()));
    assert!(batch.into_results().iter().all(Result::is_err));
}

/// Offers `rate` transfers at each of 20 heights to `replica_count` replicas, and retries refusals
/// after the next new ones, newest first. Returns the execution heights in order of creation.
fn run_overload(mut producer: Producer, replica_count: usize, rate: usize) -> Vec<usize> {
    let mut pools = vec![producer.pool.clone(); replica_count];
    let senders = Vec::from_iter((0..20 * rate as u64).map(|index| index * 2731 % 8192));
    let transfers = Vec::from_iter(senders.iter().map(|&sender| {
        producer.fixture.sign_transfer(get_account(0, sender), get_account(1, sender), 1, 0)
    }));
    let mut heights = vec![0; senders.len()];
    let mut refused = Vec::new();
    for height in 1..=80 {
        let created = (0..senders.len()).filter(|index| index / rate + 1 == height);
        let submitted = Vec::from_iter(created.chain(refused.drain(..).rev()));
        // Replicas forward at least five times a height.
        for indexes in submitted.chunks(submitted.len().div_ceil(5).max(1)) {
            let mut admit_at = |replica: usize, index: usize, origin| {
                std::mem::swap(&mut producer.pool, &mut pools[replica]);
                let result = producer.admit_transaction(transfers[index].clone(), origin);
                std::mem::swap(&mut producer.pool, &mut pools[replica]);
                result.is_ok()
            };
            let (accepted, others): (Vec<usize>, Vec<usize>) = indexes
                .iter()
                .partition(|&&index| admit_at(index % replica_count, index, Origin::Client));
            refused.extend(others);
            for index in accepted {
                let origin = Origin::Replica(ValidatorId((index % replica_count) as u16));
                assert!((0..replica_count).all(|replica| admit_at(replica, index, origin)));
            }
        }
        refused.sort();
        let Producer { fixture, byte_budget, .. } = &mut producer;
        let candidates = pools[height % replica_count].select_candidates(*byte_budget);
        let build_chunk = |shard| {
            fixture.build_chunk(
                shard,
                &candidates,
                if shard == SHARD { *byte_budget } else { usize::MAX },
            )
        };
        let chunks = Vec::from_iter(fixture.spec().iter_shards().map(build_chunk));
        fixture.include_chunks(&chunks);
        for SignedTransaction { transaction, .. } in &chunks[0].chunk.body.transactions {
            let sender = transaction.from.get_leaf_index(SHARD_COUNT);
            heights[senders.iter().position(|&other| other == sender).unwrap()] = height;
            pools.iter_mut().for_each(|pool| pool.remove_conflicting(transaction));
        }
        pools.iter_mut().for_each(|pool| pool.advance(fixture.ledger(), *byte_budget));
    }
    heights
}

#[test]
fn no_wait_exceeds_twice_that_of_a_fifo_queue_at_twice_the_capacity() {
    // The first case is limited by bytes, to about 50 transfers a height, and the second by grants.
    for (max_batch_credits, byte_budget) in [(2048, 14_000), (50, usize::MAX)] {
        for replica_count in [1, 4] {
            const RATE: usize = 100;
            let producer = Producer::new(8192, max_batch_credits, byte_budget);
            let heights = run_overload(producer, replica_count, RATE);
            let mut fifo_heights = heights.clone();
            fifo_heights.sort();
            let case = format!("byte_budget={byte_budget} replica_count={replica_count}");
            assert!(fifo_heights[0] > 0, "{case}: a transfer is unfinished");
            let last_height = fifo_heights[heights.len() - 1];
            assert!((37..=42).contains(&last_height), "{case} last_height={last_height}");
            let ratios = (0..heights.len()).map(|index| {
                (heights[index] - index / RATE) as f64 / (fifo_heights[index] - index / RATE) as f64
            });
            let max_ratio = ratios.fold(0.0, f64::max);
            println!("{case} last_height={last_height} max_ratio={max_ratio:.2}");
            assert!(max_ratio <= 2.0, "{case} max_ratio={max_ratio}");
        }
    }
}

/// Submits a transfer above its sender's balance.
fn submit_decline(producer: &mut Producer, sender: u64, nonce: u64) -> Result<(), AdmissionError> {
    let from = get_account(0, sender);
    let operation = build_transfer(get_account(0, 5), 1 << 50);
    let transaction = producer.fixture.build_transaction(from, nonce, operation);
    let verified = producer.fixture.sign_with_key(transaction, &derive_account_key(from));
    producer.admit_transaction(verified, Origin::Client)
}

#[test]
fn declines_fill_a_chunk_only_to_its_timely_size() {
    // The previous chunk's transactions and ratio, and the expected declines beside 100 transfers.
    for (count, ratio, expected) in [(0, 9.0, 32), (100, 1.5, 50), (100, 9.0, 300), (400, 0.3, 50)]
    {
        let mut producer = Producer::new(600, 512, 1 << 20);
        producer.pool.observe_chunk_latency(count, ratio);
        (200..600).for_each(|sender| submit_decline(&mut producer, sender, 0).unwrap());
        for sender in 10..110 {
            producer.submit_transfer(sender, get_account(1, sender), 0).unwrap();
        }
        assert_eq!(producer.advance().len(), 100 + expected, "count {count}, ratio {ratio}");
    }
}

#[test]
fn full_backlog_of_declines_refuses_only_declines() {
    let mut producer = Producer::new(600, 512, 1 << 20);
    producer.pool.observe_chunk_latency(0, 1.0);
    (0..2048)
        .for_each(|index| submit_decline(&mut producer, 100 + index % 500, index / 500).unwrap());
    assert_eq!(
        submit_decline(&mut producer, 99, 0),
        Err(AdmissionError::ShardBacklog { shard: SHARD })
    );
    assert_eq!(producer.submit_transfer(99, get_account(1, 5), 0), Ok(()));
}
