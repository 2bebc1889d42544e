//! A transaction whose approvals are collected offline. Nothing here needs a node.

use std::collections::BTreeMap;

use basalt_api::{AccountResponse, OperationJson, list_new_keys, requires_key_proofs};
use basalt_runtime::{TransactionRules, validate_transaction};
use basalt_types::{
    AccountChange, AccountId, ChainSpec, Hash, Height, KeySet, KeySignature, Operation, ProvenKey,
    PublicKey, ReplayKey, Sequence, Signature, Signatures, Transaction, bind_digest,
    ed25519::build_message,
};
use serde::{Deserialize, Serialize};

use crate::{ClientError, Rejection, Signer};

pub(crate) const PROPOSAL_VERSION: u16 = 1;
const MISSING_KEY_PROOFS: &str = "key_proofs must have the proof of each new key";

/// An account that must approve a [`Proposal`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Approver {
    pub account: AccountId,
    /// The keys that the account had when the proposal was created, which the approvals cover.
    pub keys: KeySet,
    /// The account's `key_generation` at that time, which they cover too.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub key_generation: u64,
    /// The signature of each key that has approved.
    pub approvals: BTreeMap<PublicKey, Signature>,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

impl Approver {
    /// Returns how many further keys must approve.
    pub fn count_missing_approvals(&self) -> usize {
        usize::from(self.keys.threshold()).saturating_sub(self.approvals.len())
    }
}

/// A transaction with a sequence number, and the approvals that it has so far. It holds no secret, and
/// its JSON is the format of a proposal file.
///
/// Whoever has all approvals can execute it, once, until `valid_until_ms`. Another transaction with the
/// same sequence number revokes them. From protocol version 6 on, so does a change of an approver's keys,
/// except one from a single key to several, which can restore keys that were replaced under version 5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Proposal {
    pub version: u16,
    pub chain_id: Hash,
    /// A restart of the chain voids the approvals.
    pub incarnation_id: Hash,
    pub from: AccountId,
    pub sequence: u64,
    pub valid_until_ms: u64,
    pub operation: OperationJson,
    /// A finalized height at which the sequence number was unused.
    pub created_after: Height,
    /// The proof of possession of each key that the operation introduces.
    pub key_proofs: Vec<Signature>,
    /// The sender, then any co-signers.
    pub approvers: Vec<Approver>,
}

fn build_rejection(cause: impl ToString) -> Rejection {
    Rejection::InvalidOperation(cause.to_string())
}

impl Proposal {
    /// Checks every field that the chain's description determines, and every approval. Returns the
    /// transaction that the approvals cover, whose expiry height is 0.
    pub fn verify(&self, spec: &ChainSpec) -> Result<Transaction, Rejection> {
        if self.version != PROPOSAL_VERSION {
            return Err(build_rejection(format!(
                "the proposal has version {}, expected {PROPOSAL_VERSION}",
                self.version
            )));
        }
        if self.chain_id != *spec.chain_id() {
            return Err(build_rejection(format!(
                "the proposal is for chain {}, expected {}",
                self.chain_id,
                spec.chain_id()
            )));
        }
        let operation =
            self.operation.to_operation(spec).map_err(|problem| build_rejection(problem.detail))?;
        let replay_key = ReplayKey::Sequence(Sequence {
            number: self.sequence,
            valid_until_ms: self.valid_until_ms,
        });
        let transaction =
            Transaction { from: self.from, replay_key, expiry_height: Height(0), operation };
        validate_transaction(spec, &transaction).map_err(build_rejection)?;
        let new_keys = list_new_keys(&transaction.operation);
        let is_proved = |(&key, &proof)| ProvenKey::new(key, proof).is_some();
        // Release 0.5.0 wrote none for a completion, which may have executed since.
        let is_exempt = self.key_proofs.is_empty()
            && matches!(
                transaction.operation,
                Operation::ChangeAccount { change: AccountChange::CompleteRecovery(_), .. }
            );
        if new_keys.len() != self.key_proofs.len() && !is_exempt
            || !new_keys.iter().zip(&self.key_proofs).all(is_proved)
        {
            return Err(build_rejection(MISSING_KEY_PROOFS));
        }
        if !self.approvers.iter().map(|approver| approver.account).eq(transaction.list_signers()) {
            return Err(build_rejection("approvers must be the sender and then the co-signers"));
        }
        for approver @ Approver { account, keys, approvals, .. } in &self.approvers {
            let digest = self.compute_digest(&transaction, approver);
            for (&public_key, signature) in approvals {
                if keys.find_key_index(public_key).is_none()
                    || !public_key.verify(&digest, signature)
                {
                    return Err(build_rejection(format!(
                        "the approval of key {public_key} does not cover these terms of account {account}"
                    )));
                }
            }
        }
        Ok(transaction)
    }

    /// Also checks that the proposal has the `key_proofs` that nodes require in the latest epoch.
    pub(crate) fn verify_for_submission(&self, spec: &ChainSpec) -> Result<Transaction, Rejection> {
        let transaction = self.verify(spec)?;
        if self.key_proofs.len() != list_new_keys(&transaction.operation).len()
            && requires_key_proofs(spec, &transaction)
        {
            return Err(build_rejection(MISSING_KEY_PROOFS));
        }
        Ok(transaction)
    }

    /// Returns the account of each credit that the proposal causes if it applies, or that the
    /// settlement of its hold causes.
    pub fn list_recipients(&self, spec: &ChainSpec) -> Result<Vec<AccountId>, Rejection> {
        let transaction = self.verify(spec)?;
        Ok(match &transaction.operation {
            Operation::Hold(hold) => hold.legs.iter().map(|leg| leg.to).collect(),
            _ => transaction.list_credits().map(|credit| credit.account).collect(),
        })
    }

    fn compute_digest(&self, transaction: &Transaction, approver: &Approver) -> Hash {
        let domain = basalt_types::SigningDomain::new(self.chain_id, self.incarnation_id);
        let hash = transaction.compute_hash(&self.chain_id);
        let Approver { account, ref keys, key_generation, .. } = *approver;
        let covered_id =
            transaction.replay_key.bind_key_generation(keys.find_covered_id(), key_generation);
        bind_digest(transaction.compute_digest(&domain, &hash, account), covered_id)
    }

    /// Adds the approval of `signer` for `account`. The caller must have checked the terms.
    pub async fn approve(
        &mut self,
        spec: &ChainSpec,
        account: AccountId,
        signer: &(impl Signer + ?Sized),
    ) -> Result<(), ClientError> {
        let (transaction, public_key) = (self.verify(spec)?, signer.get_public_key());
        let index = self.approvers.iter().position(|approver| approver.account == account);
        let index = index.ok_or_else(|| {
            build_rejection(format!("account {account} does not sign the proposal"))
        })?;
        let keys = &self.approvers[index].keys;
        if keys.find_key_index(public_key).is_none() {
            return Err(Rejection::UnlistedKey { account, public_key }.into());
        }
        let digest = self.compute_digest(&transaction, &self.approvers[index]);
        let signature = signer
            .sign_messages(&[build_message(&digest)])
            .await
            .map_err(ClientError::Signer)?
            .pop();
        let signature = signature.filter(|signature| public_key.verify(&digest, signature));
        self.approvers[index]
            .approvals
            .insert(public_key, signature.ok_or(Rejection::InvalidSignature { public_key })?);
        Ok(())
    }

    /// Adds the approvals of `copy`, which must be the same proposal.
    pub fn merge(&mut self, spec: &ChainSpec, copy: &Self) -> Result<(), Rejection> {
        copy.verify(spec)?;
        let remove_approvals = |mut proposal: Self| {
            proposal.approvers.iter_mut().for_each(|approver| approver.approvals.clear());
            proposal
        };
        if remove_approvals(self.clone()) != remove_approvals(copy.clone()) {
            return Err(build_rejection("the copies are different proposals"));
        }
        for (approver, other) in self.approvers.iter_mut().zip(&copy.approvers) {
            approver.approvals.extend(&other.approvals);
        }
        Ok(())
    }

    /// Checks that each of `states` has the keys that the approvals of its account cover.
    pub(crate) fn check_keys(&self, states: &[AccountResponse]) -> Result<(), Rejection> {
        let find_state = |approver: &Approver| states.iter().find(|one| one.id == approver.account);
        let pairs = self.approvers.iter().filter_map(|one| Some((one, find_state(one)?)));
        if let Some((_, state)) =
            pairs.clone().find(|(approver, state)| state.key_generation > approver.key_generation)
        {
            return Err(Rejection::ApprovalsRevoked { account: state.id });
        }
        match pairs.clone().find(|(approver, state)| {
            state.get_key_set() != approver.keys || state.key_generation != approver.key_generation
        }) {
            Some((_, state)) => {
                Err(Rejection::KeyMismatch { account: state.id, expected: state.public_key })
            }
            None => Ok(()),
        }
    }

    /// Returns exactly the required number of the verified approvals of each account.
    pub(crate) fn select_signatures(&self) -> Result<Signatures, Rejection> {
        let mut signatures = Signatures::default();
        for (signer_index, approver) in (0..).zip(&self.approvers) {
            let (account, keys, key_count) =
                (approver.account, &approver.keys, approver.approvals.len());
            let threshold = keys.threshold();
            if key_count < threshold.into() {
                return Err(Rejection::TooFewKeys { account, key_count, threshold });
            }
            for (&key, &signature) in approver.approvals.iter().take(threshold.into()) {
                let key_index = keys.find_key_index(key).expect("the approvals are verified");
                signatures.insert(KeySignature { signer_index, key_index, signature });
            }
        }
        Ok(signatures)
    }
}
