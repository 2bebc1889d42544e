//! The stake distribution of test networks.

use basalt_types::{Hash, HashDomain};

const MEDIAN_STAKE: f64 = 1_000_000.0;

/// Draws log-normal stakes (sigma 1), capped at the larger of 1% of the total and twice the mean.
pub fn draw_stakes(seed: u64, validator_count: u16) -> Vec<u64> {
    let mut stakes: Vec<u64> = (0..validator_count).map(|index| draw_stake(seed, index)).collect();
    // Capping lowers the total and so the cap, which must hold for the final stakes.
    loop {
        let total_stake = stakes.iter().copied().fold(0, u64::strict_add);
        let max_stake =
            (total_stake / 100).max(total_stake.strict_mul(2) / u64::from(validator_count));
        if stakes.iter().all(|&stake| stake <= max_stake) {
            return stakes;
        }
        stakes.iter_mut().for_each(|stake| *stake = max_stake.min(*stake));
    }
}

/// Uses the Box-Muller transform with `libm`, whose results do not depend on the system's C library.
fn draw_stake(seed: u64, validator_index: u16) -> u64 {
    let Hash(bytes) = Hash::from_value(HashDomain::Seed, &("stake", seed, validator_index));
    let [radial, angular] = [0, 1].map(|word_index| {
        let word = u32::from_le_bytes(bytes.as_chunks().0[word_index]);
        (f64::from(word) + 0.5) / (f64::from(u32::MAX) + 1.0)
    });
    let normal = libm::sqrt(-2.0 * libm::log(radial)) * libm::cos(std::f64::consts::TAU * angular);
    (MEDIAN_STAKE * libm::exp(normal)) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_same_stakes_on_every_platform() {
        assert_eq!(draw_stakes(1, 4), [357_153, 887_355, 930_839, 229_120]);
    }

    #[test]
    fn caps_stake_at_one_percent_or_twice_the_mean() {
        for (validator_count, divisor) in [(4, 2), (16, 8), (800, 100)] {
            for seed in 0..20 {
                let stakes = draw_stakes(seed, validator_count);
                let max_stake = stakes.iter().sum::<u64>() / divisor;
                assert!(stakes.iter().all(|stake| (1..=max_stake).contains(stake)), "seed={seed}");
            }
        }
    }

    #[test]
    fn draws_logarithms_with_unit_variance() {
        let square_logarithm = |stake: u64| (stake as f64 / MEDIAN_STAKE).ln().powi(2);
        let variance = draw_stakes(1, 10_000).into_iter().map(square_logarithm).sum::<f64>() / 1e4;
        assert!((0.95..1.05).contains(&variance), "variance={variance}");
    }
}
