//! Witness size and the cost of each role, beside their primitives and a Patricia trie.
//!
//! Every figure is a median over fresh random chunks. The compared steps alternate within each
//! sample, so that other load on the machine affects them alike.

mod half_aggregation;
mod patricia;

use std::hint::black_box;

use basalt_runtime::benchmarking::{
    ACCOUNT_COUNT, Measurements, Sample, Workload, measure_hashing,
};
use basalt_runtime::{Account, ShardState, validate_witness};
use basalt_trie::{LeafHasher, Trie, compute_root};
use basalt_types::ed25519::{has_ifma, verify_batch};
use basalt_types::encoding::{decode, encode};
use basalt_types::{Hash, HashDomain, ShardId};
use borsh::BorshSerialize;

use crate::half_aggregation::{aggregate_signatures, verify_aggregate};
use crate::patricia::PatriciaState;

const TRANSFER_COUNT: usize = 400;
const CHUNK_SAMPLE_COUNT: usize = 101;
const PROOF_SAMPLE_COUNT: usize = 21;
/// Writing this many bytes evicts the state from every cache level.
const EVICTION_BYTES: usize = 256 << 20;

fn measure_signatures(measurements: &mut Measurements, sample: &Sample) {
    let claims = sample.list_signature_claims();
    assert!(measurements.record_time("primitive: signatures, us", || verify_batch(&claims)));
    let aggregate = aggregate_signatures(&claims);
    assert!(
        measurements
            .record_time("half-aggregated signatures, us", || verify_aggregate(&claims, aggregate))
    );
}

fn measure_chunks(measurements: &mut Measurements, workload: &mut Workload) {
    let warmup_sample = workload.generate_sample(TRANSFER_COUNT, TRANSFER_COUNT);
    let mut eviction_buffer = vec![0_u8; EVICTION_BYTES];
    for _ in 0..CHUNK_SAMPLE_COUNT {
        let (sample, state) =
            (workload.generate_sample(TRANSFER_COUNT, TRANSFER_COUNT), workload.state());
        let (context, mut replica) = (&sample.context, state.clone());
        measurements.record_time("grants of one block, us", || {
            context.ledger.get_grants(&context.spec, ShardId(0))
        });
        black_box(&mut eviction_buffer).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        measurements.record_time("build_chunk, cold, us", || sample.build_chunk(state));
        let built = measurements.record_time("build_chunk, warm, us", || sample.build_chunk(state));
        assert_eq!(built.chunk.body.transactions.len(), TRANSFER_COUNT);
        measurements.record_value("witness, bytes", built.witness.len() as f64);

        // Without this run, only the first step would pay for reloading the evicted curve code.
        measure_signatures(&mut Measurements::default(), &warmup_sample);
        let chunk = measurements
            .record_time("validate_witness, us", || validate_witness(context, &built.witness));
        measure_signatures(measurements, &sample);
        measure_hashing(measurements, &sample, &built);
        assert_eq!(chunk.as_ref(), Ok(&built.chunk));

        let update = measurements.record_time("execute_certified, us", || {
            replica.execute_certified(&context.spec, &built.chunk)
        });
        measurements
            .record_time("commit, all pages shared, us", || replica.commit(update.unwrap()));
        measurements.record_time("freeze, us", || replica.freeze());
    }
}

/// Decodes accounts and their proof, and returns the root that they imply.
fn compute_proved_root(indexes: &[u32], encoded_accounts: &[u8], proof: &[Hash]) -> Hash {
    let accounts: Vec<Account> = decode(encoded_accounts).unwrap();
    let [mut authorities, mut leaves] = [(); 2].map(|()| LeafHasher::with_capacity(accounts.len()));
    for account in &accounts {
        let input =
            (HashDomain::AccountAuthority as u8, account.public_key(), &account.authority.nonces);
        authorities.push(|buffer| input.serialize(buffer).unwrap());
    }
    for (account, authority_hash) in accounts.iter().zip(authorities.finalize()) {
        let input = (HashDomain::AccountLeaf as u8, authority_hash, &account.balances);
        leaves.push(|buffer| input.serialize(buffer).unwrap());
    }
    let leaves = Vec::from_iter(indexes.iter().copied().zip(leaves.finalize()));
    compute_root(ACCOUNT_COUNT, &leaves, proof).unwrap()
}

/// Compares proofs of the same complete accounts in both tries.
fn measure_state_proofs(measurements: &mut Measurements, workload: &mut Workload) {
    let mut patricia = PatriciaState::new(workload.state());
    let accounts: Vec<Account> = workload.state().iter_accounts().cloned().collect();
    let trie = Trie::from_leaves(accounts.iter().map(Account::compute_leaf_hash).collect());
    measurements.record_time("from_accounts, us", || {
        ShardState::from_accounts(ShardId(0), accounts.iter().cloned())
    });
    for _ in 0..PROOF_SAMPLE_COUNT {
        let indexes = workload.generate_sample(TRANSFER_COUNT, TRANSFER_COUNT).list_leaf_indexes();
        let values =
            encode(&Vec::from_iter(indexes.iter().map(|&index| &accounts[index as usize])));
        let proof = trie.prove(&indexes);
        measurements.record_value("state proof, bytes", (values.len() + 32 * proof.len()) as f64);
        let root = measurements
            .record_time("state proof, us", || compute_proved_root(&indexes, &values, &proof));
        assert_eq!(root, workload.state().summary().state_root);

        let nodes = patricia.prove_accounts(&indexes);
        measurements.record_value(
            "eth_trie proof, bytes",
            nodes.iter().map(Vec::len).sum::<usize>() as f64,
        );
        assert!(
            measurements
                .record_time("eth_trie proof, us", || patricia.verify_accounts(&indexes, nodes))
        );
    }
}

/// Returns the process's anonymous resident memory in KiB, on Linux.
fn read_resident_kibibytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()
}

fn main() {
    let (mut measurements, mut workload) = (Measurements::default(), Workload::default());
    println!("{TRANSFER_COUNT} uniform transfers and their credits in {ACCOUNT_COUNT} accounts");
    println!("AVX-512 IFMA: {}", has_ifma());
    if let Some(kibibytes) = read_resident_kibibytes() {
        println!("resident memory with one shard: {} MB", kibibytes * 1024 / 1_000_000);
    }
    measure_chunks(&mut measurements, &mut workload);
    measure_state_proofs(&mut measurements, &mut workload);

    let get_median = |name| measurements.compute_median(name);
    measurements.print_medians();
    let primitives_us =
        get_median("primitive: signatures, us") + get_median("primitive: hashing, us");
    let figures = [
        ("witness bytes per transfer", "witness, bytes", TRANSFER_COUNT as f64, "<= 850"),
        ("build_chunk, cold, ms", "build_chunk, cold, us", 1000.0, "<= 1.5"),
        ("validate_witness / primitives", "validate_witness, us", primitives_us, "<= 1.15"),
        (
            "eth_trie / state proof, size",
            "eth_trie proof, bytes",
            get_median("state proof, bytes"),
            ">= 3",
        ),
        (
            "eth_trie / state proof, time",
            "eth_trie proof, us",
            get_median("state proof, us"),
            ">= 20",
        ),
    ];
    println!();
    for (label, name, divisor, goal) in figures {
        println!("{label:<34}{:>10.2}  (goal {goal})", get_median(name) / divisor);
    }
}
