//! Verification of a chunk's Ed25519 signatures and of a block's BLS certificates, beside the
//! alternatives. The variants alternate within each sample, so that other load affects them alike.

mod certificates;
mod transfers;

use std::time::Instant;

const SAMPLE_COUNT: usize = 21;

/// A name and a verification that must succeed.
type Variant<'a> = (&'a str, &'a dyn Fn() -> bool);

fn compare_variants(title: &str, variants: &[Variant]) {
    let mut durations_ms = vec![Vec::new(); variants.len()];
    for _ in 0..SAMPLE_COUNT {
        for ((name, verify), samples) in variants.iter().zip(&mut durations_ms) {
            let start = Instant::now();
            assert!(verify(), "{name} must succeed");
            samples.push(start.elapsed().as_secs_f64() * 1e3);
        }
    }
    println!("{title}, median ms");
    for ((name, _), mut samples) in variants.iter().zip(durations_ms) {
        samples.sort_by(f64::total_cmp);
        println!("{:>8.2}  {name}", samples[SAMPLE_COUNT / 2]);
    }
}

fn main() {
    transfers::measure_transfers();
    certificates::measure_certificates();
    println!("AVX-512 IFMA: {}", basalt_crypto::ed25519::has_ifma());
}
