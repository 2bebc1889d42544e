//! A ledger without consensus: each block credits the previous block's debits.

use std::collections::HashMap;

use basalt_api::{TransactionState, TransactionStatus};
use basalt_files::TestAccounts;
use basalt_types::{
    AccountId, DeclineReason, Height, Operation, Outcome, Transaction, TransactionId,
};

type Transfer = (TransactionId, AccountId, u64);

#[derive(Default)]
pub struct MockLedger {
    pub height: Height,
    pub statuses: HashMap<TransactionId, TransactionStatus>,
    /// If set, the next cross-shard credit is applied twice.
    pub repeats_next_credit: bool,
    /// The blocks below this height omit shard 0. At this height, its backlog credits account 0.
    pub resumption_height: Height,
    /// The blocks through this height contain transfers of an earlier run to account 0.
    pub last_busy_height: Height,
    /// The time by which the ids of those transfers precede their blocks.
    pub busy_age_ms: u64,
    balances: HashMap<AccountId, u64>,
    accepted: Vec<Transfer>,
    debited: Vec<Transfer>,
}

impl MockLedger {
    pub fn get_balance(&mut self, account: AccountId) -> &mut u64 {
        self.balances.entry(account).or_insert(TestAccounts::OPENING_BALANCE.0)
    }

    pub fn submit_transfer(&mut self, id: TransactionId, transaction: &Transaction) {
        let Operation::Transfer { to, amount, .. } = transaction.operation else {
            panic!("expected a transfer, got {transaction:?}");
        };
        self.statuses.entry(id).or_insert_with(|| {
            self.accepted.push((id, to, amount.0));
            TransactionState::Pending.into()
        });
    }

    pub fn finalize_block(&mut self, shard_count: u16) {
        let (previous, height) = (self.height, self.height.next());
        self.height = height;
        *self.get_balance(AccountId(0)) += u64::from(height == self.resumption_height);
        *self.get_balance(AccountId(0)) += u64::from(height <= self.last_busy_height);
        for (id, to, amount) in std::mem::take(&mut self.debited) {
            let credit_count = 1 + u64::from(std::mem::take(&mut self.repeats_next_credit));
            *self.get_balance(to) += credit_count * amount;
            let status =
                TransactionStatus::from_outcome(Outcome::Applied, true, previous, Some(height));
            self.statuses.insert(id, status);
        }
        for (id, to, amount) in std::mem::take(&mut self.accepted) {
            let (mut outcome, mut credit_height) = (Outcome::Applied, None);
            if *self.get_balance(id.from) < amount {
                outcome = Outcome::Declined(DeclineReason::InsufficientFunds);
            } else {
                *self.get_balance(id.from) -= amount;
                if id.from.get_shard(shard_count) == to.get_shard(shard_count) {
                    *self.get_balance(to) += amount;
                    credit_height = Some(height);
                } else {
                    self.debited.push((id, to, amount));
                }
            }
            let status = TransactionStatus::from_outcome(outcome, true, height, credit_height);
            self.statuses.insert(id, status);
        }
    }
}
