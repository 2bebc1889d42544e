//! The public keys of token issuers: JSON Web Keys (RFC 7517) for the algorithms of RFC 7518.
//!
//! `jsonwebtoken` lacks ES512 and does not validate a key, so this uses its cryptographic library.

use aws_lc_rs::signature::{self, ParsedPublicKey, RsaParameters, RsaPublicKeyComponents};
use basalt_types::PublicKey;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde_json::Value;

const RSA_ALGORITHMS: [(&str, &RsaParameters); 6] = [
    ("RS256", &signature::RSA_PKCS1_2048_8192_SHA256),
    ("RS384", &signature::RSA_PKCS1_2048_8192_SHA384),
    ("RS512", &signature::RSA_PKCS1_2048_8192_SHA512),
    ("PS256", &signature::RSA_PSS_2048_8192_SHA256),
    ("PS384", &signature::RSA_PSS_2048_8192_SHA384),
    ("PS512", &signature::RSA_PSS_2048_8192_SHA512),
];
const RSA_MODULUS_BYTES: std::ops::RangeInclusive<usize> = 256..=1024;
/// The prefix of an elliptic curve point with both coordinates (SEC 1).
const UNCOMPRESSED_POINT_TAG: u8 = 4;

/// A public key with one algorithm that it may verify.
pub(super) struct IssuerKey {
    id: Option<String>,
    algorithm: &'static str,
    public_key: ParsedPublicKey,
}

/// RFC 9864 gives EdDSA over Ed25519 a second name.
fn normalize_algorithm(name: &str) -> &str {
    if name == "Ed25519" { "EdDSA" } else { name }
}

fn parse_public_keys(jwk: &Value) -> Option<Vec<(&'static str, ParsedPublicKey)>> {
    let decode_member = |name: &str| BASE64_URL_SAFE_NO_PAD.decode(jwk[name].as_str()?).ok();
    let decode_point =
        || Some([vec![UNCOMPRESSED_POINT_TAG], decode_member("x")?, decode_member("y")?].concat());
    let (name, algorithm, bytes): (_, &'static dyn signature::VerificationAlgorithm, _) =
        match (jwk["kty"].as_str()?, jwk["crv"].as_str()) {
            ("OKP", Some("Ed25519")) => {
                // Anybody can sign for a point of small order, such as a placeholder of zeros.
                let key = PublicKey(decode_member("x")?.try_into().ok()?);
                ("EdDSA", &signature::ED25519, key.has_prime_order().then_some(key.0.to_vec())?)
            }
            ("EC", Some("P-256")) => {
                ("ES256", &signature::ECDSA_P256_SHA256_FIXED, decode_point()?)
            }
            ("EC", Some("P-384")) => {
                ("ES384", &signature::ECDSA_P384_SHA384_FIXED, decode_point()?)
            }
            ("EC", Some("P-521")) => {
                ("ES512", &signature::ECDSA_P521_SHA512_FIXED, decode_point()?)
            }
            ("RSA", _) => {
                // Some libraries write a leading zero as the sign.
                let [n, e] = [decode_member("n")?, decode_member("e")?]
                    .map(|bytes| Vec::from_iter(bytes.into_iter().skip_while(|&byte| byte == 0)));
                let key = RSA_MODULUS_BYTES
                    .contains(&n.len())
                    .then_some(RsaPublicKeyComponents { n, e })?;
                let parse_key =
                    |(name, parameters)| Some((name, key.to_parsed_public_key(parameters).ok()?));
                return RSA_ALGORITHMS.into_iter().map(parse_key).collect();
            }
            _ => return None,
        };
    Some(vec![(name, ParsedPublicKey::new(algorithm, bytes).ok()?)])
}

impl IssuerKey {
    /// Returns a key for each algorithm that `jwk` permits, and none if it is unsupported or malformed.
    pub fn parse_jwk(jwk: &Value) -> Vec<Self> {
        let may_verify = (jwk["use"].is_null() || jwk["use"] == "sig")
            && (jwk["key_ops"].is_null()
                || jwk["key_ops"].as_array().is_some_and(|names| names.contains(&"verify".into())));
        let required_algorithm = jwk["alg"].as_str().map(normalize_algorithm);
        let id = jwk["kid"].as_str().map(str::to_owned);
        (parse_public_keys(jwk).into_iter().flatten())
            .filter(|&(name, _)| may_verify && required_algorithm.is_none_or(|one| one == name))
            .map(|(algorithm, public_key)| Self { id: id.clone(), algorithm, public_key })
            .collect()
    }

    /// Returns whether a token with the header parameters `alg` and `kid` may be signed with this key.
    pub fn matches_header(&self, algorithm: &str, key_id: Option<&str>) -> bool {
        self.algorithm == normalize_algorithm(algorithm)
            && key_id.zip(self.id.as_deref()).is_none_or(|(actual, expected)| actual == expected)
    }

    pub fn verify_signature(&self, message: &[u8], signature: &[u8]) -> bool {
        self.public_key.verify_sig(message, signature).is_ok()
    }

    /// Returns whether both verify the same signatures. Metadata such as `kid` may differ.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.algorithm == other.algorithm && self.public_key.as_ref() == other.public_key.as_ref()
    }
}
