//! Generates the transactions of simulated clients.

pub(crate) mod account_changes;
mod holds;

use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_ledger::LOCK_LEAF_INDEX;
use basalt_runtime::MAX_PAYMENT_ID_LEAD_MS;
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Height, Leg, Legs, MAX_LEG_COUNT, Nonce, OpenHold,
    Operation, Payment, PaymentId, Reference, ShardId, SignedTransaction, Transaction,
};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::Model;
use crate::genesis::{ACCOUNT_KEYS, TestChain, sign_with_keys};
use crate::{OPENING_BALANCE, Scenario};

const MAX_DELAYED_TRANSACTIONS: usize = 64;

/// The shard of each transfer's recipient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipients {
    /// Any shard, including the sender's.
    Uniform,
    /// The shard after the sender's, so that the shards form a ring.
    NextShard,
    /// One shard for all senders.
    Shard(ShardId),
}

/// The rate and shape of client requests. A quarter of them are read barriers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Workload {
    pub requests_per_second: u32,
    pub max_batch_length: usize,
    pub recipients: Recipients,
}

pub(crate) struct Wallets {
    spec: Arc<ChainSpec>,
    rng: ChaCha8Rng,
    uses_payment_ids: bool,
    leg_payment_share: f64,
    hold_share: f64,
    /// The latest holds that a settlement has named.
    ended_holds: Vec<OpenHold>,
    changes_accounts: bool,
    next_nonces: BTreeMap<AccountId, u64>,
    submitted: Vec<SignedTransaction>,
}

impl Wallets {
    pub fn new(scenario: &Scenario, chain: &TestChain) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        rng.set_stream(1);
        Self {
            spec: chain.spec.clone(),
            rng,
            uses_payment_ids: scenario.uses_payment_ids,
            leg_payment_share: scenario.leg_payment_share,
            hold_share: scenario.hold_share,
            ended_holds: Vec::new(),
            changes_accounts: scenario.recovery_delay_ms.is_some(),
            next_nonces: BTreeMap::new(),
            submitted: Vec::new(),
        }
    }

    /// Signs in the incarnation of `chain` from now on. Returns the latest transactions of the earlier one.
    pub fn restart(&mut self, chain: &TestChain) -> Vec<SignedTransaction> {
        self.spec = chain.spec.clone();
        let mut submitted = std::mem::take(&mut self.submitted);
        submitted.split_off(submitted.len().saturating_sub(MAX_DELAYED_TRANSACTIONS))
    }

    /// Returns `transaction` under a new payment id, as a client sends it once it cannot execute.
    pub fn repeat_order(&mut self, model: &Model, transaction: &Transaction) -> Transaction {
        let payment_id = PaymentId::new(model.timestamp_ms(), self.rng.random());
        let expiry_height = self.draw_expiry(model);
        Transaction { replay_key: payment_id.into(), expiry_height, ..transaction.clone() }
    }

    pub fn sign_transaction(&self, model: &Model, transaction: Transaction) -> SignedTransaction {
        sign_with_keys(transaction, self.spec.signing_domain(), |account| {
            (
                model.get_keys(account),
                model.find_authority(account).map_or(0, |one| one.key_generation),
            )
        })
    }

    /// Returns new transactions of one shard, or a recent transaction for resubmission.
    pub fn generate_batch(&mut self, model: &Model, workload: Workload) -> Vec<SignedTransaction> {
        let recent = &self.submitted[self.submitted.len().saturating_sub(16)..];
        if let Some(signed) = recent.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.1)) {
            return vec![signed.clone()];
        }
        let shard = ShardId(self.rng.random_range(0..self.spec.shard_count()));
        let first_index = self.submitted.len();
        for _ in 0..self.rng.random_range(1..=workload.max_batch_length) {
            let transaction = self.generate_transaction(model, shard, workload.recipients);
            let mut signed = self.sign_transaction(model, transaction);
            if self.changes_accounts {
                signed = self.draw_signatures(model, signed);
            }
            self.submitted.push(signed);
        }
        if model.has_records
            && self.leg_payment_share > 0.0
            && self.rng.random_bool(self.leg_payment_share)
        {
            let transaction = self.draw_payment(model, shard);
            self.submitted.push(self.sign_transaction(model, transaction));
        }
        if model.has_records && self.hold_share > 0.0 && self.rng.random_bool(self.hold_share) {
            let transaction = self.draw_hold_operation(model, shard);
            self.submitted.push(self.sign_transaction(model, transaction));
        }
        if self.uses_payment_ids
            && self.rng.random_bool(0.2)
            && let Some(repeat) = self.draw_repeat(model, shard, workload.recipients)
        {
            self.submitted.push(self.sign_transaction(model, repeat));
        }
        self.submitted[first_index..].to_vec()
    }

    fn generate_transaction(
        &mut self,
        model: &Model,
        shard: ShardId,
        recipients: Recipients,
    ) -> Transaction {
        let public_key = ACCOUNT_KEYS[self.rng.random_range(0..ACCOUNT_KEYS.len())].0;
        let sender = self.draw_account(shard, model.count_accounts(shard));
        let (from, operation) = match self.rng.random_range(0..100) {
            0..5 => (self.spec.get_registrar_account(shard), Operation::OpenAccount { public_key }),
            5..8 => (sender, Operation::RotateKey { public_key }),
            8..50 if self.changes_accounts => self.draw_account_change(model, shard),
            _ => (sender, self.draw_transfer(model, shard, recipients)),
        };
        let expiry_height = self.draw_expiry(model);
        let replay_key = match self.uses_payment_ids && self.rng.random_bool(0.75) {
            _ if self.changes_accounts && self.rng.random_bool(0.15) => {
                self.draw_sequence(model, from)
            }
            true => self.draw_payment_id(model).into(),
            false => self.draw_nonce(from).into(),
        };
        Transaction { from, replay_key, expiry_height, operation }
    }

    /// Reuses a recent or old replay key of `shard` with a new expiry, and sometimes with other terms.
    fn draw_repeat(
        &mut self,
        model: &Model,
        shard: ShardId,
        recipients: Recipients,
    ) -> Option<Transaction> {
        let candidate_count = if self.rng.random() { 8 } else { 512 };
        let candidates = &self.submitted[self.submitted.len().saturating_sub(candidate_count)..];
        let candidates = candidates
            .iter()
            .filter(|signed| self.spec.get_shard(signed.transaction.from) == shard);
        let mut repeat = candidates.choose(&mut self.rng)?.transaction.clone();
        if self.rng.random_bool(0.3) {
            repeat.operation = self.draw_transfer(model, shard, recipients);
        }
        Some(Transaction { expiry_height: self.draw_expiry(model), ..repeat })
    }

    /// Most ids are new. Others are scattered over the window, or near either of its ends.
    fn draw_payment_id(&mut self, model: &Model) -> PaymentId {
        let (now_ms, window_ms) =
            (model.timestamp_ms(), self.spec.parameters().get_payment_id_window_ms());
        let created_ms = match self.rng.random_range(0..40) {
            0 => now_ms.saturating_sub(self.rng.random_range(0..window_ms)),
            1 => now_ms.saturating_sub(window_ms) + self.rng.random_range(0..3000),
            2 => now_ms + MAX_PAYMENT_ID_LEAD_MS - self.rng.random_range(0..3000),
            3..6 => now_ms,
            _ => now_ms + self.rng.random_range(0..1000),
        };
        PaymentId::new(created_ms, self.rng.random())
    }

    fn draw_expiry(&mut self, model: &Model) -> Height {
        let max_expiry_blocks = self.spec.parameters().max_expiry_blocks.into();
        let expiry_blocks = match self.rng.random_bool(0.2) {
            true => self.rng.random_range(1..8),
            false => max_expiry_blocks,
        };
        model.height().saturating_add(expiry_blocks)
    }

    /// Some transfers exceed every balance, and some name the next account to be opened or are locks.
    fn draw_transfer(
        &mut self,
        model: &Model,
        source: ShardId,
        recipients: Recipients,
    ) -> Operation {
        let destination = match recipients {
            Recipients::Uniform => ShardId(self.rng.random_range(0..self.spec.shard_count())),
            Recipients::NextShard => ShardId((source.0 + 1) % self.spec.shard_count()),
            Recipients::Shard(shard) => shard,
        };
        let max_amount = if self.rng.random_bool(0.2) { 3 * OPENING_BALANCE.0 } else { 100 };
        let mut to = self.draw_account(destination, model.count_accounts(destination) + 1);
        let currency = CurrencyId(self.rng.random_range(0..model.currency_count));
        let amount = Amount(self.rng.random_range(1..=max_amount));
        if model.has_records && amount.0 > 2 * OPENING_BALANCE.0 && amount.0.is_multiple_of(2) {
            to = AccountId::from_leaf_index(destination, LOCK_LEAF_INDEX, self.spec.shard_count());
        }
        Operation::Transfer { to, currency, amount, reference: Reference::default() }
    }

    /// Legs often repeat an account. Some overdraw it only together, or name the next account to be
    /// opened. Many deadlines are near the inclusion delay, and some senders have no leg.
    fn draw_payment(&mut self, model: &Model, source: ShardId) -> Transaction {
        let signers = [(); 3].map(|()| self.draw_account(source, model.count_accounts(source)));
        let (from, signer_count) = (signers[0], self.rng.random_range(1..=signers.len()));
        let max_leg_count = if self.rng.random_bool(0.2) { MAX_LEG_COUNT } else { 4 };
        let max_amount = if self.rng.random_bool(0.2) { OPENING_BALANCE.0 } else { 100 };
        let unopened_count = u32::from(self.rng.random_bool(0.2));
        let legs = Vec::from_iter((0..self.rng.random_range(1..=max_leg_count)).map(|_| {
            let destination = ShardId(self.rng.random_range(0..self.spec.shard_count()));
            Leg {
                from: signers[self.rng.random_range(0..signer_count)],
                to: self
                    .draw_account(destination, model.count_accounts(destination) + unopened_count),
                currency: CurrencyId(self.rng.random_range(0..model.currency_count)),
                amount: Amount(self.rng.random_range(1..=max_amount)),
            }
        }));
        let has_cosigner = legs.iter().any(|leg| leg.from != from);
        let interval_ms = u64::from(self.spec.parameters().block_interval_ms);
        let lifetime_ms =
            interval_ms * if self.rng.random() { self.rng.random_range(4..12) } else { 1000 };
        let valid_until_ms =
            (has_cosigner || self.rng.random()).then(|| model.timestamp_ms() + lifetime_ms);
        let replay_key = match has_cosigner || self.rng.random() {
            true => self.draw_payment_id(model).into(),
            false => self.draw_nonce(from).into(),
        };
        let legs = Legs::new(legs).expect("the count is within the limit");
        let operation = Payment { legs, valid_until_ms, reference: Reference::default() }.into();
        Transaction { from, replay_key, expiry_height: self.draw_expiry(model), operation }
    }

    fn draw_account(&mut self, shard: ShardId, account_count: u32) -> AccountId {
        let leaf_index = self.rng.random_range(0..account_count);
        AccountId::from_leaf_index(shard, leaf_index, self.spec.shard_count())
    }

    /// Some nonces leave a gap. Others go back, to fill a gap or to conflict with a used nonce.
    fn draw_nonce(&mut self, account: AccountId) -> Nonce {
        let next_nonce = self.next_nonces.entry(account).or_default();
        let nonce = match self.rng.random_range(0..10) {
            0 => *next_nonce + self.rng.random_range(1..4),
            1 => next_nonce.saturating_sub(self.rng.random_range(1..4)),
            _ => *next_nonce,
        };
        *next_nonce = (*next_nonce).max(nonce + 1);
        Nonce(nonce)
    }
}
