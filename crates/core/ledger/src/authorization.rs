//! Which keys must sign a transaction, and what each of them signs.
//!
//! Admission, the builder and execution all call [`resolve_signing_keys`], each on its own state.

use basalt_types::ed25519::SignatureClaim;
use basalt_types::{
    AccountId, Hash, HashDomain, PublicKey, SignedTransaction, SigningDomain, Transaction,
};
use smallvec::{SmallVec, smallvec};

use crate::{Authority, RangeList, TransactionError, TransactionRules};

/// The key of each signature of a transaction, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SigningKeys(SmallVec<[PublicKey; 1]>);

impl From<PublicKey> for SigningKeys {
    fn from(public_key: PublicKey) -> Self {
        Self(smallvec![public_key])
    }
}

impl FromIterator<PublicKey> for SigningKeys {
    fn from_iter<I: IntoIterator<Item = PublicKey>>(keys: I) -> Self {
        Self(keys.into_iter().collect())
    }
}

impl SigningKeys {
    /// Returns the keys.
    pub fn as_slice(&self) -> &[PublicKey] {
        &self.0
    }

    /// Returns the only key, or the hash of several. A replica forwards this with the transaction.
    pub fn compute_fingerprint(&self) -> PublicKey {
        match &self.0[..] {
            [public_key] => *public_key,
            keys => PublicKey(Hash::from_value(HashDomain::SigningKeys, keys).0),
        }
    }
}

/// Returns the key of each signature of `signed`, after checking that each signing account has exactly
/// as many signatures as it requires. `find_authority` returns `None` for an account that does not
/// exist in the sender's shard.
#[inline]
pub fn resolve_signing_keys<'a, Ranges: RangeList + 'a>(
    SignedTransaction { transaction, signatures }: &SignedTransaction,
    find_authority: impl Fn(AccountId) -> Option<&'a Authority<Ranges>>,
) -> Result<SigningKeys, TransactionError> {
    let (mut keys, mut remaining) = (SmallVec::new(), signatures.as_slice());
    for (account, signer_index) in transaction.list_signers().into_iter().zip(0..) {
        let authority = find_authority(account).ok_or(match signer_index {
            0 => TransactionError::UnknownSender { from: account },
            _ => TransactionError::UnknownCoSigner { account },
        })?;
        let count = remaining.iter().take_while(|one| one.signer_index == signer_index).count();
        let (threshold, account_keys) = authority.get_keys();
        if count != usize::from(threshold) {
            let signature_count = count as u8;
            return Err(TransactionError::SignatureCount { account, signature_count, threshold });
        }
        for entry in remaining.split_off(..count).expect("the list has the counted entries") {
            let key = account_keys.get(usize::from(entry.key_index));
            keys.push(*key.ok_or(TransactionError::InvalidSignature)?);
        }
    }
    if remaining.is_empty() {
        Ok(SigningKeys(keys))
    } else {
        Err(TransactionError::InvalidSignature)
    }
}

/// Visits the check of each signature of `signed`, which has `hash` and the resolved `keys`.
#[inline]
pub fn visit_signature_claims(
    SignedTransaction { transaction, signatures }: &SignedTransaction,
    hash: &Hash,
    keys: &SigningKeys,
    domain: &SigningDomain,
    mut visit: impl FnMut(SignatureClaim),
) {
    let get_signer = |transaction: &Transaction, signer_index| match signer_index {
        0 => transaction.from,
        _ => transaction.list_signers()[usize::from(signer_index)],
    };
    for (entry, &public_key) in signatures.as_slice().iter().zip(&keys.0) {
        let digest =
            transaction.compute_digest(domain, hash, get_signer(transaction, entry.signer_index));
        visit(SignatureClaim { public_key, digest, signature: entry.signature });
    }
}

/// Checks the signatures of one transaction against the authorities of `find_authority`.
pub fn verify_signatures<'a, Ranges: RangeList + 'a>(
    signed: &SignedTransaction,
    domain: &SigningDomain,
    find_authority: impl Fn(AccountId) -> Option<&'a Authority<Ranges>>,
) -> Result<(), TransactionError> {
    let keys = resolve_signing_keys(signed, find_authority)?;
    let (hash, mut claims) = (signed.transaction.compute_hash(domain.chain_id()), Vec::new());
    visit_signature_claims(signed, &hash, &keys, domain, |claim| claims.push(claim));
    let invalid = claims.iter().position(|one| !one.public_key.verify(&one.digest, &one.signature));
    match invalid.map(|position| signed.signatures.as_slice()[position].signer_index) {
        None => Ok(()),
        Some(0) => Err(TransactionError::InvalidSignature),
        Some(index) => {
            let account = signed.transaction.list_signers()[usize::from(index)];
            Err(TransactionError::InvalidCoSignature { account })
        }
    }
}

/// A transaction with `hash` whose signatures are valid under `keys`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct VerifiedTransaction {
    pub signed: SignedTransaction,
    pub hash: Hash,
    pub keys: SigningKeys,
}

impl VerifiedTransaction {
    /// Visits the check of each signature.
    #[inline]
    pub fn visit_claims(&self, domain: &SigningDomain, visit: impl FnMut(SignatureClaim)) {
        visit_signature_claims(&self.signed, &self.hash, &self.keys, domain, visit);
    }

    /// Returns whether the signatures still authorize the transaction under `find_authority`.
    #[inline]
    pub fn is_authorized<'a, Ranges: RangeList + 'a>(
        &self,
        find_authority: impl Fn(AccountId) -> Option<&'a Authority<Ranges>>,
    ) -> bool {
        resolve_signing_keys(&self.signed, find_authority).is_ok_and(|keys| keys == self.keys)
    }
}
