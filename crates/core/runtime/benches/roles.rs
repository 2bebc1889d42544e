//! The cost of each role at 100,000 transfers/s over 200 million accounts, with cold caches.
//!
//! Every figure is a median over fresh chunks of uniform transfers with payment ids.

use std::hint::black_box;

use basalt_ledger::derive_records;
use basalt_runtime::benchmarking::{Measurements, Sample, Workload};
use basalt_runtime::testing::derive_account_key;
use basalt_runtime::{VerifiedBatch, validate_witness};
use basalt_types::ed25519::verify_batch;
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{Height, PaymentId, ProtocolVersion, Transaction};

const ACCOUNT_COUNT: u32 = 3_125_000;
const TRANSFER_COUNT: usize = 1560;
const SAMPLE_COUNT: usize = 21;
const TIMESTAMP_MS: u64 = 1_800_000_000_000;
/// Writing this many bytes evicts the state from every cache level and from the TLB.
const EVICTION_BYTES: usize = 128 << 20;

fn generate_sample(workload: &mut Workload) -> Sample {
    let mut sample = workload.generate_sample(TRANSFER_COUNT, TRANSFER_COUNT);
    for (index, candidate) in (0..).zip(&mut sample.candidates) {
        let id =
            PaymentId::new(TIMESTAMP_MS + index * 1000 / TRANSFER_COUNT as u64, rand::random());
        let transaction =
            Transaction { replay_key: id.into(), ..candidate.signed.transaction.clone() };
        let key = derive_account_key(transaction.from);
        *candidate = workload.fixture.sign_with_key(transaction, &key);
    }
    sample
}

fn main() {
    let mut workload = Workload::with_accounts(ProtocolVersion::V5, Height(86_400), ACCOUNT_COUNT);
    workload.fixture.context.parent_timestamp_ms = TIMESTAMP_MS;
    let (mut measurements, mut buffer) = (Measurements::default(), vec![1_u8; EVICTION_BYTES]);
    let mut evict = || black_box(&mut buffer).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
    for _ in 0..SAMPLE_COUNT {
        let sample = generate_sample(&mut workload);
        let (context, spec, state) = (&sample.context, &sample.context.spec, workload.state());
        evict();
        let built = measurements.record_time("build_chunk, us", || sample.build_chunk(state));
        assert_eq!(built.chunk.body.transactions.len(), TRANSFER_COUNT);
        let sizes = [built.witness.len(), count_encoded_bytes(&built.chunk.body)];
        for (name, byte_count) in ["witness, bytes", "body, bytes"].into_iter().zip(sizes) {
            measurements.record_value(name, byte_count as f64);
        }
        evict();
        let validate = || validate_witness(context, &built.witness).unwrap();
        measurements.record_time("validate_witness, us", validate);
        let claims = sample.list_signature_claims();
        assert!(measurements.record_time("primitive: signatures, us", || verify_batch(&claims)));
        evict();
        measurements.record_time("verify batches, us", || {
            for batch in &sample.batches {
                VerifiedBatch::new(spec, batch.delivery().clone(), batch.receipts_root()).unwrap();
            }
        });
        measurements
            .record_time("derive_records, us", || derive_records(spec, &built.chunk).unwrap());

        let mut replica = state.replace_accounts(state.iter_accounts().cloned().collect());
        evict();
        let execute = || replica.execute_certified(spec, &built.chunk).unwrap();
        let update = measurements.record_time("execute_certified, us", execute);
        let second_update = update.clone();
        evict();
        measurements.record_time("commit, us", || replica.commit(update));
        let mut replica = state.clone();
        evict();
        measurements.record_time("freeze, us", || replica.freeze());
        measurements.record_time("commit during a snapshot, us", || replica.commit(second_update));
    }
    println!("{TRANSFER_COUNT} uniform transfers and their credits in {ACCOUNT_COUNT} accounts");
    measurements.print_medians();
}
