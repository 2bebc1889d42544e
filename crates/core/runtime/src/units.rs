//! A type for each unit of a transaction's cost, so that no sum or difference mixes two of them.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Sub, SubAssign};

/// A number of one unit.
pub trait Quantity: Copy + From<usize> + Into<usize> {
    /// Returns `self * numerator / denominator`, saturating. A `denominator` of 0 counts as 1.
    fn scale_by<Q: Quantity>(self, numerator: Q, denominator: Q) -> Self {
        let (value, numerator, denominator) = (self.into(), numerator.into(), denominator.into());
        let scaled = value.checked_mul(numerator).map_or_else(
            || (value as u128 * numerator as u128 / denominator.max(1) as u128).try_into().ok(),
            |product| Some(product / denominator.max(1)),
        );
        scaled.unwrap_or(usize::MAX).into()
    }

    /// Returns how many times `unit` fits `self`. A `unit` of 0 counts as 1.
    fn count_multiples(self, unit: Self) -> usize {
        self.into() / unit.into().max(1)
    }

    /// Returns one of `part_count` equal parts. A `part_count` of 0 counts as 1.
    fn divide_by(self, part_count: usize) -> Self {
        (self.into() / part_count.max(1)).into()
    }

    /// Returns `self - other`, or 0 if `other` is larger.
    fn saturating_sub(self, other: Self) -> Self {
        self.into().saturating_sub(other.into()).into()
    }
}

macro_rules! define_quantity {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
        pub struct $name(pub usize);

        impl Quantity for $name {}

        impl From<usize> for $name {
            fn from(value: usize) -> Self {
                Self(value)
            }
        }

        impl From<$name> for usize {
            fn from(quantity: $name) -> Self {
                quantity.0
            }
        }

        impl Add for $name {
            type Output = Self;
            fn add(self, other: Self) -> Self {
                Self(self.0 + other.0)
            }
        }

        impl Sub for $name {
            type Output = Self;
            fn sub(self, other: Self) -> Self {
                Self(self.0 - other.0)
            }
        }

        /// It saturates, because the product is a limit.
        impl Mul<usize> for $name {
            type Output = Self;
            fn mul(self, factor: usize) -> Self {
                Self(self.0.saturating_mul(factor))
            }
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                self.0 += other.0;
            }
        }

        impl SubAssign for $name {
            fn sub_assign(&mut self, other: Self) {
                self.0 -= other.0;
            }
        }

        impl Sum for $name {
            fn sum<I: Iterator<Item = Self>>(quantities: I) -> Self {
                quantities.fold(Self(0), Add::add)
            }
        }
    };
}

define_quantity!(
    /// Bytes of a chunk's witness.
    WitnessBytes
);
define_quantity!(
    /// Credits for other shards. One transaction has up to 16.
    CreditCount
);
define_quantity!(
    /// Transactions, whatever their size.
    TransactionCount
);
define_quantity!(
    /// Bytes of decoded values in a node's memory.
    MemoryBytes
);
