//! The check of one chunk, from parts to endorsement, beside the sum of its primitives.
//!
//! Every figure is a median over fresh random chunks. The compared steps alternate within each
//! sample. A numeric argument, such as `-- 400`, selects the workload with that transfer count.
//! The argument `hints` adds signature hints to the witness and to the primitive.
//!
//! The largest workload verifies signatures on several threads, unlike its primitive.

use std::{collections::BTreeMap, env, hint::black_box, process::Command, sync::Arc};

use basalt_protocol::{
    Manifest, PartLayout, ProtocolConfig, WitnessPart, decode_witness, encode_witness,
};
use basalt_runtime::benchmarking::{Measurements, Sample, Workload, measure_hashing};
use basalt_runtime::testing::{derive_consensus_key, derive_network_key};
use basalt_runtime::{ChunkContext, build_chunk, validate_witness};
use basalt_types::bls::ShareSigner;
use basalt_types::ed25519::{compute_hints, has_ifma, verify_batch, verify_hinted_batch};
use basalt_types::{BlsSecretKey, Hash, SignatureShare, SigningPayload, ValidatorId};
use reed_solomon_simd::engine::{DefaultEngine, Engine};

const SAMPLE_COUNT: usize = 61;
const PRODUCER: ValidatorId = ValidatorId(0);
/// Transfer and credit counts: a chunk at peak, at four times peak, and of a hot shard.
const WORKLOADS: [(usize, usize); 3] = [(400, 400), (1560, 900), (7500, 900)];
/// Number of data parts that a member replaces with recovery parts.
const MISSING_PART_COUNT: usize = 2;
const PRIMITIVES: [&str; 6] =
    ["manifest", "part hashes", "erasure decoding", "signatures", "hashing", "BLS signature"];
/// The glibc settings of a node. With the defaults, page faults depend on the layout of the heap.
const ALLOCATOR_VARIABLES: [(&str, &str); 2] =
    [("MALLOC_MMAP_THRESHOLD_", "16777216"), ("MALLOC_TRIM_THRESHOLD_", "33554432")];

/// Runs the steps of a committee member. Returns the chunk hash and its endorsement.
fn endorse_parts(
    measurements: &mut Measurements,
    context: &ChunkContext,
    consensus_key: &BlsSecretKey,
    parts: &[Arc<WitnessPart>],
) -> (Hash, SignatureShare) {
    assert!(measurements.record_time("step: verify parts, us", || {
        parts[0].verify_manifest(&context.spec, PRODUCER)
            && parts.iter().all(|part| part.verify_bytes())
    }));
    let witness = measurements.record_time("step: decode_witness, us", || {
        let bytes = BTreeMap::from_iter(parts.iter().map(|part| (part.index, part.bytes.clone())));
        decode_witness(parts[0].manifest.layout, &bytes).unwrap()
    });
    let chunk = measurements
        .record_time("step: validate_witness, us", || validate_witness(context, &witness).unwrap());
    let chunk_hash = chunk.header.compute_hash();
    let digest =
        SigningPayload::Endorsement { chunk_hash }.compute_digest(context.spec.signing_domain());
    (chunk_hash, consensus_key.sign_share(&digest))
}

/// Times the library calls of the check, other than execution hashing, on prepared inputs.
fn measure_primitives(
    measurements: &mut Measurements,
    sample: &Sample,
    consensus_key: &BlsSecretKey,
    parts: &[Arc<WitnessPart>],
    has_hints: bool,
) {
    let claims = sample.list_signature_claims();
    let hints = if has_hints { compute_hints(&claims) } else { Vec::new() };
    assert!(measurements.record_time("primitive: manifest, us", || verify_batch(&claims[..1])));
    measurements.record_time("primitive: part hashes, us", || {
        Vec::from_iter(parts.iter().map(|part| blake3::hash(&part.bytes)))
    });

    let engine = DefaultEngine::new();
    let mut blocks = parts[0].bytes.as_chunks().0.to_vec();
    measurements.record_time("primitive: erasure decoding, us", || {
        (0..parts.len() * MISSING_PART_COUNT).for_each(|_| engine.mul(black_box(&mut blocks), 7));
    });
    assert!(
        measurements
            .record_time("primitive: signatures, us", || verify_hinted_batch(&claims, &hints))
    );
    measurements.record_time("primitive: BLS signature, us", || {
        consensus_key.sign_share(&claims[0].digest)
    });
}

fn measure_workload(workload: &mut Workload, transfer_count: usize, credit_count: usize) {
    let (mut totals, mut steps) = (Measurements::default(), Measurements::default());
    let (network_key, consensus_key) =
        (derive_network_key(PRODUCER), derive_consensus_key(ValidatorId(1)));
    let has_hints = env::args().any(|text| text == "hints");
    for _ in 0..SAMPLE_COUNT {
        let sample = workload.generate_sample(transfer_count, credit_count);
        let built = totals.record_time("build_chunk, us", || {
            let Sample { context, batches, candidates } = &sample;
            build_chunk(context, workload.state(), batches, candidates, usize::MAX, has_hints)
                .unwrap()
        });
        let (header, witness) = (&built.chunk.header, built.witness.clone());
        assert_eq!(header.transaction_count as usize, transfer_count);
        let layout = PartLayout::new(witness.len(), ProtocolConfig::default().part_bytes);
        let manifest = Manifest::new(header.height, header.shard, 4, layout);
        let parts = totals.record_time("encode_witness, us", || {
            encode_witness(&sample.context.spec, &network_key, manifest, witness)
        });
        totals.record_value("witness, bytes", built.witness.len() as f64);

        let parts = &parts[MISSING_PART_COUNT..][..layout.data_part_count.into()];
        let (chunk_hash, _) = totals.record_time("parts to endorsement, us", || {
            endorse_parts(&mut steps, &sample.context, &consensus_key, parts)
        });
        assert_eq!(chunk_hash, header.compute_hash());
        measure_primitives(&mut steps, &sample, &consensus_key, parts, has_hints);
        measure_hashing(&mut steps, &sample, &built);
    }
    println!("\n{transfer_count} transfers and {credit_count} credits");
    totals.print_medians();
    steps.print_medians();
    let primitives_us =
        PRIMITIVES.map(|name| steps.compute_median(&format!("primitive: {name}, us")));
    let ratio =
        totals.compute_median("parts to endorsement, us") / primitives_us.iter().sum::<f64>();
    println!("parts to endorsement / primitives {ratio:>10.2}  (goal <= 1.25)");
}

fn main() {
    if env::var_os(ALLOCATOR_VARIABLES[0].0).is_none() {
        // glibc reads the variables only when a process starts.
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(env::args().skip(1)).envs(ALLOCATOR_VARIABLES);
        assert!(command.status().unwrap().success(), "the benchmark process failed");
        return;
    }
    println!("AVX-512 IFMA: {}", has_ifma());
    let selected_count: Option<usize> = env::args().find_map(|text| text.parse().ok());
    let mut workload = Workload::default();
    for (transfer_count, credit_count) in WORKLOADS {
        if selected_count.is_none_or(|count| count == transfer_count) {
            measure_workload(&mut workload, transfer_count, credit_count);
        }
    }
}
