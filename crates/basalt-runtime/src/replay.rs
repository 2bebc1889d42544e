//! Replay of many finalized chunks from their recorded outcomes, with one hashing pass at the end.

use std::sync::Arc;

use basalt_trie::Trie;
use basalt_types::{AccountId, Amount, ChainSpec, Chunk, Credit, Operation, Outcome, ShardSummary};

use crate::account::hash_accounts;
use crate::partial_state::find_leaf_index;
use crate::state::{PAGE_ACCOUNTS, Page};
use crate::{Account, ShardState};

/// A state whose trie is not computed yet. Only the last chunk's state root verifies the result.
pub struct StateReplay<'a> {
    spec: &'a ChainSpec,
    base: &'a ShardState,
    pages: Vec<Page>,
    summary: ShardSummary,
}

impl<'a> StateReplay<'a> {
    /// Starts from `base`, whose unchanged pages the result shares.
    pub fn new(spec: &'a ChainSpec, base: &'a ShardState) -> Self {
        Self { spec, base, pages: base.pages.clone(), summary: base.summary() }
    }

    /// Returns `None` if `chunk` is not the next one, or if one of its outcomes is impossible.
    pub fn apply_chunk(mut self, Chunk { header, body }: &Chunk) -> Option<Self> {
        if header.previous != self.summary.last_chunk || header.shard != self.base.shard {
            return None;
        }
        for &credit in body.incoming.iter().flat_map(|batch| &batch.credits) {
            self.apply_credit(credit)?;
        }
        let parameters = self.spec.parameters();
        for (signed, outcome) in body.transactions.iter().zip(&body.outcomes) {
            let sender = self.get_account_mut(signed.transaction.from)?;
            sender
                .authority
                .apply_transaction(&signed.transaction, header.height, parameters)
                .ok()?;
            match (&signed.transaction.operation, outcome) {
                (&Operation::Transfer { to, currency, amount, .. }, Outcome::Applied) => {
                    let remainder = sender.balances.get(currency).0.checked_sub(amount.0)?;
                    sender.balances.set(currency, Amount(remainder));
                    if self.spec.get_shard(to) == header.shard {
                        self.apply_credit(Credit { account: to, currency, amount })?;
                    }
                }
                (&Operation::OpenAccount { public_key }, Outcome::Opened(_)) => {
                    self.append_account(Account::new(public_key, []));
                }
                _ => {}
            }
        }
        (self.summary.account_count == header.account_count)
            .then(|| Self { summary: header.compute_summary(), ..self })
    }

    /// Returns the state, unless it differs from the header of the last chunk.
    pub fn build_state(self) -> Option<ShardState> {
        let Self { base, pages, summary, .. } = self;
        let mut leaf_hashes = Vec::with_capacity(summary.account_count as usize);
        let mut base_pages = base.pages.iter().zip(base.trie.get_level(0).chunks(PAGE_ACCOUNTS));
        for page in &pages {
            match base_pages.next().filter(|(base_page, _)| Arc::ptr_eq(base_page, page)) {
                Some((_, hashes)) => leaf_hashes.extend_from_slice(hashes),
                None => leaf_hashes.extend(hash_accounts(page)),
            }
        }
        let trie = Trie::from_leaves(leaf_hashes);
        let state = ShardState { shard: base.shard, last_chunk: summary.last_chunk, pages, trie };
        (state.summary() == summary).then_some(state)
    }

    fn get_account_mut(&mut self, id: AccountId) -> Option<&mut Account> {
        let index = find_leaf_index(self.spec, self.base.shard, self.summary.account_count, id)?;
        let page = Arc::make_mut(&mut self.pages[index as usize / PAGE_ACCOUNTS]);
        Some(&mut page[index as usize % PAGE_ACCOUNTS])
    }

    fn apply_credit(&mut self, Credit { account, currency, amount }: Credit) -> Option<()> {
        let balances = &mut self.get_account_mut(account)?.balances;
        balances.set(currency, Amount(balances.get(currency).0.checked_add(amount.0)?));
        Some(())
    }

    fn append_account(&mut self, account: Account) {
        let last_page = self.pages.pop_if(|page| page.len() < PAGE_ACCOUNTS).unwrap_or_default();
        self.pages.push(last_page.iter().cloned().chain([account]).collect());
        self.summary.account_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{OPENING_BALANCE, TestLedger};

    #[test]
    fn equals_execution_and_refuses_an_altered_or_missing_chunk() {
        let mut ledger = TestLedger::default();
        let (base, mut chunks) = (ledger.states[0].clone(), Vec::new());
        let public_key = ledger.get_account(AccountId(1)).public_key();
        for nonce in 0..PAGE_ACCOUNTS as u64 + 1 {
            let mut transactions = vec![
                ledger.sign_operation(AccountId(0), nonce, Operation::OpenAccount { public_key }),
                ledger.sign_transfer(AccountId(4), AccountId(nonce % 9), 3, nonce),
                ledger.sign_transfer(AccountId(5), AccountId(4), 2, nonce),
                ledger.sign_transfer(AccountId(8), AccountId(4), 2 * OPENING_BALANCE.0, nonce),
            ];
            let rotation = Operation::RotateKey { public_key };
            transactions
                .extend((nonce == 0).then(|| ledger.sign_operation(AccountId(12), 0, rotation)));
            chunks.push(ledger.advance(&transactions).remove(0).chunk);
        }
        let replay_chunks = |chunks: &[Chunk]| {
            let replay = StateReplay::new(ledger.spec(), &base);
            chunks.iter().try_fold(replay, StateReplay::apply_chunk)?.build_state()
        };
        assert!(ledger.states[0].pages.len() > base.pages.len());
        assert_eq!(replay_chunks(&chunks).as_ref(), Some(&ledger.states[0]));
        assert_eq!(replay_chunks(&chunks[1..]), None);
        chunks[2].body.incoming[0].credits[0].amount.0 += 1;
        assert_eq!(replay_chunks(&chunks), None);
    }
}
