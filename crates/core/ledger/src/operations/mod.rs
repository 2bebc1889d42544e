//! The rules of each operation, one file each.
//!
//! A new operation needs a variant of [`Operation`], a file that implements `OperationRules`, and
//! an arm in `with_rules`. The executor, the builder and the mempool use only [`TransactionRules`].

mod change_account;
mod hold;
mod open_account;
mod payment;
mod release;
mod rotate_key;
mod settle;
mod transfer;

use basalt_types::{
    AccountId, Amount, ChainSpec, Credit, CurrencyId, Operation, Outcome, Transaction,
};
use smallvec::SmallVec;

pub(crate) use self::{change_account::ChangeAccount, settle::Settle};
use self::{
    hold::Hold, open_account::OpenAccount, payment::Payment, release::Release,
    rotate_key::RotateKey, transfer::Transfer,
};
use crate::{AccountStatus, Debit, Effect, ExecutionTime, HoldList, Posting, TransactionError};

/// A transfer to this leaf index, which no account can have, is a payout's lock.
pub const LOCK_LEAF_INDEX: u32 = u32::MAX;

/// An account that execution may read or write, whatever the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountAccess {
    /// The authority and the balances of the sender.
    Sender(AccountId),
    /// The same of another account that must sign. An operation visits each once, in ascending order.
    CoSigner(AccountId),
    /// The same of an account that does not sign, and may be unopened.
    Target(AccountId),
    /// The list of the open holds of an account. An earlier access names its authority.
    Holds(AccountId),
    /// The balances of an account, which may be unopened or belong to another shard.
    Recipient(AccountId),
    /// The last account of the sender's shard, after which a new one is appended.
    LastAccount,
}

/// What the outcome of a transaction can depend on.
pub trait LedgerView {
    /// Returns whether `account`, of any shard, existed before the chunk.
    fn has_account(&self, account: AccountId) -> bool;

    /// Returns the current balance of `account`, which must exist in this shard and be accessed.
    fn get_balance(&self, account: AccountId, currency: CurrencyId) -> Amount;

    /// Returns the current status of `account`, whose authority must be accessed, or `None` if it did
    /// not exist in this shard before the chunk.
    fn find_status(&self, account: AccountId) -> Option<AccountStatus>;

    /// Returns the open holds of `account`, which must be accessed, unless it has none.
    fn find_holds(&self, account: AccountId) -> Option<&HoldList>;

    /// Returns the shard's current number of open holds.
    fn get_hold_count(&self) -> u32;

    /// Returns the chain.
    fn get_spec(&self) -> &ChainSpec;

    /// Returns the version of the chunk.
    fn get_version(&self) -> basalt_types::ProtocolVersion;

    /// Returns when the chunk executes.
    fn get_time(&self) -> ExecutionTime;

    /// Returns the account that an opening creates, or `None` if the shard is full.
    fn find_next_account(&self) -> Option<AccountId>;

    /// Returns the time that a deadline must reach: that of the parent block plus the inclusion delay.
    fn get_last_inclusion_ms(&self) -> u64;
}

/// An operation together with its sender.
trait OperationRules {
    /// Checks the rules that depend on no state.
    fn validate(&self, spec: &ChainSpec) -> Result<(), TransactionError>;

    /// Visits the accounts, apart from the sender, that execution accesses.
    fn visit_accesses(&self, visit: impl FnMut(AccountAccess));

    /// Returns an outcome all of whose postings can be applied.
    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome;

    /// Visits the postings of `outcome`, debits before credits.
    fn visit_postings(&self, outcome: Outcome, visit: impl FnMut(Posting));
}

/// Evaluates `$body` with `$rules` bound to the `OperationRules` of `$transaction`.
macro_rules! with_rules {
    ($transaction:expr, $rules:ident => $body:expr) => {{
        let from = $transaction.from;
        match $transaction.operation {
            Operation::Transfer { to, currency, amount, .. } => {
                let $rules = Transfer { from, to, currency, amount };
                $body
            }
            Operation::OpenAccount { public_key } => {
                let $rules = OpenAccount { from, public_key };
                $body
            }
            Operation::ChangeAccount { account, ref change } => {
                let $rules = ChangeAccount { from, account, change };
                $body
            }
            Operation::RotateKey { public_key } => {
                let $rules = RotateKey { from, public_key };
                $body
            }
            Operation::Hold(ref terms) => {
                let $rules = Hold { from, replay_key: $transaction.replay_key, terms };
                $body
            }
            Operation::Settle(ref settlement) => {
                let $rules = Settle { from, settlement };
                $body
            }
            Operation::Release(ref hold) => {
                let $rules = Release { hold };
                $body
            }
            Operation::Payment(ref terms) => {
                let (legs, valid_until_ms) = (&terms.legs, terms.valid_until_ms);
                let $rules =
                    Payment { from, replay_key: $transaction.replay_key, legs, valid_until_ms };
                $body
            }
        }
    }};
}

/// Checks the rules that depend only on `transaction`, the genesis and the known currencies.
pub(crate) fn validate_operation(
    spec: &ChainSpec,
    transaction: &Transaction,
) -> Result<(), TransactionError> {
    with_rules!(transaction, rules => rules.validate(spec))
}

/// The accesses, the outcome and the postings of a [`Transaction`].
pub trait TransactionRules {
    /// Visits the accounts that execution accesses, starting with the sender, if it signs.
    fn visit_accesses(&self, visit: impl FnMut(AccountAccess));

    /// Returns the outcome of executing the valid transaction on `view`.
    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome;

    /// Visits the effects of executing with `outcome`, debits before credits. A decline has none,
    /// and neither has an outcome that the operation cannot produce.
    fn visit_postings(&self, outcome: Outcome, visit: impl FnMut(Posting));

    /// Returns whether this is a plain transfer to [`LOCK_LEAF_INDEX`] of any shard.
    fn is_lock(&self, shard_count: u16) -> bool;

    /// Lists the accounts of [`Self::visit_accesses`].
    #[inline]
    fn list_accessed_accounts(&self) -> smallvec::IntoIter<[AccountAccess; 2]> {
        let mut accesses = SmallVec::new();
        self.visit_accesses(|access| accesses.push(access));
        accesses.into_iter()
    }

    /// Lists the accounts that must sign: the sender, then the co-signers.
    #[inline]
    fn list_signers(&self) -> SmallVec<[AccountId; 2]> {
        let mut signers = SmallVec::new();
        self.visit_accesses(|access| {
            if let AccountAccess::Sender(account) | AccountAccess::CoSigner(account) = access {
                signers.push(account);
            }
        });
        signers
    }

    /// Lists the postings of [`Self::visit_postings`].
    #[inline]
    fn list_postings(&self, outcome: Outcome) -> smallvec::IntoIter<[Posting; 2]> {
        let mut postings = SmallVec::new();
        self.visit_postings(outcome, |posting| postings.push(posting));
        postings.into_iter()
    }

    /// Lists the credits, on any shard, that the transaction causes if it is applied.
    #[inline]
    fn list_credits(&self) -> smallvec::IntoIter<[Credit; 1]> {
        let mut credits = SmallVec::new();
        self.visit_postings(Outcome::Applied, |Posting { account, effect, .. }| {
            if let Effect::Credit(currency, amount) = effect {
                credits.push(Credit { account, currency, amount });
            }
        });
        credits.into_iter()
    }

    /// Lists the amounts that must be available for the transaction to apply. A settlement needs none.
    #[inline]
    fn list_debits(&self) -> smallvec::IntoIter<[Debit; 1]> {
        let (mut debits, mut is_reserved) = (SmallVec::new(), false);
        self.visit_postings(Outcome::Applied, |Posting { account, effect, .. }| {
            is_reserved |= effect == Effect::HoldRemoval;
            if let Effect::Debit(currency, amount) | Effect::Reserve(currency, amount) = effect
                && !is_reserved
            {
                debits.push(Debit { account, currency, amount });
            }
        });
        debits.into_iter()
    }
}

impl TransactionRules for Transaction {
    #[inline]
    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        if !matches!(self.operation, Operation::Release(_)) {
            visit(AccountAccess::Sender(self.from));
        }
        with_rules!(self, rules => rules.visit_accesses(visit));
    }

    #[inline]
    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        with_rules!(self, rules => rules.decide_outcome(view))
    }

    #[inline]
    fn visit_postings(&self, outcome: Outcome, visit: impl FnMut(Posting)) {
        with_rules!(self, rules => rules.visit_postings(outcome, visit));
    }

    #[inline]
    fn is_lock(&self, shard_count: u16) -> bool {
        matches!(
            self.operation,
            Operation::Transfer { to, .. } if to.get_leaf_index(shard_count) == u64::from(LOCK_LEAF_INDEX)
        )
    }
}
