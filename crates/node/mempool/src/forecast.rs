//! Whether a pooled transaction will probably be declined.
//!
//! The forecast only orders and limits work, and execution decides the outcome. A sender that has
//! any funds can as well send transfers that apply, so overestimating its funds costs nothing.

use basalt_ledger::{AccountStatus, ExecutionTime, HoldList, LedgerView, TransactionRules};
use basalt_types::{
    AccountId, Amount, ChainSpec, Credit, CreditKey, CurrencyId, Operation, Transaction,
};
use foldhash::HashMap;

use crate::policy::Policy;

/// The unapplied counted credits of the shard's latest two inboxes. An entry's leaf balance may be
/// one chunk older than the latest inbox.
#[derive(Clone, Debug, Default)]
pub(crate) struct CountedCredits {
    latest: HashMap<CreditKey, u64>,
    previous: HashMap<CreditKey, u64>,
}

impl CountedCredits {
    pub fn push_inbox(&mut self, credits: impl IntoIterator<Item = Credit>) {
        std::mem::swap(&mut self.latest, &mut self.previous);
        self.latest.clear();
        for credit in credits {
            let sum = self.latest.entry(credit.get_key()).or_default();
            *sum = sum.saturating_add(credit.amount.0);
        }
    }

    /// Iterates in no particular order over the recipients of the latest inbox.
    pub fn iter_recipients(&self) -> impl Iterator<Item = AccountId> {
        self.latest.keys().map(|&(account, _)| account)
    }

    fn get_amount(&self, key: CreditKey) -> u64 {
        let amounts = [&self.latest, &self.previous].into_iter().flat_map(|sums| sums.get(&key));
        amounts.fold(0, |sum, &amount| sum.saturating_add(amount))
    }
}

/// What `transaction` will probably read, after the pool's other transactions.
pub(crate) struct Forecast<'a> {
    pub spec: &'a ChainSpec,
    pub policy: &'a Policy,
    pub counted_credits: &'a CountedCredits,
    pub transaction: &'a Transaction,
    /// See [`crate::CheckedTransaction::balances`].
    pub balances: &'a [Amount],
}

impl Forecast<'_> {
    pub fn is_decline(&self) -> bool {
        // The pool does not know the status or the hold on which these depend.
        !matches!(
            self.transaction.operation,
            Operation::ChangeAccount { .. } | Operation::Settle(_)
        ) && self.transaction.decide_outcome(self).get_decline_reason().is_some()
    }
}

impl LedgerView for Forecast<'_> {
    fn has_account(&self, account: AccountId) -> bool {
        self.policy.limits.has_account(self.spec, account)
    }

    fn get_balance(&self, account: AccountId, currency: CurrencyId) -> Amount {
        let mut debits = self.transaction.list_debits().zip(self.balances);
        let debit =
            debits.find(|(debit, _)| (debit.account, debit.currency) == (account, currency));
        let funds = debit.map_or(0, |(_, balance)| balance.0);
        let funds = funds.saturating_add(self.counted_credits.get_amount((account, currency)));
        Amount(funds.saturating_sub(self.policy.backlog.get_pending_debit(account, currency)))
    }

    fn find_status(&self, account: AccountId) -> Option<AccountStatus> {
        self.has_account(account).then(AccountStatus::default)
    }

    fn find_holds(&self, _: AccountId) -> Option<&HoldList> {
        None
    }

    fn get_version(&self) -> basalt_types::ProtocolVersion {
        // It matters only to a shard with open holds.
        basalt_types::ProtocolVersion::LATEST
    }

    fn get_hold_count(&self) -> u32 {
        0
    }

    fn get_spec(&self) -> &ChainSpec {
        self.spec
    }

    fn get_time(&self) -> ExecutionTime {
        ExecutionTime::default()
    }

    fn find_next_account(&self) -> Option<AccountId> {
        self.policy.limits.find_next_account(self.spec)
    }

    /// A sender can as well sign a later deadline, so assuming that each is met costs nothing.
    fn get_last_inclusion_ms(&self) -> u64 {
        0
    }
}
