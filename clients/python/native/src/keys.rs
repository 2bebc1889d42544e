//! Secret keys, signers and public keys.

use std::{path::PathBuf, sync::Arc};

use basalt_client::{Sender, Signer};
use basalt_files::{DerivedKeys, FileErrorKind, KeySeed};
use basalt_types::{AccountId, KeySet, ProvenKey, PublicKey, Signature, ed25519::build_message};
use pyo3::prelude::*;

use crate::{
    arguments::{parse_account, parse_bytes},
    call::{CallerSigner, Progress},
    failure::{Failure, Result},
};

/// A public key and the proof that its owner has the secret key.
type KeyAndProof = ([u8; 32], [u8; 64]);

/// The calling thread's generator is copied by a fork, so all children would draw the same values.
pub fn reseed_generator() -> Result<()> {
    rand::rng().reseed().map_err(Failure::from_value)
}

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct SecretKey(basalt_types::SecretKey);

#[pymethods]
impl SecretKey {
    #[new]
    fn new(seed: &[u8]) -> Result<Self> {
        Ok(Self(KeySeed(parse_bytes("seed", seed)?).to_secret_key()))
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

/// Creates a value once the call runs.
type Constructor<T> = Box<dyn Fn(Arc<Progress>) -> T + Send>;

/// A key in this process's memory, or the public key of a signer in Python.
#[derive(FromPyObject)]
pub enum SignerArgument {
    Secret(Py<SecretKey>),
    Public(Vec<u8>),
}

impl SignerArgument {
    fn get_public_key(&self) -> Result<PublicKey> {
        Ok(match self {
            Self::Secret(key) => key.get().0.get_public_key(),
            Self::Public(bytes) => PublicKey(parse_bytes("public_key", bytes)?),
        })
    }

    pub fn parse_signer(&self) -> Result<Constructor<Arc<dyn Signer>>> {
        let public_key = self.get_public_key()?;
        Ok(match self {
            Self::Secret(key) => {
                let secret_key = Arc::new(key.get().0.clone());
                Box::new(move |_| secret_key.clone())
            }
            Self::Public(_) => {
                Box::new(move |progress| Arc::new(CallerSigner { public_key, progress }))
            }
        })
    }
}

/// One signer, or the JSON of a key set with some of its signers.
#[derive(FromPyObject)]
pub enum KeyArgument {
    Single(SignerArgument),
    Several(String, Vec<SignerArgument>),
}

impl KeyArgument {
    pub fn bind_account(self, account: AccountId) -> Result<Constructor<Sender>> {
        let (keys, signers): (KeySet, _) = match self {
            Self::Single(signer) => (signer.get_public_key()?.into(), vec![signer]),
            Self::Several(keys_json, signers) => (serde_json::from_str(&keys_json)?, signers),
        };
        let public_keys =
            signers.iter().map(SignerArgument::get_public_key).collect::<Result<Vec<_>>>()?;
        Sender::select_keys(account, &keys, public_keys).map_err(Failure::from_value)?;
        let signers =
            signers.iter().map(SignerArgument::parse_signer).collect::<Result<Vec<_>>>()?;
        Ok(Box::new(move |progress| {
            let signers = signers.iter().map(|create_signer| create_signer(progress.clone()));
            Sender::from_key_set(account, &keys, signers).expect("the keys are checked")
        }))
    }
}

fn split_proven_key(key: ProvenKey) -> KeyAndProof {
    (key.public_key().0, key.proof().0)
}

pub fn verify_possession(public_key: PublicKey, proof: &[u8]) -> Result<ProvenKey> {
    ProvenKey::new(public_key, Signature(parse_bytes("proof", proof)?))
        .ok_or_else(|| Failure::from_value("the proof of possession is not that of public_key"))
}

#[pyfunction]
pub fn check_new_key(public_key: &[u8], is_ambiguous: bool) -> Result<()> {
    parse_bytes::<32>("public_key", public_key)?;
    if is_ambiguous { Err(Failure::from_value(FileErrorKind::KeyAmbiguous)) } else { Ok(()) }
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
    let build_failure = |error| Failure::from_value(format_args!("text is no public key: {error}"));
    basalt_files::parse_public_key(text).map(split_proven_key).map_err(build_failure)
}
