//! Deterministic sampling of validators in proportion to stake.

use basalt_types::{Hash, HashDomain, Round, ShardId, ValidatorId, ValidatorSet};
use borsh::BorshSerialize;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

/// A search then passes about one validator per thousand on average, whatever the stakes.
const BUCKET_BITS: u32 = 10;

/// Separates the random streams of one seed.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum Purpose {
    BaseProposer,
    Proposer(Round),
    Collectors(Round),
    Committee(ShardId),
    Aggregators,
    Relays,
    Learners(ShardId),
    /// The holders of the slice with this index.
    Holders(ShardId, u8),
}

/// Returns the ChaCha8 keystream for `seed` and `purpose`, as fractions of 2^64.
pub(crate) fn generate_fractions(
    seed: &Hash,
    purpose: Purpose,
) -> impl Iterator<Item = u64> + use<> {
    let mut stream = ChaCha8Rng::from_seed(Hash::from_value(HashDomain::Seed, &(seed, purpose)).0);
    std::iter::repeat_with(move || stream.next_u64())
}

/// Returns the first element of [`generate_fractions`].
pub(crate) fn draw_fraction(seed: &Hash, purpose: Purpose) -> u64 {
    generate_fractions(seed, purpose).next().expect("the stream is infinite")
}

/// Returns a sequence of fractions with a random start, whose every prefix is evenly spaced.
///
/// Duties drawn this way load each validator in proportion to its stake within one height.
/// Independent draws do so only on average, and a height waits for the busiest validator.
pub(crate) fn generate_spaced_fractions(
    seed: &Hash,
    purpose: Purpose,
) -> impl Iterator<Item = u64> + use<> {
    let start = draw_fraction(seed, purpose);
    (0..).map(move |index| get_spaced_fraction(start, index))
}

/// Returns the element at `index` of the spaced fractions that begin with `start`.
pub(crate) fn get_spaced_fraction(start: u64, index: u64) -> u64 {
    const GOLDEN_RATIO_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;
    start.wrapping_add(index.wrapping_mul(GOLDEN_RATIO_FRACTION))
}

/// Returns `fraction / 2^64` of `total`, rounded down.
pub(crate) fn scale_fraction(fraction: u64, total: u64) -> u64 {
    ((u128::from(fraction) * u128::from(total)) >> 64) as u64
}

/// Maps fractions to a set of validators in proportion to stake.
#[derive(Debug)]
pub(crate) struct StakeTable {
    validators: Vec<ValidatorId>,
    cumulative_stakes: Vec<u64>,
    /// For each value of a fraction's top [`BUCKET_BITS`], the lowest index that it can select. Every
    /// node draws thousands of seats for each block, and a binary search took most of that time.
    first_indexes: Vec<u16>,
}

impl StakeTable {
    pub fn new(set: &ValidatorSet, validators: impl Iterator<Item = ValidatorId>) -> Self {
        let validators: Vec<_> = validators.collect();
        let add_stake = |sum: &mut u64, validator: &ValidatorId| {
            *sum = set.get_validator(*validator).stake.strict_add(*sum);
            Some(*sum)
        };
        Self::from_cumulative_stakes(validators.iter().scan(0, add_stake).collect(), validators)
    }

    fn from_cumulative_stakes(cumulative_stakes: Vec<u64>, validators: Vec<ValidatorId>) -> Self {
        let mut table = Self { validators, cumulative_stakes, first_indexes: Vec::new() };
        let mut index = 0;
        let find_first_index = |bucket: u64| {
            index = table.find_index(bucket << (u64::BITS - BUCKET_BITS), index);
            index as u16
        };
        table.first_indexes = (0..1 << BUCKET_BITS).map(find_first_index).collect();
        table
    }

    /// Returns the index of the validator at `fraction`, which is at least `min_index`.
    fn find_index(&self, fraction: u64, min_index: usize) -> usize {
        let position = scale_fraction(fraction, self.total_stake());
        let stakes = self.cumulative_stakes[min_index..].iter();
        min_index + stakes.take_while(|&&stake| stake <= position).count()
    }

    pub fn validators(&self) -> &[ValidatorId] {
        &self.validators
    }

    pub fn total_stake(&self) -> u64 {
        self.cumulative_stakes.last().copied().unwrap_or(0)
    }

    /// Returns the validator at `fraction / 2^64` of the total stake. The table must not be empty.
    pub fn select_validator(&self, fraction: u64) -> ValidatorId {
        let min_index = self.first_indexes[(fraction >> (u64::BITS - BUCKET_BITS)) as usize];
        self.validators[self.find_index(fraction, min_index.into())]
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn selects_like_a_binary_search(
            stakes in vec(prop_oneof![0..3_u64, 0..1_u64 << 50], 0..1500),
            fractions in vec(any::<u64>(), 20),
        ) {
            let mut sums = [&stakes[..], &[1]].concat();
            (1..sums.len()).for_each(|index| sums[index] += sums[index - 1]);
            let ids = (0..sums.len() as u16).map(ValidatorId).collect();
            let table = StakeTable::from_cumulative_stakes(sums.clone(), ids);
            for fraction in fractions.into_iter().chain([0]) {
                let bucket_start = fraction & !(u64::MAX >> BUCKET_BITS);
                for fraction in [fraction, bucket_start, bucket_start.wrapping_sub(1)] {
                    let position = scale_fraction(fraction, table.total_stake());
                    let expected = sums.partition_point(|&sum| sum <= position);
                    prop_assert_eq!(table.select_validator(fraction).as_index(), expected);
                }
            }
        }
    }
}
