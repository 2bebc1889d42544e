//! Compares the crrl operations that decide a verdict with big integers. Random operands almost
//! never propagate a carry through a whole limb, but a signer can choose operands that do.

use crrl::ed25519::Scalar;
use crrl::field::GF25519 as FieldElement;
use num_bigint::BigUint;

const BOUNDARY_LIMBS: [u64; 5] = [0, 1, u64::MAX >> 1, 1 << 63, u64::MAX];

/// Returns little-endian limbs at the carry boundaries, and around `p` and `2 p`.
fn list_operands() -> Vec<([u64; 4], BigUint)> {
    let offsets = [18, 19, 20, 37, 38, 39_u64];
    let low_limbs = [&BOUNDARY_LIMBS[..], &offsets, &offsets.map(u64::wrapping_neg)].concat();
    let build_operand = |low_limb, index: usize| {
        let select_limb = |divisor: usize| BOUNDARY_LIMBS[index / divisor % 5];
        let limbs = [low_limb, select_limb(1), select_limb(5), select_limb(25)];
        (limbs, BigUint::from_bytes_le(limbs.map(u64::to_le_bytes).as_flattened()))
    };
    low_limbs
        .iter()
        .flat_map(|&limb| (0..125).map(move |index| build_operand(limb, index)))
        .collect()
}

#[test]
fn field_operations_match_big_integers_at_carry_boundaries() {
    let modulus = (BigUint::from(1_u8) << 255_u32) - 19_u8;
    let to_integer = |element: FieldElement| BigUint::from_bytes_le(&element.encode());
    let operands = Vec::from_iter(list_operands().into_iter().map(|(limbs, integer)| {
        let element = FieldElement::w64le(limbs[0], limbs[1], limbs[2], limbs[3]);
        let decoded = FieldElement::decode_reduce(limbs.map(u64::to_le_bytes).as_flattened());
        assert_eq!(to_integer(decoded), &integer % &modulus);
        (element, integer % &modulus)
    }));
    let mut inverses = Vec::from_iter(operands.iter().map(|&(element, _)| element));
    // A batch of one passes the operand itself to the division.
    inverses.chunks_mut(1).for_each(FieldElement::batch_invert);
    for ((left, left_integer), inverse) in operands.iter().zip(inverses) {
        assert_eq!(to_integer(inverse), left_integer.modinv(&modulus).unwrap_or_default());
        assert_eq!(to_integer(-left), (&modulus - left_integer) % &modulus);
        assert_eq!(to_integer(left.mul2()), left_integer * 2_u8 % &modulus);
        assert_eq!(&(to_integer(left.half()) * 2_u8 % &modulus), left_integer);
        assert_eq!(to_integer(left.square()), left_integer.pow(2) % &modulus);
        let is_square = left_integer.modpow(&(&modulus >> 1), &modulus).bits() <= 1;
        assert_eq!(&(to_integer(left.sqrt().0).pow(2) % &modulus) == left_integer, is_square);
        for (right, right_integer) in &operands {
            assert_eq!(to_integer(left + right), (left_integer + right_integer) % &modulus);
            assert_eq!(
                to_integer(left - right),
                (left_integer + &modulus - right_integer) % &modulus
            );
            assert_eq!(to_integer(left * right), left_integer * right_integer % &modulus);
            assert_eq!(left.equals(*right) != 0, left_integer == right_integer);
        }
    }
}

#[test]
fn scalar_operations_match_big_integers_at_carry_boundaries() {
    let order = (BigUint::from(1_u8) << 252_u32) + 0x14def9dea2f79cd65812631a5cf5d3ed_u128;
    let to_integer = |scalar: Scalar| BigUint::from_bytes_le(&scalar.encode());
    let (mut sum, mut expected_sum) = (Scalar::ZERO, BigUint::ZERO);
    for (_, operand) in list_operands() {
        for integer in [&order + &operand % &order, &order - &operand % &order, operand] {
            let mut bytes = integer.to_bytes_le();
            bytes.resize(32, 0);
            let expected = (integer < order).then(|| integer.clone());
            assert_eq!(Scalar::decode(&bytes).map(to_integer), expected);
            let wide = Scalar::decode_reduce(&bytes.repeat(2));
            assert_eq!(to_integer(wide), BigUint::from_bytes_le(&bytes.repeat(2)) % &order);
            for randomizer in BOUNDARY_LIMBS {
                let product = Scalar::from_u64(randomizer) * Scalar::decode_reduce(&bytes);
                let expected_product = &integer * randomizer % &order;
                let expected_difference = (&expected_sum + &order - &expected_product) % &order;
                assert_eq!(to_integer(sum - product), expected_difference);
                (sum, expected_sum) = (sum + product, (expected_sum + expected_product) % &order);
                assert_eq!(to_integer(sum), expected_sum);
            }
        }
    }
}
