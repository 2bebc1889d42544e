//! How fast one shard with a full window of payment ids drains a backlog, through its pool and its
//! chunk builder.
//!
//! The optional arguments are the transfers per second (1,250), the seconds of the halt (60), the
//! byte budget (1,500,000), and the maximum age in seconds of an id when it is queued (0).

use std::{sync::Arc, time::Duration};

use basalt_mempool::{Mempool, Origin, check_transactions};
use basalt_runtime::benchmarking::{ACCOUNT_COUNT, Measurements, SHARD_COUNT, Workload};
use basalt_runtime::testing::{TestLedger, build_transfer};
use basalt_runtime::{BuiltChunk, VerifiedTransaction};
use basalt_types::{AccountId, PaymentId, ShardId, SignedTransaction};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SHARD: ShardId = ShardId(0);
const WINDOW_RECORDS: u64 = 1_700_000;
const FILL_BLOCKS: u64 = 360;
const FILL_INTERVAL_MS: u64 = 10_000;
const MAX_DRAIN_BLOCKS: u64 = 240;
/// Clients submit this many transfers in one request.
const REQUEST_TRANSFERS: usize = 500;

/// Advances `ledger` by a block that has only `built`. Execution checks no signature.
fn commit_chunk(ledger: &mut TestLedger, built: &BuiltChunk, interval_ms: u64) {
    let (spec, state) = (ledger.context.spec.clone(), &mut ledger.states[0]);
    state.commit(state.execute_certified(&spec, &built.chunk).unwrap());
    let next = ledger.ledger().apply_headers(&spec, &[&built.chunk.header]);
    ledger.context.ledger = Arc::new(next.unwrap());
    ledger.context.parent_timestamp_ms += interval_ms;
}

fn fill_window(ledger: &mut TestLedger, rng: &mut ChaCha8Rng) {
    for _ in 0..FILL_BLOCKS {
        let template = ledger.sign_transfer(AccountId(0), AccountId(0), 1, 0);
        let candidates = Vec::from_iter((0..WINDOW_RECORDS / FILL_BLOCKS).map(|_| {
            let created_ms =
                ledger.context.parent_timestamp_ms + rng.random_range(0..FILL_INTERVAL_MS);
            let mut candidate = VerifiedTransaction::clone(&template);
            candidate.signed.transaction.replay_key =
                PaymentId::new(created_ms, rng.random()).into();
            Arc::new(candidate)
        }));
        commit_chunk(ledger, &ledger.build_chunk(SHARD, &candidates, usize::MAX), FILL_INTERVAL_MS);
    }
}

/// Submits `payments` and returns the refused ones.
fn submit_payments(
    ledger: &TestLedger,
    pool: &mut Mempool,
    payments: &[SignedTransaction],
) -> Vec<SignedTransaction> {
    let (mut refused, height) = (Vec::new(), ledger.ledger().height());
    for request in payments.chunks(REQUEST_TRANSFERS) {
        let mut batch =
            check_transactions(ledger.spec(), &ledger.states[0], height, request.to_vec());
        pool.screen_batch(&mut batch, Origin::Client);
        batch.verify_valid_prefix();
        for (payment, result) in request.iter().zip(batch.into_results()) {
            if result.and_then(|checked| pool.insert(checked, Origin::Client)).is_err() {
                refused.push(payment.clone());
            }
        }
    }
    refused
}

fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let [rate, halt_seconds, byte_budget, max_age_seconds] =
        [1250, 60, 1_500_000, 0].map(|default| arguments.next().unwrap_or(default));
    let (mut ledger, mut rng) = (Workload::default().fixture, ChaCha8Rng::seed_from_u64(1));
    ledger.context.parent_timestamp_ms = 1_800_000_000_000;
    fill_window(&mut ledger, &mut rng);

    let (mut pool, mut queue) = (Mempool::new(ledger.spec().clone(), SHARD), Vec::new());
    let (mut measurements, byte_budget) = (Measurements::default(), byte_budget as usize);
    pool.advance(ledger.ledger(), byte_budget);
    for second in 0..halt_seconds + MAX_DRAIN_BLOCKS {
        let created = Vec::from_iter((0..rate).map(|_| {
            // A recipient on this shard stands for an incoming credit.
            let indexes = [(); 2].map(|()| rng.random_range(0..ACCOUNT_COUNT));
            let age_ms = rng.random_range(0..(max_age_seconds + 1) * 1000);
            let id = PaymentId::new(ledger.context.parent_timestamp_ms - age_ms, rng.random());
            let [from, to] =
                indexes.map(|index| AccountId::from_leaf_index(SHARD, index, SHARD_COUNT));
            ledger.sign_payment(from, id, build_transfer(to, 1)).signed.clone()
        }));
        if second < halt_seconds {
            pool.observe_height_duration(Duration::from_secs(second));
            queue.extend(submit_payments(&ledger, &mut pool, &created));
            ledger.context.parent_timestamp_ms += 1000;
            continue;
        }
        pool.advance(ledger.ledger(), byte_budget);
        queue.extend(created);
        let height = ledger.ledger().height();
        for signed in queue.iter_mut().filter(|signed| signed.transaction.expiry_height <= height) {
            let expired = signed.transaction.clone();
            let id = expired.replay_key.get_payment_id().unwrap();
            *signed = ledger.sign_payment(expired.from, id, expired.operation).signed.clone();
        }
        // As with the SDKs, each client retries once a block, independently of the others.
        queue.shuffle(&mut rng);
        queue = submit_payments(&ledger, &mut pool, &queue);
        let candidates = pool.select_candidates(byte_budget);
        let built = measurements
            .record_time("build_chunk, us", || ledger.build_chunk(SHARD, &candidates, byte_budget));
        measurements
            .record_time("execute and commit, us", || commit_chunk(&mut ledger, &built, 1000));
        measurements.record_value("transactions", built.chunk.header.transaction_count.into());
        measurements.record_value("witness, bytes", built.witness.len() as f64);
        let chain_id = ledger.spec().chain_id();
        let executed = built.chunk.body.transactions.iter();
        pool.remove(&Vec::from_iter(
            executed.map(|signed| signed.transaction.compute_hash(chain_id)),
        ));
        pool.remove(&built.invalid);
        let (block_count, backlog) = (second - halt_seconds + 1, queue.len() + pool.len());
        if backlog == 0 || block_count % 30 == 0 {
            println!("backlog after {block_count} blocks: {backlog}");
        }
        if backlog == 0 {
            break;
        }
    }
    measurements.print_medians();
}
