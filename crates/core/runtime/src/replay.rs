//! Replay of one subtree of a shard's state from recorded outcomes. With the roots of the other
//! subtrees, that proves an account at a past height.

use std::ops::Range;

use basalt_trie::Trie;
use basalt_types::{
    AccountId, ChainSpec, Chunk, ChunkPointer, Credit, Effect, Hash, Posting, ShardSummary,
};

use crate::account::hash_accounts;
use crate::snapshot::{PART_ACCOUNTS, PART_LEVEL};
use crate::state::PAGE_ACCOUNTS;
use crate::{Account, AccountProof, ShardState, SnapshotPart, count_account_parts};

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
            read_part(index)?.pages.iter().for_each(|page| accounts.extend_from_slice(page));
        }
        Some(Self { leaves, accounts, summary, trie: None })
    }

    /// The latest applied chunk.
    pub fn last_chunk(&self) -> ChunkPointer {
        self.summary.last_chunk
    }

    /// Returns `None` if `chunk` is not the next one, or if one of its outcomes is impossible.
    pub fn apply_chunk(mut self, spec: &ChainSpec, Chunk { header, body }: &Chunk) -> Option<Self> {
        if header.previous != self.summary.last_chunk {
            return None;
        }
        // The outcomes are given, so same-block credits may apply early.
        for &Credit { account, currency, amount } in
            body.incoming.iter().flat_map(|batch| &batch.credits)
        {
            self.apply_posting(
                spec,
                Posting { account, effect: Effect::Credit(currency, amount) },
            )?;
        }
        for (signed, &outcome) in body.transactions.iter().zip(&body.outcomes) {
            let transaction = &signed.transaction;
            let position = self.find_position(spec, transaction.from);
            if let Some(sender) = position.and_then(|position| self.accounts.get_mut(position)) {
                sender
                    .authority
                    .apply_transaction(
                        transaction,
                        header.get_last_inclusion_height(),
                        spec.parameters(),
                    )
                    .ok()?;
            }
            for posting in transaction.list_postings(outcome) {
                if spec.get_shard(posting.account) == header.shard {
                    self.apply_posting(spec, posting)?;
                }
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
        let position = self.find_position(spec, id)?;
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

    /// Returns the position of `id`, an account of this shard, if it belongs to this subtree.
    fn find_position(&self, spec: &ChainSpec, id: AccountId) -> Option<usize> {
        let index = u32::try_from(id.get_leaf_index(spec.shard_count())).ok()?;
        self.leaves.contains(&index).then(|| (index - self.leaves.start) as usize)
    }

    fn apply_posting(&mut self, spec: &ChainSpec, posting: Posting) -> Option<()> {
        let Some(position) = self.find_position(spec, posting.account) else { return Some(()) };
        let account = self.accounts.get_mut(position);
        match posting.effect {
            Effect::Debit(currency, amount) => {
                account?.balances.subtract_amount(spec, posting.account, currency, amount)?
            }
            Effect::Credit(currency, amount) => account?
                .balances
                .add_credit(spec, Credit { account: posting.account, currency, amount })?,
            Effect::Opening(public_key) => self.accounts.push(Account::new(public_key, [])),
            Effect::KeyRotation(public_key) => account?.authority.public_key = public_key,
        }
        Some(())
    }
}
