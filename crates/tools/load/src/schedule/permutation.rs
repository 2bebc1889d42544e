//! A seeded permutation of `0..size` in constant memory: a Feistel network with cycle walking.

use rand::Rng;

/// 2^64 divided by the golden ratio, the multiplier of Fibonacci hashing.
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct Permutation {
    size: u64,
    half_bit_count: u32,
    round_keys: [u64; 4],
}

impl Permutation {
    /// Draws a permutation of `0..size`. `size` must be positive.
    pub fn new(size: u64, random: &mut impl Rng) -> Self {
        let half_bit_count = (size.ilog2() + 1).div_ceil(2);
        Self { size, half_bit_count, round_keys: std::array::from_fn(|_| random.next_u64()) }
    }

    /// Returns the image of `index % size`.
    pub fn map_index(&self, index: u64) -> u64 {
        let mut value = index % self.size;
        loop {
            value = self.apply_rounds(value);
            if value < self.size {
                return value;
            }
        }
    }

    fn apply_rounds(&self, value: u64) -> u64 {
        let bit_count = self.half_bit_count;
        let (mut left, mut right) = (value >> bit_count, value & ((1 << bit_count) - 1));
        for key in self.round_keys {
            let product = (right ^ key).wrapping_mul(HASH_MULTIPLIER);
            let hash = (product ^ (product >> 32)).wrapping_mul(HASH_MULTIPLIER);
            (left, right) = (right, left ^ (hash >> (64 - bit_count)));
        }
        (left << bit_count) | right
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn maps_every_index_to_a_distinct_value() {
        for size in [1, 2, 3, 255, 256, 257, 10_000] {
            let permutation = Permutation::new(size, &mut ChaCha8Rng::seed_from_u64(size));
            let mut values: Vec<u64> =
                (0..size).map(|index| permutation.map_index(index)).collect();
            values.sort_unstable();
            assert!(values.into_iter().eq(0..size), "size={size}");
        }
    }
}
