//! Simulates how many seeds a third of stake can try per height by withholding reveals.
//!
//! Captures are rare, so their rate is proportional to the number of distinct seeds that the
//! adversary can evaluate and still reach.

use basalt_chain::sizing::SEED_BIAS_FACTOR;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Whether the base proposers of the next two heights are faulty.
type Lookahead = [bool; 2];

/// Expands every choice up to the next honest proposer, whose reveal the adversary cannot
/// predict. Returns the number of seeds evaluated, and appends each leaf with its depth.
fn expand_choices(
    rng: &mut ChaCha8Rng,
    lookahead: Lookahead,
    depth: u32,
    leaves: &mut Vec<(Lookahead, u32)>,
) -> u32 {
    if !lookahead[0] {
        leaves.push((lookahead, depth));
        return 0;
    }
    let mut seed_count = 0;
    for _ in 0..2 {
        let child = [lookahead[1], rng.random_ratio(1, 3)];
        seed_count += 1 + expand_choices(rng, child, depth + 1, leaves);
    }
    seed_count
}

/// `faulty_bonus` is how many heights the adversary spends to get one more faulty proposer.
fn measure_seeds_per_height(faulty_bonus: i64) -> f64 {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut lookahead, mut seed_count, mut height_count) = ([false; 2], 0, 0);
    while height_count < 1_000_000 {
        let mut leaves = Vec::new();
        seed_count += 1 + expand_choices(&mut rng, lookahead, 0, &mut leaves);
        let score_leaf = |&(leaf, depth): &(Lookahead, u32)| {
            i64::from(leaf[1]) * faulty_bonus - i64::from(depth)
        };
        let (leaf, depth) = leaves.into_iter().max_by_key(score_leaf).unwrap();
        height_count += depth + 1;
        lookahead = [leaf[1], rng.random_ratio(1, 3)];
    }
    f64::from(seed_count) / f64::from(height_count)
}

#[test]
fn seed_bias_stays_below_the_assumed_factor() {
    for faulty_bonus in [0, 1, 2, 4, 100] {
        let factor = measure_seeds_per_height(faulty_bonus);
        println!("faulty_bonus {faulty_bonus}: {factor:.3} seeds per height");
        assert!((1.3..SEED_BIAS_FACTOR).contains(&factor), "factor {factor}");
    }
}
