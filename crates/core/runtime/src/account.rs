//! Accounts, their leaf hashes and their proofs.

use std::io::{self, Read, Write};

use basalt_trie::{LeafHasher, ProofError, compute_root};
use basalt_types::encoding::{build_invalid_data, read_varint, write_varints};
use basalt_types::{
    AccountId, Amount, ChainSpec, Credit, CurrencyId, Hash, HashDomain, Height, MAX_CURRENCY_COUNT,
    Nonce, Parameters, PublicKey, ShardSummary, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::nonces::{HeapRanges, RangeList};
use crate::{NonceError, NonceSet, append_encoded};

/// An account's balances as its leaf stores them: indexed by currency, without trailing zeros, and
/// XORed with [`ChainSpec::get_balance_mask`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Balances(SmallVec<[u64; 3]>);

impl Balances {
    /// Returns the balance in `currency`, given that these are the balances of `account`.
    #[inline]
    pub fn get_unmasked(
        &self,
        spec: &ChainSpec,
        account: AccountId,
        currency: CurrencyId,
    ) -> Amount {
        Amount(self.get(currency).0 ^ spec.get_balance_mask(account, currency))
    }

    /// Iterates over the balances of `account` in the first `currency_count` currencies.
    pub fn iter_unmasked(
        &self,
        spec: &ChainSpec,
        account: AccountId,
        currency_count: usize,
    ) -> impl Iterator<Item = (CurrencyId, Amount)> {
        let currencies = (0..currency_count as u8).map(CurrencyId);
        currencies.map(move |currency| (currency, self.get_unmasked(spec, account, currency)))
    }

    /// Returns the stored value for `currency`.
    pub fn get(&self, currency: CurrencyId) -> Amount {
        Amount(self.0.get(currency.as_index()).copied().unwrap_or(0))
    }

    /// Replaces the stored value for `currency`.
    pub fn set(&mut self, currency: CurrencyId, amount: Amount) {
        if self.0.len() <= currency.as_index() {
            self.0.resize(currency.as_index() + 1, 0);
        }
        self.0[currency.as_index()] = amount.0;
        while self.0.last() == Some(&0) {
            self.0.pop();
        }
    }

    /// Adds `credit`. Returns `None` and changes nothing if the balance would overflow.
    #[must_use]
    pub(crate) fn add_credit(&mut self, spec: &ChainSpec, credit: Credit) -> Option<()> {
        let Credit { account, currency, amount } = credit;
        self.update_balance(spec, account, currency, |balance| balance.checked_add(amount.0))
            .map(drop)
    }

    /// Subtracts `amount`. Returns `None` and changes nothing if it exceeds the balance.
    #[must_use]
    pub(crate) fn subtract_amount(
        &mut self,
        spec: &ChainSpec,
        account: AccountId,
        currency: CurrencyId,
        amount: Amount,
    ) -> Option<()> {
        self.update_balance(spec, account, currency, |balance| balance.checked_sub(amount.0))
            .map(drop)
    }

    /// Replaces the balance of `account` in `currency` by any result of `update`, and returns that.
    #[inline]
    pub fn update_balance(
        &mut self,
        spec: &ChainSpec,
        account: AccountId,
        currency: CurrencyId,
        update: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<Amount> {
        let mask = spec.get_balance_mask(account, currency);
        let balance = update(self.get(currency).0 ^ mask)?;
        self.set(currency, Amount(balance ^ mask));
        Some(Amount(balance))
    }

    /// Decodes into `self`, which must be empty. Moving a just-decoded value would stall the CPU.
    #[inline]
    pub(crate) fn read_in_place(&mut self, reader: &mut impl Read) -> io::Result<()> {
        let balance_count: usize = read_varint(reader)?;
        if balance_count > MAX_CURRENCY_COUNT {
            return Err(build_invalid_data("balance_count exceeds MAX_CURRENCY_COUNT"));
        }
        for _ in 0..balance_count {
            self.0.push(read_varint(reader)?);
        }
        if self.0.last() == Some(&0) {
            return Err(build_invalid_data("the last balance must not be zero"));
        }
        Ok(())
    }
}

impl BorshSerialize for Balances {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_varints(&self.0, writer)
    }
}

impl BorshDeserialize for Balances {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut balances = Self::default();
        balances.read_in_place(reader).map(|()| balances)
    }
}

/// The part of an account that only its own transactions read. A credit needs only its hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Authority<Ranges: RangeList = HeapRanges> {
    pub public_key: PublicKey,
    #[borsh(bound(serialize = "", deserialize = ""))]
    pub nonces: NonceSet<Ranges>,
}

impl<Ranges: RangeList> Authority<Ranges> {
    /// Returns a copy with another storage of the nonce ranges.
    pub(crate) fn convert_storage<Other: RangeList>(&self) -> Authority<Other> {
        Authority { public_key: self.public_key, nonces: self.nonces.convert_storage() }
    }

    /// Uses any nonce of `transaction` at `height`, and replaces the key if it is a rotation.
    pub(crate) fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        height: Height,
        parameters: &Parameters,
    ) -> Result<(), NonceError> {
        if let Some(nonce) = transaction.replay_key.get_nonce() {
            self.nonces.insert(nonce, height, parameters.max_expiry_blocks)?;
        }
        if let Some(public_key) = transaction.operation.get_replacement_key() {
            self.public_key = public_key;
        }
        Ok(())
    }
}

/// One leaf of a shard's state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Account {
    pub authority: Authority,
    pub balances: Balances,
}

impl Account {
    /// Creates an account with no used nonce.
    pub fn new(
        public_key: PublicKey,
        opening_balances: impl IntoIterator<Item = (CurrencyId, Amount)>,
    ) -> Self {
        let mut balances = Balances::default();
        opening_balances.into_iter().for_each(|(currency, amount)| balances.set(currency, amount));
        Self { authority: Authority { public_key, nonces: NonceSet::default() }, balances }
    }

    /// The key that signs the account's transactions.
    pub fn public_key(&self) -> PublicKey {
        self.authority.public_key
    }

    /// Returns the balance in `currency` of the genesis. See [`Balances::get_unmasked`] for others.
    pub fn get_balance(&self, currency: CurrencyId) -> Amount {
        self.balances.get(currency)
    }

    /// Returns the highest used nonce, or `None` if the account has executed no transaction.
    pub fn get_highest_used_nonce(&self) -> Option<Nonce> {
        self.authority.nonces.get_highest_used()
    }

    /// Returns the account's leaf in its shard's `state_root`.
    pub fn compute_leaf_hash(&self) -> Hash {
        hash_accounts(std::slice::from_ref(self))[0]
    }
}

/// Hashes `domain` and each value's encoding, padded with zeros to a multiple of 64 bytes.
fn hash_padded<T: BorshSerialize>(
    domain: HashDomain,
    values: impl Iterator<Item = T>,
) -> Vec<Hash> {
    let mut hasher = LeafHasher::with_capacity(values.size_hint().1.unwrap_or(0));
    for value in values {
        hasher.push(|buffer| append_encoded(buffer, &(domain as u8, value)));
    }
    hasher.finalize()
}

pub(crate) fn hash_authorities<'a, Ranges: RangeList + 'a>(
    authorities: impl Iterator<Item = &'a Authority<Ranges>>,
) -> Vec<Hash> {
    hash_padded(HashDomain::AccountAuthority, authorities)
}

/// Returns the leaf hash of each pair of authority hash and balances.
pub(crate) fn hash_leaves<'a>(leaves: impl Iterator<Item = (&'a Hash, &'a Balances)>) -> Vec<Hash> {
    hash_padded(HashDomain::AccountLeaf, leaves)
}

pub(crate) fn hash_accounts(accounts: &[Account]) -> Vec<Hash> {
    let authority_hashes = hash_authorities(accounts.iter().map(|account| &account.authority));
    hash_leaves(authority_hashes.iter().zip(accounts.iter().map(|account| &account.balances)))
}

/// An account that is not proved by its [`AccountProof`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AccountProofError {
    #[error(transparent)]
    Path(#[from] ProofError),
    #[error("the proof yields state_root {actual}, expected {expected}")]
    StateRoot { actual: Hash, expected: Hash },
}

/// Checks that `sorted_leaves` and `proof` yield the state root of `summary`.
pub(crate) fn verify_leaves(
    summary: &ShardSummary,
    sorted_leaves: &[(u32, Hash)],
    proof: &[Hash],
) -> Result<(), AccountProofError> {
    validate_state_root(summary, compute_root(summary.account_count, sorted_leaves, proof)?)
}

/// Checks that `actual`, the root that a proof yields, is the state root of `summary`.
pub(crate) fn validate_state_root(
    summary: &ShardSummary,
    actual: Hash,
) -> Result<(), AccountProofError> {
    if actual != summary.state_root {
        return Err(AccountProofError::StateRoot { actual, expected: summary.state_root });
    }
    Ok(())
}

/// An account with its Merkle path to a state root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct AccountProof {
    pub account: Account,
    pub path: Vec<Hash>,
}

impl AccountProof {
    /// Checks that `self.account` is the account `id`. The caller must have authenticated
    /// `summary` as that of the shard of `id`.
    pub fn verify(
        &self,
        id: AccountId,
        shard_count: u16,
        summary: &ShardSummary,
    ) -> Result<(), AccountProofError> {
        let index = u32::try_from(id.get_leaf_index(shard_count)).unwrap_or(u32::MAX);
        verify_leaves(summary, &[(index, self.account.compute_leaf_hash())], &self.path)
    }
}
