//! A fixed-size set of small indexes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::CertificateError;

/// A set of indexes. Index `i` is bit `i % 8` of byte `i / 8`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Bitmap(Vec<u8>);

impl Bitmap {
    /// Builds a bitmap of `bit_count` bits. Every index must be below `bit_count`.
    pub fn from_indexes(bit_count: usize, indexes: impl IntoIterator<Item = usize>) -> Self {
        let mut bytes = vec![0; bit_count.div_ceil(8)];
        for index in indexes {
            assert!(index < bit_count, "index {index} must be below bit_count {bit_count}");
            bytes[index / 8] |= 1 << (index % 8);
        }
        Self(bytes)
    }

    /// Returns whether the set holds `index`.
    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Iterates over the indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.0.len() * 8).filter(|&index| self.contains(index))
    }

    /// Checks that this is the canonical form of a bitmap of `expected_bit_count` bits.
    pub fn check_bit_count(&self, expected_bit_count: usize) -> Result<(), CertificateError> {
        if self.0.len() != expected_bit_count.div_ceil(8)
            || (expected_bit_count..self.0.len() * 8).any(|index| self.contains(index))
        {
            return Err(CertificateError::SignerBitmap { expected_bit_count });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_surplus_bytes_and_bits() {
        let bitmap = Bitmap::from_indexes(11, [0, 10]);
        assert_eq!(bitmap.iter().collect::<Vec<_>>(), [0, 10]);
        assert_eq!(bitmap.check_bit_count(11), Ok(()));
        assert!(bitmap.check_bit_count(10).is_err());
        assert!(bitmap.check_bit_count(17).is_err());
    }
}
