//! The records that each chunk must have, derived from the model instead of from postings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basalt_ledger::{Record, RecordItem, derive_records};
use basalt_runtime::ShardState;
use basalt_types::{
    AccountId, Amount, Balances, BatchId, ChainSpec, Chunk, Credit, CurrencyId, Feature, Height,
    Operation, Outcome, ShardId,
};

use super::Model;
use super::model::list_legs;
use crate::Violation;
use crate::changes::{ADDED_SUPPLY, ADDED_TREASURY};
use crate::genesis::CURRENCY_CODES;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Pointers {
    record_height: Height,
    lock_height: Height,
}

#[derive(Clone, Default)]
pub(super) struct RecordModel {
    pointers: BTreeMap<AccountId, Pointers>,
    /// The block of each chunk, by shard and execution height.
    inclusion_heights: BTreeMap<(ShardId, Height), Height>,
    /// The blocks that include a chunk with records, by shard.
    counting_heights: BTreeSet<(ShardId, Height)>,
}

impl RecordModel {
    /// Checks the `chunks` of the block that `model` has just applied.
    pub fn check_block(
        &mut self,
        spec: &ChainSpec,
        model: &Model,
        chunks: &[Arc<Chunk>],
    ) -> Result<(), Violation> {
        for chunk in chunks {
            let (shard, height) = (chunk.header.shard, model.height());
            let execution_height = height.saturating_sub(chunk.header.delay_blocks.into());
            self.inclusion_heights.insert((shard, execution_height), height);
            if !chunk.header.version.has(Feature::AccountRecords) {
                continue;
            }
            let expected = self.build_records(spec, model, chunk, execution_height);
            self.counting_heights.insert((shard, height));
            let actual = derive_records(spec, chunk);
            if !actual.is_ok_and(|actual| actual.records() == expected) {
                return Err(Violation::WrongRecords { shard, height });
            }
        }
        Ok(())
    }

    /// Returns an account of `state`, which is that of the latest block, with a wrong pointer.
    pub fn find_wrong_pointer(&self, spec: &ChainSpec, state: &ShardState) -> Option<AccountId> {
        let is_wrong = |&(&id, &expected): &(&AccountId, &Pointers)| {
            state.get_account(spec, id).is_some_and(|account| {
                let lock_height = account.authority.last_lock_height;
                Pointers { record_height: account.last_record_height, lock_height } != expected
            })
        };
        self.pointers.iter().find(is_wrong).map(|(&id, _)| id)
    }

    /// Returns the earlier block that counted batch `id`, or 0.
    fn get_credit_height(&self, id: BatchId) -> Height {
        let Some(&debit_height) = self.inclusion_heights.get(&(id.source, id.height)) else {
            return Height(0);
        };
        let heights = (id.destination, debit_height)..=(id.destination, Height(u64::MAX));
        self.counting_heights.range(heights).next().map_or(Height(0), |&(_, height)| height)
    }

    fn build_records(
        &mut self,
        spec: &ChainSpec,
        model: &Model,
        Chunk { header, body }: &Chunk,
        execution_height: Height,
    ) -> Vec<Record> {
        let mut items: BTreeMap<AccountId, Vec<RecordItem>> = BTreeMap::new();
        for batch in &body.incoming {
            for &Credit { account, currency, amount } in &batch.credits {
                items.entry(account).or_default().push(RecordItem::Credit {
                    source: batch.id.source,
                    batch_height: batch.id.height,
                    credit_height: self.get_credit_height(batch.id),
                    currency,
                    amount,
                    details_hash: batch.details_hash,
                });
            }
        }
        let mut lock_senders = BTreeSet::new();
        for (signed, &outcome) in body.transactions.iter().zip(&body.outcomes) {
            let transaction = &signed.transaction;
            let mut accounts = BTreeSet::from([transaction.from]);
            if outcome == Outcome::Applied {
                // A hold credits nobody, and its end changes each of its debtors.
                let (holder, held_legs) = match &transaction.operation {
                    Operation::Hold(terms) => (None, &terms.legs[..]),
                    Operation::Settle(one) => (Some(one.hold.id.from), &one.hold.terms.legs[..]),
                    Operation::Release(hold) => (None, &hold.terms.legs[..]),
                    _ => (None, &[][..]),
                };
                accounts.extend(held_legs.iter().map(|leg| leg.from).chain(holder));
                let is_paid = !matches!(transaction.operation, Operation::Hold(_));
                let parties = list_legs(transaction)
                    .into_iter()
                    .filter(|_| is_paid)
                    .flat_map(|leg| [leg.from, leg.to]);
                accounts.extend(parties.filter(|&account| spec.get_shard(account) == header.shard));
            }
            if let Operation::Transfer { to, .. } = transaction.operation {
                let is_lock = to.0 / u64::from(spec.shard_count()) == (1 << 32) - 1;
                lock_senders.extend(is_lock.then_some(transaction.from));
            }
            if let Operation::ChangeAccount { account, .. } = transaction.operation {
                accounts.extend((outcome == Outcome::Applied).then_some(account));
            }
            if let Outcome::Opened(account) = outcome {
                accounts.insert(account);
            }
            let outcome_hash =
                outcome.compute_leaf_hash(&transaction.compute_hash(spec.chain_id()));
            for account in accounts {
                items.entry(account).or_default().push(RecordItem::Transaction { outcome_hash });
            }
        }
        let build_record = |(account, items)| {
            let pointers = self.pointers.entry(account).or_default();
            let mut previous_lock_height = Height(0);
            if lock_senders.contains(&account) {
                previous_lock_height =
                    std::mem::replace(&mut pointers.lock_height, execution_height);
            }
            Record {
                account,
                previous_record_height: std::mem::replace(
                    &mut pointers.record_height,
                    execution_height,
                ),
                previous_lock_height,
                balances: build_balances(model, account),
                items,
            }
        };
        items.into_iter().map(build_record).collect()
    }
}

/// Returns the balances of `account` as its leaf stores them.
fn build_balances(model: &Model, account: AccountId) -> Balances {
    let mut balances = Balances::default();
    for currency in (0..=CURRENCY_CODES.len() as u8).map(CurrencyId) {
        let is_masked = (account, currency.as_index()) == (ADDED_TREASURY, CURRENCY_CODES.len());
        let mask = if is_masked { ADDED_SUPPLY.0 } else { 0 };
        balances.set(currency, Amount(model.get_leaf_balance(account, currency) ^ mask));
    }
    balances
}
