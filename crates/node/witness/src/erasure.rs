//! The erasure code of witness parts, without work buffers of the size of the witness.
//!
//! With `n = data_part_count.next_power_of_two()`, the parts of reed-solomon-simd are the values of
//! a polynomial of degree below `n` over GF(2^16): data part `i` at point `i`, zeros at the other
//! points below `n`, and recovery part `r` at point `n + r`. This holds while there are at least as
//! many recovery parts as data parts. A member lacks few data parts, so Lagrange interpolation of
//! only those is several times faster than the library's FFT decoder.

use reed_solomon_simd::ReedSolomonEncoder;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, tables};

/// Number of bytes of each part that are coded in one step, so that the step stays in the cache.
const STRIPE_BYTES: usize = 2048;
/// The same for interpolation, where only the running sum must stay in the cache.
const SUM_BYTES: usize = 12 << 10;

/// Returns the recovery parts of `data_parts`, whose common length must be a multiple of 64.
pub(super) fn compute_recovery_parts(
    data_parts: &[impl AsRef<[u8]>],
    recovery_part_count: usize,
) -> Result<Vec<Vec<u8>>, reed_solomon_simd::Error> {
    let part_bytes = data_parts[0].as_ref().len();
    let mut recovery_parts =
        Vec::from_iter((0..recovery_part_count).map(|_| Vec::with_capacity(part_bytes)));
    let mut encoder = ReedSolomonEncoder::new(data_parts.len(), recovery_part_count, STRIPE_BYTES)?;
    for start in (0..part_bytes).step_by(STRIPE_BYTES) {
        let end = part_bytes.min(start + STRIPE_BYTES);
        encoder.reset(data_parts.len(), recovery_part_count, end - start)?;
        for part in data_parts {
            encoder.add_original_shard(&part.as_ref()[start..end])?;
        }
        for (part, stripe) in recovery_parts.iter_mut().zip(encoder.encode()?.recovery_iter()) {
            part.extend_from_slice(stripe);
        }
    }
    Ok(recovery_parts)
}

/// Returns the discrete logarithm of the product of the differences between `point` and the
/// `other_points` that differ from it. The result is not reduced modulo `GF_MODULUS`.
fn sum_difference_logs(point: usize, other_points: &[usize]) -> i32 {
    let logs = &tables::get_exp_log().log;
    let distinct_points = other_points.iter().filter(|&&other| other != point);
    distinct_points.map(|other| i32::from(logs[point ^ other])).sum()
}

/// Adds the start of `addend` to `sum`. The library's `xor` is limited to SSE2.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn xor_bytes(sum: &mut [u8], addend: &[u8]) {
    sum.iter_mut().zip(addend).for_each(|(byte, other)| *byte ^= other);
}

/// Restores data parts from any `data_part_count` distinct parts.
pub(super) struct Interpolator<'a> {
    parts: &'a [(usize, &'a [u8])],
    /// The point of each of `parts`, followed by the points where the polynomial is zero.
    points: Vec<usize>,
    /// The logarithm of the denominator of each part's Lagrange basis polynomial.
    denominator_logs: Vec<i32>,
    engine: DefaultEngine,
}

impl<'a> Interpolator<'a> {
    /// `parts` must hold the index and bytes of exactly `data_part_count` distinct parts, whose
    /// common length is a multiple of 64.
    pub fn new(parts: &'a [(usize, &'a [u8])]) -> Self {
        let zero_points = parts.len()..parts.len().next_power_of_two();
        let get_point = |index| if index < parts.len() { index } else { index + zero_points.len() };
        let mut points = Vec::from_iter(parts.iter().map(|&(index, _)| get_point(index)));
        points.extend(zero_points);
        let part_points = points[..parts.len()].iter();
        let denominator_logs =
            part_points.map(|&point| sum_difference_logs(point, &points)).collect();
        Self { parts, points, denominator_logs, engine: DefaultEngine::new() }
    }

    /// Appends the data part at `index`, which must not be among the given parts, to `output`.
    pub fn append_data_part(&self, index: usize, output: &mut Vec<u8>) {
        let product_log = sum_difference_logs(index, &self.points);
        let terms = self.points.iter().zip(&self.denominator_logs);
        let coefficient_logs = terms.map(|(&point, denominator_log)| {
            product_log - sum_difference_logs(index, &[point]) - denominator_log
        });
        // The engine multiplies only in place. As in Horner's rule, the running sum is therefore
        // multiplied by the ratio of each coefficient to the next, and finally by the last one.
        let coefficient_logs = Vec::from_iter(coefficient_logs.chain([0]));
        let compute_ratio = |pair: &[i32]| (pair[0] - pair[1]).rem_euclid(GF_MODULUS.into()) as u16;
        let ratio_logs = Vec::from_iter(coefficient_logs.windows(2).map(compute_ratio));

        let start = output.len();
        output.resize(start + self.parts[0].1.len(), 0);
        for (stripe_index, sum) in output[start..].chunks_mut(SUM_BYTES).enumerate() {
            for ((_, part), &ratio_log) in self.parts.iter().zip(&ratio_logs) {
                xor_bytes(sum, &part[stripe_index * SUM_BYTES..]);
                self.engine.mul(sum.as_chunks_mut().0, ratio_log);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn matches_the_library_code_for_every_data_part_count() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for data_part_count in 1..=128 {
            let recovery_part_count = data_part_count.max(4);
            let part_bytes = 64 * random.random_range(1..250);
            let mut generate_part = || Vec::from_iter((0..part_bytes).map(|_| random.random()));
            let data: Vec<Vec<u8>> = (0..data_part_count).map(|_| generate_part()).collect();
            let recovery = compute_recovery_parts(&data, recovery_part_count).unwrap();
            let expected = reed_solomon_simd::encode(data_part_count, recovery_part_count, &data);
            assert!(recovery == expected.unwrap(), "data_part_count={data_part_count}");

            let mut parts =
                Vec::from_iter(data.iter().chain(&recovery).map(Vec::as_slice).enumerate());
            parts.shuffle(&mut random);
            let (received, missing) = parts.split_at(data_part_count);
            let interpolator = Interpolator::new(received);
            for &(index, expected) in missing.iter().filter(|part| part.0 < data_part_count) {
                let mut restored = Vec::new();
                interpolator.append_data_part(index, &mut restored);
                assert!(restored == expected, "data_part_count={data_part_count}, index={index}");
            }
        }
    }
}
