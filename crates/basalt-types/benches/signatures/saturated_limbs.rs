//! Batch verification on the four 64-bit limbs of crrl, for comparison only. It panics on
//! encodings that are not canonical.

use std::collections::HashMap;

use basalt_types::ed25519::SignatureClaim;
use crrl::ed25519::{Point, Scalar};
use sha2::{Digest, Sha512};

/// Returns the signed base-256 digits of `scalar`.
fn recode_scalar(scalar: Scalar) -> [i8; 32] {
    let mut carry = 0;
    scalar.encode().map(|byte| {
        let digit = u16::from(byte) + carry;
        carry = u16::from(digit >= 128);
        digit as i8
    })
}

/// Pippenger's algorithm.
fn sum_terms(terms: &[(Point, [i8; 32])]) -> Point {
    let mut total = Point::NEUTRAL;
    for position in (0..32).rev() {
        let mut buckets = [Point::NEUTRAL; 129];
        for (point, digits) in terms {
            let bucket = &mut buckets[usize::from(digits[position].unsigned_abs())];
            match digits[position] {
                0 => {}
                1.. => *bucket += point,
                _ => *bucket -= point,
            }
        }
        total.set_xdouble(8);
        let mut partial_sum = Point::NEUTRAL;
        for bucket in buckets[1..].iter().rev() {
            partial_sum += bucket;
            total += partial_sum;
        }
    }
    total
}

pub fn verify_batch(claims: &[SignatureClaim]) -> bool {
    let build_term = |bytes: &[u8], scalar| (Point::decode(bytes).unwrap(), recode_scalar(scalar));
    let mut terms = Vec::with_capacity(2 * claims.len() + 1);
    let (mut key_scalars, mut base_scalar) = (HashMap::with_capacity(claims.len()), Scalar::ZERO);
    for claim in claims {
        let (commitment, response) = claim.signature.0.split_at(32);
        let hasher = Sha512::new_with_prefix(commitment).chain_update(claim.public_key.0);
        let hash = hasher.chain_update(b"\x06basalt").chain_update(claim.digest.0).finalize();
        let randomizer = Scalar::from_u64(rand::random::<u64>() >> 1);
        base_scalar -= randomizer * Scalar::decode(response).unwrap();
        *key_scalars.entry(claim.public_key.0).or_insert(Scalar::ZERO) +=
            randomizer * Scalar::decode_reduce(&hash);
        terms.push(build_term(commitment, randomizer));
    }
    terms.extend(key_scalars.iter().map(|(key, &scalar)| build_term(key, scalar)));
    terms.push((Point::BASE, recode_scalar(base_scalar)));
    sum_terms(&terms).has_low_order() != 0
}
