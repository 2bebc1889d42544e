//! Secret keys, which stay outside the JavaScript heap.

use std::{path::Path, sync::Arc};

use basalt_binding::{
    Failure,
    arguments::{parse_account, parse_bytes},
    keys::{KeyArgument, SignerArgument},
};
use basalt_files::{DerivedKeys, FileErrorKind, KeySeed, format_public_key};
use basalt_types::ProvenKey;
use napi::{Either, Result, bindgen_prelude::Uint8Array};
use napi_derive::napi;

use crate::{convert_failure, parse_json};

#[napi]
pub struct SecretKey {
    key: Arc<basalt_types::SecretKey>,
    /// Whether the key's file may itself hold a public key, and so no secret.
    is_ambiguous: bool,
}

impl From<KeySeed> for SecretKey {
    fn from(seed: KeySeed) -> Self {
        Self { key: seed.to_secret_key().into(), is_ambiguous: false }
    }
}

#[napi]
impl SecretKey {
    #[napi(factory, catch_unwind)]
    pub fn from_seed(seed: &[u8]) -> Result<Self> {
        Ok(KeySeed(parse_bytes("seed", seed).map_err(convert_failure)?).into())
    }

    #[napi(factory, catch_unwind)]
    pub fn from_file(path: String) -> Result<Self> {
        let (seed, is_ambiguous) =
            KeySeed::read_file_of_any_mode(Path::new(&path)).map_err(convert_failure)?;
        Ok(Self { is_ambiguous, ..seed.into() })
    }

    #[napi(factory, catch_unwind)]
    pub fn generate_file(path: String) -> Result<Self> {
        let seed = KeySeed::generate();
        seed.create_file(Path::new(&path)).map_err(convert_failure)?;
        Ok(seed.into())
    }

    /// Without `account_id`, returns the key of the registrar accounts.
    #[napi(factory, catch_unwind)]
    pub fn from_test_seed(seed_json: String, account_id: Option<String>) -> Result<Self> {
        let keys = DerivedKeys::new(parse_json(&seed_json)?);
        Ok(Self::from(match account_id {
            Some(text) => keys.derive_account_seed(parse_account(&text).map_err(convert_failure)?),
            None => keys.derive_registrar_seed(),
        }))
    }

    #[napi(catch_unwind)]
    pub fn format_public_key(&self) -> Result<String> {
        if self.is_ambiguous {
            return Err(convert_failure(Failure::from_value(FileErrorKind::KeyAmbiguous)));
        }
        Ok(format_public_key(ProvenKey::from_secret_key(&self.key)))
    }
}

/// Converts a key in memory, or the public key of a signer in JavaScript.
pub(crate) fn convert_key(key: Either<&SecretKey, Uint8Array>) -> KeyArgument {
    KeyArgument::Single(match key {
        Either::A(secret) => SignerArgument::Secret(secret.key.clone()),
        Either::B(public_key) => SignerArgument::Public(public_key.to_vec()),
    })
}
