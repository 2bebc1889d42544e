//! The state that a producer builds on: a final one, or the result of a chunk that is not final yet.

use std::hint::black_box;

use basalt_ledger::hash_authorities;
use basalt_types::{AccountId, ChainSpec, CurrencyId, Hash, ShardId, ShardSummary};
use foldhash::HashMap;

use crate::partial_state::{AccessDepth, LeafAccess, PartialState, find_leaf_index};
use crate::{Account, Authority, PaymentSet, ShardState, StateUpdate};

/// A [`ShardState`] as if a [`StateUpdate`] were committed, without a copy of it.
pub struct ParentState<'a> {
    base: &'a ShardState,
    update: Option<&'a StateUpdate>,
    summary: ShardSummary,
    /// The accounts that `update` changes, by leaf index.
    accounts: HashMap<u32, Account>,
}

impl<'a> ParentState<'a> {
    /// Returns `base` after `update`.
    ///
    /// # Panics
    /// If `update` was not computed from `base`.
    pub fn new(base: &'a ShardState, update: Option<&'a StateUpdate>) -> Self {
        let mut state =
            Self { base, update, summary: base.summary(), accounts: HashMap::default() };
        let Some(update) = update else { return state };
        assert_eq!(update.before, state.summary, "the update was computed from another state");
        let accounts = update.state.leaves.iter().map(|leaf| {
            let authority = match update.state.get_authority(leaf) {
                Some(authority) => authority.convert_storage(),
                None => base.get_leaf(leaf.index).authority.clone(),
            };
            let (balances, last_record_height) = (leaf.balances.clone(), leaf.last_record_height);
            (leaf.index, Account { authority, balances, last_record_height })
        });
        (state.summary, state.accounts) = (update.after, accounts.collect());
        state
    }

    /// Returns whether this is the state of `expected`. The pointer to a pending chunk is not compared,
    /// because it depends on the block that includes the chunk.
    pub fn has_summary(&self, expected: &ShardSummary) -> bool {
        let last_chunk = self.update.map_or(self.summary.last_chunk, |_| expected.last_chunk);
        ShardSummary { last_chunk, ..self.summary } == *expected
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.base.shard
    }

    pub(crate) fn leaf_count(&self) -> u32 {
        self.summary.account_count
    }

    pub(crate) fn payments(&self) -> &'a PaymentSet {
        self.update.map_or(&self.base.payments, |update| &update.payments)
    }

    /// Iterates over the leaves that have had an expired hold before the update. A later chunk releases
    /// those that it has added.
    pub(crate) fn iter_expired_leaves(&self, timestamp_ms: u64) -> impl Iterator<Item = u32> {
        self.base.holds.iter_expired_leaves(timestamp_ms)
    }

    pub(crate) fn find_leaf_index(&self, spec: &ChainSpec, id: AccountId) -> Option<u32> {
        find_leaf_index(spec, self.shard(), self.leaf_count(), id)
    }

    pub(crate) fn get_account(&self, spec: &ChainSpec, id: AccountId) -> Option<&Account> {
        self.find_leaf_index(spec, id).map(|index| self.get_leaf(index))
    }

    pub(crate) fn find_authority(&self, spec: &ChainSpec, id: AccountId) -> Option<&Authority> {
        self.get_account(spec, id).map(|account| &account.authority)
    }

    pub(crate) fn get_leaf(&self, index: u32) -> &Account {
        self.accounts.get(&index).unwrap_or_else(|| self.base.get_leaf(index))
    }

    /// Loads the leaves at `indexes` into the CPU cache. These short loops overlap many cache misses,
    /// which selection would otherwise incur one at a time.
    pub(crate) fn prefetch_leaves(&self, indexes: impl Iterator<Item = u32>) {
        let accounts: Vec<&Account> = indexes.map(|index| self.get_leaf(index)).collect();
        for Account { authority, balances, last_record_height } in accounts {
            black_box((
                authority.public_key,
                authority.nonces.floor(),
                balances.get(CurrencyId(0)),
                *last_record_height,
            ));
        }
    }

    /// Like [`Self::prefetch_leaves`], for the existing ones of `ids`.
    pub(crate) fn prefetch_accounts(&self, spec: &ChainSpec, ids: impl Iterator<Item = AccountId>) {
        self.prefetch_leaves(ids.filter_map(|id| self.find_leaf_index(spec, id)));
    }

    /// Copies the leaves of `accesses`.
    pub(crate) fn extract_leaves(&self, accesses: Vec<LeafAccess>) -> PartialState {
        let recipients = accesses.iter().filter(|access| !access.has_authority());
        let authorities = recipients.map(|access| &self.get_leaf(access.index).authority);
        let mut recipient_hashes = hash_authorities(authorities).into_iter();
        let mut state = PartialState::with_capacity(&accesses);
        for access in accesses {
            let account = self.get_leaf(access.index);
            let leaf = if access.has_authority() {
                state.push_account(access.index, account.authority.convert_storage())
            } else {
                let hash = recipient_hashes.next().expect("each recipient has a hash");
                state.push_recipient(access.index, hash)
            };
            leaf.has_holds = access.depth == AccessDepth::Holds;
            leaf.balances.clone_from(&account.balances);
            leaf.last_record_height = account.last_record_height;
        }
        state
    }

    /// See [`basalt_trie::Trie::visit_proof`].
    pub(crate) fn visit_proof(&self, sorted_indexes: &[u32], visit_hash: impl FnMut(&Hash)) {
        if self.update.is_none() {
            return self.base.trie.visit_proof(sorted_indexes, visit_hash);
        }
        self.visit_added_proof(
            sorted_indexes.iter().map(|&one| (one, true)).collect(),
            usize::MAX,
            visit_hash,
        )
    }

    /// See [`basalt_trie::Trie::visit_added_proof`].
    pub(crate) fn visit_added_proof(
        &self,
        sorted_leaves: Vec<(u32, bool)>,
        level_count: usize,
        visit_hash: impl FnMut(&Hash),
    ) {
        let trie_update = self.update.and_then(|update| update.trie_update.as_ref());
        self.base.trie.visit_added_proof(trie_update, sorted_leaves, level_count, visit_hash)
    }
}
