//! Snapshots: a shard's state in parts, each verifiable alone against the shard's summary.
//!
//! An account part is one subtree of the trie: a version byte, its accounts, and the path from the
//! subtree to the root. The parts of the payment set follow those.

use basalt_ledger::{AccountProof, hash_accounts, verify_leaves};
use basalt_trie::Trie;
use basalt_types::encoding::{DecodeError, decode};
use basalt_types::{Hash, MAX_ACCOUNTS_PER_SHARD, ShardId, ShardSummary};

use crate::account_page::AccountPage;
use crate::payments::{PART_RECORDS, PaymentPart};
use crate::{Account, AccountProofError, PaymentSet, PaymentSetError, ShardState, append_encoded};

const PART_VERSION: u8 = 1;
/// The trie level whose nodes are the roots of parts.
pub(crate) const PART_LEVEL: usize = 12;
pub(crate) const PART_ACCOUNTS: u32 = 1 << PART_LEVEL;

/// Snapshot data that does not match its summary.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SnapshotError {
    #[error("part index {index} must be below part_count {part_count}")]
    PartIndex { index: u32, part_count: u32 },
    #[error("the part has version {version}, expected {PART_VERSION}")]
    Version { version: u8 },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the part has {actual} accounts, expected {expected}")]
    AccountCount { actual: usize, expected: usize },
    #[error(transparent)]
    Proof(#[from] AccountProofError),
    #[error(transparent)]
    PaymentSet(#[from] PaymentSetError),
    #[error("expected each of the {part_count} parts of state_root {state_root} exactly once")]
    Incomplete { part_count: u32, state_root: Hash },
    #[error("account_count is 0, but every shard has at least its registrar account")]
    NoAccounts,
}

/// Returns the number of parts that hold `account_count` accounts.
pub fn count_account_parts(account_count: u32) -> u32 {
    account_count.div_ceil(PART_ACCOUNTS)
}

/// Returns the number of parts in the snapshot with `summary`.
pub fn count_snapshot_parts(summary: &ShardSummary) -> u32 {
    let payment_part_count = summary.payments.record_count.div_ceil(PART_RECORDS);
    count_account_parts(summary.account_count)
        .saturating_add(payment_part_count.try_into().unwrap_or(u32::MAX))
}

/// An immutable copy of a [`ShardState`] that shares its accounts.
#[derive(Clone)]
pub struct FrozenState {
    summary: ShardSummary,
    pages: Vec<AccountPage>,
    part_trie: Trie,
    payments: PaymentSet,
}

impl std::fmt::Debug for FrozenState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("FrozenState").field(&self.summary).finish()
    }
}

impl FrozenState {
    /// The summary of the state when it was frozen.
    pub fn summary(&self) -> ShardSummary {
        self.summary
    }

    /// The payment set when the state was frozen.
    pub fn payments(&self) -> &PaymentSet {
        &self.payments
    }

    /// Returns the encoding of part `index`.
    ///
    /// # Panics
    /// If `index` is not below [`count_snapshot_parts`].
    pub fn encode_part(&self, index: u32) -> Result<Vec<u8>, PaymentSetError> {
        if let Some(index) = index.checked_sub(count_account_parts(self.summary.account_count)) {
            return self.payments.encode_part(index);
        }
        let accounts = Vec::from_iter(self.pages[index as usize].iter());
        let mut bytes = Vec::with_capacity(accounts.len() * size_of::<Account>());
        append_encoded(&mut bytes, &(PART_VERSION, accounts, self.part_trie.prove(&[index])));
        Ok(bytes)
    }
}

/// A part that [`verify_snapshot_part`] accepted.
#[derive(Clone, Default)]
pub struct SnapshotPart {
    index: u32,
    /// `None` in a part of the payment set.
    pub(crate) page: Option<AccountPage>,
    leaf_hashes: Vec<Hash>,
    payments: PaymentPart,
}

/// Checks that `bytes` is part `index` of the state that `summary` describes.
pub fn verify_snapshot_part(
    summary: &ShardSummary,
    index: u32,
    bytes: &[u8],
) -> Result<SnapshotPart, SnapshotError> {
    let part_count = count_snapshot_parts(summary);
    if index >= part_count {
        return Err(SnapshotError::PartIndex { index, part_count });
    }
    if let Some(payment_index) = index.checked_sub(count_account_parts(summary.account_count)) {
        let payments = PaymentPart::verify_bytes(&summary.payments, payment_index, bytes)?;
        return Ok(SnapshotPart { index, payments, ..SnapshotPart::default() });
    }
    if let Some(&version) = bytes.first().filter(|&&version| version != PART_VERSION) {
        return Err(SnapshotError::Version { version });
    }
    let (_, accounts, proof): (u8, Vec<Account>, Vec<Hash>) = decode(bytes)?;
    let first_index = index * PART_ACCOUNTS;
    let expected = (summary.account_count - first_index).min(PART_ACCOUNTS) as usize;
    if accounts.len() != expected {
        return Err(SnapshotError::AccountCount { actual: accounts.len(), expected });
    }
    let mut leaf_hashes = Vec::new();
    let page = Some(AccountPage::new(accounts, &mut leaf_hashes));
    let leaves = (first_index..summary.account_count).zip(leaf_hashes.iter().copied());
    verify_leaves(summary, &leaves.collect::<Vec<_>>(), &proof)?;
    Ok(SnapshotPart { index, page, leaf_hashes, payments: PaymentPart::default() })
}

/// Returns the index of the part that has the account at `leaf_index`.
pub fn get_account_part_index(leaf_index: u32) -> u32 {
    leaf_index / PART_ACCOUNTS
}

/// Proves the account at `leaf_index` from the `bytes` of its part, if they lead to the state root
/// of `summary`.
pub fn prove_snapshot_account(
    summary: &ShardSummary,
    leaf_index: u32,
    bytes: &[u8],
) -> Option<AccountProof> {
    let (PART_VERSION, accounts, part_path) =
        decode::<(u8, Vec<Account>, Vec<Hash>)>(bytes).ok()?
    else {
        return None;
    };
    let index = leaf_index % PART_ACCOUNTS;
    let account = accounts.get(index as usize)?.clone();
    let path = [Trie::from_leaves(hash_accounts(&accounts)).prove(&[index]), part_path].concat();
    verify_leaves(summary, &[(leaf_index, account.compute_leaf_hash())], &path).ok()?;
    Some(AccountProof { account, path })
}

impl ShardState {
    /// Returns a copy-on-write copy of the state, for encoding without holding a lock.
    pub fn freeze(&self) -> FrozenState {
        let part_trie = Trie::from_leaves(self.trie.get_level(PART_LEVEL).to_vec());
        FrozenState {
            summary: self.summary(),
            pages: self.pages.clone(),
            part_trie,
            payments: self.payments.clone(),
        }
    }

    /// Rebuilds the state that `summary` describes from all of its `parts`, in any order.
    pub fn from_parts(
        shard: ShardId,
        summary: ShardSummary,
        parts: impl IntoIterator<Item = SnapshotPart>,
    ) -> Result<Self, SnapshotError> {
        let mut parts: Vec<SnapshotPart> = parts.into_iter().collect();
        parts.sort_by_key(|part| part.index);
        let payments =
            PaymentSet::from_parts(summary.payments, parts.iter().map(|part| &part.payments));
        Self::from_account_parts(shard, summary, parts, payments.unwrap_or_default())
    }

    /// Rebuilds the state that `summary` describes from its account `parts`, in order, and its
    /// `payments`. A lazy iterator saves 32 bytes for each account, which the heap would otherwise keep
    /// in gaps between the pages.
    pub fn from_account_parts(
        shard: ShardId,
        summary: ShardSummary,
        parts: impl IntoIterator<Item = SnapshotPart>,
        payments: PaymentSet,
    ) -> Result<Self, SnapshotError> {
        if summary.account_count == 0 {
            return Err(SnapshotError::NoAccounts);
        }
        let leaf_count = summary.account_count.min(MAX_ACCOUNTS_PER_SHARD) as usize;
        let (mut pages, mut leaf_hashes) = (Vec::new(), Vec::with_capacity(leaf_count));
        for part in parts {
            pages.extend(part.page);
            leaf_hashes.extend(part.leaf_hashes);
        }
        let state = Self::from_pages(shard, summary.last_chunk, pages, leaf_hashes, payments);
        if state.summary() != summary {
            let part_count = count_snapshot_parts(&summary);
            return Err(SnapshotError::Incomplete { part_count, state_root: summary.state_root });
        }
        Ok(state)
    }
}
