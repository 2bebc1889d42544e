//! Signers and proofs of possession.

use std::sync::Arc;

use basalt_client::{Sender, Signer};
use basalt_types::{AccountId, KeySet, ProvenKey, PublicKey, SecretKey, Signature};

use crate::{
    arguments::parse_bytes,
    call::{CallerSigner, Progress},
    failure::{Failure, Result},
};

/// The calling thread's generator is copied by a fork, so all children would draw the same values.
pub fn reseed_generator() -> Result<()> {
    rand::rng().reseed().map_err(Failure::from_value)
}

/// Creates a value once the call runs.
type Constructor<T> = Box<dyn Fn(Arc<Progress>) -> T + Send>;

/// A key in this process's memory, or the public key of a signer in the binding's language.
pub enum SignerArgument {
    /// The SDK's thread signs.
    Secret(Arc<SecretKey>),
    /// The caller signs.
    Public(Vec<u8>),
}

impl SignerArgument {
    fn get_public_key(&self) -> Result<PublicKey> {
        Ok(match self {
            Self::Secret(key) => key.get_public_key(),
            Self::Public(bytes) => PublicKey(parse_bytes("public_key", bytes)?),
        })
    }

    /// Checks the public key.
    pub fn parse_signer(&self) -> Result<Constructor<Arc<dyn Signer>>> {
        let public_key = self.get_public_key()?;
        Ok(match self {
            Self::Secret(key) => {
                let secret_key = key.clone();
                Box::new(move |_| secret_key.clone())
            }
            Self::Public(_) => {
                Box::new(move |progress| Arc::new(CallerSigner { public_key, progress }))
            }
        })
    }
}

/// One signer, or the JSON of a key set with some of its signers.
pub enum KeyArgument {
    /// The only key of the account.
    Single(SignerArgument),
    /// The keys of the account, and the available signers.
    Several(String, Vec<SignerArgument>),
}

impl KeyArgument {
    pub(crate) fn bind_account(self, account: AccountId) -> Result<Constructor<Sender>> {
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

/// Checks that `proof` is that of `public_key`.
pub fn verify_possession(public_key: PublicKey, proof: &[u8]) -> Result<ProvenKey> {
    ProvenKey::new(public_key, Signature(parse_bytes("proof", proof)?))
        .ok_or_else(|| Failure::from_value("the proof of possession is not that of public_key"))
}
