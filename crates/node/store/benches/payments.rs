//! The cost of payment ids on a shard with a full payment set: witness bytes and CPU time against
//! nonces, resident memory, and the bytes that each snapshot writes.
//!
//! The optional arguments are the number of ids per block in the set (390), the maximum further
//! lag of a client's clock in milliseconds (0), and the transfers of the measured chunks (390).

use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_runtime::benchmarking::{Measurements, Sample, Workload};
use basalt_runtime::testing::{TestLedger, build_transfer, derive_account_key};
use basalt_runtime::{VerifiedTransaction, validate_witness};
use basalt_store::{DiskFileSystem, SnapshotStore, Store, StoreOptions};
use basalt_types::{AccountId, Nonce, PaymentId, ReplayKey, ShardId, Transaction};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SHARD: ShardId = ShardId(0);
const FILL_BLOCKS: u64 = 3600;
const SNAPSHOT_INTERVAL_BLOCKS: u64 = 256;
const SAMPLE_COUNT: usize = 41;

/// Returns the creation time of an id that arrives in the second after `now_ms`. Its latency is 20
/// to 200 ms, its client's clock is off by up to 100 ms, and 1% are retries after up to 10 s.
fn draw_creation_time(rng: &mut ChaCha8Rng, now_ms: u64) -> u64 {
    let retry_ms = if rng.random_bool(0.01) { rng.random_range(0..10_000) } else { 0 };
    let clock_ms = now_ms - 100 + rng.random_range(0..200) + rng.random_range(0..1000);
    clock_ms - rng.random_range(20..200) - retry_ms
}

/// Returns the number in the line of `/proc/self/{file}` that starts with `name`.
fn read_process_counter(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    value.map_or(f64::NAN, |value| value.parse().unwrap())
}

/// Executes an hour of payments. Execution on the full state checks no signature.
fn fill_set(
    ledger: &mut TestLedger,
    snapshots: &SnapshotStore,
    ids_per_block: usize,
    measurements: &mut Measurements,
    mut draw_id: impl FnMut(u64) -> PaymentId,
) {
    let spec = ledger.spec().clone();
    for block in 1..=FILL_BLOCKS {
        let template = ledger.sign_operation(AccountId(64), 0, build_transfer(AccountId(128), 1));
        let candidates = Vec::from_iter((0..ids_per_block).map(|_| {
            let mut candidate = VerifiedTransaction::clone(&template);
            candidate.signed.transaction.replay_key =
                draw_id(ledger.context.parent_timestamp_ms).into();
            Arc::new(candidate)
        }));
        let chunk = ledger.build_chunk(SHARD, &candidates, usize::MAX).chunk;
        let state = &mut ledger.states[0];
        state.commit(state.execute_certified(&spec, &chunk).unwrap());
        if block % SNAPSHOT_INTERVAL_BLOCKS == 0 {
            let start_bytes = read_process_counter("io", "wchar:");
            measurements.record_time("snapshot, us", || snapshots.write(&state.freeze()).unwrap());
            let written_bytes = read_process_counter("io", "wchar:") - start_bytes;
            measurements.record_value("snapshot, written MB", written_bytes / 1e6);
        }
        ledger.context.ledger =
            Arc::new(ledger.ledger().apply_headers(&spec, &[&chunk.header]).unwrap());
        ledger.context.parent_timestamp_ms += 1000;
    }
}

/// Measures `sample` with the replay key that `draw_key` returns for each sender.
fn measure_sample(
    workload: &Workload,
    sample: &mut Sample,
    measurements: &mut Measurements,
    mut draw_key: impl FnMut(AccountId) -> ReplayKey,
) {
    for candidate in &mut sample.candidates {
        let transaction @ Transaction { from, .. } = candidate.signed.transaction.clone();
        let transaction = Transaction { replay_key: draw_key(from), ..transaction };
        *candidate = workload.fixture.sign_with_key(transaction, &derive_account_key(from));
    }
    let built =
        measurements.record_time("build_chunk, us", || sample.build_chunk(workload.state()));
    measurements.record_value("witness, bytes", built.witness.len() as f64);
    measurements.record_value("transactions", built.chunk.header.transaction_count.into());
    measurements.record_time("validate_witness, us", || {
        validate_witness(&sample.context, &built.witness).unwrap()
    });
}

fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let (ids_per_block, skew_ms) = (arguments.next().unwrap_or(390), arguments.next().unwrap_or(0));
    let transfer_count = arguments.next().unwrap_or(390) as usize;
    let (mut workload, mut rng) = (Workload::default(), ChaCha8Rng::seed_from_u64(1));
    workload.is_skewed = true;
    workload.fixture.context.parent_timestamp_ms = 1_800_000_000_000;
    let mut draw_id = |now_ms, max_age_ms| {
        let age_ms = rng.random_range(0..=max_age_ms);
        PaymentId::new(draw_creation_time(&mut rng, now_ms) - age_ms, rng.random())
    };
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DiskFileSystem::new(directory.path()));
    let store = Store::open(
        file_system,
        workload.fixture.spec().chain_id(),
        &[SHARD],
        StoreOptions::default(),
    )
    .unwrap();

    let (mut fill, start_kb) = (Measurements::default(), read_process_counter("status", "VmRSS:"));
    let snapshots = store.get_shard(SHARD).unwrap().snapshots();
    fill_set(&mut workload.fixture, snapshots, ids_per_block as usize, &mut fill, |now_ms| {
        draw_id(now_ms, skew_ms)
    });
    fill.record_value("records", workload.state().summary().payments.record_count as f64);
    fill.record_value(
        "added peak memory, MB",
        (read_process_counter("status", "VmHWM:") - start_kb) * 1024.0 / 1e6,
    );
    fill.print_medians();
    workload.end_stalls();

    let now_ms = workload.fixture.context.parent_timestamp_ms;
    let mut cases =
        [("nonces", None), ("new ids", Some(skew_ms)), ("scattered ids", Some(3_500_000))]
            .map(|(name, max_age_ms)| (name, max_age_ms, Measurements::default()));
    for _ in 0..SAMPLE_COUNT {
        let mut sample = workload.generate_sample(transfer_count, transfer_count);
        for (_, max_age_ms, measurements) in &mut cases {
            let mut nonces = BTreeMap::new();
            measure_sample(&workload, &mut sample, measurements, |from| match *max_age_ms {
                Some(max_age_ms) => draw_id(now_ms, max_age_ms).into(),
                None => {
                    Nonce(*nonces.entry(from).and_modify(|nonce| *nonce += 1).or_insert(0)).into()
                }
            });
        }
    }
    for (name, _, measurements) in cases {
        println!("\n{name}");
        measurements.print_medians();
    }
}
