//! The interface of a sender's key, and the only function that signs transactions.

use std::{error::Error, num::NonZero, sync::Arc, thread};

use basalt_api::{TransactionJson, requires_key_proofs};
use basalt_runtime::TransactionRules;
use basalt_types::{
    AccountId, ChainSpec, Hash, KeySignature, MAX_SIGNER_COUNT, ProvenKey, PublicKey, SecretKey,
    Signature, Signatures, SignedTransaction, Transaction, bind_digest,
    ed25519::{SignatureClaim, build_message, verify_batch},
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{BoxFuture, join_all};
use tokio::time::timeout_at;

use crate::{Attempt, Client, ClientError, Rejection, Sender, deadline::compute_deadline};

/// A thread gets at least this many signatures, which take a few milliseconds.
const MIN_SIGNATURES_PER_THREAD: usize = 64;

/// The error of a [`Signer`].
pub type SignerError = Box<dyn Error + Send + Sync>;

/// An Ed25519 key that may be outside this process, as in an HSM or a KMS.
///
/// The SDK verifies every signature before it sends it. A call may be slow, but must end within
/// `transaction_timeout`, and well before the transactions expire (`expiry_blocks`). A batch starts
/// with one message per call, and passes more while calls take less than two block intervals.
pub trait Signer: Send + Sync {
    /// Returns the public key. It is called often, so a remote signer stores it.
    fn get_public_key(&self) -> PublicKey;

    /// Returns the RFC 8032 signature of each of `messages`, in order: pure Ed25519, without
    /// prehashing or a context. The future must not block its thread.
    fn sign_messages<'a>(
        &'a self,
        messages: &'a [Vec<u8>],
    ) -> BoxFuture<'a, Result<Vec<Signature>, SignerError>>;
}

impl Signer for SecretKey {
    fn get_public_key(&self) -> PublicKey {
        SecretKey::get_public_key(self)
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [Vec<u8>],
    ) -> BoxFuture<'a, Result<Vec<Signature>, SignerError>> {
        let key = self.clone();
        let sign_slice = move |messages: &[Vec<u8>]| {
            Vec::from_iter(messages.iter().map(|message| key.sign_message(message)))
        };
        Box::pin(async move { Ok(map_slices(messages, sign_slice).await.concat()) })
    }
}

impl<T: Signer + ?Sized> Signer for Arc<T> {
    fn get_public_key(&self) -> PublicKey {
        T::get_public_key(self)
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [Vec<u8>],
    ) -> BoxFuture<'a, Result<Vec<Signature>, SignerError>> {
        T::sign_messages(self, messages)
    }
}

/// Returns the public key of `signer` with the proof of possession that a new key needs.
pub async fn prove_key(signer: &(impl Signer + ?Sized)) -> Result<ProvenKey, ClientError> {
    let public_key = signer.get_public_key();
    let messages = [build_message(&ProvenKey::compute_digest(public_key))];
    let proof = signer.sign_messages(&messages).await.map_err(ClientError::Signer)?.pop();
    let key = proof.and_then(|proof| ProvenKey::new(public_key, proof));
    Ok(key.ok_or(Rejection::InvalidSignature { public_key })?)
}

/// An attempt that can be stored and submitted without its key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct SignedAttempt {
    pub attempt: Attempt,
    /// Complete once every co-signer has added its own.
    pub signatures: Signatures,
    /// The proof of possession of each key that the operation introduces.
    pub key_proofs: Vec<Signature>,
}

impl SignedAttempt {
    /// Returns the first co-signer that has not signed.
    pub fn find_missing_cosigner(&self) -> Option<AccountId> {
        let has_signed =
            |index| self.signatures.as_slice().iter().any(|one| one.signer_index == index);
        let mut cosigners = (0..).zip(self.attempt.transaction.list_signers()).skip(1);
        cosigners.find(|&(index, _)| !has_signed(index)).map(|(_, account)| account)
    }

    pub(crate) fn to_signed_transaction(&self) -> SignedTransaction {
        let transaction = self.attempt.transaction.clone();
        SignedTransaction { transaction, signatures: self.signatures.clone() }
    }

    pub(crate) fn to_json(&self, spec: &ChainSpec) -> TransactionJson {
        let json = TransactionJson::from_signed(spec, &self.to_signed_transaction());
        if self.needs_key_proofs(spec) { json.with_key_proofs(&self.key_proofs) } else { json }
    }

    /// Returns whether a request must have `key_proofs`, which a node of an earlier release may refuse.
    pub(crate) fn needs_key_proofs(&self, spec: &ChainSpec) -> bool {
        !self.key_proofs.is_empty() && requires_key_proofs(spec, &self.attempt.transaction)
    }
}

/// Applies `function` to consecutive slices of `items`, on the runtime's blocking threads. A global
/// thread pool would not exist in a forked process.
async fn map_slices<T: Clone + Send + 'static, U: Send + 'static>(
    items: &[T],
    function: impl Fn(&[T]) -> U + Clone + Send + 'static,
) -> Vec<U> {
    if items.len() <= MIN_SIGNATURES_PER_THREAD {
        return vec![function(items)];
    }
    let thread_count = thread::available_parallelism().map_or(1, NonZero::get);
    let slice_length = items.len().div_ceil(thread_count).max(MIN_SIGNATURES_PER_THREAD);
    let tasks = Vec::from_iter(items.chunks(slice_length).map(|slice| {
        let (slice, function) = (slice.to_vec(), function.clone());
        tokio::task::spawn_blocking(move || function(&slice))
    }));
    let results = join_all(tasks).await.into_iter();
    results.map(|result| result.expect("the task neither panics nor is canceled")).collect()
}

impl Client {
    /// Returns the digest that the keys of `party` sign for `transaction`, as the account `signer`.
    fn compute_signed_digest(
        &self,
        transaction: &Transaction,
        signer: AccountId,
        party: &Sender,
    ) -> Hash {
        let hash = transaction.compute_hash(self.spec.chain_id());
        let digest = transaction.compute_digest(self.spec.signing_domain(), &hash, signer);
        bind_digest(digest, party.key_set_id)
    }

    /// Signs `attempts` with one call of each [`Signer`] of the sender and of its co-signers, and
    /// verifies the signatures. It asks a node only about an opening after a restart of the chain.
    pub async fn sign_attempts(
        &self,
        sender: &Sender,
        attempts: Vec<Attempt>,
    ) -> Result<Vec<SignedAttempt>, ClientError> {
        let key_proofs =
            attempts.iter().map(|one| sender.list_key_proofs(&one.transaction.operation));
        let key_proofs = key_proofs.collect::<Result<Vec<_>, _>>()?;
        self.check_openings(sender, &attempts).await?;
        let mut signed =
            Vec::from_iter(attempts.into_iter().zip(key_proofs).map(|(attempt, key_proofs)| {
                SignedAttempt { attempt, signatures: Signatures::default(), key_proofs }
            }));
        self.add_signatures(sender, &mut signed, |_| Some(0)).await?;
        for cosigner in sender.cosigners.iter() {
            let find_index = |transaction: &_| find_cosigner_index(transaction, cosigner.account());
            self.add_signatures(cosigner, &mut signed, find_index).await?;
        }
        Ok(signed)
    }

    /// Adds the signatures of `cosigner`, an account other than the sender that the attempt debits.
    ///
    /// A co-signer has no replay protection of its own. This call checks no term, so prefer
    /// [`Client::cosign_order`].
    pub async fn cosign_attempt(
        &self,
        cosigner: &Sender,
        mut signed: SignedAttempt,
    ) -> Result<SignedAttempt, ClientError> {
        let account = cosigner.account();
        let index = find_cosigner_index(&signed.attempt.transaction, account).ok_or_else(|| {
            Rejection::InvalidOperation(format!(
                "account {account} is not a co-signer of the attempt"
            ))
        })?;
        self.add_signatures(cosigner, std::slice::from_mut(&mut signed), |_| Some(index)).await?;
        Ok(signed)
    }

    /// Signs with the keys of `party` each of `attempts` for which `find_signer_index` has a result.
    async fn add_signatures(
        &self,
        party: &Sender,
        attempts: &mut [SignedAttempt],
        find_signer_index: impl Fn(&Transaction) -> Option<u8>,
    ) -> Result<(), ClientError> {
        let (mut targets, mut digests) = (Vec::new(), Vec::new());
        for SignedAttempt { attempt: Attempt { transaction, .. }, signatures, .. } in attempts {
            let Some(signer_index) = find_signer_index(transaction) else { continue };
            // The sender of an opening can be another registrar account with the same keys.
            let account = if signer_index == 0 { transaction.from } else { party.account() };
            digests.push(self.compute_signed_digest(transaction, account, party));
            targets.push((signer_index, signatures));
        }
        for &(key_index, ref signer) in party.signers.iter().filter(|_| !digests.is_empty()) {
            let results = self.sign_digests(signer.as_ref(), &digests).await?;
            for ((signer_index, signatures), signature) in targets.iter_mut().zip(results) {
                signatures.insert(KeySignature {
                    signer_index: *signer_index,
                    key_index,
                    signature,
                });
            }
        }
        Ok(())
    }

    /// Returns the verified signature of each of `digests`, from one call of `signer`.
    async fn sign_digests(
        &self,
        signer: &dyn Signer,
        digests: &[Hash],
    ) -> Result<Vec<Signature>, ClientError> {
        let messages = Vec::from_iter(digests.iter().map(build_message));
        let deadline = compute_deadline(self.options.transaction_timeout);
        let signatures = timeout_at(deadline, signer.sign_messages(&messages))
            .await
            .unwrap_or_else(|_| Err("no signature before the timeout".into()))
            .map_err(ClientError::Signer)?;
        if signatures.len() != messages.len() {
            let cause =
                format!("signature count is {}, expected {}", signatures.len(), messages.len());
            return Err(ClientError::Signer(cause.into()));
        }
        let public_key = signer.get_public_key();
        let build_claim = |(&digest, &signature)| SignatureClaim { public_key, digest, signature };
        let claims = Vec::from_iter(digests.iter().zip(&signatures).map(build_claim));
        if map_slices(&claims, verify_batch).await.contains(&false) {
            return Err(Rejection::InvalidSignature { public_key }.into());
        }
        Ok(signatures)
    }
}

/// Returns the `signer_index` of `account`, if it is a co-signer of `transaction`.
fn find_cosigner_index(transaction: &Transaction, account: AccountId) -> Option<u8> {
    let signers = transaction.list_signers();
    (1..MAX_SIGNER_COUNT).find(|&index| signers.get(usize::from(index)) == Some(&account))
}
