//! The leaves that a chunk touches. Execution reads no other account.

use basalt_ledger::{
    AccountAccess, AccountMut, AccountStore, InlineRanges, apply_posting, hash_authorities,
    hash_leaves,
};
use basalt_types::{AccountId, ChainSpec, Credit, Hash, Height, ShardId};
use foldhash::HashMap;

use crate::execution::ChunkInput;
use crate::{Authority, Balances, ExecutionError, TransactionRules};

/// Returns the leaf index of `account` if it is among the first `account_count` of `shard`.
#[inline]
pub(crate) fn find_leaf_index(
    spec: &ChainSpec,
    shard: ShardId,
    account_count: u32,
    account: AccountId,
) -> Option<u32> {
    let index = account.get_leaf_index(spec.shard_count());
    (spec.get_shard(account) == shard && index < account_count.into()).then_some(index as u32)
}

/// A leaf that a chunk touches.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LeafAccess {
    pub index: u32,
    pub depth: AccessDepth,
}

/// How much of a leaf a witness has. Each variant includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum AccessDepth {
    Balances,
    Authority,
    Holds,
}

impl AccessDepth {
    /// Returns the account and the depth of `access`, unless it is that of the last account.
    #[inline]
    pub fn from_access(access: AccountAccess) -> Option<(AccountId, Self)> {
        match access {
            AccountAccess::Sender(account)
            | AccountAccess::CoSigner(account)
            | AccountAccess::Target(account) => Some((account, Self::Authority)),
            AccountAccess::Holds(account) => Some((account, Self::Holds)),
            AccountAccess::Recipient(account) => Some((account, Self::Balances)),
            AccountAccess::LastAccount => None,
        }
    }
}

impl LeafAccess {
    #[inline]
    pub fn has_authority(self) -> bool {
        self.depth >= AccessDepth::Authority
    }
}

/// Returns the existing leaves that `input` names, in index order. The list does not depend on
/// outcomes, so a validator derives it before it decodes any leaf.
pub(crate) fn list_leaf_accesses(input: &ChunkInput) -> Vec<LeafAccess> {
    // The two low bits are a position in this list, so that deduplication keeps the deepest access.
    const DEPTHS: [AccessDepth; 3] =
        [AccessDepth::Holds, AccessDepth::Authority, AccessDepth::Balances];
    let build_key = |index: u32, depth| index << 2 | (AccessDepth::Holds as u32 - depth as u32);
    let find_key = |account, depth| Some(build_key(input.find_leaf_index(account)?, depth));
    let mut keys = Vec::with_capacity(2 * input.transactions.len());
    for batch in input.incoming {
        keys.extend(
            batch
                .credits
                .iter()
                .filter_map(|credit| find_key(credit.account, AccessDepth::Balances)),
        );
    }
    for signed in input.transactions {
        signed.transaction.visit_accesses(|access| match AccessDepth::from_access(access) {
            Some((account, depth)) => keys.extend(find_key(account, depth)),
            // The path of the last leaf has every sibling that appended leaves need.
            None => keys.push(build_key(input.before.account_count - 1, AccessDepth::Balances)),
        });
    }
    keys.sort_unstable();
    keys.dedup_by_key(|key| *key >> 2);
    keys.iter()
        .map(|key| LeafAccess { index: key >> 2, depth: DEPTHS[*key as usize & 3] })
        .collect()
}

/// A touched account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Leaf {
    pub index: u32,
    /// The position of the account in [`PartialState::authorities`].
    pub authority_position: Option<u32>,
    /// With an `authority_position`, valid only after [`PartialState::compute_leaf_hashes`].
    pub authority_hash: Hash,
    /// Whether a witness has the list of the account's open holds.
    pub has_holds: bool,
    pub balances: Balances,
    pub last_record_height: Height,
}

/// The touched leaves. Two lists keep unpredictable branches out of the loops that hash them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct PartialState {
    /// In index order.
    pub leaves: Vec<Leaf>,
    /// For each signer, target and opened account, its position in `leaves`, and its key and nonces.
    pub authorities: Vec<(usize, Authority<InlineRanges>)>,
}

impl PartialState {
    /// Creates a state with capacity for `accesses`.
    pub fn with_capacity(accesses: &[LeafAccess]) -> Self {
        let sender_count = accesses.iter().filter(|access| access.has_authority()).count();
        Self {
            leaves: Vec::with_capacity(accesses.len()),
            authorities: Vec::with_capacity(sender_count),
        }
    }

    /// Appends a leaf that only receives credits, and returns it without balances.
    #[inline]
    pub fn push_recipient(&mut self, index: u32, authority_hash: Hash) -> &mut Leaf {
        self.leaves.push_mut(Leaf {
            index,
            authority_position: None,
            authority_hash,
            has_holds: false,
            balances: Balances::default(),
            last_record_height: Height(0),
        })
    }

    /// Appends a leaf with its `authority`, and returns it without balances.
    #[inline]
    pub fn push_account(&mut self, index: u32, authority: Authority<InlineRanges>) -> &mut Leaf {
        let authority_position = self.authorities.len() as u32;
        self.authorities.push((self.leaves.len(), authority));
        let leaf = self.push_recipient(index, Hash::default());
        leaf.authority_position = Some(authority_position);
        leaf
    }

    /// Borrows the parts of the leaf at `position`.
    #[inline]
    pub fn get_account_mut(&mut self, position: usize) -> AccountMut<'_, InlineRanges> {
        let Leaf { authority_position, balances, last_record_height, .. } =
            &mut self.leaves[position];
        let authority = authority_position.map(|index| &mut self.authorities[index as usize].1);
        AccountMut { authority, balances, last_record_height }
    }

    /// Returns the key and nonces of `leaf`, unless it only receives credits.
    pub fn get_authority(&self, leaf: &Leaf) -> Option<&Authority<InlineRanges>> {
        Some(&self.authorities[leaf.authority_position? as usize].1)
    }

    /// Returns the index of each leaf.
    pub fn list_indexes(&self) -> Vec<u32> {
        self.leaves.iter().map(|leaf| leaf.index).collect()
    }

    /// Updates every `authority_hash`, and returns the index and the current hash of each leaf.
    pub fn compute_leaf_hashes(&mut self) -> Vec<(u32, Hash)> {
        let hashes = hash_authorities(self.authorities.iter().map(|(_, authority)| authority));
        for ((position, _), hash) in self.authorities.iter().zip(hashes) {
            self.leaves[*position].authority_hash = hash;
        }
        let leaves = self.leaves.iter();
        let hashes = hash_leaves(
            leaves.map(|leaf| (&leaf.authority_hash, &leaf.balances, leaf.last_record_height)),
        );
        self.leaves.iter().zip(&hashes).map(|(leaf, hash)| (leaf.index, *hash)).collect()
    }
}

/// A [`PartialState`] that finds its leaves by account.
pub(crate) struct LeafStore<'a> {
    spec: &'a ChainSpec,
    shard: ShardId,
    /// Maps the index of each leaf that existed before the chunk to its position in `state`.
    positions: HashMap<u32, u32>,
    pub state: &'a mut PartialState,
    /// Includes the opened accounts.
    pub account_count: u32,
}

impl<'a> LeafStore<'a> {
    pub fn new(
        spec: &'a ChainSpec,
        shard: ShardId,
        account_count: u32,
        state: &'a mut PartialState,
    ) -> Self {
        let positions = state.leaves.iter().map(|leaf| leaf.index).zip(0..).collect();
        Self { spec, shard, positions, state, account_count }
    }

    /// Returns the position of `account` in `self.state.leaves`, if it existed before the chunk.
    #[inline]
    pub fn find_position(&self, account: AccountId) -> Option<usize> {
        let index = find_leaf_index(self.spec, self.shard, self.account_count, account)?;
        self.positions.get(&index).map(|&position| position as usize)
    }

    /// Returns the authority of `account`, if the chunk accesses it and it existed before the chunk.
    #[inline]
    pub fn find_authority(&self, account: AccountId) -> Option<&Authority<InlineRanges>> {
        self.state.get_authority(&self.state.leaves[self.find_position(account)?])
    }

    /// Adds `credit` of an incoming batch.
    #[inline]
    pub fn apply_credit(&mut self, credit: Credit) -> Result<(), ExecutionError> {
        apply_posting(self.spec, self, credit.into()).ok_or(ExecutionError::Credit { credit })
    }
}

impl AccountStore for LeafStore<'_> {
    type Ranges = InlineRanges;

    #[inline]
    fn find_account_mut(&mut self, account: AccountId) -> Option<AccountMut<'_, InlineRanges>> {
        self.find_position(account).map(|position| self.state.get_account_mut(position))
    }

    fn push_account(&mut self, authority: Authority<InlineRanges>) {
        self.state.push_account(self.account_count, authority);
        self.account_count += 1;
    }
}
