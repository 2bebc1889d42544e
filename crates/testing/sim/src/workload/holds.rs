//! Draws holds and their settlements. Some of them are invalid.

use basalt_types::{
    AccountId, Amount, CurrencyId, Hold, Leg, Legs, MAX_HOLD_LIFETIME_MS, OpenHold, Operation,
    Settlement, ShardId, Transaction,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::{Wallets, account_changes::FREQUENT_ACCOUNT_COUNT};
use crate::checker::Model;

/// A settlement can repeat this many of the latest ones.
const MAX_ENDED_HOLDS: usize = 16;

impl Wallets {
    /// Mostly settles an open hold, if there is one. A hold of a frozen account goes first.
    pub(super) fn draw_hold_operation(&mut self, model: &Model, shard: ShardId) -> Transaction {
        let is_frozen = |hold: &&OpenHold| {
            hold.terms
                .legs
                .iter()
                .any(|leg| model.find_authority(leg.from).is_some_and(|one| one.is_frozen))
        };
        // A restart of the chain can undo the opening of an account that would sign.
        let ended = self.ended_holds.iter().filter(|hold| {
            self.spec.get_shard(hold.id.from) == shard
                && [hold.id.from, hold.terms.settler]
                    .into_iter()
                    .all(|id| model.find_authority(id).is_some())
        });
        let hold = match self.rng.random_range(0..20) {
            0 => ended.choose(&mut self.rng),
            1..5 => model.iter_open_holds(shard).filter(is_frozen).choose(&mut self.rng),
            5..10 => model.iter_open_holds(shard).choose(&mut self.rng),
            _ => None,
        };
        let Some(hold) = hold.cloned() else { return self.draw_hold(model, shard) };
        self.ended_holds.insert(0, hold.clone());
        self.ended_holds.truncate(MAX_ENDED_HOLDS);
        let controller = model.roles.controllers.as_ref().map(|one| one.accounts[shard.as_index()]);
        let (from, operation) = match controller {
            Some(from) if is_frozen(&&hold) && self.rng.random_bool(0.7) => {
                (from, Settlement::void(hold).into())
            }
            _ => self.draw_settlement(hold),
        };
        let replay_key = self.draw_payment_id(model).into();
        Transaction { from, replay_key, expiry_height: self.draw_expiry(model), operation }
    }

    /// A hold has the legs of a payment. Many expire near the inclusion delay, and a few too late.
    fn draw_hold(&mut self, model: &Model, shard: ShardId) -> Transaction {
        let transaction = self.draw_payment(model, shard);
        let Operation::Payment(payment) = transaction.operation else {
            unreachable!("it is a payment")
        };
        let interval_ms = u64::from(self.spec.parameters().block_interval_ms);
        let lifetime_ms = match self.rng.random_range(0..20) {
            0 => MAX_HOLD_LIFETIME_MS + interval_ms * self.rng.random_range(0..12),
            1..12 => interval_ms * self.rng.random_range(4..20),
            _ => interval_ms * 1000,
        };
        let unopened_count = u32::from(self.rng.random_bool(0.2));
        let mut legs = payment.legs.to_vec();
        if self.changes_accounts && self.rng.random() {
            let from = self.draw_account(shard, FREQUENT_ACCOUNT_COUNT);
            legs = vec![Leg { from, currency: CurrencyId(0), amount: Amount(2), ..legs[0] }];
        }
        let terms = Hold {
            legs: Legs::new(legs).expect("the count is within the limit"),
            settler: self.draw_account(shard, model.count_accounts(shard) + unopened_count),
            expires_at_ms: model.timestamp_ms() + lifetime_ms,
            valid_until_ms: payment.valid_until_ms.filter(|_| self.rng.random_bool(0.3)),
            reference: payment.reference,
        };
        Transaction { operation: terms.into(), ..transaction }
    }

    fn draw_settlement(&mut self, mut hold: OpenHold) -> (AccountId, Operation) {
        let (settler, holder) = (hold.terms.settler, hold.id.from);
        let mut settlement = Settlement::full(hold.clone());
        match self.rng.random_range(0..20) {
            0 => return (holder, settlement.into()),
            1 => settlement.amounts[0].0 += 1,
            2 => {
                let legs = hold
                    .terms
                    .legs
                    .iter()
                    .map(|&leg| Leg { amount: Amount(leg.amount.0 + 1), ..leg });
                hold.terms.legs = Legs::new(legs).expect("the count is unchanged");
                settlement = Settlement::full(hold);
            }
            3 => {
                settlement.hold.terms.settler = holder;
                return (holder, settlement.into());
            }
            4..8 => settlement = Settlement::void(hold),
            8..15 => {
                for amount in &mut settlement.amounts {
                    amount.0 =
                        self.rng.random_range(0..=amount.0) * u64::from(self.rng.random_bool(0.7));
                }
            }
            _ => {}
        }
        (settler, settlement.into())
    }
}
