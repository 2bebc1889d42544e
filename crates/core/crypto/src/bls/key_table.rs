//! Sums of validators' public keys, from cached sums over windows of consecutive ids.

use std::sync::OnceLock;

use blst::{MultiPoint, min_sig::PublicKey};

/// Number of validators per window. A full cache takes 2.1 kB per validator.
const WINDOW_SIZE: usize = 6;

/// The decompressed keys of a validator set.
pub(super) struct KeyTable {
    keys: Vec<PublicKey>,
    /// For each window, the sum of each subset that has been used, indexed by its bitmask.
    subset_sums: Vec<[OnceLock<Box<PublicKey>>; 1 << WINDOW_SIZE]>,
}

impl KeyTable {
    pub fn new(keys: Vec<PublicKey>) -> Self {
        let subset_sums =
            keys.chunks(WINDOW_SIZE).map(|_| [const { OnceLock::new() }; _]).collect();
        Self { keys, subset_sums }
    }

    /// Returns the sum of the keys of `signers`, or `None` if there is none or one is unknown.
    pub fn sum_keys(&self, signers: &[impl Copy + Into<usize>]) -> Option<PublicKey> {
        // A chunk certificate lists its signers in the order of the committee's draw.
        let mut signers: Vec<usize> = signers.iter().map(|&signer| signer.into()).collect();
        signers.sort_unstable();
        self.keys.get(*signers.last()?)?;
        let subsets = signers
            .chunk_by(|left, right| left < right && left / WINDOW_SIZE == right / WINDOW_SIZE);
        Some(Vec::from_iter(subsets.map(|subset| self.sum_subset(subset))).add().to_public_key())
    }

    /// `subset` must hold distinct validators of one window.
    fn sum_subset(&self, subset: &[usize]) -> PublicKey {
        let get_key = |&signer: &usize| self.keys[signer];
        if let [signer] = subset {
            return get_key(signer);
        }
        let mask: usize = subset.iter().map(|signer| 1 << (signer % WINDOW_SIZE)).sum();
        **self.subset_sums[subset[0] / WINDOW_SIZE][mask].get_or_init(|| {
            Box::new(Vec::from_iter(subset.iter().map(get_key)).add().to_public_key())
        })
    }
}

#[cfg(test)]
mod tests {
    use blst::min_sig::AggregatePublicKey;
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::BlsSecretKey;

    /// Validators `2i` and `2i + 1` have opposite keys, so some subsets sum to the identity.
    fn build_key(id: u8) -> PublicKey {
        let mut bytes = BlsSecretKey::from_seed(&[id / 2; 32]).get_public_key().0;
        bytes[0] ^= (id % 2) << 5;
        PublicKey::uncompress(&bytes).unwrap()
    }

    #[test]
    fn caches_the_sum_of_a_window_whose_signers_are_not_adjacent() {
        let table = KeyTable::new((0..12).map(build_key).collect());
        table.sum_keys(&[2_u16, 9, 0]).unwrap();
        assert!(table.subset_sums[0][0b101].get().is_some());
    }

    #[test]
    fn sums_like_plain_addition_in_any_order() {
        let table = KeyTable::new((0..200).map(build_key).collect());
        proptest!(|(ids in vec(0..200_u16, 1..150))| {
            let keys = Vec::from_iter(ids.iter().map(|&id| &table.keys[usize::from(id)]));
            let expected = AggregatePublicKey::aggregate(&keys, false).unwrap().to_public_key();
            prop_assert_eq!(table.sum_keys(&ids), Some(expected));
        });
    }
}
