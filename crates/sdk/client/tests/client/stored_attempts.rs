//! Attempts that the SDKs of earlier releases stored.

use basalt_client::Attempt;
use basalt_types::{Hash, SecretKey};
use serde_json::Value;

const FIXTURES: &str = include_str!("../../../../../clients/stored-attempts.json");

#[test]
fn stored_attempts_of_both_releases_open_whole() {
    let fixtures: Value = serde_json::from_str(FIXTURES).unwrap();
    let decode_hex = |value: &Value| hex::decode(value.as_str().unwrap()).unwrap();
    for fixture in ["0.1.0", "0.2.0"].map(|release| &fixtures[release]) {
        let chain_id = Hash(decode_hex(&fixture["chain_id"]).try_into().unwrap());
        let key = SecretKey::from_seed(&decode_hex(&fixture["key_seed"]).try_into().unwrap());
        for item in fixture["attempts"].as_array().unwrap() {
            let attempt: Attempt = borsh::from_slice(&decode_hex(&item["rust_hex"])).unwrap();
            assert_eq!(borsh::to_vec(&attempt).unwrap(), decode_hex(&item["rust_hex"]));
            let expected: Value =
                serde_json::from_str(item["python_json"].as_str().unwrap()).unwrap();
            assert_eq!(expected["created_after"], attempt.created_after.0);
            let signature = attempt
                .transaction
                .sign(&basalt_types::SigningDomain::from_chain_id(chain_id), &key)
                .signatures
                .find_single()
                .unwrap();
            assert_eq!(expected["signature_hex"], signature.to_string());
        }
    }
}
