//! Account changes, and transactions that race with them, sent to single nodes. Some lack the role,
//! a signature or the sequence number, which the checker then requires never to execute.

use std::collections::VecDeque;

use anyhow::Result;
use basalt_api::{AccountQuery, AccountResponse, BatchRequest, ReadQuery, TransactionJson};
use basalt_runtime::TransactionRules;
use basalt_types::{
    AccountChange, AccountId, Amount, ChainSpec, CurrencyId, KeySet, KeySignature, Leg, Legs,
    MAX_INCLUSION_DELAY_BLOCKS, Operation, Payment, PaymentId, ProvenKey, Reference, ReplayKey,
    SecretKey, Sequence, Settlement, SignedTransaction, Transaction, bind_digest,
};
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;

use super::holds::{choose_hold, draw_hold, draw_settlement};
use super::{ProbeClient, conflicts::MAX_TRACKED_TRANSFERS, transfers::build_transfer};

const BARRIER_PROBABILITY: f64 = 0.05;
/// The probability of each way to make a transaction invalid.
const DEFECT_PROBABILITY: f64 = 0.05;
/// A due recovery completes only if most transactions leave its request in place.
const RECOVERY_INTERRUPTION_PROBABILITY: f64 = 0.005;
const APPROVAL_LIFETIME_MS: u64 = 60_000;

/// The accounts of one client, which share a shard, and every key that they can have.
pub(super) struct ControlledAccounts {
    /// The account whose keys and status change.
    pub target: AccountId,
    /// It sends the payments that `target` co-signs.
    pub payer: AccountId,
    pub controller: AccountId,
    pub controller_key: SecretKey,
    /// The first is the key of `payer`, and the opening key of `target`.
    pub secret_keys: [SecretKey; 3],
}

impl ControlledAccounts {
    /// Returns the first key alone, 2 of 2 and 2 of 3.
    fn list_key_sets(&self) -> [KeySet; 3] {
        [(1, 1), (2, 2), (2, 3)].map(|(threshold, key_count)| {
            let public_keys = self.secret_keys[..key_count].iter().map(SecretKey::get_public_key);
            KeySet::new(threshold, public_keys).expect("the keys are distinct")
        })
    }

    /// Returns a sender and its operation. `state` is a recent read of `target`.
    fn draw_operation(
        &self,
        spec: &ChainSpec,
        state: &AccountResponse,
        to: AccountId,
        (now_ms, deadline_ms): (u64, u64),
    ) -> (AccountId, Operation) {
        let Self { target, payer, controller, .. } = *self;
        let key_sets = self.list_key_sets();
        let keys = key_sets.choose(&mut rand::rng()).expect("the list is not empty").clone();
        let requested = state.recovery.as_ref().and_then(|recovery| {
            key_sets.into_iter().find(|keys| keys.compute_id() == recovery.public_key)
        });
        let may_interrupt =
            requested.is_none() || rand::random_bool(RECOVERY_INTERRUPTION_PROBABILITY);
        let (from, change) = match rand::random_range(0..100) {
            0..2 => (controller, AccountChange::Freeze),
            2..4 if may_interrupt => (controller, AccountChange::Unfreeze),
            4..12 if may_interrupt => (controller, AccountChange::RequestRecovery(keys)),
            12..24 => (controller, AccountChange::CompleteRecovery(requested.unwrap_or(keys))),
            24..28 => (target, AccountChange::SetKeys(keys)),
            28..32 => (if rand::random() { target } else { controller }, AccountChange::Close),
            32..36 => (if rand::random() { target } else { controller }, AccountChange::Reopen),
            36..56 => {
                let build_leg = |from| Leg { from, to, currency: CurrencyId(0), amount: Amount(1) };
                let legs =
                    Legs::new([payer, target].map(build_leg)).expect("2 legs are within the limit");
                return (
                    payer,
                    Payment {
                        legs,
                        valid_until_ms: Some(deadline_ms),
                        reference: Reference::default(),
                    }
                    .into(),
                );
            }
            56..66 => {
                let leg = Leg { from: target, to, currency: CurrencyId(0), amount: Amount(2) };
                let legs = Legs::new([leg]).expect("1 leg is within the limit");
                let payment =
                    Payment { legs, valid_until_ms: None, reference: Reference::default() };
                return (target, draw_hold(spec, &payment.into(), payer, now_ms));
            }
            66..70 if let Some(hold) = choose_hold(state) => return (payer, draw_settlement(hold)),
            70..76 if let Some(hold) = choose_hold(state) => {
                return (controller, Settlement::void(hold).into());
            }
            _ => return (target, build_transfer(to, 1)),
        };
        let from = if rand::random_bool(DEFECT_PROBABILITY) { payer } else { from };
        (from, Operation::ChangeAccount { account: target, change })
    }

    /// Returns the indexes and secrets of the keys that sign for `account`.
    fn draw_signing_keys(
        &self,
        account: AccountId,
        state: &AccountResponse,
    ) -> Vec<(u8, &SecretKey)> {
        if account != self.target {
            return vec![(
                0,
                if account == self.payer { &self.secret_keys[0] } else { &self.controller_key },
            )];
        }
        let keys = state.get_key_set();
        let find_key = |key: &'_ SecretKey| keys.find_key_index(key.get_public_key());
        let mut signing_keys =
            Vec::from_iter(self.secret_keys.iter().filter_map(|key| Some((find_key(key)?, key))));
        signing_keys.shuffle(&mut rand::rng());
        signing_keys.truncate(if rand::random_bool(DEFECT_PROBABILITY) {
            1
        } else {
            keys.threshold().into()
        });
        signing_keys
    }
}

impl ProbeClient<'_> {
    /// Signs each transaction for a recent read of the target, without waiting for earlier ones.
    pub async fn change_accounts(mut self, accounts: &ControlledAccounts) -> Result<()> {
        let mut tracked = VecDeque::new();
        loop {
            let (account, min_height) =
                (accounts.target, self.choose_min_height(BARRIER_PROBABILITY));
            let query = AccountQuery { min_height, ..Default::default() };
            let request = json!({ "account": account, "min_height": min_height });
            let reply =
                self.call_random_node("account", request, |node| node.get_account(account, query));
            let Some(state) = reply.await? else { continue };
            self.observe_height(state.height);
            let Some(head) = self.read_head().await? else { continue };
            let valid_until_ms = head.timestamp_ms + rand::random_range(..APPROVAL_LIFETIME_MS);
            let (from, operation) = accounts.draw_operation(
                &self.probe.spec,
                &state,
                self.probe.choose_account(),
                (head.timestamp_ms, valid_until_ms),
            );
            let replay_key = match from == account && rand::random() {
                true => ReplayKey::Sequence(Sequence {
                    number: state
                        .sequence
                        .saturating_sub(rand::random_bool(DEFECT_PROBABILITY).into()),
                    valid_until_ms,
                }),
                false => ReplayKey::Payment(PaymentId::new(head.timestamp_ms, rand::random())),
            };
            let transaction = Transaction {
                from,
                replay_key,
                expiry_height: self
                    .choose_expiry_height()
                    .saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into()),
                operation,
            };
            let signed = self.sign_transaction(transaction, accounts, &state);
            self.submit_with_key_proofs(&signed, accounts).await?;
            tracked.push_front(signed);
            tracked.truncate(MAX_TRACKED_TRANSFERS);
            self.poll_transactions(&tracked).await?;
        }
    }

    fn sign_transaction(
        &self,
        transaction: Transaction,
        accounts: &ControlledAccounts,
        state: &AccountResponse,
    ) -> SignedTransaction {
        let spec = &self.probe.spec;
        let hash = transaction.compute_hash(spec.chain_id());
        let signatures =
            (0..).zip(transaction.list_signers()).flat_map(|(signer_index, account)| {
                let digest = transaction.compute_digest(spec.signing_domain(), &hash, account);
                let is_target = account == accounts.target;
                let digest = bind_digest(
                    digest,
                    transaction
                        .replay_key
                        .bind_key_generation(
                            state.get_key_set().find_covered_id(),
                            state.key_generation,
                        )
                        .filter(|_| is_target),
                );
                let keys = accounts.draw_signing_keys(account, state).into_iter();
                keys.map(move |(key_index, key)| KeySignature {
                    signer_index,
                    key_index,
                    signature: key.sign(&digest),
                })
            });
        SignedTransaction { signatures: signatures.collect(), transaction }
    }

    async fn submit_with_key_proofs(
        &self,
        signed: &SignedTransaction,
        accounts: &ControlledAccounts,
    ) -> Result<()> {
        let spec = &self.probe.spec;
        let proven_keys = accounts.secret_keys.each_ref().map(ProvenKey::from_secret_key);
        let find_proof =
            |&key| Some(proven_keys.iter().find(|one| one.public_key() == key)?.proof());
        let new_keys = basalt_api::list_new_keys(&signed.transaction.operation);
        let key_proofs = Vec::from_iter(new_keys.iter().filter_map(find_proof));
        let transactions =
            vec![TransactionJson::from_signed(spec, signed).with_key_proofs(&key_proofs)];
        let batch = BatchRequest { chain_id: *spec.chain_id(), transactions };
        let min_height = self.choose_min_height(BARRIER_PROBABILITY);
        let request = self.probe.describe_submission(&signed.transaction, min_height);
        let reply = self.call_random_node("submit", request, |node| {
            node.submit_json_batch(&batch, ReadQuery { min_height })
        });
        reply.await.map(drop)
    }
}
