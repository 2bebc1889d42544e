//! A type for each unit of the pool's totals, so that no sum or difference mixes two of them.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

/// A number of one unit.
pub(crate) trait Quantity: Copy + From<usize> + Into<usize> {
    /// Returns `self * numerator / denominator`, saturating. A `denominator` of 0 counts as 1.
    fn scale_by<Q: Quantity>(self, numerator: Q, denominator: Q) -> Self {
        let (value, numerator, denominator) = (self.into(), numerator.into(), denominator.into());
        let scaled = value.checked_mul(numerator).map_or_else(
            || (value as u128 * numerator as u128 / denominator.max(1) as u128).try_into().ok(),
            |product| Some(product / denominator.max(1)),
        );
        scaled.unwrap_or(usize::MAX).into()
    }
}

macro_rules! define_quantity {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
        pub(crate) struct $name(pub usize);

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
