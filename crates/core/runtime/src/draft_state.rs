//! The accounts of a shard after what a producer has selected so far, copied on first write.

use basalt_ledger::{
    AccountAccess, AccountMut, AccountStatus, AccountStore, ExecutionTime, HeapRanges, HoldList,
    LedgerView, Posting, TransactionRules, apply_transaction_posting,
};
use basalt_types::{AccountId, Amount, Balances, ChainSpec, CurrencyId, Height, Transaction};
use foldhash::{HashMap, HashMapExt};

use crate::execution::ChunkInput;
use crate::partial_state::AccessDepth;
use crate::{Authority, ChunkContext, ParentState};

struct DraftAccount {
    /// Present if a selected transaction accesses it.
    authority: Option<Authority>,
    /// The deepest access of a selected transaction.
    depth: AccessDepth,
    balances: Balances,
    last_record_height: Height,
}

pub(crate) struct DraftState<'a> {
    context: &'a ChunkContext,
    input: ChunkInput<'a>,
    state: &'a ParentState<'a>,
    /// By leaf index. It is never iterated, so selection is deterministic.
    accounts: HashMap<u32, DraftAccount>,
    /// Includes the opened accounts, which no transaction of the same chunk can access.
    account_count: u32,
    hold_count: u32,
}

impl<'a> DraftState<'a> {
    pub fn new(
        context: &'a ChunkContext,
        input: ChunkInput<'a>,
        state: &'a ParentState<'a>,
        capacity: usize,
    ) -> Self {
        let (accounts, account_count) =
            (HashMap::with_capacity(capacity), input.before.account_count);
        Self { context, input, state, accounts, account_count, hold_count: input.before.hold_count }
    }

    /// Returns whether [`Self::load_authorities`] has accessed leaf `index` to `depth`.
    pub fn has_access(&self, index: u32, depth: AccessDepth) -> bool {
        self.accounts.get(&index).is_some_and(|account| account.depth >= depth)
    }

    /// Applies `posting` of the selected `transaction`, unless its account is on another shard.
    #[inline]
    pub fn apply_posting(&mut self, posting: Posting, transaction: &Transaction) {
        let (spec, time) = (self.input.spec, self.input.get_time());
        if spec.get_shard(posting.account) == self.input.shard {
            self.hold_count =
                self.hold_count.saturating_add_signed(posting.effect.get_hold_count_change());
            // Only a forged supply can overflow a balance, and `apply_chunk` reports that.
            let _ = apply_transaction_posting(
                spec,
                self,
                posting,
                transaction,
                time,
                self.input.version,
            );
        }
    }

    /// Returns the current authority of `account`, if it existed in this shard before the chunk.
    pub fn find_authority(&self, account: AccountId) -> Option<&Authority> {
        let index = self.input.find_leaf_index(account)?;
        let changed = self.accounts.get(&index).and_then(|account| account.authority.as_ref());
        Some(changed.unwrap_or_else(|| &self.state.get_leaf(index).authority))
    }

    /// Copies the authorities that the authorized `transaction` accesses, and returns its sender's.
    pub fn load_authorities(&mut self, transaction: &Transaction) -> &mut Authority {
        transaction.visit_accesses(|access| {
            if !matches!(access, AccountAccess::Sender(_) | AccountAccess::Recipient(_))
                && let Some((account, depth)) = AccessDepth::from_access(access)
                && let Some(index) = self.input.find_leaf_index(account)
            {
                self.load_authority(index, depth);
            }
        });
        self.load_authority(
            self.input.find_leaf_index(transaction.from).expect("the sender exists"),
            AccessDepth::Authority,
        )
    }

    fn load_authority(&mut self, index: u32, depth: AccessDepth) -> &mut Authority {
        let stored = &self.state.get_leaf(index).authority;
        let account = self.load_account(index);
        account.depth = account.depth.max(depth);
        account.authority.get_or_insert_with(|| stored.clone())
    }

    fn load_account(&mut self, index: u32) -> &mut DraftAccount {
        self.accounts.entry(index).or_insert_with(|| {
            let stored = self.state.get_leaf(index);
            let (balances, last_record_height) =
                (stored.balances.clone(), stored.last_record_height);
            DraftAccount {
                authority: None,
                depth: AccessDepth::Balances,
                balances,
                last_record_height,
            }
        })
    }
}

impl LedgerView for DraftState<'_> {
    fn has_account(&self, account: AccountId) -> bool {
        self.context.ledger.has_account(account)
    }

    fn get_balance(&self, account: AccountId, currency: CurrencyId) -> Amount {
        let index = self.input.find_leaf_index(account).expect("the account exists in this shard");
        let changed = self.accounts.get(&index).map(|account| &account.balances);
        let balances = changed.unwrap_or_else(|| &self.state.get_leaf(index).balances);
        balances.get_unmasked(self.input.spec, account, currency)
    }

    fn find_status(&self, account: AccountId) -> Option<AccountStatus> {
        Some(AccountStatus::new(
            self.input.spec,
            account,
            self.find_authority(account)?,
            self.input.height,
        ))
    }

    fn find_holds(&self, account: AccountId) -> Option<&HoldList> {
        self.find_authority(account)?.find_holds()
    }

    fn get_version(&self) -> basalt_types::ProtocolVersion {
        self.input.version
    }

    fn get_hold_count(&self) -> u32 {
        self.hold_count
    }

    fn get_spec(&self) -> &ChainSpec {
        self.input.spec
    }

    fn get_time(&self) -> ExecutionTime {
        self.input.get_time()
    }

    fn find_next_account(&self) -> Option<AccountId> {
        self.input.find_next_account(self.account_count)
    }

    fn get_last_inclusion_ms(&self) -> u64 {
        self.input.get_last_inclusion_ms()
    }
}

impl AccountStore for DraftState<'_> {
    type Ranges = HeapRanges;

    fn find_account_mut(&mut self, account: AccountId) -> Option<AccountMut<'_, HeapRanges>> {
        let DraftAccount { authority, balances, last_record_height, .. } =
            self.load_account(self.input.find_leaf_index(account)?);
        Some(AccountMut { authority: authority.as_mut(), balances, last_record_height })
    }

    fn push_account(&mut self, _: Authority) {
        self.account_count += 1;
    }
}
