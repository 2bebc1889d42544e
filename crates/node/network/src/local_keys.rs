//! The keys with which the local node signs handshakes.
//!
//! Around a rotation, the two ends of a connection can be in different epochs, and neither knows
//! the other's. A dialer therefore names the key that it expects in the TLS server name, and the
//! listener presents that one. The dialer presents its own next key after each failed handshake with
//! an address. Two nodes thus connect if each holds any key that the other accepts.

use std::sync::Arc;

use basalt_types::{PublicKey, SecretKey};
use parking_lot::RwLock;
use rustls::{
    Error,
    crypto::aws_lc_rs,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

/// DER encoding of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410).
pub(crate) const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// DER encoding of an Ed25519 PKCS #8 private key up to the seed (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Returns the server name that requests `key`. A DNS label has room for only a prefix of it.
pub(crate) fn format_server_name(key: &PublicKey) -> String {
    format!("key-{:.32}", key.to_string())
}

/// A key that can sign a handshake.
#[derive(Debug)]
pub(crate) struct LocalKey {
    server_name: String,
    certified: Arc<CertifiedKey>,
}

impl LocalKey {
    pub fn new(secret_seed: &[u8; 32], public_key: PublicKey) -> Result<Self, Error> {
        let secret_key = [SECRET_KEY_PREFIX, secret_seed].concat();
        let certified = CertifiedKey::new(
            vec![[PUBLIC_KEY_PREFIX, &public_key.0].concat().into()],
            aws_lc_rs::sign::any_eddsa_type(&secret_key.into())?,
        );
        Ok(Self { server_name: format_server_name(&public_key), certified: certified.into() })
    }
}

/// At least one key, in descending order of preference.
#[derive(Debug)]
pub(crate) struct LocalKeys(RwLock<Vec<LocalKey>>);

impl LocalKeys {
    pub fn new(key: LocalKey) -> Self {
        Self(vec![key].into())
    }

    pub fn replace_keys(&self, secret_seeds: &[[u8; 32]]) -> Result<(), Error> {
        assert!(!secret_seeds.is_empty(), "secret_seeds must not be empty");
        let build_key = |seed| LocalKey::new(seed, SecretKey::from_seed(seed).get_public_key());
        *self.0.write() = secret_seeds.iter().map(build_key).collect::<Result<_, _>>()?;
        Ok(())
    }

    /// Returns the key for a dial that follows `failure_count` failed handshakes.
    pub fn select_dial_key(&self, failure_count: usize) -> Arc<CertifiedKey> {
        let keys = self.0.read();
        keys[failure_count % keys.len()].certified.clone()
    }
}

impl ResolvesServerCert for LocalKeys {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let keys = self.0.read();
        let key = keys.iter().find(|key| Some(key.server_name.as_str()) == hello.server_name());
        Some(key.unwrap_or(&keys[0]).certified.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}
