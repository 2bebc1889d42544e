//! Which keys must sign a transaction, and what each of them signs.
//!
//! Admission, the builder and execution all call [`resolve_signing_keys`], each on its own state.

use basalt_types::ed25519::SignatureClaim;
use basalt_types::{
    AccountId, Hash, HashDomain, Operation, PublicKey, Signatures, SignedTransaction,
    SigningDomain, Transaction, bind_digest,
};
use borsh::BorshSerialize;
use smallvec::SmallVec;

use crate::{Authority, RangeList, TransactionError, TransactionRules};

/// The key of one signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs)]
pub struct SigningKey {
    pub public_key: PublicKey,
    /// The id of its account's keys, if that has several, with any [generation](basalt_types::ReplayKey::bind_key_generation).
    pub key_set_id: Option<PublicKey>,
}

/// The key of each signature of a transaction, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SigningKeys {
    /// The only key of the only signing account.
    Single(PublicKey),
    /// Any other list.
    List(Box<[SigningKey]>),
}

impl From<PublicKey> for SigningKeys {
    fn from(public_key: PublicKey) -> Self {
        Self::Single(public_key)
    }
}

impl FromIterator<SigningKey> for SigningKeys {
    fn from_iter<I: IntoIterator<Item = SigningKey>>(keys: I) -> Self {
        match SmallVec::<[_; 2]>::from_iter(keys)[..] {
            [SigningKey { public_key, key_set_id: None }] => Self::Single(public_key),
            ref keys => Self::List(keys.into()),
        }
    }
}

impl SigningKeys {
    /// Iterates over the keys.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = SigningKey> {
        let (single, list) = match *self {
            Self::Single(public_key) => {
                (Some(SigningKey { public_key, key_set_id: None }), &[][..])
            }
            Self::List(ref keys) => (None, &keys[..]),
        };
        single.into_iter().chain(list.iter().copied())
    }

    /// Returns the only key, or a hash of a list. A replica forwards this with the transaction.
    ///
    /// The fingerprint of a list with one signature is never a usable key. Otherwise the account could
    /// rotate to it, and the forwarded signature would count as a forgery under that key.
    pub fn compute_fingerprint(&self) -> PublicKey {
        let mut fingerprint = self.compute_legacy_fingerprint();
        while matches!(self, Self::List(keys) if keys.len() == 1) && fingerprint.is_usable() {
            fingerprint = PublicKey(Hash::from_value(HashDomain::SigningKeys, &fingerprint).0);
        }
        fingerprint
    }

    /// Returns whether a replica of this release or of 0.5.0 forwards these keys as `fingerprint`.
    pub fn has_fingerprint(&self, fingerprint: PublicKey) -> bool {
        self.compute_legacy_fingerprint() == fingerprint
            || self.compute_fingerprint() == fingerprint
    }

    fn compute_legacy_fingerprint(&self) -> PublicKey {
        match self {
            Self::Single(public_key) => *public_key,
            Self::List(keys) => PublicKey(Hash::from_value(HashDomain::SigningKeys, keys).0),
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
    // The general rule has the same result for this case, with several times the instructions.
    if let (Operation::Transfer { .. }, Some(_)) =
        (&transaction.operation, signatures.find_single())
        && let Some(authority) = find_authority(transaction.from)
        && authority.extension().is_none()
    {
        return Ok(SigningKeys::Single(authority.public_key));
    }
    resolve_key_list(transaction, signatures, find_authority)
}

#[inline(never)]
fn resolve_key_list<'a, Ranges: RangeList + 'a>(
    transaction: &Transaction,
    signatures: &Signatures,
    find_authority: impl Fn(AccountId) -> Option<&'a Authority<Ranges>>,
) -> Result<SigningKeys, TransactionError> {
    let (mut keys, mut remaining) = (SmallVec::<[_; 2]>::new(), signatures.as_slice());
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
        let key_set_id = (account_keys.len() > 1).then_some(authority.public_key);
        let key_set_id =
            transaction.replay_key.bind_key_generation(key_set_id, authority.get_key_generation());
        for entry in remaining.split_off(..count).expect("the list has the counted entries") {
            let key = account_keys.get(usize::from(entry.key_index));
            let public_key = *key.ok_or(TransactionError::InvalidSignature)?;
            keys.push(SigningKey { public_key, key_set_id });
        }
    }
    if remaining.is_empty() {
        Ok(keys.into_iter().collect())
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
    if let (&SigningKeys::Single(public_key), Some(signature)) = (keys, signatures.find_single()) {
        let digest = transaction.compute_digest(domain, hash, transaction.from);
        return visit(SignatureClaim { public_key, digest, signature });
    }
    let signers = transaction.list_signers();
    for (entry, SigningKey { public_key, key_set_id }) in
        signatures.as_slice().iter().zip(keys.iter())
    {
        let digest =
            transaction.compute_digest(domain, hash, signers[usize::from(entry.signer_index)]);
        let digest = bind_digest(digest, key_set_id);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_account_can_rotate_to_the_fingerprint_of_a_list_with_one_signature() {
        let mut usable_hash_count = 0;
        for byte in 0..64 {
            let key_set_id = Some(PublicKey([byte; 32]));
            let list = [SigningKey { public_key: PublicKey([1; 32]), key_set_id }];
            let hash = PublicKey(Hash::from_value(HashDomain::SigningKeys, &list.to_vec()).0);
            usable_hash_count += usize::from(hash.is_usable());
            let keys = SigningKeys::from_iter(list);
            assert!(!keys.compute_fingerprint().is_usable(), "key_set_id {byte}");
            assert!(keys.has_fingerprint(keys.compute_fingerprint()));
            assert!(keys.has_fingerprint(hash), "0.5.0 forwards the plain hash");
            assert!(!keys.has_fingerprint(list[0].public_key));
        }
        assert!(usable_hash_count > 0);
    }
}
