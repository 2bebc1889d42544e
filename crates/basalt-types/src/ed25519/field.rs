//! Operators for fiat-crypto's formally verified arithmetic modulo `p = 2^255 - 19`.
//!
//! Its proofs assume bounds on the limbs, which the two types enforce: a sum or difference is a
//! [`LooseElement`], which must be multiplied or reduced before it is added again.

use std::ops::{Add, Mul, Sub};

use fiat_crypto::curve25519_64 as fiat;

/// A field element with tightly bounded limbs.
#[derive(Clone, Copy)]
pub(super) struct FieldElement(fiat::fiat_25519_tight_field_element);

/// A field element whose carries are not propagated.
#[derive(Clone, Copy)]
pub(super) struct LooseElement(fiat::fiat_25519_loose_field_element);

impl FieldElement {
    pub const ZERO: Self = Self(fiat::fiat_25519_tight_field_element([0; 5]));
    pub const ONE: Self = Self::from_halves(0, 1);
    pub const ONE_HALF: Self = Self::from_halves(u128::MAX >> 2, u128::MAX - 8);
    pub const SQRT_MINUS_ONE: Self =
        Self::from_halves(0x2b8324804fc1df0b2b4d00993dfbd7a7, 0x2f431806ad2fe478c4ee1b274a0ea0b0);

    /// Returns `high * 2^128 + low`, which must be below 2^255.
    pub const fn from_halves(high: u128, low: u128) -> Self {
        let halves = [low.to_le_bytes(), high.to_le_bytes()];
        Self::from_bytes(*halves.as_flattened().first_chunk().expect("the halves have 32 bytes"))
    }

    /// Decodes little-endian `bytes`, which need not be reduced. Ignores the top bit.
    pub const fn from_bytes(mut bytes: [u8; 32]) -> Self {
        bytes[31] &= 0x7f;
        let mut element = Self::ZERO;
        fiat::fiat_25519_from_bytes(&mut element.0, &bytes);
        element
    }

    /// Returns the canonical encoding.
    pub fn to_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
        fiat::fiat_25519_to_bytes(&mut bytes, &self.0);
        bytes
    }

    #[inline(always)]
    pub fn square(self) -> Self {
        let mut square = Self::ZERO;
        fiat::fiat_25519_carry_square(&mut square.0, &LooseElement::from(self).0);
        square
    }

    /// Raises `self` to `(p - 5) / 8`, which is `2^252 - 3`.
    #[inline(always)]
    pub fn raise_to_root_exponent(self) -> Self {
        // The exponent of `ones_n` is 2^n - 1.
        let ones_2 = self.square() * self;
        let ones_5 = (ones_2.repeat_squaring(2) * ones_2).square() * self;
        let ones_10 = ones_5.repeat_squaring(5) * ones_5;
        let ones_25 = (ones_10.repeat_squaring(10) * ones_10).repeat_squaring(5) * ones_5;
        let ones_50 = ones_25.repeat_squaring(25) * ones_25;
        let ones_125 = (ones_50.repeat_squaring(50) * ones_50).repeat_squaring(25) * ones_25;
        (ones_125.repeat_squaring(125) * ones_125).repeat_squaring(2) * self
    }

    #[inline(always)]
    fn repeat_squaring(mut self, squaring_count: usize) -> Self {
        for _ in 0..squaring_count {
            self = self.square();
        }
        self
    }
}

impl LooseElement {
    const ZERO: Self = Self(fiat::fiat_25519_loose_field_element([0; 5]));

    #[inline(always)]
    pub fn propagate_carries(self) -> FieldElement {
        let mut element = FieldElement::ZERO;
        fiat::fiat_25519_carry(&mut element.0, &self.0);
        element
    }
}

impl From<FieldElement> for LooseElement {
    #[inline(always)]
    fn from(element: FieldElement) -> Self {
        let mut loose = Self::ZERO;
        fiat::fiat_25519_relax(&mut loose.0, &element.0);
        loose
    }
}

impl PartialEq for FieldElement {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl Add for FieldElement {
    type Output = LooseElement;

    #[inline(always)]
    fn add(self, other: Self) -> LooseElement {
        let mut sum = LooseElement::ZERO;
        fiat::fiat_25519_add(&mut sum.0, &self.0, &other.0);
        sum
    }
}

impl Sub for FieldElement {
    type Output = LooseElement;

    #[inline(always)]
    fn sub(self, other: Self) -> LooseElement {
        let mut difference = LooseElement::ZERO;
        fiat::fiat_25519_sub(&mut difference.0, &self.0, &other.0);
        difference
    }
}

impl<T: Into<Self>> Mul<T> for LooseElement {
    type Output = FieldElement;

    #[inline(always)]
    fn mul(self, other: T) -> FieldElement {
        let mut product = FieldElement::ZERO;
        fiat::fiat_25519_carry_mul(&mut product.0, &self.0, &other.into().0);
        product
    }
}

impl Mul for FieldElement {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        LooseElement::from(self) * other
    }
}
