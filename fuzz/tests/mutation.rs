//! Runs every target on its saved regression inputs and on seeded mutations of its valid inputs.

use std::{fs, panic, path::Path};

use basalt_fuzz::{TARGETS, Target};
use basalt_types::{Height, encoding::encode};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// `BASALT_MUTATION_COUNT` overrides it for longer runs.
const DEFAULT_MUTATION_COUNT: u64 = 2000;
const BOUNDARY_VALUES: [u64; 8] = [0, 1, 127, 255, 65_535, u32::MAX as u64, 1 << 63, u64::MAX];
/// The targets whose inputs a peer or an API client chooses, and that have lists with a `u32` length.
const REMOTE_TARGETS: [&str; 9] = [
    "history-proof",
    "message",
    "block",
    "checkpoint",
    "chunk",
    "peer-query",
    "peer-reply",
    "api-request",
    "restart-notice",
];
/// Repetitions of these are the shortest encodings of the first variants of each element type.
const ELEMENT_PATTERNS: [&[u8]; 4] = [&[0], &[1], &[1, 0], &[2, 0]];
/// At this size, twice the permitted growth per input byte exceeds the fixed allowance.
const LONG_LIST_BYTES: usize = 128 << 10;

fn mutate_input(rng: &mut impl Rng, input: &mut Vec<u8>) {
    let start = rng.random_range(0..=input.len());
    let end = input.len().min(start + (1 << rng.random_range(0..6)));
    let first_byte = start..end.min(start + 1);
    let boundary = *BOUNDARY_VALUES.choose(rng).unwrap();
    match rng.random_range(0..9) {
        0 => input.truncate(start),
        1 => drop(input.drain(start..end)),
        2 => *input = [&input[..end], &input[start..]].concat(),
        3 => drop(input.splice(first_byte, encode(&Height(boundary)))),
        4 => drop(input.splice(first_byte, boundary.to_string().into_bytes())),
        5 => input[start..end].fill(boundary as u8),
        _ => input[first_byte].iter_mut().for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
}

fn run_input(target: &Target, origin: &str, input: &[u8]) -> bool {
    panic::catch_unwind(|| target.run_input(input)).unwrap_or_else(|_| {
        panic!("target {} failed on {origin}, input {}", target.name, hex::encode(input))
    })
}

fn run_regressions(target: &Target) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions").join(target.name);
    if directory.exists() {
        for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            run_input(target, &path.to_string_lossy(), &fs::read(&path).unwrap());
        }
    }
}

/// Replaces each possible list of `valid_input` by an endless one of minimal elements.
fn run_long_lists(target: &Target, valid_input: &[u8]) {
    for (offset, length_bytes) in valid_input.windows(4).enumerate() {
        if matches!(length_bytes, [0..=16, 0, 0, 0]) {
            for pattern in ELEMENT_PATTERNS {
                let elements = pattern.repeat(LONG_LIST_BYTES / pattern.len());
                let input = [&valid_input[..offset], &u32::MAX.to_le_bytes(), &elements].concat();
                if panic::catch_unwind(|| target.run_input(&input)).is_err() {
                    let prefix = hex::encode(&valid_input[..offset]);
                    panic!("target {} failed on a list of {pattern:?} after {prefix}", target.name);
                }
            }
        }
    }
}

/// The targets share one test, because heap growth is measured for the whole process.
#[test]
fn decoders_keep_their_properties_on_mutated_inputs() {
    let mutation_count = std::env::var("BASALT_MUTATION_COUNT")
        .map_or(DEFAULT_MUTATION_COUNT, |text| text.parse().expect("a mutation count"));
    for target in TARGETS {
        let valid_inputs = target.prepare_seeds();
        run_regressions(target);
        if REMOTE_TARGETS.contains(&target.name) {
            valid_inputs.iter().for_each(|input| run_long_lists(target, input));
        }
        let is_mutation_accepted = |&seed: &u64| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut input = valid_inputs.choose(&mut rng).unwrap().clone();
            (0..rng.random_range(1..=3)).for_each(|_| mutate_input(&mut rng, &mut input));
            run_input(target, &format!("seed {seed}"), &input)
        };
        let accepted_count = (0..mutation_count).filter(is_mutation_accepted).count() as u64;
        println!("{}: accepted {accepted_count} of {mutation_count} mutations", target.name);
        assert!(accepted_count < mutation_count, "target {} rejected no input", target.name);
    }
}
