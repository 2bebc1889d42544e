//! The bytes and CPU time of a chunk with prefetch, beside those without. Each figure is a median.
//!
//! The segments have the credits and all but the last sixth of the transactions.

use std::sync::Arc;

use basalt_runtime::benchmarking::{Measurements, Workload};
use basalt_runtime::{
    SegmentBuilder, SegmentInput, VerifiedSegment, validate_prefetched_witness, validate_witness,
};
use basalt_witness::{decode_delta, encode_delta};

const SAMPLE_COUNT: usize = 21;
/// Transfer and segment counts: a chunk at 25,000 and at 100,000 transfers a second.
const WORKLOADS: [(usize, usize); 2] = [(400, 1), (1560, 3)];

fn measure_chunk(
    measurements: &mut Measurements,
    workload: &mut Workload,
    (transfer_count, segment_count): (usize, usize),
) {
    let sample = workload.generate_sample(transfer_count, transfer_count);
    let (context, state) = (&sample.context, workload.state());
    let (spec, height) = (&*context.spec, context.ledger.height().next());
    let witness =
        measurements.record_time("whole: build, us", || sample.build_chunk(state)).witness;
    measurements
        .record_time("whole: validate, us", || validate_witness(context, &witness).unwrap());

    let deliveries = Vec::from_iter(sample.batches.iter().map(|batch| batch.delivery().clone()));
    let mut builder = SegmentBuilder::default();
    let mut sent_bytes = 0;
    let build_segment = |index| {
        let input = SegmentInput {
            spec,
            height,
            state,
            update: None,
            deliveries: &deliveries,
            candidates: &sample.candidates[..transfer_count * 5 / 6 * index / segment_count],
            has_hints: false,
            remaining_bytes: witness.len().saturating_sub(sent_bytes),
        };
        let is_last = index == segment_count;
        let max_bytes = if is_last { usize::MAX } else { witness.len() / segment_count };
        let segment = builder.build_segment(&input, 0, max_bytes).unwrap();
        sent_bytes += segment.len();
        segment
    };
    let segments = measurements.record_time("segments: build, us", || {
        Vec::from_iter((1..=segment_count).map(build_segment))
    });
    let segments = measurements.record_time("segments: verify, us", || {
        let verify_segment = |bytes| Arc::new(VerifiedSegment::new(spec, height, bytes).unwrap());
        Vec::from_iter(segments.into_iter().map(verify_segment))
    });
    let sources = Vec::from_iter(segments.iter().map(|segment| segment.bytes()));
    let delta = measurements.record_time("delta: encode, us", || encode_delta(&witness, &sources));
    measurements.record_time("delta: decode and validate, us", || {
        let witness = decode_delta(&delta, &sources, witness.len()).unwrap();
        validate_prefetched_witness(context, &witness, &segments).unwrap()
    });
    measurements.record_value("whole: bytes", witness.len() as f64);
    measurements.record_value("segments: bytes", sources.concat().len() as f64);
    measurements.record_value("delta: bytes", delta.len() as f64);
}

fn main() {
    let mut workload = Workload::default();
    workload.is_skewed = true;
    for counts @ (transfer_count, segment_count) in WORKLOADS {
        let mut measurements = Measurements::default();
        (0..SAMPLE_COUNT).for_each(|_| measure_chunk(&mut measurements, &mut workload, counts));
        println!("\n{transfer_count} transfers, {segment_count} segments");
        measurements.print_medians();
    }
}
