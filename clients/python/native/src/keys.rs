//! Secret keys, signers and public keys.

use std::{path::PathBuf, sync::Arc};

use basalt_binding::{
    arguments::{parse_account, parse_bytes},
    keys::{self, reseed_generator, verify_possession},
};
use basalt_files::{DerivedKeys, FileErrorKind, KeySeed};
use basalt_types::{ProvenKey, PublicKey, ed25519::build_message};
use pyo3::prelude::*;

use crate::error::{Error, Result};

/// A public key and the proof that its owner has the secret key.
type KeyAndProof = ([u8; 32], [u8; 64]);

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct SecretKey(Arc<basalt_types::SecretKey>);

#[pymethods]
impl SecretKey {
    #[new]
    fn new(seed: &[u8]) -> Result<Self> {
        Ok(Self(KeySeed(parse_bytes("seed", seed)?).to_secret_key().into()))
    }

    #[staticmethod]
    fn read_seed(path: PathBuf) -> Result<([u8; 32], bool)> {
        let (seed, is_ambiguous) = KeySeed::read_file_of_any_mode(&path)?;
        Ok((seed.0, is_ambiguous))
    }

    #[staticmethod]
    fn generate_seed(path: PathBuf) -> Result<[u8; 32]> {
        reseed_generator()?;
        let seed = KeySeed::generate();
        seed.create_file(&path)?;
        Ok(seed.0)
    }

    /// Without `account_id`, returns that of the registrar accounts.
    #[staticmethod]
    fn derive_test_seed(seed: u64, account_id: Option<&str>) -> Result<[u8; 32]> {
        let keys = DerivedKeys::new(seed);
        Ok(match account_id {
            Some(text) => keys.derive_account_seed(parse_account(text)?).0,
            None => keys.derive_registrar_seed().0,
        })
    }

    fn prove_public_key(&self) -> KeyAndProof {
        split_proven_key(ProvenKey::from_secret_key(&self.0))
    }

    fn sign_message(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign_message(message).0
    }
}

/// A key in this process's memory, or the public key of a signer in Python.
#[derive(FromPyObject)]
pub enum SignerArgument {
    Secret(Py<SecretKey>),
    Public(Vec<u8>),
}

impl From<SignerArgument> for keys::SignerArgument {
    fn from(signer: SignerArgument) -> Self {
        match signer {
            SignerArgument::Secret(key) => Self::Secret(key.get().0.clone()),
            SignerArgument::Public(public_key) => Self::Public(public_key),
        }
    }
}

/// One signer, or the JSON of a key set with some of its signers.
#[derive(FromPyObject)]
pub enum KeyArgument {
    Single(SignerArgument),
    Several(String, Vec<SignerArgument>),
}

impl From<KeyArgument> for keys::KeyArgument {
    fn from(key: KeyArgument) -> Self {
        match key {
            KeyArgument::Single(signer) => Self::Single(signer.into()),
            KeyArgument::Several(keys_json, signers) => {
                Self::Several(keys_json, signers.into_iter().map(Into::into).collect())
            }
        }
    }
}

fn split_proven_key(key: ProvenKey) -> KeyAndProof {
    (key.public_key().0, key.proof().0)
}

#[pyfunction]
pub fn check_new_key(public_key: &[u8], is_ambiguous: bool) -> Result<()> {
    parse_bytes::<32>("public_key", public_key)?;
    if is_ambiguous { Err(Error::from_value(FileErrorKind::KeyAmbiguous)) } else { Ok(()) }
}

#[pyfunction]
pub fn build_possession_message(public_key: &[u8]) -> Result<Vec<u8>> {
    Ok(build_message(&ProvenKey::compute_digest(PublicKey(parse_bytes("public_key", public_key)?))))
}

#[pyfunction]
pub fn format_public_key(public_key: &[u8], proof: &[u8]) -> Result<String> {
    let public_key = PublicKey(parse_bytes("public_key", public_key)?);
    Ok(basalt_files::format_public_key(verify_possession(public_key, proof)?))
}

#[pyfunction]
pub fn parse_public_key(text: &str) -> Result<KeyAndProof> {
    let build_failure = |error| Error::from_value(format_args!("text is no public key: {error}"));
    basalt_files::parse_public_key(text).map(split_proven_key).map_err(build_failure)
}
