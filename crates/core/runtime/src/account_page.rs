//! The accounts of one snapshot part, which a state shares with its frozen copies.
//!
//! A chunk changes a few accounts in nearly every page. Copying a shared page at its first write would
//! therefore copy the whole state while a snapshot is written, so those writes go to a side table.

use std::{collections::BTreeMap, sync::Arc};

use basalt_ledger::hash_accounts;
use basalt_types::Hash;

use crate::Account;
use crate::snapshot::PART_ACCOUNTS;

/// Only the last page of a state has fewer accounts.
pub(crate) const PAGE_ACCOUNTS: usize = PART_ACCOUNTS as usize;
/// A shared page with this many changed accounts is copied at its next write.
const MAX_CHANGED_ACCOUNTS: usize = PAGE_ACCOUNTS / 4;

/// Up to [`PAGE_ACCOUNTS`] consecutive accounts.
#[derive(Clone, Default, Eq)]
pub(crate) struct AccountPage {
    accounts: Arc<Vec<Account>>,
    /// Replacements of `accounts` by offset. The first write to an unshared page merges them.
    changes: BTreeMap<usize, Account>,
}

impl PartialEq for AccountPage {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl AccountPage {
    /// Creates the page of `accounts`, and appends their leaf hashes to `leaf_hashes`.
    pub fn new(mut accounts: Vec<Account>, leaf_hashes: &mut Vec<Hash>) -> Self {
        accounts.shrink_to_fit();
        leaf_hashes.extend(hash_accounts(&accounts));
        Self { accounts: Arc::new(accounts), changes: BTreeMap::new() }
    }

    pub fn is_full(&self) -> bool {
        self.accounts.len() == PAGE_ACCOUNTS
    }

    #[inline]
    pub fn get(&self, offset: usize) -> &Account {
        self.changes.get(&offset).unwrap_or(&self.accounts[offset])
    }

    pub fn get_mut(&mut self, offset: usize) -> &mut Account {
        if Arc::strong_count(&self.accounts) > 1 && self.changes.len() < MAX_CHANGED_ACCOUNTS {
            return self.changes.entry(offset).or_insert_with(|| self.accounts[offset].clone());
        }
        &mut self.merge_changes()[offset]
    }

    pub fn push(&mut self, account: Account) {
        self.merge_changes().push(account);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        (0..self.accounts.len()).map(|offset| self.get(offset))
    }

    /// Returns the accounts for writing, after copying them if they are shared.
    fn merge_changes(&mut self) -> &mut Vec<Account> {
        let accounts = Arc::make_mut(&mut self.accounts);
        for (offset, account) in std::mem::take(&mut self.changes) {
            accounts[offset] = account;
        }
        accounts
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::{Height, PublicKey};
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn build_page(account_count: usize) -> AccountPage {
        AccountPage::new(vec![Account::new(PublicKey([1; 32]), []); account_count], &mut Vec::new())
    }

    #[test]
    fn copies_a_shared_page_only_at_the_limit_of_changes() {
        let mut page = build_page(PAGE_ACCOUNTS);
        let frozen = page.clone();
        for offset in 0..=MAX_CHANGED_ACCOUNTS {
            assert!(Arc::ptr_eq(&page.accounts, &frozen.accounts), "offset={offset}");
            page.get_mut(offset).last_record_height = Height(1);
        }
        assert!(page.changes.is_empty());
        let count_changed = |page: &AccountPage| {
            page.iter().filter(|account| account.last_record_height == Height(1)).count()
        };
        assert_eq!([&page, &frozen].map(count_changed), [MAX_CHANGED_ACCOUNTS + 1, 0]);
    }

    proptest! {
        #[test]
        fn each_copy_keeps_its_own_accounts(steps in vec((0..6, 0..8_usize), 0..60)) {
            let mut page = build_page(8);
            let (mut expected, mut copies) = (Vec::from_iter(page.iter().cloned()), Vec::new());
            for (height, (action, offset)) in (1..).map(Height).zip(steps) {
                match action {
                    0 => copies.push((page.clone(), expected.clone())),
                    1 => drop(copies.pop()),
                    2 => {
                        page.push(expected[offset].clone());
                        expected.push(expected[offset].clone());
                    }
                    _ => {
                        page.get_mut(offset).last_record_height = height;
                        expected[offset].last_record_height = height;
                    }
                }
                prop_assert!(page.iter().eq(&expected));
                prop_assert!(copies.iter().all(|(copy, expected)| copy.iter().eq(expected)));
            }
        }
    }
}
