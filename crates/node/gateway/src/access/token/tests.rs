use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::KeySize;
use aws_lc_rs::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaKeyPair};
use serde_json::json;

use super::*;

fn encode_base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

fn build_token(header: Value, changes: Value, sign_message: impl Fn(&[u8]) -> Vec<u8>) -> String {
    let mut claims = json!({"aud": Hash::default().to_string(), "sub": "a", "jti": "b", "exp": 10});
    claims.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    let message = [header, claims].map(|part| encode_base64(part.to_string())).join(".");
    format!("{message}.{}", encode_base64(sign_message(message.as_bytes())))
}

fn build_ed25519_token(header: Value, changes: Value) -> String {
    let key = Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    build_token(header, changes, |message| key.sign(message).as_ref().to_vec())
}

fn create_policy(file: Value) -> Result<TokenPolicy, AccessFileError> {
    TokenPolicy::new(&Hash::default(), serde_json::from_value(file).unwrap())
}

fn create_ed25519_jwk() -> Value {
    TokenIssuer::new(&[1; 32]).to_jwk()
}

/// Verifies `token` under `jwk`, beside a key that keeps the file usable.
fn is_accepted(jwk: &Value, token: &str) -> bool {
    let policy = create_policy(json!({"keys": [jwk, TokenIssuer::new(&[2; 32]).to_jwk()]}));
    policy.unwrap().verify_claims(token.as_bytes(), 0).is_ok()
}

#[test]
fn accepts_a_fractional_expiry_and_foreign_roles() {
    let changes = json!({"exp": 10.75, "roles": ["admin", "ledger", {"value": "operator"}]});
    let token = build_ed25519_token(json!({"alg": "EdDSA"}), changes);
    let policy = create_policy(json!({"keys": [create_ed25519_jwk()]})).unwrap();
    assert_eq!(policy.verify_claims(token.as_bytes(), 9).unwrap().roles, [Role::Ledger]);
    assert!(policy.verify_claims(token.as_bytes(), 11).is_err());
    assert_eq!(read_token_id(&token).as_deref(), Some("b"));
}

#[test]
fn checks_the_header_the_audience_and_the_start() {
    let (now, chain_id) = (0, Hash::default().to_string());
    let header = || json!({"alg": "EdDSA"});
    for (header, changes, expected) in [
        (json!({"alg": "Ed25519"}), json!({}), true),
        (json!({"alg": "ES256"}), json!({}), false),
        (json!({"alg": "EdDSA", "crit": ["b64"]}), json!({}), false),
        (header(), json!({"aud": ["other", chain_id]}), true),
        (header(), json!({"aud": ["other"]}), false),
        (header(), json!({"aud": null}), false),
        (header(), json!({"nbf": now + 1}), true),
        (header(), json!({"nbf": now + 55}), false),
        (header(), json!({"nbf": "1"}), false),
        (header(), json!({"exp": -1}), false),
    ] {
        let token = build_ed25519_token(header.clone(), changes.clone());
        assert_eq!(is_accepted(&create_ed25519_jwk(), &token), expected, "{header} {changes}");
    }
}

#[test]
fn verifies_ecdsa_on_each_curve() {
    for (name, curve, algorithm) in [
        ("ES256", "P-256", &signature::ECDSA_P256_SHA256_FIXED_SIGNING),
        ("ES384", "P-384", &signature::ECDSA_P384_SHA384_FIXED_SIGNING),
        ("ES512", "P-521", &signature::ECDSA_P521_SHA512_FIXED_SIGNING),
    ] {
        let [key, other_key] = [(); 2].map(|()| EcdsaKeyPair::generate(algorithm).unwrap());
        let point = &key.public_key().as_ref()[1..];
        let (x, y) = point.split_at(point.len() / 2);
        let jwk = json!({"kty": "EC", "crv": curve, "x": encode_base64(x), "y": encode_base64(y)});
        for (key, expected) in [(key, true), (other_key, false)] {
            let token = build_token(json!({"alg": name}), json!({}), |message| {
                key.sign(&SystemRandom::new(), message).unwrap().as_ref().to_vec()
            });
            assert_eq!(is_accepted(&jwk, &token), expected, "{name}");
        }
    }
}

#[test]
fn uses_an_rsa_key_only_for_its_declared_purpose() {
    let key = RsaKeyPair::generate(KeySize::Rsa2048).unwrap();
    let modulus = encode_base64(key.public_key().modulus().big_endian_without_leading_zero());
    let token = build_token(json!({"alg": "RS256", "kid": "a"}), json!({}), |message| {
        let mut bytes = vec![0; key.public_modulus_len()];
        key.sign(&signature::RSA_PKCS1_SHA256, &SystemRandom::new(), message, &mut bytes).unwrap();
        bytes
    });
    for (name, value, expected) in [
        ("use", json!("sig"), true),
        ("use", json!("enc"), false),
        ("key_ops", json!(["verify"]), true),
        ("key_ops", json!(["encrypt"]), false),
        ("key_ops", json!("encrypt"), false),
        ("alg", json!("RS256"), true),
        ("alg", json!("PS256"), false),
        ("alg", json!("RSA-OAEP"), false),
        ("kid", json!("a"), true),
        ("kid", json!("b"), false),
    ] {
        let jwk = json!({"kty": "RSA", "n": modulus, "e": "AQAB", name: value});
        assert_eq!(is_accepted(&jwk, &token), expected, "{name} {value}");
    }
}

#[test]
fn skips_unusable_keys_and_keeps_unknown_members() {
    let token = build_ed25519_token(json!({"alg": "EdDSA"}), json!({}));
    for jwk in [
        json!({"kty": "OKP", "crv": "Ed448", "x": encode_base64([1; 57])}),
        json!({"kty": "OKP", "crv": "Ed25519", "x": encode_base64([1; 31])}),
        json!({"kty": "OKP", "crv": "Ed25519", "x": encode_base64([0; 32])}),
        json!({"kty": "EC", "crv": "P-256", "x": encode_base64([1; 32]), "y": encode_base64([1; 32])}),
        json!({"kty": "RSA", "n": encode_base64([255; 128]), "e": "AQAB"}),
        json!({"kty": "AKP", "alg": "ML-DSA-44"}),
    ] {
        assert_eq!(
            create_policy(json!({"keys": [jwk]})).err(),
            Some(AccessFileError::NoUsableKey),
            "{jwk}"
        );
        let keys = [jwk, create_ed25519_jwk()];
        let file = json!({"keys": keys, "revoked_ids": [], "revoked_subjects": [], "issuer": "a"});
        let policy = create_policy(file.clone()).unwrap();
        assert!(policy.verify_claims(token.as_bytes(), 0).is_ok(), "{file}");
        assert_eq!(json!(policy.file), file);
    }
}

#[test]
fn refuses_a_private_key_and_a_misspelled_revocation() {
    let mut jwk = create_ed25519_jwk();
    let result = create_policy(json!({"keys": [jwk], "revokedIds": ["b"]}));
    assert_eq!(result.err(), Some(AccessFileError::UnknownRevocation("revokedIds".into())));
    jwk["d"] = encode_base64([1; 32]).into();
    assert_eq!(create_policy(json!({"keys": [jwk]})).err(), Some(AccessFileError::SecretKey(0)));
}
