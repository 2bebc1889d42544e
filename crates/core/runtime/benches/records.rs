//! What account records cost: the same chunks under versions 4 and 5, on a chain of one year.
//!
//! Every figure is a median over fresh random chunks. The versions alternate, so that other load on
//! the machine affects them alike.

use basalt_ledger::derive_records;
use basalt_runtime::benchmarking::{ACCOUNT_COUNT, Measurements, Workload};
use basalt_runtime::validate_witness;
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{Height, ProtocolVersion};

const TRANSFER_COUNT: usize = 400;
const SAMPLE_COUNT: usize = 101;
/// Nearly every pointer then has 4 bytes, the most that it has in the first eight years.
const HEIGHT: Height = Height(365 * 86_400);
const FIGURES: [&str; 6] = [
    "witness, bytes per transfer",
    "body, bytes per transfer",
    "build_chunk, us",
    "validate_witness, us",
    "execute_certified, us",
    "derive_records, us",
];

fn measure_chunk(measurements: &mut Measurements, workload: &mut Workload) {
    let sample = workload.generate_sample(TRANSFER_COUNT, TRANSFER_COUNT);
    let (context, state) = (&sample.context, workload.state());
    let built = measurements.record_time(FIGURES[2], || sample.build_chunk(state));
    assert_eq!(built.chunk.body.transactions.len(), TRANSFER_COUNT);
    let sizes = [built.witness.len(), count_encoded_bytes(&built.chunk.body)];
    for (name, byte_count) in FIGURES.into_iter().zip(sizes) {
        measurements.record_value(name, byte_count as f64 / TRANSFER_COUNT as f64);
    }
    measurements.record_time(FIGURES[3], || validate_witness(context, &built.witness)).unwrap();
    measurements
        .record_time(FIGURES[4], || state.execute_certified(&context.spec, &built.chunk))
        .unwrap();
    measurements.record_time(FIGURES[5], || derive_records(&context.spec, &built.chunk)).unwrap();
}

fn main() {
    let mut runs = [ProtocolVersion::V4, ProtocolVersion::V5]
        .map(|version| (Measurements::default(), Workload::at_height(version, HEIGHT)));
    for _ in 0..SAMPLE_COUNT {
        runs.iter_mut().for_each(|(measurements, workload)| measure_chunk(measurements, workload));
    }
    println!("{TRANSFER_COUNT} uniform transfers and their credits in {ACCOUNT_COUNT} accounts");
    println!("{:<30}{:>10}{:>10}{:>12}", "", "version 4", "version 5", "difference");
    for name in FIGURES {
        let [before, after] = runs.each_ref().map(|(series, _)| series.compute_median(name));
        println!("{name:<30}{before:>10.1}{after:>10.1}{:>+12.1}", after - before);
    }
    let [before, after] = runs.each_ref().map(|(series, _)| series.compute_median(FIGURES[0]));
    println!("witness growth: {:.2}% (goal <= 2%)", 100.0 * (after / before - 1.0));
}
