//! The product of pairings that decides a batch of aggregate signatures.

use std::sync::LazyLock;

use blst::{MultiPoint, blst_fp12, blst_p1, blst_p1_affine, blst_p2_affine, min_sig, p1_affines};

use super::SIGNATURE_SUITE;
use crate::Hash;

static NEGATED_GENERATOR: LazyLock<blst_p2_affine> = LazyLock::new(|| {
    let one = std::array::from_fn::<_, 32, _>(|index| u8::from(index == 31));
    let mut bytes = min_sig::SecretKey::from_bytes(&one).expect("1 is a key").sk_to_pk().compress();
    // This bit of the encoding is the sign of `y`.
    bytes[0] ^= 1 << 5;
    min_sig::PublicKey::uncompress(&bytes).expect("the point exists").into()
});

/// Pairs of a key and a hashed digest.
#[derive(Default)]
pub(super) struct PairingProduct {
    keys: Vec<blst_p2_affine>,
    points: Vec<blst_p1>,
}

impl PairingProduct {
    /// Adds the pairing of `key` and `digest`, raised to the little-endian `randomizer` unless that
    /// is empty. Returns `None` if `key` is the identity.
    pub fn add_pair(
        &mut self,
        key: min_sig::PublicKey,
        digest: &Hash,
        randomizer: &[u8],
    ) -> Option<()> {
        let key = Some(key.into()).filter(|key| *key != blst_p2_affine::default())?;
        let mut point = hash_to_curve(digest);
        if !randomizer.is_empty() {
            point = p1_affines::from(&[point]).as_slice().mult(randomizer, 8 * randomizer.len());
        }
        self.keys.push(key);
        self.points.push(point);
        Some(())
    }

    /// Returns whether the product equals the pairing of `signature`, which must be in the subgroup.
    pub fn verify_signature(mut self, signature: min_sig::AggregateSignature) -> bool {
        self.keys.push(*NEGATED_GENERATOR);
        self.points.push(signature.into());
        let product = run_miller_loops(&self.keys, p1_affines::from(&self.points).as_slice());
        product.final_exp() == blst_fp12::default()
    }
}

#[allow(unsafe_code)]
fn hash_to_curve(Hash(message): &Hash) -> blst_p1 {
    let (mut point, suite) = (blst_p1::default(), SIGNATURE_SUITE);
    // SAFETY: each pointer is valid for the length that follows it.
    unsafe {
        blst::blst_hash_to_g1(
            &mut point,
            message.as_ptr(),
            message.len(),
            suite.as_ptr(),
            suite.len(),
            std::ptr::null(),
            0,
        );
    }
    point
}

fn run_miller_loops(keys: &[blst_p2_affine], points: &[blst_p1_affine]) -> blst_fp12 {
    // blst is faster for up to four pairs. A single certificate, such as a commit, has two.
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = crate::ifma::Ifma::detect().filter(|_| keys.len() > 4) {
        return ifma.run_miller_loops(keys, points);
    }
    blst_fp12::miller_loop_n(keys, points)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlsSecretKey;

    #[test]
    fn multiplies_like_separate_pairings_of_blst() {
        let (mut keys, mut points, mut expected) = (Vec::new(), Vec::new(), blst_fp12::default());
        for index in 0..70 {
            // Keys repeat, and one point is the identity.
            let key = BlsSecretKey::from_seed(&[index % 50; 32]).0.sk_to_pk().into();
            let point =
                if index == 20 { blst_p1::default() } else { hash_to_curve(&Hash([index; 32])) };
            let point = min_sig::AggregateSignature::from(point).to_signature().into();
            expected *=
                blst_fp12::miller_loop(keys.push_mut(key), points.push_mut(point)).final_exp();
            assert!(run_miller_loops(&keys, &points).final_exp() == expected, "index={index}");
        }
    }

    #[test]
    fn rejects_the_identity_as_key_or_signature() {
        let (key, digest) = (BlsSecretKey::from_seed(&[1; 32]).0.sk_to_pk(), Hash([2; 32]));
        assert_eq!(PairingProduct::default().add_pair(Default::default(), &digest, &[]), None);
        for pair_count in [1, 2, 9] {
            let mut product = PairingProduct::default();
            (0..pair_count).for_each(|_| product.add_pair(key, &digest, &[]).unwrap());
            assert!(
                !product.verify_signature(blst_p1::default().into()),
                "pair_count={pair_count}"
            );
        }
    }
}
