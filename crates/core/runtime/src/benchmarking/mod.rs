//! The workload and timers that the witness benchmarks share. Its functions panic on failure.

mod workload;

use std::{collections::BTreeMap, hint::black_box, time::Instant};

use basalt_trie::hash_nodes;
use basalt_types::encoding::count_encoded_bytes;
pub use workload::{ACCOUNT_COUNT, SHARD_COUNT, Sample, Workload};

use crate::{BuiltChunk, derive_batches};

/// Named series of measured values.
#[derive(Default)]
pub struct Measurements(BTreeMap<&'static str, Vec<f64>>);

impl Measurements {
    /// Appends `value` to the series `name`.
    pub fn record_value(&mut self, name: &'static str, value: f64) {
        self.0.entry(name).or_default().push(value);
    }

    /// Appends the duration of `run` in microseconds to the series `name`.
    pub fn record_time<T>(&mut self, name: &'static str, run: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = black_box(run());
        self.record_value(name, start.elapsed().as_secs_f64() * 1e6);
        result
    }

    /// Prints the median of every series.
    pub fn print_medians(&self) {
        self.0.keys().for_each(|name| println!("{name:<34}{:>10.0}", self.compute_median(name)));
    }

    /// Returns the median of the series `name`.
    pub fn compute_median(&self, name: &str) -> f64 {
        let mut values = self.0[name].clone();
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    }
}

/// Times the hashes that validating `built` requires, on prepared inputs of the same lengths.
pub fn measure_hashing(measurements: &mut Measurements, sample: &Sample, built: &BuiltChunk) {
    let mut indexes = sample.list_leaf_indexes();
    let mut widths = vec![sample.candidates.len(), indexes.len()];
    for _ in 0..ACCOUNT_COUNT.next_power_of_two().ilog2() {
        indexes.iter_mut().for_each(|index| *index /= 2);
        indexes.dedup();
        widths.push(indexes.len());
    }
    // The state is hashed before and after the chunk, and the outcome and receipt tries once.
    widths.extend_from_within(..);
    widths.extend([sample.candidates.len(), SHARD_COUNT.into()]);

    let (header, body) = (&built.chunk.header, &built.chunk.body);
    let outgoing = derive_batches(&sample.context.spec, &built.chunk);
    let mut lengths = vec![count_encoded_bytes(header), count_encoded_bytes(body)];
    lengths.extend(
        body.transactions.iter().map(|signed| 32 + count_encoded_bytes(&signed.transaction)),
    );
    lengths.extend(body.outcomes.iter().map(|outcome| 32 + count_encoded_bytes(outcome)));
    lengths.extend(body.incoming.iter().chain(&outgoing).map(count_encoded_bytes));
    lengths.extend(built.deliveries.iter().map(|delivery| 4 + 32 * delivery.transfers.len()));
    // Short inputs and receipt paths share SIMD lanes, so each of their blocks costs one node.
    let short_lengths = lengths.extract_if(.., |length| *length < blake3::CHUNK_LEN);
    widths.push(short_lengths.map(|length| length / 64 + 1).sum());
    widths.push(body.incoming.len() * SHARD_COUNT.ilog2() as usize);

    let block_count = built.witness.len() / 64;
    let (blocks, mut outputs) = (vec![[7; 64]; block_count], vec![[1; 32]; block_count]);
    measurements.record_time("primitive: hashing, us", || {
        widths.iter().for_each(|&width| hash_nodes(&blocks[..width], black_box(&mut outputs)));
        for &length in &lengths {
            black_box(blake3::hash(&blocks.as_flattened()[..=length]));
        }
    });
}
