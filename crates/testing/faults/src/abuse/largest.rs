//! The largest valid transactions.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use basalt_api::{SubmitRequest, TransactionJson, TransactionQuery, WaitStage};
use basalt_runtime::TransactionRules;
use basalt_types::{
    AccountChange, AccountId, Amount, CurrencyId, Height, Hold, KeySet, KeySignature, Leg, Legs,
    MAX_KEY_COUNT, MAX_LEG_COUNT, MAX_REFERENCE_BYTES, MAX_SIGNER_COUNT, Nonce, OpenHold,
    Operation, Payment, PaymentId, ProvenKey, SecretKey, Settlement, Signature, Signatures,
    SignedTransaction, Transaction, TransactionId, bind_digest,
};
use futures::future::try_join_all;

use super::{honest::retry_setup, target::Target};

/// The first signers of single-key transactions have the indexes below this.
const SINGLE_KEY_INDEX_COUNT: u64 = 900;
/// The first of the consecutive accounts that get the largest key set.
const FIRST_KEY_SET_INDEX: u64 = 950;
const HOLD_LIFETIME_MS: u64 = 3_600_000;

/// An operation with legs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Payment,
    Hold,
    /// The settlement of a hold that does not exist. It needs no funds and no co-signer.
    Settlement,
}

/// A kind of transaction with 16 legs from shard 0 to shard 1, and the longest reference.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub kind: Kind,
    /// Whether each leg debits another account.
    pub has_distinct_debits: bool,
    /// Whether the sender is none of the debited accounts, and so signs in addition to them.
    pub has_separate_sender: bool,
    /// Whether every signer requires 8 of 8 keys, after [`set_largest_key_sets`].
    pub has_key_sets: bool,
}

/// Returns the largest key set, and its secret keys in the same order.
fn build_key_set(target: &Target) -> Result<(KeySet, Vec<SecretKey>)> {
    let derive_key = |index| target.keys.derive_account_key(AccountId(index));
    let mut keys = Vec::from_iter((0..MAX_KEY_COUNT.into()).map(derive_key));
    keys.sort_by_key(|key| key.get_public_key().0);
    Ok((KeySet::new(MAX_KEY_COUNT, keys.iter().map(SecretKey::get_public_key))?, keys))
}

/// Waits until `signed` is final, and fails unless it was applied.
pub(super) async fn execute_transaction(
    target: &Target,
    signed: &SignedTransaction,
    key_proofs: &[Signature],
) -> Result<()> {
    let transaction =
        TransactionJson::from_signed(&target.spec, signed).with_key_proofs(key_proofs);
    let request = &SubmitRequest { chain_id: *target.spec.chain_id(), transaction };
    let (min_height, wait) = (Some(Height(1)), Some(WaitStage::Debit));
    retry_setup(|| async move {
        let query = TransactionQuery { min_height, wait, ..TransactionQuery::default() };
        Ok(target.client.submit_transaction(request, query).await?.status.state)
    })
    .await
}

/// Gives the largest key set to the signers of the shapes that have key sets.
pub(super) async fn set_largest_key_sets(target: &Target) -> Result<()> {
    let (key_set, keys) = build_key_set(target)?;
    let proofs = Vec::from_iter(keys.iter().map(|key| ProvenKey::from_secret_key(key).proof()));
    let changes = Vec::from_iter((0..MAX_SIGNER_COUNT.into()).map(|offset| {
        let from = target.get_account(0, FIRST_KEY_SET_INDEX + offset);
        let change = AccountChange::SetKeys(key_set.clone());
        let operation = Operation::ChangeAccount { account: from, change };
        let expiry_height = target.estimate_expiry_height();
        Transaction { from, replay_key: Nonce(0).into(), expiry_height, operation }
            .sign(target.spec.signing_domain(), &target.keys.derive_account_key(from))
    }));
    let results =
        try_join_all(changes.iter().map(|signed| execute_transaction(target, signed, &proofs)));
    results.await.map(drop).context("cannot set the keys")
}

impl Shape {
    /// Signs the transaction with `number`, which selects its payment id and its accounts.
    pub fn sign_transaction(self, target: &Target, number: u16) -> Result<SignedTransaction> {
        let sender_index = match self.has_key_sets {
            true => FIRST_KEY_SET_INDEX,
            false => u64::from(number) % SINGLE_KEY_INDEX_COUNT,
        };
        let first_index = sender_index + u64::from(self.has_separate_sender);
        let build_leg = |index| Leg {
            from: target.get_account(0, if self.has_distinct_debits { index } else { first_index }),
            to: target.get_account(1, index),
            currency: CurrencyId(0),
            amount: Amount(1),
        };
        let legs = Legs::new((first_index..first_index + MAX_LEG_COUNT as u64).map(build_leg));
        let (legs, from) =
            (legs.expect("the leg count is valid"), target.get_account(0, sender_index));
        let created_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let (valid_until_ms, reference) =
            (Some(u64::MAX / 2), "r".repeat(MAX_REFERENCE_BYTES).parse()?);
        let expires_at_ms = created_ms + HOLD_LIFETIME_MS;
        let random_bytes = std::array::from_fn(|index| number.to_le_bytes()[index % 2]);
        let terms = Hold { legs, settler: from, expires_at_ms, valid_until_ms, reference };
        let transaction = Transaction {
            from,
            replay_key: PaymentId::new(created_ms, random_bytes).into(),
            expiry_height: target.estimate_expiry_height(),
            operation: match self.kind {
                Kind::Payment => {
                    Payment { legs: terms.legs, valid_until_ms, reference: terms.reference }.into()
                }
                Kind::Hold => terms.into(),
                Kind::Settlement => {
                    let id =
                        TransactionId { from, expiry_height: Height(1), hash: Default::default() };
                    let amounts = terms.legs.iter().map(|leg| leg.amount).collect();
                    Settlement { hold: OpenHold { id, terms }, amounts }.into()
                }
            },
        };
        let hash = transaction.compute_hash(target.spec.chain_id());
        let key_set = self.has_key_sets.then(|| build_key_set(target)).transpose()?;
        let mut signatures = Signatures::default();
        for (signer_index, account) in (0..).zip(transaction.list_signers()) {
            let digest = transaction.compute_digest(target.spec.signing_domain(), &hash, account);
            let (key_set_id, keys) = match &key_set {
                Some((key_set, keys)) => (key_set.find_covered_id(), &keys[..]),
                None => (None, &[target.keys.derive_account_key(account)][..]),
            };
            for (key_index, key) in (0..).zip(keys) {
                let signature = key.sign(&bind_digest(digest, key_set_id));
                signatures.insert(KeySignature { signer_index, key_index, signature });
            }
        }
        Ok(SignedTransaction { transaction, signatures })
    }
}
