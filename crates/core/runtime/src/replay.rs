//! Replay of one subtree of a shard's state from recorded outcomes. With the roots of the other
//! subtrees, that proves an account at a past height.

use std::ops::Range;

use basalt_ledger::{
    AccountMut, AccountStore, ChunkItems, ExecutionTime, HeapRanges, apply_posting, apply_record,
    apply_transaction_posting, hash_accounts, use_replay_key,
};
use basalt_trie::Trie;
use basalt_types::{
    AccountId, Balances, ChainSpec, Chunk, ChunkPointer, Feature, Hash, Height, ShardSummary,
};

use crate::account_page::PAGE_ACCOUNTS;
use crate::snapshot::{PART_ACCOUNTS, PART_LEVEL};
use crate::{
    Account, AccountProof, Authority, ShardState, SnapshotPart, TransactionRules,
    count_account_parts,
};

/// More subtrees make a replay faster, and the roots that a replica stores per chunk larger.
pub const MAX_SUBTREE_COUNT: usize = 32;

fn get_subtree_level(account_count: u32) -> usize {
    let leaf_count = (account_count as usize).div_ceil(MAX_SUBTREE_COUNT).next_power_of_two();
    PART_LEVEL.max(leaf_count.ilog2() as usize)
}

/// Returns the leaf indexes of the subtree that has `leaf_index`, among `account_count` accounts.
pub fn find_subtree_leaves(account_count: u32, leaf_index: u32) -> Range<u32> {
    let level = get_subtree_level(account_count);
    let start = leaf_index >> level << level;
    start..start + (1 << level)
}

impl ShardState {
    /// Returns the roots of the state's subtrees, of which there are at most [`MAX_SUBTREE_COUNT`].
    pub fn get_subtree_roots(&self) -> &[Hash] {
        self.trie.get_level(get_subtree_level(self.trie.leaf_count()))
    }
}

/// The unverified accounts of one subtree after some chunk.
pub struct SubtreeReplay {
    leaves: Range<u32>,
    accounts: Vec<Account>,
    summary: ShardSummary,
    /// Built by the first proof after a change.
    trie: Option<Trie>,
}

impl SubtreeReplay {
    /// Loads `leaves`, a result of [`find_subtree_leaves`], from the snapshot with `summary`.
    pub fn from_snapshot(
        leaves: Range<u32>,
        summary: ShardSummary,
        mut read_part: impl FnMut(u32) -> Option<SnapshotPart>,
    ) -> Option<Self> {
        let mut accounts = Vec::with_capacity(leaves.len());
        let end_index = count_account_parts(leaves.end.min(summary.account_count));
        for index in leaves.start / PART_ACCOUNTS..end_index {
            accounts.extend(read_part(index)?.page?.iter().cloned());
        }
        Some(Self { leaves, accounts, summary, trie: None })
    }

    /// The latest applied chunk.
    pub fn last_chunk(&self) -> ChunkPointer {
        self.summary.last_chunk
    }

    /// Returns `None` if `chunk` is not the next one, or if one of its outcomes is impossible.
    pub fn apply_chunk(mut self, spec: &ChainSpec, chunk: &Chunk) -> Option<Self> {
        let Chunk { header, body } = chunk;
        if header.previous != self.summary.last_chunk {
            return None;
        }
        let (leaves, shard_count) = (self.leaves.clone(), spec.shard_count());
        let is_stored = |account: AccountId| {
            spec.get_shard(account) == header.shard
                && find_position(&leaves, shard_count, account).is_some()
        };
        let store = &mut SubtreeStore { shard_count, replay: &mut self };
        // The outcomes are given, so same-block credits may apply early.
        let credits = body.incoming.iter().flat_map(|batch| &batch.credits);
        for &credit in credits.filter(|credit| is_stored(credit.account)) {
            apply_posting(spec, store, credit.into())?;
        }
        let time = ExecutionTime {
            height: header.get_execution_height(),
            timestamp_ms: header.payments.timestamp_ms,
        };
        for (signed, &outcome) in body.transactions.iter().zip(&body.outcomes) {
            let (transaction, height) = (&signed.transaction, header.get_last_inclusion_height());
            if let Some(sender) = store.find_account_mut(transaction.from) {
                use_replay_key(sender.authority?, transaction, height, spec.parameters()).ok()?;
            }
            for posting in transaction.list_postings(outcome) {
                if is_stored(posting.account) {
                    apply_transaction_posting(
                        spec,
                        store,
                        posting,
                        transaction,
                        time,
                        header.version,
                    )?;
                }
            }
        }
        if header.version.has(Feature::AccountRecords) {
            let items = ChunkItems::from_chunk(spec, chunk).ok()?;
            for (account, has_lock) in items.iter_accounts().filter(|item| is_stored(item.0)) {
                apply_record(
                    store.find_account_mut(account)?,
                    header.get_execution_height(),
                    has_lock,
                );
            }
        }
        Some(Self { summary: header.compute_summary(), trie: None, ..self })
    }

    /// Returns the proof of the account `id`, unless it does not yield the latest chunk's state root.
    pub fn prove_account(
        &mut self,
        spec: &ChainSpec,
        id: AccountId,
        subtree_roots: &[Hash],
    ) -> Option<AccountProof> {
        let position = find_position(&self.leaves, spec.shard_count(), id)?;
        let account = self.accounts.get(position)?.clone();
        let subtree_index = self.leaves.start as usize / self.leaves.len();
        subtree_roots.get(subtree_index)?;
        let trie = self.trie.get_or_insert_with(|| {
            Trie::from_leaves(self.accounts.chunks(PAGE_ACCOUNTS).flat_map(hash_accounts).collect())
        });
        let mut path = trie.prove(&[position as u32]);
        path.extend(Trie::from_leaves(subtree_roots.to_vec()).prove(&[subtree_index as u32]));
        let proof = AccountProof { account, path };
        proof.verify(id, spec.shard_count(), &self.summary).is_ok().then_some(proof)
    }
}

/// Returns the position of `id` in the subtree of `leaves` of its shard, if it belongs to that.
fn find_position(leaves: &Range<u32>, shard_count: u16, id: AccountId) -> Option<usize> {
    let index = u32::try_from(id.get_leaf_index(shard_count)).ok()?;
    leaves.contains(&index).then(|| (index - leaves.start) as usize)
}

struct SubtreeStore<'a> {
    shard_count: u16,
    replay: &'a mut SubtreeReplay,
}

impl AccountStore for SubtreeStore<'_> {
    type Ranges = HeapRanges;

    fn find_account_mut(&mut self, account: AccountId) -> Option<AccountMut<'_, HeapRanges>> {
        let position = find_position(&self.replay.leaves, self.shard_count, account)?;
        self.replay.accounts.get_mut(position).map(Account::as_parts_mut)
    }

    fn push_account(&mut self, authority: Authority) {
        let (balances, last_record_height) = (Balances::default(), Height(0));
        self.replay.accounts.push(Account { authority, balances, last_record_height });
    }
}
